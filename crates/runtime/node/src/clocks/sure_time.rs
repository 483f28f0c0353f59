//! A count of the time that has surely passed, for waits that must not end early although one of a shard's clocks is wrong.
//!
//! It advances in short steps, each by the lesser of what this replica's clock and one peer's have advanced. One of any two
//! is right, so the count is never fast. It stands still while no peer is heard.
//!
//! The count is saved with a replica's data, and belongs to that data: it is never compared with another replica's. A restart
//! loses the outage and what was unsaved, and an old disk goes on from its own count. So an age that is measured by it can
//! only be too low.

use super::MAX_REPLICAS;
use crate::{MILLISECOND, Micros, SECOND, Time};

/// A step is at least this long, so that little is lost to the packets' varying delays.
const SHORTEST_STEP: Micros = 200 * MILLISECOND;
/// No step counts for more than this. So this is the most of the step under way that a wait can count from before it began.
const LONGEST_STEP: Micros = 500 * MILLISECOND;
/// How much of the count may be unsaved when a batch is being written anyway.
const SAVE_EVERY: Micros = SECOND;
/// How much may be unsaved before it is worth a sync of its own.
const SAVE_AT_REST_EVERY: Micros = 60 * SECOND;

#[derive(Default)]
pub struct SureTime {
    passed: Micros,
    saved: Micros,
    /// This node's time and each peer's, at the first reading from that peer since the last step.
    step_began: [Option<(Time, Time)>; MAX_REPLICAS],
}

/// The end of a wait, by one process's [`SureTime`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SureDeadline(Micros);

impl SureTime {
    pub fn resume(saved: Micros) -> SureTime {
        SureTime { passed: saved, saved, ..SureTime::default() }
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
        let began = self.step_began[replica_index].filter(|&(_, theirs)| theirs <= reading);
        let (own, theirs) = began.unwrap_or((now, reading));
        let step = now.since(own).min(reading.since(theirs));
        if step >= SHORTEST_STEP {
            self.passed += step.min(LONGEST_STEP);
            self.step_began = Default::default();
        }
        self.step_began[replica_index] = Some(if step >= SHORTEST_STEP { (now, reading) } else { (own, theirs) });
    }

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
