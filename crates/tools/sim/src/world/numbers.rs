//! Leaders that are near the end of their numbers.
//!
//! A term has billions of numbers for workflows, operation ids and fencing tokens, and a run uses hundreds. So in some
//! spells a node's leaders skip all but the last few, and then use those up by their ordinary work. In the other spells
//! a new leader counts from the start of its term, which is where a predecessor that ran on would meet it.

use becalm_node::{MILLISECOND, Micros, NodeId};

use super::rollback::Step;
use super::{Purpose, World};
use crate::random::Random;

const SPELL: Micros = 300 * MILLISECOND;
const MOST_LEFT: u64 = 16;

impl World<'_> {
    pub(super) fn spend_numbers(&mut self, id: NodeId) {
        if !self.spends_numbers || !self.in_fault_phase {
            return;
        }
        let random = &mut Random::of(&[self.scenario.seed, self.now / SPELL, Purpose::Numbers as u64, id.into()]);
        let machine = &mut self.machines[id as usize];
        if let Some(node) = machine.node.as_mut().filter(|_| random.chance(0.3)) {
            let left = random.span(1, MOST_LEFT);
            node.leave_numbers(left);
            machine.record(self.now, || Step::LeaveNumbers(left));
        }
    }
}
