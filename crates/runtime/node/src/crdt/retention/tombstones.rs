//! Keys that are *gone*. That is a key's last phase, above sealed, and is never left.
//!
//! A replica deletes such a key with its reservations, and keeps a *tombstone*: an entry with the key's hash, and a digest in
//! place of its name. So anti-entropy, catching up and recuts carry it like any entry. The cache shows it under the key's own
//! name, and a caller sees a seal with no payload, which it tells nobody of until a majority has it.

use crate::TableId;
use crate::crdt::{MergeResult, Replica, Source, StoredValue, large};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Hashes, Key, Space, hash_of, is_tombstone, is_verdict, split};
use crate::storage::{Disk, Record};
use crate::stored::GONE;
use crate::wire::Phase;

/// A page of a retired state's keys reads about this much of the store.
const BYTES_PER_PAGE: usize = 32 << 10;

impl Replica {
    /// Learns that a key is gone. `named` is that key, or its tombstone.
    pub(in crate::crdt) fn bury(&mut self, disk: &mut Disk, named: &[u8], source: Source) -> MergeResult {
        let is_ignored = is_tombstone(named) && source != Source::Log && planted(Bug::TombstonesAreNotCopied);
        if disk.cache.get(named) == GONE || is_ignored {
            return MergeResult::Unchanged;
        }
        let keys = disk.keys;
        let tombstone = if is_tombstone(named) { Key::from_slice(named) } else { keys.tombstone(named) };
        let mut dead = vec![Key::from_slice(named)];
        if is_verdict(named) {
            self.audit.note_verdict();
            dead.clear();
        } else if is_tombstone(named) || self.reservations.are_in_use() {
            dead = disk.cache.lattice_keys_with(hash_of(named));
            dead.retain(|key| keys.tombstone(self.reservations.owner_of(key).as_ref().unwrap_or(key)) == tombstone);
        }
        for key in &dead {
            covered(if is_tombstone(named) { "key deleted by a copy of its tombstone" } else { "key gone" });
            self.delete(disk, key);
        }
        disk.cache.has_tombstones = true;
        disk.cache.put(&tombstone, GONE);
        self.changed(keys, &tombstone, [0, keys.digest(&tombstone, GONE)]);
        if source != Source::Log {
            disk.log(&Record::Lattice { key: named, phase: Phase::SEALED, facts: Default::default(), payload: &[] });
        }
        MergeResult::Changed
    }

    /// Ends the first of a retired state's keys that have these hashes. Gives how many those were, and the hash after them.
    pub fn delete_retired(&mut self, disk: &mut Disk, table: TableId, hashes: Hashes) -> (u64, u64) {
        let owner = |key: &[u8]| self.reservations.owner_of(key).unwrap_or_else(|| Key::from_slice(key));
        let is_wanted = |key: &[u8], _, _: &[u8]| split(Space::Lattice, &owner(key)).is_some_and(|it| it.0 == table);
        let (found, end) = disk.cache.search_hashes(Space::Lattice, hashes, BYTES_PER_PAGE, is_wanted);
        let tombstones = Vec::from_iter(found.iter().map(|key| disk.keys.tombstone(&owner(key))));
        let ended = tombstones.iter().filter(|it| self.bury(disk, it, Source::Repair) == MergeResult::Changed);
        (ended.count() as u64, end)
    }

    fn delete(&mut self, disk: &mut Disk, key: &[u8]) {
        self.large.release(&mut disk.cache, key);
        let (keys, stored) = (disk.keys, disk.cache.get(key));
        let (phase, digest) = (StoredValue::decode(stored).phase, large::digest(keys, key, stored, self.large_bytes));
        self.changed(keys, key, [digest, 0]);
        disk.cache.put(key, if self.reservations.are_stored_at(key) { &[] } else { GONE });
        self.frozen.moved(disk, key, [phase, Phase::SEALED], false);
    }

    /// Whether this is where a key that is gone had its reservations. A peer that lacks the tombstone may still send those.
    pub(in crate::crdt) fn is_reserved_for_a_gone_key(&self, disk: &Disk, key: &[u8]) -> bool {
        disk.cache.has_tombstones
            && self
                .reservations
                .owner_of(key)
                .is_some_and(|it| *disk.cache.get_uncached(&disk.keys.tombstone(&it)) == *GONE)
    }
}
