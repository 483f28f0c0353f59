//! Leaders that admit workflows and propose entries only as an epoch begins.

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, GATE, UNITS};

const EPOCH: Micros = 6 * MILLISECOND;

/// Every shard has three groups, and the counter `u` has so many units.
fn in_epochs(units: usize) -> Cluster {
    let mut cluster = Cluster::blank(|tuning| tuning.chunk_bytes = 100_000);
    (cluster.groups, cluster.epoch) = (3, EPOCH);
    (0..=GATE).for_each(|node| cluster.start(node));
    let mut cluster = cluster.founded();
    cluster.wait(3 * SECOND);
    (0..units).for_each(|n| assert_eq!(cluster.ask(&format!("increment u {n}")), "Done"));
    cluster
}

/// Goes on until a millisecond after these nodes have begun an epoch.
fn enter_an_epoch(cluster: &mut Cluster, nodes: [NodeId; 3]) {
    cluster.now = (cluster.now + 1).next_multiple_of(EPOCH);
    nodes.into_iter().for_each(|node| cluster.flush(node));
    cluster.drain();
    cluster.now += MILLISECOND;
}

fn total(cluster: &Cluster, shard: [NodeId; 3], figure: &str) -> u64 {
    shard.into_iter().map(|node| cluster.figure(node, figure)).sum()
}

#[test]
fn writes_to_every_group_wait_for_the_same_epoch_and_a_read_waits_for_none() {
    let mut cluster = in_epochs(1);
    enter_an_epoch(&mut cluster, UNITS);
    let began = cluster.now;
    let sent = Vec::from_iter((0..9).map(|n| cluster.send(&format!("increment c{n} first"))));
    assert_eq!((cluster.ask("count u"), cluster.now), ("Units([1])".into(), began));
    for id in sent {
        assert_eq!((cluster.answer(id), cluster.now / MILLISECOND), ("Done".into(), (began + EPOCH) / MILLISECOND - 1));
    }
}

#[test]
fn workflows_are_admitted_as_an_epoch_begins_and_a_repeat_that_waited_with_them_joins_its_first_copy() {
    let mut cluster = in_epochs(2);
    enter_an_epoch(&mut cluster, FLOWS);
    let sent = ["buy j 1", "buy k 1", "buy k 1"].map(|request| cluster.send(request));
    cluster.drain();
    assert_eq!(total(&cluster, FLOWS, "workflows"), 0);
    assert_eq!(sent.map(|id| cluster.answer(id)), ["sealed "; 3]);
    assert_eq!((total(&cluster, FLOWS, "workflows"), cluster.calls.len()), (2, 2));
}

#[test]
fn requests_that_wait_for_an_epoch_outlive_their_leader() {
    let mut cluster = in_epochs(6);
    enter_an_epoch(&mut cluster, FLOWS);
    let requests = Vec::from_iter((0..6).map(|n| format!("buy k{n} 1")));
    requests.iter().for_each(|request| _ = cluster.send(request));
    cluster.drain();
    cluster.kill(FLOWS[0]);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.calls.len(), 6);
    requests.iter().for_each(|request| assert_eq!(cluster.ask(request), "sealed "));
    assert_eq!((cluster.calls.len(), cluster.ask("count u")), (6, "Units([0])".into()));
}

#[test]
fn slow_commits_keep_no_write_waiting_for_over_two_epochs() {
    let mut cluster = in_epochs(1);
    UNITS.into_iter().for_each(|node| _ = cluster.hung_logs.insert(node, Default::default()));
    let increment = |n| {
        enter_an_epoch(&mut cluster, UNITS);
        let id = cluster.send(&format!("increment u later{n}"));
        cluster.drain();
        id
    };
    let sent = Vec::from_iter((0..5).map(increment));
    (0..2).for_each(|_| enter_an_epoch(&mut cluster, UNITS));
    // One sync at each replica commits them all, so none was waiting for an earlier commit.
    UNITS.into_iter().for_each(|node| cluster.sync_together(node, cluster.hung_logs[&node].len()));
    cluster.drain();
    sent.into_iter().for_each(|id| assert_eq!(cluster.answer_so_far(id).as_deref(), Some("Done")));
}
