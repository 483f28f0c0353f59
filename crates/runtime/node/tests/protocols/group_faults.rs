//! Several groups under forced recoveries, cut links and lost disks.

use std::collections::BTreeSet;

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Tuning};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};

const HOURS: Micros = 5 * 3600 * SECOND;
const RETRY_FOR: Micros = 100 * SECOND;
const FIVE_UNITS: [NodeId; 5] = [6, 7, 8, 10, 11];

fn spread(mut cluster: Cluster) -> Cluster {
    cluster.wait(3 * SECOND);
    cluster
}

fn with_five_units(groups: usize) -> Cluster {
    spread(Cluster::with_shards(groups, vec![vec![SETS.into()], vec![FLOWS.into()], vec![FIVE_UNITS.into()]]))
}

/// Keys that belong to the group with this index, in any role.
fn keys_of(cluster: &Cluster, group: u8) -> impl Iterator<Item = String> + use<> {
    let layout = cluster.layout();
    (0..).map(|n| format!("k{n}")).filter(move |key| layout.group_of(2, key.as_bytes()).index == group)
}

fn founder(cluster: &mut Cluster, shard: &[NodeId]) -> NodeId {
    cluster.run_until(|cluster| shard.iter().any(|&node| cluster.status(node).needs_founding));
    *shard.iter().find(|&&node| cluster.status(node).needs_founding).unwrap()
}

fn lose_anchors(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.kill(node));
    nodes.iter().for_each(|node| _ = cluster.anchors.remove(node));
    nodes.iter().for_each(|&node| cluster.start(node));
}

/// An anchor is lost while a new replica has joined group 1 and not group 0. So group 1 goes on, and the shard needs
/// founding. The heartbeats by which a founder compares logs are older than the last write.
#[test]
fn a_founding_keeps_what_a_group_that_still_works_has_acknowledged() {
    let (mut cluster, [a, b, c]) = (spread(Cluster::with_groups(2)), UNITS);
    let key = keys_of(&cluster, 1).next().unwrap();
    let before = cluster.status(b).log_ends[1].1;
    cluster.restart_with(c, Data::default());
    cluster.run_until(|cluster| !cluster.status(c).data_missing);
    cluster.pause(a, |cluster| cluster.wait(130 * MILLISECOND));
    cluster.run_until(|cluster| cluster.status(a).log_ends[1].1 == before + 2);
    cluster.drain();
    cluster.cut_off.insert(a);
    cluster.wait(200 * MILLISECOND);
    lose_anchors(&mut cluster, &[a]);
    cluster.cut_off.clear();
    cluster.wait(5 * SECOND);

    let founder = founder(&mut cluster, &UNITS);
    assert_eq!(cluster.ask(&format!("increment {key} x")), "Done");
    cluster.found(founder);
    cluster.quiesce();
    assert_eq!(cluster.ask(&format!("count {key}")), "Units([1])");
}

/// One clock is wrong. Another was corrected long before the call, and its lead is lost with its disk. Its new clock
/// must not seem to say that no time has passed.
#[test]
fn a_lead_that_is_lost_with_a_disk_does_not_make_an_old_call_young() {
    let (mut cluster, [wrong, other, corrected]) = (Cluster::new(), FLOWS);
    (0..2).for_each(|n| _ = cluster.ask(&format!("increment u {n}")));
    cluster.fast.insert(corrected, HOURS);
    assert_eq!(cluster.ask("buy j 1"), "sealed ");
    cluster.quiesce();
    cluster.fast.clear();
    cluster.start(corrected);
    cluster.quiesce();

    cluster.fast.insert(wrong, HOURS);
    cluster.wait(2 * SECOND);
    cluster.stuck = Some("k");
    let began = cluster.now;
    cluster.send("buy k 1");
    cluster.wait(10 * SECOND);
    FLOWS.into_iter().for_each(|node| cluster.kill(node));
    (0..3).for_each(|_| cluster.wait(RETRY_FOR));
    cluster.fast.clear();
    [other, corrected].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    cluster.start(wrong);
    cluster.found(wrong);
    cluster.wait(20 * SECOND);
    assert!(cluster.last_call - began < RETRY_FOR, "called {} s after it began", (cluster.last_call - began) / SECOND);
}

/// Gives how many of a group's suspended calls are never made again after a forced recovery that loses no data.
fn calls_left_after_a_forced_recovery(group: u8) -> usize {
    const CALLS: usize = 3000;
    let mut cluster = Cluster::with_groups(3);
    cluster.tune = Some(|tuning| *tuning = Tuning { suspend_after: SECOND, bucket_bits: 4, ..Tuning::default() });
    (0..=GATE).for_each(|node| cluster.start(node));
    cluster.wait(5 * SECOND);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    for key in keys_of(&cluster, group).take(CALLS) {
        cluster.send(&format!("order {key}"));
        cluster.drain();
    }
    cluster.wait(12 * SECOND);
    let mut left: BTreeSet<_> = cluster.calls.drain(..).collect();
    assert_eq!(left.len(), CALLS);
    cluster.stuck = None;
    lose_anchors(&mut cluster, &FLOWS[1..]);
    let founder = founder(&mut cluster, &FLOWS);
    cluster.found(founder);
    cluster.wait(40 * SECOND);
    cluster.calls.iter().for_each(|key| _ = left.remove(key));
    left.len()
}

#[test]
fn no_call_in_flight_at_a_forced_recovery_is_made_again_in_any_group() {
    assert_eq!([0, 1].map(calls_left_after_a_forced_recovery), [3000; 2]);
}

/// The founder hands over after a second, so its successor must be able to time the calls too.
/// See [`crate::trusted_survivors`].
pub fn calls_in_flight_at_a_forced_recovery_are_retried_in_a_group_that_is_handed_over() {
    assert_eq!([0, 1].map(calls_left_after_a_forced_recovery), [0, 0]);
}

/// The leader's heartbeats still arrive, so it never seems silent.
#[test]
fn a_front_reaches_a_leader_that_it_hears_but_cannot_send_to() {
    let mut cluster = spread(Cluster::with_groups(3));
    let key = keys_of(&cluster, 1).next().unwrap();
    cluster.disconnect(&[UNITS[0]], &[UNITS[1]]);
    cluster.wait(5 * SECOND);
    let request = cluster.send_to(UNITS[0], &format!("increment {key} a"));
    assert_eq!(cluster.answer(request), "Done");
}

/// The old leader keeps saying that it does not lead, and so never seems silent.
#[test]
fn a_caller_finds_the_successor_of_a_leader_that_is_cut_off_only_from_its_peers() {
    let (mut cluster, [old, others @ ..]) = (crate::stocked(2), UNITS);
    assert_eq!(cluster.ask("buy j 1"), "sealed ");
    cluster.quiesce();
    cluster.disconnect(&[old], &others);
    cluster.disconnect(&others, &[old]);
    cluster.wait(5 * SECOND);
    assert_ne!(cluster.leader(UNITS), old);
    let answers = ["count u", "buy k 1", "buy k 1"].map(|target| cluster.ask(target));
    assert_eq!(answers, ["Units([1])", "sealed ", "sealed "]);
}

/// The preferred replica reaches only the leader. It keeps up and says that it may lead, but it can win no election.
#[test]
fn a_group_is_not_handed_to_a_replica_that_cannot_reach_a_majority() {
    let (mut cluster, [_, preferred, leader, ..]) = (with_five_units(2), FIVE_UNITS);
    cluster.kill(preferred);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.status(leader).leads, [1]);
    let others: Vec<_> = FIVE_UNITS.into_iter().filter(|node| ![preferred, leader].contains(node)).collect();
    cluster.disconnect(&[preferred], &others);
    cluster.disconnect(&others, &[preferred]);
    cluster.start(preferred);
    cluster.notices.clear();
    cluster.wait(190 * SECOND);
    assert_eq!(cluster.notices.iter().filter(|notice| notice.1 == "no longer leads group 1").count(), 0);
}

#[test]
fn a_founding_of_five_that_a_lost_anchor_interrupts_at_any_moment_loses_nothing() {
    for (victim, step) in FIVE_UNITS.into_iter().flat_map(|node| (0..10).map(move |step| (node, step))) {
        let mut cluster = with_five_units(5);
        for (&a, &b) in FIVE_UNITS.iter().zip(FIVE_UNITS.iter().cycle().skip(1)) {
            cluster.cut_links.extend([(a, b), (b, a)]);
        }
        (0..24).for_each(|n| assert_eq!(cluster.ask(&format!("increment c{n} a")), "Done"));
        cluster.cut_links.clear();
        lose_anchors(&mut cluster, &FIVE_UNITS);
        let first = founder(&mut cluster, &FIVE_UNITS);
        cluster.found(first);
        cluster.wait(step * step * 15 * MILLISECOND);
        lose_anchors(&mut cluster, &[victim]);
        cluster.wait(10 * SECOND);
        if let Some(second) = FIVE_UNITS.into_iter().find(|&node| cluster.status(node).needs_founding) {
            cluster.found(second);
        }
        cluster.quiesce();
        cluster.deliver_again(cluster.history.clone());
        cluster.quiesce();
        (0..24).for_each(|n| assert_eq!(cluster.ask(&format!("count c{n}")), "Units([1])", "{victim} {step}"));
    }
}

/// Three shards of three groups, whose ranges begin and end within buckets.
#[test]
fn every_disk_of_several_shards_is_replaced_in_turn_and_nothing_is_lost() {
    let shard = |first: NodeId| vec![first, first + 1, first + 2];
    let roles = [[0, 10, 13], [3, 16, 19], [6, 22, 25]].map(|firsts| firsts.map(shard).into());
    let mut cluster = spread(Cluster::with_shards(3, roles.into()));
    for n in 0..200 {
        let targets = [format!("add k{n} a"), format!("increment k{n} a"), format!("increment u {n}")];
        assert_eq!(targets.map(|target| cluster.ask(&target)), ["Done"; 3]);
    }
    (0..100).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 1")), "sealed a"));
    for node in (0..28).filter(|&node| node != GATE) {
        cluster.restart_with(node, Data::default());
        cluster.quiesce();
    }
    cluster.wait(5 * SECOND);
    (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 1")), "sealed a"));
    (0..200).for_each(|n| assert_eq!(cluster.ask(&format!("count k{n}")), "Units([1])"));
    assert_eq!((cluster.ask("count u"), cluster.calls.len()), ("Units([0])".into(), 200));
}
