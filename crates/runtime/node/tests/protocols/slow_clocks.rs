//! One clock that runs slow makes no wait longer, and one that is set makes none shorter.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE};
use crate::early_answers::scripted;
use crate::scripts::STOCK;

/// Lets so many seconds pass by every clock but one, which runs at this many tenths of their rate.
fn wait_with_a_slow_clock(cluster: &mut Cluster, slow: NodeId, tenths: u64, seconds: u64) {
    for _ in 0..seconds * 50 {
        let others = (0..=GATE).filter(|&node| node != slow);
        others.for_each(|node| *cluster.fast.entry(node).or_default() += (10 - tenths) * 2 * MILLISECOND);
        let end = cluster.now + tenths * 2 * MILLISECOND;
        cluster.now = end;
        (0..=GATE).for_each(|node| cluster.flush(node));
        cluster.drain();
        cluster.history.clear();
    }
}

#[test]
fn a_wait_ends_within_seconds_of_its_deadline_whichever_clock_is_slow() {
    for (slow, tenths) in FLOWS.into_iter().flat_map(|node| [(node, 6), (node, 9)]) {
        let mut cluster = scripted(|tuning| tuning.longest_deadline = 100 * SECOND);
        cluster.wait(5 * SECOND);
        assert_eq!(cluster.ask("run k 0 tedC"), "early");
        for (seconds, held) in [(100, 1), (7, 0)] {
            wait_with_a_slow_clock(&mut cluster, slow, tenths, seconds);
            assert_eq!(cluster.ask("count u"), (STOCK - held).to_string(), "node {slow} ran at 0.{tenths}");
        }
    }
}

#[test]
fn the_time_since_a_founding_is_not_overstated_when_the_founders_clock_leaps() {
    let mut cluster = Cluster::new();
    cluster.wait(100 * SECOND);
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.found(FLOWS[2]);
    let began = cluster.now;
    for node in FLOWS {
        cluster.fast.insert(node, 600 * SECOND);
        cluster.wait(10 * SECOND);
    }
    let (counted, passed) = (FLOWS.map(|it| cluster.figure(it, "founded_for_seconds")), (cluster.now - began) / SECOND);
    assert!(counted.iter().all(|it| (passed - 6..=passed).contains(it)), "{counted:?} s in {passed}");
}

#[test]
fn a_leader_that_was_paused_with_an_attempt_open_says_that_it_may_have_arrived_late() {
    for (pause, warnings) in [(20, 0), (700, 1)] {
        let mut cluster = Cluster::new();
        (cluster.stuck, cluster.hangs) = (Some(""), true);
        cluster.send("order k 1");
        cluster.wait(SECOND);
        cluster.stuck = None;
        cluster.pause(cluster.leader(FLOWS), |cluster| cluster.wait(pause * SECOND));
        cluster.wait(5 * SECOND);
        assert_eq!(cluster.notices.iter().filter(|it| it.1.contains("for a duplicate")).count(), warnings);
    }
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the replica waits for its clock")]
fn the_timers_of_a_replica_whose_clock_has_stopped_go_on_beside_one_peer() {
    for is_stopped in [false, true] {
        let (mut cluster, [dead, stopped, _]) = (Cluster::new(), crate::cluster::UNITS);
        cluster.fast.insert(stopped, 3600 * SECOND);
        cluster.wait(5 * SECOND);
        cluster.kill(dead);
        for _ in 0..3000 {
            cluster.now += SECOND / 50;
            *cluster.fast.get_mut(&stopped).unwrap() -= if is_stopped { SECOND / 50 } else { 0 };
            (0..=crate::cluster::GATE).filter(|&node| node != dead).for_each(|node| cluster.flush(node));
            cluster.drain();
        }
        let why = if is_stopped { "the replica waits for its clock" } else { "the control has failed" };
        assert!(cluster.status(stopped).lagging.contains(&dead), "{why}");
    }
}
