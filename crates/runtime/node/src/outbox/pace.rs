//! How much of a long message, or of a leader's backlog of entries, may be on its link at once.
//!
//! That is two pieces, and as much more as has arrived in the last tenth or fifth of a second. So the window doubles with
//! each round trip until the link is full, and a short message never waits behind it for much longer than that time.

use crate::{MILLISECOND, Micros, Time};

/// A piece for a replica of the sender's shard is short, since heartbeats wait behind it.
pub const PIECE_IN_SHARD: usize = 64 << 10;
/// One for any other node is too long for the hubs, which should not have to carry it.
pub const PIECE: usize = 256 << 10;
/// The most that is sent before the receiver has said anything. A message is *long* if it has more.
pub const FIRST_WINDOW: usize = 2 * PIECE;
pub const MAX_WINDOW: usize = 2 << 20;
const PERIOD: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub struct Pace {
    /// The number of a period, and the bytes that were acknowledged in it and in the one before.
    period: u64,
    arrived: [usize; 2],
}

impl Pace {
    pub fn acknowledged(&mut self, now: Time, bytes: usize) {
        self.move_to(now);
        self.arrived[0] += bytes;
    }

    pub fn window(&mut self, now: Time, piece: usize) -> usize {
        2 * piece + self.lately(now)
    }

    /// The bytes that have arrived in the last tenth or fifth of a second.
    pub fn lately(&mut self, now: Time) -> usize {
        self.move_to(now);
        self.arrived[0] + self.arrived[1]
    }

    fn move_to(&mut self, now: Time) {
        match (now.0 / PERIOD).saturating_sub(std::mem::replace(&mut self.period, now.0 / PERIOD)) {
            0 => {}
            1 => self.arrived = [0, self.arrived[0]],
            _ => self.arrived = [0; 2],
        }
    }
}
