//! What a gateway tells its balancer and its operator.

use becalm_node::SECOND;

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

#[test]
fn a_new_gateway_waits_a_while_for_a_shard_that_is_down_and_then_serves_the_others() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend(UNITS);
    cluster.start(GATE);
    cluster.wait(14 * SECOND);
    assert!(!cluster.status(GATE).ready);
    cluster.wait(2 * SECOND);
    assert!(cluster.status(GATE).ready);
}

#[test]
fn a_gateway_that_has_reached_no_shard_is_never_ready() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend([SETS, FLOWS, UNITS].concat());
    cluster.start(GATE);
    cluster.wait(60 * SECOND);
    assert!(!cluster.status(GATE).ready);
}

#[test]
fn the_counters_tell_refused_requests_from_unknown_ones() {
    let mut cluster = Cluster::new();
    let counts = |cluster: &Cluster| ["requests", "refused", "unknown"].map(|name| cluster.figure(GATE, name));
    assert_eq!(cluster.ask("add k a"), "Done");
    assert_eq!(counts(&cluster), [1, 0, 0]);
    cluster.cut_off.extend(&SETS[1..]);
    assert_eq!(cluster.ask("add k b"), "504");
    assert_eq!(counts(&cluster), [2, 0, 1]);
    assert_eq!(cluster.ask("add k c"), "503");
    assert_eq!(counts(&cluster), [3, 1, 1]);
}
