//! The step that erases a workflow's own key. `verify/models/seal.rs` has these rules.
//!
//! 1. It waits until no seal or expiry has a lock on the key, so that no workflow acts on a value that is already gone.
//! 2. One entry has its intent, which takes those locks, and the markers for the key's answers and ordered values. The intent
//!    names each state that is erasable by then, which may be more than the workflow's own version knows.
//! 3. Once that is committed, it sends the key's tombstone to the replicas of each lattice, until a majority has it.
//!
//! It needs no fence, since it erases whatever the key has. [The sweep](crate::leader::expiry) deletes the stored answers later.

use super::{PendingSettlement, SchedulerState, Workflow};
use crate::consensus::journal::Intent;
use crate::leader::Context;
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Op, StepId};

impl Workflow {
    /// Leaves a copy of each value that the pending commit seals, for the merges that an erasure may overtake.
    pub(super) fn keep_sealed_values(&self, cx: &mut Context) {
        for settlement in &self.obligations.unsent {
            if let PendingSettlement::SealDecision { fence, sealed_value, payload: Some(_), .. } = settlement {
                cx.keep_sealed_value(fence.table, &fence.key, sealed_value.view());
            }
        }
    }

    pub(super) fn erase(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId, op: Op) {
        let Op::Erase { role, key, mut tables } = op.clone() else { unreachable!("this is called for an erasure") };
        tables.extend(Vec::from_iter(cx.states_erased_at(role).filter(|it| !tables.contains(it))));
        for lock_key in tables.iter().map(|&table| (table, key.clone())) {
            let lock = shared.lock(cx, self.id.partition, &lock_key);
            if (lock.is_some() || shared.resume_expiry(cx, &lock_key)) && !planted(Bug::ErasureIgnoresLocks) {
                covered("erasure waited for a lock");
                // The oldest waiter is woken first, so later seals cannot starve it.
                shared.locks.wait_for(&lock_key, (self.id, step));
                return self.try_later(cx, step, op);
            }
        }
        covered("key erased");
        cx.env.counts.erased_keys += 1;
        cx.erase_answers(role, &key, &self.name, self.has_answered_early());
        cx.erase_values(&key, &tables);
        let (op, number) = (Op::Erase { role, key, tables }, shared.numbers.next());
        self.intend(cx, shared, step, Intent::Op { op, number, full_keys: Vec::new() });
        self.act_after_commit(cx, None);
    }
}
