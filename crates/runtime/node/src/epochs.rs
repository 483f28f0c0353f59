//! Epochs: the beat to which busy leaders admit workflows and propose Raft entries.
//!
//! An entry costs every replica a packet, a sync and a wake-up, whatever it carries. So a busy leader proposes once in a
//! epoch, which is about as long as a commit takes. Epochs begin when the clock reaches a multiple of their length, so the
//! leaders of a shard propose together, and one sync serves all of their entries. A workflow that is admitted at the start
//! of an epoch then moves on with the others of that epoch, and shares their packets.
//!
//! Epochs only delay. Clocks that differ cost some syncs, and nothing else. See `journal/epochs.md`.

use crate::{Micros, Time};

/// No epoch has more iterations than this, since a clock that has stopped would never end it.
const MOST_ITERATIONS: u32 = 32;

#[derive(Default)]
pub struct Epochs {
    /// It is zero while the node keeps no epochs.
    pub length: Micros,
    next: Time,
    /// The iterations that have ended since the one that began this epoch.
    iterations: u32,
    /// Whether the epoch before this had only one iteration, as when each takes longer than an epoch.
    follows_a_beginning: bool,
}

impl Epochs {
    pub fn are_kept(&self) -> bool {
        self.length > 0
    }

    /// When the next epoch begins, if work that comes in this iteration must wait for that.
    pub fn awaited(&self, now: Time) -> Option<Time> {
        (self.are_kept() && now < self.next && self.iterations < MOST_ITERATIONS).then_some(self.next)
    }

    /// When the first epoch begins that is not before `earliest`. That is `now`, if one is beginning.
    pub fn first_from(&self, now: Time, earliest: Time) -> Time {
        let at = self.awaited(now).unwrap_or(now);
        if at < earliest { Time(earliest.0.next_multiple_of(self.length)) } else { at }
    }

    pub fn end_iteration(&mut self, now: Time) {
        if self.awaited(now).is_some() {
            self.iterations += 1;
        } else if self.are_kept() {
            self.follows_a_beginning = self.iterations == 0;
            (self.next, self.iterations) = (Time((now.0 + 1).next_multiple_of(self.length)), 0);
        }
    }

    /// Whether the last iteration began an epoch. This is never true twice in a row, so what waits for it cannot starve.
    pub fn has_just_begun(&self) -> bool {
        self.are_kept() && self.iterations == 0 && !self.follows_a_beginning
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those of these iterations in which nothing has to wait.
    fn beginnings(times: impl Iterator<Item = u64>) -> Vec<u64> {
        let mut epochs = Epochs { length: 6, ..Epochs::default() };
        let begins = |&now: &u64| {
            let begins = epochs.awaited(Time(now)).is_none();
            epochs.end_iteration(Time(now));
            begins
        };
        times.filter(begins).collect()
    }

    #[test]
    fn nodes_that_start_at_different_times_begin_their_epochs_together() {
        assert_eq!([1, 4].map(|start| beginnings(start..20)), [[1, 6, 12, 18], [4, 6, 12, 18]]);
    }

    #[test]
    fn iterations_that_outlast_their_epochs_do_not_each_count_as_a_beginning() {
        let mut epochs = Epochs { length: 6, ..Epochs::default() };
        let have_just_begun = [1, 2, 6, 12, 18, 19, 24].map(|now| {
            epochs.end_iteration(Time(now));
            epochs.has_just_begun()
        });
        assert_eq!(have_just_begun, [false, false, true, false, false, false, true]);
    }

    #[test]
    fn a_proposal_that_is_put_off_waits_for_the_beginning_of_an_epoch() {
        let epochs = Epochs { length: 6, ..Epochs::default() };
        assert_eq!([0, 6, 7, 13].map(|earliest| epochs.first_from(Time(6), Time(earliest)).0), [6, 6, 12, 18]);
    }

    #[test]
    fn epochs_go_on_when_the_clock_stops() {
        assert_eq!(beginnings(std::iter::repeat_n(7, 100)).len(), 4);
    }
}
