//! Fetches into the CPU's cache what a leader is about to need. [`crate::prefetch`] says why.

use super::Leader;
use crate::consensus::Name;
use crate::storage::Disk;
use crate::storage::key::hash_of;
use crate::wire::LeaderRequest;
use crate::{Bytes, Op, WorkflowId};

impl Leader {
    pub fn prefetch_workflows(&self, ids: impl Iterator<Item = WorkflowId>) {
        self.scheduler.prefetch(ids);
    }

    /// Prefetches the records of a take or of its settlement, and adds the hashes of its counters' stored keys.
    pub fn prefetch_for(&self, disk: &Disk, request: &LeaderRequest, hashes: &mut impl Extend<u32>) {
        let hash = |table, key: &Bytes| hash_of(&Name::Value(key).key(disk, table));
        match request {
            LeaderRequest::Perform { op: Op::Take { table, amounts }, .. } => {
                hashes.extend(amounts.iter().map(|(key, _)| hash(*table, key)))
            }
            LeaderRequest::Settle { operation_id, table, keys, .. } => {
                self.counters.prefetch(*operation_id);
                hashes.extend(keys.iter().map(|key| hash(*table, key)))
            }
            _ => {}
        }
    }
}
