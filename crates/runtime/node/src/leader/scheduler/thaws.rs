//! Thaws: reopening a key that some replica has frozen, and that no workflow holds.
//!
//! Either a leader fenced it and never committed the intent, or that replica missed a decision. If it missed a commit
//! it must stay frozen: it could otherwise give a late add the second acknowledgement. So a majority is asked first.

use super::Scheduler;
use crate::caller::{Owner, Work};
use crate::consensus::journal::Fence;
use crate::env::{Env, HashMap};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{KeyRef, Message, Phase, ToReplica};
use crate::{Bytes, Facts, FactsRef, FencingToken, Outcome, TableId, WorkflowId};

/// The thaws whose replicas are being asked, by token; and their keys.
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
            let token = FencingToken(self.shared.next_number());
            cx.proposer.then(Then::Thaw(Fence { table, key: lock_key.1, token }));
        }
    }

    /// Asks whether the key is sealed. A workflow keeps its lock until a majority has its commit, so any majority knows.
    pub fn probe_for_thaw(&mut self, cx: &mut Context, fence: Fence) {
        let (key, number) = (fence.key.clone(), WorkflowId(fence.token.0));
        let probe = Work::seal_decision(cx.env, fence.table, key, Phase::default(), Facts::default(), Bytes::default());
        cx.caller.begin(cx.env, Owner::Thaw(number), probe);
        self.thaws.by_token.insert(number, fence);
    }

    pub(super) fn end_thaw(&mut self, cx: &mut Context, number: WorkflowId, outcome: Outcome) {
        let Some(fence) = self.thaws.by_token.remove(&number) else { return };
        self.thaws.keys.remove(&fence.lock_key());
        if outcome != Outcome::Done {
            return covered("sealed key not thawed");
        }
        covered("orphan thawed");
        let Fence { table, ref key, token } = fence;
        let decision =
            ToReplica::SealDecision { phase: Phase::reopened(token), sealed_value: FactsRef::default(), payload: &[] };
        let message = Message::ToReplica(cx.caller.unused_id(), KeyRef { table, key }, decision);
        let replicas = cx.env.config.layout.replicas(cx.env.shard_of(table, key));
        replicas.iter().for_each(|&node| cx.env.outbox.send(node, &message));
    }
}
