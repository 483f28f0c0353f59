//! The examples keep serving through each kind of overload. To see a seed's figures:
//! `cargo run -p becalm-sim-tests --example simulate -- NAME --overload --seed SEED | tail -12`.

use becalm_sim::{Options, ProgramUnderTest, run, survey};
use becalm_sim_tests as programs;

fn overload() -> Options {
    Options { overload: true, ..Options::default() }
}

/// Any six seeds in a row have each kind of trouble.
#[track_caller]
fn check(under_test: ProgramUnderTest, seeds: u64) {
    assert_eq!(survey(&under_test, 0..seeds, &overload(), programs::cores()).failures, []);
}

#[test]
fn quillmart() {
    check(programs::quillmart(), 12);
}

#[test]
fn poll() {
    check(programs::poll(), 6);
}

/// In seed 0 a gateway that was short of memory dropped the requests that it had sent, and kept those in its queue.
#[test]
fn seats() {
    check(programs::seats(), 6);
}

/// In seed 1 one client's merges kept a leader too busy to lead, since only its followers' grants held them back.
#[test]
fn chat() {
    check(programs::chat(), 6);
}

#[test]
fn auction() {
    check(programs::auction(), 6);
}

#[test]
fn a_seed_gives_the_same_overload_every_time() {
    let [first, second] = [(); 2].map(|()| run(&programs::poll(), 0, &overload()));
    assert_eq!((first.figures, first.counts, first.traffic), (second.figures, second.counts, second.traffic));
}
