//! Gives waits deadlines.

use becalm_ir::Program;

/// Gives each wait of `text`, whose meaning is `program`, a deadline, if it then still `compiles`.
pub fn with_deadlines(text: &str, program: &Program, seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let mut waits = Vec::from_iter(steps.filter(|step| step.op.waits_for_data()));
    waits.sort_by_key(|step| step.span);
    waits.dedup_by_key(|step| step.span);
    waits.into_iter().rev().fold(text.to_owned(), |text, step| {
        let (head, tail) =
            (&text[..step.ordered.as_ref().map_or(step.span.end, |it| it.span.start)], &text[step.span.end..]);
        let with = |end| format!("{head} within {} minutes ordered \"a race\" else late => {end}{tail}", 1 + seed % 60);
        ["reply \"late\"", "done"].map(with).into_iter().find(|candidate| compiles(candidate)).unwrap_or(text)
    })
}
