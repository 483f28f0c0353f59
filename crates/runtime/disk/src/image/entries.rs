//! The entries of an image's checkpoint, and how they differ from those of an earlier one.

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use becalm_node::Position;
use lsm_tree::merge::Merger;
use lsm_tree::{Cache, Checksum, DescriptorTable, InternalValue, Slice, Table};

use super::super::contents::claims_too_much;
use super::super::errors::{damage, of_reading};
use super::Image;
use super::manifest::ImageFile;

/// The tables are read once and in order, so the cache is only for their indexes.
const CACHE_BYTES: u64 = 1 << 20;
/// A merge reads one table of each run at a time.
const OPEN_FILES: usize = 64;

/// What has changed between two checkpoints of one history. Only the tables that the two do not share are read.
pub struct Difference {
    since: Position,
    added: Runs,
    removed: Runs,
}

struct Runs(Vec<Vec<Table>>);

impl Difference {
    /// With no `earlier` image, that is all of `later`.
    pub fn between(earlier: Option<&Image>, later: &Image) -> io::Result<Difference> {
        Ok(Difference {
            since: earlier.map_or(Position(0), |it| it.manifest.checkpoint),
            added: Runs::open(later, earlier)?,
            removed: earlier.map_or(Ok(Runs(Vec::new())), |earlier| Runs::open(earlier, Some(later)))?,
        })
    }

    /// The keys that have changed, in order and as they are stored, with their values. That of a deleted key is empty.
    pub fn within(&self, keys: &Range<Slice>) -> impl Iterator<Item = io::Result<(Slice, Slice)>> + use<'_> {
        self.within_passing(keys, |_| {})
    }

    /// The same, but tells `pass` the bytes of each entry that it passes over, since a compaction has only moved that.
    pub fn within_passing<P: Fn(usize)>(
        &self,
        keys: &Range<Slice>,
        pass: P,
    ) -> impl Iterator<Item = io::Result<(Slice, Slice)>> + use<'_, P> {
        let (mut added, mut removed) = (self.added.newest(keys).peekable(), self.removed.newest(keys).peekable());
        std::iter::from_fn(move || {
            loop {
                let is_next = |old: &io::Result<InternalValue>| match (old, added.peek()) {
                    (Ok(old), Some(Ok(new))) => old.key.user_key < new.key.user_key,
                    (Ok(_), Some(Err(_))) => false,
                    (Err(_), _) | (_, None) => true,
                };
                match removed.next_if(is_next) {
                    // Compaction drops a tombstone along with all that it covers. So a value that has left the store, with
                    // nothing in its place, is the only trace of that deletion.
                    Some(Ok(old)) if !old.is_tombstone() => return Some(Ok((old.key.user_key, Slice::empty()))),
                    Some(Ok(_)) => continue,
                    Some(Err(error)) => return Some(Err(error)),
                    None => {}
                }
                let new = match added.next()? {
                    Ok(new) => new,
                    Err(error) => return Some(Err(error)),
                };
                removed.next_if(|old| old.as_ref().is_ok_and(|old| old.key.user_key == new.key.user_key));
                // An entry's sequence number is the position of the checkpoint that wrote it.
                if new.key.seqno > self.since.0 && !(new.is_tombstone() && self.since == Position(0)) {
                    return Some(Ok((new.key.user_key, new.value)));
                }
                pass(new.key.user_key.len() + new.value.len());
            }
        })
    }
}

impl Runs {
    /// Opens the tables of `image` that `other` lacks.
    fn open(image: &Image, other: Option<&Image>) -> io::Result<Runs> {
        let shared: HashSet<_> = other.iter().flat_map(|it| it.manifest.files()).collect();
        let (cache, files) =
            (Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)), Arc::new(DescriptorTable::new(OPEN_FILES)));
        let open = |file: &ImageFile| {
            let path = file.path(&image.folder);
            let refusal =
                |error: io::Error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()));
            if claims_too_much(&path).map_err(of_reading).map_err(refusal)? {
                return Err(refusal(damage("its list of contents is damaged")));
            }
            let (sum, files) = (Checksum::from_raw(file.sum), Some(files.clone()));
            let table = Table::recover(path.clone(), sum, 0, 0, cache.clone(), files, false, false);
            let table = table.map_err(of_reading).map_err(refusal)?;
            if Some(table.id()) == file.name.table() { Ok(table) } else { Err(refusal(damage("it is another table"))) }
        };
        let run = |run: &Vec<ImageFile>| run.iter().filter(|file| !shared.contains(file)).map(open).collect();
        image.manifest.runs.iter().map(run).collect::<io::Result<_>>().map(Runs)
    }

    /// The newest entry of each key, which may be a tombstone.
    fn newest(&self, keys: &Range<Slice>) -> impl Iterator<Item = io::Result<InternalValue>> + use<'_> {
        let runs = self.0.iter().map(|run| {
            let keys = keys.clone();
            let run = &run[run.partition_point(|it| *it.metadata.key_range.max() < keys.start)..];
            let run = &run[..run.partition_point(|it| *it.metadata.key_range.min() < keys.end)];
            run.iter().flat_map(move |table| table.range(keys.clone()))
        });
        let mut previous = None;
        Merger::new(runs.collect()).map(|entry| entry.map_err(of_reading)).filter(move |entry| match entry {
            Ok(InternalValue { key, .. }) => previous.replace(key.user_key.clone()).is_none_or(|it| it != key.user_key),
            Err(_) => true,
        })
    }
}
