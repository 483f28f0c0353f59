//! The digests of the keys that an heir has copied lately.
//!
//! Before a key is copied again, its old digest must leave its bucket's sum. To read the old value for that took most of a
//! round's time, and a key that has just changed is the likeliest to change again. See `journal/unnoticed-splits.md`.

use std::ops::Range;

use becalm_net::os;
use becalm_node::{PARTITIONS, Partition};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::super::long_keys;

/// Each source has a slot for so many bytes of the heir's budget, and fewer if there are more than this many sources.
const BUDGET_PER_SLOT: usize = 1 << 10;
const SOURCES_IN_FULL: usize = 4;

/// Each key has one slot, and takes it from any other. Slots are in the order of the keys' hashes, as is every copy.
pub struct RecentDigests {
    /// The two halves of a key's fingerprint, and its digest. A slot of zeros is free.
    slots: Vec<[u64; 3]>,
    hashes: Range<u64>,
    seed: u64,
}

impl RecentDigests {
    pub fn new(partitions: &Range<Partition>, memory: usize, sources: usize) -> RecentDigests {
        let [start, end] = [partitions.start, partitions.end].map(|it| (u64::from(it) << 32) / PARTITIONS as u64);
        let slots = vec![[0; 3]; ((memory / BUDGET_PER_SLOT).min(1 << 20) / sources.div_ceil(SOURCES_IN_FULL)).max(1)];
        RecentDigests { slots, hashes: start..end, seed: os::random() }
    }

    /// Must be told of every change to a key, with its new digest if that is known. Returns the old one, if that is.
    pub fn replace(&mut self, key: &[u8], digest: Option<u64>) -> Option<u64> {
        let (slot, fingerprint @ [low, high]) = self.place_of(key)?;
        let slot = &mut self.slots[slot];
        let old = (slot[..2] == fingerprint).then_some(slot[2]);
        if old.is_some() || digest.is_some() {
            *slot = digest.map_or([0; 3], |digest| [low, high, digest]);
        }
        old
    }

    /// A long key has none, since its deletion does not name it.
    fn place_of(&self, key: &[u8]) -> Option<(usize, [u64; 2])> {
        let hash = u64::from(u32::from_be_bytes(*key.get(1..)?.first_chunk()?));
        (self.hashes.contains(&hash) && !long_keys::is_long(key)).then_some(())?;
        let slot = (hash - self.hashes.start) * self.slots.len() as u64 / (self.hashes.end - self.hashes.start);
        let fingerprint = xxh3_128_with_seed(key, self.seed);
        Some((slot as usize, [fingerprint as u64 | 1, (fingerprint >> 64) as u64]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digests() -> RecentDigests {
        RecentDigests::new(&(0..PARTITIONS as Partition), 1 << 20, 1)
    }

    #[test]
    fn a_key_has_its_last_digest_until_it_changes_to_an_unknown_one() {
        let (mut digests, key) = (digests(), [1, 255, 255, 255, 255, 7]);
        let olds = [Some(5), Some(0), None, Some(6)].map(|digest| digests.replace(&key, digest));
        assert_eq!((olds, digests.replace(&key, None)), ([None, Some(5), Some(0), None], Some(6)));
    }

    #[test]
    fn keys_that_share_a_slot_never_get_each_others_digests() {
        let (mut digests, [first, second]) = (digests(), [7, 8].map(|last| [1, 0, 0, 0, 0, last]));
        digests.replace(&first, Some(5));
        assert_eq!((digests.replace(&second, None), digests.replace(&first, Some(4))), (None, Some(5)));
        assert_eq!((digests.replace(&second, Some(6)), digests.replace(&first, None)), (None, None));
    }

    #[test]
    fn a_long_key_is_not_remembered() {
        let (mut digests, key) = (digests(), [1; 600]);
        digests.replace(&key, Some(5));
        assert_eq!(digests.replace(&key, None), None);
    }
}
