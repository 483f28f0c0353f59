//! Pure expressions, evaluated left to right.
//!
//! Every expression ends. The only way not to give a value is a *fault*: overflow, division by zero, or going over
//! the budget that `docs/language.md` defines.

use crate::{FunctionId, Library, SettingId, Span, Type, VarId};

#[derive(Clone, Debug)]
pub struct Expr {
    pub kind: ExprKind,
    /// Always erased. Only declarations keep their ranges and text rules.
    pub ty: Type,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub enum ExprKind {
    Bool(bool),
    Int(i64),
    Text(String),
    /// `"{a}/{b}"`: the parts (`Text`, `Int` or `Bool`) one after another.
    Format(Vec<Expr>),
    Var(VarId),
    Setting(SettingId),
    /// The field at this index of the record's type.
    Field(Box<Expr>, usize),
    /// One value for each field of the type, in the type's order.
    Record(Vec<Expr>),
    List(Vec<Expr>),
    /// A variant of the enum that is this expression's type. For an `Option`, 0 is `none` and 1 is `some`.
    Variant(usize, Option<Box<Expr>>),
    Not(Box<Expr>),
    Negate(Box<Expr>),
    Binary(BinaryOp, Box<Expr>, Box<Expr>),
    /// `if c then a else b`.
    If(Box<Expr>, Box<Expr>, Box<Expr>),
    /// `match value { some(x) => a, none => b }`. The arms cover every variant; the first that fits is taken.
    Match(Box<Expr>, Vec<(Pattern, Expr)>),
    /// `let x = value; body`.
    Let(VarId, Box<Expr>, Box<Expr>),
    Call(FunctionId, Vec<Expr>),
    Builtin(Builtin, Vec<Expr>),
    /// `[item for x in xs if c]`.
    ListOf(Box<Expr>, Vec<Clause>),
    /// `[key => value for x in xs if c]`. Of two values for one key, the greater is kept. With no clause, one entry.
    MapOf(Box<Expr>, Box<Expr>, Vec<Clause>),
    /// `tally [key => amount for x in xs if c]`. Amounts for one key are added up.
    TallyOf(Box<Expr>, Box<Expr>, Vec<Clause>),
}

#[derive(Clone, Debug)]
pub enum Pattern {
    /// `_`.
    Any,
    Variant(usize, Option<VarId>),
}

/// One part of a comprehension. Later clauses are nested inside earlier ones.
#[derive(Clone, Debug)]
pub enum Clause {
    /// `for x in xs`, over a list, a set or an option.
    Each(VarId, Expr),
    /// `for key, value in map`.
    EachEntry(VarId, VarId, Expr),
    If(Expr),
    /// `let x = value`.
    Let(VarId, Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BinaryOp {
    /// The arithmetic operators work on `Int`s. Division rounds towards zero.
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    /// The comparisons work on any two values of one type.
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    /// `and`, `or`: the right side is evaluated only if it is needed.
    And,
    Or,
    /// `x in xs`: an element of a list or set, or a key of a map.
    In,
    /// `option ?? default`: the right side is evaluated only if it is needed.
    OrElse,
}

/// Written as calls, under their names in snake case. A *collection* is a list or a set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Builtin {
    /// The number of items in a collection or a map, or of bytes in a text.
    Count,
    /// The sum of a collection of `Int`s, added up in order.
    Sum,
    /// The greatest item of a collection, as an `Option`.
    Max,
    Min,
    /// A collection's elements, as a set.
    Set,
    /// A collection's elements, as a list in ascending order.
    Sorted,
    /// A map's keys, as a set.
    Keys,
    /// A map's values, as a list in the order of its keys.
    Values,
    /// `get(map, key)` or `get(list, index)`, counting from 0: an `Option`.
    Get,
    /// `put(map, key, value)`: the map with that entry set.
    Put,
    /// `concat(a, b)`: two lists, end to end; or the union of two sets.
    Concat,
    /// `tail(list, n)`: its last `n` elements, or all if there are fewer; none if `n` is negative.
    Tail,
    /// `page(xs, cursor, n)` of a set or of a map's keys: `{ items, next }`. The items are the first `n` beyond the cursor,
    /// from the greatest down, and `n` counts as at least 1. `next` is the cursor between them and the rest, if there are more.
    ///
    /// A cursor is hexadecimal: the shortest start of an element's encoding that is greater than the encoding of the element
    /// below it. Any other text is a fault, but that an empty one counts as `none`. Only a request that just reads may use this.
    Page,
    /// The same, from the least up.
    PageAscending,
    /// No arguments: the empty set or map that the context asks for, written `[]`.
    Empty,
    /// A text, percent-encoded but for letters, digits and `-._~`; and its dots too, if it has nothing else. It cannot
    /// be written: `resolve` puts it around the texts in a service's address.
    Escaped,
    Library(Library),
    /// No arguments: when the request came, in milliseconds since 1970. It is only the whole value of a `let` before a `once`.
    Now,
    /// An id that follows from its arguments and from a secret of the cluster. It stands only where `Now` may.
    Random,
}
