//! The ids by which the runtime knows states and steps.
//!
//! They are in stored keys, journals, messages and idempotency keys, so they must outlast edits. Each is therefore a
//! hash of a name, and not a position. A state has its own name. A step's name is made of its request, its operator, the
//! state, service or role that it acts on, and how many steps before it agree in all three: `invite call mail 0`.
//! The steps of `expired` arms are named and counted apart, so that adding such an arm changes no other step's id.
//!
//! How names are spelt and hashed here is part of the format of stored data.

use becalm_ir::{Flow, ItemKind, Merge, Op, Outcome, Program, Span, StateId, StepId, TableId};
use becalm_syntax::Diagnostic;
use std::collections::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// The id of the state with this first name.
pub fn table(state: &str) -> TableId {
    1 + (xxh3_64(state.as_bytes()) % u64::from(TableId::MAX)) as TableId
}

fn step(name: &str) -> StepId {
    (xxh3_64(name.as_bytes()) % u64::from(StepId::MAX)) as StepId
}

pub(crate) fn give_to_steps(program: &mut Program) {
    let mut ids = step_names(program).into_iter().map(|(name, _)| step(&name));
    let mut next = || ids.next().expect("each step and rule has a name");
    program.requests.iter_mut().for_each(|request| give(&mut request.flow, &mut next));
    program.rules.iter_mut().for_each(|rule| rule.id = next());
}

/// Goes through the steps in the order of [`Flow::all_steps`].
fn give(flow: &mut Flow, next: &mut impl FnMut() -> StepId) {
    for step in &mut flow.steps {
        step.id = next();
        step.arms.iter_mut().for_each(|arm| give(&mut arm.flow, next));
    }
}

/// The name and the place of every step, and then of every rule.
fn step_names(program: &Program) -> Vec<(String, Span)> {
    let steps = program
        .requests
        .iter()
        .flat_map(|request| uncounted_names(program, program.first_name_of_request(request), &request.flow));
    let rules = program.rules.iter().map(|rule| {
        let [watched, target] = [rule.state, rule.merge.state].map(|state| program.first_name_of_state(state));
        (format!("watch {watched} merge {target}"), rule.span)
    });
    let mut counts = HashMap::new();
    let counted = |(name, span): (String, Span)| {
        let earlier = counts.entry(name.clone()).and_modify(|count| *count += 1).or_insert(0);
        (format!("{name} {earlier}"), span)
    };
    steps.chain(rules).map(counted).collect()
}

/// Goes through the steps in the order of [`Flow::all_steps`].
fn uncounted_names(program: &Program, prefix: &str, flow: &Flow) -> Vec<(String, Span)> {
    let mut names = Vec::new();
    for step in &flow.steps {
        names.push((format!("{prefix} {}", operation(program, &step.op)), step.span));
        for arm in &step.arms {
            let apart = if arm.outcome == Outcome::Expired { " expired" } else { "" };
            names.extend(uncounted_names(program, &format!("{prefix}{apart}"), &arm.flow));
        }
    }
    names
}

/// The operator and what it acts on. Expressions and the names of variables are left out, because they may be edited.
fn operation(program: &Program, op: &Op) -> String {
    let on_state = |operator: &str, state: &StateId| format!("{operator} {}", program.first_name_of_state(*state));
    match op {
        Op::Let { .. } => "let".to_owned(),
        Op::Narrow { .. } => "let else".to_owned(),
        Op::If { .. } => "if".to_owned(),
        Op::Merge(Merge { state, .. }) => on_state("merge", state),
        Op::Read { state, .. } => on_state("read", state),
        Op::Close { state, .. } => on_state("close", state),
        Op::Seal { state, .. } => on_state("seal", state),
        Op::Take { state, .. } => on_state("take", state),
        Op::Fold { state, .. } => on_state("fold", state),
        Op::Once { role, .. } => format!("once {}", program.roles[*role].name),
        Op::Call { service, .. } => format!("call {}", program.services[*service].name),
        Op::Erase { role, .. } => format!("erase {}", program.roles[*role].name),
        Op::Early(_) => "early".to_owned(),
        Op::Commit { .. } => "commit".to_owned(),
        Op::Release { .. } => "release".to_owned(),
    }
}

/// An error for each two states, and each two steps, whose names have the same hash.
pub(crate) fn collisions(program: &Program) -> impl Iterator<Item = Diagnostic> {
    let states = repeats(program.states.iter(), |state| state.table.into()).map(|(first, second)| {
        let title = format!("the states `{}` and `{}` have the same id", first.name, second.name);
        Diagnostic::new(title, second.span, "this state")
            .also(first.span, "has the id of this one")
            .explain(
                "A state's data is stored under a short hash of its name. By chance, these names have the same hash.",
            )
            .hint(format!("rename `{}` or `{}`, whichever has no data yet", first.name, second.name))
    });
    let all = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let second_reads = all.filter_map(|step| Some((program.second_read(step)?, step.span)));
    let ids = step_names(program).into_iter().map(|(name, span)| (step(&name), span)).chain(second_reads);
    let steps = repeats(ids, |(id, _)| *id).map(|((_, first), (_, second))| {
        Diagnostic::new("two steps have the same id", second, "this step")
            .also(first, "has the id of this one")
            .explain(
                "A step's id is a short hash of its request's name and of what it does. By chance, these are the same.",
            )
            .hint("rename the request of the newer step, or the state, service or role that the step names")
    });
    let retired = program.history.retired.iter().filter(|it| it.kind == ItemKind::State).filter_map(|retired| {
        let state = program.states.iter().find(|state| state.table == table(&retired.name))?;
        let title = format!("the state `{}` has the id of the retired `{}`", state.name, retired.name);
        let error =
            Diagnostic::new(title, state.span, "this state").also(retired.span, "would find the data of this one");
        Some(error.hint(format!("rename `{}`", state.name)))
    });
    states.chain(retired).chain(steps)
}

/// Each item whose id an earlier one has, after that earlier one.
fn repeats<T: Clone>(items: impl IntoIterator<Item = T>, id: impl Fn(&T) -> u32) -> impl Iterator<Item = (T, T)> {
    let mut seen = HashMap::new();
    items.into_iter().filter_map(move |item| Some((seen.insert(id(&item), item.clone())?, item)))
}
