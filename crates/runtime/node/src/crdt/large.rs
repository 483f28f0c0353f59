//! Merging one fact into a large stored value, at a cost that hardly depends on its size.
//!
//! The stored value stays one buffer, which reads send as it is. Beside it is an index of where its facts begin, and
//! its digest is a sum over its facts. So a merge is a binary search, a move of the bytes behind, and a hash of the new
//! fact.

use std::ops::Range;

use super::stored_value::StoredValue;
use crate::storage::key::Keys;
use crate::{Fact, FactsRef};

/// Where each fact of one stored value begins, and then where the last ends.
pub struct Index(Vec<u32>);

/// What a merge has to do.
#[derive(Debug, PartialEq)]
pub enum Insertion {
    Covered,
    /// The fact takes the place of these facts: none, or one with its path.
    Instead(Range<usize>),
}

impl Index {
    pub fn of(stored: &[u8]) -> Index {
        let facts = StoredValue::decode(stored).facts;
        let mut end = stored.len() - facts.bytes().len();
        let first = end as u32;
        let ends = facts.singly().map(|fact| {
            end += fact.bytes().len();
            end as u32
        });
        Index(std::iter::once(first).chain(ends).collect())
    }

    pub fn facts(&self) -> usize {
        self.0.len() - 1
    }

    pub fn insertion(&self, stored: &[u8], (path, value): Fact) -> Insertion {
        let fact_at = |start: u32| FactsRef::trusted(&stored[start as usize..]).iter().next();
        let at = self.0.partition_point(|&start| fact_at(start).is_some_and(|mine| mine.0 < path));
        match fact_at(self.0[at]).filter(|mine| mine.0 == path) {
            Some(mine) if mine.1 >= value => Insertion::Covered,
            Some(_) => Insertion::Instead(at..at + 1),
            None => Insertion::Instead(at..at),
        }
    }

    pub fn bytes_of(&self, facts: &Range<usize>) -> Range<usize> {
        self.0[facts.start] as usize..self.0[facts.end] as usize
    }

    /// Notes that one fact of `length` bytes has taken the place of `facts`.
    pub fn replace(&mut self, facts: Range<usize>, length: usize) {
        let growth = (length as u32).wrapping_sub(self.bytes_of(&facts).len() as u32);
        if facts.is_empty() {
            self.0.insert(facts.start, self.0[facts.start]);
        }
        self.0[facts.start + 1..].iter_mut().for_each(|start| *start = start.wrapping_add(growth));
    }
}

/// Whether a stored value is indexed, and digested fact by fact. Only an open one takes single facts, so only for that
/// is the slower digest worth it.
pub fn is_large(stored: &[u8], large_bytes: usize) -> bool {
    stored.len() >= large_bytes && StoredValue::decode(stored).phase.is_open()
}

/// What a stored value adds to its bucket's digest.
pub fn digest(keys: Keys, key: &[u8], stored: &[u8], large_bytes: usize) -> u64 {
    if !is_large(stored, large_bytes) {
        return keys.digest(key, stored);
    }
    let (facts, digest) = (StoredValue::decode(stored).facts, keys.digester(key));
    let phase = digest(&stored[..stored.len() - facts.bytes().len()]);
    // Rotated, since a phase may have the bytes of a fact.
    facts.singly().fold(phase.rotate_left(1), |sum, fact| sum.wrapping_add(digest(fact.bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Facts;

    #[test]
    fn a_merge_by_the_index_is_a_union() {
        let mut stored = Vec::new();
        StoredValue::default().write_changed(StoredValue::default(), &mut stored);
        let mut index = Index::of(&stored);
        for step in 0..3000usize {
            let (path, value) = ((step * 7919 % 301).to_string(), vec![(step % 11) as u8; step * 31 % 200 / 50 * 50]);
            let (fact, mut expected) = (Facts::one(path.as_bytes(), &value), Vec::new());
            StoredValue::decode(&stored)
                .write_changed(StoredValue { facts: fact.view(), ..StoredValue::default() }, &mut expected);
            if let Insertion::Instead(facts) = index.insertion(&stored, (path.as_bytes(), &value)) {
                stored.splice(index.bytes_of(&facts), fact.view().bytes().iter().copied());
                index.replace(facts, fact.view().bytes().len());
            }
            assert!(stored == expected && index.0 == Index::of(&stored).0, "round {step}");
        }
        assert_eq!(index.facts(), 301);
    }
}
