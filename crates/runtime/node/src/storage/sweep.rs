//! A search for data that is due to expire, which goes round and round a run of hashes at an even pace.
//!
//! A group's sweep goes on from where its last leader had got to. A replica's goes on from where its sure time puts it.

use std::collections::VecDeque;

use super::Disk;
use super::key::{Hashes, Key, Space};
use crate::env::Env;
use crate::stored::{Stamp, SweepProgress};
use crate::{MILLISECOND, Micros, SECOND, Time};

/// A step reads about this much of the store, so a sweep reads no more than 6.6 MB a second.
const BYTES_PER_STEP: usize = 32 << 10;
const SHORTEST_PAUSE: Micros = 5 * MILLISECOND;
/// A sweep that has a deadline may read five times as fast, which is faster than a purge rewrites the store.
const SHORTEST_PAUSE_IN_A_HURRY: Micros = MILLISECOND;
/// A step looks through about this much of the cache.
const CACHE_BYTES_PER_STEP: usize = 256 << 10;
const FEWEST_STEPS: u64 = 4;
const MARKS_PER_ROUND: u64 = 64;
/// A round takes half of the shortest lifetime, and no longer than this, unless there is too much to read in that time.
const LONGEST_ROUND: Micros = 24 * 3600 * SECOND;

pub struct Sweep {
    space: Space,
    hashes: Hashes,
    round: Micros,
    next_hash: u64,
    /// How many more hashes it looks at, unless it goes on for ever.
    left: Option<u64>,
    shortest_pause: Micros,
    /// How many hashes it has looked at, and that count at some earlier times. The first is a round ago, or the beginning.
    passed: u64,
    marks: VecDeque<(u64, Time)>,
    pub step_at: Time,
}

impl Disk {
    /// How many hashes one search may cover, so that it looks through only a little of the cache.
    pub fn hashes_per_search(&self) -> u64 {
        let shard = self.keys.hashes().end - self.keys.hashes().start;
        shard.div_ceil(1 + (self.cache.bytes() / CACHE_BYTES_PER_STEP) as u64)
    }
}

impl Sweep {
    pub fn new(env: &mut Env, space: Space, hashes: Hashes, shortest_lifetime: Micros) -> Sweep {
        let next_hash = hashes.start + env.random() % (hashes.end - hashes.start);
        Sweep {
            space,
            hashes,
            round: LONGEST_ROUND.min(shortest_lifetime / 2),
            next_hash,
            left: None,
            shortest_pause: SHORTEST_PAUSE,
            passed: 0,
            marks: [(0, env.now)].into(),
            step_at: env.now,
        }
    }

    /// A sweep that ends after one round, at its greatest pace.
    pub fn one_round(env: &mut Env, space: Space, hashes: Hashes) -> Sweep {
        Sweep { left: Some(hashes.end - hashes.start), ..Sweep::new(env, space, hashes, 0) }
    }

    /// The same sweep, which does its best to take no longer than this for a round.
    pub fn with_deadline(self, round: Micros) -> Sweep {
        Sweep { round: self.round.min(round), shortest_pause: SHORTEST_PAUSE_IN_A_HURRY, ..self }
    }

    /// The same sweep, where it would be if it had kept its pace for this `time`. Each of so many `replicas` is at another
    /// place, so that they seldom find the same key at once.
    pub fn after(self, time: Micros, replica_index: usize, replicas: usize) -> Sweep {
        let (all, round) = (self.hashes.end - self.hashes.start, self.round.max(1));
        let passed = (u128::from(time % round) * u128::from(all) / u128::from(round)) as u64;
        Sweep { next_hash: self.hashes.start + (passed + all / replicas as u64 * replica_index as u64) % all, ..self }
    }

    /// The same sweep, going on from what an earlier one has saved.
    pub fn resumed(mut self, env: &Env, saved: Option<&SweepProgress>) -> Sweep {
        let Some(SweepProgress { saved_at, next_hash, marks }) = saved.filter(|it| !it.marks.is_empty()) else {
            return self;
        };
        let gap = env.clocks.shard_time(env.now).since(*saved_at);
        self.next_hash = next_hash.filter(|it| self.hashes.contains(it)).unwrap_or(self.hashes.start);
        self.passed = 2 * (self.hashes.end - self.hashes.start);
        let mark = |&(since, age): &(u64, Micros)| {
            (self.passed.saturating_sub(since), Time(env.now.0.saturating_sub(age.saturating_add(gap))))
        };
        self.marks = marks.iter().map(mark).collect();
        self
    }

    pub fn progress(&self, env: &Env) -> SweepProgress {
        let marks = self.marks.iter().map(|&(passed, time)| (self.passed - passed, env.now.since(time))).collect();
        SweepProgress { saved_at: env.clocks.shard_time(env.now), next_hash: Some(self.next_hash), marks }
    }

    /// Whether it has lost so much time, as between leaders, that it goes at its greatest pace.
    pub fn is_catching_up(&self, now: Time) -> bool {
        now.since(self.complete_since()) > self.round / 2 * 3
    }

    /// The time since which the sweep has looked at every hash, or else that of its beginning.
    pub fn complete_since(&self) -> Time {
        self.marks[0].1
    }

    fn pass(&mut self, now: Time, hashes: u64) {
        let all = self.hashes.end - self.hashes.start;
        if self.marks.back().is_some_and(|&(passed, _)| self.passed >= passed + all.div_ceil(MARKS_PER_ROUND)) {
            self.marks.push_back((self.passed, now));
        }
        self.passed += hashes;
        while self.marks.get(1).is_some_and(|&(passed, _)| self.passed >= passed + all) {
            self.marks.pop_front();
        }
    }

    /// Gives the next keys that may need attention, by their stamps and values. Those may be out of date, so read each again.
    pub fn step(
        &mut self,
        now: Time,
        disk: &Disk,
        is_wanted: impl Fn(&[u8], Option<Stamp>, &[u8]) -> bool,
    ) -> Vec<Key> {
        let (from, all) = (self.next_hash, self.hashes.end - self.hashes.start);
        let to = self.hashes.end.min(from + disk.hashes_per_search().min(all.div_ceil(FEWEST_STEPS)));
        let (keys, end) = disk.cache.search_hashes(self.space, from..to, BYTES_PER_STEP, is_wanted);
        let share = u128::from(self.round) * u128::from(end - from) / u128::from(all);
        self.pass(now, end - from);
        self.step_at = now + self.shortest_pause.max(if self.is_catching_up(now) { 0 } else { share as Micros });
        self.next_hash = if end == self.hashes.end { self.hashes.start } else { end };
        self.left = self.left.map(|left| left.saturating_sub(end - from));
        if self.left == Some(0) {
            self.step_at = Time::MAX;
        }
        keys
    }

    /// Puts off a step for which the node is too busy.
    pub fn put_off(&mut self, now: Time) {
        self.step_at = now + SHORTEST_PAUSE;
    }
}
