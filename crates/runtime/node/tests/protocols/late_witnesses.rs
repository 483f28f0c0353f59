//! A replica is rolled back with its anchor, and the only node that knows better is down. Its return exposes that, too late.

use becalm_node::SECOND;

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

/// The first replica has lost adds that the third never had. The second has been killed, and all other nodes restarted.
fn rolled_back() -> Cluster {
    let mut cluster = Cluster::new();
    let (data, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
    cluster.kill(SETS[2]);
    for item in ["a", "b", "c", "d", "e", "f"] {
        assert_eq!(cluster.ask(&format!("add {item} a")), "Done");
        cluster.wait(SECOND);
    }
    [SETS[0], SETS[1]].into_iter().for_each(|node| cluster.kill(node));
    // A last packet that was still on its way would make the third replica a witness.
    cluster.wait(SECOND);
    [&FLOWS[..], &UNITS, &[GATE]].concat().into_iter().for_each(|node| cluster.start(node));
    cluster.anchors.insert(SETS[0], anchor);
    cluster.put_data(SETS[0], data);
    cluster
}

fn serving_without_its_witness() -> Cluster {
    let mut cluster = rolled_back();
    [SETS[0], SETS[2]].into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.ask("read a"), "open ", "nobody can know better yet");
    cluster
}

fn reports(cluster: &Cluster) -> [bool; 3] {
    SETS.map(|node| cluster.status(node).problems().contains(&("served_after_rollback", 1)))
}

#[test]
fn a_replica_that_had_served_catches_up_and_reports_its_rollback_through_restarts_until_it_is_acknowledged() {
    let mut cluster = serving_without_its_witness();
    cluster.start(SETS[1]);
    cluster.wait(5 * SECOND);
    assert_eq!((reports(&cluster), cluster.ask("read a").as_str()), ([true, false, false], "open a"));
    for is_acknowledged in [false, true] {
        assert!(!is_acknowledged || cluster.acknowledge_rollback(SETS[0]));
        cluster.wait(SECOND);
        SETS.into_iter().for_each(|node| cluster.start(node));
        cluster.wait(3 * SECOND);
        assert_eq!(reports(&cluster), [!is_acknowledged, false, false]);
    }
}

#[test]
fn the_report_of_a_rollback_outlasts_checkpoints() {
    let mut cluster = Cluster::tuned(|tuning| tuning.log_bytes = 0);
    let (data, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.kill(SETS[0]);
    cluster.disconnect(&[GATE], &[SETS[0]]);
    cluster.cut_off.insert(SETS[0]);
    cluster.anchors.insert(SETS[0], anchor);
    cluster.restart_with(SETS[0], data);
    cluster.wait(3 * SECOND);
    cluster.cut_off.clear();
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done");
    cluster.wait(SECOND);
    cluster.start(SETS[0]);
    assert_eq!(reports(&cluster), [true, false, false]);
}

#[test]
fn a_replica_that_served_and_was_restarted_reports_a_rollback_that_is_exposed_on_its_probation() {
    let mut cluster = serving_without_its_witness();
    cluster.kill(SETS[0]);
    cluster.start(SETS[1]);
    cluster.wait(3 * SECOND);
    cluster.start(SETS[0]);
    cluster.wait(5 * SECOND);
    assert_eq!(reports(&cluster), [true, false, false]);
}

#[test]
fn a_rollback_that_is_exposed_before_its_replica_serves_is_repaired_and_not_reported() {
    let mut cluster = rolled_back();
    let incarnation = cluster.anchors[&SETS[0]].incarnation;
    [SETS[1], SETS[2], SETS[0]].into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    assert!(cluster.anchors[&SETS[0]].incarnation > incarnation, "the restarted peer did not expose it");
    assert_eq!((reports(&cluster), cluster.ask("read a").as_str()), ([false; 3], "open a"));
}

#[test]
fn a_rollback_cannot_be_acknowledged_while_its_replica_waits() {
    let mut cluster = serving_without_its_witness();
    cluster.kill(SETS[2]);
    cluster.start(SETS[1]);
    cluster.wait(3 * SECOND);
    assert!(!cluster.acknowledge_rollback(SETS[0]) && cluster.status(SETS[0]).served_after_rollback);
}

#[test]
fn a_replica_that_was_replaced_while_it_ran_is_exposed_before_a_recovery_can_take_it_for_intact() {
    let mut cluster = Cluster::new();
    cluster.wait(2 * SECOND);
    let (replaced, data) = (cluster.swap(SETS[2], None), cluster.data(SETS[2]));
    cluster.restart_with(SETS[2], Default::default());
    cluster.wait(10 * SECOND);
    SETS.into_iter().for_each(|node| cluster.kill(node));
    cluster.wait(SECOND);
    cluster.swap(SETS[2], replaced);
    cluster.put_data(SETS[2], data);
    for &node in &SETS[..2] {
        cluster.anchors.remove(&node);
        cluster.restart_with(node, Default::default());
    }
    cluster.wait(SECOND);
    assert!(cluster.status(SETS[2]).data_missing);
}
