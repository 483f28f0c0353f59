//! Adoption: an operator's word, by `becalm prepare --moved`, that a copy of an anchor is its replica's latest.
//!
//! That word is true at one moment, and whatever is on a disk comes back with its snapshot. So the disk is only given its new
//! [`Origin`]. The word is kept in the machine's memory, names the anchor's contents, and goes before the next write is
//! acknowledged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use becalm_cluster::ANCHOR_BYTES;
use xxhash_rust::xxh3::xxh3_64;

use super::files::unless_missing;
use super::memory_anchor::{leave_word, path_of_word, read_word};
use super::origin::Origin;

/// A busy node deletes the word only once in this time, and whoever gives a word watches the anchor for as long.
const ERASE_EVERY: Duration = Duration::from_millis(20);
/// The node also deletes it after this many writes, in case its clock has stopped.
const MOST_WRITES: u32 = 32;

/// Makes a node believe this anchor at its next start, although it may be a copy. One that is missing or blank stays so.
pub fn adopt_anchor(path: &Path) -> io::Result<()> {
    let Some(digest) = digest_of(path)? else { return Ok(()) };
    let (file, here) = (File::options().write(true).open(path)?, Origin::of(path)?);
    file.write_all_at(&here.encode(), ANCHOR_BYTES)?;
    file.sync_all()?;
    if let Err(error) = leave_word(path, &here, digest) {
        eprintln!("warning: cannot write in /dev/shm, so the node will wait for its peers: {error}");
        return Ok(());
    }
    std::thread::sleep(ERASE_EVERY);
    if digest_of(path)? != Some(digest) {
        unless_missing(fs::remove_file(path_of_word(&here)?))?;
    }
    Ok(())
}

fn digest_of(anchor: &Path) -> io::Result<Option<u64>> {
    Ok(unless_missing(fs::read(anchor))?.filter(|bytes| !bytes.is_empty()).map(|mut bytes| {
        bytes.resize(ANCHOR_BYTES as usize, 0);
        xxh3_64(&bytes)
    }))
}

/// Deletes the word for a node's anchor, which may be given while that node runs. A write after which this deletes nothing
/// has ended within [`ERASE_EVERY`] of the last deletion, so [`adopt_anchor`] sees it, and takes a later word back.
pub struct WordEraser {
    path: PathBuf,
    /// When the last deletion began, and the writes since.
    last: Option<(Instant, u32)>,
}

impl WordEraser {
    pub fn new(here: &Origin) -> io::Result<WordEraser> {
        Ok(WordEraser { path: path_of_word(here)?, last: None })
    }

    /// Must be called between each write of the anchor and its acknowledgement.
    pub fn after_write(&mut self) -> io::Result<()> {
        let now = Instant::now();
        match &mut self.last {
            Some((at, writes)) if now - *at < ERASE_EVERY && *writes < MOST_WRITES => *writes += 1,
            _ => {
                unless_missing(fs::remove_file(&self.path))?;
                self.last = Some((now, 0));
            }
        }
        Ok(())
    }
}

/// Whether an operator has vouched for an anchor with these `bytes`.
pub fn is_vouched(here: &Origin, bytes: &[u8]) -> bool {
    read_word(here) == Some(xxh3_64(bytes))
}
