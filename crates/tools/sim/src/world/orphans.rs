//! Which keys may still be frozen when the workflows that sealed them are over.
//!
//! The runtime thaws any key that is frozen and has no holder, which would hide a workflow that failed to reopen its
//! own. So a key may be frozen then only if it may be an *orphan*: its fence may have gone out for an intent that was
//! never committed. And an orphan must be thawed.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Bytes, Fence, FencingToken, NodeId, Op, Outcome, Run, StepId, TableId, Trace};

use super::World;
use crate::Violation;
use crate::history::{Entry, History, Moment};
use crate::trace::name;

type StateKey = (TableId, Bytes);

#[derive(Default)]
pub struct Seals {
    /// The keys that each workflow has begun to seal, and when.
    begun: BTreeMap<Run, Vec<(Moment, StateKey)>>,
    /// Keys that were frozen at a majority when a leader said that their workflow was over. Whether that ending was the
    /// true one is known only later.
    suspects: Vec<(Moment, Run, StateKey)>,
    /// The tokens under which each key has been fenced so that it might expire.
    fenced_to_expire: BTreeMap<StateKey, BTreeSet<FencingToken>>,
}

impl World<'_> {
    /// Takes note of a trace that is about to enter the history.
    pub(super) fn follow_seals(&mut self, trace: &Trace) {
        let moment = self.history.len();
        match trace {
            Trace::Began { run, op: Op::Seal { table, key }, .. } => {
                self.seals.begun.entry(*run).or_default().push((moment, (*table, key.clone())))
            }
            Trace::Finished { run } => {
                let keys = self.seals.begun.get(run).into_iter().flatten().map(|(_, key)| key);
                let frozen = keys.filter(|key| self.is_frozen_at_a_majority(key, |_| true));
                // A workflow lets go of a key before it is over, and expiry may have fenced the key since.
                let (left, fenced_again): (Vec<_>, Vec<_>) = frozen
                    .partition(|key| self.is_frozen_at_a_majority(key, |node| !self.is_frozen_to_expire(node, key)));
                let suspects = Vec::from_iter(left.into_iter().map(|key| (moment, *run, key.clone())));
                if !fenced_again.is_empty() {
                    self.counts.add("world: keys frozen by expiry as their workflow ended", fenced_again.len() as u64);
                }
                self.seals.suspects.extend(suspects);
            }
            _ => {}
        }
    }

    pub(super) fn note_fence_to_expire(&mut self, Fence { table, key, token }: Fence) {
        self.seals.fenced_to_expire.entry((table, key)).or_default().insert(token);
    }

    fn is_frozen_to_expire(&self, node: NodeId, state_key @ (table, key): &StateKey) -> bool {
        let token = self.machines[node as usize].node.as_ref().and_then(|it| it.token_of_freeze(*table, key));
        token.zip(self.seals.fenced_to_expire.get(state_key)).is_some_and(|(token, tokens)| tokens.contains(&token))
    }

    /// A replica that is down or catching up does not count as frozen, since its disk may have forgotten a reopening.
    fn is_frozen_at_a_majority(&self, (table, key): &StateKey, counts: impl Fn(NodeId) -> bool) -> bool {
        let replicas = self.replicas_of_key(*table, key);
        let frozen = || replicas.iter().filter(|&&node| self.is_frozen(node, *table, key) && counts(node));
        let is_ready = |node: &&NodeId| self.status(**node).is_some_and(|status| status.ready);
        frozen().count() == replicas.len() || frozen().filter(is_ready).count() > replicas.len() / 2
    }

    fn is_frozen(&self, node: NodeId, table: TableId, key: &Bytes) -> bool {
        self.machines[node as usize].node.as_ref().is_some_and(|it| it.is_frozen(table, key))
    }

    /// Checks that no workflow left a key frozen at a majority, unless another fence may have frozen it.
    fn check_endings(&mut self) -> Result<(), Violation> {
        let suspects = std::mem::take(&mut self.seals.suspects);
        if suspects.is_empty() {
            return Ok(());
        }
        let endings = logged_endings(&self.history);
        for (moment, run, state_key @ (table, key)) in &suspects {
            let holds_it = |(other, seals): (&Run, &Vec<(Moment, StateKey)>)| {
                seals.iter().any(|(began, sealed)| began < moment && sealed == state_key)
                    && self.flows.is_admitted(*other)
                    && endings.get(other).is_none_or(|moments| moments[0] > *moment)
            };
            if endings.get(run).is_some_and(|moments| moments.contains(moment))
                && !self.seals.begun.iter().any(holds_it)
                && !self.possible_orphans(*moment).contains(&(*table, key))
            {
                let detail = format!("@{moment}, {} is over, and {key:?} is frozen at a majority", name(*run));
                return Err(Violation::new("no hold is left", detail));
            }
        }
        Ok(())
    }

    fn replicas_of_key(&self, table: TableId, key: &Bytes) -> &[NodeId] {
        let (layout, declared) = (&self.layout, self.scenario.variant.table(table));
        layout.replicas(layout.group_of(declared.role, key).shard)
    }

    /// Checks, when all is quiescent, how workflows have ended, and that every key that is still frozen may be an orphan.
    pub(super) fn check_frozen_keys(&mut self) -> Result<(), Violation> {
        self.check_endings()?;
        for node in self.nodes() {
            let frozen = self.frozen_keys(node);
            if frozen == 0 {
                continue;
            }

            let mut possible = self.possible_orphans(self.history.len());
            // A key that expiry has frozen must be thawed or go, as an orphan must.
            let expiring = self.seals.fenced_to_expire.keys().filter(|key| self.is_frozen_to_expire(node, key));
            possible.extend(expiring.map(|(table, key)| (*table, key)));
            let orphans = possible.iter().filter(|(table, key)| self.is_frozen(node, *table, key)).count();
            if frozen > orphans as u64 {
                let detail = format!("node {node} has {frozen} frozen keys, and only {orphans} of them can be orphans");
                return Err(Violation::new("no hold is left", detail));
            }
            self.counts.add("world: orphans that outlasted every workflow", frozen);
        }
        Ok(())
    }

    pub(super) fn frozen_keys(&self, node: NodeId) -> u64 {
        let gauges = self.status(node).into_iter().flat_map(|status| status.gauges);
        gauges.filter(|(gauge, _)| gauge == "frozen_keys").map(|(_, keys)| keys).sum()
    }

    /// The keys of seals that may be fenced at once, but for those that one leader began and whose outcome was logged.
    fn possible_orphans(&self, before: Moment) -> BTreeSet<(TableId, &Bytes)> {
        let fenced_at_once = self.scenario.fenced_at_once();
        let mut tries = BTreeMap::<(Run, StepId), Vec<_>>::new();
        for (_, entry) in &self.history[..before] {
            match entry {
                Entry::Traced(_, Trace::Began { run, step, op: Op::Seal { table, key } })
                    if fenced_at_once.contains(table) =>
                {
                    tries.entry((*run, *step)).or_default().push((*table, key))
                }
                Entry::Traced(_, Trace::Logged { run, step, .. })
                    if tries.get(&(*run, *step)).is_some_and(|it| it.len() == 1) =>
                {
                    _ = tries.remove(&(*run, *step))
                }
                _ => {}
            }
        }
        tries.into_values().flatten().collect()
    }
}

/// The moments at which leaders said that each workflow was over, but for endings that did not reach the log. A deposed
/// leader can give up a seal or cancel it, while its successor goes on and holds the key.
fn logged_endings(history: &History) -> BTreeMap<Run, Vec<Moment>> {
    let traces = || {
        history.iter().enumerate().filter_map(|(moment, (_, entry))| match entry {
            Entry::Traced(process, trace) => Some((moment, *process, trace)),
            _ => None,
        })
    };
    let logged = BTreeMap::from_iter(traces().filter_map(|(.., trace)| match trace {
        Trace::Logged { run, step, outcome } => Some(((run, step), outcome)),
        _ => None,
    }));
    let (mut last_to_seal, mut standings, mut cancelled) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    let (mut endings, mut unlogged_cancellations) = (BTreeMap::<Run, Vec<Moment>>::new(), BTreeMap::new());
    for (moment, process, trace) in traces() {
        match trace {
            Trace::Began { run, step, op } => {
                last_to_seal.extend(matches!(op, Op::Seal { .. }).then_some(((run, step), process)));
                standings.insert((run, process), Standing::InAStep);
                unlogged_cancellations.remove(run);
            }
            Trace::Ended { run, step, outcome } => {
                // The successor may give up too, and then it is that outcome which is logged.
                let is_overtaken = *outcome == Outcome::Unavailable
                    && last_to_seal.get(&(run, step)).is_some_and(|last| *last != process);
                let is_logged = !is_overtaken && logged.get(&(run, step)) == Some(&outcome);
                standings.insert((run, process), if is_logged { Standing::InTheLog } else { Standing::OffTheLog });
            }
            Trace::Finished { run } => match standings.get(&(run, process)) {
                _ if cancelled.contains(run) => endings.entry(*run).or_default().push(moment),
                Some(Standing::InTheLog) | None => endings.entry(*run).or_default().push(moment),
                Some(Standing::InAStep) => _ = unlogged_cancellations.insert(run, moment),
                Some(Standing::OffTheLog) => {}
            },
            Trace::Cancelled { run, .. } => {
                cancelled.insert(run);
                unlogged_cancellations.remove(run).into_iter().for_each(|at| endings.entry(*run).or_default().push(at));
            }
            _ => {}
        }
    }
    endings
}

/// Where one leader is with a workflow.
enum Standing {
    /// Only a cancellation ends a workflow here.
    InAStep,
    /// Its last outcome is the one that the log has.
    InTheLog,
    OffTheLog,
}

#[cfg(test)]
mod tests {
    use becalm_node::Shard;

    use super::*;
    use crate::history::Process;

    const RUN: Run = Run::Workflow { shard: Shard { tier: 0, index: 0 }, number: 1 };

    fn began() -> Trace {
        Trace::Began { run: RUN, step: 1, op: Op::Seal { table: 0, key: Bytes::default() } }
    }

    fn ended(outcome: &Outcome) -> Trace {
        Trace::Ended { run: RUN, step: 1, outcome: outcome.clone() }
    }

    const FINISHED: Trace = Trace::Finished { run: RUN };

    fn endings<const N: usize>(traces: [(NodeId, Trace); N]) -> Vec<Moment> {
        let history = traces.map(|(node, it)| (0, Entry::Traced(Process { node, starts: 0 }, it))).into();
        logged_endings(&history).remove(&RUN).unwrap_or_default()
    }

    #[test]
    fn an_ending_counts_only_if_its_outcome_is_the_one_that_was_logged() {
        let of_two_leaders = |first, outcome| {
            let (first, second, logged) =
                (ended(&first), ended(&outcome), Trace::Logged { run: RUN, step: 1, outcome });
            endings([(0, began()), (1, began()), (0, first), (0, FINISHED), (1, second), (1, FINISHED), (1, logged)])
        };
        assert_eq!(of_two_leaders(Outcome::Sealed, Outcome::Sealed), [3, 5]);
        assert_eq!(of_two_leaders(Outcome::Busy, Outcome::Sealed), [5]);
        assert_eq!(of_two_leaders(Outcome::Unavailable, Outcome::Unavailable), [5]);
    }

    #[test]
    fn a_cancellation_counts_only_if_it_is_logged_before_the_workflow_goes_on() {
        let logged = || (0, Trace::Cancelled { run: RUN, is_abandoned: false });
        assert_eq!(endings([(0, began()), (0, FINISHED), logged()]), [1]);
        assert_eq!(endings([(0, began()), (0, FINISHED), (0, began()), logged(), (0, FINISHED)]), [4]);
    }
}
