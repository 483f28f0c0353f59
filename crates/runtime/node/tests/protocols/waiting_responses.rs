//! No attempt leaves while an accepted response waits for its workflow. If that is a refusal which the service has not
//! saved, another attempt could be carried out, and the refusal would then hide it.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::edits::run;
use crate::program::{role, show};

const WORKFLOWS: usize = 200;

static CALLING: Program = role(1, &[(30, 1, call_out)]);

fn call_out(cx: Cx, event: &[u8]) -> Flow {
    let call = Box::new(Call {
        service: "bank",
        method: "POST",
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body: event.into(),
    });
    Box::pin(async move {
        let response = cx.perform(1, Op::Call { call, retry_seconds: 1000, resolves: |_, _| true }).await;
        show(if matches!(response, Outcome::Response { status: 200, .. }) { Outcome::Done } else { Outcome::Busy })
    })
}

/// Suspended workflows have their calls refused all at once, at a leader that has time for one in each iteration. Some of
/// their clients have just asked again.
#[test]
fn a_repeat_makes_no_attempt_while_a_refusal_waits_for_its_turn() {
    let mut cluster = Cluster::tuned(|it| (it.suspend_after, it.work_per_iteration) = (SECOND, 1));
    run(&mut cluster, Some(&CALLING));
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let requests = Vec::from_iter((0..WORKFLOWS).map(|n| format!("order k{n}")));
    requests.iter().for_each(|it| _ = cluster.send(it));
    cluster.wait(40 * SECOND);
    let leader = cluster.leader(FLOWS);
    assert_eq!(cluster.workflows(leader).iter().filter(|it| it.suspended).count(), WORKFLOWS);
    assert_eq!(cluster.hanging.len(), WORKFLOWS);

    cluster.stuck = None;
    cluster.disconnect(&[GATE], &[leader]);
    let repeats = Vec::from_iter(requests.iter().step_by(20).map(|it| cluster.send(it)));
    cluster.drain();
    cluster.cut_links.clear();
    // Each sync would be an iteration, and all of them would pass before any packet.
    cluster.hung_logs.insert(leader, Default::default());
    let mut node = cluster.swap(leader, None).unwrap();
    assert!(!cluster.lost.is_empty());
    for (from, _, bytes) in std::mem::take(&mut cluster.lost) {
        node.handle(Time(cluster.now), Input::Packet { from, bytes: &bytes });
    }
    for (_, id) in std::mem::take(&mut cluster.hanging) {
        node.handle(Time(cluster.now), Input::Called { id, response: Ok(CallResponse::without_headers(400, [])) });
    }
    cluster.swap(leader, Some(node));
    cluster.drain();
    while cluster.sync_one(leader) {}
    cluster.hung_logs.clear();

    repeats.into_iter().for_each(|it| assert_eq!(cluster.answer(it), "Busy"));
    assert_eq!(cluster.calls.len(), WORKFLOWS, "a call was made again after its refusal had been accepted");
}
