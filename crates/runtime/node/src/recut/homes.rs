//! What a recut does with each kind of a group's stored keys.
//!
//! Most follow their partition, and are only copied. The rest are about the group as a whole, and are in its first partition,
//! which is its *home*. Those are not copied, but made again in the homes of the heirs: here if a group has few of them, and
//! otherwise by [`Lists`](super::lists::Lists).

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::groups::SourceGroup;
use super::stores::Writer;
use crate::bytes::{decode_all, decode_if_any, encode};
use crate::stored::journal::{Intent, JournalEntry};
use crate::stored::key::{Keys, Space, hashes, split};
use crate::stored::suspended::{DirectoryEntry, FOLD_BLOCK, FoldCounts};
use crate::stored::{Findings, Name, OperationId, Sender};
use crate::{Bytes, HeldUnits, Op, PARTITIONS, Pairing, Partition, TableId, TierId, WorkflowNumber};

#[derive(PartialEq)]
pub enum Fate {
    FollowsItsPartition,
    Dropped,
    /// Each of these is divided among the heirs, and joined with those of other sources.
    Directory,
    FoldCounts,
    StoredHold,
    Findings,
    Pairings,
}

macro_rules! fates {
    ($($variant:ident $tag:ident => $fate:ident,)*) => {
        pub fn fate_of(key: &[u8]) -> Fate {
            let Some((_, name)) = split(Space::Group, key) else { return Fate::FollowsItsPartition };
            // This does not compile until every variant has a fate.
            let _ = |name: Name| match name { $(Name::$variant { .. } => {})* };
            match name[0] {
                $(Name::$tag => Fate::$fate,)*
                _ => crate::bytes::undecodable("the name of a group's key"),
            }
        }
    };
}

fates! {
    Value VALUE => FollowsItsPartition,
    Increment INCREMENT => FollowsItsPartition,
    Answer ANSWER => FollowsItsPartition,
    Hold HOLD => FollowsItsPartition,
    Journal JOURNAL => FollowsItsPartition,
    Lock LOCK => FollowsItsPartition,
    Folded FOLDED => FollowsItsPartition,
    LargeOutcome LARGE_OUTCOME => FollowsItsPartition,
    Sealed SEALED => FollowsItsPartition,
    Barred BARRED => FollowsItsPartition,
    Marker MARKER => FollowsItsPartition,
    Erased ERASED => FollowsItsPartition,
    Lowered LOWERED => FollowsItsPartition,
    RefusedLine REFUSED_LINE => FollowsItsPartition,
    Recounted RECOUNTED => FollowsItsPartition,
    // The heir's first leader refills the calendars from the directory.
    Due DUE => Dropped,
    DueCount DUE_COUNT => Dropped,
    // The watermark of a retired group keeps every fold.
    OldSuspendedFolds OLD_SUSPENDED_FOLDS => Dropped,
    // These count only while their shard is held, and a shard that is held does not vote.
    RefusedLines REFUSED_LINES => Dropped,
    Checklist CHECKLIST => Dropped,
    // Without these, a decision is not confirmed, and a quiet time begins again.
    Decided DECIDED => Dropped,
    QuietTime QUIET_TIME => Dropped,
    // A source's leaders may have sent calls since, so an heir doubts them all.
    Handover HANDOVER => Dropped,
    Suspended SUSPENDED => Directory,
    SuspendedFolds SUSPENDED_FOLDS => FoldCounts,
    StoredHold STORED_HOLD => StoredHold,
    Findings FINDINGS => Findings,
    Pairings PAIRINGS => Pairings,
}

/// The home of one group of an heir, while it is filled.
pub struct Home<'a, 'store> {
    keys: Keys,
    pub partitions: Range<Partition>,
    writer: &'a mut Writer<'store>,
}

impl AsRef<Keys> for Home<'_, '_> {
    fn as_ref(&self) -> &Keys {
        &self.keys
    }
}

impl<'a, 'store> Home<'a, 'store> {
    pub fn new(keys: Keys, partitions: Range<Partition>, writer: &'a mut Writer<'store>) -> Self {
        Home { keys, partitions, writer }
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.partitions.contains(&self.keys.partition(key))
    }

    pub fn put(&mut self, name: Name, table: TableId, value: &impl Serialize) {
        self.writer.put(&name.key(self, table), encode(value));
    }

    fn get<T: DeserializeOwned>(&self, name: &Name) -> Option<T> {
        decode_if_any(&self.writer.get(&name.key(self, 0)))
    }

    /// Takes this group's part of all that a source has in its home, but for the lists. The layout has so many `tiers`.
    pub fn inherit(&mut self, group: &SourceGroup, tiers: usize) {
        let (keys, home) = (self.keys, group.partitions.start);
        self.add_findings(group.source.get(&Name::Findings(home).key(&keys, 0)).unwrap_or_default());
        if let Some(pairings) = group.source.get::<Vec<Pairing>>(&Name::Pairings(home).key(&keys, 0)) {
            let name = Name::Pairings(self.partitions.start);
            let all = [self.get(&name).unwrap_or_default(), pairings];
            self.put(name, 0, &BTreeSet::from_iter(all.into_iter().flatten()));
        }
        let mut folds = BTreeSet::new();
        for tier in (0..tiers).map(|tier| tier as TierId) {
            for block in 0..PARTITIONS as Partition / FOLD_BLOCK {
                let counts = group.source.get::<FoldCounts>(&Name::SuspendedFolds(home, tier, block).key(&keys, 0));
                folds.extend(counts.into_iter().flatten().map(|(partition, _)| (partition, tier)));
            }
        }
        // A workflow is suspended at a fold only while that fold's shard is down.
        if !folds.is_empty() {
            group.source.scan_groups(hashes(&(home..home + 1)), |key, entries| {
                let Some(number) = Name::of_suspended(key) else { return };
                decode_all(entries).for_each(|entry| self.count_fold(number, entry, &folds));
            });
        }
    }

    /// `folds` says where any of the source's suspended workflows awaited a fold.
    fn count_fold(&mut self, number: WorkflowNumber, entry: DirectoryEntry, folds: &BTreeSet<(Partition, TierId)>) {
        let journal = self.partitions.contains(&entry.partition).then_some(Name::Journal(entry.partition, number));
        let Some(key) = journal.and_then(|name| awaited_fold(&self.get::<Bytes>(&name)?)) else { return };
        // Only the program knows the tier of a state. To count a fold in a second tier only keeps more outcomes there.
        let partition = self.keys.partition(&key);
        for &(_, tier) in folds.range((partition, 0)..=(partition, TierId::MAX)) {
            let name = Name::SuspendedFolds(self.partitions.start, tier, partition / FOLD_BLOCK);
            let mut counts: FoldCounts = self.get(&name).unwrap_or_default();
            *counts.entry(partition).or_default() += 1;
            self.put(name, 0, &counts);
        }
    }

    /// Lists this group's part of a hold that is in the store.
    pub fn list_hold(&mut self, id: OperationId, mut hold: HeldUnits) {
        hold.amounts.retain(|(key, _)| self.has(key));
        if !hold.amounts.is_empty() {
            let name = Name::StoredHold(self.partitions.start, id);
            hold.amounts.extend(self.get(&name).into_iter().flat_map(|listed: HeldUnits| listed.amounts));
            self.put(name, 0, &hold);
        }
    }

    fn add_findings(&mut self, Findings { keys_in_doubt, audited }: Findings) {
        let name = Name::Findings(self.partitions.start);
        let mut all: Findings = self.get(&name).unwrap_or_default();
        all.keys_in_doubt.extend(keys_in_doubt.into_iter().filter(|(.., key)| self.has(key)));
        all.audited = BTreeSet::from_iter(all.audited.into_iter().chain(audited)).into_iter().collect();
        if all != Findings::default() {
            self.put(name, 0, &all);
        }
    }
}

/// The key of the fold at which a journal ends, if that is named by its partition.
fn awaited_fold(journal: &[u8]) -> Option<Bytes> {
    let steps = decode_all(journal).filter(|entry| matches!(entry, JournalEntry::Began(..) | JournalEntry::Ended(..)));
    match steps.last()? {
        JournalEntry::Began(_, Intent::Named { op: Op::Fold { key, .. }, id }) => {
            matches!(id.sender, Sender::Partition(..)).then_some(key)
        }
        _ => None,
    }
}
