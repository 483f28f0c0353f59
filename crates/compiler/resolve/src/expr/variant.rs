//! Making and matching the variants of enums. An `Option` is treated as an enum of `none` and `some`.

use super::Typed;
use crate::names::Kind;
use crate::{Reported, Resolved, Resolver, listed};
use becalm_ir::{Expr, ExprKind, Pattern, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

impl Resolver {
    pub(super) fn is_variant(&self, name: &Name) -> bool {
        matches!(name.text.as_str(), "none" | "some") || self.names.variants.contains_key(&name.text)
    }

    /// The names and payloads of a type's variants. Most types have none.
    fn variants<'a>(&'a self, ty: &'a Type) -> Vec<(&'a str, Option<&'a Type>)> {
        match ty {
            Type::Option(item) => vec![("none", None), ("some", Some(item))],
            Type::Enum(id) => {
                self.program.enums[*id].variants.iter().map(|(name, ty)| (&**name, ty.as_ref())).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The variant's index in `ty`, and the type of its payload.
    fn variant_of(&mut self, ty: &Type, name: &Name) -> Resolved<(usize, Option<Type>)> {
        let variants = self.variants(ty);
        let Some(index) = variants.iter().position(|(variant, _)| *variant == name.text) else {
            let title = format!("{} has no variant called `{}`", self.show(ty), name.text);
            let label = format!("it has {}", listed(variants.iter().map(|(name, _)| name)));
            return self.fail(Diagnostic::new(title, name.span, label));
        };
        let payload = variants[index].1.map(Type::erased);
        let mut definitions = self.names.variants.get(&name.text).into_iter().flatten();
        if let Some((_, definition)) = definitions.find(|(id, _)| *ty == Type::Enum(*id)) {
            self.link(name, *definition);
        }
        Ok((index, payload))
    }

    pub(super) fn variant(
        &mut self,
        of: Option<&Name>,
        name: &Name,
        args: &[ast::Expr],
        expected: Option<&Type>,
    ) -> Resolved<Typed> {
        let fits = |ty: &&Type| self.variants(ty).iter().any(|(variant, _)| *variant == name.text);
        let ty = match (of, expected.filter(fits), name.text.as_str(), args) {
            (Some(of), ..) => self.qualifier(of)?,
            (None, Some(ty), ..) => ty.clone(),
            (None, None, "some", [payload]) => {
                let payload = self.infer(payload)?;
                let ty = Type::Option(Box::new(payload.ty.clone()));
                return Ok((ExprKind::Variant(1, Some(Box::new(payload))), ty));
            }
            (None, None, "some", _) => return Err(self.wrong_payload(name, true)),
            (None, None, "none", _) => {
                let Some(other) = expected else { return self.no_context(name.span, "Option<Int> = none") };
                let title = format!("expected {}, found `none`", self.show(other));
                return self.fail(Diagnostic::new(title, name.span, "only an `Option` can be `none`"));
            }
            (None, None, ..) => self.only_enum_with(name)?,
        };
        let (index, payload) = self.variant_of(&ty, name)?;
        if let Some(variant) = self.program.members(&ty).get(index).filter(|it| it.is_marked) {
            let error = Diagnostic::new(format!("`{}` cannot be made yet", name.text), name.span, "this makes it")
                .also(variant.span, "but it is `later`");
            return self.fail(error.hint("roll this version out without making it, and take `later` away in the next"));
        }
        let payload = match (payload, args) {
            (None, []) => None,
            (Some(ty), [payload]) => Some(Box::new(self.check(payload, &ty)?)),
            (payload, _) => return Err(self.wrong_payload(name, payload.is_some())),
        };
        Ok((ExprKind::Variant(index, payload), ty))
    }

    fn qualifier(&mut self, of: &Name) -> Resolved<Type> {
        let id = self.lookup(Kind::Type, of)?;
        match self.meanings[id].ty {
            Type::Enum(id) => Ok(Type::Enum(id)),
            _ => self.fail(Diagnostic::new(format!("`{}` is not an enum", of.text), of.span, "it has no variants")),
        }
    }

    fn only_enum_with(&mut self, name: &Name) -> Resolved<Type> {
        let enums = &self.names.variants[&name.text];
        if let [(only, _)] = enums[..] {
            return Ok(Type::Enum(only));
        }
        let choices = enums.iter().take(4).map(|(id, _)| format!("{}.{}", self.program.enums[*id].name, name.text));
        let error = Diagnostic::new(format!("several enums have a variant `{}`", name.text), name.span, "which one?");
        self.fail(error.hint(format!("choose between {}", listed(choices))))
    }

    fn wrong_payload(&mut self, name: &Name, carries: bool) -> Reported {
        let (what, brackets) = if carries { ("one value", "(…)") } else { ("no value", "") };
        let label = format!("write `{}{brackets}`", name.text);
        self.report(Diagnostic::new(format!("`{}` carries {what}", name.text), name.span, label))
    }

    /// The variable that it binds is not yet in scope.
    pub(crate) fn pattern(&mut self, pattern: &ast::Pattern, value: &Expr) -> Resolved<Pattern> {
        let ast::Pattern { of, name, binds } = pattern;
        if self.variants(&value.ty).is_empty() {
            return Err(self.unsuitable(value, "an enum or an `Option`"));
        }
        if let Some(of) = of {
            let ty = self.qualifier(of)?;
            if ty != value.ty {
                return Err(self.mismatch(value, &ty));
            }
        } else if name.text == "_" && binds.is_none() {
            return Ok(Pattern::Any);
        }
        match (self.variant_of(&value.ty, name)?, binds) {
            ((index, _), None) => Ok(Pattern::Variant(index, None)),
            ((index, Some(ty)), Some(binds)) => Ok(Pattern::Variant(index, Some(self.variable(binds, ty)?))),
            ((_, None), Some(_)) => Err(self.wrong_payload(name, false)),
        }
    }

    pub(super) fn match_arms(
        &mut self,
        value: &ast::Expr,
        arms: &[(ast::Pattern, ast::Expr)],
        expected: Option<&Type>,
    ) -> Resolved<Typed> {
        let value = self.infer(value)?;
        if self.variants(&value.ty).is_empty() {
            return Err(self.unsuitable(&value, "an enum or an `Option`"));
        }
        let patterns = self.all(arms, |resolver, (pattern, _)| resolver.pattern(pattern, &value))?;
        self.covers(&value, &patterns, arms)?;
        let bodies: Vec<_> = arms.iter().map(|(_, body)| body).collect();
        let bodies = self.alike(&bodies, expected, |resolver, index, ty| {
            resolver.scoped(|resolver| {
                if let (Some(name), Pattern::Variant(_, Some(id))) = (&arms[index].0.binds, &patterns[index]) {
                    resolver.bring_into_scope(name, Ok(*id));
                }
                resolver.check_or_infer(bodies[index], ty)
            })
        })?;
        let ty = bodies[0].ty.clone();
        Ok((ExprKind::Match(Box::new(value), patterns.into_iter().zip(bodies).collect()), ty))
    }

    /// Every variant must reach an arm, and every arm must be reached.
    fn covers(&mut self, value: &Expr, patterns: &[Pattern], arms: &[(ast::Pattern, ast::Expr)]) -> Resolved<()> {
        let mut left: Vec<_> = self.variants(&value.ty).into_iter().map(|(name, _)| name).enumerate().collect();
        for (pattern, (written, _)) in patterns.iter().zip(arms) {
            let before = left.len();
            left.retain(|(index, _)| matches!(pattern, Pattern::Variant(matched, _) if matched != index));
            if left.len() == before {
                let label = "the arms above leave nothing for it";
                return self.fail(Diagnostic::new("this arm is never taken", written.name.span, label));
            }
        }
        if left.is_empty() {
            return Ok(());
        }
        let title = format!("this `match` leaves out {}", listed(left.iter().map(|(_, name)| name)));
        let error = Diagnostic::new(title, value.span, format!("this is {}", self.show(&value.ty)));
        self.fail(error.hint("add an arm for each, or `_ => …` for all the rest"))
    }
}
