//! When a leader may propose its next entry, given those that await their commit.
//!
//! No write waits for an earlier entry's commit while the window has room. The window is two pieces, and as much more as was
//! committed in the last two round trips, or 150 ms if longer. So it doubles with each round trip until a link is full, and
//! heartbeats never wait behind it for much longer than that. See `journal/pipelined-log.md`.

use std::collections::VecDeque;

use crate::{MILLISECOND, Micros, SECOND, Time};

/// Entries are at least this fraction of a commit's time apart. Closer ones would cost more than the wait that they save.
const ENTRIES_IN_A_COMMIT: Micros = 8;
const LEAST_HORIZON: Micros = 150 * MILLISECOND;

pub struct Pipeline {
    /// What may be sent on a link of which nothing is known is twice this.
    piece: usize,
    in_flight: VecDeque<Flight>,
    bytes_in_flight: usize,
    /// When the entries within the horizon were committed, with their lengths; and the sum of those.
    committed: VecDeque<(Time, usize)>,
    bytes_committed: usize,
    /// The time of a commit that waits behind nothing, and when one last showed that.
    round_trip: Micros,
    measured_at: Time,
    /// Whether entries are held back until the next can show it again.
    is_draining: bool,
    spaced_until: Time,
}

struct Flight {
    proposed_at: Time,
    bytes: usize,
    /// If its link was clear, the longest that it can have taken to put its bytes after the first piece on that.
    own_delay: Option<Micros>,
}

impl Pipeline {
    pub fn new(now: Time, piece: usize) -> Pipeline {
        Pipeline {
            piece,
            in_flight: VecDeque::new(),
            bytes_in_flight: 0,
            committed: VecDeque::new(),
            bytes_committed: 0,
            round_trip: 0,
            measured_at: now,
            is_draining: false,
            spaced_until: now,
        }
    }

    pub fn proposed(&mut self, now: Time, bytes: usize) {
        let own_delay = || bytes.saturating_sub(self.piece) as u64 * self.horizon() / (1 + self.bytes_committed as u64);
        self.in_flight.push_back(Flight { proposed_at: now, bytes, own_delay: self.is_link_clear().then(own_delay) });
        self.bytes_in_flight += bytes;
        self.spaced_until = now + now.since(self.in_flight[0].proposed_at) / ENTRIES_IN_A_COMMIT;
    }

    /// Records the commit of the oldest entry in flight.
    pub fn committed(&mut self, now: Time) {
        let Flight { proposed_at, bytes, own_delay } = self.in_flight.pop_front().expect("it was proposed");
        let took = now.since(proposed_at);
        match own_delay {
            Some(delay) => (self.round_trip, self.measured_at) = (took.saturating_sub(delay), now),
            None => self.round_trip = self.round_trip.min(took),
        }
        self.forget_beyond_horizon(now);
        // A full window of slow commits may be a thin link, or a round trip that has grown. Only a clear link tells which.
        let is_in_doubt = took > self.horizon() && now >= self.measured_at + SECOND + 8 * self.round_trip;
        if is_in_doubt && !self.has_room() {
            (self.is_draining, self.measured_at) = (true, now);
        }
        self.bytes_in_flight -= bytes;
        self.committed.push_back((now, bytes));
        self.bytes_committed += bytes;
        self.is_draining &= !self.is_link_clear();
        if self.in_flight.is_empty() {
            self.spaced_until = now;
        }
    }

    /// Call this before [`Pipeline::has_room`] or [`Pipeline::entry_bytes`], if time has passed.
    pub fn forget_beyond_horizon(&mut self, now: Time) {
        let horizon = self.horizon();
        while let Some((_, bytes)) = self.committed.pop_front_if(|it| it.0 + horizon < now) {
            self.bytes_committed -= bytes;
        }
    }

    /// Two entries may be in flight, however long they are.
    pub fn has_room(&self) -> bool {
        !self.is_draining && (self.in_flight.len() < 2 || self.bytes_in_flight < 2 * self.piece + self.bytes_committed)
    }

    /// The size at which to close an entry. On a link that may be thin, that is a piece.
    pub fn entry_bytes(&self) -> usize {
        self.piece.max((self.bytes_committed as u64 * LEAST_HORIZON / self.horizon()) as usize / 4)
    }

    /// The earliest time for an entry that is not full.
    pub fn spaced_until(&self) -> Time {
        self.spaced_until
    }

    fn horizon(&self) -> Micros {
        LEAST_HORIZON.max(2 * self.round_trip)
    }

    fn is_link_clear(&self) -> bool {
        self.bytes_in_flight <= self.piece / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: usize = 64 << 10;

    /// A leader with an endless backlog, on a link that carries one entry after another.
    struct Link {
        pipeline: Pipeline,
        now: Time,
        free_at: Time,
        commits: VecDeque<(Time, usize)>,
    }

    impl Link {
        fn new() -> Link {
            Link { pipeline: Pipeline::new(Time(0), PIECE), now: Time(0), free_at: Time(0), commits: VecDeque::new() }
        }

        /// Returns the bytes that were committed in a millisecond, and the longest queue on the link, in milliseconds.
        fn run(&mut self, seconds: u64, round_trip_ms: u64, bytes_in_a_millisecond: u64) -> (u64, u64) {
            let (mut committed, mut longest) = (0, 0);
            for _ in 0..1000 * seconds {
                self.now += MILLISECOND;
                while let Some((_, bytes)) = self.commits.pop_front_if(|it| it.0 <= self.now) {
                    self.pipeline.committed(self.now);
                    committed += bytes as u64;
                }
                self.pipeline.forget_beyond_horizon(self.now);
                while self.pipeline.has_room() {
                    let bytes = self.pipeline.entry_bytes().min(4 * PIECE);
                    self.pipeline.proposed(self.now, bytes);
                    self.free_at = self.free_at.max(self.now) + bytes as u64 * MILLISECOND / bytes_in_a_millisecond;
                    self.commits.push_back((self.free_at + round_trip_ms * MILLISECOND, bytes));
                }
                longest = longest.max(self.free_at.since(self.now));
            }
            (committed / (1000 * seconds), longest / MILLISECOND)
        }
    }

    #[test]
    fn a_backlog_fills_its_link_however_long_a_commit_takes() {
        for round_trip_ms in [1, 30, 400] {
            let mut link = Link::new();
            link.run(4, round_trip_ms, 10_000);
            let (rate, _) = link.run(20, round_trip_ms, 10_000);
            assert!(rate > 8000, "{rate} bytes in a millisecond, with commits of {round_trip_ms} ms");
        }
    }

    #[test]
    fn the_window_follows_commits_that_have_become_slow_in_the_midst_of_a_backlog() {
        let mut link = Link::new();
        link.run(2, 10, 10_000);
        link.run(6, 400, 10_000);
        let (rate, _) = link.run(20, 400, 10_000);
        assert!(rate > 8000, "{rate} bytes in a millisecond");
    }

    #[test]
    fn the_queue_on_a_thin_link_does_not_pass_for_a_long_round_trip() {
        let mut link = Link::new();
        link.run(2, 10, 10_000);
        link.run(10, 10, 1000);
        let (rate, queue_ms) = link.run(60, 10, 1000);
        assert!(rate > 900 && queue_ms < 400, "{rate} bytes in a millisecond, behind {queue_ms} ms");
    }

    #[test]
    fn a_commit_that_stalls_makes_entries_ever_rarer() {
        let (mut pipeline, mut entries) = (Pipeline::new(Time(0), PIECE), 0);
        for now in (0..5000).map(|ms| Time(ms * MILLISECOND)) {
            if now >= pipeline.spaced_until() {
                pipeline.proposed(now, 100);
                entries += 1;
            }
        }
        assert!((50..64).contains(&entries), "{entries} entries");
    }
}
