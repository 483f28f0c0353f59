//! A forced recovery of a key's own shard forgets its fence or its seal, while the shard that decided those is intact.

use std::collections::BTreeSet;

use becalm_node::{Bytes, NodeId, Op, Outcome, Program, SECOND, Verdict};

use crate::cluster::{Cluster, Data, FLOWS, SETS};
use crate::edits::run;
use crate::program::{role, show};
use crate::stocked;

const SURVIVOR: NodeId = SETS[2];

fn with_a_key() -> Cluster {
    let mut cluster = stocked(2);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(5 * SECOND);
    cluster
}

/// Loses the disks of all but the survivor, which has been cut off, and founds the shard from that.
fn recover(cluster: &mut Cluster) {
    SETS[..2].iter().for_each(|&node| cluster.restart_with(node, Data::default()));
    cluster.cut_off.clear();
    cluster.found(SURVIVOR);
    cluster.wait(10 * SECOND);
}

fn charges(cluster: &Cluster) -> usize {
    BTreeSet::from_iter(&cluster.calls).len()
}

/// A key whose seal has no note cannot be read. It keeps the facts that it has, and takes no others.
fn is_sealed_with_b(cluster: &mut Cluster) -> bool {
    cluster.ask("add k c") == "500" && crate::exports::under_seal_without_note(cluster, "k") == "ab"
}

#[test]
fn a_key_whose_survivor_missed_only_the_commit_is_not_thawed_and_paid_for_again() {
    let mut cluster = with_a_key();
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 10);
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = None;
    cluster.answer_calls();
    assert_eq!(cluster.answer(buy), "sealed a");
    recover(&mut cluster);
    cluster.ask("buy k 2");
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
}

#[test]
fn a_key_whose_survivor_missed_the_fence_is_not_paid_for_again() {
    let mut cluster = with_a_key();
    cluster.cut_off.insert(SURVIVOR);
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    recover(&mut cluster);
    cluster.ask("buy k 2");
    assert_eq!(charges(&cluster), 1, "the key is paid for twice");
    assert_eq!(cluster.ask("add k b"), "500", "a client has frozen the key");
}

#[test]
fn a_commit_does_not_erase_an_add_that_was_acknowledged_after_its_fence_was_forgotten() {
    let mut cluster = with_a_key();
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover(&mut cluster);
    let is_acknowledged = cluster.ask("add k b") == "Done";
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    assert!(!is_acknowledged || is_sealed_with_b(&mut cluster), "a commit has erased an acknowledged add");
    assert_eq!(
        (["buy k 1", "buy k 2"].map(|it| cluster.ask(it)), charges(&cluster)),
        (["sealed a", "Sealed"].map(String::from), 1)
    );
}

#[test]
fn a_commit_reaches_a_majority_through_a_replica_that_missed_its_fence() {
    let mut cluster = with_a_key();
    cluster.cut_off.insert(SETS[2]);
    (cluster.stuck, cluster.hangs) = (Some("k"), true);
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 10);
    cluster.cut_off = [SETS[0]].into();
    cluster.disconnect(&SETS, &SETS);
    cluster.answer_calls();
    assert_eq!([cluster.answer(buy), cluster.ask("add k b")], ["sealed a", "Sealed"]);
}

#[test]
fn a_late_copy_of_a_forgotten_commit_does_not_erase_adds_once_the_key_is_fenced_again() {
    let mut cluster = with_a_key();
    cluster.cut_off.insert(SURVIVOR);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    recover(&mut cluster);
    assert_eq!(cluster.ask("add k b"), "Done");
    let before = cluster.history.len();
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    let is_to_the_key = |(from, to, _): &&(NodeId, NodeId, Vec<u8>)| !SETS.contains(from) && SETS.contains(to);
    let copies = Vec::from_iter(cluster.history[before..].iter().filter(is_to_the_key).cloned());
    cluster.ask("buy k 2");
    cluster.deliver_again(copies);
    assert!(is_sealed_with_b(&mut cluster), "a commit has erased an acknowledged add");
}

#[test]
fn a_fence_that_is_delayed_for_the_whole_of_a_recovery_does_not_let_its_commit_erase_adds() {
    let mut cluster = with_a_key();
    let leader = cluster.leader(FLOWS);
    cluster.disconnect(&[leader], &[SURVIVOR]);
    cluster.disconnect(&SETS[..2], &[SURVIVOR]);
    cluster.stuck = Some("k");
    assert_eq!(cluster.ask("buy k 1"), "504");
    cluster.cut_links.retain(|link| link.0 == leader);
    recover(&mut cluster);
    assert_eq!(cluster.ask("add k b"), "Done");
    cluster.deliver_lost(leader, SURVIVOR);
    cluster.cut_links.clear();
    cluster.stuck = None;
    cluster.wait(10 * SECOND);
    assert!(is_sealed_with_b(&mut cluster), "a commit has erased an acknowledged add");
}

/// Whatever key it is sent for, it seals `k`.
static SEALING_ANOTHER_KEY: Program = role(
    1,
    &[(0, 1, |cx, _| {
        Box::pin(async move {
            let sealed_value = cx.perform(1, Op::Seal { table: 0, key: b"k"[..].into() }).await;
            if let Outcome::SealedValue(_) = sealed_value {
                cx.perform(2, Op::Settle { holds: vec![(1, Verdict::Commit { payload: Bytes::default() })] }).await;
            }
            show(sealed_value)
        })
    })],
);

#[test]
fn a_group_remembers_the_seal_of_a_key_that_is_not_that_of_its_once() {
    for key in ["a", "b", "c", "d", "e", "f"] {
        let mut cluster = Cluster::with_groups(3);
        run(&mut cluster, Some(&SEALING_ANOTHER_KEY));
        cluster.cut_off.insert(SURVIVOR);
        assert_eq!(cluster.ask(&format!("buy {key} 1")), "sealed ");
        recover(&mut cluster);
        assert_eq!(cluster.ask(&format!("buy {key} 2")), "Sealed");
    }
}
