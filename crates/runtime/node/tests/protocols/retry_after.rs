//! A service may ask for a pause before the next attempt at a call.

use becalm_node::*;

use crate::calls_in_doubt::with_a_first_attempt_open;
use crate::cluster::FLOWS;

/// The whole seconds until the next attempt, if the first is told to wait for so many.
fn pause_after(retry_after: u32) -> u32 {
    let mut cluster = with_a_first_attempt_open();
    let (leader, id) = cluster.hanging.pop_first().unwrap();
    let response = Ok(CallResponse { retry_after, ..CallResponse::without_headers(429, []) });
    cluster.input(leader, Input::Called { id, response });
    let seconds = (0..100).find(|second| {
        if *second == 20 {
            cluster.send("buy k 1");
        }
        cluster.wait(SECOND);
        !cluster.hanging.is_empty()
    });
    seconds.expect("the call is sent again")
}

#[test]
fn a_call_waits_as_long_as_it_is_asked_to_though_its_client_repeats_and_its_workflow_is_suspended() {
    assert_eq!(pause_after(0), 0);
    assert!((4..=5).contains(&pause_after(5)));
    let pause = pause_after(45);
    assert!((44..=50).contains(&pause), "{pause}");
}

#[test]
fn a_pause_takes_at_most_half_of_the_100_seconds_for_retries() {
    assert!((48..=55).contains(&pause_after(u32::MAX)));
}

#[test]
fn the_list_and_the_log_say_why_a_service_could_not_be_reached() {
    let mut cluster = with_a_first_attempt_open();
    cluster.wait(61 * SECOND);
    cluster.run_until(|cluster| !cluster.hanging.is_empty());
    let (leader, id) = cluster.hanging.pop_first().unwrap();
    cluster.input(leader, Input::Called { id, response: Err("unknown\nissuer".into()) });
    let listed = cluster.workflows(cluster.leader(FLOWS)).remove(0).stuck_call.unwrap();
    let told = r"no response (unknown\nissuer)";
    assert_eq!(listed.last_attempt.unwrap().to_string(), told);
    assert!(cluster.notices.iter().any(|(_, text)| text.ends_with(told)));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the pause is forgotten")]
fn a_new_leader_keeps_the_pause() {
    let mut cluster = with_a_first_attempt_open();
    let (leader, id) = cluster.hanging.pop_first().unwrap();
    let response = Ok(CallResponse { retry_after: 45, ..CallResponse::without_headers(429, []) });
    cluster.input(leader, Input::Called { id, response });
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.calls.len(), 1);
    cluster.kill(leader);
    cluster.wait(35 * SECOND);
    assert_eq!(cluster.calls.len(), 1, "the pause is forgotten");
}
