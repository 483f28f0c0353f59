//! Whatever the clocks do, a call is retried for about as long as the program says, and no longer.

use becalm_node::{NodeId, SECOND, Time};

use crate::cluster::{Cluster, FLOWS};
use crate::stocked;

const HOURS: Time = 5 * 3600 * SECOND;
const RETRY_FOR: Time = 100 * SECOND;

/// Begins a call that is never answered while the `fast` clocks are hours ahead, and disturbs it after 40 s.
fn check(fast: &[NodeId], before: impl FnOnce(&mut Cluster), disturb: impl FnOnce(&mut Cluster)) {
    let mut cluster = stocked(1);
    assert_eq!(cluster.leader(FLOWS), FLOWS[0]);
    before(&mut cluster);
    cluster.fast.extend(fast.iter().map(|&node| (node, HOURS)));
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    cluster.wait(40 * SECOND);
    disturb(&mut cluster);
    cluster.wait(150 * SECOND);
    let retried = cluster.last_call - began;
    assert!((RETRY_FOR - 10 * SECOND..RETRY_FOR + 2 * SECOND).contains(&retried), "retried for {retried} µs");
    assert!(cluster.status(cluster.leader(FLOWS)).stuck_calls[0].expired);
}

#[test]
fn a_leader_whose_clock_is_fast_is_followed_by_one_whose_clock_is_right() {
    check(&[FLOWS[0]], |_| {}, |cluster| cluster.kill(FLOWS[0]));
}

#[test]
fn a_follower_whose_clock_is_steadily_fast_cuts_no_call_short() {
    let set_ahead = |cluster: &mut Cluster| {
        cluster.fast.insert(FLOWS[1], HOURS);
        cluster.wait(SECOND);
    };
    check(&[], set_ahead, |cluster| cluster.kill(FLOWS[0]));
}

#[test]
fn a_follower_whose_clock_jumps_cuts_no_call_short_while_the_leader_stays() {
    check(&[], |_| {}, |cluster| _ = cluster.fast.insert(FLOWS[1], HOURS));
}

#[test]
fn every_clock_is_set_back_at_a_restart() {
    check(
        &FLOWS,
        |_| {},
        |cluster| {
            cluster.fast.clear();
            FLOWS.into_iter().for_each(|node| cluster.start(node));
        },
    );
}

#[test]
fn a_replica_that_missed_the_start_outvotes_a_clock_that_was_set_back_during_an_outage() {
    let lose_one = |cluster: &mut Cluster| {
        cluster.kill(FLOWS[2]);
        cluster.wait(3 * SECOND);
    };
    check(&[FLOWS[0]], lose_one, |cluster| {
        FLOWS.into_iter().for_each(|node| cluster.kill(node));
        cluster.wait(30 * SECOND);
        cluster.fast.clear();
        [FLOWS[0], FLOWS[2]].into_iter().for_each(|node| cluster.start(node));
    });
}
