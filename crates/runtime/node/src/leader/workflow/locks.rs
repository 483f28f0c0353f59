//! The keys that a group's workflows are sealing, and the workflows that wait to seal them next.
//!
//! Those that wait behind a fence share what it finds. So they do not take turns, and however many there are, none waits
//! for more than one settlement and one fence that succeed.

use std::collections::{BTreeSet, VecDeque};

use crate::env::{Env, HashMap};
pub use crate::stored::suspended::Lock;
use crate::{Bytes, StepId, TableId, WorkflowId};

pub type LockKey = (TableId, Bytes);

/// What has become of the lock that a workflow waits for.
#[derive(Clone, Copy)]
pub enum News {
    /// Its owner has come to hold the key, however briefly.
    Held,
    /// Its owner has found the key sealed; or gone, which is permanent.
    Sealed,
    Gone,
    /// The key's replicas have acknowledged the end of its owner's hold.
    Settled,
    /// Nothing was learnt of the key.
    Nothing,
}

/// A workflow, and the step at which it waits.
type Waiter = (WorkflowId, StepId);

pub struct Locks {
    locks: HashMap<LockKey, Lock>,
    /// The workflows that wait for each lock to change. Its owner may be suspended.
    waiters: HashMap<LockKey, BTreeSet<Waiter>>,
    /// The workflows whose lock has changed, and that have yet to look at it again.
    pub woken: VecDeque<(Waiter, News)>,
    /// The suspended workflows whose locks are being waited for, and which are to be looked at now.
    pub wanted: Vec<WorkflowId>,
}

impl Locks {
    pub fn new(env: &Env) -> Locks {
        Locks { locks: env.new_map(), waiters: env.new_map(), woken: VecDeque::new(), wanted: Vec::new() }
    }

    pub fn get(&self, key: &LockKey) -> Option<Lock> {
        self.locks.get(key).copied()
    }

    pub fn insert(&mut self, key: LockKey, lock: Lock) {
        self.wake(&key, if lock == Lock::Held { News::Held } else { News::Nothing });
        self.locks.insert(key, lock);
    }

    pub fn remove(&mut self, key: &LockKey, news: News) {
        self.locks.remove(key);
        self.wake(key, news);
    }

    fn wake(&mut self, key: &LockKey, news: News) {
        self.woken.extend(self.waiters.remove(key).into_iter().flatten().map(|waiter| (waiter, news)));
    }

    pub fn wait_for(&mut self, key: &LockKey, waiter: Waiter) {
        self.waiters.entry(key.clone()).or_default().insert(waiter);
    }

    pub fn stop_waiting(&mut self, key: &LockKey, waiter: Waiter) {
        if self.waiters.get_mut(key).is_some_and(|waiters| waiters.remove(&waiter) && waiters.is_empty()) {
            self.waiters.remove(key);
        }
    }

    /// Takes over the locks of a workflow that has been replayed.
    pub fn absorb(&mut self, replayed: &mut Locks) {
        self.locks.extend(replayed.locks.drain());
    }

    /// Leaves a lock to the store, as its owner is suspended. That changes nothing for those that wait for it.
    pub fn leave_to_store(&mut self, key: &LockKey) {
        self.locks.remove(key);
    }
}
