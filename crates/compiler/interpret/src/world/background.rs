//! What must happen in the end, though no step waits for it: rules derive, and counters hear that holds have ended.

use std::collections::BTreeMap;

use becalm_ir::StateId;

use super::{Address, World};
use crate::{Anomaly, Facts, Schedule, Value, derive};

#[derive(Clone, Debug)]
pub enum Task {
    /// Runs the rules on a key that has grown.
    Derive(Address),
    /// Merges one fact that a rule has derived.
    Merge(Address, Facts),
    Commit(Units),
    GiveBack(Units),
    /// Tells a key that a failed `take` no longer wants units, which it had not reserved there.
    Withdraw(Units),
}

/// Some of one bounded counter.
#[derive(Clone, Debug)]
pub struct Units {
    /// The event that asked for them.
    pub event: u64,
    pub address: Address,
    pub amount: i128,
}

impl Task {
    fn gives_back_for(&self, event: u64) -> bool {
        matches!(self, Task::GiveBack(units) | Task::Withdraw(units) if units.event == event)
    }
}

impl Units {
    pub fn each(event: u64, state: StateId, amounts: &BTreeMap<Value, i64>) -> impl Iterator<Item = Units> {
        amounts.iter().map(move |(key, amount)| Units {
            event,
            address: (state, key.clone()),
            amount: i128::from(*amount),
        })
    }
}

impl World<'_> {
    /// Does one thing that no event waits for. Says `false` once there is none: the rules are then at their fixed
    /// point, and no units are held but by events that are still in flight. And all that is due has
    /// expired, unless a seal holds it or the schedule has put it off.
    pub fn work_in_background(&mut self, schedule: &mut dyn Schedule) -> bool {
        self.expire_one(schedule)
            || schedule.index(self.tasks.len()).map(|index| self.do_task(index, schedule)).is_some()
    }

    /// Whether [`World::work_in_background`] may have something to do.
    pub fn has_background_work(&self) -> bool {
        !self.tasks.is_empty() || self.next_expiry().is_some_and(|due| due <= self.calendar.now)
    }

    /// Returns a state on which a rule has gone over its budget since it was last returned.
    pub fn take_state_over_budget(&mut self) -> Option<StateId> {
        self.over_budget.pop_first()
    }

    /// Whether some counter has yet to hear that this event gives units back. Until all have, its answer is not given.
    pub fn is_giving_back(&self, event: u64) -> bool {
        self.tasks.iter().any(|task| task.gives_back_for(event))
    }

    /// Tells one of those counters, if there is one.
    pub(super) fn give_back(&mut self, event: u64, schedule: &mut dyn Schedule) -> bool {
        let task = self.tasks.iter().position(|task| task.gives_back_for(event));
        task.map(|index| self.do_task(index, schedule)).is_some()
    }

    fn do_task(&mut self, index: usize, schedule: &mut dyn Schedule) {
        match self.tasks.swap_remove(index) {
            Task::Derive(address) => self.run_rules(address, schedule),
            Task::Merge(address, fact) => self.grow(address, &fact, schedule),
            Task::Commit(units) => {
                let stored_value = self.stored_value_mut(&units.address);
                (stored_value.held, stored_value.taken) =
                    (stored_value.held - units.amount, stored_value.taken + units.amount);
            }
            Task::GiveBack(units) => self.stored_value_mut(&units.address).held -= units.amount,
            Task::Withdraw(units) => {
                let stored_value = self.stored_value_mut(&units.address);
                if stored_value.free() >= units.amount && schedule.allows(Anomaly::LateReservation) {
                    stored_value.held += units.amount;
                    self.tasks.push(Task::GiveBack(units));
                }
            }
        }
    }

    pub(super) fn grow(&mut self, address: Address, facts: &Facts, schedule: &mut dyn Schedule) {
        if self.stored_value_mut(&address).grow(facts, schedule) {
            self.changes += 1;
            self.stamp(&address);
            self.watch(address);
        }
    }

    fn watch(&mut self, address: Address) {
        let is_watched = self.context.program.rules.iter().any(|rule| rule.state == address.0);
        if is_watched && self.grown.insert(address.clone()) {
            self.tasks.push(Task::Derive(address));
        }
    }

    fn run_rules(&mut self, address: Address, schedule: &mut dyn Schedule) {
        self.grown.remove(&address);
        let mut facts = self.stored_value(&address).facts.clone();
        if schedule.allows(Anomaly::PartialView) {
            facts = facts.iter().filter(|_| schedule.pick(2) == 0).cloned().collect();
            self.watch(address.clone());
        }
        for rule in self.context.program.rules.iter().filter(|rule| rule.state == address.0) {
            let derivation = derive(self.context, rule, &address.1, &facts);
            self.over_budget.extend(derivation.is_over_budget.then_some(rule.state));
            for (key, derived) in derivation.facts {
                let target = (rule.merge.state, key);
                let news: Vec<_> =
                    derived.singly().filter(|fact| !self.stored_value(&target).facts.covers(fact)).collect();
                self.tasks.extend(news.into_iter().map(|fact| Task::Merge(target.clone(), fact)));
            }
        }
    }
}
