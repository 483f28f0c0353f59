//! The guards of lifetimes, as if they reached every node at once. Each edit has its operator's consent to shorten them.

use becalm_node::{Expiring, Micros, NodeId, Restraints, Time};

use super::World;
use super::rollback::Step;
use crate::history::Entry;

#[derive(Default)]
pub struct Guards {
    /// The latest version that any node has served, counted from 0.
    version: usize,
    /// The lifetimes that it has made longer than an earlier version has them.
    lengthened: Vec<(Expiring, Micros)>,
}

impl World<'_> {
    pub(super) fn note_served(&mut self, version: usize) {
        if version <= self.guards.version {
            return;
        }
        self.record(Entry::FirstServed(version));
        self.guards = Guards { version, lengthened: self.scenario.variant.lengthened_by(version) };
    }

    pub(super) fn restrain(&mut self, id: NodeId) {
        let machine = &mut self.machines[id as usize];
        if machine.lengthened == self.guards.lengthened {
            return;
        }
        let Some(node) = &mut machine.node else { return };
        let restraints = Restraints { durations: self.guards.lengthened.clone(), ..Restraints::default() };
        node.restrain(Time(machine.clock.read(self.now)), restraints.clone());
        machine.lengthened = self.guards.lengthened.clone();
        machine.record(self.now, || Step::Restrain(restraints));
    }
}
