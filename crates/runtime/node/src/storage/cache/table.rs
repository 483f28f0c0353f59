//! A flat hash table whose items are in the order of their hashes.
//!
//! An item's *home* rises with its hash, and the item lies there or in the run of full slots that follows (ordered linear
//! probing). So a search waits for memory once for the slots and once for the item's data, and ends at the first greater
//! hash. A checkpoint has nothing to sort, and a scan costs only what it returns. See `journal/cache.md`.

use super::Item;
use crate::storage::key::Keys;
use crate::{BITS_IN_PARTITION, prefetch_bytes};

/// With this many, no table spans two partitions. One partition can have any number of a group's keys, but has them evenly spread.
const MAX_TABLE_BITS: u32 = u32::BITS - BITS_IN_PARTITION;

/// Beyond this many slots a search is binary.
const LONG_RUN: usize = 16;

/// Divides a shard's hashes among many small tables, so that none takes long to grow.
#[derive(Clone, Copy)]
pub struct Grid {
    first: u32,
    last: u32,
    /// Each table has `2^shift` hashes.
    shift: u32,
}

impl Grid {
    pub fn of(keys: Keys) -> Grid {
        let (hashes, table_bits) = (keys.hashes(), keys.bucket_bits().min(MAX_TABLE_BITS));
        let shift = (hashes.end - hashes.start).next_power_of_two().ilog2() - table_bits;
        Grid { first: hashes.start as u32, last: (hashes.end - 1) as u32, shift }
    }

    pub fn tables(self) -> usize {
        self.table_of(self.last) + 1
    }

    /// A greater hash never has an earlier table, even if it is not the shard's.
    #[inline]
    pub fn table_of(self, hash: u32) -> usize {
        (self.offset(hash) >> self.shift) as usize
    }

    #[inline]
    fn offset(self, hash: u32) -> u32 {
        hash.max(self.first).min(self.last) - self.first
    }
}

#[derive(Default)]
pub struct Table {
    /// The homes, and then some slots for the run that passes the last of them.
    slots: Box<[Option<Item>]>,
    homes: u32,
    length: u32,
    /// A partition that has many of the items, if the table spans several. It has as many homes again to itself.
    crowded: Option<u16>,
}

impl Table {
    #[inline]
    fn home(&self, grid: Grid, hash: u32) -> usize {
        let share = |offset: u32, bits: u32| ((u64::from(offset) * u64::from(self.homes)) >> bits) as usize;
        let offset = grid.offset(hash) & (u32::MAX >> (u32::BITS - grid.shift));
        let within = |partition: u16| offset.saturating_sub(u32::from(partition) << BITS_IN_PARTITION);
        let more = |partition| share(within(partition).min(1 << BITS_IN_PARTITION), BITS_IN_PARTITION);
        share(offset, grid.shift) + self.crowded.map_or(0, more)
    }

    fn all_homes(&self) -> usize {
        (self.homes as usize) << usize::from(self.crowded.is_some())
    }

    /// The first slot from the hash's home on that is empty, or whose hash is no less.
    #[inline]
    fn seek(&self, grid: Grid, hash: u32) -> usize {
        let (home, is_before) =
            (self.home(grid, hash), |slot: &Option<Item>| slot.as_ref().is_some_and(|it| it.hash < hash));
        let slots = &self.slots[home..];
        home + slots
            .iter()
            .take(LONG_RUN)
            .position(|slot| !is_before(slot))
            .unwrap_or_else(|| slots.partition_point(is_before))
    }

    #[inline]
    pub fn prefetch_home(&self, grid: Grid, hash: u32) {
        prefetch_bytes(self.slots.as_ptr().wrapping_add(self.home(grid, hash)).cast(), 3 * size_of::<Item>());
    }

    pub fn prefetch(&self) {
        crate::prefetch(&*self.slots);
    }

    /// The items that have this hash, with their slots.
    #[inline]
    pub fn with_hash(&self, grid: Grid, hash: u32) -> impl Iterator<Item = (usize, &Item)> {
        (self.seek(grid, hash)..).map_while(move |at| Some((at, self.get(at).filter(|item| item.hash == hash)?)))
    }

    /// The items whose hashes are no less than this one, which must be of this table, or else 0.
    pub fn iter_from(&self, grid: Grid, hash: u32) -> impl Iterator<Item = &Item> {
        self.slots[self.seek(grid, hash)..].iter().flatten()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Item> {
        self.slots.iter().flatten()
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&Item> {
        self.slots.get(at)?.as_ref()
    }

    pub fn get_mut(&mut self, at: usize) -> Option<&mut Item> {
        self.slots[at].as_mut()
    }

    pub fn len(&self) -> usize {
        self.length as usize
    }

    /// Adds an item whose key the table lacks, and returns its slot.
    pub fn insert(&mut self, grid: Grid, item: Item) -> usize {
        if 5 * (self.length + 1) > 4 * self.homes {
            self.resize(grid);
        }
        let at = self.seek(grid, item.hash);
        let free = at + self.slots[at..].iter().take_while(|slot| slot.is_some()).count();
        self.put(free, item);
        self.slots[at..=free].rotate_right(1);
        at
    }

    /// Gives each item to `keep`, and puts back those that it returns.
    pub fn filter_map(&mut self, grid: Grid, mut keep: impl FnMut(Item) -> Option<Item>) {
        let mut free = 0;
        self.length = 0;
        for at in 0..self.slots.len() {
            if let Some(item) = self.slots[at].take().and_then(&mut keep) {
                free = self.put_next(grid, free, item);
            }
        }
        if self.length == 0 {
            *self = Table::default();
        } else if 3 * self.length + 8 < self.homes {
            self.resize(grid);
        }
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        self.slots.into_iter().flatten()
    }

    /// Makes the table a little under half full.
    fn resize(&mut self, grid: Grid) {
        let mut resized =
            Table { homes: 9 * self.length / 4 + 3, crowded: self.most_crowded(grid), ..Table::default() };
        resized.slots = (0..resized.all_homes() + 4 * resized.homes.ilog2() as usize - 3).map(|_| None).collect();
        let items = std::mem::replace(self, resized).into_items();
        items.fold(0, |free, item| self.put_next(grid, free, item));
    }

    fn most_crowded(&self, grid: Grid) -> Option<u16> {
        (grid.shift > BITS_IN_PARTITION && self.len() > LONG_RUN).then_some(())?;
        let partition = |item: &Item| ((grid.offset(item.hash) % (1 << grid.shift)) >> BITS_IN_PARTITION) as u16;
        let runs = self.iter().map(partition).scan((0, 0), |run, partition| {
            *run = (if run.1 == partition { run.0 + 1 } else { 1 }, partition);
            Some(*run)
        });
        runs.max().filter(|&(length, _)| length > LONG_RUN).map(|(_, partition)| partition)
    }

    /// Adds an item whose hash is no less than any before the slot `free`, and returns the slot after it.
    #[inline]
    fn put_next(&mut self, grid: Grid, free: usize, item: Item) -> usize {
        let at = free.max(self.home(grid, item.hash));
        self.put(at, item);
        at + 1
    }

    /// Fills a slot that is empty, or that follows the last.
    #[inline]
    fn put(&mut self, at: usize, item: Item) {
        if at == self.slots.len() {
            let more = (0..at - self.all_homes()).map(|_| None);
            self.slots = std::mem::take(&mut self.slots).into_iter().chain(more).collect();
        }
        (self.slots[at], self.length) = (Some(item), self.length + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::key::{Key, Space, hash_of};

    fn key(hash: u32, number: u32) -> Key {
        [Space::Group as u8].into_iter().chain(hash.to_be_bytes()).chain(number.to_be_bytes()).collect()
    }

    #[test]
    fn items_stay_in_order_and_are_found_however_their_hashes_bunch() {
        let grid = Grid { first: 1 << 20, last: (2 << 20) - 1, shift: 20 };
        // The last two lie outside the shard.
        let spreads: [fn(u32) -> u32; 5] = [
            |n| (1 << 20) + (n.wrapping_mul(0x9e37_79b9) >> 12),
            |n| (3 << 19) + n % 7,
            |n| (2 << 20) - 1 - n,
            |n| n.wrapping_mul(0x9e37_79b9) >> 10,
            |n| u32::MAX - n / 3,
        ];
        for spread in spreads {
            let mut table = Table::default();
            for key in (0..500).map(|n| key(spread(n), n)) {
                let at = table.insert(grid, Item::new(&key, None, b"x", true));
                assert_eq!(table.get(at).unwrap().key(), &key[..]);
            }
            (600..2000).for_each(|n| _ = table.insert(grid, Item::new(&key(spread(n), n), None, b"", true)));
            table.filter_map(grid, |item| Some(item).filter(|item| !item.value().is_empty()));
            assert!(table.iter().is_sorted_by_key(|item| item.hash) && table.iter().count() == 500);
            for key in (0..600).map(|n| (n, key(spread(n), n))) {
                let (n, hash) = (key.0, hash_of(&key.1));
                assert_eq!(table.with_hash(grid, hash).any(|(_, item)| item.key() == &key.1[..]), n < 500);
                assert_eq!(table.iter_from(grid, hash).count(), (0..500).filter(|&n| spread(n) >= hash).count());
            }
        }
    }
}
