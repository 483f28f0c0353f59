//! What a burst of requests, or of a service's responses, leaves behind.

use std::collections::BTreeSet;

use becalm_node::{Call, Cx, Flow, Input, MILLISECOND, Micros, Op, Outcome, Program, Reply, SECOND, WaitsFor};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::edits::run;
use crate::program::role;
use crate::suspension::suspended;

/// A key is read `rate` times in each round trip of 10 ms, for which there are 64 credits, and once `burst` times more.
/// Returns how many requests are in flight after ten seconds.
fn backlog_of_a_busy_key(rate: usize, burst: usize) -> u64 {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
    cluster.ask("count u");
    let leader = cluster.leader(UNITS);
    cluster.disconnect(&[leader], &[GATE]);
    (0..burst).for_each(|_| _ = cluster.send("count u"));
    for _ in 0..1000 {
        (0..rate).for_each(|_| _ = cluster.send("count u"));
        cluster.wait(10 * MILLISECOND);
        cluster.deliver_lost(leader, GATE);
    }
    cluster.figure(GATE, "requests_in_flight")
}

#[test]
fn a_busy_key_may_use_a_third_of_the_credits() {
    assert_eq!(backlog_of_a_busy_key(20, 0), 0);
}

#[test]
fn a_busy_key_is_served_as_before_once_its_burst_is_over() {
    for rate in [20, 56] {
        assert_eq!(backlog_of_a_busy_key(rate, 300), 0, "a key is still held back ten seconds after its burst");
    }
}

#[test]
fn so_is_one_whose_shard_is_far_away() {
    for round_trip in [80, 90] {
        let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
        cluster.ask("count u");
        let leader = cluster.leader(UNITS);
        cluster.disconnect(&[leader], &[GATE]);
        for count in [320].into_iter().chain([20; 150]) {
            (0..count).for_each(|_| _ = cluster.send("count u"));
            (0..round_trip / 10).for_each(|_| step(&mut cluster, 10 * MILLISECOND));
            cluster.deliver_lost(leader, GATE);
        }
        assert_eq!(cluster.figure(GATE, "requests_in_flight"), 0, "with a round trip of {round_trip} ms");
    }
}

/// Moves the clock by exactly this much, where `wait` goes on to the next timer.
pub fn step(cluster: &mut Cluster, time: Micros) {
    cluster.drain();
    cluster.now += time;
    (0..=GATE).for_each(|node| cluster.flush(node));
    cluster.drain();
}

#[test]
fn so_is_one_that_shares_its_shard_with_ordinary_keys() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=64);
    cluster.ask("count u");
    let leader = cluster.leader(UNITS);
    cluster.disconnect(&[leader], &[GATE]);
    for (round, count) in [320].into_iter().chain([20; 1000]).enumerate() {
        (0..count).for_each(|_| _ = cluster.send("count u"));
        (0..16).for_each(|n| _ = cluster.send(&format!("count other{round}-{n}")));
        step(&mut cluster, 10 * MILLISECOND);
        cluster.deliver_lost(leader, GATE);
    }
    assert_eq!(cluster.figure(GATE, "requests_in_flight"), 0);
}

/// The key needs a third of the least grant, and is served in full if there is no burst.
// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a key stays in debt at a shard that is short of time")]
fn so_is_one_whose_shard_is_short_of_time() {
    let backlog = |burst: usize| {
        let mut cluster = Cluster::tuned(|tuning| tuning.credits = 64..=128);
        cluster.ask("count u");
        let leader = cluster.leader(UNITS);
        cluster.disconnect(&[leader], &[GATE]);
        for count in [burst].into_iter().chain([20; 1000]) {
            let mut node = cluster.swap(leader, None).unwrap();
            node.report_delay(20 * MILLISECOND);
            cluster.swap(leader, Some(node));
            (0..count).for_each(|_| _ = cluster.send("count u"));
            step(&mut cluster, 10 * MILLISECOND);
            cluster.deliver_lost(leader, GATE);
        }
        cluster.figure(GATE, "requests_in_flight")
    };
    assert_eq!(backlog(0), 0);
    assert_eq!(backlog(320), 0, "a key stays in debt at a shard that is short of time");
}

#[test]
fn a_greedy_key_whose_writes_wait_for_the_disk_holds_up_no_reads_of_others() {
    assert_reads_are_prompt_beside_greedy_writes(0);
}

#[test]
fn nor_does_it_if_others_write_too() {
    assert_reads_are_prompt_beside_greedy_writes(1);
}

/// The shard's disks sync every 80 ms. A read of a key that has not changed needs no sync. Every 5 ms, the greedy key
/// gets ten writes, and other keys get one read and this many `writes`.
fn assert_reads_are_prompt_beside_greedy_writes(writes: usize) {
    let mut cluster = Cluster::tuned(|tuning| (tuning.credits, tuning.log_bytes) = (64..=64, 1 << 30));
    SETS.into_iter().for_each(|node| _ = cluster.hung_logs.insert(node, Default::default()));
    let (mut reads, mut waits) = (Vec::new(), Vec::new());
    for tick in 0..1000 {
        (0..10).for_each(|n| _ = cluster.send(&format!("raise greedy a{tick:04}{n}")));
        (0..writes).for_each(|_| _ = cluster.send(&format!("raise w{tick} a")));
        reads.push((tick, cluster.send(&format!("read k{tick}"))));
        step(&mut cluster, 5 * MILLISECOND);
        for node in SETS.into_iter().filter(|_| tick % 16 == 15) {
            let batches = cluster.hung_logs[&node].len();
            cluster.sync_together(node, batches);
        }
        let answered = reads.extract_if(.., |read| cluster.answer_so_far(read.1).is_some());
        waits.extend(answered.filter(|read| read.0 >= 400).map(|read| 5 * (tick - read.0)));
    }
    waits.sort();
    let (median, tail) = (waits[waits.len() / 2], waits[waits.len() * 9 / 10]);
    assert!(tail < 20, "half of the reads wait for {median} ms, and a tenth for {tail} ms");
}

const BUDGET: usize = 2_000_000;

/// The node has as many places for calls as a real one with this budget, and each workflow has an identity of 50 KB.
/// Their next step needs a shard that does not answer.
fn with_large_workflows_just_answered() -> Cluster {
    answer_large_workflows(small_cluster(), &[])
}

fn small_cluster() -> Cluster {
    Cluster::tuned(|tuning| (tuning.flow_bytes, tuning.max_calls) = (BUDGET, 150))
}

fn answer_large_workflows(cluster: Cluster, body: &[u8]) -> Cluster {
    answer_after(|_, _| {}, cluster, body)
}

/// Likewise, after this has been done at their leader.
fn answer_after(prepare: fn(&mut Cluster, becalm_node::NodeId), mut cluster: Cluster, body: &[u8]) -> Cluster {
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    for n in 0..100 {
        cluster.send(&format!("order k{n} {}", "x".repeat(50_000)));
        cluster.wait(50 * MILLISECOND);
    }
    cluster.wait(SECOND);
    let leader = cluster.leader(FLOWS);
    prepare(&mut cluster, leader);
    assert!(suspended(&cluster) > 50 && cluster.figure(leader, "flow_bytes") <= BUDGET as u64);
    cluster.disconnect(&SETS, &[leader]);
    cluster.answer_calls_with(body);
    cluster
}

#[test]
fn workflows_whose_calls_are_answered_together_stay_within_the_budget() {
    let mut cluster = with_large_workflows_just_answered();
    for _ in 0..300 {
        cluster.wait(SECOND / 10);
        let held = cluster.figure(cluster.leader(FLOWS), "flow_bytes") as usize;
        assert!(held <= BUDGET + BUDGET / 2, "responses have brought too many workflows into memory: {held} bytes");
    }
}

#[test]
fn responses_that_wait_for_room_are_all_delivered_although_clients_keep_asking() {
    let mut cluster = with_large_workflows_just_answered();
    for n in 0..500 {
        cluster.send(&format!("order k{} {}", n % 100, "x".repeat(50_000)));
        cluster.wait(50 * MILLISECOND);
    }
    let workflows = cluster.workflows(cluster.leader(FLOWS));
    assert_eq!(workflows.iter().filter(|it| it.waits_for == WaitsFor::Data).count(), 100);
    assert_eq!(cluster.calls.len(), 100, "a call that had been answered was made again");
}

#[test]
fn responses_that_an_election_loses_are_asked_for_again_under_the_same_keys() {
    let mut cluster = with_large_workflows_just_answered();
    cluster.wait(SECOND);
    cluster.stuck = None;
    cluster.start(cluster.leader(FLOWS));
    cluster.cut_links.clear();
    cluster.wait(20 * SECOND);
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    cluster.quiesce();
    assert_eq!((BTreeSet::from_iter(&cluster.calls).len(), suspended(&cluster)), (100, 0));
}

#[test]
fn large_responses_for_which_there_is_no_room_even_to_wait_are_asked_for_again() {
    let mut cluster = answer_large_workflows(small_cluster(), &[0; 100_000]);
    cluster.stuck = None;
    cluster.cut_links.clear();
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    cluster.quiesce();
    assert!(cluster.calls.len() > 150, "megabytes of responses were kept");
    assert_eq!((BTreeSet::from_iter(&cluster.calls).len(), suspended(&cluster)), (100, 0));
}

fn bank_call(body: &[u8]) -> Box<Call> {
    let (service, method, body) = ("bank", "POST", body.into());
    Box::new(Call {
        service,
        method,
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    })
}

static TELLING: Program = role(1, &[(30, 1, tell_the_response)]);

/// Calls out, reads the set, and answers with the body of the response.
fn tell_the_response(cx: Cx, event: &[u8]) -> Flow {
    let call = bank_call(event);
    let read = Op::Read { table: 0, keys: vec![event.into()], may_give_up: false };
    Box::pin(async move {
        let call = Op::Call { call, retry_seconds: 100, resolves: |_, _| true };
        let Outcome::Response { body, .. } = cx.perform(31, call).await else { unreachable!() };
        cx.perform(32, read).await;
        Ok(Reply { status: 200, body })
    })
}

#[test]
fn an_operator_does_not_overrule_a_response_that_waits_for_room() {
    let mut cluster = small_cluster();
    run(&mut cluster, Some(&TELLING));
    let mut cluster = answer_after(Cluster::halt_calls, cluster, &[]);
    let leader = cluster.leader(FLOWS);
    let calling = Vec::from_iter(cluster.workflows(leader).into_iter().filter(|it| it.waits_for == WaitsFor::Call));
    assert!(calling.len() > 50);
    for mut it in calling {
        let (workflow, idempotency_key) = (it.workflow, it.calls.remove(0));
        cluster.input(leader, Input::Resolve { workflow, idempotency_key, status: 402, body: b"declined".into() });
    }
    cluster.cut_links.clear();
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("order k{n} {}", "x".repeat(50_000))), ""));
}

static INSISTING: Program = role(1, &[(30, 1, insist_on_a_read)]);

/// Calls out with little time for retries, and then reads the set by steps that may give up, and so stay in memory.
fn insist_on_a_read(cx: Cx, event: &[u8]) -> Flow {
    let call = bank_call(event);
    let read = Op::Read { table: 0, keys: vec![event.into()], may_give_up: true };
    Box::pin(async move {
        let call = Op::Call { call, retry_seconds: 10, resolves: |_, _| true };
        let Outcome::Response { body, .. } = cx.perform(31, call).await else { unreachable!() };
        while cx.perform(32, read.clone()).await == Outcome::Unavailable {}
        Ok(Reply { status: 200, body })
    })
}

fn with_memory_full_for_good() -> Cluster {
    let mut cluster = small_cluster();
    run(&mut cluster, Some(&INSISTING));
    answer_large_workflows(cluster, b"paid")
}

fn assert_each_paid_once(mut cluster: Cluster) {
    cluster.cut_links.clear();
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("order k{n} {}", "x".repeat(50_000))), "paid"));
    assert_eq!(cluster.calls.len(), 100, "a call that had been answered was made again");
}

#[test]
fn one_response_a_second_is_delivered_if_no_room_comes_although_the_time_for_retries_is_over() {
    let mut cluster = with_memory_full_for_good();
    cluster.wait(SECOND / 2);
    let before = suspended(&cluster);
    cluster.wait(30 * SECOND);
    assert_eq!(before - suspended(&cluster), 30);
    assert_each_paid_once(cluster);
}

#[test]
fn an_operator_cannot_cancel_a_workflow_whose_response_waits_for_room() {
    let mut cluster = with_memory_full_for_good();
    cluster.wait(15 * SECOND);
    assert!(suspended(&cluster) > 30);
    let leader = cluster.leader(FLOWS);
    cluster.workflows(leader).iter().for_each(|it| cluster.input(leader, Input::Cancel { workflow: it.workflow }));
    assert_each_paid_once(cluster);
}
