//! Rules run on deltas, and a new fact under a large key costs them and anti-entropy little.

use std::cell::Cell;

use becalm_node::*;

use crate::cluster::{Cluster, Data, GATE, SETS};
use crate::program::{GATEWAY, ROLES};

thread_local! {
    pub static FACTS_SEEN: Cell<usize> = const { Cell::new(0) };
}

/// The usual sets, but with no limit and with a rule.
pub static WATCHED_SETS: Program = Program {
    schema: &Schema {
        tables: &[Table { kind: TableKind::Lattice { limit: None }, ..ROLES[0].schema.tables[0] }],
        ..*ROLES[0].schema
    },
    part: Part::Role {
        role: 0,
        route: |_, _| unreachable!("it is no front"),
        workflows: &[],
        folds: &[],
        rules: &[Rule { table: 0, target: 0, inputs: || [b"a", b"b"].map(distributing).into(), derive: join }],
    },
    earlier: &[],
};

/// A gateway that knows these sets to have no limit.
pub static GATEWAY_WITHOUT_A_LIMIT: Program = Program {
    schema: &Schema {
        tables: &[
            Table { ..WATCHED_SETS.schema.tables[0] },
            Table { ..GATEWAY.schema.tables[1] },
            Table { ..GATEWAY.schema.tables[2] },
        ],
        ..*GATEWAY.schema
    },
    ..GATEWAY
};

fn distributing(prefix: &[u8; 1]) -> RuleInput {
    RuleInput { prefix: prefix[..].into(), distributes: true }
}

/// For each element that begins with `a` and each that begins with `b`, puts `x` and the latter under the former.
fn join(_: &Settings, _: &[u8], facts: &Facts, _: RuleSlice) -> (Vec<Derived>, RuleProgress) {
    FACTS_SEEN.set(FACTS_SEEN.get() + facts.len());
    let starting = |letter| facts.iter().map(|fact| fact.0).filter(move |path| path[0] == letter);
    let pairs = starting(b'a').map(|a| {
        let marked = Vec::from_iter(starting(b'b').map(|b| [b"x", b].concat()));
        Derived {
            table: 0,
            key: a.into(),
            facts: Facts::of(marked.iter().map(|path| (&path[..], &b""[..]))),
            retag: None,
        }
    });
    (pairs.filter(|derived| !derived.facts.is_empty()).collect(), RuleProgress::default())
}

fn watched() -> Cluster {
    let mut cluster = Cluster::tuned(|tuning| *tuning = Tuning { bucket_bits: 14, ..Tuning::default() });
    (cluster.edited_sets, cluster.edited_gateway) = (Some(&WATCHED_SETS), Some(&GATEWAY_WITHOUT_A_LIMIT));
    cluster.start(GATE);
    SETS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster
}

/// A cluster whose key `k` has `a1`, and that many elements of 8 bytes that begin with `b`.
fn with_elements(count: usize) -> Cluster {
    let mut cluster = watched();
    let elements = String::from_iter((0..count).map(|n| format!(",b{n:07}")));
    assert_eq!(cluster.ask(&format!("add k a1{elements}")), "Done");
    cluster.quiesce();
    cluster.history.clear();
    cluster
}

fn longest_packet(cluster: &Cluster) -> usize {
    cluster.packets(&SETS, &SETS).into_iter().max().unwrap()
}

#[test]
fn a_rule_sees_a_new_fact_and_what_it_is_joined_with_and_nothing_else() {
    let mut cluster = with_elements(5000);
    FACTS_SEEN.set(0);
    assert_eq!(cluster.ask("add k bnew"), "Done");
    cluster.quiesce();
    assert_eq!(FACTS_SEEN.get(), 2 * SETS.len());
    assert!(longest_packet(&cluster) < 500, "{} bytes", longest_packet(&cluster));
    assert!(cluster.ask("read a1").ends_with("xb0004999xbnew"));
}

/// Adds elements that no rule uses, one every 20 ms. The last replica misses each of them, so it always differs.
fn keep_adding(cluster: &mut Cluster, count: usize) {
    cluster.cut_from_gateway.insert(SETS[2]);
    for n in 0..count {
        assert_eq!(cluster.ask(&format!("add k c{n}")), "Done");
        cluster.wait(20 * MILLISECOND);
    }
}

#[test]
fn a_large_key_that_keeps_changing_is_repaired_as_often_as_its_changes_pay_for() {
    // The key has 45 KB, which 176 changes pay for.
    let mut cluster = with_elements(5000);
    keep_adding(&mut cluster, 500);
    let repairs = cluster.packets(&[SETS[0]], &[SETS[2]]).into_iter().filter(|&bytes| bytes > 45_000).count();
    assert!((2..=3).contains(&repairs), "{repairs} in 10 s");
}

#[test]
fn a_large_key_that_stops_changing_is_repaired_without_waiting_for_more_changes() {
    let mut cluster = with_elements(5000);
    keep_adding(&mut cluster, 50);
    cluster.wait(SECOND);
    assert_eq!(cluster.status(SETS[2]).digest, cluster.status(SETS[0]).digest);
}

#[test]
fn an_old_fact_that_a_new_one_is_joined_with_outlives_the_only_disk_that_had_it() {
    assert_eq!(cause_and_consequence_after_a_lost_disk(), ["open a1b1", "open xb1"]);
}

/// The simulator's schedules show this bug in too few seeds to rely on.
#[cfg(feature = "sim")]
#[test]
fn a_consequence_outlives_its_cause_if_only_the_new_fact_is_saved() {
    sim_hooks::plant(Some(sim_hooks::Bug::JoinedFactsNotSaved));
    let reads = cause_and_consequence_after_a_lost_disk();
    sim_hooks::plant(None);
    assert_eq!(reads, ["open a1", "open xb1"]);
}

/// Two adds reach only one replica. Nothing follows from the first until the second comes. That replica's disk is then lost.
fn cause_and_consequence_after_a_lost_disk() -> [String; 2] {
    let mut cluster = watched();
    cluster.cut_from_gateway.extend([SETS[1], SETS[2]]);
    for add in ["add k b1", "add k a1"] {
        cluster.send(add);
        cluster.wait(10 * MILLISECOND);
    }
    cluster.restart_with(SETS[0], Data::default());
    cluster.start(GATE);
    cluster.cut_from_gateway.clear();
    cluster.quiesce();
    ["read k", "read a1"].map(|read| cluster.ask(read))
}

#[cfg(feature = "sim")]
#[test]
fn a_record_of_a_few_facts_is_replayed_without_rewriting_its_large_key() {
    let mut cluster = with_elements(5000);
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("add k c{n},d{n}")), "Done"));
    cluster.quiesce();
    sim_hooks::take_coverage();
    cluster.start(SETS[0]);
    assert_eq!(sim_hooks::take_coverage()["merged into a large stored value"], 100);
}
