//! The folders in which the tools keep binaries, data and keys. Whoever can write to one can swap what is in it.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::{getegid, geteuid};

/// Makes a folder for its owner alone. One that is there already is left as it is, and refused if another user owns it
/// or can write to it. The folders above it are trusted.
pub fn own_folder(path: &Path) -> io::Result<()> {
    // With a final `/` or `.`, even `symlink_metadata` would follow a link.
    let path = PathBuf::from_iter(std::path::absolute(path)?.components());
    let shown = path.display();
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
    made.map_err(|error| io::Error::new(error.kind(), format!("cannot make {shown}: {error}")))?;

    let (link, folder, user) = (path.symlink_metadata()?, path.metadata()?, geteuid().as_raw());
    // Many systems give each user a group of their own, with their number, and let it write to every new folder.
    let has_own_group = folder.gid() == user && getegid().as_raw() == user;
    let others_write = if has_own_group { 0o002 } else { 0o022 };
    let problem = if folder.uid() != user || ![user, 0].contains(&link.uid()) {
        "belongs to another user, who could swap what is in it: use a folder of your own"
    } else if folder.mode() & others_write != 0 {
        "can be written to by other users, who could swap what is in it: use a new folder, or `chmod go-w` this one"
    } else {
        return Ok(());
    };
    Err(io::Error::new(io::ErrorKind::PermissionDenied, format!("{shown} {problem}")))
}
