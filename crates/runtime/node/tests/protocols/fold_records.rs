//! The records by which folds happen only once do not keep large values in memory.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, UNITS};
use crate::program::ROLES;

const VALUE: usize = 10_000;

/// The usual counters and ordered values, but each fold makes a large value.
static WORDY: Program = Program {
    part: Part::Role {
        role: 2,
        route: |_, _| unreachable!("it is no front"),
        workflows: &[],
        folds: &[(41, 1, |before, _| Some(vec![before.map_or(b'a', |it| it[0] + 1); VALUE].into()))],
        rules: &[],
    },
    ..ROLES[2]
};

fn wordy() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.edited_units = Some(&WORDY);
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    cluster
}

/// All of a group's state that is in memory is one value of each checkpoint. So is an entry that is yet to be applied.
#[test]
fn a_burst_of_folds_of_a_large_value_takes_little_memory() {
    let mut cluster = wordy();
    for n in 0..50 {
        assert!(cluster.ask(&format!("say k {n}")).starts_with("Folded"));
        let longest = UNITS.map(|node| cluster.data(node).longest_value());
        assert!(longest.iter().all(|&bytes| bytes < 5 * VALUE), "the records hold the values: {longest:?}");
    }
}

#[test]
fn a_large_fold_that_is_repeated_at_another_leader_happens_once_and_leaves_nothing_behind() {
    let mut cluster = wordy();
    assert!(cluster.ask("say k 1").starts_with("Folded"));
    cluster.disconnect(&UNITS, &FLOWS);
    let second = cluster.send("say k 2");
    cluster.wait(SECOND);
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.cut_links.clear();
    let [a, b] = ["a", "b"].map(|letter| Bytes::from(letter.repeat(VALUE).as_bytes()));
    assert!(cluster.answer(second) == format!("{:?}", Outcome::Folded { before: Some(a), after: b.clone() }));
    assert!(cluster.ask("hear k") == format!("{:?}", Outcome::Values(vec![Some(b)])));

    cluster.quiesce();
    (0..50).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    assert!(cluster.data(UNITS[0]).longest_value() < VALUE + 100);
}

/// Forty large folds have happened, but their workflows have not heard so, and have been suspended.
fn with_suspended_folds() -> Cluster {
    let mut cluster = wordy();
    assert!(cluster.ask("say k first").starts_with("Folded"));
    cluster.disconnect(&UNITS, &FLOWS);
    (0..40).for_each(|n| _ = cluster.send(&format!("say k {n}")));
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.wait(120 * SECOND);
    assert_eq!(cluster.figure(cluster.leader(FLOWS), "workflows_suspended"), 40);
    cluster
}

/// One watermark has been asked for and given, this long after the folds were suspended.
fn with_a_watermark_after(pause: Micros) -> Cluster {
    let mut cluster = with_suspended_folds();
    // With little memory, few workflows are being looked at, at any moment. A watermark does not pass those.
    cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    crate::edits::run(&mut cluster, None);
    cluster.wait(pause);
    cluster.history.clear();
    cluster.lost.clear();
    cluster.wait(SECOND);
    // Only the request for a watermark and its answer get through, and no fold that is sent again.
    let (flows, units) = (cluster.leader(FLOWS), cluster.leader(UNITS));
    cluster.lost.retain(|packet| packet.0 == units);
    cluster.deliver_lost(units, flows);
    cluster.deliver_lost(flows, units);
    cluster.wait(10 * MILLISECOND);
    cluster
}

#[test]
fn a_watermark_that_passes_suspended_folds_does_not_copy_their_large_outcomes() {
    for pause in 30..36 {
        let mut cluster = with_a_watermark_after(pause * SECOND);
        assert!(
            cluster.figure(cluster.leader(UNITS), "dedup_records") < 30,
            "it passes those that are not being looked at"
        );
        let logged: usize =
            cluster.packets(&UNITS, &UNITS[..1]).iter().chain(&cluster.packets(&UNITS, &UNITS[1..2])).sum();
        assert!(logged < 10 * VALUE, "{logged} bytes went to the log");
        cluster.cut_links.clear();
        (0..40).for_each(|n| assert!(cluster.ask(&format!("say k {n}")).starts_with("Folded")));
        let last = Bytes::from(&vec![b'a' + 40; VALUE][..]);
        assert!(cluster.ask("hear k") == format!("{:?}", Outcome::Values(vec![Some(last)])), "each fold happens once");
    }
}

#[test]
fn nor_are_those_outcomes_kept_once_their_workflows_have_ended() {
    let mut cluster = with_suspended_folds();
    cluster.cut_links.clear();
    (0..40).for_each(|n| assert!(cluster.ask(&format!("say k {n}")).starts_with("Folded")));
    cluster.quiesce();
    (0..500).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    let stored: usize = cluster.data(UNITS[0]).value_sizes().iter().sum();
    assert!(stored < 20 * VALUE, "the outcomes are still stored: {stored} bytes");
}

#[test]
fn a_new_leader_finds_the_outcomes_that_nobody_needs_and_no_late_copy_folds_again() {
    let mut cluster = with_a_watermark_after(30 * SECOND);
    cluster.wait(10 * SECOND);
    let late_copies = cluster.lost.clone();
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.cut_links.clear();
    cluster.wait(3600 * SECOND);
    cluster.deliver_again(late_copies);
    (0..500).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    let stored: usize = cluster.data(UNITS[0]).value_sizes().iter().sum();
    assert!(stored < 20 * VALUE, "the outcomes are still stored: {stored} bytes");
    let last = Bytes::from(&vec![b'a' + 40; VALUE][..]);
    assert!(cluster.ask("hear k") == format!("{:?}", Outcome::Values(vec![Some(last)])), "each fold happens once");
}
