//! An expiry that is new or shorter deletes data, and no rollback brings that back. One that is retired would leave data.

use becalm_ir::{Count, Duration, Op, Outcome, Past, Program, Type};
use becalm_syntax::Diagnostic;

use crate::Edition;
use crate::clauses::subject_of_state;
use crate::mixing::state_of;

pub const KEEP_THE_STATE: &str = "keep its declaration, with `expires after`; no request needs to use it";

pub fn shortened(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let before = lifetimes(old.program);
    let sooner = lifetimes(new.program).into_iter().filter_map(|(id, what, after)| {
        let (after, (.., before)) = (after?, before.iter().find(|it| it.0 == id)?);
        let spelt = spell(new.program, after);
        let is_no_shorter = |it: Duration| {
            let (was, now) = (seconds(old.program, it), seconds(new.program, after));
            now[0] >= was[1] || spell(old.program, it) == spelt && now[2] >= was[2]
        };
        let label =
            before.map_or("they are kept for ever now".into(), |it| format!("this was {}", spell(old.program, it)));
        let mut erasable = new.program.erasures().flat_map(|(role, _)| new.program.erased_states(role));
        let is_this = |state: becalm_ir::StateId| id == (0, new.program.states[state].table.into());
        let erased = match before.is_none() && old.program.erasures().next().is_some() && erasable.any(is_this) {
            true => " Each key that has been erased since 0.5.0 goes from this state at once. Earlier ones need `becalm reconcile erase` first.",
            false => "",
        };
        (!before.is_some_and(is_no_shorter)).then(|| {
            Diagnostic::new(format!("this will delete {what} {spelt}"), after.span, label)
                .explain(format!(
                    "That includes those which are stored already, and no rollback brings them back.{erased}"
                ))
                .hint("if that is what you want, give `--accept-expiry`")
        })
    });
    sooner.collect()
}

/// Only a state's declaration says when its keys go, and which group decides that.
pub fn retired(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let expiring = old.program.states.iter().enumerate().filter(|(_, state)| state.expiry.span().is_some());
    let gone = expiring.filter(|(_, state)| new.program.states.iter().all(|it| it.table != state.table));
    let errors = gone.map(|(id, _)| {
        let subject = subject_of_state(old.program, id);
        Diagnostic::new(
            format!("the keys of {subject} would never expire"),
            crate::refusals::span_of(&subject, new),
            "",
        )
        .explain("What a retired state has stays on disk for good.")
        .hint(KEEP_THE_STATE)
    });
    errors.collect()
}

/// A `live` workflow that has a lasting effect, and no `expired` arm, would wait for an operator at a key that has gone.
pub fn stranded(old: &Edition, new: &Edition, live: &[&Op]) -> Vec<Diagnostic> {
    let mut unready = Vec::new();
    for request in &old.program.requests {
        request.flow.visit_with_past(Past::default(), &mut |step, past| {
            let lacks_arm = past.lasting_effect(old.program).is_some() && step.arm(&Outcome::Expired).is_none();
            unready.extend((lacks_arm && live.iter().any(|&op| std::ptr::eq(op, &step.op))).then_some(step));
        });
    }
    let errors = unready.into_iter().filter_map(|step| {
        let before = &old.program.states[state_of(&step.op)?];
        let state = new.program.states.iter().find(|it| it.table == before.table)?;
        let idle = state.expiry.idle.as_ref();
        let mut lifetimes = idle.map(|it| it.after).into_iter().chain(state.expiry.sealed);
        // A state joins a role's present `erase` in the edit that first allows its arms, so no earlier edit could add them.
        let is_first = |role| old.program.erasures().all(|it| it.0 != role);
        let erasure = new.program.erasures().find(|&(role, _)| idle.is_some_and(|it| it.role == role) && is_first(role));
        let cause = lifetimes.find(|&it| seconds(new.program, it)[0] < Duration::MAX_SECONDS).or(erasure.map(|it| it.1))?;
        let title = format!("a workflow of the old version has no `expired` arm for `{}`", before.name);
        let error = Diagnostic::new(title, cause.span, "this can end a key while that workflow is in flight")
            .explain("It has had a lasting effect by then, so it could only wait for an operator.");
        Some(error.hint("take two edits: first give the state a lifetime of `100 years`, add the `expired` arms, and roll that out; then shorten the lifetime, or add the `erase`"))
    });
    errors.collect()
}

/// All that could expire: what it is known by in every version, the words for it, and how long it is kept.
fn lifetimes(program: &Program) -> Vec<((u8, u32), String, Option<Duration>)> {
    let mut all = Vec::new();
    for state in &program.states {
        let (id, name, idle) = (state.table.into(), &state.name, state.expiry.idle.as_ref().map(|it| it.after));
        all.push(((0, id), format!("the keys of `{name}` that have been idle for"), idle));
        all.push(((1, id), format!("the keys of `{name}` that have been sealed for"), state.expiry.sealed));
    }
    for request in &program.requests {
        let what = format!("the answers of `{}` that are older than", request.name);
        let onces = request.flow.all_steps().into_iter().filter(|it| matches!(it.op, becalm_ir::Op::Once { .. }));
        all.extend(onces.map(|step| ((2, step.id), what.clone(), step.op.kept_for())));
    }
    all
}

/// The least, the most and the default.
pub fn seconds(program: &Program, duration: Duration) -> [i64; 3] {
    let counts = match duration.count {
        Count::Literal(count) => [count; 3],
        Count::Setting(id) => {
            let setting = &program.settings[id];
            let Type::Int(Some((least, most))) = setting.ty else { unreachable!("a duration's setting has a range") };
            [least, most, setting.default.as_ref().and_then(|it| it.parse().ok()).unwrap_or(most)]
        }
    };
    counts.map(|count| count * duration.unit.seconds())
}

pub fn spell_longest(program: &Program, duration: Duration) -> String {
    let count = Count::Literal(seconds(program, duration)[1] / duration.unit.seconds());
    spell(program, Duration { count, ..duration })
}

fn spell(program: &Program, duration: Duration) -> String {
    match duration.count {
        Count::Literal(1) => format!("1 {}", duration.unit.name()),
        Count::Literal(count) => format!("{count} {}s", duration.unit.name()),
        Count::Setting(id) => format!("`{}` {}s", program.settings[id].name, duration.unit.name()),
    }
}
