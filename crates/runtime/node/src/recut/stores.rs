//! What an heir is read from, and written to.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

use super::{HeirBuilder, has_parts};
use crate::bytes::{decode, decode_all, decode_if_any};
use crate::stored::key::{Hashes, Space, bound};
use crate::stored::record::Record;
use crate::stored::{Entries, Meta};
use crate::{Bytes, Position, Store};

/// The most that is gathered in memory before it is given to the heir's store.
const MOST_BUFFERED: usize = 8 << 20;

pub trait HeirStore: Store {
    /// Writes entries whose keys are distinct and ascend. An empty value deletes its key.
    fn put(&mut self, entries: &[(Bytes, Bytes)]);
}

/// All that a retired replica has beyond its last checkpoint. It is no larger than a checkpoint.
#[derive(Default)]
pub struct Tail {
    /// In the order of their keys.
    entries: Entries,
    checkpoint: Option<Position>,
}

impl Tail {
    /// Must be given each batch of the replica's log after its checkpoint. A replica that restarts logs its tail again, and
    /// the last counts.
    pub fn read(&mut self, batch: &[u8]) {
        for record in decode_all(batch) {
            let Record::Tail(chunk) = record else { continue };
            if chunk.is_first {
                self.entries.clear();
            }
            self.checkpoint = chunk.is_last.then_some(chunk.checkpoint);
            self.entries.extend(chunk.entries);
        }
    }

    /// The position of the checkpoint that the tail follows, if the tail is whole.
    pub fn checkpoint(&self) -> Option<Position> {
        self.checkpoint
    }

    /// Takes out the changes to these lattices' keys, unless their new values have parts. The host must copy and count them as
    /// it does a checkpoint's, before [`HeirBuilder::finish`].
    pub fn take_whole_lattices(&mut self, is_wanted: impl Fn(&[u8]) -> bool) -> Entries {
        let is_taken = |(key, stored): &mut (Bytes, Bytes)| {
            HeirBuilder::is_counted(key) && is_wanted(key) && (stored.is_empty() || !has_parts(key, stored))
        };
        self.entries.extract_if(.., is_taken).collect()
    }

    pub(super) fn within(&self, space: Space, hashes: Hashes) -> &[(Bytes, Bytes)] {
        let index = |hash| self.entries.partition_point(|(key, _)| key[..] < bound(space, hash)[..]);
        &self.entries[index(hashes.start)..index(hashes.end)]
    }

    fn get(&self, key: &[u8]) -> Option<&Bytes> {
        let index = self.entries.binary_search_by(|entry| entry.0[..].cmp(key)).ok()?;
        self.checkpoint.map(|_| &self.entries[index].1)
    }
}

/// One replica of a retired shard.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    /// Its last checkpoint. Only the first partition of each group is read.
    pub store: &'a dyn Store,
    pub tail: &'a Tail,
}

impl Source<'_> {
    pub(super) fn meta<T: DeserializeOwned>(&self, meta: Meta) -> Option<T> {
        self.tail.get(&meta.key()).map(|bytes| decode(bytes))
    }

    pub(super) fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        decode_if_any(&self.tail.get(key).map(|it| it.to_vec()).or_else(|| self.store.get(key))?)
    }

    /// Visits the groups' keys that have these hashes, in no particular order.
    pub(super) fn scan_groups(&self, hashes: Hashes, mut visit: impl FnMut(&[u8], &[u8])) {
        let (from, to) = (bound(Space::Group, hashes.start), bound(Space::Group, hashes.end));
        self.store.scan(&from, &to, &mut |key, value| {
            if self.tail.get(key).is_none() {
                visit(key, value);
            }
            true
        });
        let changed = self.tail.within(Space::Group, hashes).iter().filter(|(_, value)| !value.is_empty());
        changed.for_each(|(key, value)| visit(key, value));
    }
}

/// Gathers writes to an heir's store, and reads them back.
pub(super) struct Writer<'a> {
    store: &'a mut dyn HeirStore,
    buffer: BTreeMap<Bytes, Bytes>,
    bytes: usize,
}

impl<'a> Writer<'a> {
    pub fn new(store: &'a mut dyn HeirStore) -> Writer<'a> {
        Writer { store, buffer: BTreeMap::new(), bytes: 0 }
    }

    /// The result is empty if there is no value.
    pub fn get(&self, key: &[u8]) -> Vec<u8> {
        self.buffer.get(&Bytes::from(key)).map(|it| it.to_vec()).or_else(|| self.store.get(key)).unwrap_or_default()
    }

    pub fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.bytes += key.len() + value.len() + size_of::<(Bytes, Bytes)>();
        self.buffer.insert(key.into(), value.into());
        if self.bytes > MOST_BUFFERED {
            self.flush();
        }
    }

    /// The number of keys in a space to which nothing is written here.
    pub fn count(&self, space: Space) -> usize {
        let mut count = 0;
        self.store.scan(&bound(space, 0), &bound(space, 1 << 32), &mut |_, _| {
            count += 1;
            true
        });
        count
    }

    pub fn flush(&mut self) {
        if std::mem::take(&mut self.bytes) > 0 {
            self.store.put(&Vec::from_iter(std::mem::take(&mut self.buffer)));
        }
    }
}
