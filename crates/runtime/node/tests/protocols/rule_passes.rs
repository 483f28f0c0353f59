//! However much follows from a key, a rule derives it all, a pass at a time. A rule that cannot go on says so.

use std::cell::Cell;

use becalm_node::*;

use crate::cluster::{Cluster, GATE, SETS};
use crate::deltas::{GATEWAY_WITHOUT_A_LIMIT, WATCHED_SETS};

thread_local! {
    static ROUNDS: Cell<usize> = const { Cell::new(0) };
    /// Whether the rule puts all that it derives under the one key `b`, and so derives each fact many times.
    static HAS_ONE_TARGET: Cell<bool> = const { Cell::new(false) };
}

const BUDGET: usize = 1 << 20;
const CHUNK: usize = 4096;
/// A slice has this many rounds of the rule.
const SLICE: usize = 128;
const ELEMENTS: usize = 60;

/// Sets with a rule that joins a field with itself, so that no input of it can be divided.
static PAIRED_SETS: Program = Program {
    part: Part::Role {
        role: 0,
        route: |_, _| unreachable!("it is no front"),
        workflows: &[],
        folds: &[],
        rules: &[Rule {
            table: 0,
            target: 0,
            inputs: || vec![RuleInput { prefix: b"a"[..].into(), distributes: false }],
            derive: pair,
        }],
    },
    ..WATCHED_SETS
};

/// For each two elements that begin with `a`, puts `x` and the second under the first. The one round that pairs
/// `acostly` with itself needs more than the least budget, and that of `azero` is a runtime error.
fn pair(_: &Settings, _: &[u8], facts: &Facts, slice: RuleSlice) -> (Vec<Derived>, RuleProgress) {
    let all = Vec::from_iter(facts.iter().map(|fact| fact.0).filter(|path| path[0] == b'a'));
    let (first, total) = (slice.from.first().map_or(0, |first| *first), all.len() * all.len());
    let end = total.min(first + slice.work / 1024);
    ROUNDS.set(ROUNDS.get() + end - first);
    let pairs = (first..end).map(|round| [all[round / all.len()], all[round % all.len()]]);
    let (skipped, mut run): (Vec<_>, Vec<_>) =
        pairs.partition(|pair| *pair == [b"acostly"; 2] && slice.budget <= RULE_BUDGET);
    let write = |pairs: &[[&[u8]; 2]]| {
        let marked = Vec::from_iter(pairs.iter().map(|pair| [b"x", pair[1]].concat()));
        let key = if HAS_ONE_TARGET.get() { b"b" } else { pairs[0][0] };
        Derived {
            table: 0,
            key: key.into(),
            facts: Facts::of(marked.iter().map(|path| (&path[..], &b""[..]))),
            retag: None,
        }
    };
    let errors = run.extract_if(.., |pair| *pair == [b"azero"; 2]).count() as u64;
    let cost = run.len() * 1024 + skipped.len() * slice.budget;
    let progress =
        RuleProgress { rest: (end < total).then(|| vec![end]), is_over_budget: !skipped.is_empty(), errors, cost };
    (run.chunk_by(|a, b| a[0] == b[0]).map(write).collect(), progress)
}

/// Every change is followed by a checkpoint, so a restart finds nothing in the log.
fn small(tuning: &mut Tuning) {
    *tuning = Tuning { flow_bytes: BUDGET, chunk_bytes: CHUNK, log_bytes: 0, bucket_bits: 8, ..Tuning::default() };
}

fn paired(tune: fn(&mut Tuning)) -> Cluster {
    let mut cluster = Cluster::tuned(tune);
    (cluster.edited_sets, cluster.edited_gateway) = (Some(&PAIRED_SETS), Some(&GATEWAY_WITHOUT_A_LIMIT));
    cluster.start(GATE);
    restart(&mut cluster);
    cluster.quiesce();
    cluster
}

fn restart(cluster: &mut Cluster) {
    SETS.into_iter().for_each(|node| cluster.start(node));
}

fn add_elements(cluster: &mut Cluster) {
    let elements = Vec::from_iter((0..ELEMENTS).map(|n| format!("a{n:02}"))).join(",");
    assert_eq!(cluster.ask(&format!("add k {elements}")), "Done");
}

fn pairs_derived(cluster: &mut Cluster) -> usize {
    cluster.quiesce();
    assert_eq!(SETS.map(|node| cluster.figure(node, "rule_bytes")), [0; 3]);
    (0..ELEMENTS).map(|n| cluster.ask(&format!("read a{n:02}")).matches('x').count()).sum()
}

#[test]
fn a_run_of_many_slices_derives_everything() {
    let mut cluster = paired(small);
    add_elements(&mut cluster);
    assert_eq!(pairs_derived(&mut cluster), ELEMENTS * ELEMENTS);
}

#[test]
fn a_slice_waits_until_the_last_is_saved() {
    let mut cluster = paired(small);
    cluster.disconnect(&SETS, &SETS);
    add_elements(&mut cluster);
    cluster.wait(SECOND);
    assert_eq!(ROUNDS.get(), SLICE * SETS.len());
}

#[test]
fn a_slice_does_not_wait_to_save_what_an_earlier_one_has_saved() {
    HAS_ONE_TARGET.set(true);
    let mut cluster = paired(small);
    let merges = |cluster: &Cluster| cluster.figure(SETS[0], "merges") + cluster.figure(SETS[0], "duplicate_merges");
    add_elements(&mut cluster);
    cluster.quiesce();
    assert_eq!(cluster.ask("read b").matches('x').count(), ELEMENTS);
    let slices = (ELEMENTS * ELEMENTS / SLICE) as u64;
    assert!(merges(&cluster) < slices, "{} merges for {slices} slices", merges(&cluster));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the rule is stalled")]
fn a_round_that_is_over_the_budget_is_run_in_the_end() {
    let mut cluster = paired(small);
    assert_eq!(cluster.ask("add k acostly"), "Done");
    cluster.wait(60 * SECOND);
    assert_eq!(cluster.ask("read acostly"), "open xacostly", "the rule is stalled");
}

#[test]
fn a_restart_between_two_passes_loses_nothing() {
    for slices in [4, 20, 60] {
        let mut cluster = paired(small);
        ROUNDS.set(0);
        cluster.disconnect(&SETS, &SETS);
        add_elements(&mut cluster);
        cluster.cut_links.clear();
        cluster.run_until(|_| ROUNDS.get() >= slices * SLICE);
        restart(&mut cluster);
        assert_eq!(pairs_derived(&mut cluster), ELEMENTS * ELEMENTS, "after {slices} slices");
    }
}

#[test]
fn a_change_between_two_passes_is_run_afterwards() {
    let mut cluster = paired(small);
    cluster.disconnect(&SETS, &SETS);
    add_elements(&mut cluster);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.cut_links.clear();
    assert_eq!(pairs_derived(&mut cluster), ELEMENTS * (ELEMENTS + 1));
}

#[test]
fn a_job_that_alone_fills_the_memory_still_ends() {
    let mut cluster = paired(small);
    cluster.disconnect(&SETS, &SETS);
    add_elements(&mut cluster);
    assert_eq!(cluster.ask(&format!("add k {}", "c".repeat(BUDGET * 3 / 4))), "Done");
    cluster.wait(SECOND);
    restart(&mut cluster);
    cluster.wait(SECOND);
    assert!(cluster.figure(SETS[0], "rule_bytes") as usize > BUDGET / 2);
    cluster.cut_links.clear();
    assert_eq!(pairs_derived(&mut cluster), ELEMENTS * ELEMENTS);
}

#[test]
fn a_round_that_is_over_the_budget_is_reported_and_remembered_until_it_has_run() {
    let mut cluster = paired(small);
    let assert_reported = |cluster: &mut Cluster| {
        cluster.wait(SECOND);
        let reports = SETS.map(|node| (cluster.status(node).rules_stopped, cluster.figure(node, "rule_backlog")));
        assert_eq!(reports, [(true, 1); 3]);
    };
    assert_eq!(cluster.ask("add k acostly"), "Done");
    assert_reported(&mut cluster);

    // The other rounds go on.
    assert_eq!(cluster.ask("add k alater"), "Done");
    assert_reported(&mut cluster);
    assert_eq!(cluster.ask("read acostly"), "open xalater");

    // These writes bring checkpoints in which the key is only stalled, and not listed.
    (0..5).for_each(|n| assert_eq!(cluster.ask(&format!("add other c{n}")), "Done"));
    restart(&mut cluster);
    assert_reported(&mut cluster);

    cluster.tune = Some(|tuning| *tuning = Tuning { flow_bytes: 4 * RULE_BUDGET, bucket_bits: 8, ..Tuning::default() });
    restart(&mut cluster);
    cluster.quiesce();
    assert_eq!(cluster.ask("read acostly"), "open xacostlyxalater");
    assert_eq!(SETS.map(|node| cluster.status(node).rules_stopped), [false; 3]);
}

#[test]
fn a_job_rests_after_a_costly_round() {
    let mut cluster = paired(small);
    // The costly round is in the first of four slices.
    let others = String::from_iter((0..20).map(|n| format!(",az{n}")));
    assert_eq!(cluster.ask(&format!("add k acostly{others}")), "Done");
    cluster.wait(SECOND / 2);
    assert_eq!(ROUNDS.get(), SLICE * SETS.len());
    cluster.wait(SECOND);
    assert_eq!(ROUNDS.get(), 21 * 21 * SETS.len());
}

#[test]
fn a_runtime_error_is_counted_and_stalls_nothing() {
    let mut cluster = paired(small);
    for (element, is_counted) in [("afine", false), ("azero", true)] {
        assert_eq!(cluster.ask(&format!("add k {element}")), "Done");
        cluster.quiesce();
        assert_eq!(SETS.into_iter().any(|node| cluster.figure(node, "rule_errors") > 0), is_counted);
    }
    assert_eq!(SETS.map(|node| cluster.status(node).rules_stopped), [false; 3]);
}
