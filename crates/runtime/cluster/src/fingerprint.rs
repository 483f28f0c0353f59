//! Says how two fingerprints differ. Data of formats 18 and 19 has one, and opens only with the version that wrote it.

use std::collections::BTreeMap;

/// A few changes are enough to find the edit by.
const MOST_NAMED: usize = 5;

/// Describes what has changed between two unequal lists of named digests.
pub fn differences(before: &[(String, u64)], after: &[(String, u64)]) -> String {
    let [old, new] = [before, after].map(|all| BTreeMap::from_iter(all.iter().map(|(name, digest)| (name, digest))));
    let changed = after.iter().filter_map(|(name, digest)| match old.get(name) {
        None => Some(format!("{name} was added")),
        Some(&old) => (old != digest).then(|| format!("{name} was changed")),
    });
    let removed =
        before.iter().filter(|(name, _)| !new.contains_key(name)).map(|(name, _)| format!("{name} was removed"));
    let stayed = |all: &[(String, u64)]| {
        Vec::from_iter(
            all.iter().map(|it| it.0.clone()).filter(|name| old.contains_key(name) && new.contains_key(name)),
        )
    };
    let moved = stayed(before).into_iter().zip(stayed(after)).find(|(first, second)| first != second);
    let moved = moved.map(|(first, second)| format!("{second} was moved ahead of {first}"));
    let mut changes: Vec<_> = moved.into_iter().chain(changed).chain(removed).collect();
    if changes.len() > MOST_NAMED {
        let more = changes.drain(MOST_NAMED..).count();
        changes.push(format!("and {more} more"));
    }
    changes.join("; ")
}
