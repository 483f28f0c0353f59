//! The Raft log as raft-rs reads it. It is all in memory; the node's own log and checkpoints make it durable.

use std::borrow::Cow;
use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::wire::{RaftEntry, RaftHardState, SnapshotMeta};

/// What an entry costs besides its data.
const ENTRY_OVERHEAD: usize = 160;

#[derive(Default)]
pub struct Log {
    pub hard_state: RaftHardState,
    /// The voters as of `applied`. The list is empty until the first snapshot metadata is installed.
    pub voters: Vec<u64>,
    pub applied: u64,
    /// The index and term just before `entries`.
    before: (u64, u64),
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Log {
    pub fn reset_to_snapshot(&mut self, snapshot_meta: &SnapshotMeta) {
        let (term, vote) = if snapshot_meta.term > self.hard_state.term {
            (snapshot_meta.term, 0)
        } else {
            (self.hard_state.term, self.hard_state.vote)
        };
        let hard_state = RaftHardState { term, vote, commit: self.hard_state.commit.max(snapshot_meta.index) };
        let (voters, before) = (snapshot_meta.voters.clone(), (snapshot_meta.index, snapshot_meta.term));
        *self = Log { hard_state, voters, applied: snapshot_meta.index, before, ..Log::default() };
    }

    pub fn set_hard_state(&mut self, hard_state: RaftHardState) {
        let RaftHardState { term, vote, .. } = self.hard_state;
        assert!(
            hard_state.term > term || hard_state.term == term && [0, hard_state.vote].contains(&vote),
            "a vote is never taken back"
        );
        self.hard_state = hard_state;
    }

    /// Appends an entry, replacing any from its index on.
    pub fn append(&mut self, entry: Entry) {
        assert!(entry.index > self.applied, "an applied entry is never replaced");
        let keep = (entry.index - self.before.0 - 1) as usize;
        self.bytes -= self.entries.drain(keep..).map(|entry| size(&entry)).sum::<usize>();
        self.bytes += size(&entry);
        self.entries.push_back(entry);
    }

    /// Drops applied entries: those up to `unneeded`, and then as many as it takes to fit, but none after `unpinned`.
    /// Returns the first index that is kept.
    pub fn trim(&mut self, unneeded: u64, unpinned: u64, budget: usize) -> u64 {
        while (self.bytes > budget || self.before.0 < unneeded)
            && self.before.0 < self.applied.min(unpinned)
            && let Some(entry) = self.entries.pop_front()
        {
            self.bytes -= size(&entry);
            self.before = (entry.index, entry.term);
        }
        self.before.0 + 1
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range((self.applied - self.before.0) as usize..)
    }

    /// Gives `rewrite` the changes of each entry that has not been applied, in order, and keeps those that it returns.
    pub fn rewrite_unapplied(&mut self, mut rewrite: impl FnMut(&[u8]) -> Cow<[u8]>) {
        let unapplied = self.entries.range_mut((self.applied - self.before.0) as usize..);
        for entry in unapplied.filter(|entry| !RaftEntry::of(entry).membership) {
            if let Cow::Owned(data) = rewrite(&entry.data) {
                self.bytes = self.bytes - entry.data.len() + data.len();
                entry.data = data.into();
            }
        }
    }

    /// The applied entries after `index`, or `None` if some have been trimmed, or `index` has not been applied.
    pub fn applied_after(&self, index: u64) -> Option<impl Iterator<Item = &Entry>> {
        let offsets = (index.checked_sub(self.before.0)? as usize)..(self.applied - self.before.0) as usize;
        (index <= self.applied).then(|| self.entries.range(offsets))
    }

    /// The term and index of the last entry.
    pub fn end(&self) -> (u64, u64) {
        self.entries.back().map_or((self.before.1, self.before.0), |entry| (entry.term, entry.index))
    }

    pub fn applied_term(&self) -> u64 {
        raft::Storage::term(self, self.applied).expect("the last applied entry's term is kept")
    }

    pub fn mean_entry_size(&self) -> usize {
        self.bytes / self.entries.len().max(1)
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }
}

fn size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let RaftHardState { term, vote, commit } = self.hard_state;
        let voters = ConfState { voters: self.voters.clone(), ..Default::default() };
        Ok(RaftState::new(HardState { term, vote, commit, ..Default::default() }, voters))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let offset = |index: u64| index.checked_sub(self.before.0 + 1).ok_or(StorageError::Compacted);
        let (max, mut bytes) = (max.into().unwrap_or(u64::MAX), 0);
        let within = self.entries.range(offset(low)? as usize..offset(high)? as usize).take_while(|entry| {
            let first = bytes == 0;
            bytes += size(entry) as u64;
            first || bytes <= max
        });
        Ok(within.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.before.0).ok_or(StorageError::Compacted)? {
            0 => Ok(self.before.1),
            after => Ok(self.entries.get(after as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.before.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.before.0 + self.entries.len() as u64)
    }

    /// Returns only a snapshot offer, without data. The follower then fetches the state chunk by chunk.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.applied;
        snapshot.mut_metadata().term = self.applied_term();
        Ok(snapshot)
    }
}
