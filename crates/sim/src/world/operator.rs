//! The operator, who reads each node's status and does what the manual says.

use becalm_node::{Input, NodeId, Run, SECOND, StuckCall, Time};

use super::World;
use super::strike::Mending;
use crate::Violation;
use crate::random::Random;

/// Enough for the workflows that one version can finish to do so.
const BETWEEN_DEPLOYMENTS: Time = 8 * SECOND;

impl World<'_> {
    pub(super) fn operate(&mut self) -> Result<(), Violation> {
        for node in self.nodes() {
            let Some(status) = self.status(node) else { continue };
            for call in status.stuck_calls.into_iter().filter(|call| call.expired) {
                self.settle_by_hand(node, call)?;
            }
            for workflow in status.faulted {
                self.counts.add("operator: ended a workflow that had faulted", 1);
                self.handle(node, Input::Cancel { workflow });
            }
            if !status.parked.is_empty() && self.scenario.variant.edited.is_none() {
                return Err(Violation::new(
                    "only an edit parks a workflow",
                    format!("node {node}: {:?}", status.parked),
                ));
            }
            if !status.parked.is_empty() && self.now > self.deployed_at + BETWEEN_DEPLOYMENTS {
                self.deploy_the_other_version(node, &status.shard);
            }
        }
        Ok(())
    }

    /// Founds each shard that is new, or whose anchors are lost for good, as soon as one of its replicas asks for that.
    /// No data is missing then, so nothing may be lost.
    pub(super) fn found_shards(&mut self) {
        let is_wanted = |mending| matches!(mending, Mending::Forming | Mending::AnchorsLost);
        let shards: Vec<_> = self.mending.iter().filter(|it| is_wanted(*it.1)).map(|it| *it.0).collect();
        for &node in shards.into_iter().flat_map(|shard| self.scenario.layout.replicas(shard)) {
            let is_awake = self.machines[node as usize].paused_until <= self.now;
            if let Some(status) = self.status(node).filter(|status| status.needs_founding && is_awake) {
                let after_term = self.nodes().filter_map(|node| Some(self.status(node)?.highest_term)).max();
                self.remark(format!("the operator founds the shard of node {node}"));
                self.counts.add("operator: forced recovery", u64::from(!status.blank));
                self.handle(node, Input::Found { after_term: after_term.unwrap_or(0) });
            }
        }
    }

    pub(super) fn cancel_some(&mut self, random: &mut Random, node: NodeId) {
        let machine = &mut self.machines[node as usize];
        let (clock, is_awake) = (machine.clock.read(self.now), machine.paused_until <= self.now);
        let page = machine.node.as_mut().filter(|_| is_awake).and_then(|node| node.workflows(clock, 0, 100));
        for listed in page.into_iter().flat_map(|page| page.workflows).filter(|_| random.chance(0.5)) {
            self.handle(node, Input::Cancel { workflow: listed.workflow });
        }
    }

    /// A parked workflow goes on when the code that began it is back.
    fn deploy_the_other_version(&mut self, leader: NodeId, replicas: &[NodeId]) {
        let edited = !self.machines[leader as usize].release.edited;
        self.remark(format!("node {leader} has parked workflows, so its shard gets the other version"));
        self.counts.add("operator: brought back the code of a parked workflow", 1);
        (self.deployed_at, self.fair_from) = (self.now, self.now);
        for &node in replicas {
            self.machines[node as usize].release.edited = edited;
            self.restart(self.machines[node as usize].process);
        }
    }

    /// Asks the service what became of a call that is no longer retried.
    fn settle_by_hand(&mut self, node: NodeId, stuck: StuckCall) -> Result<(), Violation> {
        let Some((shard, _)) = self.scenario.layout.place_of(node) else { return Ok(()) };
        let run = Run::Workflow { shard, number: stuck.workflow };
        let Some(last) = self.flows.calls.iter().rfind(|begun| begun.run == run) else { return Ok(()) };
        self.check_expiry(last)?;
        if let Some((status, body)) = self.serve(stuck.idempotency_key.clone(), last.call.clone()) {
            self.counts.add("service: expired calls settled by hand", 1);
            let StuckCall { workflow, idempotency_key, .. } = stuck;
            self.handle(node, Input::Settle { workflow, idempotency_key, status, body });
        }
        Ok(())
    }
}
