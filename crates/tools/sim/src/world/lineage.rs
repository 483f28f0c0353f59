//! Finds what stands now in the place of a node, a shard or a workflow's group, which recuts may have replaced.
//!
//! A scenario names the nodes of its first layout. Each of its shards is followed by one partition, which the seed draws.

use std::collections::BTreeSet;

use becalm_node::{GroupId, NodeId, Partition, Run, Shard};

use super::flows::group_of;
use super::{Purpose, World};
use crate::random::Random;
use crate::scenario::Victim;

impl World<'_> {
    fn followed_partition(&self, first: Shard) -> Partition {
        let (span, id) = (self.scenario.layout.span(first), [first.tier.into(), first.index.into()]);
        span.start
            + Random::of(&[self.scenario.seed, Purpose::Recut as u64, id[0], id[1]]).below(span.len()) as Partition
    }

    pub(super) fn present_shard(&self, first: Shard) -> Shard {
        self.layout.group_at(first.tier, self.followed_partition(first)).shard
    }

    /// A source stands in its own place until its machine has switched.
    pub(super) fn present_node(&self, first: NodeId) -> NodeId {
        let place = self.scenario.layout.shard_and_index(first).filter(|_| !self.machines[first as usize].exists);
        let Some((shard, index)) = place else { return first };
        let partition = self.followed_partition(shard);
        let owners =
            self.layout.all_shards().filter(|&it| it.tier == shard.tier && self.layout.span(it).contains(&partition));
        let mut replicas = owners.scan((shard, index), |(source, index), owner| {
            if let Some(recut) = self.layout.recut_that_made(owner) {
                (*source, *index) = (owner, (0..).find(|&own| recut.index_in(*source, own) == *index)?);
            }
            Some(self.layout.replicas(owner)[*index])
        });
        replicas.find(|&node| self.machines[node as usize].exists).expect("some machine has the partition")
    }

    pub(super) fn present_nodes(&self, first: &[NodeId]) -> Vec<NodeId> {
        first.iter().map(|&node| self.present_node(node)).collect()
    }

    /// The nodes that are on the machines which these had.
    pub(super) fn descendants(&self, first: &[NodeId]) -> Vec<NodeId> {
        self.nodes().filter(|&node| first.contains(&self.machines[node as usize].ancestor)).collect()
    }

    /// Whom `node` is cut off from, if it stands for a `victim` that is cut off from the `first` nodes. Its peers stand for
    /// the victim's own, whichever shards have been merged, since a scenario may rely on their being in reach.
    pub(super) fn cut_off_from(&self, victim: Victim, node: NodeId, first: &[NodeId]) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::from_iter(self.descendants(first));
        let shard = match victim {
            Victim::Leader(shard) => Some(shard),
            Victim::Node(victim) => self.scenario.layout.shard_and_index(victim).map(|(shard, _)| shard),
        };
        for &peer in
            shard.filter(|_| node as usize >= self.scenario.machines).map_or(&[][..], |it| self.layout.replicas(it))
        {
            nodes.remove(&self.present_node(peer));
            nodes.extend(first.contains(&peer).then(|| self.present_node(peer)));
        }
        nodes
    }

    /// A shard, and the retired ones whose workflows it may have.
    pub(super) fn ancestry(&self, shard: Shard) -> Vec<Shard> {
        let (layout, span) = (&self.layout, self.layout.span(shard));
        let overlaps = |other: Shard| layout.span(other).start < span.end && span.start < layout.span(other).end;
        layout.all_shards().filter(|&it| it.tier == shard.tier && it <= shard && overlaps(it)).collect()
    }

    /// The group that runs a workflow now.
    pub(super) fn present_group(&self, run: Run) -> Option<GroupId> {
        let first = group_of(run)?;
        let key = self.flows.key_of(run).filter(|_| self.layout.is_retired(first.shard));
        Some(key.map_or(first, |key| self.layout.group_in(first.shard.tier, key)))
    }

    /// The workflows to which a leader gives this number. A merge may have left it several, each with its own partition.
    pub(super) fn runs_at(&self, leader: NodeId, number: u64, partition: Option<Partition>) -> Vec<Run> {
        let Some((shard, _)) = self.layout.shard_and_index(leader) else { return Vec::new() };
        let runs = self.ancestry(shard).into_iter().map(|shard| Run::Workflow { shard, number });
        let is_named =
            |&run: &Run| partition.zip(self.flows.key_of(run)).is_none_or(|(it, key)| it == self.layout.partition(key));
        runs.filter(is_named).filter(|&run| self.present_group(run).is_some_and(|group| group.shard == shard)).collect()
    }

    pub(super) fn follow_workflows_to_heirs(&mut self) {
        for run in self.flows.workflows() {
            let shard = self.present_group(run).expect("it is a workflow").shard;
            self.doubts.note_move(run, shard);
            let calls = self.flows.calls.iter_mut().filter(|call| call.run == run);
            for keeper in calls.flat_map(|call| &mut call.timekeepers).flatten() {
                let (_, index) = self.layout.shard_and_index(keeper.node).expect("a timekeeper is a replica");
                keeper.node = self.layout.replicas(shard)[index];
            }
        }
    }
}
