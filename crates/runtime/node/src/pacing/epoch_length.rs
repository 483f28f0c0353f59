//! How long the [epochs](crate::Node::keep_epochs) are that the leaders of a node keep.
//!
//! Long epochs save a third of what the nodes with Raft groups spend, and nearly double the time of a workflow. Short ones save
//! half as much, and add a fifth. So a node keeps the shortest that leave it idle half of the time, and keeps any only where its
//! peers lead groups too. See `journal/epochs.md` and `journal/pipelined-log.md`.

use crate::{MILLISECOND, Micros, Time};

/// The longer is a multiple of the shorter, so nodes that differ still begin some epochs together. In the longer there is time
/// for a whole commit, which takes three iterations and a sync.
const SHORT: Micros = 3 * MILLISECOND;
const LONG: Micros = 2 * SHORT;
const WINDOW: Micros = 200 * MILLISECOND;
/// The percentages of the time that the loop is busy, or waits for a core, at which epochs grow and shrink by one step. They are
/// further apart than what a step saves.
const GROW_AT: u64 = 50;
const SHRINK_BELOW: u64 = 38;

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
            self.current = match percent {
                _ if !is_batching => 0,
                GROW_AT.. => LONG.min(self.current + SHORT),
                SHRINK_BELOW.. => self.current,
                _ => self.current.saturating_sub(SHORT),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of an epoch at the end of each window, in which the loop is busy for that percentage of the time.
    fn lengths<const N: usize>(percentages: [u64; N], is_batching: bool) -> [Micros; N] {
        let (mut length, mut now) = (EpochLength::default(), Time(0));
        percentages.map(|percent| {
            for _ in 0..WINDOW / MILLISECOND {
                now += MILLISECOND;
                length.end_iteration(Time(now.0 - 10 * percent), now, is_batching);
            }
            length.current / MILLISECOND
        })
    }

    #[test]
    fn a_node_with_time_to_spare_keeps_no_epochs_even_after_a_busy_moment() {
        assert_eq!(lengths([5, 37, 45, 90, 34, 37], true), [0, 0, 0, 3, 0, 0]);
    }

    #[test]
    fn epochs_grow_while_the_node_is_busy_and_outlast_what_they_save() {
        assert_eq!(lengths([52, 45, 52, 41, 90, 36, 45, 20], true), [3, 3, 6, 6, 6, 3, 3, 0]);
    }

    #[test]
    fn a_node_with_little_to_batch_keeps_no_epochs_however_busy() {
        assert_eq!(lengths([90], false), [0]);
    }
}
