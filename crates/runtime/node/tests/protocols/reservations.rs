//! A workflow reserves the place for one fact, so that a majority can end its merge. The limit is 3 here.

use becalm_node::sim_hooks::{Bug, plant};
use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::history::{Volume, mount};
use crate::quorums::{ROTATIONS, lose_the_disk, separate_the_replicas};
use crate::remounted::{assert_all_have, with_a_refused_workflow};
use crate::stand_ins::force_recovery;

/// Lets the leader hear what the replicas have said so far. It does not hear their replies to what it sends next.
pub fn next_round(cluster: &mut Cluster, leader: NodeId) {
    let (replies, others) = std::mem::take(&mut cluster.lost).into_iter().partition(|packet| packet.1 == leader);
    let replies: Vec<_> = replies;
    cluster.lost = others;
    replies
        .iter()
        .for_each(|(from, _, bytes)| cluster.input(leader, becalm_node::Input::Packet { from: *from, bytes }));
    cluster.wait(10 * MILLISECOND);
}

/// Starts a workflow whose check has been answered, and gives its leader. That has not heard the answers yet.
pub fn check_for_room(cluster: &mut Cluster) -> NodeId {
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send("pay k 1");
    cluster.wait(10 * MILLISECOND);
    cluster.leader(FLOWS)
}

/// `k` has two facts, and every replica has reserved its last place for a workflow that can no longer reach them.
pub fn with_the_last_place_reserved(mut cluster: Cluster) -> Cluster {
    assert_eq!(cluster.ask("add k a,b"), "Done");
    let leader = check_for_room(&mut cluster);
    // The counts leave no room, so the check reads the key.
    next_round(&mut cluster, leader);
    next_round(&mut cluster, leader);
    cluster.disconnect(&FLOWS, &SETS);
    assert_eq!(cluster.ask("read k"), "open ab", "no read shows a reservation");
    cluster
}

/// Only `holder` has the workflow's reservation, and the others are full. The leader has heard none of that yet.
fn with_one_grant(holder: NodeId) -> (Cluster, NodeId) {
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&[GATE], &[holder]);
    let leader = check_for_room(&mut cluster);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    next_round(&mut cluster, leader);
    (cluster, leader)
}

/// The workflow has been told `full`, and `holder` is cut off with its reservation and no facts.
pub fn with_a_refused_reservation(holder: NodeId) -> Cluster {
    let (mut cluster, _) = with_one_grant(holder);
    cluster.cut_links.retain(|&(from, to)| from == holder || to == holder);
    assert_eq!(cluster.ask("pay k 1"), "Full");
    cluster
}

#[test]
fn an_add_does_not_wait_for_the_workflow_that_has_the_last_place_and_then_finds_the_key_full() {
    let add = |bug| {
        let mut cluster = with_the_last_place_reserved(Cluster::new());
        plant(bug);
        let answers = ["add k c", "read k"].map(|it| cluster.ask(it));
        plant(None);
        cluster.cut_links.clear();
        assert_eq!(cluster.ask("pay k 1"), "Done");
        answers
    };
    assert_eq!(add(None), ["Full", "open abpaid"]);
    assert_eq!(add(Some(Bug::NoPromotion)), ["504", "open ab"]);
    assert_eq!(add(Some(Bug::MergeIgnoresReservations)), ["Done", "open abc"]);
}

#[test]
fn a_reservation_outlasts_restarts_checkpoints_and_lost_disks() {
    for log_bytes_are_few in [false, true] {
        let cluster = if log_bytes_are_few { Cluster::tuned(|tuning| tuning.log_bytes = 0) } else { Cluster::new() };
        let mut restarted = with_the_last_place_reserved(cluster);
        SETS.into_iter().for_each(|node| restarted.start(node));
        restarted.wait(3 * SECOND);
        assert_eq!(["add k c", "read k"].map(|it| restarted.ask(it)), ["Full", "open abpaid"]);
    }
    let mut cluster = with_the_last_place_reserved(Cluster::new());
    for node in SETS {
        cluster.restart_with(node, Default::default());
        cluster.wait(5 * SECOND);
    }
    assert_eq!(["add k c", "read k"].map(|it| cluster.ask(it)), ["Full", "open abpaid"]);
}

#[test]
fn one_grant_is_enough_although_its_replica_and_the_leader_then_die() {
    for holder in SETS {
        let (mut cluster, leader) = with_one_grant(holder);
        cluster.deliver_lost(holder, leader);
        next_round(&mut cluster, leader);
        cluster.kill(holder);
        cluster.kill(leader);
        cluster.cut_links.clear();
        assert_eq!(["pay k 1", "read k"].map(|it| cluster.ask(it)), ["Done", "open abcpaid"]);
    }
}

#[test]
fn a_deposed_leader_that_hears_of_a_grant_does_not_send_a_fact_for_which_its_successor_said_full() {
    for holder in SETS {
        let (mut cluster, deposed) = with_one_grant(holder);
        let grant = Vec::from_iter(cluster.lost.extract_if(.., |it| (it.0, it.1) == (holder, deposed)));
        cluster.pause(deposed, |cluster| {
            cluster.cut_links.retain(|&(from, to)| from == holder || to == holder);
            cluster.wait(3 * SECOND);
            assert_eq!(cluster.ask("pay k 1"), "Full");
            cluster.cut_links.retain(|&(from, to)| from != deposed && to != deposed);
            cluster.disconnect(&FLOWS, &[deposed]);
        });
        cluster.deliver_again(grant);
        cluster.cut_links.clear();
        assert_all_have(&mut cluster, "k", "open abc");
    }
}

/// The replica with the refused reservation fills its own places, and so tries to promote it. Gives the key at the end.
fn promote_what_was_refused(holder: NodeId) -> String {
    let mut cluster = with_a_refused_reservation(holder);
    cluster.cut_links.retain(|&link| link != (GATE, holder) && link != (holder, holder));
    cluster.disconnect(&[GATE], &Vec::from_iter(SETS.into_iter().filter(|&node| node != holder)));
    assert_eq!(cluster.ask_checked("add k x,y,z"), "504");
    // Its requests arrive before any repair could.
    let requests = Vec::from_iter(cluster.lost.extract_if(.., |it| it.0 == holder && SETS.contains(&it.1)));
    cluster.cut_links.clear();
    cluster.deliver_again(requests);
    cluster.quiesce();
    cluster.ask("read k")
}

#[test]
fn a_reservation_that_was_refused_is_never_promoted() {
    assert_eq!(SETS.map(promote_what_was_refused), ["open abc"; 3]);
    plant(Some(Bug::RefusedFactIsPromoted));
    assert_eq!(promote_what_was_refused(SETS[0]), "open abcpaid");
    plant(None);
}

#[test]
pub fn a_reservation_that_was_refused_lets_no_other_merge_in() {
    let mut cluster = with_a_refused_reservation(SETS[0]);
    cluster.cut_links.clear();
    assert_all_have(&mut cluster, "k", "open abc");
    assert_eq!(["add k paid", "pay k 2", "read k"].map(|it| cluster.ask_checked(it)), ["Full", "Full", "open abc"]);
}

#[test]
pub fn an_add_is_told_full_although_a_replica_that_waits_for_its_reservation_cannot_hear_its_peers() {
    for holder in SETS {
        let mut cluster = with_a_refused_reservation(holder);
        cluster.cut_links.retain(|&(from, to)| from != GATE && to != GATE);
        assert_eq!(cluster.ask_checked("add j a"), "Done");
        cluster.wait(200 * MILLISECOND);
        assert_eq!(cluster.ask_checked("add k x,y,z"), "Full");
    }
}

#[test]
fn a_forced_recovery_voids_the_reservations() {
    for ([holder, lost @ ..], is_promoting) in ROTATIONS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = with_a_refused_reservation(holder);
        if is_promoting {
            cluster.cut_links.retain(|&link| link != (GATE, holder) && link != (holder, holder));
            cluster.disconnect(&[holder], &[GATE]);
            assert_eq!(cluster.ask_checked("add k x,y,z"), "504");
        }
        lost.into_iter().for_each(|node| _ = mount(&mut cluster, node, Volume::default()));
        cluster.cut_links.clear();
        force_recovery(&mut cluster);
        cluster.quiesce();
        assert_eq!(["add k x,y,z", "read k"].map(|it| cluster.ask(it)), ["Done", "open xyz"]);
    }
}

#[test]
fn a_forced_recovery_from_an_old_volume_alone_does_not_bring_one_fact_that_was_refused() {
    let [replica, lost @ ..] = SETS;
    let (mut cluster, volume) = with_a_refused_workflow(replica, "pay k 1");
    mount(&mut cluster, replica, volume);
    lost.into_iter().for_each(|node| _ = mount(&mut cluster, node, Volume::default()));
    force_recovery(&mut cluster);
    cluster.quiesce();
    assert_eq!(["add k x,y,z", "read k"].map(|it| cluster.ask(it)), ["Done", "open xyz"]);
}

#[test]
fn a_grant_from_a_disk_that_is_lost_is_not_copied() {
    let [holder, ..] = SETS;
    let (mut cluster, leader) = with_one_grant(holder);
    let grant = Vec::from_iter(cluster.lost.extract_if(.., |it| (it.0, it.1) == (holder, leader)));
    cluster.cut_links.retain(|&(from, to)| FLOWS.contains(&to) || from == GATE);
    lose_the_disk(&mut cluster, holder);
    cluster.lost.retain(|it| it.0 != holder || it.1 != leader);
    cluster.lost.splice(..0, grant);
    next_round(&mut cluster, leader);
    cluster.cut_links.clear();
    assert_eq!(["pay k 1", "read k"].map(|it| cluster.ask(it)), ["Full", "open abc"]);
}

/// There are more keys than credits. The first workflow gets the places of its first keys, and by then the queue is
/// standing, and so is served newest first.
#[test]
fn workflows_that_hold_each_others_last_places_end_although_the_replicas_cannot_reach_each_other() {
    let race = |bug| {
        let mut cluster = Cluster::tuned(|tuning| tuning.credits = 4..=4);
        let mut keys = Vec::from_iter((0..20).map(|n| format!("k{n}")));
        for fact in ["a", "b"] {
            assert_eq!(cluster.ask(&format!("add_to_each {} {fact}", keys.join(","))), "Done");
        }
        cluster.quiesce();
        separate_the_replicas(&mut cluster);
        plant(bug);
        let requests = [(); 2].map(|()| {
            keys.reverse();
            format!("share {} 1", keys.join(","))
        });
        let hear_the_replicas = |cluster: &mut Cluster| {
            cluster.cut_links.retain(|(_, to)| !FLOWS.contains(to));
            SETS.into_iter().for_each(|from| FLOWS.into_iter().for_each(|to| cluster.deliver_lost(from, to)));
        };
        // Both find room before either has committed its intent.
        cluster.disconnect(&SETS, &FLOWS);
        requests.iter().for_each(|request| _ = cluster.send(request));
        cluster.wait(10 * MILLISECOND);
        cluster.hung_logs.extend(FLOWS.map(|node| (node, Default::default())));
        hear_the_replicas(&mut cluster);
        cluster.wait(50 * MILLISECOND);
        cluster.disconnect(&SETS, &FLOWS);
        while FLOWS.map(|node| cluster.sync_one(node)).contains(&true) {
            cluster.drain();
        }
        cluster.hung_logs.clear();
        cluster.wait(70 * MILLISECOND);
        hear_the_replicas(&mut cluster);
        let answers = requests.map(|request| cluster.ask(&request));
        plant(None);
        answers
    };
    assert_eq!([race(None), race(Some(Bug::NoPromotion))], [["Full"; 2], ["504"; 2]]);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the add waits")]
fn an_add_ends_although_the_last_place_is_reserved_and_the_replicas_cannot_reach_each_other() {
    let mut cluster = with_the_last_place_reserved(Cluster::new());
    separate_the_replicas(&mut cluster);
    assert_ne!(cluster.ask("add k c"), "504", "the add waits");
}
