//! Random types and lattices, and how they are written. Ranges are no part of a type here: they are made up when
//! one is written out.

use becalm_ir::{Lattice, Type};

use crate::Generator;

pub(crate) const INT: Type = Type::Int(None);
pub(crate) const TEXT: Type = Type::Text(None);

pub(crate) fn is_scalar(ty: &Type) -> bool {
    [INT, TEXT, Type::Bool].contains(ty)
}

pub(crate) fn option(item: &Type) -> Type {
    Type::Option(Box::new(item.clone()))
}

pub(crate) fn list(item: &Type) -> Type {
    Type::List(Box::new(item.clone()))
}

pub(crate) fn set(item: &Type) -> Type {
    Type::Set(Box::new(item.clone()))
}

pub(crate) fn map(key: &Type, value: &Type) -> Type {
    Type::Map(Box::new(key.clone()), Box::new(value.clone()))
}

impl Generator {
    pub(crate) fn scalar(&mut self) -> Type {
        self.dice.pick(&[INT, INT, INT, TEXT, TEXT, Type::Bool])
    }

    /// A scalar, or one from the palette.
    pub(crate) fn common_type(&mut self) -> Type {
        if self.palette.is_empty() || self.dice.percent(55) { self.scalar() } else { self.dice.pick(&self.palette) }
    }

    /// One level more than the common types have.
    pub(crate) fn new_type(&mut self) -> Type {
        let item = self.common_type();
        match self.dice.below(6) {
            0 => option(&item),
            1 => list(&item),
            2 => set(&item),
            3 => map(&self.common_type(), &item),
            4 if self.dice.percent(20) => Type::Record(Vec::new()),
            _ => Type::Record(self.fields(Self::common_type)),
        }
    }

    pub(crate) fn has_one_value(&self, ty: &Type) -> bool {
        match ty {
            Type::Record(fields) => fields.iter().all(|(_, field)| self.has_one_value(field)),
            Type::Enum(id) => match &self.enums[*id].variants[..] {
                [(_, payload)] => payload.iter().all(|payload| self.has_one_value(payload)),
                _ => false,
            },
            _ => false,
        }
    }

    pub(crate) fn fields<T>(&mut self, mut one: impl FnMut(&mut Self) -> T) -> Vec<(String, T)> {
        let count = self.dice.between(1, 3);
        self.field_names(count).into_iter().map(|name| (name, one(self))).collect()
    }

    pub(crate) fn lattice(&mut self, depth: usize) -> Lattice {
        match self.dice.below(if depth == 0 { 7 } else { 13 }) {
            0..3 => Lattice::Set(self.common_type()),
            3 => Lattice::Max(self.common_type()),
            4 => Lattice::Min(self.common_type()),
            5 => Lattice::Flag,
            6 => Lattice::Counter,
            7..10 => Lattice::Map(self.common_type(), Box::new(self.lattice(depth - 1))),
            _ => Lattice::Record(self.fields(|this| this.lattice(depth - 1))),
        }
    }

    /// Nearly always with narrow ranges, which matter only where values come in from outside.
    pub(crate) fn spell(&mut self, ty: &Type) -> String {
        if let Some((alias, _)) = self.aliases.iter().find(|(_, aliased)| aliased == ty) {
            return alias.clone();
        }
        match ty {
            Type::Bool => "Bool".into(),
            Type::Secret => "Secret".into(),
            Type::Int(_) if self.dice.percent(5) => "Int".into(),
            Type::Int(_) => self.dice.pick(&["Int(0..2)", "Int(0..3)", "Int(1..3)", "Int(-1..2)"]).into(),
            Type::Text(_) if self.dice.percent(5) => self.dice.pick(&["Text", "Text(0..2)"]).into(),
            Type::Text(_) => self.dice.pick(&["Text(1..1, \"a-c\")", "Text(1..2, \"ab\")"]).into(),
            Type::Option(item) => format!("Option<{}>", self.spell(item)),
            Type::List(item) => format!("List<{}>", self.spell(item)),
            Type::Set(item) => format!("Set<{}>", self.spell(item)),
            Type::Map(key, value) => format!("Map<{}, {}>", self.spell(key), self.spell(value)),
            Type::Record(fields) => self.record(fields, Self::spell),
            Type::Enum(id) => self.enums[*id].name.clone(),
        }
    }

    pub(crate) fn spell_lattice(&mut self, lattice: &Lattice) -> String {
        match lattice {
            Lattice::Set(item) => format!("Set<{}>", self.spell(item)),
            Lattice::Max(item) => format!("Max<{}>", self.spell(item)),
            Lattice::Min(item) => format!("Min<{}>", self.spell(item)),
            Lattice::Flag => "Flag".into(),
            Lattice::Counter => "Counter".into(),
            Lattice::Map(key, value) => format!("Map<{}, {}>", self.spell(key), self.spell_lattice(value)),
            Lattice::Record(fields) => self.record(fields, Self::spell_lattice),
        }
    }

    /// `{ name: …, … }`, for types, lattices and values alike.
    pub(crate) fn record<T>(&mut self, fields: &[(String, T)], mut one: impl FnMut(&mut Self, &T) -> String) -> String {
        let fields: Vec<_> = fields.iter().map(|(name, field)| format!("{name}: {}", one(self, field))).collect();
        format!("{{ {} }}", fields.join(", "))
    }
}
