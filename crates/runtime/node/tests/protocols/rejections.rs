//! A key whose seal has given up is reopened by the gateway that tells so, if the workflow's own shard cannot do it.

use becalm_node::{MILLISECOND, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS};
use crate::stocked;

/// One partition, between the workflows and the sets, begins just after a fence has arrived. The gateway reaches everyone.
#[test]
fn adds_go_on_in_a_partition_once_the_seal_has_been_rejected() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    let buy = cluster.send("buy k 1");
    cluster.disconnect(&SETS, &FLOWS);
    cluster.run_until(|cluster| SETS.into_iter().all(|node| cluster.figure(node, "frozen_keys") == 1));
    cluster.disconnect(&FLOWS, &SETS);
    assert_eq!(cluster.answer(buy), "Unavailable");
    cluster.wait(60 * SECOND);
    assert_eq!(cluster.ask("add j a"), "Done");
    assert_eq!(cluster.ask("add k b"), "Done", "the key is still frozen");
}

/// The sets hear the fence of `buy k 1`, and nothing more from the workflows. Nor does the gateway reach them.
fn rejected_and_frozen(cluster: &mut Cluster) {
    assert_eq!(cluster.ask("add k a"), "Done");
    let buy = cluster.send("buy k 1");
    cluster.disconnect(&SETS, &FLOWS);
    cluster.run_until(|cluster| SETS.into_iter().all(|node| cluster.figure(node, "frozen_keys") == 1));
    cluster.disconnect(&[&FLOWS[..], &[GATE]].concat(), &SETS);
    assert_eq!(cluster.answer(buy), "Unavailable");
}

#[test]
fn the_gateway_reopens_the_key_however_late_it_reaches_the_sets() {
    let mut cluster = stocked(1);
    rejected_and_frozen(&mut cluster);
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    cluster.wait(150 * SECOND);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("add k b"), "Done");
}

#[test]
fn so_does_a_gateway_that_tells_the_answer_again() {
    let mut cluster = stocked(1);
    rejected_and_frozen(&mut cluster);
    cluster.start(GATE);
    cluster.wait(60 * SECOND);
    cluster.cut_links.retain(|link| link.0 != GATE);
    assert_eq!(["add k b", "buy k 1", "add k b"].map(|it| cluster.ask(it)), ["504", "Unavailable", "Done"]);
}

#[test]
#[should_panic(expected = "the key is still frozen")]
fn a_key_is_reopened_although_all_who_knew_of_the_rejection_are_gone() {
    let mut cluster = stocked(1);
    rejected_and_frozen(&mut cluster);
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    cluster.start(GATE);
    cluster.cut_links.clear();
    cluster.wait(60 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done", "the key is still frozen");
}

#[test]
fn an_answer_that_is_told_again_ends_no_later_hold_and_no_seal() {
    let mut cluster = stocked(1);
    rejected_and_frozen(&mut cluster);
    cluster.cut_links.clear();
    cluster.stuck = Some("k");
    assert_eq!(["buy k 2", "buy k 1", "add k b"].map(|it| cluster.ask(it)), ["504", "Unavailable", "504"]);
    cluster.stuck = None;
    assert_eq!(["buy k 2", "buy k 1", "add k b"].map(|it| cluster.ask(it)), ["sealed a", "Unavailable", "Sealed"]);
}

/// The forced recovery forgets the giving up, so the seal is completed under the very token that the gateway has.
/// See [`crate::trusted_survivors`].
pub fn a_gateway_does_not_reopen_a_key_on_the_word_of_a_shard_that_has_since_been_recovered() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    let buy = cluster.send("buy k 1");
    cluster.disconnect(&SETS, &FLOWS);
    cluster.wait(500 * MILLISECOND);
    cluster.disconnect(&[&FLOWS[..], &[GATE]].concat(), &SETS);
    cluster.cut_off.insert(FLOWS[2]);
    assert_eq!(cluster.answer(buy), "Unavailable");
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.clear();
    cluster.cut_links.retain(|link| link.0 == GATE);
    cluster.stuck = Some("k");
    cluster.found(FLOWS[2]);
    cluster.wait(10 * SECOND);
    assert!(!cluster.calls.is_empty());
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    assert_eq!((cluster.ask("add k b"), cluster.figure(GATE, "rpcs_in_flight")), ("504".into(), 0));
}
