//! How one key's facts have changed since its rules last ran.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::{Fact, Facts, FactsRef, ValueOrder};

/// Roughly the memory that an entry of a map takes beside its own bytes: its place, and its allocations' rounding.
pub const ENTRY_BYTES: usize = 160;

/// The paths that have changed. However often a value rises, its path is here once.
#[derive(Default)]
pub struct Delta {
    paths: BTreeMap<Vec<u8>, Values>,
    bytes: usize,
}

struct Values {
    /// `None` if the path is new.
    before: Option<Vec<u8>>,
    now: Vec<u8>,
}

impl Delta {
    /// Records a merge of `incoming`. `before` has at least the facts that the key had on their paths.
    pub fn record(&mut self, before: FactsRef, incoming: FactsRef, order: ValueOrder) {
        let mut before = before.iter().peekable();
        for (path, value) in incoming.iter() {
            while before.next_if(|old| old.0 < path).is_some() {}
            let old = before.next_if(|old| old.0 == path).map(|old| old.1);
            if old.is_none_or(|old| order.beats(path, value, old)) {
                let values = self.paths.entry(path.into()).or_insert_with(|| {
                    self.bytes += ENTRY_BYTES + path.len() + old.map_or(0, <[u8]>::len);
                    Values { before: old.map(Vec::from), now: Vec::new() }
                });
                self.bytes = self.bytes + value.len() - values.now.len();
                values.now = value.into();
            }
        }
    }

    /// Roughly the memory that this takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    pub fn touches(&self, prefix: &[u8]) -> bool {
        self.under(prefix).next().is_some()
    }

    /// The new facts whose paths begin with `prefix`.
    pub fn new_under(&self, prefix: &[u8]) -> Facts {
        Facts::of_sorted(self.under(prefix))
    }

    fn under(&self, prefix: &[u8]) -> impl Iterator<Item = Fact<'_>> {
        let from_prefix = self.paths.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        from_prefix.map(|(path, values)| (&path[..], &values.now[..])).take_while(|fact| fact.0.starts_with(prefix))
    }

    /// What some of the key's present facts were before this delta.
    pub fn undo(&self, facts: &Facts) -> Facts {
        Facts::of_sorted(facts.iter().filter_map(|(path, value)| match self.paths.get(path) {
            Some(values) => Some((path, values.before.as_deref()?)),
            None => Some((path, value)),
        }))
    }
}
