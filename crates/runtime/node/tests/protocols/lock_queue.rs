//! Many workflows that seal one key at once. None may be told `unavailable` while the key's shard can be reached.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::program::HESITANT;
use crate::stocked;

/// The answers to 40 checkouts of `k`, sent together, when each round trip to its replicas takes 80 ms.
fn answers_to_a_burst(cluster: &mut Cluster) -> Vec<String> {
    cluster.disconnect(&SETS, &FLOWS);
    let (leader, buys) = (cluster.leader(FLOWS), Vec::from_iter((0..40).map(|n| cluster.send(&format!("buy k {n}")))));
    for _ in 0..100 {
        cluster.wait(80 * MILLISECOND);
        let replies: Vec<_> = cluster.lost.drain(..).filter(|packet| packet.1 == leader).collect();
        replies
            .iter()
            .for_each(|(from, _, bytes)| cluster.input(leader, becalm_node::Input::Packet { from: *from, bytes }));
    }
    buys.into_iter().map(|buy| cluster.answer(buy)).collect()
}

#[test]
fn those_that_wait_for_a_key_which_is_held_only_briefly_are_told_busy() {
    let mut cluster = Cluster::new();
    cluster.edited = Some(&HESITANT);
    FLOWS.into_iter().for_each(|node| cluster.start(node));
    cluster.quiesce();
    let answers = answers_to_a_burst(&mut cluster);
    assert_eq!(answers[0], "sealed ");
    assert_eq!(answers[1..], ["Busy"; 39]);
}

#[test]
fn those_that_wait_for_a_key_which_is_sealed_are_all_told_so() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("buy k first"), "sealed ");
    assert_eq!(answers_to_a_burst(&mut cluster), ["Sealed"; 40]);
}

#[test]
fn those_that_wait_for_a_key_which_cannot_be_reached_do_not_give_up_one_after_another() {
    let mut cluster = Cluster::new();
    cluster.disconnect(&FLOWS, &SETS);
    let (began, buys) = (cluster.now, Vec::from_iter((0..40).map(|n| cluster.send(&format!("buy k {n}")))));
    buys.into_iter().for_each(|buy| assert_eq!(cluster.answer(buy), "Unavailable"));
    assert!(cluster.now - began < 7 * SECOND);
}
