//! Who may go unanswered while a replica is stranded.
//!
//! Only all of a key's replicas together can say `full`, so this is the one thing for which a majority is not enough.
//! It excuses that merge and what waits for it, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Bytes, Facts, NodeId, Op, Outcome, RequestId, Run, StepId, TableId, TableKind, Trace, Verdict};

use crate::scenario::Scenario;

type Cell = (TableId, Bytes);
/// A `once`, a key and an identity.
type Event = (StepId, Bytes, Bytes);

#[derive(Default)]
pub struct Limits {
    /// The slots that have been sent to each key.
    slots: BTreeMap<Cell, BTreeMap<Vec<u8>, Slot>>,
    /// The step that each run is at.
    doing: BTreeMap<Run, (StepId, Op)>,
    /// The node that took each run there.
    runners: BTreeMap<Run, NodeId>,
    /// The keys that workflows are fencing or holding, by the step of the seal.
    sealing: BTreeMap<(Run, StepId), Cell>,
    sealed: BTreeSet<Cell>,
    workflows: BTreeMap<Event, Run>,
}

#[derive(Default)]
struct Slot {
    /// The merges of it that were not turned away, and so may have reached some replica.
    merges: usize,
    /// It has been acknowledged, or shown by a read.
    is_on_majority: bool,
}

impl Limits {
    pub fn follow(&mut self, node: NodeId, trace: &Trace) {
        match trace {
            Trace::Began { run, step, op } => {
                match op {
                    Op::Merge { table, writes } => {
                        writes.iter().for_each(|(key, facts)| self.change(*table, key, facts, |slot| slot.merges += 1))
                    }
                    Op::Seal { table, key } => _ = self.sealing.insert((*run, *step), (*table, key.clone())),
                    _ => {}
                }
                self.doing.insert(*run, (*step, op.clone()));
                self.runners.insert(*run, node);
            }
            Trace::Ended { run, outcome, .. } => {
                if let Some((step, op)) = self.doing.remove(run) {
                    self.ended(*run, step, op, outcome);
                }
            }
            Trace::Admitted { run, step, key, identity, .. } => {
                self.workflows.insert((*step, key.clone(), identity.clone()), *run);
            }
            Trace::Logged { .. } | Trace::Cancelled { .. } | Trace::Errored { .. } | Trace::Finished { .. } => {}
        }
    }

    fn ended(&mut self, run: Run, step: StepId, op: Op, outcome: &Outcome) {
        let on_majority = |slot: &mut Slot| slot.is_on_majority = true;
        match (op, outcome) {
            (Op::Merge { table, writes }, Outcome::Done) => {
                writes.iter().for_each(|(key, facts)| self.change(table, key, facts, on_majority))
            }
            // Of several keys, some may have taken their facts.
            (Op::Merge { table, writes }, Outcome::Full) if writes.len() == 1 => {
                self.change(table, &writes[0].0, &writes[0].1, |slot| slot.merges -= 1)
            }
            (Op::Read { table, keys, .. }, Outcome::Facts(shown)) => {
                keys.iter().zip(shown).for_each(|(key, facts)| self.change(table, key, facts, on_majority))
            }
            (Op::Seal { .. }, Outcome::SealedValue(_)) => {}
            (Op::Seal { .. }, _) => _ = self.sealing.remove(&(run, step)),
            (Op::Settle { holds }, _) => {
                for (seal, verdict) in holds {
                    self.sealed.extend(self.sealing.remove(&(run, seal)).filter(|_| verdict != Verdict::Release));
                }
            }
            _ => {}
        }
    }

    fn change(&mut self, table: TableId, key: &Bytes, facts: &Facts, change: impl Fn(&mut Slot)) {
        let slots = self.slots.entry((table, key.clone())).or_default();
        facts.iter().for_each(|(slot, _)| change(slots.entry(slot.to_vec()).or_default()));
    }

    /// `waits` says whether a workflow is at a threshold.
    pub fn excuse(
        &self,
        attempt: RequestId,
        scenario: &Scenario,
        stranded: &BTreeSet<NodeId>,
        waits: impl Fn(Run) -> bool,
    ) -> bool {
        let at_limit = |run: Run| self.is_at_limit(run, scenario, stranded);
        let frozen = |cell: Cell| self.sealing.iter().any(|((sealer, _), held)| *held == cell && at_limit(*sealer));
        let stuck = |run: Run| at_limit(run) || self.cells(run).into_iter().any(frozen);
        let Some((step, Op::Once { role, key, identity, .. })) = self.doing.get(&Run::Request(attempt)) else {
            return stuck(Run::Request(attempt));
        };
        if let Some(&workflow) = self.workflows.get(&(*step, key.clone(), identity.clone()))
            && stuck(workflow)
        {
            return true;
        }
        // Or there is no room for it, even once all that can finish have.
        let home = scenario.layout.shard_of(*role, key);
        let there = |run: &Run| matches!(run, Run::Workflow { shard, .. } if *shard == home);
        let under_way = self.workflows.values().copied().filter(|run| there(run) && self.doing.contains_key(run));
        let mut staying = under_way.filter(|&run| stuck(run) || waits(run));
        staying.clone().count() >= scenario.tuning.max_workflows && staying.any(stuck)
    }

    /// Whether a node in reach is merging a new slot for it into an unsealed key that may be full, and that has a
    /// replica stranded.
    fn is_at_limit(&self, run: Run, scenario: &Scenario, stranded: &BTreeSet<NodeId>) -> bool {
        let Some((_, Op::Merge { table, writes })) = self.doing.get(&run) else { return false };
        if stranded.contains(&self.runners[&run]) {
            return false;
        }
        let declared = &scenario.variant.gateway.schema.tables[usize::from(*table)];
        let TableKind::Lattice { limit: Some(limit) } = declared.kind else { return false };
        writes.iter().any(|(key, facts)| {
            let cell = (*table, key.clone());
            let slots = &self.slots[&cell];
            let others = |new: &[u8]| {
                slots.iter().filter(|(name, it)| *name != new && (it.merges > 0 || it.is_on_majority)).count()
            };
            let replicas = scenario.layout.replicas(scenario.layout.shard_of(declared.role, key));
            !self.sealed.contains(&cell)
                && facts.iter().any(|(slot, _)| !slots[slot].is_on_majority && others(slot) >= limit)
                && replicas.iter().any(|node| stranded.contains(node))
        })
    }

    /// The keys that it cannot use while they are frozen.
    fn cells(&self, run: Run) -> Vec<Cell> {
        match self.doing.get(&run) {
            Some((_, Op::Merge { table, writes })) => writes.iter().map(|(key, _)| (*table, key.clone())).collect(),
            Some((_, Op::Read { table, keys, .. })) => keys.iter().map(|key| (*table, key.clone())).collect(),
            _ => Vec::new(),
        }
    }
}
