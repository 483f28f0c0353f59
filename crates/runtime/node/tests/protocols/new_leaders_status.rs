//! A leader reports troubled workflows from its memory. A new one must not say that all is well before it has looked.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::declined_after_recovery::DECLINES;
use crate::steps_after_a_call::{recover, running};
use crate::stocked;

/// Kills the leader, and says whether its successor is at any time without a problem in its first seconds.
pub fn successor_ever_seems_well(cluster: &mut Cluster) -> bool {
    let earlier = cluster.leader(FLOWS);
    cluster.kill(earlier);
    let seems_well = (0..1500).any(|_| {
        cluster.wait(10 * MILLISECOND);
        let mut statuses = FLOWS.into_iter().filter(|&node| node != earlier).map(|node| cluster.status(node));
        statuses.any(|status| status.leader && status.problems().iter().all(|it| it.1 == 0))
    });
    let survivors = Vec::from_iter(FLOWS.into_iter().filter(|&node| node != earlier).map(|node| cluster.status(node)));
    assert!(survivors.iter().any(|status| status.leader), "there is no successor: {survivors:?}");
    seems_well
}

#[test]
fn a_new_leader_never_seems_well_while_a_suspended_call_is_stuck() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    (0..10).for_each(|_| cluster.wait(60 * SECOND));
    assert!(!successor_ever_seems_well(&mut cluster));
    let status = cluster.status(cluster.leader(FLOWS));
    assert!(status.stuck_calls.len() == 1 && !status.workflows_unexamined);
}

#[test]
fn a_new_leader_never_seems_well_while_a_suspended_workflow_has_errored() {
    let mut cluster = stocked(1);
    cluster.send("buy flawed 1");
    cluster.wait(60 * SECOND);
    assert!(!successor_ever_seems_well(&mut cluster));
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1);
}

#[test]
fn a_new_leader_never_seems_well_while_a_key_is_in_doubt() {
    let mut cluster = running(&DECLINES);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover(&mut cluster);
    cluster.stuck = None;
    cluster.wait(70 * SECOND);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored.len(), 1);
    // The new leader must not take the silence of the key's replicas for good news.
    cluster.disconnect(&SETS, &FLOWS);
    assert!(!successor_ever_seems_well(&mut cluster), "the new leader seems well");
}
