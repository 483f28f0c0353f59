//! What a group has done for other workflows' operation ids, kept until their senders say that they have ended.

mod records;

use std::collections::BTreeMap;
use std::ops::Range;

use records::Records;

use super::{Change, OperationId, Sender, Senders, Watermark};
use crate::OperationNumber;
use crate::bytes::put;

#[derive(Clone, Default)]
pub struct DedupTable {
    /// Each operation's [`DedupRecord`](super::DedupRecord)s, one after another. No two of them name the same key.
    records: Records,
    /// Each watermark is that of the senders from its own up to the next. No two neighbours are equal, and a run that no
    /// other follows is ended by one that has passed nothing.
    watermarks: BTreeMap<Sender, Watermark>,
}

const NOTHING_PASSED: &Watermark = &Watermark { below: OperationNumber(0), live: Vec::new(), keeps_folds: false };

impl DedupTable {
    /// The operation's encoded records, which are no bytes if it has none.
    pub fn get(&self, operation_id: OperationId) -> &[u8] {
        self.records.get(operation_id.packed()).unwrap_or_default()
    }

    pub fn prefetch(&self, operation_id: OperationId) {
        self.records.prefetch(operation_id.packed());
    }

    pub fn set(&mut self, operation_id: OperationId, records: &[u8]) {
        self.records.set(operation_id.packed(), records);
    }

    /// Changes each operation's records, and forgets those that are left with none.
    pub fn edit(&mut self, edit: impl Fn(&[u8]) -> Vec<u8>) {
        let before = std::mem::take(&mut self.records);
        let edited = before.within(0..u128::MAX).map(|(id, records)| (id, edit(records)));
        edited.filter(|it| !it.1.is_empty()).for_each(|(id, records)| self.records.set(id, &records));
    }

    /// The encoded changes that would make this table of an empty one.
    pub fn as_changes(&self) -> Vec<u8> {
        let mut changes = Vec::new();
        for ((&start, watermark), &end) in self.watermarks.iter().zip(self.watermarks.keys().skip(1)) {
            if watermark != NOTHING_PASSED {
                put(&mut changes, &Change::Watermark(start..end, watermark.clone()));
            }
        }
        for (id, records) in sorted(self.records.within(0..u128::MAX)) {
            put(&mut changes, &Change::Dedup(id, records));
        }
        changes
    }

    /// Whether the operation id is behind its sender's watermark.
    pub fn is_spent(&self, operation_id: OperationId) -> bool {
        self.watermark(operation_id.sender).has_passed(operation_id.number)
    }

    fn watermark(&self, sender: Sender) -> &Watermark {
        self.watermarks.range(..=sender).next_back().map_or(NOTHING_PASSED, |(_, watermark)| watermark)
    }

    /// Raises the low watermark of these senders, and drops the records behind it. Such a record had two uses left.
    /// It turned duplicates away, which the watermark does from now on. And if it is a hold it has yet to be settled,
    /// so the leader has first moved it to the store.
    ///
    /// The senders may have had different watermarks, if they were in different groups. Each keeps what it had passed.
    pub fn raise(&mut self, senders: &Senders, watermark: &Watermark) {
        for edge in [senders.start, senders.end] {
            self.watermarks.insert(edge, self.watermark(edge).clone());
        }
        let starts = Vec::from_iter(self.watermarks.range(senders.start..=senders.end).map(|(&start, _)| start));
        for run in starts.windows(2).map(|pair| pair[0]..pair[1]) {
            let known = self.watermarks.get_mut(&run.start).expect("a run begins here");
            if watermark.below >= known.below {
                let live = watermark.live.iter().copied().filter(|&number| !known.has_passed(number)).collect();
                *known = Watermark { below: watermark.below, live, keeps_folds: false };
                self.records.remove_within(ids_of(&run), |id| known.has_passed(OperationId::unpacked(id).number));
            }
        }
        for start in starts {
            let before = self.watermarks.range(..start).next_back().map_or(NOTHING_PASSED, |(_, it)| it);
            if *before == self.watermarks[&start] {
                self.watermarks.remove(&start);
            }
        }
    }

    /// The first sender, from this one on, that has records here.
    pub fn next_sender(&self, sender: Sender) -> Option<Sender> {
        self.records.first_from(first_id_of(sender)).map(|id| OperationId::unpacked(id).sender)
    }

    /// The records that raising the watermark of these senders to this would drop, in no particular order.
    pub fn behind(&self, senders: &Senders, watermark: &Watermark) -> impl Iterator<Item = (OperationId, &[u8])> {
        self.records
            .within(ids_of(senders))
            .map(|(id, records)| (OperationId::unpacked(id), records))
            .filter(|(id, _)| watermark.has_passed(id.number) && watermark.below >= self.watermark(id.sender).below)
    }

    pub fn of(&self, senders: &Senders) -> impl Iterator<Item = (OperationId, &[u8])> {
        sorted(self.records.within(ids_of(senders)))
    }

    /// The number of operations that have records.
    pub fn count(&self) -> usize {
        self.records.len()
    }
}

fn sorted<'a>(records: impl Iterator<Item = (u128, &'a [u8])>) -> impl Iterator<Item = (OperationId, &'a [u8])> {
    let mut all = Vec::from_iter(records);
    all.sort_unstable_by_key(|it| it.0);
    all.into_iter().map(|(id, records)| (OperationId::unpacked(id), records))
}

fn ids_of(senders: &Senders) -> Range<u128> {
    first_id_of(senders.start)..first_id_of(senders.end)
}

fn first_id_of(sender: Sender) -> u128 {
    OperationId { sender, number: OperationNumber(0) }.packed()
}

#[cfg(test)]
mod tests;
