//! A forced recovery forgets a workflow that has reserved a place in another shard. Its fact must not appear at some later time.

use becalm_node::{MILLISECOND, SECOND, Tuning};

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::quorums::separate_the_replicas;
use crate::reservations::{check_for_room, next_round};
use crate::steps_after_a_call::recover;

/// Every replica has reserved a place in `k` for a workflow that the survivor of its shard has not heard of.
fn with_a_reservation(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = Cluster::tuned(tune);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.cut_off.insert(FLOWS[2]);
    cluster.wait(3 * SECOND);
    let leader = check_for_room(&mut cluster);
    next_round(&mut cluster, leader);
    cluster.disconnect(&FLOWS, &SETS);
    // The gateway would send the request again.
    cluster.start(GATE);
    assert_eq!(cluster.ask("read k"), "open a");
    cluster
}

fn unpromoted(cluster: &Cluster) -> [u64; 3] {
    SETS.map(|node| cluster.status(node).unpromoted_reservations)
}

#[test]
fn a_forgotten_reservation_is_a_fact_before_any_other_request_needs_its_place() {
    let mut cluster = with_a_reservation(|_| {});
    recover(&mut cluster);
    assert_eq!((unpromoted(&cluster), cluster.ask("read k").as_str()), ([0; 3], "open apaid"));
    assert_eq!(["add k b", "read k"].map(|it| cluster.ask(it)), ["Done", "open abpaid"]);
}

#[test]
fn replicas_that_were_down_during_the_recovery_promote_when_they_are_back() {
    for tune in [|_: &mut Tuning| {}, |tuning: &mut Tuning| tuning.log_bytes = 0] {
        let mut cluster = with_a_reservation(tune);
        SETS.into_iter().for_each(|node| cluster.kill(node));
        FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Default::default()));
        cluster.cut_off.clear();
        cluster.cut_links.clear();
        cluster.wait(3 * SECOND);
        cluster.ask_to_found(FLOWS[2]);
        cluster.wait(10 * SECOND);
        SETS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(5 * SECOND);
        assert_eq!((unpromoted(&cluster), cluster.ask("read k").as_str()), ([0; 3], "open apaid"));
    }
}

#[test]
fn a_reservation_that_cannot_be_promoted_yet_is_reported_through_restarts_and_checkpoints() {
    let mut cluster = with_a_reservation(|tuning| tuning.log_bytes = 0);
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Default::default()));
    cluster.cut_off.clear();
    cluster.cut_links.clear();
    separate_the_replicas(&mut cluster);
    cluster.found(FLOWS[2]);
    for _ in 0..2 {
        cluster.wait(10 * SECOND);
        assert_eq!(unpromoted(&cluster), [1; 3]);
        SETS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(10 * MILLISECOND);
        assert!(!unpromoted(&cluster).contains(&0));
    }
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    assert_eq!((unpromoted(&cluster), cluster.ask("read k").as_str()), ([0; 3], "open apaid"));
}

#[test]
fn a_replaced_disk_in_the_workflows_shard_promotes_nothing() {
    let mut cluster = with_a_reservation(|_| {});
    cluster.cut_off.clear();
    cluster.restart_with(FLOWS[2], Default::default());
    cluster.wait(10 * SECOND);
    assert_eq!((unpromoted(&cluster), cluster.ask("read k").as_str()), ([0; 3], "open a"));
}
