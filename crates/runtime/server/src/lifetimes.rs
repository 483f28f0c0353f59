//! Remembers, in a replica's data folder, the value of each setting that gives a lifetime.
//!
//! A shorter lifetime deletes data for good, and no build sees a setting's value. So a node starts with a lower one only if
//! its environment names that very value.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::json_file::{read, write};

pub const FILE: &str = "lifetimes";
pub const VARIABLE: &str = "BECALM_ACCEPT_EXPIRY";

/// `settings` are the names and values of those that give lifetimes. `accepted` is a list of `NAME=VALUE`, with commas.
pub fn remember(folder: &Path, settings: &[(&str, u64)], accepted: &str) -> Result<()> {
    let path = folder.join(FILE);
    let before: BTreeMap<String, u64> = read(&path).with_context(|| {
        format!("cannot read {}. If the settings that give lifetimes are right, delete that file", path.display())
    })?;
    let mut known = before.clone();
    for &(name, value) in settings {
        let earlier = known.insert(name.into(), value).unwrap_or(value);
        ensure!(
            value >= earlier || accepted.split(',').any(|it| it == format!("{name}={value}")),
            "`{name}` was {earlier} and is now {value}, which deletes all that is older than the new lifetime, for good. \
             Put it back, or start the node with {VARIABLE}={name}={value} in its environment"
        );
    }
    // A node whose disk is full must still start, and tries again at its next start.
    if known != before
        && let Err(error) = write(&path, &known)
    {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lifetimes_setting_falls_only_to_a_value_that_is_accepted_by_name() {
        let folder = tempfile::tempdir().unwrap();
        let starts = |days, accepted| remember(folder.path(), &[("days", days)], accepted).is_ok();
        assert!(starts(30, "") && starts(60, "") && starts(60, ""));
        assert!(!starts(30, "") && !starts(3, "days=30") && !starts(30, "hours=30") && starts(60, ""));
        assert!(starts(30, "hours=1,days=30") && starts(30, "") && !starts(29, "days=30"));
    }
}
