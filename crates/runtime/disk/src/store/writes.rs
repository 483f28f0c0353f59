//! Writes a checkpoint as new tables, on one thread or on several.

use std::io;

use becalm_node::Position;
use lsm_tree::{AbstractTree, InternalValue, SeqNo, Slice, Table, ValueType};

use super::Tree;
use crate::long_keys;
use crate::manifest::MOST_RUNS;
use crate::throttle::Throttle;

/// Takes entries as [`long_keys`] stores them, and writes them as tables.
type Sink<'a> = dyn FnMut(&mut dyn Iterator<Item = io::Result<(Slice, Slice)>>) -> lsm_tree::Result<()> + 'a;

impl Tree {
    /// Writes a checkpoint's entries as new tables, at `rate` bytes a second.
    pub fn put<K, V>(&self, position: Position, entries: impl Iterator<Item = (K, V)>, rate: u64) -> io::Result<()>
    where
        K: AsRef<[u8]>,
        V: AsRef<[u8]>,
    {
        self.put_paced(position, long_keys::fold(entries).map(Ok), || rate)
    }

    /// The same, at a rate that may change meanwhile, for entries that are already as [`long_keys`] stores them. If one is an
    /// error, none is added.
    pub fn put_paced(
        &self,
        position: Position,
        entries: impl Iterator<Item = io::Result<(Slice, Slice)>>,
        rate: impl Fn() -> u64,
    ) -> io::Result<()> {
        self.add_run(|| self.write_tables(position, entries, rate))
    }

    /// Writes one checkpoint in parts, each on a thread of its own. `write` must give a part's entries to its second argument,
    /// and their keys must be above those of the parts before. No reader sees any until all are written.
    pub fn put_in_parts<T: Send, U: Send>(
        &self,
        position: Position,
        parts: Vec<T>,
        write: impl Fn(T, &mut Sink) -> lsm_tree::Result<U> + Sync,
    ) -> io::Result<Vec<U>> {
        let write = |part| {
            let mut tables = Vec::new();
            let outcome = write(part, &mut |entries| {
                self.write_tables(position, entries, || u64::MAX).map(|written| tables.extend(written))
            });
            outcome.map(|outcome| (tables, outcome))
        };
        let mut outcomes = Vec::new();
        self.add_run(|| {
            let written = std::thread::scope(|scope| {
                let threads = Vec::from_iter(parts.into_iter().map(|part| scope.spawn(|| write(part))));
                Vec::from_iter(threads.into_iter().map(|thread| thread.join()))
            });
            let mut tables = Vec::new();
            for part in written {
                let (own, outcome) = part.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                tables.extend(own);
                outcomes.push(outcome);
            }
            Ok(tables)
        })?;
        Ok(outcomes)
    }

    fn write_tables(
        &self,
        position: Position,
        entries: impl Iterator<Item = io::Result<(Slice, Slice)>>,
        rate: impl Fn() -> u64,
    ) -> lsm_tree::Result<Vec<Table>> {
        let mut throttle = Throttle::new(self.path());
        let mut last = None;
        let values = entries.map(|entry| {
            let (key, value) = entry?;
            // The library would write the table all the same, and its reads would then give wrong values.
            assert!(last.replace(key.clone()).is_none_or(|last| last < key), "a table's keys must ascend");
            throttle.spend(key.len() + value.len(), &rate);
            let kind = if value.is_empty() { ValueType::Tombstone } else { ValueType::Value };
            Ok(InternalValue::from_components(key, value, position.0, kind))
        });
        Ok(self.tree.flush_to_tables(values)?.map(|(tables, _)| tables).unwrap_or_default())
    }

    /// Adds the tables that `write` gives as the newest run. If the manifest could list no more, it compacts first.
    fn add_run(&self, write: impl FnOnce() -> lsm_tree::Result<Vec<Table>>) -> io::Result<()> {
        while self.tree.l0_run_count() >= MOST_RUNS && self.compact_once()? {}
        self.change(|| self.add_tables(&write()?))
    }

    fn add_tables(&self, tables: &[Table]) -> lsm_tree::Result<()> {
        let ascend = |pair: &[Table]| pair[0].metadata.key_range.max() < pair[1].metadata.key_range.min();
        assert!(tables.windows(2).all(ascend), "a run's tables must ascend");
        if tables.is_empty() {
            return Ok(());
        }
        self.gate.enter()?;
        // The library would write the manifest all the same, and could not read it again.
        assert!(self.tree.l0_run_count() < MOST_RUNS, "the manifest must have room for a run");
        self.tree.register_tables(tables, None, None, &[], SeqNo::MAX)
    }
}
