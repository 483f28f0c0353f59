//! What a caller makes of replies that differ. Packets here take no time, so a request that needed a resend is one
//! whose first round went wrong, even if its answer came out right.

use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

pub const ROTATIONS: [[NodeId; 3]; 3] = [SETS, [SETS[1], SETS[2], SETS[0]], [SETS[2], SETS[0], SETS[1]]];

/// Keeps anti-entropy from doing what the caller should.
pub fn separate_the_replicas(cluster: &mut Cluster) {
    cluster.cut_links.extend(SETS.into_iter().flat_map(|from| SETS.map(|to| (from, to))));
}

fn add_without(cluster: &mut Cluster, absent: NodeId, request: &str) {
    cluster.cut_off.insert(absent);
    assert_eq!(cluster.ask_checked(request), "Done");
    cluster.wait(MILLISECOND);
    cluster.cut_off.clear();
}

pub fn lose_the_disk(cluster: &mut Cluster, node: NodeId) {
    let incarnation = cluster.anchors[&node].incarnation;
    cluster.restart_with(node, Data::default());
    cluster.wait(300 * MILLISECOND);
    assert!(
        cluster.status(node).ready && cluster.anchors[&node].incarnation > incarnation,
        "it has caught up, in a new incarnation"
    );
}

#[test]
pub fn a_read_writes_back_only_when_the_replies_differ() {
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    assert_eq!(cluster.ask("add k a"), "Done");
    (0..3).for_each(|_| assert_eq!(cluster.ask("read k"), "open a"));
    assert_eq!(cluster.figure(GATE, "read_repairs"), 0);

    add_without(&mut cluster, SETS[2], "add k b");
    cluster.kill(SETS[0]);
    (0..3).for_each(|_| assert_eq!(cluster.ask("read k"), "open ab"));
    assert_eq!(cluster.figure(GATE, "read_repairs"), 1);
    assert_eq!(cluster.status(SETS[2]).digest, cluster.status(SETS[1]).digest);
}

#[test]
fn a_fact_that_one_replica_had_room_for_is_pushed_past_the_limit_of_the_others() {
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    assert_eq!([cluster.ask("add k a"), cluster.ask("add k b")], ["Done", "Done"]);
    add_without(&mut cluster, SETS[2], "add k c");
    assert_eq!(cluster.ask_checked("add k d"), "Done");
    assert_eq!(cluster.figure(GATE, "resends"), 0);
    cluster.kill(SETS[2]);
    assert_eq!(cluster.ask("read k"), "open abcd");
}

#[test]
pub fn an_acknowledgement_stops_counting_when_its_replica_loses_its_disk() {
    for [loser, second, third] in ROTATIONS {
        let mut cluster = Cluster::new();
        cluster.ask_checked("add j a");
        cluster.cut_from_gateway.extend([second, third]);
        let add = cluster.send_checked("add k a");
        cluster.wait(MILLISECOND);
        cluster.cut_from_gateway.insert(loser);
        lose_the_disk(&mut cluster, loser);
        cluster.cut_from_gateway.remove(&second);
        assert_eq!(cluster.answer(add), "504", "only one copy has been acknowledged and still exists");
    }
}

#[test]
fn a_late_acknowledgement_from_a_disk_that_has_been_lost_does_not_count() {
    for [loser, second, third] in ROTATIONS {
        let mut cluster = Cluster::new();
        cluster.ask("add j a");
        cluster.wait(MILLISECOND);
        cluster.cut_links.insert((loser, GATE));
        cluster.cut_from_gateway.extend([second, third]);
        let add = cluster.send_checked("add k a");
        cluster.wait(MILLISECOND);
        let late = std::mem::take(&mut cluster.lost);
        assert_eq!(late.len(), 1);

        cluster.cut_links = [(GATE, loser)].into();
        lose_the_disk(&mut cluster, loser);
        cluster.cut_from_gateway.remove(&second);
        let merges = cluster.figure(second, "merges");
        cluster.wait(500 * MILLISECOND);
        assert_eq!(cluster.figure(second, "merges"), merges + 2, "one live replica has acknowledged it, in two rounds");
        cluster.deliver_again(late);
        assert_eq!(cluster.answer(add), "504");
    }
}

/// The simulator's schedules reach this in too few seeds to rely on.
#[test]
pub fn a_replica_that_is_fenced_while_it_catches_up_still_gets_back_what_it_had_acknowledged() {
    for [loser, holder, absent] in ROTATIONS {
        let mut cluster = stocked(1);
        separate_the_replicas(&mut cluster);
        add_without(&mut cluster, absent, "add k a");
        cluster.anchors.remove(&loser);
        cluster.restart_with(loser, Data::default());
        cluster.cut_links.extend(FLOWS.map(|flow| (flow, holder)));
        let buy = cluster.send("buy k 1");
        cluster.wait(500 * MILLISECOND);
        assert!(!cluster.status(loser).ready);

        cluster.cut_links.retain(|&(from, to)| from != loser && to != loser);
        assert_eq!(cluster.answer(buy), "sealed a");
    }
}

/// Anti-entropy would take some hundred milliseconds.
#[test]
fn a_replica_that_missed_a_release_is_unfrozen_by_the_first_request_that_needs_it() {
    for [frozen, open, dead] in ROTATIONS {
        let mut cluster = Cluster::new();
        cluster.ask("add k a");
        cluster.disconnect(&FLOWS, &UNITS);
        let buy = cluster.send("buy k 1");
        cluster.wait(SECOND);
        cluster.cut_links.clear();
        cluster.disconnect(&FLOWS, &[frozen]);
        assert!(cluster.answer(buy).starts_with("Short"));
        cluster.kill(dead);
        let began = cluster.now;
        assert_eq!(cluster.ask("add k b"), "Done");
        assert!(cluster.now - began < MILLISECOND);
        assert_eq!(cluster.status(frozen).digest, cluster.status(open).digest);
    }
}

#[test]
pub fn a_sealed_value_has_what_any_majority_has() {
    for absent in SETS {
        let mut cluster = crate::stocked(1);
        separate_the_replicas(&mut cluster);
        add_without(&mut cluster, absent, "add k a");
        assert_eq!(cluster.ask("buy k 1"), "sealed a");
    }
}

#[test]
pub fn a_seal_drops_a_fact_that_only_one_replica_had_and_that_the_sealed_value_missed() {
    let mut cluster = crate::stocked(1);
    cluster.ask_checked("add k a");
    separate_the_replicas(&mut cluster);
    cluster.cut_from_gateway.extend(&SETS[..2]);
    assert_eq!(cluster.ask_checked("add k b"), "504");
    assert_eq!(cluster.ask("buy k 1"), "sealed a");
    // The read needs a majority, and a replica that has the fact is one of the two.
    cluster.cut_from_gateway.remove(&SETS[1]);
    assert_eq!(cluster.ask("read k"), "sealed a");
    cluster.cut_from_gateway.clear();
    cluster.cut_links.clear();
    cluster.quiesce();
    assert!(SETS.iter().all(|&node| cluster.status(node).digest == cluster.status(SETS[0]).digest));
}

#[test]
fn merges_that_wait_at_a_full_key_do_not_pass_its_limit_when_a_replica_is_replaced() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k a,b,c"), "Done");
    cluster.kill(SETS[2]);
    let waiting = ["d", "e", "f"].map(|fact| cluster.send_checked(&format!("add k {fact}")));
    cluster.wait(100 * MILLISECOND);
    lose_the_disk(&mut cluster, SETS[2]);
    assert_eq!(waiting.map(|add| cluster.answer(add)), ["504"; 3]);
    assert_eq!([cluster.ask("read k"), cluster.ask("add k d")], ["open abc", "Full"]);
}

/// The replica that was away has room, so its copy must not be taken for proof that the key has.
#[test]
fn a_merge_that_was_told_full_does_not_land_on_a_replica_that_has_half_caught_up() {
    // A check for room would keep the merge from being sent at all.
    #[cfg(feature = "sim")]
    becalm_node::sim_hooks::plant(Some(becalm_node::sim_hooks::Bug::NoCheckForRoom));
    let [loser, away, other] = SETS;
    let mut cluster = Cluster::new();
    separate_the_replicas(&mut cluster);
    cluster.cut_from_gateway.insert(away);
    for _ in 0..3 {
        assert_eq!(cluster.ask("add k a,b,c"), "Done");
        cluster.wait(SECOND);
    }
    cluster.history.clear();
    assert_eq!(cluster.ask("add k d"), "Full");
    let late: Vec<_> = cluster.history.iter().filter(|it| (it.0, it.1) == (GATE, loser)).cloned().collect();

    let incarnation = cluster.anchors[&loser].incarnation;
    cluster.cut_links.retain(|&(from, to)| from != loser && to != loser);
    cluster.restart_with(loser, Data::default());
    cluster.run_until(|cluster| cluster.anchors[&loser].incarnation > incarnation);
    cluster.disconnect(&[loser], &[other]);
    cluster.wait(SECOND);
    cluster.deliver_again(late);
    assert!(!cluster.status(loser).ready, "it has pulled from only one of its peers");

    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open abc");
    #[cfg(feature = "sim")]
    becalm_node::sim_hooks::plant(None);
}
