//! Edits of every kind go out amid faults, and come back, with up to three versions live.

use becalm_sim::{Options, survey};
use becalm_sim_tests as programs;

fn rolling_out() -> Options {
    Options { roll_out: true, ..Options::default() }
}

#[test]
fn a_program_that_is_edited_twice_keeps_every_promise() {
    for combine in [false, true] {
        let summary = survey(&programs::evolving(), 0..150, &Options { combine, ..rolling_out() }, programs::cores());
        assert_eq!(summary.failures, []);
        for path in ["outlived two edits", "only a newer version understood", "buy 200", "order 200", "resend 200"] {
            assert!(summary.counts.keys().any(|name| name.ends_with(path)), "no seed has `{path}`:\n{summary}");
        }
    }
}

#[test]
fn every_mistake_planted_in_an_edit_is_caught() {
    for (under_test, promise) in [
        (programs::variant_made_at_once(), "nothing panics"),
        (programs::field_folded_at_once(), "a fold drops no field that it does not know"),
        (programs::amount_edited(), "a repeat under another version takes effect once"),
        (programs::new_field_ignored(), "no request is served in part"),
        (programs::new_rule_not_swept(), "rules reach their fixed point"),
    ] {
        let failures = survey(&under_test, 0..200, &rolling_out(), programs::cores()).failures;
        assert_eq!(failures.first().map(|(_, violation)| violation.promise), Some(promise), "{failures:?}");
    }
}

#[test]
fn a_longer_lifetime_holds_through_its_rollout_and_its_rollback() {
    let options = Options { expire: Some(true), ..rolling_out() };
    assert_eq!(survey(&programs::answers_kept(), 0..60, &options, programs::cores()).failures, []);
}

#[test]
fn workflows_whose_version_is_missing_can_be_ended_wherever_they_are() {
    let options = Options { end_stranded: true, ..rolling_out() };
    let summary = survey(&programs::shop(), 0..400, &options, programs::cores());
    assert_eq!(summary.failures, []);
    for path in ["abandoned for want of its version", "abandoned with its call pending"] {
        assert!(summary.counts.keys().any(|name| name.ends_with(path)), "no seed has `{path}`:\n{summary}");
    }
}

#[test]
fn a_key_that_an_edit_has_erased_is_gone_for_the_version_before_it_too() {
    let summary = survey(&programs::first_erase(), 0..600, &rolling_out(), programs::cores());
    assert_eq!(summary.failures, []);
    assert!(summary.counts.contains_key("step: met a key that only another version ends"), "{summary}");
}
