//! Runs in which workflows go on after their answers.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Options, run, survey};
use becalm_sim_tests as programs;

#[test]
fn an_early_answer_is_final_and_what_follows_it_is_done_once_whatever_fails() {
    let summary = survey(&programs::going_on(), 0..400, &Options::default(), programs::cores());
    assert_eq!(summary.failures, []);
    for path in ["given again from memory", "given again from the store", "abandoned after its early answer"] {
        assert!(summary.counts.keys().any(|name| name.ends_with(path)), "no seed took `{path}`:\n{summary}");
    }
}

#[test]
fn early_answers_hold_across_expiry_recuts_and_restores() {
    let plain = Options::default;
    for options in [
        Options { expire: Some(true), ..plain() },
        Options { combine: true, ..plain() },
        Options { recut: true, ..plain() },
        Options { back_up: true, ..plain() },
    ] {
        assert_eq!(survey(&programs::going_on(), 0..80, &options, programs::cores()).failures, [], "{options:?}");
    }
}

#[test]
fn every_bug_planted_in_early_answers_is_caught() {
    let under_test = programs::going_on();
    for bug in [Bug::EarlyAnswerEndsWorkflow, Bug::EarlyAnswerBeforeCommit, Bug::EarlyAnswerReplaced] {
        let options = Options { plant: Some(bug), ..Options::default() };
        let failures = survey(&under_test, 0..3000, &options, programs::cores()).failures;
        let (seed, violation) = failures.first().unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}, {violation}");
        assert_eq!(run(&under_test, *seed, &Options::default()).violation, None, "seed {seed} fails without {bug:?}");
    }
}
