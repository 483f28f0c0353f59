//! The folders in which the tools keep binaries, data and keys. Whoever can write to one can swap what is in it.

use std::fs::{DirBuilder, Metadata};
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

/// Refuses a file that is to be run or trusted, if other users can write to it or replace it in its folder. It may belong to
/// another user, such as the one who installs releases. The folders further up are trusted.
pub fn check_unswappable(file: &Path) -> io::Result<()> {
    for path in [std::path::absolute(file)?, file.canonicalize()?] {
        let above = path.parent().unwrap_or(&path);
        let (entry, folder) = (path.symlink_metadata()?, above.metadata()?);
        // In a sticky folder only an entry's owner can replace it, but anybody could have made it.
        let is_guarded = folder.mode() & 0o1000 != 0 && [geteuid().as_raw(), 0].contains(&entry.uid());
        let exposed = match () {
            () if strangers_can_write(&folder) && !is_guarded => above,
            () if strangers_can_write(&entry) && !entry.is_symlink() => &path,
            () => continue,
        };
        let shown = exposed.display();
        let problem =
            format!("{shown} can be written to by other users, who could so take the nodes over: `chmod go-w` it");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
    }
    Ok(())
}

/// An operator's own files have whatever mode the umask gives, so their owner's group and our own may write to them.
fn strangers_can_write(entry: &Metadata) -> bool {
    entry.mode() & if [entry.uid(), getegid().as_raw()].contains(&entry.gid()) { 0o002 } else { 0o022 } != 0
}
