//! The group's records in the node's log, and its part of a checkpoint.

use super::log::Log;
use super::{Group, Resident};
use crate::Bytes;
use crate::bytes::{decode, encode};
use crate::storage::{Disk, GroupRecord, Meta};
use crate::wire::{RaftEntry, SnapshotMeta};

/// A member's state, before raft is started on it.
#[derive(Default)]
pub struct Saved {
    pub(super) log: Log,
    pub(super) resident: Resident,
}

impl Saved {
    pub fn recover(disk: &mut Disk, index: u8) -> Saved {
        let mut saved = Saved::default();
        for record in disk.meta::<Vec<Bytes>>(Meta::Group(index)).unwrap_or_default() {
            saved.replay(disk, decode(&record));
        }
        saved
    }

    pub fn replay(&mut self, disk: &mut Disk, record: GroupRecord) {
        match record {
            GroupRecord::Reset => *self = Saved::default(),
            GroupRecord::HardState(hard_state) => self.log.set_hard_state(hard_state),
            GroupRecord::Entry(entry) => self.log.append(entry.to_raft()),
            GroupRecord::SnapshotMeta(snapshot_meta) => {
                self.log.reset_to_snapshot(&snapshot_meta);
                self.resident = decode(&snapshot_meta.resident);
            }
            GroupRecord::Put(key, value) => disk.cache.put(key, value),
            GroupRecord::Erase(hashes) => disk.cache.erase_groups(hashes),
        }
    }
}

impl Group {
    pub(super) fn snapshot_meta(&self) -> SnapshotMeta {
        let log = self.raft.store();
        let resident = encode(&self.resident).into();
        SnapshotMeta { index: log.applied, term: log.applied_term(), voters: log.voters.clone(), resident }
    }

    /// The records that would rebuild this member.
    pub fn checkpoint(&self) -> (Bytes, Bytes) {
        let log = self.raft.store();
        let entries = log.unapplied().map(|entry| GroupRecord::Entry(RaftEntry::of(entry)));
        let records = [GroupRecord::HardState(log.hard_state), GroupRecord::SnapshotMeta(self.snapshot_meta())]
            .into_iter()
            .chain(entries);
        Meta::Group(self.id.index).entry(&records.map(|record| Bytes(encode(&record))).collect::<Vec<_>>())
    }
}
