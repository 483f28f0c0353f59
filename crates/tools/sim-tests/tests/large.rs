//! A surge in a large cluster, with long round trips and up to two slow machines, where every group's workflows need every shard.
//! With a fixed timeout and no rule for admission, such a cluster fell to a twentieth of its capacity and stayed there.
//!
//! To see a seed's figures: `cargo run -p becalm-sim-tests --example simulate -- bundles --overload --large --seed SEED | tail -12`.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Options, Report, run};
use becalm_sim_tests as programs;

fn surge(seed: u64, plant: Option<Bug>) -> Report {
    let report = run(&programs::bundles(), seed, &Options { overload: true, large: true, plant, ..Options::default() });
    assert_eq!(report.violation.as_ref().filter(|it| !it.is_missed_target), None);
    println!("{plant:?}: {}", report.figures);
    report
}

/// The first two numbers that follow these words in the figures, as a percentage.
fn percent(report: &Report, words: &str) -> u64 {
    let (_, rest) = report.figures.split_once(words).unwrap();
    let numbers = Vec::from_iter(rest.split([' ', ',', '\n']).filter_map(|word| word.parse::<u64>().ok()).take(2));
    (100 * numbers[0]).checked_div(numbers[1]).unwrap_or(100)
}

#[track_caller]
fn check(report: &Report) {
    assert!(percent(report, ", buy ") >= 70, "workflows lose their rate");
    assert!(percent(report, ", look ") >= 30, "reads are starved");
    assert!(percent(report, "resends are few: ") <= 25, "slowness adds traffic");
    assert!(percent(report, "ends with its retries: ") >= 90, "the overload outlasts its cause");
}

#[test]
fn workflows_keep_their_rate_with_a_fraction_of_the_resends_of_a_fixed_timeout() {
    let [sound, fixed] = [None, Some(Bug::FixedTimeout)].map(|plant| surge(0, plant));
    check(&sound);
    let [sound, fixed] = [sound, fixed].map(|report| report.counts.0["overload: resends"]);
    assert!(3 * sound < fixed, "there are {sound} resends, and {fixed} with a fixed timeout");
}

#[test]
fn workflows_keep_their_rate_beside_one_slow_machine() {
    check(&surge(1, None));
}

#[test]
fn workflows_keep_their_rate_beside_two_slow_machines_of_one_shard() {
    check(&surge(2, None));
}
