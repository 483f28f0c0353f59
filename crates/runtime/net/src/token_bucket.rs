//! Lets something happen at once while it is rare, and at a steady rate when it is not.

use becalm_node::{Micros, Time};

pub struct TokenBucket {
    gap: Micros,
    burst: u64,
    /// When all that was taken will have been earned again.
    whole_at: Time,
}

impl TokenBucket {
    /// One in each `gap`, of which `burst` can be saved up.
    pub fn new(gap: Micros, burst: u64) -> TokenBucket {
        TokenBucket { gap, burst, whole_at: Time::MIN }
    }

    pub fn next(&self) -> Time {
        Time(self.whole_at.0.saturating_sub((self.burst - 1) * self.gap))
    }

    /// How many can be taken `now`.
    pub fn available(&self, now: Time) -> usize {
        self.burst.saturating_sub(self.whole_at.since(now).div_ceil(self.gap)) as usize
    }

    pub fn take(&mut self, now: Time) {
        self.take_many(now, 1);
    }

    /// Takes more than there are, if need be, and then has a debt.
    pub fn take_many(&mut self, now: Time, count: usize) {
        self.whole_at = self.whole_at.max(now) + count as u64 * self.gap;
    }

    /// Writes off any debt, so that tokens are earned from `now`.
    pub fn forgive(&mut self, now: Time) {
        self.whole_at = self.whole_at.min(now + self.burst * self.gap);
    }

    /// Earns at once what it would have in this much `time`.
    pub fn earn(&mut self, time: Micros) {
        self.whole_at = Time(self.whole_at.0.saturating_sub(time));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_a_steady_rate() {
        let mut token_bucket = TokenBucket::new(10, 3);
        let taken: Vec<_> = (100..135)
            .map(Time)
            .filter(|&now| (now >= token_bucket.next()).then(|| token_bucket.take(now)).is_some())
            .collect();
        assert_eq!(taken, [100, 101, 102, 110, 120, 130].map(Time));
        assert_eq!([135, 140, 159, 160, 999].map(|now| token_bucket.available(Time(now))), [0, 1, 2, 3, 3]);
    }
}
