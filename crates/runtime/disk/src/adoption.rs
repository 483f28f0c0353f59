//! Adoption: an operator's word, by `becalm prepare --moved`, that a copy of an anchor is its replica's latest.
//!
//! That word is true at one moment, and whatever is on a disk comes back with its snapshot. So the disk is only given its new
//! [`Origin`]. The word is kept in the machine's memory, names the anchor's contents, and goes before the next write.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use becalm_cluster::ANCHOR_BYTES;
use xxhash_rust::xxh3::xxh3_64;

use super::files::unless_missing;
use super::memory_anchor::{leave_word, read_word};
use super::origin::Origin;

/// Makes a node believe this anchor at its next start, although it may be a copy. One that is missing or blank stays so.
pub fn adopt_anchor(path: &Path) -> io::Result<()> {
    let Some(mut bytes) = unless_missing(fs::read(path))?.filter(|bytes| !bytes.is_empty()) else { return Ok(()) };
    bytes.resize(ANCHOR_BYTES as usize, 0);
    let (file, here) = (File::options().write(true).open(path)?, Origin::of(path)?);
    file.write_all_at(&here.encode(), ANCHOR_BYTES)?;
    file.sync_all()?;
    if let Err(error) = leave_word(path, &here, xxh3_64(&bytes)) {
        eprintln!("warning: cannot write in /dev/shm, so the node will wait for its peers: {error}");
    }
    Ok(())
}

/// Whether an operator has vouched for an anchor with these `bytes`.
pub fn is_vouched(here: &Origin, bytes: &[u8]) -> bool {
    read_word(here) == Some(xxh3_64(bytes))
}
