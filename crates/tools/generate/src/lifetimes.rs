//! Adds lifetimes to a program. Where one may go depends on all of the program, so this does ask the checker.

use becalm_ir::{End, Op, Program, StateKind};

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

/// Lets one workflow of `text`, whose meaning is `program`, erase its key before an answer, if it then still `compiles`.
pub fn with_an_erasure(text: &str, program: &Program, seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let mut candidates = Vec::new();
    for flow in program.requests.iter().map(|request| &request.flow) {
        let arms = flow.all_steps().into_iter().flat_map(|step| &step.arms);
        for span in arms.map(|arm| &arm.flow.end).chain([&flow.end]).map(End::span) {
            for step in flow.all_steps() {
                let Op::Once { role, key, .. } = &step.op else { continue };
                let (role, key) = (&program.roles[*role].name, &text[key.value.span.start..key.value.span.end]);
                let erase = format!("erase {role}[{key}] within 30 days ordered \"a race\" |> ");
                candidates.push([&text[..span.start], &erase, &text[span.start..]].concat());
            }
        }
    }
    fastrand::Rng::with_seed(seed).shuffle(&mut candidates);
    candidates.into_iter().find(|candidate| compiles(candidate)).unwrap_or_else(|| text.to_owned())
}
