//! Undo records, which keep a member's own state until a snapshot is whole.
//!
//! A snapshot overwrites the stored keys chunk by chunk, but the resident state only at its end. A group that was founded
//! in between would count an increment whose receipt was still to come, or settle a hold twice. So before a chunk changes
//! a key, its old value is saved in an undo record. **A key's value as of the member's own log is that of its undo record,
//! if it has one.** Installing the snapshot makes them all void. If the transfer ends otherwise, they are put back.
//!
//! A member with no log has nothing to go back to, and what it has fetched may become the only copy. So it keeps each
//! partition that it has whole, with the group's deduplication records of that moment, and undoes only the last.
//!
//! If it has to begin again, that *kept copy* is its own state until the new one has *overtaken* it, by coming as far.
//! So whatever a group is founded from is of one moment.

use std::collections::BTreeMap;

use super::{Change, Group, Resident, TakeRecords};
use crate::api::BITS_IN_PARTITION;
use crate::bytes::{decode, decode_all, encode};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::key::{Hashes, Space, hash_of, hashes, in_space};
use crate::storage::{Cache, Disk, FetchedChunk, UndoState};
use crate::stored::raft::UndoRecord;
use crate::{MILLISECOND, Micros, Time};

const BETWEEN_STEPS: Micros = 2 * MILLISECOND;

/// A walk through the undo records, which puts back those that count and deletes them all. It is not logged, since it
/// changes no key's own value, and so may begin again after a restart.
#[derive(Clone, Copy)]
pub struct Sweep {
    /// How many of the group's hashes are done.
    done: u64,
    pub next_step_at: Time,
}

impl Sweep {
    pub const NEW: Sweep = Sweep { done: 0, next_step_at: Time::MIN };
}

impl UndoState {
    /// Stores a chunk of a snapshot, when it comes and when its record is replayed.
    pub(super) fn store(&mut self, disk: &mut Disk, resident: &mut Resident, has_log: bool, chunk: &FetchedChunk) {
        let cache = &mut disk.cache;
        if chunk.is_first {
            // Only a replay finds any, and then no more than were deleted since the checkpoint.
            self.clear_whole_partitions(cache, usize::MAX);
        }
        self.is_pending = true;
        let is_kept = !has_log && self.whole_below <= chunk.hashes.end;
        if is_kept {
            if overtakes(&chunk.hashes, chunk.is_first, self.whole_below) {
                (*resident, self.cleared_below) = (Resident::default(), chunk.group_start);
            }
            self.whole_below = start_of_partition(chunk.hashes.end);
            resident.apply(|key, value| cache.put(key, value), &chunk.dedup_changes);
        }
        let undone_from = if is_kept { self.whole_below } else { 0 };
        for (key, value) in &chunk.writes {
            self.overwrite(cache, undone_from, key, None, value);
        }
        let mut old = BTreeMap::from_iter(cache.scan_groups(chunk.hashes.clone(), usize::MAX).0);
        for (key, value) in &chunk.keys {
            let old = old.remove(key).unwrap_or_default();
            if old != *value {
                self.overwrite(cache, undone_from, key, Some(&old), value);
            }
        }
        old.iter().for_each(|(key, old)| self.overwrite(cache, undone_from, key, Some(old), &[]));
    }

    /// Whether partitions that are whole still have undo records. No sweep and no new copy may begin until they have none.
    pub(super) fn is_clearing(&self) -> bool {
        self.cleared_below < self.whole_below
    }

    /// Deletes about `budget` bytes of those records. One partition may have more than would fit in memory.
    fn clear_whole_partitions(&mut self, cache: &mut Cache, budget: usize) {
        if self.is_clearing() {
            let (records, end) = cache.scan_hashes(Space::Undo, self.cleared_below..self.whole_below, budget);
            records.iter().for_each(|(key, _)| cache.put(key, &[]));
            self.cleared_below = end;
        }
    }

    /// Keys from the hash `undone_from` on get undo records. `old` is the key's present value, if the caller has read it.
    fn overwrite(&self, cache: &mut Cache, undone_from: u64, key: &[u8], old: Option<&[u8]>, new: &[u8]) {
        let undo_key = in_space(Space::Undo, key);
        if u64::from(hash_of(key)) >= undone_from && self.own_value(&cache.get_uncached(&undo_key)).is_none() {
            let old = old.map_or_else(|| cache.get_uncached(key), Into::into);
            let record = encode(&UndoRecord { generation: self.generation, value: &old });
            cache.put(&undo_key, &record);
        }
        cache.put(key, new);
    }

    /// The value in what is stored under an undo record's key, unless there is no record, or it is void.
    fn own_value<'a>(&self, stored: &'a [u8]) -> Option<&'a [u8]> {
        let record: UndoRecord = Some(stored).filter(|it| !it.is_empty()).map(decode)?;
        (record.generation == self.generation).then_some(record.value)
    }

    /// The state once a snapshot has been installed.
    pub(super) fn voided(self) -> UndoState {
        UndoState { generation: self.generation + 1, ..UndoState::default() }
    }

    /// Deletes the undo records of the keys that an entry of the member's own log writes.
    pub(super) fn supersede(&self, cache: &mut Cache, entry: &[u8]) {
        if !self.is_pending {
            return;
        }
        for change in decode_all(entry) {
            if let Change::Put(key, _) = change {
                cache.put(&in_space(Space::Undo, key), &[]);
            }
        }
    }

    /// Drops the holds on counters that a founder with no log had yet to fetch. To end one would free another's units.
    pub(super) fn forget_unfetched_holds(&self, disk: &Disk, resident: &mut Resident) {
        resident.dedup_records.edit(|records| {
            let Some(mut take) = TakeRecords::decode(records) else { return records.into() };
            if let Some(hold) = &mut take.hold {
                hold.amounts.retain(|(key, _)| u64::from(disk.keys.hash(key)) < self.whole_below);
            }
            take.encode()
        });
    }
}

impl Group {
    /// The sweep, if there is one and it may go on. It would spoil the copy of a transfer, unless it only clears.
    pub(super) fn running_sweep(&self) -> Option<Sweep> {
        self.sweep.filter(|_| self.transfer.is_none() || self.undo.is_clearing())
    }

    /// Takes one step. Any snapshot that has been fetched must have been installed.
    pub(super) fn sweep_undo_records(&mut self, env: &Env, disk: &mut Disk) {
        let Some(Sweep { done, .. }) = self.running_sweep().filter(|it| env.now >= it.next_step_at) else { return };
        let (all, next_step_at) = (hashes(&self.partitions), env.now + BETWEEN_STEPS);
        self.sweep = Some(Sweep { done, next_step_at });
        if disk.is_falling_behind() {
            return;
        }
        if self.undo.is_clearing() {
            return self.undo.clear_whole_partitions(&mut disk.cache, env.config.tuning.chunk_bytes);
        }
        let (records, end) =
            disk.cache.scan_hashes(Space::Undo, all.start + done..all.end, env.config.tuning.chunk_bytes);
        for (undo_key, record) in records {
            if let Some(value) = self.undo.own_value(&record) {
                covered("part of a snapshot undone");
                disk.cache.put(&in_space(Space::Group, &undo_key), value);
            }
            disk.cache.put(&undo_key, &[]);
        }
        self.sweep = (end < all.end).then_some(Sweep { done: end - all.start, next_step_at });
        self.undo.is_pending &= self.sweep.is_some();
    }
}

/// Whether the chunk with these hashes is the first of its copy to come as far as the kept one, which ends at `whole_below`.
pub(super) fn overtakes(chunk: &Hashes, is_first: bool, whole_below: u64) -> bool {
    (is_first || chunk.start < whole_below) && whole_below <= chunk.end
}

fn start_of_partition(hash: u64) -> u64 {
    hash >> BITS_IN_PARTITION << BITS_IN_PARTITION
}
