//! What a real host tells a node around a change of leader: that a peer's links have closed, and that it should drain.

use becalm_node::{Input, MILLISECOND, Micros, NodeId};

use super::machine::Local;
use super::{Event, Purpose, World};
use crate::history::Process;
use crate::random::Random;

/// How often a draining node is asked whether it may stop.
const CHECK_EVERY: Micros = 20 * MILLISECOND;

impl World<'_> {
    /// Tells most nodes that `peer` has gone, each after a delay of its own, and some of them again later.
    pub(super) fn hint(&mut self, random: &mut Random, peer: NodeId) {
        for node in (0..self.machines.len() as NodeId).filter(|&node| node != peer) {
            for longest in [5 * MILLISECOND, 300 * MILLISECOND] {
                if random.chance(0.8) {
                    self.later(node, self.now + random.span(100, longest), Local::Disconnected(peer));
                }
            }
        }
    }

    pub(super) fn drain(&mut self, node: NodeId, until: Micros) {
        self.handle(node, Input::Drain);
        self.stop_if_drained(self.machines[node as usize].process, until);
    }

    /// The process ends by `until` in any case, and the next one starts then.
    pub(super) fn stop_if_drained(&mut self, process: Process, until: Micros) {
        let machine = &self.machines[process.node as usize];
        let Some(node) = machine.node.as_ref().filter(|_| machine.process == process) else { return };
        if !node.is_drained() && self.now < until {
            return self.schedule(until.min(self.now + CHECK_EVERY), Event::StopIfDrained(process, until));
        }
        self.counts.add(if node.is_drained() { "world: drained" } else { "world: drain cut short" }, 1);
        let random = &mut self.random(Purpose::Fault, process.node.into());
        self.crash_until(random, process.node, until);
        self.hint(random, process.node);
    }
}
