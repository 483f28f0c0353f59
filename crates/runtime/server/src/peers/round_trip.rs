//! The round trip to the nearest machine with which this node is busy, as TCP measures it. See `batch_interval`.
//!
//! It is the nearest that counts, because a majority leaves out the furthest. So one slow machine slows no other.

use becalm_net::os::tcp;
use becalm_node::{MILLISECOND, Micros, Time};
use slab::Slab;

use super::link::Link;

const MEASURE_EVERY: Micros = 100 * MILLISECOND;
/// A link is busy if it is written to this often between two measurements. On others, acknowledgements wait for a timer.
const BUSY_WRITES: u32 = 10;
/// TCP's estimate includes the time for which a peer held its acknowledgement, so as to send it with its answer. The least
/// round trip has none of that. So counting at most this many times the least leaves a quick network quick.
const MOST_TIMES_THE_LEAST: Micros = 32;

#[derive(Default)]
pub struct RoundTrip {
    /// Zero if no link to another machine is busy.
    pub nearest: Micros,
    measure_at: Time,
}

impl RoundTrip {
    pub fn measure_if_due(&mut self, now: Time, links: &mut Slab<Link>) {
        if now < self.measure_at {
            return;
        }
        self.measure_at = now + MEASURE_EVERY;
        let busy = links.iter_mut().filter_map(|(_, link)| {
            (std::mem::take(&mut link.remote_writes) >= BUSY_WRITES).then(|| tcp::state(&link.socket.stream))
        });
        self.nearest = busy.map(|it| it.round_trip.min(MOST_TIMES_THE_LEAST * it.least_round_trip)).min().unwrap_or(0);
    }
}
