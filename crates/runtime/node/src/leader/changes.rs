//! The changes of a Raft entry, as a leader gathers them.

use crate::WorkflowId;
use crate::bytes::put;
use crate::consensus::Change;

/// Encoded changes. Additions to one journal that follow each other become one change, so that each replica decodes one,
/// and finds the journal once. A step's outcome is nearly always followed by the next step's intent.
pub struct Changes {
    bytes: Vec<u8>,
    /// If the last change adds to a journal: whose, and how many bytes. They end `bytes`, and follow their own length.
    last_journal: Option<(WorkflowId, usize)>,
}

impl Changes {
    pub fn with_capacity(bytes: usize) -> Changes {
        Changes { bytes: Vec::with_capacity(bytes), last_journal: None }
    }

    pub fn push(&mut self, change: &Change) {
        self.last_journal = match (change, self.last_journal) {
            (&Change::Journal(workflow, more), Some((last, length))) if workflow == last => {
                self.lengthen(length, more);
                Some((workflow, length + more.len()))
            }
            _ => {
                put(&mut self.bytes, change);
                if let &Change::Journal(workflow, entries) = change { Some((workflow, entries.len())) } else { None }
            }
        };
    }

    /// Adds to the run of `length` bytes with which the last change ends.
    fn lengthen(&mut self, length: usize, more: &[u8]) {
        let mut buffer = [0; 10];
        let old_width = spell(length, &mut buffer).len();
        let (at, spelt) = (self.bytes.len() - length - old_width, spell(length + more.len(), &mut buffer));
        (old_width..spelt.len()).for_each(|_| self.bytes.insert(at, 0));
        self.bytes[at..][..spelt.len()].copy_from_slice(spelt);
        self.bytes.extend_from_slice(more);
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn take(&mut self) -> Vec<u8> {
        std::mem::replace(self, Changes::with_capacity(0)).bytes
    }
}

fn spell(length: usize, buffer: &mut [u8; 10]) -> &[u8] {
    postcard::to_slice(&length, buffer).expect("no number takes more than ten bytes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkflowNumber;
    use crate::bytes::encode;

    const FIRST: WorkflowId = WorkflowId { number: WorkflowNumber(8), partition: 0 };

    fn gathered(all: &[Change]) -> Vec<u8> {
        let mut changes = Changes::with_capacity(0);
        all.iter().for_each(|change| changes.push(change));
        changes.take()
    }

    #[test]
    fn additions_to_one_journal_become_one_change_whatever_their_lengths() {
        let lengths = [0, 1, 126, 127, 128, 16_382, 16_383, 16_384];
        for (first, second) in lengths.into_iter().flat_map(|first| lengths.map(|second| (first, second))) {
            let parts = [vec![1; first], vec![2; second], vec![3]];
            let [a, b, c] = parts.each_ref().map(|part| Change::Journal(FIRST, part));
            let expected = encode(&[Change::Elapsed(7), Change::Journal(FIRST, &parts.concat())]);
            assert_eq!(gathered(&[Change::Elapsed(7), a, b, c]), expected);
        }
    }

    #[test]
    fn an_addition_joins_neither_another_journal_nor_one_that_has_been_dropped_since() {
        let namesake = WorkflowId { partition: 1, ..FIRST };
        let [a, b, c] = [FIRST, FIRST, namesake].map(|workflow| Change::Journal(workflow, b"entry"));
        let all = [a, Change::End(FIRST), b, c];
        assert_eq!(gathered(&all), encode(&all));
    }
}
