//! The items of a [table](super::table) whose hashes bunch together, as a sorted list of short sorted lists.
//!
//! A search is slower than in a flat table, but an insertion moves the items of only one *leaf*, whatever the hashes are.

use super::Item;

/// A leaf of this length is split before it gets another item.
const FULL_LEAF: usize = 128;
/// An item's slot has the index of its leaf above this many bits, and its index in the leaf within them.
const BITS_IN_LEAF: u32 = usize::BITS / 2;

/// Items with the same hash are in one leaf, and so have consecutive slots.
pub struct Leaves {
    leaves: Vec<Vec<Item>>,
    /// The hash at which each leaf but the first begins.
    starts: Vec<u32>,
    length: usize,
}

impl Leaves {
    pub fn of(sorted: impl Iterator<Item = Item>) -> Leaves {
        let mut all = Leaves { leaves: vec![Vec::new()], starts: Vec::new(), length: 0 };
        for item in sorted {
            let last = &all.leaves[all.starts.len()];
            if last.len() >= FULL_LEAF / 2 && last[last.len() - 1].hash < item.hash {
                all.starts.push(item.hash);
                all.leaves.push(Vec::with_capacity(FULL_LEAF / 2));
            }
            all.leaves[all.starts.len()].push(item);
            all.length += 1;
        }
        all
    }

    /// The leaf for this hash, and the index in it of the first item whose hash is no less.
    fn find(&self, hash: u32) -> (usize, usize) {
        let leaf = self.starts.partition_point(|&start| start <= hash);
        (leaf, self.leaves[leaf].partition_point(|item| item.hash < hash))
    }

    /// The slot of the first item with this hash, if there is any.
    #[inline(never)]
    pub fn seek(&self, hash: u32) -> usize {
        let (leaf, at) = self.find(hash);
        leaf << BITS_IN_LEAF | at
    }

    pub fn get(&self, slot: usize) -> Option<&Item> {
        self.leaves[slot >> BITS_IN_LEAF].get(slot % (1 << BITS_IN_LEAF))
    }

    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Item> {
        self.leaves[slot >> BITS_IN_LEAF].get_mut(slot % (1 << BITS_IN_LEAF))
    }

    /// The items whose hashes are no less than this one.
    pub fn iter_from(&self, hash: u32) -> impl Iterator<Item = &Item> {
        let (leaf, at) = self.find(hash);
        self.leaves[leaf][at..].iter().chain(self.leaves[leaf + 1..].iter().flatten())
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        self.leaves.into_iter().flatten()
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns the item's slot.
    #[inline(never)]
    pub fn insert(&mut self, item: Item) -> usize {
        let (mut leaf, mut at) = self.find(item.hash);
        if self.leaves[leaf].len() >= FULL_LEAF {
            self.split(leaf);
            (leaf, at) = self.find(item.hash);
        }
        self.leaves[leaf].insert(at, item);
        self.length += 1;
        leaf << BITS_IN_LEAF | at
    }

    /// Splits a leaf near its middle, unless half of its items have the same hash.
    fn split(&mut self, leaf: usize) {
        let items = &mut self.leaves[leaf];
        let start = items[items.len() / 2].hash;
        let at = items.partition_point(|item| item.hash < start);
        if at > 0 {
            let upper = items.split_off(at);
            self.leaves.insert(leaf + 1, upper);
            self.starts.insert(leaf, start);
        }
    }
}
