//! Brings keys from the store into the cache, many at a time, and without waiting for the disk.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Cache, HEAVY, Item};
use crate::Bytes;
use crate::fatal::FatalOnPanic;
use crate::prefetch::{GROUP, Group};
use crate::storage::fetches::{ColdKeys, Deferred, name_of_range};
use crate::storage::key::{Key, Space, bound, hash_of};
use crate::storage::parts::{Head, key_of_part};
use crate::stored::{GONE, Stamp};

/// What the cache makes of a value of the store.
enum Found {
    Item(Item),
    /// The head of a long value, with the number of its parts.
    Head(usize),
    /// What the request is to get for itself, such as a heavy value or a part, for which it must first have room.
    Uncacheable,
}

impl Cache {
    /// Caches those of these keys that need no wait for the disk, and adds the others to `cold`, each with its number.
    /// The cache must have lacked them all.
    pub fn load(&mut self, keys: &[(usize, &[u8])], cold: &mut ColdKeys) {
        for group in keys.chunks(GROUP) {
            let (mut numbers, mut asked) = (Group::new(), Group::new());
            for &(number, key) in group {
                if self.fetches.has(key) {
                    cold.push((number, key.into()));
                } else {
                    numbers.push(number);
                    asked.push(key);
                }
            }
            for (at, found) in self.probe(&asked, false) {
                let needed = found.map_or_else(|| vec![asked[at].into()], |found| self.admit(asked[at], found));
                cold.extend(needed.into_iter().map(|key| (numbers[at], key)));
            }
        }
    }

    /// Caches what it can of keys that are about to be got, and has the disk read the others side by side.
    pub fn read_ahead<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) {
        let lacking = Vec::from_iter(keys.filter(|key| !self.has(key)));
        for group in lacking.chunks(GROUP) {
            for (at, found) in self.probe(group, true) {
                found.into_iter().for_each(|found| _ = self.admit(group[at], found));
            }
        }
    }

    /// Caches these entries of the store, unless their keys are cached already. They must be as the store has them now.
    pub fn preload(&mut self, entries: &[(Bytes, Bytes)]) {
        for group in entries.chunks(GROUP) {
            self.prefetch(&Group::from_iter(group.iter().map(|(key, _)| hash_of(key))));
            // A long value is left until it is needed.
            group.iter().for_each(|(key, stored)| _ = self.admit(key, Found::of(key, stored)));
        }
    }

    /// What must be fetched before these buckets can be scanned without a wait for the disk, if anything.
    pub fn cold_range(&self, buckets: Range<u32>) -> Option<Key> {
        let hashes = self.keys.start_of(buckets.start)..self.keys.start_of(buckets.end);
        let [from, to] = [hashes.start, hashes.end].map(|hash| bound(Space::Lattice, hash));
        (self.fetches.may_defer() && self.store.is_cold(&from, &to)).then(|| name_of_range(hashes))
    }

    /// Takes the host's answer to a fetch, and returns the messages that no longer wait.
    pub fn take_fetched(&mut self, key: &[u8], stored: Option<&[u8]>) -> SmallVec<[Deferred; 2]> {
        let Some(fetch) = self.fetches.take(key) else { return SmallVec::new() };
        let found = stored.map_or(Found::Uncacheable, |stored| Found::of(key, stored));
        let is_cacheable = matches!(found, Found::Item(_));
        let further = if fetch.is_outdated { Vec::new() } else { self.admit(key, found) };
        self.fetches.finish(fetch, &further, is_cacheable)
    }

    fn probe(&self, keys: &[&[u8]], reads_ahead: bool) -> Group<(usize, Option<Found>)> {
        let mut all = Group::new();
        if !keys.is_empty() {
            let visit = &mut |at, stored: Option<&[u8]>| all.push((at, stored.map(|it| Found::of(keys[at], it))));
            self.store.probe(keys, reads_ahead, visit);
        }
        all
    }

    /// Caches what the store has under a key, or else returns the cold keys without which that cannot be done.
    fn admit(&mut self, key: &[u8], found: Found) -> Vec<Key> {
        let _fatal = FatalOnPanic;
        let item = match found {
            // The same key may have been asked for twice.
            _ if self.has(key) => return Vec::new(),
            Found::Uncacheable => return Vec::new(),
            Found::Head(parts) => return (0..parts).map(|at| key_of_part(key, at)).collect(),
            Found::Item(item) => item,
        };
        let item = match self.tombstone_if_any(key).filter(|_| item.value().is_empty()) {
            None => item,
            Some(tombstone) => match self.is_present(&tombstone) {
                Some(true) => Item::new(key, None, GONE, false),
                Some(false) => item,
                None => return vec![tombstone],
            },
        };
        self.insert(item);
        Vec::new()
    }

    /// Whether a key has a value, unless it is cold.
    fn is_present(&self, key: &[u8]) -> Option<bool> {
        let mut is_present = self.find(key).map(|item| !item.value().is_empty());
        if is_present.is_none() {
            self.store.probe(&[key], false, &mut |_, stored| is_present = stored.map(|it| !it.is_empty()));
        }
        is_present
    }
}

impl Found {
    fn of(key: &[u8], stored: &[u8]) -> Found {
        if key[0] == Space::Parts as u8 || stored.len() > HEAVY {
            return Found::Uncacheable;
        }
        let (stamp, value) = Stamp::split(key, stored);
        Head::decode(key, value)
            .map_or_else(|| Found::Item(Item::new(key, stamp, value, false)), |head| Found::Head(head.parts))
    }
}
