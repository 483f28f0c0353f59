//! The part of the rules' backlog that is not in memory: a mark in the store for each key.
//!
//! Marks are not logged. They are checkpointed together with the keys' values and the rest of the backlog, and replaying
//! the log notes each later change again.

use crate::Bytes;
use crate::sim_hooks::covered;
use crate::storage::Cache;
use crate::storage::key::{Hashes, Keys, Space, in_space};

/// One look for marks covers at most this fraction of the buckets, since it also passes over all that is cached there,
/// and over the marks that have been deleted.
const LOOKS_IN_A_LAP: u32 = 1024;

pub struct SpilledKeys {
    space: Space,
    count: usize,
    /// Where the next look begins. Looks go round the hashes, so every key has its turn.
    next_hash: u64,
    /// How many more hashes the present lap has to look at.
    hashes_left: u64,
}

impl SpilledKeys {
    pub fn recover(keys: Keys, space: Space, count: usize) -> SpilledKeys {
        let mut spilled = SpilledKeys { space, count, next_hash: keys.start_of(0), hashes_left: 0 };
        spilled.begin_lap(keys);
        spilled
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Makes every mark that there is now due to be taken.
    pub fn begin_lap(&mut self, keys: Keys) {
        self.hashes_left = keys.hashes().end - keys.hashes().start;
    }

    pub fn has_due(&self) -> bool {
        self.count > 0 && self.hashes_left > 0
    }

    pub fn insert(&mut self, cache: &mut Cache, key: &[u8]) {
        let mark = in_space(self.space, key);
        if cache.get_uncached(&mark).is_empty() {
            covered("rule backlog spilled");
            cache.put(&mark, &[1]);
            self.count += 1;
        }
    }

    /// Removes and returns the next keys that are due, of about `budget` bytes in all. There may be none in this look.
    pub fn take(&mut self, keys: Keys, cache: &mut Cache, budget: usize) -> Vec<Bytes> {
        if !self.has_due() {
            return Vec::new();
        }
        let (marks, end) = cache.scan_hashes(self.space, next_look(keys, self.next_hash), budget);
        self.hashes_left = self.hashes_left.saturating_sub(end - self.next_hash);
        self.next_hash = if end < keys.start_of(keys.buckets()) { end } else { keys.start_of(0) };
        self.count -= marks.len();
        marks.iter().for_each(|(mark, _)| cache.put(mark, &[]));
        marks.iter().map(|(mark, _)| in_space(Space::Lattice, mark)[..].into()).collect()
    }
}

/// The hashes that a look covers which begins at `from`.
pub fn next_look(keys: Keys, from: u64) -> Hashes {
    from..keys.start_of(keys.bucket_of_hash(from as u32) + keys.buckets().div_ceil(LOOKS_IN_A_LAP))
}
