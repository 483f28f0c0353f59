//! The simulator's seeds again, on machines that each run several nodes. Clients pick any gateway, in any cell.

use becalm_sim::{Options, survey};
use becalm_sim_tests as programs;

#[test]
fn quillmart_keeps_its_promises_in_cells_whose_machines_fail_whole() {
    let options = Options { cells: true, combine: true, ..Options::default() };
    assert_eq!(survey(&programs::quillmart(), 0..300, &options, programs::cores()).failures, []);
}

#[test]
fn quillmart_keeps_its_promises_in_cells_while_splits_and_merges_leave_maps_stale() {
    let options = Options { cells: true, combine: true, recut: true, ..Options::default() };
    assert_eq!(survey(&programs::quillmart(), 0..150, &options, programs::cores()).failures, []);
}
