//! Units that are held for a workflow which will never settle them, because a forced recovery has forgotten either the
//! workflow's take or the counter's settlement.
//!
//! They may have been sold, so only an operator settles them. After a recovery of either group, this one *audits* the
//! counters' group: it asks for its older holds there, round after round, until none is left. A hold whose workflow lacks
//! the take may only just have been settled. So it is listed once the next round has found it too.

use std::collections::BTreeMap;

use super::Scheduler;
use crate::bytes::decode_all;
use crate::caller::{Owner, Work};
use crate::consensus::journal::{Intent, JournalEntry};
use crate::env::Env;
use crate::leader::suspended::MAX_REPORTED;
use crate::leader::workflow::abridged;
use crate::leader::{Context, has_counters};
use crate::sim_hooks::covered;
use crate::wire::OperationId;
use crate::{
    GroupId, HeldUnits, Micros, OperationNumber, Outcome, SECOND, Term, Time, WaitsFor, WorkflowId, WorkflowSummary,
};

const BETWEEN_ROUNDS: Micros = 30 * SECOND;
/// The pause after a round that has found something which is not listed yet.
const BEFORE_A_SECOND_LOOK: Micros = SECOND;
/// A listing names at most this many counters of one take.
const MOST_UNITS_LISTED: usize = 16;

/// Holds, by the number of their take.
type Holds = BTreeMap<u64, HeldUnits>;

#[derive(Default)]
pub struct ForgottenTakes {
    /// The audits, each under a number that has this group in its low bits, as a workflow's id does.
    audits: BTreeMap<WorkflowId, Audit>,
    /// The last forced recovery of each group that has told this leader of one.
    recoveries: BTreeMap<GroupId, Term>,
}

struct Audit {
    group: GroupId,
    /// When the next round begins, or `Time::MAX` while one is under way.
    due: Time,
    has_seen_a_hold: bool,
    /// Whether the takes that were forgotten when it began are listed, which needs two rounds if there are any.
    has_reported: bool,
    /// The holds without an owner: of this round so far, of the last round, and of both of the last two.
    found: Holds,
    found_before: Holds,
    listed: Holds,
}

impl ForgottenTakes {
    /// The takes from this number on, as an operator is shown them.
    pub fn summaries(&self, env: &Env, from: u64, limit: usize) -> impl Iterator<Item = WorkflowSummary> {
        let mut takes = BTreeMap::<u64, Vec<_>>::new();
        for (&number, hold) in self.audits.values().flat_map(|audit| audit.listed.range(from..).take(limit)) {
            let state = env.table(hold.table).map_or("", |table| table.name);
            let units = hold.amounts.iter().map(|(key, amount)| (state.to_string(), abridged(key), *amount));
            takes.entry(number).or_default().extend(units);
        }
        takes.into_iter().take(limit).map(|(workflow, mut units)| {
            let holds = units.len();
            units.truncate(MOST_UNITS_LISTED);
            WorkflowSummary { holds, units, ..WorkflowSummary::for_an_operator(workflow) }
        })
    }

    pub fn may_be_incomplete(&self) -> bool {
        self.audits.values().any(|audit| !audit.has_reported)
    }

    /// The groups that are being audited, in order.
    pub fn audited(&self) -> Vec<GroupId> {
        let mut groups = Vec::from_iter(self.audits.values().map(|audit| audit.group));
        groups.sort();
        groups
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.audits.values().flat_map(|audit| audit.listed.keys().copied())
    }
}

impl WorkflowSummary {
    /// Something that is no workflow, but is listed and cancelled like one.
    pub(super) fn for_an_operator(number: u64) -> WorkflowSummary {
        WorkflowSummary {
            workflow: number,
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
            seals: Vec::new(),
            effects_digest: None,
            may_be_cancelled: true,
            may_be_abandoned: false,
            stuck_call: None,
            decision_waits_for: None,
        }
    }
}

impl Scheduler {
    /// Audits every group that has counters, since this one has been forced to recover.
    pub(super) fn audit_all_counters(&mut self, env: &Env) {
        let layout = &env.config.layout;
        let shards = Vec::from_iter(layout.shards().filter(|&shard| has_counters(env, shard)));
        shards.into_iter().flat_map(|shard| layout.groups(shard)).for_each(|(group, _)| self.audit(group));
    }

    /// Audits a group that says that it was forced to recover in this term, unless that is not news.
    pub fn handle_recovered(&mut self, group: GroupId, term: Term) {
        if self.forgotten_takes.recoveries.insert(group, term) != Some(term) {
            self.audit(group);
        }
    }

    /// Begins an audit of the takes so far, whose numbers are all below its own. It replaces any other of that group.
    pub(super) fn audit(&mut self, group: GroupId) {
        let earlier = self.forgotten_takes.audits.extract_if(.., |_, audit| audit.group == group).last();
        let (found_before, listed) = earlier.map(|(_, it)| (it.found_before, it.listed)).unwrap_or_default();
        let audit = Audit {
            group,
            due: Time::MIN,
            has_seen_a_hold: false,
            has_reported: false,
            found: Holds::new(),
            found_before,
            listed,
        };
        self.forgotten_takes.audits.insert(WorkflowId(self.shared.numbers.next()), audit);
    }

    /// This needs no timer, since Raft's ticks are frequent enough.
    pub(super) fn begin_due_rounds(&mut self, cx: &mut Context) {
        let now = cx.env.now;
        for (&number, audit) in self.forgotten_takes.audits.iter_mut().filter(|it| it.1.due <= now) {
            (audit.due, audit.has_seen_a_hold) = (Time::MAX, false);
            ask(cx, self.shared.group, number, audit.group, 0);
        }
    }

    /// Handles a page of the audit with this number, or the settlement of the take with this number.
    pub(super) fn audit_answered(&mut self, cx: &mut Context, number: WorkflowId, outcome: Outcome) {
        let Outcome::Holds { mut holds, next } = outcome else {
            for Audit { found, found_before, listed, .. } in self.forgotten_takes.audits.values_mut() {
                [found, found_before, listed].into_iter().for_each(|holds| _ = holds.remove(&number.0));
            }
            return;
        };
        let has_seen_a_hold = !holds.is_empty();
        holds.retain(|hold| !self.has_an_owner(cx, hold));
        let Some(audit) = self.forgotten_takes.audits.get_mut(&number) else { return };
        audit.has_seen_a_hold |= has_seen_a_hold;
        let room = MAX_REPORTED.saturating_sub(audit.found.len());
        audit.found.extend(holds.into_iter().take(room).map(|hold| (hold.take, hold)));
        match next {
            Some(from) => ask(cx, self.shared.group, number, audit.group, from),
            None if audit.has_seen_a_hold => audit.end_round(cx.env.now),
            None => _ = self.forgotten_takes.audits.remove(&number),
        }
    }

    fn has_an_owner(&self, cx: &Context, hold: &HeldUnits) -> bool {
        let id = WorkflowId(hold.workflow);
        if let Some(workflow) = self.running.get(&id) {
            return workflow.operation_ids().contains(&OperationNumber(hold.take));
        }
        let is_the_take =
            |entry| matches!(entry, JournalEntry::Began(_, Intent::Op { number, .. }) if number == hold.take);
        self.unreadable.contains(&id)
            || self.shared.suspended.journal(cx, id).is_some_and(|journal| decode_all(&journal.bytes).any(is_the_take))
    }

    pub(super) fn release_forgotten_take(&mut self, cx: &mut Context, number: WorkflowId) {
        self.settle_forgotten_take(cx, number, false);
    }

    /// Commits or releases the take that is listed under this number, if any.
    pub fn settle_forgotten_take(&mut self, cx: &mut Context, number: WorkflowId, commit: bool) {
        let parts =
            Vec::from_iter(self.forgotten_takes.audits.values().filter_map(|audit| audit.listed.get(&number.0)));
        let Some(table) = parts.first().map(|hold| hold.table) else { return };
        covered(if commit {
            "forgotten take committed by an operator"
        } else {
            "forgotten take released by an operator"
        });
        let keys = parts.iter().flat_map(|hold| &hold.amounts).map(|(key, _)| key.clone()).collect();
        let operation_id = OperationId { sender: self.shared.group, number: OperationNumber(number.0) };
        cx.caller.begin(cx.env, Owner::Audit(number), Work::settle(cx.env, operation_id, table, keys, commit));
    }
}

impl Audit {
    fn end_round(&mut self, now: Time) {
        let found = std::mem::take(&mut self.found);
        self.listed = std::mem::replace(&mut self.found_before, found);
        self.listed.retain(|number, _| self.found_before.contains_key(number));
        self.has_reported |= !self.listed.is_empty() || self.found_before.is_empty();
        self.due =
            now + if self.listed.len() < self.found_before.len() { BEFORE_A_SECOND_LOOK } else { BETWEEN_ROUNDS };
    }
}

fn ask(cx: &mut Context, sender: GroupId, audit: WorkflowId, group: GroupId, from: u64) {
    let below = OperationId { sender, number: OperationNumber(audit.0) };
    cx.caller.begin(cx.env, Owner::Audit(audit), Work::list_holds(cx.env, group, below, from));
}
