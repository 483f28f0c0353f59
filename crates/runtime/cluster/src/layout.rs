//! Groups each role's nodes into shards.

use becalm_node::{Layout, NodeId, PARTITIONS, Schema};

use crate::{Cluster, Error, GATEWAY, HUB};

impl Cluster {
    /// The number of Raft groups in each shard.
    pub fn groups(&self) -> usize {
        self.groups.unwrap_or(1)
    }

    /// The layout that nodes run with. A role with only lattices runs no Raft, so its shards are not split into groups.
    pub fn layout_of(&self, schema: &Schema, seed: u64) -> Result<Layout, Error> {
        let roles: Vec<_> = schema.roles.iter().map(|role| (role.name, role.replicas)).collect();
        let Layout { version, roles, nodes, .. } = self.layout(&roles)?;
        let groups = |role| if schema.roles[role as usize].coordinated { self.groups() } else { 1 };
        Ok(Layout::new(version, seed, roles, nodes, groups))
    }

    /// `roles` are the program's, in order: each one's name and number of replicas.
    ///
    /// A shard's replicas are always on different machines. They are in different zones if any grouping allows that,
    /// and otherwise each zone is spread over the shards as thinly as it can be.
    ///
    /// This says which nodes are in each shard. To place keys, use [`Cluster::layout_of`].
    pub fn layout(&self, roles: &[(&str, usize)]) -> Result<Layout, Error> {
        let known = || roles.iter().map(|&(name, _)| name).chain([GATEWAY, HUB]);
        if let Some(node) = self.nodes.iter().find(|node| !known().any(|role| node.has_role(role))) {
            let known = known().collect::<Vec<_>>().join(", ");
            return Err(Error::UnknownRole { node: node.name.clone(), role: node.role.clone(), known });
        }
        let roles = roles.iter().map(|&(role, replicas)| self.shards(role, replicas)).collect::<Result<_, _>>()?;
        Ok(Layout::new(self.version, 0, roles, self.nodes.len(), |_| self.groups()))
    }

    /// Lines the nodes up by zone and machine, and deals them out like cards: a run of neighbours no longer than the
    /// number of shards never meets itself.
    fn shards(&self, role: &str, replicas: usize) -> Result<Vec<Vec<NodeId>>, Error> {
        let members = self.nodes.iter().zip(0..).filter(|(node, _)| node.has_role(role));
        let mut line: Vec<_> = members.map(|(node, id)| (&self.machine_of(node).zone, &node.machine, id)).collect();
        line.sort();
        if line.is_empty() || !line.len().is_multiple_of(replicas) {
            return Err(Error::NodeCount { role: role.into(), replicas, nodes: line.len() });
        }
        let shards = line.len() / replicas;
        if shards * self.groups() > PARTITIONS {
            return Err(Error::TooManyGroups { role: role.into(), shards, groups: self.groups() });
        }
        if let Some(run) = line.chunk_by(|a, b| a.1 == b.1).find(|run| run.len() > shards) {
            return Err(Error::SharedMachine { machine: run[0].1.clone(), role: role.into(), shards });
        }
        let deal = |shard: usize| {
            let mut hand: Vec<NodeId> = line.iter().skip(shard).step_by(shards).map(|&(.., id)| id).collect();
            // So that whatever falls to a shard's first replica does not all fall to one zone.
            hand.rotate_left(shard % replicas);
            hand
        };
        Ok((0..shards).map(deal).collect())
    }
}
