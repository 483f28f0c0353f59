//! A forced recovery may forget a take that followed a call. The take can then come out otherwise the second time.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::program::{role, show};
use crate::stocked;

const SURVIVOR: NodeId = FLOWS[2];
static QUOTE_FIRST: Program = role(1, &[(0, 1, buy::<false>)]);
static QUOTE_AND_PAY: Program = role(1, &[(0, 1, buy::<true>)]);
static KEEPS_THE_UNIT: Program = role(1, &[(0, 1, keep_the_unit)]);
static BACKORDERS: Program = role(1, &[(0, 1, order_or_backorder)]);
static REPORTS: Program = role(1, &[(0, 1, pay_or_report)]);

pub fn call(body: &[u8]) -> Op {
    let (url, body) = (String::new(), body.into());
    let call = Box::new(Call {
        service: "bank",
        method: "POST",
        url,
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    });
    Op::Call { call, retry_seconds: 100, resolves: |status, _| status == 200 }
}

/// Seals the set, asks for a quote, takes a unit, pays if it `PAYS`, and commits.
fn buy<const PAYS: bool>(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await;
        if !matches!(sealed_value, Outcome::SealedValue(_)) {
            return show(sealed_value);
        }
        cx.perform(2, call(b"quote")).await;
        let taken = cx.perform(3, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        if taken != Outcome::Done {
            return show(taken);
        }
        if PAYS {
            cx.perform(4, call(&key)).await;
        }
        let holds = [1, 3].map(|step| (step, Verdict::Commit { payload: Bytes::default() })).into();
        cx.perform(5, Op::Settle { holds }).await;
        show(sealed_value)
    })
}

pub fn running(program: &'static Program) -> Cluster {
    let mut cluster = stocked(2);
    cluster.edited = Some(program);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster
}

/// A request has its quote and waits for its take, which is the last that the survivor hears.
fn with_a_journal_that_ends_at_the_take(program: &'static Program) -> Cluster {
    let mut cluster = running(program);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    assert_eq!((cluster.calls.len(), cluster.leader(FLOWS)), (1, FLOWS[0]));
    cluster.cut_off.insert(SURVIVOR);
    cluster
}

pub fn recover(cluster: &mut Cluster) {
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.remove(&SURVIVOR);
    cluster.cut_links.clear();
    cluster.found(SURVIVOR);
    cluster.wait(10 * SECOND);
}

/// A call is not retried while a replica of its key is away, so this is how its workflow gets as far as its commit.
fn resolve_as_paid(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    let call = cluster.workflows(leader).remove(0).stuck_call.expect("the call is listed");
    cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
}

#[test]
fn a_workflow_that_has_made_a_call_does_not_commit_over_later_adds() {
    let mut cluster = with_a_journal_that_ends_at_the_take(&QUOTE_FIRST);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done", "the take has given up");
    recover(&mut cluster);
    assert_eq!(cluster.ask("read k"), "open ab", "a commit has erased an acknowledged add");
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["500", "sealed ab"]);
}

#[test]
pub fn a_workflow_whose_commit_was_forgotten_knows_its_own_seal() {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    assert_eq!(["add k a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = None;
    cluster.wait(60 * SECOND);
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["sealed a"; 2]);
    recover(&mut cluster);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.quiesce();
}

#[test]
fn a_take_between_two_calls_does_not_reopen_a_key_that_the_second_has_paid_for() {
    let mut cluster = with_a_journal_that_ends_at_the_take(&QUOTE_AND_PAY);
    cluster.stuck = Some("k");
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    assert!(cluster.calls.len() > 1);
    cluster.cut_off.extend(UNITS);
    recover(&mut cluster);
    assert_eq!(cluster.ask("add k b"), "504", "a key that has been paid for is open");
    cluster.cut_off.clear();
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["Unavailable", "Done"]);
    cluster.quiesce();
}

#[test]
pub fn a_second_call_does_not_pay_for_a_key_that_was_released_in_what_was_forgotten() {
    let mut cluster = with_a_journal_that_ends_at_the_take(&QUOTE_AND_PAY);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done", "the take has given up");
    recover(&mut cluster);
    assert_eq!((cluster.ask("read k"), cluster.calls.len()), ("open ab".into(), 1));
}

#[test]
fn a_workflow_that_has_made_a_call_and_lost_its_hold_can_be_cancelled_much_later() {
    let mut cluster = with_a_journal_that_ends_at_the_take(&QUOTE_FIRST);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done", "the take has given up");
    recover(&mut cluster);
    cluster.wait(120 * SECOND);
    let leader = cluster.leader(FLOWS);
    let listed = cluster.workflows(leader).remove(0);
    cluster.end(leader, listed.workflow);
    cluster.wait(5 * SECOND);
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["500", "sealed ab"]);
    assert!(listed.waits_for == WaitsFor::Operator && listed.may_be_abandoned, "{listed:?}");
}

/// Seals the set, takes a unit and pays. It then commits the take, and releases the set.
fn keep_the_unit(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await;
        cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        cx.perform(3, call(&key)).await;
        let holds = vec![(1, Verdict::Release), (2, Verdict::Commit { payload: Bytes::default() })];
        cx.perform(4, Op::Settle { holds }).await;
        show(sealed_value)
    })
}

#[test]
fn a_paid_workflow_does_not_need_a_key_that_it_only_releases() {
    let mut cluster = running(&KEEPS_THE_UNIT);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = None;
    cluster.wait(60 * SECOND);
    assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["sealed a", "Done"]);
    let calls = cluster.calls.len();
    recover(&mut cluster);
    // Nobody knows whether the service or an operator had answered the call, so it is not made again.
    let leader = cluster.leader(FLOWS);
    let call = cluster.status(leader).stuck_calls.remove(0);
    assert!(call.expired && cluster.calls.len() == calls);
    cluster.resolve_by_hand(leader, call.workflow, call.idempotency_key);
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["sealed a", "open ab"]);
    cluster.quiesce();
}

#[test]
fn a_forgotten_commit_that_reached_one_replica_is_confirmed_by_a_later_leader_once_that_is_back() {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    assert_eq!(["add k a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    cluster.cut_off.extend([SURVIVOR, SETS[1], SETS[2]]);
    cluster.stuck = None;
    cluster.wait(60 * SECOND);
    FLOWS[..2].iter().for_each(|&node| cluster.kill(node));
    cluster.cut_off = [SURVIVOR, SETS[0]].into();
    recover(&mut cluster);
    resolve_as_paid(&mut cluster);
    assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["504"; 2]);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(120 * SECOND);
    cluster.cut_off.clear();
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["sealed a"; 2]);
    cluster.quiesce();
}

#[test]
fn a_paid_workflow_waits_for_a_replica_that_is_catching_up_and_is_not_cancelled_meanwhile() {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    assert_eq!(["add k a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    cluster.wait(60 * SECOND);
    cluster.cut_off.extend([SURVIVOR, SETS[0]]);
    recover(&mut cluster);
    cluster.stuck = None;
    resolve_as_paid(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(60 * SECOND);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    cluster.restart_with(SETS[0], Data::default());
    cluster.cut_off.clear();
    cluster.wait(30 * SECOND);
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["sealed a"; 2]);
    cluster.quiesce();
}

/// Seals the set, pays, and tries to take a unit. It commits either way, and both its seal and its answer say which.
fn order_or_backorder(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await;
        cx.perform(2, call(&key)).await;
        let taken = cx.perform(3, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        let commit = |&step| (step, Verdict::Commit { payload: format!("{taken:?}").as_bytes().into() });
        let holds = if taken == Outcome::Done { &[1, 3][..] } else { &[1] }.iter().map(commit).collect();
        cx.perform(4, Op::Settle { holds }).await;
        show(taken)
    })
}

#[test]
fn a_forgotten_commit_is_not_taken_for_one_that_a_later_take_has_changed() {
    let mut cluster = with_a_journal_that_ends_at_the_take(&BACKORDERS);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("read k"), "sealed a", "the take has given up");
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504", "the answer contradicts the seal");
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    assert_eq!(["buy k 1", "read k", "count u"].map(|it| cluster.ask(it)), ["500", "sealed a", "Units([2])"]);
    cluster.quiesce();
}

/// Seals the set and takes a unit. It then pays and commits, or else reports the failure to a service and releases.
fn pay_or_report(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: key.clone() }).await;
        let taken = cx.perform(2, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await;
        if taken != Outcome::Done {
            cx.perform(3, call(b"report")).await;
            return show(taken);
        }
        cx.perform(4, call(&key)).await;
        let holds = [1, 2].map(|step| (step, Verdict::Commit { payload: Bytes::default() })).into();
        cx.perform(5, Op::Settle { holds }).await;
        show(sealed_value)
    })
}

#[test]
pub fn a_call_on_another_branch_does_not_reopen_a_key_that_a_forgotten_call_has_paid_for() {
    let mut cluster = running(&REPORTS);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("k");
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    assert!(!cluster.calls.is_empty());
    cluster.cut_off.extend(UNITS);
    recover(&mut cluster);
    assert_eq!(cluster.ask("add k b"), "504", "a key that has been paid for is open");
}
