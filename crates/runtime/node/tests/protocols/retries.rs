//! Calls that must be retried soon, because a shopper may have been charged and is still without an order.

use std::collections::BTreeSet;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE};
use crate::program::{role, show};
use crate::stocked;

/// After a power cut one replica is slow to come back. A call begins without it, and it then replaces the follower.
fn assert_retried_with_a_replica_that_missed_the_start(mut cluster: Cluster) {
    let [first, second, late] = FLOWS;
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    [first, second].into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(2 * SECOND);
    cluster.kill(if cluster.leader(FLOWS) == first { second } else { first });
    cluster.start(late);
    cluster.wait(3 * SECOND);
    cluster.stuck = None;
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

#[test]
fn a_call_is_timed_by_a_clock_that_was_last_read_before_a_restart() {
    assert_retried_with_a_replica_that_missed_the_start(stocked(1));
}

/// `retry for` is 100 s, so a reading from before the quiet time would make the call look too old.
#[test]
fn that_reading_is_recent_even_after_a_quiet_time() {
    let mut cluster = stocked(1);
    (0..3).for_each(|_| cluster.wait(150 * SECOND));
    assert_retried_with_a_replica_that_missed_the_start(cluster);
}

#[test]
fn an_old_saved_reading_gives_way_to_a_later_one_that_a_peer_passes_on() {
    let ([first, second, third], mut cluster) = (FLOWS, stocked(1));
    cluster.kill(first);
    cluster.wait(150 * SECOND);
    cluster.start(first);
    cluster.cut_links.extend([(first, third), (third, first)]);
    cluster.wait(3 * SECOND);
    cluster.kill(third);
    cluster.start(second);
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.leader(FLOWS), first);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(2 * SECOND);
    cluster.kill(second);
    cluster.start(third);
    cluster.wait(3 * SECOND);
    cluster.stuck = None;
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
}

/// A program that only calls out.
static MAILING: Program = role(1, &[(0, 1, mail)]);

fn mail(cx: Cx, event: &[u8]) -> Flow {
    let (url, body) = (String::new(), event.into());
    let call = Box::new(Call {
        service: "bank",
        method: "POST",
        url,
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    });
    let call = Op::Call { call, retry_seconds: 1000, resolves: |status, _| status == 200 };
    Box::pin(async move { show(cx.perform(1, call).await) })
}

/// Looks that achieve nothing are held to 2,000 a second, at which these would take 15 s.
#[test]
fn calls_that_waited_through_an_outage_are_retried_as_fast_as_they_succeed() {
    const CALLS: usize = 30_000;
    let test = || {
        let mut cluster =
            Cluster::tuned(|tuning| *tuning = Tuning { bucket_bits: 8, suspend_after: SECOND, ..Tuning::default() });
        (cluster.edited, cluster.stuck) = (Some(&MAILING), Some("k"));
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
        let leader = cluster.leader(FLOWS);
        for sent in (0..CALLS).step_by(1000) {
            let ids = Vec::from_iter((sent..sent + 1000).map(|n| cluster.send(&format!("buy k{n}"))));
            while (cluster.figure(leader, "workflows") as usize) < sent + 1000 {
                cluster.wait(MILLISECOND);
            }
            ids.into_iter().for_each(|id| cluster.input(GATE, Input::HungUp { id }));
            cluster.history.clear();
        }
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.figure(leader, "workflows_suspended"), CALLS as u64);
        // The service is slow enough that most workflows have left memory again when it answers.
        cluster.hangs = true;
        for _ in 0..40 {
            cluster.wait(200 * MILLISECOND);
            cluster.answer_calls();
            cluster.history.clear();
        }
        assert_eq!(cluster.figure(leader, "workflows_in_flight"), 0);
    };
    // The harness answers each call from within the flush that made it, which takes a deep stack.
    std::thread::Builder::new().stack_size(256 << 20).spawn(test).unwrap().join().unwrap();
}

/// Its workflows hold so much that 3,000 of them take as long to look at as some 200,000 small ones would.
static LABORIOUS: Program = role(
    1,
    &[(0, 1, |cx, event| {
        cx.may_hold(7 << 20);
        count_work(7 << 20);
        mail(cx, event)
    })],
);

// Expected to fail: see docs/limits.md.
#[test]
#[should_panic(expected = "some calls wait for over a minute")]
fn every_call_is_retried_within_a_minute_while_its_service_is_down() {
    const CALLS: usize = 3000;
    let mut cluster = Cluster::tuned(|tuning| *tuning = Tuning { bucket_bits: 8, ..Tuning::default() });
    (cluster.edited, cluster.stuck) = (Some(&LABORIOUS), Some("k"));
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    for n in 0..CALLS {
        let id = cluster.send(&format!("buy k{n}"));
        cluster.run_until(|cluster| cluster.figure(FLOWS[0], "workflows") as usize > n);
        cluster.input(GATE, Input::HungUp { id });
    }
    cluster.wait(60 * SECOND);
    assert_eq!(cluster.figure(FLOWS[0], "workflows_suspended"), CALLS as u64);
    cluster.calls.clear();
    cluster.wait(65 * SECOND);
    assert_eq!(BTreeSet::from_iter(&cluster.calls).len(), CALLS, "some calls wait for over a minute");
}
