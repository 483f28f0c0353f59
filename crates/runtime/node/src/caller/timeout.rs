//! How long a window waits for an answer before it takes a send to be lost, as TCP's retransmission timer does.
//!
//! Links keep their order and rarely lose a packet. So a send is lost only if later ones have been answered, or nothing has
//! been, for twice as long as answers have lately taken. Anything else is in a queue, which a copy would only lengthen.

use super::RESEND_DELAY;
use crate::flow_control::LONGEST_WAIT;
use crate::sim_hooks::{Bug, planted};
use crate::{Micros, SECOND, Time};

#[derive(Default)]
pub struct Timeout {
    /// The longest round trip, and when it ended. It counts for half as much with each second since.
    longest: (Micros, Time),
    /// What the timeout has backed off to for want of a measurement, and when.
    backed_off: Option<(Micros, Time)>,
}

impl Timeout {
    pub fn at(&self, now: Time) -> Micros {
        let faded = |(time, at): (Micros, Time)| time.unbounded_shr((now.since(at) / SECOND).min(64) as u32);
        let wanted = self.backed_off.map_or(0, faded).max(2 * faded(self.longest));
        if planted(Bug::FixedTimeout) { RESEND_DELAY } else { wanted.clamp(RESEND_DELAY, LONGEST_WAIT) }
    }

    /// Notes the round trip of a sub-request that was sent only once.
    pub fn measured(&mut self, round_trip: Micros, now: Time) {
        self.backed_off = None;
        if 2 * round_trip > self.at(now) {
            self.longest = (round_trip, now);
        }
    }

    /// Notes an answer that may be to any of several copies, and so measures nothing (Karn's rule). If every send timed out
    /// too soon there would be no other kind, so the timeout doubles, once in each of its lengths.
    pub fn back_off(&mut self, now: Time) {
        if self.backed_off.is_none_or(|(timeout, at)| now >= at + timeout) {
            self.backed_off = Some((2 * self.at(now), now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    fn at(milliseconds: Micros) -> Time {
        Time(milliseconds * MILLISECOND)
    }

    #[test]
    fn the_timeout_is_twice_the_longest_recent_round_trip() {
        let mut timeout = Timeout::default();
        timeout.measured(300 * MILLISECOND, at(1000));
        timeout.measured(MILLISECOND, at(1001));
        assert_eq!([1500, 2000, 3000, 4000].map(|now| timeout.at(at(now)) / MILLISECOND), [600, 300, 150, 100]);
    }

    #[test]
    fn the_timeout_doubles_until_a_round_trip_is_measured() {
        let mut timeout = Timeout::default();
        let after_answers = [1000, 1001, 1200, 1600, 2400].map(|now| {
            timeout.back_off(at(now));
            timeout.at(at(now)) / MILLISECOND
        });
        assert_eq!(after_answers, [200, 200, 400, 800, 900]);
        timeout.measured(MILLISECOND, at(2401));
        assert_eq!(timeout.at(at(2401)), RESEND_DELAY);
    }
}
