//! Bugs that are still open. Each test asserts what is promised, and is expected to fail with the message that it names:
//! see "Known issues" in the README. When one no longer fails, take off its `should_panic` and move it to its topic.

use crate::cluster::{Cluster, GATE, SETS};

/// The gateway reads nothing meanwhile, so all that a replica has sent it is still in that replica's memory.
#[test]
#[should_panic(expected = "a replica holds more copies of a key than its budget allows")]
fn reads_of_one_large_key_stay_within_a_replicas_budget() {
    const BUDGET: usize = 16 << 20;
    let mut cluster = Cluster::tuned(|tuning| tuning.flow_bytes = BUDGET);
    assert_eq!(cluster.ask(&format!("add k {}", "x".repeat(4 << 20))), "Done");
    cluster.quiesce();
    cluster.disconnect(&SETS, &[GATE]);
    (0..16).for_each(|_| _ = cluster.send("read k"));
    cluster.drain();
    let held = SETS.map(|node| cluster.lost.iter().filter(|it| it.0 == node).map(|it| it.2.len()).sum::<usize>());
    assert!(
        held.iter().all(|&it| it <= BUDGET),
        "a replica holds more copies of a key than its budget allows: {held:?}"
    );
}
