//! Gives each node the hubs through which it talks to the rest of a large cluster.

use std::collections::BTreeMap;

use becalm_node::NodeId;

use crate::tiers::roles_in;
use crate::{Cluster, Node};

/// A cluster needs hubs from this many nodes. In a smaller one, each node has few enough peers to fill its packets.
///
/// Among 81 nodes at 30,000 requests a second, nine hubs cut the packets for a request from 5.4 to 2.4, and its CPU
/// from 258 µs to 185. They are off in small clusters because they add waiting: in that run a view's median went from
/// 2.4 ms to 14.5. Turn them on earlier, with `--nodes hub=N`, if most packets carry a single message and the nodes'
/// time goes on packets. See `journal/hubs.md`.
const HUBS_FROM: usize = 60;
const DEFAULT_BATCH_MS: u8 = 4;

/// How many hubs suit so many other nodes. A hub has a link to each of its leaves and to most other hubs, which is
/// fewest at about the square root. It is a multiple of three, for three zones.
pub fn suggested_hubs(nodes: usize) -> usize {
    if nodes < HUBS_FROM { 0 } else { (nodes * 3 / 2).isqrt().div_ceil(3) * 3 }
}

impl Cluster {
    pub fn hub_batch_ms(&self) -> u8 {
        self.hub_batch_ms.unwrap_or(DEFAULT_BATCH_MS)
    }

    /// Whether these two talk through the hubs, if there are hubs and the two are not of one shard.
    pub fn uses_hubs(&self, a: &Node, b: &Node) -> bool {
        let fits = |[x, y]: &[String; 2]| a.has_role(x) && b.has_role(y) || a.has_role(y) && b.has_role(x);
        self.through_hubs.is_empty() || self.through_hubs.iter().any(fits)
    }

    /// The nodes that this one should contact if it has the choice. Within its zone, their hubs need fewer links.
    pub fn near(&self, own: NodeId) -> Vec<NodeId> {
        if !self.nodes.iter().any(Node::is_hub) {
            return Vec::new();
        }
        let zone = &self.machine_of(&self.nodes[own as usize]).zone;
        self.nodes.iter().zip(0..).filter(|(node, _)| self.machine_of(node).zone == *zone).map(|(_, id)| id).collect()
    }

    /// By node: its home hub and its spare, or `None` for a hub. Empty if there are no hubs.
    ///
    /// Both are in the node's zone, if that has any. Neighbours in the file share a home, and gateways have homes apart
    /// from the rest where they can, because the hubs of roles that do not talk to each other then need no link.
    pub fn hubs(&self) -> Vec<Option<[NodeId; 2]>> {
        let node = |id: NodeId| &self.nodes[id as usize];
        let zone = |id: NodeId| self.machine_of(node(id)).zone.as_str();
        let (all, leaves): (Vec<_>, Vec<_>) = (0..self.nodes.len() as NodeId).partition(|&id| node(id).is_hub());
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
        let mut by_pool: BTreeMap<&[NodeId], Vec<NodeId>> = BTreeMap::new();
        let mut homes = vec![None; self.nodes.len()];
        for leaf in leaves {
            if self.nodes.iter().any(|other| self.uses_hubs(node(leaf), other)) {
                by_pool.entry(pool_of(leaf)).or_default().push(leaf);
            } else {
                // This node will never contact its home hub, so it takes no share.
                homes[leaf as usize] = Some([all[0]; 2]);
            }
        }
        for (pool, leaves) in by_pool {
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
                    let home = hubs[index * hubs.len() / leaves.len()];
                    // The leaves of a dead hub are shared out, and do not all fall on one other.
                    let others = spares.iter().copied().filter(|&hub| hub != home);
                    let spare = others.cycle().nth(index % (spares.len() - 1).max(1)).unwrap_or(home);
                    homes[leaf as usize] = Some([home, spare]);
                }
            }
        }
        homes
    }
}
