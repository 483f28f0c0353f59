//! A shard that is down holds up only what rules derive for it, and gets all of that when it is back.

use becalm_node::*;

use crate::cluster::{Cluster, SETS};
use crate::deltas::FACTS_SEEN;
use crate::rule_sweeps::{KEYS, TARGET, always_checkpointed, consequences, derive, keys_in, two_shards};

/// There is room for only a few passes.
fn cramped(tuning: &mut Tuning) {
    tuning.flow_bytes = 20_000;
}

/// Many keys of the first shard have a consequence in the second, which is down.
fn during_an_outage(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = two_shards(tune);
    cluster.cut_off.extend(TARGET);
    derive(&mut cluster, 0);
    cluster
}

#[track_caller]
fn assert_catches_up(mut cluster: Cluster) {
    cluster.cut_off.clear();
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(consequences(&mut cluster), KEYS);
    assert_eq!(SETS.map(|node| cluster.figure(node, "rule_bytes")), [0; 3]);
}

#[test]
fn rules_go_on_for_other_keys() {
    let mut cluster = during_an_outage(cramped);
    let (cause, consequence) = (keys_in(&cluster, 0, "j").remove(0), keys_in(&cluster, 0, "a").remove(0));
    assert_eq!(cluster.ask(&format!("add {cause} {consequence},b")), "Done");
    cluster.wait(4 * SECOND);
    assert_eq!(cluster.ask(&format!("read {consequence}")), "open xb");
    assert_catches_up(cluster);
}

#[test]
fn a_key_that_owes_the_shard_something_goes_on_deriving_for_other_shards() {
    let mut cluster = during_an_outage(|_| {});
    let cause = keys_in(&cluster, 0, "k").remove(0);
    for (consequence, wait) in keys_in(&cluster, 0, "a").iter().zip([4 * SECOND, SECOND / 10]) {
        assert_eq!(cluster.ask(&format!("add {cause} {consequence}")), "Done");
        cluster.wait(wait);
        assert_eq!(cluster.ask(&format!("read {consequence}")), "open xb");
    }
    assert_catches_up(cluster);
}

#[test]
fn what_is_owed_is_counted_and_takes_neither_memory_nor_work() {
    let mut cluster = during_an_outage(|_| {});
    cluster.wait(10 * SECOND);
    FACTS_SEEN.set(0);
    cluster.wait(100 * SECOND);
    let figures = SETS.map(|node| ["rule_backlog", "rule_bytes"].map(|name| cluster.figure(node, name)));
    assert_eq!((FACTS_SEEN.get(), figures), (0, [[KEYS as u64, 0]; 3]));
    assert_catches_up(cluster);
}

#[test]
fn what_is_owed_outlasts_restarts_and_a_shard_that_comes_and_goes() {
    for tune in [always_checkpointed, cramped] {
        let mut cluster = during_an_outage(tune);
        for back_for in [0, 1, 5, 50] {
            cluster.wait(5 * SECOND);
            assert_eq!(cluster.ask(&format!("add {} c{back_for}", keys_in(&cluster, 0, "j")[0])), "Done");
            SETS.into_iter().for_each(|node| cluster.start(node));
            cluster.wait(5 * SECOND);
            cluster.cut_off.clear();
            cluster.wait(back_for * MILLISECOND);
            cluster.cut_off.extend(TARGET);
        }
        assert_catches_up(cluster);
    }
}

#[test]
fn a_shard_whose_every_answer_takes_longer_than_the_least_patience_gets_everything() {
    let mut cluster = two_shards(cramped);
    cluster.disconnect(&SETS, &TARGET);
    derive(&mut cluster, 0);
    for _ in 0..60 {
        cluster.wait(5 * SECOND);
        SETS.into_iter().for_each(|from| TARGET.into_iter().for_each(|to| cluster.deliver_lost(from, to)));
    }
    assert_eq!(SETS.map(|node| cluster.figure(node, "rule_backlog")), [0; 3]);
    assert_catches_up(cluster);
}
