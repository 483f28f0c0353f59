//! Runs in which keys are erased while everything else goes on.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Options, run, survey};
use becalm_sim_tests as programs;

/// With lifetimes of a year, only an erasure lets anything go. With short ones, the run also waits for the sweep.
fn with_short_lifetimes(expire: bool) -> Options {
    Options { expire: Some(expire), ..Options::default() }
}

#[test]
fn what_is_erased_is_gone_for_good_and_nothing_else_is_whatever_fails() {
    for expire in [false, true] {
        let summary = survey(&programs::erasing(), 0..300, &with_short_lifetimes(expire), programs::cores());
        assert_eq!(summary.failures, []);
        for path in ["key erased", "erasure waited for a lock", "key deleted by a copy of its tombstone"] {
            assert!(summary.counts.keys().any(|name| name.ends_with(path)), "no seed took `{path}`:\n{summary}");
        }
    }
}

#[test]
fn erasure_holds_when_roles_share_nodes_and_across_splits_and_merges() {
    for plain in [false, true].map(with_short_lifetimes) {
        for options in [Options { combine: true, ..plain.clone() }, Options { recut: true, ..plain }] {
            assert_eq!(survey(&programs::erasing(), 0..80, &options, programs::cores()).failures, []);
        }
    }
}

#[test]
fn every_bug_planted_in_erasure_is_caught() {
    let under_test = programs::erasing();
    for bug in [
        Bug::ErasureIgnoresLocks,
        Bug::ErasureSparesAnswers,
        Bug::ErasureSparesOrderedValues,
        Bug::ErasedAnswersAreNotSwept,
        Bug::ErasureOnOneReplica,
    ] {
        let options = with_short_lifetimes(bug == Bug::ErasedAnswersAreNotSwept);
        let failures =
            survey(&under_test, 0..3000, &Options { plant: Some(bug), ..options.clone() }, programs::cores()).failures;
        let (seed, violation) = failures.first().unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}, {violation}");
        assert_eq!(run(&under_test, *seed, &options).violation, None, "seed {seed} fails without {bug:?}");
    }
}
