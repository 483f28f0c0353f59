//! A node's disk, with only the guarantees that `becalm_node::Effect` asks of a host.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;

use becalm_node::{Anchor, Checkpoint, Position, Recovered, Store};

use crate::random::Random;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub struct Disk {
    store: Rc<RefCell<Map>>,
    checkpoint: Position,
    /// The synced batches after the checkpoint.
    log: VecDeque<Vec<u8>>,
    pub anchor: Option<Anchor>,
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
            store: Box::new(Shared(self.store.clone())),
            checkpoint: self.checkpoint,
            batches: Box::new(self.log.clone().into_iter()),
            anchor: self.anchor,
        }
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
            self.anchor = Some(anchor);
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
        let mut store = self.store.borrow_mut();
        for (key, value) in checkpoint.entries() {
            match value {
                [] => store.remove(key),
                _ => store.insert(key.to_vec(), value.to_vec()),
            };
        }
        self.log.drain(..(checkpoint.position.0 - self.checkpoint.0) as usize);
        self.checkpoint = checkpoint.position;
    }

    /// Any number of the unsynced batches survive, with the anchor of any of those; the log ends at the first that is
    /// torn. Says how many were lost.
    pub fn crash(&mut self, random: &mut Random) -> usize {
        let surviving = Position(random.between(self.synced().0, self.written().0));
        self.sync(Position(random.between(self.synced().0, surviving.0)));
        let anchor = self.anchor;
        self.sync(surviving);
        self.anchor = anchor;
        if random.chance(0.5) {
            self.finish_checkpoint();
        }
        self.unfinished = None;
        std::mem::take(&mut self.unsynced).len()
    }

    pub fn backup(&self) -> Backup {
        Backup { store: self.store.borrow().clone(), checkpoint: self.checkpoint, log: self.log.clone() }
    }

    pub fn restore(&mut self, backup: Backup) {
        (self.store, self.checkpoint, self.log) = (Rc::new(backup.store.into()), backup.checkpoint, backup.log);
    }

    pub fn truncate(&mut self, batches: usize) {
        self.log.truncate(self.log.len().saturating_sub(batches));
    }
}

struct Shared(Rc<RefCell<Map>>);

impl Store for Shared {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.borrow().get(key).cloned()
    }

    /// Now and then, from one checkpoint to the next.
    fn is_slow(&self) -> bool {
        self.0.borrow().len() % 4 == 1
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let store = self.0.borrow();
        let entries = store.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        entries.take_while(|(key, _)| key.as_slice() < to).all(|(key, value)| visit(key, value));
    }
}
