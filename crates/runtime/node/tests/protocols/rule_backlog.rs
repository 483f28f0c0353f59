//! Rules that cannot keep up stay within their memory, have no write refused, and never take a whole iteration to catch up.

use becalm_node::{SECOND, Tuning};

use crate::cluster::{Cluster, GATE, SETS};
use crate::deltas::{FACTS_SEEN, GATEWAY_WITHOUT_A_LIMIT, WATCHED_SETS};

const BUDGET: usize = 1 << 20;
/// From each post follow this many writes, which take about 100 KB.
const FOLLOWERS: usize = 200;
const POSTS: usize = 100;

fn small(tuning: &mut Tuning) {
    *tuning = Tuning { flow_bytes: BUDGET, bucket_bits: 8, ..Tuning::default() };
}

fn roomy(tuning: &mut Tuning) {
    *tuning = Tuning { bucket_bits: 8, ..Tuning::default() };
}

/// A cluster whose replicas take writes but cannot reach each other, so that no pass of a rule can end.
fn stalled(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = Cluster::tuned(tune);
    (cluster.edited_sets, cluster.edited_gateway) = (Some(&WATCHED_SETS), Some(&GATEWAY_WITHOUT_A_LIMIT));
    cluster.start(GATE);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.disconnect(&SETS, &SETS);
    cluster
}

fn elements(prefix: &str, count: usize) -> String {
    Vec::from_iter((0..count).map(|n| format!("{prefix}{n}"))).join(",")
}

fn post_to_followers(cluster: &mut Cluster) {
    for post in 0..POSTS {
        assert_eq!(cluster.ask(&format!("add k{post} {},b{post}", elements("a", FOLLOWERS))), "Done");
    }
}

/// The number of times that the rule has run on a post since the last call.
fn posts_seen() -> usize {
    FACTS_SEEN.take() / FOLLOWERS
}

fn facts_after_healing(cluster: &mut Cluster, key: &str) -> usize {
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(SETS.map(|node| cluster.figure(node, "rule_bytes")), [0; 3]);
    cluster.ask(&format!("read {key}")).matches('x').count()
}

#[test]
fn rules_derive_no_more_than_there_is_memory_for_also_after_a_start() {
    let mut cluster = stalled(small);
    post_to_followers(&mut cluster);
    cluster.wait(SECOND);
    assert!((1..=6).contains(&(posts_seen() / SETS.len())));
    cluster.start(SETS[0]);
    cluster.wait(SECOND);
    assert!((1..=6).contains(&posts_seen()));
    assert_eq!(cluster.ask("add other c"), "Done");
    assert_eq!(facts_after_healing(&mut cluster, "a7"), POSTS);
}

#[test]
fn an_iteration_runs_rules_for_only_a_chunk_of_work() {
    let mut cluster = stalled(roomy);
    post_to_followers(&mut cluster);
    cluster.start(SETS[0]);
    posts_seen();
    cluster.run_until(|_| FACTS_SEEN.get() > 0);
    assert!((1..=6).contains(&posts_seen()));
}

fn assert_within_memory(cluster: &Cluster) {
    let held = SETS.map(|node| cluster.figure(node, "rule_bytes") as usize);
    assert!(held.iter().all(|&held| held < BUDGET * 5 / 4), "{held:?} bytes");
}

#[test]
fn a_backlog_of_a_few_large_changes_stays_within_memory_and_refuses_nothing() {
    let mut cluster = stalled(small);
    assert_eq!(cluster.ask("add k a1,b"), "Done");
    for n in 0..100 {
        assert_eq!(cluster.ask(&format!("add k {}", elements(&format!("b{n}-"), 100))), "Done");
        let held = cluster.figure(SETS[0], "rule_bytes") as usize;
        assert!(held < BUDGET * 3 / 4, "{held} bytes");
    }
    assert_eq!(facts_after_healing(&mut cluster, "a1"), 1 + 100 * 100);
}

/// Listing them all would take nearly twice the budget.
const KEYS: usize = 10_000;

/// A stalled cluster with a post under each of many keys.
fn with_many_keys(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = stalled(tune);
    for n in 0..KEYS {
        assert_eq!(cluster.ask(&format!("add k{n} a1,b{n}")), "Done", "write {n}");
    }
    assert_within_memory(&cluster);
    // A write may have reached only a majority, so each replica is held to the keys that it was sent.
    for node in SETS {
        let keys = cluster.figure(node, "merges") - cluster.figure(node, "duplicate_merges");
        assert_eq!(cluster.figure(node, "rule_backlog"), keys);
    }
    cluster
}

#[test]
fn a_backlog_of_many_keys_is_kept_in_the_store_and_refuses_nothing() {
    let mut cluster = with_many_keys(small);
    // The last key is spilled already, and is counted once.
    assert_eq!(cluster.ask(&format!("add k{} bmore", KEYS - 1)), "Done");
    assert_eq!(cluster.figure(SETS[0], "rule_backlog") as usize, KEYS);
    assert_eq!(facts_after_healing(&mut cluster, "a1"), KEYS + 1);
}

#[test]
fn spilled_keys_survive_restarts_while_they_wait_and_while_they_are_taken_up() {
    let mut cluster = with_many_keys(|tuning| {
        small(tuning);
        tuning.log_bytes = 20_000;
    });
    SETS.into_iter().for_each(|node| cluster.start(node));
    assert_within_memory(&cluster);
    cluster.cut_links.clear();
    for left in [KEYS / 2, KEYS / 4] {
        cluster.run_until(|cluster| (cluster.figure(SETS[0], "rule_backlog") as usize) < left);
        SETS.into_iter().for_each(|node| cluster.start(node));
    }
    assert_eq!(facts_after_healing(&mut cluster, "a1"), KEYS);
}

#[test]
fn a_log_with_more_changes_than_there_is_memory_for_is_replayed_within_the_budget() {
    // A key that is new in the log has no delta, so these keys are first put in a checkpoint.
    let mut cluster = stalled(|tuning| *tuning = Tuning { log_bytes: 0, bucket_bits: 8, ..Tuning::default() });
    (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a1")), "Done"));
    assert_eq!(cluster.ask("add last c"), "Done");
    cluster.tune = Some(roomy);
    SETS.into_iter().for_each(|node| cluster.start(node));
    assert_eq!(facts_after_healing(&mut cluster, "a1"), 0);
    cluster.disconnect(&SETS, &SETS);
    (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} {}", elements(&format!("b{n}-"), 1000))), "Done"));
    cluster.tune = Some(small);
    SETS.into_iter().for_each(|node| cluster.start(node));
    let held = cluster.figure(SETS[0], "rule_bytes") as usize;
    assert!((BUDGET / 2..BUDGET * 5 / 4).contains(&held), "{held} bytes");
    assert_eq!(facts_after_healing(&mut cluster, "a1"), 20_000);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the backlog grows with the writes")]
fn a_backlog_has_a_bound_however_long_its_rules_cannot_keep_up() {
    let mut cluster = stalled(small);
    let [first, later] = [0..KEYS, KEYS..2 * KEYS].map(|keys| {
        keys.for_each(|n| _ = cluster.ask(&format!("add k{n} a1,b{n}")));
        cluster.figure(SETS[0], "rule_backlog")
    });
    assert!(later < first * 3 / 2, "the backlog grows with the writes, from {first} to {later} keys");
}
