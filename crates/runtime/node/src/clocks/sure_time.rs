//! A count of the time that has surely passed, for waits that must not end early although one of a shard's clocks is wrong.
//!
//! Each clock has a *tally*, which is never more than the true time if that clock is right. The count is the second highest.
//! One of any two clocks is right, so the count is never fast. While all are heard it is not slow either.
//!
//! A tally grows by what its clock has advanced between two readings. But if this replica's clock is the wrong one, it cannot
//! tell that a peer's readings have come late. So each peer *echoes* the last time that it has heard from here, which shows
//! that its later readings were taken after the count had the value of that time. The peer's tally is kept between two bounds:
//!
//! 1. It is at least that value. So a clock that was slow or unheard counts again at once.
//! 2. It is at most [`MOST_PAST_ECHO`] more. So a backlog of readings adds only so much, and the count stands still while no
//!    peer hears this replica.
//!
//! The count is saved with a replica's data, and belongs to that data: it is never compared with another replica's. A restart
//! loses the outage and what was unsaved, and an old disk goes on from its own count. So an age that is measured by it can
//! only be too low.

use super::{MAX_REPLICAS, second_highest};
use crate::{MILLISECOND, Micros, SECOND, Time};

/// No reading adds more than this to its tally, and no tally stays further ahead of the count.
const LONGEST_STEP: Micros = 500 * MILLISECOND;
/// An echo takes up to three heartbeats and a round trip. The count is slow if that is longer than this.
const MOST_PAST_ECHO: Micros = 3 * SECOND;
/// The most that the count can gain after some moment for time that had passed before it.
pub const MOST_OVERCOUNTED: Micros = MOST_PAST_ECHO + LONGEST_STEP;
/// The count is remembered, for the echoes to come, each time that it has grown by this much.
const MARK_EVERY: Micros = 200 * MILLISECOND;
const MARKS: usize = (MOST_PAST_ECHO / MARK_EVERY) as usize + 1;
/// How much of the count may be unsaved when a batch is being written anyway.
const SAVE_EVERY: Micros = SECOND;
/// How much may be unsaved before it is worth a sync of its own.
const SAVE_AT_REST_EVERY: Micros = 60 * SECOND;

#[derive(Default)]
pub struct SureTime {
    passed: Micros,
    saved: Micros,
    own: Tally,
    peers: [Tally; MAX_REPLICAS],
    /// For each peer, a value that the count had before that peer's next reading was taken.
    echoed: [Option<Micros>; MAX_REPLICAS],
    /// Some of this node's recent times, oldest first, each with the count by then.
    marks: [(Time, Micros); MARKS],
    /// The nonce of the shard's founding, and the count when this process first knew of that.
    founding: Option<(u64, Micros)>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    total: Micros,
    last_reading: Option<Time>,
}

impl Tally {
    fn advance(&mut self, reading: Time, least: Micros, most: Micros) {
        let step = self.last_reading.replace(reading).map_or(0, |last| reading.since(last).min(LONGEST_STEP));
        self.total = (self.total + step).clamp(least, most);
    }
}

/// The end of a wait, by one process's [`SureTime`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SureDeadline(Micros);

impl SureTime {
    pub fn resume(now: Time, saved: Micros) -> SureTime {
        SureTime { passed: saved, saved, marks: [(now, saved); MARKS], ..SureTime::default() }
    }

    pub fn passed(&self) -> Micros {
        self.passed
    }

    /// Gives the count if it is time to log it, which the caller must then do.
    pub fn take_unsaved(&mut self, is_writing: bool) -> Option<Micros> {
        let is_due = self.passed - self.saved >= if is_writing { SAVE_EVERY } else { SAVE_AT_REST_EVERY };
        is_due.then_some(self.passed).inspect(|&passed| self.saved = passed)
    }

    pub fn handle_reading(&mut self, now: Time, replica_index: usize, reading: Time) {
        let Some(echoed) = self.echoed[replica_index] else { return };
        self.peers[replica_index].advance(reading, echoed, echoed + MOST_PAST_ECHO);
        self.own.advance(now, self.passed, Micros::MAX);
        self.passed = self.passed.max(second_highest(self.peers.iter().chain([&self.own]).map(|it| it.total)));
        for tally in self.peers.iter_mut().chain([&mut self.own]) {
            tally.total = tally.total.min(self.passed + LONGEST_STEP);
        }
        if self.passed >= self.marks[MARKS - 1].1 + MARK_EVERY {
            self.marks.rotate_left(1);
            self.marks[MARKS - 1] = (now, self.passed);
        }
    }

    /// An echo from the future is of an earlier process, whose clock was ahead.
    pub fn handle_echo(&mut self, now: Time, replica_index: usize, echo: Time) {
        let before = self.marks.iter().rfind(|&&(time, _)| time < echo && echo <= now).map(|mark| mark.1);
        self.echoed[replica_index] = self.echoed[replica_index].max(before);
    }

    /// What one process of a peer has said shows nothing about the readings of another.
    pub fn forget_peer(&mut self, replica_index: usize) {
        (self.echoed[replica_index], self.peers[replica_index]) = (None, Tally::default());
    }

    pub fn note_founding(&mut self, nonce: u64) {
        self.founding = self.founding.filter(|it| it.0 == nonce).or(Some((nonce, self.passed)));
    }

    /// The least time that has passed since the founding with this nonce.
    pub fn since_founding(&self, nonce: u64) -> Micros {
        let known_at = self.founding.filter(|it| it.0 == nonce);
        known_at.map_or(0, |(_, count)| self.passed.saturating_sub(count + MOST_OVERCOUNTED))
    }

    pub fn after(&self, wait: Micros) -> SureDeadline {
        SureDeadline(self.passed + MOST_OVERCOUNTED + wait)
    }

    pub fn until(&self, deadline: SureDeadline) -> Micros {
        deadline.0.saturating_sub(self.passed)
    }

    pub fn has_reached(&self, deadline: SureDeadline) -> bool {
        self.passed >= deadline.0
    }
}

#[cfg(test)]
mod tests;
