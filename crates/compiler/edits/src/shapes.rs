//! The clauses that say how a stored value is laid out. Whatever may be added to a type is a clause of its own.
//!
//! A *place* names a part of a value by the first names that lead to it, as in `scores.best.player`. Ranges are in no clause,
//! since nothing checks them in stored data.

use becalm_ir::{Lattice, Program, Span, Type};

use crate::clauses::{Clauses, Topic};

/// Which records in a type may gain `?` fields.
#[derive(Clone, Copy, PartialEq)]
pub enum Growth {
    Anywhere,
    /// A version that skipped the field of an inner record would see a `Max` fall.
    Outermost,
    /// A version that skipped a field of a key or an identity would take two for one.
    Nowhere,
}

/// The first names of a record's fields, or of an enum's variants.
pub fn first_names<'a>(program: &'a Program, ty: &'a Type) -> Vec<&'a str> {
    let present: Vec<&String> = match ty {
        Type::Record(fields) => fields.iter().map(|(name, _)| name).collect(),
        Type::Enum(id) => program.enums[*id].variants.iter().map(|(name, _)| name).collect(),
        _ => unreachable!("{ty:?} has no members"),
    };
    let members = program.members(ty);
    let was = |index: usize| members.get(index).and_then(|member| member.was.as_ref());
    present.into_iter().enumerate().map(|(index, name)| was(index).unwrap_or(name).as_str()).collect()
}

impl Clauses<'_> {
    pub fn lattice(&mut self, place: &str, lattice: &Lattice, span: Span) {
        let outline = self.outline_of_lattice(place, lattice, span);
        self.spelt(format!("the type of `{place}`"), outline, Topic::Type, span);
    }

    pub fn value(&mut self, place: &str, ty: &Type, growth: Growth, span: Span) {
        let outline = self.outline(place, ty, growth, span);
        self.spelt(format!("the type of `{place}`"), outline, Topic::Type, span);
    }

    fn outline_of_lattice(&mut self, place: &str, lattice: &Lattice, span: Span) -> String {
        match lattice {
            Lattice::Set(item) => format!("Set<{}>", self.outline(place, item, Growth::Anywhere, span)),
            Lattice::Max(item) => format!("Max<{}>", self.outline(place, item, Growth::Outermost, span)),
            Lattice::Min(item) => format!("Min<{}>", self.outline(place, item, Growth::Nowhere, span)),
            Lattice::Flag => "Flag".into(),
            Lattice::Counter => "Counter".into(),
            Lattice::Map(key, value) => {
                let key = self.outline(&format!("{place}.(key)"), key, Growth::Nowhere, span);
                format!("Map<{key}, {}>", self.outline_of_lattice(&format!("{place}[]"), value, span))
            }
            Lattice::Record(fields) => {
                let ty = lattice.value_type();
                for (index, name) in first_names(self.program, &ty).into_iter().enumerate() {
                    let span = self.span_of(&ty, index, span);
                    self.spelt(format!("field {} of `{place}`", index + 1), name.into(), Topic::LatticeField, span);
                    self.lattice(&format!("{place}.{name}"), &fields[index].1, span);
                }
                "{…}".into()
            }
        }
    }

    /// Spells a type down to its records and enums, and adds the clauses of those.
    fn outline(&mut self, place: &str, ty: &Type, growth: Growth, span: Span) -> String {
        let (program, inner) = (self.program, if growth == Growth::Anywhere { growth } else { Growth::Nowhere });
        match ty {
            Type::Bool => "Bool".into(),
            Type::Int(_) => "Int".into(),
            Type::Text(_) | Type::Secret => "Text".into(),
            Type::Option(item) => format!("Option<{}>", self.outline(place, item, inner, span)),
            Type::List(item) => format!("List<{}>", self.outline(place, item, inner, span)),
            Type::Set(item) => format!("Set<{}>", self.outline(place, item, inner, span)),
            Type::Map(key, value) => {
                let key = self.outline(&format!("{place}.(key)"), key, Growth::Nowhere, span);
                format!("Map<{key}, {}>", self.outline(&format!("{place}[]"), value, inner, span))
            }
            Type::Record(fields) => {
                let (ordinary, mut fixed) = (fields.len() - program.marked_members(ty), Vec::new());
                for (index, name) in first_names(program, ty).into_iter().enumerate() {
                    let span = self.span_of(ty, index, span);
                    if index < ordinary || growth == Growth::Nowhere {
                        fixed.push((format!("{name}{}", if index < ordinary { "" } else { "?" }), span));
                    } else {
                        let aspect = format!("`?` field {} of `{place}`", index - ordinary + 1);
                        self.spelt(aspect, name.into(), Topic::OptionalField(ty.erased(), index), span);
                    }
                    self.value(&format!("{place}.{name}"), &fields[index].1, inner, span);
                }
                let names = Vec::from_iter(fixed.iter().map(|(name, _)| name.as_str())).join(", ");
                let topic = Topic::Fields { fields: fixed, can_grow: growth != Growth::Nowhere };
                self.spelt(format!("the fields of `{place}`"), names, topic, span);
                "{…}".into()
            }
            Type::Enum(id) => {
                for (index, name) in first_names(program, ty).into_iter().enumerate() {
                    let (payload, span) = (&program.enums[*id].variants[index].1, self.span_of(ty, index, span));
                    let spelt = format!("{name}{}", if payload.is_some() { "(…)" } else { "" });
                    self.spelt(format!("variant {} of `{place}`", index + 1), spelt, Topic::Variant(*id, index), span);
                    payload.iter().for_each(|ty| self.value(&format!("{place}.{name}"), ty, inner, span));
                }
                "enum".into()
            }
        }
    }

    fn span_of(&self, ty: &Type, member: usize, otherwise: Span) -> Span {
        self.program.members(ty).get(member).map_or(otherwise, |member| member.span)
    }
}
