//! Machines that boot, and so lose their proof that their disks did not go back; and the operator who vouches for those.

use becalm_node::RecutState::{Retired, Retiring, Unfit};
use becalm_node::{Input, NodeId};

use super::{Purpose, World};
use crate::random::Random;

impl World<'_> {
    /// Makes half of the crashes for which it is called those of a whole machine.
    pub(super) fn maybe_reboot(&mut self, node: NodeId) {
        if Random::of(&[self.scenario.seed, self.now, Purpose::Start as u64]).chance(0.5) {
            self.counts.add("world: machines rebooted", 1);
            let machine = &mut self.machines[node as usize];
            (machine.disk.memory_anchor, machine.has_rebooted) = (None, true);
        }
    }

    /// Vouches for a replica only if it has rebooted, and a peer is off for good or lacks its data. Any other must go on by
    /// itself. No disk is reverted in a shard that has such trouble.
    pub(super) fn vouch_for_disks(&mut self) {
        for node in Vec::from_iter(self.nodes().filter(|&node| self.machines[node as usize].has_rebooted)) {
            // A replica that waits for its data, or has retired, does not say whether it is confirmed.
            let status = self
                .status(node)
                .filter(|it| !it.data_missing && !matches!(it.recut, Retiring | Retired { .. } | Unfit));
            let is_confirmed = status.is_some_and(|it| !it.disk_unconfirmed);
            let machine = &mut self.machines[node as usize];
            // A confirmation outlasts its process once it is synced.
            machine.has_rebooted &= !is_confirmed || machine.disk.synced() < machine.disk.written();
            let may_be_told = machine.has_rebooted && machine.paused_until <= self.now;
            let Some((shard, _)) = self.layout.shard_and_index(node).filter(|_| may_be_told) else { continue };
            let is_lost = |peer: &NodeId| {
                let lacks_data = self.machines[*peer as usize].node.as_ref().is_some_and(|it| !it.has_its_data());
                *peer != node && (self.isolated.contains(peer) || lacks_data)
            };
            let lacks_a_peer = self.layout.replicas(shard).iter().any(is_lost);
            if lacks_a_peer && self.status(node).is_some_and(|status| status.disk_unconfirmed) {
                self.remark(format!("the operator vouches for node {node}"));
                self.counts.add("operator: vouched for a disk", 1);
                self.handle(node, Input::TrustDisk);
            }
        }
    }
}
