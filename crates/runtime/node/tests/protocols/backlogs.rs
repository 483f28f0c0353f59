//! A group's backlog of entries, on links that are long or thin.

use std::collections::VecDeque;

use becalm_node::{Input, MILLISECOND, Micros, NodeId, SECOND, Tuning};

use crate::after_a_burst::step;
use crate::cluster::{Cluster, UNITS};
use crate::long_messages::over_links_in_steps;

/// Carries the packets that cut links have lost, in their order.
#[derive(Default)]
pub struct LongLinks(VecDeque<(Micros, (NodeId, NodeId, Vec<u8>))>);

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

#[test]
fn a_backlog_crosses_a_thin_link_without_holding_up_heartbeats() {
    for bytes_in_a_millisecond in [500, 1000] {
        let (mut cluster, [leader, followers @ ..]) = (with_usual_sizes(), UNITS);
        cluster.disconnect(&[leader], &followers);
        (0..350).for_each(|number| _ = increment(&mut cluster, number));
        let (mut read, mut longest) = (None, 0);
        // A read waits for a round trip to a follower, on the same link.
        over_links_in_steps(&mut cluster, bytes_in_a_millisecond, 9 * SECOND, step, |cluster| {
            assert!(cluster.status(leader).leader, "a backlog has deposed its leader");
            let (sent_at, id) = *read.get_or_insert_with(|| (cluster.now, cluster.send("count other")));
            longest = longest.max(cluster.now - sent_at);
            if let Some(answer) = cluster.answer_so_far(id) {
                assert_eq!(answer, "Units([0])");
                read = None;
            }
        });
        let ahead = longest / MILLISECOND * bytes_in_a_millisecond;
        assert!(ahead < 1 << 20, "a read has waited behind {ahead} bytes");
        assert_eq!(cluster.status(followers[0]).log_ends, cluster.status(leader).log_ends);
    }
}
