//! Whether the leaders of a node keep [epochs](crate::Node::keep_epochs).
//!
//! Epochs save a fifth of what the nodes with Raft groups spend, and add some milliseconds to a workflow. So a node keeps
//! them only while it is short of CPU, and only where its peers lead groups too. See `journal/epochs.md`.

use crate::{MILLISECOND, Micros, Time};

/// A commit takes three iterations and a sync. In a shorter epoch many would just miss the next, and wait out all of it.
/// Every node has the same length, or their epochs would not begin together.
const LENGTH: Micros = 6 * MILLISECOND;
const WINDOW: Micros = 200 * MILLISECOND;
/// The percentages of the time that the loop is busy, or waits for a core, at which epochs begin and end. They are further
/// apart than what epochs save.
const BEGIN_AT: u64 = 35;
const END_BELOW: u64 = 22;

#[derive(Default)]
pub struct EpochLength {
    pub current: Micros,
    window_began: Time,
    busy: Micros,
}

impl EpochLength {
    /// Records an iteration that `began` and is over `now`. A node that `is_batching` has many packets to take together.
    /// One that is not may be kept busy by a few clients that each wait for an answer, and epochs would only slow those.
    pub fn end_iteration(&mut self, began: Time, now: Time, is_batching: bool) {
        self.busy += now - began;
        if now >= self.window_began + WINDOW {
            let percent = 100 * std::mem::take(&mut self.busy) / (now - std::mem::replace(&mut self.window_began, now));
            let least = if self.current > 0 { END_BELOW } else { BEGIN_AT };
            self.current = if is_batching && percent >= least { LENGTH } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether epochs are kept at the end of each second, in which the loop is busy for that percentage of the time.
    fn kept<const N: usize>(percentages: [u64; N], is_batching: bool) -> [bool; N] {
        let (mut length, mut now) = (EpochLength::default(), Time(0));
        percentages.map(|percent| {
            for _ in 0..1000 {
                length.end_iteration(now, now + 10 * percent, is_batching);
                now += MILLISECOND;
            }
            length.current > 0
        })
    }

    #[test]
    fn epochs_begin_when_the_node_is_busy_and_outlast_what_they_save() {
        assert_eq!(kept([5, 30, 40, 30, 15, 30], true), [false, false, true, true, false, false]);
    }

    #[test]
    fn a_node_with_little_to_batch_keeps_no_epochs_however_busy() {
        assert_eq!(kept([90], false), [false]);
    }
}
