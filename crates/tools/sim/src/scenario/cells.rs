//! Puts the nodes on the machines of cells, so that they prefer their neighbours and fail together.
//!
//! Clients still pick any gateway, so requests arrive at the right cell and at the wrong one.

use becalm_node::{Distance, Layout, Near, NodeId};

use super::{Fault, FaultKind, Victim};
use crate::random::Random;

const CELLS: usize = 2;
const ZONES: usize = 3;

/// The numbers of shards that a tier may have, and the number of gateways.
pub const SHARDS: [usize; 3] = [CELLS, CELLS, 2 * CELLS];
pub const GATEWAYS: usize = CELLS * ZONES;

/// The cell and the zone of a node's machine.
fn machine_of(layout: &Layout, node: NodeId) -> (usize, usize) {
    match layout.shard_and_index(node) {
        Some((shard, replica_index)) => (usize::from(shard.index) % CELLS, replica_index),
        None => (node as usize % CELLS, node as usize % ZONES),
    }
}

/// The distances that a node starts with. Some are those of another node, as they may be under a stale map.
pub fn near(random: &mut Random, layout: &Layout, node: NodeId) -> Near {
    let own = machine_of(layout, if random.chance(0.2) { random.below(layout.nodes) as NodeId } else { node });
    let distance = |other| match machine_of(layout, other) {
        machine if machine == own => Distance::SameMachine,
        (_, zone) if zone == own.1 => Distance::SameZone,
        _ => Distance::Far,
    };
    Near((0..layout.nodes as NodeId).map(distance).collect())
}

/// Extends each crash and pause of one node to the others on its machine.
pub fn fail_together(layout: &Layout, faults: &[Fault]) -> Vec<Fault> {
    let whole_machine = |fault: &Fault, node: NodeId, kind: fn(Victim) -> FaultKind| {
        let beside = (0..layout.nodes as NodeId).filter(|&other| machine_of(layout, other) == machine_of(layout, node));
        Vec::from_iter(beside.map(|other| Fault { kind: kind(Victim::Node(other)), ..fault.clone() }))
    };
    let extended = faults.iter().flat_map(|fault| match fault.kind {
        FaultKind::Crash(Victim::Node(node)) => whole_machine(fault, node, FaultKind::Crash),
        FaultKind::Pause(Victim::Node(node)) => whole_machine(fault, node, FaultKind::Pause),
        _ => vec![fault.clone()],
    });
    extended.collect()
}
