//! Notes which workflows of earlier releases may be in flight, for the next `up`, which finds the nodes stopped.
//!
//! No more of them can begin, so a note that is out of date only has too many.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;

use crate::files;

const FILE: &str = "versions/inherited";

/// The workflow versions that have been in flight at every look since this release first ran here. `None` before the first look.
pub fn inherited_workflows(dir: &Path) -> Option<BTreeSet<u64>> {
    serde_json::from_slice(&std::fs::read(dir.join(FILE)).ok()?).ok()
}

/// Notes that only workflows of these `versions` are in flight, and returns whether some may be inherited.
pub fn note(dir: &Path, mut versions: BTreeSet<u64>) -> Result<bool> {
    let before = inherited_workflows(dir);
    versions.retain(|it| before.as_ref().is_none_or(|before| before.contains(it)));
    files::write_durably(&dir.join(FILE), &serde_json::to_vec(&versions)?, files::PRIVATE)?;
    Ok(!versions.is_empty())
}
