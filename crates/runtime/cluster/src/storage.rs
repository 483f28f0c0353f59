//! Where a replica keeps its data and its anchor, and the one way in which they come to exist.
//!
//! A volume that is not mounted looks just like a new disk. So a node never makes either of the two, and does not start
//! without them. An operator, who can tell the difference, makes them with `becalm prepare`.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf, absolute};

/// The empty file that tells a data folder from a bare mount point. It outlasts the setting aside of damaged data.
const MARKER_FILE: &str = "prepared";
/// The file in a data folder that its node keeps locked while it runs.
pub const LOCK_FILE: &str = "lock";
/// The length of an anchor's file, without the note at its end of which file and disk it was written to.
pub const ANCHOR_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug)]
pub struct Storage {
    pub data: PathBuf,
    pub anchor: PathBuf,
}

impl Storage {
    /// Where `becalm up` and `becalm start` keep a node's data and anchor, given their `--dir`.
    pub fn under(dir: &Path, node: &str) -> Storage {
        Storage { data: dir.join("data").join(node), anchor: dir.join("anchors").join(node) }
    }

    /// The options that give these paths to a node, or to `becalm prepare`.
    pub fn options(&self) -> [PathBuf; 4] {
        ["--data".into(), self.data.clone(), "--anchor".into(), self.anchor.clone()]
    }

    /// Fails, with advice, unless both the data folder and the anchor exist. It writes nothing.
    pub fn check(&self) -> io::Result<()> {
        let (data, anchor) = (self.data.display(), self.anchor.display());
        let missing = match self.find()? {
            (true, true) => return Ok(()),
            (false, true) => format!("there is no data folder at {data}"),
            (true, false) => format!("there is no anchor at {anchor}"),
            (false, false) => format!("there is no data folder at {data}, and no anchor at {anchor}"),
        };
        let advice = format!(
            "If a volume is not mounted, mount it. Only if the disk is new or was replaced, run \
             `becalm prepare --data {data} --anchor {anchor}`"
        );
        Err(io::Error::new(ErrorKind::NotFound, format!("{missing}. {advice}")))
    }

    /// Whether the data folder has anything but what `prepare` and a node's lock leave there.
    pub fn has_been_used(&self) -> io::Result<bool> {
        if !self.find()?.0 {
            return Ok(false);
        }
        let entries = self.data.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.map_err(|error| with_path("list", &self.data, &error))?;
        Ok(entries.iter().any(|it| it.file_name() != MARKER_FILE && it.file_name() != LOCK_FILE))
    }

    /// Makes a blank data folder if there is none, and a blank anchor if there is none. Returns the paths that it made.
    /// Nothing is synced here, because a node syncs both before it relies on them.
    pub fn prepare(&self) -> io::Result<Vec<&Path>> {
        let (has_data, has_anchor) = self.find()?;
        let mut made = Vec::new();
        if !has_data {
            create_empty(&self.data.join(MARKER_FILE))?;
            made.push(&*self.data);
        }
        if !has_anchor {
            create_empty(&self.anchor)?;
            made.push(&*self.anchor);
        }
        Ok(made)
    }

    /// Makes what [`Storage::prepare`] has made durable, with every folder above it that this user can open.
    pub fn sync(&self) -> io::Result<()> {
        for file in [self.data.join(MARKER_FILE), self.anchor.clone()] {
            for path in file.canonicalize()?.ancestors() {
                match File::open(path).and_then(|it| it.sync_all()) {
                    // Such a folder is somebody else's, or on a read-only file system, so it was there before.
                    Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => {}
                    synced => synced.map_err(|error| with_path("sync", path, &error))?,
                }
            }
        }
        Ok(())
    }

    /// Makes the anchor blank, so that the node does not count towards a majority with data that may have been rolled
    /// back together with the anchor.
    pub fn erase_anchor(&self) -> io::Result<()> {
        let lock = create_empty(&self.data.join(LOCK_FILE))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("the node is running: stop it first"),
            TryLockError::Error(error) => error,
        })?;
        File::options().write(true).truncate(true).open(&self.anchor)?.sync_all()
    }

    /// Whether the data folder exists, and whether the anchor does.
    fn find(&self) -> io::Result<(bool, bool)> {
        if absolute(&self.anchor)?.starts_with(absolute(&self.data)?) {
            let problem = "the anchor must lie outside the data folder, or it would be rolled back with it";
            return Err(io::Error::new(ErrorKind::InvalidInput, problem));
        }
        let exists = |path: &Path| path.try_exists().map_err(|error| with_path("look for", path, &error));
        Ok((exists(&self.data.join(MARKER_FILE))?, exists(&self.anchor)?))
    }
}

/// Creates a file and the folders above it, for their owner alone. A file that exists keeps its contents.
fn create_empty(path: &Path) -> io::Result<File> {
    let create = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(path))?;
        File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
    };
    create().map_err(|error| with_path("make", path, &error))
}

fn with_path(verb: &str, path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", path.display()))
}
