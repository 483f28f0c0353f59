//! What must happen in the end, though no event waits for it: rules derive, and counters hear that holds have ended.

use std::collections::BTreeMap;

use becalm_ir::StateId;

use super::{Address, World};
use crate::{Facts, Mishap, Schedule, Value, derive};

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
    pub address: Address,
    pub amount: i128,
}

impl Units {
    pub fn each(state: StateId, amounts: &BTreeMap<Value, i64>) -> impl Iterator<Item = Units> {
        amounts.iter().map(move |(key, amount)| Units { address: (state, key.clone()), amount: i128::from(*amount) })
    }
}

impl World<'_> {
    /// Does one thing that no event waits for. Says `false` once there is none: the rules are then at their fixed
    /// point, and no units are held but by events that are still under way.
    pub fn work_in_background(&mut self, schedule: &mut dyn Schedule) -> bool {
        let Some(index) = schedule.index(self.tasks.len()) else { return false };
        match self.tasks.swap_remove(index) {
            Task::Derive(address) => self.run_rules(address, schedule),
            Task::Merge(address, fact) => self.grow(address, &fact, schedule),
            Task::Commit(units) => {
                let cell = self.cell_mut(&units.address);
                (cell.held, cell.taken) = (cell.held - units.amount, cell.taken + units.amount);
            }
            Task::GiveBack(units) => self.cell_mut(&units.address).held -= units.amount,
            Task::Withdraw(units) => {
                let cell = self.cell_mut(&units.address);
                if cell.free() >= units.amount && schedule.allows(Mishap::LateReservation) {
                    cell.held += units.amount;
                    self.tasks.push(Task::GiveBack(units));
                }
            }
        }
        true
    }

    pub(super) fn grow(&mut self, address: Address, facts: &Facts, schedule: &mut dyn Schedule) {
        if self.cell_mut(&address).grow(facts, schedule) {
            self.changes += 1;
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
        let mut facts = self.cell(&address).facts.clone();
        if schedule.allows(Mishap::PartialView) {
            facts = facts.iter().filter(|_| schedule.pick(2) == 0).cloned().collect();
            self.watch(address.clone());
        }
        for rule in self.context.program.rules.iter().filter(|rule| rule.state == address.0) {
            for (key, derived) in derive(self.context, rule, &address.1, &facts) {
                let target = (rule.merge.state, key);
                let news: Vec<_> = derived.singly().filter(|fact| !self.cell(&target).facts.covers(fact)).collect();
                self.tasks.extend(news.into_iter().map(|fact| Task::Merge(target.clone(), fact)));
            }
        }
    }
}
