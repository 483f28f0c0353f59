//! Which of a node's files may have erased bytes for longer than the program's `within`.
//!
//! The node does not know where such bytes are. It knows how old each copy of its data is, and names those that are too old.

use std::path::{Path, PathBuf};
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::DiskState;
use super::files::paths_in;
use super::leftovers::Leftovers;
use super::purge::PURGES_IN_THE_TIME;

/// The age that something had at an instant. It may be older than the machine's last start.
#[derive(Clone, Copy)]
pub struct Age(Duration, Instant);

/// For each copy of the data, how long ago a deletion may have been made that the copy still lacks.
#[derive(Default)]
pub struct Ages {
    pub within: Duration,
    pub store: Age,
    pub log: Age,
    /// This counts from when no image was pinned, since heirs and moves build on all images since then.
    pub images: Option<Age>,
    /// The folders that no purge reaches.
    others: Vec<(PathBuf, Age)>,
}

/// How far a node's purges had come when an image was asked for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Purging {
    pub within: Duration,
    /// How long before then a deletion may have been made that the image's files still lack.
    pub unpurged: Duration,
}

impl Default for Age {
    fn default() -> Age {
        Age::of(Duration::ZERO)
    }
}

impl Age {
    pub fn of(age: Duration) -> Age {
        Age(age, Instant::now())
    }

    pub fn get(self) -> Duration {
        self.0 + self.1.elapsed()
    }
}

/// `None` if the file is missing, or the clock has been set back.
pub fn age_of_file(path: &Path) -> Option<Duration> {
    path.metadata().ok()?.modified().ok()?.elapsed().ok()
}

impl Ages {
    /// The copies that are older than this many quarters of `within`.
    pub fn older_than(&self, quarters: u32, data: &Path) -> Vec<String> {
        let own = [("store", Some(self.store)), ("log", Some(self.log)), ("images", self.images)];
        let own = own.into_iter().filter_map(|(name, age)| Some((data.join(name), age?)));
        let old = own.chain(self.others.iter().cloned()).filter(|(_, age)| age.get() > self.within / 4 * quarters);
        old.map(|(path, _)| path.display().to_string()).collect()
    }

    /// `None` at a node that can have no erased keys.
    pub fn purging(&self) -> Option<Purging> {
        let unpurged = self.store.get().max(self.log.get());
        (self.within != Duration::MAX).then_some(Purging { within: self.within, unpurged })
    }

    /// Whether a purge has been due since the images began to be pinned.
    pub fn are_images_stale(&self) -> bool {
        self.images.is_some_and(|age| age.get() > self.within / PURGES_IN_THE_TIME)
    }
}

impl DiskState {
    pub(super) fn ages(&self) -> MutexGuard<'_, Ages> {
        self.ages.lock().expect("no holder panics")
    }

    /// Finds what the node has set aside, and what its machine's agent has staged or kept beside its folder.
    pub(super) fn look_for_other_copies(&self) {
        let data = &self.options.storage.data;
        let beside = copies_of_the_agent(data).into_iter();
        // Such an anchor stays for as long as the data of a replica that has retired or left.
        let anchors = self.options.storage.anchor.parent().into_iter().flat_map(paths_in).flatten();
        let beside = beside.chain(anchors.filter(|path| path.extension().is_some_and(|it| it == "withdrawn")));
        let leftovers = paths_in(&Leftovers::of(data).folder()).into_iter().flatten();
        let all = self.folder.aside.with_data().into_iter().flatten().chain(leftovers).chain(beside);
        let others = all.filter_map(|path| age_of_file(&path).map(|age| (path, Age::of(age)))).collect();
        self.ages().others = others;
    }
}

/// The folders that an agent has staged or kept beside a data folder. What it keeps of a mount point is within that.
fn copies_of_the_agent(data: &Path) -> Vec<PathBuf> {
    let is_of_the_agent = |path: &PathBuf| {
        let ending = path.extension().and_then(|it| it.to_str()).unwrap_or_default();
        ["staged-", "kept-"].iter().any(|it| ending.starts_with(it)) && path.is_dir()
    };
    let (beside, others): (Vec<_>, Vec<_>) =
        data.parent().into_iter().flat_map(paths_in).flatten().partition(is_of_the_agent);
    let kept_within = |folder: &PathBuf| {
        let is_kept = |path: &PathBuf| path.file_stem() == folder.file_name() && is_of_the_agent(path);
        Vec::from_iter(paths_in(folder).into_iter().flatten().filter(is_kept))
    };
    beside.into_iter().chain(others.iter().flat_map(kept_within)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_agent_keeps_within_a_mount_point_is_found() {
        let home = tempfile::tempdir().unwrap();
        let copies = ["pad-1/pad-1.kept-a", "pad-2/pad-2.kept-b", "pad-3.kept-c"].map(|it| home.path().join(it));
        let others = ["pad-1/store", "other/thing.kept-d"].map(|it| home.path().join(it));
        copies.iter().chain(&others).for_each(|folder| std::fs::create_dir_all(folder).unwrap());
        let mut found = copies_of_the_agent(&home.path().join("pad-1"));
        found.sort();
        assert_eq!(found, copies);
    }

    #[test]
    fn each_copy_is_named_once_it_is_too_old() {
        let hours = |hours: u64| Duration::from_secs(3600 * hours);
        let mut ages = Ages { within: hours(100), log: Age::of(hours(60)), ..Ages::default() };
        assert!(!ages.are_images_stale());
        (ages.images, ages.others) = (Some(Age::of(hours(30))), vec![("pad.kept-1".into(), Age::of(hours(80)))]);
        assert!(ages.are_images_stale());
        assert_eq!(ages.older_than(2, Path::new("pad")), ["pad/log", "pad.kept-1"]);
        assert_eq!(ages.older_than(3, Path::new("pad")), ["pad.kept-1"]);
    }
}
