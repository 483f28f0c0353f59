//! The folder `versions`, which has the sources that a folder has served, and the last few that were built there.
//!
//! Each source is in a file of its own, named after its version, and lists name them, the latest first. A source is
//! durable before any list names it, so a full disk or a power cut loses none.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use becalm_launch::{PRIVATE, private_folder, write_durably};

use super::REMEMBERED;
use crate::load::Source;

const BUILT: &str = "built";
const SERVED: &str = "served";
const ROLLED_BACK: &str = "rolled-back";
const SUCCESSORS: &str = "successors";

pub struct Sources {
    folder: PathBuf,
    pub built: Vec<Source>,
    pub served: Vec<Source>,
    /// The names of those that have served, and were rolled back.
    rolled_back: BTreeSet<String>,
    /// The names of those that were built to follow the one that served last.
    successors: BTreeSet<String>,
}

impl Sources {
    pub fn read(dir: &Path) -> Result<Sources> {
        let folder = dir.join("versions");
        let listed = |list: Source| list.text.lines().map(|name| Source::read(&folder.join(name))).collect();
        let built: Result<_> = match read_if_any(&folder.join(BUILT))? {
            Some(list) => listed(list),
            // A restore names the sources by their ages, as releases before 0.5.0 did.
            None => (0..).map_while(|age| read_if_any(&folder.join(format!("{age}.calm"))).transpose()).collect(),
        };
        let served = read_if_any(&folder.join(SERVED))?.map_or(Ok(Vec::new()), listed)?;
        let names = |list: &str| -> Result<_> {
            Ok(read_if_any(&folder.join(list))?.iter().flat_map(|list| list.text.lines().map(String::from)).collect())
        };
        let (rolled_back, successors) = (names(ROLLED_BACK)?, names(SUCCESSORS)?);
        Ok(Sources { built: built?, served, rolled_back, successors, folder })
    }

    /// Notes that `present` is built to follow `kept`, before that is [added](Sources::add). Gives the earlier builds that were
    /// too. Any of them may have been served, and rolled back.
    pub fn add_successor(&mut self, kept: &Source, present: &Source) -> impl Iterator<Item = &Source> + use<'_> {
        if self.served.first().is_none_or(|last| last.text != kept.text) {
            self.successors.clear();
        }
        self.successors.insert(name_of(present));
        self.built.iter().filter(|source| self.successors.contains(&name_of(source)))
    }

    pub fn is_rolled_back(&self, source: &Source) -> bool {
        self.rolled_back.contains(&name_of(source))
    }

    pub fn set_rolled_back(&mut self, source: &Source, is_rolled_back: bool) {
        self.rolled_back.remove(&name_of(source));
        self.rolled_back.extend(is_rolled_back.then(|| name_of(source)));
    }

    /// Puts the `present` source first among those that were built, and the `last` one first among those that have served.
    pub fn add(&mut self, present: &Source, last: Option<&Source>) {
        for (list, source) in [(&mut self.built, Some(present)), (&mut self.served, last)] {
            let Some(source) = source else { continue };
            list.retain(|other| other.text != source.text);
            list.insert(0, Source { path: source.path.clone(), text: source.text.clone() });
        }
    }

    /// The present source, and the few that were built before it.
    pub fn recent(&self) -> &[Source] {
        &self.built[..self.built.len().min(1 + REMEMBERED)]
    }

    pub fn save(&self) -> Result<()> {
        private_folder(&self.folder)?;
        for (list, names) in [(ROLLED_BACK, &self.rolled_back), (SUCCESSORS, &self.successors)] {
            let names = String::from_iter(names.iter().map(|name| format!("{name}\n")));
            if !names.is_empty() || self.folder.join(list).exists() {
                write_durably(&self.folder.join(list), names.as_bytes(), PRIVATE)?;
            }
        }
        let path = |source: &Source| self.folder.join(name_of(source));
        let mut unlisted = Vec::from_iter(self.built.iter().map(|source| source.path.clone()));
        for (list, sources) in [(SERVED, &self.served[..]), (BUILT, self.recent())] {
            let mut fresh = sources.iter().filter(|source| source.path != path(source));
            fresh.try_for_each(|source| write_durably(&path(source), source.text.as_bytes(), PRIVATE))?;
            let names = String::from_iter(sources.iter().map(|source| name_of(source) + "\n"));
            write_durably(&self.folder.join(list), names.as_bytes(), PRIVATE)?;
            unlisted.retain(|old| sources.iter().all(|source| path(source) != *old));
        }
        // The first is the user's own file. Any other that stays does no harm.
        unlisted.iter().filter(|&old| *old != self.built[0].path).for_each(|old| _ = fs::remove_file(old));
        Ok(())
    }
}

fn name_of(source: &Source) -> String {
    format!("{:016x}.calm", xxhash_rust::xxh3::xxh3_64(source.text.as_bytes()))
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
