//! An operator's corrections, which any node takes to their groups' leaders as it would a step's requests.

use std::collections::VecDeque;

use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::Env;
use crate::node::Node;
use crate::{Correction, Corrections, Facts, Finding, NodeId, Op, Outcome, TableKind, Time};

/// The batches that are remembered. An older one is dropped even if it is not over, since its command has given up.
const MOST_BATCHES: usize = 16;

#[derive(Default)]
pub struct Batches(VecDeque<Batch>);

struct Batch {
    id: u64,
    items: Vec<Correction>,
    /// At first the one that asks the leaders, and then those that tell the keys' replicas what the leaders have committed.
    rpcs: Vec<RpcId>,
    /// In a batch that raises flags, which no leader decides, each merge with the index of its item.
    merges: Vec<(RpcId, usize)>,
    findings: Option<Vec<Finding>>,
}

impl Batches {
    pub fn finish(&mut self, env: &mut Env, caller: &mut Caller, rpc: RpcId, outcome: Outcome) {
        let Some(batch) = self.0.iter_mut().find(|it| it.rpcs.contains(&rpc)) else { return };
        batch.rpcs.retain(|&it| it != rpc);
        if let Some(&(_, index)) = batch.merges.iter().find(|it| it.0 == rpc) {
            match (outcome, &mut batch.findings) {
                (Outcome::Done, _) => {}
                (Outcome::Expired | Outcome::MaybeMerged, Some(findings)) => findings[index] = Finding::Gone,
                (Outcome::HoldLost, Some(findings)) => findings[index] = Finding::NotHeld { units: 0 },
                _ => batch.findings = None,
            }
            return;
        }
        let Outcome::Values(values) = outcome else { return };
        let found: Option<Vec<(Finding, bool)>> =
            values.into_iter().map(|it| postcard::from_bytes(&it?).ok()).collect();
        for (correction, (finding, is_locked)) in batch.items.drain(..).zip(found.iter().flatten()) {
            if matches!(finding, Finding::Done | Finding::AlreadyDone) && !is_locked {
                batch.rpcs.extend(at_replicas(env, correction).map(|work| caller.begin(env, Owner::Operator, work)));
            }
        }
        batch.findings = found.map(|all| all.into_iter().map(|(finding, _)| finding).collect());
    }
}

/// What the replicas of a correction's key must be told, now that its leader has committed it.
fn at_replicas(env: &Env, correction: Correction) -> Option<Work> {
    match correction {
        Correction::Erase { role, key } => {
            let tables = env.tables.iter().map(|it| it.id).filter(|&it| env.eraser_of(it) == Some(role)).collect();
            Some(Work::of(env, 0, Op::Erase { role, key, tables }, None))
        }
        Correction::MarkSealed { table, key, .. } => Some(Work::seal_without_note(env, table, key)),
        _ => None,
    }
}

/// The merge that raises a flag, if the correction is one. A held shard takes it even for a state that can be erased, since
/// it shows nothing, and the operator erases keys again before the shard is resumed.
fn raising_a_flag(env: &Env, correction: &Correction) -> Option<Work> {
    let Correction::Set { table, key, value } = correction else { return None };
    let is_a_flag = value.is_empty() && matches!(env.table(*table)?.kind, TableKind::Lattice { .. });
    let merge = || Op::Merge { table: *table, writes: vec![(key.clone(), Facts::one(&[], &[]))] };
    is_a_flag.then(|| Work::of(env, 0, merge(), None).only_while_held())
}

/// Whether the shard of a flag's key is among those that the operator has found `held`. Only its own replicas can check that.
fn is_at_a_held_shard(env: &Env, held: &[(NodeId, u64)], correction: &Correction) -> bool {
    let Correction::Set { table, key, .. } = correction else { return false };
    let replicas = env.replicas(env.shard_of(*table, key));
    let founding = held.iter().find(|(node, _)| replicas.contains(node)).map(|it| it.1);
    founding.is_some() && (founding == env.held || !replicas.contains(&env.config.node))
}

impl Node {
    /// Begins a batch of corrections, unless it has begun already. Returns false, and begins none, if one does not fit this
    /// node's program.
    pub fn reconcile(&mut self, now: Time, corrections: Corrections) -> bool {
        self.set_time(now);
        let (id, batches) = (corrections.id, &mut self.corrections.0);
        if batches.iter().all(|batch| batch.id != id) {
            let items = corrections.items.clone();
            let merges: Option<Vec<_>> = items.iter().map(|it| raising_a_flag(&self.env, it)).collect();
            let merges = merges.filter(|all| !all.is_empty());
            let are_held = merges
                .is_some()
                .then(|| Vec::from_iter(items.iter().map(|it| is_at_a_held_shard(&self.env, &corrections.held, it))));
            let Some(works) = merges.or_else(|| Some(vec![Work::reconcile(&self.env, corrections)?])) else {
                return false;
            };
            if batches.len() == MOST_BATCHES {
                batches
                    .pop_front()
                    .into_iter()
                    .flat_map(|oldest| oldest.rpcs)
                    .for_each(|rpc| self.caller.cancel(&mut self.env, rpc));
            }
            // Nothing lowers a flag, so none is raised in a shard that has forgotten nothing.
            let allowed = works.into_iter().zip(0usize..).filter(|it| are_held.as_ref().is_none_or(|all| all[it.1]));
            let begun = Vec::from_iter(
                allowed.map(|(work, index)| (self.caller.begin(&mut self.env, Owner::Operator, work), index)),
            );
            let rpcs = Vec::from_iter(begun.iter().map(|it| it.0));
            let finding = |is_held| if is_held { Finding::Done } else { Finding::NotHeld { units: 0 } };
            let findings = are_held.map(|all| Vec::from_iter(all.into_iter().map(finding)));
            let merges = if findings.is_some() { begun } else { Vec::new() };
            batches.push_back(Batch { id, items, rpcs, merges, findings });
        }
        true
    }

    /// What has come of each correction of this batch, once all have taken effect.
    pub fn findings(&self, id: u64) -> Option<&[Finding]> {
        self.corrections.0.iter().find(|batch| batch.id == id && batch.rpcs.is_empty())?.findings.as_deref()
    }

    /// The founding by which this replica's shard is held, if it is.
    pub fn held(&self) -> Option<u64> {
        self.env.held
    }
}
