//! What each operator and built-in function does to the shapes of its operands.

use becalm_ir::{BinaryOp, Builtin, Expr, Span, Type};

use super::{Monotonicity, Shape};

/// An operand: its shape, and its type.
pub type Operand<'a> = (Shape, &'a Type);

pub fn binary(op: BinaryOp, left: &Operand, right: &Operand, expr: &Expr) -> Shape {
    const TURNS_FALSE: &str = "this can turn false as more arrives";
    let at = expr.span;
    let (a, b) = (&left.0, &right.0);
    let test = |monotonicity: Monotonicity| Shape::whole(monotonicity.tested(at));
    let non_negative = a.non_negative() && b.non_negative();
    match op {
        BinaryOp::Add => Shape::Whole { monotonicity: a.rank(at).join(b.rank(at)), non_negative },
        BinaryOp::Subtract => Shape::whole(a.rank(at).join(b.rank(at).flip(at, "this falls as more arrives"))),
        BinaryOp::Multiply if non_negative || scales(a) || scales(b) => {
            Shape::Whole { monotonicity: a.rank(at).join(b.rank(at)), non_negative }
        }
        BinaryOp::Multiply => Shape::opaque([a, b], at, "a factor may be negative, so this can go either way"),
        BinaryOp::Divide if scales(b) => Shape::Whole { monotonicity: a.rank(at), non_negative },
        BinaryOp::Divide | BinaryOp::Remainder => Shape::opaque([a, b], at, "this can go either way"),
        BinaryOp::Equal => test(differ(left, right, at).flip(at, TURNS_FALSE)),
        BinaryOp::NotEqual => test(differ(left, right, at)),
        BinaryOp::Less | BinaryOp::LessOrEqual => test(b.rank(at).join(a.rank(at).flip(at, TURNS_FALSE))),
        BinaryOp::Greater | BinaryOp::GreaterOrEqual => test(a.rank(at).join(b.rank(at).flip(at, TURNS_FALSE))),
        BinaryOp::And | BinaryOp::Or => test(a.rank(at).join(b.rank(at))),
        BinaryOp::In => {
            let (members, item) = b.open(right.1, at);
            let sought_among = if matches!(right.1, Type::Map(..)) { &Shape::FIXED } else { &item };
            test(members.join(Shape::opaque([a, sought_among], at, "an item that changes can stop matching").worst()))
        }
        BinaryOp::OrElse => {
            let (present, item) = a.open(left.1, at);
            item.when(present, b, &expr.ty, at)
        }
    }
}

/// Whether multiplying or dividing by this keeps the order of any other number.
fn scales(shape: &Shape) -> bool {
    shape.is_fixed() && shape.non_negative()
}

/// The monotonicity of `left != right`. A moving value can pass through any other, except the least of its type.
fn differ(left: &Operand, right: &Operand, at: Span) -> Monotonicity {
    let passing = || Shape::opaque([&left.0, &right.0], at, "a growing value can be equal now and not later").worst();
    let (shape, ty) = match (left, right) {
        (other, (Shape::Least, _)) | ((Shape::Least, _), other) => other,
        _ => return passing(),
    };
    match ty {
        Type::Bool => shape.rank(at).tested(at),
        Type::Int(_) if shape.non_negative() => shape.rank(at).tested(at),
        Type::Option(_) | Type::List(_) | Type::Set(_) | Type::Map(..) => shape.open(ty, at).0,
        _ => passing(),
    }
}

pub fn builtin(builtin: Builtin, args: &[Operand], at: Span) -> Shape {
    let opaque = |why| Shape::opaque(args.iter().map(|(shape, _)| shape), at, why);
    if matches!(builtin, Builtin::Library(_) | Builtin::Now | Builtin::Random) {
        return opaque("this is replaced when its arguments change");
    }
    let Some((first, ty)) = args.first() else { return Shape::Least };
    if builtin == Builtin::Count && matches!(ty, Type::Text(_)) {
        return Shape::Whole { monotonicity: opaque("a later text can be shorter").worst(), non_negative: true };
    }
    let (members, item) = first.open(ty, at);
    let selector_is_fixed = args.get(1).is_some_and(|(shape, _)| shape.is_fixed());
    let keeps_positions = members == Monotonicity::Fixed;
    match builtin {
        Builtin::Empty => Shape::Least,
        Builtin::Count => Shape::Whole { monotonicity: members, non_negative: true },
        Builtin::Sum => sum(members, &item, at),
        Builtin::Max => Shape::option(members, extreme(members, &item, at)),
        Builtin::Min => {
            let pull = match members {
                Monotonicity::Rises(origin) => Monotonicity::Tightens(origin),
                other => other.flip(at, "the least of fewer items is greater"),
            };
            Shape::option(members, extreme(pull, &item, at))
        }
        Builtin::Set if item.is_fixed() => Shape::collection(members, item),
        Builtin::Set => opaque("items that change leave the set, and others take their place"),
        // Items that change can swap places, and only fixed members promise positions.
        Builtin::Sorted if keeps_positions => {
            Shape::collection(item.worst().origin().map_or(Monotonicity::Fixed, Monotonicity::Rises), item)
        }
        Builtin::Sorted | Builtin::Values => Shape::collection(members, item),
        Builtin::Keys => Shape::collection(members, key_of(members)),
        Builtin::Get if selector_is_fixed && (keeps_positions || matches!(ty, Type::Map(..))) => {
            Shape::option(members, item)
        }
        Builtin::Get => opaque("another item can move into this place"),
        Builtin::Put if selector_is_fixed => Shape::collection(members, item.join(&args[2].0, at)),
        Builtin::Put => opaque("the entry moves as its key changes"),
        Builtin::Concat => {
            let (more, another) = args[1].0.open(args[1].1, at);
            Shape::collection(members.join(more), item.join(&another, at))
        }
        Builtin::Tail if selector_is_fixed && keeps_positions => Shape::collection(members, item),
        Builtin::Tail => opaque("later items push earlier ones out"),
        Builtin::Page | Builtin::PageAscending => opaque("later items push others off the page"),
        Builtin::Escaped => opaque("a text is replaced when its parts change"),
        Builtin::Library(_) | Builtin::Now | Builtin::Random => unreachable!("these are opaque"),
    }
}

/// The shape of a key of a map whose set of keys has this monotonicity.
pub fn key_of(members: Monotonicity) -> Shape {
    if matches!(members, Monotonicity::Unstable(_)) { Shape::whole(members) } else { Shape::FIXED }
}

pub fn sum(members: Monotonicity, item: &Shape, at: Span) -> Shape {
    let non_negative = item.non_negative();
    let why = "an item may be negative (ranges are checked only at the edge), so the sum can go either way";
    let members = if non_negative { members } else { members.scramble(at, why) };
    Shape::Whole { monotonicity: members.join(item.rank(at)), non_negative }
}

/// The greatest or least item, where a change of members pulls it in the direction `pull`.
pub fn extreme(pull: Monotonicity, item: &Shape, at: Span) -> Shape {
    if pull == Monotonicity::Fixed && item.is_fixed() {
        return item.clone();
    }
    Shape::Whole { monotonicity: pull.join(item.rank(at)), non_negative: item.non_negative() }
}
