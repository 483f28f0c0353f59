//! Keys of any length. The tree takes at most 64 KiB, and a program may let its clients choose longer ones.
//!
//! A long key is stored as its start and a hash of the whole, and goes in front of its value. So long keys with one
//! start are scanned in the order of their hashes, which the node does not mind.

use std::borrow::Cow;

use lsm_tree::Slice;
use ring::digest::{SHA256, digest};

const LONGEST: usize = 512;

/// It holds of the node's key and of the stored one alike.
pub fn is_long(key: &[u8]) -> bool {
    key.len() > LONGEST
}

pub fn stored(key: &[u8]) -> Cow<'_, [u8]> {
    match key.len() {
        0..=LONGEST => Cow::Borrowed(key),
        _ => Cow::Owned([&key[..LONGEST], digest(&SHA256, key).as_ref()].concat()),
    }
}

/// Turns entries that are sorted by the node's keys into the entries to store, sorted by their stored keys. An empty
/// value, which deletes its key, stays empty.
pub fn fold<K: AsRef<[u8]>, V: AsRef<[u8]>>(
    entries: impl Iterator<Item = (K, V)>,
) -> impl Iterator<Item = (Slice, Slice)> {
    let (mut entries, mut run) = (entries.peekable(), Vec::new());
    std::iter::from_fn(move || {
        if run.is_empty() {
            while let Some((key, value)) = entries.next_if(|(key, _)| key.as_ref().len() > LONGEST) {
                let (key, value) = (key.as_ref(), value.as_ref());
                let value = match value {
                    [] => Vec::new(),
                    _ => [&(key.len() as u32).to_le_bytes(), key, value].concat(),
                };
                run.push((Slice::from(&*stored(key)), Slice::from(value)));
            }
            run.sort_unstable_by(|a, b| b.0.cmp(&a.0));
        }
        run.pop().or_else(|| entries.next().map(|(key, value)| (key.as_ref().into(), value.as_ref().into())))
    })
}

/// Recovers the node's key and value from the stored ones.
pub fn unfold<'a>(key: &'a [u8], value: &'a [u8]) -> (&'a [u8], &'a [u8]) {
    match value.split_first_chunk() {
        Some((length, rest)) if key.len() > LONGEST => rest.split_at(u32::from_le_bytes(*length) as usize),
        _ => (key, value),
    }
}
