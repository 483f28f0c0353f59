//! Format 18 had no hold, so its data is held at the upgrade if anything in it shows a forced recovery.

use becalm_node::{FoundingKind, Input, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::reconciling::{recover_and_hold, resume};
use crate::stocked;

const HELD: [u8; 2] = [0, 66];

/// Restarts the shard on its data, less the record of the hold, which format 18 lacks.
fn restart_as_from_format_18(cluster: &mut Cluster, shard: [NodeId; 3]) {
    restart_after(cluster, shard, |data| _ = data.store.remove(&HELD[..]).unwrap());
}

/// Restarts the shard with the record that it is not held, as 0.2.0 to 0.4.0 wrote for any data of format 18.
fn restart_as_not_held(cluster: &mut Cluster, shard: [NodeId; 3]) {
    cluster.input_once(UNITS[0], Input::Checkpoint);
    cluster.wait(SECOND);
    let not_held = cluster.data(UNITS[0]).store[&HELD[..]].clone();
    restart_after(cluster, shard, |data| *data.store.get_mut(&HELD[..]).unwrap() = not_held.clone());
}

/// Restarts the shard from a checkpoint that has had this edit.
fn restart_after(cluster: &mut Cluster, shard: [NodeId; 3], edit: impl Fn(&mut Data)) {
    shard.into_iter().for_each(|node| cluster.input_once(node, Input::Checkpoint));
    cluster.wait(SECOND);
    shard.into_iter().for_each(|node| cluster.kill(node));
    for node in shard {
        let mut data = cluster.data(node);
        edit(&mut data);
        cluster.restart_with(node, data);
    }
    cluster.cut_off.clear();
    cluster.wait(3 * SECOND);
}

fn are_held(cluster: &Cluster, shard: [NodeId; 3]) -> [bool; 3] {
    shard.map(|node| cluster.status(node).held.is_some())
}

fn warnings(cluster: &Cluster) -> usize {
    cluster.notices.iter().filter(|it| it.1.contains("never held")).count()
}

/// Loses two replicas, and forces a recovery that is recorded as this kind.
fn recover_as(cluster: &mut Cluster, shard: [NodeId; 3], kind: FoundingKind) {
    shard[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.wait(3 * SECOND);
    cluster.input(shard[2], Input::Found { after_term: cluster.status(shard[2]).highest_term, kind });
    cluster.wait(10 * SECOND);
    assert_eq!(are_held(cluster, shard), [true; 3]);
}

/// A cluster that resumes no shard by itself.
fn with_flows_recovered(is_recovered: bool) -> Cluster {
    let mut cluster = stocked(1);
    assert_eq!((cluster.ask("add j a"), cluster.ask("buy k 1")), ("Done".into(), "sealed ".into()));
    recover_and_hold(&mut cluster, if is_recovered { &[FLOWS] } else { &[] });
    cluster
}

#[test]
fn a_shard_that_was_recovered_under_format_18_is_held() {
    for is_recovered in [false, true] {
        let cluster = &mut with_flows_recovered(is_recovered);
        restart_as_from_format_18(cluster, FLOWS);
        assert_eq!(are_held(cluster, FLOWS), [is_recovered; 3]);
        resume(cluster);
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        assert_eq!(are_held(cluster, FLOWS), [false; 3], "one `resume` is enough");
    }
}

#[test]
fn a_replica_that_has_yet_to_fetch_its_log_takes_the_hold_from_that() {
    for is_recovered in [false, true] {
        let cluster = &mut with_flows_recovered(is_recovered);
        cluster.restart_with(FLOWS[0], Data::default());
        cluster.run_until(|cluster| !cluster.status(FLOWS[0]).data_missing);
        cluster.cut_off.insert(FLOWS[0]);
        restart_as_from_format_18(cluster, FLOWS);
        assert_eq!(are_held(cluster, FLOWS), [is_recovered; 3]);
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(3 * SECOND);
        assert_eq!(are_held(cluster, FLOWS), [is_recovered; 3]);
    }
}

#[test]
fn a_majority_that_has_yet_to_fetch_its_logs_ends_no_hold() {
    let cluster = &mut with_flows_recovered(false);
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.found(FLOWS[2]);
    cluster.run_until(|cluster| FLOWS.iter().all(|&node| !cluster.status(node).data_missing));
    cluster.cut_off.extend(&FLOWS[..2]);
    assert!(FLOWS[..2].iter().all(|&node| cluster.status(node).log_ends[0].1 == 0));
    restart_as_from_format_18(cluster, FLOWS);
    cluster.wait(5 * SECOND);
    assert_eq!(are_held(cluster, FLOWS), [true; 3]);
    assert!(FLOWS.iter().all(|&node| cluster.status(node).ready));
}

#[test]
fn a_shard_with_no_group_is_held_if_its_founding_shows_that_it_had_data() {
    let cluster = &mut with_flows_recovered(false);
    cluster.restart_with(SETS[0], Data::default());
    cluster.anchors.remove(&SETS[1]);
    cluster.start(SETS[1]);
    cluster.found(SETS[2]);
    cluster.wait(10 * SECOND);
    restart_as_from_format_18(cluster, SETS);
    assert_eq!(are_held(cluster, SETS), [true; 3]);
}

#[test]
fn a_shard_with_no_group_says_so_if_it_cannot_tell_whether_it_was_recovered() {
    let cluster = &mut with_flows_recovered(false);
    assert_eq!(warnings(cluster), 0);
    restart_as_from_format_18(cluster, SETS);
    assert_eq!((are_held(cluster, SETS), warnings(cluster)), ([false; 3], 3));
}

#[test]
fn a_shard_with_no_group_is_held_if_its_founding_had_a_survivor() {
    let cluster = &mut with_flows_recovered(false);
    recover_as(cluster, SETS, FoundingKind::ForcedBesideASurvivor);
    restart_as_from_format_18(cluster, SETS);
    assert_eq!(are_held(cluster, SETS), [true; 3]);
}

#[test]
fn a_replica_says_that_an_earlier_releases_recovery_may_never_have_been_held() {
    for (kind, expected) in [(FoundingKind::Unrecorded, 3), (FoundingKind::Forced, 0)] {
        let cluster = &mut with_flows_recovered(false);
        recover_as(cluster, FLOWS, kind);
        restart_as_not_held(cluster, FLOWS);
        assert_eq!(warnings(cluster), expected);
    }
}

fn reporters(cluster: &Cluster) -> Vec<NodeId> {
    (0..9).filter(|&node| cluster.status(node).problems().contains(&("old_recovery", 1))).collect()
}

fn assert_reported_until_acknowledged(cluster: &mut Cluster, shard: [NodeId; 3]) {
    restart_after(cluster, shard, |_| {});
    assert_eq!(reporters(cluster), shard);
    assert!(shard.iter().all(|&node| cluster.status(node).ready && cluster.acknowledge_rollback(node)));
    assert_eq!(reporters(cluster), []);
    cluster.wait(SECOND);
    shard.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    assert_eq!(reporters(cluster), []);
    restart_after(cluster, shard, |_| {});
    assert_eq!((reporters(cluster), are_held(cluster, shard)), (vec![], [false; 3]));
}

#[test]
fn a_recovery_that_may_never_have_been_held_is_reported_until_it_is_acknowledged() {
    let cluster = &mut with_flows_recovered(false);
    recover_as(cluster, FLOWS, FoundingKind::Unrecorded);
    restart_as_not_held(cluster, FLOWS);
    assert_reported_until_acknowledged(cluster, FLOWS);
}

#[test]
fn only_a_shard_with_no_group_is_reported_after_an_upgrade_from_format_18() {
    let cluster = &mut with_flows_recovered(false);
    [SETS, FLOWS].into_iter().for_each(|shard| restart_as_from_format_18(cluster, shard));
    assert_reported_until_acknowledged(cluster, SETS);
}

#[test]
fn an_old_recovery_is_not_reported_once_it_has_been_held_and_resumed() {
    let cluster = &mut with_flows_recovered(false);
    recover_as(cluster, FLOWS, FoundingKind::Unrecorded);
    restart_as_from_format_18(cluster, FLOWS);
    restart_as_from_format_18(cluster, SETS);
    recover_as(cluster, SETS, FoundingKind::Forced);
    resume(cluster);
    assert_eq!(reporters(cluster), []);
    [SETS, FLOWS].into_iter().for_each(|shard| restart_after(cluster, shard, |_| {}));
    assert_eq!(reporters(cluster), []);
}
