//! Which nodes a caller sends to. A wrong choice still gets the right answer after a resend, so these count packets.

use std::collections::BTreeSet;

use becalm_node::{Input, MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

/// The nodes that hear from the gateway while `during` runs.
fn called(cluster: &mut Cluster, during: impl FnOnce(&mut Cluster)) -> Vec<NodeId> {
    cluster.wait(MILLISECOND);
    cluster.history.clear();
    during(cluster);
    cluster.wait(MILLISECOND);
    let called: BTreeSet<_> = cluster.history.iter().filter(|packet| packet.0 == GATE).map(|packet| packet.1).collect();
    called.into_iter().collect()
}

/// Makes a write that needs no resend, and gives the one replica that it was sent to.
#[track_caller]
fn coordinator_of(cluster: &mut Cluster, request: &str) -> NodeId {
    let resends = cluster.figure(GATE, "resends");
    let called = called(cluster, |cluster| assert_eq!(cluster.ask(request), "Done"));
    assert_eq!((called.len(), cluster.figure(GATE, "resends")), (1, resends), "{called:?}");
    called[0]
}

fn with_coordinators() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.coordinators = true;
    cluster.start(GATE);
    cluster.quiesce();
    cluster
}

#[test]
fn one_coordinator_gathers_the_majority_for_every_write() {
    let mut cluster = with_coordinators();
    assert_eq!(coordinator_of(&mut cluster, "add k a"), coordinator_of(&mut cluster, "add j a"));
}

#[test]
fn a_coordinator_that_has_failed_once_is_passed_over() {
    let mut cluster = with_coordinators();
    let first = coordinator_of(&mut cluster, "add k a");
    cluster.kill(first);
    cluster.wait(200 * MILLISECOND);
    assert_eq!(cluster.ask("add k b"), "Done");
    assert_ne!(coordinator_of(&mut cluster, "add k c"), first);
}

#[test]
fn a_request_is_repeated_only_to_the_leader_while_that_is_answering_others() {
    let mut cluster = crate::stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.ask("buy j 1");
    let called = called(&mut cluster, |cluster| {
        for n in 0..30 {
            assert_eq!(cluster.ask(&format!("buy j{n} 1")), "Busy");
            cluster.wait(SECOND / 10);
        }
    });
    assert!(cluster.figure(GATE, "resends") >= 3);
    assert_eq!(called, [cluster.leader(FLOWS)]);
}

#[test]
fn a_read_goes_to_two_replicas_and_reads_together_use_all_three() {
    let mut cluster = Cluster::new();
    let pairs = (0..6).map(|_| called(&mut cluster, |cluster| assert_eq!(cluster.ask("read k"), "open ")));
    let pairs: BTreeSet<_> = pairs.collect();
    assert_eq!(pairs, [vec![SETS[0], SETS[1]], vec![SETS[0], SETS[2]], vec![SETS[1], SETS[2]]].into());
}

#[test]
fn one_read_goes_around_a_dead_replica_in_a_few_milliseconds_and_the_next_ones_avoid_it() {
    for dead in SETS {
        let mut cluster = Cluster::new();
        cluster.kill(dead);
        let began = cluster.now;
        (0..12).for_each(|_| assert_eq!(cluster.ask("read k"), "open "));
        assert_eq!(cluster.figure(GATE, "resends"), 1);
        assert!((4 * MILLISECOND..5 * MILLISECOND).contains(&(cluster.now - began)));
    }
}

#[test]
fn a_request_that_lacks_a_majority_backs_off_and_one_for_a_frozen_key_waits_to_be_woken() {
    let resends_in_a_second = |mut cluster: Cluster, request| {
        let before = cluster.figure(GATE, "resends");
        cluster.send(request);
        cluster.wait(SECOND);
        cluster.figure(GATE, "resends") - before
    };
    for request in ["add k a", "read k"] {
        let mut cluster = Cluster::new();
        cluster.ask("add j a");
        cluster.cut_off.extend(&SETS[1..]);
        // A read's first pair of replicas may be the two that are away, so that it hears nothing at all.
        assert!((3..=6).contains(&resends_in_a_second(cluster, request)), "{request}");

        let mut cluster = crate::stocked(1);
        cluster.stuck = Some("k");
        cluster.send("buy k 1");
        cluster.wait(SECOND);
        assert!(resends_in_a_second(cluster, request) <= 2, "one lease each for the buy and for {request}");
    }
}

#[test]
fn a_leader_asks_for_a_lost_round_again_but_not_at_every_turn() {
    let mut cluster = crate::stocked(1);
    let [leader, peers @ ..] = UNITS;
    cluster.disconnect(&[leader], &peers);
    let count = cluster.send("count u");
    cluster.wait(MILLISECOND);
    cluster.cut_from_gateway.insert(leader);
    let before = cluster.figure(leader, "messages_sent");
    for _ in 0..20 {
        cluster.input(leader, Input::DiskSpace { low: false });
    }
    assert_eq!(cluster.figure(leader, "messages_sent"), before);

    // The gateway's resends would each begin a round of their own.
    cluster.cut_from_gateway.clear();
    cluster.cut_links.clear();
    cluster.disconnect(&[GATE], &UNITS);
    assert_eq!(cluster.answer(count), "Units([1])");
    cluster.wait(SECOND);
    let before = cluster.figure(leader, "messages_sent");
    cluster.wait(SECOND);
    assert!(
        cluster.figure(leader, "messages_sent") - before <= 30,
        "only 10 Raft heartbeats and 4 other heartbeats to each peer"
    );
}

#[test]
fn replies_that_resolve_nothing_do_not_put_off_a_resend() {
    let mut cluster = crate::stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.disconnect(&SETS, &[GATE]);
    cluster.send("add k a");
    cluster.drain();
    let (from, _, frozen) = cluster.lost.pop().unwrap();
    let before = cluster.figure(GATE, "resends");
    for _ in 0..2 {
        cluster.now += 60 * MILLISECOND;
        cluster.input(GATE, Input::Packet { from, bytes: &frozen });
    }
    assert_eq!(cluster.figure(GATE, "resends"), before + 1, "the other two replicas are asked again after 100 ms");
}

#[test]
fn a_leader_that_has_been_replaced_names_the_new_one_and_so_saves_a_wait() {
    let mut cluster = crate::stocked(1);
    let old = cluster.leader(UNITS);
    cluster.pause(old, |cluster| cluster.wait(3 * SECOND));
    cluster.wait(SECOND);
    assert_ne!(cluster.leader(UNITS), old);
    let asked_at = cluster.now;
    assert_eq!(cluster.ask("count u"), "Units([1])");
    assert!(cluster.now < asked_at + MILLISECOND, "it waited for no timer");
}
