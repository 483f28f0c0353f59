//! Forced recoveries of each kind of shard, with several groups and with requests coming all the while, in which some node is killed.
//!
//! The surviving disks have all that was acknowledged, so nothing at all may be forgotten.

use std::collections::BTreeSet;

use becalm_node::{MILLISECOND, NodeId, RequestId, SECOND, WaitsFor};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};

const STOCK: usize = 40;
/// A shard has been founded before it has sent or received this many packets.
const FOUNDING_STEPS: usize = 50;

#[derive(Clone, Copy, Debug)]
struct Case {
    /// The index of the role whose shard is recovered.
    role: usize,
    replicas: usize,
    /// Whether a majority loses its data, or every replica its anchor.
    loses_data: bool,
    victim: NodeId,
    step: usize,
}

struct Run {
    cluster: Cluster,
    shard: Vec<NodeId>,
    sent: Vec<(String, RequestId)>,
    visits: usize,
    /// The calls that the service had never received, and whose money the operator has therefore taken.
    paid_by_hand: Vec<String>,
}

impl Run {
    fn new(Case { role, replicas, .. }: Case) -> Run {
        let shards = shards(role, replicas);
        let shard = shards[role].clone();
        let mut cluster = Cluster::with_shards(3, shards.map(|shard| vec![shard]).into());
        (0..STOCK).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
        // The payments of every other visit stay open until the end.
        (cluster.stuck, cluster.hangs) = (Some("slow"), true);
        Run { cluster, shard, sent: Vec::new(), visits: 0, paid_by_hand: Vec::new() }
    }

    /// Adds to a new key, counts the visit, and begins two rival checkouts of the key before.
    fn visit(&mut self) {
        self.visits += 1;
        let (new, old) = (key(self.visits), key(self.visits - 1));
        let count = format!("increment c{} {new}", self.visits % 4);
        for request in [format!("add {new} a"), count, format!("buy {old} 1"), format!("buy {old} 2")] {
            let id = self.cluster.send(&request);
            self.sent.push((request, id));
        }
    }

    /// The first replica that keeps its data is to be the founder. Unless it is the only one, it misses the latest entries of
    /// group 1, which must then go on from another's log; or in a shard that has no groups, the latest adds.
    fn stall(&mut self, loses_data: bool) {
        let (lost, kept) = self.shard.split_at(if loses_data { self.shard.len() / 2 + 1 } else { 0 });
        let lost = lost.to_vec();
        self.cluster.wait(3 * SECOND);
        if kept.len() > 1 {
            let leader = self.shard.iter().find(|&&node| self.cluster.status(node).leads.contains(&1));
            self.cluster.disconnect(&[*leader.unwrap_or(&GATE)], &kept[..1]);
        }
        (0..4).for_each(|_| self.visit());
        self.cluster.wait(100 * MILLISECOND);
        self.visit();
        if loses_data {
            self.cluster.drain();
            lost.iter().for_each(|&node| self.cluster.restart_with(node, Data::default()));
        } else {
            self.advance(25);
            self.cluster.anchors.retain(|node, _| !self.shard.contains(node));
            self.shard.iter().for_each(|&node| self.cluster.start(node));
        }
        self.cluster.drain();
        self.cluster.cut_links.clear();
        self.visit();
        self.cluster.wait(SECOND);
    }

    /// Runs until the shard has sent or received so many more packets.
    fn advance(&mut self, packets: usize) {
        self.cluster.history.clear();
        let concerns_the_shard = |(from, to, _): &&(_, _, _)| self.shard.contains(from) || self.shard.contains(to);
        self.cluster.run_until(|cluster| cluster.history.iter().filter(concerns_the_shard).count() >= packets);
    }

    fn founder(&self) -> Option<NodeId> {
        self.shard.iter().copied().find(|&node| self.cluster.status(node).needs_founding)
    }

    /// Every third victim also loses what it had logged in its last few steps.
    fn recover_with_a_kill(&mut self, Case { victim, step, .. }: Case) {
        self.cluster.ask_to_found(self.founder().expect("the shard waits"));
        for now in 0..step + 100 {
            if now % 100 == 10 {
                self.visit();
            }
            if now + 6 == step && step % 3 == 0 {
                self.cluster.hung_logs.insert(victim, Default::default());
            } else if now == step {
                self.cluster.hung_logs.clear();
                self.cluster.kill(victim);
                self.cluster.wait((step % 2) as u64 * 2 * SECOND);
                self.cluster.start(victim);
            }
            self.advance(1);
        }
        self.cluster.wait(5 * SECOND);
        self.founder().into_iter().for_each(|founder| self.cluster.found(founder));
        self.visit();
    }

    /// Ends every payment, and cancels all that waits for an operator.
    fn settle(&mut self) {
        self.cluster.stuck = None;
        self.cluster.answer_calls();
        for _ in 0..3 {
            self.cluster.wait(5 * SECOND);
            for node in self.cluster.layout().tiers[1][0].clone() {
                let listed = if self.cluster.status(node).leader { self.cluster.workflows(node) } else { Vec::new() };
                for row in listed {
                    match row.stuck_call {
                        Some(call) if call.expired => {
                            if !self.cluster.calls.contains(&call.idempotency_key) {
                                self.paid_by_hand.push(call.idempotency_key.clone());
                            }
                            self.cluster.resolve_by_hand(node, row.workflow, call.idempotency_key)
                        }
                        _ if row.waits_for == WaitsFor::Operator => self.cluster.end(node, row.workflow),
                        _ => {}
                    }
                }
            }
        }
        self.cluster.quiesce();
    }

    fn check(&mut self, case: Case) {
        let (cluster, mut bought, mut counted) = (&mut self.cluster, BTreeSet::new(), 0);
        for (request, id) in &self.sent {
            let first = cluster.answer_so_far(*id).filter(|it| it != "503" && it != "504");
            let [verb, key, _] = request.split(' ').collect::<Vec<_>>()[..] else { unreachable!() };
            match verb {
                "add" if first.as_deref() == Some("Done") => {
                    assert!(cluster.ask(&format!("read {key}")).ends_with(" a"), "`{request}` is lost in {case:?}");
                }
                "increment" => {
                    assert!(first.is_some() || cluster.ask(request) == "Done");
                    counted += 1;
                }
                "buy" => {
                    let last = cluster.ask(request);
                    assert!(last != "504" && first.is_none_or(|it| it == last), "`{request}` gives {last} in {case:?}");
                    if last.starts_with("sealed") {
                        assert!(bought.insert(key), "{key} is bought twice in {case:?}");
                        assert_eq!(cluster.ask(&format!("read {key}")), last, "{case:?}");
                    }
                }
                _ => {}
            }
        }
        cluster.quiesce();
        let mut count = |key: &str| cluster.ask(&format!("count {key}")).replace(|it: char| !it.is_ascii_digit(), "");
        let counts = ["c0", "c1", "c2", "c3", "u"].map(|key| count(key).parse::<usize>().unwrap());
        assert_eq!((counts[..4].iter().sum(), counts[4]), (counted, STOCK - bought.len()), "{case:?}");
        let charges = BTreeSet::from_iter(&cluster.calls).len() + self.paid_by_hand.len();
        assert_eq!(charges, bought.len(), "charges in {case:?}");
        let may_be_backups = case.role == 1 && !case.loses_data;
        assert!(may_be_backups || self.paid_by_hand.is_empty(), "a call is never sent in {case:?}");
    }
}

/// The shard of each role, of which one has this many replicas.
fn shards(role: usize, replicas: usize) -> [Vec<NodeId>; 3] {
    let mut shards = [SETS, FLOWS, UNITS].map(Vec::from);
    shards[role].extend([10, 11].iter().take(replicas - 3));
    shards
}

fn key(visit: usize) -> String {
    format!("{}{visit}", ["slow", "quick"][visit % 2])
}

/// Roughly how many packets a shard sends or receives before all of its replicas have caught up.
fn steps(replicas: usize) -> usize {
    45 * replicas * replicas
}

/// Kills a node at each step of the founding, and at every seventeenth of the catching up. The nodes take turns, and the
/// shard's own have more. With `EVERY_VICTIM=1` each is killed at each of those steps, which takes minutes.
fn recover_with_a_kill_at_each_step(replicas: usize, loses_data: bool) {
    let chosen = (0..FOUNDING_STEPS).chain((FOUNDING_STEPS..steps(replicas)).step_by(17));
    for ((turn, step), role) in chosen.enumerate().flat_map(|it| [0, 1, 2].map(|role| (it, role))) {
        let mut victims = Vec::from_iter(0..7 + replicas as NodeId);
        if std::env::var_os("EVERY_VICTIM").is_none() {
            victims.extend(shards(role, replicas)[role].repeat(2));
            victims = vec![victims[turn * 5 % victims.len()]];
        }
        for victim in victims {
            let case = Case { role, replicas, loses_data, victim, step };
            let mut run = Run::new(case);
            run.stall(case.loses_data);
            run.recover_with_a_kill(case);
            run.settle();
            run.check(case);
        }
    }
}

#[test]
fn three_replicas_that_lost_two_disks_forget_nothing_whatever_is_killed_when() {
    recover_with_a_kill_at_each_step(3, true);
}

#[test]
fn five_replicas_that_lost_three_disks_forget_nothing_whatever_is_killed_when() {
    recover_with_a_kill_at_each_step(5, true);
}

#[test]
fn three_replicas_that_lost_their_anchors_forget_nothing_whatever_is_killed_when() {
    recover_with_a_kill_at_each_step(3, false);
}

#[test]
fn five_replicas_that_lost_their_anchors_forget_nothing_whatever_is_killed_when() {
    recover_with_a_kill_at_each_step(5, false);
}
