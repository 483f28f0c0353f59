//! The simulator's seeds again, with roles that share their nodes.

use becalm_sim::{Options, ProgramUnderTest, run, survey};
use becalm_sim_tests as programs;

fn combined() -> Options {
    Options { combine: true, ..Options::default() }
}

#[track_caller]
fn check(under_test: ProgramUnderTest, seeds: u64) {
    assert_eq!(survey(&under_test, 0..seeds, &combined(), programs::cores()).failures, []);
}

#[test]
fn quillmart_keeps_its_promises_on_shared_nodes() {
    check(programs::quillmart(), 4000);
}

#[test]
fn the_other_examples_keep_their_promises_on_shared_nodes() {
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
fn edits_limits_and_steps_on_several_keys_keep_their_promises_on_shared_nodes() {
    for program in [programs::shop, programs::limits, programs::several_keys, programs::late_faults] {
        check(program(), 400);
    }
}

#[test]
fn seeds_draw_every_way_to_put_three_roles_in_tiers() {
    let (under_test, options) = (programs::quillmart(), Options { trace: true, requests: Some(1), ..combined() });
    let traces: Vec<_> = (0..60).map(|seed| run(&under_test, seed, &options).trace).collect();
    for tier in ["Cart+Checkout+Stock:", "Cart+Checkout:", "Cart+Stock:", "Checkout+Stock:"] {
        assert!(traces.iter().flat_map(|trace| trace.lines()).any(|line| line.starts_with(tier)), "no seed has {tier}");
    }
}
