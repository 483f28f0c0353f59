//! What a recut does with each kind of a group's stored keys.
//!
//! Most follow their partition, and are only copied. The rest are about the group as a whole, and are in its first partition,
//! which is its *home*. Those are deleted, and made again in the homes of the heirs.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::groups::SourceGroup;
use super::stores::Writer;
use crate::bytes::{decode, decode_all, decode_if_any, encode};
use crate::leader::weight_of;
use crate::sim_hooks::covered;
use crate::stored::journal::{Intent, JournalEntry};
use crate::stored::key::{Keys, Space, hashes, split};
use crate::stored::suspended::{DirectoryEntry, FOLD_BLOCK, FoldCounts};
use crate::stored::{Findings, Name, OperationId, Sender};
use crate::{Bytes, HeldUnits, Op, Pairing, Partition, TableId, TierId, WorkflowNumber};

#[derive(PartialEq)]
enum Fate {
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
        fn fate_of(name: &[u8]) -> Fate {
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
    // The heir's first leader refills the calendar from the directory.
    Due DUE => Dropped,
    DueCount DUE_COUNT => Dropped,
    // The watermark of a retired group keeps every fold.
    OldSuspendedFolds OLD_SUSPENDED_FOLDS => Dropped,
    // These count only while their shard is held, and a shard that is held does not vote.
    RefusedLines REFUSED_LINES => Dropped,
    Checklist CHECKLIST => Dropped,
    Suspended SUSPENDED => Directory,
    SuspendedFolds SUSPENDED_FOLDS => FoldCounts,
    StoredHold STORED_HOLD => StoredHold,
    Findings FINDINGS => Findings,
    Pairings PAIRINGS => Pairings,
}

/// Visits the key, the name and the value of all that is in a source's home.
fn scan(group: &SourceGroup, mut visit: impl FnMut(&[u8], &[u8], &[u8])) {
    let home = group.partitions.start;
    group.source.scan_groups(hashes(&(home..home + 1)), |key, value| {
        visit(key, split(Space::Group, key).expect("it is a group's key").1, value)
    });
}

/// Deletes the heir's copies of what was about a source's group as a whole.
pub fn clear(group: &SourceGroup, writer: &mut Writer) {
    scan(group, |key, name, _| {
        if fate_of(name) != Fate::FollowsItsPartition {
            writer.put(key, Vec::new());
        }
    });
}

/// The home of one group of an heir, while it is filled.
pub struct Home<'a, 'store> {
    keys: Keys,
    pub partitions: Range<Partition>,
    writer: &'a mut Writer<'store>,
    /// The size of the directory so far, and its weight.
    /// The elapsed time that the group begins with.
    pub elapsed: crate::Micros,
    pub suspended: u64,
    pub suspended_weight: u64,
}

impl AsRef<Keys> for Home<'_, '_> {
    fn as_ref(&self) -> &Keys {
        &self.keys
    }
}

impl<'a, 'store> Home<'a, 'store> {
    pub fn new(
        keys: Keys,
        partitions: Range<Partition>,
        elapsed: crate::Micros,
        writer: &'a mut Writer<'store>,
    ) -> Self {
        Home { keys, partitions, elapsed, writer, suspended: 0, suspended_weight: 0 }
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

    pub fn inherit(&mut self, source: &SourceGroup) {
        let mut folds = BTreeSet::new();
        scan(source, |_, name, value| {
            if fate_of(name) == Fate::FoldCounts {
                let (_, tier, _): (u8, TierId, u16) = decode(name);
                folds.extend(decode::<FoldCounts>(value).into_keys().map(|partition| (partition, tier)));
            }
        });
        scan(source, |_, name, value| match fate_of(name) {
            Fate::FollowsItsPartition | Fate::Dropped | Fate::FoldCounts => {}
            Fate::Directory => {
                decode_all(value).for_each(|entry| self.list_workflow(source, decode(&name[1..]), entry, &folds))
            }
            Fate::StoredHold => self.list_hold(decode(&name[1..]), decode(value)),
            Fate::Findings => self.add_findings(decode(value)),
            Fate::Pairings => {
                let name = Name::Pairings(self.partitions.start);
                let all = [self.get(&name).unwrap_or_default(), decode::<Vec<Pairing>>(value)];
                self.put(name, 0, &BTreeSet::from_iter(all.into_iter().flatten()));
            }
        });
    }

    /// `folds` says where any of the source's suspended workflows awaited a fold.
    fn list_workflow(
        &mut self,
        source: &SourceGroup,
        number: WorkflowNumber,
        entry: DirectoryEntry,
        folds: &BTreeSet<(Partition, TierId)>,
    ) {
        if !self.partitions.contains(&entry.partition) {
            return;
        }
        covered("suspended workflow given to an heir");
        let key = Name::Suspended(self.partitions.start, number).key(self, 0);
        self.writer.put(&key, [self.writer.get(&key), encode(&entry)].concat());
        (self.suspended, self.suspended_weight) = (self.suspended + 1, self.suspended_weight + weight_of(entry.work));
        if source.must_rewrite_journals(self.elapsed)
            && let Some(journal) = self.get::<Bytes>(&Name::Journal(entry.partition, number))
        {
            self.put(Name::Journal(entry.partition, number), 0, &source.for_heir(&journal, self.elapsed));
        }
        let journal = Some(Name::Journal(entry.partition, number)).filter(|_| !folds.is_empty());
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
