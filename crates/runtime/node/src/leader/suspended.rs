//! The suspended set: where workflows that wait for long are kept, in the store and not in memory.
//!
//! A suspended workflow's journal is stored under its number, beside its answer. Its answer key leads there, unless it has
//! answered already, and so does one [`Reminder`] in the calendar of retries or that of waits. A deadline has another.
//!
//! A look at it does what a new leader does with an inherited journal, and sends again whatever may be unacknowledged.
//! All that a new leader would know besides is stored too: its [`Claims`], and the [`Notes`] that no journal has.

use std::collections::{BTreeMap, BTreeSet};

use super::Context;
use super::calendar::{Calendar, Kind};
use super::census::{Census, version_of};
use super::fold_counts::{FoldAt, count_fold};
use super::workflow::{Lock, LockKey};
use crate::api::BITS_IN_PARTITION;
use crate::bytes::{decode_all, encode, undecodable};
use crate::consensus::journal::{Intent, JournalEntry};
use crate::consensus::{Change, Name, Resident};
use crate::sim_hooks::covered;
use crate::storage::key::{Key, hash_of, hashes, partition_of};
use crate::stored::DeadlineLeads;
use crate::stored::suspended::{CallNote, DirectoryEntry};
pub use crate::stored::suspended::{Notes, Reminder};
use crate::{Bytes, Micros, Partition, SECOND, TableId, Term, WaitsFor, WorkflowId, WorkflowNumber, WorkflowSummary};

/// A status names at most this many workflows.
pub const MAX_REPORTED: usize = 1000;
/// The least work that it takes to look at a suspended workflow: its lookups, its writes, and a read or a call.
pub const WORK_OF_A_LOOK: usize = 100_000;
/// The work that it takes to write a reminder, or to find that one is stale.
pub const WORK_OF_A_REMINDER: usize = WORK_OF_A_LOOK / 10;
/// There is no need to back off any further than keeps a group to this many ordinary looks a second.
const FEW_LOOKS: u64 = 100;
/// No pause is longer than this many seconds, unless it would then take more than `MANY_LOOKS` a second to look at the
/// whole set. That is half of what a node's looks may do.
const LONGEST_PAUSE: u64 = 30;
const MANY_LOOKS: u64 = 1000;
/// A deadline's reminder is put at most this far ahead, and then moved on, since it stays if its wait ends sooner.
const HORIZON: Micros = 3600 * SECOND;
/// How much of the store is read at a time, to find the workflows that need new reminders.
const REFILL_BYTES: usize = 4 << 10;

pub struct SuspendedSet {
    /// The group's first partition, which has the set's directory.
    home: Partition,
    /// The size of the set, with this leader's uncommitted changes.
    len: u64,
    /// The sum of the weights of its workflows.
    weight: u64,
    /// A forced recovery may have put the store and `len` together from two different moments.
    may_be_miscounted: bool,
    /// In the order of their kinds.
    pub calendars: [Calendar; 3],
    pub deadline_leads: DeadlineLeads,
    /// Up to 1,000 of the suspended workflows that are awaiting their version, errored or stuck at a call, as they were
    /// last seen.
    pub troubled: BTreeMap<WorkflowId, WorkflowSummary>,
    pub census: Census,
}

/// What others must know of a suspended workflow without looking at it.
pub struct Claims {
    /// Were one of these missing, its key would be thawed, and could be paid for again.
    pub locks: Vec<(LockKey, Lock)>,
    /// Where it awaits a fold. That place must remember whether it has made it.
    pub fold_at: Option<FoldAt>,
}

pub struct StoredJournal {
    pub bytes: Bytes,
    pub notes: Notes,
}

impl SuspendedSet {
    pub fn new(home: Partition, from: &Resident) -> SuspendedSet {
        SuspendedSet {
            home,
            len: from.suspended,
            weight: from.suspended_weight,
            may_be_miscounted: from.forced_in > Term::default(),
            calendars: [(Kind::Retries, from.calendar), (Kind::Waits, from.waits), (Kind::Deadlines, from.deadlines)]
                .map(|(kind, state)| Calendar::new(kind, home, state)),
            deadline_leads: from.deadline_leads.clone(),
            troubled: BTreeMap::new(),
            census: Census::default(),
        }
    }

    /// Suspends a workflow: moves its journal from the group's memory to the store.
    pub fn put(&mut self, cx: &mut Context, reminder: Reminder, name: &Key, journal: StoredJournal, claims: Claims) {
        let id @ WorkflowId { number, partition } =
            WorkflowId { number: reminder.workflow, partition: partition_of(name) };
        self.count_move(cx, id, &journal.bytes, 1);
        self.set_entry(cx, id, Some(DirectoryEntry { partition, work: reminder.work, notes: journal.notes }));
        cx.proposer.put(Name::Journal(partition, number).key(cx.disk, 0), &journal.bytes);
        for ((table, key), lock) in claims.locks {
            cx.proposer.put(Name::Lock(partition, &key).key(cx.disk, table), &(number, lock));
        }
        claims.fold_at.into_iter().for_each(|at| count_fold(cx, self.home, at, 1));
        cx.proposer.change(&Change::End(id));
        self.resize(cx, 1, reminder.work);
        self.remind(cx, reminder, partition, false);
        self.remind_of_deadline(cx, reminder, partition);
    }

    /// Moves a suspended workflow's journal from the store back into memory. Its `claims` must be as they were put.
    pub fn take(&mut self, cx: &mut Context, id: WorkflowId, claims: Claims) {
        let WorkflowId { number, partition } = id;
        let work = self.locate(cx, id).map_or(0, |entry| entry.work);
        let journal = self.journal(cx, id).expect("a suspended workflow has a journal");
        self.count_move(cx, id, &journal.bytes, -1);
        cx.proposer.change(&Change::Journal(id, &journal.bytes));
        cx.proposer.remove(Name::Journal(partition, number).key(cx.disk, 0));
        self.set_entry(cx, id, None);
        for ((table, key), _) in claims.locks {
            cx.proposer.remove(Name::Lock(partition, &key).key(cx.disk, table));
        }
        claims.fold_at.into_iter().for_each(|at| count_fold(cx, self.home, at, -1));
        self.troubled.remove(&id);
        self.resize(cx, -1, work);
    }

    /// Notes that all of a suspended workflow's settlements are acknowledged, so that later looks send none.
    pub fn owes_nothing(&mut self, cx: &mut Context, id: WorkflowId) {
        let mut entry = self.locate(cx, id).expect("a suspended workflow is in the directory");
        entry.notes.owes = false;
        self.set_entry(cx, id, Some(entry));
    }

    /// Tells the census of a workflow that is about to enter the set, for a `change` of 1, or to leave it, for -1.
    fn count_move(&mut self, cx: &Context, id: WorkflowId, journal: &[u8], change: i64) {
        // A forced recovery can leave one workflow both in memory and in the set, where it is counted already.
        if !self.census.has_begun() || change > 0 && self.may_be_miscounted && self.journal(cx, id).is_some() {
            return;
        }
        let hash = u64::from(hash_of(&Name::Suspended(self.home, id.number).key(cx.disk, 0)));
        let position = hash - hashes(&(self.home..self.home + 1)).start;
        version_of(journal).into_iter().for_each(|version| self.census.note_move(position, version, change));
    }

    /// Replaces what is noted of a workflow's call, if the workflow is suspended, and the call does not wait for an operator.
    pub fn note_call(&mut self, cx: &mut Context, id: WorkflowId, note: CallNote) {
        if let Some(mut entry) = self.locate(cx, id).filter(|it| it.notes.call != CallNote::WasReleased) {
            entry.notes.call = note;
            self.set_entry(cx, id, Some(entry));
        }
    }

    fn resize(&mut self, cx: &mut Context, change: i64, work: usize) {
        self.len = self.len.saturating_add_signed(change);
        self.weight = self.weight.saturating_add_signed(change * weight_of(work) as i64);
        cx.proposer.change(&Change::Suspended(self.len, self.weight));
    }

    /// Takes the next reminder that is due, and gives its workflow and journal unless it is stale. The following
    /// reminder is written at once, so the workflow has one whatever becomes of this look, or of this leader.
    ///
    /// While some looks are left out, their order `must_shuffle`, or the same ones would be left out every time.
    pub fn next_due(
        &mut self,
        cx: &mut Context,
        kind: Kind,
        must_shuffle: bool,
    ) -> Option<(WorkflowId, StoredJournal)> {
        let entry = self.calendars[kind as usize].pop(cx)?;
        let (reminder, partition) = Reminder::try_decode(&entry).unwrap_or_else(|| undecodable("a reminder"));
        // When reminders had no partition, no two workflows of a group had one number.
        let partition = partition.or_else(|| Some(self.entries(cx, reminder.workflow).first()?.partition))?;
        let id = WorkflowId { number: reminder.workflow, partition };
        let journal = self.journal(cx, id).filter(|journal| journal.bytes.len() == reminder.journal_bytes)?;
        if kind != Kind::Deadlines {
            self.remind(cx, reminder, partition, must_shuffle);
        }
        // A deadline is among the retries only if it is from before it had a calendar of its own.
        if kind != Kind::Waits {
            self.remind_of_deadline(cx, reminder, partition);
        }
        let is_early = self.deadline_of(reminder, partition).is_some_and(|it| it > cx.elapsed.now(cx.env));
        (kind != Kind::Deadlines || !is_early).then_some((id, journal))
    }

    pub fn has_due(&self, kind: Kind) -> bool {
        self.calendars[kind as usize].is_behind()
    }

    /// A reminder's deadline, in the group's elapsed time.
    fn deadline_of(&self, reminder: Reminder, partition: Partition) -> Option<Micros> {
        reminder.deadline.map(|it| it.saturating_sub(self.deadline_leads.at(partition)))
    }

    /// Schedules a look at the deadline. A few more follow in case that one is cut short. A wait that outlasts those needs
    /// a shard which is down, and is left to its other reminder.
    fn remind_of_deadline(&mut self, cx: &mut Context, reminder: Reminder, partition: Partition) {
        let Some(deadline) = self.deadline_of(reminder, partition) else { return };
        let now = cx.elapsed.now(cx.env);
        let wait = match now.checked_sub(deadline) {
            None => (deadline - now).min(HORIZON - cx.env.random() % (HORIZON / 2)),
            Some(overdue) if overdue < LONGEST_PAUSE * SECOND => 3 * overdue + SECOND,
            Some(_) => return,
        };
        self.calendars[Kind::Deadlines as usize].push_after(cx, wait, reminder.entry(partition));
    }

    /// Gives some more workflows their reminders, if a forced recovery or a recut has emptied the calendars.
    pub fn refill_calendar(&mut self, cx: &mut Context) {
        while let Some(from) = self.calendars[Kind::Retries as usize].refill_from()
            && cx.proposer.has_room()
            && cx.run_queue.has_time(cx.env)
        {
            let (found, next) = self.list(cx, from, REFILL_BYTES);
            for (_, workflow) in found {
                let Some((entry, journal)) = self.locate(cx, workflow).zip(self.journal(cx, workflow)) else {
                    continue;
                };
                covered("reminder written again after a forced recovery");
                let (journal_bytes, is_calling) = (journal.bytes.len(), ends_at_a_call(&journal.bytes));
                let reminder = Reminder {
                    workflow: workflow.number,
                    journal_bytes,
                    work: entry.work,
                    is_calling,
                    waited: 0,
                    deadline: last_deadline(&journal.bytes),
                };
                self.remind(cx, reminder, workflow.partition, true);
                self.remind_of_deadline(cx, reminder, workflow.partition);
                cx.run_queue.charge(cx.env, WORK_OF_A_REMINDER + journal_bytes);
            }
            cx.run_queue.charge(cx.env, WORK_OF_A_LOOK);
            self.calendars[Kind::Retries as usize].set_refill_from(cx, next);
            cx.proposer.may_end_entry(cx.env);
        }
    }

    /// Schedules the next look. The pause grows with the wait so far and with the work of a look, but only as far as
    /// the size of the set makes that worthwhile. A call's grows in any case, for the sake of its service.
    fn remind(&mut self, cx: &mut Context, mut reminder: Reminder, partition: Partition, must_shuffle: bool) {
        let weight = weight_of(reminder.work);
        let by_age = reminder.waited.saturating_mul(weight) / 30;
        // A pause of one second leaves no room for jitter.
        let least = if must_shuffle { 2 } else { 1 };
        let whole_round = self.weight.saturating_mul(cx.env.groups as u64) / MANY_LOOKS;
        let longest = LONGEST_PAUSE.max(whole_round);
        let pause = by_age.min(self.len.saturating_mul(weight) / FEW_LOOKS).clamp(least, longest);
        let pause = if reminder.is_calling { pause.max(reminder.waited / 30).clamp(2, 60) } else { pause };
        // A wait with a deadline is sure of a look then, so those before it keep to a fraction of what can be done.
        let left = self.deadline_of(reminder, partition).map(|it| it.saturating_sub(cx.elapsed.now(cx.env)));
        let left = left.filter(|&it| it > 0).map(|it| it / SECOND + LONGEST_PAUSE);
        let pause = if left.is_some() { pause.max(2 * whole_round) } else { pause };
        // Jitter changes the order of the looks, so that the same workflows do not get a service's places every time.
        let pause = (pause - cx.env.random() % (pause / 2 + 1)).min(left.unwrap_or(u64::MAX));
        reminder.waited = reminder.waited.saturating_add(pause);
        let kind = if reminder.is_calling { Kind::Retries } else { Kind::Waits };
        self.calendars[kind as usize].push(cx, pause, reminder.entry(partition));
    }

    /// Lists a workflow that is leaving memory in `troubled`, if an operator should hear of it.
    pub fn note(&mut self, summary: WorkflowSummary) {
        let id = summary.id();
        self.troubled.remove(&id);
        if self.troubled.len() < MAX_REPORTED
            && (summary.stuck_call.is_some() || matches!(summary.waits_for, WaitsFor::Program | WaitsFor::Operator))
        {
            self.troubled.insert(id, summary.without_what_is_sent());
        }
    }

    pub fn journal(&self, cx: &Context, id: WorkflowId) -> Option<StoredJournal> {
        let DirectoryEntry { notes, .. } = self.locate(cx, id)?;
        Some(StoredJournal { bytes: self.read(cx, Name::Journal(id.partition, id.number), 0)?, notes })
    }

    /// Whether a look at this workflow takes much more work than most do.
    pub fn is_expensive(&self, cx: &Context, id: WorkflowId) -> bool {
        self.locate(cx, id).is_some_and(|entry| entry.work > WORK_OF_A_LOOK)
    }

    fn locate(&self, cx: &Context, id: WorkflowId) -> Option<DirectoryEntry> {
        self.entries(cx, id.number).into_iter().find(|entry| entry.partition == id.partition)
    }

    /// The suspended workflows that have this number.
    pub fn all_with(&self, cx: &Context, number: WorkflowNumber) -> impl Iterator<Item = WorkflowId> + use<> {
        self.entries(cx, number).into_iter().map(move |entry| WorkflowId { number, partition: entry.partition })
    }

    /// The directory goes by number, so that an operator need give no more. Groups that have merged may have used one twice.
    fn entries(&self, cx: &Context, number: WorkflowNumber) -> Vec<DirectoryEntry> {
        match self.is_empty() {
            true => Vec::new(),
            false => decode_all(&cx.proposer.get_once(cx.disk, &Name::Suspended(self.home, number).key(cx.disk, 0)))
                .collect(),
        }
    }

    fn set_entry(&self, cx: &mut Context, id: WorkflowId, entry: Option<DirectoryEntry>) {
        let others = self.entries(cx, id.number).into_iter().filter(|other| other.partition != id.partition);
        let entries = others.chain(entry).flat_map(|entry| encode(&entry)).collect();
        cx.proposer.put_encoded(Name::Suspended(self.home, id.number).key(cx.disk, 0), entries);
    }

    /// Lists the set from a position in its directory, whose order is that of the store, so that none ever moves. Gives
    /// some workflows with their positions, and the position that follows them, if there is one.
    pub fn list(&self, cx: &Context, from: u64, bytes: usize) -> (BTreeSet<(u64, WorkflowId)>, Option<u64>) {
        if self.is_empty() {
            return (BTreeSet::new(), None);
        }
        let (stored, next) = scan_partition(cx, self.home, from, bytes);
        let mut found = BTreeSet::new();
        for ((position, key), entries) in stored {
            let Some(number) = Name::of_suspended(&key) else { continue };
            let id = |entry: DirectoryEntry| (position, WorkflowId { number, partition: entry.partition });
            found.extend(decode_all(&entries).map(id));
        }
        (found, next)
    }

    /// The suspended workflow that has locked this key, if any. The checker sees to it that all workflows which seal a key
    /// have one key at their `once`, and so one `partition`.
    pub fn lock(&self, cx: &Context, partition: Partition, (table, key): &LockKey) -> Option<(WorkflowId, Lock)> {
        let lock = self.read(cx, Name::Lock(partition, key), *table);
        let lock = lock.map(|(number, lock)| (WorkflowId { number, partition }, lock));
        // An owner that a forced recovery has forgotten would never let go. If it had frozen the key, that is in doubt.
        lock.filter(|&(owner, _)| !self.has_forgotten(cx, owner))
    }

    /// Whether a forced recovery has lost a workflow which some stored key still says is suspended.
    pub fn has_forgotten(&self, cx: &Context, id: WorkflowId) -> bool {
        self.may_be_miscounted && self.journal(cx, id).is_none()
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0 && !self.may_be_miscounted
    }

    fn read<T: serde::de::DeserializeOwned>(&self, cx: &Context, name: Name, table: TableId) -> Option<T> {
        (!self.is_empty()).then(|| cx.proposer.read_once(cx.disk, &name.key(cx.disk, table)))?
    }
}

/// Some keys of a partition, each after its position, with their values.
type Scanned = BTreeMap<(u64, Bytes), Bytes>;

/// Scans a partition from a position on, and gives the position that follows, if there is one. This leader's uncommitted
/// changes are included, so a value may be empty.
pub fn scan_partition(cx: &Context, partition: Partition, from: u64, bytes: usize) -> (Scanned, Option<u64>) {
    let all = hashes(&(partition..partition + 1));
    if from >= 1 << BITS_IN_PARTITION {
        return (Scanned::new(), None);
    }
    let (stored, end) = cx.disk.cache.scan_groups(all.start + from..all.end, bytes);
    let mut found = Scanned::new();
    for (key, value) in stored.iter().map(|(key, value)| (&key[..], &value[..])).chain(cx.proposer.uncommitted_writes())
    {
        let hash = u64::from(hash_of(key));
        if (all.start + from..end).contains(&hash) {
            found.insert((hash - all.start, key.into()), value.into());
        }
    }
    (found, (end < all.end).then_some(end - all.start))
}

pub fn ends_at_a_call(journal: &[u8]) -> bool {
    let last = decode_all(journal).filter(|entry| !matches!(entry, JournalEntry::Halted)).last();
    use JournalEntry::{Began, Postponed, TimerRestarted};
    matches!(last, Some(Began(_, Intent::Call { .. }) | TimerRestarted(_) | Postponed(..)))
}

/// The deadline of the wait at which a journal ends, if it has one.
pub fn last_deadline(journal: &[u8]) -> Option<Micros> {
    if let JournalEntry::Deadline(_, deadline) = decode_all(journal).last()? { Some(deadline) } else { None }
}

/// How many ordinary looks a look of this much work counts as.
pub fn weight_of(work: usize) -> u64 {
    (1 + work / WORK_OF_A_LOOK) as u64
}
