//! A workflow that would hold keys while it queued for a service is not admitted until there will be a place for its call.

use std::collections::BTreeSet;

use becalm_node::{Input, MILLISECOND, NoResponse, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::edits::run;
use crate::stocked;

/// The service takes 4 s over each call, and there are many times more workflows than it has places.
#[test]
fn a_key_is_not_frozen_for_long_before_its_call_is_made() {
    let mut cluster = stocked(400);
    cluster.tune = Some(|tuning| tuning.max_calls = 40);
    run(&mut cluster, None);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    for n in 0..400 {
        cluster.send(&format!("buy k{n} 1"));
        cluster.wait(MILLISECOND);
    }
    for _ in 0..3 {
        cluster.wait(4 * SECOND);
        cluster.answer_calls();
    }
    let sealed_or_frozen =
        400 - cluster.ask("count u").trim_matches(|it: char| !it.is_numeric()).parse::<usize>().unwrap();
    let called = cluster.calls.iter().collect::<BTreeSet<_>>().len();
    assert_eq!(sealed_or_frozen, called, "keys are frozen for calls that have not begun");
}

/// With 32 places for the service, at which calls hang if their keys begin with `k`.
pub fn with_few_places(units: usize) -> Cluster {
    let mut cluster = stocked(units);
    cluster.tune = Some(|tuning| tuning.max_calls = 40);
    run(&mut cluster, None);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster
}

fn called(cluster: &Cluster) -> u64 {
    BTreeSet::from_iter(&cluster.calls).len() as u64
}

#[test]
fn calls_that_hang_do_not_close_admission() {
    let mut cluster = with_few_places(400);
    for second in 0..15 {
        for n in 0..20 {
            cluster.send(&format!("buy k{second}_{n} 1"));
            cluster.wait(if second == 0 { MILLISECOND } else { 50 * MILLISECOND });
        }
        let began = cluster.now;
        assert_eq!(cluster.ask(&format!("buy j{second} 1")), "sealed ");
        assert!(cluster.now < began + 3 * SECOND);
    }
}

/// They are all past admission before the first of them calls, and the service has shown itself to be slow.
#[test]
fn a_wave_that_was_admitted_at_once_is_called_within_ten_seconds() {
    let mut cluster = with_few_places(200);
    (0..30).for_each(|n| _ = cluster.send(&format!("buy ka{n} 1")));
    cluster.wait(8 * SECOND);
    cluster.answer_calls();
    cluster.disconnect(&FLOWS, &SETS);
    (0..120).for_each(|n| _ = cluster.send(&format!("buy kb{n} 1")));
    cluster.wait(SECOND / 2);
    cluster.cut_links.clear();
    cluster.wait(9 * SECOND);
    assert_eq!(called(&cluster), 150);
}

#[test]
fn a_service_that_has_become_slow_gets_to_answer_first_attempts_while_more_keep_coming() {
    let mut cluster = with_few_places(2000);
    let (mut sent, leader) = (0, cluster.leader(FLOWS));
    for round in 0..6 {
        let before = cluster.calls.len();
        for _ in 0..300 {
            cluster.send(&format!("buy k{sent} 1"));
            cluster.wait(10 * MILLISECOND);
            sent += 1;
        }
        assert!(cluster.figure(leader, "workflows") <= called(&cluster) + 32, "at most a window's worth waits");
        assert!(round < 4 || cluster.calls.len() - before <= 64, "calls are no longer abandoned");
        cluster.answer_calls();
    }
}

/// The service answers ten times a second, and twice as many workflows come as it can take.
#[test]
fn a_call_that_has_failed_is_retried_while_first_attempts_keep_the_service_busy() {
    let mut cluster = stocked(9000);
    cluster.tune = Some(|tuning| tuning.max_calls = 10);
    run(&mut cluster, None);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let mut failed = Vec::new();
    for round in 0..250 {
        for n in 0..16 {
            cluster.send(&format!("buy k{round}_{n} 1"));
            cluster.wait(6 * MILLISECOND);
        }
        if round == 50 {
            failed = cluster.calls[cluster.calls.len() - 4..].to_vec();
            cluster.time_out_calls();
        }
        cluster.answer_calls();
    }
    let attempts = |key| cluster.calls.iter().filter(|it| *it == key).count();
    assert_eq!(Vec::from_iter(failed.iter().map(attempts)), [2; 4], "{}", cluster.calls.len());
}

/// Ends the attempts in flight with no response, and counts those that are made in the next second.
fn attempts_after_failure(cluster: &mut Cluster, is_unsent: bool) -> usize {
    let before = cluster.calls.len();
    for (node, id) in std::mem::take(&mut cluster.hanging) {
        cluster.input(node, Input::Called { id, response: Err(NoResponse { is_unsent, ..NoResponse::default() }) });
    }
    cluster.wait(SECOND);
    cluster.calls.len() - before
}

#[test]
fn a_call_that_has_never_been_sent_does_not_queue_as_a_retry_until_it_has_failed_four_times() {
    for (failures, expected) in [([true; 4], [30, 30, 30, 16]), ([false, true, true, true], [16; 4])] {
        let mut cluster = with_few_places(30);
        (0..30).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
        cluster.wait(100 * MILLISECOND);
        assert_eq!(failures.map(|is_unsent| attempts_after_failure(&mut cluster, is_unsent)), expected);
    }
}

#[test]
fn only_the_first_lost_response_is_followed_by_a_quick_retry() {
    let mut cluster = with_few_places(1);
    cluster.send("buy k 1");
    cluster.wait(100 * MILLISECOND);
    for attempts in [2, 2] {
        cluster.time_out_calls();
        cluster.wait(20 * MILLISECOND);
        assert_eq!(cluster.calls.len(), attempts);
    }
}

#[test]
fn retries_have_more_of_a_busy_window_while_they_resolve_their_calls() {
    let mut cluster = with_few_places(400);
    (0..30).for_each(|n| _ = cluster.send(&format!("buy ka{n} 1")));
    cluster.wait(100 * MILLISECOND);
    (0..200).for_each(|n| _ = cluster.send(&format!("buy kb{n} 1")));
    cluster.wait(100 * MILLISECOND);
    let failed = cluster.calls.clone();
    cluster.time_out_calls();
    cluster.wait(100 * MILLISECOND);
    let retries = [(); 2].map(|()| {
        let before = cluster.calls.len();
        cluster.answer_calls();
        cluster.wait(100 * MILLISECOND);
        cluster.calls[before..].iter().filter(|key| failed.contains(key)).count()
    });
    assert_eq!(retries, [4, 12]);
}
