//! What is over and done with takes no room for good.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::expiry::{EXPIRING, LATEST, cluster_of};
use crate::reconciling::{bar, recover_and_hold, resume};

/// The bytes in a replica's store, long after every lifetime has ended.
fn bytes_left(cluster: &mut Cluster, node: NodeId) -> usize {
    cluster.wait(3 * LATEST);
    (0..GATE).for_each(|node| cluster.input_once(node, Input::Checkpoint));
    cluster.wait(SECOND);
    let Data { store, .. } = cluster.data(node);
    store.iter().map(|(key, value)| key.len() + value.len()).sum()
}

/// Does something a hundred times, and then 400 times more. Those must leave under a byte each.
fn assert_level(cluster: &mut Cluster, node: NodeId, each: fn(&mut Cluster, usize)) {
    let [first, later] = [0..100, 100..500].map(|numbers| {
        numbers.for_each(|n| each(cluster, n));
        bytes_left(cluster, node)
    });
    assert!(later < first + 400, "the store grows for good, from {first} to {later} bytes");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the store grows for good")]
fn keys_that_have_expired_take_no_room() {
    assert_level(&mut cluster_of(&EXPIRING), SETS[0], |it, n| assert_eq!(it.ask(&format!("add k{n} a")), "Done"));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the store grows for good")]
fn nor_do_the_identities_of_old_increments() {
    assert_level(&mut Cluster::new(), UNITS[0], |it, n| assert_eq!(it.ask(&format!("increment u {n}")), "Done"));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the store grows for good")]
fn nor_do_bars_whose_answers_would_have_expired() {
    let mut cluster = cluster_of(&EXPIRING);
    let [first, later] = [0..100, 100..500].map(|numbers| {
        recover_and_hold(&mut cluster, &[FLOWS]);
        numbers.for_each(|n| assert_eq!(bar(&mut cluster, 0, "k", &n.to_string()), Finding::Done));
        resume(&mut cluster);
        bytes_left(&mut cluster, FLOWS[2])
    });
    assert!(later < first + 400, "the store grows for good, from {first} to {later} bytes");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the layout grows for good")]
fn nor_do_the_shards_that_splits_and_merges_have_replaced() {
    let mut cluster = Cluster::new();
    let [first, later] = [(); 2].map(|()| {
        [2, 1].into_iter().for_each(|heirs| cluster.recut_into(0, heirs, 1));
        cluster.wait(3 * LATEST);
        cluster.layout().nodes
    });
    assert_eq!(first, later, "the layout grows for good");
}
