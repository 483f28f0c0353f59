//! A workflow with two calls must not make one in what a forced recovery forgets, and the other after it.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::edits::run;
use crate::forgotten_resolutions::{decline_by_hand, decline_unknown_to_the_survivor};
use crate::half_snapshots::{at_each_point, at_each_point_from};
use crate::history::{Volume, mount};
use crate::program::{role, ship, show};
use crate::reconciling::{bar, recover_and_hold, resume};
use crate::steps_after_a_call::{recover, running};

pub static TWO_WAYS: Program =
    role(1, &[(0, 1, pay_or_fall_back), (20, 1, pay_by_stock), (30, 1, wait_and_pay), (40, 1, wait_and_fall_back)]);

/// Calls a service with the way to pay, followed by the key.
async fn pay(cx: &Cx, step: StepId, way: &str, key: &[u8], other_calls: OtherCalls) -> Outcome {
    let (url, body) = (String::new(), [way.as_bytes(), b" ", key].concat().into());
    let call = Box::new(Call {
        service: "bank",
        method: "POST",
        url,
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    });
    cx.has_other_calls(other_calls);
    cx.perform(step, Op::Call { call, retry_seconds: 1000, resolves: |status, _| status < 500 }).await
}

/// `buy` pays by card, or by voucher if that is declined.
fn pay_or_fall_back(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        if let Outcome::Response { status: 402, .. } =
            pay(&cx, 1, "card", &key, OtherCalls { rivals: &[], later: &[2] }).await
        {
            pay(&cx, 2, "voucher", &key, OtherCalls::default()).await;
        }
        show(Outcome::Done)
    })
}

/// `pay` pays by card if it can take a unit, and otherwise by voucher.
fn pay_by_stock(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        match cx.perform(21, Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] }).await {
            Outcome::Done => pay(&cx, 22, "card", &key, OtherCalls { rivals: &[23], later: &[] }).await,
            _ => pay(&cx, 23, "voucher", &key, OtherCalls { rivals: &[22], later: &[] }).await,
        };
        show(Outcome::Done)
    })
}

/// `order` waits until the set has something, and then pays by card.
fn wait_and_pay(cx: Cx, event: &[u8]) -> Flow {
    let (waited, key) = (ship(cx.clone(), event), Bytes::from(event));
    Box::pin(async move {
        waited.await?;
        pay(&cx, 31, "card", &key, OtherCalls::default()).await;
        show(Outcome::Done)
    })
}

/// `say` waits likewise, and then does what `buy` does.
fn wait_and_fall_back(cx: Cx, event: &[u8]) -> Flow {
    let (waited, paid) = (ship(cx.clone(), event), pay_or_fall_back(cx, event));
    Box::pin(async move {
        waited.await?;
        paid.await
    })
}

/// The bodies of the calls since the record was last cleared.
fn payments(cluster: &Cluster) -> BTreeSet<String> {
    cluster.bodies.iter().map(|body| String::from_utf8_lossy(body).into()).collect()
}

/// Lets the service answer from now on. It has received no attempt at a payment by card.
fn mend_the_service(cluster: &mut Cluster) {
    cluster.bodies.retain(|body| !body.starts_with(b"card"));
    cluster.stuck = None;
}

fn assert_paid_once(cluster: &Cluster) {
    assert!(payments(cluster).len() <= 1, "the request is paid for in two ways: {:?}", payments(cluster));
}

fn only_workflow(cluster: &mut Cluster) -> WorkflowSummary {
    let [listed] = &cluster.workflows(cluster.leader(FLOWS))[..] else { panic!("one workflow is listed") };
    listed.clone()
}

fn decline(cluster: &mut Cluster) {
    let call = only_workflow(cluster).stuck_call.expect("the call is listed");
    decline_by_hand(cluster, call);
    cluster.wait(5 * SECOND);
}

/// A payment by card is stuck, and these replicas have been away since before its request came.
fn with_a_stuck_card(away: &[NodeId]) -> Cluster {
    let mut cluster = running(&TWO_WAYS);
    cluster.cut_off.extend(away);
    cluster.stuck = Some("card");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.wait(70 * SECOND);
    cluster
}

/// A payment by card is stuck, its quiet time is over, and a replica has gone away since.
fn with_a_halted_card() -> Cluster {
    let mut cluster = with_a_stuck_card(&[]);
    cluster.halt_calls(cluster.leader(FLOWS));
    cluster.cut_off.insert(FLOWS[2]);
    cluster
}

#[test]
pub fn a_declined_call_is_not_made_after_its_workflow_has_paid_another_way() {
    for is_away_throughout in [false, true] {
        let mut cluster = with_a_stuck_card(if is_away_throughout { &FLOWS[2..] } else { &[] });
        cluster.cut_off.insert(FLOWS[2]);
        decline(&mut cluster);
        mend_the_service(&mut cluster);
        recover(&mut cluster);
        cluster.wait(70 * SECOND);
        (0..2).for_each(|_| cluster.answer_halted_calls(200));
        assert_eq!(cluster.ask("buy k 1"), "Done");
        assert_paid_once(&cluster);
    }
}

#[test]
fn a_decision_says_for_whom_it_waits_and_takes_effect_when_that_is_back() {
    for is_replaced in [false, true] {
        let mut cluster = with_a_halted_card();
        decline(&mut cluster);
        mend_the_service(&mut cluster);
        cluster.wait(100 * SECOND);
        let listed = only_workflow(&mut cluster);
        assert!(listed.suspended && listed.decision_waits_for == Some(vec![FLOWS[2]]) && payments(&cluster).is_empty());
        if is_replaced {
            cluster.restart_with(FLOWS[2], Data::default());
        }
        cluster.cut_off.clear();
        cluster.quiesce();
        assert_eq!((cluster.ask("buy k 1"), payments(&cluster)), ("Done".into(), ["voucher k".into()].into()));
    }
}

#[test]
fn a_decision_that_is_lost_with_its_leader_leaves_the_call_listed() {
    let mut cluster = with_a_halted_card();
    decline(&mut cluster);
    mend_the_service(&mut cluster);
    cluster.start(cluster.leader(FLOWS));
    cluster.cut_off.clear();
    cluster.wait(100 * SECOND);
    let listed = only_workflow(&mut cluster);
    assert!(listed.stuck_call.unwrap().expired && listed.decision_waits_for.is_none() && payments(&cluster).is_empty());
    decline(&mut cluster);
    assert_eq!((cluster.ask("buy k 1"), payments(&cluster)), ("Done".into(), ["voucher k".into()].into()));
}

/// Declines every call that a node which can be reached lists. All are halted first, so that their quiet times run side by side.
fn decline_all(cluster: &mut Cluster, nodes: &[NodeId]) {
    for node in Vec::from_iter(nodes.iter().copied().filter(|node| !cluster.cut_off.contains(node))) {
        let calls = cluster.status(node).stuck_calls;
        for StuckCall { workflow, idempotency_key, .. } in calls.clone() {
            cluster.input(node, Input::HaltCall { workflow, idempotency_key });
        }
        for StuckCall { workflow, idempotency_key, .. } in calls {
            cluster.input(node, Input::Resolve { workflow, idempotency_key, status: 402, body: Vec::new() });
        }
    }
    cluster.wait(5 * SECOND);
}

/// See [`crate::trusted_survivors`].
pub fn a_declined_call_is_not_made_with_several_groups_and_five_replicas_whichever_survives() {
    let flows = [&FLOWS[..], &[10, 11]].concat();
    let keys = ["a", "b", "c", "d", "e", "f"];
    for (&survivor, hears_of_the_halts) in flows.iter().flat_map(|node| [(node, false), (node, true)]) {
        let mut cluster = Cluster::with_shards(3, vec![vec![SETS.into()], vec![flows.clone()], vec![UNITS.into()]]);
        (cluster.edited, cluster.stuck) = (Some(&TWO_WAYS), Some("card"));
        flows.iter().for_each(|&node| cluster.start(node));
        cluster.quiesce();
        cluster.cut_off.insert(if hears_of_the_halts { flows[usize::from(survivor == flows[0])] } else { survivor });
        cluster.wait(5 * SECOND);
        keys.iter().for_each(|key| _ = cluster.send(&format!("buy {key} 1")));
        for _ in 0..2 {
            cluster.wait(80 * SECOND);
            decline_all(&mut cluster, &flows);
            cluster.cut_off = [survivor].into();
        }
        mend_the_service(&mut cluster);

        flows.iter().filter(|&&it| it != survivor).for_each(|&node| cluster.restart_with(node, Data::default()));
        cluster.cut_off.clear();
        cluster.found(survivor);
        cluster.wait(40 * SECOND);
        decline_all(&mut cluster, &flows);
        keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("buy {key} 1")), "Done"));
        let way = if hears_of_the_halts { "voucher" } else { "card" };
        assert_eq!(payments(&cluster), keys.map(|key| format!("{way} {key}")).into());
    }
}

#[test]
pub fn a_workflow_that_was_answered_as_cancelled_never_pays() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("order j 1"), "504");
    cluster.cut_off.insert(FLOWS[2]);
    let workflow = only_workflow(&mut cluster).workflow;
    cluster.end(cluster.leader(FLOWS), workflow);
    let answer = cluster.ask("order j 1");
    assert_eq!(cluster.ask("add j a"), "Done");
    recover(&mut cluster);
    assert!(answer != "409" || payments(&cluster).is_empty(), "a cancelled workflow has paid");
}

#[test]
fn a_cancellation_that_is_lost_with_its_leader_leaves_the_workflow_listed() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("order j 1"), "504");
    cluster.cut_off.insert(FLOWS[2]);
    let workflow = only_workflow(&mut cluster).workflow;
    cluster.end(cluster.leader(FLOWS), workflow);
    assert_eq!(["add j a", "order j 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    cluster.start(cluster.leader(FLOWS));
    cluster.cut_off.clear();
    cluster.wait(100 * SECOND);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).errored, [workflow]);
    cluster.end(cluster.leader(FLOWS), workflow);
    assert_eq!((cluster.ask("order j 1"), payments(&cluster).len()), ("409".into(), 0));
}

#[test]
fn a_shard_that_goes_on_from_a_backup_leaves_a_call_with_a_fallback_to_an_operator() {
    let mut cluster = with_a_stuck_card(&[]);
    decline_unknown_to_the_survivor(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "Done");
    let voucher = cluster.calls.last().unwrap().clone();
    mend_the_service(&mut cluster);
    // A later recovery from intact data knows no more.
    for _ in 0..2 {
        recover(&mut cluster);
        cluster.wait(70 * SECOND);
        assert_paid_once(&cluster);
    }
    assert_eq!(only_workflow(&mut cluster).stuck_call.unwrap().forgotten_calls, std::slice::from_ref(&voucher));
    decline(&mut cluster);
    // An operator may have resolved the fallback too.
    let fallback = only_workflow(&mut cluster).stuck_call.unwrap();
    assert!(fallback.expired && fallback.idempotency_key == voucher);
    cluster.resolve_by_hand(cluster.leader(FLOWS), fallback.workflow, voucher);
    assert_eq!(cluster.ask("buy k 1"), "Done");
    assert_paid_once(&cluster);
}

#[test]
fn so_it_does_if_the_backup_is_from_before_the_call() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("say j 1"), "504");
    let backup = cluster.data(FLOWS[2]);
    cluster.stuck = Some("card");
    assert_eq!(cluster.ask("add j a"), "Done");
    cluster.wait(70 * SECOND);
    decline(&mut cluster);
    mend_the_service(&mut cluster);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.restart_with(FLOWS[2], backup);
    recover(&mut cluster);
    assert_paid_once(&cluster);
    assert!(only_workflow(&mut cluster).stuck_call.unwrap().expired);
}

/// A blank disk keeps no resident journal. Only its answer's key shows that such a workflow was once suspended.
#[test]
fn so_it_does_if_half_a_snapshot_has_lost_the_workflow() {
    let miss = |cluster: &mut Cluster, _| {
        run(cluster, Some(&TWO_WAYS));
        (0..6).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 0")), "Done"));
        cluster.stuck = Some("");
        (0..6).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
        cluster.wait(70 * SECOND);
        decline_all(cluster, &FLOWS);
    };
    let mut halted = 0;
    at_each_point_from(true, miss, |mut cluster, packets| {
        assert!(cluster.workflows(cluster.leader(FLOWS)).is_empty(), "the workflows are not lost");
        for n in 0..6 {
            // An earlier request for the key is answered from the store only if the founder has that partition.
            cluster.bodies.clear();
            if cluster.ask(&format!("buy k{n} 0")) == "Done" && cluster.bodies.is_empty() {
                assert_eq!(cluster.ask(&format!("buy k{n} 1")), "504");
                assert!(cluster.bodies.is_empty(), "after {packets} packets, a request is paid for in two ways");
                halted += 1;
            }
        }
    });
    assert!(halted > 0);
}

#[test]
fn so_it_does_if_a_founder_with_a_log_was_fetching_a_snapshot() {
    let miss = |cluster: &mut Cluster, founder| {
        run(cluster, Some(&TWO_WAYS));
        cluster.stuck = Some("");
        (0..6).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
        cluster.wait(70 * SECOND);
        decline_all(cluster, &FLOWS);
        cluster.wait(40 * SECOND);
        cluster.cut_off.insert(founder);
        mend_the_service(cluster);
        cluster.wait(20 * SECOND);
        (0..20).for_each(|n| assert_eq!(cluster.ask(&format!("buy j {n}")), "Done"));
        cluster.bodies.retain(|body| body.starts_with(b"voucher"));
    };
    at_each_point(miss, |mut cluster, packets| {
        (0..6).for_each(|n| _ = cluster.ask(&format!("buy k{n} 1")));
        assert_eq!(payments(&cluster).len(), 6, "after {packets} packets, a request is paid for in two ways");
    });
}

/// The workflows are back in memory, so a blank disk gets none of their journals. Its copy of a request's answer says that
/// the workflow is suspended, and a request of which it lacks even that runs as a new one.
#[test]
fn the_repeat_of_a_request_of_which_only_a_trace_is_left_makes_no_call() {
    let miss = |cluster: &mut Cluster, _| {
        run(cluster, Some(&TWO_WAYS));
        cluster.stuck = Some("");
        (0..6).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
        cluster.wait(70 * SECOND);
        decline_all(cluster, &FLOWS);
    };
    let mut most_halted = 0;
    at_each_point_from(true, miss, |mut cluster, _| {
        assert!(cluster.workflows(cluster.leader(FLOWS)).is_empty());
        cluster.bodies.clear();
        let halted = (0..6).filter(|n| cluster.ask(&format!("buy k{n} 1")) == "504").count();
        let listed = cluster.status(cluster.leader(FLOWS)).stuck_calls;
        assert!(listed.len() == halted && listed.iter().all(|it| it.expired && it.may_have_been_decided));
        assert_eq!(payments(&cluster).len(), 6 - halted);
        most_halted = most_halted.max(halted);
    });
    assert!(most_halted > 0, "every repeat has paid by card, although an operator had declined that");
}

#[test]
fn a_call_with_no_seal_that_was_declined_is_not_made_after_a_recovery_from_a_backup() {
    let mut cluster = running(&TWO_WAYS);
    cluster.stuck = Some("card");
    assert_eq!(["add j a", "order j 1"].map(|it| cluster.ask(it)), ["Done", "504"]);
    cluster.wait(70 * SECOND);
    decline_unknown_to_the_survivor(&mut cluster);
    mend_the_service(&mut cluster);
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    assert!(payments(&cluster).is_empty(), "a call that an operator has declined is made");
    decline(&mut cluster);
    assert_eq!((cluster.ask("order j 1"), payments(&cluster).len()), ("Done".into(), 0));
    cluster.quiesce();
}

#[test]
fn nor_is_the_call_of_a_cancelled_workflow_although_a_new_requests_is() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("order j 1"), "504");
    let (backup, workflow) = (cluster.data(FLOWS[2]), only_workflow(&mut cluster).workflow);
    cluster.end(cluster.leader(FLOWS), workflow);
    assert_eq!(["order j 1", "add j a"].map(|it| cluster.ask(it)), ["409", "Done"]);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.restart_with(FLOWS[2], backup);
    recover(&mut cluster);
    cluster.wait(70 * SECOND);
    assert!(payments(&cluster).is_empty(), "a cancelled workflow has paid");
    assert!(only_workflow(&mut cluster).stuck_call.unwrap().expired);
    assert_eq!((cluster.ask("order k 1"), payments(&cluster)), ("Done".into(), ["card k".into()].into()));
}

/// A workflow is cancelled after `FLOWS[2]` has been replaced. Then all is lost but the replaced disk and its anchor, and no
/// node remembers its successor.
#[test]
fn nor_is_it_if_a_replaced_disk_is_put_back_with_its_anchor() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("order j 1"), "504");
    let workflow = only_workflow(&mut cluster).workflow;
    cluster.cut_off.extend(SETS.into_iter().chain(UNITS));
    let replaced = mount(&mut cluster, FLOWS[2], Volume::default());
    cluster.wait(10 * SECOND);
    cluster.end(cluster.leader(FLOWS), workflow);
    assert_eq!(cluster.ask("order j 1"), "409");

    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    cluster.start(GATE);
    mount(&mut cluster, FLOWS[2], replaced);
    FLOWS[..2].iter().for_each(|&node| _ = mount(&mut cluster, node, Volume::default()));
    cluster.cut_off.clear();
    cluster.found(FLOWS[2]);
    assert_eq!(cluster.ask("add j a"), "Done");
    cluster.wait(70 * SECOND);
    assert!(payments(&cluster).is_empty(), "a cancelled workflow has paid");
    assert!(only_workflow(&mut cluster).stuck_call.unwrap().may_have_been_decided);
}

/// See [`crate::trusted_survivors`].
pub fn a_call_that_an_intact_survivor_knows_of_is_retried() {
    let mut cluster = running(&TWO_WAYS);
    cluster.stuck = Some("card");
    assert_eq!(["buy k 1", "pay k 1"].map(|it| cluster.ask(it)), ["504"; 2]);
    cluster.cut_off.insert(FLOWS[2]);
    recover(&mut cluster);
    cluster.stuck = None;
    cluster.quiesce();
    assert_eq!(["buy k 1", "pay k 1", "pay j 1"].map(|it| cluster.ask(it)), ["Done"; 3]);
}

#[test]
fn calls_that_a_running_survivor_knows_of_wait_for_an_operators_answers() {
    let mut cluster = running(&TWO_WAYS);
    cluster.stuck = Some("card");
    assert_eq!(["buy k 1", "pay k 1", "order k 1"].map(|it| cluster.ask(it)), ["504"; 3]);
    recover(&mut cluster);
    (cluster.stuck, cluster.bodies) = (None, Vec::new());
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(70 * SECOND);
    assert_eq!(cluster.status(cluster.leader(FLOWS)).stuck_calls.iter().filter(|it| it.expired).count(), 3);
    cluster.answer_halted_calls(200);
    assert_eq!(["buy k 1", "pay k 1", "order k 1"].map(|it| cluster.ask(it)), ["Done"; 3]);
    assert_eq!(payments(&cluster), [].into());
    assert_eq!((cluster.ask("buy j 1"), payments(&cluster)), ("Done".into(), ["card j".into()].into()));
}

#[test]
pub fn a_take_that_comes_out_otherwise_does_not_lead_to_a_second_way_of_paying() {
    let mut cluster = running(&TWO_WAYS);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("pay k 1");
    cluster.wait(SECOND);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.wait(5 * SECOND);
    let voucher = cluster.calls[0].clone();
    recover(&mut cluster);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(70 * SECOND);
    assert_paid_once(&cluster);
    assert_eq!(only_workflow(&mut cluster).stuck_call.unwrap().forgotten_calls, [voucher]);
    decline(&mut cluster);
    assert_eq!(cluster.ask("pay k 1"), "Done");
    assert_paid_once(&cluster);
}

#[test]
pub fn a_call_that_only_a_deposed_leader_had_logged_does_not_lead_to_a_second_way_of_paying() {
    let mut cluster = running(&TWO_WAYS);
    let deposed = cluster.leader(FLOWS);
    cluster.disconnect(&UNITS, &FLOWS);
    cluster.send("pay k 1");
    cluster.wait(SECOND / 10);
    // It alone hears that it has its unit. Its successor gives up.
    cluster.disconnect(&[deposed], &FLOWS);
    cluster.disconnect(&FLOWS, &[deposed]);
    UNITS.into_iter().for_each(|node| cluster.deliver_lost(node, deposed));
    cluster.wait(10 * SECOND);
    assert_eq!(payments(&cluster), ["voucher k".into()].into());
    FLOWS.into_iter().filter(|&it| it != deposed).for_each(|node| cluster.restart_with(node, Data::default()));
    cluster.cut_links.clear();
    cluster.found(deposed);
    cluster.wait(70 * SECOND);
    assert_paid_once(&cluster);
}

#[test]
fn a_request_is_paid_for_in_one_way_when_every_disk_that_knew_of_it_is_lost() {
    let mut cluster = running(&TWO_WAYS);
    cluster.cut_off.insert(FLOWS[2]);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("pay k 1");
    cluster.wait(5 * SECOND);
    recover_and_hold(&mut cluster, &[FLOWS]);
    assert_eq!(cluster.ask("pay k 1"), "503");
    bar(&mut cluster, 20, "k", "1");
    resume(&mut cluster);
    assert_eq!(cluster.ask("pay k 1"), "500");
    assert_paid_once(&cluster);
}

/// The nodes of other shards, which might have exposed it, were cut off too.
#[test]
fn a_cancelled_workflow_does_not_pay_after_a_recovery_from_a_replica_that_ran_on_while_it_was_replaced() {
    let mut cluster = running(&TWO_WAYS);
    assert_eq!(cluster.ask("order j 1"), "504");
    let workflow = only_workflow(&mut cluster).workflow;
    cluster.cut_off.extend(SETS.into_iter().chain(UNITS));
    let (replaced, data) = (cluster.swap(FLOWS[2], None), cluster.data(FLOWS[2]));
    cluster.restart_with(FLOWS[2], Data::default());
    cluster.wait(10 * SECOND);
    cluster.end(cluster.leader(FLOWS), workflow);
    assert_eq!(cluster.ask("order j 1"), "409");

    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    cluster.wait(SECOND);
    cluster.start(GATE);
    cluster.swap(FLOWS[2], replaced);
    cluster.put_data(FLOWS[2], data);
    FLOWS[..2].iter().for_each(|&node| _ = mount(&mut cluster, node, Volume::default()));
    cluster.cut_off.clear();
    cluster.found(FLOWS[2]);
    assert_eq!(cluster.ask("add j a"), "Done");
    cluster.wait(70 * SECOND);
    assert!(payments(&cluster).is_empty(), "a cancelled workflow has paid");
}

/// Pays with a replica cut off, and then recovers from that one.
fn with_a_forgotten_payment() -> Cluster {
    let mut cluster = running(&TWO_WAYS);
    cluster.cut_off.insert(FLOWS[2]);
    assert_eq!((cluster.ask("order k 1"), payments(&cluster).len()), ("Done".into(), 1));
    recover_and_hold(&mut cluster, &[FLOWS]);
    cluster
}

/// No node hears of a refund, so only a bar tells a refunded payment from one that is kept. See `docs/limits.md`.
#[test]
fn the_repeat_of_a_forgotten_payment_is_confirmed_only_if_it_is_resumed_without_a_bar() {
    for (is_barred, answer) in [(true, "500"), (false, "Done")] {
        let mut cluster = with_a_forgotten_payment();
        assert_ne!(cluster.ask("order k 1"), "Done");
        assert!(!is_barred || bar(&mut cluster, 30, "k", "1") == Finding::Done);
        resume(&mut cluster);
        assert_eq!(cluster.ask("order k 1"), answer);
    }
}
