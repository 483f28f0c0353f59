//! Which requests a group's leader serves. It ignores any other, whose caller has an old layout or is faulty.

use super::Leader;
use crate::env::Env;
use crate::storage::key::hashes;
use crate::wire::{LeaderRequest, Sender};
use crate::{Bytes, Op, TableId, TableKind};

impl Leader {
    /// Whether a request fits the kind of its state, and all of its keys are this group's.
    pub(super) fn owns(&self, env: &Env, request: &LeaderRequest) -> bool {
        let layout = &env.config.layout;
        let is = |&table: &TableId, kind| env.table(table).is_some_and(|table| table.kind == kind);
        let owns = |&table: &TableId, key: &Bytes| env.group_of(table, key) == self.group;
        match request {
            LeaderRequest::Settle { operation_id, table, keys, .. }
            | LeaderRequest::UndoInDoubt { operation_id, table, keys } => {
                operation_id.sender.is_in(layout)
                    && is(table, TableKind::Bounded)
                    && keys.iter().all(|key| owns(table, key))
            }
            LeaderRequest::ListHolds { senders, .. } => senders.iter().all(|run| Sender::are_in(run, layout)),
            LeaderRequest::ListValues { table, from } => {
                (is(table, TableKind::Bounded) || is(table, TableKind::Ordered))
                    && layout.groups(self.group.shard).any(|it| it.0 == self.group && hashes(&it.1).contains(from))
            }
            LeaderRequest::ListVerdicts { hashes: asked, .. } => {
                let own = hashes(&layout.partitions_of(self.group));
                own.start <= asked.start && asked.start < asked.end && asked.end <= own.end
            }
            LeaderRequest::AuditLock { home, .. } => layout.partitions_of(self.group).contains(home),
            LeaderRequest::Watermark { of, tier, partitions } => {
                Sender::are_in(&Sender::partitions(*tier, partitions), layout)
                    && of.is_in(layout)
                    && of.group(layout) == self.group
            }
            LeaderRequest::Perform { origin: Some(origin), .. } if !origin.id.sender.is_in(layout) => false,
            LeaderRequest::Confirm(take) => is(&take.table, TableKind::Bounded) && owns(&take.table, &take.key),
            LeaderRequest::ConfirmIncrement { table, increment } => {
                is(table, TableKind::Bounded) && owns(table, &increment.key)
            }
            LeaderRequest::Reconcile { correction, .. } => correction.group(env) == Some(self.group),
            LeaderRequest::Perform { op: Op::Once { key, .. }, .. }
            | LeaderRequest::Inquire { key, .. }
            | LeaderRequest::ListRequests { key, .. }
            | LeaderRequest::AuditKey { key, .. }
            | LeaderRequest::AuditErasure { key, .. }
            | LeaderRequest::JudgeMerge { key, .. } => layout.group_in(self.group.shard.tier, key) == self.group,
            LeaderRequest::Perform { op, .. } => op.table().is_some_and(|ref table| {
                let fits = match op {
                    Op::Increment { .. } | Op::Take { .. } => is(table, TableKind::Bounded),
                    Op::Fold { .. } => is(table, TableKind::Ordered),
                    _ => is(table, TableKind::Bounded) || is(table, TableKind::Ordered),
                };
                fits && op.leader_keys().all(|key| owns(table, key))
            }),
        }
    }
}
