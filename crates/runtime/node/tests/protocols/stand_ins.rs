//! A stand-in hands its peers all that it has before it serves. So a forced recovery can vet the volume that it stood in
//! for, from any one of them, and forgets nothing that the volume has acknowledged.

use becalm_node::{Input, MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::history::{Volume, mount};
use crate::quorums::ROTATIONS;
#[cfg(feature = "sim")]
use crate::remounted::with_a_refused_fact;
use crate::remounted::{assert_all_have, await_admission, stand_in, store_only_at, with_a_refused_workflow};
use crate::stocked;

pub fn force_recovery(cluster: &mut Cluster) {
    cluster.wait(3 * SECOND);
    let mut founders = cluster.layout().tiers[0][0].clone();
    founders.retain(|&node| cluster.status(node).needs_founding);
    assert_eq!(founders.len(), 1);
    cluster.found(founders[0]);
}

fn lose_the_anchor(cluster: &mut Cluster, node: NodeId) {
    cluster.anchors.remove(&node);
    cluster.start(node);
}

#[track_caller]
#[cfg(feature = "sim")]
fn assert_the_refused_fact_never_shows(cluster: &mut Cluster) {
    for _ in 0..10 {
        let read = cluster.ask("read k");
        assert!(read == "open abc" || read == "503", "a merge that was told `full` leaves nothing: {read}");
    }
    assert_all_have(cluster, "k", "open abc");
}

#[cfg(feature = "sim")]
#[test]
fn a_forced_recovery_does_not_keep_a_refused_fact_of_a_volume_that_was_not_vetted_yet() {
    for ([replica, first, second], case) in ROTATIONS.into_iter().flat_map(|it| (0..8).map(move |case| (it, case))) {
        let [lost, survivor] = if case & 1 == 0 { [first, second] } else { [second, first] };
        let (mut cluster, volume) = with_a_refused_fact(replica);
        mount(&mut cluster, replica, volume);
        if case & 2 == 0 {
            await_admission(&mut cluster, replica);
        }
        mount(&mut cluster, lost, Volume::default());
        if case & 4 == 0 {
            lose_the_anchor(&mut cluster, survivor);
        }
        force_recovery(&mut cluster);
        assert_the_refused_fact_never_shows(&mut cluster);
    }
}

#[cfg(feature = "sim")]
#[test]
fn a_disk_that_came_after_the_stand_in_knows_of_it_too() {
    let [replica, lost, survivor] = SETS;
    let (mut cluster, volume) = with_a_refused_fact(replica);
    for node in [lost, survivor] {
        stand_in(&mut cluster, node);
    }
    mount(&mut cluster, replica, volume);
    mount(&mut cluster, lost, Volume::default());
    force_recovery(&mut cluster);
    assert_the_refused_fact_never_shows(&mut cluster);
}

#[cfg(feature = "sim")]
#[test]
fn one_disk_is_enough_to_vet_two_old_volumes() {
    let [replica, other, survivor] = SETS;
    let (mut cluster, volume) = with_a_refused_fact(replica);
    let other_volume = stand_in(&mut cluster, other);
    mount(&mut cluster, replica, volume);
    mount(&mut cluster, other, other_volume);
    lose_the_anchor(&mut cluster, survivor);
    force_recovery(&mut cluster);
    assert_the_refused_fact_never_shows(&mut cluster);
}

#[test]
fn a_forced_recovery_from_an_old_volume_alone_does_not_keep_its_refused_fact() {
    let [replica, lost @ ..] = SETS;
    let (mut cluster, volume) = with_a_refused_workflow(replica, "tip k 1");
    mount(&mut cluster, replica, volume);
    lost.into_iter().for_each(|node| _ = mount(&mut cluster, node, Volume::default()));
    force_recovery(&mut cluster);
    cluster.quiesce();
    assert!(!cluster.ask("read k").contains("paid"), "a merge that was told `full` leaves nothing");
}

/// Only `replica` and `holder` have an add, the seal of another key, and an add to a key that `lacker` has frozen.
fn with_one_replica_behind([replica, holder, lacker]: [NodeId; 3]) -> Cluster {
    let mut cluster = stocked(2);
    cluster.disconnect(&[&[GATE, replica, holder][..], &FLOWS].concat(), &[lacker]);
    for key in ["k", "j", "i", "sold", "held"] {
        assert_eq!(cluster.ask(&format!("add {key} a")), "Done");
    }
    assert_eq!(cluster.ask("buy sold 1"), "sealed a");
    cluster.cut_links.retain(|link| !FLOWS.contains(&link.0));
    // The checkout fails for want of an answer, and then reopens the key.
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.disconnect(&[lacker], &FLOWS);
    cluster.send("buy held 1");
    cluster.wait(50 * MILLISECOND);
    assert_eq!(cluster.figure(lacker, "frozen_keys"), 1);
    cluster
}

#[test]
fn a_second_lost_disk_at_any_step_of_the_handing_loses_nothing_that_the_volume_has_acknowledged() {
    for (packets, [replica, holder, lacker]) in (0..70).flat_map(|packets| ROTATIONS.map(|it| (packets, it))) {
        let [holder, lacker] = if packets % 2 == 0 { [holder, lacker] } else { [lacker, holder] };
        let mut cluster = with_one_replica_behind([replica, holder, lacker]);
        let volume = mount(&mut cluster, replica, Volume::default());
        cluster.cut_links.remove(&(replica, lacker));
        await_admission(&mut cluster, replica);
        let end = cluster.packets(&[replica], &SETS).len() + packets / 2;
        cluster.run_until(|it| it.packets(&[replica], &SETS).len() >= end || it.status(replica).ready);
        assert!(packets < 68 || cluster.status(replica).ready, "the last runs go through all of the handing");

        mount(&mut cluster, replica, volume);
        mount(&mut cluster, holder, Volume::default());
        cluster.cut_links.retain(|link| link.1 != lacker);
        force_recovery(&mut cluster);
        cluster.cut_links.clear();
        for (key, facts) in [("k", "open a"), ("j", "open a"), ("i", "open a"), ("sold", "sealed a")] {
            assert_all_have(&mut cluster, key, facts);
        }
        assert!(cluster.ask("read held").ends_with(" a"), "after {packets} packets");
    }
}

#[test]
fn a_volume_that_has_been_vetted_and_has_served_again_is_kept_whole() {
    let [replica, holder, lacker] = SETS;
    let mut cluster = Cluster::new();
    let volume = stand_in(&mut cluster, replica);
    mount(&mut cluster, replica, volume);
    cluster.quiesce();
    cluster.disconnect(&[GATE, replica, holder], &[lacker]);
    assert_eq!(cluster.ask("add k a"), "Done");
    lose_the_anchor(&mut cluster, replica);
    mount(&mut cluster, holder, Volume::default());
    cluster.cut_links.clear();
    force_recovery(&mut cluster);
    assert_all_have(&mut cluster, "k", "open a");
}

#[test]
pub fn a_frozen_key_does_not_acknowledge_a_fact_that_it_was_handed() {
    let [replica, holder, _] = SETS;
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask_checked("add k a"), "Done");
    store_only_at(&mut cluster, &[holder], &["add k x"]);
    cluster.disconnect(&[holder], &FLOWS);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    mount(&mut cluster, replica, Volume::default());
    cluster.cut_links.clear();
    cluster.run_until(|cluster| cluster.status(replica).ready);
    assert_eq!(cluster.ask_checked("add k x"), "504");
    cluster.answer_calls();
    assert_eq!(cluster.answer(buy), "sealed a");
}

/// Packets may be repeated at any later time.
#[test]
fn a_late_handing_does_not_make_a_blank_disk_vouch_for_an_old_volume() {
    let [replica, lost, blank] = SETS;
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.quiesce();
    let before = cluster.history.len();
    let volume = stand_in(&mut cluster, replica);
    let mut late = cluster.history.split_off(before);
    late.retain(|packet| (packet.0, packet.1) == (replica, blank));

    mount(&mut cluster, blank, Volume::default());
    await_admission(&mut cluster, blank);
    late.iter().for_each(|(from, to, bytes)| cluster.input(*to, Input::Packet { from: *from, bytes }));
    mount(&mut cluster, replica, volume);
    mount(&mut cluster, lost, Volume::default());
    force_recovery(&mut cluster);
    assert_all_have(&mut cluster, "k", "open a");
}

#[test]
pub fn a_disk_that_is_replaced_during_the_handing_does_not_vouch_for_what_it_missed() {
    let five @ [holder, replica, lackers @ .., replaced] = [0, 1, 2, 10, 11];
    let keys = Vec::from_iter((0..20).map(|key| format!("k{key}")));
    for packets in 0..100 {
        let mut cluster = Cluster::with_shards(1, vec![vec![five.into()], vec![FLOWS.into()], vec![UNITS.into()]]);
        cluster.disconnect(&[GATE, replica, holder, replaced], &lackers);
        keys.iter().for_each(|key| assert_eq!(cluster.ask_checked(&format!("add {key} a")), "Done"));
        let volume = mount(&mut cluster, replica, Volume::default());
        cluster.cut_links.retain(|link| link.0 != replica);
        await_admission(&mut cluster, replica);
        let end = cluster.packets(&[replaced], &[replica]).len() + packets;
        cluster.run_until(|it| it.packets(&[replaced], &[replica]).len() >= end || it.status(replica).ready);
        if cluster.status(replica).ready {
            break;
        }
        cluster.cut_links.retain(|link| link.0 != replaced);
        cluster.pause(replica, |cluster| {
            mount(cluster, replaced, Volume::default());
            await_admission(cluster, replaced);
        });
        cluster.disconnect(&[replica], &[holder]);
        cluster.disconnect(&[replaced], &[holder]);
        cluster.disconnect(&[replica], &[lackers[0]]);
        cluster.wait(SECOND);

        mount(&mut cluster, replica, volume);
        mount(&mut cluster, holder, Volume::default());
        cluster.cut_links.clear();
        force_recovery(&mut cluster);
        cluster.quiesce();
        keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("read {key}")), "open a", "{packets} packets"));
    }
}
