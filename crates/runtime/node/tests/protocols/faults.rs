//! A workflow that faults after a call must not look refused, whoever leads its shard and wherever it is kept.

use becalm_node::{NodeId, SECOND, WaitsFor};

use crate::cluster::{Cluster, FLOWS, UNITS};
use crate::edits::run;
use crate::stocked;

/// Checks all that clients and an operator can see of the one errored workflow, and gives its number.
#[track_caller]
fn assert_awaits_an_operator(cluster: &mut Cluster, leader: NodeId) -> u64 {
    let [listed] = &cluster.workflows(leader)[..] else { panic!("there is one workflow") };
    assert_eq!((listed.waits_for, listed.holds, listed.may_be_abandoned), (WaitsFor::Operator, 2, true));
    assert_eq!(listed.calls, cluster.calls, "the call was made once, and is listed by its key");
    assert_eq!(cluster.status(leader).errored, [listed.workflow]);
    assert_eq!(["buy flawed 2", "count u"].map(|it| cluster.ask(it)), ["Busy", "Units([0])"]);
    listed.workflow
}

#[test]
fn a_fault_after_a_call_keeps_its_holds_and_has_no_answer_until_an_operator_ends_it() {
    let situations: [fn(&mut Cluster); 5] = [
        |_| {},
        |cluster| cluster.start(cluster.leader(FLOWS)),
        |cluster| {
            cluster.wait(50 * SECOND);
            assert_eq!(cluster.figure(FLOWS[0], "workflows_suspended"), 1);
        },
        |cluster| {
            cluster.wait(50 * SECOND);
            run(cluster, None);
        },
        |cluster| [FLOWS, UNITS].concat().into_iter().for_each(|node| cluster.start(node)),
    ];
    for situation in situations {
        let mut cluster = stocked(1);
        assert_eq!(cluster.ask("buy flawed 1"), "504");
        situation(&mut cluster);
        cluster.wait(10 * SECOND);
        let leader = cluster.leader(FLOWS);
        let workflow = assert_awaits_an_operator(&mut cluster, leader);

        cluster.end(leader, workflow);
        cluster.quiesce();
        assert!(cluster.status(leader).errored.is_empty());
        run(&mut cluster, None);
        let answers = ["buy flawed 1", "add flawed a", "count u"].map(|it| cluster.ask(it));
        assert_eq!((answers, cluster.calls.len()), (["500", "Done", "Units([1])"].map(String::from), 1));
    }
}

#[test]
fn a_new_leader_answers_no_retry_of_it_and_a_client_that_is_waiting_hears_of_its_end() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("buy flawed 1"), "504");
    cluster.wait(50 * SECOND);
    let former = cluster.leader(FLOWS);
    cluster.kill(former);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("buy flawed 1"), "504");

    let leader = cluster.leader(FLOWS);
    let workflow = assert_awaits_an_operator(&mut cluster, leader);
    let retry = cluster.send("buy flawed 1");
    cluster.wait(SECOND);
    cluster.end(leader, workflow);
    // A cancellation waits for every replica.
    cluster.start(former);
    assert_eq!(cluster.answer(retry), "500");
}
