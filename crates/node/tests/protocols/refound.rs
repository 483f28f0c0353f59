//! A group that has lost two members for good waits for an operator, and then goes on from the third.

use becalm_node::{Input, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, UNITS};
use crate::stocked;

/// The first loses its disk, and the second only its anchor.
fn lose(cluster: &mut Cluster, [first, second]: [NodeId; 2]) {
    cluster.anchors.remove(&second);
    cluster.restart_with(first, Data::default());
    cluster.start(second);
    cluster.wait(5 * SECOND);
}

fn refound(cluster: &mut Cluster, node: NodeId) {
    assert!(cluster.status(node).last_member);
    cluster.input(node, Input::Refound);
}

#[test]
fn the_last_member_keeps_its_answers_holds_and_calls() {
    let mut cluster = stocked(3);
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    cluster.stuck = Some("j");
    assert_eq!(cluster.ask("buy j 1"), "504");
    lose(&mut cluster, [FLOWS[0], FLOWS[1]]);
    lose(&mut cluster, [UNITS[2], UNITS[1]]);
    assert_eq!(cluster.ask("count u"), "503");

    cluster.stuck = None;
    refound(&mut cluster, FLOWS[2]);
    refound(&mut cluster, UNITS[0]);
    cluster.start(UNITS[0]);
    cluster.settle();
    cluster.kill(FLOWS[2]);
    cluster.kill(UNITS[0]);
    cluster.wait(3 * SECOND);
    assert_eq!(["buy k 1", "buy j 1", "count u"].map(|it| cluster.ask(it)), ["sealed ", "sealed ", "Units([1])"]);
    cluster.calls.dedup();
    assert_eq!(cluster.calls.len(), 2);
}

#[test]
fn what_the_last_member_missed_is_forgotten_by_every_replica() {
    let mut cluster = stocked(1);
    cluster.kill(UNITS[2]);
    assert_eq!(cluster.ask("deliver missed 1"), "Done");
    (1..20).for_each(|n| assert_eq!(cluster.ask(&format!("deliver u {n}")), "Done"));
    lose(&mut cluster, [UNITS[1], UNITS[0]]);
    cluster.start(UNITS[2]);
    cluster.wait(SECOND);
    refound(&mut cluster, UNITS[2]);
    cluster.settle();
    cluster.kill(UNITS[2]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.leader(UNITS), UNITS[0], "the one whose old disk had the deliveries");
    assert_eq!([cluster.ask("count u"), cluster.ask("count missed")], ["Units([1])", "Units([0])"]);
}

#[test]
fn a_group_that_could_still_recover_is_not_refounded() {
    let mut cluster = stocked(1);
    cluster.kill(UNITS[2]);
    assert_eq!(cluster.ask("deliver u 1"), "Done");
    cluster.kill(UNITS[1]);
    cluster.restart_with(UNITS[0], Data::default());
    cluster.start(UNITS[2]);
    cluster.wait(5 * SECOND);
    assert!(!cluster.status(UNITS[2]).last_member);
    cluster.input(UNITS[2], Input::Refound);
    cluster.wait(5 * SECOND);
    cluster.start(UNITS[1]);
    cluster.settle();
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
        cluster.cut(&[leader], &[behind]);
        cluster.wait(SECOND / 2);
        if cluster.status(new).ready {
            joined += 1;
            cluster.drain();
            cluster.cut_links.clear();
            cluster.restart_with(leader, Data::default());
            let end = cluster.now + 3 * SECOND;
            cluster.run_until(|cluster| cluster.status(behind).last_member || cluster.now > end);
            assert!(!cluster.status(behind).last_member, "cut at packet {step}");
        }
    }
    assert!((1..15).contains(&joined), "the cuts were meant to fall on both sides of the addition");
}
