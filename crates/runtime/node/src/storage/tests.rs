//! The cache and its store against a plain map, with values that go in and out of parts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use super::key::{Key, Keys, Space, hash_of};
use super::{Cache, Checkpoint, Slot};
use crate::{Config, Layout, Position, Store, Tuning};

const PART_BYTES: usize = 8;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Default)]
struct Shared(Rc<RefCell<Map>>);

impl Store for Shared {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.borrow().get(key).cloned()
    }

    fn probe(&self, keys: &[&[u8]], _: bool, visit: &mut dyn FnMut(usize, Option<&[u8]>)) {
        for (at, key) in keys.iter().enumerate() {
            visit(at, (key.len() % 2 == 0).then(|| self.get(key).unwrap_or_default()).as_deref());
        }
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.borrow().range(from.to_vec()..to.to_vec()).all(|(key, value)| visit(key, value));
    }
}

struct Model {
    random: u64,
    keys: Keys,
    store: Shared,
    cache: Cache,
    /// The values as they are now, and as the store has them.
    values: Map,
    stored: Map,
    /// The checkpoint that is under way, with the values as they were when it began.
    under_way: Option<(Checkpoint, Map)>,
}

fn keys() -> Keys {
    let layout = Arc::new(Layout::new(1, 0, vec![vec![vec![0]]], 1, |_| 1));
    let (shard, _) = layout.shard_and_index(0).unwrap();
    let config = Config {
        node: 0,
        layout,
        near: Default::default(),
        non_witnesses: Vec::new(),
        cluster: String::new(),
        settings: Vec::new(),
        front: false,
        version: None,
        seed: 0,
        tuning: Tuning { bucket_bits: 2, ..Tuning::default() },
        bare_addresses: Default::default(),
        trace: false,
    };
    Keys::new(&config, shard)
}

impl Model {
    fn new(random: u64) -> Model {
        let (keys, store) = (keys(), Shared::default());
        let cache = Cache::new(keys, Box::new(store.clone()), PART_BYTES);
        Model { random, keys, store, cache, values: Map::new(), stored: Map::new(), under_way: None }
    }

    fn below(&mut self, limit: usize) -> usize {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1);
        (self.random >> 33) as usize % limit
    }

    /// No byte has its high bit set, so no value begins as a head does.
    fn bytes(&mut self) -> Vec<u8> {
        let longest = [1, PART_BYTES + 2, 6 * PART_BYTES][self.below(3)];
        (0..self.below(longest)).map(|_| self.below(128) as u8).collect()
    }

    /// Some names are others with the index of a part behind them.
    fn key(&mut self) -> Key {
        let length = self.below(9);
        self.keys.lattice(0, &[0; 8][..length])
    }

    fn step(&mut self) {
        let key = self.key();
        let value = self.values.get(&key[..]).cloned().unwrap_or_default();
        if self.below(3) == 0 {
            let room = self.below(1000);
            self.cache.evict(room, self.under_way.is_some());
        }
        match self.below(20) {
            0..3 => assert_eq!(self.cache.get(&key), value),
            3..5 => assert_eq!(self.cache.get_uncached(&key), value),
            5..11 => self.change(&key, value),
            11..13 => self.scan(),
            13..16 if self.under_way.is_none() => {
                self.under_way = Some((self.cache.checkpoint(Position(0), Vec::new()), self.values.clone()))
            }
            13..19 => self.finish_checkpoint(),
            _ => {
                let part_bytes = PART_BYTES + self.below(3);
                self.cache = Cache::new(self.keys, Box::new(self.store.clone()), part_bytes);
                (self.values, self.under_way) = (self.stored.clone(), None);
            }
        }
    }

    fn change(&mut self, key: &[u8], mut value: Vec<u8>) {
        assert_eq!(self.cache.get(key), value);
        let bytes = self.bytes();
        if self.below(2) == 0 {
            self.cache.put(key, &bytes);
            value = bytes;
        } else {
            let start = self.below(value.len() + 1);
            let part = start..start + self.below(value.len() - start + 1);
            self.cache.splice(key, part.clone(), &bytes);
            value.splice(part, bytes);
        }
        self.values.insert(key.into(), value);
        self.values.retain(|_, value| !value.is_empty());
    }

    fn scan(&mut self) {
        let (mut found, mut bucket) = (Map::new(), 0);
        while bucket < self.keys.buckets() {
            let budget = self.below(100);
            let (entries, end) = self.cache.scan_buckets(bucket..self.keys.buckets(), budget);
            found.extend(entries.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
            bucket = end;
        }
        assert_eq!(found, self.values);
    }

    fn finish_checkpoint(&mut self) {
        let Some((checkpoint, values)) = self.under_way.take() else { return };
        assert!(checkpoint.entries().is_sorted_by(|a, b| a.0 < b.0), "a table's keys must ascend");
        let mut store = self.store.0.borrow_mut();
        store.extend(checkpoint.entries().map(|(key, value)| (key.to_vec(), value.to_vec())));
        store.retain(|_, value| !value.is_empty());
        let in_parts = values.iter().filter(|(key, value)| store[*key] != **value).map(|(_, value)| value.len());
        let parts = store.iter().filter(|(key, _)| key[0] == Space::Parts as u8).map(|(_, part)| part.len());
        assert_eq!(parts.sum::<usize>(), in_parts.sum(), "parts of an earlier value are left");
        self.stored = values;
    }
}

#[test]
fn every_reader_sees_whole_values_and_no_part_outlives_its_value() {
    for seed in 0..100 {
        let mut model = Model::new(seed);
        (0..1000).for_each(|_| model.step());
    }
}

#[test]
fn a_slot_finds_its_key_whatever_has_been_done_since_it_was_last_used() {
    for seed in 0..100 {
        let mut model = Model::new(seed);
        let keys = [(); 3].map(|()| model.key());
        let mut slots = keys.each_ref().map(|key| Slot::of(key));
        for _ in 0..300 {
            let (slot, key) = (&mut slots[model.below(3)], model.key());
            let own = model.values.get(slot.key()).cloned().unwrap_or_default();
            assert_eq!(model.cache.get_at(slot), own);
            match model.below(8) {
                0..2 => {
                    let bytes = model.bytes();
                    model.cache.put_at(slot, None, &bytes);
                    model.values.insert(slot.key().into(), bytes);
                    model.values.retain(|_, value| !value.is_empty());
                }
                2..5 => model.change(&key, model.values.get(&key[..]).cloned().unwrap_or_default()),
                5 => {
                    model.under_way = Some((model.cache.checkpoint(Position(0), Vec::new()), model.values.clone()));
                    model.finish_checkpoint();
                }
                6 => model.cache.evict(0, false),
                _ => {}
            }
        }
    }
}

#[test]
fn a_checkpoint_has_its_keys_in_order_even_if_some_are_not_the_shards() {
    let layout = Layout::new(3, 0, vec![vec![vec![0], vec![1], vec![2]]], 3, |_| 1);
    let keys = Keys::of(&layout, layout.shard_and_index(1).unwrap().0, 4);
    let mut cache = Cache::new(keys, Box::new(Shared::default()), PART_BYTES);
    let spaces = [Space::Lattice, Space::Group, Space::Frozen, Space::Undo];
    let key = |n: u16| super::key::in_space(spaces[usize::from(n % 4)], &keys.lattice(n % 3, &(n / 12).to_be_bytes()));
    let mut expected = Vec::from_iter((0..2400).map(|n| key(n).to_vec()));
    expected.iter().for_each(|key| cache.put(key, b"x"));
    assert!(expected.iter().any(|key| keys.owns(key)) && !expected.iter().all(|key| keys.owns(key)));
    expected.sort();
    let checkpoint = cache.checkpoint(Position(1), Vec::new());
    assert!(checkpoint.entries().map(|(key, _)| key).eq(&expected));
}

#[test]
fn a_value_that_was_fetched_long_ago_never_hides_a_later_one() {
    for seed in 0..100 {
        let (mut model, mut fetched) = (Model::new(seed), Vec::new());
        for _ in 0..1000 {
            let key = model.key();
            match model.below(30) {
                0..8 if !model.cache.has(&key) => {
                    let mut cold = Vec::new();
                    model.cache.load(&[(0, &key)], &mut cold);
                    if !cold.is_empty() {
                        model.cache.fetches.defer(0, Vec::new(), cold.iter().map(|(_, key)| key));
                    }
                }
                8 if !fetched.is_empty() => {
                    let (key, value): (crate::Bytes, Vec<u8>) = fetched.swap_remove(model.below(fetched.len()));
                    model.cache.take_fetched(&key, Some(&value));
                }
                9..12 => model.change(&key, model.values.get(&key[..]).cloned().unwrap_or_default()),
                20..24 => model.cache.evict(0, false),
                12..20 => {
                    model.under_way = Some((model.cache.checkpoint(Position(0), Vec::new()), model.values.clone()));
                    model.finish_checkpoint();
                }
                _ => {
                    assert_eq!(model.cache.get_uncached(&key), model.values.get(&key[..]).cloned().unwrap_or_default())
                }
            }
            for key in model.cache.fetches.take_unsent().into_iter().flatten() {
                fetched.push((key.clone(), model.store.get(&key).unwrap_or_default()));
            }
        }
    }
}

#[test]
fn reads_make_no_checkpoint_due_and_evict_only_what_goes_unused() {
    const ROOM: usize = 20_000;
    let mut model = Model::new(0);
    let [changed, hot] = [b"c", b"h"].map(|name| model.keys.lattice(0, name));
    model.cache.put(&changed, b"x");
    let changes = model.cache.young_bytes();
    model.cache.get(&hot);
    for n in 0..10_000u32 {
        assert!(model.cache.has(&hot) && model.cache.bytes() < 3 * ROOM, "{n}");
        [&hot, &model.keys.lattice(0, &n.to_le_bytes())].into_iter().for_each(|key| _ = model.cache.get(key));
        model.cache.evict(ROOM, false);
    }
    assert!(model.cache.bytes() > ROOM && model.cache.young_bytes() == changes && model.cache.get(&changed) == b"x");
}

#[test]
fn an_item_outlasts_any_number_of_checkpoints_while_there_is_room_and_is_written_by_one() {
    let mut model = Model::new(0);
    let key = model.key();
    model.cache.put(&key, b"x");
    for entries in [1, 0, 0, 0] {
        assert_eq!(model.cache.checkpoint(Position(0), Vec::new()).entries().count(), entries);
        model.cache.evict(1 << 20, false);
        assert!(model.cache.has(&key));
    }
}

/// A store that has these deletions too, under the names that a real one may have for them.
struct WithDeletions(Shared, Vec<Key>);

impl Store for WithDeletions {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, to, visit)
    }

    fn scan_with_deleted(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let mut all = self.0.0.borrow().clone();
        all.extend(self.1.iter().map(|key| (key[..key.len() - 1].to_vec(), Vec::new())));
        all.range(from.to_vec()..to.to_vec()).all(|(key, value)| visit(key, value));
    }
}

#[test]
fn a_search_neither_shows_nor_gives_a_key_that_has_no_value() {
    let (keys, store) = (keys(), Shared::default());
    let [stored, deleted, just_deleted, missing, written] = [1, 2, 3, 4, 5].map(|n| keys.lattice(0, &[n; 20]));
    store.0.borrow_mut().extend([&stored, &just_deleted].map(|key| (key.to_vec(), vec![1])));
    let mut cache = Cache::new(keys, Box::new(WithDeletions(store, vec![deleted.clone()])), PART_BYTES);
    cache.get(&missing);
    cache.put(&just_deleted, &[]);
    cache.put(&written, &[1]);
    let is_whole = |key: &[u8], _, value: &[u8]| {
        assert!(key.len() == stored.len() && !value.is_empty());
        true
    };
    let mut living = vec![stored.clone(), written];
    living.sort();
    assert_eq!(cache.search_hashes(Space::Lattice, keys.hashes(), usize::MAX, is_whole).0, living);
    // A tombstone must reach the key that the cache knows to be missing.
    assert_eq!([&deleted, &missing].map(|key| cache.lattice_keys_with(hash_of(key))), [vec![], vec![missing]]);
    let from = u64::from(hash_of(&deleted));
    assert_eq!(cache.search_hashes(Space::Lattice, from..keys.hashes().end, 1, is_whole).1, from + 1);
}
