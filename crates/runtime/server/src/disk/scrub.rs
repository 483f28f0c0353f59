//! Scrubbing: reads the whole store over and over, slowly, so that bit rot is found while the other replicas are
//! healthy.

use std::io::{self, Read};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};

use lsm_tree::Table;
use xxhash_rust::xxh3::Xxh3Default;

use super::blocks::BLOCK;
use super::errors::{is_damage, of_reading};
use super::{DiskEvent, DiskState, contents, table_reader};
use crate::os;

const STEP_BYTES: usize = 256 << 10;
/// The pause between two passes, in steps, so that a small store is not read all the time.
const STEPS_OF_REST: u32 = 40;

impl DiskState {
    /// Scrubs the store until it finds damage, or the sender of `closed` is dropped.
    pub fn scrub(&self, closed: &Receiver<()>) {
        let pause = |steps| closed.recv_timeout(self.options.scrub_every * steps) == Err(RecvTimeoutError::Timeout);
        while pause(STEPS_OF_REST) {
            let mut ids = self.tree.table_ids();
            // A node that is often restarted must not always read the same part.
            let first = os::random() as usize % ids.len().max(1);
            ids.rotate_left(first);
            let tables = ids.into_iter().filter_map(|id| self.tree.table(id));
            let checks = tables.map(|table| self.scrub_table(&table, &pause));
            for error in checks.chain(std::iter::once_with(|| self.tree.check_manifest())).filter_map(Result::err) {
                if is_damage(&error) {
                    return self.post(DiskEvent::Damaged(format!("found by scrubbing: {error}")));
                }
                tracing::warn!(%error, "cannot scrub a file of the store");
                self.metrics.scrub_errors.fetch_add(1, Relaxed);
            }
            self.metrics.scrub_passes.fetch_add(1, Relaxed);
        }
    }

    /// Reads around the page cache, which would hide the disk's own copy, and has better things to hold.
    fn scrub_table(&self, table: &Table, pause: &impl Fn(u32) -> bool) -> io::Result<()> {
        let mut file = os::open_uncached(&table.path).map_err(of_reading)?;
        let mut buffer = vec![0; STEP_BYTES + BLOCK as usize];
        let aligned = buffer.as_ptr().addr().wrapping_neg() % BLOCK as usize;
        let (buffer, mut hasher) = (&mut buffer[aligned..][..STEP_BYTES], Xxh3Default::new());
        loop {
            // Holding a table that compaction has replaced would keep its space from being freed.
            if !pause(1) || table.is_deleted.load(Relaxed) {
                return Ok(());
            }
            let length = file.read(buffer)?;
            hasher.update(&buffer[..length]);
            self.metrics.scrubbed_bytes.fetch_add(length as u64, Relaxed);
            if length < STEP_BYTES {
                break;
            }
        }
        if hasher.digest128() == table.checksum().into_u128() {
            return Ok(());
        }
        // That is no proof yet: the library's checksum of a whole file counts some bytes twice if a write was cut
        // short, as on a disk that is full for a moment. Those of the blocks decide.
        os::evict(&file);
        check_blocks(table).map_err(of_reading)
    }
}

pub(super) fn check_blocks(table: &Table) -> lsm_tree::Result<()> {
    if contents::claims_too_much(&table.path)? {
        return Err(lsm_tree::Error::Unrecoverable);
    }
    // Opening it again reads its filter, and the top level of its index.
    let again =
        Table::recover(table.path.to_path_buf(), table.checksum(), 0, 0, table.cache.clone(), None, true, true)?;
    table_reader::read_index(&again)?;
    again.scan()?.try_for_each(|entry| entry.map(drop))
}
