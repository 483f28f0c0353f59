//! Where a group's suspended workflows await folds.
//!
//! A watermark passes the operations of suspended workflows. So it must tell each receiver whether to keep the outcomes of
//! the folds that it passes. They are counted by the partitions of their keys, since other groups may have those by then.

use std::ops::Range;

use super::Context;
use crate::consensus::Name;
use crate::stored::suspended::{FOLD_BLOCK, FoldCounts};
use crate::{GroupId, Partition, TierId};

#[derive(Clone, Copy)]
pub enum FoldAt {
    Partition(TierId, Partition),
    /// A fold that is named by its sender's group is counted by its receiver's, as formats 18 and 19 did.
    Group(GroupId),
}

/// Changes the number of folds that are awaited `at` some place. The counts are in the group's `home` partition.
pub fn count_fold(cx: &mut Context, home: Partition, at: FoldAt, change: i64) {
    match at {
        FoldAt::Partition(tier, partition) => {
            let key = Name::SuspendedFolds(home, tier, partition / FOLD_BLOCK).key(cx.disk, 0);
            let mut counts: FoldCounts = cx.proposer.read_once(cx.disk, &key).unwrap_or_default();
            let count = counts.remove(&partition).unwrap_or(0).saturating_add_signed(change);
            counts.extend((count > 0).then_some((partition, count)));
            if counts.is_empty() { cx.proposer.remove(key) } else { cx.proposer.put(key, &counts) }
        }
        FoldAt::Group(group) => {
            let key = Name::OldSuspendedFolds(home, group).key(cx.disk, 0);
            match cx.proposer.read_once(cx.disk, &key).unwrap_or(0u64).saturating_add_signed(change) {
                0 => cx.proposer.remove(key),
                count => cx.proposer.put(key, &count),
            }
        }
    }
}

pub fn awaits_a_fold_in(cx: &Context, home: Partition, tier: TierId, partitions: &Range<Partition>) -> bool {
    (partitions.start / FOLD_BLOCK..partitions.end.div_ceil(FOLD_BLOCK)).any(|block| {
        let counts = cx.proposer.read_once(cx.disk, &Name::SuspendedFolds(home, tier, block).key(cx.disk, 0));
        counts.is_some_and(|counts: FoldCounts| counts.keys().any(|partition| partitions.contains(partition)))
    })
}

pub fn awaits_an_old_fold_in(cx: &Context, home: Partition, tier: TierId, partitions: &Range<Partition>) -> bool {
    let groups = cx.env.config.layout.first_groups(tier);
    groups.filter(|(_, had)| had.start < partitions.end && partitions.start < had.end).any(|(group, _)| {
        cx.proposer.read_once::<u64>(cx.disk, &Name::OldSuspendedFolds(home, group).key(cx.disk, 0)).is_some()
    })
}
