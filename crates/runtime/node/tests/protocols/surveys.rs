//! What a new leader's survey costs, when the cache is full of what ended workflows have left.

use becalm_node::{SECOND, metered};

use crate::cluster::{Cluster, FLOWS};
use crate::suspension::suspended;

/// The work of the seconds after an election, when one of so many suspended workflows is left.
fn work_after_an_election(ended: usize) -> usize {
    let mut cluster =
        Cluster::tuned(|it| (it.suspend_after, it.log_bytes, it.retained_bytes) = (SECOND, 1 << 30, 1 << 30));
    cluster.send("ship left 0");
    for n in 0..ended {
        cluster.send(&format!("ship k {n}"));
        cluster.drain();
    }
    cluster.wait(15 * SECOND);
    assert_eq!(suspended(&cluster), ended as u64 + 1);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(30 * SECOND);
    assert_eq!(suspended(&cluster), 1);
    cluster.kill(cluster.leader(FLOWS));
    metered(|| cluster.wait(10 * SECOND)).1
}

#[test]
fn a_survey_costs_no_more_than_in_proportion_to_the_workflows_that_have_ended() {
    let [few, many] = [1000, 4000].map(work_after_an_election);
    assert!((2 * few..6 * few).contains(&many), "{few} has grown to {many}");
}
