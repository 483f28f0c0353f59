//! Keeps identities of different types apart.
//!
//! A value does not carry its type, so `by id` and `by { id }` would be stored alike, and one increment to a counter
//! taken for a repeat of another. Where a state has several types of identity, each is paired with its type's number.
//! That number is part of the merge, so the fingerprint refuses any edit that would change it.

use becalm_ir::{Expr, ExprKind, Flow, Merge, Op, Program, Type};
use std::collections::BTreeSet;

pub(crate) fn tell_apart(program: &mut Program) {
    let mut types = vec![BTreeSet::new(); program.states.len()];
    let in_flows = program.requests.iter_mut().flat_map(|request| merges(&mut request.flow));
    let all = in_flows.chain(program.rules.iter_mut().map(|rule| &mut rule.merge));
    let identities: Vec<_> = all.filter_map(|merge| Some((merge.state, merge.identity.as_mut()?))).collect();
    for (state, identity) in &identities {
        types[*state].insert(identity.ty.erased());
    }
    for (state, identity) in identities.into_iter().filter(|(state, _)| types[*state].len() > 1) {
        let (number, span) = (types[state].range(..identity.ty.erased()).count(), identity.span);
        let number = Expr { kind: ExprKind::Int(number as i64), ty: Type::Int(None), span };
        let ty = Type::Record(vec![("kind".into(), Type::Int(None)), ("identity".into(), identity.ty.clone())]);
        *identity = Expr { kind: ExprKind::Record(vec![number, identity.clone()]), ty, span };
    }
}

fn merges(flow: &mut Flow) -> Vec<&mut Merge> {
    let mut found = Vec::new();
    for step in &mut flow.steps {
        if let Op::Merge(merge) = &mut step.op {
            found.push(merge);
        }
        found.extend(step.arms.iter_mut().flat_map(|arm| merges(&mut arm.flow)));
    }
    found
}
