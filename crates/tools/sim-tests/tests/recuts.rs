//! The simulator's seeds again, with shards that are split and merged amid the faults.

use becalm_sim::{Options, ProgramUnderTest, Summary, survey};
use becalm_sim_tests as programs;

/// Half as many seeds again have roles that share their nodes.
#[track_caller]
fn check(under_test: ProgramUnderTest, seeds: u64) -> Summary {
    let [apart, combined] = [(false, seeds), (true, seeds / 2)].map(|(combine, seeds)| {
        survey(&under_test, 0..seeds, &Options { recut: true, combine, ..Options::default() }, programs::cores())
    });
    assert_eq!((&apart.failures, &combined.failures), (&vec![], &vec![]));
    apart
}

#[test]
fn quillmart_keeps_its_promises_while_its_shards_split_and_merge() {
    let summary = check(programs::quillmart(), 2000);
    for path in [
        "recut: splits",
        "recut: merges",
        "recut: aborted after its votes",
        "recut: machines whose heirs began blank",
        "node: incarnation kept out by a vote",
        "node: a call's start reordered by a merge",
        "node: request rerouted to an heir",
        "node: suspended workflow given to an heir",
    ] {
        assert!(summary.counts.contains_key(path), "no seed has `{path}`: {summary}");
    }
}

#[test]
fn the_other_examples_keep_their_promises_while_their_shards_split_and_merge() {
    for program in [
        programs::poll,
        programs::seats,
        programs::chat,
        programs::reach,
        programs::auction,
        programs::ledger,
        programs::pinned_open_ledger,
    ] {
        check(program(), 200);
    }
}

#[test]
fn edits_limits_rules_and_steps_on_several_keys_keep_their_promises_while_shards_split_and_merge() {
    for program in [programs::shop, programs::limits, programs::rules, programs::several_keys, programs::oddments] {
        check(program(), 300);
    }
}
