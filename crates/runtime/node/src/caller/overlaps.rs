//! How much the replicas of a key that is near its limit have in common, which spares most checks for room a read.
//!
//! The sum of a majority's counts has each fact several times, so it shows room only in a key that is under half full, or a
//! third with five replicas. A read finds by how much the sum exceeds the union. That excess never shrinks, since a read
//! shows only durable facts, and **a replica loses none of a key's paths while it keeps its incarnation**, unless the key
//! is sealed or gone, and then it never gives a count again. So later checks subtract the excess, and read again only when about
//! half of the remaining room has gone.

use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::TableId;
use crate::env::{Env, HashMap};
use crate::wire::Incarnations;

/// A further key makes this node forget all of them. Each is then read once more.
const MAX_KEYS: usize = 4096;

#[derive(Clone)]
pub struct Overlap {
    /// The majority that was read, as a mask of replica indexes, and the shard's incarnations at the time.
    pub replicas: u8,
    pub incarnations: Incarnations,
    /// The sum of their counts, less the size of their union.
    pub repeats: usize,
}

/// Keys may be long, and clients choose them, so each is known by a hash with a secret seed.
pub struct Overlaps(HashMap<(TableId, u128), Overlap>);

impl Overlaps {
    pub fn new(env: &Env) -> Overlaps {
        Overlaps(env.new_map())
    }

    pub fn get(&self, env: &Env, table: TableId, key: &[u8]) -> Option<Box<Overlap>> {
        if self.0.is_empty() {
            return None;
        }
        self.0.get(&(table, xxh3_128_with_seed(key, env.config.seed))).cloned().map(Box::new)
    }

    pub fn insert(&mut self, env: &Env, table: TableId, key: &[u8], overlap: Overlap) {
        if self.0.len() == MAX_KEYS {
            self.0.clear();
        }
        self.0.insert((table, xxh3_128_with_seed(key, env.config.seed)), overlap);
    }
}
