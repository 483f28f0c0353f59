//! How callers deal with a shard that is held after a forced recovery. See [`crate::incarnation`].
//!
//! Each of its packets says that it is held. So a workflow's step is never ended by what such a shard has said, whichever
//! replica said it, and however old the caller's own news was.

use std::ops::Range;

use super::work::{Exchange, SubRequest, by_group};
use super::{Caller, RpcId, Work};
use crate::bytes::decode;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, LeaderRequest, OperationId};
use crate::{
    Bytes, Correction, Corrections, GroupId, Increment, Op, Outcome, RoleId, TableId, TableKind, partition_of_hash,
};

/// What a piece of work does when it is answered by a held shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WhenHeld {
    GoesOn,
    Waits,
    /// It ends at once, with `Unavailable`.
    GivesUp,
}

impl Work {
    pub fn when_held(mut self, when_held: WhenHeld) -> Work {
        self.when_held = when_held;
        self
    }

    /// Has the replicas refuse this merge once their shard is resumed. It then gives `HoldLost`.
    pub fn only_while_held(mut self) -> Work {
        for sub_request in &mut self.sub_requests {
            let Exchange::Quorum(quorum) = &mut sub_request.exchange else { unreachable!("a merge asks quorums") };
            quorum.only_while_held = true;
        }
        self
    }

    /// If this is a `once` at a held shard, the work that only asks for its answer. No copy of that can start a workflow,
    /// however late it comes, so the request can still be refused afterwards.
    pub fn as_inquiry(&self, env: &Env, caller: &Caller) -> Option<Work> {
        let [SubRequest { exchange: Exchange::Leader(exchange), .. }] = &self.sub_requests[..] else { return None };
        if !caller.peers.is_held(env, exchange.group().shard) {
            return None;
        }
        let LeaderRequest::Perform { step, op: Op::Once { key, identity, .. }, .. } = decode(exchange.request()) else {
            return None;
        };
        Some(Work::for_leaders(env, [(exchange.group(), LeaderRequest::Inquire { step, key, identity })]))
    }

    /// Gives `Done` if no counter's recount can have its increment already.
    pub fn confirm_increments(env: &Env, table: TableId, increments: &[Increment]) -> Work {
        let ask = |increment: Increment| {
            (env.group_of(table, &increment.key), LeaderRequest::ConfirmIncrement { table, increment })
        };
        Work::for_leaders(env, increments.iter().cloned().map(ask))
    }

    /// Releases a take at the counters that are held. Gives `Busy` if some other keeps its units.
    pub fn undo_in_doubt(env: &Env, operation_id: OperationId, table: TableId, keys: Vec<Bytes>) -> Work {
        let undo = |(group, keys)| (group, LeaderRequest::UndoInDoubt { operation_id, table, keys });
        Work::for_leaders(env, by_group(keys, |key| env.group_of(table, key)).map(undo))
    }

    /// Takes each correction to its leader. Gives `Values`, each of which is an encoded [`crate::Finding`].
    pub fn reconcile(env: &Env, Corrections { held, items, .. }: Corrections) -> Option<Work> {
        let request = |correction: Correction| {
            let group = correction.group(env)?;
            let founding = held.iter().find(|(node, _)| env.replicas(group.shard).contains(node)).map(|it| it.1);
            Some((group, LeaderRequest::Reconcile { correction, founding }))
        };
        let requests = items.into_iter().map(request).collect::<Option<Vec<_>>>()?;
        (!requests.is_empty()).then(|| Work::for_leaders(env, requests))
    }
}

impl Correction {
    /// The group that carries the correction out, or `None` if it does not fit the program.
    pub(crate) fn group(&self, env: &Env) -> Option<GroupId> {
        let of_counter = |table, key| (env.table(table)?.kind == TableKind::Bounded).then(|| env.group_of(table, key));
        let of_workflow = |role: RoleId, key| {
            env.schema.roles.get(usize::from(role))?.coordinated.then(|| env.config.layout.group_of(role, key))
        };
        let of_page = |tier, hashes: &Range<u64>| {
            let (layout, partition) = (&env.config.layout, partition_of_hash(hashes.start.try_into().ok()?));
            let has_groups = env.schema.is_any_coordinated(layout.roles_in(tier));
            (has_groups && !hashes.is_empty()).then(|| layout.group_at(tier, partition))
        };
        match self {
            Correction::Lower { table, key, .. } | Correction::Show { table, key } => of_counter(*table, key),
            Correction::Set { table, key, .. } => {
                (env.table(*table)?.kind == TableKind::Ordered).then(|| env.group_of(*table, key))
            }
            Correction::AddForgotten { table, increment, .. } => of_counter(*table, &increment.key),
            Correction::ListIncrements { table, hashes, .. } => {
                let role = env.table(*table).filter(|it| it.kind == TableKind::Bounded)?.role;
                of_page(env.config.layout.tier_with(role), hashes)
            }
            Correction::DeleteRetired { table, .. } if !env.is_retired_state(*table) => None,
            Correction::DeleteRetired { replica, hashes, .. }
            | Correction::SpareOldErasures { replica, hashes }
            | Correction::CountWorkflows { replica, hashes } => {
                of_page(env.config.layout.shard_and_index(*replica)?.0.tier, hashes)
            }
            Correction::LookFor(take) => of_counter(take.table, &take.key),
            Correction::MarkSealed { role, home, table, .. } => env.table(*table).and(of_workflow(*role, home)),
            Correction::Bar { role, key, .. } => of_workflow(*role, key),
            Correction::Erase { role, key } => {
                env.lifetimes.erasures().find(|it| it.0 == *role).and(of_workflow(*role, key))
            }
            Correction::Checklist { replica, .. } => {
                let layout = &env.config.layout;
                let (shard, _) = layout.shard_and_index(*replica)?;
                let has_groups = env.schema.is_any_coordinated(layout.roles_in(shard.tier));
                layout.groups(shard).next().map(|(first, _)| first).filter(|_| has_groups)
            }
        }
    }
}

impl Caller {
    /// Handles an answer from a held shard, to work that cannot go on with it.
    pub(super) fn meet_hold(&mut self, env: &mut Env, id: CorrelationId) {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let sub_request = &rpc.work.sub_requests[id.sub_request as usize];
        if matches!(sub_request.exchange, Exchange::Done(_)) {
            return;
        }
        covered("step met a held shard");
        rpc.has_met_a_hold = true;
        match rpc.work.when_held {
            WhenHeld::GivesUp => self.end_early(env, id.rpc, Outcome::Unavailable),
            _ => self.park(env.now, id),
        }
    }

    /// Whether a held shard has kept the RPC waiting since this was last asked. A shard counts as held until it says otherwise.
    pub fn has_met_a_hold(&mut self, env: &Env, rpc: RpcId) -> bool {
        let Some(rpc) = self.rpcs.get(rpc).filter(|it| it.has_met_a_hold) else { return false };
        let mut unfinished = rpc.work.sub_requests.iter().filter(|it| !matches!(it.exchange, Exchange::Done(_)));
        rpc.has_met_a_hold = unfinished.any(|it| self.peers.is_held(env, it.target.0));
        true
    }
}
