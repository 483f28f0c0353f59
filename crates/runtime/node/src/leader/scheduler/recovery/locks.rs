//! What a group tells an audit of its workflows' locks, since the keys' replicas may have forgotten their fences.

use crate::bytes::try_decode;
use crate::leader::Context;
use crate::leader::scheduler::Scheduler;
use crate::leader::workflow::was_sealed;
use crate::storage::key::{Hashes, Space, hash_of, hashes, partition_of, split};
use crate::stored::Name;
use crate::wire::{LeaderRequest, ListedLock};
use crate::{Bytes, Outcome, Partition, TableId};

/// The lock that a suspended workflow has under this name in the store, if it is one.
pub fn stored_lock(name: &[u8]) -> Option<ListedLock> {
    let (table, [Name::LOCK, key @ ..]) = split(Space::Group, name)? else { return None };
    Some(ListedLock { home: partition_of(name), table, key: try_decode(key)? })
}

impl Scheduler {
    pub fn answer_audit(&self, cx: &Context, request: LeaderRequest) -> Outcome {
        match request {
            LeaderRequest::ListVerdicts { hashes, with_seals } => {
                let is_locked = |it: &ListedLock| self.shared.lock(cx, it.home, &(it.table, it.key.clone())).is_some();
                cx.list_verdicts(hashes, with_seals, |page| self.locks_not_in_the_store(cx, page), is_locked)
            }
            LeaderRequest::AuditLock { home, table, key } => self.audit_lock(cx, home, table, key),
            LeaderRequest::AuditKey { table, ref key } => match (key.clone(), cx.answer_audit(request)) {
                (key, Outcome::Done | Outcome::Sealed) => self.audit_lock(cx, cx.disk.keys.partition(&key), table, key),
                (_, verdict) => verdict,
            },
            _ => cx.answer_audit(request),
        }
    }

    /// An operator may have marked the key as sealed, but the workflow that has its lock may yet commit its own seal.
    fn audit_lock(&self, cx: &Context, home: Partition, table: TableId, key: Bytes) -> Outcome {
        match was_sealed(cx, home, table, &key) {
            _ if self.shared.lock(cx, home, &(table, key)).is_some() => Outcome::Busy,
            true => Outcome::Sealed,
            false => Outcome::Done,
        }
    }

    /// A lock moves between memory and the store. So one that is in memory, or on its way to the store, is on every page that
    /// could have found it there.
    fn locks_not_in_the_store(&self, cx: &Context, page: &Hashes) -> Vec<ListedLock> {
        let is_on_page = |partition| {
            let own = hashes(&(partition..partition + 1));
            own.start < page.end && page.start < own.end
        };
        let workflows = self.running.iter().filter(|(id, _)| is_on_page(id.partition));
        let in_memory = workflows.flat_map(|(id, workflow)| {
            workflow.locked_keys(cx.env).map(|(table, key)| ListedLock { home: id.partition, table, key })
        });
        let proposed = cx.proposer.uncommitted_keys().filter(|name| page.contains(&hash_of(name).into()));
        let mut locks = Vec::from_iter(in_memory.chain(proposed.filter_map(|name| stored_lock(name))));
        locks.sort_unstable();
        locks
    }
}
