//! Planning, as pure functions of the map: the goal that an operator's wish comes to, and the steps that lead there.
//!
//! Shards are first split at the goal's boundaries, where they are. The pieces then move to their machines, and neighbours
//! that have come together are merged.

mod fitness;
mod forecast;
mod goal;
mod nodes;
mod ports;
mod replacement;
mod steps;
mod survey;
mod targets;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod turn;
#[cfg(test)]
mod turn_tests;

use std::collections::BTreeSet;

use becalm_cluster::{Duty, Machine, Map, Sizing};

pub(crate) use fitness::{Fitness, Inspector};
pub use forecast::Forecast;
pub use goal::{Wish, cancel, has_a_wanted_change, parse_list};
pub use nodes::new_name;
pub(crate) use nodes::{all as all_nodes, readdress};
pub(crate) use ports::Port;
pub(crate) use steps::{Step, commit_recut, next_steps, record_verdicts};
pub(crate) use survey::Survey;

/// The machines that have an agent.
pub(crate) fn hosts(map: &Map) -> Vec<Machine> {
    voters(map).into_iter().chain(map.with_duty(Duty::Spare).cloned()).collect()
}

/// The machines whose agents decide the next version of the map.
pub(crate) fn voters(map: &Map) -> Vec<Machine> {
    map.with_duty(Duty::Serving).take(if map.is_on_one_host { 1 } else { usize::MAX }).cloned().collect()
}

/// The machine whose agent looks after this one.
pub(crate) fn host_of<'a>(map: &'a Map, machine: &str) -> &'a Machine {
    let member = if map.is_on_one_host { map.members.first() } else { map.member(machine) };
    &member.expect("the map has the machine").machine
}

/// Whether replica `index` of a shard that is on `machines` may be put on `to`: the shard keeps as many machines and zones,
/// and no zone comes to have a majority.
fn may_put(map: &Map, machines: &[String], index: usize, to: &str) -> bool {
    let zone = |machine: &str| &map.member(machine).expect("the map has the machine").machine.zone;
    let others =
        || machines.iter().enumerate().filter(|&(other, _)| other != index).map(|(_, machine)| machine.as_str());
    let (before, after) =
        (Vec::from_iter(machines.iter().map(|it| zone(it))), Vec::from_iter(others().chain([to]).map(zone)));
    let count = |zones: &[&String]| BTreeSet::from_iter(zones).len();
    // The loss of a zone that has a majority stops the shard.
    let has_a_majority =
        |zones: &[&String]| zones.iter().any(|zone| 2 * zones.iter().filter(|it| *it == zone).count() > zones.len());
    others().all(|machine| machine != to)
        && count(&after) >= count(&before)
        && (has_a_majority(&before) || !has_a_majority(&after))
}

/// A machine's share of the gateways and the replicas.
fn size_of_machine(map: &Map, machine: &str) -> usize {
    let machine = &map.member(machine).expect("the map has the machine").machine;
    Sizing::of(&[1], std::slice::from_ref(machine)).map_or(1, |sizing| sizing.gateways)
}

fn machines_of(map: &Map, replicas: &[becalm_node::NodeId]) -> Vec<String> {
    replicas.iter().map(|&id| map.nodes[id as usize].machine.clone()).collect()
}
