//! A forced recovery forgets workflows, or the ends of their journals. The keys that they held may have been paid for.

use std::collections::BTreeSet;

use becalm_node::{NodeId, SECOND, WaitsFor};

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::reconciling::{mark_sealed, recover_and_hold, resume};
use crate::stocked;

const SURVIVOR: NodeId = FLOWS[2];

/// Loses the disks of all but the survivor, which has been cut off, and founds the shard from that.
fn recover(cluster: &mut Cluster) {
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.clear();
    cluster.cut_links.clear();
    cluster.stuck = None;
    cluster.found(SURVIVOR);
    cluster.wait(10 * SECOND);
}

fn charges(cluster: &Cluster) -> usize {
    BTreeSet::from_iter(&cluster.calls).len()
}

/// Cancels the one thing that waits for an operator.
fn cancel_what_is_listed(cluster: &mut Cluster) {
    let leader = cluster.leader(FLOWS);
    let [workflow] = cluster.status(leader).errored[..] else { panic!("{:?}", cluster.workflows(leader)) };
    let listed = cluster.workflows(leader).into_iter().find(|it| it.workflow == workflow).unwrap();
    assert!(listed.waits_for == WaitsFor::Operator && listed.key == "6b");
    // A key in doubt is cancelled, and a workflow from before the recovery is abandoned.
    assert!(if listed.identity.is_empty() { listed.may_be_cancelled } else { listed.may_be_abandoned });
    cluster.end(leader, workflow);
    cluster.wait(5 * SECOND);
}

/// A checkout of `k` has made its call, and the survivor has heard nothing of it.
fn with_a_forgotten_checkout() -> Cluster {
    let mut cluster = stocked(2);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster
}

/// A checkout of `k` holds its seal and waits for its take, which is the last that the survivor hears.
fn with_a_journal_that_ends_at_the_take(units: usize) -> Cluster {
    let mut cluster = stocked(units);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND);
    cluster.cut_off.insert(SURVIVOR);
    cluster
}

#[test]
fn a_key_that_a_forgotten_workflow_held_stays_frozen_and_is_listed() {
    let mut cluster = with_a_forgotten_checkout();
    recover(&mut cluster);
    assert_eq!(["add k b", "buy k 2", "buy j 1"].map(|it| cluster.ask(it)), ["504", "504", "sealed "]);
    assert_eq!(charges(&cluster), 2);
    cluster.start(cluster.leader(FLOWS));
    cluster.wait(10 * SECOND);
    assert_eq!((cluster.status(cluster.leader(FLOWS)).errored.len(), charges(&cluster)), (1, 2));
}

#[test]
fn once_an_operator_has_reopened_it_the_same_request_is_charged_under_the_same_key() {
    let mut cluster = with_a_forgotten_checkout();
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy k 1"), "504");
    cancel_what_is_listed(&mut cluster);
    assert_eq!((cluster.ask("buy k 1"), charges(&cluster)), ("sealed a".into(), 1));
    assert!(cluster.status(cluster.leader(FLOWS)).errored.is_empty());
}

#[test]
pub fn a_workflow_that_was_only_interrupted_goes_on() {
    let mut cluster = with_a_journal_that_ends_at_the_take(1);
    recover(&mut cluster);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.quiesce();
    assert!(cluster.status(cluster.leader(FLOWS)).errored.is_empty());
}

#[test]
fn a_workflow_that_may_have_paid_in_what_was_forgotten_does_not_reopen_its_key() {
    let mut cluster = with_a_journal_that_ends_at_the_take(1);
    cluster.stuck = Some("k");
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    assert_eq!(charges(&cluster), 1);
    cluster.cut_off.extend(UNITS);
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.remove(&SURVIVOR);
    cluster.found(SURVIVOR);
    cluster.wait(10 * SECOND);
    cluster.cut_off.clear();
    assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["504"; 2]);
    cancel_what_is_listed(&mut cluster);
    assert_eq!(["buy k 1", "add k b"].map(|it| cluster.ask(it)), ["Unavailable", "Done"]);
}

#[test]
fn a_workflow_whose_release_was_forgotten_does_not_commit_over_later_adds() {
    let mut cluster = with_a_journal_that_ends_at_the_take(1);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("add k b"), "Done", "the take has given up");
    recover(&mut cluster);
    assert_eq!((cluster.ask("read k"), charges(&cluster)), ("open ab".into(), 0));
    cancel_what_is_listed(&mut cluster);
    assert_eq!(["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), ["500", "sealed ab"]);
}

#[test]
fn a_key_stays_frozen_when_every_replica_of_its_workflow_is_lost() {
    let mut cluster = with_a_forgotten_checkout();
    cluster.cut_off.clear();
    FLOWS.into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    cluster.run_until(|cluster| FLOWS.into_iter().any(|node| cluster.status(node).needs_founding));
    cluster.found(FLOWS.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap());
    cluster.wait(10 * SECOND);
    cluster.ask("buy k 2");
    assert_eq!(charges(&cluster), 1, "the key of a forgotten workflow is open");
}

#[test]
fn a_seal_that_waits_for_a_key_in_doubt_goes_on_waiting_after_another_recovery() {
    let mut cluster = with_a_forgotten_checkout();
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy k 2"), "504");
    recover(&mut cluster);
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
}

#[test]
fn a_seal_that_waits_for_a_key_in_doubt_goes_on_waiting_while_the_keys_shard_is_away() {
    let meanwhile: [fn(&mut Cluster); 2] = [|_| {}, |cluster| cluster.start(cluster.leader(FLOWS))];
    for meanwhile in meanwhile {
        let mut cluster = with_a_forgotten_checkout();
        recover(&mut cluster);
        assert_eq!(cluster.ask("buy k 1"), "504");
        cluster.cut_off.extend(SETS);
        meanwhile(&mut cluster);
        cluster.wait(10 * SECOND);
        cluster.cut_off.clear();
        cluster.wait(10 * SECOND);
        cancel_what_is_listed(&mut cluster);
        assert_eq!(cluster.ask("buy k 1"), "sealed a", "a request that has paid is told that it has not");
    }
}

#[test]
pub fn a_seal_whose_success_was_forgotten_does_not_give_up_while_the_keys_shard_is_away() {
    let mut cluster = stocked(2);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.cut_off.insert(SURVIVOR);
    cluster.cut_links.clear();
    cluster.stuck = Some("k");
    cluster.wait(2 * SECOND);
    assert_eq!(charges(&cluster), 1);
    SETS.into_iter().for_each(|node| cluster.cut_links.extend(FLOWS.map(|flow| (flow, node))));
    FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    (cluster.cut_off, cluster.stuck) = Default::default();
    cluster.found(SURVIVOR);
    cluster.wait(10 * SECOND);
    cluster.cut_links.clear();
    cluster.wait(10 * SECOND);
    cluster.answer_halted_calls(200);
    assert_eq!(cluster.ask("buy k 1"), "sealed a", "a request that has paid is told that it has not");
}

#[test]
fn a_workflow_that_finds_its_own_seal_committed_does_not_answer_that_it_has_released_it() {
    let mut cluster = with_a_journal_that_ends_at_the_take(1);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    cluster.wait(5 * SECOND);
    recover(&mut cluster);
    assert_eq!(cluster.ask("read k"), "sealed a");
    assert_ne!(cluster.ask("buy k 1"), "Unavailable", "a request that has paid is told that it has not");
}

#[test]
fn nor_is_it_answered_as_if_it_had_done_nothing_when_an_operator_ends_it() {
    let mut cluster = with_a_journal_that_ends_at_the_take(1);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    recover(&mut cluster);
    cluster.wait(40 * SECOND);
    let leader = cluster.leader(FLOWS);
    cluster.end(leader, cluster.status(leader).errored[0]);
    assert_eq!(cluster.ask("buy k 1"), "500", "a request that has paid is told that it was cancelled");
}

/// Each of the shard's commits takes a second or more.
#[test]
fn a_seal_that_is_queued_behind_a_key_in_doubt_gives_up_although_its_own_shard_stays_slow() {
    let mut cluster = with_a_forgotten_checkout();
    recover(&mut cluster);
    assert_eq!(cluster.ask("buy k 2"), "504");
    cluster.hung_logs.extend(FLOWS.map(|node| (node, Default::default())));
    let leader = cluster.leader(FLOWS);
    cluster.send("buy k 3");
    for n in 0..20 {
        cluster.send(&format!("pay j{n}"));
        cluster.wait(SECOND + SECOND / 10);
        FLOWS.into_iter().for_each(|node| while cluster.sync_one(node) {});
        let is_waiting = cluster.workflows(leader).iter().any(|it| it.identity == "33");
        assert!(if n == 0 { is_waiting } else { n < 8 || !is_waiting }, "after {n} commits");
    }
    cluster.hung_logs.clear();
    assert_eq!((cluster.ask("buy k 3"), charges(&cluster)), ("Unavailable".into(), 1));
}

#[test]
fn an_operator_does_not_reopen_a_key_that_a_forgotten_commit_has_sealed_at_one_replica() {
    let mut cluster = with_a_forgotten_checkout();
    cluster.disconnect(&FLOWS, &SETS[1..]);
    cluster.disconnect(&SETS[..1], &SETS[1..]);
    cluster.stuck = None;
    cluster.wait(5 * SECOND);
    cluster.kill(SETS[0]);
    recover(&mut cluster);
    // This request finds the key in doubt. It will release the key, since its take gives up.
    cluster.disconnect(&FLOWS, &UNITS);
    assert_eq!(cluster.ask("buy k 2"), "504");
    cancel_what_is_listed(&mut cluster);
    let is_acknowledged = cluster.ask("add k b") == "Done";
    cluster.start(SETS[0]);
    cluster.wait(10 * SECOND);
    assert!(!is_acknowledged || cluster.ask("read k").contains('b'), "a seal has erased an acknowledged add");
}

#[test]
fn a_key_is_paid_for_once_when_every_disk_that_knew_of_its_checkout_is_lost() {
    let mut cluster = stocked(2);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(5 * SECOND);
    cluster.cut_off.extend([SURVIVOR, SETS[2]]);
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    recover_and_hold(&mut cluster, &[FLOWS, SETS]);
    assert_eq!(cluster.ask("buy k 2"), "503");
    mark_sealed(&mut cluster, "k");
    resume(&mut cluster);
    assert_eq!(cluster.ask("buy k 2"), "Sealed");
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
}

/// The sealed replica is cut off at each point of the rival's seal, so that it may answer the probe and not the fence.
#[test]
fn a_key_whose_forgotten_commit_reached_one_replica_is_not_paid_for_again() {
    for (sealed, packets) in SETS.into_iter().flat_map(|node| (0..3).map(move |packets| (node, packets))) {
        let mut cluster = stocked(2);
        assert_eq!(cluster.ask("add k a"), "Done");
        cluster.cut_off.insert(FLOWS[2]);
        (cluster.stuck, cluster.hangs) = (Some("k"), true);
        assert_eq!(cluster.ask("buy k 1"), "504");
        let others = Vec::from_iter(SETS.into_iter().filter(|&it| it != sealed));
        cluster.cut_off.extend(&others);
        cluster.stuck = None;
        cluster.answer_calls();
        cluster.drain();
        FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
        cluster.cut_off.clear();
        cluster.disconnect(&SETS, &SETS);
        cluster.found(SURVIVOR);
        cluster.wait(10 * SECOND);

        cluster.cut_off.insert(others[0]);
        cluster.history.clear();
        cluster.send("buy k 2");
        let limit = cluster.now + SECOND;
        cluster.run_until(|it| it.packets(&FLOWS, &[sealed]).len() > packets || it.now >= limit);
        cluster.disconnect(&FLOWS, &[sealed]);
        cluster.wait(SECOND / 10);
        cluster.cut_off.clear();
        cluster.wait(10 * SECOND);
        assert_eq!(charges(&cluster), 1, "the key is paid for twice after {packets} packets");
        cluster.cut_links.clear();
        cluster.wait(10 * SECOND);
        assert_eq!((cluster.ask("read k"), charges(&cluster)), ("sealed a".into(), 1));
    }
}
