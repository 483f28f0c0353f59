//! Moves the ends of requests into flows, which must change nothing but the text.

use becalm_ir::{Op, Program, Request, VarId, expressions};
use std::collections::BTreeSet;

use crate::Dice;

/// Each request in turn, from the last in the text to the first, is cut if the result `compiles`.
pub fn with_flows(text: &str, program: &Program, seed: u64, compiles: fn(&str) -> bool) -> String {
    let mut dice = Dice(fastrand::Rng::with_seed(seed));
    let mut requests = Vec::from_iter(program.requests.iter().enumerate());
    requests.sort_by_key(|(_, request)| request.flow.end.span());
    requests.into_iter().rev().fold(text.to_owned(), |text, (index, request)| {
        let cut = cut(&text, program, request, &format!("shared_{index}"), &mut dice);
        if compiles(&cut) { cut } else { text }
    })
}

fn cut(text: &str, program: &Program, request: &Request, name: &str, dice: &mut Dice) -> String {
    let (steps, end) = (&request.flow.steps, &request.flow.end);
    let must_stay = |step: &becalm_ir::Step| {
        let in_arms = step.arms.iter().flat_map(|arm| arm.flow.all_steps());
        step.stream.is_some() || in_arms.chain([step]).any(|it| matches!(it.op, Op::Once { .. }))
    };
    let moved = &steps[dice.between(steps.iter().rposition(must_stay).map_or(0, |last| last + 1), steps.len())..];
    let range = moved.first().map_or(end.span(), |step| step.span).start..end.span().end;

    let in_arms = moved.iter().flat_map(|step| &step.arms).flat_map(|arm| arm.flow.all_steps());
    let holds = moved.iter().chain(in_arms).flat_map(|step| match &step.op {
        Op::Commit { holds } => holds.iter().map(|it| it.0.name).collect(),
        Op::Release { holds } => holds.iter().map(|it| it.name).collect(),
        _ => Vec::new(),
    });
    let used = BTreeSet::<VarId>::from_iter(expressions(moved, end).iter().flat_map(|it| it.variables()).chain(holds));
    let free = used.into_iter().map(|id| &program.variables[id]).filter(|it| !range.contains(&it.span.start));
    let (args, params): (Vec<_>, Vec<_>) = free
        .map(|it| (it.name.as_str(), format!("{}: {}", it.name, becalm_resolve::describe(program, &it.ty.erased()))))
        .unzip();
    let (before, body, after) = (&text[..range.start], &text[range.clone()], &text[range.end..]);
    format!("{before}{name}({}){after}\nflow {name}({})\n  |> {body}\n", args.join(", "), params.join(", "))
}
