//! The store's list of tables, read before the library reads it.
//!
//! The library writes a checksum of the list but never reads it, and a damaged list could hide new tables behind old ones.
//! It also deletes every table that is not on the list, although the list may be a backup's. And it writes the number of a
//! level's runs as one byte, without checking that it fits.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Cursor};
use std::ops::Range;
use std::path::{Path, PathBuf};

use lsm_tree::TableId;
use xxhash_rust::xxh3::xxh3_128;

use super::contents;
use super::errors::{damage, of_reading};
use super::files::{create_folder, free_name, paths_in, read_from_disk, sync, unless_missing, write_durably};

/// The folder in the store where files that are not in use wait until they are [settled](super::leftovers). It is
/// always there, so that moving them needs no space.
pub const UNLISTED: &str = "unlisted";

/// The length of a table's entry in a manifest. Its id comes first, and then a checksum's kind, that, and a sequence number.
const ENTRY: usize = 8 + 1 + 16 + 8;

/// The most runs that a manifest can list in one level.
pub const MOST_RUNS: usize = u8::MAX as usize;

/// A manifest's levels, each with its runs, newest first, and each of those with its tables' entries.
type Levels<'a> = Vec<Vec<&'a [[u8; ENTRY]]>>;

pub struct Manifest {
    pub version: u64,
    pub bytes: Vec<u8>,
}

/// Returns the manifest in force, unless the store is new.
pub fn check(store: &Path) -> io::Result<Option<Manifest>> {
    let has_tables = !tables(store)?.is_empty();
    let Some(current) = unless_missing(read_from_disk(&store.join("current")))? else {
        return if has_tables { Err(damage("the store's manifest is gone")) } else { Ok(None) };
    };
    let (version, checksum) = current.split_first_chunk().ok_or_else(|| damage("the store's manifest is cut short"))?;
    let version = u64::from_le_bytes(*version);
    let bytes = read_from_disk(&store.join(format!("v{version}"))).map_err(of_reading)?;
    let intact = checksum.starts_with(&xxh3_128(&bytes).to_le_bytes());
    if intact { Ok(Some(Manifest { version, bytes })) } else { Err(damage("the store's manifest is damaged")) }
}

/// Checks the store, and moves to [`UNLISTED`] the tables that the library would delete as it opens it. The other manifests go
/// with them, since one of those may list them.
pub fn make_safe_to_open(store: &Path) -> io::Result<()> {
    let unlisted = store.join(UNLISTED);
    create_folder(&unlisted)?;
    let Some(manifest) = check(store)? else { return Ok(()) };
    rename_lookalikes(store)?;
    let levels = manifest.levels().ok_or_else(|| io::Error::other("the store's manifest has another format"))?;
    let id = |entry: &[u8; ENTRY]| TableId::from_le_bytes(*entry.first_chunk().expect("an entry begins with an id"));
    let listed = BTreeSet::from_iter(levels.iter().flatten().copied().flatten().map(id));
    let mut strays = Vec::new();
    for (id, table) in tables(store)? {
        if !listed.contains(&id) {
            strays.push(table);
        } else if contents::claims_too_much(&table)? {
            return Err(damage(format!("{} has a damaged list of contents", table.display())));
        }
    }
    if !strays.is_empty() {
        let others = paths_in(store)?.into_iter().filter(|path| version(path).is_some_and(|it| it != manifest.version));
        for files in [others.collect(), strays] {
            files.iter().try_for_each(|file| fs::rename(file, free_name(&unlisted, file)?))?;
            sync(&unlisted)?;
        }
    }
    if levels[0].len() > MOST_RUNS { mend(store, &manifest, levels) } else { Ok(()) }
}

/// Replaces a manifest whose first level has too many runs, as disk format 26 could leave it. The oldest of those go to the
/// empty levels below, one to each, so every table keeps its place in the order. After a crash this is done again.
fn mend(store: &Path, old: &Manifest, mut levels: Levels) -> io::Result<()> {
    let empty = levels[1..].iter().take_while(|level| level.is_empty()).count();
    for level in (1..=empty).rev().take(levels[0].len() - MOST_RUNS) {
        levels[level] = Vec::from_iter(levels[0].pop());
    }
    let bytes = old.with_levels(&levels).ok_or_else(|| io::Error::other("the store's manifest has too many runs"))?;
    let kept = store.join(format!("overfull-v{}", old.version));
    tracing::warn!(old = %kept.display(), "mending the store's manifest, which lists too many runs; nothing is lost");
    write_durably(&kept, &old.bytes)?;
    let last = paths_in(store)?.iter().filter_map(|path| version(path)).fold(old.version, u64::max);
    Manifest { version: last + 1, bytes }.write_as(store, "current.new")?;
    sync(store)?;
    fs::rename(store.join("current.new"), store.join("current"))?;
    sync(store)
}

/// The version of the manifest with this path, if it is named as one.
fn version(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_prefix('v')?.parse().ok()
}

/// The library takes every file whose name begins with `v` for an old manifest, and deletes it.
fn rename_lookalikes(store: &Path) -> io::Result<()> {
    for path in paths_in(store)? {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with('v') && version(&path).is_none() && !path.is_dir() {
            let safe = free_name(store, Path::new(&format!("kept-{name}")))?;
            tracing::warn!(from = %path.display(), to = %safe.display(), "renaming a file that the store would delete");
            fs::rename(&path, safe)?;
        }
    }
    Ok(())
}

impl Manifest {
    /// Puts this manifest in force in a store that is not open, and syncs all but that folder itself.
    pub fn write(&self, store: &Path) -> io::Result<()> {
        self.write_as(store, "current")
    }

    /// Writes this manifest, and under `name` the file that would put it in force.
    fn write_as(&self, store: &Path, name: &str) -> io::Result<()> {
        // The last byte is the kind of the checksum.
        let current = [&self.version.to_le_bytes()[..], &xxh3_128(&self.bytes).to_le_bytes(), &[0]].concat();
        write_durably(&store.join(format!("v{}", self.version)), &self.bytes)?;
        write_durably(&store.join(name), &current)
    }

    /// Where the list of tables is.
    fn section(&self) -> Option<Range<usize>> {
        let archive = sfa::Reader::from_reader(&mut Cursor::new(&self.bytes)).ok()?;
        let section = archive.toc().section(b"tables")?;
        Some(section.pos() as usize..section.pos().checked_add(section.len())? as usize)
    }

    /// The library lists its tables by level, and in each level by run. If the first level's count has overflowed, the
    /// list's length shows by how much.
    fn levels(&self) -> Option<Levels<'_>> {
        let list = self.bytes.get(self.section()?)?;
        let read = |mut uncounted: usize| {
            let (mut rest, mut levels) = (list, Levels::new());
            for _level in 0..*rest.split_off_first()? {
                let runs = (0..usize::from(*rest.split_off_first()?) + std::mem::take(&mut uncounted)).map(|_| {
                    let tables = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
                    Some(rest.split_off(..tables as usize * ENTRY)?.as_chunks().0).filter(|run| !run.is_empty())
                });
                levels.push(runs.collect::<Option<_>>()?);
            }
            (rest.is_empty() && !levels.is_empty()).then_some(levels)
        };
        (0..=list.len() / ENTRY).step_by(MOST_RUNS + 1).find_map(read)
    }

    /// This manifest's bytes with the same runs in other levels, unless one has too many. No other section moves.
    fn with_levels(&self, levels: &Levels) -> Option<Vec<u8>> {
        let mut list = vec![u8::try_from(levels.len()).ok()?];
        for level in levels {
            list.push(u8::try_from(level.len()).ok()?);
            for run in level {
                list.extend(u32::try_from(run.len()).ok()?.to_le_bytes());
                list.extend(run.as_flattened());
            }
        }
        let mut bytes = self.bytes.clone();
        bytes[self.section()?].copy_from_slice(&list);
        Some(bytes)
    }
}

/// The files in the folder of tables, with the ids that they are named for.
fn tables(store: &Path) -> io::Result<Vec<(TableId, PathBuf)>> {
    let with_id = |path: PathBuf| match path.file_name().and_then(|name| name.to_str()?.parse().ok()) {
        Some(id) => Ok((id, path)),
        // The library would call the store unrecoverable, and that would pass for damage.
        None => Err(io::Error::other(format!("{} is no table; move it away", path.display()))),
    };
    paths_in(&store.join("tables"))?.into_iter().map(with_id).collect()
}
