//! Reads what a cluster stores, a page at a time, so that a command can compare an operator's file with it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, Result};
use becalm_node::{Correction, END_OF_EXPORT, Finding, Increment, KeyPage, NodeId, TableId};

use super::HeldShard;
use crate::admin::{Admin, at_once};
use crate::founding;

/// So many pages of the groups' keys are asked for at once, since each waits for a commit.
pub(super) const PAGES_AT_ONCE: u64 = 16;

impl Admin<'_> {
    /// Gives `visit` each committed increment of a state, or only those of its held counters.
    pub fn each_increment(&self, table: TableId, only_held: bool, mut visit: impl FnMut(Increment)) -> Result<()> {
        let ask = |hashes| Correction::ListIncrements { table, hashes, only_held };
        self.page_through_groups(ask, |finding| {
            let Finding::Increments { stored, end } = finding else { return None };
            stored.into_iter().for_each(&mut visit);
            Some(end)
        })
    }

    /// The increments of a state that unfinished workflows of any shard have begun, and that held counters lack.
    pub fn forgotten_increments_of_workflows(&self, held: &[HeldShard], table: TableId) -> Result<Vec<Increment>> {
        if held.is_empty() {
            return Ok(Vec::new());
        }
        let workflows = self.examined_workflows().context(
            "nothing was changed, because only a workflow may know of an increment that its counter has forgotten. \
             Do what `becalm reconcile list` says, and run this again",
        )?;
        let steps = workflows.into_iter().flat_map(|(_, it)| it.increments).filter(|step| step.0 == table);
        let begun = steps.flat_map(|step| step.1).filter(|it| it.amount > 0);
        let distinct = BTreeSet::from_iter(begun.map(|it| (it.key, it.identity, it.amount)));
        let begun = distinct.into_iter().map(|(key, identity, amount)| Increment { key, identity, amount });
        self.forgotten_among(held, table, &Vec::from_iter(begun), |_| {})
    }

    /// Those of these increments that held counters lack. `not_held` is given the index of each that another counter lacks.
    pub fn forgotten_among(
        &self,
        held: &[HeldShard],
        table: TableId,
        increments: &[Increment],
        mut not_held: impl FnMut(usize),
    ) -> Result<Vec<Increment>> {
        let trial = |it: &Increment| Correction::AddForgotten { table, increment: it.clone(), is_trial: true };
        let mut forgotten = Vec::new();
        self.correct(held, &Vec::from_iter(increments.iter().map(trial)), |index, finding| {
            match finding {
                Finding::Forgotten => forgotten.push(increments[index].clone()),
                Finding::NotHeld { .. } => not_held(index),
                _ => {}
            }
            Ok(())
        })?;
        Ok(forgotten)
    }

    /// Has a correction carried out for every hash. `read` gives the hash at which a finding's page has ended.
    pub(super) fn page_through_groups(
        &self,
        ask: impl Fn(Range<u64>) -> Correction,
        mut read: impl FnMut(Finding) -> Option<u64>,
    ) -> Result<()> {
        let start = |part| part * END_OF_EXPORT / PAGES_AT_ONCE;
        let mut left = Vec::from_iter((0..PAGES_AT_ONCE).map(|part| start(part)..start(part + 1)));
        while !left.is_empty() {
            self.correct(&[], &Vec::from_iter(left.iter().cloned().map(&ask)), |index, finding| {
                let end = read(finding).filter(|&end| end > left[index].start);
                left[index].start = end.context("a node has answered with the wrong page")?;
                Ok(())
            })?;
            left.retain(|hashes| !hashes.is_empty());
        }
        Ok(())
    }

    /// Gives `visit` the keys of one replica of each shard, in any order. If a replica fails, the next goes on from its page.
    pub fn each_page_of_keys(&self, visit: impl FnMut(KeyPage) + Send) -> Result<()> {
        let (answers, visit) = (self.ask_all(), Mutex::new(visit));
        let read = |shard: &&[NodeId]| {
            let (mut next, mut replicas) =
                (Some(0), shard.iter().map(|&id| &self.cluster.nodes[id as usize]).peekable());
            while let Some(from) = next {
                let replica = replicas.peek().with_context(|| {
                    format!("no replica of the shard of {} lists its keys: see `becalm status`", self.names(shard))
                })?;
                match self.get::<KeyPage>(replica, &format!("/keys?from={from}")) {
                    Ok(page) if page.next.is_none_or(|end| end > from) => {
                        next = page.next;
                        visit.lock().expect("no visit panics")(page);
                    }
                    _ => _ = replicas.next(),
                }
            }
            Ok(())
        };
        at_once(&Vec::from_iter(founding::shards(&answers)), read).into_iter().collect()
    }
}
