//! The hops and syncs that the simulator counts.

use std::collections::BTreeMap;

use becalm_sim::{Builds, latencies};
use becalm_sim_tests as programs;

#[test]
fn show() {
    for (name, make) in programs::ALL {
        let under_test = make();
        let mut all = BTreeMap::<_, [BTreeMap<(u64, u64), u64>; 2]>::new();
        for (index, builds) in [Builds::Unoptimised, Builds::Optimised].into_iter().enumerate() {
            for seed in 0..30 {
                for it in latencies(&under_test, seed, builds).unwrap() {
                    *all.entry(format!("{} {:?}", it.request, it.arm)).or_default()[index]
                        .entry((it.hops, it.syncs))
                        .or_default() += 1;
                }
            }
        }
        all.iter().for_each(|(path, counts)| println!("{name} {path}: {counts:?}"));
    }
}
