//! The callers that wait for a key of this replica to change: to thaw, or to reach a threshold.
//!
//! A wake-up is only a hint to ask again, and each waiter asks again anyway when its lease ends. So none of this is
//! stored, and a waiter that has gone is simply forgotten after a while.

use smallvec::SmallVec;

use super::subscriptions::Subscriptions;
use crate::caller::WAIT_LEASE;
use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, planted};
use crate::storage::key::Key;
use crate::wire::{CorrelationId, FromReplica, Message};
use crate::{NodeId, Time};

type Waiter = (NodeId, CorrelationId);

pub struct Waiters {
    /// Those that have asked in this period, and in the one before. A period is longer than a lease.
    generations: [HashMap<Key, SmallVec<[Waiter; 1]>>; 2],
    period_ends: Time,
    woken: Vec<Waiter>,
    pub subscriptions: Subscriptions,
}

impl Waiters {
    pub fn new(env: &Env) -> Waiters {
        Waiters {
            generations: [env.new_map(), env.new_map()],
            period_ends: env.now,
            woken: Vec::new(),
            subscriptions: Subscriptions::default(),
        }
    }

    pub fn add(&mut self, key: &Key, waiter: Waiter) {
        self.generations[0].entry(key.clone()).or_default().push(waiter);
    }

    pub fn wake(&mut self, key: &[u8]) {
        self.subscriptions.wake(key);
        for generation in self.generations.iter_mut().filter(|it| !it.is_empty() && !planted(Bug::WaitersNotWoken)) {
            self.woken.extend(generation.remove(key).into_iter().flatten());
        }
    }

    pub fn flush(&mut self, env: &mut Env) {
        self.subscriptions.flush(env);
        // The reply that told a caller to wait may be held for the disk, and this must not overtake it.
        for (node, correlation_id) in self.woken.drain(..) {
            env.outbox.send_durably(node, &Message::FromReplica(correlation_id, FromReplica::Changed));
        }
        if env.now >= self.period_ends {
            self.period_ends = env.now + 2 * WAIT_LEASE;
            self.generations[1] = std::mem::replace(&mut self.generations[0], env.new_map());
        }
    }
}
