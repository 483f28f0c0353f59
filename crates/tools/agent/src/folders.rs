//! The data folders and anchors that an agent makes, renames and deletes.
//!
//! A replica's data is written under a *staged* name, `NODE.staged-GENERATION`, on which no node is ever started.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use becalm_cluster::{Generation, LOCK_FILE, Node, Storage};

pub fn staged(dir: &Path, node: &Node) -> Storage {
    Storage::under(dir, &format!("{}.staged-{}", node.name, node.generation.0))
}

/// The name and the generation of each node that has something staged.
pub fn all_staged(dir: &Path) -> Vec<(String, Generation)> {
    let entries = ["data", "anchors"].into_iter().flat_map(|folder| dir.join(folder).read_dir()).flatten().flatten();
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let (node, generation) = name.split_once(".staged-")?;
        Some((node.to_owned(), Generation(generation.parse().ok()?)))
    };
    entries.filter_map(parse).collect()
}

/// Gives staged data its node's own name. The anchor goes last, and after a crash this may be done again.
pub fn promote(dir: &Path, node: &Node) -> io::Result<()> {
    let (from, to) = (staged(dir, node), Storage::under(dir, &node.name));
    if from.data.try_exists()? {
        delete(&to)?;
        fs::rename(&from.data, &to.data)?;
    }
    sync_parent(&to.data)?;
    fs::rename(&from.anchor, &to.anchor)?;
    sync_parent(&to.anchor)
}

/// Makes whichever of the data folder and the anchor is missing, blank and durably.
pub fn prepare(storage: &Storage) -> io::Result<()> {
    storage.prepare()?;
    File::open(&storage.data)?.sync_all()?;
    sync_parent(&storage.data).and_then(|()| sync_parent(&storage.anchor))
}

/// After this no node starts on the data, and one that is running writes its anchor to a file that has no name.
pub fn remove_anchor(storage: &Storage) -> io::Result<()> {
    unless_missing(fs::remove_file(&storage.anchor))?;
    unless_missing(sync_parent(&storage.anchor))
}

pub fn delete(storage: &Storage) -> io::Result<()> {
    remove_anchor(storage)?;
    unless_missing(fs::remove_dir_all(&storage.data))
}

/// Takes the lock that a node holds while it runs, if none does.
pub fn lock(storage: &Storage) -> Option<File> {
    let file = File::options().write(true).create(true).truncate(false).open(storage.data.join(LOCK_FILE)).ok()?;
    file.try_lock().ok().map(|()| file)
}

/// The bytes of a replica's tables and its log.
pub fn size(storage: &Storage) -> u64 {
    let entries = ["store/tables", "log"].into_iter().flat_map(|folder| storage.data.join(folder).read_dir()).flatten();
    entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|file| file.len()).sum()
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
