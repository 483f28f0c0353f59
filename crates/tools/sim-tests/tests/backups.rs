//! The simulator's seeds again, with backups amid the faults. A run goes on from some of them, as if nothing later had happened.

use becalm_node::sim_hooks::Bug;
use becalm_sim::{Options, ProgramUnderTest, Summary, run, survey};
use becalm_sim_tests as programs;

fn with_backups() -> Options {
    Options { back_up: true, ..Options::default() }
}

/// Half as many seeds again have roles that share their nodes, and as many have recuts.
#[track_caller]
fn check(under_test: ProgramUnderTest, seeds: u64) -> Summary {
    let kinds = [(false, false, seeds), (true, false, seeds / 2), (false, true, seeds / 2)];
    let [plain, combined, recut] = kinds.map(|(combine, recut, seeds)| {
        survey(&under_test, 0..seeds, &Options { combine, recut, ..with_backups() }, programs::cores())
    });
    assert_eq!([&plain.failures, &combined.failures, &recut.failures], [&vec![]; 3]);
    assert!(plain.counts.contains_key("backup: restored"), "{plain}");
    plain
}

#[test]
fn quillmart_goes_on_from_a_backup_as_from_a_power_cut() {
    let summary = check(programs::quillmart(), 600);
    for path in [
        "backup: crashes at a point",
        "backup: cuts that lacked a majority",
        "backup: replicas that were restored blank",
        "backup: traces that a restore forgot",
        "node: answer or call waited for a cut",
        "node: cut closed without its opener",
    ] {
        assert!(summary.counts.contains_key(path), "no seed has `{path}`: {summary}");
    }
}

#[test]
fn the_other_examples_go_on_from_a_backup_as_from_a_power_cut() {
    for program in [
        programs::poll,
        programs::seats,
        programs::chat,
        programs::reach,
        programs::auction,
        programs::ledger,
        programs::pinned_open_ledger,
    ] {
        check(program(), 100);
    }
}

#[test]
fn edits_limits_rules_and_steps_on_several_keys_go_on_from_a_backup_as_from_a_power_cut() {
    for program in [programs::shop, programs::limits, programs::rules, programs::several_keys] {
        check(program(), 100);
    }
}

/// A replica would have to restart and end its probation while a cut is open, so `protocols/cuts.rs` scripts `CutIsNotLogged`.
#[test]
fn every_bug_planted_in_cuts_is_caught() {
    for bug in [Bug::BackupOfOneReplica, Bug::CutAtLastCheckpoint, Bug::CutTellsClients, Bug::GatewayDropsCut] {
        let (quillmart, planted) = (programs::quillmart(), Options { plant: Some(bug), ..with_backups() });
        let failure = survey(&quillmart, 0..5000, &planted, programs::cores()).failures.into_iter().next();
        let (seed, violation) = failure.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}: seed {seed}, {}", violation.promise);
        assert_eq!(run(&quillmart, seed, &with_backups()).violation, None, "seed {seed} fails without {bug:?}");
    }
}
