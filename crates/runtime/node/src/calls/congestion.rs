//! The first attempts at one service whose workflows have holds, and so keep others waiting for as long as they queue.
//!
//! These are served in order, and ahead of all but a few retries. While any has lately had to queue, the service is
//! *congested*, and a workflow that will call it is admitted only on the *promise* of a place. The rest wait where they
//! have begun nothing.
//!
//! A place is worth nothing without a connection. While such an attempt has lately waited in vain for one, the service is
//! *backlogged*: the connections that it has must be kept, and those that it takes must go to the calls that wait already.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::services::Ticket;
use crate::{CONNECT_LIMIT, Micros, Partition, SECOND, Time, WorkflowId};

const CONGESTED_FOR: Micros = 10 * SECOND;
/// A workflow that has not come to its call in this time is waiting for something else.
const PROMISED_FOR: Micros = 5 * SECOND;
/// A call is *brisk* if it takes less than this. And admission stops while the queue's oldest has waited longer.
pub const BRISK: Micros = SECOND;
/// Once the queue's oldest has waited this long, even calls that are no slower than usual must make way.
const LONGEST_WAIT: Micros = 5 * SECOND;
/// This is longer than the host waits for a connection, so a backlog that lasts is reported again in time.
const BACKLOGGED_FOR: Micros = CONNECT_LIMIT + SECOND;

#[derive(Default)]
pub struct Congestion {
    queue: VecDeque<(Time, Ticket)>,
    until: Option<Time>,
    backlogged_until: Option<Time>,
    /// When each promise lapses.
    promises: BTreeMap<WorkflowId, Time>,
    /// How many brisk calls ended in the last period of `BRISK`, and have so far in the present one.
    brisk: [usize; 2],
    period_ends: Time,
}

impl Congestion {
    pub fn push(&mut self, now: Time, ticket: Ticket) {
        self.queue.push_back((now, ticket));
        self.until = Some(now + CONGESTED_FOR);
    }

    pub fn pop(&mut self) -> Option<Ticket> {
        self.queue.pop_front().map(|(_, ticket)| ticket)
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    fn has_waited(&self, now: Time, wait: Micros) -> bool {
        self.queue.front().is_some_and(|&(since, _)| now >= since + wait)
    }

    pub fn is_pressing(&self, now: Time) -> bool {
        self.has_waited(now, LONGEST_WAIT)
    }

    pub fn is_congested(&self, now: Time) -> bool {
        !self.queue.is_empty() || self.until.is_some_and(|until| now < until)
    }

    pub fn note_unsent(&mut self, now: Time) {
        (self.until, self.backlogged_until) = (Some(now + CONGESTED_FOR), Some(now + BACKLOGGED_FOR));
    }

    pub fn is_backlogged(&self, now: Time) -> bool {
        self.backlogged_until.is_some_and(|until| now < until)
    }

    /// Whether the service is backlogged, and these `attempts` are more than it ends briskly in a second. So a few dead
    /// connections do not slow a service that keeps up.
    pub fn must_catch_up(&mut self, now: Time, attempts: usize) -> bool {
        self.turn_period(now);
        self.is_backlogged(now) && attempts > self.brisk[0]
    }

    /// Whether one more workflow may be admitted. It may if `has_room` says that there are places for this many attempts
    /// and one more. Those that brisk calls will have freed within a second need not be there yet. And one attempt may always
    /// wait, so that no other use of the service can close admission.
    pub fn admits(&mut self, now: Time, has_room: impl FnOnce(usize) -> bool) -> bool {
        self.turn_period(now);
        let ahead = self.queue.len() + self.promises.len();
        let admits = !self.has_waited(now, BRISK) && ahead.checked_sub(self.brisk[0] + 1).is_none_or(has_room);
        // With nobody let in, nobody queues, and that must not pass for the end of the congestion.
        if !admits {
            self.until = Some(now + CONGESTED_FOR);
        }
        admits
    }

    pub fn promise(&mut self, now: Time, workflow: WorkflowId) {
        self.promises.insert(workflow, now + PROMISED_FOR);
    }

    pub fn end_promise(&mut self, workflow: WorkflowId) {
        self.promises.remove(&workflow);
    }

    pub fn forget_group(&mut self, partitions: &Range<Partition>) {
        self.promises.retain(|workflow, _| !partitions.contains(&workflow.partition));
        self.queue.retain(|(_, ticket)| !partitions.contains(&ticket.workflow.partition));
    }

    pub fn note_call(&mut self, now: Time, took: Micros) {
        self.turn_period(now);
        self.brisk[1] += usize::from(took < BRISK);
    }

    fn turn_period(&mut self, now: Time) {
        if now >= self.period_ends {
            self.brisk = [if now < self.period_ends + BRISK { self.brisk[1] } else { 0 }, 0];
            self.period_ends = now + BRISK;
            self.promises.retain(|_, lapses| now < *lapses);
        }
    }
}
