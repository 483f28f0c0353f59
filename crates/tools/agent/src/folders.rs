//! The data folders and anchors that an agent makes, renames and deletes.
//!
//! A replica's data is written under a *staged* name, `NODE.staged-GENERATION`, on which no node is ever started.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use becalm_cluster::{Generation, LOCK_FILE, Node, Storage, nonce};

/// No node's name has a dot.
const CONDEMNED: &str = "deleted.";
const FREED_AT_ONCE: u64 = 8 << 20;
const BETWEEN_FREEINGS: Duration = Duration::from_millis(20);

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

/// Gives staged data its nodes' own names. The anchors go last, and after a crash this may be done again.
pub fn promote(dir: &Path, nodes: &[&Node]) -> io::Result<()> {
    let all = Vec::from_iter(nodes.iter().map(|node| (staged(dir, node), Storage::under(dir, &node.name))));
    let Some((_, any)) = all.first() else { return Ok(()) };
    for (from, to) in &all {
        if from.data.try_exists()? {
            if to.data.try_exists()? || to.anchor.try_exists()? {
                delete(to)?;
            }
            fs::rename(&from.data, &to.data)?;
        }
    }
    sync_parent(&any.data)?;
    all.iter().try_for_each(|(from, to)| fs::rename(&from.anchor, &to.anchor))?;
    sync_parent(&any.anchor)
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

/// Renames a data folder for [`delete_gently`], so that it is not in the way if its replica comes back meanwhile.
pub fn condemn(storage: &Storage) -> io::Result<()> {
    fs::rename(&storage.data, storage.data.with_file_name(format!("{CONDEMNED}{}", nonce())))
}

pub fn condemned(dir: &Path) -> Option<PathBuf> {
    let mut entries = dir.join("data").read_dir().ok()?.flatten();
    entries.find(|entry| entry.file_name().to_string_lossy().starts_with(CONDEMNED)).map(|entry| entry.path())
}

/// Frees a folder's space a little at a time. A file system that tells its device about many freed blocks at once makes
/// the logs' syncs wait.
pub fn delete_gently(folder: &Path) -> io::Result<()> {
    unless_missing(shorten_all(folder).and_then(|()| fs::remove_dir_all(folder)))
}

fn shorten_all(folder: &Path) -> io::Result<()> {
    for entry in folder.read_dir()? {
        let (path, metadata) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if metadata.is_dir() {
            shorten_all(&path)?;
        } else if metadata.is_file() && metadata.len() > FREED_AT_ONCE {
            let file = File::options().write(true).open(&path)?;
            fs::remove_file(&path)?;
            // A file that has another name is still somebody's.
            for steps in (0..metadata.len() / FREED_AT_ONCE).rev().filter(|_| metadata.nlink() == 1) {
                file.set_len(steps * FREED_AT_ONCE)?;
                std::thread::sleep(BETWEEN_FREEINGS);
            }
        }
    }
    Ok(())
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
