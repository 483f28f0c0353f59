//! What must outlast a change of leader, and what must not.

use becalm_node::{Input, MILLISECOND, SECOND, StuckCall, WorkflowSummary};

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};

#[test]
fn a_member_that_restarts_between_two_candidates_does_not_vote_for_both() {
    vote_and_restart(Cluster::tuned(|tuning| tuning.log_bytes = 1 << 30));
}

#[test]
fn a_vote_outlasts_a_checkpoint_that_is_taken_before_its_term_has_an_entry() {
    vote_and_restart(Cluster::tuned(|tuning| tuning.log_bytes = 0));
}

fn vote_and_restart(mut cluster: Cluster) {
    let [voter, first, second] = UNITS;
    cluster.disconnect(&UNITS, &UNITS);
    cluster.wait(3 * SECOND);
    cluster.lost.retain(|packet| packet.0 != voter);
    // Both learn that they could win, and so stand in the same term.
    for candidate in [first, second] {
        cluster.deliver_lost(candidate, voter);
        cluster.deliver_lost(voter, candidate);
    }
    cluster.deliver_lost(first, voter);
    cluster.deliver_lost(voter, first);
    cluster.start(voter);
    // Refused connections spare it the wait for its silent peers.
    [first, first, second, second].into_iter().for_each(|peer| cluster.input(voter, Input::Disconnected { peer }));
    cluster.wait(400 * MILLISECOND);
    for (candidate, leads) in [(second, false), (first, true)] {
        for _ in 0..5 {
            cluster.deliver_lost(candidate, voter);
            cluster.deliver_lost(voter, candidate);
        }
        assert_eq!(cluster.status(candidate).leader, leads);
    }
}

#[test]
fn a_change_of_leader_does_not_take_a_merge_past_the_limit() {
    let mut cluster = Cluster::new();
    cluster.disconnect(&FLOWS, &SETS);
    let pay = cluster.send("pay k 1");
    cluster.wait(SECOND);
    ["a", "b", "c"].iter().for_each(|fact| assert_eq!(cluster.ask(&format!("add k {fact}")), "Done"));
    cluster.kill(cluster.leader(FLOWS));
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(pay), cluster.ask("read k")], ["Full", "open abc"]);

    ["a", "b", "c"].iter().for_each(|fact| assert_eq!(cluster.ask(&format!("add j {fact}")), "Done"));
    assert_eq!([cluster.ask("pay j 1"), cluster.ask("read j")], ["Full", "open abc"]);
}

#[test]
fn a_leader_that_steps_down_drops_the_work_of_its_workflows() {
    let mut cluster = Cluster::new();
    let old = cluster.leader(FLOWS);
    cluster.disconnect(&FLOWS, &SETS);
    cluster.send("pay k 1");
    cluster.wait(SECOND);
    assert_eq!(cluster.figure(old, "rpcs_in_flight"), 1);
    cluster.disconnect(&FLOWS, &[old]);
    cluster.wait(3 * SECOND);
    assert_eq!((cluster.status(old).leader, cluster.figure(old, "rpcs_in_flight")), (false, 0));
}

/// Raft cannot stand for election on a snapshot that is not yet durable.
#[test]
fn a_new_member_may_lose_its_peers_and_its_syncs_at_any_step_of_joining() {
    for step in 0..30 {
        let (mut cluster, new) = (crate::stocked(2), UNITS[0]);
        cluster.kill(new);
        cluster.wait(2 * SECOND);
        cluster.history.clear();
        cluster.restart_with(new, Data::default());
        cluster.run_until(|cluster| cluster.packets(&UNITS, &[new]).len() == step);
        cluster.hung_logs.entry(new).or_default();
        cluster.run_until(|cluster| cluster.packets(&UNITS, &[new]).len() == step + 1);
        cluster.cut_off.insert(new);
        cluster.wait(2 * SECOND);
        while cluster.sync_one(new) {}
        cluster.hung_logs.clear();
        cluster.cut_off.clear();
        cluster.quiesce();
        assert_eq!(cluster.ask("count u"), "Units([2])");
    }
}

#[test]
fn a_leader_is_not_quiescent_while_a_read_waits_for_its_peers() {
    let mut cluster = Cluster::new();
    let [leader, peers @ ..] = UNITS;
    cluster.disconnect(&peers, &[leader]);
    assert!(cluster.status(leader).quiescent);
    cluster.send("count u");
    cluster.drain();
    assert!(!cluster.status(leader).quiescent);
}

/// Cuts the leader off at each point of a command. `becalm cancel` and `becalm resolve` report success once a node that says
/// that it leads no longer lists what they were to end, and the request must then get this `answer`.
fn check_decision(request: &str, answer: &str, decide: fn(WorkflowSummary) -> Input<'static>) {
    for packets in 0.. {
        let mut cluster = crate::stocked(1);
        cluster.stuck = Some("k");
        cluster.send(request);
        cluster.wait(70 * SECOND);
        let leader = cluster.leader(FLOWS);
        cluster.halt_calls(leader);
        let listed = cluster.workflows(leader).remove(0);
        let is_call = listed.stuck_call.is_some();
        cluster.history.clear();
        cluster.input(leader, decide(listed));
        cluster.run_until(|cluster| cluster.history.len() >= packets);
        cluster.cut_off.insert(leader);
        let is_listed = cluster.workflows(leader).iter().any(|it| it.stuck_call.is_some() || !is_call);
        if !is_listed && cluster.status(leader).leader {
            cluster.wait(5 * SECOND);
            return assert_eq!(cluster.ask(request), answer, "the command succeeded after {packets} packets");
        }
    }
}

#[test]
fn a_workflow_stays_listed_until_its_cancellation_is_committed() {
    check_decision("ship k 1", "409", |listed| Input::Cancel { workflow: listed.workflow });
}

#[test]
fn a_call_stays_listed_until_its_resolution_is_committed() {
    check_decision("buy k 1", "sealed ", |listed| {
        let StuckCall { workflow, idempotency_key, .. } = listed.stuck_call.unwrap();
        Input::Resolve { workflow, idempotency_key, status: 200, body: Vec::new() }
    });
}
