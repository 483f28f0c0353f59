//! A slow service holds back the workflows that will call it, and not those of the same `once` that call another.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::edits::run;
use crate::program::{role, show};
use crate::stocked;

static TWO_SERVICES: Program =
    role(1, &[(0, 1, hold_and_pay::<false>), (20, 1, hold_and_pay::<true>), (30, 1, pay_if_short)]);

/// `buy` takes a unit, and `pay` seals its key. Each then pays at the slow service if its key begins with `k`, and
/// otherwise at the quick one. With the key `cash` it calls neither.
fn hold_and_pay<const SEALS: bool>(cx: Cx, event: &[u8]) -> Flow {
    let key = Bytes::from(event);
    Box::pin(async move {
        let take = Op::Take { table: 1, amounts: vec![(b"u"[..].into(), 1)] };
        cx.perform(1, if SEALS { Op::Seal { table: 0, key: key.clone() } } else { take }).await;
        if &key[..] == b"cash" {
            return show(Outcome::Done);
        }
        let (step, service) = if key.starts_with(b"k") { (2, "slow") } else { (3, "quick") };
        let call = Call {
            service,
            method: "POST",
            url: String::new(),
            bearer: None,
            headers: Default::default(),
            content_type: "",
            body: key,
        };
        cx.perform(step, Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |_, _| true }).await;
        show(Outcome::Done)
    })
}

/// `order` takes a unit, and calls the slow service only if a second counter, which is empty, is short.
fn pay_if_short(cx: Cx, event: &[u8]) -> Flow {
    let body = Bytes::from(event);
    Box::pin(async move {
        let take = |key: &[u8]| Op::Take { table: 1, amounts: vec![(key.into(), 1)] };
        cx.perform(31, take(b"u")).await;
        if let Outcome::Short(_) = cx.perform(32, take(b"empty")).await {
            let call = Call {
                service: "slow",
                method: "POST",
                url: String::new(),
                bearer: None,
                headers: Default::default(),
                content_type: "",
                body,
            };
            cx.perform(33, Op::Call { call: Box::new(call), retry_seconds: 1000, resolves: |_, _| true }).await;
        }
        show(Outcome::Done)
    })
}

/// The slow service takes 4 s over each call, and many times more requests wait for it than it has places.
fn with_a_congested_service(verb: &str) -> Cluster {
    let mut cluster = stocked(400);
    cluster.tune = Some(|tuning| tuning.max_calls = 40);
    run(&mut cluster, Some(&TWO_SERVICES));
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send(&format!("{verb} k 1"));
    cluster.wait(4 * SECOND);
    for _ in 0..20 {
        (0..8).for_each(|n| _ = cluster.send(&format!("{verb} k{}_{n} 1", cluster.now)));
        cluster.wait(4 * SECOND);
        cluster.answer_calls();
    }
    for n in 0..300 {
        cluster.send(&format!("{verb} k{n} 1"));
        cluster.wait(MILLISECOND);
    }
    cluster
}

fn assert_the_quick_service_is_called_at_once(mut cluster: Cluster, verb: &str) {
    let began = cluster.now;
    let answer = cluster.ask(&format!("{verb} j 1"));
    assert!(answer == "Done" && cluster.now < began + SECOND / 2, "a request waits for a service that it never calls");
}

#[test]
fn a_slow_service_does_not_hold_back_a_request_that_chooses_another() {
    assert_the_quick_service_is_called_at_once(with_a_congested_service("buy"), "buy");
}

#[test]
fn nor_one_that_calls_no_service() {
    let mut cluster = with_a_congested_service("buy");
    let began = cluster.now;
    assert!(cluster.ask("buy cash 1") == "Done" && cluster.now < began + SECOND / 2, "it waits for a service");
}

#[test]
fn it_still_holds_back_those_that_choose_it() {
    let cluster = with_a_congested_service("buy");
    let begun = cluster.figure(cluster.leader(FLOWS), "workflows") as usize;
    assert!(begun <= cluster.calls.len() + 2, "units are held for calls that have not begun");
}

#[test]
fn and_those_that_come_to_it_because_a_step_has_failed() {
    let cluster = with_a_congested_service("order");
    let begun = cluster.figure(cluster.leader(FLOWS), "workflows") as usize;
    assert!(begun <= cluster.calls.len() + 2, "units are held for calls that have not begun");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a request waits for a service that it never calls")]
fn nor_does_it_hold_back_one_that_chooses_after_a_seal() {
    assert_the_quick_service_is_called_at_once(with_a_congested_service("pay"), "pay");
}
