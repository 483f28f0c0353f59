//! What becomes of a packet.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND};

use super::{Event, World};
use crate::random::Random;
use crate::scenario::Treatment;

/// Applies to packets that are sent from any of some nodes to any of others.
pub struct Barrier {
    pub from: BTreeSet<NodeId>,
    pub to: BTreeSet<NodeId>,
    pub treatment: Treatment,
    pub until: Micros,
}

/// Links whose packets take long, and keep their order.
pub struct LongLinks {
    latency: Micros,
    /// When the last packet from one node to another arrives.
    arrivals: BTreeMap<(NodeId, NodeId), Micros>,
}

impl LongLinks {
    pub fn new(latency: Micros) -> LongLinks {
        LongLinks { latency, arrivals: BTreeMap::new() }
    }
}

/// A packet that would wait this long for its link is dropped, as the server does.
const LONGEST_QUEUE: Micros = 500 * MILLISECOND;

/// Links that carry so many bytes a second, in order.
pub struct Links {
    /// What a packet takes beyond the profile's latency and its own length.
    pub hop: Micros,
    rate: u64,
    /// From one node to another: when the last packet has left, and when it arrives.
    last: BTreeMap<(NodeId, NodeId), (Micros, Micros)>,
}

impl Links {
    pub fn new(hop: Micros, rate: u64) -> Links {
        Links { hop, rate, last: BTreeMap::new() }
    }

    /// When a packet arrives, unless it is dropped.
    fn carry(&mut self, now: Micros, ends: (NodeId, NodeId), length: usize, latency: Micros) -> Option<Micros> {
        let (left, arrives) = self.last.entry(ends).or_default();
        (*left < now + LONGEST_QUEUE).then(|| {
            *left = now.max(*left) + length as u64 * SECOND / self.rate;
            *arrives = (*left + self.hop + latency).max(*arrives);
            *arrives
        })
    }
}

impl World<'_> {
    /// The least time that a packet takes.
    pub(super) fn latency(&self) -> Micros {
        if self.is_network_fast { MILLISECOND / 10 } else { self.fault_phase.profile.latency }
    }

    pub(super) fn send(&mut self, random: &mut Random, from: NodeId, to: NodeId, packet: Vec<u8>) {
        assert_ne!(from, to, "a node must not send to itself");
        self.traffic.packets += 1;
        if self.isolated.contains(&from) || self.isolated.contains(&to) {
            return;
        }
        let profile = &self.fault_phase.profile;
        let (mut leaves, sent) = (self.now, (self.now, self.incarnation_of(from)));
        if self.in_fault_phase || self.links.is_some() {
            let applies = |it: &&Barrier| it.until > self.now && it.from.contains(&from) && it.to.contains(&to);
            for barrier in self.barriers.iter().filter(applies) {
                match barrier.treatment {
                    Treatment::Hold => leaves = leaves.max(barrier.until),
                    Treatment::DropHalf if random.chance(0.5) => {}
                    Treatment::Drop | Treatment::DropHalf => return,
                }
            }
            if random.chance(profile.drop_rate) {
                return;
            }
            if random.chance(profile.duplicate_rate) {
                let at = leaves + random.span(profile.latency, 20 * SECOND);
                self.schedule(at, Event::Packet { from, to, sent, bytes: packet.clone() });
            }
            if random.chance(profile.delay_rate) {
                leaves += random.span(5 * MILLISECOND, 20 * SECOND);
            }
        }
        let at = match &mut self.long_links {
            Some(LongLinks { latency, arrivals }) => {
                let last = arrivals.entry((from, to)).or_default();
                *last = (leaves + profile.draw(random, *latency)).max(*last);
                *last
            }
            None => leaves + profile.draw(random, self.latency()),
        };
        let carried = self.links.as_mut().map(|links| links.carry(leaves, (from, to), packet.len(), at - leaves));
        let Some(at) = carried.unwrap_or(Some(at)) else {
            return self.counts.add("world: packets dropped by a full link", 1);
        };
        self.unaware.iter_mut().for_each(|it| it.packet_is_sent(from, to, at));
        self.schedule(at, Event::Packet { from, to, sent, bytes: packet });
    }
}
