//! What the repeats of a request are told, if its key is erased while its workflow is under way.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::expiry::cluster_of;
use crate::program::role;
use crate::scripts;

static SCHEMA: Schema = Schema {
    lifetimes: &[lifetime(Expiring::IdleKeys(0)), lifetime(Expiring::ErasedBytes(1))],
    ..*scripts::GATEWAY.schema
};
static ERASING: [Program; 3] = [
    Program { schema: &SCHEMA, ..scripts::ROLES[0] },
    Program { schema: &SCHEMA, ..role(1, &[(0, 1, run)]) },
    Program { schema: &SCHEMA, ..scripts::ROLES[2] },
];

const fn lifetime(of: Expiring) -> Lifetime {
    Lifetime { of, role: 1, seconds: |_| 20, setting: None }
}

/// Answers early for each `<` in its event, calls for each `?`, and erases the key `k` for each `!`.
fn run(cx: Cx, event: &[u8]) -> Flow {
    let (event, reply) = (event.to_vec(), Reply { status: 200, body: b"secret"[..].into() });
    let call = Box::new(Call {
        service: "bank",
        method: "POST",
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body: Bytes::default(),
    });
    Box::pin(async move {
        for letter in event {
            match letter {
                b'<' => cx.perform(1, Op::EarlyAnswer(reply.clone())).await,
                b'?' => cx.perform(2, Op::Call { call: call.clone(), retry_seconds: 999, resolves: |_, _| true }).await,
                b'!' => cx.perform(3, Op::Erase { role: 1, key: b"k"[..].into(), tables: vec![0] }).await,
                _ => continue,
            };
        }
        Ok(reply)
    })
}

fn with_a_call_in_flight(request: &str) -> (Cluster, RequestId) {
    static GATEWAY: Program = Program { schema: &SCHEMA, ..scripts::GATEWAY };
    let mut cluster = cluster_of(&ERASING);
    cluster.edited_gateway = Some(&GATEWAY);
    cluster.start(GATE);
    cluster.quiesce();
    (cluster.stuck, cluster.hangs) = (Some(""), true);
    let first = cluster.send(request);
    cluster.run_until(|it| !it.hanging.is_empty());
    (cluster, first)
}

#[test]
fn only_an_attempt_from_before_the_erasure_gets_the_answer() {
    for request in ["run k 1 ?", "run k 1 ?<"] {
        let (mut cluster, first) = with_a_call_in_flight(request);
        assert_eq!(cluster.ask("run k 2 !"), "secret");
        let repeat = cluster.send(request);
        cluster.wait(SECOND);
        cluster.answer_calls();
        assert_eq!([first, repeat].map(|it| cluster.answer(it)), ["secret", "504"]);
        assert_eq!(cluster.ask(request), "410");
    }
}

/// So a leader that has stayed cannot give 410 to a caller that joins after the erasure, though it knows the first caller.
#[test]
fn the_attempt_that_made_a_call_may_come_again_through_a_follower_as_if_it_were_another() {
    let (mut cluster, first) = with_a_call_in_flight("run k 1 ?");
    assert_eq!(cluster.ask("run k 2 !"), "secret");
    cluster.cut_from_gateway.insert(cluster.leader(FLOWS));
    cluster.wait(6 * SECOND);
    cluster.answer_calls();
    assert_eq!([cluster.answer(first), cluster.ask("run k 1 ?")], ["504", "410"]);
}

#[test]
fn the_attempt_that_made_a_call_is_not_told_that_it_stored_nothing_by_a_new_leader() {
    let (mut cluster, first) = with_a_call_in_flight("run k 1 ?");
    assert_eq!(cluster.ask("run k 2 !"), "secret");
    cluster.kill(cluster.leader(FLOWS));
    cluster.hanging.clear();
    cluster.wait(4 * SECOND);
    cluster.answer_calls();
    assert_eq!([cluster.answer(first), cluster.ask("run k 1 ?")], ["504", "410"]);
}

#[test]
fn an_attempt_that_reaches_a_new_leader_after_its_answer_is_erased_is_not_told_that_it_stored_nothing() {
    let (mut cluster, first) = with_a_call_in_flight("run k 1 ?");
    assert_eq!(cluster.ask("run k 2 !"), "secret");
    cluster.disconnect(&[GATE], &FLOWS);
    cluster.kill(cluster.leader(FLOWS));
    (cluster.stuck, cluster.hangs) = (None, false);
    cluster.hanging.clear();
    cluster.wait(4 * SECOND);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(first), cluster.ask("run k 1 ?")], ["504", "410"]);
}

#[test]
fn no_repeat_is_told_of_an_erasure_that_is_not_committed() {
    let (mut cluster, _) = with_a_call_in_flight("run k 1 <?");
    cluster.disconnect(&FLOWS, &FLOWS);
    cluster.send("run k 2 !");
    cluster.wait(20 * MILLISECOND);
    let repeat = cluster.send("run k 1 <?");
    cluster.wait(20 * MILLISECOND);
    assert_eq!(cluster.answer_so_far(repeat), None);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(repeat), "410");
}

/// The leader and its gateway hibernate, while a new leader erases the key. They wake alone, with their clocks as they were, and
/// the request is then repeated. Gives what it is told once the leader has also had these late packets.
fn told_by_a_deposed_leader(
    mut cluster: Cluster,
    request: &str,
    late: Vec<(NodeId, NodeId, Vec<u8>)>,
) -> Option<String> {
    let stopped_at = cluster.now;
    let asleep = [cluster.leader(FLOWS), GATE].map(|node| (node, cluster.swap(node, None).unwrap()));
    cluster.start(GATE);
    cluster.wait(4 * SECOND);
    assert_eq!([cluster.ask("run k 2 !"), cluster.ask(request)], ["secret", "410"]);
    cluster.drain();
    (cluster.nodes, cluster.now) = (asleep.into(), stopped_at);
    let repeat = cluster.send(request);
    cluster.wait(20 * MILLISECOND);
    cluster.deliver_again(late);
    cluster.answer_so_far(repeat)
}

#[test]
fn a_deposed_leader_does_not_repeat_an_early_answer_that_its_successor_has_erased() {
    let (mut cluster, first) = with_a_call_in_flight("run k 1 <?");
    assert_eq!(cluster.answer(first), "secret");
    assert_eq!(told_by_a_deposed_leader(cluster, "run k 1 <?", Vec::new()), None);
}

#[test]
fn a_deposed_leader_that_hears_late_of_the_commit_of_an_erased_answer_does_not_tell_a_repeat() {
    let (mut cluster, _) = with_a_call_in_flight("run k 1 ?<?");
    cluster.disconnect(&FLOWS, &[cluster.leader(FLOWS)]);
    cluster.answer_calls();
    cluster.wait(20 * MILLISECOND);
    cluster.cut_links.clear();
    let acknowledgements = std::mem::take(&mut cluster.lost);
    assert_eq!(told_by_a_deposed_leader(cluster, "run k 1 ?<?", acknowledgements), None);
}

#[test]
fn the_second_request_to_erase_a_key_keeps_its_answer_unless_that_was_gone_already() {
    for (request, repeated) in [("run k 1 ?!", "secret"), ("run k 1 <?!", "410")] {
        let (mut cluster, first) = with_a_call_in_flight(request);
        assert_eq!(cluster.ask("run k 2 !"), "secret");
        cluster.answer_calls();
        assert_eq!(cluster.answer(first), "secret");
        cluster.wait(30 * SECOND);
        assert_eq!([request, "run k 2 !", "run k 3 !"].map(|it| cluster.ask(it)), [repeated, "secret", "410"]);
    }
}

/// Merges into the key `seen`, and then comes to its `once`.
fn merge_first(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (identity, event) = (request.target.as_bytes().into(), request.target.as_bytes().into());
    let flow = async move {
        cx.perform(9, Op::Merge { table: 0, writes: vec![(b"seen"[..].into(), Facts::one(b"a", b""))] }).await;
        crate::program::show(
            cx.perform(0, Op::Once { role: 1, version: 1, key: b"k"[..].into(), identity, event }).await,
        )
    };
    Ok(Routed { name: "", durable: true, flow: Box::pin(flow) })
}

#[test]
fn after_a_merge_only_a_repeat_is_told_410_by_an_erased_key() {
    static MERGING: Program = Program { schema: &SCHEMA, part: Part::Gateway { route: merge_first }, earlier: &[] };
    let mut cluster = cluster_of(&ERASING);
    cluster.edited_gateway = Some(&MERGING);
    cluster.start(GATE);
    assert_eq!(["first", "!"].map(|it| cluster.ask(it)), ["secret"; 2]);
    // By the second time, the sweep has deleted the answer.
    for wait in [0, 15 * SECOND] {
        cluster.wait(wait);
        assert_eq!(["first", "new"].map(|it| cluster.ask(it)), ["410", "500"]);
    }
}

#[test]
fn an_attempt_whose_replies_are_all_lost_until_its_answer_is_erased_is_not_told_that_it_stored_nothing() {
    let (mut cluster, _) = with_a_call_in_flight("run k 1 ?!");
    cluster.disconnect(&FLOWS, &[GATE]);
    let attempt = cluster.send("run k 2 ?");
    cluster.run_until(|it| it.hanging.len() == 2);
    cluster.answer_calls();
    cluster.wait(300 * MILLISECOND);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(attempt), cluster.ask("run k 2 ?")], ["504", "410"]);
}
