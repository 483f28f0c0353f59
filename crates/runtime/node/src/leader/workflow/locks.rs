//! The keys that a group's workflows are sealing, and the workflows that wait to seal them next.

use std::collections::VecDeque;

use crate::env::{Env, HashMap};
use crate::{Bytes, TableId, WorkflowId};

type LockKey = (TableId, Bytes);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lock {
    Held,
    /// The lock's owner is about to hold the key, or to let go of it.
    Changing,
}

pub struct Locks {
    /// Each lock, with the workflows that wait for it to change. Some of those may have given up since.
    locks: HashMap<LockKey, (Lock, Vec<WorkflowId>)>,
    /// The workflows whose lock has changed, and that have yet to look at it again.
    pub woken: VecDeque<WorkflowId>,
}

impl Locks {
    pub fn new(env: &Env) -> Locks {
        Locks { locks: env.new_map(), woken: VecDeque::new() }
    }

    pub fn get(&self, key: &LockKey) -> Option<Lock> {
        self.locks.get(key).map(|(lock, _)| *lock)
    }

    pub fn insert(&mut self, key: LockKey, lock: Lock) {
        self.woken.extend(self.locks.insert(key, (lock, Vec::new())).into_iter().flat_map(|(_, waiters)| waiters));
    }

    pub fn remove(&mut self, key: &LockKey) {
        self.woken.extend(self.locks.remove(key).into_iter().flat_map(|(_, waiters)| waiters));
    }

    pub fn wait_for(&mut self, key: &LockKey, workflow: WorkflowId) {
        self.locks.get_mut(key).expect("only a lock that is here can be changing").1.push(workflow);
    }

    /// Takes over the locks of a workflow that has been replayed.
    pub fn absorb(&mut self, replayed: &mut Locks) {
        replayed.locks.drain().for_each(|(key, (lock, _))| self.insert(key, lock));
    }
}
