//! A search for data that is due to expire, which goes round and round a run of hashes at an even pace.
//!
//! It begins at a random place. So nothing of it is stored, and the replicas of a shard seldom find the same key at once.

use super::Disk;
use super::key::{Hashes, Key, Space};
use crate::env::Env;
use crate::stored::Stamp;
use crate::{MILLISECOND, Micros, SECOND, Time};

/// A step reads about this much of the store, so a sweep never reads more than 6.6 MB a second.
const BYTES_PER_STEP: usize = 32 << 10;
const SHORTEST_PAUSE: Micros = 5 * MILLISECOND;
/// A step looks through about this much of the cache.
const CACHE_BYTES_PER_STEP: usize = 256 << 10;
const FEWEST_STEPS: u64 = 4;
/// A round takes half of the shortest lifetime, and no longer than this, unless there is too much to read in that time.
const LONGEST_ROUND: Micros = 24 * 3600 * SECOND;

pub struct Sweep {
    space: Space,
    hashes: Hashes,
    round: Micros,
    next_hash: u64,
    /// How many more hashes it looks at, unless it goes on for ever.
    left: Option<u64>,
    pub step_at: Time,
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
            step_at: env.now,
        }
    }

    /// A sweep that ends after one round, at its greatest pace.
    pub fn one_round(env: &mut Env, space: Space, hashes: Hashes) -> Sweep {
        Sweep { left: Some(hashes.end - hashes.start), ..Sweep::new(env, space, hashes, 0) }
    }

    /// Gives the next keys that may need attention, by their stamps and values. Those may be out of date, so read each again.
    pub fn step(
        &mut self,
        now: Time,
        disk: &Disk,
        is_wanted: impl Fn(&[u8], Option<Stamp>, &[u8]) -> bool,
    ) -> Vec<Key> {
        let (from, all) = (self.next_hash, self.hashes.end - self.hashes.start);
        let shard = disk.keys.hashes().end - disk.keys.hashes().start;
        let in_cache = shard.div_ceil(1 + (disk.cache.bytes() / CACHE_BYTES_PER_STEP) as u64);
        let to = self.hashes.end.min(from + in_cache.min(all.div_ceil(FEWEST_STEPS)));
        let (keys, end) = disk.cache.search_hashes(self.space, from..to, BYTES_PER_STEP, is_wanted);
        let share = u128::from(self.round) * u128::from(end - from) / u128::from(all);
        self.step_at = now + SHORTEST_PAUSE.max(share as Micros);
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
