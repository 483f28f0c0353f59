//! The journals of a group's workflows that are in memory.
//!
//! Every replica adds to a journal at each step of its workflow, and nearly every journal ends unread. So it is kept as a list
//! of slices of the Raft entries that wrote it, and is copied only if the log drops the first of those before it ends.

use std::borrow::Cow;
use std::collections::VecDeque;

use hashbrown::HashTable;

use crate::prefetch::GROUP;
use crate::{WorkflowId, WorkflowNumber};

/// A journal is either in `sliced` or in `copied`.
#[derive(Default)]
pub struct Journals {
    sliced: HashTable<Sliced>,
    /// In the order of the log, from the first slice of the oldest journal on.
    slices: VecDeque<Slice>,
    /// How many slices have left the front. A slice's number is that plus its position.
    dropped: u64,
    copied: HashTable<(WorkflowId, Vec<u8>)>,
}

struct Sliced {
    id: WorkflowId,
    last_slice: u64,
    length: usize,
}

struct Slice {
    bytes: ::bytes::Bytes,
    place: Place,
}

enum Place {
    /// The slice begins this journal, in the entry with this index.
    First(WorkflowId, u64),
    /// It follows the slice with this number.
    After(u64),
}

impl Journals {
    pub fn get(&self, id: &WorkflowId) -> Option<Cow<'_, [u8]>> {
        let Some(journal) = self.sliced(id) else { return self.copied(id).map(Cow::from) };
        let (mut bytes, mut end) = (vec![0; journal.length], journal.length);
        for slice in self.slices_backwards(journal) {
            end -= slice.len();
            bytes[end..][..slice.len()].copy_from_slice(slice);
        }
        Some(bytes.into())
    }

    pub fn contains(&self, id: &WorkflowId) -> bool {
        self.sliced(id).is_some() || self.copied(id).is_some()
    }

    fn sliced(&self, id: &WorkflowId) -> Option<&Sliced> {
        self.sliced.find(hash(id.number), |it| it.id == *id)
    }

    fn copied(&self, id: &WorkflowId) -> Option<&[u8]> {
        self.copied.find(hash(id.number), |it| it.0 == *id).map(|it| &it.1[..])
    }

    fn slices_backwards(&self, journal: &Sliced) -> impl Iterator<Item = &[u8]> {
        let slice = |number: u64| &self.slices[(number - self.dropped) as usize];
        let before = move |it: &&Slice| if let Place::After(number) = it.place { Some(slice(number)) } else { None };
        std::iter::successors(Some(slice(journal.last_slice)), before).map(|it| &it.bytes[..])
    }

    /// Adds a copy of these entries to a journal, which begins with them if there is none.
    pub fn append(&mut self, id: WorkflowId, entries: &[u8]) {
        self.copy_out(id);
        let place = self.copied.entry(hash(id.number), |it| it.0 == id, |it| hash(it.0.number));
        place.or_insert_with(|| (id, Vec::new())).into_mut().1.extend_from_slice(entries);
    }

    /// The same for entries that are a part of the Raft entry with this index.
    pub fn append_slice(&mut self, id: WorkflowId, bytes: ::bytes::Bytes, index: u64) {
        let number = self.dropped + self.slices.len() as u64;
        let place = if let Some(journal) = self.sliced.find_mut(hash(id.number), |it| it.id == id) {
            journal.length += bytes.len();
            Place::After(std::mem::replace(&mut journal.last_slice, number))
        } else if self.copied(&id).is_some() {
            return self.append(id, &bytes);
        } else {
            let journal = Sliced { id, last_slice: number, length: bytes.len() };
            self.sliced.insert_unique(hash(id.number), journal, |it| hash(it.id.number));
            Place::First(id, index)
        };
        self.slices.push_back(Slice { bytes, place });
    }

    /// Lets go of every Raft entry before the index `kept`, and of others that no journal needs.
    pub fn release_entries(&mut self, kept: u64) {
        while let Some(slice) = self.slices.front() {
            if let Place::First(id, index) = slice.place {
                if index >= kept && self.sliced(&id).is_some() {
                    break;
                }
                self.copy_out(id);
            }
            self.slices.pop_front();
            self.dropped += 1;
        }
        if self.slices.capacity() > 8 * self.slices.len().max(128) {
            self.slices.shrink_to(self.slices.capacity() / 2);
        }
    }

    fn copy_out(&mut self, id: WorkflowId) {
        if let Some(bytes) = self.sliced(&id).and_then(|_| self.get(&id)).map(Cow::into_owned) {
            self.remove(&id);
            self.copied.insert_unique(hash(id.number), (id, bytes), |it| hash(it.0.number));
        }
    }

    pub fn prefetch(&self, id: &WorkflowId) {
        self.sliced.iter_hash(hash(id.number)).next().into_iter().for_each(crate::prefetch);
    }

    pub fn remove(&mut self, id: &WorkflowId) {
        if let Ok(found) = self.sliced.find_entry(hash(id.number), |it| it.id == *id) {
            found.remove();
        } else if let Ok(found) = self.copied.find_entry(hash(id.number), |it| it.0 == *id) {
            found.remove();
        }
    }

    /// The journals in the order of their workflows, which is the same at every replica.
    pub fn sorted(&self) -> impl Iterator<Item = (WorkflowId, Cow<'_, [u8]>)> {
        let mut ids = Vec::from_iter(self.sliced.iter().map(|it| it.id).chain(self.copied.iter().map(|it| it.0)));
        ids.sort_unstable();
        (0..ids.len()).map(move |at| {
            for id in ids[at..].iter().take(if at % GROUP == 0 { GROUP } else { 0 }) {
                let slices = self.sliced(id).into_iter().flat_map(|journal| self.slices_backwards(journal));
                slices.chain(self.copied(id)).for_each(crate::prefetch);
            }
            (ids[at], self.get(&ids[at]).expect("it is listed"))
        })
    }

    /// The length of all journals together.
    pub fn bytes(&self) -> usize {
        self.sliced.iter().map(|it| it.length).chain(self.copied.iter().map(|it| it.1.len())).sum()
    }

    pub fn len(&self) -> usize {
        self.sliced.len() + self.copied.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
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

    fn id(number: u64, partition: u16) -> WorkflowId {
        WorkflowId { number: WorkflowNumber(number), partition }
    }

    proptest! {
        #[test]
        fn the_table_agrees_with_an_ordered_map(
            steps in vec((0..40u64, 0..3u16, proptest::option::of(vec(any::<u8>(), 0..4))), 0..200),
        ) {
            let (mut journals, mut map) = (Journals::default(), BTreeMap::<_, Vec<u8>>::new());
            for (number, partition, entries) in steps {
                let id = id(number, partition);
                if let Some(entries) = entries {
                    journals.append(id, &entries);
                    map.entry(id).or_default().extend(entries);
                } else {
                    journals.remove(&id);
                    map.remove(&id);
                }
                assert_eq!((journals.get(&id), journals.len()), (map.get(&id).map(Cow::from), map.len()));
            }
            assert!(journals.sorted().eq(map.iter().map(|(&id, journal)| (id, journal.into()))));
        }

        #[test]
        fn slices_give_the_same_journals_whenever_the_log_drops_their_entries(
            steps in vec((0..4u64, 0..2u16, 0..10, vec(any::<u8>(), 0..4)), 0..200),
            retained in 0..40u64,
        ) {
            let (mut journals, mut map) = (Journals::default(), BTreeMap::<_, Vec<u8>>::new());
            for ((number, partition, kind, entries), index) in steps.into_iter().zip(40..) {
                let id = id(number, partition);
                map.entry(id).or_default().extend(&entries);
                match kind {
                    0 => journals.append(id, &entries),
                    1 | 2 => _ = (journals.remove(&id), map.remove(&id)),
                    _ => journals.append_slice(id, entries.into(), index),
                }
                journals.release_entries(index + 1 - retained);
                assert!(journals.slices.len() as u64 <= retained);
                assert!(journals.sorted().eq(map.iter().map(|(&id, journal)| (id, journal.into()))));
                assert_eq!(journals.bytes(), map.values().map(Vec::len).sum());
                assert_eq!(journals.contains(&id), map.contains_key(&id));
            }
        }
    }

    #[test]
    fn an_entry_is_let_go_when_its_journals_have_ended_or_the_log_has_dropped_it() {
        for has_ended in [true, false] {
            let (mut journals, entry) = (Journals::default(), ::bytes::Bytes::from(b"abcd".to_vec()));
            journals.append_slice(id(1, 0), entry.slice(1..3), 7);
            journals.release_entries(7);
            assert!(!entry.is_unique());
            if has_ended {
                journals.remove(&id(1, 0));
            }
            journals.release_entries(if has_ended { 7 } else { 8 });
            assert!(entry.is_unique());
            assert_eq!(journals.get(&id(1, 0)).as_deref(), (!has_ended).then_some(&b"bc"[..]));
        }
    }
}
