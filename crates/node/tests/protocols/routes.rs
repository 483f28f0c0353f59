//! Which nodes a caller sends to. A wrong choice still gets the right answer after a resend, so these count packets.

use std::collections::BTreeSet;

use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE};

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
fn relay_of(cluster: &mut Cluster, request: &str) -> NodeId {
    let resends = cluster.figure(GATE, "resends");
    let called = called(cluster, |cluster| assert_eq!(cluster.ask(request), "Done"));
    assert_eq!((called.len(), cluster.figure(GATE, "resends")), (1, resends), "{called:?}");
    called[0]
}

fn with_relays() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.relays = true;
    cluster.start(GATE);
    cluster.settle();
    cluster
}

#[test]
fn one_relay_gathers_the_majority_for_every_write() {
    let mut cluster = with_relays();
    assert_eq!(relay_of(&mut cluster, "add k a"), relay_of(&mut cluster, "add j a"));
}

#[test]
fn a_relay_that_has_failed_once_is_passed_over() {
    let mut cluster = with_relays();
    let first = relay_of(&mut cluster, "add k a");
    cluster.kill(first);
    cluster.wait(200 * MILLISECOND);
    assert_eq!(cluster.ask("add k b"), "Done");
    assert_ne!(relay_of(&mut cluster, "add k c"), first);
}

#[test]
fn a_question_is_repeated_only_to_the_leader_while_that_is_answering_others() {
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
