//! Encoded deduplication records, by [packed](crate::stored::OperationId::packed) id.
//!
//! Every replica sets a take's records twice, far apart in time, among tens of thousands. A hash table with the bytes inline
//! makes that one cache miss, where a tree had five.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;
use hashbrown::HashTable;
use smallvec::SmallVec;

/// The ids of 1,024 neighbouring partitions share a table, so that one sender's watermark costs no search of all records.
const TABLE_SHIFT: u32 = 90;

/// This is enough for a take of a few short keys.
type Inline = SmallVec<[u8; 64]>;

/// No table is empty.
#[derive(Clone, Default)]
pub struct Records(BTreeMap<u64, HashTable<(u128, Inline)>>);

impl Records {
    pub fn get(&self, id: u128) -> Option<&[u8]> {
        self.0.get(&table_of(id))?.find(hash(id), |it| it.0 == id).map(|it| &it.1[..])
    }

    pub fn prefetch(&self, id: u128) {
        self.0
            .get(&table_of(id))
            .and_then(|table| table.iter_hash(hash(id)).next())
            .into_iter()
            .for_each(crate::prefetch);
    }

    pub fn set(&mut self, id: u128, records: &[u8]) {
        let table = self.0.entry(table_of(id)).or_default();
        table.entry(hash(id), |it| it.0 == id, |it| hash(it.0)).insert((id, Inline::from_slice(records)));
    }

    /// The records with these ids, in no particular order.
    pub fn within(&self, ids: Range<u128>) -> impl Iterator<Item = (u128, &[u8])> {
        let tables = self.0.range(table_of(ids.start)..=table_of(ids.end));
        tables.flat_map(|it| it.1).filter(move |it| ids.contains(&it.0)).map(|(id, records)| (*id, &records[..]))
    }

    /// The least id that has records, from this one on.
    pub fn first_from(&self, id: u128) -> Option<u128> {
        self.0.range(table_of(id)..).find_map(|(_, table)| table.iter().map(|it| it.0).filter(|&it| it >= id).min())
    }

    pub fn remove_within(&mut self, ids: Range<u128>, goes: impl Fn(u128) -> bool) {
        let emptied = self.0.extract_if(table_of(ids.start)..=table_of(ids.end), |_, table| {
            table.shrink_to(2 * table.len(), |it| hash(it.0));
            table.retain(|(id, _)| !(ids.contains(id) && goes(*id)));
            table.is_empty()
        });
        emptied.for_each(drop);
    }

    pub fn len(&self) -> usize {
        self.0.values().map(HashTable::len).sum()
    }
}

/// Leaders choose the numbers in ids, so the hash needs no secret.
fn hash(id: u128) -> u64 {
    FixedState::with_seed(0).hash_one(id)
}

fn table_of(id: u128) -> u64 {
    (id >> TABLE_SHIFT) as u64
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn id() -> impl Strategy<Value = u128> {
        (0..12u128, 0..3u128).prop_map(|(place, number)| place << (TABLE_SHIFT - 2) | number)
    }

    proptest! {
        #[test]
        fn the_tables_agree_with_an_ordered_map(steps in vec((id(), id(), vec(any::<u8>(), 0..60), 0..4), 0..100)) {
            let (mut records, mut map) = (Records::default(), BTreeMap::new());
            for (id, other, bytes, kind) in steps {
                let ids = id.min(other)..id.max(other);
                if kind == 0 {
                    records.remove_within(ids.clone(), |id| id % 4 != 1);
                    map.retain(|id, _| !ids.contains(id) || id % 4 == 1);
                } else {
                    records.set(id, &bytes);
                    map.insert(id, bytes);
                }
                assert_eq!((records.get(other), records.len()), (map.get(&other).map(Vec::as_slice), map.len()));
                assert_eq!(records.first_from(other), map.range(other..).next().map(|it| *it.0));
                let found = BTreeMap::from_iter(records.within(ids.clone()));
                assert!(found.into_iter().eq(map.range(ids).map(|(&id, bytes)| (id, &bytes[..]))));
            }
        }
    }
}
