//! Several Raft groups on one log.

use becalm_node::{Input, MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, UNITS};

/// Enough keys for every group to own some.
const KEYS: usize = 24;

fn spread(groups: usize) -> Cluster {
    let mut cluster = Cluster::with_groups(groups);
    cluster.wait(3 * SECOND);
    cluster
}

fn leads(cluster: &Cluster, shard: [NodeId; 3]) -> [Vec<u8>; 3] {
    shard.map(|node| cluster.status(node).leads)
}

fn increment_all(cluster: &mut Cluster, identity: &str) {
    (0..KEYS).for_each(|n| assert_eq!(cluster.ask(&format!("increment c{n} {identity}")), "Done"));
}

#[track_caller]
fn assert_all_count(cluster: &mut Cluster, units: usize) {
    (0..KEYS).for_each(|n| assert_eq!(cluster.ask(&format!("count c{n}")), format!("Units([{units}])"), "c{n}"));
}

#[test]
fn each_replica_leads_its_share_and_gets_it_back_after_a_restart() {
    let mut cluster = spread(4);
    assert_eq!(leads(&cluster, FLOWS), [vec![0, 3], vec![1], vec![2]]);
    cluster.kill(FLOWS[0]);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.status(FLOWS[1]).leads, [0, 1, 3]);
    cluster.start(FLOWS[0]);
    cluster.wait(5 * SECOND);
    assert_eq!(leads(&cluster, FLOWS), [vec![0, 3], vec![1], vec![2]]);
}

#[test]
fn handovers_that_succeed_do_not_delay_the_next() {
    let mut cluster = spread(2);
    for _ in 0..6 {
        cluster.kill(FLOWS[1]);
        cluster.wait(3 * SECOND);
        cluster.start(FLOWS[1]);
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.status(FLOWS[1]).leads, [1]);
    }
}

#[test]
fn a_replica_that_is_low_on_space_is_not_handed_a_group() {
    let mut cluster = spread(3);
    cluster.kill(FLOWS[1]);
    cluster.wait(3 * SECOND);
    cluster.start(FLOWS[1]);
    cluster.input(FLOWS[1], Input::DiskSpace { low: true });
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.status(FLOWS[1]).leads, []);
}

#[test]
fn a_leader_whose_handover_fails_does_not_lead_again_in_that_term() {
    let mut cluster = spread(2);
    cluster.kill(FLOWS[1]);
    cluster.wait(3 * SECOND);
    cluster.start(FLOWS[1]);
    cluster.notices.clear();
    let term = cluster.status(FLOWS[2]).log_ends[1].0;
    cluster.run_until(|cluster| cluster.notices.iter().any(|notice| notice.1 == "no longer leads group 1"));
    cluster.kill(FLOWS[1]);
    cluster.wait(5 * SECOND);
    let leader = [FLOWS[0], FLOWS[2]].map(|node| cluster.status(node)).into_iter().find(|it| it.leads.contains(&1));
    assert!(leader.unwrap().log_ends[1].0 > term);
}

#[test]
fn one_lost_disk_takes_a_replica_of_every_group_and_loses_nothing() {
    let mut cluster = spread(4);
    increment_all(&mut cluster, "a");
    for node in UNITS {
        cluster.restart_with(node, Data::default());
        cluster.quiesce();
    }
    increment_all(&mut cluster, "a");
    assert_all_count(&mut cluster, 1);
}

/// Leaves the first two replicas of `UNITS` each behind in the group that the other leads. Then all lose their anchors.
fn cross_the_logs(cluster: &mut Cluster) {
    let [a, b, _] = UNITS;
    cluster.cut_links.extend([(a, b), (b, a)]);
    increment_all(cluster, "a");
    UNITS.into_iter().for_each(|node| cluster.kill(node));
    cluster.cut_links.clear();
    UNITS.into_iter().for_each(|node| _ = cluster.anchors.remove(&node));
    UNITS.into_iter().for_each(|node| cluster.start(node));
    cluster.wait(2 * SECOND);
}

fn founder(cluster: &mut Cluster) -> NodeId {
    cluster.run_until(|cluster| UNITS.iter().any(|&node| cluster.status(node).needs_founding));
    UNITS.into_iter().find(|&node| cluster.status(node).needs_founding).unwrap()
}

#[test]
fn each_group_is_founded_from_the_log_that_is_furthest_on() {
    let mut cluster = spread(3);
    cross_the_logs(&mut cluster);
    let founder = founder(&mut cluster);
    assert!(cluster.status(founder).log_ends[1] < cluster.status(UNITS[1]).log_ends[1]);
    cluster.found(founder);
    cluster.quiesce();
    assert_all_count(&mut cluster, 1);
}

#[test]
fn a_founding_that_any_replica_interrupts_at_any_moment_loses_nothing() {
    for (victim, delay) in UNITS.into_iter().flat_map(|node| (0..12).map(move |step| (node, step * 60 * MILLISECOND))) {
        let mut cluster = spread(3);
        cross_the_logs(&mut cluster);
        let founder = founder(&mut cluster);
        cluster.found(founder);
        cluster.wait(delay);
        cluster.start(victim);
        cluster.quiesce();
        assert_all_count(&mut cluster, 1);
    }
}

#[test]
fn a_shard_whose_delegates_lose_their_logs_is_founded_again_from_the_founders_copies() {
    let mut cluster = spread(3);
    increment_all(&mut cluster, "earlier");
    cluster.quiesce();
    cross_the_logs(&mut cluster);
    let first = founder(&mut cluster);
    cluster.found(first);
    UNITS.into_iter().filter(|&node| node != first).for_each(|node| cluster.restart_with(node, Data::default()));
    assert_eq!(founder(&mut cluster), first);
    cluster.found(first);
    cluster.quiesce();
    (0..KEYS).for_each(|n| assert_ne!(cluster.ask(&format!("count c{n}")), "Units([0])"));
}

#[test]
fn the_workflows_of_all_groups_are_listed_once_and_can_be_cancelled() {
    let mut cluster = spread(8);
    for suspended in [false, true] {
        (0..KEYS).for_each(|n| _ = cluster.ask(&format!("ship s{n} {suspended}")));
        cluster.wait(if suspended { 60 * SECOND } else { 0 });
        let listed = FLOWS.map(|node| cluster.workflows(node).into_iter().map(move |it| (node, it.workflow)));
        let listed: Vec<_> = listed.into_iter().flatten().collect();
        assert_eq!(listed.len(), KEYS);
        listed.into_iter().for_each(|(node, workflow)| cluster.input(node, Input::Cancel { workflow }));
        cluster.quiesce();
    }
}

#[test]
fn a_leader_reaches_another_group_of_its_shard_through_the_third_replica() {
    let mut cluster = spread(3);
    cluster.cut_links.extend([(UNITS[0], UNITS[1]), (UNITS[1], UNITS[0])]);
    for n in 0..KEYS {
        let request = cluster.send_to(UNITS[0], &format!("increment c{n} a"));
        assert_eq!(cluster.answer(request), "Done");
    }
}
