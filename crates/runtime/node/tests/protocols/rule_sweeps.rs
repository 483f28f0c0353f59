//! What rules had derived comes back after the forced recovery of the shard that they merge into.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::deltas::{FACTS_SEEN, WATCHED_SETS};

pub const TARGET: [NodeId; 3] = [10, 11, 12];
pub const KEYS: usize = 40;

/// Two shards of sets, with the rule that puts `xb` under `aN` for a key that has `aN` and `b`.
pub fn two_shards(tune: fn(&mut Tuning)) -> Cluster {
    let roles = vec![vec![SETS.into(), TARGET.into()], vec![FLOWS.into()], vec![UNITS.into()]];
    let mut cluster = Cluster::with_shards(1, roles);
    (cluster.edited_sets, cluster.fronts, cluster.tune) = (Some(&WATCHED_SETS), false, Some(tune));
    [SETS, TARGET].concat().into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster
}

pub fn keys_in(cluster: &Cluster, shard: u16, prefix: &str) -> Vec<String> {
    let (layout, keys) = (cluster.layout(), (0..).map(|n| format!("{prefix}{n}")));
    keys.filter(|key| layout.shard_of(0, key.as_bytes()).index == shard).take(KEYS).collect()
}

/// Gives each of many keys in the shard `from` a consequence in the second shard.
pub fn derive(cluster: &mut Cluster, from: u16) {
    for (cause, consequence) in keys_in(cluster, from, "k").iter().zip(keys_in(cluster, 1, "a")) {
        assert_eq!(cluster.ask(&format!("add {cause} {consequence},b")), "Done");
    }
}

pub fn consequences(cluster: &mut Cluster) -> usize {
    keys_in(cluster, 1, "a").iter().filter(|key| cluster.ask(&format!("read {key}")) == "open xb").count()
}

fn force_recovery(cluster: &mut Cluster, lost: &[NodeId]) {
    lost.iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.found(TARGET[0]);
}

fn usual(_: &mut Tuning) {}

/// Every change is followed by a checkpoint, so a restart finds nothing in the log.
pub fn always_checkpointed(tuning: &mut Tuning) {
    (tuning.log_bytes, tuning.max_listed_keys) = (0, 4);
}

#[test]
fn facts_are_derived_again_for_a_shard_that_was_lost_whole_though_nothing_changes() {
    let mut cluster = two_shards(usual);
    derive(&mut cluster, 0);
    for _ in 0..2 {
        cluster.quiesce();
        force_recovery(&mut cluster, &TARGET);
        cluster.wait(10 * SECOND);
        assert_eq!(consequences(&mut cluster), KEYS);
    }
}

#[test]
fn facts_are_derived_again_that_the_one_surviving_replica_had_missed() {
    let mut cluster = two_shards(usual);
    cluster.kill(TARGET[0]);
    derive(&mut cluster, 0);
    cluster.wait(10 * SECOND);
    cluster.kill(TARGET[1]);
    cluster.kill(TARGET[2]);
    cluster.start(TARGET[0]);
    force_recovery(&mut cluster, &TARGET[1..]);
    cluster.wait(10 * SECOND);
    assert_eq!(consequences(&mut cluster), KEYS);
}

#[test]
fn replicas_that_were_down_during_the_recovery_derive_again_when_they_are_back() {
    let mut cluster = two_shards(always_checkpointed);
    derive(&mut cluster, 0);
    cluster.quiesce();
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.cut_off.extend(SETS);
    force_recovery(&mut cluster, &TARGET);
    cluster.wait(10 * SECOND);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(consequences(&mut cluster), KEYS);
}

#[test]
fn a_sweep_goes_on_after_a_restart() {
    let mut cluster = two_shards(always_checkpointed);
    derive(&mut cluster, 0);
    cluster.quiesce();
    cluster.cut_off.extend(SETS);
    force_recovery(&mut cluster, &TARGET);
    cluster.wait(10 * SECOND);
    // The replicas hear of the new incarnations, but can save nothing, so each sweep stops after a few keys.
    cluster.cut_off.clear();
    cluster.run_until(|cluster| SETS.iter().any(|&node| cluster.figure(node, "rule_backlog") > 0));
    cluster.disconnect(&SETS, &TARGET);
    (0..5).for_each(|n| assert_eq!(cluster.ask(&format!("add {} c{n}", keys_in(&cluster, 0, "j")[0])), "Done"));
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(consequences(&mut cluster), KEYS);
}

#[test]
fn restarts_and_one_lost_disk_make_no_rule_run_again() {
    let mut cluster = two_shards(always_checkpointed);
    derive(&mut cluster, 0);
    cluster.quiesce();
    cluster.restart_with(TARGET[1], Data::default());
    cluster.quiesce();
    cluster.wait(10 * SECOND);
    let runs = |cluster: &Cluster| SETS.map(|node| cluster.figure(node, "rule_backlog"));
    FACTS_SEEN.set(0);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(10 * SECOND);
    assert_eq!((FACTS_SEEN.get(), runs(&cluster)), (0, [0; 3]));
}
