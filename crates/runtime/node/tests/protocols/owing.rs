//! Workflows that are suspended before their answer, while they owe a settlement or wait for an effect.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::edits::run;
use crate::program::{HASTY, ROLES, SCHEMA, pay, role, ship, show};
use crate::stocked;
use crate::suspension::{begin, cramped, suspended};

#[test]
fn takes_that_gave_up_on_a_dead_shard_leave_room_for_other_workflows() {
    let mut cluster = cramped(1);
    assert_eq!(cluster.ask("pay first 1"), "Done");
    cluster.cut_off.extend(UNITS);
    begin(&mut cluster, (0..40).map(|n| format!("buy k{n} 1")));
    assert_eq!(cluster.ask("pay second 1"), "Done", "a workflow that needs no counter is refused");
}

#[test]
fn workflows_that_keep_coming_for_a_dead_shard_leave_room_for_others() {
    let mut cluster = cramped(100);
    let count_refusals = |cluster: &mut Cluster, numbers: std::ops::Range<u32>| {
        let is_refused = |n: &u32| {
            cluster.send(&format!("buy k{n} 1"));
            cluster.wait(100 * MILLISECOND);
            cluster.ask(&format!("pay j{n} 1")) != "Done"
        };
        numbers.filter(is_refused).count()
    };
    assert_eq!(count_refusals(&mut cluster, 0..100), 0, "the load is too heavy even with every shard up");
    cluster.cut_off.extend(UNITS);
    count_refusals(&mut cluster, 100..200);
    assert_eq!(count_refusals(&mut cluster, 200..300), 0, "workflows that need no counter are refused");
    cluster.cut_off.clear();
    cluster.wait(SECOND);
    assert_eq!(["increment u more", "buy later 1"].map(|it| cluster.ask(it)), ["Done", "sealed "]);
    cluster.quiesce();
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "workflows that need no counter are refused")]
fn workflows_that_keep_coming_for_a_slow_shard_leave_room_for_others() {
    let refusals = |delay: usize| {
        let mut cluster = cramped(100);
        cluster.disconnect(&UNITS, &FLOWS);
        // The counters' answers take this many steps of 10 ms.
        let mut on_the_way = std::collections::VecDeque::from(vec![Vec::new(); delay]);
        let mut others = Vec::new();
        for n in 0..1000 {
            match n % 10 {
                0 => _ = cluster.send(&format!("buy k{n} 1")),
                5 => others.push(cluster.send(&format!("pay j{n} 1"))),
                _ => {}
            }
            cluster.wait(10 * MILLISECOND);
            on_the_way.push_back(std::mem::take(&mut cluster.lost));
            for (from, to, packet) in on_the_way.pop_front().unwrap() {
                cluster.input(to, Input::Packet { from, bytes: &packet });
            }
        }
        others.into_iter().filter_map(|id| cluster.answer_so_far(id)).filter(|answer| answer != "Done").count()
    };
    assert_eq!(refusals(0), 0, "the load is too heavy even with a quick shard");
    assert_eq!(refusals(100), 0, "workflows that need no counter are refused");
}

/// A program whose workflows read the set, and whose `pay` reads the counter. Both may give up, and then owe nothing.
static READING: Program = role(
    1,
    &[
        (0, 1, |cx, event| {
            let read = Op::Read { table: 0, keys: vec![event.into()], may_give_up: true };
            Box::pin(async move { show(cx.perform(1, read).await) })
        }),
        (20, 1, |cx, event| {
            let read = Op::LeaderRead { table: 1, keys: vec![event.into()], may_give_up: true };
            Box::pin(async move { show(cx.perform(21, read).await) })
        }),
    ],
);

/// A shard is down for 5 s and then back, but its answers take longer than a step waits for a shard that it thinks dead.
fn check_that_late_answers_count(shard: [NodeId; 3], command: &str) {
    let mut cluster = cramped(1);
    run(&mut cluster, Some(&READING));
    cluster.disconnect(&shard, &FLOWS);
    let mut on_the_way = std::collections::VecDeque::from(vec![Vec::new(); 30]);
    let mut requests = Vec::new();
    for n in 0..1500 {
        requests.push(cluster.send(&format!("{command} k{n} 1")));
        cluster.wait(10 * MILLISECOND);
        let packets = std::mem::take(&mut cluster.lost);
        on_the_way.push_back(if n < 500 { Vec::new() } else { packets });
        for (from, to, packet) in on_the_way.pop_front().unwrap() {
            cluster.input(to, Input::Packet { from, bytes: &packet });
        }
    }
    let answers = Vec::from_iter(requests[700..].iter().filter_map(|&id| cluster.answer_so_far(id)));
    let count = |start: &str| answers.iter().filter(|it| it.starts_with(start)).count();
    assert_eq!(
        count("Unavailable"),
        0,
        "steps give up on a shard that answers; {} succeed",
        count("open") + count("Units")
    );
    assert!(count("open") + count("Units") > 0);
}

#[test]
fn replicas_whose_answers_come_after_their_steps_gave_up_are_not_dead() {
    check_that_late_answers_count(SETS, "buy");
}

#[test]
fn a_leader_whose_answers_come_after_their_steps_gave_up_is_not_dead() {
    check_that_late_answers_count(UNITS, "pay");
}

#[test]
fn a_suspended_workflow_answers_only_once_its_unit_is_released() {
    let mut cluster = stocked(1);
    cluster.disconnect(&UNITS, &FLOWS);
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 1);
    cluster.start(cluster.leader(FLOWS));
    assert_eq!(["buy k 1", "count u"].map(|it| cluster.ask(it)), ["504", "Units([0])"]);
    cluster.cut_links.clear();
    assert_eq!(["buy k 1", "count u"].map(|it| cluster.ask(it)), ["Unavailable", "Units([1])"]);
    cluster.deliver_again(cluster.lost.clone());
    cluster.quiesce();
    assert_eq!(cluster.ask("buy j 1"), "sealed ");
}

/// In this program the sets report the keys that stay frozen, and the leader thaws those that no workflow has locked.
static THAWED: Schema =
    Schema { tables: &[Table { sealed_at: Some(1), ..SCHEMA.tables[0] }, Table { ..SCHEMA.tables[1] }], ..SCHEMA };
static REPORTING_SETS: Program = Program { schema: &THAWED, ..ROLES[0] };
static THAWING: Program = Program { schema: &THAWED, ..role(1, &[(0, 1, buy_and_answer_early)]) };
static THAWING_WITHOUT_THE_VERSION: Program = Program { schema: &THAWED, ..HASTY };

/// Seals the set and calls out, and stores its answer with its commit.
fn buy_and_answer_early(cx: Cx, event: &[u8]) -> Flow {
    let (url, body) = (String::new(), Bytes::from(event));
    Box::pin(async move {
        let sealed_value = cx.perform(1, Op::Seal { table: 0, key: body.clone() }).await;
        if let Outcome::SealedValue(_) = sealed_value {
            let call = Box::new(Call {
                service: "bank",
                method: "POST",
                url,
                bearer: None,
                headers: Default::default(),
                content_type: "",
                body,
            });
            cx.perform(3, Op::Call { call, retry_seconds: 100, resolves: |status, _| status == 200 }).await;
            let holds = vec![(1, Verdict::Commit { payload: Bytes::default() })];
            cx.schedule(Schedule { answer_with_decision: true, ..Schedule::default() });
            cx.perform(4, Op::Settle { holds }).await;
        }
        show(sealed_value)
    })
}

/// The workflow has paid, and the sets do not hear of its commit. They still report the key.
fn owing_the_commit_of_a_seal() -> Cluster {
    let mut cluster = stocked(0);
    cluster.edited_sets = Some(&REPORTING_SETS);
    SETS.into_iter().for_each(|node| cluster.start(node));
    run(&mut cluster, Some(&THAWING));
    assert_eq!(cluster.ask("add k a"), "Done");
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &SETS);
    cluster.answer_calls();
    cluster.stuck = None;
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 1);
    cluster
}

#[test]
fn a_paid_key_is_neither_thawed_nor_paid_for_again_while_its_commit_is_suspended() {
    for (delay, restarts) in (0..12).flat_map(|delay| [(delay, false), (delay, true)]) {
        let mut cluster = owing_the_commit_of_a_seal();
        if restarts {
            cluster.start(cluster.leader(FLOWS));
        }
        cluster.wait(5 * SECOND);
        cluster.run_until(|cluster| cluster.figure(cluster.leader(FLOWS), "workflow_bytes") == 0);
        cluster.cut_links.clear();
        let add = cluster.send("add k b");
        cluster.wait(delay * SECOND / 10);
        let second = cluster.send("buy k 2");
        assert_eq!([cluster.answer(second), cluster.ask("buy k 1")], ["Sealed", "sealed a"]);
        assert_ne!(cluster.answer(add), "Done");
        cluster.quiesce();
        assert_eq!(cluster.calls.len(), 1);
    }
}

/// So many workflows have been suspended for so long that each is looked at only every ten seconds or so.
#[test]
fn keys_do_not_stay_frozen_until_the_next_look_once_their_shard_is_back() {
    let mut cluster = owing_the_commit_of_a_seal();
    cluster.cut_links.clear();
    cluster.quiesce();
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    (0..20).for_each(|n| _ = cluster.send(&format!("buy k{n} 1")));
    cluster.wait(SECOND / 2);
    cluster.cut_off.extend(SETS);
    cluster.answer_calls();
    cluster.stuck = None;
    for n in 0..1200 {
        cluster.send(&format!("buy j{n} 1"));
        cluster.wait(10 * MILLISECOND);
    }
    for _ in 0..36 {
        cluster.wait(10 * SECOND);
        cluster.history.clear();
    }
    assert!(suspended(&cluster) > 1200);
    cluster.cut_off.clear();
    let adds = Vec::from_iter((0..20).map(|n| cluster.send(&format!("add k{n} b"))));
    cluster.wait(4 * SECOND);
    adds.into_iter().for_each(|add| assert_eq!(cluster.answer_so_far(add).as_deref(), Some("Sealed")));
}

#[test]
fn an_answer_that_was_stored_with_a_commit_is_not_told_before_it_and_outlasts_its_version() {
    let mut cluster = owing_the_commit_of_a_seal();
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["504", "Unavailable"]);
    run(&mut cluster, Some(&THAWING_WITHOUT_THE_VERSION));
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.cut_links.clear();
    assert_eq!(["buy k 1", "read k"].map(|it| cluster.ask(it)), ["sealed a"; 2]);
    cluster.quiesce();
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
}

#[test]
fn folds_at_a_dead_shard_leave_room_for_other_workflows() {
    let mut cluster = cramped(0);
    cluster.ask("say first");
    cluster.cut_off.extend(UNITS);
    begin(&mut cluster, (0..40).map(|n| format!("say k{n}")));
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster.cut_off.clear();
    cluster.quiesce();
}

static RESTOCKING: Program = role(1, &[(0, 1, restock), (20, 1, pay)]);

fn restock(cx: Cx, event: &[u8]) -> Flow {
    let increments = vec![Increment { key: b"u"[..].into(), identity: event.into(), amount: 1 }];
    Box::pin(async move { show(cx.perform(1, Op::Increment { table: 1, increments }).await) })
}

#[test]
fn increments_at_a_dead_shard_leave_room_for_other_workflows_and_each_counts_once() {
    let mut cluster = cramped(0);
    run(&mut cluster, Some(&RESTOCKING));
    cluster.disconnect(&UNITS, &FLOWS);
    (0..3).for_each(|round| begin(&mut cluster, (0..4).map(|n| format!("buy k{round}{n}"))));
    assert_eq!(cluster.ask("pay k"), "Done");
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("count u"), "Units([12])");
}

/// Between two looks, another fold of the same key makes the watermark pass the first, which has been made or has not.
#[test]
fn a_fold_is_made_once_although_a_watermark_has_passed_it_while_it_was_suspended() {
    for was_made in [false, true] {
        let mut cluster = stocked(0);
        if was_made {
            cluster.disconnect(&UNITS, &FLOWS)
        } else {
            cluster.disconnect(&FLOWS, &UNITS)
        }
        (0..300).for_each(|n| _ = cluster.send(&format!("say k{n} 1")));
        cluster.wait(5 * SECOND);
        cluster.disconnect(&FLOWS, &UNITS);
        cluster.wait(50 * SECOND);
        // With little memory, few are being looked at when the links are mended.
        cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
        run(&mut cluster, None);
        cluster.wait(100 * SECOND);
        assert_eq!(suspended(&cluster), 300);
        cluster.history.clear();
        cluster.cut_links.clear();
        cluster.ask("say other");
        cluster.quiesce();
        cluster.deliver_again([cluster.lost.clone(), cluster.history.clone()].concat());
        for n in 0..300 {
            assert!(cluster.ask(&format!("say k{n} 1")).starts_with("Folded { before: None"));
        }
    }
}

/// The leader is cut off from its followers, so it suspends the workflow in an entry that is never committed.
#[test]
fn a_fold_is_made_once_although_a_leader_that_was_deposed_had_suspended_it() {
    let mut cluster = stocked(0);
    cluster.tune = Some(|tuning| tuning.suspend_after = 4 * SECOND);
    run(&mut cluster, None);
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&[leader], &UNITS);
    cluster.send("say k 1");
    cluster.wait(3800 * MILLISECOND);
    cluster.disconnect(&[leader], &FLOWS);
    cluster.wait(5 * SECOND);
    cluster.cut_links.clear();
    cluster.quiesce();
    let late = Vec::from_iter(cluster.lost.iter().filter(|it| UNITS.contains(&it.1)).cloned());
    late.iter().for_each(|(from, to, bytes)| cluster.input(*to, Input::Packet { from: *from, bytes }));
    cluster.drain();
    assert_eq!(cluster.figure(UNITS[0], "dedup_records"), 0, "a late copy is folded again");
}

static WAITING: Program = role(1, &[(0, 1, ship), (10, 1, ship), (20, 1, pay)]);

#[test]
fn looks_that_wait_for_a_read_of_a_dead_shard_do_not_hold_up_those_of_another() {
    const DEAD: [NodeId; 3] = [10, 11, 12];
    let roles = vec![vec![SETS.into(), DEAD.into()], vec![FLOWS.into()], vec![UNITS.into()]];
    let mut cluster = Cluster::with_shards(1, roles);
    cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    cluster.start(GATE);
    run(&mut cluster, Some(&WAITING));
    begin(&mut cluster, (0..100).map(|n| format!("ship k{n}")));
    assert_eq!(suspended(&cluster), 100);
    cluster.cut_off.extend(DEAD);
    let paid = (0..100).filter(|n| cluster.ask(&format!("add k{n} a")) == "Done").count() as u64;
    cluster.wait(5 * SECOND);
    assert!(paid > 20 && suspended(&cluster) == 100 - paid, "{paid} {}", suspended(&cluster));
}

static RESTOCKING_MANY: Program = role(1, &[(0, 1, restock_many)]);

fn restock_many(cx: Cx, _: &[u8]) -> Flow {
    let increment = |n: u16| Increment { key: b"u"[..].into(), identity: n.to_be_bytes()[..].into(), amount: 1 };
    let increments = (0..600).map(increment).collect();
    Box::pin(async move { show(cx.perform(1, Op::Increment { table: 1, increments }).await) })
}

/// The counter's shard grants the least credits and takes a tenth of a second over each commit, so the step takes over 4 s.
#[test]
fn a_step_that_takes_longer_than_a_shard_has_to_answer_is_finished_by_a_look() {
    let mut cluster = stocked(0);
    cluster.tune = Some(|tuning| tuning.credits = 32..=32);
    cluster.edited = Some(&RESTOCKING_MANY);
    FLOWS.into_iter().chain(UNITS).for_each(|node| cluster.start(node));
    cluster.wait(3 * SECOND);
    cluster.disconnect(&FLOWS, &UNITS);
    begin(&mut cluster, ["buy k".to_string()].into_iter());
    assert_eq!(suspended(&cluster), 1);
    cluster.cut_links.clear();
    cluster.hung_logs.extend(UNITS.map(|node| (node, Default::default())));
    for _ in 0..1200 {
        cluster.wait(50 * MILLISECOND);
        UNITS.into_iter().for_each(|node| while cluster.sync_one(node) {});
    }
    cluster.hung_logs.clear();
    assert_eq!((cluster.ask("count u"), suspended(&cluster)), ("Units([600])".into(), 0));
}

/// Every packet from the counter's shard takes between four and five seconds.
#[test]
fn a_look_gets_an_answer_from_a_shard_that_is_slow_over_every_one() {
    let mut cluster = stocked(0);
    cluster.disconnect(&UNITS, &FLOWS);
    begin(&mut cluster, ["say k 1".to_string()].into_iter());
    assert_eq!(suspended(&cluster), 1);
    cluster.lost.clear();
    let mut on_the_way = std::collections::VecDeque::from(vec![Vec::new(); 4]);
    for _ in 0..300 {
        cluster.wait(SECOND);
        on_the_way.push_back(std::mem::take(&mut cluster.lost));
        for (from, to, packet) in on_the_way.pop_front().unwrap() {
            cluster.input(to, Input::Packet { from, bytes: &packet });
        }
    }
    assert_eq!(suspended(&cluster), 0, "no look has waited for the answer");
}
