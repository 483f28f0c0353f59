//! A key's size limit, which is 3 here. `full` is said only if the facts can never land, and needs only a majority.

use becalm_node::{Input, MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS};
use crate::history::{Volume, mount};
use crate::quorums::{ROTATIONS, lose_the_disk, separate_the_replicas};
use crate::stand_ins::force_recovery;
use crate::stocked;

/// Workflows that merge into `k`. The first brings one fact, which a majority can refuse. The second brings two.
const WORKFLOWS: [&str; 2] = ["pay k 1", "tip k 1"];

fn with_a_full_key() -> Cluster {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.quiesce();
    cluster
}

/// Freezes `k` under a checkout, which releases it once `Cluster::cut_links` is cleared.
fn hold_the_key(cluster: &mut Cluster) {
    assert_eq!(cluster.ask("buy other 1"), "sealed ");
    cluster.disconnect(&FLOWS, &crate::cluster::UNITS);
    cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
}

#[test]
fn a_leader_that_has_never_heard_from_the_shard_keeps_to_the_limit() {
    let mut cluster = with_a_full_key();
    assert_eq!([cluster.ask("pay k 1"), cluster.ask("read k")], ["Full", "open abc"]);
}

#[test]
fn a_workflow_is_told_full_at_once_when_a_replica_has_just_gone_silent() {
    for silent in SETS {
        let mut cluster = with_a_full_key();
        assert_eq!(cluster.ask("pay j 1"), "Done");
        cluster.cut_off.insert(silent);
        let began = cluster.now;
        assert_eq!(cluster.ask("pay k 1"), "Full");
        assert!(cluster.now - began < 10 * MILLISECOND);
    }
}

#[test]
fn a_workflow_that_waits_at_a_frozen_key_keeps_to_the_limit_under_a_new_leader() {
    let mut cluster = with_a_full_key();
    hold_the_key(&mut cluster);
    let pay = cluster.send("pay k 1");
    cluster.wait(SECOND / 2);
    cluster.kill(cluster.leader(FLOWS));
    cluster.kill(SETS[0]);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(pay), cluster.ask("read k")], ["Full", "open abc"]);
}

#[test]
fn a_workflow_that_waits_at_a_frozen_key_can_be_cancelled_and_stores_nothing() {
    let mut cluster = stocked(1);
    hold_the_key(&mut cluster);
    let pay = cluster.send("pay k 1");
    cluster.wait(SECOND / 2);
    let leader = cluster.leader(FLOWS);
    let waiting = cluster.workflows(leader).pop().unwrap();
    cluster.input(leader, Input::Cancel { workflow: waiting.workflow });
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(pay), "409");
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open ");
}

/// Starts a workflow whose check finds room in `k`, and fills the key before its merge can arrive.
fn fill_the_key_after_the_check(cluster: &mut Cluster, request: &str) {
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send(request);
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.cut_links.clear();
    cluster.disconnect(&FLOWS, &SETS);
    let leader = cluster.leader(FLOWS);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    cluster.wait(10 * MILLISECOND);
}

#[test]
fn an_inherited_merge_is_full_once_every_replica_says_so() {
    for request in WORKFLOWS {
        let mut cluster = Cluster::new();
        fill_the_key_after_the_check(&mut cluster, request);
        cluster.kill(cluster.leader(FLOWS));
        cluster.cut_links.clear();
        assert_eq!([cluster.ask(request), cluster.ask("read k")], ["Full", "open abc"]);
    }
}

#[test]
fn an_inherited_merge_is_not_called_full_while_a_replica_that_has_it_is_away() {
    let [holder, ..] = SETS;
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&[GATE], &[holder]);
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send("tip k 1");
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    let leader = cluster.leader(FLOWS);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    cluster.wait(10 * MILLISECOND);
    cluster.kill(leader);
    cluster.cut_off.insert(holder);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("tip k 1"), "504");
    cluster.cut_off.clear();
    assert_eq!([cluster.ask("tip k 1"), cluster.ask("read k")], ["Done", "open abcpaidtipped"]);
}

#[test]
fn a_merge_whose_key_filled_after_its_check_ends_while_a_replica_is_away() {
    for request in WORKFLOWS {
        let mut cluster = Cluster::new();
        fill_the_key_after_the_check(&mut cluster, request);
        cluster.kill(SETS[0]);
        cluster.cut_links.clear();
        assert_ne!(cluster.ask(request), "504", "a majority is enough to end the workflow");
    }
}

fn fill_the_key_and_kill_a_replica_that_nobody_knows_to_be_full(request: &str) {
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.disconnect(&SETS, &FLOWS);
    cluster.send(request);
    cluster.wait(10 * MILLISECOND);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.kill(SETS[0]);
    let leader = cluster.leader(FLOWS);
    SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    cluster.cut_links.clear();
    assert_eq!(cluster.ask(request), "Full", "a majority is enough to end the workflow");
}

#[test]
fn a_merge_ends_while_a_replica_is_away_that_nobody_knows_to_be_full() {
    fill_the_key_and_kill_a_replica_that_nobody_knows_to_be_full("pay k 1");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a majority is enough to end the workflow")]
fn so_does_a_merge_of_several_facts_into_one_key() {
    fill_the_key_and_kill_a_replica_that_nobody_knows_to_be_full("tip k 1");
}

#[test]
fn a_merge_leaves_out_a_replica_that_has_not_answered_its_check() {
    for request in WORKFLOWS {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask("pay j 1"), "Done");
        cluster.kill(SETS[0]);
        fill_the_key_after_the_check(&mut cluster, request);
        cluster.cut_links.clear();
        assert_eq!(cluster.ask(request), "Full");
    }
}

#[test]
pub fn a_gateway_with_a_coordinator_is_told_full_while_a_replica_is_away() {
    for away in SETS {
        let mut cluster = with_a_full_key();
        cluster.coordinators = true;
        cluster.start(GATE);
        cluster.quiesce();
        cluster.cut_off.insert(away);
        cluster.wait(2 * SECOND);
        assert_eq!(["add k d", "add j a", "add k d"].map(|it| cluster.ask_checked(it)), ["Full", "Done", "Full"]);
    }
}

#[test]
pub fn a_gateway_with_a_coordinator_is_told_full_while_its_link_to_a_replica_is_cut() {
    for cut in SETS {
        let mut cluster = with_a_full_key();
        cluster.coordinators = true;
        cluster.start(GATE);
        cluster.quiesce();
        cluster.cut_from_gateway.insert(cut);
        for _ in 0..20 {
            assert_eq!(cluster.ask_checked("add j a"), "Done");
            cluster.wait(100 * MILLISECOND);
        }
        assert_eq!(cluster.ask_checked("add k d"), "Full", "the link has been cut for two seconds");
    }
}

#[test]
pub fn a_gateway_is_told_full_while_a_replica_catches_up() {
    for [loser, slow, _] in ROTATIONS {
        let mut cluster = with_a_full_key();
        let incarnation = cluster.anchors[&loser].incarnation;
        cluster.restart_with(loser, Data::default());
        cluster.run_until(|cluster| cluster.anchors[&loser].incarnation > incarnation);
        cluster.disconnect(&[loser], &[slow]);
        cluster.wait(2 * SECOND);
        assert_eq!(["add k d"; 3].map(|it| cluster.ask_checked(it)), ["Full"; 3]);
        assert!(!cluster.status(loser).ready);
    }
}

/// Fills `k` at every replica but `loser`, and sends `d`, which only that one stores. The gateway does not hear so.
fn store_at_one_replica(cluster: &mut Cluster, loser: NodeId) {
    separate_the_replicas(cluster);
    cluster.disconnect(&[GATE], &[loser]);
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.cut_links.remove(&(GATE, loser));
    cluster.disconnect(&[loser], &[GATE]);
    cluster.send_checked("add k d");
    cluster.wait(MILLISECOND);
}

/// The workflow of `request` reads `d` from the one replica that has it. What it writes back is delayed until that
/// replica has lost its disk, and its successor has no room for `d`.
fn write_back_late(request: &str) {
    let [loser, second, third] = SETS;
    let mut cluster = Cluster::new();
    store_at_one_replica(&mut cluster, loser);
    cluster.disconnect(&FLOWS, &[second, third]);
    cluster.disconnect(&SETS, &FLOWS);
    let leader = cluster.leader(FLOWS);
    cluster.send(request);
    cluster.wait(150 * MILLISECOND);
    cluster.deliver_lost(leader, second);
    cluster.lost.retain(|packet| packet.1 == leader);
    cluster.disconnect(&FLOWS, &SETS);
    [loser, second].into_iter().for_each(|node| cluster.deliver_lost(node, leader));
    let mut write_back = std::mem::take(&mut cluster.lost);
    write_back.retain(|packet| (packet.0, packet.1) == (leader, third));
    assert!(!write_back.is_empty());

    cluster.kill(leader);
    cluster.cut_links.retain(|&(from, to)| from != loser && to != loser);
    lose_the_disk(&mut cluster, loser);
    cluster.cut_links.remove(&(leader, third));
    cluster.deliver_again(write_back);
    cluster.cut_links.clear();
    cluster.wait(5 * SECOND);
    cluster.kill(second);
    assert_eq!(cluster.ask("read k"), "open abc");
}

#[test]
pub fn a_late_read_repair_does_not_bring_back_a_fact_that_only_a_lost_disk_had() {
    write_back_late("ship k 1");
}

#[test]
pub fn a_fences_late_write_back_does_not_bring_back_a_fact_that_only_a_lost_disk_had() {
    write_back_late("buy k 1");
}

#[test]
fn a_merge_that_was_forced_on_the_word_of_a_lost_disk_starts_again_and_is_full() {
    for request in WORKFLOWS {
        let [loser, second, third] = SETS;
        let mut cluster = Cluster::new();
        separate_the_replicas(&mut cluster);
        cluster.disconnect(&[GATE], &[loser]);
        cluster.disconnect(&SETS, &FLOWS);
        let pay = cluster.send(request);
        cluster.wait(10 * MILLISECOND);
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        let leader = cluster.leader(FLOWS);
        // The first replies are to the check, and the next to the merge, which only `loser` stores.
        SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
        cluster.wait(10 * MILLISECOND);
        cluster.disconnect(&FLOWS, &SETS);
        SETS.into_iter().for_each(|node| cluster.deliver_lost(node, leader));
        let mut forced = std::mem::take(&mut cluster.lost);
        forced.retain(|packet| (packet.0, packet.1) == (leader, third));
        assert!(!forced.is_empty());

        cluster.cut_links.retain(|&(from, to)| from != loser && to != loser || from == leader || to == leader);
        lose_the_disk(&mut cluster, loser);
        cluster.cut_links.clear();
        assert_eq!(cluster.answer(pay), "Full");
        cluster.deliver_again(forced);
        cluster.kill(second);
        assert_eq!(cluster.ask("read k"), "open abc");
    }
}

#[test]
pub fn a_read_starts_again_when_a_replica_that_it_has_read_loses_its_disk() {
    let [loser, second, third] = SETS;
    let mut cluster = Cluster::new();
    store_at_one_replica(&mut cluster, loser);
    cluster.disconnect(&[second, third], &FLOWS);
    let ship = cluster.send("ship k 1");
    cluster.wait(150 * MILLISECOND);
    cluster.cut_links.retain(|&(from, to)| from != loser && to != loser);
    cluster.disconnect(&[loser], &FLOWS);
    lose_the_disk(&mut cluster, loser);
    cluster.cut_links.clear();
    assert_eq!([cluster.answer(ship), cluster.ask("read k")], ["open abc"; 2]);
}

#[test]
fn a_gateway_is_told_full_at_once_when_a_replica_has_just_gone_silent() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.cut_off.insert(SETS[0]);
    assert_eq!(cluster.ask("add k d"), "Full", "a majority is enough to say `full`");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a majority is enough to say `full`")]
fn an_add_that_loses_the_race_for_the_last_place_is_told_full_as_a_replica_goes_silent() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.cut_off.insert(SETS[0]);
    assert_eq!(cluster.ask_checked("add k d"), "Full", "a majority is enough to say `full`");
}

#[test]
pub fn a_gateway_is_told_full_at_once_when_the_silent_replica_is_known_to_be_full_too() {
    for silent in SETS {
        let mut cluster = with_a_full_key();
        cluster.cut_off.insert(silent);
        // Some of these share the key's bucket, which the silent replica then no longer has in full.
        (0..50).for_each(|n| assert_eq!(cluster.ask_checked(&format!("add j{n} a")), "Done"));
        assert_eq!(cluster.ask_checked("add k d"), "Full");
    }
}

#[test]
fn an_inherited_merge_is_full_without_a_replica_that_is_known_to_be_full_too() {
    for request in WORKFLOWS {
        let mut cluster = Cluster::new();
        fill_the_key_after_the_check(&mut cluster, request);
        cluster.wait(SECOND);
        cluster.kill(SETS[0]);
        cluster.kill(cluster.leader(FLOWS));
        cluster.cut_links.clear();
        assert_eq!(cluster.ask(request), "Full");
    }
}

#[test]
pub fn peers_vouch_for_a_replica_again_once_its_disk_has_been_replaced() {
    let mut cluster = with_a_full_key();
    cluster.restart_with(SETS[0], Data::default());
    cluster.quiesce();
    assert_eq!(cluster.ask_checked("add j a"), "Done");
    cluster.cut_off.insert(SETS[0]);
    assert_eq!(cluster.ask_checked("add k d"), "Full");
}

#[test]
fn nobody_vouches_for_a_replica_that_has_missed_the_last_fact() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a,b"), "Done");
    cluster.quiesce();
    cluster.disconnect(&SETS[..1], &[SETS[1], SETS[2], GATE]);
    cluster.disconnect(&[SETS[1], SETS[2], GATE], &SETS[..1]);
    assert_eq!(cluster.ask("add k c"), "Done");
    cluster.cut_links.remove(&(GATE, SETS[0]));
    assert_eq!(cluster.ask_checked("add k d"), "504");
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open abcd");
}

/// Why a gateway cannot be told `full` while a replica is silent that may have stored its fact, whatever the others do.
#[test]
fn a_replica_cannot_tell_an_acknowledged_fact_from_one_that_its_peers_had_no_room_for() {
    let [silent, peers @ ..] = SETS;
    let histories = [("add k a", "Done"), ("add k a,b,c", "504")].map(|(missed, answer)| {
        let mut cluster = Cluster::new();
        separate_the_replicas(&mut cluster);
        cluster.disconnect(&[GATE], &[silent]);
        assert_eq!(cluster.ask(missed), "Done");
        cluster.cut_links.remove(&(GATE, silent));
        cluster.disconnect(&[silent], &[GATE]);
        assert_eq!(cluster.ask_checked("add k d"), answer);
        let digest = cluster.status(silent).digest;

        peers.into_iter().for_each(|node| _ = mount(&mut cluster, node, Volume::default()));
        cluster.cut_links.clear();
        force_recovery(&mut cluster);
        cluster.quiesce();
        (digest, cluster.ask("read k"))
    });
    assert_eq!(histories[0], histories[1]);
    assert_eq!(histories[0].1, "open d", "a forced recovery keeps what the present data has acknowledged");
}

#[test]
fn a_merge_of_facts_that_were_all_acknowledged_is_not_full() {
    let mut cluster = stocked(1);
    assert_eq!(cluster.ask("add k a,b"), "Done");
    cluster.quiesce();
    separate_the_replicas(&mut cluster);
    // Each of two facts takes the last place at one replica, and only the one between them gets both.
    for (absent, request) in [(SETS[2], "add k paid"), (SETS[0], "add k tipped")] {
        cluster.cut_off.insert(absent);
        assert_eq!(cluster.ask_checked(request), "Done");
        cluster.wait(MILLISECOND);
        cluster.cut_off.clear();
    }
    cluster.cut_off.insert(SETS[1]);
    assert_eq!(cluster.ask("tip k 1"), "Done", "the key has both facts");
}

/// The answer to an add, 3 s after its key has filled while one replica syncs nothing, and reads go on.
fn add_beside_a_replica_that_does_not_sync(its_clock_stops: bool) -> Option<String> {
    // A check for room would give `full` whether or not that replica was left out.
    #[cfg(feature = "sim")]
    becalm_node::sim_hooks::plant(Some(becalm_node::sim_hooks::Bug::NoCheckForRoom));
    let mut cluster = Cluster::new();
    cluster.fast.insert(SETS[0], 3600 * SECOND);
    assert_eq!(cluster.ask("add k a,b"), "Done");
    cluster.quiesce();
    cluster.hung_logs.insert(SETS[0], Default::default());
    let adds = ["add k c", "add k d"].map(|request| {
        let add = cluster.send(request);
        for _ in 0..300 {
            let before = cluster.now;
            cluster.send("read j");
            cluster.wait(10 * MILLISECOND);
            *cluster.fast.get_mut(&SETS[0]).unwrap() -= if its_clock_stops { cluster.now - before } else { 0 };
        }
        add
    });
    #[cfg(feature = "sim")]
    becalm_node::sim_hooks::plant(None);
    cluster.answer_so_far(adds[1])
}

/// The replica must learn from its peers' clocks that its log hangs, and fall silent, so that it is left out.
#[test]
fn a_gateway_is_told_full_while_a_replicas_clock_is_stopped() {
    assert_eq!(add_beside_a_replica_that_does_not_sync(false).as_deref(), Some("Full"), "the control");
    let answer = add_beside_a_replica_that_does_not_sync(true);
    assert_eq!(answer.as_deref(), Some("Full"), "a majority is enough to say `full`");
}
