//! A merge under a limit is sent only once the union of a majority's facts has room for it. The limit is 3 unless a test says
//! otherwise.

use becalm_node::sim_hooks::{Bug, take_coverage, with_planted};
use becalm_node::{MILLISECOND, NodeId, Program, SECOND, Schema, Table, TableKind};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};
use crate::program::{GATEWAY, ROLES};
use crate::quorums::{lose_the_disk, separate_the_replicas};
use crate::stocked;

const FIVE: [NodeId; 5] = [SETS[0], SETS[1], SETS[2], GATE + 1, GATE + 2];

/// Has each fact acknowledged by a different majority, the first of which begins at `first`. The replicas stay apart.
fn scatter(cluster: &mut Cluster, replicas: &[NodeId], first: usize, facts: &[&str]) {
    for &node in replicas {
        cluster.disconnect(&[node], &Vec::from_iter(replicas.iter().copied().filter(|&peer| peer != node)));
    }
    for (n, fact) in facts.iter().enumerate() {
        let minority =
            (0..replicas.len() / 2).map(|i| replicas[(first + n * (replicas.len() / 2) + i) % replicas.len()]);
        cluster.disconnect(&[GATE], &Vec::from_iter(minority));
        assert_eq!(cluster.ask_checked(&format!("add k {fact}")), "Done");
        cluster.wait(MILLISECOND);
        cluster.cut_links.retain(|link| link.0 != GATE);
    }
}

/// The answers to merges of every kind, each into a key that lacks room for it although no replica can tell.
fn answers_beside_scattered_facts(replicas: &[NodeId]) -> Vec<String> {
    let (full, nearly_full) = (&["a", "b", "c"][..], &["a", "b"][..]);
    let merges = [
        (full, GATE, "add k x"),
        (full, UNITS[0], "add k x"),
        (full, GATE, "pay k 1"),
        (full, GATE, "share j,k 1"),
        (nearly_full, GATE, "add k x,y"),
        (nearly_full, GATE, "tip k 1"),
    ];
    let cases = merges.into_iter().flat_map(|merge| (0..replicas.len()).map(move |first| (merge, first)));
    let answer = |((facts, node, request), first): ((&[&str], NodeId, &str), usize)| {
        let mut cluster = Cluster::with_shards(1, [replicas, &FLOWS, &UNITS].map(|it| vec![it.into()]).into());
        scatter(&mut cluster, replicas, first, facts);
        let id = cluster.send_to(node, request);
        let answer = cluster.answer(id);
        cluster.cut_links.clear();
        cluster.quiesce();
        assert_eq!(answer == "Full", cluster.ask("read k") == format!("open {}", facts.concat()), "{request}");
        answer
    };
    cases.map(answer).collect()
}

#[test]
pub fn a_key_that_is_full_only_when_all_replicas_facts_are_put_together_takes_no_new_fact() {
    assert_eq!(answers_beside_scattered_facts(&SETS), ["Full"; 18]);
    assert_eq!(answers_beside_scattered_facts(&FIVE), ["Full"; 30]);
}

#[test]
pub fn a_check_that_trusted_the_greatest_count_would_let_facts_into_such_a_key() {
    let answers = with_planted(Bug::CheckTrustsTheGreatestCount, || answers_beside_scattered_facts(&SETS));
    assert_eq!(answers[..12], ["Done"; 12]);
}

#[test]
fn a_key_that_filled_while_a_replica_was_down_stays_full_after_every_node_has_restarted() {
    for (away, coordinators) in SETS.into_iter().flat_map(|away| [(away, false), (away, true)]) {
        let mut cluster = Cluster::new();
        cluster.kill(away);
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        cluster.coordinators = coordinators;
        (0..=GATE).for_each(|node| cluster.start(node));
        for n in 0..300 {
            cluster.send(&format!("add k x{n}"));
            cluster.send(&format!("pay k {n}"));
            cluster.wait(10 * MILLISECOND);
        }
        cluster.quiesce();
        assert_eq!(["add k d", "read k"].map(|it| cluster.ask(it)), ["Full", "open abc"]);
    }
}

#[test]
fn a_merge_into_several_keys_brings_no_fact_to_a_full_key_that_is_frozen() {
    for (stale, is_inherited) in SETS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new();
        separate_the_replicas(&mut cluster);
        cluster.disconnect(&[GATE], &[stale]);
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        cluster.disconnect(&FLOWS, &[&UNITS[..], &[stale]].concat());
        cluster.send("buy k 1");
        cluster.wait(10 * MILLISECOND);
        cluster.cut_links.retain(|&(from, to)| !FLOWS.contains(&from) || to != stale);
        cluster.send("share j,k 1");
        cluster.wait(100 * MILLISECOND);
        assert_eq!(cluster.ask("read j"), "open j", "a frozen key does not hold up the others");
        if is_inherited {
            cluster.start(cluster.leader(FLOWS));
        }
        cluster.cut_links.retain(|link| !FLOWS.contains(&link.0));
        assert_eq!(["share j,k 1", "read k"].map(|it| cluster.ask(it)), ["Full", "open abc"]);
    }
}

#[test]
pub fn a_merge_into_several_keys_is_not_told_full_for_a_fact_that_no_read_shows() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a,b"), "Done");
    separate_the_replicas(&mut cluster);
    let (holder, others) = (SETS[0], &SETS[1..]);
    cluster.disconnect(&[GATE], others);
    assert_eq!(cluster.ask_checked("add k c"), "504");
    cluster.cut_links.retain(|link| link.0 != GATE);
    cluster.disconnect(&FLOWS, &[&UNITS[..], &[holder]].concat());
    cluster.send("buy k 1");
    cluster.wait(100 * MILLISECOND);
    cluster.cut_links.retain(|&(from, to)| !FLOWS.contains(&from) || to != holder);
    cluster.send("share j,k 1");
    cluster.wait(100 * MILLISECOND);
    cluster.kill(holder);
    cluster.cut_links.clear();
    assert_eq!(["share j,k 1", "read k"].map(|it| cluster.ask(it)), ["Done", "open abj"]);
}

#[test]
fn a_merge_into_several_keys_says_sealed_if_a_frozen_key_without_room_is_then_sealed() {
    let mut cluster = stocked(1);
    assert_eq!(["add j a,b,c", "add k a,b,c"].map(|it| cluster.ask(it)), ["Done"; 2]);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    cluster.send("buy k 1");
    cluster.wait(100 * MILLISECOND);
    let merges = ["share j,k 1", "share i,k 1"].map(|it| cluster.send(it));
    cluster.wait(SECOND);
    cluster.answer_calls();
    assert_eq!(merges.map(|it| cluster.answer(it)), ["Sealed"; 2]);
}

#[test]
fn a_gateway_with_a_coordinator_is_told_full_although_a_replica_has_just_gone_silent() {
    for silent in SETS {
        let mut cluster = Cluster::new();
        cluster.coordinators = true;
        cluster.start(GATE);
        cluster.quiesce();
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        cluster.cut_off.insert(silent);
        assert_eq!(cluster.ask("add k d"), "Full");
    }
}

#[test]
fn an_add_that_reaches_no_majority_for_its_check_stores_nothing() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.cut_off.extend(&SETS[1..]);
    assert_eq!(cluster.ask("add k b"), "504");
    cluster.cut_off.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open a");
}

#[test]
fn a_check_asks_only_a_majority_and_waits_for_no_sync() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add j a"), "Done");
    cluster.hung_logs.extend(SETS.map(|node| (node, Default::default())));
    cluster.send("add k a");
    cluster.drain();
    cluster.history.clear();
    cluster.send("add k b");
    cluster.drain();
    assert_eq!(SETS.map(|node| cluster.figure(node, "merges")), [3; 3]);
    assert_eq!([cluster.packets(&[GATE], &SETS).len(), cluster.packets(&SETS, &[GATE]).len()], [2 + 3, 2]);
}

const WIDE_LIMIT: usize = 1000;
static WIDE_TABLES: [Table; 3] = [
    Table { kind: TableKind::Lattice { limit: Some(WIDE_LIMIT) }, ..GATEWAY.schema.tables[0] },
    Table { ..GATEWAY.schema.tables[1] },
    Table { ..GATEWAY.schema.tables[2] },
];
static WIDE_SETS: Program = Program { schema: &Schema { tables: &WIDE_TABLES, ..*ROLES[0].schema }, ..ROLES[0] };
static WIDE_FLOWS: Program = Program { schema: &Schema { tables: &WIDE_TABLES, ..*ROLES[1].schema }, ..ROLES[1] };
static WIDE_GATEWAY: Program = Program { schema: &Schema { tables: &WIDE_TABLES, ..*GATEWAY.schema }, ..GATEWAY };

fn with_a_wide_limit(coordinators: bool) -> Cluster {
    let mut cluster = Cluster::new();
    (cluster.edited_sets, cluster.edited_gateway) = (Some(&WIDE_SETS), Some(&WIDE_GATEWAY));
    cluster.coordinators = coordinators;
    SETS.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster
}

/// Adds facts with this prefix one at a time until the key is full, and gives how many it took.
fn fill(cluster: &mut Cluster, prefix: &str) -> usize {
    (0..).take_while(|n| cluster.ask(&format!("add k {prefix}{n}")) == "Done").count()
}

#[test]
fn a_key_is_read_only_each_time_that_half_of_its_remaining_room_has_gone() {
    for coordinators in [false, true] {
        let mut cluster = with_a_wide_limit(coordinators);
        take_coverage();
        assert_eq!(fill(&mut cluster, "x"), WIDE_LIMIT);
        let reads = take_coverage()["key read to find room"];
        assert!(reads <= u64::from(WIDE_LIMIT.ilog2()) + 1, "{reads} reads");
    }
}

#[test]
fn a_key_takes_exactly_its_limit_although_a_replica_that_was_read_is_lost_or_cut_off() {
    for (node, loses_its_disk) in SETS.into_iter().flat_map(|node| [(node, false), (node, true)]) {
        let mut cluster = with_a_wide_limit(false);
        (0..700).for_each(|n| assert_eq!(cluster.ask(&format!("add k x{n}")), "Done"));
        match loses_its_disk {
            true => lose_the_disk(&mut cluster, node),
            false => _ = cluster.cut_off.insert(node),
        }
        assert_eq!(fill(&mut cluster, "y"), WIDE_LIMIT - 700);
    }
}

#[test]
fn a_merge_into_a_key_over_half_full_does_not_wait_for_a_replica_that_has_just_gone_silent() {
    for (silent, request) in SETS.into_iter().flat_map(|node| [(node, "add k y"), (node, "pay k 1")]) {
        let mut cluster = with_a_wide_limit(false);
        cluster.edited = Some(&WIDE_FLOWS);
        FLOWS.into_iter().for_each(|node| cluster.start(node));
        cluster.quiesce();
        (0..600).for_each(|n| assert_eq!(cluster.ask(&format!("add k x{n}")), "Done"));
        assert_eq!(cluster.ask("pay k 0"), "Done");
        cluster.cut_off.insert(silent);
        let began = cluster.now;
        assert_eq!(cluster.ask(request), "Done");
        let took = cluster.now - began;
        assert!(took <= 10 * MILLISECOND, "`{request}` took {took} µs without node {silent}");
    }
}
