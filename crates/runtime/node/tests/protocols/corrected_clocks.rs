//! A clock that was ahead and has been corrected must not make an old call look young.

use becalm_node::{Micros, NodeId, Part, Program, Reply, RouteFn, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::program::SCHEMA;
use crate::stocked;

const HOURS: Micros = 5 * 3600 * SECOND;
const RETRY_FOR: Micros = 100 * SECOND;

#[track_caller]
fn assert_not_retried_late(cluster: &Cluster, began: Micros) {
    assert!(cluster.last_call - began < RETRY_FOR, "called {} s after it began", (cluster.last_call - began) / SECOND);
}

/// One clock is wrong, and two anchors are lost but no data, which the manual says loses nothing.
#[test]
fn forced_recovery_does_not_retry_a_call_by_one_wrong_clock() {
    let (mut cluster, [founder, others @ ..]) = (stocked(1), FLOWS);
    cluster.fast.insert(founder, HOURS);
    cluster.wait(2 * SECOND);
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    cluster.wait(10 * SECOND);
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    (0..3).for_each(|_| cluster.wait(RETRY_FOR));
    cluster.fast.clear();
    others.iter().for_each(|node| _ = cluster.anchors.remove(node));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.found(founder);
    cluster.wait(20 * SECOND);
    assert_not_retried_late(&cluster, began);
}

/// Makes a clock run ahead while a workflow is under way, and then corrects it.
fn correct_a_fast_clock(cluster: &mut Cluster, node: NodeId) {
    cluster.fast.insert(node, HOURS);
    assert_eq!(cluster.ask(&format!("buy j{node} 1")), "sealed ");
    cluster.quiesce();
    cluster.fast.remove(&node);
    cluster.start(node);
    cluster.quiesce();
}

/// The corrected clock is right from before the call begins, so only one clock is wrong.
#[test]
fn a_corrected_clock_does_not_go_back_at_its_next_restart() {
    let (mut cluster, [wrong, _, corrected]) = (stocked(2), FLOWS);
    correct_a_fast_clock(&mut cluster, corrected);
    cluster.fast.insert(wrong, HOURS);
    (0..5).for_each(|_| cluster.wait(RETRY_FOR));
    cluster.kill(corrected);
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    cluster.wait(10 * SECOND);
    cluster.kill(wrong);
    (0..3).for_each(|_| cluster.wait(RETRY_FOR));
    cluster.fast.clear();
    [wrong, corrected].into_iter().for_each(|node| cluster.start(node));
    cluster.wait(20 * SECOND);
    assert_not_retried_late(&cluster, began);
}

/// Every clock is right from long before the call begins. The followers stop before they hear that it is committed.
#[test]
fn two_corrected_clocks_do_not_make_an_old_call_young() {
    let (mut cluster, [leader, followers @ ..]) = (stocked(2), FLOWS);
    cluster.fast.extend(followers.map(|node| (node, HOURS)));
    assert_eq!(cluster.ask("buy j 1"), "sealed ");
    cluster.quiesce();
    cluster.fast.clear();
    for node in followers {
        cluster.start(node);
        cluster.quiesce();
    }
    (0..5).for_each(|_| cluster.wait(RETRY_FOR));
    assert_eq!(cluster.leader(FLOWS), leader);
    cluster.stuck = Some("k");
    let (began, calls) = (cluster.now, cluster.calls.len());
    cluster.send("order k");
    cluster.run_until(|cluster| cluster.calls.len() > calls);
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    (0..3).for_each(|_| cluster.wait(RETRY_FOR));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(20 * SECOND);
    assert_not_retried_late(&cluster, began);
}

/// Each clock is put right while its node runs, so the node's own time stays ahead until its next start.
#[test]
fn clocks_that_were_corrected_without_a_restart_count_a_later_outage() {
    let mut cluster = stocked(1);
    for id in [FLOWS[1], FLOWS[2]] {
        cluster.fast.insert(id, HOURS);
        cluster.wait(SECOND);
        let mut node = cluster.swap(id, None).unwrap();
        node.report_clock_set_back(HOURS);
        cluster.swap(id, Some(node));
        cluster.wait(5 * SECOND);
    }
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    cluster.wait(10 * SECOND);
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    (0..3).for_each(|_| cluster.wait(RETRY_FOR));
    cluster.fast.clear();
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(20 * SECOND);
    assert_not_retried_late(&cluster, began);
}

#[test]
fn a_gateway_judges_tokens_by_its_corrected_clock() {
    const TELLS_THE_TIME: RouteFn =
        |cx, _| Err(Reply { status: 200, body: cx.arrived().0.to_string().into_bytes().into() });
    static CLOCK: Program = Program { schema: &SCHEMA, part: Part::Gateway { route: TELLS_THE_TIME }, earlier: &[] };
    let mut cluster = Cluster::new();
    cluster.edited_gateway = Some(&CLOCK);
    cluster.start(GATE);
    cluster.fast.insert(GATE, HOURS);
    let mut node = cluster.swap(GATE, None).unwrap();
    node.report_clock_set_back(HOURS);
    cluster.swap(GATE, Some(node));
    let sent = cluster.now;
    assert_eq!(cluster.ask("time"), sent.to_string());
}
