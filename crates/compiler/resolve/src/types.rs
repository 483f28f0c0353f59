//! Type expressions, and the items that name them.

use crate::names::Kind;
use crate::{Resolved, Resolver};
use becalm_ir::{Enum, Lattice, Span, TextRule, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Definition, Name, TypeItem, TypeKind};

const MAX_TYPE_PARTS: usize = 2_000;
const MAX_TYPE_DEPTH: usize = 32;

/// The built-in types, each with the way that it is written.
const BUILT_IN: [(&str, &str); 14] = [
    ("Bool", "Bool"),
    ("Int", "Int"),
    ("Text", "Text"),
    ("Secret", "Secret"),
    ("Option", "Option<T>"),
    ("List", "List<T>"),
    ("Set", "Set<T>"),
    ("Map", "Map<K, V>"),
    ("Max", "Max<T>"),
    ("Min", "Min<T>"),
    ("Flag", "Flag"),
    ("Counter", "Counter"),
    ("Bounded", "Bounded"),
    ("Ordered", "Ordered<T>"),
];

/// Every type expression is the type of a value, and some are lattices as well. Where one is both, the value is what
/// a `read` of the lattice gives.
#[derive(Clone)]
pub(crate) struct Meaning {
    pub ty: Type,
    /// Or else the part that cannot be merged.
    pub lattice: Result<Lattice, Span>,
}

/// The size of a type, with its enums written out.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub parts: usize,
    depth: usize,
}

impl Size {
    fn around(inner: impl Iterator<Item = Size>) -> Size {
        inner.fold(Size { parts: 1, depth: 1 }, |whole, part| Size {
            parts: whole.parts + part.parts,
            depth: whole.depth.max(part.depth + 1),
        })
    }
}

impl Resolver {
    pub(crate) fn types(&mut self, items: &[TypeItem]) {
        let items: Vec<_> = items.iter().filter(|item| self.declare_type(&item.name).is_ok()).collect();
        let mentions: Vec<_> = items.iter().map(|item| (&item.name, mentioned(&item.definition))).collect();
        let why = "Every value has a fixed depth, so that every function over it ends.";
        for index in self.dependency_order(&mentions, why, "refer to the inner value by an id") {
            let TypeItem { name, definition, span } = items[index];
            let meaning = match definition {
                Definition::Alias(ty) => self
                    .meaning(ty)
                    .inspect(|meaning| self.program.aliases.push((name.text.clone(), meaning.ty.clone()))),
                Definition::Enum(variants) => self.enumeration(name, variants, *span),
            };
            if let Ok(meaning) = meaning {
                self.define(Kind::Type, name, self.meanings.len());
                self.meanings.push(meaning);
            }
        }
    }

    fn declare_type(&mut self, name: &Name) -> Resolved<()> {
        if BUILT_IN.iter().any(|(built_in, _)| *built_in == name.text) {
            return self.fail(Diagnostic::new(format!("`{}` is a built-in type", name.text), name.span, "taken"));
        }
        self.declare(Kind::Type, name)
    }

    fn enumeration(&mut self, name: &Name, variants: &[ast::Variant], span: Span) -> Resolved<Meaning> {
        if variants.is_empty() {
            return self.fail(Diagnostic::new("an enum needs a variant", span, "no value has this type"));
        }
        self.distinct("variant", variants.iter().map(|variant| &variant.name))?;
        let typed = self.all(variants, |resolver, ast::Variant { name, payload, .. }| {
            Ok((name.text.clone(), payload.as_ref().map(|ty| resolver.ty(ty)).transpose()?))
        })?;
        let id = self.program.enums.len();
        self.declare_variants(id, variants)?;
        self.enum_sizes.push(Size::around(typed.iter().flat_map(|(_, payload)| payload).map(|ty| self.size(ty))));
        self.program.enums.push(Enum { name: name.text.clone(), variants: typed, span });
        for ast::Variant { name: variant, .. } in variants {
            self.names.variants.entry(variant.text.clone()).or_default().push((id, variant.span));
        }
        self.admit(&Type::Enum(id), name.span)?;
        Ok(Meaning { ty: Type::Enum(id), lattice: Err(name.span) })
    }

    pub(crate) fn ty(&mut self, ty: &ast::Type) -> Resolved<Type> {
        self.meaning(ty).map(|meaning| meaning.ty)
    }

    pub(crate) fn meaning(&mut self, ty: &ast::Type) -> Resolved<Meaning> {
        let meaning = match &ty.kind {
            TypeKind::Named(name, args) => {
                let args = self.all(args, Self::meaning)?;
                self.named(name, &args, ty.span)?
            }
            TypeKind::Ranged { name, low, high, alphabet } => {
                Meaning { ty: self.ranged(name, (*low, *high), alphabet.as_ref(), ty.span)?, lattice: Err(ty.span) }
            }
            TypeKind::Record(fields) => {
                self.distinct("field", fields.iter().map(|field| &field.name))?;
                let meanings = self.all(fields, |resolver, field| {
                    let meaning = resolver.meaning(&field.ty)?;
                    let optional = |ty| Meaning { ty: Type::Option(Box::new(ty)), lattice: Err(field.name.span) };
                    Ok(if field.is_optional { optional(meaning.ty) } else { meaning })
                })?;
                let named = || fields.iter().map(|field| field.name.text.clone()).zip(&meanings);
                let lattices: Result<_, Span> =
                    named().map(|(name, field)| Ok((name, field.lattice.clone()?))).collect();
                let ty = Type::Record(named().map(|(name, field)| (name, field.ty.clone())).collect());
                Meaning { ty, lattice: lattices.map(Lattice::Record) }
            }
        };
        self.admit(&meaning.ty, ty.span)?;
        if let TypeKind::Record(fields) = &ty.kind {
            self.declare_record(&meaning.ty, fields)?;
        }
        Ok(meaning)
    }

    fn named(&mut self, name: &Name, args: &[Meaning], span: Span) -> Resolved<Meaning> {
        let value = |ty| Meaning { ty, lattice: Err(span) };
        let lattice = |lattice: Lattice| Meaning { ty: lattice.value_type(), lattice: Ok(lattice) };
        let boxed = |arg: &Meaning| Box::new(arg.ty.clone());
        Ok(match (name.text.as_str(), args) {
            ("Bool", []) => value(Type::Bool),
            ("Int", []) => value(Type::Int(None)),
            ("Text", []) => value(Type::Text(None)),
            ("Option", [item]) => value(Type::Option(boxed(item))),
            ("List", [item]) => value(Type::List(boxed(item))),
            ("Set", [item]) => lattice(Lattice::Set(item.ty.clone())),
            ("Max", [item]) => lattice(Lattice::Max(item.ty.clone())),
            ("Min", [item]) => lattice(Lattice::Min(item.ty.clone())),
            ("Flag", []) => lattice(Lattice::Flag),
            ("Counter", []) => lattice(Lattice::Counter),
            ("Map", [key, item]) => Meaning {
                ty: Type::Map(boxed(key), boxed(item)),
                lattice: item.lattice.clone().map(|item| Lattice::Map(key.ty.clone(), Box::new(item))),
            },
            ("Secret", []) => {
                let error = Diagnostic::new("only a setting can be a `Secret`", span, "not a type of values");
                return self.fail(error.explain("A secret is never stored, sent between machines or shown."));
            }
            ("Bounded", []) | ("Ordered", [_]) => {
                let title = format!("`{}` can only be the whole type of a state", name.text);
                let error = Diagnostic::new(title, span, "not a lattice, nor a value");
                return self.fail(error.hint("give it a `state` of its own"));
            }
            _ => return self.declared(name, args, span),
        })
    }

    fn declared(&mut self, name: &Name, args: &[Meaning], span: Span) -> Resolved<Meaning> {
        let misapplied = |usage: &str| Diagnostic::new(format!("this type is written `{usage}`"), span, "");
        if let Some((_, usage)) = BUILT_IN.iter().find(|(built_in, _)| *built_in == name.text) {
            return self.fail(misapplied(usage));
        }
        if self.names.item(Kind::Type, &name.text).is_none() {
            let known = self.names.of_kind(Kind::Type).chain(BUILT_IN.map(|(name, _)| name));
            let error = self.unknown("type", name, known);
            return self.fail(if name.text == "String" { error.hint("did you mean `Text`?") } else { error });
        }
        let id = self.lookup(Kind::Type, name)?;
        if args.is_empty() { Ok(self.meanings[id].clone()) } else { self.fail(misapplied(&name.text)) }
    }

    fn ranged(&mut self, name: &Name, (low, high): (i64, i64), alphabet: Option<&Name>, span: Span) -> Resolved<Type> {
        if low > high {
            return self.fail(Diagnostic::new("this range is empty", span, format!("{low} is more than {high}")));
        }
        match (name.text.as_str(), usize::try_from(low).ok().zip(usize::try_from(high).ok()), alphabet) {
            ("Int", _, None) => Ok(Type::Int(Some((low, high)))),
            ("Text", Some(length), _) => {
                let alphabet = alphabet.map(|alphabet| self.alphabet(alphabet)).transpose()?;
                Ok(Type::Text(Some(TextRule { length, alphabet })))
            }
            _ => self.fail(
                Diagnostic::new("this is not a rule that a type can have", span, "")
                    .hint("write `Int(-5..5)`, `Text(1..64)` for a length, or `Text(1..64, \"a-z0-9\")`"),
            ),
        }
    }

    fn alphabet(&mut self, alphabet: &Name) -> Resolved<Vec<(u8, u8)>> {
        let mut ranges = Vec::new();
        let mut rest = alphabet.text.as_bytes();
        while let [low, b'-', high, after @ ..] | [low @ high, after @ ..] = rest {
            ranges.push((*low, *high));
            rest = after;
        }
        if ranges.is_empty() || !alphabet.text.is_ascii() || ranges.iter().any(|(low, high)| low > high) {
            let label = "must be ASCII characters and rising ranges, such as \"A-Za-z_-\"";
            return self.fail(Diagnostic::new("this is not an alphabet", alphabet.span, label));
        }
        ranges.sort_unstable();
        // Every use of the type copies these, so those that overlap are joined: at most 128 are left.
        ranges.dedup_by(|(low, high), (_, end)| {
            let overlaps = low <= end;
            *end = if overlaps { *high.max(end) } else { *end };
            overlaps
        });
        Ok(ranges)
    }

    /// Every type is admitted before it becomes part of another, so none is ever much over the limits.
    pub(crate) fn admit(&mut self, ty: &Type, span: Span) -> Resolved<()> {
        let Size { parts, depth } = self.size(ty);
        self.spend(parts, span)?;
        if parts > MAX_TYPE_PARTS || depth > MAX_TYPE_DEPTH {
            let label = format!("written out, it has over {MAX_TYPE_PARTS} parts or {MAX_TYPE_DEPTH} levels");
            return self.fail(Diagnostic::new("this type is too large", span, label));
        }
        Ok(())
    }

    pub(crate) fn size(&self, ty: &Type) -> Size {
        match ty {
            Type::Bool | Type::Int(_) | Type::Text(_) | Type::Secret => Size::around(std::iter::empty()),
            Type::Option(item) | Type::List(item) | Type::Set(item) => Size::around([self.size(item)].into_iter()),
            Type::Map(key, value) => Size::around([self.size(key), self.size(value)].into_iter()),
            Type::Record(fields) => Size::around(fields.iter().map(|(_, ty)| self.size(ty))),
            Type::Enum(id) => self.enum_sizes[*id],
        }
    }
}

/// Whether a value of this type can be written as plain text, as in a URL or a form.
pub(crate) fn is_scalar(ty: &Type) -> bool {
    matches!(ty, Type::Bool | Type::Int(_) | Type::Text(_))
}

pub(crate) fn is_optional_scalar(ty: &Type) -> bool {
    is_scalar(ty) || matches!(ty, Type::Option(item) if is_scalar(item))
}

fn mentioned(definition: &Definition) -> Vec<&Name> {
    let mut pending = match definition {
        Definition::Alias(ty) => vec![ty],
        Definition::Enum(variants) => variants.iter().flat_map(|variant| &variant.payload).collect(),
    };
    let mut names = Vec::new();
    while let Some(ty) = pending.pop() {
        match &ty.kind {
            TypeKind::Named(name, args) => {
                names.push(name);
                pending.extend(args);
            }
            TypeKind::Record(fields) => pending.extend(fields.iter().map(|field| &field.ty)),
            TypeKind::Ranged { .. } => {}
        }
    }
    names
}
