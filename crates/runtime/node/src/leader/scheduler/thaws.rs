//! Thaws: reopening a key that some replica has frozen, and that no workflow holds.
//!
//! Either a leader fenced it and never committed the intent, or that replica missed a decision. But if the key was frozen
//! before a forced recovery, its workflow may be forgotten, and may have paid for it. It is then *in doubt*: it is listed
//! like a workflow that waits for an operator, under its token, and only cancelling that reopens it. So is a key that this
//! group has sealed, if its replicas have forgotten that.

use std::collections::BTreeMap;

use super::Scheduler;
use crate::caller::{Owner, Probe, Purpose, Work};
use crate::env::{Env, HashMap};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::leader::workflow::{Lock, abridged, was_sealed};
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Bytes, Fence, FencingToken, Outcome, TableId, WorkflowSummary};

/// The thaws under way, by token; and their keys.
pub struct Thaws {
    by_token: HashMap<FencingToken, Fence>,
    keys: HashMap<(TableId, Bytes), ()>,
    /// The keys in doubt, by the token that froze them. Only the first are stored, because every probe finds that again.
    pub in_doubt: BTreeMap<FencingToken, (TableId, Bytes)>,
    /// The settlements that were to reopen a key in doubt. Each is over only when an operator has done so.
    pub awaiting_operator: Vec<((TableId, Bytes), Owner)>,
}

impl Thaws {
    pub fn new(env: &Env) -> Thaws {
        Thaws { by_token: env.new_map(), keys: env.new_map(), in_doubt: BTreeMap::new(), awaiting_operator: Vec::new() }
    }

    pub fn note_doubt(&mut self, outcome: &Outcome) {
        if let Outcome::InDoubt { table, key, token } = outcome {
            self.in_doubt.insert(FencingToken(*token), (*table, key.clone()));
        }
    }

    pub fn is_in_doubt(&self, (table, key): (TableId, &Bytes)) -> bool {
        self.in_doubt.values().any(|doubted| doubted.0 == table && doubted.1 == *key)
    }

    /// The keys in doubt from this token on, as an operator is shown them.
    pub fn summaries(&self, env: &Env, group: u8, from: FencingToken) -> impl Iterator<Item = WorkflowSummary> {
        self.in_doubt.range(from..).map(move |(token, (_, key))| WorkflowSummary {
            key: abridged(key),
            ..WorkflowSummary::for_an_operator(token.0, env.config.layout.partition(key), group)
        })
    }
}

impl Scheduler {
    /// Begins a thaw under a new token, unless a workflow has locked the key. The commit that this waits for proves that
    /// no later leader had locks of its own, and any workflow that seals the key from now on has a greater token.
    pub fn thaw(&mut self, cx: &mut Context, table: TableId, key: Bytes) {
        let (partition, lock_key) = (cx.disk.keys.partition(&key), (table, key));
        let lock = self.shared.lock(cx, partition, &lock_key);
        // The key's shard may be back from an outage, and still be owed a decision by a workflow that is suspended.
        if let Some((Lock::Changing, Some(owner))) = lock {
            self.look_early(cx, owner);
        }
        let is_locked = lock.is_some() || !self.unreadable.is_empty() || self.shared.resume_expiry(cx, &lock_key);
        if (!is_locked || planted(Bug::ThawIgnoresLocks)) && self.thaws.keys.insert(lock_key.clone(), ()).is_none() {
            let token = FencingToken(self.shared.numbers.next());
            cx.proposer.then(Then::Thaw(Fence { table, key: lock_key.1, token }));
        }
    }

    pub fn reopen(&mut self, cx: &mut Context, fence: Fence) {
        self.begin_reopening(cx, fence, Purpose::Reopen);
    }

    /// Reopens the key that is in doubt under this token, if any. That token is below those of all later holds.
    pub(super) fn end_doubt(&mut self, cx: &mut Context, token: FencingToken) {
        if let Some((table, key)) = self.thaws.in_doubt.get(&token).cloned()
            && !self.thaws.by_token.contains_key(&token)
        {
            // The key's replicas report it again, if a later build has its state.
            if cx.env.lacks_table(table) {
                self.thaws.in_doubt.remove(&token);
                return;
            }
            covered("key in doubt reopened by an operator");
            self.begin_reopening(cx, Fence { table, key, token }, Purpose::EndDoubt);
        }
    }

    fn begin_reopening(&mut self, cx: &mut Context, fence: Fence, purpose: Purpose) {
        let is_sealed = was_sealed(cx, cx.disk.keys.partition(&fence.key), fence.table, &fence.key);
        let doubted_below = if is_sealed {
            FencingToken(u64::MAX)
        } else {
            self.shared.doubted_below(cx.disk.keys.partition(&fence.key))
        };
        let probe = Probe { purpose, token: fence.token, doubted_below };
        let work = match probe.purpose {
            Purpose::EndDoubt if is_sealed => Work::seal_without_note(cx.env, fence.table, fence.key.clone()),
            _ => Work::probe(cx.env, [(fence.table, fence.key.clone(), probe)]),
        };
        cx.caller.begin(cx.env, Owner::Thaw(self.shared.partitions.start, fence.token), work);
        self.thaws.by_token.insert(fence.token, fence);
    }

    pub(super) fn end_thaw(&mut self, cx: &mut Context, token: FencingToken, outcome: Outcome) {
        let Some(lock_key) = self.thaws.by_token.remove(&token).map(|fence| fence.lock_key()) else { return };
        self.thaws.keys.remove(&lock_key);
        if let Outcome::Done | Outcome::Sealed = outcome {
            covered(if outcome == Outcome::Done { "orphan thawed" } else { "sealed key not thawed" });
            self.thaws.in_doubt.retain(|_, doubted| *doubted != lock_key);
            let reopened = Vec::from_iter(self.thaws.awaiting_operator.extract_if(.., |it| it.0 == lock_key));
            reopened.into_iter().for_each(|(_, settlement)| self.rpc_done(cx, settlement, Outcome::Done));
        }
    }
}
