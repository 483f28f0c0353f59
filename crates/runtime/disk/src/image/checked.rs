//! The stores of an heir and of its sources, as a builder reads and writes them.

use std::cell::Cell;
use std::io;

use becalm_node::{Bytes, HeirStore, Store};
use lsm_tree::Slice;

use super::super::long_keys;
use super::super::store::Tree;
use super::entries::Difference;
use super::heir::Heir;

/// A store as the builder takes it, which is one that cannot fail. The first error is kept, and fails the whole step.
pub struct Checked<T> {
    inner: T,
    error: Cell<Option<io::Error>>,
}

impl<T> Checked<T> {
    pub fn new(inner: T) -> Checked<T> {
        Checked { inner, error: Cell::new(None) }
    }

    pub fn run<U>(inner: T, step: impl FnOnce(&mut Checked<T>) -> U) -> io::Result<(T, U)> {
        let mut checked = Checked::new(inner);
        let result = step(&mut checked);
        Ok((checked.into_inner()?, result))
    }

    pub fn into_inner(self) -> io::Result<T> {
        self.error.into_inner().map_or(Ok(self.inner), Err)
    }

    fn check<U: Default>(&self, result: io::Result<U>) -> U {
        result.map_err(|error| self.error.set(self.error.take().or(Some(error)))).unwrap_or_default()
    }
}

impl Checked<&Tree> {
    /// The node's key, given that or the form in which it is stored. The tombstone of a long key has only the second.
    pub fn whole(&self, key: &[u8]) -> Vec<u8> {
        let mut whole = key.to_vec();
        if long_keys::stored(key) != key {
            self.scan(key, &[key, &[0]].concat(), &mut |found, _| {
                whole = found.into();
                false
            });
        }
        whole
    }
}

impl Store for Checked<&Tree> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.check(self.inner.get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.check(self.inner.scan(from, to, visit))
    }
}

impl Store for Checked<Heir> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.check(self.inner.get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.check(self.inner.scan(from, to, visit))
    }
}

impl HeirStore for Checked<Heir> {
    fn put(&mut self, entries: &[(Bytes, Bytes)]) {
        let result = self.inner.put(entries.iter().map(|(key, value)| (&key[..], &value[..])));
        self.check(result)
    }
}

impl Store for Checked<&Difference> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (stored, mut found) = (long_keys::stored(key), None);
        self.scan(&stored, &[&stored, &[0][..]].concat(), &mut |_, value| found.replace(value.into()).is_some());
        found
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let entries = self.inner.within(&(Slice::from(from)..Slice::from(to)));
        entries.map_while(|entry| self.check(entry.map(Some))).all(|(key, value)| {
            let (key, value) = long_keys::unfold(&key, &value);
            visit(key, value)
        });
    }
}
