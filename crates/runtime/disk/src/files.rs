//! Folders that survive a power cut, and files that only their owner can read.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use super::errors::failed_sync;
use becalm_net::os;

/// Syncs a file or a folder.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all().map_err(failed_sync)
}

/// Reads a file that an earlier process may have left unsynced, so that what is read will survive a power cut.
pub fn read_durably(path: &Path) -> io::Result<Vec<u8>> {
    sync(path)?;
    // After a sync has failed, the system may go on showing bytes that it will never write.
    read_from_disk(path)
}

/// Reads a file from the disk itself, and not from the page cache.
pub fn read_from_disk(path: &Path) -> io::Result<Vec<u8>> {
    os::evict(&File::open(path)?);
    fs::read(path)
}

/// Creates a file that only its owner can read, in place of any other with that name.
pub fn create_private(path: &Path) -> io::Result<File> {
    // The other may have a second name, under which it must not change.
    unless_missing(fs::remove_file(path))?;
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// Writes a new private file, and syncs it but not its folder.
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = create_private(path)?;
    file.write_all(bytes)?;
    file.sync_all().map_err(failed_sync)
}

/// Creates a folder and its parents, durably.
pub fn create_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    sync_parents(path)
}

/// Makes the name of a file or folder durable. That it exists proves nothing: whoever made it may not have synced it.
pub fn sync_parents(path: &Path) -> io::Result<()> {
    let (path, device) = (std::path::absolute(path)?, fs::metadata(path)?.dev());
    for parent in path.ancestors().skip(1) {
        if fs::metadata(parent)?.dev() != device {
            break;
        }
        match sync(parent) {
            // Then it is not of this user's making.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
            other => other?,
        }
    }
    Ok(())
}

/// Keeps other users out of a file or folder that something else, such as a backup tool, may have made. What the node
/// makes is private from the start.
pub fn make_private(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.mode();
    if mode & 0o077 != 0
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(mode & !0o077))
    {
        tracing::warn!(%error, path = %path.display(), "cannot keep other users out");
    }
    Ok(())
}

/// What is in a folder, which may be missing.
pub fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    unless_missing(fs::read_dir(folder))?.into_iter().flatten().map(|entry| Ok(entry?.path())).collect()
}

/// A path in `folder` to which `file` can be moved without replacing another. It has the same name if that is free.
pub fn free_name(folder: &Path, file: &Path) -> io::Result<PathBuf> {
    let name = file.file_name().expect("it is a file").to_string_lossy();
    let (mut path, mut copies) = (folder.join(&*name), 1);
    while path.try_exists()? {
        copies += 1;
        path = folder.join(format!("{name}.{copies}"));
    }
    Ok(path)
}

/// The bytes of a file, or of all that is in a folder.
pub fn size(path: &Path) -> io::Result<u64> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() { fs::read_dir(path)?.map(|entry| size(&entry?.path())).sum() } else { Ok(metadata.len()) }
}

pub fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
