//! What becomes of a packet.

use std::collections::BTreeSet;

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND};

use super::{Happening, World};
use crate::random::Random;
use crate::scenario::Treatment;

/// Applies to packets that are sent from any of some nodes to any of others.
pub struct Barrier {
    pub from: BTreeSet<NodeId>,
    pub to: BTreeSet<NodeId>,
    pub treatment: Treatment,
    pub until: Micros,
}

impl World<'_> {
    pub(super) fn send(&mut self, random: &mut Random, from: NodeId, to: NodeId, packet: Vec<u8>) {
        assert_ne!(from, to, "a node must not send to itself");
        self.traffic.packets += 1;
        if self.stranded.contains(&from) || self.stranded.contains(&to) {
            return;
        }
        let climate = &self.storm.climate;
        let (mut leaves, sent) = (self.now, (self.now, self.incarnation_of(from)));
        if self.stormy {
            let applies = |it: &&Barrier| it.until > self.now && it.from.contains(&from) && it.to.contains(&to);
            for barrier in self.barriers.iter().filter(applies) {
                match barrier.treatment {
                    Treatment::Hold => leaves = leaves.max(barrier.until),
                    Treatment::DropHalf if random.chance(0.5) => {}
                    Treatment::Drop | Treatment::DropHalf => return,
                }
            }
            if random.chance(climate.drop_rate) {
                return;
            }
            if random.chance(climate.duplicate_rate) {
                let at = leaves + random.span(climate.latency, 20 * SECOND);
                self.schedule(at, Happening::Packet { from, to, sent, bytes: packet.clone() });
            }
            if random.chance(climate.straggler_rate) {
                leaves += random.span(5 * MILLISECOND, 20 * SECOND);
            }
        }
        let at = leaves + random.between(climate.latency, 4 * climate.latency);
        self.unaware.iter_mut().for_each(|it| it.packet_is_sent(from, to, at));
        self.schedule(at, Happening::Packet { from, to, sent, bytes: packet });
    }
}
