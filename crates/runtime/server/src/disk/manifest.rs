//! A check of the store's list of tables. The library writes a checksum of it but never reads it, and a damaged list
//! could hide new tables behind old ones.

use std::fs;
use std::io;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

use super::errors::{damage, of_reading};
use super::files::{read_from_disk, unless_missing};

/// Returns the number of the manifest in force, unless the store is new.
pub fn check(store: &Path) -> io::Result<Option<u64>> {
    let has_tables = has_tables(store)?;
    let Some(current) = unless_missing(read_from_disk(&store.join("current")))? else {
        return if has_tables { Err(damage("the store's manifest is gone")) } else { Ok(None) };
    };
    let (version, checksum) = current.split_first_chunk().ok_or_else(|| damage("the store's manifest is cut short"))?;
    let version = u64::from_le_bytes(*version);
    let manifest = read_from_disk(&store.join(format!("v{version}"))).map_err(of_reading)?;
    let intact = checksum.starts_with(&xxh3_128(&manifest).to_le_bytes());
    if intact { Ok(Some(version)) } else { Err(damage("the store's manifest is damaged")) }
}

fn has_tables(store: &Path) -> io::Result<bool> {
    let mut found = false;
    for entry in unless_missing(fs::read_dir(store.join("tables")))?.into_iter().flatten() {
        let entry = entry?;
        // The library would call the store unrecoverable, and that would pass for damage.
        if entry.file_name().to_str().is_none_or(|name| name.parse::<u64>().is_err()) {
            return Err(io::Error::other(format!("{} is no table; move it away", entry.path().display())));
        }
        found = true;
    }
    Ok(found)
}
