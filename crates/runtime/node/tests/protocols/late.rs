//! An answer that comes late is not taken for the answer to a later request.

use becalm_node::{MILLISECOND, NodeId, SECOND};

use crate::cluster::{Cluster, Data, FLOWS, GATE, SETS, UNITS};
use crate::stocked;

#[test]
fn a_read_does_not_join_a_round_that_was_asked_before_it_came() {
    let mut cluster = stocked(0);
    let [old, peers @ ..] = UNITS;
    cluster.cut_links.extend(peers.map(|peer| (peer, old)));
    cluster.send("count u");
    cluster.wait(10 * MILLISECOND);
    let confirmations = std::mem::take(&mut cluster.lost);
    cluster.cut_links.clear();
    cluster.pause(old, |cluster| {
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("increment u a"), "Done");
    });
    peers.into_iter().for_each(|peer| cluster.kill(peer));
    cluster.start(GATE);
    let read = cluster.send("count u");
    cluster.wait(10 * MILLISECOND);
    cluster.deliver_again(confirmations);
    assert_eq!(cluster.answer(read), "503");
}

/// Each term numbers its rounds afresh, so only the term tells a late confirmation from one of the present round.
#[test]
fn a_round_of_an_earlier_term_confirms_no_read() {
    let mut cluster = stocked(0);
    let [old, peers @ ..] = UNITS;
    cluster.cut_links.extend(peers.map(|peer| (peer, old)));
    cluster.send("count u");
    cluster.wait(10 * MILLISECOND);
    let confirmations = std::mem::take(&mut cluster.lost);
    cluster.cut_links.clear();
    cluster.pause(old, |cluster| cluster.wait(3 * SECOND));
    cluster.wait(SECOND);
    cluster.pause(cluster.leader(UNITS), |cluster| cluster.wait(3 * SECOND));
    cluster.wait(SECOND);
    assert_eq!(cluster.leader(UNITS), old, "it leads again");
    cluster.pause(old, |cluster| {
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("increment u a"), "Done");
    });
    peers.into_iter().for_each(|peer| cluster.kill(peer));
    cluster.start(GATE);
    let read = cluster.send("count u");
    cluster.wait(10 * MILLISECOND);
    cluster.deliver_again(confirmations);
    assert_eq!(cluster.answer(read), "503");
}

#[test]
fn a_chunk_of_an_earlier_snapshot_is_not_taken_into_a_later_one() {
    assert_eq!(count_after_a_stale_chunk(), ["Units([90])"; 2]);
}

/// The simulator's schedules show this bug in too few seeds to rely on.
#[cfg(feature = "sim")]
#[test]
fn a_stale_chunk_does_harm_if_it_is_accepted() {
    use becalm_node::sim_hooks::{Bug, plant};
    plant(Some(Bug::StaleSnapshotChunk));
    let counts = count_after_a_stale_chunk();
    plant(None);
    assert_ne!(counts, ["Units([90])"; 2]);
}

/// A member fetches a snapshot in two chunks, and between them comes the first chunk of an earlier one. It then leads.
/// Gives its count of 100 increments less 10 takes, before and after the increments are all sent again. The takes add no
/// key, so both snapshots are cut into chunks at the same place.
fn count_after_a_stale_chunk() -> [String; 2] {
    // Where a chunk ends also depends on what has been checkpointed, so everything is, at once.
    let mut cluster = Cluster::tuned(|tuning| (tuning.chunk_bytes, tuning.log_bytes) = (1200, 100));
    let [leader, new, _] = UNITS;
    let increment =
        |cluster: &mut Cluster, count| (0..count).for_each(|n| _ = cluster.ask(&format!("increment u {n}")));
    increment(&mut cluster, 100);
    let stale = replace_up_to_the_first_chunk(&mut cluster, leader, new);
    cluster.quiesce();
    (0..10).for_each(|n| assert_eq!(cluster.ask(&format!("buy k{n} 1")), "sealed "));

    replace_up_to_the_first_chunk(&mut cluster, leader, new);
    cluster.cut_links.insert((leader, new));
    cluster.wait(10 * MILLISECOND);
    cluster.cut_links.clear();
    let second = std::mem::take(&mut cluster.lost);
    cluster.deliver_again([stale].into_iter().chain(second).collect());

    cluster.kill(leader);
    cluster.wait(3 * SECOND);
    assert_eq!(cluster.leader(UNITS), new);
    let before = cluster.ask("count u");
    increment(&mut cluster, 100);
    [before, cluster.ask("count u")]
}

/// Gives that chunk, which is known by its size.
fn replace_up_to_the_first_chunk(cluster: &mut Cluster, leader: NodeId, new: NodeId) -> (NodeId, NodeId, Vec<u8>) {
    cluster.wait(SECOND);
    cluster.restart_with(new, Data::default());
    cluster.history.clear();
    let is_chunk = |(from, to, packet): &(_, _, Vec<u8>)| (*from, *to) == (leader, new) && packet.len() > 300;
    cluster.run_until(|cluster| cluster.history.last().is_some_and(is_chunk));
    cluster.history.pop().unwrap()
}

#[test]
fn a_take_that_comes_again_after_its_deduplication_record_has_gone_holds_nothing() {
    let mut cluster = stocked(2);
    cluster.stuck = Some("k");
    cluster.history.clear();
    let buy = cluster.send("buy k 1");
    cluster.wait(SECOND / 2);
    let mut take = cluster.history.clone();
    take.retain(|(from, to, _)| FLOWS.contains(from) && UNITS.contains(to));
    cluster.stuck = None;
    assert_eq!(cluster.answer(buy), "sealed ");
    cluster.quiesce();
    cluster.deliver_again(take);
    assert_eq!((cluster.ask("count u"), cluster.figure(UNITS[0], "dedup_records")), ("Units([1])".into(), 0));
}

#[test]
fn a_replica_that_is_catching_up_does_not_take_one_peers_answer_for_the_others() {
    let mut cluster = Cluster::new();
    let [new, behind, ahead] = SETS;
    cluster.disconnect(&[GATE, ahead], &[behind]);
    assert_eq!(cluster.ask("add k a"), "Done");
    cluster.restart_with(new, Data::default());
    cluster.run_until(|cluster| !cluster.status(new).data_missing);
    cluster.disconnect(&[ahead], &[new]);
    cluster.history.clear();
    cluster.wait(SECOND);
    cluster.deliver_again(cluster.history.clone());
    cluster.cut_off.insert(ahead);
    cluster.cut_links.clear();
    assert_eq!(cluster.ask("read k"), "503");
}

#[test]
fn a_fence_of_a_round_that_is_over_gets_no_answer() {
    let mut cluster = Cluster::new();
    // A leader pings replicas that it has not heard from, and only its fences are wanted here.
    cluster.ask("pay j");
    cluster.drain();
    cluster.disconnect(&FLOWS, &SETS);
    let buy = cluster.send("buy k 1");
    cluster.drain();
    let fences = std::mem::take(&mut cluster.lost);
    cluster.cut_links.clear();
    assert!(cluster.answer(buy).starts_with("Short"));
    cluster.quiesce();
    cluster.history.clear();
    cluster.deliver_again(fences);
    assert_eq!((cluster.packets(&FLOWS, &SETS).len(), cluster.packets(&SETS, &FLOWS).len()), (3, 0));
}

#[test]
pub fn a_replica_that_is_catching_up_takes_no_fact_that_its_last_incarnation_refused() {
    let mut cluster = Cluster::new();
    let [new, first, second] = SETS;
    let keys = Vec::from_iter((0..50).map(|n| format!("k{n}"))).join(",");
    ["a", "b", "c"]
        .iter()
        .for_each(|fact| assert_eq!(cluster.ask_checked(&format!("add_to_each {keys} {fact}")), "Done"));
    cluster.quiesce();
    cluster.history.clear();
    assert_eq!(cluster.ask_checked(&format!("add_to_each {keys} d")), "Full");
    let (refused, digest) = (cluster.history.clone(), cluster.status(first).digest);

    cluster.restart_with(new, Data::default());
    cluster.run_until(|cluster| !cluster.status(new).data_missing);
    cluster.disconnect(&[first, second], &[new]);
    cluster.deliver_again(refused);
    cluster.cut_links.remove(&(first, new));
    cluster.wait(SECOND);
    assert_eq!((cluster.status(new).digest, cluster.status(new).ready), (digest, false));

    assert_eq!(cluster.ask_checked("add j a"), "Done");
    cluster.cut_links.clear();
    cluster.quiesce();
    assert_eq!(cluster.status(new).digest, cluster.status(first).digest);
    assert_eq!(cluster.ask("read k0"), "open abc");
}
