//! Random schedules in which workflows of many shapes are suspended at every step, among cuts, late packets, slow logs,
//! restarts, lost disks, edits of the program and an operator's commands. No shard loses two disks at once.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::scripts::{self, SCRIPTS, STOCK};

const TUNINGS: [fn(&mut Tuning); 4] = [
    |it| it.suspend_after = MILLISECOND,
    |it| (it.suspend_after, it.flow_bytes, it.large_bytes) = (SECOND / 2, 10 * 4096, 16),
    |it| (it.suspend_after, it.work_per_iteration, it.max_calls) = (MILLISECOND, 1, 3),
    |it| (it.flow_bytes, it.max_calls, it.credits) = (6 * 4096, 2, 2..=4),
];

struct Run {
    cluster: Cluster,
    shards: [Vec<NodeId>; 3],
    sent: Vec<(String, RequestId)>,
    /// The request of each workflow. Its index is its identity.
    workflows: Vec<String>,
    /// The workflows that an operator has tried to cancel or to resolve.
    decided: BTreeSet<u64>,
    random: u64,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut shards = [SETS, FLOWS, UNITS].map(Vec::from);
        shards[0].extend(if seed % 7 < 3 { 10..12 } else { 0..0 });
        let mut cluster = Cluster::with_shards(1 + seed as usize % 3, shards.clone().map(|it| vec![it]).into());
        [cluster.edited_sets, cluster.edited, cluster.edited_units] = scripts::ROLES.each_ref().map(Some);
        cluster.edited_gateway = Some(&scripts::GATEWAY);
        (cluster.coordinators, cluster.tune) = (seed % 5 < 2, Some(TUNINGS[seed as usize % 4]));
        shards.concat().into_iter().chain([GATE]).for_each(|node| cluster.start(node));
        cluster.quiesce();
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("restock u"), "Done");
        Run { cluster, shards, sent: Vec::new(), workflows: Vec::new(), decided: BTreeSet::new(), random: seed }
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    fn below(&mut self, count: usize) -> usize {
        self.random = xxh3_64_with_seed(&[], self.random);
        self.random as usize % count
    }

    fn send(&mut self, target: String) {
        let id = self.cluster.send(&target);
        self.sent.push((target, id));
    }

    fn restart(&mut self, node: NodeId) {
        self.cluster.hung_logs.remove(&node);
        self.cluster.start(node);
    }

    fn sync_logs(&mut self) {
        for node in Vec::from_iter(self.cluster.hung_logs.keys().copied()) {
            while self.cluster.sync_one(node) {}
        }
        self.cluster.hung_logs.clear();
    }

    /// Cancels or resolves some of the workflows.
    fn operate(&mut self) {
        for leader in FLOWS {
            if !self.cluster.status(leader).leader {
                continue;
            }
            for listed in self.cluster.workflows(leader) {
                match (self.below(3), listed.calls.last()) {
                    (0, _) => self.cluster.end(leader, listed.workflow),
                    (1, Some(key)) => self.cluster.resolve_by_hand(leader, listed.workflow, key.clone()),
                    _ => continue,
                }
                self.decided.insert(listed.workflow);
            }
        }
    }

    /// Repeats the commands that had only halted their workflows when their leader was lost.
    fn repeat_decisions(&mut self) {
        for leader in Vec::from_iter(FLOWS.into_iter().filter(|&node| self.cluster.status(node).leader)) {
            for listed in self.cluster.workflows(leader).into_iter().filter(|it| self.decided.contains(&it.workflow)) {
                if let Some(call) = listed.stuck_call.filter(|call| call.expired) {
                    self.cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
                } else if listed.waits_for == WaitsFor::Operator {
                    self.cluster.end(leader, listed.workflow);
                }
            }
        }
    }

    fn step(&mut self, turn: usize) {
        let key = char::from(b'A' + (turn / 15 + self.below(2)) as u8);
        let (shards, all) = (self.shards.clone(), [self.shards.concat(), vec![GATE]].concat());
        let (shard, other_shard) = (self.one_of(&shards), self.one_of(&[&shards[0], &shards[2]]));
        let (node, other, flow) = (self.one_of(&shard), self.one_of(&all), self.one_of(&FLOWS));
        match self.below(40) {
            0..3 => self.send(format!("add {key} <{turn}>")),
            3..12 if self.workflows.len() < 60 => {
                let target = format!("run {key} {} {}", self.workflows.len(), self.one_of(&SCRIPTS));
                self.workflows.push(target.clone());
                self.send(target);
            }
            12..15 if !self.workflows.is_empty() => {
                let target = self.one_of(&self.workflows.clone());
                self.send(target);
            }
            15 => _ = self.cluster.send(&format!("add go{key} now")),
            16 | 17 => self.cluster.disconnect(&FLOWS, other_shard),
            18 | 19 => self.cluster.disconnect(other_shard, &FLOWS),
            20 => self.cluster.disconnect(&[node], &all),
            21 => self.cluster.disconnect(&all, &[node]),
            22 => self.cluster.disconnect(&[flow], &FLOWS),
            23 => self.cluster.cut_links.retain(|link| !shard.contains(&link.0)),
            24 => all.iter().for_each(|&from| self.cluster.deliver_lost(from, node)),
            25 => self.cluster.deliver_lost(node, other),
            26 => self.restart(node),
            27 => self.restart(flow),
            28 => (self.cluster.stuck, self.cluster.hangs) = (self.cluster.stuck.xor(Some("")), self.below(2) == 0),
            29 => self.cluster.answer_calls(),
            30..33 => self.cluster.wait(4 * SECOND),
            33 => self.operate(),
            34 if shard.iter().all(|&it| self.cluster.dispensable_incarnation(it).is_some()) => {
                self.cluster.put_data(node, Data::default());
                self.restart(node)
            }
            35 => _ = self.cluster.hung_logs.entry(node).or_default(),
            36 => self.cluster.edited = Some(self.one_of(&[&scripts::ROLES[1], &scripts::WITHOUT_THE_VERSION])),
            _ => {
                self.cluster.cut_links.clear();
                self.sync_logs();
            }
        }
        let most = self.one_of(&[4, 20, 60, 400]);
        let (packets, until) = (self.cluster.history.len() + self.below(most), self.cluster.now + SECOND);
        self.cluster.run_until(|cluster| cluster.history.len() >= packets || cluster.now >= until);
    }

    /// Every workflow must then end, though nobody asks for it.
    fn heal(&mut self) {
        (self.cluster.stuck, self.cluster.cut_links) = Default::default();
        self.sync_logs();
        self.cluster.answer_calls();
        self.cluster.edited = Some(&scripts::ROLES[1]);
        FLOWS.into_iter().for_each(|node| self.restart(node));
        self.cluster.wait(10 * SECOND);
        self.repeat_decisions();
        // A new leader takes no answer to a call while an attempt of its predecessor's may be open.
        self.cluster.wait(ATTEMPT_LIMIT);
        self.repeat_decisions();
        ('A'..='Z').for_each(|key| assert_eq!(self.cluster.ask(&format!("add go{key} now")), "Done"));
        self.cluster.quiesce();
        let late = std::mem::take(&mut self.cluster.lost);
        self.cluster.deliver_again(late);
        self.cluster.quiesce();
    }

    /// Each request was told the truth, and each repeat the same. Returns the answer of each workflow.
    fn check_answers(&mut self) -> BTreeMap<String, String> {
        let cluster = &mut self.cluster;
        let answers = BTreeMap::from_iter(self.workflows.iter().map(|target| (target.clone(), cluster.ask(target))));
        cluster.quiesce();
        for (target, id) in &self.sent {
            let (answer, words) = (cluster.answer(*id), Vec::from_iter(target.split(' ')));
            let value = cluster.ask(&format!("read {}", words[1]));
            let context = format!("`{target}` was told `{answer}`, and the key is `{value}`");
            match (words[0], &answer[..]) {
                (_, "503" | "504") => {}
                ("add", _) => assert_eq!(value.contains(words[2]), answer == "Done", "{context}"),
                _ => assert_eq!(answer, answers[target], "{context}"),
            }
        }
        answers
    }

    /// Each workflow has done just what its answer says.
    fn check_effects(&mut self, answers: &BTreeMap<String, String>) {
        let cluster = &mut self.cluster;
        let [free, added] = ["count u", "count v"].map(|it| cluster.ask(it).parse::<u64>().unwrap());
        let mut buyers = BTreeSet::new();
        for (identity, target) in self.workflows.iter().enumerate() {
            let (answer, key, mark) = (&answers[target], &target[4..5], format!("<{identity}>"));
            let [value, word] = ["read", "hear"].map(|it| cluster.ask(&format!("{it} {key}")));
            let context = format!("`{target}` was told `{answer}`; the key is `{value}` and the word `{word}`");
            assert!(word.matches(&mark).count() <= target.matches('f').count(), "{context}");
            // An operator has ended it. It is refused only if it has done nothing.
            if answer == "409" || answer == "500" {
                let has_changed = word.contains(&mark) || (added | (STOCK - free)) >> identity & 1 == 1;
                assert!(answer == "500" || !has_changed, "{context}");
                continue;
            }
            assert!(answer.starts_with(':'), "{context}");
            let folds = Vec::from_iter(answer.split(':').filter_map(|it| it.strip_prefix("folded ")));
            assert!(word.matches(&mark).count() == folds.len(), "{context}");
            assert!(folds.iter().all(|it| word.starts_with(it)), "{context}");
            assert_eq!(added >> identity & 1 == 1, answer.contains(":added"), "{context}");
            let has_committed = answer.contains(":committed");
            assert_eq!((STOCK - free) >> identity & 1 == 1, has_committed && answer.contains(":took"), "{context}");
            if let Some(sealed) = answer.split(':').find(|it| it.starts_with("sealed") && has_committed) {
                assert!(sealed == value && buyers.insert(key), "{context}");
            }
        }
    }

    fn check_that_nothing_is_held(&mut self) {
        let cluster = &mut self.cluster;
        let free: u64 = cluster.ask("count u").parse().unwrap();
        // Stored locks are read only while some workflow is suspended.
        cluster.send("run a 61 w");
        cluster.wait(40 * SECOND);
        for key in 'A'..='L' {
            let answer = cluster.ask(&format!("run {key} 62 sR"));
            assert!(answer == ":Sealed" || answer.ends_with(":released"), "{key} is left `{answer}`");
        }
        assert!(cluster.ask(&format!("take {}", free + 1)).contains("Short"), "some units are still held");
        assert!(!cluster.notices.iter().any(|it| it.1.contains("forgotten a fence")));
    }
}

#[test]
fn suspended_workflows_do_each_thing_once_and_leave_nothing_held() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..150).for_each(|turn| run.step(turn));
        run.heal();
        let answers = run.check_answers();
        run.check_effects(&answers);
        run.check_that_nothing_is_held();
    }
}
