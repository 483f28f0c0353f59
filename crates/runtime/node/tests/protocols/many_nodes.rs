//! What one node sends among hundreds that are silent.

use becalm_node::{Layout, MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, SETS, UNITS};

const SILENT: usize = 300;

/// The nodes that are started from now on know of many more gateways, which never run.
fn add_silent_gateways(cluster: &mut Cluster) {
    let roles = [SETS, FLOWS, UNITS].map(|shard| vec![shard.into()]).into();
    cluster.recut = Some(Layout::new(1, 0, roles, GATE as usize + 1 + SILENT, |_| 1));
}

/// How many packets `from` has sent to each of the silent nodes.
fn sent_by(cluster: &Cluster, from: NodeId) -> Vec<usize> {
    let mut sent = vec![0; SILENT];
    let packets = cluster.history.iter().filter(|packet| packet.0 == from && packet.1 > GATE);
    packets.for_each(|packet| sent[(packet.1 - GATE - 1) as usize] += 1);
    sent
}

#[test]
fn a_replica_asks_every_witness_in_each_round_of_its_probation_and_then_in_turn() {
    let mut cluster = Cluster::new();
    add_silent_gateways(&mut cluster);
    cluster.start(SETS[0]);
    cluster.wait(690 * MILLISECOND);
    cluster.drain();
    let sent = sent_by(&cluster, SETS[0]);
    assert!(sent.iter().all(|count| (13..=15).contains(count)), "{sent:?}");
    cluster.wait(5 * SECOND);
    cluster.history.clear();
    cluster.wait(20 * SECOND);
    let sent = sent_by(&cluster, SETS[0]);
    assert!(sent.iter().all(|count| (4..=9).contains(count)), "{sent:?}");
}

#[test]
fn a_replica_needs_every_link_for_the_last_two_rounds_of_a_probation_with_silent_witnesses() {
    let mut cluster = Cluster::new();
    add_silent_gateways(&mut cluster);
    cluster.start(SETS[0]);
    let [from, span] = [true, false].map(|awaited| {
        let (began, mut needs) = (cluster.now, !awaited);
        while needs != awaited && cluster.now < began + SECOND {
            cluster.wait(1);
            crate::cells::tell(&mut cluster, SETS[0], |node| needs = node.needs_every_link());
        }
        (cluster.now - began) / MILLISECOND
    });
    assert!((600..=660).contains(&from) && (100..=110).contains(&span), "from {from} ms, for {span}");
}

#[test]
fn a_witness_among_many_silent_ones_exposes_a_rollback_however_late_in_the_probation_it_is_reached() {
    for reached_after in (0..=640).step_by(40) {
        let mut cluster = Cluster::new();
        let (data, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
        cluster.kill(SETS[2]);
        assert_eq!(cluster.ask("add k a"), "Done");
        cluster.wait(SECOND);
        [SETS[0], SETS[1]].into_iter().for_each(|node| cluster.kill(node));
        add_silent_gateways(&mut cluster);
        cluster.anchors.insert(SETS[0], anchor);
        cluster.cut_from_gateway.insert(SETS[0]);
        cluster.restart_with(SETS[0], data);
        let reached_at = cluster.now + reached_after * MILLISECOND;
        cluster.run_until(|cluster| cluster.now >= reached_at);
        cluster.cut_from_gateway.clear();
        cluster.wait(5 * SECOND);
        let status = cluster.status(SETS[0]);
        assert!(status.data_missing && !status.served_after_rollback, "after {reached_after} ms: {status:?}");
    }
}

#[test]
fn a_gateway_that_hears_nothing_pings_every_shard_once_and_then_in_turn() {
    let silent = Vec::from_iter(GATE + 1..=GATE + SILENT as NodeId);
    let sets = silent.chunks(3).map(Vec::from).chain([SETS.into()]).collect();
    let layout =
        Layout::new(1, 0, vec![sets, vec![FLOWS.into()], vec![UNITS.into()]], GATE as usize + 1 + SILENT, |_| 1);
    let mut cluster = Cluster::default();
    (cluster.now, cluster.recut) = (1_000_000 * SECOND, Some(layout));
    cluster.start(GATE);
    cluster.wait(MILLISECOND);
    assert_eq!(sent_by(&cluster, GATE), [1; SILENT]);
    cluster.wait(12 * SECOND);
    let sent = sent_by(&cluster, GATE);
    assert!(sent.iter().all(|count| (2..=3).contains(count)), "{sent:?}");

    // A request makes it find out whether it is cut off.
    cluster.ask("read k");
    cluster.history.clear();
    cluster.wait(10 * SECOND);
    assert!(sent_by(&cluster, GATE).iter().sum::<usize>() < 3 * SILENT);
}
