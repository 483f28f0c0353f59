//! The keys that workflows had locked when an [audit](super::audit) came to them.
//!
//! A forced recovery may have forgotten such a key's fence, while its workflow keeps the value that it has sealed. So the key
//! takes and shows no facts while it is open here, until its group says that the lock has gone.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::caller::{Caller, Owner, Work};
use crate::env::Env;
use crate::storage::key::{Key, Space, split};
use crate::wire::LeaderRequest;
use crate::{Micros, Partition, SECOND, TierId, Time};

/// Keys that no caller waits for are asked about in turn, so that the audit ends.
const ASK_EVERY: Micros = SECOND;
const KEYS_IN_A_TURN: usize = 64;
/// The callers of further keys ask again when their leases end.
const MOST_QUESTIONS: usize = 1024;

#[derive(Default)]
pub struct LockedKeys {
    keys: BTreeMap<Key, LockedKey>,
    /// The keys that are to be asked about now, and the questions in flight, by number.
    wanted: Vec<Key>,
    asked: BTreeMap<u64, Key>,
    /// The last key that has had its turn, and when the next ones have theirs.
    last_asked: Key,
    next_turn: Option<Time>,
}

struct LockedKey {
    /// Where its lock is.
    home: (TierId, Partition),
    is_in_question: bool,
}

impl LockedKeys {
    pub fn add(&mut self, now: Time, key: Key, home: (TierId, Partition)) {
        self.keys.entry(key).or_insert(LockedKey { home, is_in_question: false });
        self.next_turn.get_or_insert(now + ASK_EVERY);
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.keys.contains_key(key)
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.next_turn
    }

    pub fn ask_soon(&mut self, key: &Key) {
        let has_room = self.wanted.len() + self.asked.len() < MOST_QUESTIONS;
        if let Some(locked) = self.keys.get_mut(key).filter(|it| has_room && !it.is_in_question) {
            locked.is_in_question = true;
            self.wanted.push(key.clone());
        }
    }

    pub fn ask(&mut self, env: &mut Env, caller: &mut Caller) {
        let Some(next_turn) = self.next_turn else { return };
        if env.now >= next_turn {
            let rest = self.keys.range::<Key, _>((Excluded(&self.last_asked), Unbounded));
            let due = Vec::from_iter(rest.take(KEYS_IN_A_TURN).map(|it| it.0.clone()));
            due.iter().for_each(|key| self.ask_soon(key));
            self.last_asked = due.get(KEYS_IN_A_TURN - 1).cloned().unwrap_or_default();
            self.next_turn = (!self.keys.is_empty()).then_some(env.now + ASK_EVERY);
        }
        for stored in self.wanted.drain(..) {
            let (table, key) = split(Space::Lattice, &stored).expect("it is a lattice's key");
            let (number, (tier, home)) = (env.random(), self.keys[&stored].home);
            let question = LeaderRequest::AuditLock { home, table, key: key.into() };
            let work = Work::for_leaders(env, [(env.config.layout.group_at(tier, home), question)]);
            caller.begin(env, Owner::Verdict(number), work);
            self.asked.insert(number, stored);
        }
    }

    /// Handles the answer to the question with this number, if that is one of these. Gives its key, if the lock has gone.
    pub fn answered(&mut self, number: u64, is_unlocked: bool) -> Option<Key> {
        let key = self.asked.remove(&number)?;
        self.keys.get_mut(&key).expect("a key stays while it is in question").is_in_question = false;
        is_unlocked.then(|| self.keys.remove(&key)).map(|_| key)
    }
}
