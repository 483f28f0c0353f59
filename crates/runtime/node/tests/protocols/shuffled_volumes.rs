//! Random schedules in which a minority of replicas keep changing volumes, among cuts, late packets and restarts.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{MILLISECOND, NodeId, SECOND};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::{Cluster, FLOWS, GATE, UNITS};
use crate::history::{Volume, mount};

/// Adds, each with its key and its fact.
type Adds = BTreeSet<(usize, char)>;

/// From this seed on, an add checks for room first. Below it, the merge goes out as if that check had just passed.
const WHOLE_ADDS: u64 = 1000;

struct Schedule {
    cluster: Cluster,
    replicas: Vec<NodeId>,
    keys: usize,
    /// The data that each replica has had before, with the adds that it had acknowledged.
    volumes: BTreeMap<NodeId, Vec<(Volume, Adds)>>,
    /// The adds that each replica's present data is known to have acknowledged.
    acknowledged: BTreeMap<NodeId, Adds>,
    /// Each add that has been answered: its key, its fact and the answer.
    answers: Vec<(usize, char, String)>,
    random: u64,
    ask: fn(&mut Cluster, &str) -> String,
}

impl Schedule {
    fn new(replicas: &[NodeId], keys: usize, seed: u64) -> Schedule {
        let roles = [replicas.into(), FLOWS.into(), UNITS.into()];
        let cluster = Cluster::with_shards(1, roles.map(|shard| vec![shard]).into());
        let (volumes, acknowledged, answers) = Default::default();
        let ask = if seed >= WHOLE_ADDS { Cluster::ask } else { Cluster::ask_checked };
        Schedule { cluster, replicas: replicas.into(), keys, volumes, acknowledged, answers, random: seed, ask }
    }

    fn below(&mut self, count: usize) -> usize {
        self.random = xxh3_64_with_seed(&[], self.random);
        self.random as usize % count
    }

    fn replica(&mut self) -> NodeId {
        let at = self.below(self.replicas.len());
        self.replicas[at]
    }

    /// The gateway reaches only these replicas, which spread the fact as far as the cuts let them.
    fn add(&mut self, fact: char, reached: &[NodeId]) {
        let key = self.below(self.keys);
        let others = Vec::from_iter(self.replicas.iter().copied().filter(|node| !reached.contains(node)));
        self.cluster.disconnect(&[GATE], &others);
        let answer = (self.ask)(&mut self.cluster, &format!("add k{key} {fact}"));
        if answer == "Done" && others.len() == self.replicas.len() / 2 {
            reached.iter().for_each(|&node| _ = self.acknowledged.entry(node).or_default().insert((key, fact)));
        }
        self.answers.push((key, fact, answer));
        self.cluster.cut_links.retain(|link| link.0 != GATE);
    }

    /// Mounts a blank volume or an old one, without an anchor, if a majority of the other replicas is ready.
    fn change_volume(&mut self, node: NodeId) {
        let ready = self.replicas.iter().filter(|&&other| other != node && self.cluster.status(other).ready).count();
        if 2 * ready > self.replicas.len() {
            self.mount_any(node);
        }
    }

    fn mount_any(&mut self, node: NodeId) {
        let at = self.below(self.volumes.get(&node).map_or(0, Vec::len) + 1);
        let volumes = self.volumes.entry(node).or_default();
        let ((data, _), adds) = volumes.get(at).cloned().unwrap_or_default();
        let adds = self.acknowledged.insert(node, adds).unwrap_or_default();
        volumes.push((mount(&mut self.cluster, node, (data, None)), adds));
    }

    fn step(&mut self, fact: char) {
        let (node, other) = (self.replica(), self.replica());
        match self.below(12) {
            0 | 1 => {
                let reached = Vec::from_iter((0..2 * self.replicas.len()).map(|_| self.replica()));
                self.add(fact, &reached)
            }
            2 => {
                self.cluster.disconnect(&[node], &self.replicas);
                self.add(fact, &[node]);
                self.change_volume(node);
                self.cluster.cut_links.clear();
            }
            3..6 => self.change_volume(node),
            6 => self.cluster.disconnect(&[node], &self.replicas),
            7 => self.cluster.disconnect(&[node], &[other]),
            8 => self.cluster.deliver_lost(node, other),
            9 => self.cluster.start(node),
            _ => self.cluster.cut_links.clear(),
        }
        let (packets, until) = (self.cluster.history.len() + self.below(600), self.cluster.now + 900 * MILLISECOND);
        self.cluster.run_until(|cluster| cluster.history.len() >= packets || cluster.now >= until);
    }
}

#[test]
pub fn no_change_of_a_minority_of_volumes_loses_an_add_or_brings_one_that_was_refused() {
    for seed in (0..60).chain(WHOLE_ADDS..WHOLE_ADDS + 60) {
        let mut schedule = Schedule::new(if seed % 2 == 0 { &[0, 1, 2] } else { &[0, 1, 2, 10, 11] }, 4, seed);
        ('a'..='z').chain('A'..='Z').chain('α'..='ω').for_each(|fact| schedule.step(fact));
        let Schedule { mut cluster, replicas, answers, .. } = schedule;
        cluster.cut_links.clear();
        cluster.quiesce();
        assert_eq!(
            BTreeSet::from_iter(replicas.iter().map(|&node| cluster.status(node).digest)).len(),
            1,
            "seed {seed}"
        );
        for (key, fact, answer) in answers {
            let is_there = cluster.ask(&format!("read k{key}"))["open ".len()..].contains(fact);
            assert!(answer == "504" || is_there == (answer == "Done"), "seed {seed}: {fact} was told {answer}");
        }
    }
}

#[test]
fn a_forced_recovery_from_any_of_the_volumes_keeps_all_that_those_have_acknowledged() {
    for seed in (0..200).chain(WHOLE_ADDS..WHOLE_ADDS + 200) {
        let mut schedule = Schedule::new(if seed % 2 == 0 { &[0, 1, 2] } else { &[0, 1, 2, 10, 11] }, 20, seed);
        let replicas = schedule.replicas.clone();
        for (fact, other) in ('a'..='z').zip('A'..='Z') {
            schedule.step(other);
            // Just a majority stores this one, and one of those cannot spread it.
            let first = schedule.below(replicas.len());
            let reached = Vec::from_iter(replicas.iter().cycle().skip(first).take(replicas.len() / 2 + 1).copied());
            let behind = Vec::from_iter(replicas.iter().copied().filter(|node| !reached.contains(node)));
            let holder = reached[schedule.below(reached.len())];
            schedule.cluster.disconnect(&[holder], &behind);
            schedule.add(fact, &reached);
        }
        replicas.iter().for_each(|&node| schedule.mount_any(node));
        let Schedule { mut cluster, acknowledged, .. } = schedule;
        cluster.cut_links.clear();
        cluster.wait(3 * SECOND);
        cluster.found(replicas.into_iter().find(|&node| cluster.status(node).needs_founding).expect("the shard waits"));
        // The first reads come while volumes are still being vetted.
        for may_be_refused in [true, false] {
            for &(key, fact) in acknowledged.values().flatten() {
                let read = cluster.ask(&format!("read k{key}"));
                let is_there = read.strip_prefix("open ").is_some_and(|facts| facts.contains(fact));
                assert!(is_there || may_be_refused && read == "503", "seed {seed}: {fact} is not in `{read}`");
            }
            cluster.quiesce();
        }
    }
}
