//! Remembers, in a replica's data folder, the value of each setting that gives a lifetime.
//!
//! A shorter lifetime deletes data for good, and no build sees a setting's value. So a node starts with a lower one only if
//! its environment names that very value.
//!
//! The same goes for a longer time to erase in, since that would put off the erasures that were acknowledged under the shorter.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::json_file::{read, write};

pub const FILE: &str = "lifetimes";
pub const VARIABLE: &str = "BECALM_ACCEPT_EXPIRY";
/// No setting can have this name.
const ERASE_SECONDS: &str = "erase-seconds";

/// How soon erased bytes leave a node's files, in seconds.
#[derive(Clone, Copy)]
pub struct Purges {
    /// The least of all the versions that it carries, which is what it keeps to.
    pub within: u64,
    /// That of the version that it serves.
    pub promised: Option<u64>,
}

/// `settings` are the names and values of those that give lifetimes. `accepted` is a list of `NAME=VALUE`, with commas.
pub fn remember(folder: &Path, settings: &[(&str, u64)], purges: Option<Purges>, accepted: &str) -> Result<()> {
    let path = folder.join(FILE);
    let before: BTreeMap<String, u64> = read(&path).with_context(|| {
        format!("cannot read {}. If the settings that give lifetimes are right, delete that file", path.display())
    })?;
    let mut known = before.clone();
    let is_accepted = |name: &str, value: u64| accepted.split(',').any(|it| it == format!("{name}={value}"));
    for &(name, value) in settings {
        let earlier = known.insert(name.into(), value).unwrap_or(value);
        ensure!(
            value >= earlier || is_accepted(name, value),
            "`{name}` was {earlier} and is now {value}, which deletes all that is older than the new lifetime, for good. \
             Put it back, or start the node with {VARIABLE}={name}={value} in its environment"
        );
    }
    if let Some(Purges { within, promised }) = purges {
        let earlier = known.remove(ERASE_SECONDS).filter(|_| !is_accepted(ERASE_SECONDS, within));
        if let Some(earlier) = earlier {
            ensure!(
                within <= earlier,
                "`erase` had {earlier} s to take a key out of the files, and now has {within} s, so keys that it has just erased could stay too long. \
                 Put it back; or, if it has erased none for {earlier} s with every replica up, start the node with \
                 {VARIABLE}={ERASE_SECONDS}={within} in its environment"
            );
        }
        known.extend(earlier.into_iter().chain(promised).min().map(|least| (ERASE_SECONDS.into(), least)));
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
        let starts = |days, accepted| remember(folder.path(), &[("days", days)], None, accepted).is_ok();
        assert!(starts(30, "") && starts(60, "") && starts(60, ""));
        assert!(!starts(30, "") && !starts(3, "days=30") && !starts(30, "hours=30") && starts(60, ""));
        assert!(starts(30, "hours=1,days=30") && starts(30, "") && !starts(29, "days=30"));
    }

    #[test]
    fn the_time_to_erase_in_grows_only_to_a_value_that_is_accepted() {
        let folder = tempfile::tempdir().unwrap();
        let starts = |within, promised, accepted| {
            remember(folder.path(), &[], Some(Purges { within, promised }), accepted).is_ok()
        };
        assert!(starts(60, Some(60), "") && starts(5, Some(60), "") && starts(60, Some(60), ""), "5 was never served");
        assert!(starts(30, Some(30), "") && starts(30, Some(60), "") && starts(30, None, ""), "these are rollbacks");
        assert!(!starts(60, Some(60), "") && !starts(90, Some(90), "erase-seconds=60"));
        assert!(starts(60, Some(60), "erase-seconds=60") && starts(60, Some(60), "") && !starts(61, Some(61), ""));
    }
}
