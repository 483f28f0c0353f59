//! An export has every key that was acknowledged before it began, once, and as a read would give it.

use std::collections::BTreeMap;

use becalm_node::{END_OF_EXPORT, ExportPage, MILLISECOND, NodeId, SECOND, TableId, Time};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::program::show;
use crate::stocked;

/// The ids of the program's lattice, its counters and its ordered values.
const STATES: [TableId; 3] = [0, 1, 2];

/// What a read of each key gives, as the program shows it.
type Rows = BTreeMap<String, String>;

fn poll(cluster: &mut Cluster, through: NodeId, id: u64, table: TableId, from: u64) -> Option<ExportPage> {
    let mut node = cluster.swap(through, None)?;
    let page = node.export(Time(cluster.now), id, table, from).unwrap().map(|it| ExportPage::decode(it).unwrap());
    cluster.swap(through, Some(node));
    cluster.flush(through);
    page
}

/// Gives `None` if a page takes five seconds. `meanwhile` runs whenever the operator waits.
fn export_while(
    cluster: &mut Cluster,
    through: NodeId,
    table: TableId,
    mut meanwhile: impl FnMut(&mut Cluster),
) -> Option<Rows> {
    let (id, mut from, mut rows, mut deadline) = (cluster.now, 0, Rows::new(), cluster.now + 5 * SECOND);
    while from < END_OF_EXPORT {
        let Some(page) = poll(cluster, through, id, table, from) else {
            (cluster.now < deadline).then_some(())?;
            cluster.wait(20 * MILLISECOND);
            meanwhile(cluster);
            continue;
        };
        for (key, outcome) in page.keys {
            let [key, value] = [key, show(outcome).unwrap().body].map(|it| String::from_utf8(it.0).unwrap());
            assert!(rows.insert(key, value).is_none(), "a key was exported twice");
        }
        (from, deadline) = (page.end, cluster.now + 5 * SECOND);
    }
    Some(rows)
}

fn export(cluster: &mut Cluster, through: NodeId, table: TableId) -> Option<Rows> {
    export_while(cluster, through, table, |_| {})
}

/// The facts of a key that must have a seal with no note, which only an export shows.
pub fn under_seal_without_note(cluster: &mut Cluster, key: &str) -> String {
    export(cluster, SETS[0], 0).unwrap()[key].strip_prefix("no note ").unwrap().into()
}

fn rows<const N: usize>(rows: [(&str, &str); N]) -> Option<Rows> {
    Some(rows.map(|(key, value)| (key.into(), value.into())).into())
}

/// Stops anti-entropy, so that a replica goes on lacking what it has missed.
fn isolate_replicas(cluster: &mut Cluster) {
    cluster.cut_links.extend(SETS.into_iter().flat_map(|a| SETS.map(|b| (a, b))).filter(|(a, b)| a != b));
}

#[test]
fn every_kind_of_state_is_exported_as_it_is_read_from_every_shard_and_group() {
    let shards = vec![vec![SETS.into(), vec![10, 11, 12]], vec![FLOWS.into()], vec![UNITS.into(), vec![13, 14, 15]]];
    let mut cluster = Cluster::with_shards(3, shards);
    let keys = Vec::from_iter((0..80).map(|n| format!("k{n}")).chain(["u".into()]));
    for (n, key) in keys.iter().enumerate() {
        (0..=n % 3).for_each(|item| assert_eq!(cluster.ask(&format!("add {key} {item}")), "Done"));
        (0..=n % 12).for_each(|unit| assert_eq!(cluster.ask(&format!("increment {key} {unit}")), "Done"));
        cluster.ask(&format!("say {key} 1"));
    }
    (0..5).for_each(|n| assert!(cluster.ask(&format!("buy k{n} 1")).starts_with("sealed")));
    // These take the last units, so the next seal, of a key that has no fact, is released.
    (5..9).for_each(|n| _ = cluster.ask(&format!("buy k{n} 1")));
    assert!(cluster.ask("buy empty 1").starts_with("Short"));
    cluster.quiesce();
    for ((table, read), through) in STATES.into_iter().zip(["read", "count", "hear"]).zip([SETS[0], FLOWS[1], 14]) {
        let exported = export(&mut cluster, through, table);
        assert_eq!(
            exported,
            Some(keys.iter().map(|key| (key.clone(), cluster.ask(&format!("{read} {key}")))).collect())
        );
    }
}

#[test]
fn keys_on_which_the_replicas_agree_are_not_read() {
    let mut cluster = Cluster::tuned(|it| it.chunk_bytes = 2000);
    (0..300).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    cluster.quiesce();
    let reads = |cluster: &Cluster| SETS.map(|node| cluster.figure(node, "reads"));
    let before = reads(&cluster);
    assert_eq!((export(&mut cluster, SETS[0], 0).unwrap().len(), reads(&cluster)), (300, before));
}

#[test]
fn an_export_slows_down_while_its_shard_cannot_keep_up_and_still_ends() {
    let mut cluster = Cluster::new();
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
    let timed = |cluster: &mut Cluster| {
        let began = cluster.now;
        assert_eq!(export(cluster, FLOWS[0], 0).unwrap().len(), 100);
        cluster.now - began
    };
    let idle = timed(&mut cluster);
    for replica in SETS {
        let mut node = cluster.swap(replica, None).unwrap();
        (0..12).for_each(|_| node.report_delay(20 * MILLISECOND));
        cluster.swap(replica, Some(node));
    }
    assert!(idle < SECOND / 2 && timed(&mut cluster) > 4 * SECOND);
}

#[test]
pub fn with_any_replica_down_an_export_has_what_each_of_the_others_missed() {
    for down in SETS {
        let mut cluster = Cluster::new();
        isolate_replicas(&mut cluster);
        let mut expected = rows([("shared", "open 012")]).unwrap();
        for absent in SETS {
            cluster.cut_from_gateway = [absent].into();
            for key in (0..10).map(|n| format!("{absent}-{n}")).chain(["shared".into()]) {
                while cluster.ask_checked(&format!("add {key} {absent}")) != "Done" {}
                expected.entry(key).or_insert(format!("open {absent}"));
            }
        }
        cluster.kill(down);
        assert_eq!(export(&mut cluster, FLOWS[0], 0), Some(expected));
    }
}

#[test]
fn a_replica_that_is_catching_up_on_a_new_disk_does_not_make_a_majority() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(SETS[2]);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.anchors.remove(&SETS[1]);
    cluster.restart_with(SETS[1], Data::default());
    cluster.cut_off.clear();
    cluster.disconnect(&SETS[..1], &SETS[2..]);
    while cluster.status(SETS[1]).data_missing {
        let now = cluster.now;
        cluster.run_until(|it| it.now > now + SECOND || !it.status(SETS[1]).data_missing);
    }
    cluster.cut_off.insert(SETS[0]);
    assert_eq!(export(&mut cluster, FLOWS[0], 0), None);
    (cluster.cut_off, cluster.cut_links) = Default::default();
    assert_eq!(export(&mut cluster, FLOWS[0], 0), rows([("k", "open a")]));
}

/// The listing of the old incarnation arrives before anything has shown the exporting node that there is a new one.
#[test]
pub fn a_listing_of_an_incarnation_that_has_ended_does_not_count() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(UNITS[0]);
    let (old, old_data) = (cluster.swap(SETS[0], None), cluster.data(SETS[0]));
    cluster.anchors.remove(&SETS[0]);
    cluster.restart_with(SETS[0], Data::default());
    cluster.run_until(|it| it.status(SETS[0]).ready);
    cluster.wait(SECOND);
    isolate_replicas(&mut cluster);
    cluster.cut_from_gateway.insert(SETS[2]);
    while cluster.ask_checked("add k a") != "Done" {}

    cluster.swap(SETS[0], old);
    cluster.put_data(SETS[0], old_data);
    cluster.cut_off = (0..=GATE).filter(|node| ![SETS[0], UNITS[0]].contains(node)).collect();
    cluster.disconnect(&UNITS[..1], &SETS[2..]);
    assert!(poll(&mut cluster, UNITS[0], 1, 0, 0).is_none());
    cluster.wait(100 * MILLISECOND);
    cluster.cut_off.remove(&SETS[2]);
    cluster.cut_links.remove(&(UNITS[0], SETS[2]));
    for _ in 0..10 {
        cluster.wait(300 * MILLISECOND);
        assert!(poll(&mut cluster, UNITS[0], 1, 0, 0).is_none());
    }
    cluster.cut_off.remove(&SETS[1]);
    assert_eq!(export(&mut cluster, UNITS[0], 0), rows([("k", "open a")]));
}

#[test]
pub fn a_fact_that_a_power_cut_could_still_take_is_not_exported() {
    let mut cluster = Cluster::new();
    cluster.hung_logs.extend(SETS.map(|node| (node, Default::default())));
    cluster.send_checked("add k a");
    cluster.wait(10 * MILLISECOND);
    assert_eq!(export(&mut cluster, FLOWS[0], 0), None);
}

#[test]
pub fn a_large_value_is_exported_with_the_facts_that_are_not_yet_in_its_bytes() {
    let mut cluster = Cluster::tuned(|it| (it.log_bytes, it.chunk_bytes) = (1 << 20, 1 << 20));
    let long = "x".repeat(20_000);
    assert_eq!([&long, "a"].map(|item| cluster.ask_checked(&format!("add k {item}"))), ["Done"; 2]);
    assert!(export(&mut cluster, FLOWS[0], 0) == rows([("k", &format!("open a{long}"))]));
}

#[test]
fn a_key_that_is_frozen_is_exported_as_open_and_units_that_are_held_are_not_counted() {
    let mut cluster = stocked(3);
    cluster.ask("add k a");
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    assert_eq!(export(&mut cluster, FLOWS[0], 0), rows([("k", "open a")]));
    assert_eq!(export(&mut cluster, FLOWS[0], 1), rows([("u", "Units([2])")]));
}

/// A replica that restarts with a key frozen cannot tell whether the seal will have all of its facts.
#[test]
fn an_export_passes_a_frozen_key_for_as_long_as_a_read_waits_there() {
    let mut cluster = stocked(1);
    cluster.ask("add k a");
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(2 * SECOND);
    assert_eq!((export(&mut cluster, FLOWS[0], 0), cluster.ask("read k")), (rows([("k", "Busy")]), "503".into()));
    cluster.stuck = None;
    cluster.quiesce();
    assert_eq!(export(&mut cluster, FLOWS[0], 0), rows([("k", "sealed a")]));
}

#[test]
fn a_leader_that_has_been_replaced_lists_nothing() {
    let mut cluster = stocked(1);
    let old = cluster.leader(UNITS);
    cluster.pause(old, |cluster| while cluster.ask("increment new 1") != "Done" {});
    cluster.cut_off.insert(old);
    assert_eq!(export(&mut cluster, old, 1), None);
    cluster.cut_off.clear();
    assert_eq!(export(&mut cluster, old, 1), rows([("new", "Units([1])"), ("u", "Units([1])")]));
}

#[test]
fn an_export_that_nobody_asks_for_any_more_is_forgotten_and_makes_room_for_another() {
    let mut cluster = stocked(1);
    cluster.cut_off.extend(UNITS);
    (0..20).for_each(|id| assert!(poll(&mut cluster, SETS[0], id, 1, 0).is_none()));
    assert_eq!(cluster.figure(SETS[0], "rpcs_in_flight"), 8);
    cluster.wait(11 * SECOND);
    cluster.cut_off.clear();
    assert_eq!(export(&mut cluster, SETS[0], 1), rows([("u", "Units([1])")]));
    cluster.quiesce();
}

#[test]
fn only_a_replica_exports_and_only_a_state_of_its_program() {
    let mut cluster = Cluster::new();
    for (node, table, from) in [(GATE, 0, 0), (SETS[0], 3, 0), (SETS[0], 0, END_OF_EXPORT)] {
        let mut refusing = cluster.swap(node, None).unwrap();
        assert!(refusing.export(Time(cluster.now), 1, table, from).is_err());
        cluster.swap(node, Some(refusing));
    }
}

/// One replica at a time is restarted, or is cut off for a while, and writes go on.
#[test]
fn an_export_amid_writes_and_faults_has_all_that_was_acknowledged_before_it_and_nothing_that_was_not_sent() {
    for seed in 0..40u64 {
        let (table, shard, write) = [(0, SETS, "add"), (1, UNITS, "increment")][seed as usize % 2];
        let (mut cluster, mut draws) = (Cluster::new(), 0u64);
        // For each key, how many items or units have been sent, and those that have been acknowledged.
        let (mut sent, mut acknowledged) = (BTreeMap::<String, usize>::new(), BTreeMap::<String, Vec<usize>>::new());
        let mut act = |cluster: &mut Cluster, acknowledged: &mut BTreeMap<String, Vec<usize>>| {
            draws += 1;
            let random = xxhash_rust::xxh3::xxh3_64_with_seed(&draws.to_le_bytes(), seed) as usize;
            let (key, victim) = (format!("k{}", (random >> 8) % 60), shard[(random >> 16) % 3]);
            match random % 12 {
                0 => cluster.cut_off = [victim].into(),
                1 if cluster.cut_off.is_empty() => cluster.start(victim),
                2 => cluster.cut_off.clear(),
                _ => {}
            }
            let count = sent.entry(key.clone()).or_default();
            if *count < 3 && cluster.ask(&format!("{write} {key} {}", std::mem::replace(count, *count + 1))) == "Done" {
                acknowledged.entry(key).or_default().push(*count - 1);
            }
        };
        (0..100).for_each(|_| act(&mut cluster, &mut acknowledged));
        let before = acknowledged.clone();
        let exported = export_while(&mut cluster, FLOWS[0], table, |it| act(it, &mut acknowledged)).expect("it ends");
        assert!(before.len() > 20 && before.keys().all(|key| exported.contains_key(key)), "seed {seed}");
        for (key, value) in &exported {
            let digits = Vec::from_iter(value.chars().filter_map(|it| it.to_digit(10)).map(|it| it as usize));
            let items = before.get(key).map_or(&[][..], Vec::as_slice);
            let is_within = match table {
                0 => items.iter().all(|it| digits.contains(it)) && digits.iter().all(|it| *it < sent[key]),
                _ => (items.len()..=sent[key]).contains(&digits[0]),
            };
            assert!(is_within, "seed {seed}: {key} is {value}");
        }
    }
}

/// The sources retire without having answered.
#[test]
fn an_export_goes_on_across_a_split_and_a_merge() {
    for (table, tier, write) in [(0, 0, "add"), (1, 2, "increment")] {
        let mut cluster = Cluster::new();
        (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("{write} k{n} 1")), "Done"));
        let (expected, mut heirs) = (export(&mut cluster, FLOWS[0], table), vec![1, 3]);
        cluster.cut_off.insert(FLOWS[0]);
        let exported = export_while(&mut cluster, FLOWS[0], table, |cluster| {
            cluster.cut_off.clear();
            let Some(heirs) = heirs.pop() else { return };
            cluster.disconnect(&FLOWS[..1], &cluster.nodes_of(tier));
            cluster.recut_into(tier, heirs, 1);
        });
        assert!(heirs.is_empty() && expected.as_ref().unwrap().len() == 200);
        assert_eq!(exported, expected);
    }
}

#[test]
fn a_replica_that_retires_finishes_the_export_that_it_gathers() {
    let mut cluster = stocked(1);
    cluster.disconnect(&SETS[..1], &UNITS);
    let exported = export_while(&mut cluster, SETS[0], 1, |cluster| {
        if cluster.layout().recuts.is_empty() {
            let recut = cluster.prepare(0, 2, 1);
            cluster.commit(&recut);
            cluster.cut_links.clear();
        }
    });
    assert_eq!(exported, rows([("u", "Units([1])")]));
}
