//! Keys of the store: `space, hash, table, key`.
//!
//! The hash comes early so that a *bucket*, a run of hashes, is a range of the store.

use std::ops::Range;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Config, TableId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Space {
    /// The parts of a checkpoint that are not keyed by the program.
    Meta,
    Lattice,
    /// The state of the Raft group.
    Group,
}

pub type Key = SmallVec<[u8; 96]>;

const PREFIX: usize = 7;

/// Makes keys, and tells their buckets.
#[derive(Clone, Copy)]
pub struct Keys {
    /// The hash seed. It is secret, so that nobody can choose keys that collide. It is not the layout's own seed, under
    /// which all the keys of one shard have some bits in common.
    seed: u64,
    bucket_bits: u32,
}

impl Keys {
    pub fn new(config: &Config) -> Keys {
        let seed = xxh3_64_with_seed(config.cluster.as_bytes(), config.layout.seed);
        Keys { seed, bucket_bits: config.tuning.bucket_bits }
    }

    pub fn key(self, space: Space, table: TableId, name: &[u8]) -> Key {
        let mut key = Key::new();
        key.push(space as u8);
        key.extend_from_slice(&self.hash(name).to_be_bytes());
        key.extend_from_slice(&table.to_be_bytes());
        key.extend_from_slice(name);
        key
    }

    pub fn hash(self, name: &[u8]) -> u32 {
        xxh3_64_with_seed(name, self.seed) as u32
    }

    pub fn digest(self, key: &[u8], value: &[u8]) -> u64 {
        self.digester(key)(value)
    }

    /// [`Keys::digest`], for many values under one key.
    pub fn digester(self, key: &[u8]) -> impl Fn(&[u8]) -> u64 + use<> {
        let seed = xxh3_64_with_seed(key, self.seed);
        move |value| if value.is_empty() { 0 } else { xxh3_64_with_seed(value, seed) }
    }

    pub fn bucket_bits(self) -> u32 {
        self.bucket_bits
    }

    pub fn buckets(self) -> u32 {
        1 << self.bucket_bits
    }

    pub fn bucket(self, key: &[u8]) -> u32 {
        self.bucket_of_hash(hash_of(key))
    }

    pub fn bucket_of_hash(self, hash: u32) -> u32 {
        hash >> (32 - self.bucket_bits)
    }

    /// The range of the store that holds these buckets.
    pub fn range(self, space: Space, buckets: &Range<u32>) -> Range<[u8; 5]> {
        let bound = |bucket: u32| {
            let [_, _, _, bound @ ..] =
                (((space as u64) << 32) + (u64::from(bucket) << (32 - self.bucket_bits))).to_be_bytes();
            bound
        };
        bound(buckets.start)..bound(buckets.end)
    }
}

pub fn hash_of(key: &[u8]) -> u32 {
    u32::from_be_bytes([key[1], key[2], key[3], key[4]])
}

/// The table and the program's key; `None` if this is not a key of that space.
pub fn split(space: Space, key: &[u8]) -> Option<(TableId, &[u8])> {
    let (prefix, name) = key.split_at_checked(PREFIX).filter(|(prefix, _)| prefix[0] == space as u8)?;
    Some((TableId::from_be_bytes([prefix[5], prefix[6]]), name))
}
