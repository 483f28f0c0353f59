//! Leaves and hubs on loopback, with faults, under a clock that moves only when nothing more is on its way.

use std::collections::HashSet;
use std::time::Duration;

use mio::{Events, Poll};

use super::envelope::Envelope;
use super::router::LONGEST_BY_HUB;
use super::*;
use becalm_disk::ClusterIdentity;

/// `A` has the home `A1` and the spare `A2`, and so on. `B` and `SAME_SHARD` form a shard.
const A: NodeId = 0;
const B: NodeId = 1;
const SAME_SHARD: NodeId = 2;
const A1: NodeId = 3;
const A2: NodeId = 4;
const B1: NodeId = 5;
const B2: NodeId = 6;
const NODES: NodeId = 7;
/// The further leaves of a large cluster, which have the hubs of `B`.
const CROWD: std::ops::Range<NodeId> = NODES..NODES + 200;

const STEP: Micros = 20 * MILLISECOND;
const BATCH: Micros = 4 * MILLISECOND;
const QUESTION: &[u8] = b"?";

struct Net {
    now: Time,
    hosts: Vec<(Peers, Poll)>,
    /// These run no iterations, and keep their sockets.
    paused: Vec<NodeId>,
    /// What the first would write to the second is lost.
    muted: Vec<(NodeId, NodeId)>,
    /// These have ended, and refuse connections.
    dead: Vec<NodeId>,
    /// How long `A1` takes to pass on what `A` has for each leaf, if it is slow.
    backlog: Option<fn(NodeId) -> Micros>,
    /// The envelopes that it is holding, each with the time at which it is due.
    held: Vec<(Time, Vec<u8>)>,
    /// From whom, to whom, and how long. Every question is answered, and is not listed.
    received: Vec<(NodeId, NodeId, usize)>,
}

fn directory(id: NodeId, endpoints: &[String]) -> PeerDirectory {
    let nodes = endpoints.iter().enumerate().map(|(id, endpoint)| (format!("n{id}"), endpoint.clone()));
    PeerDirectory::of(nodes, id, ([127, 0, 0, 1], 0).into(), ClusterIdentity::default(), super::tests::key(), None)
}

impl Net {
    fn new() -> Net {
        Net::of(NODES)
    }

    fn of(nodes: NodeId) -> Net {
        let mut hubs = vec![Some([A1, A2]), Some([B1, B2]), Some([B1, B2]), None, None, None, None];
        hubs.resize(nodes as usize, Some([B1, B2]));
        let host = |id: NodeId| {
            let shard = if id == B || id == SAME_SHARD { vec![B, SAME_SHARD] } else { vec![] };
            let map = Map { hubs: hubs.clone(), shard, ..Map::default() };
            let (directory, poll) = (directory(id, &vec![String::new(); nodes as usize]), Poll::new().unwrap());
            (Peers::listen(directory, map, BATCH, poll.registry()).unwrap(), poll)
        };
        let hosts = (0..nodes).map(host).collect();
        let (paused, muted, dead, backlog, held, received) = Default::default();
        let mut net = Net { now: Time(SECOND), hosts, paused, muted, dead, backlog, held, received };
        net.introduce();
        assert_eq!(net.until_answered(), STEP);
        net
    }

    fn peers(&mut self, id: NodeId) -> &mut Peers {
        &mut self.hosts[id as usize].0
    }

    /// Whether it had anything to do.
    fn iteration(&mut self, id: NodeId) -> bool {
        let ((peers, poll), mut events) = (&mut self.hosts[id as usize], Events::with_capacity(64));
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| peers.handle_event(Source::of(event.token()).1, event));
        let (busy, writes, mut askers) = (!peers.ready.is_empty() || peers.may_accept, peers.counts().writes, vec![]);
        peers.receive(self.now, poll.registry(), &mut |from, packet| match packet {
            QUESTION => askers.push(from),
            _ => self.received.push((from, id, packet.len())),
        });
        askers.into_iter().for_each(|asker| peers.send(self.now, asker, vec![]));
        for &(_, to) in self.muted.iter().filter(|muted| muted.0 == id) {
            while peers.router.contacts[to as usize].queue.pop().is_some() {}
        }
        if let (A1, Some(delay), held) = (id, self.backlog, &mut self.held) {
            let queue = &mut peers.router.contacts[B1 as usize].queue;
            let mut due = Vec::from_iter(held.extract_if(.., |it| it.0 <= self.now).map(|it| it.1));
            while let Some(frame) = queue.pop() {
                let mut rest = &frame.bytes[..];
                while let Ok(envelope) = Envelope::take(&mut rest) {
                    let mut bytes = Vec::new();
                    envelope.put(&mut bytes);
                    if envelope.from == A { held.push((self.now + delay(envelope.to), bytes)) } else { due.push(bytes) }
                }
            }
            due.iter().for_each(|bytes| queue.push(self.now, &Envelope::take(&mut &bytes[..]).unwrap()));
            if !due.is_empty() && !std::mem::replace(&mut peers.router.contacts[B1 as usize].listed, true) {
                peers.router.waiting.push(B1);
            }
        }
        peers.flush(self.now, poll.registry());
        busy || peers.counts().writes > writes
    }

    fn step(&mut self, time: Micros) {
        self.now += time;
        let nodes = 0..self.hosts.len() as NodeId;
        let running: Vec<_> = nodes.filter(|id| !self.paused.contains(id) && !self.dead.contains(id)).collect();
        let mut quiet_rounds = 0;
        while quiet_rounds < 3 {
            let busy = running.iter().filter(|&&id| self.iteration(id)).count() > 0;
            quiet_rounds = if busy { 0 } else { quiet_rounds + 1 };
            std::thread::sleep(Duration::from_micros(50 * quiet_rounds));
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, packet: &[u8]) {
        self.hosts[from as usize].0.send(self.now, to, packet.into());
    }

    /// `A` asks `B` at every step for so long. Returns how many answers came.
    fn ask_for(&mut self, time: Micros) -> u64 {
        self.received.clear();
        for _ in 0..time / STEP {
            self.send(A, B, QUESTION);
            self.step(STEP);
        }
        self.received.len() as u64
    }

    /// Tells every node where the others listen.
    fn introduce(&mut self) {
        let endpoint = |id: NodeId| match self.dead.contains(&id) {
            true => "127.0.0.1:1".into(),
            false => self.hosts[id as usize].0.listener.local_addr().unwrap().to_string(),
        };
        let endpoints = Vec::from_iter((0..self.hosts.len() as NodeId).map(endpoint));
        self.hosts.iter_mut().zip(0..).for_each(|(host, id)| host.0.directory = directory(id, &endpoints));
    }

    /// `A` asks those of the crowd that have not answered five times a second, as a probation does. Returns who have.
    fn ask_the_crowd(&mut self, time: Micros) -> HashSet<NodeId> {
        let mut answered = HashSet::new();
        for step in 0..time / BATCH {
            if step % 50 == 0 {
                CROWD.filter(|id| !answered.contains(id)).for_each(|id| self.send(A, id, QUESTION));
            }
            self.step(BATCH);
            answered.extend(self.received.drain(..).map(|it| it.0));
        }
        answered
    }

    fn until_answered(&mut self) -> Micros {
        STEP * (1..500).find(|_| self.ask_for(STEP) > 0).expect("no answer came")
    }

    fn total(&self, count: fn(&Counts) -> u64) -> u64 {
        self.hosts.iter().map(|host| count(host.0.counts())).sum()
    }

    fn linked(&mut self, id: NodeId) -> HashSet<NodeId> {
        (0..NODES).filter(|&peer| self.peers(id).peers[peer as usize].link().is_some()).collect()
    }

    /// Ends all faults, and checks that everything goes by the two homes again, and that direct fallbacks leave no link.
    fn heal(&mut self) {
        (self.paused, self.muted) = (vec![], vec![]);
        self.ask_for(2 * SECOND);
        let forwarded = |net: &mut Net| [A1, A2, B1, B2].map(|hub| net.peers(hub).counts().packets_forwarded);
        let [a1, a2, b1, b2] = forwarded(self);
        assert_eq!(self.ask_for(10 * STEP), 10);
        assert_eq!(forwarded(self), [a1 + 20, a2, b1 + 20, b2]);
        (0..3).for_each(|_| self.step(SWEEP_EVERY));
        assert!(!self.linked(A).contains(&B));
    }
}

#[test]
fn packets_go_by_the_hubs_unless_they_stay_in_a_shard_or_are_long() {
    let mut net = Net::new();
    assert_eq!((net.linked(A), net.linked(B), net.linked(A1)), ([A1].into(), [B1].into(), [A, B1].into()));
    net.received.clear();
    net.send(B, SAME_SHARD, &[0; 3]);
    net.send(A, B, &vec![0; LONGEST_BY_HUB + 1]);
    while net.received.len() < 2 {
        net.step(0);
    }
    net.received.sort();
    assert_eq!(net.received, [(A, B, LONGEST_BY_HUB + 1), (B, SAME_SHARD, 3)]);
    assert_eq!(net.total(|counts| counts.packets_forwarded), 4);
    assert_eq!(net.ask_for(STEP), 1);
    assert_eq!(net.total(|counts| counts.packets_direct_fallback), 0);
}

#[test]
fn a_busy_leaf_writes_to_its_hub_once_in_a_batch() {
    let mut net = Net::new();
    let before = net.peers(A).counts().writes;
    net.received.clear();
    for _ in 0..20 * BATCH / MILLISECOND {
        [B, SAME_SHARD].into_iter().for_each(|to| net.send(A, to, &[]));
        net.step(MILLISECOND);
    }
    assert!(net.peers(A).counts().writes - before <= 20 + HUB_BURST);
    net.step(BATCH);
    assert_eq!(net.received.len(), 160);
}

#[test]
fn an_idle_cluster_is_silent() {
    let mut net = Net::new();
    let writes = net.total(|counts| counts.writes);
    (0..20).for_each(|_| net.step(SECOND));
    assert_eq!(net.total(|counts| counts.writes), writes);
    assert!(net.hosts.iter().all(|host| host.0.next_iteration() == Time::MAX));
}

#[test]
fn a_paused_hub_is_replaced_by_the_spare() {
    for hub in [A1, B1] {
        let mut net = Net::new();
        net.paused.push(hub);
        assert!(net.until_answered() < 700 * MILLISECOND);
        assert_eq!(net.ask_for(SECOND), SECOND / STEP);
        assert!(!net.linked(A).contains(&B));
        net.heal();
    }
}

#[test]
fn a_hub_whose_links_close_is_replaced_at_once() {
    let mut net = Net::new();
    let link_ids: Vec<_> = net.peers(A1).links.iter().map(|(link_id, _)| link_id).collect();
    link_ids.into_iter().for_each(|link_id| net.peers(A1).close(link_id));
    net.paused.push(A1);
    net.step(STEP);
    assert_eq!(net.until_answered(), STEP);
    net.heal();
}

#[test]
fn any_broken_path_is_bypassed_within_a_gateways_timeout() {
    let both_ways = |pairs: &[(NodeId, NodeId)]| pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
    let across = [(A1, B1), (A1, B2), (A2, B1), (A2, B2)];
    for (paused, muted) in [
        (vec![A1, A2, B1, B2], vec![]),
        (vec![A1, A2], vec![]),
        (vec![B1, B2], vec![]),
        (vec![], both_ways(&[(B, B1)])),
        (vec![], both_ways(&[(A1, B1)])),
        (vec![], both_ways(&across)),
        (vec![], across.into()),
        (vec![], across.map(|(a, b)| (b, a)).into()),
        (vec![], vec![(B1, B), (B2, B)]),
        (vec![], vec![(B, B1), (B, B2)]),
    ] {
        println!("paused: {paused:?}, muted: {muted:?}");
        let mut net = Net::new();
        (net.paused, net.muted) = (paused, muted);
        assert!(net.until_answered() < 800 * MILLISECOND);
        net.ask_for(SECOND);
        assert_eq!(net.ask_for(3 * SECOND), 3 * SECOND / STEP);
        net.heal();
    }
}

#[test]
fn a_silent_peer_costs_few_dials_and_no_direct_fallback() {
    let mut net = Net::new();
    net.paused.push(B);
    net.ask_for(10 * SECOND);
    let counts = net.peers(A).counts();
    assert!(counts.dials < 15 && counts.packets_direct_fallback == 0, "{} dials", counts.dials);
    net.heal();
}

#[test]
fn a_fault_that_healed_unnoticed_causes_no_dial_later() {
    let mut net = Net::new();
    net.muted = vec![(B1, B), (B2, B)];
    net.until_answered();
    net.muted.clear();
    (0..3).for_each(|_| net.step(SWEEP_EVERY));
    assert_eq!(net.until_answered(), STEP);
    assert!(!net.linked(A).contains(&B));
}

#[test]
fn slow_hubs_cost_a_leaf_few_handshakes_however_many_peers_it_has() {
    let mut net = Net::of(CROWD.end);
    net.backlog = Some(|_| 1200 * MILLISECOND);
    net.received.clear();
    assert_eq!(net.ask_the_crowd(2 * SECOND).len(), CROWD.len());
    let links = net.peers(A).counts().links_opened;
    assert!(links <= 20, "{links} links");
}

#[test]
fn no_hub_is_bypassed_while_its_late_answers_keep_coming() {
    let mut net = Net::of(CROWD.end);
    net.backlog = Some(|to| 420 * MILLISECOND + 5 * MILLISECOND * Micros::from(to));
    net.received.clear();
    assert_eq!(net.ask_the_crowd(2 * SECOND).len(), CROWD.len());
    assert_eq!(net.peers(A).counts().dials, 1, "only its home");
}

#[test]
fn a_leaf_goes_around_broken_hubs_to_all_of_its_peers_once_its_first_links_prove_needed() {
    let mut net = Net::of(CROWD.end);
    net.muted = vec![(A1, B1), (A1, B2)];
    net.received.clear();
    assert_eq!(net.ask_the_crowd(2400 * MILLISECOND).len(), CROWD.len());
}

#[test]
fn a_leaf_whose_own_hubs_are_dead_dials_with_no_budget() {
    let mut net = Net::of(CROWD.end);
    net.dead = vec![A1, A2];
    net.introduce();
    let link_ids = Vec::from_iter(net.peers(A1).links.iter().map(|(link_id, _)| link_id));
    link_ids.into_iter().for_each(|link_id| net.peers(A1).close(link_id));
    net.received.clear();
    assert_eq!(net.ask_the_crowd(1300 * MILLISECOND).len(), CROWD.len());
}

#[test]
fn a_leaf_whose_own_hubs_stall_opens_few_links_unless_that_lasts() {
    let mut net = Net::of(CROWD.end);
    net.paused = vec![A1, A2];
    net.received.clear();
    assert!((8..20).contains(&net.ask_the_crowd(1200 * MILLISECOND).len()));
    assert_eq!(net.ask_the_crowd(1400 * MILLISECOND).len(), CROWD.len());
}

/// The last question is sent at 600 ms, which is when the way is found to be lost.
#[test]
fn dead_peers_do_not_keep_a_probation_from_one_that_only_a_direct_link_reaches() {
    let (mut net, witness) = (Net::of(CROWD.end), CROWD.start + 80);
    net.dead = CROWD.filter(|&id| id != witness).collect();
    net.introduce();
    net.muted = vec![(B1, witness), (B2, witness)];
    net.received.clear();
    assert_eq!(net.ask_the_crowd(700 * MILLISECOND), [witness].into());
}

/// A paused process takes connections, so each uses up a link of the budget.
#[test]
fn paused_peers_do_not_keep_a_probation_from_one_that_only_a_direct_link_reaches() {
    let is_heard = |is_waived| {
        let (mut net, witness) = (Net::of(CROWD.end), CROWD.start + 80);
        net.paused = CROWD.filter(|&id| id != witness).collect();
        net.muted = vec![(B1, witness), (B2, witness)];
        net.received.clear();
        assert_eq!(net.ask_the_crowd(600 * MILLISECOND), [].into());
        net.peers(A).waive_budget(is_waived);
        net.ask_the_crowd(100 * MILLISECOND).contains(&witness)
    };
    assert_eq!([false, true].map(is_heard), [false, true]);
}

#[test]
fn a_hub_holds_little_for_a_leaf_that_reads_nothing() {
    let mut net = Net::new();
    net.paused.push(B);
    for _ in 0..200 {
        net.send(A, B, &vec![0; LONGEST_BY_HUB]);
        net.now += BATCH / 4;
        [A, A1, B1].into_iter().for_each(|id| _ = net.iteration(id));
        assert!(net.peers(B1).router.contacts[B as usize].queue.bytes() < 3 << 20);
    }
}

#[test]
fn only_a_hub_may_speak_for_another() {
    let mut net = Net::new();
    let (now, forged) =
        (net.now, Envelope { kind: envelope::Kind::Packet, hops: 0, from: SAME_SHARD, to: B, body: &[] });
    net.received.clear();
    net.peers(A).router.contacts[A1 as usize].queue.push(now, &forged);
    net.send(A, B, &[]);
    net.step(STEP);
    assert_eq!((net.received.len(), net.peers(A1).counts().links_refused), (0, 1));
}
