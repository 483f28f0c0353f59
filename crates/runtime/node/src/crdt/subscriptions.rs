//! The suspended workflows that wait for keys of this replica to change.
//!
//! A subscription is a few words that are never renewed on a timer, and it names no leader. So there can be far more of
//! them than of watches, and they outlast elections. A wake-up is only a hint: every look at a workflow subscribes again,
//! and its reminder comes in any case. So none of this is stored, and the oldest are dropped when there is no room.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64;

use crate::env::Env;
use crate::wire::Message;
use crate::{Micros, Partition, SECOND, Shard, TierId, Time, WorkflowId, WorkflowNumber};

/// What a subscription takes up in a tree whose nodes are half full.
const SUBSCRIPTION_BYTES: usize = 48;
/// A generation lasts at most this long, so that the subscriptions of workflows that have ended do not stay for ever.
const GENERATION: Micros = 3600 * SECOND;
const WAKES_PER_FLUSH: usize = 1000;

/// A workflow, with its tier. It is not a [`WorkflowId`], whose padding would make a subscription a third larger.
type Subscriber = (TierId, WorkflowNumber, Partition);

#[derive(Default)]
pub struct Subscriptions {
    /// The subscribers of this generation and of the one before, by the hash of their key.
    generations: [BTreeSet<(u64, Subscriber)>; 2],
    generation_ends: Time,
    woken: BTreeSet<Subscriber>,
}

impl Subscriptions {
    /// Adds a subscriber, or wakes it if the key `has_changed` already.
    pub fn add(&mut self, env: &Env, key: &[u8], tier: TierId, workflow: WorkflowId, has_changed: bool) {
        let subscriber = (tier, workflow.number, workflow.partition);
        if has_changed {
            self.woken.insert(subscriber);
            return;
        }
        let room = env.config.tuning.flow_bytes / 8 / SUBSCRIPTION_BYTES;
        if self.generations[0].len() >= room / 2 {
            self.begin_generation(env.now);
        }
        let subscription = (xxh3_64(key), subscriber);
        self.generations[1].remove(&subscription);
        self.generations[0].insert(subscription);
    }

    pub fn wake(&mut self, key: &[u8]) {
        for generation in self.generations.iter_mut().filter(|it| !it.is_empty()) {
            let hash = xxh3_64(key);
            let least = (hash, (0, WorkflowNumber(0), 0));
            while let Some(&subscription) = generation.range(least..).next().filter(|it| it.0 == hash) {
                generation.remove(&subscription);
                self.woken.insert(subscription.1);
            }
        }
    }

    /// Tells every replica of the shards that have the woken workflows now, since any may lead by now.
    pub fn flush(&mut self, env: &mut Env) {
        let mut by_shard = BTreeMap::<Shard, Vec<WorkflowId>>::new();
        for (tier, number, partition) in std::iter::from_fn(|| self.woken.pop_first()).take(WAKES_PER_FLUSH) {
            let shard = env.config.layout.group_at(tier, partition).shard;
            by_shard.entry(shard).or_default().push(WorkflowId { number, partition });
        }
        for (shard, workflows) in by_shard {
            let message = Message::Wake(workflows);
            env.config.layout.replicas(shard).iter().for_each(|&node| env.outbox.send(node, &message));
        }
        if env.now >= self.generation_ends {
            self.begin_generation(env.now);
        }
    }

    fn begin_generation(&mut self, now: Time) {
        self.generations[1] = std::mem::take(&mut self.generations[0]);
        self.generation_ends = now + GENERATION;
    }
}
