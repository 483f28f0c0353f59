//! Which workflows a node may treat as in doubt after a forced recovery. Any other must go on as if there had been none.
//!
//! This goes by the faults and the commands that the world has dealt, and by what replicas have stored. It never goes by
//! the reason that a node gives.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Bytes, Call, NodeId, Op, Run, Shard, StepId, TableId, Term, Trace};

use super::World;
use crate::Violation;
use crate::history::Entry;

#[derive(Default)]
pub struct Doubts {
    /// The shards that have had each workflow after recuts.
    moved: BTreeMap<Run, BTreeSet<Shard>>,
    /// The greatest number of a workflow that has begun a step, in each shard.
    latest: BTreeMap<Shard, u64>,
    /// What that was at the shard's last founding. Every later workflow has a greater number.
    at_founding: BTreeMap<Shard, u64>,
    /// The highest term that there was before the shard's last founding.
    old_terms: BTreeMap<Shard, Term>,
    /// The term of the operator's last command to found each shard, until it is carried out.
    commands: BTreeMap<Shard, Term>,
    /// The seals that have begun after a founding, and whose outcomes are not logged.
    sealing: BTreeMap<(Run, StepId), (TableId, Bytes)>,
    /// The workflows that were sealing a key while some replica had it frozen from before the founding.
    met_doubt: BTreeSet<Run>,
    /// The workflows that were from before a recovery when the operator last cancelled them.
    must_be_abandoned: BTreeSet<Run>,
    /// The workflows that have begun a step which can have a lasting effect.
    acted: BTreeSet<Run>,
    /// The workflows that the operator has ended while they were listed as having forgotten effects.
    listed_in_doubt: BTreeSet<Run>,
    /// Every replica reports a cancellation, and again after a restart. The first report is the one that is judged.
    cancelled: BTreeMap<Run, bool>,
}

impl Doubts {
    /// Whether this holds of the workflow at any shard that has had it.
    fn is_up_to(&self, numbers: &BTreeMap<Shard, u64>, run: Run) -> bool {
        let Run::Workflow { number, .. } = run else { return false };
        self.shards_of(run).any(|shard| numbers.get(&shard).is_some_and(|&it| number <= it))
    }

    fn shards_of(&self, run: Run) -> impl Iterator<Item = Shard> {
        let first = if let Run::Workflow { shard, .. } = run { Some(shard) } else { None };
        first.into_iter().chain(self.moved.get(&run).into_iter().flatten().copied())
    }

    pub fn note_move(&mut self, run: Run, to: Shard) {
        self.moved.entry(run).or_default().insert(to);
    }

    pub fn inherit(&mut self, heir: Shard, sources: &[Shard]) {
        self.latest.extend(sources.iter().filter_map(|it| self.latest.get(it).copied()).max().map(|it| (heir, it)));
    }

    pub fn has_seen_a_recovery(&self) -> bool {
        self.old_terms.values().any(|term| term.0 > 0)
    }

    pub fn note_founding(&mut self, shard: Shard) {
        let (command, latest) = (self.commands.remove(&shard), self.latest.get(&shard).map(|&number| (shard, number)));
        self.at_founding.extend(latest);
        self.old_terms.extend(command.map(|after_term| (shard, after_term)));
    }

    /// Notes that the operator ends this workflow, which its leader may have listed as having forgotten effects.
    pub fn note_cancel(&mut self, run: Run, is_listed_in_doubt: bool) {
        self.listed_in_doubt.extend(is_listed_in_doubt.then_some(run));
        if self.is_from_before_a_recovery(run) {
            self.must_be_abandoned.insert(run);
        }
    }

    pub fn is_from_before_a_recovery(&self, run: Run) -> bool {
        self.is_up_to(&self.at_founding, run)
    }

    pub fn follow(&mut self, trace: &Trace) -> Result<(), Violation> {
        match *trace {
            Trace::Began { run: run @ Run::Workflow { shard, number }, step, ref op } => {
                self.latest.entry(shard).and_modify(|it| *it = number.max(*it)).or_insert(number);
                if let Op::Merge { .. }
                | Op::Increment { .. }
                | Op::Fold { .. }
                | Op::Call { .. }
                | Op::Settle { .. }
                | Op::EarlyAnswer(_)
                | Op::Erase { .. } = op
                {
                    self.acted.insert(run);
                }
                if let Op::Seal { table, key } = op
                    && (self.at_founding.contains_key(&shard) || !self.moved.is_empty())
                {
                    self.sealing.insert((run, step), (*table, key.clone()));
                }
            }
            Trace::Logged { run, step, .. } => _ = self.sealing.remove(&(run, step)),
            Trace::Cancelled { run, is_abandoned }
                if self.cancelled.insert(run, is_abandoned) != Some(is_abandoned) =>
            {
                self.sealing.retain(|(sealer, _), _| *sealer != run);
                let is_inherited = self.must_be_abandoned.contains(&run);
                let is_in_doubt = self.listed_in_doubt.contains(&run) || is_abandoned && !self.acted.contains(&run);
                if is_in_doubt && !is_inherited && !self.met_doubt.contains(&run) {
                    return Err(Violation::new("only a forced recovery brings doubt", format!("{run:?} is abandoned")));
                }
                if !is_abandoned && is_inherited {
                    let detail = format!("{run:?} is from before a recovery, and is told that it was cancelled");
                    return Err(Violation::new("a request that may have paid is abandoned", detail));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl World<'_> {
    pub(super) fn note_command_to_found(&mut self, node: NodeId, after_term: Term) {
        self.doubts.commands.extend(self.layout.shard_and_index(node).map(|(shard, _)| (shard, after_term)));
    }

    /// A forced recovery may have forgotten a decision about any workflow from before it, so none of those makes a call.
    pub(super) fn check_that_call_is_not_inherited(&mut self, sender: NodeId, call: &Call) {
        let old_term = self.layout.shard_and_index(sender).and_then(|(shard, _)| self.doubts.old_terms.get(&shard));
        let runs = || self.flows.calls.iter().filter(|it| it.call == *call).map(|it| it.run);
        // A machine that was resumed with its memory may still be of the history before.
        if let Some(&old_term) = old_term
            && runs().all(|run| self.doubts.is_from_before_a_recovery(run))
            && let Some(run) = runs().next()
            && self.status(sender).is_some_and(|it| it.log_ends.iter().all(|end| end.0 > old_term))
        {
            let detail = format!("node {sender} sends the call of {run:?}");
            self.violation = Some(Violation::new("a workflow from before a forced recovery makes no call", detail));
        }
    }

    /// Notes the pending seals that would find their keys in doubt, if this node were to answer them now.
    pub(super) fn look_for_doubt(&mut self, id: NodeId) {
        let (Some(node), doubts) = (&self.machines[id as usize].node, &mut self.doubts) else { return };
        let layout = &self.layout;
        // The last founding of any shard that has decided for the key.
        let old_term = |sealer: Shard, key: &Bytes| {
            let has_had = |it: &Shard| it.tier == sealer.tier && layout.span(*it).contains(&layout.partition(key));
            doubts.old_terms.iter().filter(|(shard, _)| has_had(shard)).map(|(_, &term)| term).max()
        };
        for (&(run, _), (table, key)) in &doubts.sealing {
            if let Run::Workflow { shard, .. } = run
                && let Some(term) = node.term_of_freeze(*table, key)
                && old_term(shard, key).is_some_and(|old| term <= old)
                && doubts.met_doubt.insert(run)
            {
                self.counts.add("world: seals that met a key in doubt", 1);
                self.history.push((self.now, Entry::MetDoubt(run)));
            }
        }
    }
}
