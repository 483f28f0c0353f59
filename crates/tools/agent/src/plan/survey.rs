//! What the agents report, and what in that keeps a step from beginning.

use std::collections::BTreeMap;

use anyhow::Result;
use becalm_cluster::{Machine, Map, Node, Standing};
use becalm_node::NodeId;

use super::replacement::is_leaving;
use super::{Step, host_of};
use crate::Agents;
use crate::messages::{Job, Progress, Report};

/// By the name of each agent's machine.
pub struct Survey(pub BTreeMap<String, Result<Report>>);

impl Survey {
    /// Also brings `map` up to date with theirs.
    pub fn take(agents: &Agents, map: &mut Map, hosts: Vec<Machine>) -> Survey {
        Survey(agents.survey(map, hosts))
    }

    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.0.values().flatten()
    }

    pub fn report(&self, host: &str) -> Option<&Report> {
        self.0.get(host)?.as_ref().ok()
    }

    pub fn silent(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, report)| report.is_err()).map(|(name, _)| name)
    }

    /// The machines whose agents can take no part in a change.
    pub fn absent(&self) -> impl Iterator<Item = &String> {
        self.0.keys().filter(|host| self.report(host).is_none_or(|report| report.unsaved.is_some()))
    }

    /// As the agent that the map makes responsible for the node reports it.
    pub fn standing(&self, map: &Map, node: NodeId) -> Option<&Standing> {
        self.report_on(map, node)?.nodes.get(&node)
    }

    /// A job of the agent that has this node.
    pub fn job(&self, map: &Map, node: NodeId, job: Job) -> Option<&Progress> {
        self.report_on(map, node)?.jobs.iter().find(|(it, _)| *it == job).map(|(_, progress)| progress)
    }

    fn report_on(&self, map: &Map, node: NodeId) -> Option<&Report> {
        self.report(&host_of(map, &map.nodes[node as usize].machine).name)
    }

    /// Whether an agent has this version of the map, and nothing left to do for an earlier one.
    pub fn is_up_to_date(&self, map: &Map, host: &str) -> bool {
        self.report(host).is_some_and(|report| report.is_tidy && report.stamp.version == map.version)
    }

    /// Gives a vote to each agent that has a new ledger.
    pub fn note_ledgers(&self, map: &mut Map) {
        for member in &mut map.members {
            member.ledger = self.report(&member.machine.name).map(|it| it.ledger.clone()).or(member.ledger.take());
        }
    }

    pub fn obstacle_to(&self, map: &Map, step: &Step) -> Option<String> {
        let mut nodes = step.replicas(&map.layout());
        if matches!(step, Step::Stop(_) | Step::Finish) {
            // Clients always have the gateways that are to stay.
            let stays = |machine| map.goal.as_ref().is_some_and(|goal| goal.machines.contains(machine));
            let others =
                map.nodes.iter().zip(0..).filter(|(it, _)| !it.has_disk() && !it.is_retired && stays(&it.machine));
            nodes.extend(others.map(|(_, id)| id));
        } else if let Step::Move { to, .. } = step {
            nodes.extend(self.unstarted(map).filter(|&id| map.nodes[id as usize].machine == *to));
        }
        let other = match step {
            Step::Move { to: machine, .. } | Step::Start { machine, .. } => self.absence_of(machine),
            Step::Recut { .. } | Step::Finish => self.unfinished_step(map),
            Step::Stop(_) => None,
        };
        // A held shard may need an upgrade before it is resumed, and no upgrade begins during a change.
        self.obstacle_among(map, &nodes, *step == Step::Finish).or(other)
    }

    /// The gateways and hubs that the map has placed, and that do not run.
    pub fn unstarted(&self, map: &Map) -> impl Iterator<Item = NodeId> {
        let is_placed = |node: &Node| !node.has_disk() && !node.is_retired && !node.generation.is_of_the_file();
        let placed = map.nodes.iter().zip(0..).filter(move |(node, _)| is_placed(node));
        placed.map(|(_, id)| id).filter(|&id| self.standing(map, id).is_none())
    }

    /// Whether a replica is in no state to be moved, although its agent answers.
    pub fn is_ailing(&self, map: &Map, replicas: &[NodeId], id: NodeId) -> bool {
        let lags = replicas.iter().filter_map(|&peer| self.standing(map, peer)).any(|it| it.lagging.contains(&id));
        let is_stuck = |it: &Standing| it.is_low_on_space && it.is_checkpointing;
        let fails =
            |to: &Node| self.report_on(map, id).is_some_and(|it| it.failing.contains(&Job::Arrival(to.generation)));
        let cannot_be_copied = map.moves.iter().any(|open| open.node == id && fails(&open.to));
        self.report_on(map, id).is_some()
            && (lags || cannot_be_copied || self.standing(map, id).is_none_or(|it| !it.is_sound() || is_stuck(it)))
    }

    /// A machine keeps its old data until what has taken the place of that is sound. Nothing waits for a deletion that must
    /// itself wait for a repair.
    pub fn unfinished_step(&self, map: &Map) -> Option<String> {
        let is_behind = |report: &Report| map.version > map.first.version && report.stamp.version < map.version;
        let is_sound = |id| self.standing(map, id).is_some_and(|it| it.is_sound() && it.lagging.is_empty());
        let all_are_sound = || map.nodes.iter().zip(0..).all(|(node, id)| !node.keeps_data() || is_sound(id));
        let is_deleting = |report: &Report| !report.is_tidy || !report.retained.is_empty() && all_are_sound();
        let is_at_work = |report: &Report| report.unsaved.is_none() && (is_deleting(report) || is_behind(report));
        // A machine may be leaving because it can do nothing more. `becalm scale` then says that it may still have data.
        let is_given_up = |host, report: &Report| {
            is_leaving(map, host) && super::nodes::load(map, host) == 0 && report.trouble().is_some()
        };
        let (host, report) =
            self.0.iter().find(|(host, it)| it.as_ref().is_ok_and(|it| is_at_work(it) && !is_given_up(host, it)))?;
        let why = report.as_ref().ok().and_then(Report::trouble).map(|trouble| format!(": {trouble}"));
        Some(format!("{host} has yet to finish an earlier step{}", why.unwrap_or_default()))
    }

    /// Says why not, unless all of these nodes are healthy, and every node has an agent to tell it of the next map.
    pub fn obstacle_at(&self, map: &Map, nodes: &[NodeId]) -> Option<String> {
        self.obstacle_among(map, nodes, false)
    }

    fn obstacle_among(&self, map: &Map, nodes: &[NodeId], may_be_held: bool) -> Option<String> {
        let unattended = self.absent().find(|host| super::nodes::load(map, host) > 0);
        let name = |id: NodeId| &map.nodes[id as usize].name;
        // A node that is down is also why its peers are not ready, or see one lag. So causes rank before effects.
        let troubles = nodes.iter().filter_map(|&id| match self.standing(map, id) {
            None => Some((0, id, "is down")),
            Some(standing) if standing.is_held && !may_be_held => Some((1, id, "is held after a forced recovery")),
            Some(standing) if !standing.is_ready => Some((2, id, "is not ready")),
            Some(standing) if !standing.is_sound() => Some((3, id, "cannot read a part of its store")),
            Some(standing) => standing.lagging.first().map(|&peer| (4, peer, "lags behind its peers")),
        });
        let unhealthy = troubles.min().map(|(_, id, trouble)| format!("{} {trouble}", name(id)));
        unattended.map_or(unhealthy, |host| self.absence_of(host))
    }

    pub fn absence_of(&self, host: &str) -> Option<String> {
        self.silence_of(host).or_else(|| Some(format!("{host} {}", self.report(host)?.unsaved.as_ref()?)))
    }

    pub fn silence_of(&self, host: &str) -> Option<String> {
        self.0.get(host)?.as_ref().err().map(|error| format!("{error:#}"))
    }
}
