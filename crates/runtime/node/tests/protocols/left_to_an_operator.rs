//! Where going on by itself might pay twice, a workflow waits, although the promises say that it goes on.
//! Each test asks for the promise, and is expected to fail: see docs/known-issues.md.

use becalm_node::{Micros, SECOND};

use crate::cluster::{Cluster, FLOWS};
use crate::declined_after_recovery::DECLINES;
use crate::secrets::{restart, with_a_call_in_flight};
use crate::steps_after_a_call::{recover, running};
use crate::stocked;
use crate::two_ways_to_pay::TWO_WAYS;

const HOURS: Micros = 5 * 3600 * SECOND;

/// Lets the service answer, and says whether it is called again.
fn is_retried(cluster: &mut Cluster) -> bool {
    (cluster.stuck, cluster.calls) = (None, Vec::new());
    cluster.wait(70 * SECOND);
    !cluster.calls.is_empty()
}

#[test]
#[should_panic(expected = "the call is not retried")]
fn a_recent_call_is_retried_after_every_anchor_is_lost() {
    let mut cluster = running(&TWO_WAYS);
    cluster.stuck = Some("card");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.anchors.retain(|node, _| !FLOWS.contains(node));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    cluster.found(FLOWS[0]);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 1);
    assert!(is_retried(&mut cluster), "the call is not retried");
}

#[test]
#[should_panic(expected = "the call is not retried")]
fn a_recent_call_is_retried_after_a_forced_recovery_from_a_replica_that_has_only_restarted() {
    let mut cluster = running(&TWO_WAYS);
    cluster.stuck = Some("card");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.anchors.retain(|node, _| !FLOWS[1..].contains(node));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    cluster.found(FLOWS[0]);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 1);
    assert!(is_retried(&mut cluster), "the call is not retried");
}

#[test]
#[should_panic(expected = "the call is not retried")]
fn a_recent_call_is_retried_when_one_clock_goes_wrong_while_a_replica_is_away() {
    let (mut cluster, [leader, behind, away]) = (stocked(1), FLOWS);
    cluster.fast.extend([(leader, HOURS), (away, HOURS)]);
    cluster.wait(SECOND);
    cluster.kill(away);
    [leader, behind].into_iter().for_each(|node| cluster.start(node));
    // The last reading of the replica that is away is then older than `retry for`.
    cluster.wait(120 * SECOND);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.fast.insert(behind, HOURS);
    cluster.wait(3 * SECOND);
    cluster.start(away);
    cluster.wait(3 * SECOND);
    assert!(is_retried(&mut cluster), "the call is not retried");
}

#[test]
#[should_panic(expected = "the call is not retried")]
fn a_recent_call_is_retried_after_its_services_address_and_secret_have_changed() {
    let mut cluster = with_a_call_in_flight();
    cluster.stuck = Some("");
    restart(&mut cluster, &FLOWS, "new", "second");
    assert!(is_retried(&mut cluster), "the call is not retried");
}

#[test]
#[should_panic(expected = "the key is still held")]
fn a_declined_payment_frees_its_key_after_a_forced_recovery_that_forgets_nothing() {
    let mut cluster = running(&DECLINES);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover(&mut cluster);
    cluster.wait(10 * SECOND);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).stuck_calls.len(), 0);
    assert_eq!(cluster.ask("add k b"), "Done", "the key is still held");
}

#[test]
#[should_panic(expected = "the workflow is not cancelled")]
fn a_workflow_can_be_cancelled_while_a_replica_of_its_shard_is_away() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("order j 1"), "504");
    cluster.kill(FLOWS[2]);
    cluster.wait(3 * SECOND);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    cluster.wait(30 * SECOND);
    assert_eq!(cluster.ask("order j 1"), "409", "the workflow is not cancelled");
}
