//! Waits that have a deadline.
//!
//! 1. The deadline is logged when the first read begins, however long that takes. It is a reading of the group's elapsed time, which is never fast.
//! 2. The wait is late only if a read that began after the deadline falls short, so whatever was acknowledged in time wins.
//! 3. The flow's next read is then not made, and has the outcome `Late`. That is all that a replay needs.

use super::{Body, SchedulerState, State, Workflow};
use crate::bytes::encode;
use crate::clocks::MOST_OVERCOUNTED;
use crate::consensus::journal::JournalEntry;
use crate::leader::Context;
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Micros, Outcome, SECOND, StepId, Time};

/// Elapsed time advances in steps of about this length, so there is no point in looking at it sooner.
const SHORTEST_TIMER: Micros = SECOND / 4;

/// How a workflow's last read stands against its deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lateness {
    InTime,
    /// The read began after the deadline.
    Overdue,
    /// It has also fallen short.
    Late,
}

impl Workflow {
    /// The deadline of the wait at this step, if one has been logged.
    pub(super) fn deadline_at(&self, step: StepId) -> Option<Micros> {
        self.obligations.deadline.filter(|it| it.0 == step).map(|it| it.1)
    }

    /// How far the time of this workflow's deadlines is ahead of its group's.
    fn lead(&self, shared: &SchedulerState) -> Micros {
        shared.suspended.deadline_leads.at(self.id.partition)
    }

    fn is_overdue(&self, cx: &Context, shared: &SchedulerState, step: StepId) -> bool {
        self.deadline_at(step).is_some_and(|it| cx.elapsed.now(cx.env) >= it.saturating_sub(self.lead(shared)))
    }

    /// Notes that the flow asks for a read, and returns whether that must end as `Late` instead of being made.
    pub(super) fn note_read(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId) -> bool {
        if let Body::Flow(flow) = &self.body
            && let Some(duration) = flow.wait_begun()
        {
            self.set_deadline(cx, shared, step, duration);
            // This has the time logged while the read waits.
            self.next_deadline_check(cx, shared, step);
        }
        let is_late = self.lateness == Lateness::Late;
        self.lateness =
            if !is_late && self.is_overdue(cx, shared, step) { Lateness::Overdue } else { Lateness::InTime };
        is_late
    }

    /// Notes that a read has fallen short, logging its deadline if need be. Returns whether the wait is over.
    pub(super) fn note_shortfall(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId) -> bool {
        let Body::Flow(flow) = &self.body else { unreachable!("only a flow reads") };
        let Some(duration) = flow.longest_wait() else { return false };
        if self.lateness == Lateness::Overdue {
            covered("wait was late");
            self.lateness = Lateness::Late;
            return true;
        }
        self.set_deadline(cx, shared, step, duration);
        false
    }

    /// Logs the deadline of a wait that begins now, unless it has an earlier one.
    fn set_deadline(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId, duration: Micros) {
        let duration = duration.min(cx.env.config.tuning.longest_deadline) + MOST_OVERCOUNTED;
        cx.elapsed.begin(cx.proposer);
        let latest = cx.elapsed.now(cx.env) + if planted(Bug::LateAtOnce) { 0 } else { duration };
        let latest = latest.saturating_add(self.lead(shared));
        // A forced recovery can set the group's time back by any amount.
        if self.deadline_at(step).is_none_or(|deadline| deadline > latest) {
            covered(if self.deadline_at(step).is_some() { "deadline set again" } else { "deadline set" });
            cx.elapsed.log(cx.env, cx.proposer);
            self.log(cx, shared, &encode(&JournalEntry::Deadline(step, latest)));
            self.obligations.deadline = Some((step, latest));
        }
    }

    /// When a workflow that watches a key at this step should next see whether its deadline has passed.
    pub(super) fn next_deadline_check(&self, cx: &mut Context, shared: &SchedulerState, step: StepId) -> Time {
        let Some(deadline) = self.deadline_at(step) else { return Time::MAX };
        cx.env.now + cx.elapsed.time_until(cx.env, deadline.saturating_sub(self.lead(shared))).max(SHORTEST_TIMER)
    }

    /// Handles that timer. Once the deadline has passed, the watch ends, so that the key is read a last time.
    pub(super) fn check_deadline(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        let State::Watching { step, rpc, .. } = self.state else { unreachable!("only a watch has this timer") };
        if !self.is_overdue(cx, shared, step) {
            self.state = State::Watching { step, rpc, until: self.next_deadline_check(cx, shared, step) };
            return;
        }
        if planted(Bug::LateWithoutReading) {
            self.lateness = Lateness::Late;
        }
        self.stop_waiting(cx, shared);
        self.end_step(cx, shared, Outcome::Done);
    }
}
