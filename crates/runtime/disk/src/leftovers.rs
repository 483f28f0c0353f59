//! What a start finds in the data folder, and cannot use: tables that the manifest does not list, and the parts of the
//! log that are not on its chain.
//!
//! A crash leaves such things, and so do rot and a backup that is copied over newer data. They are known to be of no
//! value only if the anchor *vouches* for the rest, which then has all that the node ever acknowledged. Otherwise they may
//! be the only copy of some writes, and go to `DIR/leftovers`.
//!
//! Those that show no other history than the data's own get a folder there, which is named for the data's founding. A shard
//! forgets only at a founding, so while it has that one, peers that have caught up vouch as the anchor would have. Only an
//! operator deletes the others.
//!
//! The anchor may have come from the backup too. So it does not count beside what no crash leaves: a table that is ahead
//! of the log, or a log file of another history.
//!
//! If damage has severed the log before the anchor's position, the store and the log up to there stay in use, since a forced
//! recovery may need them. The anchor then shows the node its loss, as it does with an old backup.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use becalm_node::Position;
use lsm_tree::{Cache, Checksum, Table};

use super::anchor::Found;
use super::aside::Aside;
use super::chain::Chain;
use super::contents::claims_too_much;
use super::errors::{is_damage, of_reading};
use super::files::{create_folder, free_name, paths_in, size, sync, unless_missing};
use super::manifest::UNLISTED;

/// The folder for leftovers of the data's own history, until the node has said which that is.
const UNLABELLED: &str = "unlabelled";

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
        let log = self.data.join("log");
        let unlisted = paths_in(&self.data.join("store").join(UNLISTED))?;
        let has_later_tables = unlisted.iter().any(|file| may_be_ahead(file, chain.end.position));
        let has_gap = chain.severed.first().is_some_and(|it| it.first > chain.end.position + 1);
        if let Err(damage) = chain.check_whole(&log) {
            if !has_gap || has_later_tables || anchor.is_none_or(|found| found.anchor.position <= chain.end.position) {
                return Err(damage);
            }
            // This comes first, since no start can tell of the damage once the severed files have gone.
            Aside::of(&self.data).report(&damage)?;
        }
        let strays = chain.take_strays();
        let is_unmixed = strays.is_empty() && !has_later_tables;
        if is_unmixed
            && anchor.is_some_and(|found| chain.segment_at(found.anchor.position) == Some(found.patch.segment))
        {
            return unlisted.iter().try_for_each(fs::remove_file);
        }
        let to = if is_unmixed && chain.has_one_history() { self.folder().join(UNLABELLED) } else { self.folder() };
        // These go first, since a start that found them without the strays would delete them.
        keep(&unlisted, &to)?;
        let mut files =
            Vec::from_iter(strays.into_iter().chain(chain.severed.drain(..)).map(|segment| segment.path(&log)));
        for segment in std::mem::take(&mut chain.empty) {
            match is_blank(&fs::read(segment.path(&log))?) {
                true => chain.empty.push(segment),
                false => files.push(segment.path(&log)),
            }
        }
        keep(&files, &to)?;
        chain.end_offset.map_or(Ok(()), |offset| copy_unless_blank_from(&chain.end.segment.path(&log), offset, &to))
    }

    /// Names the history of the leftovers that starts have kept since the node last ran. That must come before it runs again,
    /// since it may then take part in another founding.
    pub fn label(&self, founding: Option<u64>) -> io::Result<()> {
        let unlabelled = self.folder().join(UNLABELLED);
        if !unlabelled.try_exists()? {
            return Ok(());
        }
        let name = founding.map_or("of-no-founding".into(), name_for);
        fs::rename(unlabelled, free_name(&self.folder(), Path::new(&name))?)?;
        sync(&self.folder())
    }

    /// Deletes those of a founding's history, if `lacks_room` says so of their size in bytes.
    pub fn make_room(&self, founding: u64, lacks_room: impl Fn(u64) -> bool) -> io::Result<()> {
        let paths = paths_in(&self.folder())?;
        for path in paths.iter().filter(|path| is_of(path, founding)) {
            if lacks_room(size(path)?) {
                tracing::warn!(folder = %path.display(), "deleting leftovers to make room or to erase them; the peers have it all");
                fs::remove_dir_all(path)?;
                sync(&self.folder())?;
            }
        }
        // Its name alone would go on being reported.
        if paths.is_empty() {
            unless_missing(fs::remove_dir(self.folder()))?;
        }
        Ok(())
    }

    pub fn folder(&self) -> PathBuf {
        self.data.join("leftovers")
    }
}

/// The folders in a data folder that may have what its log and store lack: data that was set aside, and leftovers of any
/// history but that of its own `founding`.
pub fn folders_with_other_data(data: &Path, founding: Option<u64>) -> io::Result<Vec<PathBuf>> {
    let (aside, leftovers) = (Aside::of(data), Leftovers::of(data).folder());
    let has_others = paths_in(&leftovers)?.iter().any(|path| founding.is_none_or(|it| !is_of(path, it)));
    let damaged = (!aside.with_data()?.is_empty()).then(|| aside.root());
    Ok(damaged.into_iter().chain(has_others.then_some(leftovers)).collect())
}

fn is_of(path: &Path, founding: u64) -> bool {
    path.file_stem().is_some_and(|it| *it == *name_for(founding))
}

fn name_for(founding: u64) -> String {
    format!("of-founding-{founding:016x}")
}

fn keep(files: &[PathBuf], folder: &Path) -> io::Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    open_folder(folder)?;
    files.iter().try_for_each(|file| fs::rename(file, free_name(folder, file)?))?;
    sync(folder)
}

/// Keeps a copy of a file that is about to be cut at `offset`. The copy is made under one name, so that attempts on a
/// full disk do not pile up.
fn copy_unless_blank_from(file: &Path, offset: u64, folder: &Path) -> io::Result<()> {
    let bytes = fs::read(file)?;
    if is_blank(bytes.get(offset as usize..).unwrap_or_default()) {
        return Ok(());
    }
    open_folder(folder)?;
    let draft = folder.join("unfinished");
    fs::write(&draft, bytes)?;
    sync(&draft)?;
    fs::rename(draft, free_name(folder, file)?)?;
    sync(folder)
}

fn open_folder(folder: &Path) -> io::Result<()> {
    tracing::warn!(folder = %folder.display(), "keeping files that do not fit the rest of the data");
    create_folder(folder)
}

/// Whether the file may be a whole table with entries from after `end`. A checkpoint is begun only once the log reaches it.
fn may_be_ahead(file: &Path, end: Position) -> bool {
    let is_ahead = || {
        if claims_too_much(file)? {
            return Ok(false);
        }
        let cache = Cache::with_capacity_bytes(0).into();
        let table = Table::recover(file.into(), Checksum::from_raw(0), 0, 0, cache, None, false, false);
        Ok(table.map_err(of_reading)?.get_highest_seqno() > end.0)
    };
    is_ahead().unwrap_or_else(|error: io::Error| !is_damage(&error))
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
