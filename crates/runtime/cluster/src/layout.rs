//! Groups each tier's nodes into shards.

use becalm_node::{Layout, NodeId, PARTITIONS, Schema, TierId};

use crate::tiers::roles_in;
use crate::{Cluster, Error, GATEWAY, HUB, Tier};

impl Cluster {
    /// The number of Raft groups in each shard.
    pub fn groups(&self) -> usize {
        self.groups.unwrap_or(1)
    }

    /// The layout that nodes run with. A tier with only lattices runs no Raft, so its shards are not split into groups.
    pub fn layout_of(&self, schema: &Schema, seed: u64) -> Result<Layout, Error> {
        let roles: Vec<_> = schema.roles.iter().map(|role| (role.name, role.replicas)).collect();
        let layout = self.layout_with_added_roles(&roles, |role| schema.roles[role].coordinated)?;
        if self.map.is_some() {
            return Ok(Layout { seed, ..layout });
        }
        let groups = |tier| if schema.is_any_coordinated(layout.roles_in(tier)) { self.groups() } else { 1 };
        let split = Layout::new(layout.version, seed, layout.tiers.clone(), layout.nodes, groups);
        Ok(Layout { tier_of: layout.tier_of, tier_of_added: layout.tier_of_added, ..split })
    }

    /// [`Cluster::layout`], with a tier for each role that an edit has added too. `needs_groups` is given a role's index.
    pub fn layout_with_added_roles(
        &self,
        roles: &[(&str, usize)],
        needs_groups: impl Fn(usize) -> bool,
    ) -> Result<Layout, Error> {
        let needs =
            Vec::from_iter(roles.iter().enumerate().map(|(role, &(_, replicas))| (replicas, needs_groups(role))));
        self.layout(roles)?.with_added_roles(&needs).map_err(|role| Error::NoGroupsForRole(roles[role].0.into()))
    }

    /// `roles` are the program's, in order: each one's name and number of replicas.
    ///
    /// A shard's replicas are always on different machines. They are in different zones if any grouping allows that,
    /// and otherwise each zone is spread over the shards as thinly as it can be.
    ///
    /// This says which nodes are in each shard. To place keys, use [`Cluster::layout_of`].
    pub fn layout(&self, roles: &[(&str, usize)]) -> Result<Layout, Error> {
        let roles = self.founding_roles(roles);
        if let Some(map) = &self.map {
            let node_of = |tier: TierId| &self.nodes[map.first.tiers[usize::from(tier)][0][0] as usize];
            let fits = roles.len() == map.first.tier_of.len()
                && roles.iter().zip(&map.first.tier_of).all(|((role, _), &tier)| node_of(tier).has_role(role));
            return if fits { Ok(map.layout()) } else { Err(Error::MapOfOtherRoles) };
        }
        let tiers = Tier::all(roles, self.nodes.iter().map(|node| node.role.as_str()))?;
        let known = || roles.iter().map(|&(name, _)| name).chain([GATEWAY, HUB]);
        if let Some(node) = self.nodes.iter().find(|node| !known().any(|role| node.has_role(role))) {
            let known = known().collect::<Vec<_>>().join(", ");
            return Err(Error::UnknownRole { node: node.name.clone(), role: node.role.clone(), known });
        }
        let shards = tiers.iter().map(|tier| self.shards(tier)).collect::<Result<_, _>>()?;
        let tier_of =
            |role| tiers.iter().position(|tier| tier.has_role(role)).expect("every role has a tier") as TierId;
        let layout = Layout::new(self.version, 0, shards, self.nodes.len(), |_| self.groups());
        Ok(layout.with_roles_in(roles.iter().map(|&(role, _)| tier_of(role)).collect()))
    }

    /// The program's `roles`, less those that edits have added. Those come last and no node names them. They run on the
    /// nodes of a role that has as many replicas.
    pub fn founding_roles<'r, 'n>(&self, roles: &'r [(&'n str, usize)]) -> &'r [(&'n str, usize)] {
        let has_nodes = |role: &str| self.nodes.iter().any(|node| node.has_role(role));
        let is_added = |(role, replicas): &&(&str, usize)| {
            !has_nodes(role) && roles.iter().any(|host| host.1 == *replicas && has_nodes(host.0))
        };
        &roles[..roles.len() - roles.iter().rev().take_while(is_added).count()]
    }

    /// Lines the nodes up by zone and machine, and deals them out like cards: a run of neighbours no longer than the
    /// number of shards never meets itself.
    fn shards(&self, tier: &Tier) -> Result<Vec<Vec<NodeId>>, Error> {
        let (role, replicas) = (tier.name.as_str(), tier.replicas);
        let members = self.nodes.iter().zip(0..).filter(|(node, _)| tier.includes(&node.role));
        if let Some((node, _)) = members.clone().find(|(node, _)| !roles_in(role).all(|role| node.has_role(role))) {
            return Err(Error::TwoTiers { role: node.role.clone(), first: role.into(), second: node.role.clone() });
        }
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
