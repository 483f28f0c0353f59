//! Reading and writing an image's files beside a running node, in constant memory.

use std::fs::File;
use std::io::{self, BufRead, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::Xxh3Default;

use super::super::blocks::BLOCK;
use super::super::errors::{damage, failed_sync};
use super::super::files::{create_private, unless_missing};
use super::manifest::ImageFile;
use becalm_net::os;

pub const STEP_BYTES: usize = 256 << 10;

/// Reads a file from the disk itself. The page cache could hide rot, and has better things to hold. And a page of the log
/// that is cached makes the log's next direct write wait.
pub struct Uncached {
    file: File,
    /// The offset in the file of the next byte to give.
    offset: u64,
    buffer: Vec<u8>,
    unread: std::ops::Range<usize>,
}

impl Uncached {
    pub fn open(path: &Path, offset: u64) -> io::Result<Uncached> {
        Ok(Uncached {
            file: os::open_uncached(path)?,
            offset,
            buffer: vec![0; STEP_BYTES + BLOCK as usize],
            unread: 0..0,
        })
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }
}

impl BufRead for Uncached {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread.is_empty() {
            // A direct read must be aligned both in the file and in memory.
            let (start, skipped) = (self.buffer.as_ptr().addr().wrapping_neg() % BLOCK as usize, self.offset % BLOCK);
            let length = self.file.read_at(&mut self.buffer[start..][..STEP_BYTES], self.offset - skipped)?;
            self.unread = start + length.min(skipped as usize)..start + length;
        }
        Ok(&self.buffer[self.unread.clone()])
    }

    fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
        self.offset += bytes as u64;
    }
}

impl Read for Uncached {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(out)?;
        self.consume(length);
        Ok(length)
    }
}

/// A new file, and the length and sum of what has been written to it. Its pages go to the disk as they come, so that no
/// sync of a log waits behind all of them.
pub struct Summed {
    file: File,
    hasher: Xxh3Default,
    bytes: u64,
}

impl Summed {
    pub fn create(path: &Path) -> io::Result<Summed> {
        Ok(Summed { file: create_private(path)?, hasher: Xxh3Default::new(), bytes: 0 })
    }

    pub fn length_and_sum(&self) -> (u64, u128) {
        (self.bytes, self.hasher.digest128())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all().map_err(failed_sync)
    }
}

impl Write for Summed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (length, before) = (self.file.write(bytes)?, self.bytes);
        self.hasher.update(&bytes[..length]);
        self.bytes += length as u64;
        if self.bytes >> 20 != before >> 20 {
            os::start_writeback(&self.file);
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Why a file of an image was not sent.
#[derive(Debug)]
pub enum SendError {
    /// The file cannot be read, or is not as its manifest lists it.
    Source(io::Error),
    Destination(io::Error),
}

/// Copies a file of an image, and checks it on the way.
pub fn send(file: &ImageFile, from: impl Read, to: &mut impl Write) -> Result<(), SendError> {
    let (mut from, mut buffer) = (from.take(file.bytes), vec![0; STEP_BYTES]);
    let mut hasher = Xxh3Default::new();
    while let length @ 1.. = from.read(&mut buffer).map_err(SendError::Source)? {
        hasher.update(&buffer[..length]);
        to.write_all(&buffer[..length]).map_err(SendError::Destination)?;
    }
    to.flush().map_err(SendError::Destination)?;
    let path = file.path(Path::new(""));
    file.check(&path.display(), file.bytes - from.limit(), hasher.digest128()).map_err(SendError::Source)
}

/// Fails unless the disk has this file of the image in `folder`, as its manifest lists it.
pub fn verify(file: &ImageFile, folder: &Path) -> io::Result<()> {
    let path = file.path(folder);
    let reader = unless_missing(Uncached::open(&path, 0))?;
    let mut reader = reader.ok_or_else(|| damage(format!("{} is missing", path.display())))?;
    let mut hasher = Xxh3Default::new();
    while let bytes @ [_, ..] = reader.fill_buf()? {
        let length = bytes.len();
        hasher.update(bytes);
        reader.consume(length);
    }
    file.check(&path.display(), reader.offset, hasher.digest128())
}

#[test]
fn a_failure_to_send_a_file_names_the_side_that_is_at_fault() {
    let name = super::manifest::Name::Table(1);
    let file = ImageFile { name, bytes: 5, sum: xxhash_rust::xxh3::xxh3_128(b"sound") };
    let mut sent = Vec::new();
    assert!(send(&file, &b"sound"[..], &mut sent).is_ok() && sent == b"sound");
    assert!(matches!(send(&file, &b"sound"[..], &mut &mut [0; 4][..]), Err(SendError::Destination(_))));
    for spoilt in ["sOund", "sou"] {
        assert!(matches!(send(&file, spoilt.as_bytes(), &mut io::sink()), Err(SendError::Source(_))));
    }
    let unreadable = File::open(std::env::temp_dir()).unwrap();
    assert!(matches!(send(&file, unreadable, &mut io::sink()), Err(SendError::Source(_))));
}
