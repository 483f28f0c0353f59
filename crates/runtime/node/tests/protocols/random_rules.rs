//! Random schedules in which the shards that rules merge into are cut off, restarted and forced to recover, while the
//! rules' own replicas restart and lose disks. In the end all that follows must be there, and nothing must be left to do.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::deltas::WATCHED_SETS;
use crate::rule_sweeps::{TARGET, always_checkpointed, keys_in};

/// The causes are all in the first shard, and their consequences in any.
const SHARDS: [&[NodeId]; 3] = [&SETS, &TARGET, &[13, 14, 15, 16, 17]];
const TUNINGS: [fn(&mut Tuning); 5] = [
    |_| {},
    always_checkpointed,
    |tuning| (tuning.flow_bytes, tuning.bucket_bits) = (20_000, 11),
    |tuning| (tuning.flow_bytes, tuning.log_bytes, tuning.max_listed_keys) = (10_000, 0, 1),
    |tuning| (tuning.cache_bytes, tuning.coordinator_from_shards) = (0, 9),
];

struct Run {
    cluster: Cluster,
    causes: Vec<String>,
    targets: Vec<String>,
    random: u64,
}

impl Run {
    fn new(seed: u64) -> Run {
        let roles = vec![SHARDS.map(Vec::from).into(), vec![FLOWS.into()], vec![UNITS.into()]];
        let mut cluster = Cluster::with_shards(1, roles);
        (cluster.edited_sets, cluster.fronts) = (Some(&WATCHED_SETS), false);
        cluster.tune = Some(TUNINGS[seed as usize % TUNINGS.len()]);
        for node in SHARDS.concat() {
            cluster.restart_with(node, Data::default());
        }
        SHARDS.iter().for_each(|shard| cluster.found(shard[0]));
        cluster.quiesce();
        let targets = Vec::from_iter((0..3).flat_map(|shard| keys_in(&cluster, shard, "a").into_iter().take(5)));
        Run { causes: keys_in(&cluster, 0, "k"), targets, cluster, random: seed }
    }

    fn below(&mut self, count: usize) -> usize {
        self.random = xxh3_64_with_seed(&[], self.random);
        self.random as usize % count
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    fn add(&mut self, turn: usize) {
        let (cause, target) = (self.one_of(&self.causes.clone()), self.one_of(&self.targets.clone()));
        self.cluster.send(&format!("add {cause} {target},b{turn}"));
    }

    fn is_whole(&self, shard: &[NodeId]) -> bool {
        shard.iter().all(|&node| self.cluster.status(node).ready)
    }

    /// Loses a majority of a shard's disks or more, and founds it. One of the blank replicas may then be cut off at once.
    fn recover(&mut self, shard: &[NodeId]) {
        let (first, spared) = (self.below(shard.len()), self.below(shard.len() / 2 + 1));
        let lost = Vec::from_iter(shard.iter().copied().cycle().skip(first).take(shard.len() - spared));
        lost.iter().for_each(|&node| self.cluster.restart_with(node, Data::default()));
        self.found_unless_ready(shard);
        if self.below(2) == 0 {
            self.cluster.cut_off.insert(lost[1]);
        }
    }

    /// If the last founding still keeps their places vacant, blank replicas just take those.
    fn found_unless_ready(&mut self, shard: &[NodeId]) {
        let cluster = &mut self.cluster;
        cluster.cut_off.retain(|node| !shard.contains(node));
        let before = cluster.notices.len();
        let is_founded = |it: &Cluster| it.notices[before..].iter().any(|it| it.1.starts_with("founds"));
        let is_over = |it: &Cluster| is_founded(it) || shard.iter().all(|&node| it.status(node).ready);
        for _ in 0..200 {
            let founder = shard.iter().find(|&&node| !is_over(cluster) && cluster.status(node).needs_founding);
            founder.into_iter().for_each(|&node| cluster.ask_to_found(node));
            let until = cluster.now + 100 * MILLISECOND;
            cluster.run_until(|it| is_over(it) || it.now >= until);
        }
        assert!(is_over(cluster), "the shard is not founded");
    }

    /// A checkpoint that hangs is lost with its process.
    fn restart(&mut self, node: NodeId) {
        self.cluster.hung_stores.remove(&node);
        self.cluster.start(node);
    }

    fn step(&mut self, turn: usize) {
        let (shard, source) = (self.one_of(&SHARDS[1..]), self.one_of(&SETS));
        let target = self.one_of(shard);
        match self.below(26) {
            0..7 => (0..=self.below(6)).for_each(|_| self.add(turn)),
            7 => self.cluster.disconnect(&SETS, shard),
            8 => self.cluster.disconnect(shard, &SETS),
            9 => self.cluster.disconnect(&[source], shard),
            10 => self.cluster.disconnect(&SETS, &SETS),
            11 => _ = self.cluster.cut_off.insert(target),
            12 => self.cluster.deliver_lost(source, target),
            13 => self.cluster.deliver_lost(target, source),
            14 => self.restart(source),
            15 => SETS.into_iter().for_each(|node| self.restart(node)),
            16 => self.cluster.start(target),
            17 if self.is_whole(&SETS) => self.cluster.restart_with(source, Data::default()),
            18 if self.is_whole(shard) => self.cluster.restart_with(target, Data::default()),
            19 => self.recover(shard),
            20 | 21 => self.cluster.wait(4 * SECOND),
            22 => self.cluster.cut_links.retain(|link| !shard.contains(&link.0) && !shard.contains(&link.1)),
            23 => self.cluster.hung_stores.extend(SETS),
            24 if self.is_whole(&SETS) => {
                self.cluster.anchors.remove(&source);
                self.restart(source);
            }
            _ => self.cluster.cut_links.clear(),
        }
        let most = self.one_of(&[8, 40, 400]);
        let (packets, until) = (self.cluster.history.len() + self.below(most), self.cluster.now + SECOND);
        self.cluster.run_until(|cluster| cluster.history.len() >= packets || cluster.now >= until);
    }

    /// Mends the network. A replica stays away if the rest of its shard are ready without it.
    fn heal(&mut self) {
        self.cluster.hung_stores.clone().into_iter().for_each(|node| self.restart(node));
        self.cluster.cut_links.clear();
        self.cluster.wait(5 * SECOND);
        for shard in SHARDS {
            let is_there = |node: &&NodeId| !self.cluster.cut_off.contains(node) && self.cluster.status(**node).ready;
            if shard.iter().filter(is_there).count() + 1 < shard.len() {
                self.found_unless_ready(shard);
            }
        }
        self.cluster.wait(20 * SECOND);
        self.cluster.run_until(|cluster| SETS.iter().all(|&node| cluster.figure(node, "rule_backlog") == 0));
    }

    /// The elements are shown with nothing between them, so they are told apart by their initials.
    fn read(&mut self, key: &str) -> BTreeSet<String> {
        let value = self.cluster.ask(&format!("read {key}"));
        let elements = value.strip_prefix("open").unwrap_or_else(|| panic!("{key} is `{value}`"));
        let initials: &[char] = if key.starts_with('a') { &['x'] } else { &['a', 'b'] };
        let starts = Vec::from_iter(elements.match_indices(initials));
        let ends = starts.iter().skip(1).map(|start| start.0).chain([elements.len()]);
        starts.iter().zip(ends).map(|(start, end)| elements[start.0..end].into()).collect()
    }

    fn check(mut self, seed: u64) {
        assert_eq!(SETS.map(|node| self.cluster.figure(node, "rule_bytes")), [0; 3], "seed {seed}");
        let mut expected = BTreeMap::<_, BTreeSet<_>>::new();
        for cause in self.causes.clone() {
            let (targets, marks): (Vec<_>, Vec<_>) = self.read(&cause).into_iter().partition(|it| it.starts_with('a'));
            for target in targets {
                expected.entry(target).or_default().extend(marks.iter().map(|mark| format!("x{mark}")));
            }
        }
        for target in self.targets.clone() {
            assert_eq!(self.read(&target), expected.remove(&target).unwrap_or_default(), "seed {seed}: {target}");
        }
    }
}

#[test]
fn rules_reach_their_fixpoint_whatever_becomes_of_their_targets() {
    for seed in 0..30 {
        let mut run = Run::new(seed);
        (0..80).for_each(|turn| run.step(turn));
        run.heal();
        run.check(seed);
    }
}
