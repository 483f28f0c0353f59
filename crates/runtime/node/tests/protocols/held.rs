//! What a key answers while a seal holds it, and as the commit arrives. Most schedules here are counterexamples that
//! `verify/models/seal.rs` gives for one mistake, and are run both with that mistake planted and without.

use becalm_node::{MILLISECOND, NodeId, RequestId, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS};
use crate::quorums::{ROTATIONS, lose_the_disk, separate_the_replicas};
use crate::stocked;

/// All replicas of `k` have `a`, and only this one has `b`.
fn with_a_stray_fact(holder: NodeId) -> Cluster {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    separate_the_replicas(&mut cluster);
    assert_eq!(ask_only(&mut cluster, &[holder], "add k b"), "504");
    cluster
}

/// Asks through a gateway that reaches no other replicas of `k` than these.
fn ask_only(cluster: &mut Cluster, replicas: &[NodeId], request: &str) -> String {
    cluster.cut_from_gateway.extend(SETS.into_iter().filter(|node| !replicas.contains(node)));
    let answer = cluster.ask_checked(request);
    cluster.cut_from_gateway.clear();
    answer
}

/// Begins a workflow that holds `k` until it is given to [`pay`].
fn hold(cluster: &mut Cluster) -> RequestId {
    cluster.stuck = Some("k");
    let buy = cluster.send("buy k 1");
    cluster.wait(10 * MILLISECOND);
    buy
}

/// Lets the workflow's call through, and gives its answer.
fn pay(cluster: &mut Cluster, buy: RequestId) -> String {
    cluster.stuck = None;
    cluster.answer(buy);
    cluster.ask("buy k 1")
}

#[test]
fn an_add_that_checks_for_room_at_a_held_key_is_acknowledged_only_if_the_key_has_its_facts() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    let buy = hold(&mut cluster);
    assert_eq!(cluster.ask("add k a"), "Done");
    assert_eq!([cluster.ask("add k b"), cluster.ask("add k a,b"), cluster.ask("read k")], ["504", "504", "open a"]);
    assert_eq!([pay(&mut cluster, buy), cluster.ask("read k")], ["sealed a"; 2]);
}

#[test]
pub fn a_held_key_shows_and_acknowledges_what_it_has_and_nothing_else() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask_checked("add k a"), "Done");
    let buy = hold(&mut cluster);
    assert_eq!([cluster.ask("read k"), cluster.ask_checked("add k a")], ["open a", "Done"]);
    assert_eq!(
        [cluster.ask_checked("add k b"), cluster.ask_checked("add k a,b"), cluster.ask("read k")],
        ["504", "504", "open a"]
    );
    assert_eq!([pay(&mut cluster, buy), cluster.ask("read k")], ["sealed a"; 2]);
}

/// The fence finds a stray fact. Gives a read of the two other replicas during the hold, and the sealed value.
fn read_around_a_sealed_fact([holder, fenced, absent]: [NodeId; 3]) -> [String; 2] {
    let mut cluster = with_a_stray_fact(holder);
    cluster.disconnect(&FLOWS, &[absent]);
    let buy = hold(&mut cluster);
    [ask_only(&mut cluster, &[fenced, absent], "read k"), pay(&mut cluster, buy)]
}

#[test]
fn a_read_never_shows_less_than_the_seal_gave() {
    ROTATIONS.into_iter().for_each(|it| assert_eq!(read_around_a_sealed_fact(it), ["503", "sealed ab"]));
}

/// A leader's fence finds a stray fact, and its write-back arrives only after a successor's fence has missed that fact.
/// Gives a read of the two replicas that then have it, and the sealed value.
fn read_after_a_late_write_back([holder, late, other]: [NodeId; 3]) -> [String; 2] {
    let mut cluster = with_a_stray_fact(holder);
    let leader = cluster.leader(FLOWS);
    cluster.cut_links.extend([(leader, other), (late, leader)]);
    let buy = hold(&mut cluster);
    cluster.cut_links.insert((leader, late));
    cluster.deliver_lost(late, leader);
    cluster.kill(leader);
    cluster.disconnect(&FLOWS, &[holder]);
    cluster.run_until(|cluster| !cluster.calls.is_empty());
    cluster.deliver_lost(leader, late);
    [ask_only(&mut cluster, &[holder, late], "read k"), pay(&mut cluster, buy)]
}

#[test]
fn a_fact_that_a_deposed_leader_wrote_back_is_not_shown() {
    ROTATIONS.into_iter().for_each(|it| assert_eq!(read_after_a_late_write_back(it), ["503", "sealed a"]));
}

/// The fence misses a stray fact, which a fenced replica then gets by catching up. Gives a read and a merge of that fact
/// at the two that have it, the same after a restart, and the sealed value.
fn ask_after_a_catch_up([loser, _, holder]: [NodeId; 3]) -> [String; 5] {
    let mut cluster = with_a_stray_fact(holder);
    cluster.disconnect(&FLOWS, &[holder]);
    let buy = hold(&mut cluster);
    cluster.cut_links.clear();
    lose_the_disk(&mut cluster, loser);
    let [read, add] = ["read k", "add k b"].map(|request| ask_only(&mut cluster, &[loser, holder], request));
    cluster.start(loser);
    cluster.wait(SECOND);
    let [reread, readd] = ["read k", "add k b"].map(|request| ask_only(&mut cluster, &[loser, holder], request));
    [read, add, reread, readd, pay(&mut cluster, buy)]
}

#[test]
pub fn a_fact_that_a_frozen_replica_got_by_catching_up_is_neither_shown_nor_acknowledged() {
    ROTATIONS.into_iter().for_each(|it| assert_eq!(ask_after_a_catch_up(it), ["503", "504", "503", "504", "sealed a"]));
}

/// A merge has one acknowledgement, from a replica that the fence misses. A fenced replica gets its fact by catching up,
/// misses the commit, and is fenced again by a second workflow. Gives the merge's answer, and the sealed value.
fn merge_across_a_second_fence([loser, other, holder]: [NodeId; 3]) -> [String; 2] {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    separate_the_replicas(&mut cluster);
    cluster.cut_from_gateway.extend([loser, other]);
    let add = cluster.send_checked("add k b");
    cluster.disconnect(&FLOWS, &[holder]);
    let buy = hold(&mut cluster);
    cluster.cut_links.clear();
    lose_the_disk(&mut cluster, loser);
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&FLOWS, &[loser]);
    let sealed_value = pay(&mut cluster, buy);
    cluster.cut_links.retain(|(from, _)| !FLOWS.contains(from));
    cluster.disconnect(&[loser], &FLOWS);
    assert_eq!(cluster.ask("buy k 2"), "Sealed");
    cluster.cut_from_gateway.remove(&loser);
    [cluster.answer(add), sealed_value]
}

#[test]
fn a_second_fence_does_not_let_a_replica_acknowledge_what_the_seal_missed() {
    ROTATIONS.into_iter().for_each(|it| assert_eq!(merge_across_a_second_fence(it), ["Sealed", "sealed a"]));
}

/// The commit reaches one replica. Gives the answer to `request` from that one and a second, and then a read of the
/// second and the third.
fn ask_as_the_commit_arrives([first, second, third]: [NodeId; 3], request: &str) -> [String; 2] {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a"), "Done");
    separate_the_replicas(&mut cluster);
    hold(&mut cluster);
    cluster.disconnect(&FLOWS, &[second, third]);
    cluster.stuck = None;
    cluster.run_until(|cluster| cluster.figure(first, "frozen_keys") == 0);
    [ask_only(&mut cluster, &[first, second], request), ask_only(&mut cluster, &[second, third], "read k")]
}

#[test]
pub fn a_key_is_never_open_once_anyone_was_told_that_it_is_sealed() {
    for replicas in ROTATIONS {
        assert_eq!(ask_as_the_commit_arrives(replicas, "read k"), ["sealed a"; 2]);
        assert_eq!(ask_as_the_commit_arrives(replicas, "add k b"), ["Sealed", "sealed a"]);
    }
}

#[cfg(feature = "sim")]
#[test]
fn each_of_these_schedules_goes_wrong_with_its_mistake() {
    use becalm_node::sim_hooks::{Bug, plant};
    plant(Some(Bug::FenceWithoutWriteBack));
    assert_eq!(read_around_a_sealed_fact(SETS), ["open a", "sealed ab"]);
    plant(Some(Bug::WriteBackDoesNotMute));
    assert_eq!(read_after_a_late_write_back(SETS), ["open ab", "sealed a"]);
    plant(Some(Bug::NoMute));
    assert_eq!(ask_after_a_catch_up(SETS), ["open ab", "Done", "open ab", "Done", "sealed a"]);
    plant(Some(Bug::OneSealedReplicaSuffices));
    assert_eq!(ask_as_the_commit_arrives(SETS, "read k"), ["sealed a", "open a"]);
    assert_eq!(ask_as_the_commit_arrives(SETS, "add k b"), ["Sealed", "open a"]);
    // The replica itself must refuse, even where a caller would not ask again for its new era.
    plant(Some(Bug::EndedIncarnationKeepsItsVote));
    ROTATIONS.into_iter().for_each(|it| assert_eq!(merge_across_a_second_fence(it), ["504", "sealed a"]));
    plant(None);
}
