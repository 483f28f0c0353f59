//! Operators' decisions, each of which waits until every replica has logged that its workflow is halted.
//!
//! They are lost with their leader. Their workflows stay halted and are listed, so the command tells the next leader.
//!
//! A workflow may leave the list although the decision did not count, as when its service has answered first. So a command
//! reports success only if a leader confirms that very decision, of which the group stores a digest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::bytes::decode_if_any;
use crate::consensus::{Group, Name};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::leader::scheduler::Scheduler;
use crate::sim_hooks::covered;
use crate::storage::Disk;
use crate::storage::key::Key;
use crate::{
    Decision, FencingToken, NodeId, OperationNumber, Partition, ResolveRefusal, WorkflowId, WorkflowNumber,
    WorkflowSummary,
};

#[derive(Default)]
pub struct Decisions {
    /// Each workflow's latest decision, unless that was refused, and how many of its halts have yet to reach every replica.
    waiting: BTreeMap<WorkflowId, (Option<Decision>, usize)>,
    /// The halts that are committed, oldest first, each with the index of the log that every replica must reach.
    halts: VecDeque<(u64, WorkflowId)>,
    /// The decisions whose halts every replica has, and whose workflows have yet to learn whether their folds happened.
    awaiting_folds: BTreeMap<WorkflowId, Decision>,
    /// The replicas that the oldest is waiting for.
    awaited: Vec<NodeId>,
    /// The workflows whose decisions are carried out but not yet committed. They are listed as they were before, since a
    /// command waits until they are not.
    pub uncommitted: BTreeMap<WorkflowId, WorkflowSummary>,
}

impl Decisions {
    pub fn has_one_for(&self, id: WorkflowId) -> bool {
        self.waiting.contains_key(&id)
    }

    /// Notes in a listing which workflows have decisions under way.
    pub fn describe(&self, summaries: &mut [WorkflowSummary]) {
        for summary in summaries {
            let id = summary.id();
            if let Some(before) = self.uncommitted.get(&id) {
                *summary = WorkflowSummary { decision_waits_for: Some(Vec::new()), ..before.clone() };
            } else if self.waiting.get(&id).is_some_and(|(decision, _)| decision.is_some()) {
                summary.decision_waits_for = Some(self.awaited.clone());
            }
        }
    }
}

impl Context<'_> {
    /// Whether the operator's command that is being handled may be about this partition.
    pub(in crate::leader::scheduler) fn is_meant(&self, partition: Partition) -> bool {
        self.env.meant_partition.is_none_or(|meant| meant == partition)
    }
}

impl Scheduler {
    /// The workflow that an operator means by this number, in memory or not. If several have it, none is meant.
    pub(in crate::leader::scheduler) fn find(&self, cx: &Context, number: WorkflowNumber) -> Option<WorkflowId> {
        let mut all = self.all_with(cx, number);
        all.pop_first().filter(|_| all.is_empty())
    }

    fn all_with(&self, cx: &Context, number: WorkflowNumber) -> BTreeSet<WorkflowId> {
        let in_memory = self.running.keys().copied().filter(|id| id.number == number);
        in_memory.chain(self.shared.suspended.all_with(cx, number)).filter(|id| cx.is_meant(id.partition)).collect()
    }

    fn lists_a_key(&self, cx: &Context, number: WorkflowNumber) -> bool {
        self.thaws
            .in_doubt
            .get(&FencingToken(number.0))
            .is_some_and(|(_, key)| cx.is_meant(cx.disk.keys.partition(key)))
    }

    /// How many workflows, keys in doubt and forgotten takes are listed under this number.
    pub fn count_listed(&self, cx: &Context, number: WorkflowNumber) -> usize {
        let is_a_key = self.lists_a_key(cx, number);
        let is_a_take = self.forgotten_takes.listed_under(cx, OperationNumber(number.0)).next().is_some();
        self.all_with(cx, number).len() + usize::from(is_a_key) + usize::from(is_a_take)
    }

    /// Every decision waits for an entry of its own, so that no replica is left with what an earlier leader made of another.
    /// Returns why it is refused, if it is.
    pub fn decide(&mut self, cx: &mut Context, number: WorkflowNumber, decision: Decision) -> Option<ResolveRefusal> {
        if let Decision::Cancel = decision {
            if self.lists_a_key(cx, number) {
                self.end_doubt(cx, FencingToken(number.0));
            }
            self.settle_forgotten_take(cx, OperationNumber(number.0), false);
        }
        let id = self.find(cx, number)?;
        let (mut refusal, mut is_halted) = (None, false);
        self.with_any(cx, id, |workflow, cx, shared| {
            refusal = workflow.refusal_of(cx, &decision);
            is_halted = workflow.halt_for(cx, shared, &decision);
        });
        if refusal.is_some() {
            // The operator no longer stands by an earlier decision.
            self.decisions.waiting.entry(id).and_modify(|earlier| earlier.0 = None);
        } else if is_halted {
            self.decisions.awaiting_folds.remove(&id);
            let halts = self.decisions.waiting.get(&id).map_or(0, |earlier| earlier.1);
            self.decisions.waiting.insert(id, (Some(decision), halts + 1));
            cx.proposer.then(Then::Halted(id));
        }
        refusal
    }

    /// Notes that a workflow's halt is among the entries up to this index, which are committed.
    pub fn halt_committed(&mut self, id: WorkflowId, index: u64) {
        self.decisions.halts.push_back((index, id));
    }

    pub fn carry_out_decisions(&mut self, cx: &mut Context, group: &Group) {
        let has_learnt =
            |id: &WorkflowId, _: &mut _| self.running.get(id).is_some_and(|it| !it.is_stranded_at_a_fold(cx.env));
        for (id, decision) in Vec::from_iter(self.decisions.awaiting_folds.extract_if(.., has_learnt)) {
            self.carry_out(cx, id, decision);
        }
        while let Some(&(index, id)) = self.decisions.halts.front() {
            self.decisions.awaited = group.replicas_without(cx.env, index);
            if !self.decisions.awaited.is_empty() || self.may_have_an_unread_response(cx.env, id) {
                return;
            }
            self.decisions.halts.pop_front();
            match self.decisions.waiting.remove(&id).expect("each halt has its decision") {
                (Some(decision), 1) => self.carry_out(cx, id, decision),
                (None, 1) => {}
                (decision, halts) => _ = self.decisions.waiting.insert(id, (decision, halts - 1)),
            }
        }
    }

    fn carry_out(&mut self, cx: &mut Context, id: WorkflowId, decision: Decision) {
        let mut awaits_a_fold = false;
        self.with_any(cx, id, |workflow, cx, _| awaits_a_fold = workflow.is_stranded_at_a_fold(cx.env));
        if awaits_a_fold {
            self.decisions.awaiting_folds.insert(id, decision);
            return;
        }
        covered("operator's decision carried out");
        let (receipt, mut before) = (self.receipt_of(cx.disk, id.number, &decision), None);
        self.with_any(cx, id, |workflow, cx, shared| {
            before = Some((id, workflow.summary(cx.env, shared, cx.env.now)));
            if workflow.carry_out(cx, shared, decision) {
                cx.proposer.put(receipt, &id.partition);
            }
        });
        self.decisions.uncommitted.extend(before);
        cx.proposer.then(Then::Decided(id));
    }

    pub fn decision_committed(&mut self, id: WorkflowId) {
        self.decisions.uncommitted.remove(&id);
    }

    pub fn confirms(&self, disk: &Disk, number: WorkflowNumber, meant: Option<Partition>, decision: &Decision) -> bool {
        let committed = decode_if_any(&disk.cache.get_uncached(&self.receipt_of(disk, number, decision)));
        committed.is_some_and(|partition: Partition| meant.is_none_or(|meant| meant == partition))
    }

    /// Another compiler may give another digest, which only leaves an old decision unconfirmed.
    fn receipt_of(&self, disk: &Disk, number: WorkflowNumber, decision: &Decision) -> Key {
        let mut hasher = DefaultHasher::new();
        (number, decision).hash(&mut hasher);
        Name::Decided(self.shared.partitions.start, hasher.finish()).key(disk, 0)
    }
}
