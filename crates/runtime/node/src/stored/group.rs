//! What a Raft group replicates.
//!
//! Log entries are *changes* that the leader has already worked out, not commands. So followers run no program code
//! and read nothing, a thousand takes from one counter are one write, and applying an entry twice to stored keys does
//! no harm, which is what lets a snapshot be copied while the group goes on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::journals::Journals;
use super::{DedupTable, OperationId, Senders, SweepProgress, Watermark};
use crate::bytes::{decode_all, encode, put, undecodable};
use crate::prefetch::GROUP;
use crate::{Partition, Term, WorkflowId};

/// Keeps the position of a variant that is no longer written. No bytes decode as one.
#[derive(Serialize, Deserialize)]
pub enum Unused {}

/// The unused positions are those of variants that [`crate::migrate`] converts.
#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    /// Writes a stored key. An empty value stands for none.
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    Unused1(Unused),
    Unused2(Unused),
    /// Replaces all of an operation's deduplication records.
    Dedup(OperationId, #[serde(with = "serde_bytes")] &'a [u8]),
    Unused4(Unused),
    /// The number of suspended workflows, and their weight.
    Suspended(u64, u64),
    Calendar(CalendarState),
    /// A forced recovery has founded the group again, in this term.
    Forced(Term),
    Unused8(Unused),
    /// The recovery in this term had only data that may be old. Since format 26 every recovery says so.
    ForcedFromOldData(Term),
    /// Adds to a workflow's resident journal.
    Journal(WorkflowId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Drops a workflow's resident journal.
    End(WorkflowId),
    Watermark(Senders, Watermark),
    /// A forced recovery has committed a part of this workflow's journal which may not have been committed before.
    ForcedJournal(WorkflowId),
    /// A recut has joined groups with different forced recoveries. These are those of the partitions from this one on.
    ForcedRun(Partition, Recoveries),
    /// See [`Resident::elapsed`].
    Elapsed(crate::Micros),
    /// See [`Resident::waits`], [`Resident::deadlines`] and [`Resident::deadline_leads`].
    Waits(CalendarState),
    Deadlines(CalendarState),
    DeadlineLead(Partition, crate::Micros),
    /// See [`Resident::sweep`] and [`Resident::journal_search`].
    Sweep(SweepProgress),
    JournalSearch(u64),
}

/// The short-lived part of the group's state. It is bounded by the work in progress, and lives in memory, so that only
/// a workflow that waits for long leaves a tombstone in the store.
#[derive(Default)]
pub struct Resident {
    pub journals: Journals,
    pub dedup_records: DedupTable,
    /// How many workflows have left memory for the store.
    pub suspended: u64,
    /// How many ordinary looks it would take to look at them all.
    pub suspended_weight: u64,
    /// The calendar of retries. Up to format 22 it had the reminders of the next two as well.
    pub calendar: CalendarState,
    /// The calendar of suspended workflows that are at no call.
    pub waits: CalendarState,
    /// The calendar of their deadlines.
    pub deadlines: CalendarState,
    /// How far the time of deadlines is ahead of `elapsed` in each run of partitions, by where the run begins. A recut gives
    /// its heir the least of its sources' times, and this spares it from rewriting every journal.
    pub deadline_leads: DeadlineLeads,
    /// The term of the last forced recovery, or 0. What leaders did before it may be forgotten.
    pub forced_in: Term,
    /// The term of the last that had only data which may be old, or 0. Even what every replica had may be forgotten.
    pub forced_from_old_data_in: Term,
    /// The workflows whose last intents may be a deposed leader's, which its successors have contradicted.
    pub forced_journals: BTreeSet<WorkflowId>,
    /// If `forced_in` and `forced_from_old_data_in` are not those of every partition, each run's own, by where it begins.
    pub forced_runs: BTreeMap<Partition, Recoveries>,
    /// The time that has surely passed while the group had a leader and a lifetime. It is 0 if it has never had both.
    pub elapsed: crate::Micros,
    /// Where the next leader goes on with the sweep for what is due or erased.
    pub sweep: Option<SweepProgress>,
    /// The position in the directory of suspended workflows from which the next leader looks for erased bytes.
    pub journal_search: u64,
}

/// See [`Resident::deadline_leads`].
#[derive(Clone, Default)]
pub struct DeadlineLeads(pub BTreeMap<Partition, crate::Micros>);

impl DeadlineLeads {
    pub fn at(&self, partition: Partition) -> crate::Micros {
        self.0.range(..=partition).next_back().map_or(0, |(_, &lead)| lead)
    }
}

/// See [`Resident::forced_in`] and [`Resident::forced_from_old_data_in`].
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Recoveries {
    pub last: Term,
    pub from_old_data: Term,
}

/// How an encoded [`Resident`] begins. The changes follow that make the rest of it.
///
/// Its empty lists keep the positions of collections that [`crate::migrate`] converts.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    unused_before: [Vec<Unused>; 2],
    suspended: u64,
    suspended_weight: u64,
    calendar: CalendarState,
    forced_in: Term,
    forced_from_old_data_in: Term,
    unused_after: Vec<Unused>,
}

/// Where one of the group's calendars stands.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct CalendarState {
    /// The last second that has begun.
    pub now: u64,
    /// The cursor: a second, and the number of its first entry that has not been taken.
    pub second: u64,
    pub next: u32,
    pub entries: u64,
    /// The position in the directory of suspended workflows from which they have yet to be given reminders, if any.
    /// The calendar of retries has this for all three.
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

impl Resident {
    /// Applies the Raft entry with this index, of which journals keep slices. See [`Journals::release_entries`].
    pub fn apply_entry<'a>(
        &mut self,
        mut write: impl FnMut(&'a [u8], &'a [u8]),
        index: u64,
        entry: &'a ::bytes::Bytes,
    ) {
        let (mut changes, mut group) = (decode_all(entry), smallvec::SmallVec::<[_; GROUP]>::new());
        loop {
            group.extend(changes.by_ref().take(GROUP));
            if group.is_empty() {
                return;
            }
            group.iter().for_each(|change| self.prefetch_for(change));
            group.drain(..).for_each(|change| match change {
                Change::Journal(id, entries) => self.journals.append_slice(id, entry.slice_ref(entries), index),
                change => self.apply_change(&mut write, change),
            });
        }
    }

    /// Applies encoded changes. `write` is given the stored keys that they change, and their values.
    pub fn apply<'a>(&mut self, mut write: impl FnMut(&'a [u8], &'a [u8]), changes: &'a [u8]) {
        decode_all(changes).for_each(|change| self.apply_change(&mut write, change));
    }

    fn prefetch_for(&self, change: &Change) {
        match change {
            Change::Journal(workflow, _) | Change::End(workflow) => self.journals.prefetch(workflow),
            Change::Dedup(operation_id, _) => self.dedup_records.prefetch(*operation_id),
            _ => {}
        }
    }

    fn apply_change<'a>(&mut self, write: &mut impl FnMut(&'a [u8], &'a [u8]), change: Change<'a>) {
        match change {
            Change::Put(key, value) => write(key, value),
            Change::Journal(workflow, entries) => self.journals.append(workflow, entries),
            Change::End(workflow) => {
                self.journals.remove(&workflow);
                self.forced_journals.remove(&workflow);
            }
            Change::Dedup(operation_id, records) => self.dedup_records.set(operation_id, records),
            Change::Watermark(senders, watermark) => self.dedup_records.raise(&senders, &watermark),
            Change::Suspended(size, weight) => (self.suspended, self.suspended_weight) = (size, weight),
            Change::Calendar(state) => self.calendar = state,
            Change::Waits(state) => self.waits = state,
            Change::Deadlines(state) => self.deadlines = state,
            Change::DeadlineLead(first, lead) => _ = self.deadline_leads.0.insert(first, lead),
            Change::Elapsed(elapsed) => self.elapsed = elapsed,
            Change::Sweep(progress) => self.sweep = Some(progress),
            Change::JournalSearch(position) => self.journal_search = position,
            Change::Forced(term) => {
                self.forced_runs.values_mut().for_each(|run| run.last = term);
                (self.forced_in, self.calendar) = (term, CalendarState::after_forced_recovery(term));
                [self.waits, self.deadlines] = [CalendarState { refill_from: None, ..self.calendar }; 2];
            }
            // Its entry also says that this is the last recovery of every partition.
            Change::ForcedFromOldData(term) => {
                (self.forced_from_old_data_in, self.forced_runs) = (term, BTreeMap::new())
            }
            Change::ForcedRun(first, recoveries) => _ = self.forced_runs.insert(first, recoveries),
            Change::ForcedJournal(workflow) => {
                self.forced_journals.extend(self.journals.contains(&workflow).then_some(workflow))
            }
        }
    }

    /// The forced recoveries of each run of the group's partitions, by where it begins. The first begins at 0.
    pub fn recoveries(&self) -> BTreeMap<Partition, Recoveries> {
        let of_all = Recoveries { last: self.forced_in, from_old_data: self.forced_from_old_data_in };
        if self.forced_runs.is_empty() { [(0, of_all)].into() } else { self.forced_runs.clone() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let Resident { suspended, suspended_weight, calendar, forced_in, forced_from_old_data_in, .. } = *self;
        let empty = Head::default();
        let mut out =
            encode(&Head { suspended, suspended_weight, calendar, forced_in, forced_from_old_data_in, ..empty });
        // A node does nothing else meanwhile, and there may be tens of megabytes.
        let dedup_changes = self.dedup_records.as_changes();
        out.reserve(self.journals.bytes() + self.journals.len() * size_of::<WorkflowId>() + dedup_changes.len());
        self.journals.sorted().for_each(|(id, entries)| put(&mut out, &Change::Journal(id, &entries)));
        self.forced_journals.iter().for_each(|&workflow| put(&mut out, &Change::ForcedJournal(workflow)));
        self.forced_runs.iter().for_each(|(&first, &run)| put(&mut out, &Change::ForcedRun(first, run)));
        if self.elapsed > 0 {
            put(&mut out, &Change::Elapsed(self.elapsed));
        }
        if [self.waits, self.deadlines] != [CalendarState::default(); 2] {
            put(&mut out, &Change::Waits(self.waits));
            put(&mut out, &Change::Deadlines(self.deadlines));
        }
        self.deadline_leads.0.iter().for_each(|(&first, &lead)| put(&mut out, &Change::DeadlineLead(first, lead)));
        self.sweep.iter().for_each(|progress| put(&mut out, &Change::Sweep(progress.clone())));
        if self.journal_search > 0 {
            put(&mut out, &Change::JournalSearch(self.journal_search));
        }
        out.extend(dedup_changes);
        out
    }

    pub fn decode(bytes: &[u8]) -> Resident {
        let (mut resident, changes) = Resident::split(bytes).unwrap_or_else(|| undecodable("a group's resident state"));
        resident.apply(|_, _| unreachable!("a resident state has no stored keys"), changes);
        resident
    }

    /// Decodes only the beginning of what [`Resident::encode`] gives, and returns the encoded changes that make the rest.
    pub fn split(bytes: &[u8]) -> Option<(Resident, &[u8])> {
        let (head, changes) = postcard::take_from_bytes(bytes).ok()?;
        let Head { suspended, suspended_weight, calendar, forced_in, forced_from_old_data_in, .. } = head;
        let empty = Resident::default();
        Some((Resident { suspended, suspended_weight, calendar, forced_in, forced_from_old_data_in, ..empty }, changes))
    }
}
