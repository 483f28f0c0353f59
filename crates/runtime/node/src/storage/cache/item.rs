//! One key of the cache, with its value.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::HEAVY;
use crate::storage::key::{Space, hash_of, is_tombstone};
use crate::stored::{GONE, Stamp};

/// What an item costs besides its key and its value.
pub const ITEM_OVERHEAD: usize = 64;
const START_OF_KEY: usize = size_of::<u32>();

pub struct Item {
    /// The key's length, the key, its stamp if it has one, and the value. An empty value says that the store has none.
    pub data: Box<[u8]>,
    /// The key's hash and space, so that most items can be passed without a look at their data.
    pub hash: u32,
    pub space: u8,
    pub changed: bool,
    is_stamped: bool,
    /// Whether it has been used since eviction last passed it. A checkpoint's thread may be reading the item meanwhile.
    is_used: AtomicBool,
}

const _: () = assert!(size_of::<Option<Item>>() == 24);

impl Item {
    pub fn new(key: &[u8], stamp: Option<Stamp>, value: &[u8], changed: bool) -> Item {
        Item::filled(key, stamp, changed, value.len(), |data| data.extend_from_slice(value))
    }

    /// An item whose value has this length, and is appended by `fill`.
    #[inline]
    pub fn filled(
        key: &[u8],
        stamp: Option<Stamp>,
        changed: bool,
        length: usize,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Item {
        let is_stamped = stamp.is_some();
        let mut data = Vec::with_capacity(START_OF_KEY + key.len() + usize::from(is_stamped) * Stamp::BYTES + length);
        data.extend_from_slice(&(key.len() as u32).to_ne_bytes());
        data.extend_from_slice(key);
        stamp.into_iter().for_each(|stamp| data.extend_from_slice(&stamp.encode()));
        fill(&mut data);
        Item { data: data.into(), hash: hash_of(key), space: key[0], changed, is_stamped, is_used: true.into() }
    }

    pub fn overwrite(&mut self, stamp: Option<Stamp>, value: &[u8]) {
        let start = self.start_of_value();
        match self.value().len() == value.len() && self.stamp() == stamp {
            true => self.data[start..].copy_from_slice(value),
            false => *self = Item::new(self.key(), stamp, value, true),
        }
    }

    /// Replaces the stamp of an item that has one.
    pub fn restamp(&mut self, stamp: Stamp) {
        let place = self.end_of_key()..self.start_of_value();
        self.data[place].copy_from_slice(&stamp.encode());
    }

    /// Replaces a part of the value. The allocator rounds sizes up, so the rest seldom moves.
    pub fn splice(&mut self, part: Range<usize>, bytes: &[u8]) {
        let (start, mut data) = (self.start_of_value(), std::mem::take(&mut self.data).into_vec());
        data.reserve_exact(bytes.len().saturating_sub(part.len()));
        data.splice(start + part.start..start + part.end, bytes.iter().copied());
        self.data = data.into();
    }

    pub fn stamp(&self) -> Option<Stamp> {
        Stamp::split(self.key(), self.encoded_stamp()).0
    }

    pub fn encoded_stamp(&self) -> &[u8] {
        &self.data[self.end_of_key()..self.start_of_value()]
    }

    /// What the store is to have under the key, unless that is a head. Of a key that is gone it has only the tombstone.
    pub fn stored(&self) -> &[u8] {
        let is_gone = self.value() == GONE && self.space == Space::Lattice as u8 && !is_tombstone(self.key());
        if is_gone { &[] } else { &self.data[self.end_of_key()..] }
    }

    #[inline]
    fn end_of_key(&self) -> usize {
        START_OF_KEY + u32::from_ne_bytes(*self.data.first_chunk().expect("the key's length comes first")) as usize
    }

    #[inline]
    fn start_of_value(&self) -> usize {
        self.end_of_key() + usize::from(self.is_stamped) * Stamp::BYTES
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.data[START_OF_KEY..self.end_of_key()]
    }

    #[inline]
    pub fn value(&self) -> &[u8] {
        &self.data[self.start_of_value()..]
    }

    #[inline]
    pub fn note_use(&self) {
        self.is_used.store(true, Relaxed);
    }

    pub fn take_use(&mut self) -> bool {
        std::mem::take(self.is_used.get_mut())
    }

    pub fn is_heavy(&self) -> bool {
        self.data.len() > HEAVY
    }

    /// The item's size if it may be evicted, and otherwise 0. A heavy one would cost too much to read again and again.
    pub fn evictable_size(&self) -> usize {
        if self.changed || self.is_heavy() { 0 } else { self.size() }
    }

    pub fn size(&self) -> usize {
        self.data.len() - START_OF_KEY + ITEM_OVERHEAD
    }
}
