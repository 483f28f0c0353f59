//! Cells: which gateways and fronts best serve the keys of each shard.
//!
//! A cell follows from where the nodes are, and is stored nowhere, so it stays right as shards move, split and merge. Any
//! gateway serves any request, so a cell is only advice. `journal/routing.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use becalm_node::{Layout, NodeId, Partition, Shard};

use crate::{Cluster, Node};

/// The fewest gateways to which a shard is narrowed when they are not on its machines, so that it can lose one.
const FEWEST_REMOTE: usize = 3;

#[derive(Clone, Debug, PartialEq)]
pub struct Cell {
    pub shard: Shard,
    pub partitions: Range<Partition>,
    /// Gateways and fronts, in the order of their ids.
    pub gateways: Vec<NodeId>,
}

impl Cluster {
    /// The cell of every shard, by tier and then in the order of their partitions.
    ///
    /// A shard has the gateways and fronts of its replicas' machines, and a share of those on machines without data. If some
    /// machine of a tier serves no HTTP, the tier's shards share all of the cluster's instead.
    pub fn cells(&self, layout: &Layout) -> Vec<Cell> {
        let empty = |shard| Cell { shard, partitions: layout.span(shard), gateways: Vec::new() };
        let mut cells = Vec::from_iter(layout.shards().map(empty));
        cells.chunk_by_mut(|a, b| a.shard.tier == b.shard.tier).for_each(|tier| self.fill_cells(layout, tier));
        cells.iter_mut().for_each(|cell| cell.gateways.sort_unstable());
        cells
    }

    /// The gateways and fronts that are in the cluster now.
    pub fn http_nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        (0..).zip(&self.nodes).filter(|(_, node)| node.http.is_some() && !node.is_retired)
    }

    /// The `address:port` at which clients reach a gateway or a front.
    pub fn http_endpoint(&self, node: &Node) -> Option<String> {
        let http = node.http?;
        Some(if http.ip().is_unspecified() { self.machine_of(node).endpoint(http.port()) } else { http.to_string() })
    }

    /// `cells` are those of one tier.
    fn fill_cells(&self, layout: &Layout, cells: &mut [Cell]) {
        let (mut gateways_on, mut replicas_on) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        self.http_nodes().for_each(|(id, node)| gateways_on.entry(&node.machine).or_default().push(id));
        for (place, cell) in cells.iter().enumerate() {
            for &id in layout.replicas(cell.shard) {
                replicas_on.entry(&self.nodes[id as usize].machine).or_default().push((place, id));
            }
        }
        let is_local = replicas_on.keys().all(|machine| gateways_on.contains_key(machine));
        for (machine, replicas) in replicas_on.iter().filter(|_| is_local) {
            let mut gateways = gateways_on[machine].clone();
            for &(place, replica) in replicas {
                cells[place].gateways.extend(gateways.extract_if(.., |front| *front == replica));
            }
            share_out(&gateways, &Vec::from_iter(replicas.iter().map(|it| it.0)), 1, cells);
        }
        let with_data = BTreeSet::from_iter(self.nodes.iter().filter(|it| it.keeps_data()).map(|it| &it.machine));
        let remote = self.http_nodes().filter(|(_, node)| !is_local || !with_data.contains(&node.machine));
        share_out(&Vec::from_iter(remote.map(|it| it.0)), &Vec::from_iter(0..cells.len()), FEWEST_REMOTE, cells);
    }
}

/// Splits the gateways, and the cells at these places, into as many equal sets as both allow, and pairs the sets. So every
/// gateway has the same load, and talks to as few shards as it can, which keeps its packets full.
fn share_out(gateways: &[NodeId], places: &[usize], fewest: usize, cells: &mut [Cell]) {
    let divides_both = |sets: &usize| gateways.len().is_multiple_of(*sets) && places.len().is_multiple_of(*sets);
    let sets = (1..=gateways.len() / fewest).rfind(divides_both).unwrap_or(1);
    for (gateways, places) in gateways.chunks((gateways.len() / sets).max(1)).zip(places.chunks(places.len() / sets)) {
        places.iter().for_each(|&place| cells[place].gateways.extend(gateways));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each shard is given as the machines of its replicas, and each gateway as its machine. Gateways have the first ids.
    fn cells(shards: &[[u8; 3]], gateways: &[u8], has_fronts: bool) -> Vec<Vec<NodeId>> {
        let node = |role: &str, machine: &u8, serves: bool| Node {
            role: role.into(),
            machine: machine.to_string(),
            http: serves.then(|| ([0; 4], 80).into()),
            ..Node::default()
        };
        let replicas = shards.iter().flatten().map(|machine| node("store", machine, has_fronts));
        let nodes = Vec::from_iter(gateways.iter().map(|machine| node("gateway", machine, true)).chain(replicas));
        let ids = Vec::from_iter(gateways.len() as NodeId..nodes.len() as NodeId);
        let layout = Layout::new(1, 0, vec![ids.chunks(3).map(Vec::from).collect()], nodes.len(), |_| 3);
        Cluster { nodes, ..Cluster::default() }.cells(&layout).into_iter().map(|cell| cell.gateways).collect()
    }

    #[test]
    fn a_shard_has_the_gateways_of_its_machines_and_those_of_machines_without_data() {
        assert_eq!(cells(&[[0, 1, 2], [3, 4, 5]], &[0, 1, 2, 3, 4, 5, 6], false), [[0, 1, 2, 6], [3, 4, 5, 6]]);
    }

    #[test]
    fn shards_split_a_machines_gateways_only_if_that_leaves_the_load_even() {
        let gateways = [0, 0, 1, 1, 2, 2];
        assert_eq!(cells(&[[0, 1, 2]; 4], &gateways, false), [[0, 2, 4], [0, 2, 4], [1, 3, 5], [1, 3, 5]]);
        assert_eq!(cells(&[[0, 1, 2]; 3], &gateways, false), [[0, 1, 2, 3, 4, 5]; 3]);
    }

    #[test]
    fn a_front_serves_its_own_shard_and_not_the_one_beside_it() {
        assert_eq!(cells(&[[0, 1, 2]; 2], &[], true), [[0, 1, 2], [3, 4, 5]]);
    }

    #[test]
    fn one_gateway_that_happens_to_be_beside_a_replica_does_not_get_all_of_its_shards_requests() {
        assert_eq!(cells(&[[0, 1, 2], [3, 4, 5]], &[0, 3], false), [[0, 1], [0, 1]]);
        assert_eq!(cells(&[[0, 1, 2], [3, 4, 5]], &[0, 6, 7, 8, 9, 10], false), [[0, 1, 2], [3, 4, 5]]);
    }
}
