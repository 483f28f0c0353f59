//! A count of the time that has surely passed, for waits that must not end early although one of a shard's clocks is wrong.
//!
//! It advances in short steps, each by the lesser of what this replica's clock and one peer's have advanced. One of any two
//! is right, so the count is never fast. It stands still while no peer is heard, or none hears this replica.
//!
//! If this replica's clock is the wrong one, it cannot tell that a peer's readings have come late. So each peer *echoes* the last
//! time that it has heard from here, which shows that its later readings were taken after that time. Two rules use this:
//!
//! 1. A step begins where the same peer's last one ended, or at a reading that was taken after the last step. So no span of time
//!    is counted twice, by two peers.
//! 2. A step ends at a reading that was taken after all but the last [`STEPS_AHEAD`] steps. So a backlog of readings adds
//!    only so many.
//!
//! The count is saved with a replica's data, and belongs to that data: it is never compared with another replica's. A restart
//! loses the outage and what was unsaved, and an old disk goes on from its own count. So an age that is measured by it can
//! only be too low.

use super::MAX_REPLICAS;
use crate::{MILLISECOND, Micros, SECOND, Time};

/// A step is at least this long, so that little is lost to the packets' varying delays.
const SHORTEST_STEP: Micros = 200 * MILLISECOND;
/// No step counts for more than this.
const LONGEST_STEP: Micros = 500 * MILLISECOND;
/// An echo takes up to three heartbeats and a round trip. The count is slow if that is longer than so many steps.
const STEPS_AHEAD: usize = 6;
/// The most that the count can gain after some moment for time that had passed before it.
pub const MOST_OVERCOUNTED: Micros = (STEPS_AHEAD as Micros + 1) * LONGEST_STEP;
/// How much of the count may be unsaved when a batch is being written anyway.
const SAVE_EVERY: Micros = SECOND;
/// How much may be unsaved before it is worth a sync of its own.
const SAVE_AT_REST_EVERY: Micros = 60 * SECOND;

#[derive(Default)]
pub struct SureTime {
    passed: Micros,
    saved: Micros,
    /// This node's time and each peer's, at the first reading from that peer with which the next step may begin.
    step_began: [Option<(Time, Time)>; MAX_REPLICAS],
    /// This node's time at the end of each of the last steps, oldest first, or when it started.
    steps_ended: [Time; STEPS_AHEAD],
    echoes: [Time; MAX_REPLICAS],
}

/// The end of a wait, by one process's [`SureTime`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SureDeadline(Micros);

impl SureTime {
    pub fn resume(now: Time, saved: Micros) -> SureTime {
        SureTime { passed: saved, saved, steps_ended: [now; STEPS_AHEAD], ..SureTime::default() }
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
        let (echo, [oldest, .., last]) = (self.echoes[replica_index], self.steps_ended);
        let Some((own, theirs)) = self.step_began[replica_index].filter(|&(_, theirs)| theirs <= reading) else {
            self.step_began[replica_index] = (echo > last).then_some((now, reading));
            return;
        };
        let step = now.since(own).min(reading.since(theirs));
        if step >= SHORTEST_STEP && echo > oldest {
            self.passed += step.min(LONGEST_STEP);
            self.steps_ended.rotate_left(1);
            self.steps_ended[STEPS_AHEAD - 1] = now;
            self.step_began = Default::default();
            self.step_began[replica_index] = Some((now, reading));
        }
    }

    /// An echo from the future is of an earlier process, whose clock was ahead.
    pub fn handle_echo(&mut self, now: Time, replica_index: usize, echo: Time) {
        if echo <= now {
            self.echoes[replica_index] = echo;
        }
    }

    /// What one process of a peer has said shows nothing about the readings of another.
    pub fn forget_peer(&mut self, replica_index: usize) {
        (self.echoes[replica_index], self.step_began[replica_index]) = (Time::MIN, None);
    }

    /// This allows for the step that is under way. If this replica's clock is fast and a backlog of readings comes, the wait
    /// can still be short by [`STEPS_AHEAD`] steps, which is 3 s.
    pub fn after(&self, wait: Micros) -> SureDeadline {
        SureDeadline(self.passed + LONGEST_STEP + wait)
    }

    pub fn until(&self, deadline: SureDeadline) -> Micros {
        deadline.0.saturating_sub(self.passed)
    }

    pub fn has_reached(&self, deadline: SureDeadline) -> bool {
        self.passed >= deadline.0
    }
}
