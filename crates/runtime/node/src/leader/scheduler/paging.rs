//! Which workflows are in memory. Those that wait are suspended when they have waited long or memory is short, so they
//! keep no other out. A retry scan, at a bounded rate, brings each back for its next attempt.

use std::collections::VecDeque;

use super::{Act, Scheduler};
use crate::consensus::Resident;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::workflow::Footprint;
use crate::{MILLISECOND, Micros, Time, WorkflowId};

/// The limit on the total size of resident journals, which are copied whole into each checkpoint and each snapshot's
/// metadata.
const MAX_JOURNAL_BYTES: usize = 20 << 20;
/// The percentage of memory in use from which workflows are suspended as soon as they wait.
const BACKPRESSURE_PERCENT: usize = 75;
/// Without backpressure, each workflow is checked this many times in `suspend_after`, so it stays in memory only a
/// little longer than that.
const LOOKS: Micros = 8;
/// The retry scan visits this many indexes, or this much of journals, and then pauses. That is a few percent of a core.
const SCAN_WORKFLOWS: usize = 16;
const SCAN_BYTES: usize = 128 << 10;
const SCAN_PAUSE: Micros = 10 * MILLISECOND;
/// The retry scan also waits while this many workflows are resumed, which bounds the retries in flight at a slow
/// service.
const MAX_RESUMED: usize = 1024;

#[derive(Default)]
pub struct Paging {
    total: Footprint,
    /// The workflows in memory, each with when it was last looked at, oldest first. Some have gone since.
    queue: VecDeque<(Time, WorkflowId)>,
    scan_at: Time,
}

impl Paging {
    pub fn enter(&mut self, now: Time, id: WorkflowId, footprint: Footprint) {
        self.queue.push_back((now, id));
        self.update(Footprint::default(), footprint);
    }

    pub fn update(&mut self, before: Footprint, after: Footprint) {
        self.total.journal = self.total.journal + after.journal - before.journal;
        self.total.memory_estimate = self.total.memory_estimate + after.memory_estimate - before.memory_estimate;
        self.total.resumed = self.total.resumed + after.resumed - before.resumed;
    }

    pub fn leave(&mut self, footprint: Footprint) {
        self.update(footprint, Footprint::default());
    }
}

impl Scheduler {
    /// Whether the workflows in memory take this many percent of any of their limits: number, journal bytes or memory.
    pub fn is_full(&self, env: &Env, percent: usize) -> bool {
        100 * self.running.len() >= percent * env.share(env.config.tuning.max_workflows)
            || 100 * self.paging.total.journal >= percent * env.share(MAX_JOURNAL_BYTES)
            || 100 * self.paging.total.memory_estimate >= percent * env.share(env.config.tuning.flow_bytes)
    }

    /// Suspends the workflows that have waited long, and runs the retry scan if it is due. `resident` has the committed
    /// journals.
    pub fn page(&mut self, cx: &mut Context, resident: &Resident) {
        let Footprint { journal, memory_estimate, resumed } = self.paging.total;
        assert!(
            !self.running.is_empty() || journal + memory_estimate + resumed == 0,
            "each change of a footprint is counted"
        );
        self.evict(cx, resident);
        if cx.env.now >= self.next_scan() {
            self.paging.scan_at = cx.env.now + SCAN_PAUSE;
            self.retry_scan(cx);
        }
    }

    pub(super) fn next_scan(&self) -> Time {
        self.shared.suspended.scan_due_at().max(self.paging.scan_at)
    }

    fn evict(&mut self, cx: &mut Context, resident: &Resident) {
        let (now, suspend_after) = (cx.env.now, cx.env.config.tuning.suspend_after);
        // Each workflow is checked only once in a while, so that a shard full of busy ones is not searched in every
        // iteration.
        while let Some(&(seen_at, id)) = self.paging.queue.front() {
            let Some(workflow) = self.running.get(&id) else {
                self.paging.queue.pop_front();
                continue;
            };
            let backpressure = self.is_full(cx.env, BACKPRESSURE_PERCENT);
            let pause = if backpressure { suspend_after.min(SCAN_PAUSE * 10) } else { suspend_after / LOOKS };
            if now < seen_at + pause || cx.proposer.is_full() {
                return;
            }
            self.paging.queue.pop_front();
            let journal = resident.journals.get(&id).filter(|journal| journal.len() == workflow.journal.bytes);
            let journal = journal.filter(|_| !workflow.journal.suspended).map(|journal| &journal[..]);
            if workflow.may_be_suspended(now)
                && (journal.is_some() || workflow.journal.suspended)
                && (backpressure || now >= workflow.wait.since + suspend_after)
            {
                self.page_out(cx, id, journal);
                cx.proposer.may_end_entry(cx.env);
            } else {
                self.paging.queue.push_back((now + 1, id));
            }
        }
    }

    fn retry_scan(&mut self, cx: &mut Context) {
        // Resumed workflows stay until their attempts end, so they must leave capacity for new ones.
        let (mut bytes, most_resumed) =
            (0, cx.env.share(MAX_RESUMED.min(cx.env.config.tuning.max_workflows.div_ceil(2))));
        for _ in 0..SCAN_WORKFLOWS {
            let has_capacity = self.paging.total.resumed < most_resumed && !cx.proposer.is_full();
            if bytes >= SCAN_BYTES || !has_capacity || self.shared.suspended.scan_due_at() > cx.env.now {
                return;
            }
            if let Some((id, journal)) =
                self.shared.suspended.scan_next(cx).filter(|(id, _)| !self.running.contains_key(id))
            {
                bytes += journal.len();
                self.page_in(cx, id, &journal, |_, _, _| {});
            }
        }
    }

    /// Runs `act` on a workflow, first resuming it if it is suspended.
    pub(super) fn with_any(&mut self, cx: &mut Context, id: WorkflowId, act: impl Act) {
        if self.running.contains_key(&id) {
            self.with(cx, id, act);
        } else if let Some(journal) = self.shared.suspended.journal(cx, id) {
            self.page_in(cx, id, &journal, act);
        }
    }

    fn page_in(&mut self, cx: &mut Context, id: WorkflowId, journal: &[u8], act: impl Act) {
        let Some(mut replayed) = self.replay(cx, id, journal, true) else { return };
        replayed.claim_locks(&mut self.shared);
        let (workflow, next) = replayed.into_parts();
        self.start(cx, workflow, |workflow, cx, shared| {
            workflow.go_on(cx, shared, next);
            act(workflow, cx, shared);
        });
    }

    /// Drops a workflow from memory. `journal` is needed unless the workflow is suspended already.
    pub(super) fn page_out(&mut self, cx: &mut Context, id: WorkflowId, journal: Option<&[u8]>) {
        let workflow = self.running.remove(&id).expect("it is in memory");
        self.by_name.remove(&workflow.name);
        self.paging.leave(workflow.footprint());
        workflow.suspend(cx, &mut self.shared, journal);
    }
}
