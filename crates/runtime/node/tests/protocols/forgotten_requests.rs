//! A request that a recovery has forgotten whole, and that a recount includes, counts once although its client repeats it.

use becalm_node::*;

use crate::cluster::{FLOWS, UNITS};
use crate::early_answers::scripted;
use crate::reconciling::{lower, recover_and_hold, resume, seen};
use crate::scripts::STOCK;
use crate::stocked;

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the take has counted twice")]
fn a_forgotten_take_counts_once_although_it_is_not_barred() {
    let mut cluster = scripted(|_| {});
    cluster.cut_off.extend([FLOWS[2], UNITS[2]]);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("run k 0 tC"), ":took:committed");
    recover_and_hold(&mut cluster, &[FLOWS, UNITS]);
    assert_eq!(lower(&mut cluster, STOCK, STOCK - 1), Finding::Lowered { from: STOCK });
    resume(&mut cluster);
    cluster.ask("run k 0 tC");
    assert_eq!(seen(&mut cluster), STOCK - 1, "the take has counted twice");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the increment has counted twice")]
fn so_does_a_forgotten_increment_that_has_no_once() {
    let mut cluster = stocked(3);
    cluster.cut_off.extend([FLOWS[2], UNITS[2]]);
    cluster.wait(5 * SECOND);
    assert_eq!(["increment u late", "buy j 1", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "sealed ", "sealed "]);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!(lower(&mut cluster, 3, 2), Finding::Lowered { from: 3 });
    resume(&mut cluster);
    assert_eq!(cluster.ask("increment u late"), "Done");
    assert_eq!(seen(&mut cluster), 2, "the increment has counted twice");
}
