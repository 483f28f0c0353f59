//! Machines that differ: in how far they are from a caller, and in how much CPU they give their nodes.

use std::collections::BTreeMap;

use becalm_node::{Distance, MILLISECOND, Near, Node, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

pub fn tell(cluster: &mut Cluster, id: NodeId, news: impl FnOnce(&mut Node)) {
    let mut node = cluster.swap(id, None).unwrap();
    news(&mut node);
    cluster.swap(id, Some(node));
}

/// Lets time pass while each replica of `FLOWS` waits for a core for this percentage of it. Returns how many groups each leads.
fn after_waiting(cluster: &mut Cluster, seconds: usize, percentages: [u8; 3]) -> [usize; 3] {
    for _ in 0..seconds {
        for (id, percent) in FLOWS.into_iter().zip(percentages) {
            tell(cluster, id, |node| node.report_core_wait(percent));
        }
        cluster.wait(SECOND);
    }
    FLOWS.map(|node| cluster.status(node).leads.len())
}

fn spread() -> Cluster {
    let mut cluster = Cluster::with_groups(3);
    assert_eq!(after_waiting(&mut cluster, 3, [0; 3]), [1; 3]);
    cluster
}

#[test]
fn a_starved_replica_gives_up_its_group_and_gets_it_back_only_after_a_long_time_with_enough_cpu() {
    let mut cluster = spread();
    assert_eq!(after_waiting(&mut cluster, 2, [5, 80, 5]), [1; 3]);
    assert_eq!(after_waiting(&mut cluster, 4, [5, 80, 5])[1], 0);
    assert_eq!(after_waiting(&mut cluster, 40, [5, 30, 5])[1], 0);
    assert_eq!(after_waiting(&mut cluster, 25, [5; 3])[1], 0);
    assert_eq!(after_waiting(&mut cluster, 10, [5; 3]), [1; 3]);
}

#[test]
fn no_leader_moves_while_every_replica_is_short_of_cpu() {
    let mut cluster = spread();
    cluster.notices.clear();
    for percentages in [[80, 40, 40], [80, 80, 40], [80; 3]] {
        assert_eq!(after_waiting(&mut cluster, 6, percentages), [1; 3]);
    }
    assert_eq!(cluster.notices, []);
}

#[test]
fn a_peer_that_is_only_busy_relieves_a_starved_replica() {
    for percentages in [[80, 30, 30], [80, 39, 39]] {
        assert_eq!(after_waiting(&mut spread(), 6, percentages)[0], 0, "{percentages:?}");
    }
}

#[test]
fn one_replica_is_not_left_with_the_groups_of_two_that_are_starved() {
    let mut cluster = spread();
    assert_eq!(after_waiting(&mut cluster, 6, [5, 80, 5])[1], 0);
    assert_eq!(after_waiting(&mut cluster, 6, [80, 80, 5]), [1; 3]);
}

#[test]
fn a_starved_replica_gives_up_its_groups_although_a_peer_that_is_cut_off_was_starved_too() {
    let mut cluster = spread();
    assert_eq!(after_waiting(&mut cluster, 6, [80, 80, 5]), [1; 3]);
    cluster.cut_off.insert(FLOWS[0]);
    assert_eq!(after_waiting(&mut cluster, 8, [5, 80, 5]), [0, 0, 3]);
}

#[test]
fn a_surge_that_starved_one_replica_moves_no_leader_once_it_is_over() {
    let mut cluster = spread();
    after_waiting(&mut cluster, 6, [80, 40, 40]);
    assert_eq!(after_waiting(&mut cluster, 6, [5; 3]), [1; 3]);
}

/// How many of 300 reads the gateway sends to each replica of `SETS`, when `local` is at this distance and the others are far.
fn reads_sent(cluster: &mut Cluster, local: NodeId, distance: Distance) -> [usize; 3] {
    let near = Near((0..GATE).map(|id| if id == local { distance } else { Distance::Far }).collect());
    tell(cluster, GATE, |node| node.set_near(near));
    assert_eq!(cluster.ask("add the-key a"), "Done");
    cluster.drain();
    cluster.history.clear();
    (0..300).for_each(|_| assert_eq!(cluster.ask("read the-key"), "open a"));
    let is_read = |packet: &[u8]| packet.windows(7).any(|bytes| bytes == b"the-key");
    SETS.map(|id| cluster.history.iter().filter(|it| (it.0, it.1) == (GATE, id) && is_read(&it.2)).count())
}

#[test]
fn every_read_goes_to_the_replica_on_the_callers_machine_and_the_others_share_the_rest() {
    let sent = reads_sent(&mut Cluster::new(), SETS[1], Distance::SameMachine);
    assert!(sent[1] == 300 && sent[0] + sent[2] == 300 && sent[0].abs_diff(sent[2]) <= 20, "{sent:?}");
}

#[test]
fn the_coordinator_is_in_the_callers_zone_until_that_fails_and_its_own_cell_has_none() {
    let mut cluster = Cluster::new();
    cluster.coordinators = true;
    cluster.start(GATE);
    assert_eq!(reads_sent(&mut cluster, SETS[0], Distance::SameMachine).iter().sum::<usize>(), 600);
    assert_eq!(reads_sent(&mut cluster, SETS[2], Distance::SameZone), [0, 0, 300]);
    assert_eq!(reads_sent(&mut cluster, SETS[1], Distance::SameZone), [0, 300, 0]);
    cluster.kill(SETS[1]);
    assert_eq!(reads_sent(&mut cluster, SETS[1], Distance::SameZone)[1], 0);
}

#[test]
fn iterations_that_are_long_only_for_want_of_a_core_do_not_shrink_the_grant_until_little_is_left() {
    let grant_after = |took: u64, lost: u64| {
        let mut cluster = Cluster::new();
        tell(&mut cluster, SETS[0], |node| (0..3).for_each(|_| node.report_iteration(took * 1000, lost * 1000)));
        cluster.figure(SETS[0], "credits_granted")
    };
    assert_eq!([grant_after(20, 0), grant_after(20, 15), grant_after(80, 79)], [512, 4096, 512]);
}

/// Shrinks a replica's grant to the least.
fn stall(cluster: &mut Cluster, id: NodeId) {
    tell(cluster, id, |node| (0..12).for_each(|_| node.report_delay(100 * MILLISECOND)));
}

#[test]
fn the_replica_on_the_callers_machine_is_spared_reads_while_it_is_short_of_time() {
    let mut cluster = Cluster::new();
    stall(&mut cluster, SETS[1]);
    assert_eq!(reads_sent(&mut cluster, SETS[1], Distance::SameMachine), [300, 0, 300]);
}

#[test]
fn one_of_three_leaders_holds_back_its_shards_merges_only_once_it_has_been_short_for_a_second() {
    let mut cluster = crate::shared_nodes::shared_by_groups(3);
    cluster.wait(3 * SECOND);
    stall(&mut cluster, SETS[1]);
    let mut queued_in_a_burst = |after| {
        cluster.wait(after);
        assert_eq!(cluster.ask("add first a"), "Done");
        cluster.drain();
        let burst = Vec::from_iter((0..100).map(|key| cluster.send(&format!("add k{key} a"))));
        burst.into_iter().for_each(|add| assert_eq!(cluster.answer(add), "Done"));
        cluster.figure(GATE, "queued")
    };
    assert_eq!(queued_in_a_burst(0), 0);
    assert!(queued_in_a_burst(SECOND) > 50);
}

#[test]
fn a_group_asks_only_some_of_many_senders_for_their_watermarks_each_second_and_comes_to_them_all() {
    const SHARDS: NodeId = 10;
    const GROUPS: usize = 8;
    let further = (0..SHARDS - 1).map(|shard| Vec::from_iter((1..=3).map(|index| GATE + 3 * shard + index)));
    let flows = [FLOWS.into()].into_iter().chain(further).collect();
    let mut cluster = Cluster::with_shards(GROUPS, vec![vec![SETS.into()], flows, vec![UNITS.into()]]);
    let layout = cluster.layout();
    let keys = (0..5000).map(|number| format!("k{number}"));
    let key_of_each_sender = BTreeMap::from_iter(keys.map(|key| (layout.group_of(1, key.as_bytes()), key)));
    assert_eq!(key_of_each_sender.len(), 80);
    for key in key_of_each_sender.values() {
        assert_eq!(cluster.ask(&format!("increment u {key}")), "Done");
    }

    // No record can go while its workflow waits for its call.
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    key_of_each_sender.values().for_each(|key| _ = cluster.send(&format!("buy {key}")));
    cluster.run_until(|cluster| cluster.hanging.len() == 80);
    cluster.answer_calls();
    let mut records = Vec::new();
    for _ in 0..12 {
        records.push(cluster.figure(UNITS[0], "dedup_records"));
        cluster.wait(SECOND / 4);
    }
    records.dedup();
    assert_eq!(records, [80, 16, 0]);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the majority refuses")]
fn adds_go_on_with_a_zone_cut_off_although_another_replica_is_low_on_space() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend([SETS[0], FLOWS[0], UNITS[0]]);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.input(SETS[1], becalm_node::Input::DiskSpace { low: true });
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("read k"), "open a");
    assert_eq!(cluster.ask("add k b"), "Done", "the majority refuses");
}
