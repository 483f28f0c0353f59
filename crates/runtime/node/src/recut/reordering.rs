//! A journal has readings of its replicas' clocks by their indexes, and a merge may give those replicas another order.

use crate::bytes::{decode_all, put};
use crate::sim_hooks::covered;
use crate::stored::journal::{Intent, JournalEntry};
use crate::{Bytes, Recut, Shard, lineage};

/// The recut and one of its sources, if the heirs have that one's replicas in another order.
pub struct Reordering(Option<(Recut, Shard)>);

impl Reordering {
    pub fn of(recut: &Recut, source: Shard) -> Reordering {
        Reordering(recut.order_of(source).map(|_| (recut.clone(), source)))
    }

    /// One of the source's journals as an heir must have it, unless the order is the same.
    pub fn of_journal(&self, journal: &[u8]) -> Option<Bytes> {
        let (recut, source) = self.0.as_ref()?;
        let mut bytes = Vec::new();
        for mut entry in decode_all(journal) {
            if let JournalEntry::Began(_, Intent::Call { since })
            | JournalEntry::TimerRestarted(since)
            | JournalEntry::Postponed(since, _)
            | JournalEntry::Checked(since) = &mut entry
            {
                covered("a call's start reordered by a merge");
                *since = lineage::readings_for_heirs(recut, *source, *since);
            }
            put(&mut bytes, &entry);
        }
        Some(bytes.into())
    }
}
