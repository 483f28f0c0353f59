//! Exhaustive models of a design for changing a cluster that has data. The runtime does not do this yet.
//!
//!     rustc -O --edition 2021 main.rs -o resharding
//!     ./resharding         # every case; exits 1 on an unexpected result
//!     ./resharding NAME    # the cases whose names contain NAME, with their shortest counterexamples
//!
//! A *move* carries one replica's disk to another machine. A *recut* retires shards, its *sources*, and builds their
//! *heirs* from their data on the same machines. `journal/resharding.md` has the rules.
//!
//! Each model has a case in which every rule is kept, and which must hold. Each of its other cases drops one rule,
//! and must fail.

mod clocks;
mod groups;
mod moves;
mod replicas;
mod search;

use std::fmt::Debug;

use search::{check, Model};

fn main() {
    let filter = std::env::args().nth(1);
    let filter = filter.as_deref();
    let surprises = run("move", moves::MISTAKES, moves::Move, filter)
        + run("replicas", replicas::MISTAKES, replicas::Recut, filter)
        + run("groups", groups::MISTAKES, groups::Recut, filter)
        + run("clocks", clocks::MISTAKES, clocks::Merge, filter);
    std::process::exit((surprises > 0).into());
}

/// Checks a model with no mistake and with each, and returns how many results were not as expected.
fn run<K: Copy + Debug, M: Model>(title: &str, mistakes: &[K], model: fn(Option<K>) -> M, filter: Option<&str>) -> u32 {
    let mut surprises = 0;
    for mistake in [None].into_iter().chain(mistakes.iter().copied().map(Some)) {
        let name = mistake.map_or(format!("{title} safe"), |mistake| format!("{title} {mistake:?}"));
        if filter.is_some_and(|filter| !name.contains(filter)) {
            continue;
        }
        let verdict = check(&model(mistake));
        let is_expected = verdict.failure.is_some() == mistake.is_some();
        surprises += u32::from(!is_expected);
        let (what, trace) = verdict.failure.unwrap_or(("holds".into(), Vec::new()));
        println!("{name:42} {:>9} states  {what}{}", verdict.states, if is_expected { "" } else { "  UNEXPECTED" });
        trace.iter().filter(|_| filter.is_some()).for_each(|step| println!("    {step}"));
    }
    surprises
}
