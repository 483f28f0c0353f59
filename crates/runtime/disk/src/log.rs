//! The log: batches in a chain of segment files.
//!
//! Syncing a file that has grown also costs a write of its metadata, so segments are filled with zeros ahead of the
//! records, and are used again once the store covers them. Each run of the node starts a new segment, so a name only
//! ever has one history. A segment is begun only once the one before it is synced to its end.
//!
//! A call that fails because the disk is full changes nothing in memory, and may be made again.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use becalm_net::os::aio::Write;
use becalm_node::Position;

use super::blocks::{BLOCK, BlockFile, write_one};
use super::chain::{Chain, Mark};
use super::errors::{damage, failed_sync};
use super::files::sync;
use super::segment::{HEADER, Patch, Segment};

/// A segment is filled ahead by as much as it already holds, within these bounds, so a small log stays small.
const LEAST_FILL: u64 = 64 << 10;
const MOST_FILL: u64 = 1 << 20;
const SPARE_SEGMENTS: usize = 16;
/// A [`Lease`] lapses once the log is this many segments ahead of it, so that a reader which hangs cannot fill the disk.
pub const MAX_LEASED_SEGMENTS: usize = 64;

/// Asks the log to keep the batches after a position, although the store covers them, until this is dropped. It may lapse,
/// so its holder must check each record that it reads.
pub struct Lease(Arc<AtomicU64>);

impl Lease {
    pub fn advance_to(&self, position: Position) {
        self.0.fetch_max(position.0, Relaxed);
    }
}

pub struct Log {
    folder: PathBuf,
    segment_bytes: u64,
    /// How many segments are kept for use again.
    most_spare: usize,
    /// The segments, oldest first. The last is being written.
    segments: VecDeque<Segment>,
    file: BlockFile,
    /// Where the next record goes, and the size of the file.
    offset: u64,
    size: u64,
    last: Position,
    /// The checkpoint that the log was recovered from. Its segment may be gone.
    checkpoint: Mark,
    /// The store covers every batch up to this position, so the log need not keep them.
    released: Position,
    leases: Vec<Weak<AtomicU64>>,
    /// No file that has a batch up to this position is written to again, and each is deleted once it is spare.
    cut: Position,
    /// The bytes that precede `offset` in its block. Writes are of whole blocks, so the next one repeats these.
    block: Vec<u8>,
    unwritten: Vec<u8>,
}

impl Log {
    /// Resumes the chain that follows `checkpoint`, and keeps no leftovers. If it finds damage, it changes nothing.
    #[cfg(any(test, feature = "fuzz"))]
    pub fn recover(folder: &Path, checkpoint: Mark, segment_bytes: u64) -> io::Result<Log> {
        Log::resume(folder, Chain::follow(folder, checkpoint)?, segment_bytes)
    }

    /// Makes a chain of batches durable, and destroys all beyond it.
    pub fn resume(folder: &Path, chain: Chain, segment_bytes: u64) -> io::Result<Log> {
        chain.check_whole(folder)?;
        let Chain { kept, empty, end, end_offset, checkpoint, .. } = chain;
        empty.iter().try_for_each(|segment| fs::remove_file(segment.path(folder)))?;
        if let Some(offset) = end_offset {
            let file = end.segment.open(folder)?;
            file.set_len(offset)?;
            file.sync_all().map_err(failed_sync)?;
        }
        // The old ones must be gone before one with the same position appears.
        sync(folder)?;
        let next = end.segment.successor(end.position);
        let file = BlockFile::open(&next.path(folder))?;
        sync(folder)?;
        Ok(Log {
            folder: folder.into(),
            segment_bytes,
            most_spare: SPARE_SEGMENTS,
            segments: kept.into_iter().chain([next]).collect(),
            file,
            offset: 0,
            size: 0,
            last: end.position,
            checkpoint,
            released: checkpoint.position,
            leases: Vec::new(),
            cut: Position(0),
            block: Vec::new(),
            unwritten: Vec::new(),
        })
    }

    /// Keeps spare segments for at least this many bytes. A log that has enough for all that comes between two checkpoints
    /// neither deletes files nor fills new ones.
    pub fn keep_spare(&mut self, bytes: u64) {
        self.most_spare = SPARE_SEGMENTS.max(bytes.div_ceil(self.segment_bytes) as usize);
    }

    pub fn file(&self) -> &BlockFile {
        &self.file
    }

    /// The first position that any of the log's files can have.
    pub fn first(&self) -> Position {
        self.segments[0].first
    }

    pub fn last(&self) -> Position {
        self.last
    }

    /// Says which segment holds a position, which must be neither beyond the log nor before the latest checkpoint.
    pub fn mark(&self, position: Position) -> Mark {
        assert!((self.released..=self.last).contains(&position), "only a position in the log has a segment");
        if position == self.checkpoint.position {
            return self.checkpoint;
        }
        Mark { position, segment: self.segments[self.segments.partition_point(|it| it.first <= position) - 1] }
    }

    /// The batches after `checkpoint`, with one segment in memory at a time.
    pub fn replay(&self, checkpoint: Position) -> impl Iterator<Item = io::Result<Vec<u8>>> + use<> {
        let (folder, segments) = (self.folder.clone(), self.segments.clone());
        let (mut open, mut bytes, mut offset) = (None, Vec::new(), 0);
        checkpoint.after_through(self.last).map(move |position| {
            let segment = segments[segments.partition_point(|segment| segment.first <= position) - 1];
            if open.replace(segment) != Some(segment) {
                bytes = fs::read(segment.path(&folder))?;
                let before = segment.records(&bytes).take((position.0 - segment.first.0) as usize);
                offset = before.map(|batch| HEADER + batch.len()).sum();
            }
            let batch =
                segment.record(&bytes[offset..], position).ok_or_else(|| damage("the log reads differently now"))?;
            offset += HEADER + batch.len();
            Ok(batch.to_vec())
        })
    }

    /// Appends a batch in memory. It is not durable until [`Log::write`] and a sync of [`Log::file`].
    pub fn append(&mut self, position: Position, batch: &[u8]) -> io::Result<()> {
        self.append_parts(position, [batch, &[]])
    }

    /// The same for a batch that is given in two parts.
    pub fn append_parts(&mut self, position: Position, parts: [&[u8]; 2]) -> io::Result<()> {
        assert_eq!(position, self.last + 1, "positions have no gaps");
        let is_cut = self.segments[self.segments.len() - 1].first <= self.cut;
        if is_cut || self.offset + self.unwritten.len() as u64 >= self.segment_bytes {
            self.write()?;
            self.file.sync()?;
            self.roll()?;
        }
        let segment = self.segments[self.segments.len() - 1];
        let length = u32::try_from(parts[0].len() + parts[1].len()).map_err(io::Error::other)?;
        let start = self.unwritten.len();
        self.unwritten.reserve(HEADER + length as usize);
        [&[0; HEADER][..], parts[0], parts[1]].iter().for_each(|part| self.unwritten.extend_from_slice(part));
        let (header, batch) = self.unwritten[start..].split_at_mut(HEADER);
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..].copy_from_slice(&segment.checksum(position, batch));
        self.last = position;
        Ok(())
    }

    /// The segment, the offset and the bytes of the next write, if that only overwrites blocks which the file has.
    pub fn next_overwrite(&self) -> Option<(Segment, u64, &[u8])> {
        let fits = self.offset + self.unwritten.len() as u64 <= self.size;
        fits.then(|| (self.segments[self.segments.len() - 1], self.offset, &self.unwritten[..]))
    }

    pub fn write(&mut self) -> io::Result<Patch> {
        self.write_by(write_one)
    }

    /// Has `write` make the write of what has been appended.
    pub fn write_by(&mut self, write: impl FnOnce(Write) -> io::Result<()>) -> io::Result<Patch> {
        let offset = self.offset;
        let mut end = offset + self.unwritten.len() as u64;
        if end > self.size {
            end = (end + end.clamp(LEAST_FILL, MOST_FILL)).min(self.segment_bytes).max(end).next_multiple_of(BLOCK);
        }
        // The earlier records in the block are written again unchanged, which not even a torn write can harm.
        write(self.file.prepare(offset - offset % BLOCK, &[&self.block, &self.unwritten], end))?;
        let bytes = std::mem::take(&mut self.unwritten);
        (self.offset, self.size) = (offset + bytes.len() as u64, self.size.max(end));
        let kept = (self.offset % BLOCK) as usize;
        self.block.extend_from_slice(&bytes[bytes.len().saturating_sub(kept)..]);
        self.block.drain(..self.block.len() - kept);
        Ok(Patch { segment: self.segments[self.segments.len() - 1], offset, bytes })
    }

    /// Records that the batches up to `position` are no longer needed.
    pub fn release(&mut self, position: Position) {
        self.released = position;
    }

    /// Whether the oldest segment is spare, and is not to be used again.
    pub fn has_surplus(&self) -> bool {
        self.spare() > if self.segments[0].first <= self.cut { 0 } else { self.most_spare }
    }

    /// Deletes the oldest segment if it is surplus. `hold` is given its path first.
    pub fn delete_surplus_segment(&mut self, hold: impl FnOnce(&Path)) -> io::Result<()> {
        if !self.has_surplus() {
            return Ok(());
        }
        let path = self.segments[0].path(&self.folder);
        hold(&path);
        fs::remove_file(path)?;
        self.segments.pop_front();
        // A power cut must leave no gap, or the files before it would seem to be of another history.
        sync(&self.folder)
    }

    /// Makes the batches so far leave the files once a later one is released. A file that is used again would keep some.
    pub fn cut(&mut self) {
        self.cut = self.last;
    }

    /// Leases every batch that has not been released, and returns all the segments that there are, oldest first.
    pub fn lease(&mut self) -> (Lease, Vec<Segment>) {
        let lease = Lease(Arc::new(self.released.0.into()));
        self.leases.retain(|it| it.strong_count() > 0);
        self.leases.push(Arc::downgrade(&lease.0));
        (lease, self.segments.iter().copied().collect())
    }

    fn spare(&self) -> usize {
        let up_to = |position: Position| self.segments.iter().skip(1).take_while(|it| it.first <= position + 1).count();
        let leased = self.leases.iter().filter_map(Weak::upgrade).map(|it| Position(it.load(Relaxed)));
        // A lease whose first batch has gone stays lapsed, however short the log becomes.
        let leased = leased.filter(|&position| self.segments[0].first <= position + 1).map(up_to);
        leased.filter(|spare| self.segments.len() - spare <= MAX_LEASED_SEGMENTS).fold(up_to(self.released), usize::min)
    }

    fn roll(&mut self) -> io::Result<()> {
        let next = self.segments[self.segments.len() - 1].successor(self.last);
        let can_reuse = self.spare() > 0 && self.segments[0].first > self.cut;
        let (path, spare) = (next.path(&self.folder), can_reuse.then(|| self.segments[0].path(&self.folder)));
        let file = BlockFile::open(spare.as_ref().unwrap_or(&path))?;
        let size = file.size()?;
        if let Some(spare) = spare {
            fs::rename(spare, path)?;
            self.segments.pop_front();
        }
        (self.file, self.offset, self.size) = (file, 0, size);
        self.block.clear();
        self.segments.push_back(next);
        sync(&self.folder)
    }
}
