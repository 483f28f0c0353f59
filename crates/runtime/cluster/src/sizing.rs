//! How many nodes of each kind suit machines whose cores are known. `journal/cells.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Cluster, Machine, Node};

/// A smaller machine has too few nodes for a hub of its own to fill their packets.
const CORES_FOR_A_HUB: usize = 4;

/// The numbers of nodes for a list of machines. They depend on nothing else, so a cluster that has grown to these
/// machines can have the shape of one that was founded on them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sizing {
    /// The number of shards of each tier.
    pub shards: Vec<usize>,
    pub gateways: usize,
    /// One for each machine, or none.
    pub hubs: usize,
}

impl Sizing {
    /// `replicas` has each tier's number of replicas. `None` unless every machine has its cores.
    pub fn of(replicas: &[usize], machines: &[Machine]) -> Option<Sizing> {
        let cores = machines.iter().map(Machine::cores).collect::<Option<Vec<_>>>()?;
        let zones = machines.iter().map(|machine| machine.zone.as_str());
        let places = Vec::from_iter(zones.zip(cores.iter().map(|&cores| pairs_on(cores).div_ceil(replicas.len()))));
        Some(Sizing {
            shards: replicas.iter().map(|&replicas| most_shards(replicas, &places)).collect(),
            gateways: cores.iter().copied().map(pairs_on).sum(),
            hubs: if cores.iter().all(|&cores| cores >= CORES_FOR_A_HUB) { machines.len() } else { 0 },
        })
    }
}

impl Cluster {
    /// How many times as many replicas a node's machine has as suit its cores, and at least 1.
    pub fn crowding(&self, node: &Node) -> usize {
        let Some(cores) = self.machine_of(node).cores() else { return 1 };
        let replicas = || self.nodes.iter().filter(|it| it.has_disk() && !it.is_retired);
        let tiers = BTreeSet::from_iter(replicas().map(|it| &it.role)).len().max(1);
        let suited = pairs_on(cores).next_multiple_of(tiers);
        ((replicas().filter(|it| it.machine == node.machine).count() + suited / 2) / suited).max(1)
    }
}

/// How many replicas a machine has, each with a gateway. With fewer, a replica's one thread is full while cores are idle.
fn pairs_on(cores: usize) -> usize {
    (cores / 2).max(1)
}

/// The most shards that fit on machines with these zones and numbers of places. A shard has one replica on a machine,
/// and no more in one zone than it must.
fn most_shards(replicas: usize, places: &[(&str, usize)]) -> usize {
    let fits = |&shards: &usize| {
        let mut zones: BTreeMap<&str, usize> = BTreeMap::new();
        places.iter().for_each(|&(zone, count)| *zones.entry(zone).or_default() += count.min(shards));
        let most_in_a_zone = shards * replicas.div_ceil(zones.len());
        zones.values().map(|&count| count.min(most_in_a_zone)).sum::<usize>() >= shards * replicas
    };
    (1..=places.iter().map(|place| place.1).sum::<usize>() / replicas).rev().find(fits).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each machine is its zone and its cores. Gives the shards of each tier, the gateways and the hubs.
    fn sized(replicas: &[usize], machines: &[(&str, u16)]) -> Option<(Vec<usize>, usize, usize)> {
        let machine = |&(zone, cores): &(&str, u16)| Machine {
            zone: zone.into(),
            cores: cores.try_into().ok(),
            ..Machine::default()
        };
        let sizing = Sizing::of(replicas, &Vec::from_iter(machines.iter().map(machine)))?;
        Some((sizing.shards, sizing.gateways, sizing.hubs))
    }

    const CELL: [(&str, u16); 3] = [("a", 8), ("b", 8), ("c", 8)];

    #[test]
    fn four_times_the_machines_have_four_times_the_nodes() {
        assert_eq!(sized(&[3], &CELL), Some((vec![4], 12, 3)));
        assert_eq!(sized(&[3], &CELL.repeat(4)), Some((vec![16], 48, 12)));
    }

    #[test]
    fn the_smallest_of_three_zones_limits_the_shards() {
        assert_eq!(sized(&[3], &[("a", 8), ("a", 8), ("b", 16), ("c", 8)]).unwrap().0, [4]);
        assert_eq!(sized(&[3], &[("a", 8), ("b", 8), ("c", 8), ("d", 8)]).unwrap().0, [5]);
        assert_eq!(sized(&[3], &[("a", 8); 6]).unwrap().0, [8]);
    }

    #[test]
    fn tiers_share_the_places_on_each_machine() {
        assert_eq!(sized(&[3, 3, 3], &CELL).unwrap().0, [2, 2, 2]);
    }

    #[test]
    fn small_machines_have_no_hubs_of_their_own_and_unknown_ones_are_not_sized() {
        assert_eq!(sized(&[3], &[("a", 1), ("b", 2), ("c", 8)]), Some((vec![1], 6, 0)));
        assert_eq!(sized(&[3], &[("a", 0), ("b", 8), ("c", 8)]), None);
    }
}
