//! The step that erases a workflow's own key. `verify/models/seal.rs` has these rules.
//!
//! 1. It waits until no seal or expiry has a lock on the key, so that no workflow acts on a value that is already gone.
//! 2. One entry has its intent, which takes those locks, and the markers for the key's answers and ordered values.
//! 3. Once that is committed, it sends the key's tombstone to the replicas of each lattice, until a majority has it.
//!
//! It needs no fence, since it erases whatever the key has. [The sweep](crate::leader::expiry) deletes the stored answers later.

use super::{SchedulerState, Workflow};
use crate::consensus::journal::Intent;
use crate::leader::Context;
use crate::sim_hooks::{Bug, covered, planted};
use crate::stored::{Marker, Name};
use crate::{Op, StepId, TableKind};

impl Workflow {
    pub(super) fn erase(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId, op: Op) {
        let Op::Erase { role, key, tables } = &op else { unreachable!("this is called for an erasure") };
        for lock_key in tables.iter().map(|&table| (table, key.clone())) {
            let lock = shared.lock(cx, self.id.partition, &lock_key);
            if (lock.is_some() || shared.resume_expiry(cx, &lock_key)) && !planted(Bug::ErasureIgnoresLocks) {
                covered("erasure waited for a lock");
                // The oldest waiter is woken first, so later seals cannot starve it.
                shared.locks.wait_for(&lock_key, (self.id, step));
                return self.try_later(cx, step, op.clone());
            }
        }
        covered("key erased");
        cx.env.counts.erased_keys += 1;
        cx.erase_answers(*role, key, &self.name, self.has_answered_early());
        for &table in tables {
            if cx.env.known_table(table).kind == TableKind::Ordered && !planted(Bug::ErasureSparesOrderedValues) {
                let value = Name::Value(key).key(cx.disk, table);
                cx.put_marker(&value, Marker::Gone);
                cx.proposer.remove(value);
            }
        }
        let number = shared.numbers.next();
        self.intend(cx, shared, step, Intent::Op { op, number, full_keys: Vec::new() });
        self.act_after_commit(cx, None);
    }
}
