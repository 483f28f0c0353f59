//! Runs whose lifetimes are all a few seconds.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Builds, Options, run, survey};
use becalm_sim_tests as programs;

fn expiring() -> Options {
    Options { expire: Some(true), ..Options::default() }
}

#[test]
fn nothing_goes_early_and_nothing_returns_whatever_fails() {
    let summary = survey(&programs::expiring(), 0..600, &expiring(), programs::cores());
    assert_eq!(summary.failures, []);
    let paths = [
        "answer expired",
        "ordered value expired",
        "idle key expired",
        "sealed key expired",
        "sealed key found gone",
        "nominated key had changed",
        "nomination dropped",
        "expiry gave up",
        "expiry picked up by a new leader",
        "key deleted by a copy of its tombstone",
        "key's age adopted",
        "fast clock",
        "clock set ahead",
    ];
    let missed = Vec::from_iter(paths.iter().filter(|path| !summary.counts.keys().any(|name| name.ends_with(*path))));
    assert!(missed.is_empty(), "no seed took the paths {missed:?}:\n{summary}");
}

#[test]
fn expiry_holds_when_roles_share_nodes_and_across_splits_and_merges() {
    for options in [Options { combine: true, ..expiring() }, Options { recut: true, ..expiring() }] {
        assert_eq!(survey(&programs::expiring(), 0..150, &options, programs::cores()).failures, []);
    }
}

#[test]
fn quillmarts_carts_and_answers_expire_whatever_fails() {
    assert_eq!(survey(&programs::quillmart(), 0..300, &expiring(), programs::cores()).failures, []);
}

#[test]
fn a_key_that_expiry_has_fenced_since_is_not_blamed_on_the_workflow_that_reopened_it() {
    let unoptimised = Options { builds: Some(Builds::Unoptimised), ..Options::default() };
    for seed in [9177, 12978] {
        let summary = survey(&programs::pinned_expiring_quillmart(), seed..seed + 1, &unoptimised, 1);
        assert_eq!(summary.failures, []);
    }
    // Any change of timing moves those two seeds off that path. This program takes it often.
    for (seeds, options) in [(0..300, Options::default()), (300..500, unoptimised)] {
        let summary = survey(&programs::lingering(), seeds, &options, programs::cores());
        assert_eq!(summary.failures, []);
        let (_, seeds) = summary.counts.get("world: keys frozen by expiry as their workflow ended").unwrap_or(&(0, 0));
        println!("{seeds} seeds took that path");
        assert!(*seeds >= 2, "fewer seeds take that path than the two above did:\n{summary}");
    }
}

/// The runtime's own tests plant the other two, which too few seeds show.
#[test]
fn every_bug_planted_in_expiry_is_caught() {
    let under_test = programs::expiring();
    for bug in [
        Bug::ExpiresAtOnce,
        Bug::ExpiryIgnoresDigest,
        Bug::ExpiryIgnoresLocks,
        Bug::ExpiryLeavesNoMarker,
        Bug::TombstonesAreNotCopied,
        Bug::NewFactKeepsOldStamp,
    ] {
        let failures =
            survey(&under_test, 0..3000, &Options { plant: Some(bug), ..expiring() }, programs::cores()).failures;
        let (seed, _) = failures.first().unwrap_or_else(|| panic!("{bug:?} was not caught"));
        assert_eq!(run(&under_test, *seed, &expiring()).violation, None, "seed {seed} fails without {bug:?}");
    }
}
