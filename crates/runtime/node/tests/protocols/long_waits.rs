//! What waiting costs a leader: the calendar of suspended workflows, and the bound on the work of one iteration.

use std::collections::BTreeSet;

use becalm_node::{Cx, Flow, Input, MILLISECOND, Program, SECOND, Tuning, count_work, metered};

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::edits::run;
use crate::program::{pay, role, ship};
use crate::stocked;
use crate::suspension::{begin, cramped, suspended};

/// All that one run of a flow may spend.
const BUDGET: usize = 8 << 20;

/// Its `ship` spends a whole budget before it waits, and another afterwards.
static EXPENSIVE: Program = role(1, &[(10, 1, expensive_ship), (20, 1, pay)]);

fn expensive_ship(cx: Cx, event: &[u8]) -> Flow {
    let shipped = ship(cx.clone(), event);
    Box::pin(async move {
        count_work(BUDGET);
        cx.may_hold(BUDGET);
        shipped.await.inspect(|_| count_work(BUDGET))
    })
}

fn with_expensive_waiters(count: usize) -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 2 << 30);
    run(&mut cluster, Some(&EXPENSIVE));
    (0..count).for_each(|n| _ = cluster.send(&format!("ship k {n}")));
    cluster.wait(15 * SECOND);
    assert_eq!(cluster.figure(FLOWS[0], "workflows_in_flight"), count as u64);
    cluster
}

fn assert_iterations_were_short(cluster: &Cluster) {
    let most = Tuning::default().work_per_iteration + BUDGET + (1 << 20);
    assert!((BUDGET..most).contains(&cluster.most_work), "{}", cluster.most_work);
}

#[test]
fn expensive_workflows_are_recovered_and_woken_over_many_iterations() {
    let mut cluster = with_expensive_waiters(100);
    run(&mut cluster, Some(&EXPENSIVE));
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster.quiesce();
    assert_iterations_were_short(&cluster);
}

#[test]
fn expensive_workflows_that_are_suspended_take_a_small_part_of_a_core_however_often_they_are_asked_for() {
    let mut cluster = with_expensive_waiters(600);
    cluster.wait(30 * SECOND);
    assert_eq!(suspended(&cluster), 600);
    (0..600).for_each(|n| _ = cluster.send(&format!("ship k {n}")));
    let ((), work) = metered(|| cluster.wait(10 * SECOND));
    assert!((1..2_100_000_000).contains(&work), "{work}");
    assert_iterations_were_short(&cluster);
}

#[test]
fn a_page_of_the_listing_is_bounded_by_its_work() {
    let mut cluster = with_expensive_waiters(50);
    cluster.wait(30 * SECOND);
    assert_eq!(cluster.workflows(cluster.leader(FLOWS)).len(), 50);
    assert_iterations_were_short(&cluster);
}

fn reads_in_a_minute(cluster: &mut Cluster) -> u64 {
    let reads = |cluster: &Cluster| SETS.iter().map(|&node| cluster.figure(node, "reads")).sum::<u64>() / 2;
    let before = reads(cluster);
    cluster.wait(60 * SECOND);
    cluster.history.clear();
    reads(cluster) - before
}

#[test]
fn many_suspended_workflows_are_looked_at_ever_less_often_but_at_once_when_asked_for() {
    let mut cluster = Cluster::tuned(|tuning| (tuning.suspend_after, tuning.log_bytes) = (SECOND, 1 << 20));
    for n in 0..2000 {
        cluster.send(&format!("ship k{n}"));
        cluster.wait(MILLISECOND);
    }
    let reads: Vec<_> = (0..8).map(|_| reads_in_a_minute(&mut cluster)).collect();
    assert!(reads[7] < reads[0] / 8 && reads[7] > 2000, "{reads:?}");
    cluster.ask("pay k7");
    let began = cluster.now;
    assert_eq!((cluster.ask("ship k7"), cluster.now), ("open paid".to_owned(), began));
}

#[test]
fn clients_that_keep_asking_for_some_suspended_workflows_do_not_stop_the_looks_at_another() {
    let mut cluster = Cluster::tuned(|tuning| (tuning.suspend_after, tuning.log_bytes) = (0, 1 << 20));
    cluster.send("ship forgotten");
    cluster.wait(10 * SECOND);
    let keep_asking = |cluster: &mut Cluster| {
        for _ in 0..25 {
            let asked: Vec<_> = (0..1000).map(|n| cluster.send(&format!("ship k{n}"))).collect();
            cluster.wait(SECOND / 5);
            asked.into_iter().for_each(|id| cluster.input(GATE, Input::HungUp { id }));
            cluster.history.clear();
        }
    };
    keep_asking(&mut cluster);
    assert_eq!((cluster.ask("add forgotten a"), suspended(&cluster)), ("Done".to_owned(), 1001));
    keep_asking(&mut cluster);
    assert_eq!(suspended(&cluster), 1000);
}

#[test]
fn the_calendar_goes_on_under_a_leader_whose_clock_is_far_behind() {
    let mut cluster = cramped(0);
    let leader = cluster.leader(FLOWS);
    cluster.fast.insert(leader, 100 * 3600 * SECOND);
    begin(&mut cluster, (0..10).map(|n| format!("ship k {n}")));
    cluster.kill(cluster.leader(FLOWS));
    cluster.ask("add k a");
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_in_flight"), 0);
}

/// Each suspension leaves a reminder, and only the last may go on.
#[test]
fn a_workflow_that_is_suspended_twice_has_one_reminder_and_leaves_nothing_behind() {
    let mut cluster = cramped(1);
    begin(&mut cluster, ["book k 1".to_owned()].into_iter());
    cluster.tune = Some(|tuning| tuning.suspend_after = 0);
    run(&mut cluster, None);
    let logged_in_a_minute = |cluster: &mut Cluster| {
        let before = cluster.figure(FLOWS[0], "log_bytes");
        cluster.wait(60 * SECOND);
        cluster.figure(FLOWS[0], "log_bytes") - before
    };
    let once = logged_in_a_minute(&mut cluster);
    cluster.ask("add k a");
    cluster.wait(5 * SECOND);
    let twice = logged_in_a_minute(&mut cluster);
    assert!(suspended(&cluster) == 1 && twice < once * 11 / 10, "{once} {twice}");

    cluster.ask("add later a");
    cluster.wait(5 * SECOND);
    let entries = cluster.figure(FLOWS[0], "consensus_entries");
    cluster.wait(60 * SECOND);
    assert_eq!((suspended(&cluster), cluster.figure(FLOWS[0], "consensus_entries")), (0, entries));
}

#[test]
fn the_listing_misses_no_workflow_while_others_end_and_all_are_looked_at() {
    let mut cluster = cramped(0);
    begin(&mut cluster, (0..200).map(|n| format!("ship k{n}")));
    let (leader, mut listed, mut next, mut ended) = (cluster.leader(FLOWS), BTreeSet::new(), Some(0), 0);
    while let Some(from) = next {
        let page = cluster.page_of_workflows(leader, from);
        listed.extend(page.workflows.into_iter().map(|workflow| workflow.workflow));
        next = page.next;
        cluster.ask(&format!("pay k{ended}"));
        ended += 1;
        cluster.wait(2 * SECOND);
    }
    let left = cluster.workflows(leader);
    assert!(ended > 5 && left.len() == 200 - ended && left.iter().all(|it| listed.contains(&it.workflow)));
}

#[test]
fn when_memory_is_short_the_largest_workflows_leave_first() {
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = 400_000);
    cluster.ask(&format!("add large {}", "x".repeat(20_000)));
    (0..10).for_each(|n| _ = cluster.send(&format!("ship k{n}")));
    for n in 0..10 {
        cluster.wait(SECOND / 5);
        cluster.send(&format!("ship large {n}"));
    }
    cluster.wait(SECOND);
    let listed = cluster.workflows(cluster.leader(FLOWS));
    let suspended: BTreeSet<_> = listed.iter().filter(|it| it.suspended).map(|it| &*it.key).collect();
    assert_eq!(suspended, ["6c61726765"].into());
}

/// A stuck call keeps its key frozen, and workflows that merge into that key wait for it.
#[test]
fn workflows_that_wait_for_a_frozen_key_keep_no_other_out() {
    let mut cluster = stocked(2);
    cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    run(&mut cluster, None);
    cluster.stuck = Some("k");
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    for n in 0..16 {
        cluster.send(&format!("pay k {n}"));
        cluster.wait(SECOND / 20);
    }
    cluster.wait(150 * SECOND);
    assert_eq!(cluster.ask("buy j 1"), "sealed ");
    let leader = cluster.leader(FLOWS);
    let stuck = cluster.status(leader).stuck_calls.remove(0);
    cluster.resolve_by_hand(leader, stuck.workflow, stuck.idempotency_key);
    cluster.quiesce();
    assert_eq!(cluster.ask("pay k 0"), "Sealed");
}

/// The admin port sends a page of 256 workflows whole, and may buffer 4 MiB.
#[test]
fn a_workflow_is_listed_briefly_however_long_its_key_and_identity() {
    let (mut cluster, long) = (Cluster::new(), "y".repeat(60_000));
    cluster.send(&format!("ship {long} {long}"));
    cluster.wait(SECOND);
    let listed = cluster.workflows(cluster.leader(FLOWS)).remove(0);
    assert!(listed.key.len() + listed.identity.len() < 4096);
    assert!(listed.identity.starts_with("7979") && listed.identity.ends_with("..."));
}
