//! A cancelled request is told that it did nothing only if no forced recovery can have forgotten what it did.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::program::{role, ship, show};
use crate::steps_after_a_call::{call, recover, running};

static WAITING: Program = role(1, &[(0, 1, seal_and_wait), (30, 1, wait_and_pay)]);

/// `order` waits until the set has something, and then pays.
fn wait_and_pay(cx: Cx, event: &[u8]) -> Flow {
    let (waited, call) = (ship(cx.clone(), event), call(event));
    Box::pin(async move {
        waited.await?;
        cx.perform(31, call).await;
        show(Outcome::Done)
    })
}

/// `buy` seals the set, and then does what `order j` does.
fn seal_and_wait(cx: Cx, event: &[u8]) -> Flow {
    let (paid, key) = (wait_and_pay(cx.clone(), b"j"), Bytes::from(event));
    Box::pin(async move {
        cx.perform(1, Op::Seal { table: 0, key }).await;
        paid.await
    })
}

fn cancel_all(cluster: &mut Cluster, is_chosen: fn(&WorkflowSummary) -> bool) {
    let leader = cluster.leader(FLOWS);
    for WorkflowSummary { workflow, .. } in cluster.workflows(leader).into_iter().filter(is_chosen) {
        cluster.end(leader, workflow);
    }
    cluster.wait(5 * SECOND);
}

fn cancel_requests(cluster: &mut Cluster) {
    cancel_all(cluster, |it| !it.identity.is_empty());
}

fn cancel_keys_in_doubt(cluster: &mut Cluster) {
    cancel_all(cluster, |it| it.identity.is_empty());
}

#[test]
fn a_request_with_no_seal_that_has_paid_is_not_told_that_it_did_nothing() {
    for waited in [0, 100 * SECOND] {
        let mut cluster = running(&WAITING);
        assert_eq!(cluster.ask("order j 1"), "504");
        cluster.cut_off.insert(FLOWS[2]);
        assert_eq!(["add j a", "order j 1"].map(|it| cluster.ask(it)), ["Done"; 2]);
        cluster.cut_off.extend(SETS);
        recover(&mut cluster);
        cluster.wait(waited);
        cancel_requests(&mut cluster);
        assert_eq!(cluster.ask("order j 1"), "500");
    }
}

#[test]
fn nor_is_one_that_is_cancelled_before_its_keys_have_answered() {
    let mut cluster = crate::stocked(2);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.cut_off.extend(SETS);
    recover(&mut cluster);
    cancel_requests(&mut cluster);
    // The next leader finds the cancellation in the journal, and no answer yet.
    cluster.start(cluster.leader(FLOWS));
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["500", "sealed a"]);
}

#[test]
fn nor_is_the_repeat_of_a_forgotten_request_that_has_found_its_key_in_doubt() {
    let mut cluster = running(&WAITING);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.stuck = Some("j");
    assert_eq!(["add j a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    assert!(!cluster.calls.is_empty());
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504");
    reopen_the_key_and_stop_after_the_seal(&mut cluster);
    cancel_requests(&mut cluster);
    cluster.cut_off.clear();
    assert_eq!(cluster.ask("buy k 1"), "500");
}

fn reopen_the_key_and_stop_after_the_seal(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    while !cluster.workflows(leader).iter().any(|it| it.waits_for == WaitsFor::Data && it.holds == 1) {
        let (packets, limit) = (cluster.history.len(), cluster.now + SECOND);
        cluster.run_until(|cluster| cluster.history.len() > packets || cluster.now >= limit);
    }
    cluster.cut_off.extend(SETS);
}

#[test]
fn a_request_that_came_after_the_recovery_is_told_that_it_was_cancelled() {
    let mut cluster = running(&WAITING);
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504");
    cancel_requests(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "409");
}

#[test]
fn so_is_one_whose_cancellation_was_in_its_journal_before() {
    let mut cluster = running(&WAITING);
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.cut_off.extend(SETS);
    cancel_requests(&mut cluster);
    recover(&mut cluster);
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    cancel_keys_in_doubt(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "409");
}
