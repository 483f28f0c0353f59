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
/// A machine is distant if no round trip is shorter than this. TCP's smoothed estimate cannot tell, since it includes the time for
/// which a peer held its acknowledgement.
const DISTANT: Micros = 250;

#[derive(Default)]
pub struct RoundTrip {
    /// Zero if no link to another machine is busy, or the nearest is not distant.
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
        self.nearest = busy.map(|it| if it.least_round_trip < DISTANT { 0 } else { it.round_trip }).min().unwrap_or(0);
    }
}
