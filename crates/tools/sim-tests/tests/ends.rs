//! Troubles end with their cause. At 80% of the peak comes one brief fault. Five seconds after it, plus the time that its backlog
//! needs, goodput and p99 must be as before.
//!
//! A seed's last digit is its fault, and its tens choose a round trip of 0, 10 or 100 ms. To see a seed second by second:
//! `cargo run -p becalm-sim-tests --example simulate -- bundles --overload --ends --seed SEED`.

use becalm_sim::{Options, ProgramUnderTest, Violation, run};
use becalm_sim_tests as programs;

/// Each run takes about 600 MB.
const AT_ONCE: usize = 8;
/// The seeds of `bundles` whose trouble outlasts its cause.
const LASTING: &[u64] = &[0, 2, 7, 9, 17, 20, 21, 23, 27, 29];

/// The figures of those seeds that miss a target. It fails at once if an answer is wrong.
fn misses(make: fn() -> ProgramUnderTest, seeds: impl Iterator<Item = u64>) -> String {
    let (seeds, options) = (Vec::from_iter(seeds), Options { overload: true, ends: true, ..Options::default() });
    let miss = |&seed: &u64| {
        let report = run(&make(), seed, &options);
        let violation @ Violation { is_missed_target, .. } = &report.violation?;
        assert!(is_missed_target, "seed {seed}: {violation}");
        Some(format!("seed {seed}: {}", report.figures))
    };
    std::thread::scope(|scope| {
        let shares = seeds.chunks(seeds.len().div_ceil(AT_ONCE));
        let threads =
            Vec::from_iter(shares.map(|seeds| scope.spawn(|| String::from_iter(seeds.iter().filter_map(miss)))));
        threads.into_iter().map(|thread| thread.join().expect("no answer is wrong")).collect()
    })
}

#[test]
fn workflows_are_served_as_before_soon_after_a_brief_fault() {
    let misses = misses(programs::bundles, (0..30).filter(|seed| !LASTING.contains(seed)));
    assert!(misses.is_empty(), "{misses}");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a backlog outlasts its cause")]
fn workflows_are_served_as_before_soon_after_any_brief_fault() {
    let misses = misses(programs::bundles, LASTING.iter().copied());
    assert!(misses.is_empty(), "a backlog outlasts its cause: {misses}");
}
