//! Images: a node's data as of one position of its log, taken while the node runs.
//!
//! ```text
//! IMAGE/image           the manifest; it is empty until the first image in this folder is whole
//! IMAGE/store/tables/   the tables of one checkpoint
//! IMAGE/log/            the batches after that checkpoint, up to the image's position
//! ```
//!
//! | Step | Where |
//! | --- | --- |
//! | A running node pins an image, which lasts no longer than its process | `pin` |
//! | A [`Receiver`] fetches the files that it lacks, and may turn its folder into a node's | `receive` |
//! | An [`Heir`] is a new node's folder, written from some partitions of one image or several | `heir` |
//! | [`Heirs`] are all that one machine writes for a recut | `heirs` |
//!
//! **An image has no anchor, and only the heirs of retired sources are given one.** Any other folder made from images
//! counts towards no majority: it waits, and then catches up in a new incarnation. `journal/images.md` has the reasons.

mod checked;
mod copier;
mod draft;
mod entries;
mod files;
#[cfg(test)]
pub(super) mod fixture;
mod heir;
#[cfg(test)]
mod heir_tests;
mod heirs;
mod log_copy;
mod manifest;
#[cfg(all(test, target_os = "linux"))]
mod measure;
mod pace;
mod pin;
mod receive;
mod recent_digests;
#[cfg(test)]
mod recut_tests;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use becalm_node::Position;

use super::errors::damage;
use super::files::{read_from_disk, unless_missing};
use super::migrate;
pub use draft::Contents;
pub use files::{SendError, send};
pub use heir::Heir;
pub(super) use heir::{LATTICES, keys_of};
pub use heirs::{HeirFolder, Heirs};
pub use manifest::{ImageFile, Manifest, Share};
pub use pace::Pace;
pub(super) use pin::{Job, Leased, Request, delete_all, lease, take_tables};
pub use pin::{Pending, Pinned};
pub use receive::{Fetched, Receiver};

/// The name of the manifest's file. No node starts on a folder that has it.
const MANIFEST_FILE: &str = "image";

/// Whether a folder holds an image, or a part of one.
pub(super) fn is_in(folder: &Path) -> io::Result<bool> {
    folder.join(MANIFEST_FILE).try_exists()
}

/// An image in a folder. Nothing that reads it changes the folder.
#[derive(Clone)]
pub struct Image {
    folder: PathBuf,
    manifest: Manifest,
}

impl Image {
    /// Reads the manifest, and no other file.
    pub fn open(folder: &Path) -> io::Result<Image> {
        let name = folder.display();
        let manifest = match unless_missing(read_from_disk(&folder.join(MANIFEST_FILE)))? {
            None => Err(io::Error::new(io::ErrorKind::NotFound, "it has no manifest")),
            Some(bytes) if bytes.is_empty() => Err(damage("it was never finished")),
            Some(bytes) => Manifest::decode(&bytes),
        };
        let manifest =
            manifest.map_err(|it| io::Error::new(it.kind(), format!("cannot use the image {name}: {it}")))?;
        Ok(Image { folder: folder.into(), manifest })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Opens one of the manifest's files, for a [`Receiver`].
    pub fn read(&self, file: &ImageFile) -> io::Result<File> {
        let path = file.path(&self.folder);
        unless_missing(File::open(&path))?.ok_or_else(|| damage(format!("{} is missing", path.display())))
    }

    /// Reads up to `bytes` of a file, around the page cache. File 0 is the manifest, and [`Manifest::files`] follow it.
    pub fn slice(&self, file: usize, offset: u64, bytes: u64) -> io::Result<Vec<u8>> {
        let path = match file.checked_sub(1) {
            None => self.folder.join(MANIFEST_FILE),
            Some(index) => self.manifest.files().nth(index).ok_or(io::ErrorKind::NotFound)?.path(&self.folder),
        };
        let mut slice = Vec::with_capacity(bytes as usize);
        files::Uncached::open(&path, offset)?.take(bytes).read_to_end(&mut slice).map(|_| slice)
    }

    /// Reads every file from the disk, and fails with the first that is not as the manifest says.
    pub fn verify(&self) -> io::Result<()> {
        self.manifest.files().try_for_each(|file| files::verify(file, &self.folder))
    }

    /// Visits the node's own bytes of each batch after the checkpoint, with one file of the log in memory at a time.
    pub fn replay(&self, mut visit: impl FnMut(Position, Vec<u8>) -> io::Result<()>) -> io::Result<()> {
        let mut last = self.manifest.checkpoint;
        for (file, segment) in self.manifest.segments() {
            let path = file.path(&self.folder);
            let bytes = unless_missing(fs::read(&path))?.unwrap_or_default();
            file.check(&path.display(), bytes.len() as u64, xxhash_rust::xxh3::xxh3_128(&bytes))?;
            for batch in segment.records(&bytes) {
                last += 1;
                visit(last, migrate::untag(batch.to_vec())?)?;
            }
        }
        if last != self.manifest.position {
            return Err(damage(format!("the log of the image {} ends at {last}", self.folder.display())));
        }
        Ok(())
    }
}
