//! Types expressions, in both directions.
//!
//! A type flows up from an expression's parts, unless the context has already fixed it; then it flows down, which is
//! how `none`, `[]` and a bare variant get theirs, and how a record's fields get their order. There are no type
//! variables to solve, so an error is always at the expression that is wrong. Every type here is erased.

mod answer;
mod call;
mod collection;
mod operator;
mod variant;

pub(crate) use call::is_builtin;

use crate::names::{Kind, closest};
use crate::types::is_scalar;
use crate::{Reported, Resolved, Resolver, listed};
use becalm_ir::{Expr, ExprKind, Span, Type, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

const INT: Type = Type::Int(None);
const TEXT: Type = Type::Text(None);

/// An expression that has yet to be given its span.
type Typed = (ExprKind, Type);

impl Resolver {
    pub(crate) fn check(&mut self, expr: &ast::Expr, expected: &Type) -> Resolved<Expr> {
        self.go_on()?;
        let expected = expected.erased();
        let expr = self.guided(expr, Some(&expected))?;
        if expr.ty == expected { Ok(expr) } else { Err(self.mismatch(&expr, &expected)) }
    }

    pub(crate) fn infer(&mut self, expr: &ast::Expr) -> Resolved<Expr> {
        self.guided(expr, None)
    }

    fn check_or_infer(&mut self, expr: &ast::Expr, expected: Option<&Type>) -> Resolved<Expr> {
        match expected {
            Some(expected) => self.check(expr, expected),
            None => self.infer(expr),
        }
    }

    /// Gives the expression the expected type if it can. The caller sees whether it has.
    fn guided(&mut self, expr: &ast::Expr, expected: Option<&Type>) -> Resolved<Expr> {
        self.go_on()?;
        // An expression that fails has taken time as well, and it may fail without a word.
        self.typed(expr, expected)
            .or_else(|Reported| self.spend(expected.map_or(1, |ty| self.size(ty).parts), expr.span).and(Err(Reported)))
    }

    fn typed(&mut self, expr: &ast::Expr, expected: Option<&Type>) -> Resolved<Expr> {
        use ast::ExprKind as Written;
        let span = expr.span;
        let typed = match &expr.kind {
            Written::Bool(value) => (ExprKind::Bool(*value), Type::Bool),
            Written::Int(value) => (ExprKind::Int(*value), INT),
            Written::Text(value) => (ExprKind::Text(value.clone()), TEXT),
            Written::Format(parts) => (ExprKind::Format(self.all(parts, Self::printable)?), TEXT),
            Written::Name(name) => self.name(name, expected)?,
            Written::Field(record, name) => self.field(record, name)?,
            Written::Record(fields) => self.record(fields, expected, span)?,
            Written::Update(record, fields) => self.update(record, fields, expected)?,
            Written::List(items) => self.list(items, expected, span)?,
            Written::Not(inner) => (ExprKind::Not(Box::new(self.check(inner, &Type::Bool)?)), Type::Bool),
            Written::Negate(inner) => (ExprKind::Negate(Box::new(self.check(inner, &INT)?)), INT),
            Written::Binary(op, left, right) => self.binary(*op, left, right, expected)?,
            Written::If(condition, yes, no) => {
                let (condition, branches) = (self.check(condition, &Type::Bool), self.pair(yes, no, expected));
                let (yes, no) = branches?;
                let ty = yes.ty.clone();
                (ExprKind::If(Box::new(condition?), Box::new(yes), Box::new(no)), ty)
            }
            Written::Match(value, arms) => self.match_arms(value, arms, expected)?,
            Written::Let(binding, body) => self.scoped(|resolver| {
                let bound = resolver.binding(binding);
                let (body, (name, value)) = (resolver.check_or_infer(body, expected)?, bound?);
                let ty = body.ty.clone();
                Ok((ExprKind::Let(name, Box::new(value), Box::new(body)), ty))
            })?,
            Written::Call { of, name, args } => self.call(of.as_ref(), name, args, expected, span)?,
            Written::ListOf(item, clauses) => {
                self.scoped(|resolver| resolver.list_of(item, clauses, expected, span))?
            }
            Written::MapOf { tally, key, value, clauses } => {
                self.scoped(|resolver| resolver.map_of(*tally, key, value, clauses, expected))?
            }
        };
        self.finish(typed, span)
    }

    pub(crate) fn finish(&mut self, (kind, ty): Typed, span: Span) -> Resolved<Expr> {
        self.admit(&ty, span)?;
        Ok(Expr { kind, ty, span })
    }

    /// Whether the expression cannot be typed on its own.
    fn needs_context(&self, expr: &ast::Expr) -> bool {
        use ast::ExprKind as Written;
        let shared = |name: &Name| self.names.variants.get(&name.text).is_some_and(|enums| enums.len() > 1);
        match &expr.kind {
            Written::Name(name) => name.text == "none" || shared(name),
            Written::Call { of: None, name, args } if matches!(name.text.as_str(), "some" | "set") => {
                args.iter().any(|arg| self.needs_context(arg))
            }
            Written::Call { of: None, name, .. } => shared(name),
            Written::Record(fields) => fields.iter().any(|(_, value)| self.needs_context(value)),
            Written::List(items) => items.iter().all(|item| self.needs_context(item)),
            Written::If(_, yes, no) => self.needs_context(yes) && self.needs_context(no),
            Written::Match(_, arms) => arms.iter().all(|(_, body)| self.needs_context(body)),
            Written::Let(_, inner) | Written::ListOf(inner, _) => self.needs_context(inner),
            Written::MapOf { key, value, .. } => self.needs_context(key) || self.needs_context(value),
            _ => false,
        }
    }

    /// Expressions that must share a type. If none is expected, the first that can stand alone decides it.
    /// `resolve` is given an expression's index and what it must be.
    fn alike(
        &mut self,
        exprs: &[&ast::Expr],
        expected: Option<&Type>,
        mut resolve: impl FnMut(&mut Self, usize, Option<&Type>) -> Resolved<Expr>,
    ) -> Resolved<Vec<Expr>> {
        if expected.is_some() {
            return self.all(0..exprs.len(), |resolver, index| resolve(resolver, index, expected));
        }
        let leader = exprs.iter().position(|expr| !self.needs_context(expr)).unwrap_or(0);
        let first = resolve(self, leader, None)?;
        let others = (0..exprs.len()).filter(|index| *index != leader);
        let mut resolved = self.all(others, |resolver, index| resolve(resolver, index, Some(&first.ty)))?;
        resolved.insert(leader, first);
        Ok(resolved)
    }

    fn pair(&mut self, left: &ast::Expr, right: &ast::Expr, expected: Option<&Type>) -> Resolved<(Expr, Expr)> {
        let exprs = [left, right];
        let both = self.alike(&exprs, expected, |resolver, index, ty| resolver.check_or_infer(exprs[index], ty))?;
        Ok(<[Expr; 2]>::try_from(both).expect("one result for each expression").into())
    }

    /// The value of a `let`, and the type that its name is to have.
    pub(crate) fn annotated(&mut self, ty: Option<&ast::Type>, value: &ast::Expr) -> Resolved<Expr> {
        let ty = ty.map(|ty| self.ty(ty)).transpose()?;
        self.check_or_infer(value, ty.as_ref())
    }

    pub(crate) fn binding(&mut self, binding: &ast::Binding) -> Resolved<(VarId, Expr)> {
        let value = self.annotated(binding.ty.as_ref(), &binding.value);
        let name = self.bind(&binding.name, type_of(&value));
        Ok((name?, value?))
    }

    fn printable(&mut self, part: &ast::Expr) -> Resolved<Expr> {
        let part = self.infer(part)?;
        if is_scalar(&part.ty) { Ok(part) } else { Err(self.unsuitable(&part, "a `Text`, an `Int` or a `Bool`")) }
    }

    pub(crate) fn named_variable(&mut self, noun: &str, name: &Name) -> Resolved<VarId> {
        let Some(id) = self.names.variable(&name.text) else {
            let unknown = || self.unknown(noun, name, self.names.in_scope());
            return self.fail(self.arrival.too_early(name).unwrap_or_else(unknown));
        };
        self.link(name, self.program.variables[id?].span);
        id
    }

    fn name(&mut self, name: &Name, expected: Option<&Type>) -> Resolved<Typed> {
        if self.names.variable(&name.text).is_none() {
            if self.names.item(Kind::Setting, &name.text).is_some() {
                return self.setting_value(name);
            }
            if self.is_variant(name) {
                return self.variant(None, name, &[], expected);
            }
        }
        let id = self.named_variable("value", name)?;
        Ok((ExprKind::Var(id), self.type_of(id)))
    }

    fn setting_value(&mut self, name: &Name) -> Resolved<Typed> {
        let id = self.lookup(Kind::Setting, name)?;
        let ty = self.program.settings[id].ty.erased();
        if ty == Type::Secret {
            let error = Diagnostic::new(
                format!("`{}` is a secret", name.text),
                name.span,
                "usable only after `bearer`, or to end a `header`",
            );
            return self.fail(error.explain("As a value, it could end up in a reply, a log or stored state."));
        }
        self.use_settings(name)?;
        Ok((ExprKind::Setting(id), ty))
    }

    fn use_settings(&mut self, through: &Name) -> Resolved<()> {
        self.cost.uses_settings = true;
        let Some(what) = self.without_settings else { return Ok(()) };
        let error = Diagnostic::new(format!("{what} cannot depend on a setting"), through.span, "this does");
        self.fail(error.explain("It must mean the same on every machine, and after every restart."))
    }

    fn field(&mut self, record: &ast::Expr, name: &Name) -> Resolved<Typed> {
        if let ast::ExprKind::Name(of) = &record.kind
            && self.names.variable(&of.text).is_none()
            && self.names.item(Kind::Type, &of.text).is_some()
        {
            return self.variant(Some(of), name, &[], None);
        }
        let record = self.infer(record)?;
        if let Some(part) = self.part_of_an_answer(&record, name)? {
            return Ok(part);
        }
        let Type::Record(fields) = &record.ty else { return Err(self.unsuitable(&record, "a record")) };
        let index = self.field_index(fields, name)?;
        let ty = fields[index].1.clone();
        Ok((ExprKind::Field(Box::new(record), index), ty))
    }

    pub(crate) fn field_index<T>(&mut self, fields: &[(String, T)], name: &Name) -> Resolved<usize> {
        let names = || fields.iter().map(|(name, _)| name.as_str());
        names().position(|field| field == name.text).ok_or_else(|| {
            let label = format!("the record has {}", listed(names()));
            let error = Diagnostic::new(format!("there is no field called `{}`", name.text), name.span, label);
            self.report(match closest(&name.text, names()) {
                Some(similar) => error.hint(format!("did you mean `{similar}`?")),
                None => error,
            })
        })
    }

    fn record(&mut self, written: &[(Name, ast::Expr)], expected: Option<&Type>, span: Span) -> Resolved<Typed> {
        self.distinct("field", written.iter().map(|(name, _)| name))?;
        let Some(ty @ Type::Record(fields)) = expected else {
            let values = self.all(written, |resolver, (_, value)| resolver.infer(value))?;
            let fields = written.iter().zip(&values).map(|((name, _), value)| (name.text.clone(), value.ty.clone()));
            let ty = Type::Record(fields.collect());
            return Ok((ExprKind::Record(values), ty));
        };
        let mut values = self.all(written, |resolver, (name, value)| {
            let index = resolver.field_index(fields, name)?;
            Ok((index, resolver.check(value, &fields[index].1)?))
        })?;
        let ordinary = fields.len() - self.program.marked_members(ty);
        for (index, (_, ty)) in fields.iter().enumerate().skip(ordinary) {
            if values.iter().all(|(given, _)| *given != index) {
                let unwritten = Span { start: span.end, end: span.end };
                values.push((index, self.finish((ExprKind::Variant(0, None), ty.clone()), unwritten)?));
            }
        }
        if values.len() < fields.len() {
            let missing =
                fields[..ordinary].iter().filter(|(field, _)| written.iter().all(|(name, _)| name.text != *field));
            let title = format!("this record lacks {}", listed(missing.map(|(name, _)| name)));
            return self.fail(Diagnostic::new(title, span, format!("expected {}", self.show(ty))));
        }
        values.sort_by_key(|(index, _)| *index);
        Ok((ExprKind::Record(values.into_iter().map(|(_, value)| value).collect()), ty.clone()))
    }

    /// `{ ..r, a: 1 }` is `let old = r; { a: 1, b: old.b }`, so no later stage knows of it.
    fn update(&mut self, old: &ast::Expr, written: &[(Name, ast::Expr)], expected: Option<&Type>) -> Resolved<Typed> {
        self.distinct("field", written.iter().map(|(name, _)| name))?;
        let old = self.guided(old, expected)?;
        let (ty, span) = (old.ty.clone(), old.span);
        let Type::Record(fields) = &ty else { return Err(self.unsuitable(&old, "a record")) };
        let unwritten = Span { start: span.start, end: span.start };
        let id = self.variable(&Name { text: "old".to_owned(), span: unwritten }, ty.clone())?;
        let mut values = self.all(fields.iter().enumerate(), |resolver, (index, (_, field))| {
            let whole = resolver.finish((ExprKind::Var(id), ty.clone()), span)?;
            resolver.finish((ExprKind::Field(Box::new(whole), index), field.clone()), span)
        })?;
        self.all(written, |resolver, (name, value)| {
            let index = resolver.field_index(fields, name)?;
            resolver.check(value, &fields[index].1).map(|value| values[index] = value)
        })?;
        let new = self.finish((ExprKind::Record(values), ty.clone()), span)?;
        Ok((ExprKind::Let(id, Box::new(old), Box::new(new)), ty))
    }

    fn mismatch(&mut self, found: &Expr, expected: &Type) -> Reported {
        let error = self.wrong_type(found, &self.show(expected));
        self.report(match (&found.ty, expected) {
            (ty, Type::Option(item)) if *ty == **item => error.hint("wrap it in `some(…)`"),
            (Type::List(left), Type::Set(right)) if left == right => error.hint("wrap it in `set(…)`"),
            (Type::Set(left), Type::List(right)) if left == right => error.hint("wrap it in `sorted(…)`"),
            (Type::Int(_) | Type::Bool, Type::Text(_)) => error.hint("make a text of it: \"{…}\""),
            (Type::Record(left), Type::Record(right))
                if left.len() == right.len() && left.iter().all(|field| right.contains(field)) =>
            {
                error.hint("the fields are the same, but their order differs, and it decides how records compare")
            }
            (Type::Record(left), Type::Record(right))
                if right.starts_with(left) && left.len() + self.program.marked_members(expected) >= right.len() =>
            {
                let ty = crate::describe(&self.program, expected);
                error.hint(format!(
                    "a record may leave out `?` fields only where its type is known: write `let name: {ty} = …`"
                ))
            }
            _ => error,
        })
    }

    /// Reports an expression of the wrong type, where any of several types would have been accepted.
    fn unsuitable(&mut self, found: &Expr, wanted: &str) -> Reported {
        self.report(self.wrong_type(found, wanted))
    }

    fn wrong_type(&self, found: &Expr, wanted: &str) -> Diagnostic {
        let ty = self.show(&found.ty);
        let error = Diagnostic::new(format!("expected {wanted}, found {ty}"), found.span, format!("this is {ty}"));
        match found.ty {
            Type::Option(_) if !wanted.contains("Option") => {
                error.hint("it may be `none`: use `?? default`, `match`, or the step `let some(x) = … else => …`")
            }
            _ => error,
        }
    }

    fn no_context<T>(&mut self, span: Span, example: &str) -> Resolved<T> {
        let error = Diagnostic::new("the type of this cannot be told", span, "nothing here says what it would hold");
        self.fail(error.hint(format!("name it first, with its type: `let x: {example}`")))
    }
}

pub(crate) fn type_of(expr: &Resolved<Expr>) -> Resolved<Type> {
    expr.as_ref().map(|expr| expr.ty.clone()).map_err(|reported| *reported)
}
