//! How long ago an outside call began, when any one of a shard's clocks may be wrong in any way.
//!
//! A call's start is noted on every replica's clock, as the last reading that the replica gave, and each clock is later
//! compared only with itself. So one that is steadily wrong does no harm, and a right one never gives too low an age. Any
//! two clocks include a right one, so the true age is at most the second lowest, provided that the readings are fresh.
//! No clock goes back at a restart, so even if all are set back, only the time for which they were down is missed.
//!
//! Nothing is estimated. A clock that had given no reading, or whose replica has lost its disk since, gives no age until
//! two others have bounded it.

use serde::{Deserialize, Serialize};

use crate::{SECOND, Time};

pub const MAX_REPLICAS: usize = 5;
/// How often a clock is saved while workflows are under way, and so the most that it loses by a restart.
const SAVE_EVERY: Time = SECOND;
/// A peer is out of reach when this replica has sent this many heartbeats without hearing from it. They are counted, and
/// not timed, so that a clock which jumps does not make every peer look absent.
const MISSED_BEATS: u8 = 5;
/// A clock is slow if it advances by less than the second of these while a peer's advances by the first.
const PACE: (Time, Time) = (2 * SECOND, SECOND / 2);

/// What a replica's clock said. Another life has another clock, since `SavedClock` is lost with the disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub life: u64,
    pub time: Time,
}

/// A reading of each replica's clock, by slot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Moment(pub [Option<Reading>; MAX_REPLICAS]);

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
    life: u64,
    lead: Time,
    /// Calls that began before this reading are timed by this clock alone. See [`Clocks::trust_own`].
    trusted_until: Option<Reading>,
    peers: [Peer; MAX_REPLICAS],
}

#[derive(Clone, Copy, Default)]
struct Peer {
    latest: Option<Reading>,
    /// The process that gave the latest reading.
    boot: u32,
    /// Whether that reading came since the node was last flushed.
    just_heard: bool,
    missed_beats: u8,
    /// The peer's reading and this node's when their paces were last compared, and whether this one was slow.
    pace: (Time, Time, bool),
}

impl Clocks {
    /// Goes on from where the last process had got to, if the host's clock is behind that.
    pub fn resume(now: Time, slot: usize, life: u64, saved: SavedClock) -> Clocks {
        Clocks { slot, life, lead: saved.lead.max(saved.reached.saturating_sub(now)), ..Clocks::default() }
    }

    pub fn begin_life(&mut self, life: u64) {
        self.life = life;
    }

    /// An operator who forces recovery from this replica accepts its clock with its data. No other clock is left that
    /// saw the calls under way begin.
    pub fn trust_own(&mut self, now: Time) {
        self.trusted_until = Some(Reading { life: self.life, time: self.own(now) });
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

    pub fn hear(&mut self, now: Time, slot: usize, boot: u32, reading: Reading) {
        let peer = &mut self.peers[slot];
        // A process's clock never goes back, so a lower reading is a late one. The next would look like a leap.
        if peer.boot == boot && peer.latest.is_some_and(|latest| reading.time < latest.time) {
            return;
        }
        *peer = Peer { latest: Some(reading), boot, just_heard: true, missed_beats: 0, pace: peer.pace };
        let (theirs, own, _) = peer.pace;
        if reading.time.abs_diff(theirs) >= PACE.0 {
            peer.pace = (reading.time, now, theirs > 0 && reading.time > theirs && now - own < PACE.1);
        }
    }

    /// Takes a peer's last readings of the clocks that this process has not heard itself, such as that of a replica which
    /// went away before this one started.
    pub fn hear_of(&mut self, readings: Moment) {
        for (slot, (peer, reading)) in self.peers.iter_mut().zip(readings.0).enumerate() {
            peer.latest = peer.latest.or(reading).filter(|_| slot != self.slot);
        }
    }

    pub fn count_heartbeat(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.missed_beats = peer.missed_beats.saturating_add(1));
    }

    pub fn end_turn(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.just_heard = false);
    }

    pub fn knows_a_peer(&self) -> bool {
        self.peers.iter().any(|peer| peer.latest.is_some())
    }

    /// Whether two peers agree that this clock has all but stopped. Its timers are then no use.
    pub fn is_slow(&self, now: Time) -> bool {
        self.peers.iter().filter(|peer| peer.pace.2 && now < peer.pace.1 + PACE.1).count() >= 2
    }

    /// The last reading of every clock, however old.
    pub fn latest(&self, now: Time) -> Moment {
        self.readings(now, |_| true)
    }

    /// The readings that came in this turn of the node's loop.
    pub fn just_heard(&self, now: Time) -> Moment {
        self.readings(now, |peer| peer.just_heard)
    }

    /// The readings of the clocks that seem to be in reach. Only a round can tell for sure.
    pub fn in_reach(&self, now: Time) -> Moment {
        self.readings(now, |peer| peer.missed_beats < MISSED_BEATS)
    }

    fn readings(&self, now: Time, counts: impl Fn(&Peer) -> bool) -> Moment {
        self.with_own(now, Moment(self.peers.map(|peer| peer.latest.filter(|_| counts(&peer)))))
    }

    pub fn with_own(&self, now: Time, mut moment: Moment) -> Moment {
        moment.0[self.slot] = Some(Reading { life: self.life, time: self.own(now) });
        moment
    }

    /// A call's age by this replica's clock alone.
    pub fn own_age(&self, now: Time, start: &Moment) -> Option<Time> {
        self.with_own(now, Moment::default()).ages(start).next()
    }

    /// The most that a call's age was when these readings were taken. It is `Time::MAX` unless two clocks give an age.
    pub fn age_at_most(&self, readings: Moment, start: &Moment) -> Time {
        let own = start.0[self.slot].zip(readings.0[self.slot]).zip(self.trusted_until);
        match own {
            Some(((start, now), until)) if start.life == until.life && start.time < until.time => {
                now.time.saturating_sub(start.time)
            }
            _ => !second_highest(readings.ages(start).map(|age| !age)),
        }
    }
}

impl Moment {
    /// The age of a call by each clock that gives one.
    pub fn ages(self, start: &Moment) -> impl Iterator<Item = Time> {
        self.0.into_iter().zip(start.0).filter_map(|(reading, start)| age(reading, start))
    }

    /// The greatest age that two clocks agree a call has reached, or 0. It is for showing and for pacing retries.
    pub fn agreed_age(self, start: &Moment) -> Time {
        second_highest(self.ages(start))
    }

    pub fn clocks(self) -> usize {
        self.0.iter().flatten().count()
    }

    /// A better start for a call that was at most `age` old when the readings `then` were taken, if there is one. Each
    /// clock that gives no age, or far too high a one, is made to give that age.
    pub fn corrected(self, then: Moment, age: Time) -> Option<Moment> {
        let (mut start, mut is_better) = (self, false);
        for (start, then) in start.0.iter_mut().zip(then.0) {
            let Some((life, time)) = then.and_then(|it| Some((it.life, it.time.checked_sub(age)?))) else { continue };
            if start.is_none_or(|start| (start.life, start.time.saturating_add(slack(age))) < (life, time)) {
                (*start, is_better) = (Some(Reading { life, time }), true);
            }
        }
        is_better.then_some(start)
    }
}

/// Ages that differ by less than this are as good as equal. It grows with the age, so that a clock that runs fast has
/// its start corrected some hundreds of times in a day, and not at every retry.
pub fn slack(age: Time) -> Time {
    SECOND + age / 8
}

fn age(reading: Option<Reading>, start: Option<Reading>) -> Option<Time> {
    let (reading, start) = reading.zip(start)?;
    (reading.life == start.life).then(|| reading.time.saturating_sub(start.time))
}

/// 0 if there are fewer than two.
fn second_highest(times: impl Iterator<Item = Time>) -> Time {
    times.fold((0, 0), |(highest, second), time| (time.max(highest), time.min(highest).max(second))).1
}
