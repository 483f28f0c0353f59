//! A node is placed only where it would run as the others do, and has room. That holds for moves, heirs and spares alike.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Deployed, Machine, Map, Node};
use becalm_node::NodeId;

use super::forecast::{as_if_done, check_room, margin};
use super::{Port, host_of, nodes};
use crate::heirs::Estate;
use crate::messages::Space;

/// What is asked only when a node is to be placed, since it takes too long for every report.
pub trait Inspector {
    /// What a node of this map would run, with the binaries, files and environment that its machine has now.
    fn would_run(&self, host: &Machine, map: &Map, node: NodeId) -> Result<Deployed>;
    /// What a node runs, if it answers.
    fn runs(&self, node: NodeId) -> Option<Deployed>;
    fn space(&self, host: &Machine) -> Result<Space>;
    /// Those of the ports on which something listens.
    fn taken(&self, host: &Machine, ports: Vec<Port>) -> Result<Vec<Port>>;
}

#[derive(Clone, Copy)]
pub struct Fitness<'a> {
    pub inspector: &'a dyn Inspector,
    /// Each node's budget.
    pub memory: u64,
}

impl Fitness<'_> {
    /// Fails unless each node that `edited` adds to `map` fits its machine.
    pub fn check(&self, map: &Map, edited: &Map) -> Result<()> {
        let done = as_if_done(edited.clone());
        self.check_builds(map, edited)?;
        let machines = placed_since(map, &done).map(|(node, _)| &host_of(&done, &node.machine).name);
        BTreeSet::from_iter(machines).into_iter().try_for_each(|host| self.check_space(edited, &done, host))
    }

    /// The same, whatever room the machines have.
    pub fn check_builds(&self, map: &Map, edited: &Map) -> Result<()> {
        let (done, mut kinds) = (as_if_done(edited.clone()), BTreeSet::new());
        for (node, id) in placed_since(map, &done).filter(|_| !map.is_on_one_host) {
            if kinds.insert((&node.machine, &node.role, node.http.is_some())) {
                let build = self.inspector.would_run(host_of(&done, &node.machine), &done, id);
                let compared = build.and_then(|build| self.compare(map, node, &build));
                compared.with_context(|| format!("{} cannot run `{}`", node.machine, node.name))?;
            }
        }
        Ok(())
    }

    /// Fails unless a spare could run a node of each role.
    pub fn check_spare(&self, map: &Map, spare: &str) -> Result<()> {
        let living = map.nodes.iter().enumerate().filter(|(_, node)| !node.is_retired);
        for (id, node) in BTreeMap::from_iter(living.map(|it| (&it.1.role, it))).into_values() {
            let mut edited = Map { moves: Vec::new(), recut: None, ..map.clone() };
            edited.nodes[id] = nodes::place_anew(&mut edited, node, spare)?;
            self.check_builds(map, &edited)?;
        }
        Ok(())
    }

    /// Some node must run the same. While an edit is being rolled out, either build will do.
    fn compare(&self, map: &Map, node: &Node, build: &Deployed) -> Result<()> {
        let mut others = Vec::from_iter(map.living());
        // Only nodes that serve clients need be restarted to serve another version, so only they show which is served.
        let is_last_resort = |other: &Node| node.http.is_some() && other.http.is_none();
        others.sort_by_key(|(other, _)| (is_last_resort(other), other.role != node.role));
        let mut objection = None;
        for &(other, id) in &others {
            if is_last_resort(other) && objection.is_some() {
                break;
            } else if let Some(running) = self.inspector.runs(id) {
                let Some(difference) = difference(build, &running) else {
                    let (own, stored) = (&build.clauses, &running.clauses);
                    ensure!(own.covers(stored), "it would refuse the cluster's data: {}", own.differences(stored));
                    // A replica may have keys or secrets that the gateways had given up, so all must agree in their place.
                    for &(witness, id) in others.iter().filter(|_| is_last_resort(other)) {
                        if let Some(difference) = self.inspector.runs(id).and_then(|it| other_setting(build, &it)) {
                            bail!("`{}` {difference}", witness.name);
                        }
                    }
                    return Ok(());
                };
                objection.get_or_insert(format!("`{}` {difference}", other.name));
            }
        }
        bail!(objection.unwrap_or("no node says what it runs".into()))
    }

    /// Counts all that is on its way to the host. A replica is taken to be as large as one of its shard, and heirs as their sources.
    fn check_space(&self, edited: &Map, done: &Map, host: &str) -> Result<()> {
        let (space, layout) = (self.inspector.space(host_of(done, host))?, edited.layout());
        let size = |&id: &NodeId| {
            let machine = host_of(edited, &edited.nodes[id as usize].machine);
            self.inspector.space(machine).ok()?.replicas.get(&id).copied()
        };
        let is_here = |node: &Node| node.keeps_data() && host_of(done, &node.machine).name == host;
        let here = Vec::from_iter(done.nodes.iter().zip(0..).filter(|(node, _)| is_here(node)).map(|(_, id)| id));
        let arrivals = here.iter().filter(|id| !space.replicas.contains_key(id));
        let shards = arrivals.filter_map(|&id| layout.shard_and_index(id));
        let copies = shards.filter_map(|(shard, _)| layout.replicas(shard).iter().find_map(size));
        let sources = edited.open_recuts().flat_map(|open| Estate::all(edited, &open.recut)).flat_map(|it| it.sources);
        let sizes = Vec::from_iter(copies.chain(sources.filter_map(|id| space.replicas.get(&id).copied())));
        let margin = margin(&space, sizes.iter().copied().max().unwrap_or(0), here.len() as u64, self.memory);
        check_room(host, &space, sizes.iter().sum::<u64>() + margin)
    }
}

fn placed_since<'a>(map: &'a Map, done: &'a Map) -> impl Iterator<Item = (&'a Node, NodeId)> {
    let known = BTreeSet::from_iter(nodes::all(map).map(|node| (&node.name, node.generation)));
    done.nodes.iter().zip(0..).filter(move |(it, _)| !it.is_retired && !known.contains(&(&it.name, it.generation)))
}

/// Ends a sentence about the node that is `running`.
fn difference(build: &Deployed, running: &Deployed) -> Option<String> {
    let versions = |it: &Deployed| Vec::from_iter(it.carries.iter().map(|it| format!("{it:016x}"))).join(" and ");
    Some(if build.carries != running.carries {
        format!("has binaries with version {}, and this machine with {}", versions(running), versions(build))
    } else if build.consent != running.consent {
        "has binaries that were built with another consent to expiry".into()
    } else if build.serves != running.serves {
        format!("serves version {:016x}, and this machine's cluster file has {:016x}", running.serves, build.serves)
    } else if build.identity != running.identity {
        "has another release of Becalm, or another file of secrets".into()
    } else {
        other_setting(build, running)?
    })
}

fn other_setting(build: &Deployed, running: &Deployed) -> Option<String> {
    let differs = |(name, own): &(&String, &String)| running.settings.get(*name).is_some_and(|it| it != *own);
    let (name, _) = build.settings.iter().find(differs)?;
    Some(format!("has another value of the setting `{name}`, or another `peer_key`"))
}
