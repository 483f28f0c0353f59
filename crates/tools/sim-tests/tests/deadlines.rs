//! Runs in which waits have deadlines, or requests are given the time.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Options, run, survey};
use becalm_sim_tests as programs;

#[test]
fn a_wait_ends_after_its_deadline_and_its_take_is_settled_once_whatever_fails() {
    let summary = survey(&programs::deadlines(), 0..300, &Options::default(), programs::cores());
    assert_eq!(summary.failures, []);
    assert!(summary.counts.keys().any(|name| name.ends_with("wait was late")), "{summary}");
}

#[test]
fn deadlines_hold_across_expiry_recuts_and_restores() {
    let plain = Options::default;
    for options in [
        Options { expire: Some(true), ..plain() },
        Options { combine: true, ..plain() },
        Options { recut: true, ..plain() },
        Options { back_up: true, ..plain() },
    ] {
        assert_eq!(survey(&programs::deadlines(), 0..60, &options, programs::cores()).failures, [], "{options:?}");
    }
}

#[test]
fn every_bug_planted_in_deadlines_is_caught() {
    let under_test = programs::deadlines();
    for bug in [Bug::LateAtOnce, Bug::LateWithoutReading] {
        let options = Options { plant: Some(bug), ..Options::default() };
        let failures = survey(&under_test, 0..1000, &options, programs::cores()).failures;
        let (seed, violation) = failures.first().unwrap_or_else(|| panic!("{bug:?} was not caught"));
        assert!(violation.promise.starts_with("a wait is late only"), "{bug:?}: seed {seed}, {violation}");
        assert_eq!(run(&under_test, *seed, &Options::default()).violation, None, "seed {seed} fails without {bug:?}");
    }
}

/// The only gateway's clock leaps 30 hours, and nobody sets it right.
#[test]
fn a_leap_of_a_gateways_clock_raises_no_alarm_about_a_parameter_from_now() {
    assert_eq!(run(&programs::stamps(), 294, &Options::default()).violation, None);
}
