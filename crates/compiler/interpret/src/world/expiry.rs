//! The world's clock, and the keys and answers that go once their time has passed.
//!
//! No event can read the clock. All that one can learn is that something is gone or late, and so that its duration has passed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use becalm_ir::{self as ir, Count};

use super::stored_value::Phase;
use super::{Address, Kept, OnceKey, World};
use crate::{Anomaly, Schedule, Value};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Expiring {
    Key(Address),
    Answer(OnceKey),
}

/// The time, and the earliest time at which each thing that can expire may go.
#[derive(Clone, Debug, Default)]
pub struct Calendar {
    pub now: Duration,
    due: BTreeMap<Expiring, Duration>,
    /// The same entries, soonest first.
    queue: BTreeSet<(Duration, Expiring)>,
}

impl Calendar {
    /// Replaces what was due for this thing. Without a duration, it stays for ever.
    fn keep(&mut self, thing: Expiring, duration: Option<Duration>) {
        if let Some(due) = self.due.remove(&thing) {
            self.queue.remove(&(due, thing.clone()));
        }
        if let Some(duration) = duration {
            self.due.insert(thing.clone(), self.now + duration);
            self.queue.insert((self.now + duration, thing));
        }
    }
}

impl World<'_> {
    /// Sets how long the world has existed. What is then due goes [in the background](World::work_in_background).
    pub fn set_time(&mut self, now: Duration) {
        assert!(now >= self.calendar.now, "time never goes back");
        self.calendar.now = now;
    }

    /// The time from which the background has something to expire, unless an event takes a turn before then.
    pub fn next_expiry(&self) -> Option<Duration> {
        self.unheld().next().map(|(due, _)| *due)
    }

    /// Lets one key or answer go whose time has come, and says whether it did.
    pub(super) fn expire_one(&mut self, schedule: &mut dyn Schedule) -> bool {
        let due = self.unheld().take_while(|(due, _)| *due <= self.calendar.now);
        let chosen = { due }.find(|_| !schedule.allows(Anomaly::LateExpiry)).cloned();
        let Some((_, thing)) = chosen else { return false };
        match &thing {
            Expiring::Key(address) => self.stored_value_mut(address).expire(),
            Expiring::Answer(once_key) => _ = self.answers.insert(once_key.clone(), Kept::Gone),
        }
        self.calendar.keep(thing, None);
        self.changes += 1;
        true
    }

    /// Whether a seal holds the key in any state that this role erases.
    pub(super) fn is_held_at(&self, role: ir::RoleId, key: &Value) -> bool {
        self.context
            .program
            .erased_states(role)
            .any(|state| self.stored_value(&(state, key.clone())).phase == Phase::Held)
    }

    /// Erases the key's answers, or else the key in one more state. Says whether there was any such thing left to do.
    pub(super) fn erase_a_part(&mut self, id: u64, role: ir::RoleId, key: &Value) -> bool {
        let (erasers, own) = (self.erased.entry((role, key.clone())).or_default(), &self.running[&id].0);
        // An early answer has gone with the first erasure.
        if erasers.is_empty() || !erasers.contains(own) && matches!(self.answers.get(own), Some(Kept::Running)) {
            erasers.push(own.clone());
            return true;
        }
        let mut addresses = self.context.program.erased_states(role).map(|state| (state, key.clone()));
        let Some(address) = addresses.find(|it| self.stored_value(it).phase != Phase::Gone) else { return false };
        self.stored_value_mut(&address).expire();
        self.calendar.keep(Expiring::Key(address), None);
        self.changes += 1;
        true
    }

    /// Begins a key's time anew, now that it has gained a fact, been folded or been sealed.
    pub(super) fn stamp(&mut self, address: &Address) {
        let expiry = &self.context.program.states[address.0].expiry;
        let duration = match self.stored_value(address).phase {
            Phase::Sealed(_) => expiry.sealed,
            _ => expiry.idle.as_ref().map(|idle| idle.after),
        };
        self.calendar.keep(Expiring::Key(address.clone()), duration.map(|duration| self.length(duration)));
    }

    /// A seal that holds a key brings it into being, but does not make an older one any younger.
    pub(super) fn stamp_if_new(&mut self, address: &Address) {
        if !self.calendar.due.contains_key(&Expiring::Key(address.clone())) {
            self.stamp(address);
        }
    }

    /// Begins the time of an answer that has just been given.
    pub(super) fn stamp_answer(&mut self, once_key: OnceKey, kept_for: Option<ir::Duration>) {
        self.calendar.keep(Expiring::Answer(once_key), kept_for.map(|duration| self.length(duration)));
    }

    /// All that can expire, soonest first, but for the keys that a seal holds.
    fn unheld(&self) -> impl Iterator<Item = &(Duration, Expiring)> {
        let is_held =
            |thing: &Expiring| matches!(thing, Expiring::Key(key) if self.stored_value(key).phase == Phase::Held);
        self.calendar.queue.iter().filter(move |(_, thing)| !is_held(thing))
    }

    fn length(&self, duration: ir::Duration) -> Duration {
        let count = match duration.count {
            Count::Literal(count) => count,
            Count::Setting(id) => self.context.settings[id].int(),
        };
        Duration::from_secs((count * duration.unit.seconds()).try_into().expect("a duration is positive"))
    }
}
