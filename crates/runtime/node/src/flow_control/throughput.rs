//! Counts how often something has lately happened.

use crate::{MILLISECOND, Micros, Time};

#[derive(Default)]
pub struct Throughput {
    /// The number of the current period, and the counts of that one and of the one before.
    period: u64,
    counts: [usize; 2],
}

impl Throughput {
    pub const PERIOD: Micros = 100 * MILLISECOND;

    pub fn count(&mut self, now: Time) {
        if now.0 / Self::PERIOD != self.period {
            *self = Throughput { period: now.0 / Self::PERIOD, counts: [0, self.in_last_period(now)] };
        }
        self.counts[0] += 1;
    }

    /// The count of the last whole period.
    pub fn in_last_period(&self, now: Time) -> usize {
        match (now.0 / Self::PERIOD).wrapping_sub(self.period) {
            0 => self.counts[1],
            1 => self.counts[0],
            _ => 0,
        }
    }
}
