//! A folder that is being filled from images, and the one way in which it becomes a node's.
//!
//! It must have been empty, so no data is ever overwritten. The manifest's file is the first thing in it and the last to
//! go, and no node starts beside that. So whatever a crash leaves is either a draft still, or a whole data folder.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use becalm_cluster::{LOCK_FILE, Storage};

use super::super::files::{create_folder, make_private, paths_in, sync, sync_parents, unless_missing, write_durably};
use super::super::identity::{Found, Label};
use super::{MANIFEST_FILE, is_in};
use crate::pairings;

/// What a folder may hold and yet be empty. A volume's own folder has the second, and `becalm prepare` makes the third.
const NO_DATA: [&str; 3] = [LOCK_FILE, "lost+found", "prepared"];

/// What a folder holds.
#[derive(Debug, PartialEq)]
pub enum Contents {
    Nothing,
    Draft,
    /// Anything else, with the [id of its cluster's restore](becalm_cluster::Cluster::restore) if it is a node's and has one.
    Data {
        restore: Option<String>,
    },
}

impl Contents {
    pub fn of(folder: &Path) -> io::Result<Contents> {
        let is_data = |path: &PathBuf| !NO_DATA.iter().any(|it| path.ends_with(it));
        Ok(match unless_missing(fs::read(folder.join("identity")))?.map(|bytes| Label::decode(&bytes)) {
            _ if is_in(folder)? => Contents::Draft,
            Some(Ok(Found::Label(label))) => {
                Contents::Data { restore: label.identity().cluster_identity.restore.clone() }
            }
            _ if paths_in(folder)?.iter().any(is_data) => Contents::Data { restore: None },
            _ => Contents::Nothing,
        })
    }
}

pub struct Draft {
    pub folder: PathBuf,
    _lock: Lock,
}

/// Closing the file would not release it while a process that is being spawned still shares the descriptor.
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl Draft {
    /// Locks a folder that is missing, empty, or a draft already.
    pub fn open(folder: &Path) -> io::Result<Draft> {
        let name = folder.display();
        let check = || {
            if let Contents::Data { .. } = Contents::of(folder)? {
                let what = format!("{name} is not empty, and holds no image. Nothing was changed");
                return Err(io::Error::new(ErrorKind::AlreadyExists, what));
            }
            Ok(())
        };
        check()?;
        create_folder(folder)?;
        make_private(folder)?;
        let open = |file| File::options().write(true).create(true).truncate(false).open(folder.join(file));
        let lock = open(LOCK_FILE)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other(format!("{name} is in use by another process")),
            TryLockError::Error(error) => error,
        })?;
        // Whoever had the lock before may just have made it a node's.
        check()?;
        open(MANIFEST_FILE)?;
        sync(folder)?;
        Ok(Draft { folder: folder.into(), _lock: Lock(lock) })
    }

    /// Leaves the folder empty.
    pub fn discard(self) -> io::Result<()> {
        for path in paths_in(&self.folder)? {
            match NO_DATA.iter().chain(&[MANIFEST_FILE]).any(|it| path.ends_with(it)) {
                true => {}
                false if path.is_dir() => fs::remove_dir_all(path)?,
                false => fs::remove_file(path)?,
            }
        }
        sync(&self.folder).and_then(|()| fs::remove_file(self.folder.join(MANIFEST_FILE)))
    }

    /// Makes the folder a node's, beside a blank anchor. Its log and its store must be durable.
    pub fn install(self, label: &Label, pairings: Option<&[u8]>, anchor: &Path) -> io::Result<()> {
        // An anchor that an earlier stay of this replica left here could vouch for an image that is later than itself,
        // and yet lacks what the replica has acknowledged since.
        if unless_missing(fs::metadata(anchor))?.is_some_and(|it| it.len() > 0) {
            let what = format!(
                "the anchor {} is not blank, and data from an image must start without one. If the data that it went \
                 with is gone for good, delete it",
                anchor.display()
            );
            return Err(io::Error::new(ErrorKind::AlreadyExists, what));
        }
        Storage { data: self.folder.clone(), anchor: anchor.into() }.prepare()?;
        // A crash must not bring back an anchor that has just been erased or deleted.
        sync(anchor).and_then(|()| sync_parents(anchor))?;
        write_durably(&self.folder.join("identity"), &label.encode())?;
        pairings.iter().try_for_each(|bytes| write_durably(&self.folder.join(pairings::FILE), bytes))?;
        sync(&self.folder)?;
        fs::remove_file(self.folder.join(MANIFEST_FILE))?;
        sync(&self.folder)
    }
}
