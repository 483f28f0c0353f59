//! Only an operator founds a shard: a new one, or one that has lost two members permanently.

use becalm_node::{Input, NodeId, SECOND, Term};

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::stocked;

/// The first loses its disk, and the second only its anchor.
fn lose(cluster: &mut Cluster, [first, second]: [NodeId; 2]) {
    cluster.anchors.remove(&second);
    cluster.restart_with(first, Data::default());
    cluster.start(second);
    cluster.wait(5 * SECOND);
}

#[test]
pub fn the_sole_survivor_keeps_its_answers_holds_and_calls() {
    let mut cluster = stocked(3);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    cluster.stuck = Some("j");
    assert_eq!(cluster.ask("buy j 1"), "504");
    lose(&mut cluster, [FLOWS[0], FLOWS[1]]);
    lose(&mut cluster, [UNITS[2], UNITS[1]]);
    assert_eq!(cluster.ask("count u"), "503");

    cluster.stuck = None;
    cluster.found(FLOWS[2]);
    cluster.found(UNITS[0]);
    cluster.start(UNITS[0]);
    cluster.wait(10 * SECOND);
    cluster.answer_halted_calls(200);
    cluster.quiesce();
    cluster.kill(FLOWS[2]);
    cluster.kill(UNITS[0]);
    cluster.wait(3 * SECOND);
    assert_eq!(["buy k 1", "buy j 1", "count u"].map(|it| cluster.ask(it)), ["sealed ", "sealed ", "Units([1])"]);
    cluster.calls.dedup();
    assert_eq!(cluster.calls.len(), 2);
}

#[test]
fn what_the_sole_survivor_missed_is_forgotten_by_every_replica() {
    let mut cluster = stocked(1);
    cluster.kill(UNITS[2]);
    assert_eq!(cluster.ask("increment missed 1"), "Done");
    (1..20).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    let old_disk = cluster.data(UNITS[0]);
    [UNITS[0], UNITS[1]].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    cluster.start(UNITS[2]);
    cluster.found(UNITS[2]);
    cluster.quiesce();
    cluster.restart_with(UNITS[0], old_disk);
    cluster.wait(5 * SECOND);
    assert!(cluster.status(UNITS[0]).another_history);
    assert_eq!([cluster.ask("count u"), cluster.ask("count missed")], ["Units([1])", "Units([0])"]);
    cluster.restart_with(UNITS[0], Data::default());
    cluster.quiesce();
    cluster.kill(UNITS[2]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.leader(UNITS), UNITS[0], "the one whose old disk had the deliveries");
    assert_eq!([cluster.ask("count u"), cluster.ask("count missed")], ["Units([1])", "Units([0])"]);
}

#[test]
fn a_group_that_could_still_recover_is_not_founded_again() {
    let mut cluster = stocked(1);
    cluster.kill(UNITS[2]);
    assert_eq!(cluster.ask("increment u 1"), "Done");
    cluster.kill(UNITS[1]);
    cluster.restart_with(UNITS[0], Data::default());
    cluster.start(UNITS[2]);
    cluster.wait(5 * SECOND);
    assert!(!cluster.status(UNITS[2]).needs_founding);
    cluster.input(UNITS[2], Input::Found { after_term: Term(0), kind: becalm_node::FoundingKind::Forced });
    cluster.wait(5 * SECOND);
    cluster.start(UNITS[1]);
    cluster.quiesce();
    assert_eq!(cluster.ask("count u"), "Units([2])");
}

/// It may not have heard that the new member was added, and so believe that it is the last.
#[test]
fn a_member_is_not_the_last_while_a_new_one_has_the_state() {
    let [leader, new, behind] = UNITS;
    let mut joined = 0;
    for step in 0..15 {
        let mut cluster = stocked(1);
        cluster.history.clear();
        cluster.restart_with(new, Data::default());
        cluster.run_until(|cluster| cluster.packets(&[leader], &[behind]).len() == step);
        cluster.disconnect(&[leader], &[behind]);
        cluster.wait(SECOND / 2);
        if cluster.status(new).ready {
            joined += 1;
            cluster.drain();
            cluster.cut_links.clear();
            cluster.restart_with(leader, Data::default());
            let end = cluster.now + 3 * SECOND;
            cluster.run_until(|cluster| cluster.status(behind).needs_founding || cluster.now > end);
            assert!(!cluster.status(behind).needs_founding, "cut at packet {step}");
        }
    }
    assert!((1..15).contains(&joined), "the cuts were meant to fall on both sides of the addition");
}

#[test]
fn only_the_replica_whose_log_is_furthest_on_may_found_the_shard() {
    let mut cluster = stocked(1);
    cluster.kill(UNITS[2]);
    assert_eq!(cluster.ask("increment u missed"), "Done");
    lose(&mut cluster, [UNITS[0], UNITS[1]]);
    cluster.start(UNITS[2]);
    cluster.wait(SECOND);
    assert_eq!(UNITS.map(|node| cluster.status(node).needs_founding), [false, true, false]);
    cluster.found(UNITS[1]);
    cluster.quiesce();
    assert_eq!(cluster.ask("count u"), "Units([2])");
}

#[test]
fn a_shard_that_has_lost_every_anchor_and_no_data_loses_nothing() {
    let mut cluster = stocked(2);
    assert_eq!([cluster.ask("add k a"), cluster.ask("buy k 1")], ["Done", "sealed a"]);
    cluster.quiesce();
    cluster.anchors.clear();
    [SETS, FLOWS, UNITS].concat().into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    assert!(!cluster.status(SETS[0]).blank && cluster.ask("read k") == "503");
    [SETS, FLOWS, UNITS].into_iter().for_each(|shard| cluster.found(shard[0]));
    cluster.quiesce();
    assert_eq!(["read k", "buy k 1", "count u"].map(|it| cluster.ask(it)), ["sealed a", "sealed a", "Units([1])"]);
}

#[test]
fn blank_replicas_write_nothing_and_serve_nothing_until_they_are_founded() {
    let mut cluster = Cluster::blank(|_| {});
    cluster.wait(30 * SECOND);
    assert_eq!(["add k a", "read k", "count u"].map(|it| cluster.ask(it)), ["503"; 3]);
    assert!(cluster.anchors.is_empty() && SETS.iter().all(|&node| cluster.status(node).blank));
    assert_eq!(SETS.map(|node| cluster.status(node).needs_founding), [true, false, false]);
}

#[test]
fn a_founding_is_finished_whichever_replica_is_killed_at_whatever_packet() {
    for (victim, packets) in UNITS.into_iter().flat_map(|node| (0..80).map(move |packets| (node, packets))) {
        let mut cluster = Cluster::blank(|_| {});
        [SETS, FLOWS, UNITS].into_iter().for_each(|shard| cluster.found(shard[0]));
        cluster.history.clear();
        cluster.run_until(|cluster| cluster.packets(&UNITS, &UNITS).len() >= packets);
        cluster.start(victim);
        cluster.quiesce();
        assert_eq!(cluster.ask("increment u 1"), "Done");
    }
}

#[test]
fn a_founder_acknowledges_nothing_by_itself() {
    let mut cluster = Cluster::blank(|_| {});
    cluster.found(UNITS[0]);
    cluster.cut_off.extend(&UNITS[1..]);
    cluster.wait(3 * SECOND);
    assert!(!cluster.status(UNITS[0]).leader);
}

/// The counters have a watermark for the old shard's operations, and the key `k` has one of its fencing tokens.
#[test]
fn a_shard_that_is_made_again_works_with_those_that_remember_the_old_one() {
    for lost in [FLOWS, UNITS] {
        let mut cluster = stocked(0);
        for _ in 0..4 {
            let leader = cluster.leader(lost);
            cluster.kill(leader);
            cluster.wait(3 * SECOND);
            cluster.start(leader);
            cluster.quiesce();
        }
        assert_eq!(cluster.ask("buy k 1"), r#"Short(["u"])"#);
        cluster.wait(3 * SECOND);
        for node in lost {
            cluster.anchors.remove(&node);
            cluster.restart_with(node, Data::default());
        }
        cluster.found(lost[0]);
        cluster.quiesce();
        assert_eq!([cluster.ask("increment u 1"), cluster.ask("buy k 2")], ["Done", "sealed "]);
    }
}
