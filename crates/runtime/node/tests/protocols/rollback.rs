//! A whole machine goes back to a snapshot, anchor and all. Anyone who remembers more of it exposes that.

use becalm_node::{Input, MILLISECOND, SECOND};

use crate::cluster::{Cluster, Data, GATE, SETS, UNITS};

/// The first replica forgets an add that the third never had. Only the gateway and the second know better.
fn roll_back(before_it_starts: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new();
    let (data, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
    cluster.kill(SETS[2]);
    assert_eq!(cluster.ask_checked("add k a"), "Done");
    cluster.wait(SECOND);
    cluster.kill(SETS[0]);
    before_it_starts(&mut cluster);
    cluster.anchors.insert(SETS[0], anchor);
    cluster.restart_with(SETS[0], data);
    cluster.start(SETS[2]);
    cluster
}

#[test]
pub fn a_long_start_does_not_use_up_the_wait_for_a_peer_that_knows_better() {
    let mut cluster = roll_back(|cluster| {
        cluster.start_takes = 5 * SECOND;
        cluster.start(GATE);
        cluster.cut_from_gateway.insert(SETS[1]);
        // Its connections take a moment.
        cluster.cut_links.extend([(SETS[1], SETS[0]), (SETS[1], SETS[2])]);
    });
    let read = cluster.send("read k");
    cluster.wait(150 * MILLISECOND);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(read), "open a");
}

#[test]
pub fn the_gateway_that_was_acknowledged_is_observer_enough() {
    let mut cluster = roll_back(|cluster| cluster.kill(SETS[1]));
    cluster.wait(SECOND);
    assert_eq!(cluster.ask("read k"), "503");
    cluster.start(SETS[1]);
    cluster.quiesce();
    assert_eq!(cluster.ask("read k"), "open a");
}

/// The workflow's leader has seen nothing of the replica's past, so the replica itself must act on the gateway's word.
#[test]
pub fn what_a_gateway_remembers_keeps_a_workflow_from_sealing_without_it() {
    let mut cluster = roll_back(|cluster| cluster.kill(SETS[1]));
    cluster.wait(SECOND);
    assert_eq!([cluster.ask("increment u 1"), cluster.ask("read k")], ["Done", "503"]);
    assert_eq!(cluster.ask("buy k 1"), "Unavailable");
    cluster.start(SETS[1]);
    cluster.quiesce();
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
}

#[test]
fn a_gateway_is_the_only_observer_when_a_whole_shard_goes_back() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("increment u 1"), "Done");
    let snapshots = SETS.map(|node| (node, cluster.data(node), cluster.anchors[&node]));
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.wait(SECOND);
    assert_eq!(cluster.ask("add k b"), "Done");
    SETS.into_iter().for_each(|node| cluster.kill(node));
    for (node, data, anchor) in snapshots {
        cluster.anchors.insert(node, anchor);
        cluster.restart_with(node, data);
    }
    cluster.wait(SECOND);
    assert_eq!([cluster.ask("read k"), cluster.ask("buy k 1")], ["503", "Unavailable"]);
    // The replicas have been told, so the evidence outlives the gateway.
    cluster.start(GATE);
    cluster.wait(5 * SECOND);
    assert_eq!(cluster.ask("read k"), "503");
}

#[test]
pub fn an_observer_keeps_its_evidence_while_the_replica_writes_past_it() {
    let cluster = roll_back(|cluster| {
        cluster.start(GATE);
        cluster.cut_from_gateway.insert(SETS[1]);
        cluster.cut_links.insert((SETS[1], SETS[0]));
    });
    assert_exposed_after_writing(cluster);
}

#[track_caller]
fn assert_exposed_after_writing(mut cluster: Cluster) {
    let incarnation = cluster.anchors[&SETS[0]].incarnation;
    (0..20).for_each(|n| assert_eq!(cluster.ask_checked(&format!("add j{n} a")), "Done"));
    cluster.wait(SECOND);
    cluster.cut_links.clear();
    cluster.wait(SECOND);
    assert!(cluster.anchors[&SETS[0]].incarnation > incarnation);
}

/// The same history is run twice, and the node of the run that stopped early is put into the other.
fn roll_back_with_memory() -> Cluster {
    let (mut earlier, mut cluster) = (Cluster::new(), Cluster::new());
    cluster.cut_off.insert(SETS[2]);
    assert_eq!(cluster.ask_checked("add k a"), "Done");
    cluster.wait(SECOND);
    cluster.swap(SETS[0], earlier.swap(SETS[0], None));
    cluster.put_data(SETS[0], earlier.data(SETS[0]));
    cluster
}

#[test]
pub fn a_vm_image_that_includes_memory_is_exposed_too() {
    let mut cluster = roll_back_with_memory();
    cluster.cut_off = [SETS[1]].into();
    assert_eq!(cluster.ask("read k"), "503");
}

#[test]
pub fn even_if_it_writes_past_what_was_seen_before_it_hears_of_that() {
    let mut cluster = roll_back_with_memory();
    cluster.start(GATE);
    cluster.cut_off.clear();
    cluster.cut_from_gateway.insert(SETS[1]);
    cluster.cut_links.extend([(SETS[1], SETS[0]), (SETS[1], SETS[2])]);
    assert_exposed_after_writing(cluster);
}

#[test]
pub fn a_heartbeat_from_the_peer_that_knows_less_does_not_end_the_wait_for_the_other() {
    let mut cluster = roll_back(|cluster| {
        cluster.start(GATE);
        cluster.cut_from_gateway.insert(SETS[1]);
        cluster.cut_links.insert((SETS[1], SETS[0]));
    });
    let read = cluster.send("read k");
    cluster.wait(150 * MILLISECOND);
    assert_eq!([SETS[0], SETS[2]].map(|node| cluster.status(node).ready), [false, true]);
    cluster.cut_links.clear();
    assert_eq!(cluster.answer(read), "open a");
}

#[test]
fn a_caller_that_is_resumed_with_its_memory_takes_no_late_reply_for_the_answer_to_a_new_request() {
    let (mut earlier, mut cluster) = (Cluster::new(), Cluster::new());
    cluster.ask("add j secret");
    cluster.ask("read j");
    let late = cluster.history.iter().filter(|(_, to, _)| *to == GATE).cloned().collect();
    cluster.wait(SECOND);
    cluster.swap(GATE, earlier.swap(GATE, None));
    cluster.ask("add i other");
    cluster.disconnect(&SETS, &[GATE]);
    let read = cluster.send("read k");
    cluster.drain();
    cluster.cut_links.clear();
    cluster.deliver_again(late);
    assert_eq!(cluster.answer(read), "open ");
}

/// Like [`roll_back`], but the second replica stays down, and the gateway has nothing to ask of the shard.
fn roll_back_unasked(before_it_starts: impl FnOnce(&mut Cluster)) -> Cluster {
    roll_back(|cluster| {
        cluster.kill(SETS[1]);
        cluster.wait(2 * SECOND);
        before_it_starts(cluster);
    })
}

#[test]
pub fn a_replica_asks_a_gateway_that_has_no_reason_to_speak_to_it() {
    let mut cluster = roll_back_unasked(|_| {});
    cluster.wait(SECOND);
    assert_eq!([cluster.ask("increment u 1"), cluster.ask("buy k 1")], ["Done", "Unavailable"]);
    cluster.start(SETS[1]);
    cluster.quiesce();
    assert_eq!(cluster.ask("buy k 2"), "sealed a");
}

#[test]
fn a_replica_asks_the_leader_of_another_shard_whose_workflow_it_acknowledged() {
    let mut cluster = Cluster::new();
    let (data, anchor) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]]);
    cluster.kill(SETS[2]);
    assert_eq!(cluster.ask("pay k 1"), "Done");
    [SETS[0], SETS[1]].into_iter().for_each(|node| cluster.kill(node));
    cluster.start(GATE);
    cluster.wait(20 * SECOND);
    cluster.anchors.insert(SETS[0], anchor);
    cluster.restart_with(SETS[0], data);
    cluster.start(SETS[2]);
    cluster.wait(SECOND);
    assert_eq!(cluster.ask("read k"), "503");
}

/// Finding a way around dead hubs takes 0.6 s. A connection is reset meanwhile, which does not prove the witness dead.
#[test]
pub fn a_replica_waits_for_a_witness_to_which_the_way_must_first_be_found() {
    let mut cluster = roll_back_unasked(|cluster| _ = cluster.cut_from_gateway.insert(SETS[0]));
    cluster.input(SETS[0], Input::Disconnected { peer: GATE });
    cluster.wait(620 * MILLISECOND);
    assert!(!cluster.status(SETS[0]).ready);
    cluster.cut_from_gateway.clear();
    cluster.wait(70 * MILLISECOND);
    assert!(cluster.status(SETS[0]).data_missing);
}

/// As when the first attempt to connect to it is lost.
#[test]
pub fn a_replica_waits_as_long_for_a_peer_as_for_any_other_witness() {
    let mut cluster = roll_back(|cluster| {
        cluster.start(GATE);
        cluster.cut_off.insert(SETS[1]);
    });
    let read = cluster.send("read k");
    cluster.wait(620 * MILLISECOND);
    cluster.cut_off.clear();
    assert_eq!(cluster.answer(read), "open a");
}

#[test]
fn a_restarted_replica_counts_within_a_second_although_a_peer_is_silent() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(SETS[1]);
    cluster.start(SETS[0]);
    let started = cluster.now;
    while cluster.ask("add k a") != "Done" {}
    assert!(cluster.now < started + 900 * MILLISECOND, "it took {} µs", cluster.now - started);
}

#[test]
pub fn a_witness_that_was_cut_off_at_the_start_is_asked_again() {
    let mut cluster = roll_back_unasked(|cluster| _ = cluster.cut_from_gateway.insert(SETS[0]));
    cluster.wait(60 * SECOND);
    cluster.cut_from_gateway.clear();
    cluster.wait(1100 * MILLISECOND);
    assert!(cluster.status(SETS[0]).data_missing);
}

/// Each start logs a batch, and so comes nearer to the position that the witness saw.
#[test]
pub fn starts_and_pauses_that_cut_a_probation_short_do_not_wear_the_evidence_away() {
    let mut cluster = roll_back_unasked(|cluster| _ = cluster.cut_from_gateway.insert(SETS[0]));
    for _ in 0..10 {
        cluster.wait(20 * MILLISECOND);
        cluster.start(SETS[0]);
    }
    cluster.wait(20 * MILLISECOND);
    cluster.pause(SETS[0], |cluster| cluster.wait(2 * SECOND));
    cluster.cut_from_gateway.clear();
    cluster.wait(SECOND);
    assert!(cluster.status(SETS[0]).data_missing);
}

#[test]
fn a_late_answer_to_an_earlier_process_does_not_end_the_wait_for_a_witness() {
    let mut cluster = Cluster::new();
    cluster.history.clear();
    cluster.start(SETS[0]);
    cluster.quiesce();
    cluster.lost = cluster.history.clone();
    cluster.cut_from_gateway.insert(SETS[0]);
    cluster.start(SETS[0]);
    cluster.deliver_lost(GATE, SETS[0]);
    cluster.wait(500 * MILLISECOND);
    assert!(!cluster.status(SETS[0]).ready);
}

#[test]
fn a_restarted_replica_counts_within_a_second_although_a_witness_is_silent_and_at_once_if_it_is_dead() {
    for (refusals, within) in [(0, 800 * MILLISECOND), (2, 10 * MILLISECOND)] {
        let mut cluster = Cluster::new();
        cluster.kill(GATE);
        cluster.start(SETS[0]);
        (0..refusals).for_each(|_| cluster.input(SETS[0], Input::Disconnected { peer: GATE }));
        let started = cluster.now;
        cluster.run_until(|cluster| cluster.status(SETS[0]).ready);
        assert!(cluster.now - started <= within, "it took {} µs", cluster.now - started);
    }
}

#[test]
fn a_replica_that_waits_is_a_witness_too() {
    let mut cluster = Cluster::new();
    [UNITS[0], UNITS[1]].into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    cluster.start(SETS[0]);
    cluster.wait(10 * MILLISECOND);
    assert!(cluster.status(SETS[0]).ready);
}

#[test]
pub fn a_probation_that_ended_in_a_new_incarnation_is_not_resumed() {
    let mut cluster = roll_back(|_| {});
    cluster.quiesce();
    assert_eq!(cluster.ask("add k b"), "Done");
    let incarnation = cluster.anchors[&SETS[0]].incarnation;
    cluster.start(SETS[0]);
    cluster.quiesce();
    assert_eq!(cluster.anchors[&SETS[0]].incarnation, incarnation);
}

#[test]
fn a_founder_that_was_serving_is_not_taken_for_rolled_back_while_it_syncs() {
    let (mut cluster, [founder, lost @ ..]) = (crate::stocked(1), UNITS);
    lost.into_iter().for_each(|node| cluster.restart_with(node, Data::default()));
    cluster.wait(2 * SECOND);
    cluster.hung_logs.insert(founder, Default::default());
    cluster.found(founder);
    assert_eq!(cluster.ask("count u"), "503");
    assert!(!cluster.status(founder).data_missing);
}
