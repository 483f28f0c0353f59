//! The shelf: where workflows that wait for long are kept, in the store and not in memory.
//!
//! A shelved workflow's journal is stored under its id. Its name leads there, for a client that asks again, and so does
//! a *slot*, for the sweep that tries each of them in turn. The keys that it holds frozen are stored too. Slots are
//! numbered densely: the sweep fills one whose workflow has left with the last.

use std::collections::BTreeMap;

use super::Context;
use crate::disk::key::Key;
use crate::env::Env;
use crate::group::journal::Fence;
use crate::group::{Answer, Change, Name, ShelfSize};
use crate::{Bytes, SECOND, TableId, Time, WaitsFor, WorkflowId, WorkflowSummary};

/// However little is due, the sweep comes round this often, which keeps `troubled` up to date.
const LONGEST_PAUSE: Time = 30 * SECOND;
/// A status names at most this many workflows.
pub const MAX_REPORTED: usize = 1000;

pub struct Shelf {
    /// The group's, with this leader's changes.
    pub size: ShelfSize,
    /// The next slot to visit, while a sweep is under way.
    cursor: Option<u64>,
    /// When the first of the workflows that this sweep has passed wants its next attempt.
    due_at: Time,
    /// Some of those that are parked, faulted or stuck at a call, as they were last seen.
    pub troubled: BTreeMap<WorkflowId, WorkflowSummary>,
}

impl Shelf {
    pub fn new(size: ShelfSize) -> Shelf {
        Shelf { size, cursor: None, due_at: 0, troubled: BTreeMap::new() }
    }

    /// Moves a journal here from the group's memory.
    pub fn put<'a>(
        &mut self,
        cx: &mut Context,
        id: WorkflowId,
        name: &Key,
        journal: &[u8],
        frozen: impl Iterator<Item = &'a Fence>,
    ) {
        cx.proposer.put(Name::Journal(id).key(cx.disk, 0), &Bytes::from(journal));
        cx.proposer.put(Name::Slot(self.size.slots).key(cx.disk, 0), &id);
        cx.proposer.put(name.clone(), &Answer::Shelved(id));
        frozen.for_each(|fence| cx.proposer.put(Name::Lock(&fence.key).key(cx.disk, fence.table), &id));
        cx.proposer.change(&Change::End(id));
        self.resize(cx, ShelfSize { slots: self.size.slots + 1, workflows: self.size.workflows + 1 });
    }

    /// Moves it back. Its name goes on leading here until it answers, but a workflow in memory is found first.
    pub fn take<'a>(&mut self, cx: &mut Context, id: WorkflowId, frozen: impl Iterator<Item = &'a Fence>) {
        let journal = self.journal(cx, id).expect("a shelved workflow has a journal");
        cx.proposer.change(&Change::Notes(id, &journal));
        cx.proposer.remove(Name::Journal(id).key(cx.disk, 0));
        frozen.for_each(|fence| cx.proposer.remove(Name::Lock(&fence.key).key(cx.disk, fence.table)));
        self.troubled.remove(&id);
        let workflows = self.size.workflows.saturating_sub(1);
        self.resize(cx, ShelfSize { slots: if workflows == 0 { 0 } else { self.size.slots }, workflows });
    }

    fn resize(&mut self, cx: &mut Context, size: ShelfSize) {
        self.size = size;
        cx.proposer.change(&Change::Shelf(size));
    }

    /// A workflow has gone back to sleep, and would have tried again at this time.
    pub fn expect(&mut self, env: &Env, retry_at: Time, summary: WorkflowSummary) {
        self.due_at = self.due_at.min(retry_at).min(env.now + LONGEST_PAUSE);
        let id = WorkflowId(summary.workflow);
        self.troubled.remove(&id);
        if self.troubled.len() < MAX_REPORTED
            && (summary.stuck_call.is_some() || matches!(summary.waits_for, WaitsFor::Program | WaitsFor::Operator))
        {
            self.troubled.insert(id, summary);
        }
    }

    pub fn journal(&self, cx: &Context, id: WorkflowId) -> Option<Bytes> {
        self.read(cx, Name::Journal(id), 0)
    }

    pub fn slot(&self, cx: &Context, slot: u64) -> Option<WorkflowId> {
        self.read(cx, Name::Slot(slot), 0)
    }

    /// Whether a shelved workflow holds this key frozen.
    pub fn locks(&self, cx: &Context, (table, key): &(TableId, Bytes)) -> bool {
        self.read::<WorkflowId>(cx, Name::Lock(key), *table).is_some()
    }

    fn read<T: serde::de::DeserializeOwned>(&self, cx: &Context, name: Name, table: TableId) -> Option<T> {
        (self.size.workflows > 0).then(|| cx.proposer.read_once(cx.disk, &name.key(cx.disk, table)))?
    }

    /// When the sweep next has something to do.
    pub fn next_visit(&self) -> Time {
        match self.cursor {
            _ if self.size.slots == 0 => Time::MAX,
            Some(_) => 0,
            None => self.due_at,
        }
    }

    /// Moves the sweep on by one slot, and gives what is in it.
    pub fn visit(&mut self, cx: &mut Context) -> Option<(WorkflowId, Bytes)> {
        let slot = self.cursor.unwrap_or_else(|| {
            self.due_at = cx.env.now + LONGEST_PAUSE;
            0
        });
        let found = self.slot(cx, slot).filter(|_| slot < self.size.slots);
        let found = found.and_then(|id| Some((id, self.journal(cx, id)?)));
        if found.is_none() && slot < self.size.slots {
            let last = self.size.slots - 1;
            self.slot(cx, last).into_iter().for_each(|id| cx.proposer.put(Name::Slot(slot).key(cx.disk, 0), &id));
            self.resize(cx, ShelfSize { slots: last, ..self.size });
        }
        self.cursor = Some(slot + u64::from(found.is_some())).filter(|&next| next < self.size.slots);
        found
    }
}
