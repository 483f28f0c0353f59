//! An emitted rule, run a slice at a time, derives what the reference does, and stops at the same budget.

use std::collections::BTreeMap;

use becalm_emit_tests::costs::ROLES;
use becalm_interpret::derive;
use becalm_node::{Bytes, Facts, Part, RULE_BUDGET, RuleSlice};
use serde_json::json;

use crate::twins;

/// The rules of `costs.calm`.
const SELF_JOIN: usize = 0;
const SQUARE_IN_A_STEP: usize = 1;

/// The number of facts derived, and whether a round was over the budget.
type Summary = (usize, bool);

fn numbers(count: i64) -> serde_json::Value {
    json!({ "id": "a", "xs": Vec::from_iter(0..count) })
}

/// Runs the emitted rule in slices of `work`. Returns what it derived, its summary, and the number of slices.
fn emitted(rule: usize, count: i64, work: usize) -> (BTreeMap<Bytes, Facts>, Summary, usize) {
    let Part::Role { rules, .. } = ROLES[0].part else { panic!() };
    let mut twins = twins!(costs);
    twins.post("/derives", numbers(count));
    let ((table, key), facts) = twins.emitted.facts.pop_first().unwrap();
    assert_eq!(table, rules[rule].table);
    let (mut all, mut is_over_budget, mut slices) = (BTreeMap::<_, Facts>::new(), false, 0);
    let mut next = Some(Vec::new());
    while let Some(from) = next {
        let slice = RuleSlice { from: &from, work, budget: RULE_BUDGET };
        let (derived, progress) = (rules[rule].derive)(&[], &key, &facts, slice);
        derived.into_iter().for_each(|write| all.entry(write.key).or_default().merge(&write.facts));
        (next, is_over_budget, slices) = (progress.rest, is_over_budget | progress.is_over_budget, slices + 1);
    }
    let summary = (all.values().map(Facts::len).sum(), is_over_budget);
    (all, summary, slices)
}

fn reference(rule: usize, count: i64) -> Summary {
    let mut twins = twins!(costs);
    twins.post("/derives", numbers(count));
    let (context, ((_, key), facts)) = (twins.reference.context, twins.reference.facts.pop_first().unwrap());
    let derivation = derive(context, &context.program.rules[rule], &key, &facts);
    (derivation.facts.values().map(|facts| facts.len()).sum(), derivation.is_over_budget)
}

#[test]
fn slices_of_any_size_derive_the_same() {
    let (whole, summary, slices) = emitted(SELF_JOIN, 30, usize::MAX);
    assert_eq!((summary, slices), (reference(SELF_JOIN, 30), 1));
    for work in [0, 1, 500, 5000, 50_000] {
        let (sliced, _, slices) = emitted(SELF_JOIN, 30, work);
        assert!(sliced == whole && slices > 1, "slices of {work}");
    }
    assert_eq!(emitted(SELF_JOIN, 30, 0).2, 30 * 30, "each round is run once");
}

/// The rule divides by each number, and so drops the facts for zero.
#[test]
fn rounds_that_together_cost_more_than_the_budget_all_run_in_both_forms() {
    let (_, summary, slices) = emitted(SELF_JOIN, 700, RULE_BUDGET);
    assert_eq!((summary, reference(SELF_JOIN, 700)), ((700, false), (700, false)));
    assert!(slices > 1);
}

#[test]
fn a_round_is_over_the_budget_from_the_same_size_in_both_forms() {
    let summary = |count| emitted(SQUARE_IN_A_STEP, count, 1).1;
    let least = 2 + Vec::from_iter(2..4000).partition_point(|&count| !summary(count).1) as i64;
    for (count, expected) in [(least - 1, (2, false)), (least, (1, true))] {
        assert_eq!((summary(count), reference(SQUARE_IN_A_STEP, count)), (expected, expected));
    }
}
