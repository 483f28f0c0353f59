//! An operator who asks a service while an attempt is open learns nothing final, so the leader does not take that answer.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::stocked;

/// A payment has been failing for over a minute, and its workflow is suspended.
fn with_a_stuck_call(hangs: bool) -> (Cluster, NodeId, StuckCall) {
    let mut cluster = stocked(1);
    (cluster.stuck, cluster.hangs) = (Some("k"), hangs);
    cluster.send("buy k 1");
    cluster.wait(70 * SECOND);
    let leader = cluster.leader(FLOWS);
    let call = cluster.status(leader).stuck_calls.remove(0);
    (cluster, leader, call)
}

fn resolve(cluster: &mut Cluster, leader: NodeId, call: &StuckCall, status: u16) -> Option<ResolveRefusal> {
    let (workflow, idempotency_key) = (call.workflow, call.idempotency_key.clone());
    cluster.input(leader, Input::Resolve { workflow, idempotency_key, status, body: b"by hand".into() });
    let refusal = cluster.last_refusal(leader, workflow);
    cluster.wait(3 * SECOND);
    refusal
}

fn listed_call(cluster: &mut Cluster, leader: NodeId) -> StuckCall {
    cluster.workflows(leader).pop().expect("the operator's answer has not counted").stuck_call.unwrap()
}

#[test]
fn the_answer_to_an_open_attempt_counts_and_not_the_operators() {
    let (mut cluster, leader, call) = with_a_stuck_call(true);
    assert!(cluster.workflows(leader)[0].suspended);
    let refusal = resolve(&mut cluster, leader, &call, 200);
    assert!(listed_call(&mut cluster, leader).may_be_in_flight);
    assert_eq!(refusal, Some(ResolveRefusal::MayBeInFlight));
    cluster.answer_calls();
    cluster.quiesce();
    assert!(cluster.workflows(leader).is_empty());
}

#[test]
fn if_the_open_attempt_fails_no_other_follows_and_the_operator_must_answer_again() {
    let (mut cluster, leader, call) = with_a_stuck_call(true);
    resolve(&mut cluster, leader, &call, 200);
    let attempts = cluster.calls.len();
    cluster.time_out_calls();
    cluster.wait(10 * SECOND);
    assert!(!listed_call(&mut cluster, leader).may_be_in_flight && cluster.calls.len() == attempts);
    assert_eq!(resolve(&mut cluster, leader, &call, 200), None);
    assert!(cluster.workflows(leader).is_empty());
}

#[test]
fn a_new_leader_takes_no_answer_until_its_predecessors_attempt_must_be_over() {
    let (mut cluster, earlier, call) = with_a_stuck_call(true);
    // The call is then too old for the new leader to make an attempt of its own.
    cluster.wait(35 * SECOND);
    let attempts = cluster.calls.len();
    cluster.kill(earlier);
    cluster.wait(5 * SECOND);
    let leader = cluster.leader(FLOWS);
    cluster.start(earlier);
    cluster.wait(3 * SECOND);
    assert_eq!((cluster.leader(FLOWS), cluster.calls.len()), (leader, attempts));
    let refusal = resolve(&mut cluster, leader, &call, 200);
    assert!(listed_call(&mut cluster, leader).may_be_in_flight);
    assert_eq!(refusal, Some(ResolveRefusal::MayBeInFlight));
    cluster.wait(2 * ATTEMPT_LIMIT);
    let leader = cluster.leader(FLOWS);
    assert_eq!(resolve(&mut cluster, leader, &call, 200), None);
    assert!(cluster.workflows(leader).is_empty());
}

#[test]
fn nor_does_it_when_its_clock_leaps_forward() {
    let (mut cluster, earlier, call) = with_a_stuck_call(true);
    cluster.wait(35 * SECOND);
    cluster.kill(earlier);
    cluster.wait(5 * SECOND);
    let leader = cluster.leader(FLOWS);
    cluster.start(earlier);
    cluster.wait(3 * SECOND);
    cluster.fast.insert(leader, 40 * SECOND);
    cluster.wait(SECOND);
    assert_eq!(resolve(&mut cluster, leader, &call, 200), Some(ResolveRefusal::MayBeInFlight));
    assert!(listed_call(&mut cluster, leader).may_be_in_flight);
    cluster.wait(ATTEMPT_LIMIT);
    assert_eq!(resolve(&mut cluster, leader, &call, 200), None);
    assert!(cluster.workflows(leader).is_empty());
}

#[test]
fn nor_does_a_leader_that_has_just_abandoned_an_attempt_to_make_room() {
    let mut cluster = Cluster::tuned(|tuning| tuning.max_calls = 10);
    (cluster.stuck, cluster.hangs) = (Some("stuck"), true);
    (0..8).for_each(|n| _ = cluster.send(&format!("order stuck {n}")));
    cluster.wait(70 * SECOND);
    let leader = cluster.leader(FLOWS);
    // One attempt makes way for this, and its call is halted before it can be retried.
    cluster.send("order k 1");
    cluster.wait(10 * MILLISECOND);
    assert_eq!((cluster.calls.len(), cluster.hanging.len()), (9, 7));
    let calls = Vec::from_iter(cluster.workflows(leader).into_iter().filter_map(|it| it.stuck_call));
    assert!(calls.len() == 8 && calls.iter().all(|call| call.may_be_in_flight));
    for call in &calls {
        let (workflow, idempotency_key) = (call.workflow, call.idempotency_key.clone());
        cluster.input(leader, Input::Resolve { workflow, idempotency_key, status: 200, body: Vec::new() });
    }
    cluster.time_out_calls();
    let mut open_after = |wait| {
        cluster.wait(wait);
        cluster
            .workflows(leader)
            .iter()
            .filter_map(|it| it.stuck_call.as_ref())
            .filter(|it| it.may_be_in_flight)
            .count()
    };
    assert_eq!([open_after(20 * SECOND), open_after(12 * SECOND)], [1, 0]);
}

#[test]
fn nor_does_one_whose_attempt_has_broken_off_before_its_time_was_over() {
    for proxys_status in [None, Some(502), Some(504)] {
        let (mut cluster, leader, call) = with_a_stuck_call(true);
        cluster.time_out_calls();
        cluster.run_until(|cluster| !cluster.hanging.is_empty());
        resolve(&mut cluster, leader, &call, 200);
        let (_, id) = cluster.hanging.pop_first().unwrap();
        let from_a_proxy = |status| Input::Called { id, response: Some((status, Vec::new())) };
        cluster.input(leader, proxys_status.map_or(Input::CallBroken(id), from_a_proxy));
        cluster.wait(20 * SECOND);
        assert_eq!(resolve(&mut cluster, leader, &call, 200), Some(ResolveRefusal::MayBeInFlight));
        cluster.wait(6 * SECOND);
        assert_eq!(resolve(&mut cluster, leader, &call, 200), None);
    }
}

/// Its own time limit would not do, since its clock may be slow.
#[test]
fn a_leader_that_is_deposed_hangs_up() {
    let (mut cluster, earlier, _) = with_a_stuck_call(true);
    cluster.cut_off.insert(earlier);
    cluster.wait(5 * SECOND);
    cluster.cut_off.clear();
    cluster.wait(SECOND);
    assert!(cluster.hanging.iter().all(|&(node, _)| node != earlier));
}

#[test]
fn an_attempt_is_listed_as_open_although_its_leader_is_cut_off_with_a_stopped_clock() {
    let mut cluster = stocked(1);
    cluster.fast.extend(FLOWS.map(|node| (node, 100 * SECOND)));
    cluster.quiesce();
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(65 * SECOND);
    cluster.hangs = true;
    cluster.run_until(|cluster| !cluster.hanging.is_empty());
    let earlier = cluster.leader(FLOWS);
    cluster.hangs = false;
    cluster.cut_off.insert(earlier);
    let end = cluster.now + 40 * SECOND;
    while cluster.now < end {
        let before = cluster.now;
        cluster.wait(10 * MILLISECOND);
        *cluster.fast.get_mut(&earlier).unwrap() -= cluster.now - before;
    }
    let others = Vec::from_iter(FLOWS.into_iter().filter(|&node| node != earlier));
    let listed = others.into_iter().find_map(|node| cluster.status(node).stuck_calls.pop()).unwrap();
    let is_open = cluster.hanging.iter().any(|&(node, _)| node == earlier);
    assert!(listed.may_be_in_flight || !is_open, "an attempt that is open is listed as such");
}

#[test]
fn an_answer_that_fits_nothing_is_refused_and_withdraws_the_one_that_was_waiting() {
    let (mut cluster, leader, call) = with_a_stuck_call(false);
    cluster.cut_off.insert(FLOWS[2]);
    let refusals = [200, 500].map(|status| resolve(&mut cluster, leader, &call, status));
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    assert!(listed_call(&mut cluster, leader).expired);
    assert_eq!(refusals, [None, Some(ResolveRefusal::FitsNoAnswer)]);
}

/// The first command's halt is lost with its leader, and the successor retries the call.
#[test]
fn an_answer_is_not_taken_for_a_call_that_is_still_retried() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(61 * SECOND);
    let leader = cluster.leader(FLOWS);
    let call = cluster.workflows(leader).remove(0).stuck_call.unwrap();
    let answer = || Input::Resolve {
        workflow: call.workflow,
        idempotency_key: call.idempotency_key.clone(),
        status: 200,
        body: vec![],
    };
    cluster.cut_off.insert(leader);
    cluster.input_once(leader, answer());
    cluster.kill(leader);
    cluster.wait(33 * SECOND);
    cluster.cut_off.clear();
    cluster.start(leader);
    cluster.wait(SECOND);
    let successor = cluster.leader(FLOWS);
    let listed = listed_call(&mut cluster, successor);
    assert!(!listed.expired && !listed.may_be_in_flight, "only its being retried is against it");
    cluster.input_once(successor, answer());
    assert_eq!(cluster.last_refusal(successor, call.workflow), Some(ResolveRefusal::MayBeInFlight));
    cluster.wait(SECOND);
    cluster.input_once(successor, answer());
    assert_eq!(cluster.last_refusal(successor, call.workflow), None);
}

/// The operator may have asked the service before the last retry.
#[test]
fn nor_is_it_for_one_that_has_expired_without_being_halted() {
    let (mut cluster, leader, StuckCall { workflow, idempotency_key, .. }) = with_a_stuck_call(false);
    cluster.wait(40 * SECOND);
    assert!(listed_call(&mut cluster, leader).expired);
    cluster.input_once(leader, Input::Resolve { workflow, idempotency_key, status: 200, body: Vec::new() });
    assert_eq!(cluster.last_refusal(leader, workflow), Some(ResolveRefusal::MayBeInFlight));
}
