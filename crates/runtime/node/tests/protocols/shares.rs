//! One kind of waiting never delays another, and no step costs more because more workflows wait or have ended.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS};
use crate::early_answers::scripted;
use crate::recutting::ENTRIES_TO_FINISH;
use crate::scripts::STOCK;

const DEADLINE: Micros = 20 * SECOND;

fn roomy() -> Cluster {
    let mut cluster = scripted(|it| *it = Tuning { bucket_bits: 4, longest_deadline: DEADLINE, ..Tuning::default() });
    // A new leader's first seconds are not counted.
    cluster.wait(5 * SECOND);
    cluster
}

fn start(cluster: &mut Cluster, prefix: &str, count: usize, script: &str) {
    for key in 0..count {
        assert_eq!(cluster.ask(&format!("run {prefix}{key} 0 {script}")), "early");
        cluster.wait(MILLISECOND / 4);
        cluster.history.clear();
    }
}

/// How long it takes until `is_done`, which is asked twice a second.
fn time_until(cluster: &mut Cluster, is_done: impl Fn(&mut Cluster) -> bool) -> Micros {
    let began = cluster.now;
    while !is_done(cluster) && cluster.now < began + 100 * SECOND {
        cluster.wait(SECOND / 2);
        cluster.history.clear();
    }
    cluster.now - began
}

fn attempts_for(cluster: &Cluster, prefix: &str) -> usize {
    cluster.bodies.iter().filter(|body| body.starts_with(prefix.as_bytes())).count()
}

#[test]
fn a_deadline_is_no_later_beside_ten_times_as_many_retries_or_other_waits() {
    for script in ["ec", "ew"] {
        let [few, many] = [1500, 15_000].map(|others| {
            let mut cluster = roomy();
            cluster.stuck = Some("");
            start(&mut cluster, "other", others, script);
            start(&mut cluster, "k", 20, "tedC");
            time_until(&mut cluster, |it| it.ask("count u") == STOCK.to_string()) - DEADLINE
        });
        assert!(few <= 6 * SECOND && many <= few + SECOND, "beside `{script}`, {few} µs late has grown to {many}");
    }
}

#[test]
fn a_call_is_retried_as_often_beside_very_many_waits() {
    let mut cluster = roomy();
    cluster.stuck = Some("");
    start(&mut cluster, "other", 15_000, "ew");
    start(&mut cluster, "k", 1, "ec");
    cluster.wait(5 * SECOND);
    let before = cluster.calls.len();
    let took = time_until(&mut cluster, |it| it.calls.len() >= before + 4);
    assert!(took <= 10 * SECOND, "four retries took {took} µs");
}

/// The most work in one iteration after an election, or in one page of a listing, beside so many workflows.
fn most_work_beside(count: usize, have_ended: bool) -> usize {
    let mut cluster = scripted(|it| {
        *it = Tuning { bucket_bits: 4, log_bytes: 1 << 30, work_per_iteration: 100_000, ..Tuning::default() }
    });
    start(&mut cluster, "left", 1, "ew");
    start(&mut cluster, "k", count, "ed");
    cluster.wait(2 * SECOND);
    for key in (0..count).filter(|_| have_ended) {
        cluster.ask(&format!("add gok{key} yes"));
        cluster.history.clear();
    }
    cluster.wait(3 * SECOND);
    cluster.kill(cluster.leader(FLOWS));
    cluster.most_work = 0;
    cluster.wait(5 * SECOND);
    cluster.page_of_workflows(cluster.leader(FLOWS), 0);
    cluster.most_work
}

#[test]
fn a_leader_does_no_more_in_one_iteration_beside_ten_times_as_many_waiting_or_ended_workflows() {
    for have_ended in [false, true] {
        let [few, many] = [1000, 10_000].map(|count| most_work_beside(count, have_ended));
        assert!(few > 0 && many <= few + few / 2, "{few} has grown to {many}. Ended: {have_ended}");
    }
}

#[test]
fn a_split_or_a_merge_keeps_requests_waiting_for_no_more_work_beside_ten_times_as_many_waits() {
    let [few, many] = [200, 2000].map(|waits| {
        let mut cluster = scripted(|_| {});
        start(&mut cluster, "k", waits, "tedC");
        let entries = [(2, 3), (1, 2)].map(|(heirs, groups)| {
            cluster.wait(20 * SECOND);
            ENTRIES_TO_FINISH.set(0);
            cluster.recut_into(1, heirs, groups);
            cluster.recut_into(2, heirs, groups);
            ENTRIES_TO_FINISH.get()
        });
        assert_eq!(cluster.ask("count u"), (STOCK - waits as u64).to_string());
        entries
    });
    assert!((0..2).all(|step| many[step] <= 2 * few[step]), "{few:?} entries have grown to {many:?}");
}

/// Has so many calls fail at once, and then hang whenever they are retried.
fn hang_retries(cluster: &mut Cluster, prefix: &'static str, count: usize) {
    (cluster.stuck, cluster.hangs) = (Some(prefix), false);
    start(cluster, prefix, count, "ec");
    cluster.hangs = true;
    cluster.wait(10 * SECOND);
}

#[test]
fn calls_that_hang_keep_no_other_call_from_its_retry() {
    for has_a_new_leader in [false, true] {
        let mut cluster = roomy();
        (cluster.stuck, cluster.hangs) = (Some("bad"), true);
        start(&mut cluster, "bad", 500, "ec");
        cluster.wait(30 * SECOND);
        cluster.time_out_calls();
        if has_a_new_leader {
            cluster.kill(cluster.leader(FLOWS));
        }
        cluster.wait(10 * SECOND);
        (cluster.stuck, cluster.hangs) = (Some(""), false);
        (0..20).for_each(|key| assert_eq!(cluster.ask(&format!("run good{key} 0 ec")), "early"));
        cluster.run_until(|it| attempts_for(it, "good") >= 20);
        (cluster.stuck, cluster.hangs) = (Some("bad"), true);
        cluster.wait(10 * SECOND);
        assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_in_flight"), 500);
    }
}

#[test]
fn nor_do_they_keep_back_one_whose_failure_took_seconds() {
    let mut cluster = roomy();
    (cluster.stuck, cluster.hangs) = (Some(""), true);
    start(&mut cluster, "bad", 500, "ec");
    cluster.wait(30 * SECOND);
    cluster.time_out_calls();
    cluster.wait(10 * SECOND);
    let bad = std::mem::take(&mut cluster.hanging);
    start(&mut cluster, "good", 20, "ec");
    cluster.wait(1500 * MILLISECOND);
    assert_eq!(cluster.hanging.len(), 20);
    cluster.stuck = Some("bad");
    for (node, id) in std::mem::replace(&mut cluster.hanging, bad) {
        cluster.input(node, Input::Called { id, response: Ok(CallResponse::without_headers(503, [])) });
    }
    cluster.wait(10 * SECOND);
    assert_eq!(attempts_for(&cluster, "good"), 40);
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_in_flight"), 500);
}

#[test]
fn a_services_second_outage_meets_no_more_retries_than_its_first() {
    let mut cluster = roomy();
    hang_retries(&mut cluster, "first", 1000);
    assert_eq!(cluster.hanging.len(), 64);
    time_until(&mut cluster, |it| {
        it.answer_calls();
        it.figure(it.leader(FLOWS), "workflows_in_flight") == 0
    });
    cluster.wait(5 * SECOND);
    hang_retries(&mut cluster, "second", 150);
    assert_eq!(cluster.hanging.len(), 64);
}

#[test]
fn a_service_that_fails_again_before_it_has_caught_up_soon_meets_no_more_retries_than_at_first() {
    let mut cluster = roomy();
    hang_retries(&mut cluster, "k", 1500);
    while cluster.hanging.len() < 90 {
        cluster.answer_calls();
        cluster.wait(2 * SECOND);
    }
    cluster.time_out_calls();
    cluster.wait(2 * SECOND);
    cluster.time_out_calls();
    cluster.wait(5 * SECOND);
    assert!((1..=64).contains(&cluster.hanging.len()), "{} are in flight", cluster.hanging.len());
}

#[test]
fn clients_that_keep_asking_for_calls_that_hang_keep_no_other_call_from_its_retry() {
    let mut cluster = Cluster::tuned(|tuning| tuning.max_calls = 200);
    let ask_all = |cluster: &mut Cluster| (0..100).for_each(|key| _ = cluster.send(&format!("order bad{key} 1")));
    (cluster.stuck, cluster.hangs) = (Some("bad"), true);
    ask_all(&mut cluster);
    cluster.wait(25 * SECOND);
    ask_all(&mut cluster);
    cluster.wait(SECOND);
    cluster.time_out_calls();
    cluster.wait(SECOND);
    assert!(cluster.hanging.len() >= 80, "they have half of the window");
    (cluster.stuck, cluster.hangs) = (Some(""), false);
    cluster.send("order good 1");
    cluster.run_until(|it| attempts_for(it, "good") == 1);
    (cluster.stuck, cluster.hangs) = (Some("bad"), true);
    cluster.wait(5 * SECOND);
    assert_eq!(attempts_for(&cluster, "good"), 2);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "good calls wait behind those that hang")]
fn a_good_call_that_has_hung_once_is_retried_within_a_minute_beside_many_that_always_hang() {
    let mut cluster = roomy();
    (cluster.stuck, cluster.hangs) = (Some(""), true);
    start(&mut cluster, "bad", 500, "ec");
    start(&mut cluster, "good", 20, "ec");
    cluster.wait(30 * SECOND);
    assert_eq!(attempts_for(&cluster, "good"), 20);
    cluster.stuck = Some("bad");
    for _ in 0..2 {
        cluster.time_out_calls();
        cluster.wait(30 * SECOND);
    }
    assert_eq!(attempts_for(&cluster, "good"), 40, "good calls wait behind those that hang");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "good calls wait behind those that fail slowly")]
fn so_is_one_that_has_failed_slowly_beside_many_that_always_do() {
    let fail = |cluster: &mut Cluster| {
        for (node, id) in std::mem::take(&mut cluster.hanging) {
            cluster.input(node, Input::Called { id, response: Ok(CallResponse::without_headers(503, [])) });
        }
    };
    let mut cluster = roomy();
    (cluster.stuck, cluster.hangs) = (Some(""), true);
    (0..2000).for_each(|n| _ = cluster.send(&format!("run bad{n} 0 ec")));
    cluster.wait(9 * SECOND);
    assert_eq!(cluster.hanging.len(), 2000);
    fail(&mut cluster);
    cluster.wait(5 * SECOND);
    start(&mut cluster, "good", 20, "ec");
    cluster.wait(1500 * MILLISECOND);
    assert_eq!(attempts_for(&cluster, "good"), 20);
    cluster.stuck = Some("bad");
    for _ in 0..7 {
        fail(&mut cluster);
        cluster.wait(9 * SECOND);
        cluster.history.clear();
    }
    let retried = attempts_for(&cluster, "good") - 20;
    assert_eq!(retried, 20, "good calls wait behind those that fail slowly");
}
