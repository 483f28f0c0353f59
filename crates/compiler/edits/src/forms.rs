//! The *form* of an expression: its constants and its arithmetic, without its variables and its tests. The expression must have
//! been [inlined](crate::inlining).
//!
//! `10 * id + 1` and `10 * id + 2` can have the same bytes as far as their type shows, so only their forms tell that one of them
//! numbers its things in another way.

use becalm_ir::{BinaryOp, Expr, ExprKind, Program, Type};

use crate::bytes::{Bytes, Scope};
use crate::meaning::{node, text};

/// That of a value which has no constant and no arithmetic.
const PLAIN: u64 = 0;

pub fn form(expr: &Expr) -> u64 {
    form_with(expr, &|_| None)
}

/// The same, but that a part for which `own` gives a digest has that.
fn form_with(expr: &Expr, own: &impl Fn(&Expr) -> Option<u64>) -> u64 {
    let arms = choices(expr);
    let parts = if arms.len() > 1 { arms } else { expr.children() };
    let mut parts = Vec::from_iter(parts.into_iter().map(|it| form_with(it, own)));
    match &expr.kind {
        _ if let Some(digest) = own(expr) => digest,
        ExprKind::Bool(_) | ExprKind::Int(_) | ExprKind::Text(_) => text(&format!("{:?}", expr.kind)),
        ExprKind::Variant(index, _) => node(&format!("variant {index}"), parts),
        ExprKind::Binary(op, ..) if is_arithmetic(expr) => {
            if matches!(op, BinaryOp::Add | BinaryOp::Multiply) {
                parts.sort_unstable();
            }
            node(&format!("{op:?}"), parts)
        }
        ExprKind::Builtin(function, _) if is_arithmetic(expr) => node(&format!("{function:?}"), parts),
        ExprKind::Negate(_) => node("negate", parts),
        _ if parts.iter().all(|&it| it == PLAIN) => PLAIN,
        _ => node("parts", parts),
    }
}

/// The name of a variable or a field, as `id` is of both `id` and `event.id`.
fn name_of<'p>(program: &'p Program, expr: &'p Expr) -> Option<&'p str> {
    match &expr.kind {
        ExprKind::Var(id) => Some(&program.variables[*id].name),
        ExprKind::Field(record, index) if let Type::Record(fields) = &record.ty => Some(&fields[*index].0),
        _ => None,
    }
}

/// The names that an expression uses, in its order.
pub fn names_in<'p>(program: &'p Program, expr: &'p Expr) -> Vec<&'p str> {
    let of_parts = || expr.children().into_iter().flat_map(|it| names_in(program, it)).collect();
    name_of(program, expr).map_or_else(of_parts, |name| vec![name])
}

/// Compares an identity of the old version with one of the new. Each field has the old one's first.
pub struct Forms<'a> {
    pub programs: [&'a Program; 2],
    pub scopes: [Scope<'a>; 2],
}

impl Forms<'_> {
    /// Whether the `new` identity can give one thing the value that the `old` one gave to another: since it computes that in
    /// another way, or since a constant has gone to another arm of an `if` or a `match`.
    pub fn is_renumbered(&self, old: &Expr, new: &Expr) -> bool {
        let [one, other] =
            [(0, old), (1, new)].map(|(side, it)| Bytes::of(self.programs[side], &self.scopes[side], it));
        // The left side of a `??` is an `Option`, whose payload is what counts.
        let has_one_type = std::mem::discriminant(&old.ty) == std::mem::discriminant(&new.ty);
        if has_one_type && !one.overlaps(&other) {
            return false;
        }
        let (olds, news) = (choices(old), choices(new));
        if let ([old], [new]) = (&olds[..], &news[..]) {
            return self.is_computed_anew(old, new);
        }
        let [was, now] = [&olds, &news].map(|all| Vec::from_iter(all.iter().copied().map(form)));
        let is_in_order = has_in_order(&was, &now) || has_in_order(&now, &was);
        let mut pairs = (0..was.len()).flat_map(|one| (0..now.len()).map(move |other| (one, other)));
        pairs.any(|(one, other)| match was[one] == now[other] {
            true if one == other => self.is_renumbered(olds[one], news[other]),
            true => {
                !is_in_order
                    && was[one] != PLAIN
                    && now.get(one) != Some(&was[one])
                    && was.get(other) != Some(&now[other])
            }
            false => {
                (!now.contains(&was[one]) || !was.contains(&now[other])) && self.is_renumbered(olds[one], news[other])
            }
        })
    }

    /// The same for two expressions that have no arms.
    fn is_computed_anew(&self, old: &Expr, new: &Expr) -> bool {
        match (&old.kind, &new.kind) {
            (ExprKind::Format(_), ExprKind::Format(_)) if pattern(old) != pattern(new) => true,
            (ExprKind::Record(olds), ExprKind::Record(news))
            | (ExprKind::List(olds), ExprKind::List(news))
            | (ExprKind::Format(olds), ExprKind::Format(news)) => {
                olds.iter().zip(news).any(|(old, new)| self.is_renumbered(old, new))
            }
            (ExprKind::Variant(_, Some(old)), ExprKind::Variant(_, Some(new))) => self.is_renumbered(old, new),
            _ if [old, new].iter().any(|it| it.variables().next().is_none()) => false,
            _ => {
                let has_arithmetic = [old, new].iter().any(|it| it.subexpressions().any(is_arithmetic));
                let [was, now] = [old, new].map(form);
                match was == now {
                    true => has_arithmetic && self.has_exchanged_operands([old, new]),
                    false => has_arithmetic || was != PLAIN && now != PLAIN,
                }
            }
        }
    }

    fn has_exchanged_operands(&self, both: [&Expr; 2]) -> bool {
        let [was, now] = [0, 1].map(|side| {
            let (program, mut names) = (self.programs[side], names_in(self.programs[side], both[side]));
            names.sort_unstable();
            (names, form_with(both[side], &|it| name_of(program, it).map(text)))
        });
        was.0 == now.0 && was.1 != now.1
    }
}

/// The constant letters of a text, with `{}` for each computed part.
fn pattern(expr: &Expr) -> String {
    match &expr.kind {
        ExprKind::Format(parts) => parts.iter().map(pattern).collect(),
        ExprKind::Text(text) => text.clone(),
        ExprKind::Int(number) => number.to_string(),
        _ => "{}".into(),
    }
}

/// Whether `all` is `some` with others among them.
fn has_in_order(all: &[u64], some: &[u64]) -> bool {
    let mut rest = all.iter();
    some.iter().all(|own| rest.any(|it| it == own))
}

fn is_arithmetic(expr: &Expr) -> bool {
    use BinaryOp::*;
    matches!(expr.kind, ExprKind::Binary(Add | Subtract | Multiply | Divide | Remainder, ..) | ExprKind::Negate(_))
        || matches!((&expr.kind, &expr.ty), (ExprKind::Builtin(..), Type::Int(_)))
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
