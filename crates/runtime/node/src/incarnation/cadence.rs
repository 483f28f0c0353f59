//! How often a peer's packets come, and so how long a silence must be to mean something, as in an accrual failure detector.
//!
//! A busy peer is heard every few milliseconds, and is soon missed. One that is idle, starved or overloaded has long gaps
//! anyway, and is left to Raft's election timeout.

use crate::{MILLISECOND, Micros, SECOND, Time};

/// No shorter silence is unusual, since TCP takes 200 ms to repeat a lost segment.
const SHORTEST_SILENCE: Micros = 250 * MILLISECOND;
/// A silence is unusual once it is so many times the longest recent gap.
const GAPS: Micros = 8;
/// A gap is recent for one or two of these.
const PERIOD: Micros = 2 * SECOND;

#[derive(Clone, Copy, Default)]
pub struct Cadence {
    heard_at: Time,
    /// The longest gaps of this period and of the last.
    longest: [Micros; 2],
    period_ends: Time,
}

impl Cadence {
    pub fn hear(&mut self, now: Time) {
        if now >= self.period_ends {
            (self.longest, self.period_ends) = ([0, self.longest[0]], now + PERIOD);
        }
        self.longest[0] = self.longest[0].max(now.since(self.heard_at));
        self.heard_at = now;
    }

    pub fn is_missed(&self, now: Time) -> bool {
        let usual = self.longest[0].max(self.longest[1]);
        now.since(self.heard_at) >= usual.saturating_mul(GAPS).max(SHORTEST_SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of silence after which a peer is missed. A run is a number of gaps, and the milliseconds of each.
    fn missed_after(runs: &[(u32, Micros)]) -> Micros {
        let (mut cadence, mut now) = (Cadence::default(), Time(SECOND));
        for gap in runs.iter().flat_map(|&(count, gap)| (0..count).map(move |_| gap)) {
            now += gap * MILLISECOND;
            cadence.hear(now);
        }
        (0..).find(|silence| cadence.is_missed(now + silence * MILLISECOND)).unwrap()
    }

    #[test]
    fn a_peer_is_missed_soon_only_if_all_of_its_recent_gaps_were_short() {
        assert_eq!([5, 50, 100].map(|gap| missed_after(&[(1000, gap)])), [250, 400, 800]);
        assert_eq!([390, 810].map(|since| missed_after(&[(1000, 5), (1, 200), (since, 5)])), [1600, 250]);
    }
}
