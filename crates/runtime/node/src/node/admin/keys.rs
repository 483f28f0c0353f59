//! Lists the keys that one replica stores, so that a command can tell them from those that an operator's file has misspelt.
//!
//! It reads the replica's own store, and waits for no majority, hold or seal. So it may lack the very latest keys.
//! A retired state's lattice keys are deleted in the same way, a page at a time.

use crate::leader::old_erasure;
use crate::node::Node;
use crate::storage::Disk;
use crate::storage::key::{Hashes, Key, Space, hash_of, split};
use crate::stored::parts::Head;
use crate::stored::{GONE, Name, StoredValue};
use crate::{KeyPage, TableId, Time};

/// A page reads about this much of the lattices, and as much of the groups.
const BYTES_PER_PAGE: usize = 128 << 10;

impl Node {
    /// The page that begins at this hash, or at the shard's first. It is `None` unless this is a replica that is ready.
    pub fn stored_keys(&self, from: u64) -> Option<KeyPage> {
        let disk = &self.storage_node.as_ref().filter(|it| it.is_ready())?.disk;
        let (own, hashes) = (disk.keys.hashes(), page_at(disk, from));
        let from = hashes.start;
        let (lattices, end) = disk.cache.search_hashes(Space::Lattice, hashes, BYTES_PER_PAGE, has_facts);
        let (of_groups, end) = disk.cache.search_hashes(Space::Group, from..end, BYTES_PER_PAGE, is_listed);
        let mut page = KeyPage { next: (end < own.end).then_some(end), ..KeyPage::default() };
        let lattices = lattices.iter().filter(|key| u64::from(hash_of(key)) < end);
        page.keys.extend(lattices.filter_map(|key| split(Space::Lattice, key)).map(|it| (it.0, it.1.into())));
        of_groups.iter().for_each(|key| page.add(key, disk));
        Some(page)
    }

    /// Deletes a page of a retired state's lattice keys, unless the disk is behind. Gives how many it had, and the hash of the
    /// next page, if any. It is `None` unless this is a replica that is ready, and the state is retired.
    pub fn delete_retired(&mut self, now: Time, table: TableId, from: u64) -> Option<(u64, Option<u64>)> {
        self.set_time(now);
        let node = self.storage_node.as_mut().filter(|it| it.is_ready() && self.env.is_retired_state(table))?;
        let hashes = page_at(&node.disk, from);
        let (count, end) = match node.disk.is_falling_behind() {
            true => (0, hashes.start),
            false => node.replica.delete_retired(&mut node.disk, table, hashes),
        };
        Some((count, (end < node.disk.keys.hashes().end).then_some(end)))
    }
}

fn page_at(disk: &Disk, from: u64) -> Hashes {
    let own = disk.keys.hashes();
    let from = from.clamp(own.start, own.end - 1);
    from..own.end.min(from + disk.hashes_per_search())
}

impl KeyPage {
    fn add(&mut self, stored: &Key, disk: &Disk) {
        match split(Space::Group, stored) {
            Some((table, [Name::VALUE, ..])) => self.keys.extend(Name::of_value(stored, table).map(|it| (table, it))),
            Some((_, [Name::ANSWER, ..])) => {
                let request = Name::request_of(stored);
                self.requests.push((request.once, request.key.into(), request.identity.into()));
            }
            _ => self.old_erasures += u64::from(old_erasure(stored, &disk.cache.get_uncached(stored)).is_some()),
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
        _ => old_erasure(key, value).is_some(),
    }
}
