//! How many retries a node may have in flight at a service that is called after early answers.
//!
//! No client holds such calls back, so an outage leaves any number of them, and the service comes back to them all. The limit
//! grows by four for each round of retries that it answers, like TCP's window in congestion avoidance. Failures lower it only
//! gently, so that a few calls which always fail do not keep the others waiting.

/// The limit for a service that is down.
const LEAST_PLACES: usize = 64;
/// Each failure forgets one in this many of the answers so far.
const DECAY: usize = 1024;

#[derive(Default)]
pub struct SlowStart {
    answers: usize,
}

impl SlowStart {
    pub fn places(&self) -> usize {
        (LEAST_PLACES.pow(2) + 8 * self.answers).isqrt()
    }

    pub fn note_retry(&mut self, is_resolved: bool) {
        self.answers = if is_resolved { self.answers + 1 } else { self.answers - self.answers.div_ceil(DECAY) };
    }
}
