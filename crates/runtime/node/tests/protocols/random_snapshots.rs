//! Random schedules that interrupt a snapshot again and again, and then force its shard to recover from what is left.
//!
//! Each take has an amount of its own, a power of four, so that a counter shows which takes it has counted, and how often.

use std::collections::BTreeSet;

use becalm_node::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::{Cluster, Data, FLOWS, GATE, UNITS};
use crate::program::{GATEWAY, SCHEMA, role, ship, show};

const COUNTERS: &[u8] = b"abcdefgh";
const MOST_TAKES: u32 = 25;
/// The amount of an increment, which is more than all takes together.
const BATCH: u64 = 4u64.pow(MOST_TAKES);

/// Its sets report the keys that stay frozen, so that those of forgotten workflows are listed.
static SEALING: Schema = Schema {
    tables: &[
        Table { sealed_at: Some(1), ..SCHEMA.tables[0] },
        Table { ..SCHEMA.tables[1] },
        Table { ..SCHEMA.tables[2] },
    ],
    ..SCHEMA
};
static CARTS: Program = Program { schema: &SEALING, ..role(0, &[]) };
static ROUTER: Program = Program { part: Part::Gateway { route }, ..GATEWAY };
static WORKFLOWS: Program = Program { schema: &SEALING, ..role(1, &[(0, 1, book), (1, 1, probe), (2, 1, say)]) };
static APPENDING: Program = Program {
    part: Part::Role {
        role: 2,
        route,
        workflows: &[],
        folds: &[(41, 1, |before, event| Some([before.unwrap_or_default(), event].concat().into()))],
        rules: &[],
    },
    ..role(2, &[])
};

fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (command, event) = request.target.split_once(' ').unwrap();
    let (event, key) = (Bytes::from(event.as_bytes()), Bytes::from(&event.as_bytes()[..1]));
    let op = match command {
        "increment" => Op::Increment { table: 1, increments: vec![Increment { key, identity: event, amount: BATCH }] },
        "count" => Op::LeaderRead { table: 1, keys: vec![key], may_give_up: false },
        "hear" => Op::LeaderRead { table: 2, keys: vec![key], may_give_up: false },
        "finish" => Op::Merge { table: 0, writes: vec![(request.target.as_bytes().into(), Facts::one(b"go", b""))] },
        _ => Op::Once { role: 1, version: 1, key: event.clone(), identity: Bytes::default(), event },
    };
    let step = ["book", "probe", "say"].iter().position(|&it| it == command).unwrap_or(0) as StepId;
    let durable = matches!(op, Op::Once { .. });
    Ok(Routed { name: "", durable, flow: Box::pin(async move { show(cx.perform(step, op).await) }) })
}

/// The counters and the amount in an event like `abc 16 …`.
fn take(event: &[u8]) -> Op {
    let words = Vec::from_iter(str::from_utf8(event).unwrap().split(' '));
    let amounts = words[0].bytes().map(|key| ([key][..].into(), words[1].parse().unwrap()));
    Op::Take { table: 1, amounts: amounts.collect() }
}

/// Seals a key of its own, takes, and waits to be told to finish. It commits if the event ends in `sold`.
fn book(cx: Cx, event: &[u8]) -> Flow {
    let (seal, take) = (Op::Seal { table: 0, key: event.into() }, take(event));
    let verdict =
        if event.ends_with(b"sold") { Verdict::Commit { payload: Bytes::default() } } else { Verdict::Release };
    let told = ship(cx.clone(), &[b"finish ", event].concat());
    Box::pin(async move {
        let sealed_value = cx.perform(50, seal).await;
        if !matches!(sealed_value, Outcome::SealedValue(_)) {
            return show(sealed_value);
        }
        let taken = cx.perform(51, take).await;
        if taken == Outcome::Done {
            told.await?;
            cx.perform(52, Op::Settle { holds: vec![(50, verdict.clone()), (51, verdict)] }).await;
        }
        show(taken)
    })
}

/// Says what a take would come to.
fn probe(cx: Cx, event: &[u8]) -> Flow {
    let take = take(event);
    Box::pin(async move { show(cx.perform(51, take).await) })
}

fn say(cx: Cx, event: &[u8]) -> Flow {
    let fold = Op::Fold { table: 2, key: event[..1].into(), event: event.into() };
    Box::pin(async move { show(cx.perform(41, fold).await).and(show(Outcome::Done)) })
}

struct Run {
    cluster: Cluster,
    shard: [NodeId; 3],
    seed: u64,
    random: u64,
    increments: Vec<String>,
    folds: Vec<String>,
    /// The events of `book`. The nth has the nth power of four.
    bookings: Vec<String>,
}

impl Run {
    fn new(seed: u64, shard: [NodeId; 3]) -> Run {
        let mut cluster = Cluster::with_groups([1, 1, 3][seed as usize % 3]);
        [cluster.edited_sets, cluster.edited] = [&CARTS, &WORKFLOWS].map(Some);
        [cluster.edited_units, cluster.edited_gateway] = [&APPENDING, &ROUTER].map(Some);
        let tunes: [fn(&mut Tuning); 4] = [
            |it| it.suspend_after = SECOND,
            |it| (it.suspend_after, it.large_bytes) = (SECOND, 8),
            |it| (it.suspend_after, it.log_bytes) = (3 * SECOND, 4000),
            |it| it.log_bytes = 1 << 30,
        ];
        cluster.tune = Some(tunes[seed as usize % 4]);
        (0..=GATE).for_each(|node| cluster.start(node));
        cluster.quiesce();
        let increments = Vec::from_iter(COUNTERS.iter().map(|&key| format!("increment {}", char::from(key))));
        increments.iter().for_each(|increment| assert_eq!(cluster.ask(increment), "Done"));
        Run { cluster, shard, seed, random: seed, increments, folds: Vec::new(), bookings: Vec::new() }
    }

    fn below(&mut self, count: usize) -> usize {
        self.random = xxh3_64_with_seed(&[], self.random);
        self.random as usize % count
    }

    fn counter(&mut self) -> char {
        COUNTERS[self.below(COUNTERS.len())].into()
    }

    fn wait_up_to(&mut self, milliseconds: usize) {
        let span = self.below(milliseconds * 1000) as Micros;
        self.cluster.wait(span);
    }

    fn send_requests(&mut self, count: usize) {
        for _ in 0..count {
            let (key, booked) = (self.counter(), self.bookings.len());
            match self.below(6) {
                0 | 1 if booked < MOST_TAKES as usize => {
                    let keys = String::from_iter(BTreeSet::from([key, self.counter(), self.counter()]));
                    let fate = ["sold", "released"][self.below(2)];
                    self.bookings.push(format!("{keys} {} {fate}", 4u64.pow(booked as u32)));
                    self.cluster.send(&format!("book {}", self.bookings[booked]))
                }
                2 if booked > 0 => {
                    let at = self.below(booked);
                    self.cluster.send(&format!("finish {}", self.bookings[at]))
                }
                3 => {
                    self.folds.push(format!("{key}{};", self.folds.len()));
                    self.cluster.send(&format!("say {}", self.folds.last().unwrap()))
                }
                _ => {
                    self.increments.push(format!("increment {key}{}", self.increments.len()));
                    self.cluster.send(self.increments.last().unwrap())
                }
            };
            self.wait_up_to(4);
        }
    }

    /// The node misses some requests. Their senders may not hear the outcomes either.
    fn fall_behind(&mut self, node: NodeId) {
        self.cluster.cut_off.insert(node);
        self.wait_up_to(3000);
        if self.below(3) == 0 {
            self.cluster.disconnect(&UNITS, &FLOWS);
        }
        let count = self.below(20);
        self.send_requests(count);
        self.wait_up_to(4000);
        self.cluster.cut_off.clear();
    }

    /// Lets the node fetch a part of a snapshot, if it needs one.
    fn fetch_a_while(&mut self, node: NodeId) {
        let limit = self.cluster.now + 2 * SECOND;
        self.cluster.history.clear();
        let is_fetching = |it: &Cluster| it.group_digests(node).contains(&None);
        let (undone_by, shard) = (self.cluster.now + 100 * MILLISECOND, self.shard);
        // After a restart, it first undoes a part of the last copy.
        self.cluster.run_until(|it| it.now >= undone_by || !is_fetching(it) || it.packets(&shard, &[node]).len() > 8);
        self.cluster.run_until(|it| it.now >= limit || is_fetching(it));
        let count = self.below(4);
        self.send_requests(count);
        let most = [4, 20, 40][self.below(3)];
        self.wait_up_to(most);
    }

    /// Restarts a node, which loses what it had not synced.
    fn restart(&mut self, node: NodeId) {
        self.cluster.hung_logs.remove(&node);
        self.cluster.hung_stores.remove(&node);
        self.cluster.start(node);
    }

    fn interrupt(&mut self, node: NodeId) {
        let other = self.shard[self.below(3)];
        match self.below(7) {
            0 => self.restart(other),
            1 => self.fall_behind(node),
            2 => _ = self.cluster.hung_stores.insert(node),
            3 => {
                self.cluster.hung_logs.insert(node, Default::default());
                self.wait_up_to(10);
                self.restart(node);
            }
            4 => self.restart(node),
            _ => {
                self.restart(node);
                self.fall_behind(node);
            }
        }
    }

    /// Empties these disks, and founds the shard from the others.
    fn recover(&mut self, lost: &[NodeId]) {
        for node in self.shard {
            if lost.contains(&node) {
                self.cluster.put_data(node, Data::default());
            }
            if lost.contains(&node) || self.cluster.hung_stores.contains(&node) || self.below(2) == 0 {
                self.restart(node);
            }
        }
        let (cluster, shard) = (&mut self.cluster, self.shard);
        let (before, limit) = (cluster.notices.len(), cluster.now + 60 * SECOND);
        let is_founded = |it: &Cluster| it.notices[before..].iter().any(|it| it.1.starts_with("founds"));
        let settled = cluster.now + 2 * SECOND;
        let is_over =
            |it: &Cluster| is_founded(it) || it.now > settled && shard.iter().all(|&node| it.status(node).ready);
        while !is_over(cluster) {
            assert!(cluster.now < limit, "seed {}: the shard is not founded", self.seed);
            let founder = shard.into_iter().find(|&node| cluster.status(node).needs_founding);
            founder.into_iter().for_each(|node| cluster.ask_to_found(node));
            cluster.wait(10 * MILLISECOND);
        }
    }

    fn round(&mut self) {
        let node = self.shard[self.below(3)];
        self.send_requests(10);
        self.wait_up_to(4000);
        let backup = self.cluster.data(node);
        self.send_requests(3);
        self.fall_behind(node);
        match self.below(5) {
            0 => {}
            1 => self.cluster.restart_with(node, backup),
            _ => self.cluster.restart_with(node, Data::default()),
        }
        self.fetch_a_while(node);
        for _ in 0..self.below(4) {
            self.interrupt(node);
            self.fetch_a_while(node);
        }
        let others = Vec::from_iter(self.shard.into_iter().filter(|&it| it != node));
        self.recover(&others);
        match self.below(4) {
            0 => self.restart(node),
            // Its new peers have only a part of what it had.
            1 => {
                self.fetch_a_while(others[0]);
                self.recover(&[node]);
            }
            _ => {}
        }
        self.cluster.cut_links.clear();
        self.cluster.wait(8 * SECOND);
    }

    fn count(&mut self, key: char) -> u64 {
        let answer = self.cluster.ask(&format!("count {key}"));
        let units = answer.trim_matches(|it: char| !it.is_ascii_digit()).parse();
        units.ok().filter(|_| answer.starts_with("Units")).unwrap_or_else(|| panic!("seed {}: {answer}", self.seed))
    }

    /// Sends every increment again. A counter then lacks only takes, each at most once, and only those that `may_count`.
    fn check_counters(&mut self, may_count: fn(&str) -> bool) {
        self.increments.iter().for_each(|it| assert_eq!(self.cluster.ask(it), "Done", "seed {}", self.seed));
        for key in COUNTERS.iter().map(|&key| char::from(key)) {
            let added = self.increments.iter().filter(|it| it.starts_with(&format!("increment {key}"))).count();
            let taken = (added as u64 * BATCH).wrapping_sub(self.count(key));
            let counts = |event: &str| event.split(' ').next().unwrap().contains(key) && may_count(event);
            let possible: u64 = self.bookings.iter().zip(0..).filter(|it| counts(it.0)).map(|it| 4u64.pow(it.1)).sum();
            // A request whose workflow is forgotten runs again.
            let is_right = if self.shard == UNITS { taken & !possible == 0 } else { taken < BATCH };
            assert!(is_right, "seed {}: `{key}` lacks {taken:#b}, and may lack {possible:#b}", self.seed);
        }
    }

    /// Lets every workflow finish, and cancels whatever waits for an operator.
    fn finish(&mut self) {
        self.bookings.iter().for_each(|event| _ = self.cluster.ask(&format!("finish {event}")));
        for _ in 0..8 {
            self.cluster.wait(6 * SECOND);
            for leader in Vec::from_iter(FLOWS.into_iter().filter(|&node| self.cluster.status(node).leader)) {
                let listed = self.cluster.workflows(leader).into_iter().filter(|it| it.waits_for == WaitsFor::Operator);
                listed.for_each(|it| self.cluster.end(leader, it.workflow));
            }
        }
    }

    fn check_the_end(&mut self) {
        let seed = self.seed;
        for leader in Vec::from_iter(FLOWS.into_iter().filter(|&node| self.cluster.status(node).leader)) {
            let left = self.cluster.workflows(leader);
            assert!(left.is_empty(), "seed {seed}: {left:?} never end");
            assert_eq!(self.cluster.figure(leader, "workflows_in_flight"), 0, "seed {seed}");
        }
        for key in COUNTERS.iter().map(|&key| char::from(key)) {
            let more = self.count(key) + 1;
            let answer = self.cluster.ask(&format!("probe {key} {more}"));
            assert!(answer.starts_with("Short"), "seed {seed}: `{key}` is {answer}, and nothing is listed");
            let value = self.cluster.ask(&format!("hear {key}"));
            let twice = self.folds.iter().find(|event| value.matches(*event).count() > 1);
            assert!(self.shard == FLOWS || twice.is_none(), "seed {seed}: {value} has a fold twice");
        }
        for event in &self.bookings {
            let answer = self.cluster.ask(&format!("book {event}"));
            // A workflow that finds its own forgotten commit is cancelled, and says that it was abandoned.
            let is_abandoned = answer == "500" && self.shard == FLOWS && event.ends_with("sold");
            let is_final = answer.parse::<u16>().is_err() || answer == "409" || is_abandoned;
            assert!(is_final, "seed {seed}: `{event}` is told {answer}");
        }
        self.cluster.quiesce();
        let [first, others @ ..] = self.shard.map(|node| self.cluster.group_digests(node));
        assert!(!first.contains(&None) && others.iter().all(|it| *it == first), "seed {seed}: the replicas differ");
    }
}

fn run(seed: u64, shard: [NodeId; 3]) {
    let mut run = Run::new(seed, shard);
    for _ in 0..2 {
        run.round();
        run.check_counters(|_| true);
    }
    run.finish();
    run.check_counters(|event| event.ends_with("sold"));
    run.check_the_end();
}

#[test]
fn nothing_is_counted_twice_or_stays_held_when_the_counters_shard_is_recovered() {
    (0..27).for_each(|seed| run(seed, UNITS));
}

#[test]
fn every_workflow_ends_when_its_own_shard_is_recovered() {
    (0..12).for_each(|seed| run(seed, FLOWS));
}
