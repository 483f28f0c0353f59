//! A group's backlog of entries, on links that are long or thin.

use std::collections::VecDeque;

use becalm_node::{Input, MILLISECOND, Micros, NodeId, SECOND, Tuning};

use crate::after_a_burst::step;
use crate::cluster::{Cluster, UNITS};
use crate::long_messages::over_links_in_steps;

/// A packet's sender, its receiver and its bytes.
type Packet = (NodeId, NodeId, Vec<u8>);

/// Carries the packets that cut links have lost, in their order.
#[derive(Default)]
pub struct LongLinks(VecDeque<(Micros, Packet)>);

impl LongLinks {
    /// Goes on for 2 ms.
    pub fn advance(&mut self, cluster: &mut Cluster, round_trip: Micros) {
        let arrives_at = cluster.now + round_trip / 2;
        self.0.extend(cluster.lost.drain(..).map(|packet| (arrives_at, packet)));
        step(cluster, 2 * MILLISECOND);
        while let Some((_, (from, to, bytes))) = self.0.pop_front_if(|packet| packet.0 <= cluster.now) {
            cluster.input(to, Input::Packet { from, bytes: &bytes });
        }
        cluster.drain();
        cluster.history.clear();
    }
}

fn with_usual_sizes() -> Cluster {
    let cluster = Cluster::tuned(|it| *it = Tuning { bucket_bits: 8, retained_bytes: 1 << 30, ..Tuning::default() });
    assert_eq!(cluster.leader(UNITS), UNITS[0]);
    cluster
}

/// Logs about 10 kB.
fn increment(cluster: &mut Cluster, number: u64) -> u64 {
    cluster.send(&format!("increment u{number} {}", "x".repeat(10_000)))
}

#[test]
fn commits_are_as_quick_after_two_slow_seconds_as_before() {
    let (mut cluster, mut links, mut open) = (with_usual_sizes(), LongLinks::default(), VecDeque::new());
    cluster.disconnect(&UNITS, &UNITS);
    cluster.cut_links.retain(|(from, to)| from != to);
    // Writes 5 MB a second, and gives the longest that a write has been open, in milliseconds.
    let mut write = |round_trip: Micros, seconds: Micros| {
        let waits = (0..500 * seconds).map(|_| {
            let now = cluster.now;
            open.push_back((now, increment(&mut cluster, now)));
            links.advance(&mut cluster, round_trip * MILLISECOND);
            open.retain(|&(_, id)| cluster.answer_so_far(id).is_none());
            open.front().map_or(0, |&(sent_at, _)| cluster.now - sent_at)
        });
        waits.max().unwrap() / MILLISECOND
    };
    let [_, before, _, _, after] = [(100, 1), (100, 1), (400, 2), (100, 3), (100, 1)].map(|it| write(it.0, it.1));
    assert!(before.max(after) < 250, "writes took up to {before} ms before, and {after} ms after");
}

/// Sends 3.5 MB of writes at once, while the leader's links to its followers are thin, and reads for as long as they take.
/// Gives the most bytes that a read has waited behind.
fn read_beside_a_backlog(cluster: &mut Cluster, bytes_in_a_millisecond: u64) -> u64 {
    cluster.disconnect(&UNITS[..1], &UNITS[1..]);
    (0..350).for_each(|number| _ = increment(cluster, number));
    let (mut read, mut longest) = (None, 0);
    let span = SECOND + 4000 * SECOND / bytes_in_a_millisecond;
    // A read waits for a round trip to a follower, on the same link.
    over_links_in_steps(cluster, bytes_in_a_millisecond, span, step, |cluster| {
        let (sent_at, id) = *read.get_or_insert_with(|| (cluster.now, cluster.send("count other")));
        longest = longest.max(cluster.now - sent_at);
        if let Some(answer) = cluster.answer_so_far(id) {
            assert_eq!(answer, "Units([0])");
            read = None;
        }
    });
    longest / MILLISECOND * bytes_in_a_millisecond
}

#[test]
fn a_backlog_crosses_a_thin_link_without_holding_up_heartbeats() {
    for bytes_in_a_millisecond in [500, 1000] {
        let (mut cluster, [leader, follower, other]) = (with_usual_sizes(), UNITS);
        // With two followers, they would find that the leader lags, and it would give way.
        cluster.cut_off.insert(other);
        let term = cluster.status(leader).log_ends[0].0;
        let ahead = read_beside_a_backlog(&mut cluster, bytes_in_a_millisecond);
        assert!(ahead < 1 << 19, "a read has waited behind {ahead} bytes");
        let [own, theirs] = [leader, follower].map(|node| cluster.status(node).log_ends[0]);
        assert!(own == theirs && own.0 == term, "the leader is at {own:?}, and its follower at {theirs:?}");
    }
}

#[test]
fn reads_go_on_while_a_leader_with_a_backlog_on_thin_links_gives_way() {
    let ahead = read_beside_a_backlog(&mut with_usual_sizes(), 500);
    assert!(ahead < 1 << 20, "a read has waited behind {ahead} bytes");
}

#[test]
fn a_write_over_a_long_round_trip_waits_for_no_earlier_commit_and_sees_every_earlier_write() {
    let (mut cluster, mut links, mut open) = (with_usual_sizes(), LongLinks::default(), VecDeque::new());
    cluster.disconnect(&UNITS, &UNITS);
    cluster.cut_links.retain(|(from, to)| from != to);
    let (entries, mut longest) = (cluster.figure(UNITS[0], "consensus_entries"), 0);
    for number in 0..600 {
        if number < 500 {
            open.push_back((cluster.now, cluster.send(&format!("increment u{} {number}", number % 25))));
        }
        links.advance(&mut cluster, 80 * MILLISECOND);
        open.retain(|&(_, id)| cluster.answer_so_far(id).is_none());
        longest = longest.max(open.front().map_or(0, |&(sent_at, _)| cluster.now - sent_at));
    }
    assert!(longest < 100 * MILLISECOND, "a write took {longest} µs");
    let entries = cluster.figure(UNITS[0], "consensus_entries") - entries;
    assert!(entries <= 125, "{entries} entries in a second");
    cluster.cut_links.clear();
    (0..25).for_each(|key| assert_eq!(cluster.ask(&format!("count u{key}")), "Units([20])"));
}
