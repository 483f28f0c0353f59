//! The rows that have been read and have no answer yet, and which of them may be sent.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};

use super::rows::Row;

/// What a row that waits takes beyond its own size: its places in the tables, their room to grow, and the allocator's slack.
const OVERHEAD: usize = 768;

#[derive(Default)]
pub struct Window {
    /// The rows that wait for no other, and have not been sent.
    pub ready: VecDeque<Row>,
    /// For each key that some row has, the numbers of the later rows that wait for it.
    queues: HashMap<u64, VecDeque<u64>>,
    /// By its number, each row that waits, and for how many keys.
    waiting: HashMap<u64, (Row, usize)>,
    /// How many rows there are of each line.
    lines: BTreeMap<u64, usize>,
    added: u64,
    pub rows: usize,
    pub bytes: usize,
}

impl Window {
    pub fn add(&mut self, row: Row) {
        (self.added, self.rows, self.bytes) = (self.added + 1, self.rows + 1, self.bytes + row.size() + OVERHEAD);
        *self.lines.entry(row.line).or_default() += 1;
        let mut keys_in_use = 0;
        for &turn in row.turns() {
            match self.queues.entry(turn) {
                Entry::Occupied(mut queue) => {
                    queue.get_mut().push_back(self.added);
                    keys_in_use += 1;
                }
                Entry::Vacant(place) => _ = place.insert(VecDeque::new()),
            }
        }
        match keys_in_use {
            0 => self.ready.push_back(row),
            _ => _ = self.waiting.insert(self.added, (row, keys_in_use)),
        }
    }

    /// Takes a row that has been answered, and gives each of its keys to the next row that has it.
    pub fn remove(&mut self, row: &Row) {
        (self.rows, self.bytes) = (self.rows - 1, self.bytes - row.size() - OVERHEAD);
        match self.lines.get_mut(&row.line).expect("it was added") {
            1 => _ = self.lines.remove(&row.line),
            count => *count -= 1,
        }
        for turn in row.turns() {
            let Some(next) = self.queues.get_mut(turn).expect("it had the key").pop_front() else {
                self.queues.remove(turn);
                continue;
            };
            let Entry::Occupied(mut waiting) = self.waiting.entry(next) else { unreachable!("it is in a queue") };
            waiting.get_mut().1 -= 1;
            if waiting.get().1 == 0 {
                self.ready.push_back(waiting.remove().0);
            }
        }
    }

    pub fn oldest_line(&self) -> Option<u64> {
        self.lines.keys().next().copied()
    }
}
