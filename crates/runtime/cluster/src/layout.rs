//! Groups each role's nodes into shards.

use becalm_node::{Layout, NodeId};

use crate::{Cluster, Error, GATEWAY, HUB};

impl Cluster {
    /// `roles` are the program's, in order: each one's name and number of replicas.
    ///
    /// A shard's replicas are always on different machines. They are in different zones if any grouping allows that,
    /// and otherwise each zone is spread over the shards as thinly as it can be.
    ///
    /// The seed is left at 0. To place keys, give it [`Secrets::hash_seed`](crate::Secrets::hash_seed).
    pub fn layout(&self, roles: &[(&str, usize)]) -> Result<Layout, Error> {
        let known = || roles.iter().map(|&(name, _)| name).chain([GATEWAY, HUB]);
        if let Some(node) = self.nodes.iter().find(|node| !known().any(|role| node.has_role(role))) {
            let known = known().collect::<Vec<_>>().join(", ");
            return Err(Error::UnknownRole { node: node.name.clone(), role: node.role.clone(), known });
        }
        let roles = roles.iter().map(|&(role, replicas)| self.shards(role, replicas)).collect::<Result<_, _>>()?;
        Ok(Layout::new(self.version, 0, roles, self.nodes.len(), |_| 1))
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
