//! A flat hash table whose items are in the order of their hashes.
//!
//! An item's *home* rises with its hash, and the item lies there or in the run of full slots that follows (ordered linear
//! probing). So a search waits for memory once for the slots and once for the item's data, and ends at the first greater
//! hash. A checkpoint has nothing to sort, and a scan costs only what it returns. See `journal/cache.md`.
//!
//! That needs hashes that are evenly spread. A snapshot or a sweep goes through a partition in the order of its hashes, and so
//! makes one long run. A table in which an insertion would move such a run keeps its items in [`Leaves`] instead.

use either::{Left, Right};

use super::Item;
use super::leaves::Leaves;
use crate::BITS_IN_PARTITION;
use crate::storage::key::Keys;

/// With this many, no table spans two partitions. One partition can have any number of a group's keys.
const MAX_TABLE_BITS: u32 = u32::BITS - BITS_IN_PARTITION;

/// Beyond this many slots a search is binary.
const LONG_RUN: usize = 16;
/// The most items that an insertion moves. Evenly spread hashes next to never make so long a run.
const MOST_MOVED: usize = 1024;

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

pub enum Table {
    Flat(Flat),
    Bunched(Box<Leaves>),
}

const _: () = assert!(size_of::<Table>() == size_of::<Flat>());

impl Default for Table {
    fn default() -> Table {
        Table::Flat(Flat::default())
    }
}

impl Table {
    /// The slots in which most searches for this hash end.
    #[inline]
    pub fn near_home(&self, grid: Grid, hash: u32) -> Option<&[Option<Item>; 3]> {
        let Table::Flat(flat) = self else { return None };
        flat.slots[flat.home(grid, hash)..].first_chunk()
    }

    pub fn prefetch(&self) {
        if let Table::Flat(flat) = self {
            crate::prefetch(&*flat.slots);
        }
    }

    /// The items that have this hash, with their slots.
    #[inline]
    pub fn with_hash(&self, grid: Grid, hash: u32) -> impl Iterator<Item = (usize, &Item)> {
        let first = match self {
            Table::Flat(flat) => flat.seek(grid, hash),
            Table::Bunched(leaves) => leaves.seek(hash),
        };
        (first..).map_while(move |at| Some((at, self.get(at).filter(|item| item.hash == hash)?)))
    }

    /// The items whose hashes are no less than this one, which must be of this table, or else 0.
    pub fn iter_from(&self, grid: Grid, hash: u32) -> impl Iterator<Item = &Item> {
        match self {
            Table::Flat(flat) => Left(flat.slots[flat.seek(grid, hash)..].iter().flatten()),
            Table::Bunched(leaves) => Right(leaves.iter_from(hash)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Item> {
        match self {
            Table::Flat(flat) => Left(flat.iter()),
            Table::Bunched(leaves) => Right(leaves.iter_from(0)),
        }
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&Item> {
        match self {
            Table::Flat(flat) => flat.slots.get(at)?.as_ref(),
            Table::Bunched(leaves) => leaves.get(at),
        }
    }

    pub fn get_mut(&mut self, at: usize) -> Option<&mut Item> {
        match self {
            Table::Flat(flat) => flat.slots[at].as_mut(),
            Table::Bunched(leaves) => leaves.get_mut(at),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Table::Flat(flat) => flat.length as usize,
            Table::Bunched(leaves) => leaves.len(),
        }
    }

    /// Adds an item whose key the table lacks, and returns its slot.
    pub fn insert(&mut self, grid: Grid, item: Item) -> usize {
        match self {
            Table::Flat(flat) => flat.insert(grid, item).unwrap_or_else(|item| self.bunch(item)),
            Table::Bunched(leaves) => leaves.insert(item),
        }
    }

    #[cold]
    fn bunch(&mut self, item: Item) -> usize {
        let mut leaves = Leaves::of(std::mem::take(self).into_items());
        let at = leaves.insert(item);
        *self = Table::Bunched(Box::new(leaves));
        at
    }

    /// Gives each item to `keep`, and puts back those that it returns.
    pub fn filter_map(&mut self, grid: Grid, keep: impl FnMut(Item) -> Option<Item>) {
        if let Table::Flat(flat) = self {
            return flat.filter_map(grid, keep);
        }
        let kept = Leaves::of(std::mem::take(self).into_items().filter_map(keep));
        match kept.len() > MOST_MOVED {
            true => *self = Table::Bunched(Box::new(kept)),
            false => kept.into_items().for_each(|item| _ = self.insert(grid, item)),
        }
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        match self {
            Table::Flat(flat) => Left(flat.into_items()),
            Table::Bunched(leaves) => Right(leaves.into_items()),
        }
    }
}

#[derive(Default)]
pub struct Flat {
    /// The homes, and then some slots for the run that passes the last of them.
    slots: Box<[Option<Item>]>,
    homes: u32,
    length: u32,
    /// A partition that has many of the items, if the table spans several. It has as many homes again to itself.
    crowded: Option<u16>,
}

impl Flat {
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

    fn iter(&self) -> impl Iterator<Item = &Item> {
        self.slots.iter().flatten()
    }

    /// Gives the item back if too many others would have to move.
    #[inline]
    fn insert(&mut self, grid: Grid, item: Item) -> Result<usize, Item> {
        if 5 * (self.length + 1) > 4 * self.homes {
            self.resize(grid);
        }
        let at = self.seek(grid, item.hash);
        let free = at + self.slots[at..].iter().take_while(|slot| slot.is_some()).count();
        if free - at > MOST_MOVED {
            return Err(item);
        }
        self.put(free, item);
        self.slots[at..=free].rotate_right(1);
        Ok(at)
    }

    fn filter_map(&mut self, grid: Grid, mut keep: impl FnMut(Item) -> Option<Item>) {
        let mut free = 0;
        self.length = 0;
        for at in 0..self.slots.len() {
            if let Some(item) = self.slots[at].take().and_then(&mut keep) {
                free = self.put_next(grid, free, item);
            }
        }
        if self.length == 0 {
            *self = Flat::default();
        } else if 3 * self.length + 8 < self.homes {
            self.resize(grid);
        }
    }

    fn into_items(self) -> impl Iterator<Item = Item> {
        self.slots.into_iter().flatten()
    }

    /// Makes the table a little under half full.
    fn resize(&mut self, grid: Grid) {
        let mut resized = Flat { homes: 9 * self.length / 4 + 3, crowded: self.most_crowded(grid), ..Flat::default() };
        resized.slots = (0..resized.all_homes() + 4 * resized.homes.ilog2() as usize - 3).map(|_| None).collect();
        let items = std::mem::replace(self, resized).into_items();
        items.fold(0, |free, item| self.put_next(grid, free, item));
    }

    fn most_crowded(&self, grid: Grid) -> Option<u16> {
        (grid.shift > BITS_IN_PARTITION && self.length as usize > LONG_RUN).then_some(())?;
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

    /// A snapshot fills a partition in the order of its hashes, while other writes land anywhere in it.
    #[test]
    fn an_insertion_moves_few_items_in_a_partition_that_is_filled_in_order() {
        let (grid, mut table) = (Grid { first: 0, last: u32::MAX, shift: 20 }, Table::default());
        let insert = |table: &mut Table, hash: u32, number: u32| {
            let at = table.insert(grid, Item::new(&key(hash, number), None, b"x", true));
            assert_eq!(table.get_mut(at).unwrap().key(), &key(hash, number)[..]);
        };
        (0..30_000).for_each(|n| insert(&mut table, n / 3, n));
        let address = |table: &Table| std::ptr::from_ref(table.with_hash(grid, 9000).next().unwrap().1);
        let moves = (30_000..40_000u32).filter(|&n| {
            let before = address(&table);
            insert(&mut table, n.wrapping_mul(0x9e37_79b9) >> 19, n);
            address(&table) != before
        });
        let moves = moves.count();
        assert!(moves < 5, "a far item has moved {moves} times");

        for kept_below in [10_000, 5000, 100] {
            let mut hashes = Vec::from_iter(table.iter().map(|item| item.hash));
            assert!(hashes.is_sorted() && hashes.len() == table.len());
            hashes.retain(|&hash| hash < kept_below);
            table.filter_map(grid, |item| Some(item).filter(|item| item.hash < kept_below));
            for hash in 0..kept_below + 2 {
                let rest = &hashes[hashes.partition_point(|&it| it < hash)..];
                assert_eq!(table.with_hash(grid, hash).count(), rest.partition_point(|&it| it == hash));
                assert!(table.iter_from(grid, hash).map(|it| &it.hash).take(200).eq(rest.iter().take(200)));
            }
            assert_eq!(matches!(table, Table::Flat(_)), kept_below == 100);
        }
    }
}
