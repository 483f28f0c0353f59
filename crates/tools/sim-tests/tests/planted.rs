//! The simulator can fail: each planted bug is caught, and its failure can be shrunk and replayed.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Options, ProgramUnderTest, Violation, run, shrink, survey};
use becalm_sim_tests as programs;

/// A search stops at its first failure. The rarest bugs show in about one seed of a thousand.
const SEEDS: u64 = 20_000;

type Make = fn() -> ProgramUnderTest;

/// Bugs that change no answer, each with overload scenarios that suit it and the promise that it breaks there. What
/// suits a bug is what a seed draws before its run begins, so that no change to the runtime's timing can alter it.
const FLOW_CONTROL: [(Bug, Make, &[u64], &str); 7] = [
    (Bug::NoCredits, programs::quillmart, SURGE_WITH_LITTLE_MEMORY, "a surge leaves most of the capacity"),
    (Bug::GrantIgnoresDelay, programs::quillmart, IMPATIENT_SURGES, "a surge leaves most of the capacity"),
    (Bug::OldestFirst, programs::quillmart, IMPATIENT_SURGES, "a surge leaves most of the capacity"),
    (Bug::NoDebts, programs::quillmart, GREEDY_CLIENTS, "bystanders are answered promptly"),
    (Bug::WaitersNotWoken, programs::quillmart, DEAD_SHARDS, "those that wait for a seal are woken"),
    (Bug::WaitersPolled, programs::pinned_poll, SLOW_SHARDS, "resends are few"),
    (Bug::NoEviction, programs::quillmart, SURGE_WITH_LITTLE_MEMORY, "memory is bounded"),
];

/// Every client hangs up and tries again, so an answer that comes late is wasted.
const IMPATIENT_SURGES: &[u64] = &[6, 24, 30, 48, 60];
/// One seed is enough for the bugs that miss their limit several times over.
const SURGE_WITH_LITTLE_MEMORY: &[u64] = &[0];
const GREEDY_CLIENTS: &[u64] = &[19, 37, 67, 73, 85];
const DEAD_SHARDS: &[u64] = &[3, 21, 39, 63, 69];
const SLOW_SHARDS: &[u64] = &[2, 20, 32, 44, 68];

/// Bugs that show only when shards are split or merged.
const RECUTS: [(Bug, Make); 10] = [
    (Bug::WritesAfterVote, programs::quillmart),
    (Bug::RestartForgetsCommit, programs::quillmart),
    (Bug::RetiredSourceServes, programs::quillmart),
    (Bug::HeirLacksTheTail, programs::quillmart),
    (Bug::HeirNumbersBeginAgain, programs::quillmart),
    (Bug::HeirForgetsRuleBacklog, programs::pinned_reach),
    (Bug::HeirHasNoReminders, programs::quillmart),
    (Bug::HeirForgetsDedupRecords, programs::quillmart),
    (Bug::HeirForgetsWatermarks, programs::quillmart),
    (Bug::MergeSpreadsDoubt, programs::quillmart),
];

/// Bugs in rows, and in what they take along when they are handed over.
const ROWS: [Bug; 3] = [Bug::RowShowsFirstFacts, Bug::HandOverForgetsRecipients, Bug::HandOverChecksAgain];

fn first_failure(under_test: &ProgramUnderTest, options: &Options) -> Option<(u64, Violation)> {
    survey(under_test, 0..SEEDS, options, programs::cores()).failures.into_iter().next()
}

#[test]
fn every_bug_planted_in_the_runtime_is_caught() {
    let (quillmart, reach, ledger) = (programs::quillmart(), programs::pinned_reach(), programs::pinned_open_ledger());
    let (several_keys, shop) = (programs::several_keys(), programs::shop());
    let (late_faults, poll) = (programs::late_faults(), programs::pinned_poll());
    for &bug in Bug::ALL {
        let under_test = match bug {
            _ if FLOW_CONTROL.iter().any(|(planted, ..)| *planted == bug) => continue,
            _ if ROWS.contains(&bug) => continue,
            _ if RECUTS.iter().any(|(planted, _)| *planted == bug) => continue,
            // These show only with short lifetimes, which have tests of their own.
            Bug::ExpiresAtOnce | Bug::ExpiryIgnoresDigest | Bug::ExpiryIgnoresLocks | Bug::ExpiryLeavesNoMarker => {
                continue;
            }
            Bug::TombstonesAreNotCopied | Bug::NewFactKeepsOldStamp => continue,
            // These show only in a program that erases, which has tests of its own.
            Bug::ErasureIgnoresLocks | Bug::ErasureOnOneReplica | Bug::ErasureSparesAnswers => continue,
            Bug::ErasureSparesOrderedValues | Bug::ErasedAnswersAreNotSwept => continue,
            Bug::CondemnationForgotten | Bug::OneTombstoneSuffices => continue,
            // These show only in a program that answers early, which has tests of its own.
            Bug::EarlyAnswerEndsWorkflow | Bug::EarlyAnswerBeforeCommit | Bug::EarlyAnswerReplaced => continue,
            // These show only in a program with deadlines, which has tests of its own.
            Bug::LateAtOnce | Bug::LateWithoutReading => continue,
            // These show only in backups, which have tests of their own.
            Bug::BackupOfOneReplica | Bug::CutAtLastCheckpoint | Bug::CutIsNotLogged => continue,
            Bug::CutTellsClients | Bug::GatewayDropsCut => continue,
            // This only adds to the load of a slow shard, which `overload.rs` measures.
            Bug::ForwarderResends | Bug::FixedTimeout => continue,
            // This only shares a surge unevenly, which `overload.rs` measures too.
            Bug::WindowsShedApart => continue,
            // This shows only when ids are used again, which has a test of its own.
            Bug::NewcomerInheritsRpc => continue,
            // So do these, with leaders near the end of their numbers, and with keys that are pushed past their limits.
            Bug::NumbersRunIntoTheNextTerm | Bug::InheritedMergeIsForced => continue,
            Bug::SentCallStaysUnsent | Bug::SuspensionPutsCallInDoubt => continue,
            // This has a test of its own, which names the promise that it breaks.
            Bug::TrustSurvivor => continue,
            // Quillmart's workflows merge nothing. The runtime's own tests plant these.
            Bug::NoReservation | Bug::MergeIgnoresReservations => continue,
            Bug::NoPromotion | Bug::RefusedFactIsPromoted => continue,
            // This shows where keys fill, which has a test of its own.
            Bug::NoCheckForRoom => continue,
            Bug::RuleBacklogNotDurable | Bug::ProductRuleLacksATerm | Bug::LargeRunIsDropped => &reach,
            Bug::SpilledKeyForgotten => &reach,
            // Quillmart first reads a lattice from a majority of the same shard, and so hears of any new leader.
            Bug::LeaderReadUnconfirmed | Bug::LeaderReadJoinsRoundInFlight => &ledger,
            // Quillmart's first catch came only after 18,000 seeds.
            Bug::ReadShowsUnsynced => &poll,
            Bug::RetryByOwnClock | Bug::AnyVersionWillDo => &shop,
            Bug::ErrorAnsweredAfterCall | Bug::ErrorReleasesAfterCall => &late_faults,
            // These have a test of their own, which names the promise that each breaks.
            Bug::ErrorRefusesAfterChange | Bug::CancelIgnoresChanges => continue,
            // Too few seeds show these, so the runtime's own tests script them.
            Bug::StaleSnapshotChunk | Bug::JoinedFactsNotSaved | Bug::CheckTrustsTheGreatestCount => continue,
            Bug::HandOverForgetsIncarnations | Bug::RowIgnoresHeader | Bug::RowHasNoLimit => continue,
            Bug::JointReadTrustsNewFacts | Bug::JointReadShowsUnsynced | Bug::JointReadIgnoresRollback => continue,
            Bug::BudgetNotLogged | Bug::CallStartNotedLate | Bug::LowestAgeBelieved => continue,
            Bug::MergeSkipsAKey
            | Bug::MergeSplitsAKey
            | Bug::FullBeatsSealed
            | Bug::BusyBeatsShort
            | Bug::ShortForgetsAShard
            | Bug::ShortCountsHolds
            | Bug::BusyWithoutAHold
            | Bug::ReleaseSkipsAShard => &several_keys,
            _ => &quillmart,
        };
        let failure = first_failure(under_test, &Options { plant: Some(bug), ..Options::default() });
        let (seed, violation) = failure.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}, {}", violation.promise);
        assert_eq!(run(under_test, seed, &Options::default()).violation, None, "seed {seed} fails without {bug:?}");
    }
}

#[test]
fn a_mistake_about_unsent_calls_is_caught_in_either_direction() {
    let quillmart = programs::quillmart();
    for (bug, promise) in [
        (Bug::SentCallStaysUnsent, "a call that may have left is in doubt"),
        (Bug::SuspensionPutsCallInDoubt, "a call that has never left is in no doubt"),
    ] {
        let failure = first_failure(&quillmart, &Options { plant: Some(bug), ..Options::default() });
        let (seed, violation) = failure.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}");
        assert_eq!(violation.promise, promise);
        assert_eq!(run(&quillmart, seed, &Options::default()).violation, None, "seed {seed} fails without {bug:?}");
    }
}

#[test]
fn every_bug_planted_in_rows_is_caught() {
    let (limits, options) = (programs::limits(), Options { push_limits: true, ..Options::default() });
    for bug in ROWS {
        let failure = first_failure(&limits, &Options { plant: Some(bug), ..options.clone() });
        let (seed, violation) = failure.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}, {}", violation.promise);
        assert_eq!(run(&limits, seed, &options).violation, None, "seed {seed} fails without {bug:?}");
    }
}

#[test]
fn every_bug_planted_in_recuts_is_caught() {
    for (bug, make) in RECUTS {
        let (under_test, options) = (make(), Options { recut: true, ..Options::default() });
        let failure = first_failure(&under_test, &Options { plant: Some(bug), ..options.clone() });
        let (seed, violation) = failure.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}, {}", violation.promise);
        assert_eq!(run(&under_test, seed, &options).violation, None, "seed {seed} fails without {bug:?}");
    }
}

#[test]
fn an_outcome_that_reaches_the_next_request_with_the_same_id_is_caught() {
    let (quillmart, options) = (programs::quillmart(), Options { reuse_ids: true, ..Options::default() });
    let summary = survey(&quillmart, 0..200, &options, programs::cores());
    assert_eq!(summary.failures, []);
    assert!(summary.counts.keys().any(|path| path.ends_with("id taken from an unanswered request")), "{summary}");

    let planted = Options { plant: Some(Bug::NewcomerInheritsRpc), ..options };
    let (seed, violation) = first_failure(&quillmart, &planted).expect("the bug is caught");
    println!("seed {seed}, {violation}");
    assert!(seed < 200, "the seed is one that passes without the bug");
}

#[test]
fn a_leader_that_runs_past_the_end_of_its_numbers_is_caught() {
    let options = Options { spend_numbers: true, ..Options::default() };
    let violation = caught(&programs::quillmart(), options, "leader began a new term", Bug::NumbersRunIntoTheNextTerm);
    assert!(!violation.evidence.contains("numbers.rs"), "it is the harm that is seen, and not the assertion");
}

#[test]
fn a_key_that_holds_more_than_its_bound_is_caught() {
    let options = Options { push_limits: true, ..Options::default() };
    let violation = caught(&programs::limits(), options, "a key reached its bound", Bug::InheritedMergeIsForced);
    assert_eq!(violation.promise, "a key holds at most its limit for each replica");
}

#[test]
fn a_refusal_of_a_workflow_that_has_changed_something_is_caught() {
    let half_done = programs::half_done();
    for (bug, promises) in [
        (
            Bug::ErrorRefusesAfterChange,
            &["a fault after an effect is left to an operator", "the same answer as the reference"][..],
        ),
        (Bug::CancelIgnoresChanges, &["a workflow that has changed something is never refused"]),
    ] {
        let planted = Options { plant: Some(bug), ..Options::default() };
        let failure = survey(&half_done, 0..300, &planted, programs::cores()).failures.into_iter().next();
        let (seed, violation) = failure.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        assert!(promises.contains(&violation.promise), "{bug:?}, seed {seed}: {violation}");
        assert_eq!(run(&half_done, seed, &Options::default()).violation, None, "seed {seed} fails without {bug:?}");
    }
}

#[test]
fn a_call_of_a_workflow_from_before_a_forced_recovery_is_caught() {
    let (shop, planted) = (programs::shop(), Options { plant: Some(Bug::TrustSurvivor), ..Options::default() });
    let (seed, violation) = first_failure(&shop, &planted).expect("the bug is caught");
    println!("seed {seed}, {violation}");
    assert_eq!(violation.promise, "a workflow from before a forced recovery makes no call");
    assert_eq!(run(&shop, seed, &Options::default()).violation, None, "seed {seed} fails without the bug");
}

#[test]
fn a_full_key_that_takes_a_new_fact_is_caught() {
    let options = Options { push_limits: true, ..Options::default() };
    // Under a limit of 1, counts that leave no room nearly always mean that there is none. A read finds some under a higher one.
    for (under_test, path) in
        [(programs::limits(), "counts left no room"), (programs::several_keys(), "key read to find room")]
    {
        let violation = caught(&under_test, options.clone(), path, Bug::NoCheckForRoom);
        assert_eq!(violation.promise, "a full key takes no new fact");
    }
}

/// The first 200 seeds must pass with these options, and take `path`. Returns the first failure with the bug.
fn caught(under_test: &ProgramUnderTest, options: Options, path: &str, bug: Bug) -> Violation {
    let summary = survey(under_test, 0..200, &options, programs::cores());
    assert_eq!(summary.failures, []);
    assert!(summary.counts.keys().any(|name| name.ends_with(path)), "{summary}");

    let (seed, violation) =
        first_failure(under_test, &Options { plant: Some(bug), ..options.clone() }).expect("it is caught");
    println!("seed {seed}, {violation}");
    assert_eq!(run(under_test, seed, &options).violation, None, "seed {seed} fails without {bug:?}");
    violation
}

/// Most of a bug's scenarios must break its promise, and none may do that without it.
#[test]
fn every_bug_planted_in_flow_control_is_caught() {
    std::thread::scope(|scope| {
        for (bug, make, seeds, promise) in FLOW_CONTROL {
            scope.spawn(move || {
                let under_test = make();
                let report =
                    |seed, plant| run(&under_test, seed, &Options { plant, overload: true, ..Options::default() });
                let broken = Vec::from_iter(seeds.iter().map(|&seed| Some(report(seed, Some(bug)).violation?.promise)));
                let catches = broken.iter().filter(|&&it| it == Some(promise)).count();
                assert!(catches > seeds.len() / 2, "with {bug:?}, seeds {seeds:?} break {broken:?}");
                for &seed in seeds {
                    let figures = report(seed, None).figures;
                    assert!(figures.contains(&format!("kept   {promise}")), "seed {seed}, without {bug:?}: {figures}");
                }
            });
        }
    });
}

#[test]
fn every_mistake_planted_in_the_compiler_is_caught() {
    let cases = [
        (programs::routed_by_the_wrong_key(), "the same operations as the reference"),
        (programs::commit_as_release(), "the same operations as the reference"),
        (programs::merge_not_awaited(), "the same answer as the reference"),
        (programs::rule_left_out(), "rules reach their fixed point"),
        (programs::self_join_on_deltas(), "rules reach their fixed point"),
    ];
    for (under_test, promise) in cases {
        assert_eq!(
            first_failure(&under_test, &Options::default()).map(|(_, violation)| violation.promise),
            Some(promise)
        );
    }
}

#[test]
fn a_failure_shrinks_to_a_few_requests_and_faults() {
    let (under_test, options) =
        (programs::quillmart(), Options { plant: Some(Bug::AnswerForgotten), ..Options::default() });
    let (seed, violation) = first_failure(&under_test, &options).expect("the bug is caught");
    let keep = shrink(&under_test, seed, &options);
    assert!(keep.len() <= 6, "{keep:?}");
    let replayed = run(&under_test, seed, &Options { keep: Some(keep), ..options.clone() });
    assert_eq!(replayed.violation.map(|violation| violation.promise), Some(violation.promise));
}
