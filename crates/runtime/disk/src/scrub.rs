//! Scrubbing: reads the whole store over and over, slowly, so that bit rot is found while the other replicas are
//! healthy.
//!
//! A table that cannot be read is no proof of damage, since that may strike every replica at once, and pass. It becomes
//! a *suspect*, which the node reports until the table has been read whole or replaced.
//!
//! The log's files are written over while the node runs, so they cannot be scrubbed. But the node has all of their contents in
//! memory, and is asked now and then to put those in the store.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use lsm_tree::{Table, TableId};
use xxhash_rust::xxh3::Xxh3Default;

use super::blocks::BLOCK;
use super::errors::{damage, is_damage, is_shortage, of_reading};
use super::files::{sync, sync_parents, unless_missing};
use super::{DiskEvent, DiskState, contents, sums, table_reader};
use becalm_net::os;

const STEP_BYTES: usize = 256 << 10;
/// The pause between two passes, in steps, so that a small store is not read all the time.
const STEPS_OF_REST: u32 = 40;

/// A part of the store that is scrubbed in one go.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Table(TableId),
    Manifest,
}

/// The parts that could not be read. The tables among them are saved, since a restart does not mend a disk. The manifest
/// is read at every start.
pub struct Suspects {
    path: PathBuf,
    parts: VecDeque<Part>,
}

impl DiskState {
    /// Scrubs the store until it finds damage, or the sender of `closed` is dropped.
    pub fn scrub(&self, mut suspects: Suspects, closed: &Receiver<()>) {
        let renewed_at = Cell::new(Instant::now());
        let pause = |steps| {
            if renewed_at.get().elapsed() >= self.options.renew_log_every {
                renewed_at.set(Instant::now());
                self.post(DiskEvent::LogIsOld);
            }
            closed.recv_timeout(self.options.scrub_every * steps) == Err(RecvTimeoutError::Timeout)
        };
        while pause(STEPS_OF_REST) {
            if let Err(error) = self.scrub_once(&mut suspects, &pause) {
                return self.post(DiskEvent::Damaged(format!("found by scrubbing: {error}")));
            }
            self.metrics.scrub_passes.fetch_add(1, Relaxed);
        }
    }

    /// Makes one pass, and fails only if it finds damage.
    fn scrub_once(&self, suspects: &mut Suspects, pause: &impl Fn(u32) -> bool) -> io::Result<()> {
        let mut ids = self.tree.table_ids();
        // A node that is often restarted must not always read the same part.
        let first = os::random() as usize % ids.len().max(1);
        ids.rotate_left(first);
        for next in ids.into_iter().map(Part::Table).chain([Part::Manifest]) {
            // A pass can take a day, so the suspects take turns in between.
            for part in suspects.next().into_iter().chain([next]) {
                let Some(is_readable) = self.scrub_part(part, pause)? else { continue };
                if suspects.set(part, !is_readable) {
                    self.post(DiskEvent::Unreadable(suspects.any()));
                }
            }
        }
        Ok(())
    }

    /// Returns whether the disk could read the part, if this attempt has shown that. Fails only if it finds damage.
    fn scrub_part(&self, part: Part, pause: &impl Fn(u32) -> bool) -> io::Result<Option<bool>> {
        let is_finished = match part {
            Part::Table(id) => self.tree.table(id).map_or(Ok(true), |table| self.scrub_table(&table, pause)),
            Part::Manifest => self.tree.check_manifest().map(|()| true),
        };
        match is_finished {
            Ok(is_finished) => Ok(is_finished.then_some(true)),
            Err(error) if is_damage(&error) => Err(error),
            Err(error) => {
                tracing::warn!(%error, "cannot scrub a file of the store");
                self.metrics.scrub_errors.fetch_add(1, Relaxed);
                Ok((!is_shortage(&error)).then_some(false))
            }
        }
    }

    /// Reads around the page cache, which would hide the disk's own copy, and has better things to hold. Returns whether
    /// it came to the end.
    fn scrub_table(&self, table: &Table, pause: &impl Fn(u32) -> bool) -> io::Result<bool> {
        let mut file = os::open_uncached(&table.path).map_err(of_reading)?;
        let mut buffer = vec![0; STEP_BYTES + BLOCK as usize];
        let aligned = buffer.as_ptr().addr().wrapping_neg() % BLOCK as usize;
        let (buffer, mut hasher) = (&mut buffer[aligned..][..STEP_BYTES], Xxh3Default::new());
        loop {
            // Holding a table that compaction has replaced would keep its space from being freed.
            if !pause(1) || table.is_deleted.load(Relaxed) {
                return Ok(false);
            }
            let length = file.read(buffer)?;
            hasher.update(&buffer[..length]);
            self.metrics.scrubbed_bytes.fetch_add(length as u64, Relaxed);
            if length < STEP_BYTES {
                break;
            }
        }
        let recorded = self.tree.sums.get(table.id());
        if hasher.digest128() != recorded.unwrap_or(table.checksum().into_u128()) {
            // That is no proof yet: a read may have ended early, and the library's sum may be wrong.
            os::evict(&file);
            match recorded {
                Some(sum) if sums::of_file(&table.path)? == sum => {}
                Some(_) => return Err(damage(format!("{} is not as it was written", table.path.display()))),
                None => check_blocks(table).map_err(of_reading)?,
            }
        }
        Ok(true)
    }
}

impl Suspects {
    pub fn load(store: &Path) -> io::Result<Suspects> {
        let path = store.join("suspects");
        let bytes = unless_missing(fs::read(&path))?.unwrap_or_default();
        let parts = String::from_utf8_lossy(&bytes).lines().flat_map(str::parse).map(Part::Table).collect();
        Ok(Suspects { path, parts })
    }

    pub fn any(&self) -> bool {
        !self.parts.is_empty()
    }

    fn next(&mut self) -> Option<Part> {
        self.parts.rotate_left(self.any().into());
        self.parts.back().copied()
    }

    /// Returns whether this is news.
    fn set(&mut self, part: Part, is_suspect: bool) -> bool {
        if self.parts.contains(&part) == is_suspect {
            return false;
        }
        self.parts.retain(|other| *other != part);
        self.parts.extend(is_suspect.then_some(part));
        if let Err(error) = self.save() {
            tracing::warn!(%error, "cannot save which tables could not be read");
        }
        true
    }

    fn save(&self) -> io::Result<()> {
        let line = |part: &Part| if let Part::Table(id) = part { format!("{id}\n") } else { String::new() };
        fs::write(&self.path, String::from_iter(self.parts.iter().map(line)))?;
        sync(&self.path).and_then(|()| sync_parents(&self.path))
    }
}

pub(super) fn check_blocks(table: &Table) -> lsm_tree::Result<()> {
    if contents::claims_too_much(&table.path)? {
        return Err(lsm_tree::Error::Unrecoverable);
    }
    // Opening it again reads its filter, and the top level of its index.
    let again =
        Table::recover(table.path.to_path_buf(), table.checksum(), 0, 0, table.cache.clone(), None, true, true)?;
    if again.id() != table.id() {
        return Err(lsm_tree::Error::Unrecoverable);
    }
    table_reader::read_index(&again)?;
    again.scan()?.try_for_each(|entry| entry.map(drop))
}
