//! The keys at which suspended workflows wait for thresholds, each with one watch however many wait there.
//!
//! A watch that fires only brings its workflows' next looks forward. So nothing is stored, and the table may be incomplete:
//! it is bounded, and a new leader fills it by its `survey`. Each workflow also subscribes at its keys' replicas, which
//! costs this leader nothing, and serves where it has no watch. Reminders serve all the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::caller::{Owner, RpcId, Work};
use crate::env::Env;
use crate::leader::{Context, Numbers};
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, KeyRef, Message, ToReplica};
use crate::{Bytes, LastRead, Partition, SECOND, Seen, TableId, Time, WorkflowId};

/// Each watch is renewed at its key's replicas once a second, so a node has at most this many.
const MAX_WATCHES: usize = 2000;
/// What a watch takes up beside its key, and what a workflow does at each of its keys.
const WATCH_BYTES: usize = 800;
const WAITER_BYTES: usize = 100;
/// What a workflow takes up once it is woken.
const WOKEN_BYTES: usize = 32;

/// A key, and the digest of what was seen under it.
type Sight = (TableId, Bytes, u64);
/// What tells a watch from all others of its leader.
type Number = u64;

#[derive(Default)]
pub struct Watches {
    numbers: BTreeMap<Sight, Number>,
    watches: BTreeMap<Number, Watch>,
    by_workflow: BTreeMap<WorkflowId, Vec<Number>>,
    /// The workflows whose keys have changed or whose calls went unsent, and which have yet to be looked at, in that order.
    pub woken: VecDeque<WorkflowId>,
    /// The workflows whose subscriptions have fired since those were last added to `woken`, and when they next are.
    notified: BTreeSet<WorkflowId>,
    notified_until: Time,
    /// The workflows that have been woken at once since then. It is `None` until [`Watches::wake_at_once`].
    hastened: Option<BTreeSet<WorkflowId>>,
    bytes: usize,
}

struct Watch {
    sight: Sight,
    rpc: RpcId,
    workflows: BTreeSet<WorkflowId>,
}

impl Watches {
    /// Notes a workflow that leaves memory after a `read` which fell short, as far as there is room.
    pub fn add(&mut self, cx: &mut Context, numbers: &mut Numbers, id: WorkflowId, read: &LastRead) {
        read.seen.iter().for_each(|seen| subscribe(cx.env, id, read.table, seen));
        for seen in &read.seen {
            let sight = (read.table, seen.key.clone(), seen.digest);
            let known = self.numbers.get(&sight).copied();
            let is_full = self.bytes + self.woken.len() * WAITER_BYTES >= room(cx.env);
            if is_full || known.is_none() && self.watches.len() >= cx.env.share(MAX_WATCHES) {
                // Its subscriptions are heeded only if it has no watch at all.
                return self.remove(cx, id);
            }
            let number = known.unwrap_or_else(|| self.begin(cx, id.partition, numbers.next(), sight));
            if self.watches.get_mut(&number).is_some_and(|watch| watch.workflows.insert(id)) {
                self.by_workflow.entry(id).or_default().push(number);
                self.bytes += WAITER_BYTES;
            }
        }
    }

    fn begin(&mut self, cx: &mut Context, partition: Partition, number: Number, sight: Sight) -> Number {
        let (table, key, digest) = sight.clone();
        self.bytes += WATCH_BYTES + 3 * key.len();
        // It begins after the longest pause, so a key that changes all the time costs each workflow one look a second.
        let work = Work::watch(cx.env, &LastRead { table, seen: vec![Seen { key, digest }], repeats: u32::MAX });
        let rpc = cx.caller.begin(cx.env, Owner::Watch(partition, number), work);
        self.numbers.insert(sight.clone(), number);
        self.watches.insert(number, Watch { sight, rpc, workflows: BTreeSet::new() });
        number
    }

    /// From now on, the first notice of a workflow in each second wakes it at once. This is for a group whose workflows answer
    /// early: they leave memory within a second, and no client asks for them.
    pub fn wake_at_once(&mut self) {
        self.hastened.get_or_insert_default();
    }

    pub fn note_wake(&mut self, env: &Env, id: WorkflowId) {
        let noted = self.notified.len() + self.woken.len() + self.hastened.as_ref().map_or(0, BTreeSet::len);
        if noted * WOKEN_BYTES >= room(env) {
            return;
        }
        if self.hastened.as_mut().is_some_and(|hastened| hastened.insert(id)) {
            self.woken.push_back(id);
        } else if !self.has(id) {
            self.notified.insert(id);
        }
    }

    /// Wakes the notified once a second, since each replica notifies, and a key may change all the time. This needs no
    /// timer, because Raft's ticks are frequent enough.
    pub fn tick(&mut self, now: Time) {
        if now >= self.notified_until {
            self.notified_until = now + SECOND;
            self.woken.extend(std::mem::take(&mut self.notified));
            self.hastened.iter_mut().for_each(BTreeSet::clear);
        }
    }

    /// Drops the notices of a workflow that has gone on, which other replicas send of the same change.
    pub fn forget_notices(&mut self, id: WorkflowId) {
        if self.hastened.is_some() {
            self.notified.remove(&id);
        }
    }

    pub fn has(&self, id: WorkflowId) -> bool {
        self.by_workflow.contains_key(&id)
    }

    /// Forgets a workflow, and ends the watches at which it was the last.
    pub fn remove(&mut self, cx: &mut Context, id: WorkflowId) {
        for number in self.by_workflow.remove(&id).into_iter().flatten() {
            let watch = self.watches.get_mut(&number).expect("a watch lasts while any workflow waits for it");
            watch.workflows.remove(&id);
            self.bytes -= WAITER_BYTES;
            if watch.workflows.is_empty() {
                cx.caller.cancel(cx.env, watch.rpc);
                self.bytes -= WATCH_BYTES + 3 * watch.sight.1.len();
                self.numbers.remove(&watch.sight);
                self.watches.remove(&number);
            }
        }
    }

    pub fn fire(&mut self, cx: &mut Context, number: Number) {
        for id in self.watches.get(&number).map(|watch| watch.workflows.clone()).into_iter().flatten() {
            covered("suspended workflow woken by its key");
            self.remove(cx, id);
            self.woken.push_back(id);
        }
    }
}

fn room(env: &Env) -> usize {
    env.share(env.config.tuning.flow_bytes) / 8
}

/// This is sent once, and takes no credits: it has no answer, and follows a read of the same key that took some.
fn subscribe(env: &mut Env, workflow: WorkflowId, table: TableId, Seen { key, digest }: &Seen) {
    let request = ToReplica::Subscribe { digest: *digest, workflow };
    let message = Message::ToReplica(CorrelationId::new(0, 0), KeyRef { table, key }, request);
    env.config.layout.replicas(env.shard_of(table, key)).iter().for_each(|&node| env.outbox.send(node, &message));
}
