//! The *form* of an expression: its constants and its arithmetic, without its variables and its tests. The expression must have
//! been [inlined](crate::inlining).
//!
//! `10 * id + 1` and `10 * id + 2` can have the same bytes as far as their type shows, so only their forms tell that one of them
//! numbers its things in another way.

use becalm_ir::{BinaryOp, Builtin, Expr, ExprKind, Type};

use crate::meaning::{node, text};

/// That of a value which has no constant and no arithmetic.
const PLAIN: u64 = 0;

pub fn form(expr: &Expr) -> u64 {
    let parts = || Vec::from_iter(expr.children().into_iter().map(form));
    match &expr.kind {
        ExprKind::Bool(_) | ExprKind::Int(_) | ExprKind::Text(_) => text(&format!("{:?}", expr.kind)),
        ExprKind::Variant(index, _) => node(&format!("variant {index}"), parts()),
        ExprKind::Record(_) | ExprKind::List(_) | ExprKind::Format(_) => node("parts", parts()),
        ExprKind::Binary(op, ..) if is_arithmetic(expr) => {
            let mut parts = parts();
            if matches!(op, BinaryOp::Add | BinaryOp::Multiply) {
                parts.sort_unstable();
            }
            node(&format!("{op:?}"), parts)
        }
        ExprKind::Builtin(function, _) if is_arithmetic(expr) => node(&format!("{function:?}"), parts()),
        ExprKind::Negate(_) => node("negate", parts()),
        _ => match &choices(expr)[..] {
            [_] => PLAIN,
            all => node("choice", all.iter().copied().map(form)),
        },
    }
}

/// Whether the `new` identity can give one thing the value that the `old` one gave to another: since it computes a number in
/// another way, or since a constant has gone to another arm of an `if` or a `match`.
pub fn is_renumbered(old: &Expr, new: &Expr) -> bool {
    let (olds, news) = (choices(old), choices(new));
    if let ([old], [new]) = (&olds[..], &news[..]) {
        let is_computed = |it: &Expr| it.variables().next().is_some();
        return match (&old.kind, &new.kind) {
            (ExprKind::Record(olds), ExprKind::Record(news))
            | (ExprKind::List(olds), ExprKind::List(news))
            | (ExprKind::Format(olds), ExprKind::Format(news)) => {
                olds.iter().zip(news).any(|(old, new)| is_renumbered(old, new))
            }
            (ExprKind::Variant(one, Some(old)), ExprKind::Variant(other, Some(new))) => {
                one == other && is_renumbered(old, new)
            }
            _ => {
                (is_arithmetic(old) || is_arithmetic(new))
                    && is_computed(old)
                    && is_computed(new)
                    && form(old) != form(new)
            }
        };
    }
    let [was, now] = [&olds, &news].map(|all| Vec::from_iter(all.iter().copied().map(form)));
    if has_in_order(&was, &now) || has_in_order(&now, &was) {
        return false;
    }
    let lost = Vec::from_iter(olds.iter().enumerate().filter(|&(index, _)| now.get(index) != Some(&was[index])));
    news.iter().enumerate().filter(|&(index, _)| was.get(index) != Some(&now[index])).any(|(index, new)| {
        lost.iter().any(|&(other, old)| was[other] == now[index] && now[index] != PLAIN || is_renumbered(old, new))
    })
}

/// Whether `all` is `some` with others among them.
fn has_in_order(all: &[u64], some: &[u64]) -> bool {
    let mut rest = all.iter();
    some.iter().all(|own| rest.any(|it| it == own))
}

fn is_arithmetic(expr: &Expr) -> bool {
    use BinaryOp::*;
    matches!(expr.kind, ExprKind::Binary(Add | Subtract | Multiply | Divide | Remainder, ..) | ExprKind::Negate(_))
        || matches!((&expr.kind, &expr.ty), (ExprKind::Builtin(Builtin::Library(_), _), Type::Int(_)))
}

/// The expressions of which this one gives one, in the order of its arms.
fn choices(expr: &Expr) -> Vec<&Expr> {
    let arms: Vec<&Expr> = match &expr.kind {
        ExprKind::If(test, then, otherwise) if matches!(test.kind, ExprKind::Not(_)) => vec![otherwise, then],
        ExprKind::If(_, then, otherwise) | ExprKind::Binary(BinaryOp::OrElse, then, otherwise) => vec![then, otherwise],
        ExprKind::Match(_, arms) => arms.iter().map(|it| &it.1).collect(),
        _ => return vec![expr],
    };
    arms.into_iter().flat_map(choices).collect()
}
