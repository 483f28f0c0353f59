//! A volume that is mounted again, after another has stood in for it, gives up the facts under a limit that only it has.
//! It gives up nothing that was acknowledged.

use becalm_node::{Input, MILLISECOND, NodeId, Program, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::deltas::WATCHED_SETS;
use crate::history::{Volume, mount};
use crate::program::ROLES;
use crate::quorums::{ROTATIONS, lose_the_disk, separate_the_replicas};
use crate::stocked;

static WATCHED_SETS_WITH_A_LIMIT: Program = Program { schema: ROLES[0].schema, ..WATCHED_SETS };

/// A cluster in which this replica has a new volume, and the old one, with a fact for which a workflow was told `full`.
///
/// Reservations are switched off meanwhile, so that the old volume has a fact for the vetting to find.
#[cfg(feature = "sim")]
pub fn with_a_refused_fact(replica: NodeId) -> (Cluster, Volume) {
    becalm_node::sim_hooks::plant(Some(becalm_node::sim_hooks::Bug::NoReservation));
    let refused = with_a_refused_workflow(replica, "tip k 1");
    becalm_node::sim_hooks::plant(None);
    refused
}

/// The same for this workflow, of which the old volume has only the reservation.
pub fn with_a_refused_workflow(replica: NodeId, request: &str) -> (Cluster, Volume) {
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&[GATE], &[replica]);
    cluster.disconnect(&SETS, &FLOWS);
    let pay = cluster.send(request);
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    // The check finds room. Only `replica` stores the merge, and the leader does not hear so.
    let leader = cluster.leader(FLOWS);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    cluster.wait(10 * MILLISECOND);
    cluster.disconnect(&FLOWS, &SETS);

    let volume = (cluster.data(replica), Some(cluster.anchors[&replica]));
    cluster.cut_links.retain(|&(from, to)| from != replica && to != replica || from == leader || to == leader);
    lose_the_disk(&mut cluster, replica);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(pay), "Full");
    (cluster, volume)
}

#[cfg(feature = "sim")]
#[test]
fn a_volume_that_comes_back_does_not_bring_a_fact_that_a_workflow_was_told_is_full() {
    let (mut cluster, volume) = with_a_refused_fact(SETS[0]);
    mount(&mut cluster, SETS[0], volume);
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open abc", "a merge that was told `full` leaves nothing");
}

/// A key that refuses several facts need not be full, and might otherwise promote them.
#[test]
fn a_volume_that_comes_back_does_not_bring_a_refused_reservation() {
    let (mut cluster, volume) = with_a_refused_workflow(SETS[0], "tip k 1");
    let digest = cluster.status(SETS[1]).digest;
    mount(&mut cluster, SETS[0], volume);
    assert_all_have(&mut cluster, "k", "open abc");
    assert_eq!(cluster.status(SETS[0]).digest, digest);
}

/// Only these replicas store the merges, of which the gateway gives up. They are left cut off from the other replicas.
pub fn store_only_at(cluster: &mut Cluster, replicas: &[NodeId], requests: &[&str]) {
    let mut others = cluster.layout().tiers[0][0].clone();
    others.retain(|node| !replicas.contains(node));
    cluster.disconnect(replicas, &others);
    cluster.disconnect(&[GATE], &others);
    for id in Vec::from_iter(requests.iter().map(|request| cluster.send_checked(request))) {
        assert_eq!(cluster.answer(id), "504");
    }
    cluster.cut_links.retain(|link| link.0 != GATE);
}

/// The replica catches up on a blank volume. Gives the one that it had.
pub fn stand_in(cluster: &mut Cluster, replica: NodeId) -> Volume {
    let volume = mount(cluster, replica, Volume::default());
    cluster.cut_links.clear();
    cluster.quiesce();
    volume
}

/// Runs until a replica that has just started has begun a new incarnation, and no further.
pub fn await_admission(cluster: &mut Cluster, replica: NodeId) {
    let before = cluster.anchors.get(&replica).map(|anchor| anchor.incarnation);
    cluster.run_until(|cluster| cluster.anchors.get(&replica).map(|anchor| anchor.incarnation) != before);
}

#[track_caller]
pub fn assert_all_have(cluster: &mut Cluster, key: &str, facts: &str) {
    cluster.quiesce();
    assert_eq!(SETS.map(|node| cluster.status(node).digest), [cluster.status(SETS[0]).digest; 3]);
    assert_eq!(cluster.ask(&format!("read {key}")), facts);
}

#[test]
pub fn a_restart_at_any_step_of_the_vetting_keeps_nothing_that_no_peer_has() {
    for (packets, keeps_anchor) in (0..60).flat_map(|packets| [(packets, true), (packets, false)]) {
        let replica = SETS[packets % 3];
        // Half of the runs have values that are indexed, and a checkpoint after every change.
        let mut cluster = match packets % 2 {
            0 => Cluster::new(),
            _ => Cluster::tuned(|tuning| (tuning.large_bytes, tuning.log_bytes) = (4, 0)),
        };
        assert_eq!([cluster.ask("add k a"), cluster.ask("raise m v5")], ["Done", "Done"]);
        store_only_at(&mut cluster, &[replica], &["add k x,y", "raise m v9", "add_to_each g,h,i,j x"]);
        let volume = stand_in(&mut cluster, replica);
        assert_eq!(cluster.ask("add k b,c"), "Done");
        mount(&mut cluster, replica, volume);
        await_admission(&mut cluster, replica);
        let end = cluster.history.len() + packets;
        cluster.run_until(|cluster| cluster.history.len() >= end);
        cluster.anchors.retain(|&node, _| keeps_anchor || node != replica);
        for _ in 0..2 {
            cluster.start(replica);
            for (key, facts) in [("k", "open abc"), ("m", "open v5"), ("j", "open ")] {
                assert_all_have(&mut cluster, key, facts);
            }
        }
    }
}

#[test]
pub fn a_second_lost_disk_at_any_step_of_the_vetting_loses_nothing_that_the_volume_has() {
    for (packets, [replica, holder, lacker]) in (0..60).flat_map(|packets| ROTATIONS.map(|it| (packets, it))) {
        let [holder, lacker] = if packets % 2 == 0 { [holder, lacker] } else { [lacker, holder] };
        let mut cluster = Cluster::new();
        cluster.disconnect(&[GATE, replica, holder], &[lacker]);
        assert_eq!(cluster.ask("raise k v5"), "Done");
        store_only_at(&mut cluster, &[replica], &["raise k v9"]);
        // The stand-in never catches up, so the volume and one peer have the only copies.
        let volume = mount(&mut cluster, replica, Volume::default());
        cluster.cut_links.retain(|link| link.0 != replica);
        await_admission(&mut cluster, replica);
        mount(&mut cluster, replica, volume);
        await_admission(&mut cluster, replica);
        let end = cluster.history.len() + packets;
        cluster.run_until(|cluster| cluster.history.len() >= end);

        mount(&mut cluster, holder, Volume::default());
        cluster.cut_links.clear();
        cluster.wait(3 * SECOND);
        SETS.into_iter().find(|&node| cluster.status(node).needs_founding).into_iter().for_each(|it| cluster.found(it));
        cluster.quiesce();
        let read = cluster.ask("read k");
        assert!(read == "open v5" || read == "open v9", "`{read}` after {packets} packets");
    }
}

#[test]
fn a_forced_recovery_keeps_all_that_a_volume_which_was_not_vetted_yet_has_acknowledged() {
    for [replica, holder, lacker] in ROTATIONS {
        let mut cluster = Cluster::new();
        cluster.disconnect(&[GATE, replica, holder], &[lacker]);
        assert_eq!(cluster.ask("add k a"), "Done");
        let volume = mount(&mut cluster, replica, Volume::default());
        cluster.cut_links.retain(|link| link.0 != replica);
        cluster.run_until(|cluster| cluster.status(replica).ready);
        mount(&mut cluster, replica, volume);
        await_admission(&mut cluster, replica);
        mount(&mut cluster, holder, Volume::default());
        // The other peer then waits too, so that in one rotation the volume's replica is the founder.
        cluster.anchors.remove(&lacker);
        cluster.start(lacker);
        cluster.cut_links.clear();
        cluster.wait(3 * SECOND);
        cluster.found(SETS.into_iter().find(|&node| cluster.status(node).needs_founding).expect("the shard waits"));
        assert_all_have(&mut cluster, "k", "open a");
        cluster.kill(holder);
        assert_eq!(cluster.ask("add k b"), "Done");
    }
}

#[test]
pub fn two_volumes_that_come_back_together_do_not_vouch_for_each_other() {
    let roles = [vec![0, 1, 2, 10, 11], FLOWS.into(), UNITS.into()];
    let mut cluster = Cluster::with_shards(1, roles.map(|shard| vec![shard]).into());
    let replicas = [SETS[0], SETS[1]];
    store_only_at(&mut cluster, &replicas, &["add k x"]);
    let volumes = replicas.map(|node| mount(&mut cluster, node, Volume::default()));
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    replicas.into_iter().zip(volumes).for_each(|(node, volume)| _ = mount(&mut cluster, node, volume));
    assert_all_have(&mut cluster, "k", "open abc");
}

#[test]
pub fn a_key_that_is_frozen_on_the_volume_gives_up_its_facts_too() {
    let replica = SETS[0];
    let mut cluster = stocked(0);
    assert_eq!(cluster.ask("add k a"), "Done");
    store_only_at(&mut cluster, &[replica], &["add k x"]);
    // The fence reaches the replica, whose answer is lost. The checkout fails for want of stock, and reopens the key.
    cluster.disconnect(&[replica], &FLOWS);
    cluster.disconnect(&FLOWS, &UNITS);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    assert_eq!(cluster.figure(replica, "frozen_keys"), 1);
    let volume = stand_in(&mut cluster, replica);
    cluster.answer(buy);
    assert_eq!(cluster.ask("add k b,c"), "Done");
    mount(&mut cluster, replica, volume);
    assert_all_have(&mut cluster, "k", "open abc");
}

#[test]
pub fn a_key_that_was_sealed_meanwhile_has_exactly_its_sealed_value() {
    let replica = SETS[0];
    let mut cluster = stocked(1);
    store_only_at(&mut cluster, &[replica], &["add k x"]);
    let volume = stand_in(&mut cluster, replica);
    assert_eq!([cluster.ask("add k a"), cluster.ask("buy k 1")], ["Done", "sealed a"]);
    cluster.quiesce();
    mount(&mut cluster, replica, volume);
    assert_all_have(&mut cluster, "k", "sealed a");
}

#[test]
pub fn nothing_follows_from_a_fact_that_is_given_up_and_the_rules_go_on() {
    for keeps_its_memory in [false, true] {
        let replica = SETS[0];
        let mut cluster = Cluster::new();
        cluster.edited_sets = Some(&WATCHED_SETS_WITH_A_LIMIT);
        SETS.into_iter().for_each(|node| cluster.start(node));
        assert_eq!(cluster.ask("add k a1"), "Done");
        cluster.quiesce();
        store_only_at(&mut cluster, &[replica], &["add k b1", "add j a2,b2"]);
        let process = cluster.swap(replica, None);
        let volume = stand_in(&mut cluster, replica);
        assert_eq!(cluster.ask("add k b3,c"), "Done");
        mount(&mut cluster, replica, volume);
        if keeps_its_memory {
            cluster.swap(replica, process);
        }
        cluster.wait(SECOND);
        for (key, facts) in [("k", "open a1b3c"), ("a1", "open xb3"), ("j", "open "), ("a2", "open ")] {
            assert_all_have(&mut cluster, key, facts);
        }
        assert_eq!(cluster.figure(replica, "rule_bytes"), 0);
    }
}

#[test]
fn a_machine_that_is_resumed_does_not_finish_a_repair_with_facts_that_are_not_vetted() {
    let [replica, peer, _] = SETS;
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.quiesce();
    store_only_at(&mut cluster, &[replica], &["add k x"]);
    // Anti-entropy gets as far as comparing the key's bucket, and the peer's answer to that is delayed.
    cluster.disconnect(&[peer], &[replica]);
    cluster.lost.clear();
    while cluster.figure(peer, "repair_bytes") == 0 {
        cluster.deliver_lost(peer, replica);
        cluster.wait(MILLISECOND);
        cluster.deliver_lost(replica, peer);
    }
    let late = Vec::from_iter(cluster.lost.drain(..).filter(|packet| packet.0 == peer));
    let process = cluster.swap(replica, None);
    let volume = stand_in(&mut cluster, replica);
    assert_eq!(cluster.ask("add k b,c"), "Done");
    mount(&mut cluster, replica, volume);
    cluster.swap(replica, process);
    await_admission(&mut cluster, replica);
    late.iter().for_each(|(from, _, bytes)| cluster.input(replica, Input::Packet { from: *from, bytes }));
    assert_all_have(&mut cluster, "k", "open abc");
}

/// No second replica is admitted while one is being vetted, so it takes a planted bug to get this far.
#[cfg(feature = "sim")]
#[test]
fn a_peer_that_has_not_caught_up_is_no_evidence_against_a_fact() {
    use becalm_node::sim_hooks::{Bug, plant};

    let (mut cluster, [replica, holder, lacker]) = (Cluster::new(), SETS);
    cluster.disconnect(&[GATE, replica, holder], &[lacker]);
    assert_eq!(cluster.ask("add k a"), "Done");
    let digest = cluster.status(replica).digest;
    let volume = mount(&mut cluster, replica, Volume::default());
    cluster.cut_links.retain(|link| link.0 != replica);
    await_admission(&mut cluster, replica);
    mount(&mut cluster, replica, volume);
    await_admission(&mut cluster, replica);

    // The only other copy is lost. Its successor answers pulls, but cannot catch up.
    plant(Some(Bug::NoWaitForData));
    cluster.restart_with(holder, Default::default());
    await_admission(&mut cluster, holder);
    plant(None);
    cluster.wait(3 * SECOND);
    assert!(!cluster.status(holder).data_missing && !cluster.status(holder).ready);
    assert_eq!(cluster.status(replica).digest, digest, "the only copy of a fact has been given up");
}
