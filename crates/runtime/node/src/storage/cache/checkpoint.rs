//! A checkpoint: the changed items of one generation of the cache, in the order in which the store wants them.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use super::{Cache, Generation, ITEM_OVERHEAD, Item, Table};
use crate::Position;
use crate::prefetch::{GROUP, prefetch_each};
use crate::sim_hooks::covered;
use crate::stored::key::{Key, Space};
use crate::stored::parts::{Head, key_of_part};
use crate::wire::Entries;

/// The changed items of so many tables are gathered at a time.
const TABLES_AT_ONCE: usize = 32;

/// The changes since the previous checkpoint.
pub struct Checkpoint {
    pub position: Position,
    pub pressure: Arc<Pressure>,
    meta: Entries,
    generation: Arc<Generation>,
    changed_bytes: usize,
    /// The encoded heads of the changed values that have parts.
    heads: BTreeMap<Key, Vec<u8>>,
    /// The key of each part to write or delete, with that of its value and its bytes there, in ascending order.
    parts: Vec<(Key, Key, Range<usize>)>,
    /// What has not returned of the generation before. It is here only to be freed, by whichever thread drops the checkpoint.
    _retired: Arc<Generation>,
}

/// What the node tells the writer of a checkpoint, who can then be as slow as the node allows.
#[derive(Default)]
pub struct Pressure {
    used_per_mille: AtomicUsize,
    is_awaited: AtomicBool,
}

impl Pressure {
    /// How far the node has come towards its next checkpoint, which is due at about 1.
    pub fn used_share(&self) -> f64 {
        self.used_per_mille.load(Relaxed) as f64 / 1000.0
    }

    pub fn set_used(&self, per_mille: usize) {
        self.used_per_mille.store(per_mille, Relaxed);
    }

    /// Whether something, such as a purge or a recut, cannot go on until the checkpoint has been written.
    pub fn is_awaited(&self) -> bool {
        self.is_awaited.load(Relaxed)
    }

    pub fn mark_awaited(&self) {
        self.is_awaited.store(true, Relaxed);
    }
}

impl Checkpoint {
    /// Somewhat more than the size of the checkpoint's entries.
    pub fn bytes(&self) -> usize {
        self.changed_bytes + self.parts.iter().map(|part| part.0.len() + ITEM_OVERHEAD).sum::<usize>()
    }

    /// The entries to write to the store. Their keys are distinct, and in ascending order. An empty value deletes its key.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let meta = self.meta.iter().map(|(key, value)| (&key[..], &value[..]));
        let parts = self.parts.iter().map(|(part, key, range)| {
            (&part[..], &self.generation.find(key).expect("it has changed").value()[range.clone()])
        });
        let items = |spaces: RangeInclusive<u8>| {
            spaces.flat_map(|space| self.generation.changes_in(space)).map(|item| self.entry(item))
        };
        meta.chain(items(0..=Space::Parts as u8 - 1)).chain(parts).chain(items(Space::Parts as u8..=u8::MAX))
    }

    fn entry<'a>(&'a self, item: &'a Item) -> (&'a [u8], &'a [u8]) {
        (item.key(), self.heads.get(item.key()).map_or(item.stored(), Vec::as_slice))
    }
}

impl Cache {
    /// Begins a new generation, and returns the changes in the last. The previous checkpoint must be in the store by
    /// now.
    pub fn checkpoint(&mut self, position: Position, mut meta: Entries) -> Checkpoint {
        meta.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let changed_bytes = self.young_bytes();
        (self.moves, self.eviction.returned) = (self.moves + 1, 0);
        let mut generation = std::mem::replace(&mut self.young, Generation::new(self.keys));
        let (mut heads, mut parts) = (BTreeMap::new(), Vec::new());
        for (key, mut stored) in std::mem::take(&mut generation.parted) {
            if let Some(item) = generation.find(&key).filter(|item| item.changed) {
                covered("long value stored in parts");
                let head = Head::new(item.value().len(), self.part_bytes);
                parts.extend(
                    (0..head.parts.max(stored)).map(|at| (key_of_part(&key, at), key.clone(), head.range_of(at))),
                );
                heads.extend((head.parts > 0).then(|| (key.clone(), [item.encoded_stamp(), &head.encode()].concat())));
                stored = head.parts;
            }
            generation.parted.extend((stored > 0).then_some((key, stored)));
        }
        parts.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let generation = Arc::new(generation);
        let retired = std::mem::replace(&mut self.old, generation.clone());
        Checkpoint {
            position,
            pressure: Arc::default(),
            meta,
            generation,
            changed_bytes,
            heads,
            parts,
            _retired: retired,
        }
    }
}

impl Generation {
    /// The changed items of one space, in the order of their keys. Only those of one hash are not in that order already.
    fn changes_in(&self, space: u8) -> impl Iterator<Item = &Item> {
        let tables = if self.spaces[usize::from(space)] { &self.tables[..] } else { &[] };
        tables.chunks(TABLES_AT_ONCE).flat_map(move |tables| {
            tables.iter().for_each(Table::prefetch);
            let mut items = Vec::with_capacity(tables.iter().map(Table::len).sum());
            items.extend(tables.iter().flat_map(Table::iter).filter(|item| item.changed && item.space == space));
            items.chunk_by_mut(|a, b| a.hash == b.hash).for_each(|same| same.sort_unstable_by_key(|&item| item.key()));
            (0..items.len()).map(move |at| {
                if at % GROUP == 0 {
                    prefetch_each(items[at..].iter().take(GROUP).map(|item| &*item.data));
                }
                items[at]
            })
        })
    }
}
