//! Fetches into the CPU's cache what a leader is about to need. [`crate::prefetch`] says why.

use super::Leader;
use crate::consensus::Name;
use crate::storage::Disk;
use crate::storage::key::Key;
use crate::wire::LeaderRequest;
use crate::{Bytes, Op, WorkflowId};

impl Leader {
    pub fn prefetch_workflows(&self, ids: impl Iterator<Item = WorkflowId>) {
        self.scheduler.prefetch(ids);
    }

    /// Prefetches the records of a take's settlement, and adds the stored keys that a request will read.
    pub fn prefetch_for(&self, disk: &Disk, request: &LeaderRequest, stored: &mut impl Extend<Key>) {
        let value = |table, key: &Bytes| Name::Value(key).key(disk, table);
        match request {
            &LeaderRequest::Perform { step, op: Op::Once { ref key, ref identity, .. }, .. } => {
                stored.extend([Name::Answer { step, key, identity }.key(disk, 0)])
            }
            LeaderRequest::Perform { op, .. } if let Some(table) = op.table() => {
                stored.extend(op.leader_keys().map(|key| value(table, key)))
            }
            LeaderRequest::Settle { operation_id, table, keys, .. } => {
                self.counters.prefetch(*operation_id);
                stored.extend(keys.iter().map(|key| value(*table, key)))
            }
            _ => {}
        }
    }
}
