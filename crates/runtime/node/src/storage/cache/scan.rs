//! Scans of the store and the cache together, in the order of hashes. What the cache has changed hides what the store has.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Cache, Generation, Item, length_of};
use crate::storage::key::{Hashes, Key, Space, bound, hash_of};
use crate::storage::parts::Head;
use crate::stored::Stamp;
use crate::wire::Entries;
use crate::{Bytes, Position, count_work};

const WORK_OF_PASSING_AN_ITEM: usize = 32;
/// A table is *crowded* once it has this many items, as that of a group's first partition can have any number.
const CROWDED: usize = 512;

impl Cache {
    /// The lattices' entries of whole buckets from the start of the range, up to about `budget` bytes; and the bucket
    /// after them.
    pub fn scan_buckets(&self, buckets: Range<u32>, budget: usize) -> (Entries, u32) {
        self.scan_buckets_since(None, buckets, budget)
    }

    /// The same, but given a position it may leave out any entry that has not changed since the log was there.
    pub fn scan_buckets_since(&self, since: Option<Position>, buckets: Range<u32>, budget: usize) -> (Entries, u32) {
        let keys = self.keys;
        let hashes = keys.start_of(buckets.start)..keys.start_of(buckets.end);
        let end_of_bucket = |hash| keys.start_of(keys.bucket_of_hash(hash) + 1);
        let (entries, end) = self.scan(Space::Lattice, since, hashes.clone(), budget, end_of_bucket);
        (entries, if end == hashes.end { buckets.end } else { keys.bucket_of_hash(end as u32 - 1) + 1 })
    }

    /// The groups' entries from the start of the range, up to about `budget` bytes; and the hash after them.
    pub fn scan_groups(&self, hashes: Hashes, budget: usize) -> (Entries, u64) {
        self.scan_hashes(Space::Group, hashes, budget)
    }

    /// Like [`Cache::scan_groups`], for any space.
    pub fn scan_hashes(&self, space: Space, hashes: Hashes, budget: usize) -> (Entries, u64) {
        self.scan(space, None, hashes, budget, |hash| u64::from(hash) + 1)
    }

    /// The keys from the start of the range that are wanted by their stamp and their value or head, until about `budget` bytes of
    /// the store have been read; and the hash after them. A key may be given for a value that it no longer has, but not if it
    /// has none. A deletion counts towards the budget, and `is_wanted` never sees it.
    pub fn search_hashes(
        &self,
        space: Space,
        hashes: Hashes,
        budget: usize,
        is_wanted: impl Fn(&[u8], Option<Stamp>, &[u8]) -> bool,
    ) -> (Vec<Key>, u64) {
        let (mut found, end) = self
            .search_known(space, hashes, budget, |key, stamp, value| !value.is_empty() && is_wanted(key, stamp, value));
        found.retain(|key| self.find(key).is_none_or(|item| !item.value().is_empty()));
        (found, end)
    }

    /// The same for the keys that have a value in the store, and for all that the cache has, even with no value.
    fn search_known(
        &self,
        space: Space,
        hashes: Hashes,
        budget: usize,
        is_wanted: impl Fn(&[u8], Option<Stamp>, &[u8]) -> bool,
    ) -> (Vec<Key>, u64) {
        let (mut found, mut end, mut size) = (Vec::new(), hashes.end, 0);
        self.store.scan_with_deleted(&bound(space, hashes.start), &bound(space, hashes.end), &mut |key, stored| {
            let (hash, (stamp, value)) = (u64::from(hash_of(key)), Stamp::split(key, stored));
            if hash < end {
                // The store may not have the whole name of a key that it has deleted.
                found.extend((!stored.is_empty() && is_wanted(key, stamp, value)).then(|| Key::from_slice(key)));
                size += key.len() + length_of(key, value);
                end = if size > budget { hash + 1 } else { end };
            }
            hash < end
        });
        for table in self.young.grid.table_of(hashes.start as u32)..=self.young.grid.table_of((end - 1) as u32) {
            for generation in [&*self.old, &self.young] {
                // A crowded table can have most of the cache, so it has a budget like the store's.
                let (mut size, is_crowded) = (0, space == Space::Group && generation.tables[table].len() >= CROWDED);
                generation.visit_items(table, space, hashes.start..end, |item| {
                    if u64::from(item.hash) < end {
                        found.extend(
                            is_wanted(item.key(), item.stamp(), item.value()).then(|| Key::from_slice(item.key())),
                        );
                        size += item.data.len();
                        end = if is_crowded && size > budget { u64::from(item.hash) + 1 } else { end };
                    }
                    u64::from(item.hash) < end
                });
            }
        }
        found.sort_unstable();
        found.dedup();
        (found, end)
    }

    /// Every lattice's key with this hash that the store has, or that the cache knows of, even as one that has no value.
    pub fn lattice_keys_with(&self, hash: u32) -> Vec<Key> {
        self.search_known(Space::Lattice, hash.into()..u64::from(hash) + 1, usize::MAX, |_, _, _| true).0
    }

    /// `stop_after` gives the first place at which the scan may stop, once it has taken in a hash.
    fn scan(
        &self,
        space: Space,
        since: Option<Position>,
        hashes: Hashes,
        budget: usize,
        stop_after: impl Fn(u32) -> u64,
    ) -> (Entries, u64) {
        let (mut found, mut end) = (BTreeMap::<Bytes, Bytes>::new(), hashes.end);
        let mut add = |size: &mut usize, end: &mut u64, key: &[u8], value: &[u8]| {
            let is_within = u64::from(hash_of(key)) < *end;
            if is_within {
                found.insert(key.into(), value.into());
                *size += key.len() + length_of(key, value);
                *end = if *size > budget { stop_after(hash_of(key)).min(*end) } else { *end };
            }
            is_within
        };
        let (from, to, mut size) = (bound(space, hashes.start), bound(space, hashes.end), 0);
        let visit = &mut |key: &[u8], stored: &[u8]| add(&mut size, &mut end, key, Stamp::split(key, stored).1);
        match space {
            _ if let Some(since) = since => self.store.scan_since(since, &from, &to, visit),
            // After an outage, a snapshot or a wave of deadlines, nearly all of these can have been deleted.
            Space::Group | Space::Frozen | Space::Undo => self.store.scan_with_deleted(&from, &to, visit),
            _ => self.store.scan(&from, &to, visit),
        }
        let (mut table, mut sizes) = (self.young.grid.table_of(hashes.start as u32), [0; 2]);
        while hashes.start < end && table <= self.young.grid.table_of((end - 1) as u32) {
            // A young item replaces the old one.
            for (generation, size) in [&*self.old, &self.young].into_iter().zip(&mut sizes) {
                generation.visit_items(table, space, hashes.start..end, |item| {
                    !item.changed || add(size, &mut end, item.key(), Stamp::split(item.key(), item.stored()).1)
                });
            }
            table += 1;
        }
        let found = found.into_iter().filter(|(key, value)| u64::from(hash_of(key)) < end && !value.is_empty());
        let whole = |(key, value): (Bytes, Bytes)| match Head::decode(&key, &value) {
            Some(_) => (key.clone(), self.get_uncached(&key).into_owned().into()),
            None => (key, value),
        };
        (found.map(whole).collect(), end)
    }
}

impl Generation {
    /// Visits a table's items of this space and with these hashes, in the order of their hashes, while `visit` says so.
    fn visit_items(&self, table: usize, space: Space, hashes: Hashes, visit: impl FnMut(&Item) -> bool) {
        let Ok(first) = u32::try_from(hashes.start) else { return };
        let passed =
            self.tables[table].iter_from(self.grid, if table == self.grid.table_of(first) { first } else { 0 });
        let passed = passed.take_while(|item| u64::from(item.hash) < hashes.end);
        passed.inspect(|_| count_work(WORK_OF_PASSING_AN_ITEM)).filter(|item| item.space == space as u8).all(visit);
    }
}
