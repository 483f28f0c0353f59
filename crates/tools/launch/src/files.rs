//! Ways of writing files that others may be reading.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use becalm_cluster::own_folder;

pub const ORDINARY: u32 = 0o644;
pub const PRIVATE: u32 = 0o600;
pub const EXECUTABLE: u32 = 0o755;
const PRIVATE_FOLDER: u32 = 0o700;

/// Replaces a file all at once. One that is already right keeps its time, so that cargo sees no change.
pub fn write(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    if fs::read(path).is_ok_and(|old| old == contents) {
        return Ok(());
    }
    let draft = path.with_extension(format!("draft-{}", std::process::id()));
    let attempt = || {
        open(&draft, OpenOptions::new().write(true).truncate(true).mode(mode))?.write_all(contents)?;
        anyhow::Ok(fs::rename(&draft, path)?)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}

/// The same, so that the file survives a power cut. This is for files without which the nodes' data would be of no use.
pub fn write_durably(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    create_folder(path.parent().context("a file is in a folder")?)?;
    let written = match fs::read(path).is_ok_and(|old| old == contents) {
        // Whoever wrote it may have been killed before it was synced.
        true => File::open(path).and_then(|file| file.sync_all()).and_then(|()| becalm_cluster::sync_name(path)),
        false => becalm_cluster::write_durably(path, contents, mode),
    };
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Creates the file and its folder, if need be.
pub fn open(path: &Path, options: &mut OpenOptions) -> Result<File> {
    let folder = path.parent().context("a file is in a folder")?;
    create_folder(folder)?;
    options.create(true).open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// Opens the lock file of a folder that is our own. Whoever can read a file can lock it, so nobody else can read this.
pub fn open_lock(folder: &Path) -> Result<File> {
    own_folder(folder)?;
    let file = open(&folder.join("lock"), OpenOptions::new().write(true).mode(PRIVATE))?;
    file.set_permissions(fs::Permissions::from_mode(PRIVATE))?;
    Ok(file)
}

/// A new folder is for its owner alone.
fn create_folder(path: &Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(PRIVATE_FOLDER).create(path);
    made.with_context(|| format!("cannot make {}", path.display()))
}

/// Makes the folder, or if it is there already, shuts others out of it.
pub fn private_folder(path: &Path) -> Result<()> {
    own_folder(path)?;
    let closed = fs::set_permissions(path, fs::Permissions::from_mode(PRIVATE_FOLDER));
    closed.with_context(|| format!("cannot make {} private", path.display()))
}

/// Writes these files under `root`, and removes any others from its subfolder `sources`. Of two with one path, the later counts.
pub fn mirror<'a>(root: &Path, sources: &str, files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Result<()> {
    let files: BTreeMap<PathBuf, &[u8]> = files.into_iter().map(|(path, bytes)| (root.join(path), bytes)).collect();
    files.iter().try_for_each(|(path, contents)| write(path, contents, ORDINARY))?;
    let mut folders = vec![root.join(sources)];
    while let Some(folder) = folders.pop() {
        for entry in folder.read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                folders.push(entry.path());
            } else if !files.contains_key(&entry.path()) {
                fs::remove_file(entry.path())?;
            }
        }
    }
    Ok(())
}
