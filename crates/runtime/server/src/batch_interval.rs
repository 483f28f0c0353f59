//! The batch interval: the least time from the start of one iteration of the node's loop to the start of the next.
//!
//! Wake-ups, system calls and syncs cost far more than the messages that cause them. So a busy node sleeps out the
//! rest of a short period and then takes all that has come, and a quiet one answers at once.

use becalm_node::{MILLISECOND, Micros, Time};

const WINDOW: Micros = 20 * MILLISECOND;
/// Two rates, in bytes received per longest interval. Up to `QUIET` there is too little to batch, and the interval is
/// zero. From there it grows in proportion, and is longest at `BUSY`.
const QUIET: u64 = 500;
const BUSY: u64 = 1500;

pub struct BatchInterval {
    longest: Micros,
    window_began: Time,
    bytes: u64,
    period: Micros,
}

impl BatchInterval {
    pub fn new(longest_ms: Option<u8>) -> BatchInterval {
        BatchInterval {
            longest: Micros::from(longest_ms.unwrap_or(1)) * MILLISECOND,
            window_began: Time::MIN,
            bytes: 0,
            period: 0,
        }
    }

    pub fn current(&self) -> Micros {
        self.period
    }

    /// Records that an iteration took in `bytes`, and returns the least time from its start to that of the next.
    pub fn period(&mut self, now: Time, bytes: usize) -> Micros {
        self.bytes += bytes as u64;
        let elapsed = now - self.window_began;
        if elapsed >= WINDOW {
            let rate = (self.bytes * self.longest / elapsed).clamp(QUIET, BUSY);
            (self.window_began, self.bytes) = (now, 0);
            self.period = self.longest * (rate - QUIET) / (BUSY - QUIET);
        }
        self.period
    }
}
