//! The records by which folds happen only once do not keep large values in memory.

use becalm_node::*;

use crate::cluster::{Cluster, UNITS};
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
    cluster.disconnect(&UNITS, &crate::cluster::FLOWS);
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
