//! What a start finds in the data folder, and cannot use: tables that the manifest does not list, and the parts of the
//! log that are not on its chain.
//!
//! A crash leaves such things, and so do rot and a backup that is copied over newer data. They are known to be of no
//! value only if the anchor *vouches* for the rest, which then has all that the node ever acknowledged. Otherwise they may
//! be the only copy of some writes, and go to `DIR/leftovers`, where nothing but an operator deletes them.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::anchor::Found;
use super::chain::Chain;
use super::files::{create_folder, free_name, paths_in, sync};
use super::manifest::UNLISTED;

pub struct Leftovers {
    data: PathBuf,
}

impl Leftovers {
    pub fn of(data: &Path) -> Leftovers {
        Leftovers { data: data.into() }
    }

    pub fn exist(&self) -> bool {
        self.folder().exists()
    }

    /// Deletes the store's leftovers if the anchor vouches for `chain`, and leaves the log's for its recovery to destroy.
    /// Otherwise it keeps both.
    pub fn settle(&self, chain: &mut Chain, anchor: Option<&Found>) -> io::Result<()> {
        let unlisted = paths_in(&self.data.join("store").join(UNLISTED))?;
        if anchor.is_some_and(|found| chain.segment_at(found.anchor.position) == Some(found.patch.segment)) {
            return unlisted.iter().try_for_each(fs::remove_file);
        }
        let log = self.data.join("log");
        let mut files = unlisted;
        files.extend(chain.take_strays().iter().map(|segment| segment.path(&log)));
        for segment in std::mem::take(&mut chain.empty) {
            match is_blank(&fs::read(segment.path(&log))?) {
                true => chain.empty.push(segment),
                false => files.push(segment.path(&log)),
            }
        }
        if !files.is_empty() {
            self.open_folder()?;
            files.iter().try_for_each(|file| fs::rename(file, free_name(&self.folder(), file)?))?;
            sync(&self.folder())?;
        }
        chain.end_offset.map_or(Ok(()), |offset| self.copy_unless_blank_from(&chain.end.segment.path(&log), offset))
    }

    /// Keeps a copy of a file that is about to be cut at `offset`. The copy is made under one name, so that attempts on a
    /// full disk do not pile up.
    fn copy_unless_blank_from(&self, file: &Path, offset: u64) -> io::Result<()> {
        let bytes = fs::read(file)?;
        if is_blank(bytes.get(offset as usize..).unwrap_or_default()) {
            return Ok(());
        }
        self.open_folder()?;
        let draft = self.folder().join("unfinished");
        fs::write(&draft, bytes)?;
        sync(&draft)?;
        fs::rename(draft, free_name(&self.folder(), file)?)?;
        sync(&self.folder())
    }

    fn open_folder(&self) -> io::Result<()> {
        tracing::warn!(folder = %self.folder().display(), "keeping files that do not fit the rest of the data");
        create_folder(&self.folder())
    }

    fn folder(&self) -> PathBuf {
        self.data.join("leftovers")
    }
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
