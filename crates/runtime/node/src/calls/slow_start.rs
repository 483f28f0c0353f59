//! How many retries a node may have in flight at a service that is called after early answers.
//!
//! No client holds such calls back, so an outage leaves any number of them, and the service comes back to them all. The limit
//! grows by four for each round of retries that it answers, like TCP's window in congestion avoidance. Failures lower it only
//! gently, so that a few calls which always fail do not keep the others waiting. It begins again once a whole round has failed,
//! or it has gone unused, as TCP's does (RFC 7661).

use crate::{Micros, SECOND, Time};

/// The limit for a service that is down.
pub const LEAST_PLACES: usize = 64;
/// Each failure forgets one in this many of the answers so far.
const DECAY: usize = 1024;
/// What the limit has gained is kept for this long without being used. That is longer than a young call's longest pause.
const KEPT_UNUSED_FOR: Micros = 3 * SECOND;

#[derive(Default)]
pub struct SlowStart {
    answers: usize,
    failures_in_a_row: usize,
    used_at: Time,
}

impl SlowStart {
    pub fn places(&self) -> usize {
        (LEAST_PLACES.pow(2) + 8 * self.answers).isqrt()
    }

    /// Must be told how many places are `taken` before that changes.
    pub fn note_use(&mut self, now: Time, taken: usize) {
        if 2 * taken >= LEAST_PLACES {
            self.used_at = self.used_at.max(now);
        } else if now >= self.used_at + KEPT_UNUSED_FOR {
            self.answers = 0;
        }
    }

    pub fn note_retry(&mut self, is_resolved: bool) {
        self.failures_in_a_row = if is_resolved { 0 } else { self.failures_in_a_row + 1 };
        self.answers = match self.failures_in_a_row {
            0 => self.answers + 1,
            failures if failures >= self.places() => 0,
            _ => self.answers - self.answers.div_ceil(DECAY),
        };
    }
}
