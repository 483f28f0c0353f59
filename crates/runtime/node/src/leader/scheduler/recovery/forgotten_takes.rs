//! Units that are held for a workflow which will never settle them, because a forced recovery has forgotten either the
//! workflow's take or the counter's settlement.
//!
//! They may have been sold, so only an operator settles them. After a recovery of either group, this one *audits* the
//! counters' group: it asks for its older holds there, round after round, until none is left. A hold whose workflow lacks
//! the take may only just have been settled. So it is listed once the next round has found it too.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use crate::bytes::decode_all;
use crate::caller::{Owner, Work};
use crate::consensus::journal::JournalEntry;
use crate::env::Env;
use crate::leader::scheduler::Scheduler;
use crate::leader::suspended::MAX_REPORTED;
use crate::leader::workflow::{SchedulerState, Workflow, abridged};
use crate::leader::{Context, has_counters};
use crate::sim_hooks::covered;
use crate::wire::{OperationId, Sender};
use crate::{
    GroupId, HeldUnits, Micros, OperationNumber, Outcome, Partition, SECOND, Term, Time, WaitsFor, WorkflowId,
    WorkflowNumber, WorkflowSummary,
};

const BETWEEN_ROUNDS: Micros = 30 * SECOND;
/// The pause after a round that has found something which is not listed yet.
const BEFORE_A_SECOND_LOOK: Micros = SECOND;
/// A listing names at most this many counters of one take.
const MOST_UNITS_LISTED: usize = 16;

/// Holds, by the number and the sender of their take.
type Holds = BTreeMap<(u64, Sender), HeldUnits>;
const FIRST_SENDER: Sender = Sender::Partition(0, 0);

#[derive(Default)]
pub struct ForgottenTakes {
    /// The audits, each under a number that is above those of all the takes that it is for.
    audits: BTreeMap<OperationNumber, Audit>,
    /// The last forced recovery of each group that has told this leader of one.
    recoveries: BTreeMap<GroupId, Term>,
    /// Whether such a group may have forgotten its part of a take that is still under way.
    must_take_again: bool,
}

struct Audit {
    group: GroupId,
    /// When the next round begins, or `Time::MAX` while one is under way.
    due: Time,
    has_seen_a_hold: bool,
    /// Whether all takes that were forgotten when it began are listed, which needs two rounds if there are any.
    has_reported: bool,
    /// Whether this round has found more holds than can be listed.
    is_cut_short: bool,
    /// The holds without an owner: of this round so far, of the last round, and of both of the last two.
    found: Holds,
    found_before: Holds,
    listed: Holds,
}

impl ForgottenTakes {
    /// The takes from this number on, as an operator is shown them.
    pub fn summaries(&self, env: &Env, group: u8, from: u64, limit: usize) -> impl Iterator<Item = WorkflowSummary> {
        let mut takes = BTreeMap::<_, Vec<_>>::new();
        for (&take, hold) in
            self.audits.values().flat_map(|audit| audit.listed.range((from, FIRST_SENDER)..).take(limit))
        {
            let state = env.table(hold.table).map_or("", |table| table.name);
            let units = hold.amounts.iter().map(|(key, amount)| (state.to_string(), abridged(key), *amount));
            takes.entry(take).or_default().extend(units);
        }
        takes.into_iter().take(limit).map(move |((number, sender), mut units)| {
            let partition = partition_of(env, sender);
            let holds = units.len();
            units.truncate(MOST_UNITS_LISTED);
            WorkflowSummary { holds, units, ..WorkflowSummary::for_an_operator(number, partition, group) }
        })
    }

    pub fn may_be_incomplete(&self) -> bool {
        self.audits.values().any(|audit| !audit.has_reported)
    }

    /// Whether a take of format 18 or 19 may be among them. Its name has no partition, so no heir of a split could list it.
    fn may_have_an_old_name(&self) -> bool {
        let mut found = self.audits.values().flat_map(|audit| audit.found_before.keys().chain(audit.listed.keys()));
        self.may_be_incomplete() || found.any(|(_, sender)| matches!(sender, Sender::Group(_)))
    }

    /// The groups that are being audited, in order.
    pub fn audited(&self) -> Vec<GroupId> {
        let mut groups = Vec::from_iter(self.audits.values().map(|audit| audit.group));
        groups.sort();
        groups
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.audits.values().flat_map(|audit| audit.listed.keys().map(|&(number, _)| number))
    }

    /// Each group's part of the takes that have this number.
    pub fn listed_under(
        &self,
        cx: &Context,
        number: OperationNumber,
    ) -> impl Iterator<Item = (&(u64, Sender), &HeldUnits)> {
        let from_it_on = self.audits.values().map(move |audit| audit.listed.range((number.0, FIRST_SENDER)..));
        from_it_on
            .flat_map(move |holds| holds.take_while(move |it| it.0.0 == number.0))
            .filter(|it| cx.is_meant(partition_of(cx.env, it.0.1)))
    }

    /// Forgets a take that an operator has settled.
    pub fn forget(&mut self, take: OperationId) {
        for Audit { found, found_before, listed, .. } in self.audits.values_mut() {
            [found, found_before, listed].into_iter().for_each(|holds| _ = holds.remove(&(take.number.0, take.sender)));
        }
    }
}

impl WorkflowSummary {
    /// Something that is no workflow, but is listed and cancelled like one.
    pub(in crate::leader::scheduler) fn for_an_operator(
        number: u64,
        partition: Partition,
        group: u8,
    ) -> WorkflowSummary {
        WorkflowSummary {
            workflow: number,
            partition,
            group,
            version: 0,
            key: String::new(),
            identity: String::new(),
            waits_for: WaitsFor::Operator,
            holds: 1,
            units: Vec::new(),
            open_takes: Vec::new(),
            suspended: false,
            calls: Vec::new(),
            effects: Vec::new(),
            takes: Vec::new(),
            pending_take: None,
            next_increment: None,
            reading: None,
            increments: Vec::new(),
            is_changing_a_counter: false,
            may_have_an_unlogged_stop: false,
            may_be_storing_old_tags: false,
            seals: Vec::new(),
            effects_digest: None,
            may_be_cancelled: true,
            may_be_abandoned: false,
            stuck_call: None,
            decision_waits_for: None,
            bar: None,
        }
    }
}

impl Scheduler {
    pub fn may_have_forgotten_an_old_take(&self) -> bool {
        self.forgotten_takes.may_have_an_old_name()
    }

    /// Audits every group that has counters.
    pub(in crate::leader::scheduler) fn audit_all_counters(&mut self, env: &Env) {
        let layout = &env.config.layout;
        let shards = Vec::from_iter(layout.shards().filter(|&shard| has_counters(env, shard)));
        shards.into_iter().flat_map(|shard| layout.groups(shard)).for_each(|(group, _)| self.audit(group));
    }

    /// Audits a group that says that it was forced to recover in this term, unless that is not news.
    pub fn handle_recovered(&mut self, group: GroupId, term: Term) {
        if self.forgotten_takes.recoveries.insert(group, term) != Some(term) {
            self.audit(group);
            self.forgotten_takes.must_take_again = true;
        }
    }

    /// Begins an audit of the takes so far, whose numbers are all below its own. It replaces any other of that group.
    pub(in crate::leader::scheduler) fn audit(&mut self, group: GroupId) {
        let earlier = self.forgotten_takes.audits.extract_if(.., |_, audit| audit.group == group).last();
        let (found_before, listed) = earlier.map(|(_, it)| (it.found_before, it.listed)).unwrap_or_default();
        let audit = Audit {
            group,
            due: Time::MIN,
            has_seen_a_hold: false,
            has_reported: false,
            is_cut_short: false,
            found: Holds::new(),
            found_before,
            listed,
        };
        self.forgotten_takes.audits.insert(OperationNumber(self.shared.numbers.next()), audit);
    }

    /// This needs no timer, since Raft's ticks are frequent enough.
    pub(in crate::leader::scheduler) fn begin_due_rounds(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.forgotten_takes.must_take_again) {
            let taking = self.running.values().filter(|it| it.is_taking()).map(|it| it.id);
            BTreeSet::from_iter(taking).into_iter().for_each(|id| self.with(cx, id, Workflow::ask_again));
        }
        let (now, layout) = (cx.env.now, &cx.env.config.layout);
        let of_retired = self.forgotten_takes.audits.extract_if(.., |_, audit| layout.is_retired(audit.group.shard));
        for retired in Vec::from_iter(of_retired.map(|(_, audit)| audit.group)) {
            layout.groups_over(retired.shard.tier, layout.partitions_of(retired)).for_each(|heir| self.audit(heir));
        }
        for (&number, audit) in self.forgotten_takes.audits.iter_mut().filter(|it| it.1.due <= now) {
            (audit.due, audit.has_seen_a_hold, audit.is_cut_short) = (Time::MAX, false, false);
            ask(cx, &self.shared, number, audit.group, 0);
        }
    }

    /// Handles a page of the audit with this number.
    pub(in crate::leader::scheduler) fn audit_answered(
        &mut self,
        cx: &mut Context,
        number: OperationNumber,
        outcome: Outcome,
    ) {
        let Outcome::Holds { mut holds, next } = outcome else { return };
        holds.retain(|(_, hold)| !cx.env.lacks_table(hold.table));
        let has_seen_a_hold = !holds.is_empty();
        self.keep_orphans(cx, &mut holds);
        let Some(audit) = self.forgotten_takes.audits.get_mut(&number) else { return };
        audit.has_seen_a_hold |= has_seen_a_hold;
        let room = MAX_REPORTED.saturating_sub(audit.found.len());
        audit.is_cut_short |= holds.len() > room;
        audit.found.extend(holds.into_iter().take(room).map(|(sender, hold)| ((hold.take, sender), hold)));
        match next {
            Some(from) => ask(cx, &self.shared, number, audit.group, from),
            None if audit.has_seen_a_hold => audit.end_round(cx.env.now),
            None => _ = self.forgotten_takes.audits.remove(&number),
        }
    }

    /// Keeps the holds that no workflow will settle.
    fn keep_orphans(&self, cx: &Context, holds: &mut Vec<(Sender, HeldUnits)>) {
        let in_memory = LazyCell::new(|| BTreeSet::from_iter(self.running.keys().chain(&self.unreadable).copied()));
        holds.retain(|(sender, hold)| {
            let (number, take) = (WorkflowNumber(hold.workflow), OperationNumber(hold.take));
            match *sender {
                _ if !sender.is_in(&cx.env.config.layout) => false,
                Sender::Partition(_, partition) => !self.has_taken(cx, WorkflowId { number, partition }, take),
                Sender::Group(_) => {
                    let namesakes = in_memory.range(WorkflowId::all_with(number)).copied();
                    !namesakes.chain(self.shared.suspended.all_with(cx, number)).any(|id| self.has_taken(cx, id, take))
                }
            }
        });
    }

    fn has_taken(&self, cx: &Context, id: WorkflowId, take: OperationNumber) -> bool {
        if let Some(workflow) = self.running.get(&id) {
            return workflow.operation_ids().contains(&take);
        }
        let is_the_take = |entry| matches!(entry, JournalEntry::Began(_, intent) if intent.numbered_op().is_some_and(|it| it.1 == take.0));
        self.unreadable.contains(&id)
            || self.shared.suspended.journal(cx, id).is_some_and(|journal| decode_all(&journal.bytes).any(is_the_take))
    }

    /// Commits or releases the take that is listed under this number, if there is exactly one.
    pub fn settle_forgotten_take(&mut self, cx: &mut Context, number: OperationNumber, commit: bool) {
        let parts = Vec::from_iter(self.forgotten_takes.listed_under(cx, number));
        let first = parts.first().filter(|first| parts.iter().all(|part| part.0 == first.0));
        let Some(&(&(_, sender), &HeldUnits { table, .. })) = first else { return };
        covered(if commit {
            "forgotten take committed by an operator"
        } else {
            "forgotten take released by an operator"
        });
        let keys = parts.iter().flat_map(|(_, hold)| &hold.amounts).map(|(key, _)| key.clone()).collect();
        let take = OperationId { sender, number };
        let owner = Owner::ForgottenTake(self.shared.partitions.start, take);
        cx.caller.begin(cx.env, owner, Work::settle(cx.env, take, table, keys, commit));
    }
}

impl Audit {
    fn end_round(&mut self, now: Time) {
        let found = std::mem::take(&mut self.found);
        self.listed = std::mem::replace(&mut self.found_before, found);
        self.listed.retain(|number, _| self.found_before.contains_key(number));
        let lists_all = !self.is_cut_short && self.listed.len() == self.found_before.len();
        self.has_reported = lists_all || self.has_reported && !self.is_cut_short;
        self.due = now + if lists_all { BETWEEN_ROUNDS } else { BEFORE_A_SECOND_LOOK };
    }
}

fn ask(cx: &mut Context, own: &SchedulerState, below: OperationNumber, group: GroupId, from: u64) {
    let (tier, partitions) = (own.group.shard.tier, &own.partitions);
    // An old name has no partition, so only a group that has all of its sender's can tell that no workflow has the take.
    let first_groups = cx.env.config.layout.first_groups(tier);
    let whole = first_groups.filter(|(_, its)| partitions.start <= its.start && its.end <= partitions.end);
    let senders =
        [Sender::partitions(tier, partitions)].into_iter().chain(whole.map(|it| Sender::only(it.0))).collect();
    let work = Work::list_holds(cx.env, group, senders, below, from);
    cx.caller.begin(cx.env, Owner::Audit(own.partitions.start, below), work);
}

/// The partition with which a sender's takes are listed.
fn partition_of(env: &Env, sender: Sender) -> Partition {
    match sender {
        Sender::Partition(_, partition) => partition,
        Sender::Group(old) => env.config.layout.partitions_of(old).start,
    }
}
