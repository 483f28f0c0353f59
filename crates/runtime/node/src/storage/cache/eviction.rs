//! Keeps the items that the store has too for as long as there is room, and evicts those that have gone unused.
//!
//! Once a checkpoint is in the store, the old generation's items return to the young one, a few tables at a time. So a key
//! is mostly looked for in one table, and nothing leaves only because a checkpoint was made. Room is made by a hand that
//! goes round the tables, and evicts each item that has not been used since it last passed (CLOCK).

use std::sync::Arc;

use super::{Cache, Generation, Item, Table};
use crate::fatal::FatalOnPanic;
use crate::sim_hooks::covered;

/// Each call may pass this many items and tables, which takes some microseconds.
const LEAST_WORK: usize = 512;
/// It may also make as many rounds of all tables as this, times the share of its room by which the cache has grown.
const ROUNDS_PER_ROOM: usize = 16;
/// How far ahead tables are prefetched. One of a small cache is passed in less time than a wait for memory takes.
const TABLES_AHEAD: usize = 3;

#[derive(Default)]
pub struct Eviction {
    /// The next table to evict from.
    hand: usize,
    /// How many of the old generation's tables have returned.
    pub returned: usize,
    /// The cache's size after the last call.
    bytes: usize,
}

impl Cache {
    /// Does as much as the cache's growth since the last call asks for. `room` is the size of the changes at which a
    /// checkpoint is due, and a third of what the cache may take while one is being written.
    pub fn evict(&mut self, room: usize, is_checkpointing: bool) {
        let _fatal = FatalOnPanic;
        let (tables, growth) = (self.young.tables.len(), self.bytes().saturating_sub(self.eviction.bytes));
        let mut owed = ((tables * ROUNDS_PER_ROOM).saturating_mul(growth) / room.max(1)).min(3 * tables);
        let mut work = 0;
        while owed > 0 || work < LEAST_WORK {
            let table = if !is_checkpointing
                && self.eviction.returned < tables
                && let Some(old) = Arc::get_mut(&mut self.old)
            {
                self.eviction.returned += 1;
                self.young.take_back(old, self.eviction.returned - 1)
            } else if self.young.evictable
                > (room / 4 * 9).saturating_sub(self.old.bytes + self.young_bytes()).max(room / 3)
            {
                self.eviction.hand = (self.eviction.hand + 1) % tables;
                self.young.evict_from(self.eviction.hand)
            } else {
                break;
            };
            self.moves += 1;
            (owed, work) = (owed.saturating_sub(1), work + 1 + self.young.tables[table].len());
        }
        self.eviction.bytes = self.bytes();
    }
}

impl Generation {
    /// Takes over a table of the generation before, whose changes are all in the store. Its heavy values and those with
    /// parts stay behind, and leave with the next checkpoint.
    fn take_back(&mut self, old: &mut Generation, table: usize) -> usize {
        [&*self, old].iter().flat_map(|it| it.tables.get(table + TABLES_AHEAD)).for_each(Table::prefetch);
        let (grid, newer) = (self.grid, std::mem::take(&mut self.tables[table]));
        let mut older = std::mem::take(&mut old.tables[table]);
        let stays = |item: &Item| item.is_heavy() || !old.parted.is_empty() && old.parted.contains_key(item.key());
        older.filter_map(grid, |mut item| {
            if stays(&item) {
                old.tables[table].insert(grid, item);
                return None;
            }
            old.bytes -= item.size();
            if newer.with_hash(grid, item.hash).any(|(_, it)| it.key() == item.key()) {
                return None;
            }
            item.changed = false;
            (self.bytes, self.evictable) = (self.bytes + item.size(), self.evictable + item.size());
            Some(item)
        });
        newer.into_items().for_each(|item| _ = older.insert(grid, item));
        self.tables[table] = older;
        table
    }

    fn evict_from(&mut self, table: usize) -> usize {
        self.tables.get(table + TABLES_AHEAD).into_iter().for_each(Table::prefetch);
        self.tables[table].filter_map(self.grid, |mut item| {
            if item.take_use() || item.evictable_size() == 0 {
                return Some(item);
            }
            covered("item evicted from the cache");
            (self.bytes, self.evictable) = (self.bytes - item.size(), self.evictable - item.size());
            None
        });
        table
    }
}
