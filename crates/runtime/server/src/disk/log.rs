//! The log: batches in a series of segment files, each named `FIRST_POSITION-SALT.log`.
//!
//! A record is a length, a checksum and a batch. Syncing a file that has grown also costs a write of its metadata, so
//! segments are filled with zeros ahead of the records, and are used again once the store covers them. What they held
//! before cannot come back, because each checksum is seeded with the record's position and the segment's salt, and one
//! rename changes both. Each run of the node starts a new segment, so a name only ever has one history.
//!
//! A call that fails because the disk is full changes nothing in memory, and may be made again.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use becalm_node::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::blocks::{BLOCK, BlockFile};
use super::errors::{damage, failed_sync};
use super::files::{create_folder, read_durably, sync, unless_missing};
use crate::os;

const HEADER: usize = 12;
/// A segment is filled ahead by as much as it already holds, within these bounds, so a small log stays small.
const LEAST_FILL: u64 = 64 << 10;
const MOST_FILL: u64 = 1 << 20;
const MAX_SPARE_SEGMENTS: usize = 16;

pub struct Log {
    folder: PathBuf,
    segment_bytes: u64,
    /// The segments, oldest first. The last is being written.
    segments: VecDeque<Segment>,
    file: BlockFile,
    /// Where the next record goes, and the size of the file.
    offset: u64,
    size: u64,
    last: Position,
    /// The store covers every batch up to this position, so the log need not keep them.
    released: Position,
    /// The bytes that precede `offset` in its block. Writes are of whole blocks, so the next one repeats these.
    block: Vec<u8>,
    unwritten: Vec<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub first: Position,
    pub salt: u64,
}

/// One write to the log.
#[derive(Default)]
pub struct Patch {
    pub segment: Segment,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl Log {
    /// Keeps the unbroken run of batches that follows `checkpoint`, makes it durable, and destroys all beyond it.
    pub fn recover(folder: &Path, checkpoint: Position, segment_bytes: u64) -> io::Result<Log> {
        create_folder(folder)?;
        let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        let mut found: Vec<_> = names.iter().filter_map(|name| Segment::parse(name.to_str()?)).collect();
        found.sort();

        // How many segments to keep, the last position in them, and where it ends.
        let (mut kept, mut last, mut offset) = (0, checkpoint, 0);
        if let Some(start) = found.iter().rposition(|segment| segment.first <= checkpoint + 1) {
            for (index, segment) in found.iter().enumerate().skip(start) {
                if index > start && segment.first != last + 1 {
                    break;
                }
                let (records, end) = segment.survey(folder)?;
                if records == 0 || segment.first + records <= checkpoint {
                    break;
                }
                (kept, last, offset) = (index + 1, Position(segment.first.0 + records - 1), end);
            }
        }
        for segment in found.drain(kept..).rev() {
            fs::remove_file(segment.path(folder))?;
        }
        if let Some(segment) = found.last() {
            let file = segment.open(folder)?;
            file.set_len(offset)?;
            file.sync_all().map_err(failed_sync)?;
        }
        // The old ones must be gone before one with the same position appears.
        sync(folder)?;
        let next = Segment { first: last + 1, salt: os::random() };
        let file = BlockFile::open(&next.path(folder))?;
        sync(folder)?;
        Ok(Log {
            folder: folder.into(),
            segment_bytes,
            segments: found.into_iter().chain([next]).collect(),
            file,
            offset: 0,
            size: 0,
            last,
            released: checkpoint,
            block: Vec::new(),
            unwritten: Vec::new(),
        })
    }

    pub fn file(&self) -> &BlockFile {
        &self.file
    }

    pub fn last(&self) -> Position {
        self.last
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
        assert_eq!(position, self.last + 1, "positions have no gaps");
        if self.offset + self.unwritten.len() as u64 >= self.segment_bytes {
            self.write()?;
            self.file.sync()?;
            self.roll()?;
        }
        let segment = self.segments[self.segments.len() - 1];
        self.unwritten.extend_from_slice(&u32::try_from(batch.len()).map_err(io::Error::other)?.to_le_bytes());
        self.unwritten.extend_from_slice(&segment.checksum(position, batch));
        self.unwritten.extend_from_slice(batch);
        self.last = position;
        Ok(())
    }

    pub fn write(&mut self) -> io::Result<Patch> {
        let offset = self.offset;
        let mut end = offset + self.unwritten.len() as u64;
        if end > self.size {
            end = (end + end.clamp(LEAST_FILL, MOST_FILL)).min(self.segment_bytes).max(end).next_multiple_of(BLOCK);
        }
        // The earlier records in the block are written again unchanged, which not even a torn write can harm.
        self.file.write(offset - offset % BLOCK, &[&self.block, &self.unwritten], end)?;
        let bytes = std::mem::take(&mut self.unwritten);
        (self.offset, self.size) = (offset + bytes.len() as u64, self.size.max(end));
        let kept = (self.offset % BLOCK) as usize;
        self.block.extend_from_slice(&bytes[bytes.len().saturating_sub(kept)..]);
        self.block.drain(..self.block.len() - kept);
        Ok(Patch { segment: self.segments[self.segments.len() - 1], offset, bytes })
    }

    /// Records that the batches up to `position` are no longer needed.
    pub fn release(&mut self, position: Position) -> io::Result<()> {
        self.released = position;
        while self.spare() > MAX_SPARE_SEGMENTS {
            fs::remove_file(self.segments[0].path(&self.folder))?;
            self.segments.pop_front();
        }
        Ok(())
    }

    fn spare(&self) -> usize {
        self.segments.iter().skip(1).take_while(|next| next.first <= self.released + 1).count()
    }

    fn roll(&mut self) -> io::Result<()> {
        let next = Segment { first: self.last + 1, salt: os::random() };
        let (path, spare) = (next.path(&self.folder), (self.spare() > 0).then(|| self.segments[0].path(&self.folder)));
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

impl Patch {
    /// Does the write again, if its segment is in `folder`. It counts only if the records before it are there too.
    pub fn apply(&self, folder: &Path) -> io::Result<()> {
        let file = unless_missing(self.segment.open(folder))?;
        file.map_or(Ok(()), |file| file.write_all_at(&self.bytes, self.offset))
    }
}

impl Segment {
    fn parse(name: &str) -> Option<Segment> {
        let (first, salt) = name.strip_suffix(".log")?.split_once('-')?;
        Some(Segment { first: Position(first.parse().ok()?), salt: u64::from_str_radix(salt, 16).ok()? })
    }

    fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{:020}-{:016x}.log", self.first, self.salt))
    }

    fn open(&self, folder: &Path) -> io::Result<File> {
        File::options().write(true).open(self.path(folder))
    }

    /// Syncs the segment, and returns how many good records it starts with, and where they end.
    fn survey(&self, folder: &Path) -> io::Result<(u64, u64)> {
        let bytes = read_durably(&self.path(folder))?;
        Ok(self.records(&bytes).fold((0, 0), |(count, end), batch| (count + 1, end + (HEADER + batch.len()) as u64)))
    }

    fn records(self, mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
        (self.first.0..).map(Position).map_while(move |position| {
            let batch = self.record(bytes, position)?;
            bytes = &bytes[HEADER + batch.len()..];
            Some(batch)
        })
    }

    fn record<'a>(&self, bytes: &'a [u8], position: Position) -> Option<&'a [u8]> {
        let ([a, b, c, d, checksum @ ..], rest) = bytes.split_first_chunk::<HEADER>()?;
        let batch = rest.get(..u32::from_le_bytes([*a, *b, *c, *d]) as usize)?;
        (self.checksum(position, batch) == *checksum).then_some(batch)
    }

    fn checksum(&self, position: Position, batch: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(batch, self.salt.wrapping_add(position.0)).to_le_bytes()
    }
}
