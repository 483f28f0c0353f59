//! Units that a forced recovery leaves held, with no workflow to settle them, are listed for an operator to release.

use becalm_node::{Correction, Finding, Input, NodeId, RecutState, SECOND, WaitsFor};

use crate::cluster::{Cluster, Data, FLOWS, UNITS};
use crate::new_leaders_status::successor_ever_seems_well;
use crate::stocked;

fn recover(cluster: &mut Cluster, shard: [NodeId; 3]) {
    shard[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.clear();
    cluster.found(shard[2]);
    cluster.wait(10 * SECOND);
}

/// Releases the takes that the status names, each of which must be listed with its one unit. Returns their number.
fn release_what_is_listed(cluster: &mut Cluster) -> usize {
    let mut count = 0;
    for leader in FLOWS {
        for workflow in cluster.status(leader).forgotten_takes {
            let listed = cluster.workflows(leader).into_iter().find(|it| it.workflow == workflow).unwrap();
            assert!(listed.waits_for == WaitsFor::Operator && listed.may_be_cancelled);
            assert_eq!(listed.units, [("units".into(), "75".into(), 1)]);
            cluster.input(leader, Input::Cancel { workflow });
            count += 1;
        }
    }
    cluster.wait(SECOND);
    assert!(FLOWS.into_iter().all(|node| cluster.status(node).forgotten_takes.is_empty()));
    count
}

#[test]
fn the_units_of_forgotten_workflows_are_listed_and_those_of_others_are_not() {
    // After the longer wait, workflows are suspended and their holds are in the store.
    for (groups, wait) in [(1, SECOND), (1, 40 * SECOND), (3, SECOND), (3, 40 * SECOND)] {
        let mut cluster = Cluster::with_groups(groups);
        (0..12).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
        (0..4).for_each(|n| _ = cluster.send(&format!("book known{n} 1")));
        cluster.wait(wait);
        cluster.cut_off.insert(FLOWS[2]);
        cluster.wait(3 * SECOND);
        (0..8).for_each(|n| _ = cluster.send(&format!("book forgotten{n} 1")));
        cluster.wait(wait);
        recover(&mut cluster, FLOWS);
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.ask("count u"), "Units([0])");
        assert_eq!((release_what_is_listed(&mut cluster), cluster.ask("count u")), (8, "Units([8])".into()));
        cluster.wait(100 * SECOND);
        assert_eq!(release_what_is_listed(&mut cluster), 0);
    }
}

#[test]
fn so_are_those_of_a_forgotten_take_by_a_workflow_that_is_known() {
    let mut cluster = stocked(2);
    cluster.disconnect(&crate::cluster::SETS, &FLOWS);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.cut_links.clear();
    cluster.wait(2 * SECOND);
    recover(&mut cluster, FLOWS);
    assert_eq!(cluster.ask("count u"), "Units([0])", "it has taken a unit again");
    assert_eq!((release_what_is_listed(&mut cluster), cluster.ask("count u")), (1, "Units([1])".into()));
}

#[test]
fn so_are_those_whose_settlement_the_counter_has_forgotten() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.cut_off.insert(UNITS[2]);
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    recover(&mut cluster, UNITS);
    assert_eq!((release_what_is_listed(&mut cluster), cluster.ask("count u")), (1, "Units([1])".into()));
}

#[test]
fn a_forgotten_take_that_arrives_after_the_audit_is_refused_or_listed() {
    let mut cluster = stocked(1);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.wait(3 * SECOND);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("book k 1");
    cluster.wait(SECOND / 2);
    cluster.start(crate::cluster::GATE);
    let late = std::mem::take(&mut cluster.lost);
    cluster.cut_links.clear();
    recover(&mut cluster, FLOWS);
    cluster.deliver_again(late);
    cluster.wait(100 * SECOND);
    release_what_is_listed(&mut cluster);
    assert_eq!(cluster.ask("count u"), "Units([1])", "a unit is held, and nothing lists it");
}

#[test]
fn so_are_those_of_a_take_that_only_half_a_snapshot_has() {
    for packets in 1..40 {
        let mut cluster = stocked(1);
        cluster.cut_off.insert(UNITS[2]);
        cluster.stuck = Some("k");
        assert_eq!(cluster.ask("buy k 1"), "504");
        (0..40).for_each(|n| assert_eq!(cluster.ask(&format!("increment v{n} 1")), "Done"));
        cluster.cut_off.clear();
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.packets(&UNITS, &UNITS[2..]).len() >= packets);
        // The founder may have copied the counter with the hold, while its records are from before the take.
        recover(&mut cluster, UNITS);
        cluster.stuck = None;
        cluster.wait(100 * SECOND);
        release_what_is_listed(&mut cluster);
        assert_ne!(cluster.ask("buy j 1"), "Busy", "after {packets} packets, a unit is held and nothing lists it");
    }
}

#[test]
fn a_new_leader_never_seems_well_while_a_take_that_its_shard_forgot_is_held() {
    let mut cluster = stocked(1);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.wait(3 * SECOND);
    cluster.send("book forgotten 1");
    cluster.wait(SECOND);
    recover(&mut cluster, FLOWS);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).forgotten_takes.len(), 1);
    assert!(!successor_ever_seems_well(&mut cluster));
}

#[test]
fn a_new_leader_never_seems_well_while_a_take_whose_settlement_was_forgotten_is_held() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.cut_off.insert(UNITS[2]);
    cluster.stuck = None;
    cluster.wait(5 * SECOND);
    recover(&mut cluster, UNITS);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).forgotten_takes.len(), 1);
    assert!(!successor_ever_seems_well(&mut cluster), "the new leader seems well");
}

#[test]
fn a_leader_with_more_takes_than_it_can_list_never_seems_to_have_none_left() {
    const TAKES: usize = 1100;
    let mut cluster = Cluster::new();
    (0..TAKES).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.cut_off.insert(FLOWS[2]);
    cluster.wait(3 * SECOND);
    for n in 0..TAKES {
        cluster.send(&format!("book k{n} 1"));
        cluster.wait(SECOND / 20);
    }
    assert_eq!(cluster.ask("count u"), "Units([0])");
    recover(&mut cluster, FLOWS);
    loop {
        let leader = cluster.leader(FLOWS);
        let status = cluster.status(leader);
        if status.forgotten_takes.is_empty() && !status.workflows_unexamined {
            break;
        }
        status.forgotten_takes.into_iter().for_each(|workflow| cluster.input(leader, Input::Cancel { workflow }));
        cluster.wait(SECOND / 10);
    }
    assert_eq!(cluster.ask("count u"), format!("Units([{TAKES}])"));
}

fn listed_takes(cluster: &Cluster) -> Vec<(NodeId, u64)> {
    let of = |node| cluster.status(node).forgotten_takes.into_iter().map(move |take| (node, take));
    cluster.nodes_of(1).into_iter().flat_map(of).collect()
}

/// How many takes are listed, if a workflows' shard is recut into so many heirs, which then forget a take of format 18.
fn old_takes_listed_after_a_recut(heirs: usize) -> usize {
    let mut cluster = crate::old_names::with_a_held_take();
    cluster.wait(60 * SECOND);
    cluster.recut_into(1, heirs, 1);
    for shard in cluster.nodes_of(1).chunks(3) {
        shard.iter().for_each(|&node| cluster.restart_with(node, Data::default()));
        cluster.found(shard[0]);
    }
    cluster.wait(20 * SECOND);
    listed_takes(&cluster).len()
}

#[test]
fn a_forgotten_take_with_an_old_name_is_listed_by_an_heir_that_has_its_whole_group() {
    assert_eq!(old_takes_listed_after_a_recut(1), 1);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the take is not listed")]
fn a_take_with_an_old_name_that_is_forgotten_after_a_split_is_listed() {
    assert_eq!(old_takes_listed_after_a_recut(2), 1, "the take is not listed");
}

#[test]
fn a_shard_is_not_split_until_its_forgotten_take_with_an_old_name_is_settled() {
    let mut cluster = crate::old_names::with_a_take_that_a_replica_lacks();
    recover(&mut cluster, FLOWS);
    let [(leader, take)] = listed_takes(&cluster)[..] else { panic!("one take is listed") };
    let attempt = cluster.close(1, 2, 1).attempt;
    cluster.wait(2 * SECOND);
    assert!(matches!(cluster.status(leader).recut, RecutState::Refused { why, .. } if why.contains("forgotten takes")));
    assert!(FLOWS.iter().all(|&node| !matches!(cluster.status(node).recut, RecutState::Prepared(_))));
    FLOWS.into_iter().for_each(|node| cluster.input(node, Input::Reopen { attempt }));
    cluster.wait(5 * SECOND);
    assert_eq!(listed_takes(&cluster).len(), 1, "the take is not listed");
    cluster.input(cluster.leader(FLOWS), Input::Cancel { workflow: take });
    cluster.wait(5 * SECOND);
    cluster.recut_into(1, 2, 1);
    assert_eq!(cluster.ask("count u"), "Units([1])");
}

#[test]
fn a_take_that_one_source_of_a_merge_has_forgotten_is_found() {
    let (mut cluster, _, both) = crate::partitions::two_counters([3, 3]);
    cluster.quiesce();
    cluster.recut_into(2, 2, 1);
    let first_shard = |it: &Cluster| *it.nodes_of(2).first_chunk::<3>().unwrap();
    let source = first_shard(&cluster);
    cluster.cut_off.insert(source[2]);
    cluster.wait(3 * SECOND);
    cluster.send(&format!("take {both} 1"));
    cluster.wait(2 * SECOND);
    recover(&mut cluster, source);
    cluster.recut_into(2, 1, 1);
    cluster.wait(3 * SECOND);
    let heir = first_shard(&cluster);
    crate::reconciling::recover_and_hold(&mut cluster, &[heir]);
    let leader = cluster.leader(FLOWS);
    let takes = cluster.workflows(leader).remove(0).open_takes;
    let findings = Vec::from_iter(takes.into_iter().map(|it| cluster.reconcile(leader, &[], Correction::LookFor(it))));
    assert_eq!(findings, [Finding::Forgotten, Finding::Remembered]);
}
