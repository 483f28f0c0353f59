//! Which rules run on deltas.

use becalm_plan::explain::explain;
use becalm_plan::{Pass, Passes, plan};

const STATES: &str = "role Cell by cell: Int, replicas 3
    state source at Cell: {
      a: Set<Int>, inner: { b: Set<Int>, best: Max<Int> }, total: Counter,
      rows: Map<Int, { xs: Set<Int>, ys: Set<Int>, done: Flag }>, lows: Map<Int, Min<Int>>, sums: Map<Int, Counter>,
    }
    state found at Cell: Set<Int>
    fn size(inner: { b: Set<Int>, best: Option<Int> }) -> Int = count(inner.b)";

fn explained(steps: &str, passes: Passes) -> String {
    let source = format!("{STATES}\nwatch source[cell] as it |> {steps} |> merge n into found[cell]");
    let program = becalm_resolve::resolve(&source).expect("resolves");
    let checked = becalm_check::check(&program).expect("checks");
    explain(&plan(&program, &checked, passes), &source).flows.remove(0).detail
}

#[track_caller]
fn check(steps: &str, expected: &str) {
    assert_eq!(explained(steps, Passes::ALL), format!("feeds found; runs {expected}"));
}

#[test]
fn a_rule_that_visits_facts_one_at_a_time_runs_on_deltas() {
    check("each n in it.a", "on the deltas of it.a");
    check("each n in it.inner.b |> each m in it.a |> filter n < m", "on the deltas of it.a and it.inner.b");
    check("each n in [m for m in it.a]", "on the deltas of it.a");
    check("each n in keys(it.rows)", "on the deltas of it.rows");
    check("each n, row in it.rows", "on the deltas of it.rows");
    check("each k, row in it.rows |> each n in row.xs", "on the deltas of it.rows");
    check("each n, row in it.rows |> filter row.done", "on the deltas of it.rows");
    check("each n, low in it.lows |> each m in low |> filter m < 5", "on the deltas of it.lows");
}

#[test]
fn a_rule_that_sees_two_facts_of_a_field_at_once_runs_on_all_of_it() {
    check("each n in it.a |> each m in it.a |> filter n < m", "on the whole of it.a");
    check("each n in it.a |> filter n + 1 in it.a", "on the whole of it.a");
    check("each n in sorted([m for m in it.a])", "on the whole of it.a");
    check("each k, row in it.rows |> each n in row.xs |> each m in row.ys", "on the whole of it.rows");
    check("each k, row in it.rows |> each n in row.xs |> filter row.done", "on the whole of it.rows");
    check("each n, row in it.rows |> filter count(row.xs) > 1", "on the whole of it.rows");
    check("each n, sum in it.sums |> filter sum > 1", "on the whole of it.sums");
    check("each n in it.inner.b |> filter size(it.inner) > 1", "on the whole of it.inner");
    check("let all = it |> each n in it.a", "on the whole of it");
}

#[test]
fn each_field_is_judged_by_itself() {
    check("each n in it.a |> filter it.total > n", "on the deltas of it.a, and on the whole of it.total");
    check("each n in it.a |> filter n in it.inner.b", "on the deltas of it.a, and on the whole of it.inner.b");
    check("let n = cell", "once for each key");
}

#[test]
fn without_the_pass_a_rule_runs_on_the_whole_value() {
    let passes = Passes::ALL.without(Pass::RulesOnDeltas);
    assert_eq!(explained("each n in it.a", passes), "feeds found; runs on the whole of it");
}
