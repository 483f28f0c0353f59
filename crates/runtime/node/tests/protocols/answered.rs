//! Workflows that are suspended after their answer, while they owe a settlement.

use becalm_node::{NodeId, SECOND};

use crate::cluster::{Cluster, FLOWS, SETS, UNITS};
use crate::edits::run;
use crate::program::GREEDY;
use crate::stocked;
use crate::suspension::{begin, suspended};

fn owing_a_commit() -> Cluster {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.stuck = None;
    assert_eq!(cluster.answer(buy), "sealed ");
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), 1);
    cluster
}

#[track_caller]
fn assert_commits_once(cluster: &mut Cluster, calls: usize) {
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!((cluster.ask("buy k 1"), cluster.calls.len(), suspended(cluster)), ("sealed ".into(), calls, 0));
    assert_eq!(
        ["count u", "buy j 1", "buy i 1"].map(|it| cluster.ask(it)),
        ["Units([1])", "sealed ", r#"Short(["u"])"#]
    );
}

#[test]
fn a_leader_that_dies_at_any_packet_of_the_last_look_neither_loses_nor_repeats_the_commit() {
    for (packets, shard) in (0..60).flat_map(|packets| [(packets, FLOWS), (packets, UNITS)]) {
        let mut cluster = owing_a_commit();
        let (calls, leader) = (cluster.calls.len(), cluster.leader(shard));
        cluster.cut_links.clear();
        let entries = cluster.figure(UNITS[0], "consensus_entries");
        cluster.run_until(|cluster| cluster.figure(UNITS[0], "consensus_entries") > entries);
        let end = cluster.history.len() + packets;
        cluster.run_until(|cluster| cluster.history.len() >= end);
        cluster.start(leader);
        cluster.wait(5 * SECOND);
        cluster.deliver_again(cluster.lost.clone());
        assert_commits_once(&mut cluster, calls);
    }
}

#[test]
fn neither_an_operator_nor_an_edit_changes_the_answer_or_the_commit() {
    for program in [None, Some(&GREEDY)] {
        let mut cluster = owing_a_commit();
        let calls = cluster.calls.len();
        run(&mut cluster, program);
        for _ in 0..10 {
            let leader = cluster.leader(FLOWS);
            let listed = cluster.workflows(leader).remove(0);
            cluster.end(leader, listed.workflow);
            cluster.resolve_by_hand(leader, listed.workflow, listed.calls[0].clone());
            assert_eq!(cluster.ask("buy k 1"), "sealed ");
            cluster.wait(SECOND * 3 / 4);
            assert!(!listed.may_be_cancelled && !listed.may_be_abandoned, "{listed:?}");
        }
        run(&mut cluster, None);
        assert_commits_once(&mut cluster, calls);
    }
}

/// A cluster in which many answered workflows wait for a dead shard, and a key of a healthy one.
fn owing_a_dead_shard() -> (Cluster, String) {
    const DEAD: [NodeId; 3] = [10, 11, 12];
    let roles = vec![vec![SETS.into(), DEAD.into()], vec![FLOWS.into()], vec![UNITS.into()]];
    let mut cluster = Cluster::with_shards(1, roles);
    cluster.tune = Some(|tuning| tuning.flow_bytes = 8 * 4096);
    run(&mut cluster, None);
    cluster.cut_off.extend(DEAD);
    for round in 0..20 {
        begin(&mut cluster, (0..8).map(|n| format!("buy k{round}_{n} 1")));
        cluster.history.clear();
    }
    assert_eq!(cluster.ask("increment u 1"), "Done");
    let key = (0..).map(|n| format!("stuck{n}")).find(|key| cluster.ask(&format!("add {key} a")) == "Done").unwrap();
    (cluster, key)
}

#[test]
fn looks_at_a_dead_shard_do_not_hold_up_the_retries_of_a_call() {
    let (mut cluster, key) = owing_a_dead_shard();
    cluster.stuck = Some("stuck");
    cluster.send(&format!("buy {key} 1"));
    cluster.wait(40 * SECOND);
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.ask(&format!("read {key}")), "sealed a", "the call has been retried");

    assert!(suspended(&cluster) > 50);
    cluster.cut_off.clear();
    cluster.wait(15 * SECOND);
    assert_eq!(suspended(&cluster), 0);
}

#[test]
fn looks_at_a_dead_shard_do_not_keep_a_commit_from_a_shard_that_is_back() {
    let (mut cluster, key) = owing_a_dead_shard();
    cluster.wait(60 * SECOND);
    let before = suspended(&cluster);
    cluster.stuck = Some("stuck");
    let buy = cluster.send(&format!("buy {key} 1"));
    cluster.wait(SECOND / 2);
    cluster.disconnect(&FLOWS, &UNITS);
    cluster.stuck = None;
    assert_eq!(cluster.answer(buy), "sealed a");
    cluster.wait(60 * SECOND);
    assert_eq!(suspended(&cluster), before + 1);
    cluster.cut_links.clear();
    for _ in 0..90 {
        cluster.wait(10 * SECOND);
        cluster.history.clear();
    }
    assert_eq!(suspended(&cluster), before, "the commit has been sent");
}
