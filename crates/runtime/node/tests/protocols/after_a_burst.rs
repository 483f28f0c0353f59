//! What a burst of requests, or of a service's responses, leaves behind.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::suspension::suspended;

/// A key is read 20 times in each round trip of 10 ms, which takes a third of the credits, and once `burst` times more.
/// Returns how many requests are in flight after ten seconds.
fn backlog_of_a_busy_key(burst: usize) -> u64 {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
    cluster.ask("count u");
    let leader = cluster.leader(UNITS);
    cluster.disconnect(&[leader], &[GATE]);
    (0..burst).for_each(|_| _ = cluster.send("count u"));
    for _ in 0..1000 {
        (0..20).for_each(|_| _ = cluster.send("count u"));
        cluster.wait(10 * MILLISECOND);
        cluster.deliver_lost(leader, GATE);
    }
    cluster.figure(GATE, "requests_in_flight")
}

#[test]
fn a_busy_key_may_use_a_third_of_the_credits() {
    assert_eq!(backlog_of_a_busy_key(0), 0);
}

// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "a key is still held back ten seconds after its burst")]
fn a_busy_key_is_served_as_before_once_its_burst_is_over() {
    assert_eq!(backlog_of_a_busy_key(300), 0, "a key is still held back ten seconds after its burst");
}

/// The node has as many places for calls as a real one with this budget, and each workflow has an identity of 50 KB.
// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "responses have brought too many workflows into memory")]
fn workflows_whose_calls_are_answered_together_stay_within_the_budget() {
    const BUDGET: usize = 2_000_000;
    let mut cluster = Cluster::tuned(|tuning| (tuning.flow_bytes, tuning.max_calls) = (BUDGET, 150));
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    for n in 0..100 {
        cluster.send(&format!("order k{n} {}", "x".repeat(50_000)));
        cluster.wait(50 * MILLISECOND);
    }
    cluster.wait(SECOND);
    let leader = cluster.leader(FLOWS);
    assert!(suspended(&cluster) > 50 && cluster.figure(leader, "flow_bytes") <= BUDGET as u64);
    cluster.disconnect(&SETS, &[leader]);
    cluster.answer_calls();
    cluster.wait(SECOND / 10);
    let held = cluster.figure(leader, "flow_bytes") as usize;
    assert!(held <= BUDGET + BUDGET / 2, "responses have brought too many workflows into memory: {held} bytes");
}
