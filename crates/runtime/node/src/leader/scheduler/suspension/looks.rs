//! The looks that are under way, and which of them must make way for others.
//!
//! A look that waits for a shard stays in memory for some seconds, in case the shard is only slow. If it is down, such looks
//! would take all the room. So when room is wanted, those that have taken far longer than looks usually do are *overdue*.
//! Some are *spared*, which is how a slow shard still gets to answer. The others are dropped until their next reminders.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::leader::Context;
use crate::leader::scheduler::Scheduler;
use crate::leader::workflow::TIME_TO_ANSWER;
use crate::sim_hooks::covered;
use crate::{MILLISECOND, Micros, SECOND, Time, WorkflowId};

/// A look is overdue once it has taken this many times as long as those that finish.
const OVERDUE: Micros = 4;

#[derive(Default)]
pub struct Looks {
    under_way: BTreeMap<WorkflowId, Look>,
    /// The memory of those that have been spared.
    spared: usize,
    /// A moving average of the time that a look takes, if it finishes.
    usual: Micros,
    sweep_at: Time,
    dropped_at: Option<Time>,
}

struct Look {
    began: Time,
    /// Its memory if it has been spared, and otherwise 0.
    spared: usize,
}

impl Looks {
    pub fn begin(&mut self, now: Time, id: WorkflowId) {
        self.under_way.insert(id, Look { began: now, spared: 0 });
    }

    /// Ends a look that has found out what it came for.
    pub fn finish(&mut self, now: Time, id: WorkflowId) {
        if let Some(look) = self.under_way.get(&id) {
            self.usual = (15 * self.usual + now.since(look.began).min(SECOND)) / 16;
        }
        self.forget(id);
    }

    pub fn forget(&mut self, id: WorkflowId) {
        self.spared -= self.under_way.remove(&id).map_or(0, |look| look.spared);
    }

    /// Whether a look is to go on waiting for a shard. One in four waits twice as long as is usual, one in sixteen four times
    /// as long, and so on. So a shard gets to answer however slow it is, and the mean wait for a dead one is only half as long again.
    pub fn is_patient(&self, now: Time, id: WorkflowId) -> bool {
        self.under_way.get(&id).is_some_and(|look| {
            let doublings = xxh3_64_with_seed(&id.number.0.to_le_bytes(), look.began.0).trailing_zeros() / 2;
            now.since(look.began) < TIME_TO_ANSWER << doublings
        })
    }

    pub fn spared(&self) -> usize {
        self.spared
    }

    pub fn are_being_dropped(&self, now: Time) -> bool {
        self.dropped_at.is_some_and(|at| now < at + 2 * SECOND)
    }

    pub fn next_sweep(&self) -> Time {
        if self.under_way.is_empty() { Time::MAX } else { self.sweep_at }
    }

    fn overdue_after(&self) -> Micros {
        (OVERDUE * self.usual).clamp(20 * MILLISECOND, SECOND)
    }
}

impl Scheduler {
    /// Spares overdue looks while they take less than `room`, and drops the rest. Those that a client has asked for are
    /// left alone, unless memory `is_short`.
    pub(in crate::leader::scheduler) fn end_overdue_looks(&mut self, cx: &mut Context, is_short: bool, room: usize) {
        let (now, overdue_after) = (cx.env.now, self.looks.overdue_after());
        if now < self.looks.next_sweep() {
            return;
        }
        self.looks.sweep_at = now + overdue_after / 2;
        let overdue =
            self.looks.under_way.iter().filter(|(_, look)| look.spared == 0 && now >= look.began + overdue_after);
        for (began, id) in BTreeSet::from_iter(overdue.map(|(&id, look)| (look.began, id))) {
            let workflow = &self.running[&id];
            if !workflow.awaits_a_shard() || !workflow.can_be_dropped() || workflow.has_waiters() && !is_short {
                continue;
            }
            if self.looks.spared < room {
                let spared = workflow.footprint().memory;
                self.looks.under_way.insert(id, Look { began, spared });
                self.looks.spared += spared;
            } else {
                covered("overdue look dropped");
                self.looks.dropped_at = Some(now);
                self.page_out(cx, id, None);
            }
        }
    }
}
