//! Machines that boot, and so lose their proof that their disks did not go back; and the operator who vouches for those.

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
        for node in self.nodes() {
            let machine = &self.machines[node as usize];
            let may_be_told = machine.has_rebooted && machine.paused_until <= self.now;
            let Some((shard, _)) = self.layout.shard_and_index(node).filter(|_| may_be_told) else { continue };
            let is_lost = |peer: &NodeId| {
                *peer != node && (self.isolated.contains(peer) || self.status(*peer).is_some_and(|it| it.data_missing))
            };
            let lacks_a_peer = self.recovery.contains_key(&shard) || self.layout.replicas(shard).iter().any(is_lost);
            if lacks_a_peer && self.status(node).is_some_and(|status| status.disk_unconfirmed) {
                self.remark(format!("the operator vouches for node {node}"));
                self.counts.add("operator: vouched for a disk", 1);
                self.handle(node, Input::TrustDisk);
            }
        }
    }
}
