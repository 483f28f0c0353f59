//! A volume that is mounted again after its replica has caught up on another still has the facts that only it was given.

use becalm_node::MILLISECOND;

use crate::cluster::{Cluster, FLOWS, GATE, SETS};
use crate::quorums::{lose_the_disk, separate_the_replicas};

// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "a merge that was told `full` leaves nothing")]
fn a_volume_that_comes_back_does_not_bring_a_fact_that_a_workflow_was_told_is_full() {
    let replica = SETS[0];
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&[GATE], &[replica]);
    cluster.disconnect(&SETS, &FLOWS);
    let pay = cluster.send("pay k 1");
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    // The check finds room. Only `replica` stores the merge, and the leader does not hear so.
    let leader = cluster.leader(FLOWS);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    cluster.wait(10 * MILLISECOND);
    cluster.disconnect(&FLOWS, &SETS);

    let (volume, anchor) = (cluster.data(replica), cluster.anchors[&replica]);
    cluster.cut_links.retain(|&(from, to)| from != replica && to != replica || from == leader || to == leader);
    lose_the_disk(&mut cluster, replica);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(pay), "Full");

    cluster.anchors.insert(replica, anchor);
    cluster.restart_with(replica, volume);
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open abc", "a merge that was told `full` leaves nothing");
}
