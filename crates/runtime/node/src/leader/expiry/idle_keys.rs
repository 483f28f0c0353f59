//! Decides that a lattice's open key goes, once a majority has nominated it. `verify/models/seal.rs` has these rules.
//!
//! 1. The leader takes the lock that a seal would take, and waits for a commit, which proves that it knew of every other lock.
//! 2. It fences the key. The value that this reads has every acknowledged fact.
//! 3. If that is the nominated value, no fact has come for a lifetime, and it commits a marker that *condemns* the key. Otherwise it
//!    reopens the key.
//! 4. It tells the replicas. Once a majority has the tombstone, it lets go of the lock. The marker then becomes a copy of
//!    that tombstone, for the replicas that a forced recovery leaves without it.
//!
//! The marker is the only journal, and shares an entry with whatever else the group does. If the leader is lost before that, the key
//! is an orphan, and is thawed. If it is lost after, the key stays frozen, and whoever would fence or thaw it takes step 4 first.
//!
//! If the replicas have forgotten the fence, a client may have been told that the key is gone, or that it has a new fact. Nobody
//! knows which, so the key gets a seal with no note, which keeps its facts and shows none.
//!
//! A sealed key needs no fence. The group commits a copy of its tombstone, and then tells the replicas to delete it.

use std::collections::{BTreeMap, VecDeque};

use crate::caller::{Owner, Probe, Purpose, RpcId, Work};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::leader::workflow::{Lock, LockKey, News, SchedulerState, was_sealed};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::Key;
use crate::stored::{Marker, Name, Phase};
use crate::wire::{Message, Nomination};
use crate::{Facts, Fence, FencingToken, Micros, Outcome, SECOND, Time, Trace};

/// Further nominations are dropped, and are made again in the sweep's next round.
const MOST_NOMINATED: usize = 4096;
const MOST_ATTEMPTS: usize = 256;
/// A fence is given up after this long, so that no seal waits longer for its lock than for a fence of its own.
const FENCE_TIME: Micros = 2 * SECOND;

#[derive(Default)]
pub struct IdleKeys {
    /// Each majority sends a key's nomination, and one attempt serves them all.
    nominated: BTreeMap<LockKey, u128>,
    /// The sealed keys that are nominated; and, in numbered batches, those whose markers have yet to be committed.
    sealed: Vec<LockKey>,
    marked: BTreeMap<u64, Vec<LockKey>>,
    /// Each has its key's lock, and a number of its own. An inherited token may be another shard's.
    attempts: BTreeMap<u64, (Fence, Stage)>,
    /// When each fence is given up, soonest first.
    deadlines: VecDeque<(Time, u64)>,
}

#[derive(Clone, Copy)]
enum Stage {
    Locking {
        digest: u128,
    },
    Fencing {
        digest: u128,
        rpc: RpcId,
    },
    Condemned,
    /// The replicas have forgotten the fence, and are to seal the key.
    Closing,
}

impl IdleKeys {
    pub fn nominate(&mut self, Nomination { table, key, digest }: Nomination) {
        match digest {
            Nomination::SEALED if self.sealed.len() < MOST_NOMINATED => self.sealed.push((table, key)),
            Nomination::SEALED => {}
            _ if self.nominated.len() < MOST_NOMINATED => _ = self.nominated.insert((table, key), digest),
            _ => {}
        }
    }
}

/// Tells the replicas of these sealed keys to delete them. If this is lost, they nominate the keys again.
fn tell_replicas(cx: &mut Context, keys: Vec<LockKey>) {
    let (layout, mut by_shard) = (cx.env.config.layout.clone(), BTreeMap::<_, Vec<_>>::new());
    keys.into_iter().for_each(|key| by_shard.entry(cx.env.shard_of(key.0, &key.1)).or_default().push(key));
    for (shard, keys) in by_shard {
        cx.env.outbox.send_to_each(layout.replicas(shard).iter().copied(), &Message::Expired(keys));
    }
}

/// The stored key whose marker says that a lattice's sealed key has expired. That of its seal stays, since it bars another.
pub(super) fn end_of_seal(cx: &Context, (table, key): &LockKey) -> Key {
    Name::Value(key).key(cx.disk, *table)
}

/// The stored key whose marker says what the group has decided of a lattice's key.
pub(super) fn decision_of(cx: &Context, (table, key): &LockKey) -> Key {
    Name::Sealed(cx.disk.keys.partition(key), key).key(cx.disk, *table)
}

impl SchedulerState {
    /// Logs the end of the sealed keys that are nominated. One whose workflow is still spreading its seal stays.
    pub fn expire_sealed_keys(&mut self, cx: &mut Context) {
        let mut marked = Vec::new();
        while cx.proposer.has_room()
            && let Some(key) = self.idle_keys.sealed.pop()
        {
            if self.lock(cx, cx.disk.keys.partition(&key.1), &key).is_some() {
                continue;
            }
            cx.elapsed.begin(cx.proposer);
            let end = end_of_seal(cx, &key);
            if cx.marker(&end).is_none() {
                covered("sealed key expired");
                cx.env.counts.expired_keys += 1;
                let tombstone = cx.disk.keys.tombstone(&cx.disk.keys.lattice(key.0, &key.1));
                cx.put_marker(&end, Marker::of_tombstone(&tombstone));
                cx.proposer.may_end_entry(cx.env);
            }
            marked.push(key);
        }
        if !marked.is_empty() {
            let number = self.numbers.next();
            self.idle_keys.marked.insert(number, marked);
            cx.proposer.then(Then::Expiry(number));
        }
    }

    /// Begins attempts for the keys that are nominated, for as long as no request is waiting for this node.
    pub fn expire_idle_keys(&mut self, cx: &mut Context) {
        while !self.idle_keys.nominated.is_empty()
            && self.idle_keys.attempts.len() < MOST_ATTEMPTS
            && cx.proposer.has_room()
            && !cx.caller.has_queue()
        {
            let ((table, key), digest) = self.idle_keys.nominated.pop_first().expect("there is one");
            let (partition, lock_key) = (cx.disk.keys.partition(&key), (table, key));
            let is_locked = self.lock(cx, partition, &lock_key).is_some() && !planted(Bug::ExpiryIgnoresLocks);
            // A key that this group has sealed is open only if its replicas have forgotten that.
            if is_locked || self.resume_expiry(cx, &lock_key) || was_sealed(cx, partition, table, &lock_key.1) {
                covered("nomination dropped");
            } else {
                let token = FencingToken(self.numbers.next());
                self.begin_attempt(cx, Fence { table, key: lock_key.1, token }, Stage::Locking { digest });
            }
        }
    }

    /// If an earlier leader has condemned a key that is not locked, locks it until its replicas know, and returns true.
    pub fn resume_expiry(&mut self, cx: &mut Context, key: &LockKey) -> bool {
        if !cx.elapsed.has_begun() || planted(Bug::CondemnationForgotten) {
            return false;
        }
        let Some(token) = cx.marker(&decision_of(cx, key)).and_then(Marker::condemning_token) else { return false };
        covered("expiry picked up by a new leader");
        self.begin_attempt(cx, Fence { table: key.0, key: key.1.clone(), token }, Stage::Condemned);
        true
    }

    fn begin_attempt(&mut self, cx: &mut Context, fence: Fence, stage: Stage) {
        let number = self.numbers.next();
        self.locks.insert(fence.lock_key(), Lock::Changing);
        self.idle_keys.attempts.insert(number, (fence, stage));
        cx.proposer.then(Then::Expiry(number));
    }

    /// Goes on with an attempt, now that all before it is committed.
    pub fn expiry_committed(&mut self, cx: &mut Context, number: u64) {
        if let Some(keys) = self.idle_keys.marked.remove(&number) {
            return tell_replicas(cx, keys);
        }
        let (Fence { table, key, token }, stage) = self.idle_keys.attempts[&number].clone();
        let owner = Owner::Expiry(self.partitions.start, number);
        let Stage::Locking { digest } = stage else {
            // A replica takes this only while it is frozen under the token, as it does a seal.
            let payload = token.0.to_be_bytes()[..].into();
            let work = match stage {
                Stage::Closing => Work::seal_without_note(cx.env, table, key),
                _ => Work::seal_decision(cx.env, table, key, Phase::SEALED, Facts::default(), payload),
            };
            cx.caller.begin(cx.env, owner, work);
            return;
        };
        cx.env.trace(|| Trace::FencedToExpire(Fence { table, key: key.clone(), token }));
        let work = match self.doubted_below(cx.disk.keys.partition(&key)) {
            FencingToken(0) => Work::fence(cx.env, table, key, token),
            doubted_below => {
                Work::probe(cx.env, [(table, key, Probe { purpose: Purpose::Fence, token, doubted_below })])
            }
        };
        self.set_stage(number, Stage::Fencing { digest, rpc: cx.caller.begin(cx.env, owner, work) });
        self.idle_keys.deadlines.push_back((cx.env.now + FENCE_TIME, number));
    }

    fn set_stage(&mut self, number: u64, stage: Stage) {
        self.idle_keys.attempts.get_mut(&number).expect("the attempt is under way").1 = stage;
    }

    pub fn expiry_answered(&mut self, cx: &mut Context, number: u64, outcome: Outcome) {
        let Some((fence, stage)) = self.idle_keys.attempts.get(&number).cloned() else { return };
        let decision = decision_of(cx, &fence.lock_key());
        let is_nominated = |digest, facts: &Facts| {
            digest == Nomination::digest(cx.env.config.layout.seed, facts.view()) || planted(Bug::ExpiryIgnoresDigest)
        };
        match (stage, outcome) {
            (Stage::Fencing { digest, .. }, Outcome::SealedValue(facts)) if is_nominated(digest, &facts) => {
                covered("idle key expired");
                cx.env.counts.expired_keys += 1;
                cx.put_marker(&decision, Marker::Expiring(fence.token));
                self.set_stage(number, Stage::Condemned);
                return cx.proposer.then(Then::Expiry(number));
            }
            (Stage::Fencing { .. }, Outcome::SealedValue(_)) => {
                covered("nominated key had changed");
                let doubted_below = self.doubted_below(cx.disk.keys.partition(&fence.key));
                let work = Work::reopen(cx.env, fence.table, fence.key, fence.token, doubted_below);
                cx.caller.begin(cx.env, Owner::Reopening, work);
            }
            // The marker changes first. A successor that found the old one could take the seal for a tombstone.
            (Stage::Condemned, Outcome::HoldLost) if cx.marker(&decision) == Some(Marker::Expiring(fence.token)) => {
                covered("expiring key sealed");
                cx.put_marker(&decision, Marker::Sealed);
                self.set_stage(number, Stage::Closing);
                return cx.proposer.then(Then::Expiry(number));
            }
            // The marker is an earlier release's, under which the key may have been in use ever since a recovery.
            (Stage::Condemned, Outcome::HoldLost) => cx.proposer.remove(Name::marker_of(cx.disk.keys, &decision)),
            (Stage::Condemned, _) => {
                let tombstone = cx.disk.keys.tombstone(&cx.disk.keys.lattice(fence.table, &fence.key));
                cx.put_marker(&decision, Marker::of_tombstone(&tombstone))
            }
            // The key is sealed, gone or in doubt.
            _ => {}
        }
        self.end_attempt(number, News::Settled);
    }

    /// Ends the attempts whose fences have had no answer. A replica that stays frozen asks for a thaw.
    pub fn give_up_fences(&mut self, cx: &mut Context) {
        while let Some((_, number)) = self.idle_keys.deadlines.pop_front_if(|(deadline, _)| cx.env.now >= *deadline) {
            if let Some(&(_, Stage::Fencing { rpc, .. })) = self.idle_keys.attempts.get(&number) {
                covered("expiry gave up");
                cx.caller.cancel(cx.env, rpc);
                self.end_attempt(number, News::Nothing);
            }
        }
    }

    fn end_attempt(&mut self, number: u64, news: News) {
        let (fence, _) = self.idle_keys.attempts.remove(&number).expect("the attempt is under way");
        self.locks.remove(&(fence.table, fence.key), news);
    }
}
