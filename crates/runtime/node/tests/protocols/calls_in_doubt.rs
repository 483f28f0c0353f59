//! A refusal may speak only of the attempt that got it. So once an earlier attempt may have been sent, an answer that is marked
//! counts only with its header.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::program::REPLAYED;
use crate::steps_after_a_call::recover;
use crate::stocked;

pub fn with_a_first_attempt_open() -> Cluster {
    let mut cluster = stocked(1);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send("buy k 1");
    cluster.run_until(|cluster| !cluster.hanging.is_empty());
    cluster
}

/// Gives the next attempt this response, and says whether that has resolved the call.
pub fn is_resolved_by(cluster: &mut Cluster, status: u16, body: &str, headers: &[&'static str]) -> bool {
    cluster.run_until(|cluster| !cluster.hanging.is_empty());
    let (leader, id) = cluster.hanging.pop_first().unwrap();
    let response = CallResponse { status, headers: headers.to_vec(), body: body.into(), retry_after: 0 };
    cluster.input(leader, Input::Called { id, response: Ok(response) });
    cluster.wait(SECOND);
    // A forgotten take is listed too.
    cluster.workflows(leader).iter().all(|it| !it.units.is_empty())
}

#[test]
fn a_marked_answer_to_a_first_attempt_counts_without_its_header() {
    assert!(is_resolved_by(&mut with_a_first_attempt_open(), 200, "refused", &[]));
}

#[test]
fn a_marked_answer_to_a_retry_counts_only_with_its_header() {
    let mut cluster = with_a_first_attempt_open();
    cluster.time_out_calls();
    assert!(!is_resolved_by(&mut cluster, 200, "refused", &[]));
    assert!(!is_resolved_by(&mut cluster, 200, "refused", &["another: true"]));
    assert!(is_resolved_by(&mut cluster, 200, "refused", &[REPLAYED]));
}

#[test]
fn an_answer_that_is_not_marked_counts_for_a_retry() {
    let mut cluster = with_a_first_attempt_open();
    cluster.time_out_calls();
    assert!(is_resolved_by(&mut cluster, 200, "paid", &[]));
}

#[test]
fn an_excluded_response_never_counts() {
    let mut cluster = with_a_first_attempt_open();
    assert!(!is_resolved_by(&mut cluster, 200, "too busy", &[]));
    assert!(!is_resolved_by(&mut cluster, 200, "too busy", &[REPLAYED]));
}

#[test]
fn a_new_leaders_first_attempt_is_in_doubt() {
    let mut cluster = with_a_first_attempt_open();
    cluster.kill(cluster.leader(FLOWS));
    cluster.hanging.clear();
    assert!(!is_resolved_by(&mut cluster, 200, "refused", &[]));
    assert!(is_resolved_by(&mut cluster, 200, "refused", &[REPLAYED]));
}

#[test]
fn the_first_attempt_of_a_forgotten_requests_repeat_is_in_doubt_if_its_key_was() {
    let mut cluster = stocked(2);
    cluster.cut_off.insert(FLOWS[2]);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    assert_eq!(["add k a", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    recover(&mut cluster);
    cluster.hanging.clear();
    assert_eq!(cluster.ask("buy k 1"), "504");
    let leader = cluster.leader(FLOWS);
    let key_in_doubt = cluster.workflows(leader).into_iter().find(|it| it.identity.is_empty() && it.units.is_empty());
    cluster.end(leader, key_in_doubt.unwrap().workflow);
    assert!(!is_resolved_by(&mut cluster, 200, "refused", &[]));
    assert!(matches!(&cluster.calls[..], [first, .., last] if first == last), "{:?}", cluster.calls);
    assert!(is_resolved_by(&mut cluster, 200, "refused", &[REPLAYED]));
}

#[test]
fn a_call_stays_in_doubt_while_its_workflow_is_suspended() {
    let mut cluster = with_a_first_attempt_open();
    cluster.wait(40 * SECOND);
    assert!(cluster.workflows(cluster.leader(FLOWS))[0].suspended);
    cluster.time_out_calls();
    assert!(!is_resolved_by(&mut cluster, 200, "refused", &[]));
}

#[test]
fn the_list_and_the_log_say_why_the_last_attempt_did_not_count_and_only_the_list_has_the_body() {
    let mut cluster = with_a_first_attempt_open();
    cluster.wait(61 * SECOND);
    let leader = cluster.leader(FLOWS);
    for (status, body, failure) in [
        (401, "the key sk_1 is wrong", Unresolved::FitsNoAnswer { status: 401 }),
        (200, "too busy", Unresolved::Excluded { status: 200 }),
        (200, "refused", Unresolved::LacksHeader { status: 200 }),
    ] {
        is_resolved_by(&mut cluster, status, body, &[]);
        let listed = cluster.workflows(leader).remove(0).stuck_call.unwrap();
        assert_eq!(
            (listed.last_attempt.map(|it| it.reason), listed.body.as_deref(), &*listed.service),
            (Some(failure), Some("k"), "bank")
        );
    }
    assert!(cluster.notices.iter().any(|(_, text)| text.contains("`bank`, which got 401") && !text.contains("sk_1")));
    assert_eq!(cluster.status(leader).stuck_calls[0].body, None);
}

// Expected to fail: see docs/limits.md.
#[test]
#[should_panic(expected = "the call waits for an operator")]
fn a_workflow_ends_if_its_service_refuses_every_retry_and_saves_no_refusal() {
    let mut cluster = with_a_first_attempt_open();
    cluster.time_out_calls();
    assert!((0..3).any(|_| is_resolved_by(&mut cluster, 200, "refused", &[])), "the call waits for an operator");
}
