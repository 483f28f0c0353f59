//! What a replica lists of one lattice, for an export.

use super::{Replica, StoredValue};
use crate::TableId;
use crate::storage::Disk;
use crate::storage::key::{Space, split};
use crate::wire::Listing;

impl Replica {
    /// Lists the keys from a hash on, and reads about `budget` bytes for that. Nothing that it reads enters the cache.
    pub fn list(&self, disk: &Disk, table: TableId, from: u64, budget: usize) -> Option<Listing> {
        let hashes = Some(disk.keys.hashes()).filter(|hashes| hashes.contains(&from))?;
        let (entries, end) = disk.cache.scan_hashes(Space::Lattice, from..hashes.end, budget);
        let is_known = !self.audit.is_unfinished();
        let keys = entries.into_iter().filter_map(|(stored, value)| {
            let (_, key) = split(Space::Lattice, &stored).filter(|it| it.0 == table)?;
            // A frozen key may be mute, and a large one may have facts that are not yet in its bytes.
            let is_frozen = StoredValue::decode(&value).phase.freezing_token().is_some();
            Some((key.into(), Some(value).filter(|value| is_known && !is_frozen && value.len() < self.large_bytes)))
        });
        Some(Listing { keys: keys.collect(), end })
    }
}
