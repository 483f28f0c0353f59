//! Chooses the machines of each shard of a goal.
//!
//! A replica stays where it is unless its machine is leaving or has its share. Machines that share one shard are given
//! their other shards together too, since a machine pays for each peer.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Map, Target};
use becalm_node::{Layout, PARTITIONS, Partition, Shard, TierId};

use super::{machines_of, may_put, size_of_machine};

/// No machine is given more nodes of one kind than this. Each is a process, with threads and memory of its own.
pub const MOST_PER_MACHINE: usize = 64;

pub struct Targets<'a> {
    map: &'a Map,
    layout: Layout,
    machines: &'a [String],
    /// The replicas that each machine has been given, of all tiers, and the machines with which it shares any.
    loads: BTreeMap<String, usize>,
    partners: BTreeMap<String, BTreeSet<String>>,
}

impl<'a> Targets<'a> {
    pub fn on(map: &'a Map, machines: &'a [String]) -> Targets<'a> {
        Targets { map, layout: map.layout(), machines, loads: BTreeMap::new(), partners: BTreeMap::new() }
    }

    /// Divides a tier evenly into so many shards.
    pub fn of_tier(&mut self, tier: TierId, count: usize) -> Result<Vec<Target>> {
        let (map, machines, first_shard) = (self.map, self.machines, Shard { tier, index: 0 });
        let (replicas, groups) = (map.first.replicas(first_shard).len(), map.first.groups(first_shard).count());
        let role = map.nodes[map.first.replicas(first_shard)[0] as usize].role.to_lowercase();
        ensure!(
            machines.len() >= replicas,
            "`{role}` keeps {replicas} replicas of each key, so it needs as many machines"
        );
        let cells = if map.is_on_one_host { 1 } else { machines.len() / replicas };
        let most = (PARTITIONS / groups).min(cells * MOST_PER_MACHINE);
        ensure!((1..=most).contains(&count), "`{role}` can have 1 to {most} shards here, and not {count}");

        let whole: usize = machines.iter().map(|machine| size_of_machine(map, machine)).sum();
        let share = |machine: &String| (count * replicas * size_of_machine(map, machine)).div_ceil(whole) as isize;
        // How many more replicas of this tier each machine has room for.
        let mut room = BTreeMap::from_iter(machines.iter().map(|machine| (machine, share(machine))));
        let bound = |at: usize| (at * PARTITIONS).div_ceil(count) as Partition;
        let mut all = Vec::from_iter((0..count).map(|at| (bound(at), self.pieces(tier, bound(at), bound(at + 1)))));
        // Those that can stay where they are choose first, so that no other takes their room.
        let mut left = room.clone();
        all.sort_by_cached_key(|(_, pieces)| {
            let home = pieces.iter().find(|piece| piece.iter().all(|it| left.get(it).is_some_and(|&room| room > 0)));
            home.into_iter().flatten().for_each(|it| *left.get_mut(it).expect("it stays") -= 1);
            home.is_none()
        });
        let mut targets = Vec::new();
        for (first, pieces) in all {
            let machines = self.choose(&pieces, &mut room).with_context(|| {
                format!(
                    "no machines can take the replicas of `{role}` from {} without leaving their keys in fewer zones",
                    pieces[0].join(", ")
                )
            })?;
            targets.push(Target { first, machines });
        }
        targets.sort_by_key(|target| target.first);
        Ok(targets)
    }

    /// The machines of each shard that now has any of these partitions.
    fn pieces(&self, tier: TierId, first: Partition, end: Partition) -> Vec<Vec<String>> {
        let mut shards = Vec::from_iter(self.layout.groups_over(tier, first..end).map(|group| group.shard));
        shards.dedup();
        shards.into_iter().map(|shard| machines_of(self.map, self.layout.replicas(shard))).collect()
    }

    fn choose(&mut self, pieces: &[Vec<String>], room: &mut BTreeMap<&'a String, isize>) -> Option<Vec<String>> {
        let zones = |piece: &[String]| {
            BTreeSet::from_iter(piece.iter().flat_map(|it| Some(&self.map.member(it)?.machine.zone))).len()
        };
        let staying = |piece: &[String]| piece.iter().filter(|it| room.get(it).is_some_and(|&room| room > 0)).count();
        let mut chosen = pieces.iter().rev().max_by_key(|piece| (zones(piece), staying(piece)))?.clone();
        let is_whole = staying(&chosen) == chosen.len();
        for index in (0..chosen.len()).filter(|_| !self.map.is_on_one_host) {
            let cost = |machine: &&String| {
                let is_new_peer = |other: &&String| match (self.partners.get(*machine), self.partners.get(*other)) {
                    (None, None) => false,
                    (known, _) => known.is_none_or(|known| !known.contains(*other)),
                };
                let is_there = pieces.iter().any(|piece| piece.contains(machine));
                let new_peers = if is_whole { 0 } else { chosen[..index].iter().filter(is_new_peer).count() };
                let (room, load) = (room[machine], self.loads.get(*machine).copied());
                ((1 - room).max(0), new_peers, **machine != chosen[index], !is_there, -room, load)
            };
            let best = self.machines.iter().filter(|it| may_put(self.map, &chosen, index, it)).min_by_key(cost)?;
            chosen[index] = best.clone();
            *room.entry(best).or_default() -= 1;
            *self.loads.entry(best.clone()).or_default() += 1;
        }
        chosen.iter().for_each(|it| self.partners.entry(it.clone()).or_default().extend(chosen.iter().cloned()));
        Some(chosen)
    }
}
