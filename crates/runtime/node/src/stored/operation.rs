//! The names of takes and folds, and the watermarks that say which of them are over.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Layout, OperationNumber, PARTITIONS, Partition, Shard, TierId};

/// One step of one workflow: what makes a take or a fold happen once, however often it is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId {
    pub(crate) sender: Sender,
    pub(crate) number: OperationNumber,
}

impl OperationId {
    /// One number that sorts as the id does, and is compared without a branch.
    pub(super) fn packed(self) -> u128 {
        let (is_group, tier, place, index) = match self.sender {
            Sender::Partition(tier, partition) => (0, tier, partition, 0),
            Sender::Group(GroupId { shard, index }) => (1, shard.tier, shard.index, index.into()),
        };
        let sender = [is_group, tier, place, index].into_iter().fold(0, |all, part| all << 16 | u128::from(part));
        sender << 64 | u128::from(self.number.0)
    }

    pub(super) fn unpacked(packed: u128) -> OperationId {
        let [is_group, tier, place, index] = [112, 96, 80, 64].map(|shift| (packed >> shift) as u16);
        let sender = match is_group {
            0 => Sender::Partition(tier, place),
            _ => Sender::Group(GroupId { shard: Shard { tier, index: place }, index: index as u8 }),
        };
        OperationId { sender, number: OperationNumber(packed as u64) }
    }
}

/// Whose an operation is. No sender uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Spelling", into = "Spelling")]
pub enum Sender {
    /// The partition of the operation's workflow, which stays the same whichever group runs that.
    Partition(TierId, Partition),
    /// The workflow's group, if a release of format 18 or 19 began the operation. Other shards have stored this name.
    Group(GroupId),
}

/// A sender is encoded as a [`GroupId`] is, so that the keys and records of formats 18 and 19 keep their bytes.
type Spelling = (TierId, u16, u8);
/// What a partition has in the place of a group's index.
const NO_GROUP: u8 = u8::MAX;

impl From<Spelling> for Sender {
    fn from(spelling: Spelling) -> Sender {
        match spelling {
            (tier, partition, NO_GROUP) => Sender::Partition(tier, partition),
            (tier, shard, index) => Sender::Group(GroupId { shard: Shard { tier, index: shard }, index }),
        }
    }
}

impl From<Sender> for Spelling {
    fn from(sender: Sender) -> Spelling {
        match sender {
            Sender::Partition(tier, partition) => (tier, partition, NO_GROUP),
            Sender::Group(GroupId { shard, index }) => (shard.tier, shard.index, index),
        }
    }
}

/// A run of senders: some partitions of one tier, or some groups of one shard.
pub type Senders = Range<Sender>;

impl Sender {
    /// Whether the layout has this sender, which may have come from another node.
    pub(crate) fn is_in(self, layout: &Layout) -> bool {
        match self {
            Sender::Partition(tier, partition) => {
                usize::from(tier) < layout.tiers.len() && usize::from(partition) < PARTITIONS
            }
            Sender::Group(group) => layout.has(group),
        }
    }

    /// Whether this is a run, and the layout has all of it.
    pub(crate) fn are_in(senders: &Senders, layout: &Layout) -> bool {
        let last = match (senders.start, senders.end) {
            _ if senders.is_empty() => return false,
            (Sender::Partition(first, _), Sender::Partition(tier, end)) if first == tier => {
                Sender::Partition(tier, end - 1)
            }
            (Sender::Group(first), Sender::Group(end)) if first.shard == end.shard => {
                Sender::Group(GroupId { index: end.index - 1, ..end })
            }
            _ => return false,
        };
        last.is_in(layout)
    }

    /// The group that answers for this sender now.
    pub(crate) fn group(self, layout: &Layout) -> GroupId {
        match self {
            Sender::Partition(tier, partition) => layout.group_at(tier, partition),
            Sender::Group(group) => layout.group_at(group.shard.tier, layout.partitions_of(group).start),
        }
    }

    /// The senders for which that group gives the same watermark as for this one.
    pub(crate) fn run(self, layout: &Layout) -> Senders {
        match self {
            Sender::Partition(tier, _) => Sender::partitions(tier, &layout.partitions_of(self.group(layout))),
            Sender::Group(group) => Sender::only(group),
        }
    }

    pub(crate) fn partitions(tier: TierId, partitions: &Range<Partition>) -> Senders {
        Sender::Partition(tier, partitions.start)..Sender::Partition(tier, partitions.end)
    }

    pub(crate) fn only(group: GroupId) -> Senders {
        Sender::Group(group)..Sender::Group(GroupId { index: group.index + 1, ..group })
    }
}

/// A low watermark. Each operation id of its senders' with a number `below` it, except those in `live`, has had its
/// outcome, and has been settled if its take failed. So nothing that bears it need be done now, unless it settles a
/// hold, or its workflow is suspended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub(crate) below: OperationNumber,
    /// The numbers that are still in use, in ascending order.
    pub(crate) live: Vec<OperationNumber>,
    /// Whether some suspended workflow awaits a fold at the receiver. The records of folds that this watermark passes
    /// must then be moved to the store, and not dropped.
    pub(crate) keeps_folds: bool,
}

impl Watermark {
    pub(super) fn has_passed(&self, number: OperationNumber) -> bool {
        number < self.below && self.live.binary_search(&number).is_err()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_ids_sort_as_ids_do_and_lose_nothing() {
        let places = [0, 1, u16::MAX].into_iter().flat_map(|tier| [0, 1, u16::MAX].map(|place| (tier, place)));
        let senders = places.flat_map(|(tier, place)| {
            let group = |index| Sender::Group(GroupId { shard: Shard { tier, index: place }, index });
            [Sender::Partition(tier, place), group(0), group(u8::MAX)]
        });
        let ids_of = |sender| [0, 1, u64::MAX].map(|number| OperationId { sender, number: OperationNumber(number) });
        let ids = Vec::from_iter(senders.flat_map(ids_of));
        for a in &ids {
            assert_eq!(OperationId::unpacked(a.packed()), *a);
            assert!(ids.iter().all(|b| a.packed().cmp(&b.packed()) == a.cmp(b)));
        }
    }
}
