//! Keeps nodes from being placed on ports that another program listens on, such as the agent itself.
//!
//! The map knows only its own nodes' ports. So before it places a node, and again before the step that cannot be undone, the
//! machine's agent tries to listen on that node's ports. The map notes any that are taken, and the step is planned again.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use becalm_cluster::{Map, Node};
use serde::{Deserialize, Serialize};

use super::Inspector;
use crate::plan;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Port {
    machine: String,
    number: u16,
    /// What a node binds to listen on it.
    pub endpoint: String,
}

impl Port {
    pub fn all_of(map: &Map, node: &Node) -> Vec<Port> {
        let machine = &map.member(&node.machine).expect("a node's machine is in the map").machine;
        let own = [node.peer_port, node.admin_port].map(|number| (number, machine.endpoint(number)));
        let all = own.into_iter().chain(node.http.map(|http| (http.port(), http.to_string())));
        all.map(|(number, endpoint)| Port { machine: machine.name.clone(), number, endpoint }).collect()
    }
}

/// The ports that must be free if `edited` is to follow `map`: those of the nodes that it places, and of the heirs for which it
/// calls a vote. An heir may have the port of a front that it succeeds.
fn needed_by(map: &Map, edited: &Map) -> Vec<Port> {
    let known = BTreeSet::from_iter(plan::all_nodes(map).map(|node| (&node.name, node.generation)));
    let placed = plan::all_nodes(edited).filter(|node| !known.contains(&(&node.name, node.generation)));
    let heirs = edited.recut.iter().filter(|open| open.is_closing).flat_map(|open| &open.nodes);
    let is_of_a_front = |port: &Port| {
        let mut here = map.nodes.iter().filter(|node| !node.is_retired && node.machine == port.machine);
        here.any(|node| node.http.is_some_and(|http| http.port() == port.number))
    };
    placed.chain(heirs).flat_map(|node| Port::all_of(edited, node)).filter(|port| !is_of_a_front(port)).collect()
}

/// If `edited` needs a port that is taken, gives the edit that notes this instead, with its news.
pub fn note_taken(map: &Map, edited: &Map, inspector: &dyn Inspector) -> Result<Option<(Map, String)>> {
    let (needed, mut taken) = (needed_by(map, edited), Vec::new());
    for host in BTreeSet::from_iter(needed.iter().map(|port| &plan::host_of(edited, &port.machine).name)) {
        let there = needed.iter().filter(|port| plan::host_of(edited, &port.machine).name == *host);
        let asked = inspector.taken(plan::host_of(edited, host), there.cloned().collect());
        taken.extend(asked.context("cannot tell whether the next nodes' ports are free")?);
    }
    if taken.is_empty() {
        return Ok(None);
    }
    let mut noted = Map { recut: None, ..map.clone() };
    taken.iter().for_each(|port| _ = noted.taken_ports.entry(port.machine.clone()).or_default().insert(port.number));
    let endpoints = Vec::from_iter(taken.iter().map(|port| &*port.endpoint)).join(", ");
    Ok(Some((noted, format!("another program listens on {endpoints}, so nodes take other ports"))))
}
