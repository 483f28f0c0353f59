//! How long ago an outside call began, when any one of a shard's clocks may be wrong in any way.
//!
//! A call's start is noted on every replica's clock, and each clock is later compared only with itself, so one that is
//! steadily wrong does no harm. Each then gives an age, and any two of them include a right one. So the true age is at
//! most the second lowest, provided that the readings are fresh, and at least the second highest. No clock goes back at
//! a restart, so even if all are set back, only the time for which they were down is missed.

use serde::{Deserialize, Serialize};

use crate::wire::MAX_REPLICAS;
use crate::{SECOND, Time};

/// How often a clock is saved while workflows are under way, and so the most that it loses by a restart.
const SAVE_EVERY: Time = SECOND;
const LATELY: Time = SECOND;
/// A clock is slow if it advances by less than the second of these while a peer's advances by the first.
const PACE: (Time, Time) = (2 * SECOND, SECOND / 2);

/// One moment on the clocks of a shard's replicas, by slot; 0 for those that are not known.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Moment(pub [Time; MAX_REPLICAS]);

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
    /// By slot: the moment at which the peer was last heard.
    heard: [Moment; MAX_REPLICAS],
    /// By slot: the peer's reading and this node's when their paces were last compared, and whether this one was slow.
    paces: [(Time, Time, bool); MAX_REPLICAS],
    /// Whether a peer has told the time since the node was last flushed.
    pub just_heard: bool,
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
        self.heard[slot] = self.moment(now);
        (self.heard[slot].0[slot], self.just_heard) = (reading, true);
        let (theirs, own, _) = self.paces[slot];
        if reading.abs_diff(theirs) >= PACE.0 {
            self.paces[slot] = (reading, now, theirs > 0 && reading > theirs && now - own < PACE.1);
        }
    }

    pub fn knows_a_peer(&self) -> bool {
        (0..MAX_REPLICAS).any(|slot| self.heard[slot].0[slot] > 0)
    }

    /// Whether two peers agree that this clock has all but stopped. Its timers are then no use.
    pub fn is_slow(&self, now: Time) -> bool {
        self.paces.iter().filter(|&&(_, own, slow)| slow && now < own + PACE.1).count() >= 2
    }

    /// What each clock says now, at least. A peer's last reading is moved on by the time that has surely passed since.
    pub fn moment(&self, now: Time) -> Moment {
        let last = self.with_own(now, Moment(std::array::from_fn(|slot| self.heard[slot].0[slot])));
        Moment(std::array::from_fn(|slot| {
            let others = (0..MAX_REPLICAS).filter(|&other| other != slot && self.heard[slot].0[other] > 0);
            let passed = second_highest(others.map(|other| last.0[other].saturating_sub(self.heard[slot].0[other])));
            last.0[slot].saturating_add(passed)
        }))
    }

    /// The readings of the peers that seem to be in reach. Only a round can tell for sure.
    pub fn lately_heard(&self, now: Time) -> Moment {
        let is_recent = |heard: &Moment| self.own(now) < heard.0[self.slot] + LATELY;
        Moment(std::array::from_fn(|slot| if is_recent(&self.heard[slot]) { self.heard[slot].0[slot] } else { 0 }))
    }

    /// By this node's clock alone.
    pub fn own_age(&self, now: Time, start: &Moment) -> Time {
        self.own(now).saturating_sub(start.0[self.slot])
    }

    pub fn greatest_age(&self, now: Time, start: &Moment) -> Time {
        ages(self.moment(now), start).max().unwrap_or(0)
    }

    pub fn age_at_least(&self, now: Time, start: &Moment) -> Time {
        second_highest(ages(self.moment(now), start))
    }

    /// `fresh` has the readings that peers have only just given. It is `Time::MAX` if there are none.
    pub fn age_at_most(&self, now: Time, fresh: Moment, start: &Moment) -> Time {
        !second_highest(ages(self.with_own(now, fresh), start).map(|age| !age))
    }

    fn with_own(&self, now: Time, mut moment: Moment) -> Moment {
        moment.0[self.slot] = self.own(now);
        moment
    }
}

/// By each clock that is known now. One that was not known at the start is compared with the earliest of the others.
fn ages(now: Moment, start: &Moment) -> impl Iterator<Item = Time> {
    let earliest = start.0.into_iter().filter(|&reading| reading > 0).min().unwrap_or(0);
    let starts = start.0.map(|reading| if reading > 0 { reading } else { earliest });
    now.0.into_iter().zip(starts).filter(|&(now, _)| now > 0).map(|(now, start)| now.saturating_sub(start))
}

/// 0 if there are fewer than two.
fn second_highest(times: impl Iterator<Item = Time>) -> Time {
    times.fold((0, 0), |(highest, second), time| (time.max(highest), time.min(highest).max(second))).1
}
