//! A node's data folder, in memory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use becalm_node::{Input, NodeId, Position, Store};

#[derive(Clone, Default)]
pub struct Data {
    pub store: BTreeMap<Vec<u8>, Vec<u8>>,
    pub checkpoint: Position,
    pub log: BTreeMap<Position, Vec<u8>>,
    /// Whether the store says that every key is cold.
    pub slow: bool,
    /// Whether a scan of recent entries finds none.
    pub hides_recent: bool,
    /// The memory that the store says its index takes.
    pub index_bytes: usize,
}

impl Data {
    pub fn value_sizes(&self) -> Vec<usize> {
        self.store.values().map(Vec::len).collect()
    }

    /// The length of the longest value in the last checkpoint.
    pub fn longest_value(&self) -> usize {
        self.store.values().map(Vec::len).max().unwrap_or(0)
    }
}

impl super::Cluster {
    pub(super) fn fetch(&mut self, node: NodeId, key: Vec<u8>) {
        let value = self.disks[&node].0.borrow().store.get(&key).cloned().unwrap_or_default();
        match self.fetches_hang {
            true => self.hung_fetches.push((node, key, value)),
            false => self.input(node, Input::Fetched { key: &key, value: Some(&value) }),
        }
    }
}

#[derive(Clone, Default)]
pub struct SharedStore(pub Rc<RefCell<Data>>);

impl Store for SharedStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.borrow().store.get(key).cloned()
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.borrow().store.range(from.to_vec()..to.to_vec()).all(|(key, value)| visit(key, value));
    }

    /// It knows only that no entry is later than the last checkpoint.
    fn scan_since(&self, since: Position, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if self.0.borrow().checkpoint >= since && !self.0.borrow().hides_recent {
            self.scan(from, to, visit)
        }
    }

    fn probe(&self, keys: &[&[u8]], _: bool, visit: &mut dyn FnMut(usize, Option<&[u8]>)) {
        let data = self.0.borrow();
        for (at, &key) in keys.iter().enumerate() {
            visit(at, (!data.slow).then(|| data.store.get(key).map_or(&[][..], Vec::as_slice)));
        }
    }

    fn is_cold(&self, _: &[u8], _: &[u8]) -> bool {
        self.0.borrow().slow
    }

    fn index_bytes(&self) -> usize {
        self.0.borrow().index_bytes
    }
}
