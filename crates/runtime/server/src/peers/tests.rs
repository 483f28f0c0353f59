//! Two nodes' transports on loopback, under a clock that moves only when the test says.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use becalm_cluster::{Cluster, Key, Node};
use mio::{Events, Poll};

use super::handshake::{Handshake, Step};
use super::router::QUEUE_BYTES;
use super::tls::Tls;
use super::*;
use becalm_disk::ClusterIdentity;

#[test]
fn frames_are_whole_or_nothing() {
    let mut wire = Vec::new();
    frame::put(&mut wire, b"a packet");
    assert_eq!(frame::take(&mut &wire[..], 8).unwrap(), Some(&b"a packet"[..]));
    assert!(frame::take(&mut &wire[..], 7).is_err());
    for length in 0..wire.len() {
        assert_eq!(frame::take(&mut &wire[..length], 8).unwrap(), None);
    }
    for bit in 0..8 * wire.len() {
        let mut damaged = [&wire[..], &[0; 300]].concat();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(frame::take(&mut &damaged[..], 256).is_err());
    }
}

const NAMES: [&str; 3] = ["a", "b", "c"];

pub(super) fn key() -> Key {
    Key("ours".into())
}

struct Host {
    peers: Peers,
    poll: Poll,
    received: Vec<(NodeId, Vec<u8>)>,
}

impl Host {
    /// It can dial only `other`, whichever node it is looking for.
    fn new(id: NodeId, other: Option<&Host>, cluster_identity: ClusterIdentity, tls: Option<Tls>) -> Host {
        let endpoint = other.map_or("127.0.0.1:1".into(), |other| other.address().to_string());
        let nodes = NAMES.into_iter().map(|name| (name.into(), endpoint.clone()));
        let (directory, poll) = (
            PeerDirectory::of(nodes, id, ([127, 0, 0, 1], 0).into(), cluster_identity, key(), tls),
            Poll::new().unwrap(),
        );
        Host {
            peers: Peers::listen(directory, Map::default(), 0, poll.registry()).unwrap(),
            poll,
            received: Vec::new(),
        }
    }

    fn address(&self) -> SocketAddr {
        self.peers.listener.local_addr().unwrap()
    }

    fn iteration(&mut self, now: Time) {
        let mut events = Events::with_capacity(64);
        let wait = Duration::from_millis(u64::from(self.peers.next_iteration() > now));
        self.poll.poll(&mut events, Some(wait)).unwrap();
        events.iter().for_each(|event| self.peers.handle_event(Source::of(event.token()).1, event));
        self.peers.receive(now, self.poll.registry(), &mut |from, packet| self.received.push((from, packet.into())));
        self.peers.flush(now, self.poll.registry());
    }
}

fn run_until(now: Time, a: &mut Host, b: &mut Host, done: impl Fn(&Host, &Host) -> bool) {
    for _ in 0..30_000 {
        if done(a, b) {
            return;
        }
        a.iteration(now);
        b.iteration(now);
    }
    panic!("it never happened");
}

fn certificates() -> tempfile::TempDir {
    let node = |name: &str| Node {
        name: name.into(),
        role: "".into(),
        machine: "".into(),
        peer_port: 1,
        admin_port: 2,
        http: None,
        ..Default::default()
    };
    let (folder, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::default());
    // One at a time, so that the later ones are signed by an authority that was read back.
    for name in NAMES {
        cluster.nodes.push(node(name));
        assert_eq!(cluster.write_certificates(folder.path()).unwrap(), 1);
    }
    folder
}

fn tls(folder: &Path, name: &str) -> Option<Tls> {
    Some(Tls::load(folder, name).unwrap())
}

#[test]
fn a_packet_as_large_as_a_huge_key_arrives() {
    let mut b = Host::new(1, None, ClusterIdentity::default(), None);
    let mut a = Host::new(0, Some(&b), ClusterIdentity::default(), None);
    a.peers.send(Time::MIN, 1, vec![1; 70 << 20]);
    run_until(Time::MIN, &mut a, &mut b, |_, b| b.received.len() == 1);
    assert_eq!(b.received[0].1.len(), 70 << 20);
}

#[test]
fn one_connection_carries_packets_both_ways() {
    let folder = certificates();
    for (tls_a, tls_b) in [(None, None), (tls(folder.path(), "a"), tls(folder.path(), "b"))] {
        let mut b = Host::new(1, None, ClusterIdentity::default(), tls_b);
        let mut a = Host::new(0, Some(&b), ClusterIdentity::default(), tls_a);
        let packets = [vec![1], vec![], vec![2; 3 << 20], vec![3; 100]];
        packets.iter().for_each(|packet| a.peers.send(Time::MIN, 1, packet.clone()));
        run_until(Time::MIN, &mut a, &mut b, |_, b| b.received.len() == 4);
        assert!(b.received == packets.map(|packet| (0, packet)));
        b.peers.send(Time::MIN, 0, vec![4]);
        run_until(Time::MIN, &mut a, &mut b, |a, _| a.received == [(1, vec![4])]);
        assert_eq!((a.peers.links.len(), b.peers.links.len()), (1, 1));
    }
}

#[test]
fn a_peer_that_closes_its_link_or_refuses_one_is_reported() {
    let mut b = Host::new(1, None, ClusterIdentity::default(), None);
    let mut a = Host::new(0, Some(&b), ClusterIdentity::default(), None);
    a.peers.send(Time::MIN, 1, vec![1]);
    run_until(Time::MIN, &mut a, &mut b, |_, b| b.received.len() == 1);
    assert!(a.peers.disconnected.is_empty());
    b = Host::new(2, None, ClusterIdentity::default(), None);
    run_until(Time::MIN, &mut a, &mut b, |a, _| a.peers.disconnected.contains(&1));
    a.peers.disconnected.clear();
    a.peers.send(Time(SECOND), 1, vec![2]);
    run_until(Time(SECOND), &mut a, &mut b, |a, _| a.peers.disconnected.contains(&1));
}

#[test]
fn strangers_are_refused() {
    let (ours, theirs) = (certificates(), certificates());
    // A stranger who trusts our authority, which is public, but was not certified by it.
    std::fs::copy(ours.path().join("ca.pem"), theirs.path().join("ca.pem")).unwrap();
    let secure = || tls(ours.path(), "b");
    for (cluster_identity, tls_a, tls_b) in [
        (ClusterIdentity { cluster: "other".into(), ..ClusterIdentity::default() }, None, None),
        (
            ClusterIdentity {
                carried: becalm_disk::activation::Carried {
                    versions: [becalm_disk::activation::CarriedVersion { clauses: Default::default(), fingerprint: 1 }]
                        .into(),
                    served: 0,
                },
                ..ClusterIdentity::default()
            },
            None,
            None,
        ),
        (ClusterIdentity { layout_version: 1, ..ClusterIdentity::default() }, None, None),
        (ClusterIdentity { seed: "other".into(), ..ClusterIdentity::default() }, None, None),
        (ClusterIdentity::default(), None, secure()),
        (ClusterIdentity::default(), tls(theirs.path(), "a"), secure()),
        (ClusterIdentity::default(), tls(ours.path(), "c"), secure()),
    ] {
        let mut b = Host::new(1, None, ClusterIdentity::default(), tls_b);
        let mut a = Host::new(0, Some(&b), cluster_identity, tls_a);
        a.peers.send(Time::MIN, 1, vec![1]);
        run_until(Time::MIN, &mut a, &mut b, |a, b| {
            a.peers.counts().links_refused + b.peers.counts().links_refused > 0 && b.peers.links.is_empty()
        });
        assert_eq!((b.received.len(), b.peers.counts().links_opened), (0, 0));
    }
}

#[test]
fn a_node_without_the_key_is_refused_whichever_side_calls() {
    for stranger in 0..2 {
        let mut b = Host::new(1, None, ClusterIdentity::default(), None);
        let mut a = Host::new(0, Some(&b), ClusterIdentity::default(), None);
        [&mut a, &mut b][stranger].peers.directory.key = Key("theirs".into());
        a.peers.send(Time::MIN, 1, vec![1]);
        run_until(Time::MIN, &mut a, &mut b, |a, b| {
            a.peers.counts().links_refused + b.peers.counts().links_refused > 0
        });
        assert_eq!((b.received.len(), a.peers.counts().links_opened, b.peers.counts().links_opened), (0, 0, 0));
    }
}

#[test]
fn silent_strangers_keep_to_their_share_of_a_low_limit_of_files_and_displace_no_dial() {
    let mut b = Host::new(1, None, ClusterIdentity::default(), None);
    let mut a = Host::new(0, Some(&b), ClusterIdentity::default(), None);
    a.peers.most_strangers = Peers::most_strangers(NAMES.len(), 256);
    a.peers.send(Time::MIN, 1, vec![1]);
    a.iteration(Time::MIN);
    let mut strangers = Vec::new();
    for _ in 0..300 {
        strangers.push(TcpStream::connect(a.address()).unwrap());
        a.iteration(Time::MIN);
        assert!(a.peers.links.len() <= 256 / 8 + 1, "strangers have too many files");
    }
    run_until(Time::MIN, &mut a, &mut b, |_, b| !b.received.is_empty());
    assert_eq!(a.peers.counts().dials, 1);
}

#[test]
fn strangers_at_one_address_do_not_displace_a_caller_at_another() {
    let mut b = Host::new(1, None, ClusterIdentity::default(), None);
    b.peers.most_strangers = Peers::most_strangers(NAMES.len(), 256);
    let caller = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    let own = SocketAddr::from(([127, 0, 0, 2], 0));
    caller.bind(&own.into()).and_then(|()| caller.connect(&b.address().into())).unwrap();
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(TcpStream::connect(b.address()).unwrap());
        b.iteration(Time::MIN);
    }
    assert!(b.peers.links.iter().any(|(_, link)| link.remote.ip() == own.ip()), "the caller was displaced");
}

/// If the node went on until the backlog was empty, strangers who kept it full would have all of its time.
#[test]
fn an_iteration_accepts_only_some_of_a_crowd_of_strangers_and_later_ones_the_rest() {
    let [mut a, mut b] = [0, 1].map(|id| Host::new(id, None, ClusterIdentity::default(), None));
    let strangers = Vec::from_iter((0..100).map(|_| TcpStream::connect(b.address()).unwrap()));
    b.iteration(Time::MIN);
    assert!(b.peers.links.len() < strangers.len(), "it accepted them all");
    run_until(Time::MIN, &mut a, &mut b, |_, b| b.peers.links.len() == strangers.len());
}

#[test]
fn a_stranger_who_repeats_what_it_is_told_is_refused() {
    let mut b = Host::new(1, None, ClusterIdentity::default(), None);
    let mut stranger = TcpStream::connect(b.address()).unwrap();
    let mut hello = Vec::new();
    frame::put(
        &mut hello,
        &serde_json::to_vec(&Hello { id: 0, name: "a".into(), ..b.peers.directory.hello.clone() }).unwrap(),
    );
    stranger.write_all(&hello).and_then(|()| stranger.set_nonblocking(true)).unwrap();
    let mut heard = Vec::new();
    let proof = loop {
        b.iteration(Time::MIN);
        let _ = stranger.read_to_end(&mut heard);
        let mut rest = &heard[..];
        if frame::take(&mut rest, 4096).unwrap().is_some() && frame::take(&mut &*rest, 4096).unwrap().is_some() {
            break rest;
        }
        assert_eq!(b.peers.counts().links_opened, 0);
    };
    stranger.write_all(proof).unwrap();
    while !b.peers.links.is_empty() {
        b.iteration(Time::MIN);
        assert_eq!(b.peers.counts().links_opened, 0);
    }
}

#[test]
fn a_proof_is_good_for_one_connection_only() {
    let [a, b] = [0, 1].map(|id| Host::new(id, None, ClusterIdentity::default(), None).peers.directory);
    let side = |directory, dialed, ends: [&str; 2]| {
        Handshake::new(directory, dialed, ends[0].parse().unwrap(), ends[1].parse().unwrap())
    };
    let proof = |from: &mut Handshake, to: &mut Handshake| {
        to.receive(from.hello(), &b).unwrap();
        let Ok(Step::Send(proof)) = from.receive(to.hello(), &a) else { panic!("the hello was refused") };
        proof
    };
    let opens = |mut from, mut to| {
        let proof = proof(&mut from, &mut to);
        to.receive(&proof, &b).is_ok()
    };
    let (x, y, relay) = ("127.0.0.1:1", "127.0.0.2:2", "127.0.0.3:3");
    assert!(opens(side(&a, Some(1), [x, y]), side(&b, None, [y, x])));
    // Passed on by one who was listening at the node's address.
    assert!(!opens(side(&a, Some(1), [x, y]), side(&b, None, [y, relay])));
    // Passed on by one who called both, from another machine.
    let (x, y, relay) = ("10.0.0.1:1", "10.0.0.2:2", "10.0.0.3:3");
    assert!(!opens(side(&a, None, [x, relay]), side(&b, None, [y, relay])));
    // Recorded, and played again.
    let (mut from, mut later) = (side(&a, Some(1), [x, y]), side(&b, None, [y, x]));
    let recorded = proof(&mut from, &mut side(&b, None, [y, x]));
    later.receive(from.hello(), &b).unwrap();
    assert!(later.receive(&recorded, &b).is_err());
}

#[test]
fn a_restarted_peer_replaces_its_old_connection() {
    let mut b = Host::new(1, None, ClusterIdentity::default(), None);
    // The first never closes its socket, as after a power cut.
    let mut lives = [(); 2].map(|()| Host::new(0, Some(&b), ClusterIdentity::default(), None));
    for (a, count) in lives.iter_mut().zip(1..) {
        a.peers.send(Time::MIN, 1, vec![]);
        run_until(Time::MIN, a, &mut b, |_, b| b.received.len() == count);
        b.peers.send(Time::MIN, 0, vec![]);
        run_until(Time::MIN, a, &mut b, |a, _| a.received.len() == 1);
    }
    assert_eq!(b.peers.links.len(), 1);
}

#[test]
fn a_node_that_reaches_nobody_dials_everyone_but_not_often() {
    let nodes = (0..400).map(|id| (format!("n{id}"), "127.0.0.1:1".into()));
    let (directory, poll) = (
        PeerDirectory::of(nodes, 0, ([127, 0, 0, 1], 0).into(), ClusterIdentity::default(), key(), None),
        Poll::new().unwrap(),
    );
    let mut peers = Peers::listen(directory, Map::default(), 0, poll.registry()).unwrap();
    // It is never told what became of an attempt, as if the network had swallowed it.
    for now in (0..500).map(|step| step * 20 * MILLISECOND) {
        (1..400).for_each(|to| peers.send(Time(now), to, vec![]));
        peers.receive(Time(now), poll.registry(), &mut |_, _| {});
        peers.flush(Time(now), poll.registry());
        assert!(peers.links.len() < 400);
    }
    assert!(peers.counts().dials < 1500);
    assert!(peers.peers[1..].iter().all(|peer| peer.redial.next(PeerKind::SameShard, 0) > Time(5 * SECOND)));
}

#[test]
fn a_peer_that_refuses_is_dialed_ever_more_rarely() {
    let mut a = Host::new(0, None, ClusterIdentity::default(), None);
    for now in (0..100).map(|step| Time(SECOND + step * 50 * MILLISECOND)) {
        a.peers.send(now, 1, vec![]);
        a.iteration(now);
        while !a.peers.links.is_empty() {
            a.iteration(now);
        }
    }
    assert_eq!(a.peers.counts().dials, 9);
}

#[test]
fn a_short_packet_finds_room_behind_long_ones() {
    let mut a = Host::new(0, None, ClusterIdentity::default(), None);
    (0..20).for_each(|_| a.peers.send(Time::MIN, 1, vec![0; QUEUE_BYTES / 8]));
    let dropped = a.peers.counts().packets_dropped;
    a.peers.send(Time::MIN, 1, vec![0; 100]);
    assert_eq!(a.peers.counts().packets_dropped, dropped);
}

#[test]
fn nothing_waits_for_ever_or_without_bound() {
    let mut a = Host::new(0, None, ClusterIdentity::default(), None);
    (0..20).for_each(|_| a.peers.send(Time::MIN, 1, vec![0; QUEUE_BYTES / 8]));
    assert_eq!(a.peers.counts().packets_dropped, 12);
    let _silent = TcpStream::connect(a.address()).unwrap();
    while !a.peers.links.iter().any(|(_, link)| link.stage == Stage::Greeting) {
        a.iteration(Time::MIN);
    }
    a.iteration(Time(10 * SECOND));
    a.iteration(Time(20 * SECOND));
    assert_eq!((a.peers.counts().packets_dropped, a.peers.links.len(), a.peers.next_iteration()), (20, 0, Time::MAX));
}

/// A replica that starts asks every node what that remembers of it, and must be serving within a second.
#[test]
fn a_node_without_hubs_dials_all_others_in_half_a_second_however_many_they_are() {
    let (others, poll) = (1..600, Poll::new().unwrap());
    let nodes = (0..others.end).map(|id: NodeId| (id.to_string(), "127.0.0.1:1".into()));
    let directory = PeerDirectory::of(nodes, 0, ([127, 0, 0, 1], 0).into(), ClusterIdentity::default(), key(), None);
    let map = Map { direct: others.clone().collect(), ..Map::default() };
    let mut peers = Peers::listen(directory, map, 0, poll.registry()).unwrap();
    for now in (SECOND..SECOND + 500 * MILLISECOND).step_by(250).map(Time) {
        if now.0.is_multiple_of(50 * MILLISECOND) {
            others.clone().for_each(|to| peers.send(now, to, b"a question".to_vec()));
        }
        peers.flush(now, poll.registry());
    }
    let dialed = BTreeSet::from_iter(peers.links.iter().filter_map(|(_, link)| link.dialed));
    assert_eq!(dialed.len(), others.len());
}
