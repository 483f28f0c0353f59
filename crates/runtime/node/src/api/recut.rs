//! Recuts, as a host sees them: some adjacent shards, the *sources*, are retired, and their *heirs* take over the partitions.
//!
//! Each replica of an heir is built from one replica of each source: those that are on its machine.

use std::collections::BTreeSet;

pub use crate::stored::recut::{Heir, Recut, Vote};
use crate::{Cut, GroupId, Layout, MAX_GROUPS, NodeId, Partition, Shard};

impl Recut {
    /// Takes the votes of the sources' replicas, and returns whether the recut may be committed: all have voted in this
    /// attempt, and those of each source alike.
    pub fn decide(&mut self, layout: &Layout, vote_of: impl Fn(NodeId) -> Option<Vote>) -> bool {
        let unanimous = |&shard: &Shard| {
            let mut votes = layout.replicas(shard).iter().map(|&node| vote_of(node));
            let first = votes.next()?.filter(|vote| (vote.attempt, vote.shard) == (self.attempt, shard))?;
            votes.all(|vote| vote.as_ref() == Some(&first)).then_some(first)
        };
        self.votes = self.sources.iter().map(unanimous).collect::<Option<_>>().unwrap_or_default();
        !self.votes.is_empty()
    }

    /// The replica index that a source or an heir has on the machine of the heirs' replicas with this `index`.
    pub fn index_in(&self, shard: Shard, index: usize) -> usize {
        self.order_of(shard).map_or(index, |order| order.get(index).copied().unwrap_or(index))
    }

    /// A source's entry in `orders`, unless its replicas are in the heirs' order.
    pub(crate) fn order_of(&self, source: Shard) -> Option<&[usize]> {
        let order = self.sources.iter().zip(&self.orders).find(|(it, _)| **it == source)?.1;
        (!order.is_sorted()).then_some(order)
    }

    /// The nodes from which the heirs' replicas with this `index` are built.
    pub fn sources_at(&self, layout: &Layout, index: usize) -> Vec<NodeId> {
        self.sources.iter().map(|&shard| layout.replicas(shard)[self.index_in(shard, index)]).collect()
    }
}

impl Layout {
    /// Plans to divide the partitions of the `sources` evenly among so many `heirs`, whose nodes get the next free ids.
    pub fn plan_recut(&self, attempt: u64, sources: &[Shard], heirs: usize, groups: usize) -> Result<Recut, String> {
        let (first, end) = self.span_of_all(sources)?;
        let replicas = self.replicas(sources[0]).len();
        let heir = |(index, &first): (usize, &Partition)| Heir {
            first,
            replicas: (0..replicas).map(|replica| (self.nodes + index * replicas + replica) as NodeId).collect(),
        };
        let heirs = divide(first, end, heirs)?[..heirs].iter().enumerate().map(heir).collect();
        let recut = Recut { attempt, sources: sources.into(), heirs, groups, votes: Vec::new(), orders: Vec::new() };
        self.after(&recut).map(|_| recut)
    }

    /// The layout that follows a recut. Nodes may be given it only once the recut is decided and committed.
    pub fn after(&self, recut: &Recut) -> Result<Layout, String> {
        let (first, end) = self.span_of_all(&recut.sources)?;
        let (tier, replicas) = (recut.sources[0].tier, self.replicas(recut.sources[0]).len());
        if recut.heirs.first().is_none_or(|heir| heir.first != first) {
            return Err(format!("the first heir must begin at partition {first}"));
        } else if !(1..=MAX_GROUPS).contains(&recut.groups) {
            return Err(format!("a shard has 1 to {MAX_GROUPS} groups, and not {}", recut.groups));
        }
        let is_whole = |order: &Vec<usize>| order.len() == replicas && (0..replicas).all(|it| order.contains(&it));
        if ![0, recut.sources.len()].contains(&recut.orders.len()) || !recut.orders.iter().all(is_whole) {
            return Err("each replica of each source must go into one replica of an heir".into());
        }
        let (mut next, at) = (self.clone(), usize::from(tier));
        let mut used = BTreeSet::from_iter(self.tiers.iter().flatten().flatten().copied());
        recut.sources.iter().for_each(|source| next.cuts[at][usize::from(source.index)].is_retired = true);
        next.ranges[at].retain(|(start, _)| !(first..end).contains(start));
        let ends = recut.heirs.iter().skip(1).map(|heir| heir.first).chain([end]);
        for (heir, end) in recut.heirs.iter().zip(ends) {
            if heir.replicas.len() != replicas || !heir.replicas.iter().all(|&node| used.insert(node)) {
                return Err(format!("each heir needs {replicas} nodes that have never been in a shard"));
            }
            let index = u16::try_from(next.tiers[at].len()).map_err(|_| "the tier has used all of its shard ids")?;
            let (shard, bounds) = (Shard { tier, index }, divide(heir.first, end, recut.groups)?);
            let groups = bounds[..recut.groups].iter().zip(0..);
            next.ranges[at].extend(groups.map(|(&start, index)| (start, GroupId { shard, index })));
            next.tiers[at].push(heir.replicas.clone());
            next.cuts[at].push(Cut { bounds, is_retired: false, made_by: Some(self.recuts.len()) });
        }
        next.ranges[at].sort_unstable();
        next.nodes = next.nodes.max(used.last().map_or(0, |&last| last as usize + 1));
        next.recuts.push(recut.clone());
        next.version += 1;
        Ok(next)
    }

    /// The recut that made a shard, unless the first layout had it.
    pub fn recut_that_made(&self, heir: Shard) -> Option<&Recut> {
        self.cut(heir)?.made_by.map(|index| &self.recuts[index])
    }

    /// Whether any recut has given a source's replica an heir with another replica index.
    pub(crate) fn has_reordered(&self) -> bool {
        self.recuts.iter().any(|recut| !recut.orders.is_empty())
    }

    /// Where the partitions of these shards begin and end, if they can be the sources of one recut.
    fn span_of_all(&self, sources: &[Shard]) -> Result<(Partition, Partition), String> {
        if let Some(shard) = sources.iter().find(|&&shard| self.cut(shard).is_none_or(|cut| cut.is_retired)) {
            return Err(format!("tier {} has no shard {} now", shard.tier, shard.index));
        }
        let follows =
            |pair: &[Shard]| pair[0].tier == pair[1].tier && self.span(pair[0]).end == self.span(pair[1]).start;
        match sources.first().zip(sources.last()).filter(|_| sources.windows(2).all(follows)) {
            Some((&first, &last)) => Ok((self.span(first).start, self.span(last).end)),
            None => Err("the sources must be adjacent shards of one tier, in the order of their partitions".into()),
        }
    }
}

/// The bounds of so many even parts of the partitions from `first` up to `end`, with both of those.
fn divide(first: Partition, end: Partition, parts: usize) -> Result<Vec<Partition>, String> {
    let length = usize::from(end.saturating_sub(first));
    match (1..=length).contains(&parts) {
        true => Ok((0..=parts).map(|part| first + (part * length).div_ceil(parts) as Partition).collect()),
        false => Err(format!("{length} partitions cannot be divided into {parts} parts")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PARTITIONS;

    fn two_shards() -> Layout {
        Layout::new(1, 7, vec![vec![vec![0, 1, 2], vec![3, 4, 5]]], 7, |_| 2)
    }

    fn recut(layout: &Layout, sources: std::ops::Range<usize>, heirs: usize, groups: usize) -> Layout {
        let sources = &Vec::from_iter(layout.shards())[sources];
        layout.after(&layout.plan_recut(1, sources, heirs, groups).unwrap()).unwrap()
    }

    #[test]
    fn splits_and_merges_leave_each_partition_one_group_and_use_no_id_twice() {
        let layout = recut(&recut(&recut(&two_shards(), 0..1, 3, 3), 2..4, 1, 1), 0..2, 3, 2);
        assert_eq!(Vec::from_iter(layout.shards().map(|shard| shard.index)), [6, 7, 8, 5]);
        assert_eq!((layout.version, layout.nodes), (4, 28));
        assert_eq!(BTreeSet::from_iter(layout.tiers[0].iter().flatten()).len(), 27);
        let groups = Vec::from_iter(layout.shards().flat_map(|shard| layout.groups(shard)));
        for partition in 0..PARTITIONS as Partition {
            let owners = groups.iter().filter(|(_, range)| range.contains(&partition));
            assert!(owners.map(|owner| owner.0).eq([layout.group_at(0, partition)]));
            assert_eq!(layout.first_group_at(0, partition), two_shards().group_at(0, partition));
        }
    }

    #[test]
    fn a_recut_of_retired_or_scattered_shards_or_onto_used_nodes_is_refused() {
        let (layout, shard) = (recut(&two_shards(), 0..1, 2, 1), |index| Shard { tier: 0, index });
        for sources in [&[][..], &[shard(0)], &[shard(9)], &[shard(2), shard(1)], &[shard(3), shard(2)]] {
            assert!(layout.plan_recut(1, sources, 1, 1).is_err(), "{sources:?}");
        }
        for (heirs, groups) in [(0, 1), (1, 0), (1, 9), (PARTITIONS, 1), (PARTITIONS / 2, 2)] {
            assert!(layout.plan_recut(1, &[shard(1)], heirs, groups).is_err(), "{heirs} of {groups}");
        }
        let mut plan = layout.plan_recut(1, &[shard(1)], 1, 1).unwrap();
        assert!(layout.after(&Recut { orders: vec![vec![0, 1, 1]], ..plan.clone() }).is_err());
        plan.heirs[0].replicas[0] = 0;
        assert!(layout.after(&plan).is_err());
    }
}
