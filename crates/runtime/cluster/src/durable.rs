//! The one way in which the tools write a file that a later command relies on. It is whole or absent, even after a power cut.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// Makes or replaces a file all at once, with this `mode` less the umask.
pub fn write_durably(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension(format!("draft-{}", &crate::nonce()[..8]));
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| fs::rename(&draft, path));
    written.inspect_err(|_| _ = fs::remove_file(&draft))?;
    sync_name(path)
}

/// The same for a file that must not exist, even as a link that someone has left there.
pub fn create_durably(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(_) => Err(io::Error::new(ErrorKind::AlreadyExists, "File exists")),
        Err(_) => write_durably(path, bytes, mode),
    }
}

/// Makes the name of a file or a folder durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
}
