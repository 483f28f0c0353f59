//! Keys of the store: `space, hash, table, name`.
//!
//! The hash begins with the partition of the program's key that the entry belongs to. So a shard's state, a Raft
//! group's state and a *bucket*, which is a run of hashes, are each a range of the store.

use std::ops::Range;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::frozen::{hash_key, name_digest};
use crate::{BITS_IN_PARTITION, Config, Partition, Shard, TableId, partition_of_hash};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Space {
    /// The parts of a checkpoint that are not keyed by the program.
    Meta,
    Lattice,
    /// The state of the Raft groups.
    Group,
    /// The frozen keys that are not listed in memory. Each is the same as its lattice's key but for the space.
    Frozen,
    /// A mark for each lattice key whose rules have yet to run, and that there was no memory to list.
    RuleBacklog,
    /// A mark for each lattice key from which something follows that a silent shard has not been sent.
    RulesOwed,
    /// The [parts](super::parts) of lattices' long values.
    Parts,
    /// What a group's key held before a snapshot that is not yet whole. Each is the same as that key but for the space.
    Undo,
}

pub type Key = SmallVec<[u8; INLINE]>;
/// A run of hashes. Its end may be one more than the greatest hash.
pub type Hashes = Range<u64>;

const INLINE: usize = 96;
const PREFIX: usize = 7;
/// With the hash, this makes 96 bits. Reservations share the tombstones' table, and have longer names.
const TOMBSTONE_NAME: usize = 8;

/// Makes one shard's keys, and tells their buckets.
#[derive(Clone, Copy)]
pub struct Keys {
    /// The layout's seed, which is secret, so that nobody can choose keys that collide.
    seed: u64,
    bucket_bits: u32,
    /// The shard's hashes.
    first: u64,
    end: u64,
    /// The factor that spreads the shard's hashes over all the buckets, or at least half of them.
    stretch: u64,
}

impl AsRef<Keys> for Keys {
    fn as_ref(&self) -> &Keys {
        self
    }
}

impl Keys {
    pub fn new(config: &Config, shard: Shard) -> Keys {
        Keys::of(&config.layout, shard, config.tuning.bucket_bits)
    }

    pub fn of(layout: &crate::Layout, shard: Shard, bucket_bits: u32) -> Keys {
        let Range { start: first, end } = hashes(&layout.span(shard));
        Keys { seed: layout.seed, bucket_bits, first, end, stretch: (1 << 32) / (end - first) }
    }

    #[cfg(test)]
    pub fn of_one_shard() -> Keys {
        Keys { seed: 0, bucket_bits: 4, first: 0, end: 1 << 32, stretch: 1 }
    }

    /// The stored key of a lattice's key.
    pub fn lattice(self, table: TableId, key: &[u8]) -> Key {
        assemble(Space::Lattice, self.hash(key), table, key)
    }

    /// The stored key that is left of a lattice's stored key once that is gone. It has the same hash, and no state's table.
    pub fn tombstone(self, stored: &[u8]) -> Key {
        assemble(Space::Lattice, hash_of(stored), 0, &self.name_digest(stored)[..TOMBSTONE_NAME])
    }

    /// A digest of a stored key's table and name.
    pub fn name_digest(self, stored: &[u8]) -> [u8; 32] {
        name_digest(self.seed, TableId::from_be_bytes([stored[5], stored[6]]), &stored[PREFIX..])
    }

    /// The stored key of something that a Raft group keeps in this partition.
    pub fn of_group(self, partition: Partition, table: TableId, name: &[u8]) -> Key {
        let hash = (u32::from(partition) << BITS_IN_PARTITION) | (self.hash(name) % (1 << BITS_IN_PARTITION));
        assemble(Space::Group, hash, table, name)
    }

    pub fn hash(self, key: &[u8]) -> u32 {
        hash_key(self.seed, key)
    }

    pub fn partition(self, key: &[u8]) -> Partition {
        partition_of_hash(self.hash(key))
    }

    pub fn hashes(self) -> Hashes {
        self.first..self.end
    }

    /// Whether a stored key is this shard's.
    pub fn owns(self, stored: &[u8]) -> bool {
        self.hashes().contains(&hash_of(stored).into())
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
        hash.wrapping_sub(self.first as u32).wrapping_mul(self.stretch as u32) >> (32 - self.bucket_bits)
    }

    /// The first hash of a bucket. Buckets beyond the shard's last hash are empty, and begin at its end.
    pub fn start_of(self, bucket: u32) -> u64 {
        (self.first + (u64::from(bucket) << (32 - self.bucket_bits)).div_ceil(self.stretch)).min(self.end)
    }
}

pub(super) fn assemble(space: Space, hash: u32, table: TableId, name: &[u8]) -> Key {
    let ([a, b, c, d], [e, f]) = (hash.to_be_bytes(), table.to_be_bytes());
    let (prefix, mut inline) = ([space as u8, a, b, c, d, e, f], [0; INLINE]);
    let Some(room) = inline[PREFIX..].get_mut(..name.len()) else { return [&prefix, name].concat().into() };
    room.copy_from_slice(name);
    inline[..PREFIX].copy_from_slice(&prefix);
    Key::from_buf_and_len(inline, PREFIX + name.len())
}

/// A verdict counts as one, since it is stored and copied in the same way.
pub fn is_tombstone(stored: &[u8]) -> bool {
    split(Space::Lattice, stored).is_some_and(|(table, name)| table == 0 && name.len() == TOMBSTONE_NAME)
        || is_verdict(stored)
}

/// Whether this is a *verdict*: the key of a group's [marker](super::Marker), in the space of the lattices.
pub fn is_verdict(stored: &[u8]) -> bool {
    matches!(split(Space::Lattice, stored), Some((0, [super::Name::MARKER, digest @ ..])) if digest.len() == 10)
}

/// The key of another space that has the same hash, table and name.
pub fn in_space(space: Space, key: &[u8]) -> Key {
    let mut key = Key::from_slice(key);
    key[0] = space as u8;
    key
}

/// The key of another table that has the same space and hash. Its name is this key's table and name.
pub fn under_table(table: TableId, key: &[u8]) -> Key {
    let (space_and_hash, table_and_name) = key.split_at(PREFIX - size_of::<TableId>());
    [space_and_hash, &table.to_be_bytes(), table_and_name].into_iter().flatten().copied().collect()
}

pub fn hashes(partitions: &Range<Partition>) -> Hashes {
    u64::from(partitions.start) << BITS_IN_PARTITION..u64::from(partitions.end) << BITS_IN_PARTITION
}

/// What sorts just before the keys of a space that have this hash.
pub fn bound(space: Space, hash: u64) -> [u8; 5] {
    let [_, _, _, bound @ ..] = (((space as u64) << 32) + hash).to_be_bytes();
    bound
}

pub fn hash_of(key: &[u8]) -> u32 {
    u32::from_be_bytes([key[1], key[2], key[3], key[4]])
}

pub fn partition_of(stored: &[u8]) -> Partition {
    partition_of_hash(hash_of(stored))
}

/// The table and the program's key; `None` if this is not a key of that space.
pub fn split(space: Space, key: &[u8]) -> Option<(TableId, &[u8])> {
    let (prefix, name) = key.split_at_checked(PREFIX).filter(|(prefix, _)| prefix[0] == space as u8)?;
    Some((TableId::from_be_bytes([prefix[5], prefix[6]]), name))
}
