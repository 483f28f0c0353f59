//! The data folders and anchors that an agent makes, renames and deletes.
//!
//! No node is ever started on any of these names, since no node's name has a dot:
//!
//! ```text
//! NODE.staged-GENERATION   data that is being written, and its anchor
//! NODE.withdrawn           the anchor of a replica that must not run here again. It may have the end of the log
//! NODE.kept-NONCE          data that has been set aside for an operator, and its anchor
//! ```
//!
//! A data folder that is a mount point cannot be renamed, so what is kept of it gets the last of these names within it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use becalm_cluster::{Generation, LOCK_FILE, Map, Node, Storage, nonce, write_durably};
use becalm_disk::image::Contents;
use becalm_node::NodeId;

use crate::heirs::Estate;
use crate::leftovers::{History, Proof};

const KEPT: &str = ".kept-";
/// Agents of disk format 21 and earlier gave a folder a name that begins so before they deleted it.
const HALF_DELETED: &str = "deleted.";
/// The file in a data folder that has [`History::Of`].
const HISTORY_FILE: &str = "founding";
/// The file in a data folder that has the last map by which its replica lived, if its machine missed the recut.
pub const EARLIER_MAP: &str = "earlier.map";
/// A data folder that is a whole volume has this, which is the file system's own.
const LOST_AND_FOUND: &str = "lost+found";
const FREED_AT_ONCE: u64 = 8 << 20;
const BETWEEN_FREEINGS: Duration = Duration::from_millis(20);

pub fn staged(dir: &Path, node: &Node) -> Storage {
    Storage::under(dir, &format!("{}.staged-{}", node.name, node.generation.0))
}

/// The name and the generation of each node that has something staged.
pub fn all_staged(dir: &Path) -> BTreeSet<(String, Generation)> {
    let entries = ["data", "anchors"].into_iter().flat_map(|folder| dir.join(folder).read_dir()).flatten().flatten();
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let (node, generation) = name.split_once(".staged-")?;
        Some((node.to_owned(), Generation(generation.parse().ok()?)))
    };
    entries.filter_map(parse).collect()
}

/// Where the data of a living replica is, while that has yet to get the replica's own name: staged, or still its sources'.
pub fn forerunners(dir: &Path, map: &Map, id: NodeId) -> Vec<Storage> {
    let sources = Estate::of_heir(map, id).into_iter().flat_map(|estate| estate.sources);
    let sources = sources.map(|source| Storage::under(dir, &map.nodes[source as usize].name));
    let arrivals = map.moves.iter().filter(|open| open.node == id).map(|open| &open.to);
    let staged = arrivals.chain([&map.nodes[id as usize]]).map(|node| staged(dir, node));
    sources.chain(staged).filter(|storage| storage.anchor.exists()).collect()
}

/// Whether an heir's sources are all in this folder, so that its agent will write it.
pub fn has_sources(dir: &Path, map: &Map, heir: NodeId) -> bool {
    let is_here = |&source: &NodeId| Storage::under(dir, &map.nodes[source as usize].name).check().is_ok();
    Estate::of_heir(map, heir).is_some_and(|estate| estate.sources.iter().all(is_here))
}

/// Gives staged data its nodes' own names. The anchors go last, and after a crash this may be done again.
pub fn promote(dir: &Path, nodes: &[&Node]) -> io::Result<()> {
    let all = Vec::from_iter(nodes.iter().map(|node| (staged(dir, node), Storage::under(dir, &node.name))));
    let Some((_, any)) = all.first() else { return Ok(()) };
    for (from, to) in &all {
        match from.check() {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            whole => whole?,
        }
        match history(to)? {
            History::Blank if !has_any(to) => {}
            History::Blank => delete(to)?,
            History::Of(_) | History::Unknown => drop(set_aside(to)?),
        }
        fs::rename(&from.data, &to.data)?;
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

/// After this no node starts on the data. One that is running goes on writing to the anchor.
pub fn withdraw_anchor(storage: &Storage) -> io::Result<()> {
    unless_missing(fs::rename(&storage.anchor, withdrawn_anchor(storage)))?;
    unless_missing(sync_parent(&storage.anchor))
}

/// See [`becalm_disk::outdate`]. A snapshot of the disk would undo the withdrawal of an anchor, but not this.
pub fn outdate(storage: &Storage) -> io::Result<()> {
    [&storage.anchor, &withdrawn_anchor(storage)].into_iter().try_for_each(|it| becalm_disk::outdate(&storage.data, it))
}

pub fn withdrawn_anchor(storage: &Storage) -> PathBuf {
    storage.anchor.with_added_extension("withdrawn")
}

/// Whether staged data has been finished, so that a node could start on it. Nothing can open a mere draft.
pub fn is_whole(staged: &Storage) -> bool {
    !matches!(Contents::of(&staged.data), Ok(Contents::Nothing | Contents::Draft))
}

/// Fails unless staged data can be given the name of this data folder, which has nothing of a replica's.
pub fn make_way(storage: &Storage) -> io::Result<()> {
    unless_missing(fs::remove_dir(&storage.data))
}

/// Deletes what is blank or a draft, or is about to be written again from the same sources. What is kept within it stays.
pub fn delete(storage: &Storage) -> io::Result<()> {
    unless_missing(fs::remove_file(&storage.anchor))?;
    unless_missing(sync_parent(&storage.anchor))?;
    if storage.data.read_dir().into_iter().flatten().flatten().any(|entry| is_kept(&entry.path())) {
        return clear(&storage.data, &[]);
    }
    unless_missing(fs::remove_dir_all(&storage.data))
}

/// Whether anything is left of a replica's data or its anchor.
pub fn has_any(storage: &Storage) -> bool {
    let has_data = contents(&storage.data).map_or(true, |paths| !paths.is_empty());
    has_data || storage.anchor.exists() || withdrawn_anchor(storage).exists()
}

pub fn note_history(storage: &Storage, founding: u64) -> io::Result<()> {
    let (path, note) = (storage.data.join(HISTORY_FILE), format!("{founding:016x}\n"));
    if fs::read(&path).is_ok_and(|it| it == note.as_bytes()) {
        Ok(())
    } else {
        write_durably(&path, note.as_bytes(), 0o600)
    }
}

pub fn history(storage: &Storage) -> io::Result<History> {
    let has_none = |folder: &str| contents(&storage.data.join(folder)).map(|paths| paths.is_empty());
    let logged = contents(&storage.data.join("log"))?.into_iter().map(|segment| Ok(segment.metadata()?.len()));
    if logged.sum::<io::Result<u64>>()? == 0
        && has_none("store/tables")?
        && has_none("damaged")?
        && has_none("leftovers")?
    {
        return Ok(History::Blank);
    }
    let note = fs::read_to_string(storage.data.join(HISTORY_FILE)).unwrap_or_default();
    Ok(u64::from_str_radix(note.trim(), 16).map_or(History::Unknown, History::Of))
}

/// Moves data and its anchors out of every replica's way, and returns the data's new path.
pub fn set_aside(storage: &Storage) -> io::Result<PathBuf> {
    let suffix = format!("{KEPT}{}", &nonce()[..8]);
    let kept = |path: &Path| PathBuf::from(std::ffi::OsString::from_iter([path.as_os_str(), suffix.as_ref()]));
    let rename = |path: &Path| unless_missing(fs::rename(path, kept(path)).and_then(|()| sync_parent(path)));
    rename(&storage.anchor).and_then(|()| rename(&withdrawn_anchor(storage)))?;
    match rename(&storage.data) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            let within = |folder: &Path, path: &Path| folder.join(path.file_name().expect("it has a name"));
            let (paths, folder) = (contents(&storage.data)?, kept(&within(&storage.data, &storage.data)));
            fs::create_dir(&folder)?;
            paths.iter().try_for_each(|path| fs::rename(path, within(&folder, path)))?;
            File::open(&folder)?.sync_all().and_then(|()| sync_parent(&folder)).map(|()| folder)
        }
        renamed => renamed.map(|()| kept(&storage.data)),
    }
}

/// The data folders that have been set aside.
pub fn kept(dir: &Path) -> Vec<PathBuf> {
    let within = data_folders(dir, |name| !name.contains(KEPT)).flat_map(|it| it.read_dir()).flatten().flatten();
    data_folders(dir, |_| true).chain(within.map(|entry| entry.path())).filter(|path| is_kept(path)).collect()
}

fn is_kept(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().contains(KEPT))
}

pub fn half_deleted(dir: &Path) -> Option<PathBuf> {
    data_folders(dir, |name| name.starts_with(HALF_DELETED) && !name.contains(KEPT)).next()
}

fn data_folders(dir: &Path, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = PathBuf> {
    let entries = dir.join("data").read_dir().into_iter().flatten().flatten();
    entries.filter(move |entry| is_wanted(&entry.file_name().to_string_lossy())).map(|entry| entry.path())
}

pub fn finish_deleting(dir: &Path) -> io::Result<()> {
    half_deleted(dir).iter().try_for_each(|folder| clear(folder, &[]))
}

/// Deletes a replica's data, whose lock the caller holds, and its withdrawn anchor. The proof says nothing of what the replica
/// had set aside. If there is any such data, it is kept, and this returns where.
pub fn delete_gently(storage: &Storage, proof: &Proof) -> io::Result<Option<PathBuf>> {
    let spared = other_data(storage)?;
    delete_withdrawn_anchor(storage, proof)?;
    unless_missing(clear(&storage.data, &spared))?;
    (!spared.is_empty()).then(|| set_aside(storage)).transpose()
}

/// The folders in which a replica has set aside what its peers may lack.
fn other_data(storage: &Storage) -> io::Result<Vec<PathBuf>> {
    let founding = if let History::Of(founding) = history(storage)? { Some(founding) } else { None };
    becalm_disk::folders_with_other_data(&storage.data, founding)
}

/// Whether a replica that has been placed here again has the anchor of its earlier stay beside its new one. That does not count
/// until the folder names its history, nor while the replica has set data aside, to which the old anchor may belong.
pub fn has_earlier_anchor(storage: &Storage) -> bool {
    withdrawn_anchor(storage).exists()
        && storage.anchor.exists()
        && matches!(history(storage), Ok(History::Of(_)))
        && other_data(storage).is_ok_and(|it| it.is_empty())
}

/// If it is a link, this deletes its file too, unless that is also the present anchor's.
pub fn delete_withdrawn_anchor(storage: &Storage, _: &Proof) -> io::Result<()> {
    let (anchor, present) = (withdrawn_anchor(storage), fs::canonicalize(&storage.anchor).ok());
    let delete = |file: PathBuf| if present.as_ref() == Some(&file) { Ok(()) } else { fs::remove_file(file) };
    unless_missing(fs::canonicalize(&anchor).and_then(delete))?;
    unless_missing(fs::remove_file(&anchor))
}

/// Frees a folder's space a little at a time. A file system that tells its device about many freed blocks at once makes
/// the logs' syncs wait.
///
/// The folder may be a link or a mount point, so it is emptied where it is. The note of its history goes last, since what a
/// crash leaves is judged again. If anything in it is `spared`, the folder stays.
fn clear(folder: &Path, spared: &[PathBuf]) -> io::Result<()> {
    let mut paths = contents(folder)?;
    paths.retain(|path| !spared.contains(path));
    shorten_all(&paths)?;
    paths.retain(|path| path.symlink_metadata().is_ok());
    paths.sort_by_key(|path| (path.ends_with(HISTORY_FILE), path.is_dir()));
    for path in paths {
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    if !spared.is_empty() {
        return Ok(());
    }
    match if folder.is_symlink() { fs::remove_file(folder) } else { fs::remove_dir(folder) } {
        Err(error) if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::DirectoryNotEmpty) => Ok(()),
        removed => removed,
    }
}

/// What a folder has of a replica's. One that is missing has nothing.
fn contents(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match folder.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => {
            let paths = entries?.map(|entry| Ok(entry?.path()));
            paths
                .filter(|path| !path.as_ref().is_ok_and(|path| path.ends_with(LOST_AND_FOUND) || is_kept(path)))
                .collect()
        }
    }
}

fn shorten_all(paths: &[PathBuf]) -> io::Result<()> {
    for path in paths {
        let metadata = path.symlink_metadata()?;
        if metadata.is_dir() {
            shorten_all(&contents(path)?)?;
        } else if metadata.is_file() && metadata.len() > FREED_AT_ONCE {
            let file = File::options().write(true).open(path)?;
            fs::remove_file(path)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    fn with_data(storage: Storage, text: &str) -> Storage {
        storage.prepare().unwrap();
        fs::create_dir(storage.data.join("log")).unwrap();
        fs::write(storage.data.join("log/1"), text).unwrap();
        storage
    }

    #[test]
    fn data_that_is_in_the_way_of_staged_data_is_kept() {
        let (home, node) = (tempfile::tempdir().unwrap(), Node { name: "store-1".into(), ..Node::default() });
        let own = with_data(Storage::under(home.path(), &node.name), "old");
        with_data(staged(home.path(), &node), "new");
        promote(home.path(), &[&node]).unwrap();
        let logs = [&own.data, &kept(home.path())[0]].map(|data| fs::read_to_string(data.join("log/1")).unwrap());
        assert_eq!(logs, ["new", "old"]);
    }

    #[test]
    fn what_is_kept_within_a_blank_folder_outlives_its_deletion_and_bars_a_move() {
        let home = tempfile::tempdir().unwrap();
        let storage = with_data(Storage::under(home.path(), "store-1"), "");
        let within = storage.data.join("store-1.kept-1");
        fs::create_dir(&within).and_then(|()| fs::write(within.join("only-copy"), "old")).unwrap();
        delete(&storage).unwrap();
        assert!(within.join("only-copy").exists() && !has_any(&storage) && make_way(&storage).is_err());
        fs::remove_dir_all(within).unwrap();
        assert!(make_way(&storage).is_ok() && !storage.data.exists());
    }

    #[test]
    fn a_data_folder_that_is_a_link_is_emptied_on_its_volume() {
        let home = tempfile::tempdir().unwrap();
        let (storage, volume) = (with_data(Storage::under(home.path(), "store-1"), "old"), home.path().join("volume"));
        fs::rename(&storage.data, &volume).unwrap();
        std::os::unix::fs::symlink(&volume, &storage.data).unwrap();
        clear(&storage.data, &[]).unwrap();
        assert!(volume.read_dir().unwrap().next().is_none() && !storage.data.is_symlink());
    }
}
