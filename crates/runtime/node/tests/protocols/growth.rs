//! Workflows that are admitted small, and then read much data.

use std::cell::Cell;

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::edits::run;
use crate::program::{ROLES, role, show};

const BUDGET: usize = 2 << 20;
const KEYS: usize = 100;

/// Calls out with what it has sealed or read.
async fn call(cx: Cx, outcome: Outcome) -> Result<Reply, Reply> {
    if !matches!(outcome, Outcome::SealedValue(_) | Outcome::Facts(_)) {
        return show(outcome);
    }
    let body = b"bill"[..].into();
    let call = Call {
        service: "bank",
        method: "POST",
        url: String::new(),
        bearer: None,
        headers: Default::default(),
        content_type: "",
        body,
    };
    cx.perform(3, Op::Call { call: Box::new(call), retry_seconds: 100, resolves: |status, _| status == 200 }).await;
    show(Outcome::Done)
}

/// Seals the keys that its event lists, in that order, and calls out.
static SEALING: Program = role(
    1,
    &[(0, 1, |cx, event| {
        let keys = Vec::from_iter(event.split(|&byte| byte == b',').map(Bytes::from));
        Box::pin(async move {
            let mut outcome = Outcome::Done;
            for (key, step) in keys.into_iter().zip(1..) {
                outcome = cx.perform(step, Op::Seal { table: 0, key }).await;
            }
            call(cx, outcome).await
        })
    })],
);

static READING: Program = role(
    1,
    &[(0, 1, |cx, event| {
        let read = Op::Read { table: 0, keys: vec![event.into()], may_give_up: true };
        Box::pin(async move { call(cx.clone(), cx.perform(1, read).await).await })
    })],
);

fn with_large_keys(program: &'static Program, bytes: usize) -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| (tuning.flow_bytes, tuning.chunk_bytes) = (BUDGET, 64 << 10));
    run(&mut cluster, Some(program));
    (0..KEYS).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} {}", "x".repeat(bytes))), "Done"));
    cluster.quiesce();
    cluster
}

/// Has every request admitted before any gets its data. Their leader's peers then cannot sync, so none can end.
fn stalled_wave(cluster: &mut Cluster) -> Vec<RequestId> {
    cluster.disconnect(&SETS, &FLOWS);
    let buys = Vec::from_iter((0..KEYS).map(|n| cluster.send(&format!("buy k{n} 1"))));
    cluster.wait(300 * MILLISECOND);
    cluster.hung_logs.extend(FLOWS.map(|node| (node, Default::default())));
    cluster.cut_links.clear();
    buys
}

fn end_stall(cluster: &mut Cluster) {
    FLOWS.into_iter().for_each(|node| while cluster.sync_one(node) {});
    cluster.hung_logs.clear();
}

#[test]
fn a_wave_of_workflows_that_seal_or_read_large_keys_stays_within_the_budget() {
    for program in [&SEALING, &READING] {
        let mut cluster = with_large_keys(program, 30_000);
        let buys = stalled_wave(&mut cluster);
        let (end, most) = (cluster.now + 2 * SECOND, Cell::new(0));
        cluster.run_until(|cluster| {
            most.set(FLOWS.iter().map(|&node| cluster.figure(node, "flow_bytes")).fold(most.get(), u64::max));
            cluster.now >= end
        });
        assert!(most.get() < 2 * BUDGET as u64, "the leader had {} bytes on its account", most.get());
        end_stall(&mut cluster);
        buys.into_iter().for_each(|buy| assert_eq!(cluster.answer(buy), "Done"));
    }
}

/// Those ahead of it might each keep their room while they waited for its key.
#[test]
fn a_workflow_that_holds_a_seal_already_is_the_first_to_get_room() {
    let mut cluster = with_large_keys(&SEALING, 30_000);
    assert_eq!(cluster.ask(&format!("add large {}", "x".repeat(30_000))), "Done");
    cluster.disconnect(&SETS, &FLOWS);
    let holder = cluster.send("buy small,large 1");
    stalled_wave(&mut cluster);
    cluster.wait(SECOND / 2);
    end_stall(&mut cluster);
    assert_eq!(cluster.answer(holder), "Done");
    assert!(cluster.calls.len() < 2 * KEYS / 3, "it came after {} others", cluster.calls.len());
}

/// Folds one key twice, and says whether it found what the first fold had left.
static FOLDING: Program = role(
    1,
    &[(0, 1, |cx, event| {
        let fold = Op::Fold { table: 2, key: event.into(), event: Bytes::default() };
        Box::pin(async move {
            let first = cx.perform(41, fold.clone()).await;
            match (first, cx.perform(42, fold).await) {
                (Outcome::Folded { before: None, after }, Outcome::Folded { before, .. })
                    if before.as_ref() == Some(&after) =>
                {
                    show(Outcome::Done)
                }
                _ => show(Outcome::RuntimeError),
            }
        })
    })],
);

static LARGE_VALUES: Program = Program {
    part: Part::Role {
        role: 2,
        route: |_, _| unreachable!("it is no front"),
        workflows: &[],
        folds: &[(41, 1, next_large_value), (42, 1, next_large_value)],
        rules: &[],
    },
    ..ROLES[2]
};

fn next_large_value(before: Option<&[u8]>, _: &[u8]) -> Option<Bytes> {
    Some(vec![before.map_or(0, |it| it[0] + 1); 50_000].into())
}

/// The first fold of each workflow has been answered, and most wait for room.
fn stalled_wave_of_folds() -> (Cluster, Vec<RequestId>) {
    let mut cluster = with_large_keys(&FOLDING, 0);
    cluster.edited_units = Some(&LARGE_VALUES);
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster.disconnect(&UNITS, &FLOWS);
    let buys = stalled_wave(&mut cluster);
    cluster.wait(SECOND / 2);
    (cluster, buys)
}

#[test]
fn a_wave_of_workflows_that_fold_large_values_stays_within_the_budget() {
    let (mut cluster, buys) = stalled_wave_of_folds();
    cluster.wait(SECOND);
    let bytes = cluster.figure(cluster.leader(FLOWS), "flow_bytes");
    assert!(bytes < 2 * BUDGET as u64, "the leader had {bytes} bytes on its account");
    end_stall(&mut cluster);
    buys.into_iter().for_each(|buy| assert_eq!(cluster.answer(buy), "Done"));
}

/// The wave drains slowly, so that watermarks go by while workflows wait for room.
#[test]
fn a_fold_whose_outcome_had_no_room_happens_once() {
    for changes_leader in [false, true] {
        let (mut cluster, _) = stalled_wave_of_folds();
        for round in 0..100 {
            FLOWS.into_iter().for_each(|node| while cluster.sync_one(node) {});
            cluster.wait(100 * MILLISECOND);
            if changes_leader && round == 30 {
                end_stall(&mut cluster);
                cluster.start(cluster.leader(FLOWS));
                break;
            }
        }
        if !changes_leader {
            end_stall(&mut cluster);
        }
        cluster.quiesce();
        (0..KEYS).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 1")), "Done"));
    }
}

#[test]
fn workflows_that_wait_for_a_service_give_their_room_to_those_that_wait_for_it() {
    let mut cluster = with_large_keys(&SEALING, 30_000);
    cluster.stuck = Some("bill");
    stalled_wave(&mut cluster);
    cluster.wait(SECOND);
    end_stall(&mut cluster);
    cluster.wait(8 * SECOND);
    let workflows = cluster.workflows(cluster.leader(FLOWS));
    assert_eq!(workflows.iter().filter(|it| it.waits_for == WaitsFor::Call).count(), KEYS);
}

/// There is room for one at a time, which then tries in vain to take a unit.
#[test]
fn a_key_stays_frozen_while_its_workflow_waits_for_room_and_a_seal_behind_it_does_not_give_up() {
    let mut cluster = with_large_keys(&ROLES[1], 150_000);
    cluster.cut_off.extend(UNITS);
    cluster.disconnect(&SETS, &FLOWS);
    (0..6).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    let rivals = Vec::from_iter((0..6).map(|n| cluster.send(&format!("buy k{n} 2"))));
    cluster.wait(50 * MILLISECOND);
    cluster.cut_links.clear();
    let adds = Vec::from_iter((0..6).map(|n| cluster.send(&format!("add k{n} y"))));
    cluster.wait(2900 * MILLISECOND);
    adds.into_iter().for_each(|add| assert_ne!(cluster.answer_so_far(add).as_deref(), Some("Done")));
    rivals.into_iter().for_each(|rival| assert_eq!(cluster.answer(rival), "Busy"));
}

/// There is room for one of them, which then waits for the other's lock.
#[test]
fn workflows_that_seal_two_large_keys_in_opposite_order_do_not_wait_for_each_other() {
    let mut cluster = with_large_keys(&SEALING, 0);
    ["a", "b"].iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} {}", "x".repeat(200_000))), "Done"));
    cluster.disconnect(&SETS, &FLOWS);
    let buys = ["buy a,b 1", "buy b,a 1"].map(|it| cluster.send(it));
    cluster.wait(50 * MILLISECOND);
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    for buy in buys {
        assert!(matches!(cluster.answer_so_far(buy).as_deref(), Some("Done" | "Busy")));
    }
}

#[test]
fn workflows_that_wait_for_room_give_up_soon_after_their_shard_dies() {
    let mut cluster = with_large_keys(&SEALING, 30_000);
    let buys = stalled_wave(&mut cluster);
    cluster.wait(SECOND);
    cluster.cut_off.extend(SETS);
    end_stall(&mut cluster);
    cluster.wait(6 * SECOND);
    let answers = Vec::from_iter(buys.into_iter().filter_map(|buy| cluster.answer_so_far(buy)));
    assert!(answers.iter().filter(|it| *it == "Unavailable").count() > KEYS * 3 / 4, "{answers:?}");
}

#[test]
fn a_wave_of_workflows_that_need_a_dead_shard_does_not_keep_its_keys_frozen_for_long() {
    let mut cluster = with_large_keys(&ROLES[1], 30_000);
    cluster.cut_off.extend(UNITS);
    stalled_wave(&mut cluster);
    end_stall(&mut cluster);
    cluster.wait(7 * SECOND);
    let adds = Vec::from_iter((0..KEYS).map(|n| cluster.send(&format!("add k{n} y"))));
    cluster.wait(SECOND / 2);
    adds.into_iter().for_each(|add| assert_eq!(cluster.answer_so_far(add).as_deref(), Some("Done")));
}

#[test]
fn the_replicas_of_a_large_value_keep_a_wave_of_its_folds_within_their_memory() {
    const MEMORY: usize = 16 << 20;
    static HUGE_VALUES: Program = Program {
        part: Part::Role {
            role: 2,
            route: |_, _| unreachable!("it is no front"),
            workflows: &[],
            folds: &[(41, 1, |before, _| Some(vec![before.map_or(0, |it| it[0] + 1); 500_000].into()))],
            rules: &[],
        },
        ..ROLES[2]
    };
    let mut cluster = Cluster::new();
    cluster.edited_units = Some(&HUGE_VALUES);
    // These are the shares that a host gives.
    cluster.tune = Some(|tuning| {
        (tuning.cache_bytes, tuning.flow_bytes, tuning.log_bytes) = (MEMORY / 8 * 3, MEMORY / 4, MEMORY / 4);
        (tuning.retained_bytes, tuning.chunk_bytes) = (MEMORY / 16, Tuning::default().chunk_bytes);
    });
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    let leader = cluster.leader(UNITS);
    cluster.hung_logs.extend(UNITS.map(|node| (node, Default::default())));
    (0..100).for_each(|n| _ = cluster.send(&format!("say k{} {n}", n % 10)));
    let mut most = 0;
    for _ in 0..100 {
        cluster.wait(20 * MILLISECOND);
        cluster.history.clear();
        let unsynced: usize = cluster.hung_logs[&leader].iter().map(|(_, batch)| batch.len()).sum();
        most = most.max(unsynced + cluster.figure(leader, "cache_bytes") as usize);
        UNITS.into_iter().for_each(|node| cluster.sync_together(node, cluster.hung_logs[&node].len()));
    }
    assert!(most < MEMORY, "the folds are outside the budget: the cache and the log's queue had {most} bytes");
}
