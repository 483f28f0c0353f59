//! The journals of a group's workflows that are in memory.

use hashbrown::HashTable;

use crate::{Bytes, WorkflowId, WorkflowNumber};

/// A journal begins with this much room, which is enough for a workflow of a few small steps.
const FIRST_CAPACITY: usize = 1 << 10;

/// Every replica looks a journal up at each step of its workflow, and lists them only at a checkpoint or an election.
#[derive(Default)]
pub struct Journals(HashTable<(WorkflowId, Bytes)>);

impl Journals {
    pub fn get(&self, id: &WorkflowId) -> Option<&Bytes> {
        self.0.find(hash(id.number), |it| it.0 == *id).map(|it| &it.1)
    }

    /// Adds entries to a journal, which begins with them if there is none.
    pub fn append(&mut self, id: WorkflowId, entries: &[u8]) {
        let place = self.0.entry(hash(id.number), |it| it.0 == id, |it| hash(it.0.number));
        let empty = || (id, Bytes(Vec::with_capacity(entries.len().max(FIRST_CAPACITY))));
        place.or_insert_with(empty).into_mut().1.extend_from_slice(entries);
    }

    /// Fetches into the CPU's cache the memory in which so many more bytes of a journal would go.
    pub fn prefetch_end(&self, id: &WorkflowId, more: usize) {
        self.get(id).into_iter().for_each(|journal| crate::prefetch_bytes(journal.as_ptr_range().end, more));
    }

    pub fn remove(&mut self, id: &WorkflowId) {
        if let Ok(found) = self.0.find_entry(hash(id.number), |it| it.0 == *id) {
            found.remove();
        }
    }

    /// The journals in the order of their workflows, which is the same at every replica.
    pub fn sorted(&self) -> Vec<(WorkflowId, &Bytes)> {
        let mut all = Vec::from_iter(self.0.iter().map(|(id, journal)| (*id, journal)));
        all.sort_unstable_by_key(|it| it.0);
        all
    }

    /// The journals in no particular order.
    pub fn values(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter().map(|it| &it.1)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Leaders choose the numbers, so the hash needs no secret.
fn hash(number: WorkflowNumber) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::quality::FixedState::with_seed(0), number.0)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_table_agrees_with_an_ordered_map(
            steps in vec((0..40u64, 0..3u16, proptest::option::of(vec(any::<u8>(), 0..4))), 0..200),
        ) {
            let (mut journals, mut map) = (Journals::default(), BTreeMap::<_, Bytes>::new());
            for (number, partition, entries) in steps {
                let id = WorkflowId { number: WorkflowNumber(number), partition };
                if let Some(entries) = entries {
                    journals.append(id, &entries);
                    map.entry(id).or_default().extend(entries);
                } else {
                    journals.remove(&id);
                    map.remove(&id);
                }
                assert_eq!((journals.get(&id), journals.len()), (map.get(&id), map.len()));
            }
            assert_eq!(journals.sorted(), Vec::from_iter(map.iter().map(|(&id, journal)| (id, journal))));
        }
    }
}
