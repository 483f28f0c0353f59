//! A leader that has more to do in every iteration than there is time for.

use becalm_node::*;

use crate::cluster::{Cluster, GATE, UNITS};
use crate::program::{GATEWAY, role, show};

const WORK_PER_ITERATION: usize = 1_000_000;

static ROUTING: Program = Program { part: Part::Gateway { route }, ..GATEWAY };
/// `UNITS` runs workflows that call out, and also makes the expensive folds of the workflows of `FLOWS`.
static CALLING_AND_FOLDING: Program = Program {
    part: Part::Role { role: 2, route, workflows: &[(30, 1, call_out)], folds: &[(41, 1, fold)], rules: &[] },
    ..role(2, &[])
};

fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (key, identity) = request.target.split_once(' ').unwrap();
    let (role, step) = if key.starts_with('k') { (2, 30) } else { (1, 40) };
    let key = Bytes::from(key.as_bytes());
    let once = Op::Once { role, version: 1, key: key.clone(), identity: identity.as_bytes().into(), event: key };
    Ok(Routed { name: "", durable: true, flow: Box::pin(async move { show(cx.perform(step, once).await) }) })
}

fn fold(_: Option<&[u8]>, event: &[u8]) -> Option<Bytes> {
    count_work(WORK_PER_ITERATION);
    Some(event.into())
}

fn call_out(cx: Cx, event: &[u8]) -> Flow {
    let (service, method, body) = ("bank", "POST", event.into());
    let call = Box::new(Call {
        service,
        method,
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    });
    let read = Op::Read { table: 0, keys: vec![event.into()], may_give_up: false };
    Box::pin(async move {
        cx.perform(31, Op::Call { call, retry_seconds: 100, resolves: |_, _| true }).await;
        show(cx.perform(32, read).await)
    })
}

/// One iteration of 5 ms, at the end of which the node takes in all that has come meanwhile, as a real one does.
fn iterate(cluster: &mut Cluster, id: NodeId) {
    let (mut node, began) = (cluster.swap(id, None).unwrap(), cluster.now);
    cluster.wait(5 * MILLISECOND);
    // The time is the node's own work. It is not told of the delay, so that its grant lets the whole flood in.
    node.report_iteration(0, cluster.now - began);
    for (from, _, bytes) in std::mem::take(&mut cluster.lost) {
        node.handle(Time(cluster.now), Input::Packet { from, bytes: &bytes });
    }
    cluster.swap(id, Some(node));
    cluster.flush(id);
}

/// A hundred large workflows of `UNITS` wait for calls that hang, and most are suspended.
fn with_calls_in_flight() -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| {
        (tuning.flow_bytes, tuning.max_calls, tuning.work_per_iteration) = (2_000_000, 150, WORK_PER_ITERATION)
    });
    (cluster.edited_units, cluster.edited_gateway) = (Some(&CALLING_AND_FOLDING), Some(&ROUTING));
    UNITS.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.quiesce();
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    for n in 0..100 {
        cluster.send(&format!("k{n} {}", "x".repeat(50_000)));
        cluster.wait(50 * MILLISECOND);
    }
    cluster.wait(SECOND);
    cluster
}

/// For ten seconds, 300 clients each ask for another fold as soon as they have had an answer. The calls are ended
/// once that is under way. Returns how many of their workflows are left.
fn left_after_a_flood_of_folds(cluster: &mut Cluster, end_calls: fn(&mut Cluster)) -> usize {
    let leader = cluster.leader(UNITS);
    cluster.disconnect(&Vec::from_iter(0..=GATE), &[leader]);
    let mut asking = Vec::from_iter((0..300).map(|n| cluster.send(&format!("w{n} first"))));
    for round in 0..2000 {
        if round == 100 {
            end_calls(cluster);
        }
        iterate(cluster, leader);
        for (n, request) in asking.iter_mut().enumerate() {
            if cluster.answer_so_far(*request).is_some() {
                *request = cluster.send(&format!("w{n} {round}"));
            }
        }
    }
    assert_eq!(cluster.leader(UNITS), leader);
    cluster.workflows(leader).len()
}

#[test]
fn responses_that_wait_for_room_take_turns_with_folds() {
    let mut cluster = with_calls_in_flight();
    let left = left_after_a_flood_of_folds(&mut cluster, Cluster::answer_calls);
    assert_eq!(left, 0, "responses still wait, although there is room");
    assert_eq!(cluster.calls.len(), 100, "a call that had been answered was made again");
}

#[test]
fn the_retries_of_suspended_workflows_take_turns_with_folds() {
    let mut cluster = with_calls_in_flight();
    cluster.stuck = None;
    left_after_a_flood_of_folds(&mut cluster, Cluster::time_out_calls);
    assert_eq!(cluster.calls.len(), 200, "failed calls have not been retried");
}
