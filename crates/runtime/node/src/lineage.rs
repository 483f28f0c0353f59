//! What every node can tell of an heir from the layout alone, which has its sources' votes.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::sim_hooks::{Bug, planted};
use crate::stored::{ClockReadings, Incarnations, Reading};
use crate::{Incarnation, Layout, NodeId, Partition, Recut, Shard, TERM_SHIFT, Term, Vote, WorkflowId};

pub fn overlap(first: &Range<Partition>, second: &Range<Partition>) -> bool {
    first.start < second.end && second.start < first.end
}

/// The votes of the sources that had any of this shard's partitions.
fn votes_for(layout: &Layout, heir: Shard) -> impl Iterator<Item = &Vote> {
    let votes = layout.recut_that_made(heir).into_iter().flat_map(|recut| &recut.votes);
    votes.filter(move |vote| overlap(&layout.span(vote.shard), &layout.span(heir)))
}

fn vote_at(layout: &Layout, heir: Shard, partition: Partition) -> Option<&Vote> {
    votes_for(layout, heir).find(|vote| layout.span(vote.shard).contains(&partition))
}

/// The term of the heirs' first snapshots. Their leaders have later ones, and so give greater numbers than any source did.
pub fn first_term(recut: &Recut) -> Term {
    let terms = recut.votes.iter().flat_map(|vote| &vote.log_ends).map(|&(term, _)| term);
    terms.max().filter(|_| !planted(Bug::HeirNumbersBeginAgain)).unwrap_or(Term(1))
}

/// Each replica of an heir begins in the latest of its sources' incarnations. So a clock's reading from before a split is
/// still that clock's. One from another source of a merge is compared by what the host said, as after a lost disk.
pub fn first_incarnations(layout: &Layout, heir: Shard) -> Incarnations {
    std::array::from_fn(|index| {
        let of_sources = votes_for(layout, heir).map(|vote| vote.incarnations[index_at(layout, heir, vote, index)]);
        of_sources.map(|incarnation| with_index(incarnation, index)).max().unwrap_or_default()
    })
}

/// The index of the replica that cast this vote beside the heir's replica with this `index`.
fn index_at(layout: &Layout, heir: Shard, vote: &Vote, index: usize) -> usize {
    layout.recut_that_made(heir).map_or(index, |recut| recut.index_in(vote.shard, index))
}

fn with_index(incarnation: Incarnation, index: usize) -> Incarnation {
    match incarnation {
        Incarnation::NONE => incarnation,
        _ => Incarnation(incarnation.0 - incarnation.replica_index() as u64 + index as u64),
    }
}

/// A source's readings, each at the index that its clock's machine has in the heirs. A clock is compared only with itself.
pub fn readings_for_heirs(recut: &Recut, source: Shard, readings: ClockReadings) -> ClockReadings {
    ClockReadings(std::array::from_fn(|index| {
        let reading = readings.0[recut.index_in(source, index)]?;
        Some(Reading { incarnation: with_index(reading.incarnation, index), ..reading })
    }))
}

/// The nonces under which an heir's keys have their reservations, each after the partition from which it holds.
/// They are void once the heir has been founded again.
pub fn inherited_foundings(layout: &Layout, heir: Shard) -> Vec<(Partition, u64)> {
    let mut runs = Vec::new();
    let mut pending = Vec::from_iter(first_founding(layout, heir).map(|nonce| (heir, nonce, layout.span(heir))));
    while let Some((shard, nonce, within)) = pending.pop() {
        if first_founding(layout, shard) != Some(nonce) {
            runs.push((within.start, nonce));
            continue;
        }
        for vote in votes_for(layout, shard) {
            let span = layout.span(vote.shard);
            let shared = span.start.max(within.start)..span.end.min(within.end);
            pending.extend((!shared.is_empty()).then_some((vote.shard, vote.founding, shared)));
        }
    }
    runs.sort_unstable();
    runs
}

/// The nonce of the founding with which an heir begins, which is its first source's.
pub fn first_founding(layout: &Layout, heir: Shard) -> Option<u64> {
    votes_for(layout, heir).next().map(|vote| vote.founding)
}

impl Layout {
    /// The nonce of the founding under which a shard voted for its recut, if it has been retired.
    pub fn last_founding(&self, source: Shard) -> Option<u64> {
        self.recuts.iter().flat_map(|recut| &recut.votes).find(|vote| vote.shard == source).map(|vote| vote.founding)
    }

    /// The living shards that have the keys of `shard`, each with the founding under which it goes on with the history
    /// of this one. There is no answer if some shard on the way was founded again, and so may lack any of that.
    pub fn descendants(&self, shard: Shard, founding: u64) -> Option<BTreeMap<Shard, u64>> {
        let mut line = BTreeMap::from([(shard, founding)]);
        // Every heir is listed after its sources.
        for heir in self.all_shards() {
            for vote in votes_for(self, heir) {
                match line.get(&vote.shard) {
                    Some(&inherited) if inherited != vote.founding => return None,
                    Some(_) => _ = line.insert(heir, first_founding(self, heir)?),
                    None => {}
                }
            }
        }
        line.retain(|&shard, _| !self.is_retired(shard));
        Some(line).filter(|line| !line.is_empty())
    }
}

/// Keeps a recut from passing for a forced recovery. A replica of an heir joins a sweep's `baseline` if its sources had not
/// changed since that was taken.
pub fn extend_baseline(layout: &Layout, baseline: &mut BTreeMap<NodeId, Incarnation>) {
    for heir in layout.all_shards().filter(|&shard| layout.recut_that_made(shard).is_some()) {
        for (index, &node) in layout.replicas(heir).iter().enumerate() {
            let is_known = |vote: &Vote| {
                let index = index_at(layout, heir, vote, index);
                baseline.get(&layout.replicas(vote.shard)[index]) == Some(&vote.incarnations[index])
            };
            if !baseline.contains_key(&node) && votes_for(layout, heir).all(is_known) {
                baseline.insert(node, first_incarnations(layout, heir)[index]);
            }
        }
    }
}

/// The shard that began a workflow which `shard` has now.
pub fn birthplace(layout: &Layout, mut shard: Shard, workflow: WorkflowId) -> Shard {
    let is_earlier = |recut| Term(workflow.number.0 >> TERM_SHIFT) <= first_term(recut);
    while layout.recut_that_made(shard).is_some_and(is_earlier)
        && let Some(vote) = vote_at(layout, shard, workflow.partition)
    {
        shard = vote.shard;
    }
    shard
}
