//! New events wait for the workflows that have begun.
//!
//! A leader at its [`AdmissionLimit`] leaves new events unanswered in a queue. It may not refuse them, since another copy
//! could still be admitted. So it tells each gateway to have only a few here, and the rest wait where they can be refused.

use std::collections::{BTreeSet, VecDeque};

use super::Scheduler;
use crate::flow_control::{AdmissionLimit, LONGEST_WAIT, STANDING};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::sim_hooks::covered;
use crate::wire::{Admission, Admissions, CorrelationId};
use crate::{NodeId, Time};

#[derive(Default)]
pub struct Arrivals {
    /// The oldest goes first, since its gateway can send no other until it is admitted.
    queue: VecDeque<(Time, NodeId, CorrelationId, Admission)>,
    limit: AdmissionLimit,
    /// The senders of the events that have had to wait under the present limit.
    gateways: BTreeSet<NodeId>,
    /// However many workflows are at work, one event is admitted at this time. They may all wait for a shard that is down.
    next_turn: Time,
}

impl Arrivals {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        if self.is_empty() { Time::MAX } else { self.next_turn.min(self.limit.review_at()) }
    }

    /// Together the gateways may have half as many events here as may be at work, which is enough to fill each place at once.
    pub fn for_each_gateway(&self) -> Admissions {
        let events = self.limit.most().map(|most| most.div_ceil(2 * self.gateways.len().max(1)));
        events.and_then(|it| it.try_into().ok()).map_or(Admissions::ANY, Admissions)
    }

    /// Whether an event that has just come must wait.
    pub fn must_wait(&mut self, now: Time, at_work: usize) -> bool {
        !self.is_empty() || !self.take_turn(now, at_work)
    }

    pub fn push(&mut self, now: Time, from: NodeId, correlation_id: CorrelationId, admission: Admission) {
        covered("new event waited for workflows that had begun");
        self.gateways.insert(from);
        self.queue.push_back((now, from, correlation_id, admission));
    }

    /// A loop that is short of time may have other causes, so workflows keep their share of it. A queue of their own steps
    /// shows that there are too many.
    fn review(&mut self, cx: &Context, at_work: usize) {
        let able = if cx.caller.are_steps_behind(cx.env) { 0 } else { cx.env.grant.for_workflows() };
        self.limit.review(cx.env.now, at_work, able);
        if self.limit.most().is_none() {
            self.gateways.clear();
        }
    }

    fn take_turn(&mut self, now: Time, at_work: usize) -> bool {
        let has_turn = self.limit.most().is_none_or(|most| at_work < most) || now >= self.next_turn;
        if has_turn {
            self.next_turn = now + STANDING;
        }
        has_turn
    }
}

impl Scheduler {
    /// An event that has waited too long is dropped, since its caller asks again.
    pub(super) fn admit_arrivals(&mut self, cx: &mut Context) {
        if cx.env.now >= self.arrivals.limit.review_at() {
            self.arrivals.review(cx, self.paging.total.at_work);
        }
        while self.arrivals.queue.pop_front_if(|oldest| cx.env.now >= oldest.0 + LONGEST_WAIT).is_some() {}
        while !self.arrivals.is_empty() && self.arrivals.take_turn(cx.env.now, self.paging.total.at_work) {
            let (_, from, correlation_id, admission) = self.arrivals.queue.pop_front().expect("there is one");
            if !cx.proposer.is_full()
                && let Some(outcome) = self.admit_in_turn(cx, from, correlation_id, admission, true)
            {
                cx.proposer.then(Then::Reply(from, correlation_id, outcome));
            }
            if !cx.run_queue.has_time(cx.env) {
                return self.arrivals.next_turn = Time::MIN;
            }
        }
    }
}
