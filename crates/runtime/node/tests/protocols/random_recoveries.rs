//! Random schedules in which the shards of workflows and of counters lose most of their disks again and again, among
//! cuts, late packets and restarts. An operator does what the manual says about whatever is listed.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::program::{ROLES, show};

const USUAL: &Schema = ROLES[0].schema;
static SCHEMA: Schema = Schema {
    tables: &[
        Table { sealed_at: Some(1), kind: TableKind::Lattice { limit: None }, ..USUAL.tables[0] },
        Table { ..USUAL.tables[1] },
    ],
    ..*USUAL
};
static PROGRAMS: [Program; 2] = [role(0, &[]), role(1, &[(0, 1, buy)])];
/// The identities of requests. The bank declines those that begin with `d`.
const IDENTITIES: [&str; 6] = ["d1", "d2", "d3", "p1", "p2", "p3"];
static GATEWAY: Program = Program { schema: &SCHEMA, part: Part::Gateway { route }, earlier: &[] };

const fn role(role: RoleId, workflows: &'static [(StepId, Version, WorkflowFn)]) -> Program {
    Program { schema: &SCHEMA, part: Part::Role { role, route, workflows, folds: &[], rules: &[] }, earlier: &[] }
}

fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let op = match Vec::from_iter(request.target.split(' ').map(str::as_bytes))[..] {
        [b"add", key, fact] => Op::Merge { table: 0, writes: vec![(key.into(), Facts::one(fact, b""))] },
        [b"read", key] => Op::Read { table: 0, keys: vec![key.into()], may_give_up: false },
        [b"buy", key, id] => {
            Op::Once { role: 1, version: 1, key: key.into(), identity: id.into(), event: [key, id].concat().into() }
        }
        _ => {
            let increment = Increment { key: b"u"[..].into(), identity: Bytes::default(), amount: 1000 };
            Op::Increment { table: 1, increments: vec![increment] }
        }
    };
    let durable = matches!(op, Op::Once { .. });
    Ok(Routed { name: "", durable, flow: Box::pin(async move { show(cx.perform(0, op).await) }) })
}

/// The event, which is also the body of the call, is a key of one byte and then an identity.
fn buy(cx: Cx, event: &[u8]) -> Flow {
    let (key, is_paid, body) = (Bytes::from(&event[..1]), is_paid(event), Bytes::from(event));
    let call = Call {
        service: "bank",
        method: "POST",
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    };
    Box::pin(async move {
        cx.schedule(Schedule { fence_at_once: true, ..Schedule::default() });
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key }).await;
        if !matches!(sealed_value, Outcome::SealedValue(_)) {
            return show(sealed_value);
        }
        let taken = cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        if taken != Outcome::Done {
            return show(taken);
        }
        cx.perform(3, Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |_, _| true }).await;
        let verdict = if is_paid { Verdict::Commit { payload: Bytes::default() } } else { Verdict::Release };
        cx.schedule(Schedule { answer_with_decision: true, ..Schedule::default() });
        cx.perform(4, Op::Settle { holds: vec![(1, verdict.clone()), (2, verdict)] }).await;
        show(if is_paid { sealed_value } else { Outcome::Done })
    })
}

fn is_paid(body: &[u8]) -> bool {
    body[1] != b'd'
}

struct Run {
    cluster: Cluster,
    sent: Vec<(String, RequestId)>,
    /// The bodies of the calls that the operator has refunded.
    refunded: BTreeSet<Bytes>,
    random: u64,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut cluster = Cluster::with_groups(1 + seed as usize % 2);
        [cluster.edited_sets, cluster.edited, cluster.edited_gateway] =
            [&PROGRAMS[0], &PROGRAMS[1], &GATEWAY].map(Some);
        cluster.coordinators = seed.is_multiple_of(3);
        if seed % 5 < 2 {
            cluster.tune = Some(|tuning| tuning.suspend_after = SECOND / 2);
        }
        (0..=GATE).for_each(|node| cluster.start(node));
        cluster.quiesce();
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("restock"), "Done");
        Run { cluster, sent: Vec::new(), refunded: BTreeSet::new(), random: seed }
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn below(&mut self, count: usize) -> usize {
        self.random = xxh3_64_with_seed(&[], self.random);
        self.random as usize % count
    }

    fn send(&mut self, target: String) {
        let id = self.cluster.send(&target);
        self.sent.push((target, id));
    }

    /// The bodies of the calls that have paid for a key, and have not been refunded.
    fn charges(&self, key: u8) -> BTreeSet<Bytes> {
        let paid = self.cluster.bodies.iter().filter(|body| body[0] == key && is_paid(body));
        paid.filter(|body| !self.refunded.contains(*body)).cloned().collect()
    }

    /// Loses every disk of the shard but one, and that is of a replica which has been cut off, if there is any.
    fn recover(&mut self, shard: [NodeId; 3]) {
        let any = self.one_of(&shard);
        let cluster = &mut self.cluster;
        let survivor = shard.into_iter().find(|&node| cluster.cut_links.contains(&(node, node))).unwrap_or(any);
        shard.into_iter().filter(|&node| node != survivor).for_each(|node| cluster.restart_with(node, Data::default()));
        cluster.cut_links.retain(|link| !shard.contains(&link.0) || !shard.contains(&link.1));
        // If the last founding still keeps their places vacant, the blank replicas just take those.
        let (before, limit) = (cluster.notices.len(), cluster.now + 10 * SECOND);
        let is_founded = |it: &Cluster| it.notices[before..].iter().any(|it| it.1.starts_with("founds"));
        let is_over = |it: &Cluster| is_founded(it) || shard.iter().all(|&node| it.status(node).ready);
        while !is_over(cluster) {
            assert!(cluster.now < limit, "the shard is not founded");
            let founder = shard.into_iter().find(|&node| cluster.status(node).needs_founding);
            founder.into_iter().for_each(|node| cluster.ask_to_found(node));
            let until = cluster.now + 100 * MILLISECOND;
            cluster.run_until(|it| is_over(it) || it.now >= until);
        }
    }

    /// Cancels what waits for an operator, refunding a key in doubt first, and resolves the calls that are not retried.
    fn operate(&mut self) {
        for leader in Vec::from_iter(FLOWS.into_iter().filter(|&node| self.cluster.status(node).leader)) {
            for listed in self.cluster.workflows(leader) {
                if listed.waits_for == WaitsFor::Operator {
                    if listed.identity.is_empty() && listed.units.is_empty() {
                        self.refunded.extend(self.charges(u8::from_str_radix(&listed.key, 16).unwrap()));
                    }
                    self.cluster.end(leader, listed.workflow);
                } else if let Some(call) = listed.stuck_call.filter(|call| call.expired) {
                    self.cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
                }
            }
        }
    }

    fn step(&mut self, turn: usize) {
        let (key, identity) = (char::from(b'A' + (turn / 10 + self.below(2)) as u8), self.one_of(&IDENTITIES));
        let all = Vec::from_iter(0..=GATE);
        let [node, other] = [(); 2].map(|()| self.one_of(&all[..GATE as usize]));
        let (flow, set) = (self.one_of(&FLOWS), self.one_of(&SETS));
        match self.below(30) {
            0..4 => self.send(format!("add {key} <{turn}>")),
            4..9 => self.send(format!("buy {key} {identity}")),
            9 | 10 => {
                self.cluster.disconnect(&[flow], &FLOWS);
                self.cluster.disconnect(&FLOWS, &[flow]);
            }
            11 => self.cluster.disconnect(&FLOWS, &UNITS),
            12 => self.cluster.disconnect(&FLOWS, &[set]),
            13 => self.cluster.disconnect(&FLOWS, &Vec::from_iter(SETS.into_iter().filter(|&it| it != set))),
            14 => self.cluster.disconnect(&[set], &all),
            15 => self.cluster.disconnect(&SETS, &SETS),
            16 => self.cluster.cut_links.retain(|link| !SETS.contains(&link.0) && !SETS.contains(&link.1)),
            17 => self.cluster.cut_links.retain(|link| !UNITS.contains(&link.1)),
            18 => self.cluster.deliver_lost(node, other),
            19 => self.cluster.start(node),
            20 | 28 => self.cluster.stuck = self.cluster.stuck.xor(Some("")),
            21 => self.cluster.wait(4 * SECOND),
            22 => self.operate(),
            23..26 => self.recover(FLOWS),
            26 => {
                self.recover(UNITS);
                self.cluster.send("restock");
            }
            27 if SETS.iter().all(|&it| self.cluster.status(it).ready) => {
                self.cluster.restart_with(set, Data::default())
            }
            _ => self.cluster.cut_links.clear(),
        }
        let most = self.one_of(&[8, 40, 400]);
        let (packets, until) = (self.cluster.history.len() + self.below(most), self.cluster.now + SECOND);
        self.cluster.run_until(|cluster| cluster.history.len() >= packets || cluster.now >= until);
    }

    fn heal(&mut self) {
        (self.cluster.stuck, self.cluster.cut_links) = Default::default();
        for _ in 0..5 {
            self.cluster.wait(5 * SECOND);
            self.operate();
        }
    }

    fn check(mut self, seed: u64) {
        let mut buyers = BTreeMap::new();
        for (target, id) in std::mem::take(&mut self.sent) {
            let [command, key, word] = Vec::from_iter(target.split(' '))[..] else { unreachable!() };
            let (answer, value) = (self.cluster.answer(id), self.cluster.ask(&format!("read {key}")));
            let context = format!("seed {seed}: `{target}` was told `{answer}`, and the key is `{value}`");
            match (command, &answer[..]) {
                ("add", "Done") => assert!(value.contains(word), "{context}"),
                ("add", "Sealed") => assert!(!value.contains(word), "{context}"),
                ("buy", _) if answer.starts_with("sealed") => {
                    assert!(
                        answer == value && *buyers.entry(key.to_string()).or_insert(target.clone()) == target,
                        "{context}"
                    )
                }
                _ => {}
            }
            let charges = self.charges(key.as_bytes()[0]);
            assert!(charges.len() <= 1, "{context}, but it was paid for by {charges:?}");
        }
    }
}

#[test]
fn no_forced_recovery_of_workflows_or_counters_pays_twice_or_loses_an_add() {
    for seed in 0..100 {
        let mut run = Run::new(seed);
        (0..80).for_each(|turn| run.step(turn));
        run.heal();
        run.check(seed);
    }
}
