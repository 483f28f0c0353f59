//! The binaries of recent builds, in a folder for each digest of what they were built from.
//!
//! A binary appears whole or not at all, and never changes, so it can be read without the cache's lock.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};

use crate::files;

/// Above this, the builds that were used longest ago are deleted. It is room for some tens of them.
const MAX_BYTES: u64 = 1 << 30;

pub struct FinishedBuild {
    folder: PathBuf,
}

impl FinishedBuild {
    pub fn new(all: &Path, digest: u128) -> FinishedBuild {
        FinishedBuild { folder: all.join(format!("{digest:032x}")) }
    }

    /// Gives the binary if it has been built, and counts that as a use.
    pub fn read(&self, binary: &str) -> Result<Option<Vec<u8>>> {
        let read = || {
            File::open(&self.folder)?.set_modified(SystemTime::now())?;
            fs::read(self.folder.join(binary))
        };
        match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some).with_context(|| format!("cannot read {}", self.folder.join(binary).display())),
        }
    }

    /// The caller must hold the cache's lock.
    pub fn add(&self, binary: &str, contents: &[u8]) -> Result<()> {
        files::write_durably(&self.folder.join(binary), contents, files::EXECUTABLE)?;
        self.evict_others(MAX_BYTES).context("cannot delete old builds from the cache")
    }

    fn evict_others(&self, max_bytes: u64) -> io::Result<()> {
        let mut builds = Vec::new();
        for entry in self.folder.parent().expect("it is in the cache").read_dir()? {
            let folder = entry?.path();
            let bytes = folder.read_dir()?.map(|file| Ok(file?.metadata()?.len())).sum::<io::Result<u64>>()?;
            builds.push((Reverse(folder.metadata()?.modified()?), bytes, folder));
        }
        builds.sort();
        let mut total = 0;
        for (_, bytes, folder) in builds {
            total += bytes;
            if total > max_bytes && folder != self.folder {
                fs::remove_dir_all(folder)?;
            }
        }
        Ok(())
    }
}

#[test]
fn the_build_that_was_used_longest_ago_is_evicted_first() {
    let all = tempfile::tempdir().unwrap();
    let builds = [1, 2, 3].map(|digest| FinishedBuild::new(all.path(), digest));
    for (second, build) in (0..).zip(&builds) {
        build.add("gateway", &[0; 10]).unwrap();
        let made = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(second);
        File::open(&build.folder).unwrap().set_modified(made).unwrap();
    }
    let kept = || builds.each_ref().map(|build| build.folder.exists());
    assert_eq!(builds[0].read("gateway").unwrap(), Some(vec![0; 10]));
    builds[2].evict_others(20).unwrap();
    assert_eq!(kept(), [true, false, true]);
    assert_eq!(builds[1].read("gateway").unwrap(), None);
    builds[2].evict_others(0).unwrap();
    assert_eq!(kept(), [false, false, true]);
}
