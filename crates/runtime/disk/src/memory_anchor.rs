//! The memory anchor: a copy of a replica's anchor that lasts until its machine boots, and that no snapshot of a disk has.
//!
//! It is the proof that a disk has not been reverted in place since the node last ran, without which the replica waits for its
//! peers. It is a small file in `/dev/shm`, and is never synced. Anybody can make files there, so its name is one that no other
//! user can guess, and another user's file is not believed.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use becalm_node::{Anchor, Incarnation, Position};
use ring::digest::{SHA256, digest};

use super::files::unless_missing;
use super::origin::Origin;
use becalm_net::os::{self, mapped::MappedNumbers};

const FOLDER: &str = "/dev/shm";
const PREFIX: &str = "becalm-anchor-";
/// The owner under which an operator's word is filed. A write stamp has 0, and a node's is a hash.
const OPERATOR: u64 = 1;
/// The length of a [`Progress`], after which the file has the [`Origin`] of its anchor, and from `PATH_AT` on its path.
const PROGRESS_BYTES: usize = 32;
const PATH_AT: usize = 64;
/// A file whose anchor has gone is kept for this long after its last write, since that may only have been renamed.
const KEEP_FOR: Duration = Duration::from_secs(600);
/// A write through the mapping does not date the file, so one in this time is a system call.
const DATE_EVERY: Duration = Duration::from_secs(1);

/// The anchor on a disk that has only been used here is one of these two.
#[derive(Clone, Copy)]
pub struct Progress {
    /// Nothing later than this has been acknowledged.
    pub synced: Anchor,
    pub writing: Anchor,
}

pub struct MemoryAnchor {
    file: File,
    /// The start of the file, and when the last system call wrote there.
    mapped: Option<(MappedNumbers<4>, Instant)>,
    pub progress: Option<Progress>,
}

impl MemoryAnchor {
    /// Opens or makes the one that goes with this anchor's file.
    pub fn open(anchor: &Path, owner: u64, origin: &Origin) -> io::Result<MemoryAnchor> {
        // The node goes on without the file, which would then prove a snapshot from before this start.
        MemoryAnchor::open_at(&path_of(owner, origin)?, anchor, origin).inspect_err(|_| delete(owner, origin))
    }

    fn open_at(path: &Path, anchor: &Path, origin: &Origin) -> io::Result<MemoryAnchor> {
        // Other processes delete the same files meanwhile, and one that stays does no harm.
        all_paths()?.for_each(|path| _ = delete_if_orphaned(&path));
        let (file, bytes) = open_own(path, true)?;
        file.lock_shared()?;
        let anchor = std::path::absolute(anchor)?;
        file.write_all_at(&[&origin.encode(), anchor.as_os_str().as_bytes()].concat(), PROGRESS_BYTES as u64)?;
        file.set_len((PATH_AT + anchor.as_os_str().len()) as u64)?;
        Ok(MemoryAnchor { file, mapped: None, progress: decode(&bytes) })
    }

    /// Must be called before `anchor` is written to the disk.
    pub fn note_writing(&mut self, anchor: Anchor) -> io::Result<()> {
        self.progress.map_or(Ok(()), |before| self.write(Progress { writing: anchor, ..before }))
    }

    /// Must be called before anything up to `anchor` is acknowledged.
    pub fn note_synced(&mut self, anchor: Anchor) -> io::Result<()> {
        self.write(Progress { synced: anchor, writing: anchor })
    }

    /// Makes it say nothing, as after a boot.
    pub fn forget(&mut self) -> io::Result<()> {
        self.progress = None;
        self.file.write_all_at(&[0; PROGRESS_BYTES], 0)
    }

    fn write(&mut self, progress: Progress) -> io::Result<()> {
        self.progress = Some(progress);
        let Progress { synced, writing } = progress;
        let numbers = [synced.incarnation.0, synced.position.0, writing.incarnation.0, writing.position.0];
        if self
            .mapped
            .as_ref()
            .is_some_and(|(mapped, dated)| dated.elapsed() < DATE_EVERY && mapped.set_if_one_differs(numbers))
        {
            return Ok(());
        }
        self.file.write_all_at(numbers.map(u64::to_le_bytes).as_flattened(), 0)?;
        let mapped = self.mapped.take().map_or_else(|| MappedNumbers::of(&self.file), |(mapped, _)| Ok(mapped))?;
        self.mapped = Some((mapped, Instant::now()));
        Ok(())
    }
}

/// Deletes the memory anchor of this anchor's file, if it has one that is ours.
pub fn delete(owner: u64, origin: &Origin) {
    _ = path_of(owner, origin).and_then(fs::remove_file);
}

/// Puts the memory anchor of this anchor's file ahead of all that was ever written there, so that whatever its disk has, or
/// is reverted to, counts as old. Its node must have stopped.
pub fn outdate(owner: u64, origin: &Origin) -> io::Result<()> {
    delete(OPERATOR, origin);
    // No node believes a file that it cannot open.
    let Ok((file, bytes)) = path_of(owner, origin).and_then(|path| open_own(&path, false)) else { return Ok(()) };
    let Some(Progress { writing, .. }) = decode(&bytes) else { return Ok(()) };
    MemoryAnchor { file, mapped: None, progress: None }
        .note_synced(Anchor { position: writing.position + 1, ..writing })
}

/// Leaves a number for the next start of this anchor's node, which may run as another user than this process.
pub fn leave_word(anchor: &Path, origin: &Origin, word: u64) -> io::Result<()> {
    delete(OPERATOR, origin);
    let mut memory = MemoryAnchor::open(anchor, OPERATOR, origin)?;
    memory.note_synced(Anchor { incarnation: Incarnation::NONE, position: Position(word) })?;
    fchown(&memory.file, Some(anchor.metadata()?.uid()).filter(|_| os::user() == 0), None)
}

pub fn path_of_word(origin: &Origin) -> io::Result<PathBuf> {
    path_of(OPERATOR, origin)
}

pub fn read_word(origin: &Origin) -> Option<u64> {
    let (_, bytes) = open_own(&path_of(OPERATOR, origin).ok()?, false).ok()?;
    Some(decode(&bytes)?.synced.position.0)
}

/// Takes the proof from any original on this machine, of which a copy with this anchor is about to run.
pub fn forget_originals(owner: u64, copy: Anchor) -> io::Result<()> {
    for path in all_paths()? {
        let Ok((file, bytes)) = open_own(&path, false) else { continue };
        let Some((progress, origin)) = decode(&bytes).zip(origin_in(&bytes)) else { continue };
        if (progress.synced..=progress.writing).contains(&copy) && path == path_of(owner, &origin)? {
            MemoryAnchor { file, mapped: None, progress: None }.forget()?;
        }
    }
    Ok(())
}

fn all_paths() -> io::Result<impl Iterator<Item = PathBuf>> {
    let entries = fs::read_dir(FOLDER)?.flatten();
    Ok(entries.filter(|entry| entry.file_name().as_bytes().starts_with(PREFIX.as_bytes())).map(|entry| entry.path()))
}

fn origin_in(bytes: &[u8]) -> Option<Origin> {
    Origin::decode(bytes.get(PROGRESS_BYTES..)?)
}

/// The name has the boot id, in case the folder is on a disk after all, as it may be in a chroot.
fn path_of(owner: u64, origin: &Origin) -> io::Result<PathBuf> {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id")?;
    let hash = digest(&SHA256, &[&boot_id[..], &owner.to_le_bytes(), &origin.encode()].concat());
    let hex = String::from_iter(hash.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")));
    Ok(Path::new(FOLDER).join(format!("{PREFIX}{hex}")))
}

/// Opens and reads a file, unless another user could have written it.
fn open_own(path: &Path, creates: bool) -> io::Result<(File, Vec<u8>)> {
    let (mut options, flags) = (File::options(), libc::O_NOFOLLOW | libc::O_NONBLOCK);
    let mut file = options.read(true).write(true).create(creates).mode(0o600).custom_flags(flags).open(path)?;
    let found = file.metadata()?;
    if !found.is_file() || found.uid() != os::user() || found.mode() & 0o077 != 0 || found.nlink() > 1 {
        return Err(io::Error::new(
            ErrorKind::PermissionDenied,
            format!("{} is not this user's alone", path.display()),
        ));
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok((file, bytes))
}

fn decode(bytes: &[u8]) -> Option<Progress> {
    let numbers = bytes.as_chunks::<8>().0.first_chunk::<4>()?.map(u64::from_le_bytes);
    let at = |index: usize| Anchor { incarnation: Incarnation(numbers[index]), position: Position(numbers[index + 1]) };
    (numbers != [0; 4]).then(|| Progress { synced: at(0), writing: at(2) })
}

/// Deletes a memory anchor that no node has open, and whose anchor has gone.
fn delete_if_orphaned(path: &Path) -> io::Result<()> {
    if path.symlink_metadata()?.modified()?.elapsed().is_ok_and(|age| age > KEEP_FOR) {
        let (file, bytes) = open_own(path, false)?;
        let anchor = Path::new(OsStr::from_bytes(bytes.get(PATH_AT..).unwrap_or_default()));
        let there = unless_missing(Origin::of(anchor))?;
        if (there.is_none() || there != origin_in(&bytes)) && file.try_lock().is_ok() {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::time::SystemTime;

    use super::*;

    fn open_in(folder: &Path, name: &str) -> (io::Result<MemoryAnchor>, PathBuf) {
        let anchor = folder.join(name);
        fs::write(&anchor, "").unwrap();
        let origin = Origin::of(&anchor).unwrap();
        (MemoryAnchor::open(&anchor, 1, &origin), path_of(1, &origin).unwrap())
    }

    #[test]
    fn a_file_that_others_can_write_or_a_link_is_not_believed() {
        let folder = tempfile::tempdir().unwrap();
        let (_, path) = open_in(folder.path(), "anchor");
        fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
        assert!(open_in(folder.path(), "anchor").0.is_err());
        assert!(path.symlink_metadata().is_err(), "it could be believed at a later start");
        symlink(folder.path().join("victim"), &path).unwrap();
        assert!(open_in(folder.path(), "anchor").0.is_err() && !folder.path().join("victim").exists());
        assert!(path.symlink_metadata().is_err(), "it could be believed at a later start");
    }

    #[test]
    fn a_start_deletes_only_old_files_that_have_neither_a_node_nor_their_anchor() {
        let folder = tempfile::tempdir().unwrap();
        let names = ["running", "stopped", "just renamed", "deleted", "replaced"];
        let (mut opened, paths): (Vec<_>, Vec<_>) = names.iter().map(|name| open_in(folder.path(), name)).unzip();
        opened.truncate(1);
        for name in ["running", "just renamed", "deleted", "replaced"] {
            fs::rename(folder.path().join(name), folder.path().join(format!("{name}.away"))).unwrap();
        }
        fs::write(folder.path().join("replaced"), "").unwrap();
        for (_, path) in names.iter().zip(&paths).filter(|it| *it.0 != "just renamed") {
            File::open(path).unwrap().set_modified(SystemTime::now() - 2 * KEEP_FOR).unwrap();
        }
        open_in(folder.path(), "next").0.unwrap();
        assert_eq!(Vec::from_iter(paths.iter().map(|path| path.exists())), [true, true, true, false, false]);
    }
}
