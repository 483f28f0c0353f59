//! The operator, who reads each node's status and does what the manual says.

use std::iter::successors;

use becalm_node::{
    Abandonment, FoundingKind, Input, LastingEffect, NodeId, Partition, Status, StuckCall, Time, WaitsFor,
    WorkflowSummary,
};

use super::inject::Recovery;
use super::{Purpose, World};
use crate::Violation;
use crate::history::Entry;
use crate::random::Random;
use crate::release::Build;

impl World<'_> {
    pub(super) fn operate(&mut self) -> Result<(), Violation> {
        for node in self.nodes() {
            let Some(status) = self.status(node) else { continue };
            if self.ends_stranded && self.end_stranded(node) {
                continue;
            }
            for call in status.stuck_calls.iter().filter(|call| call.expired).cloned() {
                self.resolve_by_hand(node, call)?;
            }
            let mut listed = if status.errored.is_empty() { Vec::new() } else { self.list(node) };
            for &workflow in &status.errored {
                self.counts.add("operator: ended a workflow that had errored", 1);
                self.note_decision(node, workflow);
                match listed.iter().position(|it| it.workflow == workflow) {
                    Some(at) => self.end_workflow(node, listed.swap_remove(at)),
                    None => self.cancel(node, workflow, None),
                }
            }
            // No recovery here forgets anything.
            if let Some(take) = status.forgotten_takes.first() {
                return Err(Violation::new(
                    "no hold is left",
                    format!("node {node} lists the take {take} as forgotten"),
                ));
            }
            if !status.awaiting_version.is_empty() || status.lacks_version.is_some() {
                self.deploy_both_versions(node, &status)?;
            }
        }
        Ok(())
    }

    fn cancel(&mut self, leader: NodeId, number: u64, partition: Option<Partition>) {
        self.runs_at(leader, number, partition).into_iter().for_each(|run| self.doubts.note_cancel(run, false));
        self.handle_in(leader, partition, Input::Cancel { workflow: number });
    }

    /// Names the workflow's effects if it has any, and then tries a plain cancellation, which would replace that if it were
    /// allowed. Beside a change, the digest decides which takes are committed, so that no random number is drawn.
    fn end_workflow(&mut self, leader: NodeId, listed: WorkflowSummary) {
        let WorkflowSummary { workflow, partition, effects, takes, effects_digest, .. } = listed;
        if let Some(effects_digest) = effects_digest {
            let is_in_doubt = effects.contains(&LastingEffect::Forgotten);
            self.runs_at(leader, workflow, Some(partition))
                .into_iter()
                .for_each(|run| self.doubts.note_cancel(run, is_in_doubt));
            let has_changed = effects.iter().any(|effect| effect.keys().is_some());
            let commits =
                effects_digest.bytes().cycle().take(takes.len()).map(|it| has_changed && it % 2 == 1).collect();
            let abandonment = Abandonment { effects_digest, commits, marks_sealed: false };
            self.handle_in(leader, Some(partition), Input::Abandon { workflow, abandonment });
        }
        self.cancel(leader, workflow, Some(partition));
    }

    fn list(&mut self, node: NodeId) -> Vec<WorkflowSummary> {
        let machine = &mut self.machines[node as usize];
        let (clock, is_awake) = (machine.clock.read(self.now), machine.paused_until <= self.now);
        let Some(leader) = machine.node.as_mut().filter(|_| is_awake) else { return Vec::new() };
        let first = leader.workflows(Time(clock), 0, 100);
        successors(first, |page| leader.workflows(Time(clock), page.next?, 100)).flat_map(|it| it.workflows).collect()
    }

    fn note_decision(&mut self, leader: NodeId, number: u64) {
        self.runs_at(leader, number, None).into_iter().for_each(|run| self.flows.note_decision(run));
    }

    /// Founds each shard that is new, or whose anchors are lost permanently, as soon as one of its replicas asks for
    /// that. No data is missing then, so nothing may be lost.
    pub(super) fn found_shards(&mut self) {
        let is_wanted = |recovery| matches!(recovery, Recovery::Forming | Recovery::AnchorsLost);
        let shards: Vec<_> = self.recovery.iter().filter(|it| is_wanted(*it.1)).map(|it| *it.0).collect();
        for node in self.replicas_of_all(&shards) {
            let is_awake = self.machines[node as usize].paused_until <= self.now;
            if let Some(status) = self.status(node).filter(|status| status.needs_founding && is_awake) {
                let after_term = self.nodes().filter_map(|node| Some(self.status(node)?.highest_term)).max();
                let after_term = after_term.unwrap_or_default();
                self.note_command_to_found(node, after_term);
                self.remark(format!("the operator founds the shard of node {node}"));
                self.counts.add("operator: forced recovery", u64::from(!status.blank));
                let kind = if status.blank { FoundingKind::New } else { FoundingKind::Forced };
                self.handle(node, Input::Found { after_term, kind });
            }
        }
    }

    /// Resumes each shard that is held. No recovery here forgets anything, so there is nothing to reconcile.
    pub(super) fn resume_shards(&mut self) {
        for node in self.nodes() {
            let machine = &self.machines[node as usize];
            let held = machine.node.as_ref().filter(|_| machine.paused_until <= self.now).and_then(|it| it.held());
            if let Some(founding) = held {
                self.remark(format!("the operator resumes the shard of node {node}"));
                self.counts.add("operator: resumed a held shard", 1);
                self.handle(node, Input::Resume { founding });
            }
        }
    }

    /// Takes away a backup that is older than a forced recovery. Any other data that waits for this is left waiting, and
    /// so fails the run.
    pub(super) fn replace_old_histories(&mut self) {
        for node in self.nodes() {
            if self.machines[node as usize].disk.has_gone_back && self.status(node).is_some_and(|it| it.another_history)
            {
                self.remark(format!("the operator takes away the data of node {node}"));
                self.counts.add("operator: took away data of another history", 1);
                self.crash(&mut self.random(Purpose::Start, node.into()), node);
                self.machines[node as usize].disk.restore(Default::default());
                self.start(node);
            }
        }
    }

    pub(super) fn cancel_some(&mut self, random: &mut Random, node: NodeId) {
        for listed in self.list(node).into_iter().filter(|_| random.chance(0.5)) {
            self.end_workflow(node, listed);
        }
    }

    /// Ends the workflows whose version this leader lacks, or halts their calls so that it can do that after the quiet time.
    /// Returns whether any of them can be ended. The others are sent the same commands, which must be refused.
    fn end_stranded(&mut self, leader: NodeId) -> bool {
        let lacks_a_version = self.machines[leader as usize].release.build != Build::Both;
        let mut can_end_some = false;
        for listed in self.list(leader).into_iter().filter(|it| lacks_a_version && it.waits_for == WaitsFor::Program) {
            let (workflow, partition) = (listed.workflow, Some(listed.partition));
            for run in self.runs_at(leader, workflow, partition) {
                self.record(Entry::Stranded(run));
                let pending = self.flows.calls.iter_mut().rfind(|it| it.run == run && listed.stuck_call.is_some());
                pending.into_iter().for_each(|call| call.is_halted_by_hand = true);
            }
            self.note_decision(leader, workflow);
            if let Some(StuckCall { idempotency_key, .. }) = listed.stuck_call.clone() {
                self.handle_in(leader, partition, Input::HaltCall { workflow, idempotency_key });
            }
            can_end_some |= listed.may_be_cancelled || listed.may_be_abandoned || listed.stuck_call.is_some();
            self.end_workflow(leader, listed);
        }
        can_end_some
    }

    /// A leader that lacks a version goes on when its shard is given a build that has it.
    fn deploy_both_versions(&mut self, leader: NodeId, status: &Status) -> Result<(), Violation> {
        if self.scenario.variant.edits.is_empty() || self.machines[leader as usize].release.build == Build::Both {
            let detail = format!(
                "node {leader} has these awaiting their version: {:?}, and lacks {:?}",
                status.awaiting_version, status.lacks_version
            );
            return Err(Violation::new("a node runs every version that it has", detail));
        }
        self.remark(format!("node {leader} lacks a version, so its shard gets both"));
        let why = if status.awaiting_version.is_empty() {
            "that a leader was asked for"
        } else {
            "of a workflow awaiting its version"
        };
        self.counts.add(format!("operator: brought back the code {why}"), 1);
        self.fair_from = self.now;
        for &node in &status.shard {
            self.machines[node as usize].release.build = Build::Both;
            self.restart(self.machines[node as usize].process);
        }
        Ok(())
    }

    /// Asks the service what became of a call that is no longer retried.
    fn resolve_by_hand(&mut self, node: NodeId, stuck: StuckCall) -> Result<(), Violation> {
        let runs = self.runs_at(node, stuck.workflow, Some(stuck.partition));
        let Some(last) = self.flows.calls.iter().rfind(|begun| runs.contains(&begun.run)) else { return Ok(()) };
        let run = last.run;
        if stuck.may_have_been_decided && !self.doubts.is_from_before_a_recovery(run) {
            let detail = format!("{run:?} is halted at a call, though no recovery can have forgotten a decision");
            return Err(Violation::new("only a forced recovery stops every call", detail));
        }
        // After a forced recovery, a call is left to the operator however young it is, if something may have taken its place.
        let is_in_doubt = stuck.may_have_been_decided || !stuck.forgotten_calls.is_empty();
        // A call that the operator has halted stays so, although a replica that comes back may show that it is young.
        if !last.is_halted_by_hand && (!is_in_doubt || !self.doubts.is_from_before_a_recovery(run)) {
            self.check_expiry(last)?;
        }
        if let Some((status, body)) = self.serve(stuck.idempotency_key.clone(), last.call.clone()) {
            self.counts.add("service: expired calls resolved by hand", 1);
            let StuckCall { workflow, partition, idempotency_key, .. } = stuck;
            self.note_decision(node, workflow);
            self.flows.calls.iter_mut().rfind(|it| it.run == run).expect("it has begun").is_halted_by_hand = true;
            // This only halts the call until its quiet time is over. The operator comes back to it, and asks again.
            self.handle_in(node, Some(partition), Input::Resolve { workflow, idempotency_key, status, body });
        }
        Ok(())
    }
}
