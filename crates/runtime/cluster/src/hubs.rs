//! Gives each node the hubs through which it talks to the rest of a large cluster.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Distance, Layout, MILLISECOND, Micros, Near, NodeId};

use crate::tiers::roles_in;
use crate::{Cluster, Node};

/// A cluster needs hubs from this many nodes. In a smaller one, each node has few enough peers to fill its packets.
///
/// Among 81 nodes at 30,000 requests a second, nine hubs cut the packets for a request from 5.4 to 2.4, and its CPU
/// from 258 µs to 185. They are off in small clusters because they add waiting: in that run a view's median went from
/// 2.4 ms to 14.5. Turn them on earlier, with `--nodes hub=N`, if most packets carry a single message and the nodes'
/// time goes on packets. See `journal/hubs.md`.
const HUBS_FROM: usize = 60;
/// The batch of hubs that have machines to themselves.
const DEFAULT_BATCH: Micros = 4 * MILLISECOND;
/// A hub beside its leaves waits this long for each other hub, so it writes 5,000 times a second however many there are.
const GAP_FOR_EACH_LINK: Micros = 200;
/// A longer wait would cost requests more than the packets do.
const LONGEST_BATCH: Micros = 8 * MILLISECOND;

/// How many hubs suit so many other nodes. A hub has a link to each of its leaves and to most other hubs, which is
/// fewest at about the square root. It is a multiple of three, for three zones.
pub fn suggested_hubs(nodes: usize) -> usize {
    if nodes < HUBS_FROM { 0 } else { (nodes * 3 / 2).isqrt().div_ceil(3) * 3 }
}

impl Cluster {
    /// The time between two writes on a busy link to or from a hub on another machine.
    pub fn hub_batch(&self) -> Micros {
        let hubs = || self.nodes.iter().filter(|node| node.is_hub() && !node.is_retired);
        match self.hub_batch_ms {
            Some(given) => Micros::from(given) * MILLISECOND,
            None if hubs().all(|hub| self.has_leaves_beside(hub)) => {
                (GAP_FOR_EACH_LINK * hubs().skip(1).count() as Micros).min(LONGEST_BATCH)
            }
            None => DEFAULT_BATCH,
        }
    }

    /// Whether a hub shares its machine with nodes that it can carry for.
    pub fn has_leaves_beside(&self, hub: &Node) -> bool {
        self.nodes.iter().any(|node| node.machine == hub.machine && !node.is_hub() && !node.is_retired)
    }

    /// Whether these two talk through the hubs, if there are hubs and the two are not of one cell.
    pub fn uses_hubs(&self, a: &Node, b: &Node) -> bool {
        let fits = |[x, y]: &[String; 2]| a.has_role(x) && b.has_role(y) || a.has_role(y) && b.has_role(x);
        self.through_hubs.is_empty() || self.through_hubs.iter().any(fits)
    }

    /// The machines of a node's *cell*: its own, and those that share a shard with that.
    fn cell_around<'a>(&'a self, layout: &'a Layout, own: &'a Node) -> BTreeSet<&'a String> {
        let machines = |shard| layout.replicas(shard).iter().map(|&id| &self.nodes[id as usize].machine);
        let here = layout.shards().filter(|&shard| machines(shard).any(|machine| *machine == own.machine));
        here.flat_map(machines).chain([&own.machine]).collect()
    }

    /// The nodes that this one talks to without hubs. As a rule they include its cell, where a hub would add two hops to
    /// every request.
    pub fn direct_peers(&self, layout: &Layout, own: NodeId) -> Vec<NodeId> {
        let own = &self.nodes[own as usize];
        let cell = if self.hubs_within_cells { [&own.machine].into() } else { self.cell_around(layout, own) };
        let is_direct = |node: &Node| cell.contains(&node.machine) || !self.uses_hubs(own, node);
        self.nodes.iter().zip(0..).filter(|(node, _)| is_direct(node)).map(|(_, id)| id).collect()
    }

    /// The hubs for which this node holds no writes back, since they carry the traffic of its own cell.
    pub fn hubs_of_the_cell(&self, layout: &Layout, own: NodeId) -> Vec<NodeId> {
        let cell = self.cell_around(layout, &self.nodes[own as usize]);
        let carries_it = |node: &Node| self.hubs_within_cells && node.is_hub() && cell.contains(&node.machine);
        self.nodes.iter().zip(0..).filter(|(node, _)| carries_it(node)).map(|(_, id)| id).collect()
    }

    /// The nodes that this one should contact if it has the choice.
    pub fn near(&self, own: NodeId) -> Near {
        let own = self.machine_of(&self.nodes[own as usize]);
        let zone = BTreeSet::from_iter(self.machines.iter().filter(|it| it.zone == own.zone).map(|it| &it.name));
        let distance = |node: &Node| match &node.machine {
            machine if *machine == own.name => Distance::SameMachine,
            machine if zone.contains(machine) => Distance::SameZone,
            _ => Distance::Far,
        };
        Near(self.nodes.iter().map(distance).collect())
    }

    /// By node: its home hub and its spare, or `None` for a hub. Empty if there are no hubs.
    ///
    /// Both are in the node's zone, if that has any. A hub on the node's own machine is its home. Otherwise neighbours in the file share a home, and gateways have homes apart
    /// from the rest where they can, because the hubs of roles that do not talk to each other then need no link.
    pub fn hubs(&self) -> Vec<Option<[NodeId; 2]>> {
        let node = |id: NodeId| &self.nodes[id as usize];
        let zone = |id: NodeId| self.machine_of(node(id)).zone.as_str();
        let (mut all, leaves): (Vec<_>, Vec<_>) = (0..self.nodes.len() as NodeId).partition(|&id| node(id).is_hub());
        all.retain(|&hub| !node(hub).is_retired);
        if all.is_empty() {
            return Vec::new();
        }
        let mut pools: BTreeMap<_, Vec<NodeId>> = BTreeMap::new();
        for &hub in &all {
            pools.entry((zone(hub), node(hub).serves.as_deref().map(str::to_lowercase))).or_default().push(hub);
        }
        let pool_of = |leaf: NodeId| {
            let dedicated =
                roles_in(&node(leaf).role).find_map(|role| pools.get(&(zone(leaf), Some(role.to_lowercase()))));
            dedicated.or(pools.get(&(zone(leaf), None))).unwrap_or(&all)
        };
        // A retired leaf may still be draining, so it needs a home. Those are dealt apart, to leave the others' shares even.
        let mut by_pool: BTreeMap<(&[NodeId], bool), Vec<NodeId>> = BTreeMap::new();
        let mut homes = vec![None; self.nodes.len()];
        for leaf in leaves {
            if self.nodes.iter().any(|other| self.uses_hubs(node(leaf), other)) {
                by_pool.entry((pool_of(leaf), node(leaf).is_retired)).or_default().push(leaf);
            } else {
                // This node will never contact its home hub, so it takes no share.
                homes[leaf as usize] = Some([all[0]; 2]);
            }
        }
        for ((pool, _), mut leaves) in by_pool {
            let spares = if pool.len() > 1 { pool } else { &all };
            leaves.retain(|&leaf| {
                let beside = pool.iter().copied().find(|&hub| node(hub).machine == node(leaf).machine);
                homes[leaf as usize] = beside.map(|home| with_spare(home, spares, leaf as usize));
                beside.is_none()
            });
            let (gateways, replicas): (Vec<NodeId>, Vec<_>) = leaves.iter().partition(|&&id| node(id).is_gateway());
            let (for_gateways, for_replicas) = if pool.len() < 2 || gateways.is_empty() || replicas.is_empty() {
                (pool, pool)
            } else {
                let share = (pool.len() * gateways.len() + leaves.len() / 2) / leaves.len();
                pool.split_at(share.clamp(1, pool.len() - 1))
            };
            for (leaves, hubs) in [(gateways, for_gateways), (replicas, for_replicas)] {
                let spares = [hubs, pool, &all].into_iter().find(|spares| spares.len() > 1).unwrap_or(hubs);
                for (index, &leaf) in leaves.iter().enumerate() {
                    homes[leaf as usize] = Some(with_spare(hubs[index * hubs.len() / leaves.len()], spares, index));
                }
            }
        }
        homes
    }
}

/// A home, and one of the other `hubs` in `turn`, so that the leaves of a dead hub do not all fall on one other.
fn with_spare(home: NodeId, hubs: &[NodeId], turn: usize) -> [NodeId; 2] {
    let others = hubs.iter().copied().filter(|&hub| hub != home);
    [home, others.cycle().nth(turn % (hubs.len() - 1).max(1)).unwrap_or(home)]
}
