//! The keys that a group's workflows are sealing, and the workflows that wait to seal them next.
//!
//! Those that wait behind a fence share what it finds. So they do not take turns, and however many there are, none waits
//! for more than one settlement and one fence that succeed.

use std::collections::VecDeque;

use crate::env::{Env, HashMap};
use crate::{Bytes, StepId, TableId, WorkflowId};

type LockKey = (TableId, Bytes);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lock {
    Held,
    /// The lock's owner is about to hold the key, or to let go of it.
    Changing,
}

/// What has become of the lock that a workflow waits for.
#[derive(Clone, Copy)]
pub enum News {
    /// Its owner has come to hold the key, however briefly.
    Held,
    /// Its owner has found the key sealed, which is permanent.
    Sealed,
    /// The key's replicas have acknowledged the end of its owner's hold.
    Settled,
    /// Nothing was learnt of the key.
    Nothing,
}

/// A workflow, and the step at which it waits.
type Waiter = (WorkflowId, StepId);

pub struct Locks {
    /// Each lock, with the workflows that wait for it to change. Some of those may have given up since.
    locks: HashMap<LockKey, (Lock, Vec<Waiter>)>,
    /// The workflows whose lock has changed, and that have yet to look at it again.
    pub woken: VecDeque<(Waiter, News)>,
}

impl Locks {
    pub fn new(env: &Env) -> Locks {
        Locks { locks: env.new_map(), woken: VecDeque::new() }
    }

    pub fn get(&self, key: &LockKey) -> Option<Lock> {
        self.locks.get(key).map(|(lock, _)| *lock)
    }

    pub fn insert(&mut self, key: LockKey, lock: Lock) {
        let before = self.locks.insert(key, (lock, Vec::new()));
        self.wake(before, if lock == Lock::Held { News::Held } else { News::Nothing });
    }

    pub fn remove(&mut self, key: &LockKey, news: News) {
        let before = self.locks.remove(key);
        self.wake(before, news);
    }

    fn wake(&mut self, lock: Option<(Lock, Vec<Waiter>)>, news: News) {
        self.woken.extend(lock.into_iter().flat_map(|(_, waiters)| waiters).map(|waiter| (waiter, news)));
    }

    pub fn wait_for(&mut self, key: &LockKey, waiter: Waiter) {
        self.locks.get_mut(key).expect("only a lock that is here can be changing").1.push(waiter);
    }

    /// Takes over the locks of a workflow that has been replayed.
    pub fn absorb(&mut self, replayed: &mut Locks) {
        replayed.locks.drain().for_each(|(key, (lock, _))| self.insert(key, lock));
    }
}
