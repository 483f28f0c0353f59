//! Which workflows are in memory. Those that wait go to the shelf when they have waited long or room is short, so they
//! keep no other out. A sweep, at a bounded rate, brings each back for its next attempt.

use std::collections::VecDeque;

use super::{Act, Workflows};
use crate::env::Env;
use crate::group::Resident;
use crate::leader::Context;
use crate::leader::workflow::Footprint;
use crate::{MILLISECOND, SECOND, Time, WorkflowId};

/// Resident journals are copied whole into each checkpoint and each snapshot's base.
const MAX_JOURNAL_BYTES: usize = 20 << 20;
/// With memory this many percent full, workflows go to the shelf as soon as they wait.
const PRESSED: usize = 75;
/// Otherwise each is looked at this many times in the time that it may wait, so it stays only a little longer than that.
const LOOKS: Time = 8;
/// The sweep visits this many slots, or this much of journals, and then pauses. That is a few percent of a core.
const SWEEP_SLOTS: usize = 16;
const SWEEP_BYTES: usize = 128 << 10;
const SWEEP_PAUSE: Time = 10 * MILLISECOND;
/// It also waits while this many are back from the shelf, which bounds the retries that a slow service has in hand.
const MAX_VISITING: usize = 1024;
/// Workflows that wait at thresholds read this many bytes a second between them: those in memory, and those visited.
const POLL_RATE: Time = 16 << 20;

#[derive(Default)]
pub struct Paging {
    total: Footprint,
    /// The workflows in memory, each with when it was last looked at, oldest first. Some have gone since.
    queue: VecDeque<(Time, WorkflowId)>,
    sweep_at: Time,
}

impl Paging {
    pub fn enter(&mut self, now: Time, id: WorkflowId, footprint: Footprint) {
        self.queue.push_back((now, id));
        self.update(Footprint::default(), footprint);
    }

    pub fn update(&mut self, before: Footprint, after: Footprint) {
        self.total.journal = self.total.journal + after.journal - before.journal;
        self.total.weight = self.total.weight + after.weight - before.weight;
        self.total.visiting = self.total.visiting + after.visiting - before.visiting;
    }

    pub fn leave(&mut self, footprint: Footprint) {
        self.update(footprint, Footprint::default());
    }
}

impl Workflows {
    /// Whether the workflows in memory take this many percent of their room.
    pub fn is_full(&self, env: &Env, percent: usize) -> bool {
        100 * self.running.len() >= percent * env.config.tuning.max_workflows
            || 100 * self.paging.total.journal >= percent * MAX_JOURNAL_BYTES
            || 100 * self.paging.total.weight >= percent * env.config.tuning.flow_bytes
    }

    /// `resident` has the committed journals.
    pub fn page(&mut self, cx: &mut Context, resident: &Resident) {
        let Footprint { journal, weight, visiting } = self.paging.total;
        assert!(!self.running.is_empty() || journal + weight + visiting == 0, "each change of a footprint is counted");
        self.evict(cx, resident);
        if cx.env.now >= self.next_sweep() {
            self.paging.sweep_at = cx.env.now + SWEEP_PAUSE;
            self.sweep(cx);
        }
    }

    /// A workflow has read so much, and may have to read it again. Those in memory get equal shares of the rate, so
    /// waiting on a large key holds up none that waits on a small one.
    pub(super) fn pace_reads(&mut self, now: Time, id: WorkflowId, bytes: usize) {
        let (time, sharers) = (bytes as Time * SECOND / POLL_RATE, self.running.len() as Time);
        let Some(workflow) = self.running.get_mut(&id).filter(|_| time > 0) else { return };
        workflow.wait.least_pause = time * sharers;
        if workflow.journal.shelved {
            self.paging.sweep_at = self.paging.sweep_at.max(now) + time;
        }
    }

    pub(super) fn next_sweep(&self) -> Time {
        self.shared.shelf.next_visit().max(self.paging.sweep_at)
    }

    fn evict(&mut self, cx: &mut Context, resident: &Resident) {
        let (now, patience) = (cx.env.now, cx.env.config.tuning.shelve_after);
        // Each is looked at once in a while at most, so that a shard full of busy workflows is not searched in every turn.
        while let Some(&(seen_at, id)) = self.paging.queue.front() {
            let Some(workflow) = self.running.get(&id) else {
                self.paging.queue.pop_front();
                continue;
            };
            let pressed = self.is_full(cx.env, PRESSED);
            let pause = if pressed { patience.min(SWEEP_PAUSE * 10) } else { patience / LOOKS };
            if now < seen_at + pause || cx.proposer.is_full() {
                return;
            }
            self.paging.queue.pop_front();
            let journal = resident.journals.get(&id).filter(|journal| journal.len() == workflow.journal.bytes);
            let journal = journal.filter(|_| !workflow.journal.shelved).map(|journal| &journal[..]);
            if workflow.may_be_shelved(now)
                && (journal.is_some() || workflow.journal.shelved)
                && (pressed || now >= workflow.wait.since + patience)
            {
                self.page_out(cx, id, journal);
                cx.proposer.may_end_entry(cx.env);
            } else {
                self.paging.queue.push_back((now + 1, id));
            }
        }
    }

    fn sweep(&mut self, cx: &mut Context) {
        // Visitors stay until their attempts end, so they must leave room for new workflows.
        let (mut bytes, most_visiting) = (0, MAX_VISITING.min(cx.env.config.tuning.max_workflows.div_ceil(2)));
        for _ in 0..SWEEP_SLOTS {
            let has_room = self.paging.total.visiting < most_visiting && !cx.proposer.is_full();
            if bytes >= SWEEP_BYTES || !has_room || self.shared.shelf.next_visit() > cx.env.now {
                return;
            }
            if let Some((id, journal)) = self.shared.shelf.visit(cx).filter(|(id, _)| !self.running.contains_key(id)) {
                bytes += journal.len();
                self.page_in(cx, id, &journal, |_, _, _| {});
            }
        }
    }

    /// Lets a workflow act, wherever it is.
    pub(super) fn with_any(&mut self, cx: &mut Context, id: WorkflowId, act: impl Act) {
        if self.running.contains_key(&id) {
            self.with(cx, id, act);
        } else if let Some(journal) = self.shared.shelf.journal(cx, id) {
            self.page_in(cx, id, &journal, act);
        }
    }

    fn page_in(&mut self, cx: &mut Context, id: WorkflowId, journal: &[u8], act: impl Act) {
        let Some(mut recalled) = self.recall(cx, id, journal, true) else { return };
        recalled.claim_locks(&mut self.shared);
        let (workflow, next) = recalled.into_parts();
        self.start(cx, workflow, |workflow, cx, shared| {
            workflow.go_on(cx, shared, next);
            act(workflow, cx, shared);
        });
    }

    /// `journal` is needed unless the workflow is on the shelf already.
    pub(super) fn page_out(&mut self, cx: &mut Context, id: WorkflowId, journal: Option<&[u8]>) {
        let workflow = self.running.remove(&id).expect("it is in memory");
        self.by_name.remove(&workflow.name);
        self.paging.leave(workflow.footprint());
        workflow.go_to_shelf(cx, &mut self.shared, journal);
    }
}
