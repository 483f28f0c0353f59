//! Who may go unanswered while a replica is isolated.
//!
//! If a workflow brings several facts to one key, which has filled since its check, only all of the replicas that its
//! reservation may have gone to can say `full`. An operator's decision
//! also waits for every replica of its workflow's shard. And a key that was being sealed at a forced recovery waits for all
//! of its own, since any one may have a forgotten commit. Those are the things for which a majority is not enough. This
//! exempts such workflows and what waits for them, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{
    Bytes, Facts, NodeId, Op, Outcome, RequestId, Run, Shard, StepId, TableId, TableKind, Trace, Verdict,
};

use super::World;

type StateKey = (TableId, Bytes);
/// A `once`, a key and an identity.
type Event = (StepId, Bytes, Bytes);

#[derive(Default)]
pub struct Limits {
    /// The paths that have been sent to each key.
    paths: BTreeMap<StateKey, BTreeMap<Vec<u8>, SentFact>>,
    /// The step that each run is at.
    doing: BTreeMap<Run, (StepId, Op)>,
    /// The node that took each run there.
    runners: BTreeMap<Run, NodeId>,
    /// The keys that workflows are fencing or holding, by the step of the seal.
    sealing: BTreeMap<(Run, StepId), StateKey>,
    sealed: BTreeSet<StateKey>,
    /// The keys whose last fence has not been settled, each with the shard that sent it.
    fenced: BTreeMap<StateKey, Shard>,
    /// The keys that were so when that shard was forced to recover, and have not been settled since.
    in_doubt: BTreeSet<StateKey>,
    /// The merges that workflows may have sent, having found room for them.
    intended: BTreeSet<(Run, StepId)>,
    workflows: BTreeMap<Event, Run>,
    /// The workflows that were listed for the operator, who has decided, and that have logged nothing since.
    pub decided: BTreeSet<Run>,
}

#[derive(Default)]
struct SentFact {
    /// The merges of it that were not turned away, and so may have reached some replica.
    merges: usize,
    /// Whether the fact is known to be on a majority: its merge was acknowledged, or a read showed it.
    is_on_majority: bool,
}

impl Limits {
    pub fn follow(&mut self, node: NodeId, trace: &Trace) {
        match trace {
            Trace::Began { run, step, op } => {
                match op {
                    Op::Merge { table, writes } => {
                        writes.iter().for_each(|(key, facts)| self.change(*table, key, facts, |path| path.merges += 1))
                    }
                    Op::Seal { table, key } if let Run::Workflow { shard, .. } = run => {
                        self.sealing.insert((*run, *step), (*table, key.clone()));
                        self.fenced.insert((*table, key.clone()), *shard);
                    }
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
            Trace::MergeIntended { run, step } => _ = self.intended.insert((*run, *step)),
            Trace::Logged { run, .. } | Trace::Cancelled { run, .. } => _ = self.decided.remove(run),
            Trace::Supplied { .. } | Trace::Errored { .. } | Trace::Finished { .. } | Trace::FencedToExpire(_) => {}
            Trace::Testified { .. } | Trace::Looked { .. } | Trace::ReadJointly { .. } => {}
            Trace::DeadlineSet { .. } | Trace::MergeGranted { .. } | Trace::CommittedByOperator { .. } => {}
        }
    }

    fn ended(&mut self, run: Run, step: StepId, op: Op, outcome: &Outcome) {
        let on_majority = |path: &mut SentFact| path.is_on_majority = true;
        match (op, outcome) {
            (Op::Merge { table, writes }, Outcome::Done) => {
                writes.iter().for_each(|(key, facts)| self.change(table, key, facts, on_majority))
            }
            // Of several keys, some may have taken their facts.
            (Op::Merge { table, writes }, Outcome::Full) if writes.len() == 1 => {
                self.change(table, &writes[0].0, &writes[0].1, |path| path.merges -= 1)
            }
            (Op::Read { table, keys, .. }, Outcome::Facts(shown)) => {
                keys.iter().zip(shown).for_each(|(key, facts)| self.change(table, key, facts, on_majority))
            }
            (Op::Seal { .. }, Outcome::SealedValue(_)) => {}
            (Op::Seal { .. }, _) => _ = self.sealing.remove(&(run, step)),
            (Op::Settle { holds }, _) => {
                for (seal, verdict) in holds {
                    let Some(state_key) = self.sealing.remove(&(run, seal)) else { continue };
                    self.fenced.remove(&state_key);
                    self.in_doubt.remove(&state_key);
                    self.sealed.extend(Some(state_key).filter(|_| verdict != Verdict::Release));
                }
            }
            _ => {}
        }
    }

    pub fn note_founding(&mut self, shard: Shard) {
        self.in_doubt.extend(self.fenced.iter().filter(|it| *it.1 == shard).map(|it| it.0.clone()));
    }

    fn change(&mut self, table: TableId, key: &Bytes, facts: &Facts, change: impl Fn(&mut SentFact)) {
        let paths = self.paths.entry((table, key.clone())).or_default();
        facts.iter().for_each(|(path, _)| change(paths.entry(path.to_vec()).or_default()));
    }

    /// The workflow whose answer this attempt is waiting for.
    pub fn workflow_of(&self, attempt: RequestId) -> Option<Run> {
        let (step, Op::Once { key, identity, .. }) = self.doing.get(&Run::Request(attempt))? else { return None };
        self.workflows.get(&(*step, key.clone(), identity.clone())).copied()
    }

    pub fn is_exempt(&self, attempt: RequestId, world: &World) -> bool {
        let needs_all = |run: Run| self.is_at_limit(run, world) || self.awaits_a_decision(run, world);
        let frozen = |state_key: StateKey| {
            self.sealing.iter().any(|((sealer, _), held)| *held == state_key && needs_all(*sealer))
        };
        let stuck = |run: Run| needs_all(run) || self.state_keys(run).into_iter().any(frozen);
        match self.doing.get(&Run::Request(attempt)) {
            Some((_, Op::Once { .. })) => self.workflow_of(attempt).is_some_and(stuck),
            _ => stuck(Run::Request(attempt)),
        }
    }

    /// Whether the attempt or its workflow needs a key that may be in doubt, and that has an isolated replica.
    pub fn is_behind_doubt(&self, attempt: RequestId, world: &World) -> bool {
        let run = self.workflow_of(attempt).unwrap_or(Run::Request(attempt));
        let sealing = self.sealing.iter().filter(|((sealer, _), _)| *sealer == run).map(|(_, key)| key.clone());
        sealing.chain(self.state_keys(run)).filter(|state_key| self.in_doubt.contains(state_key)).any(|(table, key)| {
            let role = world.scenario.variant.table(table).role;
            world.layout.replicas(world.layout.shard_of(role, &key)).iter().any(|node| world.isolated.contains(node))
        })
    }

    fn awaits_a_decision(&self, run: Run, world: &World) -> bool {
        let Some(shard) = world.present_group(run).map(|group| group.shard) else { return false };
        self.decided.contains(&run) && world.layout.replicas(shard).iter().any(|node| world.isolated.contains(node))
    }

    /// Whether a reachable node has sent this workflow's reservation for several facts, one of them new, to an
    /// unsealed key that may be full, and that has an isolated replica.
    fn is_at_limit(&self, run: Run, world: &World) -> bool {
        let Some((step, Op::Merge { table, writes })) = self.doing.get(&run) else { return false };
        if world.isolated.contains(&self.runners[&run]) || !self.intended.contains(&(run, *step)) {
            return false;
        }
        let declared = world.scenario.variant.table(*table);
        let TableKind::Lattice { limit: Some(limit) } = declared.kind else { return false };
        writes.iter().any(|(key, facts)| {
            let state_key = (*table, key.clone());
            let paths = &self.paths[&state_key];
            let others = |new: &[u8]| {
                paths.iter().filter(|(name, it)| *name != new && (it.merges > 0 || it.is_on_majority)).count()
            };
            let replicas = world.layout.replicas(world.layout.shard_of(declared.role, key));
            facts.len() > 1
                && !self.sealed.contains(&state_key)
                && facts.iter().any(|(path, _)| !paths[path].is_on_majority && others(path) >= limit)
                && replicas.iter().any(|node| world.isolated.contains(node))
        })
    }

    /// The keys that it cannot use while they are frozen.
    fn state_keys(&self, run: Run) -> Vec<StateKey> {
        match self.doing.get(&run) {
            Some((_, Op::Merge { table, writes })) => writes.iter().map(|(key, _)| (*table, key.clone())).collect(),
            Some((_, Op::Read { table, keys, .. })) => keys.iter().map(|key| (*table, key.clone())).collect(),
            Some((_, Op::Erase { key, tables, .. })) => tables.iter().map(|table| (*table, key.clone())).collect(),
            _ => Vec::new(),
        }
    }
}
