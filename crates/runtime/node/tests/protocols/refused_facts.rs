//! A workflow sends no fact that could still be refused, so no old volume can bring one back. The limit is 3 here.

use becalm_node::sim_hooks::{Bug, plant};
use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::history::{Volume, mount};
use crate::quorums::{ROTATIONS, lose_the_disk, separate_the_replicas};
use crate::reservations::next_round;
use crate::stand_ins::force_recovery;
use crate::stocked;

/// Fills these keys at every replica but `holder`, which is left cut off from all other nodes.
fn fill_all_but(cluster: &mut Cluster, holder: NodeId, keys: &[&str]) {
    separate_the_replicas(cluster);
    cluster.disconnect(&[GATE], &[holder]);
    cluster.disconnect(&FLOWS, &[holder]);
    cluster.disconnect(&[holder], &FLOWS);
    keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} a,b,c")), "Done"));
}

/// Freezes the key under a checkout, which finds no stock and releases it once it can reach the counter.
fn freeze(cluster: &mut Cluster, key: &str) {
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send(&format!("buy {key} 1"));
    cluster.wait(10 * MILLISECOND);
}

/// Starts a workflow whose check finds room, but which hears so only after what happens `meanwhile`.
fn check_before(cluster: &mut Cluster, request: &str, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send(request);
    cluster.wait(10 * MILLISECOND);
    let replies = std::mem::take(&mut cluster.lost);
    cluster.cut_links.clear();
    meanwhile(cluster);
    replies.iter().for_each(|(from, to, bytes)| cluster.input(*to, becalm_node::Input::Packet { from: *from, bytes }));
}

/// Lets the workflow's requests reach `holder`, which then has a stand-in. Once the workflow has been told `full`, the shard
/// is forced to recover from the old volume alone. Gives what `k` has then.
fn recover_from_the_old_volume(mut cluster: Cluster, holder: NodeId, request: &str) -> String {
    cluster.cut_links.retain(|&(from, to)| !FLOWS.contains(&from) || to != holder);
    cluster.wait(3 * SECOND / 2);
    let volume = (cluster.data(holder), Some(cluster.anchors[&holder]));
    cluster.disconnect(&FLOWS, &[holder]);
    cluster.cut_links.retain(|(from, to)| !SETS.contains(from) || !SETS.contains(to));
    lose_the_disk(&mut cluster, holder);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask(request), "Full");
    for node in SETS {
        mount(&mut cluster, node, if node == holder { volume.clone() } else { Volume::default() });
    }
    force_recovery(&mut cluster);
    cluster.quiesce();
    cluster.ask("read k")
}

/// The workflow has met `k` frozen with no place left, and has merged into `j`. It is then inherited, and so asks `holder` too.
fn with_a_frozen_key_among_several(holder: NodeId, request: &str) -> Cluster {
    let mut cluster = Cluster::new();
    check_before(&mut cluster, request, |cluster| {
        fill_all_but(cluster, holder, &["k"]);
        freeze(cluster, "k");
    });
    cluster.wait(100 * MILLISECOND);
    assert_ne!(cluster.ask("read j"), "open ", "a frozen key does not hold up the others");
    cluster.start(cluster.leader(FLOWS));
    cluster
}

#[test]
fn an_old_volume_does_not_bring_back_the_facts_of_a_merge_that_met_a_frozen_key() {
    for (holder, (request, facts)) in SETS.into_iter().flat_map(|holder| {
        [("share j,k 1", "open j"), ("tip j,k 1", "open paidtipped")].map(|workflow| (holder, workflow))
    }) {
        let left = [None, Some(Bug::NoReservation)].map(|bug| {
            plant(bug);
            recover_from_the_old_volume(with_a_frozen_key_among_several(holder, request), holder, request)
        });
        plant(None);
        assert_eq!(left, ["open ", facts]);
    }
}

#[test]
fn a_merge_of_one_fact_that_met_a_frozen_key_ends_while_a_replica_is_away() {
    for away in SETS {
        let mut cluster = with_a_frozen_key_among_several(away, "share j,k 1");
        cluster.cut_links.retain(|&(from, to)| from == away || to == away);
        cluster.wait(2 * SECOND);
        assert_eq!(["share j,k 1", "read j", "read k"].map(|it| cluster.ask(it)), ["Full", "open j", "open abc"]);
    }
}

#[test]
fn a_deferred_reservation_of_several_facts_does_not_wait_for_a_replica_that_it_never_asked() {
    for away in SETS {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask("pay i 1"), "Done");
        // The check takes some time, in which one replica does not answer it.
        cluster.disconnect(&FLOWS, &[away]);
        check_before(&mut cluster, "tip j,k 1", |cluster| {
            fill_all_but(cluster, away, &["j", "k"]);
            ["j", "k"].into_iter().for_each(|key| freeze(cluster, key));
        });
        cluster.wait(10 * MILLISECOND);
        cluster.cut_links.retain(|&(from, to)| from == away || to == away);
        assert_eq!(cluster.ask("tip j,k 1"), "Full");
    }
}

#[test]
fn several_facts_that_wait_for_a_silent_replica_are_not_refused_and_do_not_hold_up_other_keys() {
    for holder in SETS {
        let mut cluster = Cluster::new();
        separate_the_replicas(&mut cluster);
        cluster.disconnect(&[GATE], &[holder]);
        cluster.disconnect(&SETS, &FLOWS);
        cluster.send("tip j,k 1");
        cluster.wait(10 * MILLISECOND);
        assert_eq!(cluster.ask("add k a,b"), "Done");
        let leader = cluster.leader(FLOWS);
        next_round(&mut cluster, leader);
        cluster.cut_links.retain(|&(from, to)| from == holder || to == holder);
        assert_eq!(["tip j,k 1", "read j", "read k"].map(|it| cluster.ask(it)), ["504", "open paidtipped", "open ab"]);
        cluster.cut_links.clear();
        assert_eq!(["tip j,k 1", "read k"].map(|it| cluster.ask(it)), ["Done", "open abpaidtipped"]);
    }
}

#[test]
fn one_deferred_reservation_does_not_hold_up_another() {
    let [holder, ..] = SETS;
    let mut cluster = stocked(1);
    check_before(&mut cluster, "share j,k 1", |cluster| {
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        (cluster.stuck, cluster.hangs) = (Some("k"), true);
        cluster.send("buy k 1");
        cluster.wait(10 * MILLISECOND);
        fill_all_but(cluster, holder, &["j"]);
        freeze(cluster, "j");
    });
    cluster.wait(100 * MILLISECOND);
    cluster.cut_links.retain(|(from, to)| !FLOWS.contains(to) && !FLOWS.contains(from) || UNITS.contains(to));
    cluster.wait(2 * SECOND);
    cluster.cut_links.clear();
    cluster.wait(2 * SECOND);
    assert_eq!(["read j", "share j,k 1"].map(|it| cluster.ask(it)), ["open abcj", "504"]);
    cluster.answer_calls();
    assert_eq!(cluster.ask("share j,k 1"), "Sealed");
}

/// Every replica has granted the workflow's places, and it has committed that. It can no longer reach them.
fn with_a_committed_grant(mut cluster: Cluster, request: &str) -> Cluster {
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send(request);
    cluster.wait(10 * MILLISECOND);
    let leader = cluster.leader(FLOWS);
    next_round(&mut cluster, leader);
    cluster.disconnect(&FLOWS, &SETS);
    next_round(&mut cluster, leader);
    cluster
}

#[test]
fn an_add_does_not_wait_for_a_workflow_that_has_reserved_several_places() {
    let mut cluster = Cluster::new();
    check_before(&mut cluster, "tip k 1", |cluster| {
        assert_eq!(cluster.ask("add k a"), "Done");
        cluster.disconnect(&SETS, &FLOWS);
    });
    cluster.wait(10 * MILLISECOND);
    cluster.disconnect(&FLOWS, &SETS);
    let leader = cluster.leader(FLOWS);
    next_round(&mut cluster, leader);
    assert_eq!(["read k", "add k b", "read k"].map(|it| cluster.ask(it)), ["open a", "Full", "open apaidtipped"]);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("tip k 1"), "Done");
}

fn with_a_void_grant([survivor, lost @ ..]: [NodeId; 3], request: &str) -> Cluster {
    let mut cluster = with_a_committed_grant(Cluster::new(), request);
    lost.into_iter().for_each(|node| _ = mount(&mut cluster, node, Volume::default()));
    force_recovery(&mut cluster);
    cluster.wait(3 * SECOND);
    assert!(cluster.status(survivor).ready);
    cluster
}

#[test]
fn a_workflow_whose_grant_is_void_reserves_again() {
    for request in ["pay k 1", "tip k 1", "tip j,k 1"] {
        let mut cluster = with_a_void_grant(SETS, request);
        cluster.cut_links.clear();
        assert_eq!(cluster.ask(request), "Done");
        assert!(cluster.ask("read k").starts_with("open paid"));
    }
}

#[test]
fn a_grant_from_before_a_forced_recovery_leaves_no_refused_fact_for_the_next_one() {
    for (replicas, request) in ROTATIONS.into_iter().flat_map(|it| [(it, "pay k 1"), (it, "tip k 1")]) {
        let mut cluster = with_a_void_grant(replicas, request);
        fill_all_but(&mut cluster, replicas[0], &["k"]);
        assert_eq!(recover_from_the_old_volume(cluster, replicas[0], request), "open ");
    }
}

/// The bytes that a workflow sends to the replicas, if so many keys fill between its check and its reservations.
fn bytes_sent_in_a_lost_race(keys: usize, has_an_open_key: bool) -> usize {
    let mut cluster = Cluster::new();
    let keys = Vec::from_iter((0..keys).map(|n| format!("k{n:03}"))).join(",");
    cluster.hung_logs.extend(FLOWS.map(|node| (node, Default::default())));
    let tip = cluster.send(&format!("tip {keys}{} 1", if has_an_open_key { ",j" } else { "" }));
    cluster.wait(10 * MILLISECOND);
    ["a", "b"].iter().for_each(|fact| assert_eq!(cluster.ask(&format!("add_to_each {keys} {fact}")), "Done"));
    cluster.history.clear();
    while FLOWS.map(|node| cluster.sync_one(node)).contains(&true) {}
    cluster.hung_logs.clear();
    assert_eq!([cluster.answer(tip), cluster.ask("read k000")], ["Full", "open ab"]);
    assert_eq!(cluster.ask("read j"), if has_an_open_key { "open paidtipped" } else { "open " });
    cluster.packets(&FLOWS, &SETS).iter().sum()
}

#[test]
fn a_workflow_that_loses_a_race_for_many_keys_sends_no_more_for_each_than_if_they_were_few() {
    for has_an_open_key in [false, true] {
        let [few, many] = [20, 200].map(|keys| bytes_sent_in_a_lost_race(keys, has_an_open_key) / keys);
        assert!(many < 2 * few, "{many} bytes for each of many keys, and {few} for each of few");
    }
}
