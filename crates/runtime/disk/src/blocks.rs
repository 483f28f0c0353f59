//! A file that is written in whole blocks, and around the page cache where that is understood.
//!
//! An asynchronous write can outlast the process that began it, and with that the lock on the data folder. But it keeps its
//! own file open. So each of these files has a lock too, for which the next process waits before it reads any.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use super::errors::failed_sync;
use becalm_net::os;
use becalm_net::os::aio::{self, Write};

pub const BLOCK: u64 = 4096;

pub struct BlockFile {
    file: File,
    /// The device, if a write is with it when the call returns.
    direct_to: Option<u64>,
    buffer: Vec<u8>,
}

impl BlockFile {
    pub fn open(path: &Path) -> io::Result<BlockFile> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        // An anchor may be on a file system that has no locks.
        _ = file.lock_shared();
        let device = file.metadata()?.dev();
        Ok(BlockFile { direct_to: os::write_directly(&file).then_some(device), file, buffer: Vec::new() })
    }

    /// Writes `parts` at `offset`, which starts a block, and then zeros up to the end of a block at or after `end`.
    pub fn write(&mut self, offset: u64, parts: &[&[u8]], end: u64) -> io::Result<()> {
        write_one(self.prepare(offset, parts, end))
    }

    /// The same write, yet to be made.
    pub fn prepare(&mut self, offset: u64, parts: &[&[u8]], end: u64) -> Write<'_> {
        let length = parts.iter().map(|part| part.len() as u64).sum::<u64>().max(end.saturating_sub(offset));
        let length = length.next_multiple_of(BLOCK) as usize;
        // A direct write must also be aligned in memory.
        self.buffer.clear();
        self.buffer.shrink_to(2 << 20);
        self.buffer.reserve(length + BLOCK as usize);
        let start = self.buffer.as_ptr().addr().wrapping_neg() % BLOCK as usize;
        self.buffer.resize(start, 0);
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        self.buffer.resize(start + length, 0);
        (&self.file, offset, &self.buffer[start..])
    }

    pub fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(failed_sync)
    }

    /// Whether syncing `other` also makes this file's overwritten blocks durable: they are already with the device,
    /// they need no metadata, and a sync ends by flushing the device's whole cache.
    pub fn is_synced_by(&self, other: &BlockFile) -> bool {
        self.direct_to.is_some() && self.direct_to == other.direct_to
    }
}

/// Waits until this file is no longer open as a [`BlockFile`], and no write that was begun that way can still land.
/// Whatever is wrong with the file shows when it is read.
pub fn await_writes(path: &Path) {
    if let Ok(file) = File::options().write(true).open(path)
        && let Err(TryLockError::WouldBlock) = file.try_lock()
    {
        tracing::warn!(file = %path.display(), "waiting for the writes of an earlier process to end");
        while file.lock().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
    }
}

pub fn write_one((file, offset, bytes): Write) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

/// Makes two direct writes in no order, with one wait for the device.
pub fn write_both(writes: [Write; 2]) -> io::Result<()> {
    aio::write_both(writes).unwrap_or_else(|| writes.into_iter().try_for_each(write_one))
}
