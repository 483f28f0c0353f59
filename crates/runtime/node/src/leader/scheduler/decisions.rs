//! Operators' decisions, each of which waits until every replica has logged that its workflow is halted.
//!
//! They are lost with their leader. Their workflows stay halted and are listed, so the operator decides again.

use std::collections::{BTreeSet, VecDeque};

use super::Scheduler;
use crate::consensus::Group;
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::leader::workflow::Decision;
use crate::sim_hooks::covered;
use crate::{NodeId, WorkflowId, WorkflowSummary};

#[derive(Default)]
pub struct Decisions {
    /// The decisions, oldest first.
    waiting: VecDeque<(WorkflowId, Decision)>,
    /// For those of them whose halts are committed, the index of the log that every replica must reach.
    indexes: VecDeque<u64>,
    /// The replicas that the oldest is waiting for.
    awaited: Vec<NodeId>,
}

impl Decisions {
    /// Notes in a listing whom the decisions wait for.
    pub fn describe(&self, summaries: &mut [WorkflowSummary]) {
        let decided = BTreeSet::from_iter(self.waiting.iter().map(|(id, _)| id.0));
        for summary in summaries.iter_mut().filter(|it| decided.contains(&it.workflow)) {
            summary.decision_waits_for = Some(self.awaited.clone());
        }
    }
}

impl Scheduler {
    pub fn decide(&mut self, cx: &mut Context, id: WorkflowId, decision: Decision) {
        if let Decision::Cancel = decision {
            self.end_doubt(cx, id);
        }
        let mut is_halted = false;
        self.with_any(cx, id, |workflow, cx, shared| is_halted = workflow.halt_for(cx, shared, &decision));
        if is_halted {
            self.decisions.waiting.push_back((id, decision));
            cx.proposer.then(Then::Halted);
        }
    }

    /// Notes that the next halt is among the entries up to this index, which are committed.
    pub fn halt_committed(&mut self, index: u64) {
        self.decisions.indexes.push_back(index);
    }

    pub fn carry_out_decisions(&mut self, cx: &mut Context, group: &Group) {
        while let Some(&index) = self.decisions.indexes.front() {
            self.decisions.awaited = group.replicas_without(cx.env, index);
            if !self.decisions.awaited.is_empty() {
                return;
            }
            covered("operator's decision carried out");
            self.decisions.indexes.pop_front();
            let (id, decision) = self.decisions.waiting.pop_front().expect("each halt has its decision");
            self.with_any(cx, id, |workflow, cx, shared| workflow.carry_out(cx, shared, decision));
        }
    }
}
