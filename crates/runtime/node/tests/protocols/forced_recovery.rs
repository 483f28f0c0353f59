//! A forced recovery forgets only what the missing data alone had, whatever happens while it is under way.

use becalm_node::{Input, MILLISECOND, NodeId, SECOND, Tuning};

use crate::cluster::{Cluster, Data, FLOWS, SETS, UNITS};
use crate::stocked;
use crate::suspension::{begin, cramped};

const FIVE_UNITS: [NodeId; 5] = [6, 7, 8, 10, 11];

/// Gives the command again for as long as `status` lists the shard.
fn finish(cluster: &mut Cluster, shard: &[NodeId]) {
    cluster.wait(5 * SECOND);
    if let Some(&founder) = shard.iter().find(|&&node| cluster.status(node).needs_founding) {
        cluster.found(founder);
    }
    cluster.quiesce();
}

fn lose_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.restart_with(node, Data::default());
}

fn resume_log(cluster: &mut Cluster, node: NodeId) {
    while cluster.sync_one(node) {}
    cluster.hung_logs.remove(&node);
}

/// The first replica misses an increment in group 1 that both others have. All three are then down. Gives the key.
fn first_is_behind_in_group_1() -> (Cluster, String) {
    let (mut cluster, [a, b, _]) = (Cluster::with_groups(2), UNITS);
    cluster.wait(3 * SECOND);
    let layout = cluster.layout();
    let key = (0..).map(|n| format!("k{n}")).find(|key| layout.group_of(2, key.as_bytes()).index == 1).unwrap();
    cluster.cut_links.extend([(a, b), (b, a)]);
    assert_eq!(cluster.ask(&format!("increment {key} x")), "Done");
    UNITS.into_iter().for_each(|node| cluster.kill(node));
    cluster.drain();
    cluster.cut_links.clear();
    (cluster, key)
}

fn start_without_anchors(cluster: &mut Cluster) {
    cluster.anchors.retain(|node, _| !UNITS.contains(node));
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(2 * SECOND);
}

/// Only one anchor is lost. While the third replica is on probation, the first says that it needs founding.
fn stalled_for_a_moment() -> (Cluster, String) {
    let ((mut cluster, key), [a, b, c]) = (first_is_behind_in_group_1(), UNITS);
    cluster.anchors.remove(&b);
    [a, b].into_iter().for_each(|node| cluster.start(node));
    cluster.wait(SECOND);
    cluster.cut_links.extend([(b, c), (c, a)]);
    cluster.start(c);
    cluster.wait(10 * MILLISECOND);
    cluster.cut_links.remove(&(c, a));
    cluster.run_until(|cluster| cluster.status(a).needs_founding);
    (cluster, key)
}

/// The founder's sync is slow, and meanwhile the second replica, which has the furthest log of group 1, could be
/// admitted in the ordinary way.
#[test]
fn a_delegate_that_could_be_admitted_before_it_hears_of_the_founding_loses_nothing() {
    let ((mut cluster, key), founder) = (stalled_for_a_moment(), UNITS[0]);
    cluster.hung_logs.insert(founder, Default::default());
    cluster.ask_to_found(founder);
    cluster.cut_links.clear();
    cluster.wait(300 * MILLISECOND);
    resume_log(&mut cluster, founder);
    finish(&mut cluster, &UNITS);
    assert_eq!(cluster.ask(&format!("count {key}")), "Units([1])");
}

#[test]
fn a_late_request_to_stop_does_not_stop_a_shard_that_has_recovered_by_itself() {
    let ((mut cluster, _), [founder, others @ ..]) = (stalled_for_a_moment(), UNITS);
    cluster.disconnect(&[founder], &others);
    cluster.ask_to_found(founder);
    cluster.wait(2 * SECOND);
    cluster.cut_links.clear();
    cluster.quiesce();
    cluster.wait(SECOND);
    let incarnations = UNITS.map(|node| cluster.anchors[&node].incarnation);
    others.into_iter().for_each(|node| cluster.deliver_lost(founder, node));
    cluster.quiesce();
    assert_eq!(UNITS.map(|node| cluster.anchors[&node].incarnation), incarnations);
}

/// Every anchor is lost, and then one disk. Some other replica had the increment all along.
#[test]
fn a_founding_loses_nothing_whichever_disk_is_lost_at_whatever_packet() {
    for (victim, packets) in UNITS.into_iter().flat_map(|node| (0..120).map(move |packets| (node, packets))) {
        let (mut cluster, key) = first_is_behind_in_group_1();
        start_without_anchors(&mut cluster);
        cluster.history.clear();
        cluster.ask_to_found(UNITS[0]);
        cluster.run_until(|cluster| cluster.packets(&UNITS, &UNITS).len() >= packets);
        lose_disk(&mut cluster, victim);
        finish(&mut cluster, &UNITS);
        assert_eq!(cluster.ask(&format!("count {key}")), "Units([1])", "node {victim} at packet {packets}");
    }
}

/// Each founder is lost as soon as the last replica has joined it, and before that one has a snapshot.
#[test]
fn a_former_log_outlasts_restarts_checkpoints_and_further_incarnations() {
    for log_bytes in [|it: &mut Tuning| it.log_bytes = 0, |it: &mut Tuning| it.log_bytes = 1 << 30] {
        let (mut cluster, [a, b, c]) = (Cluster::tuned(log_bytes), UNITS);
        assert_eq!(cluster.ask("increment u x"), "Done");
        cluster.quiesce();
        start_without_anchors(&mut cluster);
        for founder in [a, b] {
            cluster.found(founder);
            cluster.run_until(|cluster| !cluster.status(c).data_missing);
            lose_disk(&mut cluster, founder);
            cluster.start(c);
        }
        finish(&mut cluster, &UNITS);
        assert_eq!(cluster.ask("count u"), "Units([1])");
    }
}

/// Two of five are catching up, and a third waits. The four that run are voters, so three of them can commit without
/// the first, which is the one that `status` names.
fn five_that_still_commit() -> Cluster {
    let [a, b, c, d, e] = FIVE_UNITS;
    let mut cluster = Cluster::with_shards(1, vec![vec![SETS.into()], vec![FLOWS.into()], vec![FIVE_UNITS.into()]]);
    cluster.kill(a);
    cluster.wait(3 * SECOND);
    cluster.start(a);
    cluster.quiesce();
    assert!(cluster.status(b).leader);
    cluster.cut_links.extend([(c, d), (d, c)]);
    [c, d].into_iter().for_each(|node| lose_disk(&mut cluster, node));
    cluster.wait(2 * SECOND);
    assert_eq!(cluster.ask("increment u before"), "Done");
    lose_disk(&mut cluster, e);
    cluster.run_until(|cluster| cluster.status(a).needs_founding);
    cluster
}

#[track_caller]
fn assert_keeps_what_is_acknowledged(mut cluster: Cluster, then: impl FnOnce(&mut Cluster)) {
    let is_acknowledged = cluster.ask("increment u meanwhile") == "Done";
    then(&mut cluster);
    cluster.cut_links.clear();
    finish(&mut cluster, &FIVE_UNITS);
    let count = cluster.ask("count u");
    assert!(count == "Units([2])" || count == "Units([1])" && !is_acknowledged, "an acknowledged increment is gone");
}

#[test]
fn a_founding_of_five_keeps_what_is_acknowledged_while_the_founder_syncs() {
    let (mut cluster, founder) = (five_that_still_commit(), FIVE_UNITS[0]);
    cluster.hung_logs.insert(founder, Default::default());
    cluster.ask_to_found(founder);
    assert_keeps_what_is_acknowledged(cluster, |cluster| resume_log(cluster, founder));
}

#[test]
fn a_founding_of_five_keeps_what_is_acknowledged_while_the_founder_is_cut_off() {
    let (mut cluster, [founder, others @ ..]) = (five_that_still_commit(), FIVE_UNITS);
    cluster.disconnect(&[founder], &others);
    cluster.disconnect(&others, &[founder]);
    cluster.ask_to_found(founder);
    assert_keeps_what_is_acknowledged(cluster, |_| {});
}

#[test]
fn a_founding_of_five_keeps_what_is_acknowledged_whichever_replica_is_killed_at_whatever_packet() {
    for (victim, packets) in FIVE_UNITS.into_iter().flat_map(|node| (0..24).map(move |packets| (node, packets))) {
        let mut cluster = five_that_still_commit();
        cluster.history.clear();
        cluster.ask_to_found(FIVE_UNITS[0]);
        cluster.run_until(|cluster| cluster.packets(&FIVE_UNITS, &FIVE_UNITS).len() >= packets);
        cluster.start(victim);
        assert_keeps_what_is_acknowledged(cluster, |_| {});
    }
}

/// The group gains one voter at a time, so for a while it has fewer than the shard has replicas.
#[test]
fn a_shard_of_five_that_has_just_been_founded_acknowledges_nothing_on_two_disks() {
    for milliseconds in (0..800).step_by(25) {
        let mut cluster = Cluster::with_shards(1, vec![vec![SETS.into()], vec![FLOWS.into()], vec![FIVE_UNITS.into()]]);
        FIVE_UNITS[1..].iter().for_each(|&node| lose_disk(&mut cluster, node));
        cluster.found(FIVE_UNITS[0]);
        cluster.wait(milliseconds * MILLISECOND);
        cluster.disconnect(&FIVE_UNITS[..2], &FIVE_UNITS[2..]);
        let is_acknowledged = cluster.ask("increment u x") == "Done";
        FIVE_UNITS[..2].iter().for_each(|&node| lose_disk(&mut cluster, node));
        cluster.cut_links.clear();
        finish(&mut cluster, &FIVE_UNITS);
        assert!(!is_acknowledged || cluster.ask("count u") == "Units([1])", "it is lost after {milliseconds} ms");
    }
}

/// The second replica hears nothing of a first founding, which delegates a group to it, until it has stopped for a second one.
#[test]
fn a_late_invitation_does_not_take_a_replica_that_has_stopped_into_an_earlier_history() {
    let ((mut cluster, key), [a, b, c]) = (first_is_behind_in_group_1(), UNITS);
    start_without_anchors(&mut cluster);
    cluster.found(a);
    // Any packet of the founder's has the replica draw an offer above its vacant place.
    cluster.run_until(|cluster| cluster.history.last().is_some_and(|it| (it.0, it.1) == (a, b)));
    cluster.disconnect(&[a], &[b]);
    cluster.wait(SECOND / 2);
    assert!(cluster.status(b).data_missing && !cluster.status(c).data_missing);
    cluster.anchors.remove(&c);
    cluster.start(c);
    cluster.run_until(|cluster| cluster.status(a).needs_founding);
    cluster.drain();
    let invitations = std::mem::take(&mut cluster.lost);
    cluster.ask_to_found(a);
    cluster.cut_links.clear();
    cluster.found(a);
    cluster.disconnect(&[a, c], &[b]);
    cluster.disconnect(&[b], &[a, c]);
    invitations.iter().for_each(|(from, to, bytes)| cluster.input(*to, Input::Packet { from: *from, bytes }));
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
    assert!(!cluster.status(b).another_history, "the only copy of a group's log is shut out");
    finish(&mut cluster, &UNITS);
    assert_eq!(cluster.ask(&format!("count {key}")), "Units([1])");
}

/// A burst of late heartbeats makes the founder take its own clock for slow, so it steps down at once. As the only
/// voter it could win the next election before its first sync.
#[test]
fn a_founder_that_steps_down_before_its_first_sync_does_not_panic() {
    let (mut cluster, [a, b, c]) = (stocked(1), UNITS);
    cluster.disconnect(&[b, c], &[a]);
    cluster.wait(5 * SECOND);
    [b, c].into_iter().for_each(|node| lose_disk(&mut cluster, node));
    cluster.cut_links.clear();
    [b, c].into_iter().for_each(|node| cluster.deliver_lost(node, a));
    cluster.run_until(|cluster| cluster.status(a).needs_founding);
    cluster.hung_logs.insert(a, Default::default());
    cluster.found(a);
    cluster.wait(SECOND);
    resume_log(&mut cluster, a);
    cluster.quiesce();
    assert_eq!(cluster.ask("count u"), "Units([1])");
}

/// The survivor's store has some of a snapshot's suspended workflows, and its count of them is from before that.
#[test]
fn a_founder_that_was_fetching_a_snapshot_finishes_more_suspended_workflows_than_it_has_counted() {
    for packets in 0..40 {
        let mut cluster = cramped(0);
        begin(&mut cluster, (0..1).map(|n| format!("ship k{n}")));
        cluster.cut_off.insert(FLOWS[2]);
        begin(&mut cluster, (1..4).map(|n| format!("ship k{n}")));
        cluster.history.clear();
        cluster.cut_off.clear();
        cluster.run_until(|cluster| cluster.packets(&FLOWS[..2], &FLOWS[2..]).len() >= packets);
        cluster.cut_off.insert(FLOWS[2]);
        cluster.wait(SECOND);
        FLOWS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
        cluster.cut_off.clear();
        cluster.found(FLOWS[2]);
        cluster.wait(5 * SECOND);
        let ships = [0, 1, 2, 3].map(|n| cluster.send(&format!("ship k{n}")));
        cluster.wait(SECOND / 2);
        (0..4).for_each(|n| assert_eq!(cluster.ask(&format!("add k{n} a")), "Done"));
        ships.into_iter().for_each(|ship| _ = cluster.answer(ship));
    }
}
