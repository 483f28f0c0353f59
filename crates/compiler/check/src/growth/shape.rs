//! The abstract values: how each part of a value can change.

use becalm_ir::{Lattice, Span, Type, VarId};

use super::{Loss, Monotonicity};

/// A relation between a value *now* and the same expression's value *later*, when the lattices have grown.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Shape {
    /// Always `0`, `false`, `none` or empty. It is also the shape of what cannot exist, such as an item of `[]`.
    Least,
    /// The value moves as a whole, in the total order of its type. `non_negative` speaks of an `Int`, or of the
    /// one with which a record begins.
    Whole { monotonicity: Monotonicity, non_negative: bool },
    /// A record, field by field; or an enum that keeps its variant, with a part for each variant that has a payload.
    Parts(Vec<Shape>),
    /// A list, set, map or option.
    ///
    /// If `members` rises, each item now has a partner of its own later; if it falls, the other way round; if it is
    /// fixed, partners have the same position. Partners are related by `item`. In a map they are the values under one
    /// key, and in a set they are equal.
    Items { members: Monotonicity, item: Box<Shape>, optional: bool },
}

impl Shape {
    pub(crate) const FIXED: Shape = Shape::Whole { monotonicity: Monotonicity::Fixed, non_negative: false };

    pub(crate) fn whole(monotonicity: Monotonicity) -> Shape {
        Shape::Whole { monotonicity, non_negative: false }
    }

    /// A value that can be replaced by any other.
    pub(crate) fn replaced(origin: VarId, non_negative: bool) -> Shape {
        Shape::Whole { monotonicity: Monotonicity::Unstable(Loss { origin, cause: None }), non_negative }
    }

    pub(crate) fn collection(members: Monotonicity, item: Shape) -> Shape {
        Shape::Items { members, item: Box::new(item), optional: false }
    }

    pub(crate) fn option(members: Monotonicity, item: Shape) -> Shape {
        Shape::Items { members, item: Box::new(item), optional: true }
    }

    /// What reading the lattice as `origin` gives.
    pub(crate) fn of_lattice(lattice: &Lattice, origin: VarId) -> Shape {
        let rises = Monotonicity::Rises(origin);
        match lattice {
            Lattice::Set(_) => Shape::collection(rises, Shape::FIXED),
            Lattice::Max(_) => Shape::option(rises, Shape::whole(rises)),
            Lattice::Min(_) => Shape::option(rises, Shape::whole(Monotonicity::Tightens(origin))),
            Lattice::Flag => Shape::whole(rises),
            Lattice::Counter => Shape::Whole { monotonicity: rises, non_negative: true },
            Lattice::Map(_, value) => Shape::collection(rises, Shape::of_lattice(value, origin)),
            Lattice::Record(fields) => {
                Shape::Parts(fields.iter().map(|(_, field)| Shape::of_lattice(field, origin)).collect())
            }
        }
    }

    /// The result of an operation of which nothing is known but that it is a function of `inputs`.
    pub(crate) fn opaque<'a>(inputs: impl IntoIterator<Item = &'a Shape>, at: Span, why: &'static str) -> Shape {
        let scrambled = inputs.into_iter().map(|input| input.worst().scramble(at, why));
        Shape::whole(scrambled.fold(Monotonicity::Fixed, Monotonicity::join))
    }

    pub fn is_fixed(&self) -> bool {
        self.worst() == Monotonicity::Fixed
    }

    /// Why the value is not a lower bound of what it will be, if it is not.
    pub fn loss(&self) -> Option<Loss> {
        self.worst().loss()
    }

    /// The least well-behaved monotonicity of any part.
    pub fn worst(&self) -> Monotonicity {
        let badness = |monotonicity: &Monotonicity| match monotonicity {
            Monotonicity::Unstable(_) => 0,
            Monotonicity::Falls(_) => 1,
            Monotonicity::Rises(_) | Monotonicity::Tightens(_) => 2,
            Monotonicity::Fixed => 3,
        };
        match self {
            Shape::Least => Monotonicity::Fixed,
            Shape::Whole { monotonicity, .. } => *monotonicity,
            Shape::Parts(parts) => parts.iter().map(Shape::worst).min_by_key(badness).unwrap_or(Monotonicity::Fixed),
            Shape::Items { members, item, .. } => std::cmp::min_by_key(*members, item.worst(), badness),
        }
    }

    pub(crate) fn non_negative(&self) -> bool {
        matches!(self, Shape::Least | Shape::Whole { non_negative: true, .. })
    }

    /// How the value moves in the total order of its type, which is the order of `<`, `max` and `Max`.
    pub(crate) fn rank(&self, at: Span) -> Monotonicity {
        match self {
            Shape::Least => Monotonicity::Fixed,
            Shape::Whole { monotonicity, .. } => *monotonicity,
            Shape::Parts(parts) => parts.iter().map(|part| part.rank(at)).fold(Monotonicity::Fixed, Monotonicity::join),
            Shape::Items { members, item, optional: true } => members.join(item.rank(at)),
            // [2] comes after [1, 2].
            Shape::Items { .. } => self.worst().scramble(at, "a collection that gains an item can sort earlier"),
        }
    }

    pub(crate) fn field(&self, index: usize, at: Span) -> Shape {
        match self {
            Shape::Least => Shape::Least,
            Shape::Parts(parts) => parts[index].clone(),
            Shape::Whole { .. } if index == 0 => self.clone(),
            _ => Shape::opaque([self], at, "records are compared by their first field, so this one can go either way"),
        }
    }

    /// The members and the item of a value of type `ty`, which is a list, set, map or option.
    pub(crate) fn open(&self, ty: &Type, at: Span) -> (Monotonicity, Shape) {
        match self {
            Shape::Least => (Monotonicity::Fixed, Shape::Least),
            Shape::Items { members, item, .. } => (*members, (**item).clone()),
            Shape::Whole { monotonicity, .. } if matches!(ty, Type::Option(_)) => {
                (monotonicity.tested(at), Shape::whole(*monotonicity))
            }
            _ => {
                let monotonicity =
                    self.worst().scramble(at, "this collection is replaced as a whole, and can lose items");
                (monotonicity, Shape::whole(monotonicity))
            }
        }
    }

    /// A shape that allows both.
    pub(crate) fn join(&self, other: &Shape, at: Span) -> Shape {
        use Shape::*;
        match (self, other) {
            (Least, shape) | (shape, Least) => shape.clone(),
            (Parts(left), Parts(right)) => Parts(left.iter().zip(right).map(|(a, b)| a.join(b, at)).collect()),
            (Items { members, item, optional }, Items { members: more, item: another, .. }) => {
                Items { members: members.join(*more), item: Box::new(item.join(another, at)), optional: *optional }
            }
            (Whole { monotonicity: Monotonicity::Fixed, .. }, Parts(parts))
            | (Parts(parts), Whole { monotonicity: Monotonicity::Fixed, .. }) => {
                Parts(parts.iter().map(|part| part.join(&Shape::FIXED, at)).collect())
            }
            (Whole { monotonicity: Monotonicity::Fixed, .. }, Items { members, item, optional })
            | (Items { members, item, optional }, Whole { monotonicity: Monotonicity::Fixed, .. }) => {
                Items { members: *members, item: Box::new(item.join(&Shape::FIXED, at)), optional: *optional }
            }
            _ => Whole {
                monotonicity: self.rank(at).join(other.rank(at)),
                non_negative: self.non_negative() && other.non_negative(),
            },
        }
    }

    /// The shape of `if test then self else otherwise`, where both are of type `ty`.
    ///
    /// If the test can change, the value jumps from one side to the other. That jump has a known direction only when
    /// one side is the least value of the type.
    pub(crate) fn when(&self, test: Monotonicity, otherwise: &Shape, ty: &Type, at: Span) -> Shape {
        const JUMPS: &str = "this jumps from one branch to the other as more arrives";
        let (shape, present) = match (self, otherwise) {
            _ if test == Monotonicity::Fixed => return self.join(otherwise, at),
            (shape, Shape::Least) => (shape, test),
            (Shape::Least, shape) => (shape, test.flip(at, JUMPS)),
            _ => return Shape::whole(test.scramble(at, JUMPS)),
        };
        match ty {
            Type::Bool => Shape::whole(present.join(shape.rank(at))),
            Type::Int(_) if shape.non_negative() => {
                Shape::Whole { monotonicity: present.join(shape.rank(at)), non_negative: true }
            }
            Type::Option(_) | Type::List(_) | Type::Set(_) | Type::Map(..) => {
                let (members, item) = shape.open(ty, at);
                let optional = matches!(ty, Type::Option(_));
                Shape::Items { members: present.join(members), item: Box::new(item), optional }
            }
            _ => Shape::whole(test.scramble(at, JUMPS)),
        }
    }
}
