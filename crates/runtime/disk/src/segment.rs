//! One file of the log, named `FIRST_POSITION-SALT-PREVIOUS_SALT.log`, and its records.
//!
//! A record is a length, a checksum and a batch. A file may be used again under a new name. What it held before cannot
//! come back, because each checksum is seeded with the record's position and the segment's salt, and one rename changes
//! both.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use becalm_node::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::files::{read_durably, unless_missing};
use becalm_net::os;

/// The length of a record's length and checksum.
pub const HEADER: usize = 12;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub first: Position,
    pub salt: u64,
    /// The salt of the segment that holds the position before `first`.
    pub previous: u64,
}

/// One write to the log.
#[derive(Default)]
pub struct Patch {
    pub segment: Segment,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl Patch {
    /// Does the write again, if its segment is in `folder` and reaches it. It counts only if the records before it are
    /// there too.
    pub fn apply(&self, folder: &Path) -> io::Result<()> {
        match unless_missing(self.segment.open(folder))? {
            Some(file) if file.metadata()?.len() >= self.offset => file.write_all_at(&self.bytes, self.offset),
            _ => Ok(()),
        }
    }
}

impl Segment {
    pub fn parse(name: &str) -> Option<Segment> {
        let (first, salts) = name.strip_suffix(".log")?.split_once('-')?;
        let (salt, previous) = salts.split_once('-')?;
        let hex = |text| u64::from_str_radix(text, 16).ok();
        Some(Segment { first: Position(first.parse().ok()?), salt: hex(salt)?, previous: hex(previous)? })
    }

    /// A new segment, which goes on from position `last` of this one.
    pub fn successor(&self, last: Position) -> Segment {
        Segment { first: last + 1, salt: os::random(), previous: self.salt }
    }

    pub fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{:020}-{:016x}-{:016x}.log", self.first, self.salt, self.previous))
    }

    pub fn open(&self, folder: &Path) -> io::Result<File> {
        File::options().write(true).open(self.path(folder))
    }

    /// Syncs the segment, and returns how many good records it starts with, and where they end.
    pub fn survey(&self, folder: &Path) -> io::Result<(u64, u64)> {
        let bytes = read_durably(&self.path(folder))?;
        Ok(self.records(&bytes).fold((0, 0), |(count, end), batch| (count + 1, end + (HEADER + batch.len()) as u64)))
    }

    pub fn records(self, mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
        (self.first.0..).map(Position).map_while(move |position| {
            let batch = self.record(bytes, position)?;
            bytes = &bytes[HEADER + batch.len()..];
            Some(batch)
        })
    }

    pub fn record<'a>(&self, bytes: &'a [u8], position: Position) -> Option<&'a [u8]> {
        let ([a, b, c, d, checksum @ ..], rest) = bytes.split_first_chunk::<HEADER>()?;
        let batch = rest.get(..u32::from_le_bytes([*a, *b, *c, *d]) as usize)?;
        (self.checksum(position, batch) == *checksum).then_some(batch)
    }

    pub fn checksum(&self, position: Position, batch: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(batch, self.salt.wrapping_add(position.0)).to_le_bytes()
    }
}
