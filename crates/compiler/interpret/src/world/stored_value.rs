//! One key of one state. Whatever happens to a stored value happens at once and as a whole, and nothing larger does.

use std::collections::BTreeMap;

use crate::{Anomaly, Facts, Leaf, Outcome, Schedule, Value};

/// Each kind of state uses its own fields.
#[derive(Clone, Debug, Default)]
pub struct StoredValue {
    /// The facts of a lattice, or the increments to a bounded counter.
    pub facts: Facts,
    /// For each event that is in the middle of reading a lattice, what it has seen so far.
    pub readers: BTreeMap<u64, Facts>,
    pub phase: Phase,
    /// The units that have been taken from a bounded counter.
    pub taken: i128,
    pub held: i128,
    /// The value of an ordered state, once it has had its first fold.
    pub folded: Option<Value>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Open,
    Held,
    /// The key is sealed, with this payload.
    Sealed(Value),
    /// The key has expired. It has no value, and never leaves this phase.
    Gone,
}

pub static UNTOUCHED: StoredValue =
    StoredValue { facts: Facts::EMPTY, readers: BTreeMap::new(), phase: Phase::Open, taken: 0, held: 0, folded: None };

impl StoredValue {
    /// Why the key turns these facts away, if it does. One that has them already never does.
    pub fn refusal(&self, facts: &Facts, limit: usize, schedule: &mut dyn Schedule) -> Option<Outcome> {
        if self.phase == Phase::Gone {
            return Some(Outcome::Expired);
        }
        if self.facts.covers(facts) {
            return None;
        }
        if self.phase != Phase::Open {
            return Some(Outcome::Sealed);
        }
        // A better candidate for a maximum or a minimum takes the place of the old one, and needs no room.
        let after = || self.facts.iter().chain(facts.iter()).cloned().collect::<Facts>().len();
        let lacks_room = self.facts.len() + facts.len() > limit && after() > self.facts.len().max(limit);
        (lacks_room && !schedule.allows(Anomaly::Overshoot)).then_some(Outcome::Full)
    }

    /// Says whether any fact was new. Each read that is in flight sees all of the facts or none.
    pub fn grow(&mut self, facts: &Facts, schedule: &mut dyn Schedule) -> bool {
        for seen in self.readers.values_mut() {
            if !seen.covers(facts) && schedule.pick(2) == 0 {
                seen.merge(facts);
            }
        }
        self.facts.merge(facts)
    }

    pub fn expire(&mut self) {
        assert!(matches!(self.phase, Phase::Open | Phase::Sealed(_)), "a key goes once, and never while it is held");
        (self.phase, self.facts, self.folded) = (Phase::Gone, Facts::EMPTY, None);
    }

    /// The units that would be free if every hold were released. Unlike a `Counter`, it loses none at the largest
    /// `Int`.
    pub fn untaken(&self) -> i128 {
        let added = self.facts.iter().map(|fact| match fact.leaf {
            Leaf::Increment { amount, .. } => i128::from(amount),
            _ => 0,
        });
        added.sum::<i128>() - self.taken
    }

    pub fn free(&self) -> i128 {
        self.untaken() - self.held
    }
}
