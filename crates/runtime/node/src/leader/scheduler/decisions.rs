//! Operators' decisions, each of which waits until every replica has logged that its workflow is halted.
//!
//! They are lost with their leader. Their workflows stay halted and are listed, so the operator decides again.

use std::collections::{BTreeMap, VecDeque};

use super::Scheduler;
use crate::consensus::Group;
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::leader::workflow::Decision;
use crate::sim_hooks::covered;
use crate::{NodeId, WorkflowId, WorkflowSummary};

#[derive(Default)]
pub struct Decisions {
    /// Each workflow's latest decision, and how many of its halts have yet to reach every replica.
    waiting: BTreeMap<WorkflowId, (Decision, usize)>,
    /// The halts that are committed, oldest first, each with the index of the log that every replica must reach.
    halts: VecDeque<(u64, WorkflowId)>,
    /// The replicas that the oldest is waiting for.
    awaited: Vec<NodeId>,
    /// The workflows whose decisions are carried out but not yet committed. They are listed as they were before, since a
    /// command reports success once they are not.
    pub uncommitted: BTreeMap<WorkflowId, WorkflowSummary>,
}

impl Decisions {
    /// Notes in a listing which workflows have decisions under way.
    pub fn describe(&self, summaries: &mut [WorkflowSummary]) {
        for summary in summaries {
            let id = WorkflowId(summary.workflow);
            if let Some(before) = self.uncommitted.get(&id) {
                *summary = WorkflowSummary { decision_waits_for: Some(Vec::new()), ..before.clone() };
            } else if self.waiting.contains_key(&id) {
                summary.decision_waits_for = Some(self.awaited.clone());
            }
        }
    }
}

impl Scheduler {
    /// Every decision waits for an entry of its own, so that no replica is left with what an earlier leader made of another.
    pub fn decide(&mut self, cx: &mut Context, id: WorkflowId, decision: Decision) {
        if let Decision::Cancel = decision {
            self.end_doubt(cx, id);
            self.release_forgotten_take(cx, id);
        }
        let mut is_halted = false;
        self.with_any(cx, id, |workflow, cx, shared| is_halted = workflow.halt_for(cx, shared, &decision));
        if is_halted {
            let halts = self.decisions.waiting.get(&id).map_or(0, |earlier| earlier.1);
            self.decisions.waiting.insert(id, (decision, halts + 1));
            cx.proposer.then(Then::Halted(id));
        }
    }

    /// Notes that a workflow's halt is among the entries up to this index, which are committed.
    pub fn halt_committed(&mut self, id: WorkflowId, index: u64) {
        self.decisions.halts.push_back((index, id));
    }

    pub fn carry_out_decisions(&mut self, cx: &mut Context, group: &Group) {
        while let Some(&(index, id)) = self.decisions.halts.front() {
            self.decisions.awaited = group.replicas_without(cx.env, index);
            if !self.decisions.awaited.is_empty() {
                return;
            }
            self.decisions.halts.pop_front();
            match self.decisions.waiting.remove(&id).expect("each halt has its decision") {
                (decision, 1) => self.carry_out(cx, id, decision),
                (decision, halts) => _ = self.decisions.waiting.insert(id, (decision, halts - 1)),
            }
        }
    }

    fn carry_out(&mut self, cx: &mut Context, id: WorkflowId, decision: Decision) {
        covered("operator's decision carried out");
        let mut before = None;
        self.with_any(cx, id, |workflow, cx, shared| {
            before = Some((id, workflow.summary(cx.env, cx.env.now)));
            workflow.carry_out(cx, shared, decision);
        });
        self.decisions.uncommitted.extend(before);
        cx.proposer.then(Then::Decided(id));
    }

    pub fn decision_committed(&mut self, id: WorkflowId) {
        self.decisions.uncommitted.remove(&id);
    }
}
