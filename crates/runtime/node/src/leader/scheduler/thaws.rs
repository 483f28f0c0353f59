//! Thaws: reopening a key that some replica has frozen, and that no workflow holds.
//!
//! Either a leader fenced it and never committed the intent, or that replica missed a decision.

use super::Scheduler;
use crate::caller::{Owner, Work};
use crate::consensus::journal::Fence;
use crate::env::{Env, HashMap};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Bytes, FencingToken, Outcome, TableId, WorkflowId};

/// The thaws under way, by token; and their keys.
pub struct Thaws {
    by_token: HashMap<WorkflowId, Fence>,
    keys: HashMap<(TableId, Bytes), ()>,
}

impl Thaws {
    pub fn new(env: &Env) -> Thaws {
        Thaws { by_token: env.new_map(), keys: env.new_map() }
    }
}

impl Scheduler {
    /// Begins a thaw under a new token, unless a workflow has locked the key. The commit that this waits for proves that
    /// no later leader had locks of its own, and any workflow that seals the key from now on has a greater token.
    pub fn thaw(&mut self, cx: &mut Context, table: TableId, key: Bytes) {
        let (partition, lock_key) = (cx.disk.keys.partition(&key), (table, key));
        let is_locked = self.shared.lock(cx, partition, &lock_key).is_some() || !self.unreadable.is_empty();
        if (!is_locked || planted(Bug::ThawIgnoresLocks)) && self.thaws.keys.insert(lock_key.clone(), ()).is_none() {
            let token = FencingToken(self.shared.numbers.next());
            cx.proposer.then(Then::Thaw(Fence { table, key: lock_key.1, token }));
        }
    }

    pub fn reopen(&mut self, cx: &mut Context, fence: Fence) {
        let number = WorkflowId(fence.token.0);
        cx.caller.begin(cx.env, Owner::Thaw(number), Work::reopen(cx.env, fence.table, fence.key.clone(), fence.token));
        self.thaws.by_token.insert(number, fence);
    }

    pub(super) fn end_thaw(&mut self, number: WorkflowId, outcome: Outcome) {
        covered(if outcome == Outcome::Done { "orphan thawed" } else { "sealed key not thawed" });
        self.thaws.by_token.remove(&number).into_iter().for_each(|fence| _ = self.thaws.keys.remove(&fence.lock_key()));
    }
}
