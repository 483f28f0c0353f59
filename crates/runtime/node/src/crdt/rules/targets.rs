//! Sends what rules derive to each target shard, and passes over a shard that is silent so that it holds up no other.
//!
//! A shard that completes no write is sent a *probe*, which is an empty merge. If that is not answered either, the shard
//! is *silent* until it is. Writes to it are then given up, and the evaluator notes which keys owe it something.
//!
//! A write whose bytes depend on what its key has goes by itself, and begins with a read. See [`Derived::retag`].

use std::collections::BTreeMap;

use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::{Bytes, Derived, Facts, MILLISECOND, Micros, Op, Outcome, SECOND, Shard, TableId, Time};

const PROBE_AFTER: Micros = SECOND;
const LEAST_PATIENCE: Micros = 2 * SECOND;
const MOST_PATIENCE: Micros = 60 * SECOND;
const REVIEW_EVERY: Micros = 100 * MILLISECOND;

/// Tells the passes, the writes and the probes of a node's rules apart.
pub type Number = u64;

#[derive(Default)]
pub struct Targets {
    last_number: Number,
    shards: BTreeMap<Shard, Target>,
    /// The shard of each write and each probe that is in flight, and when it began.
    in_flight: BTreeMap<Number, (Shard, Time)>,
    review_at: Time,
}

#[derive(Default)]
struct Target {
    /// The writes in flight.
    writes: BTreeMap<Number, Write>,
    /// When it last answered or was probed, or was sent a write with nothing else in flight.
    since: Time,
    /// How long its last answer took. A shard that is only slow must not be given up on each time that a job starts again.
    took: Micros,
    /// One of its keys, for the probe.
    key: (TableId, Bytes),
    has_probe: bool,
    is_silent: bool,
}

struct Write {
    pass: Number,
    rpc: RpcId,
    /// What is to be merged, while its key is being read.
    unread: Option<Derived>,
}

pub enum News {
    /// One write of this pass is saved.
    Saved(Number),
    /// A shard that was silent has answered.
    Revived,
}

impl Targets {
    pub fn next_number(&mut self) -> Number {
        self.last_number += 1;
        self.last_number
    }

    /// Begins the writes to each shard that is not silent. Returns how many it began, and whether it left any out.
    pub fn send(&mut self, env: &mut Env, caller: &mut Caller, pass: Number, all: Vec<Derived>) -> (usize, bool) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        all.into_iter().for_each(|it| by_shard.entry(env.shard_of(it.table, &it.key)).or_default().push(it));
        let shards = by_shard.len();
        by_shard.retain(|shard, _| !self.shards.get(shard).is_some_and(|target| target.is_silent));
        let (left_some_out, before) = (by_shard.len() < shards, self.in_flight.len());
        for (shard, mut writes) in by_shard {
            let target = self.shards.entry(shard).or_default();
            if target.writes.is_empty() && !target.has_probe {
                (target.since, target.key) = (env.now, (writes[0].table, writes[0].key.clone()));
            }
            for write in writes.extract_if(.., |it| it.retag.is_some()) {
                let read = Op::Read { table: write.table, keys: vec![write.key.clone()], may_give_up: false };
                self.begin(env, caller, (shard, pass), Work::of(env, 0, read, None), Some(write));
            }
            if !writes.is_empty() {
                self.begin(env, caller, (shard, pass), Work::merge(env, writes, false), None);
            }
        }
        (self.in_flight.len() - before, left_some_out)
    }

    fn begin(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        (shard, pass): (Shard, Number),
        work: Work,
        unread: Option<Derived>,
    ) {
        let number = self.next_number();
        let rpc = caller.begin(env, Owner::Rule(number), work);
        self.shards.entry(shard).or_default().writes.insert(number, Write { pass, rpc, unread });
        self.in_flight.insert(number, (shard, env.now));
    }

    /// Notes that a write, the read before it, or a probe has been answered.
    pub fn answered(&mut self, env: &mut Env, caller: &mut Caller, number: Number, outcome: Outcome) -> Option<News> {
        let (shard, began) = self.in_flight.remove(&number)?;
        let target = self.shards.get_mut(&shard).expect("it was sent something");
        (target.since, target.took) = (env.now, env.now - began);
        if let Some(Write { pass, unread, .. }) = target.writes.remove(&number) {
            let Some(mut write) = unread else { return Some(News::Saved(pass)) };
            // Any other outcome says that the key takes no facts, which the merge will find too.
            if let (Some(retag), Outcome::Facts(stored)) = (write.retag.take(), outcome) {
                write.facts = retag(&stored[0]);
            }
            self.begin(env, caller, (shard, pass), Work::merge(env, [write], false), None);
            return None;
        }
        target.has_probe = false;
        std::mem::take(&mut target.is_silent).then_some(News::Revived)
    }

    /// Probes the shards that have stopped answering, and gives up on those that do not answer that. Returns the pass of
    /// each write that it has given up. It needs no timer, since a replica's heartbeats are frequent enough.
    pub fn review(&mut self, env: &mut Env, caller: &mut Caller) -> Vec<Number> {
        let mut given_up = Vec::new();
        if env.now < self.review_at {
            return given_up;
        }
        self.review_at = env.now + REVIEW_EVERY;
        for (&shard, target) in self.shards.iter_mut().filter(|(_, target)| !target.writes.is_empty()) {
            if !target.has_probe && env.now >= target.since + PROBE_AFTER {
                self.last_number += 1;
                self.in_flight.insert(self.last_number, (shard, env.now));
                target.probe(env, caller, self.last_number);
            } else if env.now >= target.since + (2 * target.took).clamp(LEAST_PATIENCE, MOST_PATIENCE) {
                covered("rules passed over a silent shard");
                target.is_silent = true;
                given_up.extend(target.cancel_writes(env, caller, &mut self.in_flight));
            }
        }
        given_up
    }

    /// Cancels every write. The probes go on, since only they can end a silence.
    pub fn cancel_writes(&mut self, env: &mut Env, caller: &mut Caller) {
        self.shards.values_mut().for_each(|target| _ = target.cancel_writes(env, caller, &mut self.in_flight));
    }
}

impl Target {
    fn probe(&mut self, env: &mut Env, caller: &mut Caller, number: Number) {
        let nothing = Derived { table: self.key.0, key: self.key.1.clone(), facts: Facts::default(), retag: None };
        caller.begin(env, Owner::Rule(number), Work::merge(env, [nothing], false));
        (self.has_probe, self.since) = (true, env.now);
    }

    /// Returns the pass of each.
    fn cancel_writes(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        in_flight: &mut BTreeMap<Number, (Shard, Time)>,
    ) -> Vec<Number> {
        let cancel = |(number, Write { pass, rpc, .. })| {
            caller.cancel(env, rpc);
            in_flight.remove(&number);
            pass
        };
        std::mem::take(&mut self.writes).into_iter().map(cancel).collect()
    }
}
