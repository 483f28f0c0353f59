//! Counts steps on several keys, the signs that they were not atomic, and answers from a key that a seal held. All are
//! allowed, and tests ask to see each.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::Op;

use super::Judge;
use super::counters::may_be_busy;
use super::ledger::{Fate, LatticeLog, Ledger, Read, Seal, Sealing, Span, StateKey, Taking, Write};
use crate::Counts;

pub fn take(ledger: &Ledger, counts: &mut Counts) {
    let by_failures = ledger
        .contended
        .iter()
        .filter(|(span, amounts)| !may_be_busy(ledger, *span, amounts, |rival| rival.outcome == Taking::Held));
    counts.add("several keys: busy only because of a take that failed", by_failures.count() as u64);

    // The reads of one step begin at one moment, and so do the last reads.
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for (state_key, log) in &ledger.lattices {
        counts.add("one key: two reads each showed a fact that the other lacked", reads_disagree(&log.reads).into());
        let reads = log.reads.iter().filter(|read| is_within_a_hold(log, read.span));
        counts.add("one key: read while a seal held it", reads.count() as u64);
        let merges = log.writes.iter().filter(|it| it.fate == Fate::Acknowledged && is_within_a_hold(log, it.span));
        counts.add("one key: merge acknowledged while a seal held it", merges.count() as u64);
        log.reads
            .iter()
            .for_each(|read| steps.entry((read.span.began, state_key.0)).or_default().push((state_key, read)));
    }
    for reads in steps.values() {
        if reads.iter().any(|&one| reads.iter().any(|&other| is_torn(ledger, one, other))) {
            let is_last = reads[0].1.span.run.is_none();
            let what = if is_last { "a merge that was cut short stayed in part" } else { "a read saw part of a merge" };
            counts.add(format!("several keys: {what}"), 1);
        }
    }
}

fn is_within_a_hold(log: &LatticeLog, span: Span) -> bool {
    let surrounds = |seal: &Seal| seal.span.ended < span.began && span.ended < seal.ending.span.began;
    log.seals.iter().any(|seal| matches!(seal.outcome, Sealing::SealedValue(_)) && surrounds(seal))
}

fn reads_disagree(reads: &[Read]) -> bool {
    // A wait reads one value thousands of times.
    let distinct: BTreeMap<_, _> = reads.iter().map(|read| (&read.facts.0, &read.facts)).collect();
    distinct.values().any(|one| distinct.values().any(|other| !one.covers(other) && !other.covers(one)))
}

/// Whether one key shows a fact that the other lacks, though every merge that sent it to the one sent it to both.
fn is_torn(ledger: &Ledger, (state_key, read): (&StateKey, &Read), (other_key, other): (&StateKey, &Read)) -> bool {
    let (writes, other_writes) = (&ledger.lattices[state_key].writes, &ledger.lattices[other_key].writes);
    let went_to_both = |write: &Write| other_writes.iter().any(|it| it.span == write.span && it.facts == write.facts);
    // A merge with an outcome may rightly have left out a key that was sealed or full.
    let was_unfinished = |write: &Write| write.span.ended > read.span.began;
    read.facts.0.iter().filter(|(path, value)| !other.facts.covers_fact(path, value)).any(|(path, value)| {
        let sent_it = |write: &&Write| write.span.began < read.span.ended && write.facts.0.get(path) == Some(value);
        let mut senders = writes.iter().filter(sent_it).peekable();
        senders.peek().is_some() && senders.all(|write| went_to_both(write) && was_unfinished(write))
    })
}

impl Judge<'_> {
    /// Describes the operation, if its keys are in more than one shard, or in more than one group of a shard.
    pub fn spread(&self, op: &Op) -> Option<String> {
        let (kind, table, keys): (_, _, Vec<_>) = match op {
            Op::Merge { table, writes } => ("merge", table, writes.iter().map(|(key, _)| key).collect()),
            Op::Increment { table, increments } => ("increment", table, increments.iter().map(|it| &it.key).collect()),
            Op::Read { table, keys, .. } => ("read", table, keys.iter().collect()),
            Op::LeaderRead { table, keys, .. } => ("leader read", table, keys.iter().collect()),
            Op::Take { table, amounts } => ("take", table, amounts.iter().map(|(key, _)| key).collect()),
            _ => return None,
        };
        let role = self.context.program.states[self.state(*table)].role as becalm_node::RoleId;
        let groups: BTreeSet<_> = keys.into_iter().map(|key| self.layout.group_of(role, key)).collect();
        let across = if groups.first()?.shard == groups.last()?.shard { "a shard's groups" } else { "shards" };
        (groups.len() > 1).then(|| format!("across {across}: {kind}"))
    }
}
