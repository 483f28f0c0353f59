//! Long responses to workflows that are in memory.

use std::collections::BTreeSet;

use becalm_node::{Call, Cx, Flow, Input, MILLISECOND, Op, Outcome, Program, SECOND, Tuning, WaitsFor};

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::edits::run;
use crate::program::{role, show};

const BUDGET: usize = 2_000_000;

/// `order` reads all of its response, and `say` reads none of it. `pay` is like `order`, with little time for retries.
static CALLING: Program = role(
    1,
    &[
        (20, 1, |cx, event| call(cx, event, 4, false)),
        (30, 1, |cx, event| call(cx, event, 100, false)),
        (40, 1, |cx, event| call(cx, event, 100, true)),
    ],
);

/// Answers `Done` if the service said 200, and otherwise `Busy`. If its key begins with `ks`, it first reads a set.
fn call(cx: Cx, event: &[u8], retry_seconds: u64, is_abridged: bool) -> Flow {
    let (service, body) = ("bank", event.into());
    let call = Box::new(Call {
        service,
        method: "POST",
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    });
    let (waits_for_sets, read) =
        (event.starts_with(b"ks"), Op::Read { table: 0, keys: vec![event.into()], may_give_up: true });
    Box::pin(async move {
        if is_abridged {
            cx.abridge_with(|_, _| Some(Vec::new()));
        }
        let response = cx.perform(1, Op::Call { call, retry_seconds, resolves: |_, _| true }).await;
        let is_whole = matches!(&response, Outcome::Response { body, .. } if !body.is_empty());
        assert!(!(is_abridged && is_whole), "the whole response was kept");
        while waits_for_sets && cx.perform(2, read.clone()).await == Outcome::Unavailable {}
        show(if matches!(response, Outcome::Response { status: 200, .. }) { Outcome::Done } else { Outcome::Busy })
    })
}

fn room_for_all(tuning: &mut Tuning) {
    (tuning.flow_bytes, tuning.max_calls) = (BUDGET, 2000);
}

fn room_for_few(tuning: &mut Tuning) {
    (tuning.flow_bytes, tuning.max_calls) = (BUDGET, 150);
}

/// A hundred workflows have their calls answered at once.
fn answered_together(command: &str, tune: fn(&mut Tuning)) -> Cluster {
    answered_after(|_, _| {}, command, tune)
}

/// Likewise, after this has been done at their leader.
fn answered_after(prepare: fn(&mut Cluster, becalm_node::NodeId), command: &str, tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = Cluster::tuned(tune);
    run(&mut cluster, Some(&CALLING));
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    (0..100).for_each(|n| _ = cluster.send(&format!("{command} ks{n}")));
    cluster.wait(2 * SECOND + 10 * MILLISECOND);
    assert_eq!(cluster.calls.len(), 100);
    let leader = cluster.leader(FLOWS);
    prepare(&mut cluster, leader);
    // With no commits and no reads, whatever is delivered stays in memory.
    cluster.disconnect(&FLOWS, &[leader]);
    cluster.disconnect(&SETS, &[leader]);
    cluster.stuck = None;
    cluster.answer_calls_with(&vec![0; 250_000]);
    cluster
}

fn assert_all_are_done(cluster: &mut Cluster, command: &str) {
    cluster.cut_links.clear();
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("{command} ks{n}")), "Done"));
    assert_eq!(BTreeSet::from_iter(&cluster.calls).len(), 100);
}

#[test]
fn only_what_the_flow_reads_of_a_response_is_kept() {
    let mut cluster = answered_together("say", room_for_few);
    assert_all_are_done(&mut cluster, "say");
    assert_eq!(cluster.calls.len(), 100, "a call that had been answered was made again");
}

#[test]
fn long_responses_wait_for_room_although_their_workflows_are_in_memory() {
    let mut cluster = answered_together("order", room_for_all);
    let leader = cluster.leader(FLOWS);
    cluster.wait(100 * MILLISECOND);
    let held = cluster.figure(leader, "flow_bytes") as usize;
    assert!(held <= 2 * BUDGET, "responses have taken their workflows to {held} bytes");
    assert_all_are_done(&mut cluster, "order");
    assert_eq!(cluster.calls.len(), 100, "a call that had been answered was made again");
}

#[test]
fn the_host_is_told_to_stop_reading_long_responses_until_those_that_wait_are_delivered() {
    let mut cluster = answered_together("order", room_for_all);
    let leader = cluster.leader(FLOWS);
    let has_room = |cluster: &mut Cluster| {
        let node = cluster.swap(leader, None);
        let has_room = node.as_ref().unwrap().has_room_for_long_responses();
        cluster.swap(leader, node);
        has_room
    };
    assert!(!has_room(&mut cluster));
    assert_all_are_done(&mut cluster, "order");
    assert!(has_room(&mut cluster));
}

#[test]
fn a_long_response_with_no_room_even_to_wait_is_asked_for_again() {
    let mut cluster = answered_together("order", room_for_few);
    assert_all_are_done(&mut cluster, "order");
    assert!(cluster.calls.len() > 150, "megabytes of responses were kept");
}

#[test]
fn a_long_response_is_not_dropped_when_its_time_for_retries_is_running_out() {
    let mut cluster = answered_together("pay", room_for_few);
    assert_all_are_done(&mut cluster, "pay");
    assert_eq!(cluster.calls.len(), 100, "a call that had been answered was made again");
}

#[test]
fn an_operator_does_not_overrule_a_long_response_that_waits() {
    let mut cluster = answered_after(Cluster::halt_calls, "order", room_for_all);
    let leader = cluster.leader(FLOWS);
    let calling = Vec::from_iter(cluster.workflows(leader).into_iter().filter(|it| it.waits_for == WaitsFor::Call));
    assert!(calling.len() > 50);
    for mut it in calling {
        let (workflow, idempotency_key) = (it.workflow, it.calls.remove(0));
        cluster.input(leader, Input::Resolve { workflow, idempotency_key, status: 402, body: Vec::new() });
    }
    assert_all_are_done(&mut cluster, "order");
}

#[test]
fn nor_one_that_the_host_has_left_unread() {
    let mut cluster = Cluster::tuned(room_for_all);
    run(&mut cluster, Some(&CALLING));
    let leader = cluster.leader(FLOWS);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send("order k");
    cluster.wait(10 * MILLISECOND);
    cluster.halt_calls(leader);
    let (mut listed, unread) = (cluster.workflows(leader).remove(0), std::mem::take(&mut cluster.hanging));
    (0..100).for_each(|n| _ = cluster.send(&format!("order ks{n}")));
    cluster.wait(10 * MILLISECOND);
    cluster.disconnect(&SETS, &[leader]);
    cluster.answer_calls_with(&vec![0; 250_000]);

    let (workflow, idempotency_key) = (listed.workflow, listed.calls.remove(0));
    cluster.input_once(leader, Input::Resolve { workflow, idempotency_key, status: 402, body: Vec::new() });
    cluster.wait(SECOND);
    cluster.hanging = unread;
    cluster.answer_calls_with(&vec![0; 250_000]);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("order k"), "Done");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "long responses keep it out")]
fn a_workflow_is_admitted_while_long_responses_wait() {
    let mut cluster = answered_together("order", room_for_all);
    let leader = cluster.leader(FLOWS);
    cluster.cut_links.retain(|(from, _)| SETS.contains(from));
    cluster.wait(100 * MILLISECOND);
    assert_eq!(cluster.leader(FLOWS), leader);
    let (began, answer) = (cluster.now, cluster.ask("say other"));
    assert!(answer == "Done" && cluster.now < began + SECOND, "long responses keep it out: {answer}");
}
