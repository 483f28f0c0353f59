//! An operator who asks a service while an attempt is open learns nothing final. Nothing shows that one is over, so the
//! leader takes no answer until the call has been halted at every replica for the quiet time.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::stocked;

const QUIET_TIME: Micros = 300 * SECOND;
const REFUSED: Option<ResolveRefusal> = Some(ResolveRefusal::MayBeInFlight);

/// A payment has been failing for over a minute, and its workflow is suspended. The quiet time is the default.
fn with_a_stuck_call(hangs: bool) -> (Cluster, NodeId, StuckCall) {
    let mut cluster = stocked(1);
    cluster.tune = Some(|tuning| tuning.quiet_time = Tuning::default().quiet_time);
    for node in FLOWS {
        cluster.kill(node);
        cluster.start(node);
    }
    cluster.wait(5 * SECOND);
    (cluster.stuck, cluster.hangs) = (Some("k"), hangs);
    cluster.send("buy k 1");
    cluster.wait(70 * SECOND);
    let leader = cluster.leader(FLOWS);
    let call = cluster.status(leader).stuck_calls.remove(0);
    (cluster, leader, call)
}

fn resolve(cluster: &mut Cluster, call: &StuckCall, status: u16) -> Option<ResolveRefusal> {
    let (leader, workflow, idempotency_key) = (cluster.leader(FLOWS), call.workflow, call.idempotency_key.clone());
    cluster.input_once(leader, Input::Resolve { workflow, idempotency_key, status, body: b"by hand".into() });
    let refusal = cluster.last_refusal(leader, workflow);
    cluster.wait(SECOND);
    refusal
}

fn listed_call(cluster: &mut Cluster) -> StuckCall {
    let listed = cluster.workflows(cluster.leader(FLOWS)).pop();
    listed.expect("the operator's answer has not counted").stuck_call.unwrap()
}

/// The quiet time began `so_far` ago. An answer is refused until its end, is not kept for then, and is taken afterwards.
#[track_caller]
fn assert_quiet_time_runs(cluster: &mut Cluster, call: &StuckCall, so_far: Micros) {
    let attempts = cluster.calls.len();
    cluster.wait(QUIET_TIME - so_far - 2 * SECOND);
    assert!(listed_call(cluster).may_be_in_flight);
    assert_eq!(resolve(cluster, call, 200), REFUSED);
    cluster.wait(10 * SECOND);
    let listed = listed_call(cluster);
    assert_eq!((listed.may_be_in_flight, listed.quiet_seconds_left, cluster.calls.len()), (false, Some(0), attempts));
    assert_eq!(resolve(cluster, call, 200), None);
    assert!(cluster.workflows(cluster.leader(FLOWS)).is_empty());
}

#[test]
fn the_answer_to_an_open_attempt_counts_and_not_the_operators() {
    let (mut cluster, leader, call) = with_a_stuck_call(true);
    assert!(cluster.workflows(leader)[0].suspended);
    assert_eq!(resolve(&mut cluster, &call, 200), REFUSED);
    cluster.wait(2 * QUIET_TIME);
    assert!(listed_call(&mut cluster).may_be_in_flight);
    assert_eq!(resolve(&mut cluster, &call, 200), REFUSED);
    cluster.answer_calls();
    cluster.quiesce();
    assert!(cluster.workflows(leader).is_empty());
}

#[test]
fn the_quiet_time_must_pass_however_the_last_attempt_has_ended() {
    for status in [None, Some(409), Some(500), Some(502), Some(503), Some(504)] {
        let (mut cluster, leader, call) = with_a_stuck_call(true);
        assert_eq!(resolve(&mut cluster, &call, 200), REFUSED);
        let (_, id) = cluster.hanging.pop_first().unwrap();
        cluster.input(
            leader,
            Input::Called {
                id,
                response: status.map(|it| CallResponse::without_headers(it, [])).ok_or_else(Default::default),
            },
        );
        assert_quiet_time_runs(&mut cluster, &call, SECOND);
    }
}

#[test]
fn a_halt_with_no_answer_begins_the_quiet_time_and_a_repeat_does_not_begin_it_again() {
    let (mut cluster, leader, call) = with_a_stuck_call(false);
    let halt = |key: &str| Input::HaltCall { workflow: call.workflow, idempotency_key: key.into() };
    cluster.input(leader, halt("the key of another call"));
    cluster.wait(SECOND);
    assert_eq!(listed_call(&mut cluster).quiet_seconds_left, None);
    cluster.input(leader, halt(&call.idempotency_key));
    cluster.wait(100 * SECOND);
    cluster.input(leader, halt(&call.idempotency_key));
    assert_quiet_time_runs(&mut cluster, &call, 100 * SECOND);
}

#[test]
fn the_quiet_time_begins_only_when_every_replica_has_logged_the_halt() {
    let (mut cluster, leader, call) = with_a_stuck_call(false);
    cluster.cut_off.extend(FLOWS.into_iter().find(|&node| node != leader));
    resolve(&mut cluster, &call, 200);
    cluster.wait(2 * QUIET_TIME);
    assert_eq!((resolve(&mut cluster, &call, 200), listed_call(&mut cluster).quiet_seconds_left), (REFUSED, None));
    cluster.cut_off.clear();
    assert_quiet_time_runs(&mut cluster, &call, 0);
}

#[test]
fn a_new_leader_begins_the_quiet_time_again_once_its_predecessor_has_heard_of_it() {
    let (mut cluster, earlier, call) = with_a_stuck_call(false);
    resolve(&mut cluster, &call, 200);
    cluster.kill(earlier);
    cluster.wait(2 * QUIET_TIME);
    assert_eq!(resolve(&mut cluster, &call, 200), REFUSED);
    cluster.start(earlier);
    assert_quiet_time_runs(&mut cluster, &call, 0);
}

#[test]
fn a_quiet_time_ends_although_no_leader_lasts_that_long_and_then_stays_over() {
    let (mut cluster, _, call) = with_a_stuck_call(false);
    resolve(&mut cluster, &call, 200);
    let halted_at = cluster.now - SECOND;
    for _ in 0..8 {
        cluster.wait(QUIET_TIME / 6);
        cluster.start(cluster.leader(FLOWS));
        cluster.wait(5 * SECOND);
        assert!(listed_call(&mut cluster).may_be_in_flight || cluster.now >= halted_at + QUIET_TIME);
    }
    assert_eq!(resolve(&mut cluster, &call, 200), None);
}

#[test]
fn a_quiet_time_that_is_over_does_not_count_for_a_later_halt_under_a_new_leader() {
    let (mut cluster, leader, call) = with_a_stuck_call(false);
    resolve(&mut cluster, &call, 200);
    assert_quiet_time_runs(&mut cluster, &call, SECOND);
    cluster.send("order k 2");
    cluster.wait(70 * SECOND);
    let call = listed_call(&mut cluster);
    resolve(&mut cluster, &call, 200);
    cluster.start(leader);
    assert_quiet_time_runs(&mut cluster, &call, 0);
}

#[test]
fn a_leap_of_the_leaders_clock_does_not_end_the_quiet_time() {
    let (mut cluster, leader, call) = with_a_stuck_call(false);
    resolve(&mut cluster, &call, 200);
    cluster.fast.insert(leader, 2 * QUIET_TIME);
    assert_quiet_time_runs(&mut cluster, &call, SECOND);
}

#[test]
fn attempts_that_were_abandoned_to_make_room_count_as_open() {
    let mut cluster = Cluster::tuned(|tuning| (tuning.max_calls, tuning.quiet_time) = (10, QUIET_TIME));
    (cluster.stuck, cluster.hangs) = (Some("stuck"), true);
    (0..8).for_each(|n| _ = cluster.send(&format!("order stuck {n}")));
    cluster.wait(70 * SECOND);
    let leader = cluster.leader(FLOWS);
    // One attempt makes way for this, and its call is halted before it can be retried.
    cluster.send("order k 1");
    cluster.wait(10 * MILLISECOND);
    assert_eq!((cluster.calls.len(), cluster.hanging.len()), (9, 7));
    for StuckCall { workflow, idempotency_key, .. } in
        cluster.workflows(leader).into_iter().filter_map(|it| it.stuck_call)
    {
        cluster.input(leader, Input::HaltCall { workflow, idempotency_key });
    }
    cluster.time_out_calls();
    let mut open_after = |wait| {
        cluster.wait(wait);
        cluster.workflows(leader).into_iter().filter_map(|it| it.stuck_call).filter(|it| it.may_be_in_flight).count()
    };
    assert_eq!([open_after(QUIET_TIME - SECOND), open_after(10 * SECOND)], [8, 0]);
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
    resolve(&mut cluster, &call, 200);
    cluster.wait(QUIET_TIME + 10 * SECOND);
    cluster.cut_off.extend(FLOWS.into_iter().find(|&node| node != leader));
    let refusals = [200, 500].map(|status| resolve(&mut cluster, &call, status));
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    assert!(listed_call(&mut cluster).expired);
    assert_eq!(refusals, [None, Some(ResolveRefusal::FitsNoAnswer)]);
}

/// The first command's halt is lost with its leader, and the successor retries the call.
#[test]
fn an_answer_is_not_taken_for_a_call_that_is_still_retried() {
    let (mut cluster, leader, call) = with_a_stuck_call(false);
    cluster.cut_off.insert(leader);
    cluster.input(leader, Input::HaltCall { workflow: call.workflow, idempotency_key: call.idempotency_key.clone() });
    cluster.kill(leader);
    cluster.wait(5 * SECOND);
    cluster.cut_off.clear();
    cluster.start(leader);
    cluster.wait(SECOND);
    assert!(!listed_call(&mut cluster).expired);
    assert_eq!(resolve(&mut cluster, &call, 200), REFUSED);
    assert_quiet_time_runs(&mut cluster, &call, SECOND);
}

/// The operator may have asked the service before the last retry.
#[test]
fn an_answer_is_not_taken_for_a_call_that_has_expired_without_being_halted() {
    let (mut cluster, _, call) = with_a_stuck_call(false);
    cluster.wait(2 * QUIET_TIME);
    let listed = listed_call(&mut cluster);
    assert!(listed.expired && listed.may_be_in_flight);
    assert_eq!(resolve(&mut cluster, &call, 200), REFUSED);
    assert_quiet_time_runs(&mut cluster, &call, SECOND);
}

#[test]
fn a_call_is_listed_with_its_whole_body_which_a_status_leaves_out() {
    let (mut cluster, key) = (stocked(1), "k".repeat(3000));
    cluster.stuck = Some("k");
    cluster.send(&format!("buy {key} 1"));
    cluster.wait(70 * SECOND);
    assert!(listed_call(&mut cluster).body.unwrap().contains(&key));
    assert_eq!(cluster.status(cluster.leader(FLOWS)).stuck_calls[0].body, None);
}
