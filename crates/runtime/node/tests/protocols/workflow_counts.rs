//! A group's count of its workflows by version is exact, wherever they are kept, and however they move while it is taken.

use becalm_node::{Correction, END_OF_EXPORT, Finding, SECOND};

use crate::cluster::{Cluster, FLOWS};
use crate::suspension::suspended;

/// The number of workflows, unless the leader has yet to read some.
fn ask(cluster: &mut Cluster) -> Option<u64> {
    let found =
        cluster.reconcile(FLOWS[0], &[], Correction::CountWorkflows { replica: FLOWS[0], hashes: 0..END_OF_EXPORT });
    let Finding::Workflows { counts, end: END_OF_EXPORT } = found else { panic!("{found:?}") };
    counts.map(|counts| counts.iter().map(|it| it.1).sum())
}

fn count(cluster: &mut Cluster) -> u64 {
    (0..100).find_map(|_| ask(cluster)).expect("the count ends")
}

fn begin_waits(cluster: &mut Cluster, key: &str, count: usize) {
    for n in 0..count {
        cluster.send(&format!("ship {key} {n}"));
        cluster.drain();
    }
}

#[test]
fn workflows_that_move_while_they_are_counted_are_counted_once() {
    let cluster = &mut Cluster::tuned(|it| it.suspend_after = SECOND);
    begin_waits(cluster, "early", 600);
    begin_waits(cluster, "left", 600);
    cluster.wait(15 * SECOND);
    assert_eq!((suspended(cluster), ask(cluster)), (1200, None));

    begin_waits(cluster, "late", 50);
    assert_eq!(cluster.ask("add early a"), "Done");
    cluster.wait(30 * SECOND);
    assert_eq!((suspended(cluster), count(cluster)), (650, 650));
    begin_waits(cluster, "new", 3);
    assert_eq!((suspended(cluster), ask(cluster)), (650, Some(653)));

    let leader = cluster.leader(FLOWS);
    cluster.kill(leader);
    cluster.start(leader);
    cluster.wait(10 * SECOND);
    assert_eq!(count(cluster), 653);
    ["left", "late", "new"].iter().for_each(|key| assert_eq!(cluster.ask(&format!("add {key} a")), "Done"));
    cluster.wait(60 * SECOND);
    assert_eq!(ask(cluster), Some(0));
}
