//! A checksum of each table's file, taken just after it was written.
//!
//! The library has one too, but it counts some bytes twice if a write was cut short, as on a disk that is full for a
//! moment. Disks fill up together, so trusting it could condemn every replica. These sums are saved without a sync, and
//! any of them may be lost. A table without one is judged by its blocks alone.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use lsm_tree::{Table, TableId};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::files::write_durably;

/// An entry is a table's id, its sum, and a checksum of those two.
const ENTRY: usize = 8 + 16 + 8;
/// A file is read this much at a time, with a rest in between, so that no node's loop waits long for the core.
const BURST_BYTES: usize = 512 << 10;
const REST: Duration = Duration::from_micros(50);

pub struct Sums {
    file: File,
    sums: Mutex<BTreeMap<TableId, u128>>,
}

impl Sums {
    pub fn open(store: &Path) -> io::Result<Sums> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(store.join("sums"))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(Sums { file, sums: Mutex::new(bytes.as_chunks().0.iter().filter_map(decode).collect()) })
    }

    pub fn get(&self, id: TableId) -> Option<u128> {
        self.sums.lock().expect("no holder panics").get(&id).copied()
    }

    /// Records the sums of `new` tables, and forgets those of tables that are no longer `live`.
    pub fn record(&self, new: &[Table], live: impl FnOnce() -> Vec<TableId>) {
        if new.is_empty() {
            return;
        }
        let new = Vec::from_iter(new.iter().filter_map(|table| Some((table.id(), of_file(&table.path).ok()?))));
        let mut sums = self.sums.lock().expect("no holder panics");
        sums.extend(new);
        *sums = live().into_iter().filter_map(|id| Some((id, *sums.get(&id)?))).collect();
        // Entries that are left over beyond these are of dead tables, or say the same again.
        let bytes = Vec::from_iter(sums.iter().flat_map(|(&id, &sum)| encode(id, sum)));
        if let Err(error) = self.file.write_all_at(&bytes, 0) {
            tracing::warn!(%error, "cannot save the checksums of the store's tables");
        }
    }
}

/// Saves the sums of a store that is not open.
pub fn save(store: &Path, sums: impl Iterator<Item = (TableId, u128)>) -> io::Result<()> {
    write_durably(&store.join("sums"), &Vec::from_iter(sums.flat_map(|(id, sum)| encode(id, sum))))
}

pub fn of_file(path: &Path) -> io::Result<u128> {
    let (mut file, mut hasher, mut buffer) = (File::open(path)?, Xxh3Default::new(), vec![0; BURST_BYTES]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
        if length == buffer.len() {
            std::thread::sleep(REST);
        }
    }
    Ok(hasher.digest128())
}

fn encode(id: TableId, sum: u128) -> Vec<u8> {
    let entry = [&id.to_le_bytes()[..], &sum.to_le_bytes()].concat();
    [&entry[..], &xxh3_64(&entry).to_le_bytes()].concat()
}

fn decode(entry: &[u8; ENTRY]) -> Option<(TableId, u128)> {
    let (id, rest) = entry.split_first_chunk()?;
    let (id, sum) = (TableId::from_le_bytes(*id), u128::from_le_bytes(*rest.first_chunk()?));
    (encode(id, sum) == entry).then_some((id, sum))
}
