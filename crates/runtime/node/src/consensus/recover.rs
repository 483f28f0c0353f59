//! The group's records in the node's log, and its part of a checkpoint.

use super::log::Log;
use super::{Group, Resident};
use crate::bytes::{decode, encode};
use crate::storage::{Disk, GroupRecord, Meta};
use crate::wire::{LogEnd, RaftEntry, SnapshotMeta};
use crate::{Bytes, Term};

/// A member's state, before raft is started on it.
#[derive(Default)]
pub struct Saved {
    pub(super) log: Log,
    pub(super) resident: Resident,
    /// What an earlier incarnation had, for as long as `log` is empty. Raft never runs on it, but it may be the last copy
    /// if the other replicas are lost before this one has a snapshot.
    pub(super) former: Option<Box<Saved>>,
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
            GroupRecord::Reset => {
                let mut old = std::mem::take(self);
                self.former = old.former.take().or_else(|| (old.log.end().1 > 0).then(|| Box::new(old)));
            }
            GroupRecord::Restore => *self = *self.former.take().expect("only a former log is restored"),
            GroupRecord::HardState(hard_state) => self.log.set_hard_state(hard_state),
            GroupRecord::Entry(entry) => self.log.append(entry.to_raft()),
            GroupRecord::SnapshotMeta(snapshot_meta) => {
                self.log.reset_to_snapshot(&snapshot_meta);
                self.resident = decode(&snapshot_meta.resident);
                // The checkpoint of an empty log has a snapshot too, at index 0.
                self.former.take_if(|_| snapshot_meta.index > 0);
            }
            GroupRecord::Put(key, value) => disk.cache.put(key, value),
            GroupRecord::Erase(hashes) => disk.cache.erase_groups(hashes),
        }
    }
}

impl Group {
    pub(super) fn snapshot_meta(&self) -> SnapshotMeta {
        snapshot_meta(self.raft.store(), &self.resident)
    }

    /// Where the log ends from which this member would found the group.
    pub fn furthest_log_end(&self) -> LogEnd {
        let (term, index) = self.former.as_ref().map_or(self.raft.store(), |former| &former.log).end();
        (Term(term), index)
    }

    /// The records that would rebuild this member.
    pub fn checkpoint(&self) -> (Bytes, Bytes) {
        let former = self.former.iter().flat_map(|it| records(&it.log, &it.resident).chain([GroupRecord::Reset]));
        let records = former.chain(records(self.raft.store(), &self.resident));
        Meta::Group(self.id.index).entry(&records.map(|record| Bytes(encode(&record))).collect::<Vec<_>>())
    }
}

fn snapshot_meta(log: &Log, resident: &Resident) -> SnapshotMeta {
    let resident = encode(resident).into();
    SnapshotMeta { index: log.applied, term: log.applied_term(), voters: log.voters.clone(), resident }
}

fn records<'a>(log: &'a Log, resident: &Resident) -> impl Iterator<Item = GroupRecord<'a>> + use<'a> {
    let entries = log.unapplied().map(|entry| GroupRecord::Entry(RaftEntry::of(entry)));
    [GroupRecord::HardState(log.hard_state), GroupRecord::SnapshotMeta(snapshot_meta(log, resident))]
        .into_iter()
        .chain(entries)
}
