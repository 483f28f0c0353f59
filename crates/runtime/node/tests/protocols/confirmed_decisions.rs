//! `resolve` and `cancel` succeed only if the leader confirms them, since a workflow may leave the list for other reasons.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::stocked;

/// A payment hangs, its quiet time is over, and one replica is away, so that a decision has to wait.
fn with_a_hanging_call() -> (Cluster, NodeId, StuckCall) {
    let mut cluster = stocked(1);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send("buy k 1");
    cluster.wait(70 * SECOND);
    let leader = cluster.leader(FLOWS);
    cluster.halt_calls(leader);
    cluster.cut_off.insert(FLOWS[2]);
    let call = cluster.status(leader).stuck_calls.remove(0);
    (cluster, leader, call)
}

fn resolve(cluster: &mut Cluster, leader: NodeId, call: &StuckCall, body: &[u8]) -> Decision {
    let (workflow, key) = (call.workflow, call.idempotency_key.clone());
    cluster.input(leader, Input::Resolve { workflow, idempotency_key: key.clone(), status: 200, body: body.into() });
    Decision::Resolve { key, status: 200, body: body.into() }
}

#[test]
fn a_resolution_is_not_confirmed_if_the_service_has_answered_first() {
    let (mut cluster, leader, call) = with_a_hanging_call();
    let decision = resolve(&mut cluster, leader, &call, b"by hand");
    cluster.answer_calls();
    cluster.cut_off.clear();
    cluster.quiesce();
    assert!(cluster.workflows(leader).is_empty() && !cluster.confirms(leader, call.workflow, &decision));
}

#[test]
fn of_two_resolutions_only_the_one_that_counted_is_confirmed() {
    let (mut cluster, leader, call) = with_a_hanging_call();
    cluster.time_out_calls();
    let decisions = [b"one", b"two"].map(|body| resolve(&mut cluster, leader, &call, body));
    cluster.cut_off.clear();
    cluster.wait(10 * SECOND);
    assert_eq!(decisions.map(|it| cluster.confirms(leader, call.workflow, &it)), [false, true]);
}

#[test]
fn a_cancellation_is_not_confirmed_if_its_workflow_has_gone_on_by_itself() {
    let mut cluster = stocked(1);
    cluster.send("ship k 1");
    cluster.wait(SECOND);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.quiesce();
    cluster.input(leader, Input::Cancel { workflow });
    cluster.quiesce();
    assert!(cluster.workflows(leader).is_empty() && !cluster.confirms(leader, workflow, &Decision::Cancel));
}

#[test]
fn a_cancellation_is_confirmed_only_once_it_is_committed() {
    let mut cluster = stocked(1);
    cluster.send("ship k 1");
    cluster.wait(SECOND);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.input(leader, Input::Cancel { workflow });
    cluster.run_until(|cluster| cluster.confirms(leader, workflow, &Decision::Cancel));
    cluster.kill(leader);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("ship k 1"), "409");
}

#[test]
fn a_decision_that_has_counted_is_confirmed_by_a_later_leader() {
    let mut cluster = stocked(1);
    cluster.send("ship k 1");
    cluster.wait(SECOND);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.input(leader, Input::Cancel { workflow });
    cluster.quiesce();
    cluster.start(leader);
    cluster.wait(5 * SECOND);
    assert!(cluster.confirms(cluster.leader(FLOWS), workflow, &Decision::Cancel));
}
