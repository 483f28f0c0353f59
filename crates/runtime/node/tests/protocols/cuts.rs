//! A backup's cut: who passes it on, who waits for it, and whose points count.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::sim_hooks::{Bug, with_planted};
use becalm_node::{ClosedCut, CutPoint, Input, MILLISECOND, Node, NodeId, RequestId, SECOND, Shard, Time};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};

const OPENER: NodeId = UNITS[0];

fn with<T>(cluster: &mut Cluster, id: NodeId, act: impl FnOnce(&mut Node) -> T) -> Option<T> {
    let mut node = cluster.swap(id, None)?;
    let result = act(&mut node);
    cluster.swap(id, Some(node));
    Some(result)
}

fn is_open_at(cluster: &mut Cluster, id: NodeId) -> bool {
    with(cluster, id, |node| node.latest_cut().1).unwrap()
}

fn outcome(cluster: &mut Cluster) -> Option<Result<ClosedCut, String>> {
    with(cluster, OPENER, |node| node.cut_outcome().cloned())?
}

/// Delivers one packet, or fires one timer.
fn step(cluster: &mut Cluster) {
    let has_begun = std::cell::Cell::new(false);
    cluster.run_until(|_| has_begun.replace(true));
}

fn call_the_roll(cluster: &mut Cluster) {
    let now = Time(cluster.now);
    with(cluster, OPENER, |node| node.open_cut(now));
    cluster.flush(OPENER);
}

/// Returns when the opener has opened the cut, and no other node has heard of it.
fn open(cluster: &mut Cluster) {
    call_the_roll(cluster);
    while !is_open_at(cluster, OPENER) {
        step(cluster);
    }
}

fn close(cluster: &mut Cluster) -> Result<ClosedCut, String> {
    while outcome(cluster).is_none() {
        step(cluster);
    }
    cluster.drain();
    outcome(cluster).unwrap()
}

fn points(cluster: &mut Cluster) -> BTreeMap<NodeId, CutPoint> {
    let point = |node: &mut Node| node.take_cut_point().filter(|point| !node.has_given_up(point));
    (0..GATE).filter_map(|id| Some((id, with(cluster, id, point)??))).collect()
}

fn left_out(cluster: &mut Cluster, cut: &ClosedCut) -> Result<Vec<NodeId>, Shard> {
    let chosen: BTreeSet<_> = cut.choose(&cluster.layout(), &points(cluster))?;
    Ok((0..GATE).filter(|id| !chosen.contains(id)).collect())
}

#[test]
fn a_cut_of_a_healthy_cluster_has_every_replica_and_takes_only_a_round_trip() {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    let (opened_at, first) = (cluster.now, close(&mut cluster).unwrap());
    assert_eq!((left_out(&mut cluster, &first), cluster.now), (Ok(vec![]), opened_at));
    open(&mut cluster);
    assert!(close(&mut cluster).unwrap().number > first.number);
    assert!(left_out(&mut cluster, &first).is_err(), "the points of a later cut count for an earlier one");
}

#[test]
fn a_replica_that_is_down_or_hears_late_is_left_out() {
    let mut cluster = Cluster::new();
    cluster.kill(FLOWS[1]);
    open(&mut cluster);
    cluster.disconnect(&Vec::from_iter(0..=GATE), &[SETS[2]]);
    let cut = close(&mut cluster).unwrap();
    cluster.deliver_lost(OPENER, SETS[2]);
    assert_eq!(left_out(&mut cluster, &cut), Ok(vec![SETS[2], FLOWS[1]]));
}

#[test]
fn no_cut_is_opened_while_a_shard_has_no_majority_that_is_caught_up() {
    let mut cluster = Cluster::new();
    cluster.kill(SETS[0]);
    cluster.restart_with(SETS[1], Data::default());
    call_the_roll(&mut cluster);
    assert!(close(&mut cluster).unwrap_err().contains("cannot reach a majority"));
    assert_eq!(with(&mut cluster, OPENER, |node| node.latest_cut()), Some((0, false)));
}

/// The gateway withholds the answer to a write, and one shard has yet to hear of the cut.
fn with_a_withheld_answer() -> (Cluster, RequestId) {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    cluster.cut_off.extend(FLOWS);
    let late = cluster.send("add k late");
    cluster.wait(100 * MILLISECOND);
    (cluster, late)
}

#[test]
fn a_gateway_with_a_fast_clock_answers_once_a_majority_of_one_shard_has_voided_the_cut() {
    let (mut cluster, late) = with_a_withheld_answer();
    cluster.disconnect(&Vec::from_iter((0..=GATE).filter(|&id| id != OPENER)), &[OPENER]);
    cluster.fast.insert(GATE, SECOND);
    cluster.flush(GATE);
    cluster.drain();
    assert_eq!(cluster.answer_so_far(late).as_deref(), Some("Done"));
    let kept = points(&mut cluster).into_keys().filter(|id| SETS.contains(id)).count();
    assert_eq!(kept, 0, "a replica that has voided the cut still has its point");
}

#[test]
fn the_word_of_a_minority_lets_no_answer_out_of_a_cut_and_leaves_it_counting() {
    let (mut cluster, late) = with_a_withheld_answer();
    cluster.disconnect(&[GATE], &[SETS[1], SETS[2], UNITS[0], UNITS[1]]);
    cluster.fast.insert(GATE, SECOND);
    cluster.flush(GATE);
    cluster.wait(250 * MILLISECOND);
    assert_eq!(cluster.answer_so_far(late), None);
    cluster.cut_off.clear();
    let cut = close(&mut cluster).unwrap();
    let left_out = left_out(&mut cluster, &cut).unwrap();
    assert!(left_out.contains(&SETS[0]) && left_out.contains(&UNITS[2]), "{left_out:?}");
}

#[test]
fn a_gateway_that_can_reach_nobody_during_a_cut_says_that_it_does_not_know() {
    let (mut cluster, late) = with_a_withheld_answer();
    cluster.cut_off.insert(GATE);
    let invalid = cluster.send("invalid k");
    assert_eq!(cluster.answer_so_far(invalid).as_deref(), Some("400"), "an answer that has read nothing waits");
    cluster.wait(1500 * MILLISECOND);
    assert_eq!(cluster.answer_so_far(late).as_deref(), Some("504"));
    assert_eq!(cluster.ask("read k"), "503");
    cluster.cut_off.clear();
    assert_eq!(cluster.ask("read k"), "open late");
}

#[test]
fn a_call_that_a_cut_has_held_back_for_long_is_never_sent() {
    let mut cluster = crate::stocked(1);
    let leader = cluster.leader(FLOWS);
    open(&mut cluster);
    cluster.kill(OPENER);
    cluster.input_once(UNITS[1], Input::Disconnected { peer: OPENER });
    cluster.input_once(UNITS[2], Input::Disconnected { peer: OPENER });
    cluster.send("buy k 1");
    cluster.wait(900 * MILLISECOND);
    assert!(cluster.calls.is_empty() && cluster.figure(leader, "calls") == 1, "the call is withheld");
    cluster.cut_off.insert(leader);
    cluster.wait(10 * SECOND);
    assert_eq!(cluster.calls.len(), 1, "the next leader makes the call");
    cluster.cut_off.clear();
    cluster.wait(5 * SECOND);
    assert_eq!((cluster.calls.len(), is_open_at(&mut cluster, leader)), (1, false));
}

#[test]
fn a_process_that_started_after_the_roll_call_gives_no_point_that_counts() {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    let (replica, others) = (SETS[0], Vec::from_iter(0..GATE));
    let (before, anchor) = (cluster.data(replica), cluster.anchors[&replica]);
    cluster.cut_off.extend(FLOWS);
    cluster.disconnect(&[replica], &others);
    cluster.drain();
    cluster.anchors.insert(replica, anchor);
    cluster.restart_with(replica, before);
    (cluster.cut_links, cluster.cut_off) = Default::default();
    let cut = close(&mut cluster).unwrap();
    assert_eq!(left_out(&mut cluster, &cut), Ok(vec![replica]));
}

#[test]
fn no_answer_leaves_a_cut_through_a_fast_gateway_that_cannot_be_asked() {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    cluster.cut_off.extend(FLOWS);
    let late = cluster.send("add k late");
    cluster.wait(100 * MILLISECOND);
    cluster.cut_off.insert(GATE);
    cluster.fast.insert(GATE, SECOND);
    cluster.flush(GATE);
    let has_left = cluster.answer_so_far(late).as_deref() == Some("Done");
    cluster.cut_off.retain(|&node| node == GATE);
    let counts = close(&mut cluster).is_ok_and(|cut| left_out(&mut cluster, &cut).is_ok());
    assert!(!(has_left && counts), "an answer has left a cut that counts");
}

#[test]
fn an_answer_from_after_a_cut_waits_until_every_shard_has_its_points() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask("add k early"), "Done");
    open(&mut cluster);
    cluster.cut_off.extend(FLOWS);
    let late = cluster.send("add k late");
    cluster.wait(300 * MILLISECOND);
    assert_eq!(cluster.answer_so_far(late), None);
    cluster.cut_off.clear();
    let cut = close(&mut cluster).unwrap();
    assert!(left_out(&mut cluster, &cut).is_ok());
    cluster.wait(400 * MILLISECOND);
    assert_eq!(cluster.answer_so_far(late).as_deref(), Some("Done"));
}

#[test]
fn a_cut_that_takes_too_long_does_not_count() {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    cluster.pause(OPENER, |cluster| cluster.wait(600 * MILLISECOND));
    assert!(close(&mut cluster).unwrap_err().contains("over half a second"));
}

#[test]
fn clients_wait_for_a_second_at_most_if_the_opener_dies() {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    cluster.kill(OPENER);
    let add = cluster.send("add k late");
    cluster.wait(SECOND / 2);
    assert_eq!(cluster.answer_so_far(add), None);
    cluster.wait(SECOND / 2 + 50 * MILLISECOND);
    assert_eq!(cluster.answer_so_far(add).as_deref(), Some("Done"));
}

#[test]
fn a_replica_that_has_logged_anything_after_a_cut_knows_of_it_after_a_crash() {
    let remembers = |has_checkpoint: bool| {
        let mut cluster = Cluster::new();
        open(&mut cluster);
        cluster.cut_off.extend(FLOWS);
        cluster.send("add k late");
        cluster.wait(50 * MILLISECOND);
        if has_checkpoint {
            cluster.input_once(SETS[0], Input::Checkpoint);
        }
        cluster.start(SETS[0]);
        is_open_at(&mut cluster, SETS[0]) && !points(&mut cluster).contains_key(&SETS[0])
    };
    assert_eq!([false, true].map(remembers), [true; 2]);
    assert!(!with_planted(Bug::CutIsNotLogged, || remembers(false)));
}

#[test]
fn a_second_point_of_a_replica_that_has_restarted_does_not_count() {
    let mut cluster = Cluster::new();
    open(&mut cluster);
    let (before, anchor, sent) = (cluster.data(SETS[0]), cluster.anchors[&SETS[0]], cluster.history.len());
    let cut = close(&mut cluster).unwrap();
    let mut of_the_opener =
        Vec::from_iter(cluster.history[sent..].iter().filter(|it| (it.0, it.1) == (OPENER, SETS[0])).cloned());
    cluster.cut_off.insert(SETS[0]);
    cluster.anchors.insert(SETS[0], anchor);
    cluster.restart_with(SETS[0], before);
    cluster.wait(2 * SECOND);
    cluster.input_once(SETS[0], Input::Packet { from: OPENER, bytes: &of_the_opener.remove(0).2 });
    let points = points(&mut cluster);
    assert_eq!(points[&SETS[0]].number, cut.number);
    assert!(!cut.choose(&cluster.layout(), &points).unwrap().contains(&SETS[0]));
}
