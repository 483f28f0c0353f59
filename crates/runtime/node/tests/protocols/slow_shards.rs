//! A shard whose replicas are all slow, and which has very many callers.

use std::ops::RangeInclusive;

use becalm_node::sim_hooks::messages_in;
use becalm_node::{Credits, Input, Layout, MILLISECOND, Micros, Node, NodeId, RequestId, SECOND, Time, Tuning};

use crate::cells::tell;
use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

const CALLERS: NodeId = 180;
/// The replicas are far slower than real ones, so they grant less.
const CREDITS: RangeInclusive<Credits> = 4..=128;
/// The callers together begin an increment this often.
const GAP: Micros = 250;

fn with_many_callers() -> Cluster {
    let roles = [SETS, FLOWS, UNITS].map(|shard| vec![shard.into()]).into();
    let mut cluster = Cluster::default();
    (cluster.now, cluster.recut) =
        (1_000_000 * SECOND, Some(Layout::new(1, 0, roles, (GATE + CALLERS) as usize, |_| 1)));
    cluster.tune = Some(|tuning| *tuning = Tuning { credits: CREDITS, bucket_bits: 8, ..Default::default() });
    (0..GATE + CALLERS).for_each(|node| cluster.start(node));
    let mut cluster = cluster.founded();
    for caller in GATE..GATE + CALLERS {
        let id = cluster.send_to(caller, &format!("increment u first{caller}"));
        assert_eq!(cluster.answer(id), "Done");
    }
    cluster
}

/// A replica that takes in all that has come, and is then away for as long as those messages and its own take.
struct Replica {
    id: NodeId,
    away: Option<(Node, Micros)>,
}

impl Replica {
    fn turn(&mut self, cluster: &mut Cluster, cost: Micros) {
        if self.away.as_ref().is_some_and(|(_, until)| cluster.now < *until) {
            return;
        }
        self.away.take().into_iter().for_each(|(node, _)| _ = cluster.swap(self.id, Some(node)));
        let (before, now) = (cluster.figure(self.id, "messages_sent"), Time(cluster.now));
        let packets = Vec::from_iter(cluster.lost.extract_if(.., |packet| packet.1 == self.id));
        tell(cluster, self.id, |node| {
            packets.iter().for_each(|(from, _, bytes)| node.handle(now, Input::Packet { from: *from, bytes }))
        });
        cluster.flush(self.id);
        let received = packets.iter().map(|(.., bytes)| messages_in(bytes) as u64).sum::<u64>();
        let messages = received + cluster.figure(self.id, "messages_sent") - before;
        let mut node = cluster.swap(self.id, None).unwrap();
        node.report_rest(MILLISECOND.saturating_sub(messages * cost));
        node.report_delay(messages * cost);
        self.away = Some((node, cluster.now + messages * cost));
    }
}

#[derive(Debug, Default)]
struct Figures {
    done: u64,
    /// The most that any replica has had in flight, all of which is for others.
    most_rpcs: u64,
    resends: u64,
}

struct Load {
    cluster: Cluster,
    replicas: [Replica; 3],
    open: Vec<RequestId>,
    begun: u64,
}

impl Load {
    fn new() -> Load {
        let mut cluster = with_many_callers();
        cluster.disconnect(&Vec::from_iter(0..GATE + CALLERS), &UNITS);
        Load { cluster, replicas: UNITS.map(|id| Replica { id, away: None }), open: Vec::new(), begun: 0 }
    }

    fn resends(&self) -> u64 {
        (GATE..GATE + CALLERS).map(|node| self.cluster.figure(node, "resends")).sum()
    }

    /// Goes on for a span in which each message takes a replica so many microseconds.
    fn run(&mut self, span: Micros, cost: Micros) -> Figures {
        let (began, begun, resends, mut figures) = (self.cluster.now, self.begun, self.resends(), Figures::default());
        let cluster = &mut self.cluster;
        while cluster.now < began + span {
            while (self.begun - begun) * GAP < cluster.now - began {
                self.begun += 1;
                let caller = GATE + (self.begun % u64::from(CALLERS)) as NodeId;
                self.open.push(cluster.send_to(caller, &format!("increment u{} {}", self.begun % 997, self.begun)));
            }
            for replica in &mut self.replicas {
                replica.turn(cluster, cost);
                let gauges = replica.away.iter().flat_map(|(node, _)| node.status(Time(cluster.now)).gauges);
                figures.most_rpcs =
                    gauges.filter(|it| it.0 == "rpcs_in_flight").fold(figures.most_rpcs, |a, b| a.max(b.1));
            }
            cluster.drain();
            cluster.history.clear();
            // The cluster would otherwise move on to its next timer, however far off that is.
            cluster.now += MILLISECOND;
            (0..GATE + CALLERS).filter(|node| !UNITS.contains(node)).for_each(|node| cluster.flush(node));
        }
        self.open
            .retain(|&id| cluster.answer_so_far(id).inspect(|it| figures.done += u64::from(it == "Done")).is_none());
        Figures { resends: self.resends() - resends, ..figures }
    }
}

/// A stall begins the trouble. The replicas then have about five sixths of the time that the load needs, and at last enough.
#[test]
fn the_followers_of_a_slow_shard_forward_no_more_than_one_grant_and_the_shard_recovers() {
    let mut load = Load::new();
    let figures = [(1, 60), (2, 1000), (3, 150), (3, 60)].map(|(seconds, cost)| load.run(seconds * SECOND, cost));
    println!("{figures:#?}");
    assert!(figures[1].most_rpcs > 0, "nothing was forwarded");
    assert!(figures.iter().all(|it| it.most_rpcs <= u64::from(*CREDITS.end())), "{figures:?}");
    let last = load.run(SECOND, 60);
    assert!(last.done >= SECOND / GAP * 95 / 100 && last.resends == 0, "{last:?}");
}

/// The followers' logs hang, so the leader commits nothing, though it has time and grants all that it can.
#[test]
fn a_leader_that_cannot_commit_is_sent_few_copies() {
    const REQUESTS: u64 = 3000;
    let mut cluster = stocked(1);
    cluster.hung_logs.extend(UNITS[1..].iter().map(|&node| (node, Default::default())));
    let mut increments = Vec::new();
    for n in 0..REQUESTS {
        increments.push(cluster.send(&format!("increment u{n} {n}")));
        if n % 100 == 0 {
            cluster.wait(10 * MILLISECOND);
        }
    }
    cluster.wait(500 * MILLISECOND);
    let resends = cluster.figure(GATE, "resends");
    for &node in &UNITS[1..] {
        while cluster.sync_one(node) {}
        cluster.hung_logs.remove(&node);
    }
    increments.into_iter().for_each(|id| assert_eq!(cluster.answer(id), "Done"));
    assert!(resends < REQUESTS / 5, "{resends} resends");
}

/// Nearly all of these requests are over the budget for copies.
#[test]
fn many_requests_for_a_leader_that_falls_silent_follow_its_successor_within_one_backoff() {
    let mut cluster = stocked(1);
    let leader = cluster.leader(UNITS);
    cluster.cut_off.insert(leader);
    let increments = Vec::from_iter((0..3000).map(|n| cluster.send(&format!("increment u{n} {n}"))));
    cluster.run_until(|cluster| UNITS.iter().any(|&node| node != leader && cluster.status(node).leader));
    let elected_at = cluster.now;
    increments.into_iter().for_each(|id| assert_eq!(cluster.answer(id), "Done"));
    assert!(cluster.now <= elected_at + 410 * MILLISECOND, "after {} µs", cluster.now - elected_at);
}

#[test]
fn many_requests_for_a_leader_that_is_out_of_reach_find_a_relay_within_half_a_second() {
    let mut cluster = stocked(1);
    let (leader, began) = (cluster.leader(UNITS), cluster.now);
    cluster.cut_from_gateway.insert(leader);
    let increments = Vec::from_iter((0..3000).map(|n| cluster.send(&format!("increment u{n} {n}"))));
    increments.into_iter().for_each(|id| assert_eq!(cluster.answer(id), "Done"));
    assert!(cluster.now < began + SECOND / 2, "after {} µs", cluster.now - began);
}

#[test]
fn a_follower_drops_a_copy_of_what_it_is_forwarding() {
    let mut cluster = stocked(1);
    let [leader, follower, other] = UNITS;
    cluster.cut_from_gateway.extend([leader, other]);
    cluster.disconnect(&[leader], &[follower]);
    let count = cluster.send("count u");
    cluster.run_until(|cluster| cluster.figure(follower, "rpcs_in_flight") > 0);
    let forward = cluster.history.iter().rfind(|packet| (packet.0, packet.1) == (GATE, follower)).unwrap().2.clone();
    (0..10).for_each(|_| cluster.input(follower, Input::Packet { from: GATE, bytes: &forward }));
    assert_eq!(cluster.figure(follower, "rpcs_in_flight"), 1);
    cluster.drain();
    cluster.deliver_lost(leader, follower);
    assert_eq!((cluster.answer(count).as_str(), cluster.figure(follower, "rpcs_in_flight")), ("Units([1])", 0));
}
