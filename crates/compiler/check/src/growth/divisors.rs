//! Which numbers a test shows not to be zero.

use becalm_ir::{BinaryOp, Builtin, Expr, ExprKind, SettingId, VarId};

/// A value, and the way to a number in it: the index of each field, or `None` for a `count`.
pub type Place = (Root, Vec<Option<usize>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Root {
    Variable(VarId),
    Setting(SettingId),
}

pub fn place_of(expr: &Expr) -> Option<Place> {
    let (whole, part) = match &expr.kind {
        ExprKind::Var(variable) => return Some((Root::Variable(*variable), Vec::new())),
        ExprKind::Setting(id) => return Some((Root::Setting(*id), Vec::new())),
        ExprKind::Field(record, index) => (&**record, Some(*index)),
        ExprKind::Builtin(Builtin::Count, args) => (&args[0], None),
        _ => return None,
    };
    let mut place = place_of(whole)?;
    place.1.push(part);
    Some(place)
}

/// The numbers that are not zero if a condition has this outcome.
pub fn nonzero_if(condition: &Expr, outcome: bool) -> Vec<Place> {
    use BinaryOp::*;
    let (op, left, right) = match &condition.kind {
        ExprKind::Not(inner) => return nonzero_if(inner, !outcome),
        ExprKind::Binary(op, left, right) => (op, left, right),
        _ => return Vec::new(),
    };
    let (number, order_if_zero) = match (&left.kind, &right.kind) {
        _ if *op == if outcome { And } else { Or } => return [left, right].map(|it| nonzero_if(it, outcome)).concat(),
        (_, ExprKind::Int(bound)) => (left, 0.cmp(bound)),
        (ExprKind::Int(bound), _) => (right, bound.cmp(&0)),
        _ => return Vec::new(),
    };
    let outcome_if_zero = match op {
        Equal => order_if_zero.is_eq(),
        NotEqual => order_if_zero.is_ne(),
        Less => order_if_zero.is_lt(),
        LessOrEqual => order_if_zero.is_le(),
        Greater => order_if_zero.is_gt(),
        GreaterOrEqual => order_if_zero.is_ge(),
        _ => outcome,
    };
    Vec::from_iter(place_of(number).filter(|_| outcome != outcome_if_zero))
}
