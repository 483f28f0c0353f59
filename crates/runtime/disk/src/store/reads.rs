//! Reads of the store: of one key, of many without a wait for the disk, and of a range.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::sync::{Arc, Weak};

use becalm_net::os;
use becalm_node::Position;
use lsm_tree::merge::Merger;
use lsm_tree::{AbstractTree, InternalValue, Slice, Table};

use super::Tree;
use crate::data_block::{self, Entry};
use crate::errors::of_reading;
use crate::fetch::SHORT_SCAN;
use crate::filter::{self, Question};
use crate::long_keys;
use crate::table_reader::TableReader;

/// A probe's buffer keeps no more than this. A block is longer only if it has a long value.
const KEPT_BUFFER: usize = 64 << 10;

impl Tree {
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let key = &*long_keys::stored(key);
        let runs = self.runs.read().expect("no holder panics").clone();
        for Question { asker: (_, reader), .. } in candidates(&runs, &[key]) {
            if let Some(entry) = reader.get(key, || self.file_of(reader)).map_err(of_reading)? {
                return Ok((!entry.is_tombstone()).then(|| long_keys::unfold(key, &entry.value).1.to_vec()));
            }
        }
        Ok(None)
    }

    /// See [`becalm_node::Store::probe`]. Each pass asks for the memory that the next will need, for all keys and runs, so
    /// that the waits for it overlap.
    pub fn probe(
        &self,
        keys: &[&[u8]],
        reads_ahead: bool,
        buffer: &mut Vec<u8>,
        visit: &mut dyn FnMut(usize, Option<&[u8]>),
    ) {
        let keys = Vec::<Cow<_>>::from_iter(keys.iter().map(|key| long_keys::stored(key)));
        let runs = self.runs.read().expect("no holder panics");
        let candidates = candidates(&runs, &keys);
        candidates.iter().for_each(|&Question { asker: (at, reader), .. }| reader.prefetch_place(&keys[at]));
        let mut candidates = candidates.chunk_by(|a, b| a.asker.0 == b.asker.0).peekable();
        for (at, key) in keys.iter().enumerate() {
            let readers = candidates.next_if(|it| it[0].asker.0 == at).unwrap_or_default().iter().map(|it| it.asker.1);
            let is_known = self.probe_tables(key, readers, reads_ahead, buffer, |value| visit(at, Some(value)));
            if is_known.is_none() {
                visit(at, None);
            }
        }
        buffer.truncate(KEPT_BUFFER);
        buffer.shrink_to(KEPT_BUFFER);
    }

    /// Gives `found` the key's value in the first of these tables that has it, or else nothing. `None` if the key is cold.
    fn probe_tables<'a>(
        &self,
        key: &[u8],
        readers: impl Iterator<Item = &'a TableReader>,
        reads_ahead: bool,
        buffer: &mut Vec<u8>,
        found: impl FnOnce(&[u8]),
    ) -> Option<()> {
        for reader in readers {
            let (places, file) = (reader.places_for(key)?, self.file_of(reader)?);
            for place in places {
                let length = place.size() as usize;
                buffer.resize(buffer.len().max(length), 0);
                self.try_read(&file, place.offset().0, &mut buffer[..length], reads_ahead)?;
                if let Entry::Present(value) = data_block::find(&buffer[..length], key)? {
                    found(long_keys::unfold(key, value).1);
                    return Some(());
                }
            }
        }
        found(&[]);
        Some(())
    }

    /// Whether the system lacks the first or the last page that a short scan of this range would read in any table.
    pub fn is_cold(&self, from: &[u8], to: &[u8]) -> bool {
        let runs = self.runs.read().expect("no holder panics");
        let is_cached = |reader: &TableReader| {
            let (bytes, file) = (reader.bytes_between(from, to)?, self.file_of(reader)?);
            let ends = [bytes.start, bytes.end.min(bytes.start + SHORT_SCAN as u64) - 1];
            ends.into_iter().try_for_each(|offset| self.try_read(&file, offset, &mut [0], false))
        };
        let readers = runs.iter().filter_map(|run| reaching(run, from).first().filter(|it| !it.begins_after(to)));
        readers.map(is_cached).any(|it| it.is_none())
    }

    /// Fills `buffer`, unless that would wait for the disk or add to a long queue there.
    fn try_read(&self, file: &File, offset: u64, buffer: &mut [u8], reads_ahead: bool) -> Option<()> {
        (reads_ahead || self.misses.allow_another()).then_some(())?;
        let is_cached = os::read_if_cached(file, offset, buffer);
        if !is_cached && !reads_ahead {
            self.misses.add();
        }
        is_cached.then_some(())
    }

    /// A table's file, if the library has it open.
    fn file_of(&self, reader: &TableReader) -> Option<Arc<File>> {
        reader.file.get().and_then(Weak::upgrade).or_else(|| {
            let file = self.files.access_for_table(&(self.tree.id(), reader.table.id()).into())?;
            _ = reader.file.set(Arc::downgrade(&file));
            Some(file)
        })
    }

    pub fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.scan_with_deleted(from, to, &mut |key, value| value.is_empty() || visit(key, value))
    }

    /// Like `scan`, but visits each tombstone too, with an empty value.
    pub fn scan_with_deleted(
        &self,
        from: &[u8],
        to: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        self.scan_since(Position(0), from, to, visit)
    }

    /// The same, but it skips the tables whose entries are all from checkpoints before this position. Such an entry of
    /// another table has an empty value.
    pub fn scan_since(
        &self,
        since: Position,
        from: &[u8],
        to: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        if from >= to {
            return Ok(());
        }
        // The tables are cloned so that `visit` runs without the lock, and may read the store itself.
        let within = |run: &Vec<TableReader>| -> Vec<Table> {
            let tables = reaching(run, from).iter().map(|it| &it.table);
            let tables = tables.take_while(|table| **table.metadata.key_range.min() < *to);
            tables.filter(|table| table.get_highest_seqno() >= since.0).cloned().collect()
        };
        let runs: Vec<_> = self.runs.read().expect("no holder panics").iter().map(within).collect();
        let entries =
            runs.iter().map(|run| run.iter().flat_map(|table| table.range(Slice::from(from)..Slice::from(to))));
        let mut previous = None;
        for entry in Merger::new(entries.collect()) {
            let InternalValue { key, value } = entry.map_err(of_reading)?;
            // The newest version of a key comes first.
            let (whole_key, value) = long_keys::unfold(&key.user_key, &value);
            let value = if key.seqno >= since.0 { value } else { &[] };
            if previous.as_ref() != Some(&key.user_key) && !visit(whole_key, value) {
                break;
            }
            previous = Some(key.user_key);
        }
        Ok(())
    }
}

/// For each key in turn, its index with each table that may have it, newest first.
fn candidates<'a>(
    runs: &'a [Vec<TableReader>],
    keys: &[impl AsRef<[u8]>],
) -> Vec<Question<'a, (usize, &'a TableReader)>> {
    let mut questions = Vec::with_capacity(keys.len() * runs.len());
    for (at, key) in keys.iter().map(AsRef::as_ref).enumerate() {
        let hash = filter::hash_of(key);
        let readers = runs.iter().filter_map(|run| reaching(run, key).first().filter(|it| !it.begins_after(key)));
        questions.extend(readers.map(|reader| Question::new((at, reader), reader.filter.as_ref(), hash)));
    }
    filter::ask(&mut questions);
    questions
}

/// A run's tables, from the first that reaches `key`.
fn reaching<'a>(run: &'a [TableReader], key: &[u8]) -> &'a [TableReader] {
    &run[run.partition_point(|it| it.ends_before(key))..]
}
