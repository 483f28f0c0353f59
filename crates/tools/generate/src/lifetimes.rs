//! Adds lifetimes to a program. Where one may go depends on all of the program, so this does ask the checker.

use becalm_ir::{Op, Program, StateKind};

use crate::Dice;

/// Gives most of the states and `once`s of `text`, whose meaning is `program`, each lifetime with which it still `compiles`.
pub fn with_lifetimes(text: &str, program: &Program, seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let mut places = Vec::new();
    for state in &program.states {
        if let StateKind::Lattice { seal_note: Some(_), .. } = state.kind {
            places.push((state.span.end, vec![" for 7 years".to_owned()]));
        }
        let idle =
            program.roles.iter().map(|role| format!(" expires after 30 days at {} ordered \"a race\"", role.name));
        places.push((state.span.end, idle.collect()));
    }
    for step in program.requests.iter().flat_map(|request| request.flow.all_steps()) {
        if let Op::Once { key, .. } = &step.op {
            let end = text[key.value.span.end..].find(']').map(|at| key.value.span.end + at + 1);
            places.extend(end.map(|end| (end, vec![" for 90 days".to_owned()])));
        }
    }
    places.sort_by_key(|(at, _)| *at);
    places.dedup();
    let (mut dice, mut text) = (Dice(fastrand::Rng::with_seed(seed)), text.to_owned());
    for (at, clauses) in places.into_iter().rev().filter(|_| dice.percent(80)) {
        let mut candidates = clauses.iter().map(|clause| [&text[..at], clause, &text[at..]].concat());
        if let Some(longer) = candidates.find(|candidate| compiles(candidate)) {
            text = longer;
        }
    }
    text
}
