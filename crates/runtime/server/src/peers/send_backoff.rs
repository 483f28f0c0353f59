//! Fewer and larger writes to a peer that has stopped answering.
//!
//! Hundreds of callers that each resend a message at a time can keep a small machine so busy taking in packets that
//! its node never runs, and then they resend for ever. The same messages in a few packets cost it almost nothing.

use becalm_node::{MILLISECOND, Micros, Time};

/// A peer is silent when this many writes, over at least this long, have brought no packet back. Answers to
/// workflows come late and at random, so a healthy leader leaves n writes in a row unanswered once in 2^n times.
const FREE_WRITES: u32 = 12;
const SILENCE: Micros = 100 * MILLISECOND;
/// The gap between writes is half of the silence so far, up to this.
const LONGEST_GAP: Micros = 250 * MILLISECOND;

#[derive(Default)]
pub struct SendBackoff {
    unanswered: u32,
    first_write: Time,
    last_write: Time,
}

impl SendBackoff {
    pub fn wrote(&mut self, now: Time) {
        if self.unanswered == 0 {
            self.first_write = now;
        }
        (self.unanswered, self.last_write) = (self.unanswered.saturating_add(1), now);
    }

    pub fn release(&mut self) {
        self.unanswered = 0;
    }

    pub fn next_write(&self) -> Time {
        let silence = self.last_write - self.first_write;
        if self.unanswered < FREE_WRITES || silence < SILENCE {
            return Time::MIN;
        }
        self.last_write + (silence / 2).min(LONGEST_GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_peer_gets_few_writes_until_it_answers() {
        let (mut send_backoff, mut late_writes) = (SendBackoff::default(), 0);
        for now in (0..3000).map(|ms| Time(ms * MILLISECOND)) {
            if now >= send_backoff.next_write() {
                send_backoff.wrote(now);
                late_writes += u32::from(now >= Time(2000 * MILLISECOND));
            }
        }
        assert_eq!(late_writes, 4);
        send_backoff.release();
        assert_eq!(send_backoff.next_write(), Time::MIN);
    }
}
