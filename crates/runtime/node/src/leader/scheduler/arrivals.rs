//! New events wait for the workflows that have begun.
//!
//! Nearly all of a workflow's cost comes after its admission, and at other shards, so credits cannot tell how many to admit.
//! A leader that is behind therefore leaves new events unanswered in a queue. They keep their credits meanwhile, so the rest
//! wait at their gateways, where they can still be refused. See `journal/admitting-workflows.md`.

use super::Scheduler;
use crate::env::Env;
use crate::flow_control::{Queue, STANDING};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::sim_hooks::covered;
use crate::wire::{Admission, CorrelationId};
use crate::{Micros, NodeId, Time};

const LONG_WAIT: Micros = 4 * STANDING;

#[derive(Default)]
pub struct Arrivals {
    queue: Queue<(NodeId, CorrelationId, Admission)>,
    /// However far behind the leader is, it admits one event at this time. What keeps it behind may be no workflow's doing.
    next_turn: Time,
}

impl Arrivals {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        if self.is_empty() { Time::MAX } else { self.next_turn }
    }

    /// Whether gateways must be told to keep new events back, because they have credits for more than can wait here.
    pub fn are_too_many(&self, env: &Env) -> bool {
        self.queue.oldest().is_some_and(|since| env.now >= since + LONG_WAIT) && !env.grant.has_shrunk()
    }

    /// Whether an event that has just come must wait.
    pub fn must_wait(&mut self, cx: &Context) -> bool {
        !self.is_empty() || !self.take_turn(cx)
    }

    pub fn push(&mut self, now: Time, from: NodeId, correlation_id: CorrelationId, admission: Admission) {
        covered("new event waited for workflows that had begun");
        self.queue.push(now, 0, (from, correlation_id, admission));
    }

    fn take_turn(&mut self, cx: &Context) -> bool {
        let Context { env, caller, .. } = cx;
        let is_behind =
            env.grant.puts_steps_first && env.grant.is_shrinking(env.host_delay) || caller.are_steps_behind(env);
        let has_turn = !is_behind || env.now >= self.next_turn;
        if has_turn {
            self.next_turn = env.now + STANDING;
        }
        has_turn
    }
}

impl Scheduler {
    /// An event that has waited too long is dropped, since its caller asks again.
    pub(super) fn admit_arrivals(&mut self, cx: &mut Context) {
        while self.arrivals.queue.pop_expired(cx.env.now).is_some() {}
        while !self.arrivals.is_empty() && self.arrivals.take_turn(cx) {
            let (_, (from, correlation_id, admission)) = self.arrivals.queue.pop(cx.env.now).expect("there is one");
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
