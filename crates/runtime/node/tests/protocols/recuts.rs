//! Splits and merges, in the schedules that the simulator seldom or never draws.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::partitions::{free, key_in, two_counters, with_suspended_folds};
use crate::{old_names, stocked};

fn total(cluster: &Cluster, tier: TierId, figure: &str) -> u64 {
    cluster.nodes_of(tier).into_iter().step_by(3).map(|node| cluster.figure(node, figure)).sum()
}

fn leader_of(cluster: &Cluster, tier: TierId) -> NodeId {
    cluster.nodes_of(tier).into_iter().find(|&node| cluster.status(node).leader).unwrap()
}

#[test]
fn a_split_and_a_merge_keep_every_answer_and_hold_up_no_request_for_half_a_second() {
    let mut cluster = stocked(100);
    for (round, (heirs, groups)) in [(4, 3), (3, 1), (1, 2)].into_iter().enumerate() {
        for tier in 0..3 {
            let (began, keys) = (cluster.now, Vec::from_iter((0..8).map(|n| format!("k{round}{tier}{n}"))));
            keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} a")), "Done"));
            let sent = Vec::from_iter(keys.iter().map(|key| cluster.send(&format!("buy {key} 1"))));
            cluster.recut_into(tier, heirs, groups);
            sent.into_iter().for_each(|id| assert_eq!(cluster.answer(id), "sealed a"));
            assert!(cluster.now - began < SECOND / 2, "{} µs for tier {tier}", cluster.now - began);
        }
    }
    cluster.quiesce();
    cluster.deliver_again(cluster.history.clone());
    assert_eq!(
        [cluster.ask("buy k000 1"), cluster.ask("add k000 b"), cluster.ask("increment u 0")],
        ["sealed a", "Sealed", "Done"]
    );
    assert_eq!((free(&mut cluster, "u"), std::collections::BTreeSet::from_iter(&cluster.calls).len()), (28, 72));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the request waits for an agent")]
fn a_request_is_served_although_most_agents_fail_before_they_start_the_heirs() {
    let mut cluster = stocked(1);
    let recut = cluster.prepare(0, 2, 1);
    cluster.commit(&recut);
    cluster.switch(&recut, 0);
    cluster.wait(30 * SECOND);
    assert_eq!(cluster.ask("add k a"), "Done", "the request waits for an agent");
}

#[test]
fn a_shard_that_lacks_a_replica_opens_again_by_itself() {
    let mut cluster = stocked(1);
    cluster.kill(FLOWS[2]);
    let attempt = cluster.close(1, 2, 1).attempt;
    let began = cluster.now;
    assert_eq!(cluster.ask("buy k 1"), "sealed ");
    assert!(cluster.now - began < 3 * SECOND / 2);
    cluster.input(FLOWS[0], Input::Close { attempt });
    assert!(matches!(cluster.status(FLOWS[0]).recut, RecutState::Refused { .. }));
}

#[test]
fn votes_outlast_a_power_cut_and_stop_only_the_groups_until_any_replica_hears_of_the_abort() {
    let mut cluster = stocked(1);
    let attempts = [0, 1].map(|tier| cluster.prepare(tier, 2, 1).attempt);
    (0..=GATE).for_each(|node| cluster.start(node));
    cluster.wait(SECOND);
    assert_eq!([cluster.ask("add k a"), cluster.ask("read k")], ["Done", "open a"]);
    assert!(cluster.ask("buy k 1").starts_with("50") && cluster.calls.is_empty());
    cluster.input(FLOWS[2], Input::Reopen { attempt: attempts[1] });
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
}

#[test]
fn a_replica_that_loses_its_disk_after_its_vote_is_not_admitted_and_its_heirs_catch_up() {
    let mut cluster = stocked(0);
    let recut = cluster.prepare(0, 2, 1);
    cluster.restart_with(SETS[0], Default::default());
    cluster.wait(5 * SECOND);
    assert!(cluster.status(SETS[0]).data_missing);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.commit(&recut);
    assert_eq!(cluster.status(SETS[0]).recut, RecutState::Unfit);
    (0..3).for_each(|machine| cluster.switch(&recut, machine));
    cluster.quiesce();
    recut.heirs.iter().for_each(|heir| cluster.kill(heir.replicas[1]));
    assert_eq!(cluster.ask("read k"), "open a");
}

/// The add is acknowledged by machines 0 and 1 alone, either as sources or as heirs. Machine 0 then goes back to its vote.
#[test]
fn a_machine_that_is_rolled_back_to_its_source_yields_no_heir_that_lacks_an_acknowledged_add() {
    for is_added_at_heirs in [false, true] {
        let mut cluster = stocked(0);
        let (recut, first_layout) = (cluster.prepare(0, 1, 1), cluster.layout());
        let heirs = recut.heirs[0].replicas.clone();
        let add = |cluster: &mut Cluster, third| {
            cluster.cut_off.insert(third);
            assert_eq!(cluster.ask("add k a"), "Done");
        };
        cluster.wait(SECOND);
        let (data, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
        if !is_added_at_heirs {
            add(&mut cluster, SETS[2]);
        }
        // Nobody sees any more of the source.
        cluster.cut_off.extend([SETS[0], heirs[2]]);
        cluster.commit(&recut);
        (0..3).for_each(|machine| cluster.switch(&recut, machine));
        if is_added_at_heirs {
            add(&mut cluster, heirs[2]);
        }
        cluster.kill(heirs[0]);
        cluster.wait(SECOND);

        cluster.cut_off.remove(&SETS[0]);
        let present = cluster.recut.replace(first_layout);
        cluster.anchors.insert(SETS[0], anchor);
        cluster.restart_with(SETS[0], data);
        cluster.recut = present;
        cluster.wait(3 * SECOND);
        let Status { recut: state, data_missing, .. } = cluster.status(SETS[0]);
        // It is exposed if anyone saw more of the source itself, and otherwise stays on probation.
        assert_eq!((state == RecutState::Closing, data_missing), (is_added_at_heirs, !is_added_at_heirs));
        cluster.tell_layout(SETS[0]);
        cluster.switch(&recut, 0);
        cluster.wait(3 * SECOND);
        assert!(cluster.status(heirs[0]).data_missing, "added at the heirs: {is_added_at_heirs}");
        cluster.cut_off.clear();
        cluster.quiesce();
        cluster.kill(heirs[1]);
        assert_eq!(cluster.ask("read k"), "open a");
    }
}

#[test]
fn a_gateway_that_asks_a_retired_source_learns_that_its_layout_is_old_and_loses_no_request() {
    let mut cluster = stocked(0);
    assert_eq!(cluster.ask("add k a"), "Done");
    let recut = cluster.prepare(0, 2, 1);
    cluster.commit_quietly(&recut);
    SETS.into_iter().for_each(|node| cluster.tell_layout(node));
    let sent = cluster.send("add k b");
    cluster.drain();
    let gateway = cluster.swap(GATE, None).unwrap();
    assert!(gateway.newer_layout().is_some_and(|node| SETS.contains(&node)));
    cluster.swap(GATE, Some(gateway));
    (0..=GATE).for_each(|node| cluster.tell_layout(node));
    (0..3).for_each(|machine| cluster.switch(&recut, machine));
    assert_eq!([cluster.answer(sent), cluster.ask("read k")], ["Done", "open ab"]);
}

/// Only the first source has heard the watermark that passes the suspended workflow's take.
#[test]
fn a_merge_moves_to_the_store_the_part_of_a_hold_that_another_sources_watermark_has_passed() {
    let (mut cluster, keys, both) = two_counters([3, 3]);
    cluster.quiesce();
    cluster.recut_into(2, 2, 1);
    cluster.send(&format!("take {both} 1"));
    cluster.wait(2 * SECOND);
    cluster.disconnect(&cluster.nodes_of(2)[3..], &FLOWS);
    cluster.wait(40 * SECOND);
    assert_eq!([0, 3].map(|at| cluster.figure(cluster.nodes_of(2)[at], "dedup_records")), [0, 1]);
    cluster.recut_into(2, 1, 1);
    assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [2, 2]);
    let leader = cluster.leader(FLOWS);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    cluster.quiesce();
    assert_eq!(keys.each_ref().map(|key| free(&mut cluster, key)), [3, 3]);
}

#[test]
fn suspended_folds_under_new_names_or_old_are_made_once_whichever_tier_is_split_and_merged() {
    for (tier, is_old) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut cluster = if is_old { old_names::with_suspended_folds() } else { with_suspended_folds(300) };
        (0..=GATE).for_each(|node| cluster.start(node));
        cluster.wait(5 * SECOND);
        cluster.recut_into(tier, 3, 2);
        cluster.recut_into(tier, 2, 1);
        cluster.wait(200 * SECOND);
        (0..300).for_each(|n| assert!(cluster.ask(&format!("say k{n} 1")).starts_with("Folded { before: None")));
        assert_eq!((total(&cluster, 1, "workflows_suspended"), total(&cluster, 2, "dedup_records")), (0, 0));
    }
}

#[test]
fn a_take_that_format_19_began_puts_off_a_recut_until_it_is_suspended_and_an_heir_then_releases_it() {
    let mut cluster = old_names::with_a_held_take();
    cluster.wait(5 * SECOND);
    cluster.close(1, 2, 1);
    assert!(
        matches!(cluster.status(FLOWS[0]).recut, RecutState::Refused { why, .. } if why.contains("earlier release"))
    );
    // The counter hears no watermark from the group that named the take.
    cluster.disconnect(&UNITS, &FLOWS);
    cluster.wait(40 * SECOND);
    assert_eq!(total(&cluster, 2, "dedup_records"), 1);
    [(1, 3), (2, 2), (1, 1)].into_iter().for_each(|(tier, heirs)| cluster.recut_into(tier, heirs, 1));
    cluster.wait(5 * SECOND);
    assert_eq!((free(&mut cluster, "u"), total(&cluster, 2, "dedup_records")), (2, 0));
    let leader = leader_of(&cluster, 1);
    let workflow = cluster.workflows(leader)[0].workflow;
    cluster.end(leader, workflow);
    cluster.quiesce();
    assert_eq!(free(&mut cluster, "u"), 3);
}

/// Shards that were born apart have different foundings, whose nonces are in their reservations' keys.
#[test]
fn places_that_were_reserved_in_either_source_of_a_merge_stay_reserved() {
    let mut cluster =
        Cluster::with_shards(1, vec![vec![SETS.into(), vec![10, 11, 12]], vec![FLOWS.into()], vec![UNITS.into()]]);
    let keys = [0, 1].map(|half| key_in(&cluster, half));
    keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} a,b")), "Done"));
    cluster.quiesce();
    let before = Vec::from_iter(cluster.nodes_of(0).into_iter().map(|node| (node, cluster.status(node).digest)));
    cluster.send(&format!("share {} 1", keys.join(",")));
    cluster.run_until(|cluster| before.iter().all(|&(node, digest)| cluster.status(node).digest != digest));
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("read {key}")), "open ab"));
    [1, 3, 1].into_iter().for_each(|heirs| cluster.recut_into(0, heirs, 1));
    keys.iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} c")), "Full"));
}

#[test]
fn a_call_stops_being_retried_at_the_same_age_whatever_has_been_split_and_merged() {
    let mut cluster =
        Cluster::with_shards(1, vec![vec![SETS.into()], vec![FLOWS.into(), vec![10, 11, 12]], vec![UNITS.into()]]);
    (0..2).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    let (began, keys) = (cluster.now, [0, 1].map(|half| key_in(&cluster, half)));
    cluster.stuck = Some("k");
    keys.iter().for_each(|key| _ = cluster.send(&format!("buy {key} 1")));
    for heirs in [1, 4] {
        cluster.wait(20 * SECOND);
        cluster.recut_into(1, heirs, 1);
    }
    cluster.bodies.clear();
    cluster.wait(150 * SECOND);
    assert!(keys.iter().all(|key| cluster.bodies.contains(&key.as_bytes().into())), "both were retried");
    assert!((began + 80 * SECOND..began + 100 * SECOND).contains(&cluster.last_call));
    assert_eq!(std::collections::BTreeSet::from_iter(&cluster.calls).len(), 2);
}

#[test]
fn an_operator_lists_every_workflow_that_a_merge_gave_an_equal_number_and_ends_one_by_its_partition() {
    let mut cluster = stocked(0);
    cluster.recut_into(1, 2, 1);
    let layout = cluster.layout();
    for shard in cluster.shards_of(1) {
        let keys = (0..).map(|n| format!("k{n}")).filter(|key| layout.shard_of(1, key.as_bytes()) == shard);
        keys.take(10).for_each(|key| _ = cluster.send(&format!("ship {key}")));
    }
    cluster.wait(SECOND);
    cluster.recut_into(1, 1, 1);
    cluster.wait(SECOND);
    let leader = leader_of(&cluster, 1);
    let listed = cluster.workflows(leader);
    assert_eq!((listed.len(), listed[0].workflow), (20, listed[1].workflow));
    let mut node = cluster.swap(leader, None).unwrap();
    node.handle_in(Time(cluster.now), Some(listed[1].partition), Input::Cancel { workflow: listed[1].workflow });
    cluster.swap(leader, Some(node));
    cluster.wait(SECOND);
    let keys = |listed: &[WorkflowSummary]| Vec::from_iter(listed.iter().map(|it| it.key.clone()));
    assert_eq!(keys(&cluster.workflows(leader)), [keys(&listed[..1]), keys(&listed[2..])].concat());
}

/// One machine's clock is hours behind, and the third machine dies. A start that was compared with another machine's clock
/// would make its call look hours old, or new for ever.
#[test]
fn a_merge_of_shards_with_their_machines_in_other_orders_retries_each_call_for_as_long_as_the_program_says() {
    // The workflow is in memory after the first of these waits, and suspended after the second.
    for (waited, dead) in [SECOND / 10, 40 * SECOND].into_iter().flat_map(|waited| [(waited, 1), (waited, 2)]) {
        let mut cluster = stocked(1);
        cluster.recut_into(1, 2, 1);
        let orders = vec![vec![1, 2, 0], vec![2, 0, 1]];
        let plan = Recut { orders, ..cluster.layout().plan_recut(1, &cluster.shards_of(1), 1, 1).unwrap() };
        for machine in [1, 2] {
            let nodes =
                plan.sources_at(&cluster.layout(), machine).into_iter().chain([plan.heirs[0].replicas[machine]]);
            cluster.fast.extend(nodes.map(|node| (node, 5 * 3600 * SECOND)));
        }
        cluster.wait(3 * SECOND);
        cluster.stuck = Some("k");
        let began = cluster.now;
        cluster.send("buy k 1");
        cluster.wait(waited);
        let recut = Recut { orders: plan.orders, ..cluster.prepare(1, 1, 1) };
        cluster.commit(&recut);
        (0..3).filter(|&machine| machine != dead).for_each(|machine| cluster.switch(&recut, machine));
        cluster.wait(200 * SECOND);
        let retried = cluster.last_call - began;
        assert!((90 * SECOND..102 * SECOND).contains(&retried), "retried for {retried} µs");
    }
}

/// Stops a tier's sources, sends these requests, and starts their heirs after a pause. Gives the answers, how long
/// after that start they came, and how often the gateway has resent anything.
fn across_a_pause(tier: TierId, pause: Micros, requests: &[&str]) -> (Vec<String>, Micros, u64) {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    let recut = cluster.prepare(tier, 2, 1);
    cluster.commit(&recut);
    let resends = cluster.figure(GATE, "resends");
    let sent = Vec::from_iter(requests.iter().map(|request| cluster.send(request)));
    cluster.wait(pause);
    let resends = cluster.figure(GATE, "resends") - resends;
    (0..3).for_each(|machine| cluster.switch(&recut, machine));
    let started = cluster.now;
    (sent.into_iter().map(|id| cluster.answer(id)).collect(), cluster.now - started, resends)
}

#[test]
fn requests_wait_unsent_through_a_switch_of_over_a_second_and_are_not_refused() {
    let (answers, _, resends) = across_a_pause(0, 1200 * MILLISECOND, &["read k", "add j a"]);
    assert_eq!((answers, resends), (vec!["open a".to_string(), "Done".into()], 0));
    assert_eq!(across_a_pause(1, 1200 * MILLISECOND, &["buy k 1"]).0, ["sealed a"]);
}

#[test]
fn a_read_that_has_waited_for_heirs_is_answered_without_backing_off() {
    for pause in [250, 450, 850] {
        let (_, after, _) = across_a_pause(0, pause * MILLISECOND, &["read k"]);
        assert!(after <= 150 * MILLISECOND, "{after} µs after a pause of {pause} ms");
    }
}

#[test]
fn a_write_is_still_refused_in_time_if_the_heirs_never_start() {
    let mut cluster = stocked(1);
    let recut = cluster.prepare(0, 2, 1);
    cluster.commit(&recut);
    for limit in [1600, 1000] {
        let began = cluster.now;
        assert_eq!(cluster.ask("add k a"), "503");
        assert!(cluster.now - began < limit * MILLISECOND, "{} µs", cluster.now - began);
    }
}

#[test]
fn heirs_that_have_little_time_to_spare_work_off_a_long_pause_and_nothing_is_refused() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 8..=8);
    let recut = cluster.prepare(0, 1, 1);
    cluster.commit(&recut);
    let (heirs, mut sent) = (&recut.heirs[0].replicas, Vec::new());
    // In each step of 20 ms seven adds come, and from the fortieth on the heirs' disks allow eight.
    for step in 0..400 {
        sent.extend((0..7).map(|nth| cluster.send(&format!("add k{step}-{nth} a"))));
        cluster.wait(20 * MILLISECOND);
        assert!(step != 120 || cluster.nodes[&GATE].backlog() > 100, "a line that lasts is a backlog");
        if step == 40 {
            (0..3).for_each(|machine| cluster.switch(&recut, machine));
            cluster.hung_logs.extend(heirs.iter().map(|&heir| (heir, Default::default())));
        }
        let waiting = Vec::from_iter(cluster.hung_logs.iter().map(|(&heir, batches)| (heir, batches.len())));
        waiting.into_iter().for_each(|(heir, batches)| cluster.sync_together(heir, batches));
    }
    heirs.iter().for_each(|&heir| while cluster.sync_one(heir) {});
    cluster.hung_logs.clear();
    assert_eq!(sent.into_iter().filter(|&id| cluster.answer(id) != "Done").count(), 0);
}

#[test]
fn a_surge_soon_after_a_clean_switch_is_refused_as_early_as_any_other() {
    let mut cluster = Cluster::tuned(|tuning| tuning.credits = 8..=8);
    let recut = cluster.prepare(0, 1, 1);
    cluster.commit(&recut);
    (0..3).for_each(|machine| cluster.switch(&recut, machine));
    for nth in 0..3 {
        cluster.wait(SECOND);
        assert_eq!(cluster.ask(&format!("add j{nth} a")), "Done");
    }
    cluster.hung_logs.extend(recut.heirs[0].replicas.iter().map(|&heir| (heir, Default::default())));
    let sent = Vec::from_iter((0..100).map(|nth| cluster.send(&format!("add k{nth} a"))));
    cluster.wait(1100 * MILLISECOND);
    let refused = sent.into_iter().filter(|&id| cluster.answer_so_far(id).is_some_and(|it| it == "503")).count();
    assert!(refused >= 80, "{refused} were refused");
}

#[test]
fn a_cache_takes_preloaded_entries_only_of_its_last_checkpoint_and_never_in_place_of_a_change() {
    let mut cluster = Cluster::new();
    let add_and_restart = |cluster: &mut Cluster, item: &str| {
        assert_eq!(cluster.ask(&format!("add k {item}")), "Done");
        cluster.quiesce();
        SETS.map(|node| {
            cluster.input(node, Input::Checkpoint);
            let data = cluster.data(node);
            cluster.restart_with(node, data.clone());
            let lattices = data.store.into_iter().filter(|(key, _)| key[0] == 1);
            (data.checkpoint, Vec::from_iter(lattices.map(|(key, value)| (Bytes(key), Bytes(value)))))
        })
    };
    let preload = |cluster: &mut Cluster, all: &[(Position, Vec<(Bytes, Bytes)>); 3]| {
        let cached = cluster.figure(SETS[0], "cache_bytes");
        for (node, (checkpoint, entries)) in SETS.into_iter().zip(all) {
            let mut running = cluster.swap(node, None).unwrap();
            running.preload(*checkpoint, entries.clone());
            cluster.swap(node, Some(running));
        }
        cluster.figure(SETS[0], "cache_bytes") > cached
    };
    let (old, last) = (add_and_restart(&mut cluster, "a"), add_and_restart(&mut cluster, "b"));
    assert_eq!([&old, &last].map(|entries| preload(&mut cluster, entries)), [false, true]);
    cluster.quiesce();
    assert_eq!(cluster.ask("add k c"), "Done");
    assert!(!preload(&mut cluster, &last));
    assert_eq!(cluster.ask("read k"), "open abc");
}
