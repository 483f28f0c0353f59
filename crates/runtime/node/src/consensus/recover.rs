//! The group's records in the node's log, and its part of a checkpoint.

use super::log::Log;
use super::{Group, Resident};
use crate::bytes::{decode, decode_all, encode};
use crate::migrate::{self, ChangeConverter};
use crate::storage::key::{Keys, hashes};
use crate::storage::{Disk, GroupRecord, Meta, UndoState};
use crate::stored::Change;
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
    /// This goes with the stored keys, so a former member's is not used.
    pub(super) undo: UndoState,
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
            GroupRecord::Reset if self.former.is_some() || self.log.end().1 == 0 => self.log = Log::default(),
            GroupRecord::Reset => {
                let old = std::mem::take(self);
                (self.undo, self.former) = (old.undo, Some(Box::new(old)));
            }
            GroupRecord::Restore => {
                *self = Saved { undo: self.undo, ..*self.former.take().expect("only a former log is restored") }
            }
            GroupRecord::HardState(hard_state) => self.log.set_hard_state(hard_state),
            GroupRecord::Entry(entry) => self.log.append(entry.to_raft()),
            GroupRecord::SnapshotMeta(snapshot_meta) => {
                self.log.reset_to_snapshot(&snapshot_meta);
                self.resident = migrate::resident(disk.keys, &snapshot_meta.resident);
                // The checkpoint of an empty log has a snapshot too, at index 0.
                self.former.take_if(|_| snapshot_meta.index > 0);
            }
            GroupRecord::Fetched(mut chunk) => {
                let changes = ChangeConverter::after(disk.keys, &Resident::default()).convert(&chunk.dedup_changes);
                chunk.dedup_changes = changes.into_owned().into();
                let has_log = self.has_log();
                self.undo.store(disk, &mut self.resident, has_log, &chunk)
            }
            GroupRecord::Undo(undo) => self.undo = undo,
        }
    }

    /// Converts the entries that an earlier release logged. It must follow the replay of a start, before any entry is read.
    pub fn migrate(&mut self, keys: Keys) {
        let mut converter = ChangeConverter::after(keys, &self.resident);
        self.log.rewrite_unapplied(|changes| converter.convert(changes));
        self.former.iter_mut().for_each(|former| former.migrate(keys));
    }

    /// Whether the log shows a forced recovery of the group.
    pub fn has_been_forced(&self) -> bool {
        let entries = self.log.unapplied().map(RaftEntry::of).filter(|it| !it.membership);
        self.resident.forced_in > Term::default()
            || entries.flat_map(|entry| decode_all(entry.data)).any(|change| matches!(change, Change::Forced(_)))
    }

    /// Whether there is a log, present or former, from which the group could be founded.
    pub(super) fn has_log(&self) -> bool {
        self.former.is_some() || self.log.end().1 > 0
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

    /// The latest term that this member has been in, with its present log or its former one.
    pub fn highest_term(&self) -> Term {
        self.term().max(Term(self.former.as_ref().map_or(0, |former| former.log.hard_state.term)))
    }

    /// How this member ranks as the group's founder. That is [`Group::furthest_log_end`], unless it has no log. It is then
    /// the length of its kept copy of a snapshot, in term 0, which is less than any log and more than a blank disk.
    pub fn rank_as_founder(&self) -> LogEnd {
        let kept = self.undo.whole_below.saturating_sub(hashes(&self.partitions).start);
        if self.has_log() { self.furthest_log_end() } else { (Term(0), kept) }
    }

    /// See [`Saved::has_log`].
    pub(super) fn has_log(&self) -> bool {
        self.furthest_log_end().1 > 0
    }

    /// The records that would rebuild this member.
    pub fn checkpoint(&self) -> (Bytes, Bytes) {
        let former = self.former.iter().flat_map(|it| records(&it.log, &it.resident).chain([GroupRecord::Reset]));
        let records = former.chain(records(self.raft.store(), &self.resident)).chain([GroupRecord::Undo(self.undo)]);
        Meta::Group(self.id.index).entry(&records.map(|record| Bytes(encode(&record))).collect::<Vec<_>>())
    }
}

fn snapshot_meta(log: &Log, resident: &Resident) -> SnapshotMeta {
    let resident = resident.encode().into();
    SnapshotMeta { index: log.applied, term: log.applied_term(), voters: log.voters.clone(), resident }
}

fn records<'a>(log: &'a Log, resident: &Resident) -> impl Iterator<Item = GroupRecord<'a>> + use<'a> {
    let entries = log.unapplied().map(|entry| GroupRecord::Entry(RaftEntry::of(entry)));
    [GroupRecord::HardState(log.hard_state), GroupRecord::SnapshotMeta(snapshot_meta(log, resident))]
        .into_iter()
        .chain(entries)
}
