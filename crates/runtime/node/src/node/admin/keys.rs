//! Lists the keys that one replica stores, so that a command can tell them from those that an operator's file has misspelt.
//!
//! It reads the replica's own store, and waits for no majority, hold or seal. So it may lack the very latest keys.

use serde::{Deserialize, Serialize};

use crate::bytes::decode_if_any;
use crate::node::Node;
use crate::storage::key::{Key, Space, hash_of, split};
use crate::stored::parts::Head;
use crate::stored::{GONE, Marker, Name, StoredValue};
use crate::{Bytes, StepId, TableId};

/// A page reads about this much of the lattices, and as much of the groups.
const BYTES_PER_PAGE: usize = 128 << 10;

#[derive(Default, Serialize, Deserialize)]
pub struct KeyPage {
    /// The keys that have facts, units or a value, each after its state.
    pub keys: Vec<(TableId, Bytes)>,
    /// The `once`, the key and the identity of each request that has an answer.
    pub requests: Vec<(StepId, Bytes, Bytes)>,
    /// How many keys were erased before disk format 24, and have not been erased again. Their names are gone.
    pub old_erasures: u64,
    /// The hash at which the next page begins, unless this is the shard's last.
    pub next: Option<u64>,
}

impl Node {
    /// The page that begins at this hash, or at the shard's first. It is `None` unless this is a replica that is ready.
    pub fn stored_keys(&self, from: u64) -> Option<KeyPage> {
        let disk = &self.storage_node.as_ref().filter(|it| it.is_ready())?.disk;
        let own = disk.keys.hashes();
        let from = from.clamp(own.start, own.end - 1);
        let hashes = from..own.end.min(from + disk.hashes_per_search());
        let (lattices, end) = disk.cache.search_hashes(Space::Lattice, hashes, BYTES_PER_PAGE, has_facts);
        let (of_groups, end) = disk.cache.search_hashes(Space::Group, from..end, BYTES_PER_PAGE, is_listed);
        let mut page = KeyPage { next: (end < own.end).then_some(end), ..KeyPage::default() };
        let lattices = lattices.iter().filter(|key| u64::from(hash_of(key)) < end);
        page.keys.extend(lattices.filter_map(|key| split(Space::Lattice, key)).map(|it| (it.0, it.1.into())));
        of_groups.iter().for_each(|key| page.add(key, || decode_if_any(&disk.cache.get_uncached(key))));
        Some(page)
    }
}

impl KeyPage {
    fn add(&mut self, stored: &Key, marker: impl Fn() -> Option<Marker>) {
        match split(Space::Group, stored) {
            Some((table, [Name::VALUE, ..])) => self.keys.extend(Name::of_value(stored, table).map(|it| (table, it))),
            Some((_, [Name::ANSWER, ..])) => {
                let request = Name::request_of(stored);
                self.requests.push((request.once, request.key.into(), request.identity.into()));
            }
            _ => self.old_erasures += u64::from(is_an_old_erasure(marker())),
        }
    }
}

/// A key that an operator has only marked as sealed has none.
fn has_facts<S>(key: &[u8], _: S, value: &[u8]) -> bool {
    split(Space::Lattice, key).is_some_and(|(table, _)| table != 0)
        && value != GONE
        && (Head::decode(key, value).is_some() || !StoredValue::decode(value).facts.bytes().is_empty())
}

fn is_listed<S>(key: &[u8], _: S, value: &[u8]) -> bool {
    match split(Space::Group, key) {
        Some((_, [Name::VALUE | Name::ANSWER, ..])) => !value.is_empty(),
        Some((_, [Name::MARKER, ..])) => is_an_old_erasure(decode_if_any(value)),
        _ => false,
    }
}

fn is_an_old_erasure(marker: Option<Marker>) -> bool {
    matches!(marker, Some(Marker::ErasedInNamedStates(_)))
}
