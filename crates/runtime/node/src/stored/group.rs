//! What a Raft group replicates.
//!
//! Log entries are *changes* that the leader has already worked out, not commands. So followers run no program code
//! and read nothing, a thousand takes from one counter are one write, and applying an entry twice to stored keys does
//! no harm, which is what lets a snapshot be copied while the group goes on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::bytes::{decode_all, put};
use crate::{Bytes, GroupId, OperationNumber, Term, WorkflowId};

#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// Writes a stored key. An empty value stands for none.
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    /// Adds to a workflow's resident journal.
    Journal(WorkflowId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Drops a workflow's resident journal.
    End(WorkflowId),
    Dedup(OperationId, #[serde(with = "serde_bytes")] &'a [u8]),
    Watermark(GroupId, Watermark),
    /// The number of suspended workflows, and their weight.
    Suspended(u64, u64),
    Calendar(CalendarState),
    /// A forced recovery has founded the group again, in this term.
    Forced(Term),
    /// That recovery has committed a part of this workflow's journal which may not have been committed before.
    ForcedJournal(WorkflowId),
    /// The recovery in this term had only data that may be old, such as backups.
    ForcedFromOldData(Term),
}

/// The short-lived part of the group's state. It is bounded by the work in progress, and lives in memory, so that only
/// a workflow that waits for long leaves a tombstone in the store.
#[derive(Default, Serialize, Deserialize)]
pub struct Resident {
    pub journals: BTreeMap<WorkflowId, Bytes>,
    pub dedup_records: DedupTable,
    /// How many workflows have left memory for the store.
    pub suspended: u64,
    /// How many ordinary looks it would take to look at them all.
    pub suspended_weight: u64,
    pub calendar: CalendarState,
    /// The term of the last forced recovery, or 0. What leaders did before it may be forgotten.
    pub forced_in: Term,
    /// The term of the last that had only data which may be old, or 0. Even what every replica had may be forgotten.
    pub forced_from_old_data_in: Term,
    /// The workflows whose last intents may be a deposed leader's, which its successors have contradicted.
    pub forced_journals: BTreeSet<WorkflowId>,
}

/// Where the group's calendar stands.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct CalendarState {
    /// The last second that has begun.
    pub now: u64,
    /// The cursor: a second, and the number of its first entry that has not been taken.
    pub second: u64,
    pub next: u32,
    pub entries: u64,
    /// The position in the directory of suspended workflows from which they have yet to be given reminders, if any.
    pub refill_from: Option<u64>,
}

impl CalendarState {
    /// An empty calendar, at a second that no earlier term has used. A founder that had no log and was fetching a snapshot
    /// has entries in its store that do not fit its cursor and its count.
    fn after_forced_recovery(term: Term) -> CalendarState {
        let now = term.0.saturating_mul(1 << 32);
        CalendarState { now, second: now, next: 0, entries: 0, refill_from: Some(0) }
    }
}

/// What has been done for other workflows' operation ids, kept until their senders say that they have ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DedupTable {
    senders: BTreeMap<GroupId, Sender>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Sender {
    watermark: Watermark,
    /// The records, by the number of the operation id.
    dedup_records: BTreeMap<OperationNumber, Bytes>,
}

impl Resident {
    /// Applies a Raft entry. `write` is given the stored keys that it changes, and their values.
    pub fn apply(&mut self, mut write: impl FnMut(&[u8], &[u8]), entry: &[u8]) {
        for change in decode_all(entry) {
            match change {
                Change::Put(key, value) => write(key, value),
                Change::Journal(workflow, entries) => {
                    self.journals.entry(workflow).or_default().extend_from_slice(entries)
                }
                Change::End(workflow) => {
                    self.journals.remove(&workflow);
                    self.forced_journals.remove(&workflow);
                }
                Change::Dedup(operation_id, dedup_record) => self.dedup_records.set(operation_id, dedup_record),
                Change::Watermark(sender, watermark) => self.dedup_records.raise(sender, watermark),
                Change::Suspended(size, weight) => (self.suspended, self.suspended_weight) = (size, weight),
                Change::Calendar(state) => self.calendar = state,
                Change::Forced(term) => {
                    (self.forced_in, self.calendar) = (term, CalendarState::after_forced_recovery(term))
                }
                Change::ForcedFromOldData(term) => self.forced_from_old_data_in = term,
                Change::ForcedJournal(workflow) => {
                    self.forced_journals.extend(self.journals.contains_key(&workflow).then_some(workflow))
                }
            }
        }
    }
}

impl DedupTable {
    pub fn get(&self, operation_id: OperationId) -> Option<&[u8]> {
        Some(self.senders.get(&operation_id.sender)?.dedup_records.get(&operation_id.number)?)
    }

    pub fn set(&mut self, operation_id: OperationId, dedup_record: &[u8]) {
        self.senders
            .entry(operation_id.sender)
            .or_default()
            .dedup_records
            .insert(operation_id.number, dedup_record.into());
    }

    /// Keeps the records for which `keep` says so. It may change them too.
    pub fn retain(&mut self, keep: impl Fn(&mut Bytes) -> bool) {
        self.senders.values_mut().for_each(|sender| sender.dedup_records.retain(|_, dedup_record| keep(dedup_record)));
    }

    /// The encoded changes that would make this table of an empty one.
    pub fn as_changes(&self) -> Vec<u8> {
        let mut changes = Vec::new();
        for (&sender, Sender { watermark, dedup_records }) in &self.senders {
            put(&mut changes, &Change::Watermark(sender, watermark.clone()));
            for (&number, dedup_record) in dedup_records {
                put(&mut changes, &Change::Dedup(OperationId { sender, number }, dedup_record));
            }
        }
        changes
    }

    /// Whether the operation id is behind its sender's watermark.
    pub fn is_spent(&self, operation_id: OperationId) -> bool {
        self.senders.get(&operation_id.sender).is_some_and(|sender| sender.watermark.has_passed(operation_id.number))
    }

    /// Raises a sender's low watermark, and drops the deduplication records behind it. Such a record had two uses left.
    /// It turned duplicates away, which the watermark does from now on. And if it is a hold it has yet to be settled,
    /// so the leader has first moved it to the store.
    pub fn raise(&mut self, sender: GroupId, mut watermark: Watermark) {
        let sender = self.senders.entry(sender).or_default();
        if watermark.below >= sender.watermark.below {
            watermark.live.retain(|&number| !sender.watermark.has_passed(number));
            sender.dedup_records.retain(|&number, _| !watermark.has_passed(number));
            sender.watermark = watermark;
        }
    }

    /// The groups that have deduplication records here.
    pub fn senders(&self) -> impl Iterator<Item = GroupId> {
        self.senders.iter().filter(|(_, sender)| !sender.dedup_records.is_empty()).map(|(&group, _)| group)
    }

    /// The deduplication records that raising the watermark to this would drop.
    pub fn behind(&self, sender: GroupId, watermark: &Watermark) -> impl Iterator<Item = (OperationId, &[u8])> {
        let known = self.senders.get(&sender).filter(|known| watermark.below >= known.watermark.below);
        let behind = known
            .into_iter()
            .flat_map(|known| &known.dedup_records)
            .filter(|dedup_record| watermark.has_passed(*dedup_record.0));
        behind.map(move |(&number, dedup_record)| (OperationId { sender, number }, &dedup_record[..]))
    }

    pub fn of(&self, sender: GroupId) -> impl Iterator<Item = &Bytes> {
        self.senders.get(&sender).into_iter().flat_map(|sender| sender.dedup_records.values())
    }

    pub fn all(&self) -> impl Iterator<Item = &Bytes> {
        self.senders.values().flat_map(|sender| sender.dedup_records.values())
    }

    pub fn count(&self) -> usize {
        self.senders.values().map(|sender| sender.dedup_records.len()).sum()
    }
}

/// One step of one workflow: what makes a take or a fold happen once, however often it is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId {
    pub sender: GroupId,
    pub number: OperationNumber,
}

/// A low watermark. Each operation id of the sender's with a number `below` it, except those in `live`, has had its
/// outcome, and has been settled if its take failed. So nothing that bears it need be done now, unless it settles a
/// hold, or its workflow is suspended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watermark {
    pub below: OperationNumber,
    /// The numbers that are still in use, in ascending order.
    pub live: Vec<OperationNumber>,
    /// Whether some suspended workflow awaits a fold at the receiver. The records of folds that this watermark passes
    /// must then be moved to the store, and not dropped.
    pub keeps_folds: bool,
}

impl Watermark {
    fn has_passed(&self, number: OperationNumber) -> bool {
        number < self.below && self.live.binary_search(&number).is_err()
    }
}
