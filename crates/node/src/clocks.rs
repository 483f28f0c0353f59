//! How long ago an outside call began, when some clock is wrong. It must never be thought younger than it is.
//!
//! A call's start is noted on the clock of every replica in reach, and each clock is later compared with itself, so one
//! that is steadily wrong does no harm. The oldest age counts, so one that was set back is outvoted. And none goes back
//! at a restart, so even if all are set back, only the time for which they were down is missed.

use serde::{Deserialize, Serialize};

use crate::wire::MAX_REPLICAS;
use crate::{SECOND, Time};

/// How often a clock is saved while workflows are under way, and so the most that it loses by a restart.
const SAVE_EVERY: Time = SECOND;
/// A reading that is this much older than another peer's is not of the same moment.
const STALE_AFTER: Time = SECOND;

/// One moment on the clocks of a shard's replicas, by slot; 0 for those that were out of reach.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Moment([Time; MAX_REPLICAS]);

/// The durable part of a replica's own clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedClock {
    reached: Time,
    /// All that the host's clock has been found to be set back by.
    lead: Time,
}

#[derive(Default)]
pub struct Clocks {
    slot: usize,
    lead: Time,
    /// By slot: when the peer was last heard, and what its clock said.
    peers: [(Time, Time); MAX_REPLICAS],
}

impl Clocks {
    /// Goes on from where the last process had got to, if the host's clock is behind that.
    pub fn resume(now: Time, slot: usize, saved: SavedClock) -> Clocks {
        Clocks { slot, lead: saved.lead.max(saved.reached.saturating_sub(now)), ..Clocks::default() }
    }

    /// Whether `saved` was out of date, and must be logged again.
    pub fn save(&self, now: Time, saved: &mut SavedClock) -> bool {
        let due = self.own(now) >= saved.reached + SAVE_EVERY;
        if due {
            *saved = SavedClock { reached: self.own(now), lead: self.lead };
        }
        due
    }

    pub fn own(&self, now: Time) -> Time {
        now + self.lead
    }

    pub fn hear(&mut self, now: Time, slot: usize, reading: Time) {
        self.peers[slot] = (now, reading);
    }

    pub fn knows_a_peer(&self) -> bool {
        self.last_heard() > 0
    }

    /// Readings are not brought up to date by this node's clock, which may be the wrong one.
    pub fn moment(&self, now: Time) -> Moment {
        let latest = self.last_heard();
        let mut readings = self.peers.map(|(at, reading)| if at + STALE_AFTER >= latest { reading } else { 0 });
        readings[self.slot] = self.own(now);
        Moment(readings)
    }

    /// For a moment that this process noted: its own clock has run without a break since then.
    pub fn since_own(&self, now: Time, start: &Moment) -> Time {
        self.own(now).saturating_sub(start.0[self.slot])
    }

    /// The longest that any clock makes it. One that missed the start is compared with the earliest of the others.
    pub fn since(&self, now: Time, start: &Moment) -> Time {
        let earliest = start.0.into_iter().filter(|&reading| reading > 0).min().unwrap_or(0);
        let starts = start.0.map(|reading| if reading > 0 { reading } else { earliest });
        self.moment(now).0.into_iter().zip(starts).map(|(now, start)| now.saturating_sub(start)).fold(0, Time::max)
    }

    fn last_heard(&self) -> Time {
        self.peers.iter().map(|(at, _)| *at).fold(0, Time::max)
    }
}
