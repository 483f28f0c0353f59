//! Damaged data that was set aside: a numbered folder for each time, with the log and the store as they were.
//!
//! It may be the only copy of some writes. So it is deleted only to make room or for the sake of erasures, and only while
//! the node says that its peers have all that the data's incarnation had. Data whose incarnation is not known is left to the operator.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use becalm_node::Incarnation;

use super::anchor::Found;
use super::files::{create_folder, size, sync, unless_missing};

const PARTS: [&str; 2] = ["log", "store"];
/// The file, beside the parts, that names their incarnation.
const LABEL: &str = "incarnation";

pub struct Aside {
    data: PathBuf,
}

impl Aside {
    pub fn of(data: &Path) -> Aside {
        Aside { data: data.into() }
    }

    pub fn exists(&self) -> bool {
        self.root().exists()
    }

    /// Has damage reported although the log and the store stay in use.
    pub fn report(&self, reason: &io::Error) -> io::Result<()> {
        tracing::error!(%reason, "the log is damaged; keeping the store, and the log up to there");
        create_folder(&self.root())
    }

    /// Moves the data folder's log and store here, if it has either.
    pub fn take_data(&self, reason: &io::Error, anchor: Option<&Found>) -> io::Result<()> {
        let parts = present(&self.data)?;
        if parts.is_empty() {
            return Ok(());
        }
        let folder = self.room_for(&parts)?;
        tracing::error!(%reason, aside = %folder.display(), "setting damaged data aside, and starting empty");
        create_folder(&folder)?;
        if present(&folder)?.is_empty() {
            // A label that is still here is of data that has gone.
            unless_missing(fs::remove_file(folder.join(LABEL)))?;
            sync(&folder)?;
        }
        // The wrong volume may be mounted, so the anchor speaks for this data only if its segment is there.
        if let Some(found) = anchor
            && found.patch.segment.path(&self.data.join("log")).try_exists()?
        {
            fs::write(folder.join(LABEL), label(found.anchor.incarnation))?;
            sync(&folder.join(LABEL))?;
            sync(&folder)?;
        }
        parts.iter().try_for_each(|part| fs::rename(self.data.join(part), folder.join(part)))?;
        sync(&folder)?;
        sync(&self.data)
    }

    /// Deletes the data of an incarnation, if `lacks_room` says so of its size in bytes. Its empty folder stays, so that
    /// the damage is still reported.
    pub fn make_room(&self, incarnation: Incarnation, lacks_room: impl Fn(u64) -> bool) -> io::Result<()> {
        for folder in self.numbers()?.into_iter().map(|number| self.folder(number)) {
            let is_of_incarnation = unless_missing(fs::read(folder.join(LABEL)))? == Some(label(incarnation));
            if is_of_incarnation && lacks_room(size(&folder)?) {
                tracing::warn!(aside = %folder.display(), "deleting damaged data to make room or to erase it; its peers have it all");
                present(&folder)?.iter().try_for_each(|part| fs::remove_dir_all(folder.join(part)))?;
                sync(&folder)?;
                fs::remove_file(folder.join(LABEL))?;
                sync(&folder)?;
            }
        }
        Ok(())
    }

    /// The folders that still have a log or a store.
    pub fn with_data(&self) -> io::Result<Vec<PathBuf>> {
        let folders = self.numbers()?.into_iter().map(|number| self.folder(number));
        Ok(folders.filter(|folder| !present(folder).is_ok_and(|parts| parts.is_empty())).collect())
    }

    /// Chooses where `parts` go. The latest folder is used if it lacks them, as it does when a crash interrupted the move.
    fn room_for(&self, parts: &[&str]) -> io::Result<PathBuf> {
        let latest = self.numbers()?.into_iter().max().unwrap_or(1);
        let is_taken = present(&self.folder(latest))?.iter().any(|part| parts.contains(part));
        Ok(self.folder(latest + u64::from(is_taken)))
    }

    fn numbers(&self) -> io::Result<Vec<u64>> {
        let entries = unless_missing(fs::read_dir(self.root()))?.into_iter().flatten();
        let names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
    }

    fn folder(&self, number: u64) -> PathBuf {
        self.root().join(number.to_string())
    }

    pub fn root(&self) -> PathBuf {
        self.data.join("damaged")
    }
}

fn label(incarnation: Incarnation) -> Vec<u8> {
    format!("{}\n", incarnation.0).into()
}

/// Which of the log and the store are in `folder`.
fn present(folder: &Path) -> io::Result<Vec<&'static str>> {
    let if_present = |part| folder.join(part).try_exists().map(|exists| exists.then_some(part)).transpose();
    PARTS.into_iter().filter_map(if_present).collect()
}
