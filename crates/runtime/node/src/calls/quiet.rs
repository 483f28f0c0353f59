//! The *quiet time* that must pass before an operator may resolve a call.
//!
//! No response and no lack of one shows that an attempt is over: a proxy may fail a request that its service goes on with.
//! So the one rule is to stop all attempts, and wait. The wait begins when every replica has logged the call's halt, since
//! until then an earlier leader may be sending attempts. It is timed by two clocks. The group stores how much of it has passed
//! for its latest halt, and a new leader goes on from there for all of them.

use std::collections::{BTreeMap, VecDeque};

use crate::clocks::{SureDeadline, SureTime};
use crate::stored::key::Key;
use crate::{Micros, WorkflowId};

/// The quiet times of one group's calls, in one term.
pub struct QuietTimes {
    /// An index of the log from this term, which therefore follows every halt of an earlier one.
    elected_at: u64,
    /// The end for those halts, once every replica has that index.
    inherited_end: Option<SureDeadline>,
    /// The workflows that have been halted in this term, until their quiet times are over.
    halts: BTreeMap<WorkflowId, Halts>,
    /// The halts that are committed, oldest first, each with the index that every replica must reach.
    committed: VecDeque<(u64, WorkflowId)>,
    /// The halts that every replica has logged, oldest first.
    logged: VecDeque<(SureDeadline, WorkflowId)>,
    /// How many halts some replica may lack.
    unlogged: usize,
    /// The key under which the group stores what has passed, and what that says, if a call was ever halted.
    pub name: Key,
    pub stored: Option<Micros>,
}

/// A workflow may be halted at its next call while the quiet time of the last still runs.
#[derive(Default)]
struct Halts {
    /// How many some replica may lack.
    unlogged: usize,
    end: SureDeadline,
}

impl QuietTimes {
    pub fn new(elected_at: u64) -> QuietTimes {
        let (halts, committed, logged, name) = Default::default();
        QuietTimes { elected_at, inherited_end: None, halts, committed, logged, unlogged: 0, name, stored: None }
    }

    /// Goes on from what an earlier leader has stored. If any time had passed, every replica had every halt.
    pub fn inherit(&mut self, time: &SureTime, quiet_time: Micros) {
        self.inherited_end =
            self.stored.filter(|&passed| passed > 0).map(|passed| match quiet_time.saturating_sub(passed) {
                0 => SureDeadline::default(),
                left => time.after(left),
            });
    }

    /// The most that is left of any call's quiet time, or `None` if one has not begun.
    pub fn most_left(&self, time: &SureTime) -> Option<Micros> {
        let inherited = time.until(self.inherited_end.filter(|_| self.unlogged == 0)?);
        Some(self.logged.back().map_or(0, |&(end, _)| time.until(end)).max(inherited))
    }

    pub fn note_halt(&mut self, workflow: WorkflowId) {
        self.halts.entry(workflow).or_default().unlogged += 1;
        self.unlogged += 1;
    }

    /// Notes that a workflow's halt is among the entries up to this index.
    pub fn note_commit(&mut self, workflow: WorkflowId, index: u64) {
        self.committed.push_back((index, workflow));
    }

    /// Begins the quiet times whose halts every replica has, and forgets those that are over.
    pub fn advance(&mut self, time: &SureTime, quiet_time: Micros, is_on_every_replica: impl Fn(u64) -> bool) {
        let end = time.after(quiet_time);
        if self.inherited_end.is_none() && is_on_every_replica(self.elected_at) {
            self.inherited_end = Some(end);
        }
        while let Some((_, workflow)) = self.committed.pop_front_if(|(index, _)| is_on_every_replica(*index)) {
            let halts = self.halts.get_mut(&workflow).expect("a halt is noted before it is committed");
            (halts.unlogged, halts.end) = (halts.unlogged - 1, end);
            self.unlogged -= 1;
            self.logged.push_back((end, workflow));
        }
        while let Some((_, workflow)) = self.logged.pop_front_if(|(end, _)| time.has_reached(*end)) {
            if self.halts.get(&workflow).is_some_and(|halts| halts.unlogged == 0 && time.has_reached(halts.end)) {
                self.halts.remove(&workflow);
            }
        }
    }

    /// What is left of the quiet time of a workflow that is halted, or `None` if that has not begun.
    pub fn left(&self, workflow: WorkflowId, time: &SureTime) -> Option<Micros> {
        let end = match self.halts.get(&workflow) {
            Some(halts) => (halts.unlogged == 0).then_some(halts.end),
            None => self.inherited_end,
        };
        end.map(|end| time.until(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND, Time};

    #[test]
    fn the_quiet_time_of_a_workflows_last_call_does_not_count_for_its_next() {
        let (mut quiet, mut time) = (QuietTimes::new(0), SureTime::default());
        let workflow = WorkflowId { number: crate::WorkflowNumber(1), partition: 0 };
        let hear = |time: &mut SureTime, step: u64| {
            let now = Time(step * 300 * MILLISECOND);
            time.handle_echo(now, 1, now);
            time.handle_reading(now, 1, now);
        };
        quiet.note_halt(workflow);
        quiet.note_commit(workflow, 1);
        quiet.advance(&time, SECOND, |_| true);
        quiet.note_halt(workflow);
        quiet.note_commit(workflow, 2);
        (0..20).for_each(|step| hear(&mut time, step));
        quiet.advance(&time, SECOND, |index| index < 2);
        assert_eq!(quiet.left(workflow, &time), None);
        quiet.advance(&time, SECOND, |_| true);
        assert!(quiet.left(workflow, &time) >= Some(SECOND));
        (20..40).for_each(|step| hear(&mut time, step));
        quiet.advance(&time, SECOND, |_| true);
        assert!(quiet.left(workflow, &time) == Some(0) && quiet.halts.is_empty());
    }
}
