//! Replicas that start without their data, their anchors or both. The real thing does not start then, so these are
//! started as if a unit file had made blanks of whatever was missing, which is the worst that can be done to them.

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND};

use super::disk::Backup;
use super::inject::Recovery;
use super::{Event, World};
use crate::random::Random;
use crate::scenario::Volume;

impl World<'_> {
    pub(super) fn unmount(
        &mut self,
        random: &mut Random,
        index: usize,
        nodes: &[NodeId],
        volume: Volume,
        until: Micros,
    ) -> &'static str {
        let Some(spared) = self.stop_replicas(random, nodes, Recovery::Unmounted, until) else { return UNAFFORDABLE };
        for &node in nodes {
            let disk = &mut self.machines[node as usize].disk;
            self.unmounted.insert(node, (disk.backup(), disk.anchor));
            if volume != Volume::Anchor {
                disk.restore(Backup::default());
            }
            if volume != Volume::Data {
                disk.anchor = None;
            }
        }
        self.schedule(until, Event::Lift(index, nodes[0]));
        self.counts.add(format!("fault: a volume with {volume:?} is not mounted"), 1);
        match spared {
            0 => "fault: all of a shard's volumes not mounted",
            _ if nodes.len() == 1 => "fault: one volume not mounted",
            _ => "fault: some of a shard's volumes not mounted",
        }
    }

    /// Whatever the nodes wrote in place of what is on the volumes is hidden by them.
    pub(super) fn mount(&mut self, random: &mut Random, nodes: &[NodeId], volume: Volume) {
        for &node in nodes {
            self.remark(format!("the volume of node {node} is mounted"));
            let back = self.fault_phase_ends.min(self.now + random.span(MILLISECOND, SECOND));
            self.crash_until(random, node, back);
            let (data, anchor) = self.unmounted.remove(&node).expect("it was unmounted");
            let machine = &mut self.machines[node as usize];
            let disk = &mut machine.disk;
            if volume != Volume::Anchor {
                disk.restore(data);
            }
            if volume != Volume::Data {
                disk.anchor = anchor;
            }
            // The data is as the node left it, so the operator can vouch for it, as after a boot.
            machine.has_rebooted |= volume == Volume::Anchor && disk.anchor != disk.memory_anchor;
        }
    }

    pub(super) fn lose_anchors(&mut self, random: &mut Random, nodes: &[NodeId], until: Micros) -> &'static str {
        if self.stop_replicas(random, nodes, Recovery::AnchorsLost, until).is_none() {
            return UNAFFORDABLE;
        }
        nodes.iter().for_each(|&node| self.machines[node as usize].disk.anchor = None);
        "fault: anchors lost permanently"
    }

    /// Stops the nodes for a part of the time until then, if their shard has no other trouble with its disks. Gives the
    /// number of its replicas that are spared.
    fn stop_replicas(&mut self, random: &mut Random, nodes: &[NodeId], why: Recovery, until: Micros) -> Option<usize> {
        let (shard, _) = self.layout.shard_and_index(nodes[0]).expect("a replica has a shard");
        if self.recovery.contains_key(&shard) || self.family_of(shard).is_some() {
            return None;
        }
        self.recovery.insert(shard, why);
        for &node in nodes {
            let back = random.between(self.now, self.now.midpoint(until));
            self.crash_until(random, node, back);
        }
        Some(self.layout.replicas(shard).len() - nodes.len())
    }
}

const UNAFFORDABLE: &str = "fault: none, since the shard cannot afford it";
