//! The suspended set: where workflows that wait for long are kept, in the store and not in memory.
//!
//! A suspended workflow's journal is stored under its id, beside its answer. Its answer key leads there, for a client that asks again, and
//! so does an *index*, for the retry scan that tries each of them in turn. The keys that it holds frozen are stored
//! too. Indexes are numbered densely: the retry scan fills one whose workflow has left with the last.

use std::collections::BTreeMap;

use super::Context;
use crate::consensus::journal::Fence;
use crate::consensus::{Answer, Change, Name, SuspendedSize};
use crate::env::Env;
use crate::storage::key::{Key, partition_of};
use crate::{Bytes, Micros, Partition, SECOND, TableId, Time, WaitsFor, WorkflowId, WorkflowSummary};

/// However little is due, the retry scan comes round this often, which keeps `troubled` up to date.
const LONGEST_PAUSE: Micros = 30 * SECOND;
/// A status names at most this many workflows.
pub const MAX_REPORTED: usize = 1000;

pub struct SuspendedSet {
    /// The group's first partition, which has the set's indexes.
    home: Partition,
    /// The size of the set, with this leader's uncommitted changes.
    pub size: SuspendedSize,
    /// The next index that the retry scan will look at, while a scan is in progress.
    cursor: Option<u64>,
    /// When the first of the workflows that this retry scan has passed wants its next attempt.
    due_at: Time,
    /// Up to 1,000 of the suspended workflows that are awaiting their version, errored or stuck at a call, as they were
    /// last seen.
    pub troubled: BTreeMap<WorkflowId, WorkflowSummary>,
}

impl SuspendedSet {
    pub fn new(home: Partition, size: SuspendedSize) -> SuspendedSet {
        SuspendedSet { home, size, cursor: None, due_at: Time::MIN, troubled: BTreeMap::new() }
    }

    /// Suspends a workflow: moves its journal from the group's memory to the store.
    pub fn put<'a>(
        &mut self,
        cx: &mut Context,
        id: WorkflowId,
        name: &Key,
        journal: &[u8],
        frozen: impl Iterator<Item = &'a Fence>,
    ) {
        let partition = partition_of(name);
        cx.proposer.put(Name::PartitionOf(self.home, id).key(cx.disk, 0), &partition);
        cx.proposer.put(Name::Journal(partition, id).key(cx.disk, 0), &Bytes::from(journal));
        cx.proposer.put(Name::SuspendedAt(self.home, self.size.indexes).key(cx.disk, 0), &id);
        cx.proposer.put(name.clone(), &Answer::Suspended(id));
        frozen.for_each(|fence| cx.proposer.put(Name::Lock(partition, &fence.key).key(cx.disk, fence.table), &id));
        cx.proposer.change(&Change::End(id));
        self.resize(cx, SuspendedSize { indexes: self.size.indexes + 1, workflows: self.size.workflows + 1 });
    }

    /// Moves a suspended workflow's journal from the store back into memory. Its answer key still says "suspended"
    /// until it replies. That is harmless, because `admit` looks among the running workflows before it reads that key.
    pub fn take<'a>(&mut self, cx: &mut Context, id: WorkflowId, name: &Key, frozen: impl Iterator<Item = &'a Fence>) {
        let partition = partition_of(name);
        let journal = self.journal(cx, id).expect("a suspended workflow has a journal");
        cx.proposer.change(&Change::Journal(id, &journal));
        cx.proposer.remove(Name::Journal(partition, id).key(cx.disk, 0));
        cx.proposer.remove(Name::PartitionOf(self.home, id).key(cx.disk, 0));
        frozen.for_each(|fence| cx.proposer.remove(Name::Lock(partition, &fence.key).key(cx.disk, fence.table)));
        self.troubled.remove(&id);
        let workflows = self.size.workflows.saturating_sub(1);
        self.resize(cx, SuspendedSize { indexes: if workflows == 0 { 0 } else { self.size.indexes }, workflows });
    }

    fn resize(&mut self, cx: &mut Context, size: SuspendedSize) {
        self.size = size;
        cx.proposer.change(&Change::Suspended(size));
    }

    /// Records that a workflow has left memory, and wants its next attempt at `retry_at`. It is listed in `troubled` if
    /// an operator should hear of it.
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
        let partition = self.read(cx, Name::PartitionOf(self.home, id), 0)?;
        self.read(cx, Name::Journal(partition, id), 0)
    }

    pub fn at_index(&self, cx: &Context, index: u64) -> Option<WorkflowId> {
        self.read(cx, Name::SuspendedAt(self.home, index), 0)
    }

    /// Whether a suspended workflow holds this key frozen. The checker sees to it that all workflows which seal a key
    /// have one key at their `once`, and so one `partition`.
    pub fn locks(&self, cx: &Context, partition: Partition, (table, key): &(TableId, Bytes)) -> bool {
        self.read::<WorkflowId>(cx, Name::Lock(partition, key), *table).is_some()
    }

    fn read<T: serde::de::DeserializeOwned>(&self, cx: &Context, name: Name, table: TableId) -> Option<T> {
        (self.size.workflows > 0).then(|| cx.proposer.read_once(cx.disk, &name.key(cx.disk, table)))?
    }

    /// When the retry scan next has something to do.
    pub fn scan_due_at(&self) -> Time {
        match self.cursor {
            _ if self.size.indexes == 0 => Time::MAX,
            Some(_) => Time::MIN,
            None => self.due_at,
        }
    }

    /// Moves the retry scan on by one index, and gives what is in it.
    pub fn scan_next(&mut self, cx: &mut Context) -> Option<(WorkflowId, Bytes)> {
        let index = self.cursor.unwrap_or_else(|| {
            self.due_at = cx.env.now + LONGEST_PAUSE;
            0
        });
        let found = self.at_index(cx, index).filter(|_| index < self.size.indexes);
        let found = found.and_then(|id| Some((id, self.journal(cx, id)?)));
        if found.is_none() && index < self.size.indexes {
            let last = self.size.indexes - 1;
            self.at_index(cx, last)
                .into_iter()
                .for_each(|id| cx.proposer.put(Name::SuspendedAt(self.home, index).key(cx.disk, 0), &id));
            self.resize(cx, SuspendedSize { indexes: last, ..self.size });
        }
        self.cursor = Some(index + u64::from(found.is_some())).filter(|&next| next < self.size.indexes);
        found
    }
}
