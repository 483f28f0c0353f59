//! Whether a wait was late only once its whole duration had passed, and its data had still not come.

use becalm_interpret::{Action, Event, Resumed};
use becalm_node::{Micros, Outcome};

use super::runs::{Performed, Workflow};
use super::{Judge, require};
use crate::Violation;
use crate::scenario::LONGEST_DEADLINE;
use crate::world::DRIFT;

/// Judges the step `late` of a workflow, at which the reference's `event` asks for `action`.
pub fn check(
    judge: &Judge,
    workflow: &Workflow,
    event: &Event,
    action: &Action,
    late: &Performed,
) -> Result<(), Violation> {
    let duration = event.longest_wait().map_or(0, |it| it.as_micros() as Micros).min(LONGEST_DEADLINE);
    let reads = || workflow.reads.iter().filter(|read| read.step == late.step && read.began < late.began);
    // A wait begins with its first read, even if that is never answered.
    let began = judge.timeline.times[reads().map(|read| read.began).min().unwrap_or(late.began)];
    let is_overdue = |read: &&Performed| {
        let passed = judge.timeline.times[read.began] - began;
        passed + passed / 1000 * DRIFT >= duration
    };
    let falls_short = |outcome: &Outcome| {
        judge.outcome(action, outcome).is_some_and(|it| event.clone().resume(it) == Resumed::NotYet)
    };
    let is_late = reads()
        .filter(|read| read.ended < late.began)
        .filter(is_overdue)
        .filter_map(|read| read.outcome)
        .any(falls_short);
    require!(is_late, "a wait is late only if its data has not come by its deadline", "{late:?}");
    Ok(())
}
