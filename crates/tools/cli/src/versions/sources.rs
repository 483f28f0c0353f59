//! The folder `versions`, which has the sources that a folder has served, and the last few that were built there.
//!
//! Each source is in a file of its own, named after its version, and lists name them, the latest first. A source is
//! durable before any list names it, so a full disk or a power cut loses none.

use std::cmp::Reverse;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use becalm_launch::{PRIVATE, private_folder, write_durably};
use becalm_node::Version;

use super::{REMEMBERED, version_of_text};
use crate::load::{Loaded, Source};

const BUILT: &str = "built";
const SERVED: &str = "served";

pub struct Sources {
    folder: PathBuf,
    pub built: Vec<Source>,
    pub served: Vec<Source>,
    /// Whether a restore or a release before 0.5.0 wrote the folder. The data may have workflows of any source that was `built`.
    pub is_inherited: bool,
}

impl Sources {
    pub fn read(dir: &Path) -> Result<Sources> {
        let folder = dir.join("versions");
        let listed = |list: Source| list.text.lines().map(|name| Source::read(&folder.join(name))).collect();
        let list = read_if_any(&folder.join(BUILT))?;
        let is_inherited = list.is_none();
        let built: Result<_> = match list {
            Some(list) => listed(list),
            // A restore names the sources by their ages, as releases before 0.5.0 did.
            None => (0..).map_while(|age| read_if_any(&folder.join(format!("{age}.calm"))).transpose()).collect(),
        };
        let served = read_if_any(&folder.join(SERVED))?.map_or(Ok(Vec::new()), listed)?;
        Ok(Sources { built: built?, served, is_inherited, folder })
    }

    /// Adds sources that served before those which it has.
    pub fn add_earlier(&mut self, sources: impl IntoIterator<Item = Source>) {
        for source in sources {
            if self.served.iter().all(|it| it.text != source.text) {
                self.served.push(source);
            }
        }
    }

    /// Takes the cluster's word for which sources have served, and in which order. Its list has the oldest first.
    pub fn follow(&mut self, listed: &[Version]) {
        let place = |source: &Source| listed.iter().position(|&it| it == version_of_text(&source.text));
        self.add_earlier(Vec::from_iter(self.built.iter().filter(|it| place(it).is_some()).cloned()));
        self.served.sort_by_cached_key(|it| Reverse(place(it)));
    }

    /// Puts the `present` source first among those that were built, and the `last` one first among those that have served.
    pub fn add(&mut self, present: &Source, last: Option<&Source>) {
        for (list, source) in [(&mut self.built, Some(present)), (&mut self.served, last)] {
            let Some(source) = source else { continue };
            list.retain(|other| other.text != source.text);
            list.insert(0, source.clone());
        }
    }

    /// The present source, and the few that were built before it.
    pub fn recent(&self) -> &[Source] {
        &self.built[..self.built.len().min(1 + REMEMBERED)]
    }

    /// Of those that were only built, it keeps the recent ones and any that are `carried`.
    pub fn save(&self, carried: &[Loaded]) -> Result<()> {
        let is_kept =
            |(age, it): &(usize, &Source)| *age <= REMEMBERED || carried.iter().any(|own| own.source.text == it.text);
        let built = Vec::from_iter(self.built.iter().enumerate().filter(is_kept).map(|(_, it)| it.clone()));
        self.save_served()?;
        self.write(BUILT, &built)?;
        let is_listed = |old: &PathBuf| built.iter().chain(&self.served).any(|it| self.path_of(it) == *old);
        // The first is the user's own file. Any other that stays does no harm.
        let unlisted =
            self.built.iter().map(|it| &it.path).filter(|old| **old != self.built[0].path && !is_listed(old));
        unlisted.for_each(|old| _ = fs::remove_file(old));
        Ok(())
    }

    pub fn save_served(&self) -> Result<()> {
        private_folder(&self.folder)?;
        self.write(SERVED, &self.served)
    }

    fn write(&self, list: &str, sources: &[Source]) -> Result<()> {
        let mut fresh = sources.iter().filter(|source| source.path != self.path_of(source));
        fresh.try_for_each(|source| write_durably(&self.path_of(source), source.text.as_bytes(), PRIVATE))?;
        let names = String::from_iter(sources.iter().map(|source| name_of(source) + "\n"));
        write_durably(&self.folder.join(list), names.as_bytes(), PRIVATE)
    }

    fn path_of(&self, source: &Source) -> PathBuf {
        self.folder.join(name_of(source))
    }
}

/// The versions that release 0.5.0 noted in this `versions` folder as rolled back.
pub fn noted_as_rolled_back(folder: &Path) -> Result<Vec<Version>> {
    let list = if folder.is_dir() { read_if_any(&folder.join("rolled-back"))? } else { None };
    let version = |name: &str| Version::from_str_radix(name.strip_suffix(".calm")?, 16).ok();
    Ok(list.iter().flat_map(|it| it.text.lines()).filter_map(version).collect())
}

/// Whether a source is in a file that is named after its version, as it is in a `versions` folder.
pub fn is_named_by_version(source: &Source) -> bool {
    source.path.ends_with(name_of(source))
}

fn name_of(source: &Source) -> String {
    format!("{:016x}.calm", version_of_text(&source.text))
}

/// A file that cannot be read is an error, and is not taken to be absent.
pub fn read_if_any(path: &Path) -> Result<Option<Source>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => Ok(Some(Source {
            path: path.into(),
            text: text.with_context(|| format!("cannot read {}", path.display()))?,
        })),
    }
}
