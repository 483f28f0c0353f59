//! A better value for a path that a key has needs no room. That must not let in a merge that was told `full`.

use becalm_node::sim_hooks::{Bug, plant};
use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, GATE, SETS};
use crate::quorums::separate_the_replicas;

#[test]
fn a_late_copy_of_a_full_merge_does_not_raise_a_path_that_another_merge_has_brought() {
    // The replica that is left out must admit a fact later, as it would if nobody had noticed its absence.
    plant(Some(Bug::NoCheckForRoom));
    let [first, _, absent] = SETS;
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.cut_off.insert(absent);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.ask("add j a"), "Done");

    // The first copy is delayed, and the one that is sent again is answered.
    cluster.lost.clear();
    cluster.disconnect(&[GATE], &[first]);
    let refused = cluster.send("raise k d9");
    cluster.wait(10 * MILLISECOND);
    let mut delayed = std::mem::take(&mut cluster.lost);
    delayed.retain(|packet| (packet.0, packet.1) == (GATE, first));
    cluster.cut_links.remove(&(GATE, first));
    assert_eq!(cluster.answer(refused), "Full");

    // The replica that was absent still has room, so it admits the same path with a lower value.
    cluster.cut_off.clear();
    assert_eq!(cluster.ask("add j a"), "Done");
    cluster.wait(200 * MILLISECOND);
    cluster.disconnect(&[SETS[1]], &[GATE]);
    assert_eq!(cluster.ask("raise k d1"), "Done");

    cluster.deliver_again(delayed);
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open abcd1", "a merge that was told `full` leaves nothing");
    assert_eq!([cluster.ask("raise k d5"), cluster.ask("read k")], ["Done", "open abcd5"]);
    plant(None);
}
