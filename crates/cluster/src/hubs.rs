//! Gives each node the hubs through which it talks to the rest of a large cluster.

use std::collections::BTreeMap;

use becalm_node::NodeId;

use crate::Cluster;

/// With fewer nodes than this, each has few enough peers to fill its packets.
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
        let mut by_zone: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
        all.iter().for_each(|&hub| by_zone.entry(zone(hub)).or_default().push(hub));
        let mut by_pool: BTreeMap<&[NodeId], Vec<NodeId>> = BTreeMap::new();
        for leaf in leaves {
            by_pool.entry(by_zone.get(zone(leaf)).unwrap_or(&all)).or_default().push(leaf);
        }

        let mut homes = vec![None; self.nodes.len()];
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
