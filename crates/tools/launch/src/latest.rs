//! Whether a folder of `up` is the latest state of its cluster.
//!
//! The folder has every replica and every anchor, so nothing in it can show that it is an old copy. The witness is outside
//! it, in this user's cache: both count the cluster's starts and clean stops. A folder whose count is behind is old. A copy
//! is believed only if its count is that of the last stop. Of any other copy `up` knows nothing, so it asks.
//!
//! A crash counts no stop, so a copy from the same run has the right count. If that is written over the folder, the only trace
//! is the time at which the stamp's file last changed, which no tool can set. So the cache has that too.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, bail};
use becalm_operate::copies::{Provenance, read_json as read};
use serde::{Deserialize, Serialize};

use crate::files;

const STAMP_FILE: &str = "stamp.json";
const UNSTOPPED: &str = "is a copy of a cluster that had not been stopped";

#[derive(Serialize, Deserialize)]
struct Stamp {
    count: u64,
    is_stopped: bool,
    /// The inode of the folder of anchors, and when that was created. No tool that copies files can set these.
    place: (u64, Option<SystemTime>),
}

pub struct Witness {
    dir: PathBuf,
    /// The file that has the count.
    path: PathBuf,
}

impl Witness {
    pub fn new(dir: &Path, path: PathBuf) -> Witness {
        Witness { dir: dir.into(), path }
    }

    /// Gives `Moved` for a copy that is known to be the latest, and `None` for a folder that is no copy. Fails for any other.
    pub fn judge(&self) -> Result<Option<Provenance>> {
        let (stamp, latest, here) = (self.stamp()?, read::<u64>(&self.path)?, self.place()?);
        let doubt = match stamp {
            _ if stamp.as_ref().map(|it| it.count) < latest => {
                "is old: its cluster has since run from another copy of it"
            }
            None => return Ok(None),
            Some(stamp) if !stamp.is_stopped && self.is_overwritten(&stamp)? => UNSTOPPED,
            Some(stamp) if stamp.place == here => return Ok(None),
            Some(stamp) if !stamp.is_stopped => UNSTOPPED,
            Some(stamp) if Some(stamp.count) == latest => return Ok(Some(Provenance::Moved)),
            Some(_) => "is a copy, and this machine has no record of when its cluster last ran",
        };
        bail!(
            "{} {doubt}. Whatever it lacks could be sold or paid for again, so nothing was started. Add one of these options, once:\n  \
             --moved     if it has all that the cluster has acknowledged, or nothing else counts\n  \
             --restored  if it is a backup. Every shard is then held until you have reconciled it",
            self.dir.display()
        )
    }

    /// Whether the folder has run since this cache last counted it.
    pub fn has_run_elsewhere(&self) -> Result<bool> {
        Ok(self.stamp()?.map(|it| it.count) > read(&self.path)?)
    }

    /// Counts a start, before any node runs, or a stop, once none does. The folder is written first, so that a crash
    /// cannot leave it behind.
    pub fn count(&self, is_stopped: bool) -> Result<()> {
        let count = self.stamp()?.map(|it| it.count).max(read(&self.path)?).map_or(0, |it| it.saturating_add(1));
        let stamp = Stamp { count, is_stopped, place: self.place()? };
        files::write_durably(&self.dir.join(STAMP_FILE), &serde_json::to_vec(&stamp)?, files::ORDINARY)?;
        files::write_durably(&self.change_file(), &serde_json::to_vec(&(count, self.changed()?))?, files::ORDINARY)?;
        files::write_durably(&self.path, count.to_string().as_bytes(), files::ORDINARY)
    }

    fn is_overwritten(&self, stamp: &Stamp) -> Result<bool> {
        let (noted, now) = (read::<(u64, (i64, i64))>(&self.change_file())?, self.changed()?);
        Ok(noted.is_some_and(|(count, then)| count == stamp.count && then != now))
    }

    /// The file that has the latest stamp's count, and when that was [`changed`](Self::changed).
    fn change_file(&self) -> PathBuf {
        self.path.with_added_extension("changed")
    }

    fn changed(&self) -> Result<(i64, i64)> {
        let stamp = fs::metadata(self.dir.join(STAMP_FILE))?;
        Ok((stamp.ctime(), stamp.ctime_nsec()))
    }

    fn stamp(&self) -> Result<Option<Stamp>> {
        read(&self.dir.join(STAMP_FILE))
    }

    fn place(&self) -> Result<(u64, Option<SystemTime>)> {
        let anchors = fs::metadata(self.dir.join("anchors"))?;
        Ok((anchors.ino(), anchors.created().ok()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new folder, with the stamp of the one that it is a `copy_of`.
    fn folder(root: &Path, name: &str, copy_of: Option<&Witness>) -> Witness {
        let dir = root.join(name);
        fs::create_dir_all(dir.join("anchors")).unwrap();
        copy_of.into_iter().for_each(|it| _ = fs::copy(it.dir.join(STAMP_FILE), dir.join(STAMP_FILE)).unwrap());
        Witness::new(&dir, root.join("cache/count"))
    }

    fn verdict(witness: &Witness) -> &'static str {
        match witness.judge() {
            Ok(None) => "original",
            Ok(Some(_)) => "latest copy",
            Err(error) => ["is old", "not been stopped", "no record"]
                .into_iter()
                .find(|it| error.to_string().contains(it))
                .unwrap(),
        }
    }

    #[test]
    fn only_the_original_and_a_copy_from_the_last_stop_are_believed() {
        let root = tempfile::tempdir().unwrap();
        let (original, unstamped) = (folder(root.path(), "original", None), folder(root.path(), "unstamped", None));
        assert_eq!(verdict(&original), "original");
        original.count(false).unwrap();
        let live = folder(root.path(), "live", Some(&original));
        assert_eq!([&original, &live, &unstamped].map(verdict), ["original", "not been stopped", "is old"]);
        original.count(true).unwrap();
        let stopped = folder(root.path(), "stopped", Some(&original));
        assert_eq!([&original, &live, &stopped].map(verdict), ["original", "is old", "latest copy"]);
        stopped.count(false).unwrap();
        assert_eq!([&original, &stopped].map(verdict), ["is old", "original"]);
        live.count(false).unwrap();
        assert_eq!([&live, &stopped].map(verdict), ["original", "is old"]);
    }

    #[test]
    fn a_copy_that_is_written_over_the_folder_is_believed_only_after_a_stop() {
        for (is_stopped, expected) in [(false, "not been stopped"), (true, "original")] {
            let root = tempfile::tempdir().unwrap();
            let original = folder(root.path(), "original", None);
            original.count(is_stopped).unwrap();
            let (copy, written) = (folder(root.path(), "copy", Some(&original)), original.changed().unwrap());
            // The kernel's clock for files moves only once in some milliseconds.
            while original.changed().unwrap() == written {
                fs::copy(copy.dir.join(STAMP_FILE), original.dir.join(STAMP_FILE)).unwrap();
            }
            assert_eq!(verdict(&original), expected);
        }
    }

    #[test]
    fn without_its_cache_a_renamed_folder_is_believed_and_a_copy_is_not() {
        let root = tempfile::tempdir().unwrap();
        let original = folder(root.path(), "original", None);
        original.count(true).unwrap();
        let copy = folder(root.path(), "copy", Some(&original));
        fs::remove_file(&original.path).unwrap();
        fs::rename(&original.dir, root.path().join("renamed")).unwrap();
        assert_eq!([&folder(root.path(), "renamed", None), &copy].map(verdict), ["original", "no record"]);
    }
}
