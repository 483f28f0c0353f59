//! How often the node's loop turns.
//!
//! Wake-ups, system calls and syncs cost far more than the messages that cause them. So a busy node sleeps out the
//! rest of a short period and then takes all that has come, and a quiet one answers at once.

use becalm_node::{MILLISECOND, Time};

const WINDOW: Time = 20 * MILLISECOND;
/// In bytes received per longest period: below the first a turn has too little to batch, and at the second it waits
/// the longest.
const QUIET: u64 = 500;
const BUSY: u64 = 1500;

pub struct BatchInterval {
    longest: Time,
    window_began: Time,
    bytes: u64,
    period: Time,
}

impl BatchInterval {
    pub fn new(longest_ms: Option<u8>) -> BatchInterval {
        BatchInterval {
            longest: Time::from(longest_ms.unwrap_or(1)) * MILLISECOND,
            window_began: 0,
            bytes: 0,
            period: 0,
        }
    }

    /// Notes that a turn took in `bytes`, and returns the least time from its start to that of the next.
    pub fn period(&mut self, now: Time, bytes: usize) -> Time {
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
