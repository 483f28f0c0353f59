//! Which nodes hold which keys.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::stored::frozen::hash_key;
use crate::{Recut, RoleId};

pub type NodeId = u32;
/// Indexes [`Layout::tiers`].
pub type TierId = u16;

/// Keys hash to this many partitions, whatever the size of the cluster.
pub const PARTITIONS: usize = 1 << 14;
pub type Partition = u16;

/// The most Raft groups that one shard can have.
pub const MAX_GROUPS: usize = 8;

/// The map from keys to nodes.
///
/// A *tier* is one role, or several that share their nodes. Its nodes form *shards*: 3 (or 5) nodes that hold the same run of partitions, and share none with any other
/// node. So a node has two peers however large the cluster is, and everything that it replicates goes in one batch.
/// A shard's partitions are split among its Raft *groups*, so that each of its nodes can lead a share of them.
///
/// A shard's partitions, groups and nodes never change, and no id is used twice. A [`Recut`] *retires* shards, and adds
/// others. So a node with an old layout loses time, and is never given a wrong answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The layout's version. Every packet names it, so that a node learns when there is a later one.
    pub version: u64,
    /// The seed of the hashes that place keys. It is a secret, so that no client can aim its keys at one shard or
    /// bucket.
    pub seed: u64,
    /// The replicas of each shard, by tier and then by shard, whether or not that is retired. Every tier has a shard, and
    /// a node is in at most one. The rest are gateways.
    pub tiers: Vec<Vec<Vec<NodeId>>>,
    /// The tier of each role that the cluster was founded with.
    pub tier_of: Vec<TierId>,
    /// The tier of each role that an edit has added. It follows from the program, so it is never stored or sent.
    #[serde(skip)]
    pub tier_of_added: Vec<TierId>,
    /// The ranges of each tier's partitions, in ascending order: where each begins, and the group that owns it. A
    /// shard's groups are next to each other, in the order of their indexes.
    pub ranges: Vec<Vec<(Partition, GroupId)>>,
    /// The number of nodes. Their ids run from 0 to one less than this.
    pub nodes: usize,
    /// The partitions of each shard in `tiers`.
    pub cuts: Vec<Vec<Cut>>,
    /// The recuts that have led here from the first layout.
    pub recuts: Vec<Recut>,
}

/// The partitions that a shard has, or had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// Where each of its groups begins, and then where the last ends.
    pub bounds: Vec<Partition>,
    pub is_retired: bool,
    /// The place in [`Layout::recuts`] of the recut that made it, if any did.
    pub made_by: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// Data folders have a digest of the layout in JSON, with this name in it.
    #[serde(rename = "role")]
    pub tier: TierId,
    pub index: u16,
}

/// One of a shard's Raft groups. A tier with only lattices runs no Raft, so its groups are only ranges of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId {
    pub shard: Shard,
    pub index: u8,
}

impl Layout {
    /// Splits each tier's partitions evenly among its shards, and each shard's among as many groups as `groups` says
    /// for the tier. Each role has the tier with its own number.
    pub fn new(
        version: u64,
        seed: u64,
        tiers: Vec<Vec<Vec<NodeId>>>,
        nodes: usize,
        groups: impl Fn(TierId) -> usize,
    ) -> Layout {
        let ranges = tiers.iter().zip(0..).map(|(shards, tier)| {
            let (groups, all) = (groups(tier), shards.len() * groups(tier));
            assert!((1..=MAX_GROUPS).contains(&groups) && all <= PARTITIONS, "every group needs a partition");
            let id =
                |at: usize| GroupId { shard: Shard { tier, index: (at / groups) as u16 }, index: (at % groups) as u8 };
            (0..all).map(|at| ((at * PARTITIONS).div_ceil(all) as Partition, id(at))).collect()
        });
        let ranges: Vec<Vec<(Partition, GroupId)>> = ranges.collect();
        let cuts = ranges.iter().zip(0..).map(|(ranges, tier)| {
            let bounds = Vec::from_iter(ranges.iter().map(|range| range.0).chain([PARTITIONS as Partition]));
            let of_shards = bounds.windows(groups(tier) + 1).step_by(groups(tier));
            of_shards.map(|bounds| Cut { bounds: bounds.into(), is_retired: false, made_by: None }).collect()
        });
        let (cuts, tier_of) = (cuts.collect(), (0..).take(tiers.len()).collect());
        Layout { version, seed, ranges, tier_of, tier_of_added: Vec::new(), tiers, nodes, cuts, recuts: Vec::new() }
    }

    /// Puts each role in the tier that `tier_of` gives for it.
    pub fn with_roles_in(self, tier_of: Vec<TierId>) -> Layout {
        let used = std::collections::BTreeSet::from_iter(tier_of.iter().map(|&tier| usize::from(tier)));
        assert!(used.into_iter().eq(0..self.tiers.len()), "every role has a tier, and every tier a role");
        Layout { tier_of, ..self }
    }

    /// Puts each role that an edit has added in the first tier that has as many replicas, and has Raft groups if the role
    /// needs them. No edit changes either for any role, so every later version finds the same tier.
    ///
    /// `roles` are all of the program's: each one's number of replicas, and whether it needs groups. The error is the
    /// first role that no tier can take.
    pub fn with_added_roles(self, roles: &[(usize, bool)]) -> Result<Layout, usize> {
        let tier_for = |role: usize| {
            let (replicas, needs_groups) = roles[role];
            let fitting =
                roles.iter().zip(&self.tier_of).filter(|(host, _)| host.0 == replicas && (host.1 || !needs_groups));
            fitting.map(|(_, &tier)| tier).min().ok_or(role)
        };
        let tier_of_added = (self.tier_of.len()..roles.len()).map(tier_for).collect::<Result<_, _>>()?;
        Ok(Layout { tier_of_added, ..self })
    }

    /// Whether this shard's nodes do the work of this role, which need not be one of the program's.
    pub fn hosts(&self, shard: Shard, role: RoleId) -> bool {
        self.tier_with(role) == shard.tier
    }

    /// A role that the program lacks, which a peer may name, counts as the first tier's.
    pub fn tier_with(&self, role: RoleId) -> TierId {
        self.tier_of.iter().chain(&self.tier_of_added).nth(role.into()).copied().unwrap_or(0)
    }

    /// The roles with which a tier was founded.
    pub fn roles_in(&self, tier: TierId) -> impl Iterator<Item = RoleId> {
        self.tier_of.iter().zip(0..).filter(move |&(&own, _)| own == tier).map(|(_, role)| role)
    }

    pub fn group_of(&self, role: RoleId, key: &[u8]) -> GroupId {
        self.group_in(self.tier_with(role), key)
    }

    pub fn group_in(&self, tier: TierId, key: &[u8]) -> GroupId {
        match self.ranges[usize::from(tier)][..] {
            [(_, only)] => only,
            _ => self.group_at(tier, self.partition(key)),
        }
    }

    pub fn partition(&self, key: &[u8]) -> Partition {
        partition_of_hash(hash_key(self.seed, key))
    }

    pub fn group_at(&self, tier: TierId, partition: Partition) -> GroupId {
        let ranges = &self.ranges[usize::from(tier)];
        ranges[ranges.partition_point(|range| range.0 <= partition) - 1].1
    }

    pub fn partitions_of(&self, group: GroupId) -> Range<Partition> {
        self.groups(group.shard).nth(group.index.into()).expect("the layout has the group").1
    }

    pub fn shard_of(&self, role: RoleId, key: &[u8]) -> Shard {
        self.group_of(role, key).shard
    }

    /// A shard's groups, in the order of their indexes, each with its partitions.
    pub fn groups(&self, shard: Shard) -> impl Iterator<Item = (GroupId, Range<Partition>)> {
        let bounds = self.cut(shard).map_or(&[][..], |cut| &cut.bounds);
        bounds.windows(2).zip(0..).map(move |(pair, index)| (GroupId { shard, index }, pair[0]..pair[1]))
    }

    /// All of a shard's partitions.
    pub fn span(&self, shard: Shard) -> Range<Partition> {
        let bounds = &self.cut(shard).expect("the layout has the shard").bounds;
        bounds[0]..bounds[bounds.len() - 1]
    }

    pub(crate) fn cut(&self, shard: Shard) -> Option<&Cut> {
        self.cuts.get(usize::from(shard.tier))?.get(usize::from(shard.index))
    }

    pub fn is_retired(&self, shard: Shard) -> bool {
        self.cut(shard).is_some_and(|cut| cut.is_retired)
    }

    /// The groups that have any of these partitions now.
    pub fn groups_over(&self, tier: TierId, partitions: Range<Partition>) -> impl Iterator<Item = GroupId> {
        let ranges = &self.ranges[usize::from(tier)];
        let from_first = &ranges[ranges.partition_point(|range| range.0 <= partitions.start) - 1..];
        from_first.iter().take_while(move |range| range.0 < partitions.end).map(|range| range.1)
    }

    /// The groups that a tier had before any recut, with their partitions. Formats 18 and 19 named operations by these.
    pub fn first_groups(&self, tier: TierId) -> impl Iterator<Item = (GroupId, Range<Partition>)> {
        let first = self.cuts[usize::from(tier)].iter().take_while(|cut| cut.made_by.is_none());
        first.zip(0..).flat_map(move |(_, index)| self.groups(Shard { tier, index }))
    }

    pub fn first_group_at(&self, tier: TierId, partition: Partition) -> GroupId {
        self.first_groups(tier).find(|(_, range)| range.contains(&partition)).expect("every partition had a group").0
    }

    pub fn replicas(&self, shard: Shard) -> &[NodeId] {
        &self.tiers[shard.tier as usize][shard.index as usize]
    }

    /// Those of a shard's replicas that are in a mask of replica indexes.
    #[inline]
    pub(crate) fn replicas_in(&self, shard: Shard, replica_mask: u8) -> impl Iterator<Item = NodeId> {
        let replicas = self.replicas(shard).iter().enumerate();
        replicas.filter(move |(replica_index, _)| replica_mask & 1 << replica_index != 0).map(|(_, &node)| node)
    }

    /// Whether there is such a group, or has ever been.
    pub fn has(&self, group: GroupId) -> bool {
        self.groups(group.shard).any(|(known, _)| known == group)
    }

    /// The shards that are not retired, by tier and then in the order of their partitions.
    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        self.ranges.iter().flatten().filter(|(_, group)| group.index == 0).map(|(_, group)| group.shard)
    }

    /// Every shard that there has ever been.
    pub fn all_shards(&self) -> impl Iterator<Item = Shard> {
        let tiers = self.tiers.iter().zip(0..);
        tiers.flat_map(|(shards, tier)| (0..shards.len() as u16).map(move |index| Shard { tier, index }))
    }

    /// A node's shard, and its replica index there; `None` for a gateway.
    pub fn shard_and_index(&self, node: NodeId) -> Option<(Shard, usize)> {
        self.all_shards().find_map(|shard| Some((shard, self.replicas(shard).iter().position(|&id| id == node)?)))
    }
}

/// The bits of a key's hash that follow its partition.
pub(crate) const BITS_IN_PARTITION: u32 = 32 - PARTITIONS.ilog2();

pub(crate) fn partition_of_hash(hash: u32) -> Partition {
    (hash >> BITS_IN_PARTITION) as Partition
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_aimed_at_one_shard_under_one_seed_are_spread_under_another() {
        let layout = |seed| Layout::new(1, seed, vec![vec![Vec::new(); 4]], 0, |_| 1);
        let (guessed, secret, mut counts) = (layout(0), layout(0x5eed), [0; 4]);
        let aimed = (0u32..).map(u32::to_le_bytes).filter(|key| guessed.shard_of(0, key).index == 0);
        aimed.take(1000).for_each(|key| counts[usize::from(secret.shard_of(0, &key).index)] += 1);
        assert!(counts.iter().all(|count| (200..300).contains(count)), "{counts:?}");
    }

    #[test]
    fn added_role_joins_the_first_tier_with_its_replicas_and_the_groups_that_it_needs() {
        let founding = [(3, false), (5, true), (3, false), (3, true)];
        let tier = |tier_of: [TierId; 4], added| {
            let tiers = vec![vec![Vec::new()]; usize::from(tier_of.into_iter().max().unwrap()) + 1];
            let layout = Layout::new(1, 0, tiers, 0, |_| 1).with_roles_in(tier_of.into());
            layout.with_added_roles(&[&founding[..], &[added]].concat()).map(|layout| layout.tier_with(4))
        };
        let added = [(3, false), (3, true), (5, false), (5, true), (7, false)];
        assert_eq!(added.map(|it| tier([0, 1, 2, 3], it)), [Ok(0), Ok(3), Ok(1), Ok(1), Err(4)]);
        assert_eq!([[0, 1, 0, 0], [0, 1, 2, 0], [0, 1, 2, 2]].map(|it| tier(it, (3, true))), [Ok(0), Ok(0), Ok(2)]);
    }

    #[test]
    fn each_key_is_in_the_range_of_its_group_and_in_no_other() {
        let layout = Layout::new(1, 7, vec![vec![Vec::new(); 5]], 0, |_| 3);
        let groups: Vec<_> = layout.shards().flat_map(|shard| layout.groups(shard)).collect();
        assert_eq!(groups.iter().map(|(_, range)| range.len()).sum::<usize>(), PARTITIONS);
        for key in (0..50_000u32).map(u32::to_le_bytes) {
            let owners = groups.iter().filter(|(_, range)| range.contains(&partition_of_hash(hash_key(7, &key))));
            assert!(owners.map(|owner| owner.0).eq([layout.group_of(0, &key)]));
        }
    }
}
