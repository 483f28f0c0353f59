//! Machines that differ: in how far they are from a caller, and in how much time their nodes have.

use std::collections::BTreeMap;

use becalm_node::{Distance, MILLISECOND, Near, Node, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

pub fn tell(cluster: &mut Cluster, id: NodeId, news: impl FnOnce(&mut Node)) {
    let mut node = cluster.swap(id, None).unwrap();
    news(&mut node);
    cluster.swap(id, Some(node));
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
fn long_iterations_shrink_the_grant_only_if_they_leave_no_rest() {
    let grant_after = |rest: u64| {
        let mut cluster = Cluster::new();
        for _ in 0..12 {
            tell(&mut cluster, SETS[0], |node| {
                node.report_rest(rest * MILLISECOND);
                node.report_iteration(20 * MILLISECOND, 5 * MILLISECOND);
            });
        }
        cluster.figure(SETS[0], "credits_granted")
    };
    assert_eq!([grant_after(0), grant_after(5)], [512, 4096]);
}

#[test]
fn one_of_three_leaders_holds_back_no_merge_but_a_majority_or_a_lone_leader_does() {
    for (groups, short_of_time, is_held_back) in [(3, 1, false), (3, 2, true), (1, 1, true)] {
        let mut cluster = crate::shared_nodes::shared_by_groups(groups);
        cluster.wait(3 * SECOND);
        let leader = cluster.leader(SETS);
        for node in [leader, (leader + 1) % 3].into_iter().take(short_of_time) {
            tell(&mut cluster, node, |node| (0..12).for_each(|_| node.report_delay(100 * MILLISECOND)));
        }
        for _ in 0..2 {
            cluster.wait(SECOND);
            assert_eq!(cluster.ask("add first a"), "Done");
            cluster.drain();
        }
        let burst = Vec::from_iter((0..100).map(|key| cluster.send(&format!("add k{key} a"))));
        burst.into_iter().for_each(|add| assert_eq!(cluster.answer(add), "Done"));
        let queued = cluster.figure(GATE, "queued");
        assert!(if is_held_back { queued > 50 } else { queued == 0 }, "{queued}, with {groups} groups");
    }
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
