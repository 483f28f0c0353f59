//! A call is in doubt only if an attempt may have left, whether its workflow is suspended or its group is handed over.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::calls_in_doubt::{is_resolved_by, with_a_first_attempt_open};
use crate::cluster::{Cluster, FLOWS};
use crate::early_answers::scripted;
use crate::edits::run;
use crate::steps_after_a_call::recover;
use crate::stocked;

/// Has each attempt fail for want of a connection, for so long.
fn refuse_connections(cluster: &mut Cluster, span: Micros) {
    let end = cluster.now + span;
    loop {
        for (node, id) in std::mem::take(&mut cluster.hanging) {
            let response = Err(NoResponse { has_not_left: true, .."refused".into() });
            cluster.input(node, Input::Called { id, response });
        }
        if cluster.now >= end {
            return;
        }
        cluster.run_until(|it| !it.hanging.is_empty() || it.now >= end);
    }
}

fn new_cluster() -> Cluster {
    let mut cluster = stocked(100);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster
}

fn suspending_soon() -> Cluster {
    let mut cluster = new_cluster();
    cluster.tune = Some(|tuning| tuning.suspend_after = SECOND);
    run(&mut cluster, None);
    cluster
}

/// With one call that has never got a connection, and is between two attempts.
fn unsent_call(is_suspended: bool) -> Cluster {
    let mut cluster = if is_suspended { suspending_soon() } else { new_cluster() };
    cluster.send("buy k 1");
    refuse_connections(&mut cluster, 4 * SECOND);
    cluster.run_until(|it| !it.hanging.is_empty());
    refuse_connections(&mut cluster, 0);
    assert_eq!(cluster.workflows(cluster.leader(FLOWS))[0].suspended, is_suspended);
    cluster
}

/// Stops the leader as a rolling restart does, and starts it again.
fn restart_leader(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    cluster.input(leader, Input::Drain);
    cluster.run_until(|it| it.is_drained(leader));
    cluster.start(leader);
    cluster.run_until(|it| FLOWS.iter().any(|&node| it.status(node).leader));
}

fn kill_leader(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    cluster.kill(leader);
    cluster.hanging.clear();
}

fn is_in_doubt(cluster: &mut Cluster) -> bool {
    !is_resolved_by(cluster, 200, "refused", &[])
}

#[test]
fn an_unsent_call_is_in_no_doubt_after_suspensions_and_handovers() {
    for (is_suspended, handovers) in [(true, 0), (true, 1), (true, 3), (false, 1), (false, 3)] {
        let mut cluster = unsent_call(is_suspended);
        for _ in 0..handovers {
            restart_leader(&mut cluster);
            refuse_connections(&mut cluster, SECOND);
            cluster.run_until(|it| !it.hanging.is_empty());
            refuse_connections(&mut cluster, 0);
        }
        assert!(!is_in_doubt(&mut cluster), "suspended: {is_suspended}, handovers: {handovers}");
    }
}

#[test]
fn an_attempt_that_has_not_left_clears_no_earlier_doubt() {
    for is_suspended in [false, true] {
        let mut cluster = unsent_call(is_suspended);
        cluster.run_until(|it| !it.hanging.is_empty());
        cluster.time_out_calls();
        refuse_connections(&mut cluster, 5 * SECOND);
        restart_leader(&mut cluster);
        assert!(is_in_doubt(&mut cluster), "suspended: {is_suspended}");
    }
}

#[test]
fn a_successor_doubts_an_unsent_call_if_a_leader_has_died_since_its_handover() {
    for (is_suspended, was_handed_over) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = unsent_call(is_suspended);
        if was_handed_over {
            restart_leader(&mut cluster);
        }
        cluster.run_until(|it| !it.hanging.is_empty());
        kill_leader(&mut cluster);
        assert!(is_in_doubt(&mut cluster), "suspended: {is_suspended}, handed over: {was_handed_over}");
    }
}

#[test]
fn a_handover_puts_a_call_in_doubt_whose_attempt_outlasts_the_wait() {
    for is_suspended in [false, true] {
        let mut cluster = unsent_call(is_suspended);
        cluster.run_until(|it| !it.hanging.is_empty());
        let began = cluster.now;
        restart_leader(&mut cluster);
        assert!((10 * SECOND..12 * SECOND).contains(&(cluster.now - began)));
        assert!(is_in_doubt(&mut cluster), "suspended: {is_suspended}");
    }
}

#[test]
fn a_forced_recovery_sends_no_call_that_was_noted_as_unsent() {
    let mut cluster = unsent_call(true);
    recover(&mut cluster);
    let sent = cluster.calls.len();
    cluster.wait(30 * SECOND);
    assert_eq!(cluster.calls.len(), sent);
}

#[test]
fn a_leader_that_drains_logs_the_answers_in_flight_and_leaves_new_calls_to_its_successor() {
    let mut cluster = new_cluster();
    let leader = cluster.leader(FLOWS);
    let first = cluster.send("buy k1 1");
    cluster.run_until(|it| !it.hanging.is_empty());
    cluster.input(leader, Input::Drain);
    cluster.wait(SECOND);
    cluster.send("buy k2 1");
    cluster.wait(1800 * MILLISECOND);
    assert!(cluster.calls.len() == 1 && !cluster.is_drained(leader));
    cluster.answer_calls_with(b"refused");
    cluster.run_until(|it| it.is_drained(leader));
    cluster.kill(leader);
    assert_eq!(cluster.answer(first), "sealed ");
    assert!(!is_in_doubt(&mut cluster));
    assert_eq!(cluster.calls.len(), 2);
}

#[test]
fn a_leader_that_drains_beside_a_slow_call_holds_back_no_other_for_long() {
    let mut cluster = new_cluster();
    let leader = cluster.leader(FLOWS);
    cluster.send("buy k 1");
    cluster.run_until(|it| !it.hanging.is_empty());
    cluster.input(leader, Input::Drain);
    let mut served = 0;
    while cluster.status(leader).leader {
        let began = cluster.now;
        assert_eq!(cluster.ask(&format!("buy j{served} 1")), "sealed ");
        assert!(cluster.now < began + 4 * SECOND, "a call was held back for {} µs", cluster.now - began);
        cluster.wait(SECOND / 2);
        served += 1;
    }
    assert!(served > 5);
}

#[test]
fn calls_are_not_held_back_for_a_successor_that_has_gone() {
    let mut cluster = Cluster::with_groups(3);
    (0..30).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.wait(5 * SECOND);
    cluster.kill(FLOWS[0]);
    cluster.wait(5 * SECOND);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.start(FLOWS[0]);
    (0..10).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    cluster.wait(1500 * MILLISECOND);
    cluster.kill(FLOWS[0]);
    let began = cluster.now;
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("buy j{n} 1")), "sealed "));
    assert!(cluster.now < began + 2 * SECOND, "{} µs", cluster.now - began);
}

/// The first replica has just come back, and twenty attempts of those that lead in its place hang.
fn with_hanging_attempts() -> Cluster {
    let mut cluster = Cluster::with_groups(3);
    (0..30).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster.wait(5 * SECOND);
    cluster.kill(FLOWS[0]);
    cluster.wait(5 * SECOND);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    (0..20).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    cluster.run_until(|it| it.hanging.len() == 20);
    cluster.start(FLOWS[0]);
    cluster
}

#[test]
fn a_fit_leader_keeps_its_group_and_makes_new_calls_while_an_attempt_hangs() {
    let mut cluster = with_hanging_attempts();
    cluster.wait(12 * SECOND);
    assert!(cluster.calls.len() == 20 && !cluster.status(FLOWS[0]).leader);
    let began = cluster.now;
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("buy j{n} 1")), "sealed "));
    assert!(cluster.now < began + SECOND);
    cluster.answer_calls_with(b"refused");
    cluster.wait(3 * SECOND);
    assert!(cluster.calls.len() == 30 && cluster.status(FLOWS[0]).leader);
}

#[test]
fn a_fit_leader_that_is_short_of_time_returns_its_group_although_an_attempt_hangs() {
    for (busy, is_returned) in [(&FLOWS[1..], true), (&FLOWS[..], false)] {
        let mut cluster = with_hanging_attempts();
        crate::failover::wait_with_busy(&mut cluster, busy, 6 * SECOND);
        assert_eq!(cluster.status(FLOWS[0]).leader, is_returned, "{busy:?} are busy");
    }
}

#[test]
fn an_unsent_call_never_expires_but_backs_off_and_is_reported() {
    let mut cluster = with_a_first_attempt_open();
    refuse_connections(&mut cluster, 300 * SECOND);
    let stuck = cluster.workflows(cluster.leader(FLOWS)).remove(0).stuck_call.unwrap();
    assert!(!stuck.expired && (295..305).contains(&stuck.seconds), "{stuck:?}");
    assert!(cluster.calls.len() < 300, "{} attempts", cluster.calls.len());
    cluster.run_until(|it| !it.hanging.is_empty());
    let left_at = cluster.now;
    cluster.hangs = false;
    cluster.time_out_calls();
    cluster.wait(150 * SECOND);
    let retried_for = cluster.last_call - left_at;
    assert!((75 * SECOND..100 * SECOND).contains(&retried_for), "{retried_for}");
}

/// The service takes 3 s, and has 160 places for first attempts. The last calls wait for longer than their 20 s of retries.
#[test]
fn each_call_of_a_burst_is_sent_once_and_in_no_doubt() {
    let mut cluster = scripted(|tuning| tuning.max_calls = 400);
    (cluster.stuck, cluster.hangs) = (Some(""), true);
    (0..1600).for_each(|n| assert_eq!(cluster.ask(&format!("run k{n} 0 eq")), "early"));
    let first_leader = cluster.leader(FLOWS);
    for round in 0..14 {
        cluster.wait(3 * SECOND);
        cluster.history.clear();
        if round == 3 {
            cluster.input(first_leader, Input::Drain);
            cluster.wait(SECOND / 2);
        }
        cluster.answer_calls_with(b"refused");
    }
    cluster.wait(SECOND);
    assert_eq!((BTreeSet::from_iter(&cluster.calls).len(), cluster.calls.len()), (1600, 1600));
    let leader = cluster.leader(FLOWS);
    assert!(leader != first_leader && cluster.workflows(leader).is_empty());
}
