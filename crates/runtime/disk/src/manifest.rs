//! The store's list of tables, read before the library reads it.
//!
//! The library writes a checksum of the list but never reads it, and a damaged list could hide new tables behind old ones.
//! It also deletes every table that is not on the list, although the list may be a backup's.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Cursor};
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
    let listed = manifest.tables().ok_or_else(|| io::Error::other("the store's manifest has another format"))?;
    let mut strays = Vec::new();
    for (id, table) in tables(store)? {
        if !listed.contains(&id) {
            strays.push(table);
        } else if contents::claims_too_much(&table)? {
            return Err(damage(format!("{} has a damaged list of contents", table.display())));
        }
    }
    if strays.is_empty() {
        return Ok(());
    }
    let others = paths_in(store)?.into_iter().filter(|path| version(path).is_some_and(|it| it != manifest.version));
    for files in [others.collect(), strays] {
        files.iter().try_for_each(|file| fs::rename(file, free_name(&unlisted, file)?))?;
        sync(&unlisted)?;
    }
    Ok(())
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
        // The last byte is the kind of the checksum.
        let current = [&self.version.to_le_bytes()[..], &xxh3_128(&self.bytes).to_le_bytes(), &[0]].concat();
        write_durably(&store.join(format!("v{}", self.version)), &self.bytes)?;
        write_durably(&store.join("current"), &current)
    }

    /// The library lists its tables by level, and in each level by run.
    fn tables(&self) -> Option<BTreeSet<TableId>> {
        let archive = sfa::Reader::from_reader(&mut Cursor::new(&self.bytes)).ok()?;
        let section = archive.toc().section(b"tables")?;
        let mut rest = self.bytes.get(section.pos() as usize..)?.get(..section.len() as usize)?;
        let mut ids = BTreeSet::new();
        for _level in 0..*rest.split_off_first()? {
            for _run in 0..*rest.split_off_first()? {
                for _table in 0..u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) {
                    ids.insert(TableId::from_le_bytes(*rest.split_off(..ENTRY)?.first_chunk()?));
                }
            }
        }
        rest.is_empty().then_some(ids)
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
