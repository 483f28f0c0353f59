//! A node's disk, with only the guarantees that `becalm_node::Effect` asks of a host.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;

use becalm_node::{
    Anchor, Bytes, Checkpoint, Continuity, HeirBuilder, HeirSource, HeirStore, Layout, NodeId, Position, Recovered,
    Store, Tail, Tuning,
};

use crate::random::Random;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// A real store keeps only the start of a long key that it has deleted. Here a key is long if it has more than this.
const LONGEST_DELETED_KEY: usize = 12;

#[derive(Default)]
pub struct Disk {
    store: Rc<RefCell<Map>>,
    /// The deletions of the last checkpoint, each with an empty value, which a real store would have yet to drop.
    deleted: Rc<RefCell<Map>>,
    checkpoint: Position,
    /// The synced batches after the checkpoint.
    log: VecDeque<Vec<u8>>,
    pub anchor: Option<Anchor>,
    /// The last anchor that was synced since the machine booted.
    pub memory_anchor: Option<Anchor>,
    /// Whether a fault has ever put older data in the place of this disk's.
    pub has_gone_back: bool,
    unsynced: VecDeque<(Anchor, Vec<u8>)>,
    unfinished: Option<Checkpoint>,
}

/// A copy of the data folder. The anchor is not in it.
#[derive(Clone, Default)]
pub struct Backup {
    store: Map,
    checkpoint: Position,
    log: VecDeque<Vec<u8>>,
}

impl Disk {
    pub fn recover(&self) -> Recovered {
        Recovered {
            store: Box::new(Shared(self.store.clone(), self.deleted.clone())),
            checkpoint: self.checkpoint,
            batches: Box::new(self.log.clone().into_iter()),
            anchor: self.anchor.and(self.anchor.max(self.memory_anchor)),
            continuity: if self.anchor == self.memory_anchor { Continuity::Proven } else { Continuity::Unknown },
        }
    }

    pub fn stored(&self, key: &[u8]) -> Vec<u8> {
        self.store.borrow().get(key).cloned().unwrap_or_default()
    }

    pub fn synced(&self) -> Position {
        self.checkpoint + self.log.len() as u64
    }

    pub fn written(&self) -> Position {
        self.synced() + self.unsynced.len() as u64
    }

    pub fn append(&mut self, anchor: Anchor, batch: Vec<u8>) {
        assert_eq!(anchor.position, self.written() + 1, "a batch must follow the one before");
        self.unsynced.push_back((anchor, batch));
    }

    pub fn sync(&mut self, through: Position) {
        for (anchor, batch) in self.unsynced.drain(..(through.0 - self.synced().0) as usize) {
            self.log.push_back(batch);
            (self.anchor, self.memory_anchor) = (Some(anchor), Some(anchor));
        }
    }

    pub fn begin_checkpoint(&mut self, checkpoint: Checkpoint) {
        assert!(checkpoint.position <= self.synced(), "a checkpoint must not be ahead of the synced log");
        assert!(self.unfinished.replace(checkpoint).is_none(), "checkpoints must come one at a time");
    }

    pub fn is_checkpointing(&self) -> bool {
        self.unfinished.is_some()
    }

    pub fn finish_checkpoint(&mut self) {
        let Some(checkpoint) = self.unfinished.take() else { return };
        write(&mut self.store.borrow_mut(), checkpoint.entries());
        let deleted = checkpoint.entries().filter(|(_, value)| value.is_empty());
        let cut_short = |(key, _): (&[u8], _)| (key[..key.len().min(LONGEST_DELETED_KEY)].to_vec(), Vec::new());
        self.deleted.replace(deleted.map(cut_short).collect());
        self.log.drain(..(checkpoint.position.0 - self.checkpoint.0) as usize);
        self.checkpoint = checkpoint.position;
    }

    /// Any number of the unsynced batches survive, with the anchor of any of those; the log ends at the first that is
    /// torn. Says how many were lost.
    pub fn crash(&mut self, random: &mut Random) -> usize {
        let surviving = Position(random.between(self.synced().0, self.written().0));
        self.sync(Position(random.between(self.synced().0, surviving.0)));
        let anchors = (self.anchor, self.memory_anchor);
        self.sync(surviving);
        (self.anchor, self.memory_anchor) = anchors;
        if random.chance(0.5) {
            self.finish_checkpoint();
        }
        self.unfinished = None;
        std::mem::take(&mut self.unsynced).len()
    }

    pub fn backup(&self) -> Backup {
        Backup { store: self.store.borrow().clone(), checkpoint: self.checkpoint, log: self.log.clone() }
    }

    /// What would be found after a crash, if exactly the batches up to this one were synced.
    pub fn image(&self, position: Position) -> Backup {
        let batches = self.log.iter().chain(self.unsynced.iter().map(|(_, batch)| batch));
        Backup { log: batches.take((position.0 - self.checkpoint.0) as usize).cloned().collect(), ..self.backup() }
    }

    pub fn restore(&mut self, backup: Backup) {
        self.deleted = Rc::default();
        (self.store, self.checkpoint, self.log) = (Rc::new(backup.store.into()), backup.checkpoint, backup.log);
    }

    /// Builds an heir as the server does: from an early copy of each source, then from its last checkpoint, then its tail.
    pub fn of_heir(layout: &Layout, node: NodeId, tuning: &Tuning, sources: &[(&Backup, &Disk)]) -> Disk {
        let span = layout.span(layout.shard_and_index(node).expect("an heir is in a shard").0);
        let is_own = |key: &[u8]| key[0] > 0 && span.contains(&(u16::from_be_bytes([key[1], key[2]]) >> 2));
        let mut builder = HeirBuilder::new(layout, node, tuning).expect("the node is an heir");
        let copy = |(key, value): (&Vec<u8>, &Vec<u8>)| Some((key.clone(), builder.copy_of(key, value)?.into_owned()));
        let own = |all: &Map| Map::from_iter(all.iter().filter(|(key, _)| is_own(key)).filter_map(copy));
        let early = Map::from_iter(sources.iter().flat_map(|(copy, _)| own(&copy.store)));
        let last = Map::from_iter(sources.iter().flat_map(|(_, disk)| own(&disk.store.borrow())));

        // A real store knows which keys were written. The head of a long value may be, and yet be the same.
        // In a state that expires, it comes after a stamp.
        let is_head = |value: &[u8]| matches!(value, [0x80, 0, ..] | [0x81, 0, _, _, _, _, 0x80, 0, ..]);
        let mut store = Shared(Rc::new(early.clone().into()), Rc::default());
        builder.count_all(&store);
        early
            .iter()
            .filter(|&(key, value)| last.get(key) != Some(value) || is_head(value))
            .for_each(|(key, _)| builder.uncount(&store, key));
        store.0.replace(last.clone());
        let written = last.iter().filter(|&(key, value)| early.get(key) != Some(value) || is_head(value));
        written.for_each(|(key, value)| builder.count(&store, key, value));
        for (copy, disk) in sources {
            let (early, last, nothing) = (&copy.store, disk.store.borrow(), Vec::new());
            let deleted = early.keys().filter(|&key| !last.contains_key(key)).map(|key| (key, &nothing));
            let written = last.iter().filter(|&(key, value)| early.get(key) != Some(value));
            builder.follow_homes(&mut store, early.iter().filter(|(key, _)| key[0] > 0));
            builder.follow_homes(&mut store, deleted.chain(written).filter(|(key, _)| key[0] > 0));
        }

        let read = |(_, disk): &(&Backup, &Disk)| {
            let mut tail = Tail::default();
            disk.log.iter().for_each(|batch| tail.read(batch));
            assert_eq!(tail.checkpoint(), Some(disk.checkpoint), "a tail follows its source's last checkpoint");
            (Shared(disk.store.clone(), Rc::default()), tail)
        };
        let sources = Vec::from_iter(sources.iter().map(read));
        let sources = Vec::from_iter(sources.iter().map(|(store, tail)| HeirSource { store, tail }));
        let incarnation = builder.finish(layout, &mut store, &sources).expect("its sources have retired");
        let anchor = Anchor { incarnation, position: Position(1) };
        Disk {
            store: store.0,
            checkpoint: anchor.position,
            anchor: Some(anchor),
            memory_anchor: Some(anchor),
            ..Disk::default()
        }
    }

    pub fn truncate(&mut self, batches: usize) {
        self.log.truncate(self.log.len().saturating_sub(batches));
    }
}

/// The entries, and the deletions.
struct Shared(Rc<RefCell<Map>>, Rc<RefCell<Map>>);

impl Store for Shared {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.borrow().get(key).cloned()
    }

    /// Now and then, from one checkpoint to the next, most keys are cold.
    fn probe(&self, keys: &[&[u8]], _: bool, visit: &mut dyn FnMut(usize, Option<&[u8]>)) {
        let store = self.0.borrow();
        for (at, &key) in keys.iter().enumerate() {
            let is_cold = store.len() % 4 == 1 && (usize::from(key[4]) + store.len() / 4) % 4 < 3;
            visit(at, (!is_cold).then(|| store.get(key).map_or(&[][..], Vec::as_slice)));
        }
    }

    fn is_cold(&self, _: &[u8], _: &[u8]) -> bool {
        self.0.borrow().len() % 4 == 1
    }

    /// The node may not count on this, so it gives nothing.
    fn scan_since(&self, _: Position, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let store = self.0.borrow();
        let entries = store.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        entries.take_while(|(key, _)| key.as_slice() < to).all(|(key, value)| visit(key, value));
    }

    fn scan_with_deleted(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let deleted = self.1.borrow();
        let deleted = deleted.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).map(|(key, _)| &key[..]);
        let (mut deleted, mut goes_on) = (deleted.take_while(|&key| key < to).peekable(), true);
        self.scan(from, to, &mut |key, value| {
            let earlier = std::iter::from_fn(|| deleted.next_if(|&it| it <= key));
            goes_on = earlier.filter(|&it| it != key).all(|it| visit(it, &[])) && visit(key, value);
            goes_on
        });
        _ = goes_on && deleted.all(|key| visit(key, &[]));
    }
}

impl HeirStore for Shared {
    fn put(&mut self, entries: &[(Bytes, Bytes)]) {
        write(&mut self.0.borrow_mut(), entries.iter().map(|(key, value)| (&key[..], &value[..])));
    }
}

fn write<'a>(store: &mut Map, entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) {
    for (key, value) in entries {
        match value {
            [] => store.remove(key),
            _ => store.insert(key.to_vec(), value.to_vec()),
        };
    }
}
