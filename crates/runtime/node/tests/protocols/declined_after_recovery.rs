//! A payment that is stuck across a forced recovery, and then leads to no commit, leaves its key to an operator.

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS};
use crate::edits::run;
use crate::program::{role, show};
use crate::stocked;
use crate::suspension::{cramped, suspended};

pub static DECLINES: Program = role(1, &[(0, 1, declined)]);

/// Seals the set, and releases it once the service has answered.
fn declined(cx: Cx, event: &[u8]) -> Flow {
    let (url, body) = (String::new(), Bytes::from(event));
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: body.clone() }).await;
        let call = Box::new(Call {
            service: "bank",
            method: "POST",
            url,
            bearer: None,
            headers: Default::default(),
            content_type: "",
            body,
        });
        cx.perform(3, Op::Call { call, retry_seconds: 1000, resolves: |status, _| status == 200 }).await;
        show(sealed_value)
    })
}

/// Forces a recovery that forgets nothing, and then lets the service answer, or the operator.
fn recover(cluster: &mut Cluster) {
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.found(FLOWS[2]);
    cluster.wait(10 * SECOND);
    cluster.stuck = None;
    cluster.answer_halted_calls(200);
    cluster.wait(60 * SECOND);
}

fn cancel_what_is_listed(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    let [workflow] = cluster.status(leader).errored[..] else { panic!("{:?}", cluster.workflows(leader)) };
    cluster.end(leader, workflow);
    cluster.wait(5 * SECOND);
}

#[test]
pub fn a_workflow_that_errs_after_its_call_is_cancelled_first_and_then_its_key() {
    let mut cluster = stocked(1);
    cluster.stuck = Some("flawed");
    assert_eq!(cluster.ask("buy flawed 1"), "504");
    recover(&mut cluster);
    cancel_what_is_listed(&mut cluster);
    assert_eq!(["buy flawed 1", "add flawed b"].map(|it| cluster.ask(it)), ["504"; 2]);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(10 * SECOND);
    cancel_what_is_listed(&mut cluster);
    assert_eq!(["buy flawed 1", "add flawed b"].map(|it| cluster.ask(it)), ["500", "Done"]);
    cluster.quiesce();
}

#[test]
pub fn releases_that_wait_for_an_operator_leave_room_for_other_workflows() {
    let mut cluster = cramped(1);
    run(&mut cluster, Some(&DECLINES));
    cluster.stuck = Some("k");
    for n in 0..40 {
        cluster.send(&format!("buy k{n} 1"));
        cluster.wait(SECOND);
    }
    cluster.wait(40 * SECOND);
    assert_eq!((suspended(&cluster), cluster.ask("buy i 1")), (40, "sealed ".into()));
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy j 1"), "sealed ", "releases that wait for an operator keep other workflows out");

    cluster.start(cluster.leader(FLOWS));
    cluster.wait(20 * SECOND);
    assert_eq!(["buy k7 1", "add k7 a"].map(|it| cluster.ask(it)), ["504"; 2]);
    let leader = cluster.leader(FLOWS);
    let in_doubt = cluster.status(leader).errored;
    assert_eq!(in_doubt.len(), 40);
    in_doubt.into_iter().for_each(|workflow| cluster.input(leader, Input::Cancel { workflow }));
    cluster.quiesce();
    assert_eq!(["buy k7 1", "add k7 a"].map(|it| cluster.ask(it)), ["sealed ", "Done"]);
}
