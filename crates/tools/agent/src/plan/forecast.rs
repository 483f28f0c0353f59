//! Plays a map's goal through, to find its steps, what they copy, and whether the disks have room.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use becalm_cluster::{Map, Verdict};
use becalm_node::{Layout, NodeId};

use super::{Step, commit_recut, host_of, next_steps, record_verdicts};
use crate::messages::Space;

/// A first estimate assumes that each round of steps takes this many seconds besides its copying.
const ASSUMED_OVERHEAD: f64 = 3.0;
/// A plan must leave this part of each disk free, or else this many bytes.
const RESERVE_DIVISOR: u64 = 10;
const AMPLE_RESERVE: u64 = 4 << 30;
/// The most that one compaction takes from below a store's first level, which is about as large as the memory budget.
const DEEP_COMPACTION: u64 = 1 << 30;

pub struct Forecast {
    /// In words, and in order.
    pub steps: Vec<String>,
    /// The map when all are done.
    pub end: Map,
    /// The copies that are made side by side, in order.
    rounds: Vec<Vec<Copy>>,
}

/// One replica's data, which is written on one host and then deleted on another, or on the same.
struct Copy {
    tier: usize,
    partitions: usize,
    from: String,
    to: String,
    /// How many replicas run on `to` afterwards.
    replicas: u64,
}

impl Forecast {
    /// It fails if the goal cannot be reached safely.
    pub fn of(map: &Map) -> Result<Forecast> {
        let (mut end, mut steps, mut rounds) = (map.clone(), Vec::new(), Vec::new());
        record_verdicts(&mut end);
        // Open changes are among the steps that are left.
        (end.moves, end.recut) = (Vec::new(), None);
        while end.goal.is_some() {
            let (layout, mut round) = (end.layout(), Vec::new());
            for step in next_steps(&end)? {
                if step.has_room_in(&end) {
                    steps.extend((step != Step::Finish).then(|| step.describe(&end)));
                    round.extend(copies(&end, &layout, &step));
                    step.begin(&mut end)?;
                }
            }
            end = as_if_done(end);
            for Copy { to, replicas, .. } in &mut round {
                *replicas =
                    end.nodes.iter().filter(|it| it.keeps_data() && (end.is_on_one_host || it.machine == *to)).count()
                        as u64;
            }
            rounds.extend(Some(round).filter(|round| !round.is_empty()));
        }
        Ok(Forecast { steps, end, rounds })
    }

    /// The bytes that one partition of each tier takes at one replica, on average.
    pub(crate) fn densities(map: &Map, spaces: &BTreeMap<String, Space>) -> Vec<f64> {
        let (layout, mut sums) = (map.layout(), vec![(0, 0); map.first.tiers.len()]);
        for (&node, &bytes) in spaces.values().flat_map(|space| &space.replicas) {
            if let Some((shard, _)) = layout.shard_and_index(node) {
                let sum = &mut sums[usize::from(shard.tier)];
                *sum = (sum.0 + bytes, sum.1 + layout.span(shard).len());
            }
        }
        sums.into_iter().map(|(bytes, partitions)| bytes as f64 / partitions.max(1) as f64).collect()
    }

    pub(crate) fn bytes(&self, densities: &[f64]) -> u64 {
        self.rounds.iter().flatten().map(|copy| copy.bytes(densities)).sum()
    }

    pub(crate) fn time(&self, densities: &[f64]) -> Duration {
        let seconds = self.rounds.iter().map(|round| {
            let sent_by =
                |host: &String| round.iter().filter(|it| it.from == *host).map(|it| it.bytes(densities)).sum::<u64>();
            ASSUMED_OVERHEAD
                + round.iter().map(|copy| sent_by(&copy.from)).max().unwrap_or(0) as f64 / self.end.copy_rate as f64
        });
        Duration::from_secs_f64(seconds.fold(0.0, |sum, round| sum + round))
    }

    /// Fails if some disk would be nearly full at any point. `memory` is each node's budget.
    pub(crate) fn check_space(&self, densities: &[f64], spaces: &BTreeMap<String, Space>, memory: u64) -> Result<()> {
        let mut growth = BTreeMap::<&String, i64>::new();
        for round in &self.rounds {
            round.iter().for_each(|copy| *growth.entry(&copy.to).or_default() += copy.bytes(densities) as i64);
            for (copy, space) in round.iter().filter_map(|copy| Some((copy, spaces.get(&copy.to)?))) {
                let margin = margin(space, copy.bytes(densities), copy.replicas, memory);
                let (host, reserve) = (&copy.to, (space.total / RESERVE_DIVISOR).min(AMPLE_RESERVE));
                check_room(host, space, growth[host].max(0) as u64 + reserve.max(margin))?;
            }
            round.iter().for_each(|copy| *growth.entry(&copy.from).or_default() -= copy.bytes(densities) as i64);
        }
        Ok(())
    }
}

/// The map once its open moves and recuts have succeeded.
pub(super) fn as_if_done(mut map: Map) -> Map {
    map.moves.iter_mut().for_each(|open| _ = open.verdict.get_or_insert(Verdict::Moved));
    record_verdicts(&mut map);
    while let Some(open) = map.recut.clone() {
        commit_recut(&mut map, open.recut);
    }
    map
}

/// The free bytes below which so many `replicas` may refuse writes, if the largest that arrives has these `bytes`. Each takes all
/// on its disk to be like itself, and wants room for all to compact.
pub(super) fn margin(space: &Space, bytes: u64, replicas: u64, memory: u64) -> u64 {
    let largest = space.replicas.values().copied().fold(bytes, u64::max);
    ((memory / 4 + largest.min(memory + DEEP_COMPACTION)) * replicas).min(space.total / 2)
}

pub(super) fn check_room(host: &str, space: &Space, needed: u64) -> Result<()> {
    let (needed_mib, free_mib) = (needed >> 20, space.free >> 20);
    ensure!(
        needed <= space.free,
        "this would fill the disk of {host}: it needs {needed_mib} MiB free, and has {free_mib}"
    );
    Ok(())
}

impl Copy {
    fn bytes(&self, densities: &[f64]) -> u64 {
        (densities[self.tier] * self.partitions as f64) as u64
    }
}

fn copies(map: &Map, layout: &Layout, step: &Step) -> Vec<Copy> {
    let copy = |node: NodeId, to: Option<&String>| {
        let ((shard, _), from) = (layout.shard_and_index(node)?, &host_of(map, &map.nodes[node as usize].machine).name);
        let (tier, partitions) = (shard.tier.into(), layout.span(shard).len());
        Some(Copy { tier, partitions, from: from.clone(), to: to.unwrap_or(from).clone(), replicas: 0 })
    };
    match step {
        Step::Move { node, to } => Vec::from_iter(copy(*node, Some(to))),
        Step::Recut { .. } => step.replicas(layout).into_iter().filter_map(|node| copy(node, None)).collect(),
        _ => Vec::new(),
    }
}
