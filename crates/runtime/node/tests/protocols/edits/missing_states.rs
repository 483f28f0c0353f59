//! A build that lacks a retired state keeps and copies its bytes, and invents no outcome for a step on it.

use becalm_node::{Correction, Finding, NodeId, Program, SECOND, Schema, WaitsFor};

use super::{at_its_call, at_its_take};
use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::program::{ROLES, SCHEMA, role};
use crate::reservations::{check_for_room, next_round};
use crate::steps_after_a_call::recover;
use crate::stocked;

/// Long enough for a workflow that waits to be suspended.
const LONG: u64 = 60 * SECOND;

/// Restarts every replica on a build without these states, and without any workflow's version.
fn retire(cluster: &mut Cluster, states: &[&str]) {
    let tables = Vec::from_iter(SCHEMA.tables.iter().copied().filter(|table| !states.contains(&table.name))).leak();
    let schema: &Schema = Box::leak(Box::new(Schema { version: 2, tables, ..SCHEMA }));
    let flows = role(1, &[(0, 2, crate::program::pay)]).part;
    let builds = [ROLES[0].part, flows, ROLES[2].part];
    restart(cluster, builds.map(|part| Some(&*Box::leak(Box::new(Program { schema, part, earlier: &[] })))));
}

fn bring_the_version_back(cluster: &mut Cluster) {
    restart(cluster, [None; 3]);
}

fn restart(cluster: &mut Cluster, builds: [Option<&'static Program>; 3]) {
    [cluster.edited_sets, cluster.edited, cluster.edited_units] = builds;
    let replicas = [SETS, FLOWS, UNITS].concat();
    replicas.iter().for_each(|&node| cluster.kill(node));
    cluster.cut_off.clear();
    cluster.cut_links.clear();
    replicas.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.wait(2 * LONG);
}

fn replace_each_disk(cluster: &mut Cluster, shard: [NodeId; 3]) {
    for node in shard {
        cluster.restart_with(node, Data::default());
        cluster.wait(20 * SECOND);
        assert!(cluster.status(node).ready, "node {node} does not catch up");
    }
}

fn awaited(cluster: &mut Cluster) -> Vec<WaitsFor> {
    let leader = cluster.leader(FLOWS);
    cluster.workflows(leader).iter().map(|it| it.waits_for).collect()
}

#[test]
fn new_disks_are_given_the_values_holds_and_journals_of_retired_states() {
    for wait in [SECOND, LONG] {
        let mut cluster = stocked(5);
        assert_eq!(cluster.ask("add j a"), "Done");
        cluster.ask("say w 1");
        cluster.send("book k 1");
        cluster.wait(wait);
        retire(&mut cluster, &["sets", "units", "words"]);
        [SETS, FLOWS, UNITS].into_iter().for_each(|shard| replace_each_disk(&mut cluster, shard));
        assert_eq!(awaited(&mut cluster), [WaitsFor::Program]);
        bring_the_version_back(&mut cluster);
        let answers = ["read j", "count u", "hear w"].map(|request| cluster.ask(request));
        assert_eq!(answers, ["open a", "Units([4])", r#"Values([Some("w")])"#]);
    }
}

#[test]
fn a_step_that_has_begun_on_a_retired_state_waits_for_its_version_and_then_happens_once() {
    for (request, state, shard, (read, value)) in [
        ("pay k 1", "sets", SETS, ("read k", "open paid")),
        ("buy k 1", "sets", SETS, ("count u", "Units([4])")),
        ("buy k 1", "units", UNITS, ("count u", "Units([4])")),
        ("say k 1", "words", UNITS, ("hear k", r#"Values([Some("k")])"#)),
    ] {
        let mut cluster = stocked(5);
        if request == "pay k 1" {
            check_for_room(&mut cluster);
        }
        cluster.cut_links.extend(shard.into_iter().flat_map(|from| FLOWS.map(|to| (from, to))));
        cluster.send(request);
        cluster.wait(SECOND);
        retire(&mut cluster, &[state]);
        assert_eq!(awaited(&mut cluster), [WaitsFor::Program], "{request}");
        bring_the_version_back(&mut cluster);
        assert_eq!((awaited(&mut cluster), cluster.ask(read).as_str()), (Vec::new(), value), "{request}");
    }
}

#[test]
fn a_suspended_fold_of_a_retired_state_waits_for_its_version() {
    let mut cluster = Cluster::new();
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("say k 1");
    cluster.wait(LONG);
    retire(&mut cluster, &["words"]);
    assert_eq!(awaited(&mut cluster), [WaitsFor::Program]);
    bring_the_version_back(&mut cluster);
    assert_eq!(cluster.ask("hear k"), r#"Values([Some("k")])"#);
}

#[test]
fn the_commit_of_a_seal_on_a_retired_state_is_kept_until_the_state_is_back() {
    for wait in [3 * SECOND, LONG] {
        let mut cluster = at_its_call();
        cluster.cut_off.extend(SETS);
        cluster.wait(wait);
        retire(&mut cluster, &["sets"]);
        assert_eq!(awaited(&mut cluster), [WaitsFor::Program]);
        bring_the_version_back(&mut cluster);
        assert_eq!([cluster.ask("read k"), cluster.ask("count u")], ["sealed ", "Units([4])"]);
    }
}

#[test]
fn an_operator_cancels_a_workflow_that_holds_units_of_a_retired_counter() {
    let mut cluster = stocked(5);
    cluster.send("book k 1");
    cluster.wait(SECOND);
    retire(&mut cluster, &["units"]);
    let leader = cluster.leader(FLOWS);
    let listed = cluster.workflows(leader).remove(0);
    assert_eq!((listed.may_be_cancelled, listed.takes[0].state.as_str()), (true, "retired state 1"));
    cluster.end(leader, listed.workflow);
    cluster.wait(3 * SECOND);
    assert_eq!((awaited(&mut cluster), cluster.ask("book k 1").as_str()), (Vec::new(), "409"));
}

#[test]
fn a_shard_whose_journals_name_retired_states_can_be_recovered_by_force() {
    let mut with_a_reservation = Cluster::new();
    let leader = check_for_room(&mut with_a_reservation);
    next_round(&mut with_a_reservation, leader);
    for mut cluster in [at_its_call(), at_its_take(), with_a_reservation] {
        retire(&mut cluster, &["sets", "units"]);
        recover(&mut cluster);
        cluster.wait(LONG);
        assert_eq!(awaited(&mut cluster), [WaitsFor::Program]);
        assert_eq!(SETS.map(|node| cluster.status(node).unpromoted_reservations), [0; 3]);
    }
}

/// Runs `becalm reconcile delete` on the counters, until it has deleted something if it `is_interrupted`.
fn delete_counters(cluster: &mut Cluster, is_interrupted: bool) {
    let mut from = 0;
    while from < 1 << 32 {
        // These pages are far shorter than a partition, as the last of a real one's may be.
        let partition = u64::from(cluster.layout().partition(b"u")) << 18;
        let is_near = (partition..partition + (1 << 18)).contains(&from);
        let to = if is_near {
            from + (1 << 10)
        } else if from < partition {
            partition
        } else {
            1 << 32
        };
        let correction = Correction::DeleteRetired { table: 1, replica: UNITS[0], hashes: from..to };
        let Finding::Swept { count, end } = cluster.reconcile(UNITS[0], &[], correction) else { panic!() };
        from = if is_interrupted && count > 0 { u64::MAX } else { end };
    }
}

#[test]
fn a_deleted_counter_is_gone_after_a_rollback_and_counts_no_repeat() {
    for is_interrupted in [false, true] {
        let mut cluster = Cluster::new();
        let restocks = Vec::from_iter((0..20).map(|id| format!("increment u {id}")));
        restocks.iter().for_each(|it| assert_eq!(cluster.ask(it), "Done"));
        retire(&mut cluster, &["units"]);
        delete_counters(&mut cluster, is_interrupted);
        bring_the_version_back(&mut cluster);
        restocks.iter().for_each(|it| _ = cluster.ask(it));
        let answers = ["increment u new", "count u", "buy k 1", "increment v 1"].map(|it| cluster.ask(it));
        assert_eq!(answers, ["Expired", "Expired", "Expired", "Done"]);
    }
}
