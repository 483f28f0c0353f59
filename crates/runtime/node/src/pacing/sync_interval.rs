//! The sync interval: the least time from the start of one sync of the log to the start of the next.
//!
//! A sync costs about as much CPU as a whole iteration of the loop, whatever it carries. A node acts on a finished sync at
//! once (see `mailbox`), and that extra iteration would begin the next, so a busy node would sync as fast as its disk can.
//! It syncs once in a batch interval instead. A quiet node has a batch interval of zero, and so holds nothing back.

use crate::{Anchor, Micros, Time};

/// This many bytes are worth a sync at any time. Much more would not fit in the anchor, and would take two.
const ENOUGH: usize = 64 << 10;
/// No batch is held for more iterations of the loop than this, since a clock that has stopped would never end the
/// interval. The loop waits for at most one interval while a batch is held, and the system times that wait.
const MOST_ITERATIONS: u32 = 4;

#[derive(Default)]
pub struct SyncInterval {
    batches: Vec<(Anchor, Vec<u8>)>,
    bytes: usize,
    earliest: Time,
    /// The iterations for which the oldest batch has been held.
    iterations: u32,
}

impl SyncInterval {
    pub fn hold(&mut self, anchor: Anchor, batch: Vec<u8>) {
        self.bytes += batch.len();
        self.batches.push((anchor, batch));
    }

    /// Takes the batches that are held, whether or not they are due.
    pub fn take_all(&mut self) -> Option<Vec<(Anchor, Vec<u8>)>> {
        (self.bytes, self.iterations) = (0, 0);
        Some(std::mem::take(&mut self.batches)).filter(|batches| !batches.is_empty())
    }

    /// When [`SyncInterval::take_due`] will next return batches, if no more are held meanwhile.
    pub fn next_iteration(&self) -> Time {
        if self.batches.is_empty() { Time::MAX } else { self.earliest }
    }

    /// Is called once in each iteration, and returns the batches to sync now, oldest first. Syncs are due a batch
    /// interval apart. One that comes late does not put off the next, so that a follower keeps step with a leader whose
    /// entries arrive unevenly.
    pub fn take_due(&mut self, now: Time, batch_interval: Micros) -> Option<Vec<(Anchor, Vec<u8>)>> {
        self.iterations += u32::from(!self.batches.is_empty());
        (now >= self.next_iteration() || self.bytes >= ENOUGH || self.iterations > MOST_ITERATIONS).then(|| {
            let half = batch_interval / 2;
            self.earliest = (self.earliest.min(now) + half).max(now) + half;
            (self.bytes, self.iterations) = (0, 0);
            std::mem::take(&mut self.batches)
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::{Incarnation, Position};

    use super::*;

    /// Holds one batch at each of six iterations, a millisecond apart. Returns the positions that each one syncs, and
    /// when the loop must run for the rest.
    fn syncs(batch_interval: Micros, bytes: usize) -> (Vec<Vec<u64>>, Time) {
        let mut sync_interval = SyncInterval::default();
        let iteration = |number: u64| {
            sync_interval.hold(Anchor { incarnation: Incarnation(1), position: Position(number) }, vec![0; bytes]);
            let batches = sync_interval.take_due(Time(number * 1000), batch_interval)?;
            Some(batches.iter().map(|(anchor, _)| anchor.position.0).collect())
        };
        ((1..=6).filter_map(iteration).collect(), sync_interval.next_iteration())
    }

    #[test]
    fn a_busy_node_shares_a_sync_between_iterations_and_wakes_for_the_last() {
        assert_eq!(syncs(2000, 10), (vec![vec![1], vec![2], vec![3, 4], vec![5, 6]], Time::MAX));
        assert_eq!(syncs(4000, 10), (vec![vec![1], vec![2, 3, 4]], Time(8000)));
    }

    #[test]
    fn neither_a_quiet_node_nor_a_large_batch_waits() {
        let at_once = ((1..=6).map(|position| vec![position]).collect(), Time::MAX);
        assert_eq!(syncs(0, 10), at_once);
        assert_eq!(syncs(4000, ENOUGH), at_once);
    }

    #[test]
    fn a_busy_node_goes_on_syncing_when_its_clock_stops_or_crawls() {
        for step in [0, 1] {
            let (mut sync_interval, mut now) = (SyncInterval::default(), Time(5000));
            for position in (1..=3).map(Position) {
                sync_interval.hold(Anchor { incarnation: Incarnation(1), position }, vec![0; 10]);
                let is_synced = (0..10).any(|_| {
                    now += step;
                    sync_interval.take_due(now, 1000).is_some()
                });
                assert!(is_synced, "the batch at {position:?} is held for ever");
            }
        }
    }
}
