//! A request that a recovery has forgotten whole, and that a recount includes, counts once although its client repeats it.

use becalm_node::*;

use crate::cluster::{FLOWS, UNITS};
use crate::early_answers::scripted;
use crate::reconciling::{add_forgotten, bar, lower, recover_and_hold, resume, seen};
use crate::scripts::STOCK;
use crate::stocked;

#[test]
fn a_forgotten_take_that_is_barred_counts_once() {
    let mut cluster = scripted(|_| {});
    cluster.cut_off.extend([FLOWS[2], UNITS[2]]);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("run k 0 tC"), ":took:committed");
    recover_and_hold(&mut cluster, &[FLOWS, UNITS]);
    assert_eq!(bar(&mut cluster, 0, "k", "0"), Finding::Done);
    assert_eq!(lower(&mut cluster, STOCK, STOCK - 1), Finding::Lowered { from: STOCK });
    resume(&mut cluster);
    cluster.ask("run k 0 tC");
    assert_eq!(seen(&mut cluster), STOCK - 1, "the take has counted twice");
}

#[test]
fn a_forgotten_increment_that_a_count_names_counts_once() {
    let mut cluster = stocked(3);
    cluster.cut_off.extend([FLOWS[2], UNITS[2]]);
    cluster.wait(5 * SECOND);
    assert_eq!(["increment u late", "buy j 1", "buy k 1"].map(|it| cluster.ask(it)), ["Done", "sealed ", "sealed "]);
    recover_and_hold(&mut cluster, &[UNITS]);
    assert_eq!(add_forgotten(&mut cluster, "late", false), Finding::Added { units: 1 });
    assert_eq!(lower(&mut cluster, 4, 2), Finding::Lowered { from: 4 });
    resume(&mut cluster);
    assert_eq!(cluster.ask("increment u late"), "Done");
    assert_eq!(seen(&mut cluster), 2, "the increment has counted twice");
}
