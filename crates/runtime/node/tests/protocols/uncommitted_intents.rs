//! A forced recovery commits all of the survivor's log. If the survivor is a deposed leader, that log may end in an
//! intent which was never committed, and which its successors went on to contradict.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::program::show;
use crate::rewrites::{optimised, role};
use crate::stocked;

pub const DEPOSED: NodeId = FLOWS[0];
static ABRUPT: Program = role(1, &[(0, 1, seal_for_good)]);
static BACKORDERS: Program = role(1, &[(0, 1, order_or_backorder)]);

/// Fences before its admission is committed, and commits the seal with no call.
fn seal_for_good(cx: Cx, event: &[u8]) -> Flow {
    let seal = Op::Seal { table: 0, key: event.into() };
    Box::pin(async move {
        cx.schedule(Schedule { fence_at_once: true, ..Schedule::default() });
        let sealed_value = cx.perform(1, seal).await;
        if let Outcome::SealedValue(_) = sealed_value {
            cx.schedule(Schedule { answer_with_decision: true, ..Schedule::default() });
            cx.perform(2, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
        }
        show(sealed_value)
    })
}

pub fn cut_off_from_its_peers(cluster: &mut Cluster) {
    assert_eq!(cluster.leader(FLOWS), DEPOSED);
    cluster.disconnect(&[DEPOSED], &FLOWS[1..]);
    cluster.disconnect(&FLOWS[1..], &[DEPOSED]);
}

pub fn recover_from_the_deposed_leader(cluster: &mut Cluster) {
    FLOWS[1..].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_links.clear();
    cluster.start(DEPOSED);
    cluster.found(DEPOSED);
    cluster.wait(10 * SECOND);
}

/// Only the deposed leader hears of the take, and logs the call. Its successor gives up, and releases the key.
fn with_an_uncommitted_call() -> Cluster {
    let mut cluster = stocked(2);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.disconnect(&FLOWS, &UNITS);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cut_off_from_its_peers(&mut cluster);
    cluster.deliver_lost(DEPOSED, cluster.leader(UNITS));
    cluster.kill(DEPOSED);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    assert_eq!((cluster.answer(buy), cluster.ask("add k b")), ("Unavailable".into(), "Done".into()));
    cluster
}

#[test]
pub fn a_call_that_was_never_committed_does_not_lead_to_a_commit_over_later_adds() {
    let mut cluster = with_an_uncommitted_call();
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("read k"), "open ab", "a commit has erased an acknowledged add");
}

#[test]
pub fn a_call_that_was_never_committed_does_not_pay_for_a_key_that_another_has_bought() {
    let mut cluster = with_an_uncommitted_call();
    assert_eq!(cluster.ask("buy k 2"), "sealed ab");
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.calls.len(), 1, "the key is paid for twice");
    // Neither a long wait nor another leader makes the call, and an operator can end it.
    cluster.wait(40 * SECOND);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(10 * SECOND);
    let leader = cluster.leader(FLOWS);
    let call = cluster.status(leader).stuck_calls.remove(0);
    assert!(call.expired && cluster.calls.len() == 1);
    cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
    assert_eq!(cluster.ask("buy k 1"), "504", "two requests are told that they sealed one key");
    cluster.end(leader, call.workflow);
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "sealed ab");
}

/// The deposed leader admits a request, fences, and logs its decision, and its peers hear nothing of it.
pub fn with_an_uncommitted_decision() -> Cluster {
    let mut cluster = optimised(|_| {});
    cluster.edited = Some(&ABRUPT);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.wait(3 * SECOND);
    cut_off_from_its_peers(&mut cluster);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 10);
    cluster.kill(DEPOSED);
    cluster.start(GATE);
    cluster
}

#[test]
fn a_decision_that_was_never_committed_does_not_seal_over_later_adds() {
    let mut cluster = with_an_uncommitted_decision();
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done", "the successor has thawed the key");
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("read k"), "open ab", "a commit has erased an acknowledged add");
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    // The next leader finds the cancellation in the journal.
    cluster.disconnect(&FLOWS, &SETS);
    cluster.wait(SECOND);
    cluster.start(leader);
    cluster.cut_links.clear();
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["500", "sealed ab"]);
    cluster.quiesce();
}

#[test]
fn a_decision_that_nobody_has_contradicted_is_carried_out() {
    let mut cluster = with_an_uncommitted_decision();
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(["read k", "buy k 1"].map(|it| cluster.ask(it)), ["sealed a"; 2]);
    cluster.quiesce();
}

#[test]
fn a_decision_that_was_never_committed_does_not_claim_the_seal_of_another() {
    let mut cluster = with_an_uncommitted_decision();
    cluster.wait(10 * SECOND);
    assert_eq!(["add k b", "buy k 2"].map(|it| cluster.ask(it)), ["Done", "sealed ab"]);
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504", "two requests are told that they sealed one key");
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["500", "sealed ab"]);
    cluster.quiesce();
}

#[test]
fn a_decision_that_was_never_committed_does_not_claim_the_seal_of_another_with_the_same_value() {
    let mut cluster = with_an_uncommitted_decision();
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504", "two requests are told that they sealed one key");
}

/// Seals the set, and tries to take a unit. It commits either way, and both its seal and its answer say which.
fn order_or_backorder(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        cx.perform(1, Op::Seal { table: 0, key }).await;
        let taken = cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        let commit = |&step| (step, Verdict::Commit { payload: format!("{taken:?}").as_bytes().into() });
        let holds = if taken == Outcome::Done { &[1, 2][..] } else { &[1] }.iter().map(commit).collect();
        cx.perform(3, Op::Settle { holds }).await;
        show(taken)
    })
}

#[test]
fn a_decision_that_was_never_committed_does_not_claim_another_decision_of_its_own_workflow() {
    let mut cluster = crate::steps_after_a_call::running(&BACKORDERS);
    cluster.disconnect(&FLOWS, &UNITS);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cut_off_from_its_peers(&mut cluster);
    cluster.deliver_lost(DEPOSED, cluster.leader(UNITS));
    cluster.kill(DEPOSED);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(buy), cluster.ask("read k")], ["Unavailable", "sealed a"]);
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("count u"), "Units([2])");
    assert_ne!(cluster.ask("buy k 1"), "Done", "the answer contradicts the seal, and no unit was taken");
}

/// Does what `order_or_backorder` does, but its seal does not say whether it has a unit.
fn order_with_no_note(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        cx.perform(1, Op::Seal { table: 0, key }).await;
        let taken = cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        let commit = |&step| (step, Verdict::Commit { payload: Bytes::default() });
        let holds = if taken == Outcome::Done { &[1, 2][..] } else { &[1] }.iter().map(commit).collect();
        cx.perform(3, Op::Settle { holds }).await;
        show(taken)
    })
}

#[test]
fn nor_does_it_if_both_have_the_same_note() {
    static NO_NOTE: Program = role(1, &[(0, 1, order_with_no_note)]);
    let mut cluster = crate::steps_after_a_call::running(&NO_NOTE);
    cluster.disconnect(&FLOWS, &UNITS);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cut_off_from_its_peers(&mut cluster);
    cluster.deliver_lost(DEPOSED, cluster.leader(UNITS));
    cluster.kill(DEPOSED);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(buy), cluster.ask("read k")], ["Unavailable", "sealed a"]);
    recover_from_the_deposed_leader(&mut cluster);
    assert_eq!(cluster.ask("count u"), "Units([2])");
    assert_ne!(cluster.ask("buy k 1"), "Done", "the request is told that it has a unit, which is still on sale");
}
