//! A recount takes away only what was sold, and a counter that it could not lower is reported until it has been.

use becalm_node::*;

use crate::cluster::{Cluster, FLOWS, UNITS};
use crate::reconciling::{bar, lower, recover_and_hold, seen};
use crate::stocked;

/// What a new leader reports.
fn refused_counts(cluster: &mut Cluster) -> u64 {
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    cluster.status(cluster.leader(UNITS)).refused_counts
}

#[test]
fn units_that_are_added_between_a_count_and_its_line_are_kept() {
    let mut cluster = stocked(3);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!((seen(&mut cluster), cluster.ask("increment u late")), (3, "Done".into()));
    for _ in 0..2 {
        assert_eq!(lower(&mut cluster, 3, 2), Finding::Changed { units: 4 });
        assert_eq!((refused_counts(&mut cluster), seen(&mut cluster)), (1, 4));
    }
    assert_eq!(lower(&mut cluster, 4, 3), Finding::Lowered { from: 4 });
    assert_eq!(cluster.ask("increment u later"), "Done");
    assert_eq!(lower(&mut cluster, 4, 3), Finding::NotLowered { units: 4 });
    assert_eq!(refused_counts(&mut cluster), 0);
}

#[test]
fn a_line_that_found_too_few_units_is_refused_once_more_have_been_added() {
    let mut cluster = stocked(1);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!(lower(&mut cluster, 1, 2), Finding::NotLowered { units: 1 });
    assert_eq!(["increment u a", "increment u b"].map(|it| cluster.ask(it)), ["Done"; 2]);
    assert_eq!(lower(&mut cluster, 1, 2), Finding::Changed { units: 3 });
}

#[test]
fn a_counter_of_which_too_many_are_held_is_reported_until_the_same_line_has_lowered_it() {
    let mut cluster = stocked(3);
    UNITS.iter().flat_map(|&from| FLOWS.map(|to| (from, to))).for_each(|link| _ = cluster.cut_links.insert(link));
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    recover_and_hold(&mut cluster, &[UNITS, FLOWS]);
    assert_eq!(lower(&mut cluster, 3, 0), Finding::TooManyHeld { held: 1 });
    assert_eq!((refused_counts(&mut cluster), bar(&mut cluster, 0, "k", "1")), (1, Finding::Done));
    cluster.wait(5 * SECOND);
    assert_eq!(refused_counts(&mut cluster), 1, "the unit that was given back is sold");
    assert_eq!((lower(&mut cluster, 3, 0), refused_counts(&mut cluster)), (Finding::Lowered { from: 1 }, 0));
}
