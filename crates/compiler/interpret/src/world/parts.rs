//! How a step is split into parts, one for each key, and how their outcomes make that of the step.

use std::collections::{BTreeMap, VecDeque};

use becalm_ir::{StateId, StateKind};

use super::background::{Task, Units};
use super::stored_value::Phase;
use super::{Address, World};
use crate::{Action, Facts, Held, Outcome, Schedule, Value};

/// A step that has begun and has no outcome yet.
#[derive(Clone, Debug)]
pub struct InFlight {
    /// The parts that are still to do. They are done in any order.
    pub parts: VecDeque<Part>,
    /// The combined outcome of the parts that are done.
    pub outcome: Outcome,
    /// Whether some key of a `merge` has taken its facts.
    pub has_merged: bool,
    /// What a `take` has reserved, for as long as no key has refused it.
    reserved: Vec<Units>,
    /// The world's count of changes when the step began.
    pub since: u64,
}

#[derive(Clone, Debug)]
pub enum Part {
    Merge(Address, Facts),
    /// A read of a lattice takes two turns. It sees all that was merged before the first, and any of the merges between
    /// the two. So it need not show a value that the key had at any one moment.
    BeginRead(Address),
    EndRead(Address),
    /// A read of a bounded counter or an ordered value.
    Look(Address),
    Reserve(Units),
    /// Ends a seal's hold: with a note it commits, and without one it releases.
    Unlock(Address, Option<Value>),
}

impl World<'_> {
    /// Splits a merge, a read, a take, a commit or a release into parts that each touch one key.
    pub(super) fn split(&mut self, id: u64, action: &Action) -> InFlight {
        let mut outcome = Outcome::Done;
        let parts = match action {
            Action::Merge { state, facts } => self.split_merge(*state, facts),
            Action::Read { state, keys } => {
                outcome = Outcome::Values(BTreeMap::new());
                let part = if self.is_lattice(*state) { Part::BeginRead } else { Part::Look };
                keys.iter().map(|key| part((*state, key.clone()))).collect()
            }
            Action::Take { state, amounts } => Units::each(id, *state, amounts).map(Part::Reserve).collect(),
            Action::Commit(holds) => holds.iter().flat_map(|(hold, note)| self.settle(id, hold, true, note)).collect(),
            Action::Release(holds) => holds.iter().flat_map(|hold| self.settle(id, hold, false, &None)).collect(),
            _ => unreachable!("{action:?} has no parts"),
        };
        InFlight { parts, outcome, has_merged: false, reserved: Vec::new(), since: self.changes }
    }

    /// The facts for one key of a lattice arrive together. Each increment to a bounded counter arrives by itself.
    fn split_merge(&self, state: StateId, facts: &BTreeMap<Value, Facts>) -> VecDeque<Part> {
        let pieces =
            |facts: &Facts| if self.is_lattice(state) { vec![facts.clone()] } else { facts.singly().collect() };
        let parts = |(key, facts): (&Value, _)| {
            pieces(facts).into_iter().map(|piece| Part::Merge((state, key.clone()), piece)).collect::<Vec<_>>()
        };
        facts.iter().flat_map(parts).collect()
    }

    /// The step waits for the end of a seal's hold. It does not wait for counters to hear of theirs.
    fn settle(&mut self, id: u64, hold: &Held, commit: bool, note: &Option<Value>) -> Option<Part> {
        match hold {
            Held::Key { state, key, .. } => Some(Part::Unlock((*state, key.clone()), note.clone())),
            Held::Units { state, amounts, .. } => {
                self.tasks.extend(Units::each(id, *state, amounts).map(if commit {
                    Task::Commit
                } else {
                    Task::GiveBack
                }));
                None
            }
        }
    }

    /// A new fact waits for a key that a seal holds. Nothing else does: what the key has, it keeps whatever is decided.
    pub(super) fn must_wait(&self, part: &Part) -> bool {
        let Part::Merge(address, facts) = part else { return false };
        let stored_value = self.stored_value(address);
        stored_value.phase == Phase::Held && !stored_value.facts.covers(facts)
    }

    pub(super) fn do_part(&mut self, id: u64, step: &mut InFlight, part: Part, schedule: &mut dyn Schedule) {
        match part {
            Part::Merge(address, facts) => {
                match self.stored_value(&address).refusal(&facts, self.limit(address.0), schedule) {
                    Some(refusal) => step.learn(refusal),
                    None => {
                        step.has_merged = true;
                        self.grow(address, &facts, schedule)
                    }
                }
            }
            Part::BeginRead(address) => {
                let stored_value = self.stored_value_mut(&address);
                stored_value.readers.insert(id, stored_value.facts.clone());
                step.parts.push_back(Part::EndRead(address));
            }
            Part::EndRead(address) => step.learn(self.end_read(id, address)),
            Part::Look(address) if self.stored_value(&address).phase == Phase::Gone => step.learn(Outcome::Expired),
            Part::Look((state, key)) => step.learn(Outcome::Values([(key.clone(), self.value(state, &key))].into())),
            Part::Reserve(units) => self.reserve(step, units),
            Part::Unlock(address, note) => {
                let is_sealed = note.is_some();
                self.stored_value_mut(&address).phase = note.map_or(Phase::Open, Phase::Sealed);
                if is_sealed {
                    self.stamp(&address);
                }
                self.changes += 1;
            }
        }
    }

    /// Ends the step with `unavailable`. Whatever a `take` has asked for may still be on its way.
    pub(super) fn give_up(&mut self, id: u64, step: &mut InFlight) {
        self.tasks.extend(step.reserved.drain(..).map(Task::GiveBack));
        for part in step.parts.drain(..) {
            match part {
                Part::Reserve(units) => self.tasks.push(Task::Withdraw(units)),
                Part::EndRead(address) => _ = self.stored_value_mut(&address).readers.remove(&id),
                _ => {}
            }
        }
        step.outcome = Outcome::Unavailable;
    }

    fn end_read(&mut self, id: u64, address: Address) -> Outcome {
        let seen = self.stored_value_mut(&address).readers.remove(&id).expect("the read has begun");
        let (state, key) = &address;
        let StateKind::Lattice { lattice, .. } = &self.context.program.states[*state].kind else {
            unreachable!("only a lattice is read in two turns")
        };
        match &self.stored_value(&address).phase {
            Phase::Sealed(note) => Outcome::Final { contents: self.value(*state, key), note: note.clone() },
            Phase::Gone => Outcome::Expired,
            _ => Outcome::Values([(key.clone(), seen.value(lattice))].into()),
        }
    }

    /// Once one key has refused, the rest are still asked, so that `short` names each that is.
    fn reserve(&mut self, step: &mut InFlight, units: Units) {
        let stored_value = self.stored_value_mut(&units.address);
        if stored_value.free() >= units.amount {
            stored_value.held += units.amount;
            step.reserved.push(units);
        } else {
            let is_short = stored_value.untaken() < units.amount;
            step.learn(if is_short { Outcome::Short([units.address.1.clone()].into()) } else { Outcome::Busy });
            self.tasks.push(Task::Withdraw(units));
        }
        if step.outcome != Outcome::Done {
            self.tasks.extend(step.reserved.drain(..).map(Task::GiveBack));
        }
    }

    fn is_lattice(&self, state: StateId) -> bool {
        matches!(self.context.program.states[state].kind, StateKind::Lattice { .. })
    }

    fn limit(&self, state: StateId) -> usize {
        match &self.context.program.states[state].kind {
            StateKind::Lattice { limit: Some(limit), .. } => limit.facts,
            _ => usize::MAX,
        }
    }
}

impl InFlight {
    /// Takes in one part's outcome. Where keys disagree, the refusal that would outlast a retry wins.
    fn learn(&mut self, outcome: Outcome) {
        match (&mut self.outcome, outcome) {
            (Outcome::Values(all), Outcome::Values(one)) => all.extend(one),
            (Outcome::Short(all), Outcome::Short(one)) => all.extend(one),
            (Outcome::Short(_), Outcome::Busy) | (Outcome::Sealed, Outcome::Full) | (Outcome::Expired, _) => {}
            (so_far, outcome) => *so_far = outcome,
        }
    }
}
