//! Which keys may still be frozen when the workflows that sealed them are over.
//!
//! The runtime thaws any key that is frozen and has no holder, which would hide a workflow that failed to reopen its
//! own. So a key may be frozen then only if it may be an *orphan*: its fence may have gone out for an intent that was
//! never committed. And an orphan must be thawed.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Bytes, NodeId, Op, Outcome, Run, StepId, TableId, Trace};

use super::World;
use crate::Violation;
use crate::history::Entry;
use crate::trace::name;

impl World<'_> {
    /// Checks, as a workflow finishes, that each key that it sealed has been reopened or sealed for good at some replica,
    /// unless another fence may have frozen it.
    pub(super) fn follow_seals(&mut self, trace: &Trace) {
        match trace {
            Trace::Began { run, op: Op::Seal { table, key }, .. } => {
                self.sealing.entry(*run).or_default().push((*table, key.clone()))
            }
            // A deposed leader may have finished this workflow meanwhile, by a path that is never committed.
            Trace::Ended { run, step, outcome: Outcome::SealedValue(_) }
                if !self.sealing.contains_key(run) && !self.finisher_had_seal(*run, *step) =>
            {
                self.sealing.insert(*run, Vec::from_iter(self.last_seal_of(*run)));
            }
            // The workflow goes on at the successor, and its keys are checked when it finishes there.
            Trace::Finished { run } if self.sealing.contains_key(run) && self.gave_up_behind_a_successor(*run) => {}
            Trace::Finished { run } => {
                let keys = self.sealing.remove(run).unwrap_or_default();
                if let Some((_, key)) = keys.iter().find(|key| self.is_left_frozen(key)) {
                    let detail = format!("{} is over, and {key:?} is frozen at every replica", name(*run));
                    self.violation = Some(Violation::new("no hold is left", detail));
                }
            }
            _ => {}
        }
    }

    /// Whether the workflow's last step was a seal that gave up at one leader, after another had begun that seal too. The
    /// first was deposed, so its ending is never committed, and the workflow may well hold the key.
    fn gave_up_behind_a_successor(&self, workflow: Run) -> bool {
        let mut traces = self.history.iter().rev().filter_map(|(_, entry)| match entry {
            Entry::Traced(process, trace @ (Trace::Began { run, .. } | Trace::Ended { run, .. }))
                if *run == workflow =>
            {
                Some((process, trace))
            }
            _ => None,
        });
        let Some((deposed, Trace::Ended { step: given_up, outcome: Outcome::Unavailable, .. })) = traces.next() else {
            return false;
        };
        let last_try =
            traces.find(|(_, it)| matches!(it, Trace::Began { step, op: Op::Seal { .. }, .. } if step == given_up));
        last_try.is_some_and(|(process, _)| process != deposed)
    }

    /// Whether the leader that last finished the workflow had been given this seal. If so, it is the other that is out of date.
    fn finisher_had_seal(&self, workflow: Run, seal: StepId) -> bool {
        let mut traces = self.history.iter().rev().filter_map(|(_, entry)| match entry {
            Entry::Traced(process, trace) => Some((process, trace)),
            _ => None,
        });
        let finisher = traces.find(|(_, it)| matches!(it, Trace::Finished { run } if *run == workflow)).map(|it| it.0);
        traces.any(|(process, it)| {
            Some(process) == finisher
                && matches!(it, Trace::Ended { run, step, outcome: Outcome::SealedValue(_) } if (*run, *step) == (workflow, seal))
        })
    }

    fn last_seal_of(&self, workflow: Run) -> Option<(TableId, Bytes)> {
        self.history.iter().rev().find_map(|(_, entry)| match entry {
            Entry::Traced(_, Trace::Began { run, op: Op::Seal { table, key }, .. }) if *run == workflow => {
                Some((*table, key.clone()))
            }
            _ => None,
        })
    }

    fn is_left_frozen(&self, state_key @ (table, key): &(TableId, Bytes)) -> bool {
        let is_frozen =
            |&node: &NodeId| self.machines[node as usize].node.as_ref().is_some_and(|it| it.is_frozen(*table, key));
        self.replicas_of_key(*table, key).iter().all(is_frozen)
            && !self.sealing.values().any(|keys| keys.contains(state_key))
            && !self.possible_orphans().contains(&(*table, key))
    }

    fn replicas_of_key(&self, table: TableId, key: &Bytes) -> &[NodeId] {
        let (layout, declared) = (&self.scenario.layout, self.scenario.variant.schema.table(table));
        layout.replicas(layout.group_of(declared.expect("a table is a state").role, key).shard)
    }

    /// Checks, when all is quiescent, that no replica has more frozen keys than its shard may have orphans.
    pub(super) fn check_frozen_keys(&mut self) -> Result<(), Violation> {
        for node in self.nodes() {
            let frozen = self.frozen_keys(node);
            if frozen == 0 {
                continue;
            }

            let is_here = |(table, key): &&(TableId, &Bytes)| self.replicas_of_key(*table, key).contains(&node);
            let orphans = self.possible_orphans().iter().filter(is_here).count();
            if frozen > orphans as u64 {
                let detail = format!("node {node} has {frozen} frozen keys, and at most {orphans} can be orphans");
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
    fn possible_orphans(&self) -> BTreeSet<(TableId, &Bytes)> {
        let fenced_at_once = self.scenario.fenced_at_once();
        let mut tries = BTreeMap::<(Run, StepId), Vec<_>>::new();
        for (_, entry) in &self.history {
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
