//! The types of values and of lattices.

use crate::{EnumId, Span};

/// Every value is totally ordered: `false < true`, text by its bytes, `none < some`, enums by variant and then
/// payload, and records, lists, sets and maps lexicographically. Sets and maps are always visited in that order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Type {
    Bool,
    /// 64 bits, signed. The inclusive range is checked where a value comes in from outside, and nowhere else.
    Int(Option<(i64, i64)>),
    /// The rule is checked where a value comes in from outside, and nowhere else.
    Text(Option<TextRule>),
    /// Only for settings, and usable only after `bearer`.
    Secret,
    /// In JSON, a record leaves out a field that is `none`; elsewhere it is `null`.
    Option(Box<Type>),
    List(Box<Type>),
    /// In JSON, an array; repeats are dropped on the way in.
    Set(Box<Type>),
    /// In JSON, an object if the keys are `Text`, and otherwise an array of `[key, value]`.
    Map(Box<Type>, Box<Type>),
    /// Structural: the same fields in the same order are the same type.
    Record(Vec<(String, Type)>),
    /// In JSON, `"variant"` or `{"variant": payload}`.
    Enum(EnumId),
}

/// `Text(1..64, "A-Za-z0-9_-")`: a length in bytes and, optionally, the ASCII ranges allowed. Ranges are inclusive.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct TextRule {
    pub length: (usize, usize),
    pub alphabet: Option<Vec<(u8, u8)>>,
}

/// `enum Name { plain, carrying(Type) }`. Never recursive.
#[derive(Clone, Debug)]
pub struct Enum {
    pub name: String,
    pub variants: Vec<(String, Option<Type>)>,
    pub span: Span,
}

/// State that can only be merged into. A *fact* is one element of a set, one increment to a counter, a raised flag,
/// or the present value of a maximum or minimum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lattice {
    Set(Type),
    Max(Type),
    Min(Type),
    Flag,
    /// The sum of its distinct (identity, amount) pairs, stopping at the largest `Int`. No amount is negative.
    Counter,
    /// A key is present once there is a fact under it.
    Map(Type, Box<Lattice>),
    Record(Vec<(String, Lattice)>),
}

impl Type {
    /// The type without its ranges and text rules. Two types are interchangeable when these are equal.
    pub fn erased(&self) -> Type {
        let inner = |ty: &Type| Box::new(ty.erased());
        match self {
            Type::Int(_) => Type::Int(None),
            Type::Text(_) => Type::Text(None),
            Type::Option(item) => Type::Option(inner(item)),
            Type::List(item) => Type::List(inner(item)),
            Type::Set(item) => Type::Set(inner(item)),
            Type::Map(key, value) => Type::Map(inner(key), inner(value)),
            Type::Record(fields) => Type::Record(fields.iter().map(|(name, ty)| (name.clone(), ty.erased())).collect()),
            Type::Bool | Type::Secret | Type::Enum(_) => self.clone(),
        }
    }
}

impl Lattice {
    /// The type of what a `read` gives.
    pub fn value_type(&self) -> Type {
        match self {
            Lattice::Set(item) => Type::Set(Box::new(item.clone())),
            Lattice::Max(item) | Lattice::Min(item) => Type::Option(Box::new(item.clone())),
            Lattice::Flag => Type::Bool,
            Lattice::Counter => Type::Int(None),
            Lattice::Map(key, value) => Type::Map(Box::new(key.clone()), Box::new(value.value_type())),
            Lattice::Record(fields) => {
                Type::Record(fields.iter().map(|(name, lattice)| (name.clone(), lattice.value_type())).collect())
            }
        }
    }
}
