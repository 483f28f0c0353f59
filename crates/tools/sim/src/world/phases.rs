//! The course of a run: the cluster forms, a storm rages, and then everything must come right. In most runs
//! another storm follows.

use std::cmp::Reverse;

use becalm_node::{MILLISECOND, Micros, Node, NodeId, SECOND, Shard, Status};

use super::{Happening, Purpose, World};
use crate::Violation;
use crate::history::Entry;

/// How often the world looks at how the nodes are doing.
const GLANCE: Micros = 100 * MILLISECOND;
/// For anything that must happen in the end. An expired call is not shown to the operator for a minute.
const PATIENCE: Micros = 150 * SECOND;
/// For a workflow that waits at a threshold to read again, and for a shard to choose a leader.
const LULL: Micros = 3 * SECOND;

impl World<'_> {
    pub fn run(&mut self, measure_idling: bool) -> Result<(), Violation> {
        let scenario = self.scenario;
        self.nodes().for_each(|node| self.start(node));
        if !scenario.rushed {
            self.converge("a new cluster forms")?;
        }
        let disk = |node: NodeId| &self.machines[node as usize].disk;
        let copy = scenario.rewound.map(|node| (node, disk(node).backup(), disk(node).anchor));
        let (began, packets) = (self.now, self.traffic.packets);
        self.weather_storm()?;
        (self.traffic.requests, self.traffic.busy) =
            (self.clients.attempts, (self.traffic.packets - packets, self.now - began));
        if self.stranded.is_empty() {
            self.converge("replicas converge")?;
            if let Some((node, backup, anchor)) = copy {
                self.rewind(node, backup, anchor)?;
                self.converge("replicas converge")?;
            }
        } else {
            self.wait("a majority is enough", PATIENCE, |world| world.unready(world.nodes()))?;
            self.glance(LULL)?;
        }
        self.record(Entry::Encore);
        self.schedule_requests(&scenario.encore);
        self.finish_requests()?;
        for node in std::mem::take(&mut self.stranded) {
            self.remark(format!("node {node} is back"));
            if !self.machines[node as usize].is_up() {
                self.start(node);
            }
        }
        self.resume_parked_clients();
        self.finish_requests()?;
        self.converge("replicas converge")?;
        // By now whatever can be reclaimed has been, which is the worst time for an old packet to turn up.
        self.hurry_stragglers()?;
        self.converge("replicas converge")?;
        if let Some(sequel) = &scenario.sequel {
            self.storm = sequel;
            self.record(Entry::Sequel);
            self.weather_storm()?;
            self.converge("replicas converge")?;
            self.hurry_stragglers()?;
            self.converge("replicas converge")?;
        }
        if measure_idling {
            self.glance(LULL)?;
            let before = self.traffic.packets;
            self.glance(LULL)?;
            self.traffic.idle = (self.traffic.packets - before, LULL);
        }
        Ok(())
    }

    fn weather_storm(&mut self) -> Result<(), Violation> {
        (self.stormy, self.storm_ends) = (true, self.now + self.storm.lasts);
        self.fair_from = if self.storm.climate.is_fair() { self.now } else { self.storm_ends };
        self.remark("the storm begins".to_owned());
        self.schedule_requests(&self.storm.requests);
        self.schedule_faults();
        while self.now < self.storm_ends {
            self.glance(GLANCE.min(self.storm_ends - self.now))?;
            self.watch_replacement()?;
            self.watch_voters();
        }
        self.stormy = false;
        self.remark("the storm is over".to_owned());
        self.finish_requests()
    }

    pub(super) fn nodes(&self) -> std::ops::Range<NodeId> {
        0..self.machines.len() as NodeId
    }

    pub(super) fn status(&self, node: NodeId) -> Option<Status> {
        self.machines[node as usize].status(self.now)
    }

    /// Lets time pass, and then sees whether shards have mended.
    fn glance(&mut self, after: Micros) -> Result<(), Violation> {
        self.advance(after)?;
        self.found_shards();
        let mended: Vec<_> = self.mending.keys().copied().filter(|&shard| self.unsettled(shard).is_none()).collect();
        mended.iter().for_each(|shard| _ = self.mending.remove(shard));
        Ok(())
    }

    /// Lets time pass until `lacking` has no more to say.
    pub(super) fn wait(
        &mut self,
        promise: &'static str,
        limit: Micros,
        lacking: impl Fn(&World) -> Option<String>,
    ) -> Result<(), Violation> {
        let began = self.now;
        while let Some(what) = lacking(self) {
            let waited = self.now - began;
            if waited > limit {
                return Err(Violation::new(promise, format!("after {} s, {what}", limit / SECOND)));
            }
            self.glance((waited / 4).clamp(10 * MILLISECOND, SECOND))?;
            if waited > 2 * SECOND {
                self.operate()?;
            }
        }
        Ok(())
    }

    fn finish_requests(&mut self) -> Result<(), Violation> {
        self.wait("requests finish", PATIENCE, |world| {
            let busy = world.clients.busy();
            (!busy.is_empty()).then(|| format!("requests {busy:?} have no answer"))
        })
    }

    fn converge(&mut self, promise: &'static str) -> Result<(), Violation> {
        let lacking = |world: &World| {
            let unsettled = || world.scenario.layout.shards().find_map(|shard| world.unsettled(shard));
            unsettled().or_else(|| world.unready(world.scenario.gateways.iter().copied()))
        };
        self.wait(promise, PATIENCE, lacking)?;
        // Shards never say that they are settled while a workflow is at a threshold, so they are given time instead.
        if self.flows.some_workflow_waits() {
            loop {
                let before = self.flows.progress;
                self.glance(LULL)?;
                self.wait(promise, PATIENCE, lacking)?;
                if self.flows.progress == before {
                    break;
                }
            }
        }
        self.mending.clear();
        self.record(Entry::Settled);
        Ok(())
    }

    pub(super) fn unready(&self, nodes: impl IntoIterator<Item = NodeId>) -> Option<String> {
        let mut reachable = nodes.into_iter().filter(|node| !self.stranded.contains(node));
        let node = reachable.find(|&node| !self.status(node).is_some_and(|status| status.ready))?;
        Some(format!("node {node} is not ready: {}", self.status(node).as_ref().map_or("down".to_owned(), brief)))
    }

    fn unsettled(&self, shard: Shard) -> Option<String> {
        let only_waits = |(gauge, size): &(String, u64)| match gauge.as_str() {
            "workflows_in_flight" => *size == self.flows.waiting_at(shard),
            "unconfirmed_buckets" | "rule_backlog" => *size == 0,
            _ => true,
        };
        let excusable = !self.stormy && self.stranded.is_empty() && self.flows.some_workflow_waits();
        let excused = |status: &Status| excusable && status.gauges.iter().all(only_waits);
        let (mut digest, mut group_digest) = (None, None);
        let replicas = self.scenario.layout.replicas(shard);
        let lacking = replicas.iter().find_map(|&node| match self.status(node) {
            _ if self.unmounted.contains_key(&node) => Some(format!("node {node} lacks its volume")),
            None => Some(format!("node {node} is down")),
            // One that was awaiting its version at a threshold would otherwise pass for one that still watches it.
            Some(status) if !status.awaiting_version.is_empty() => {
                Some(format!("node {node} has workflows awaiting their version"))
            }
            Some(status) if !status.ready || !(status.quiescent || excused(&status)) => {
                Some(format!("node {node} has not settled: {}", brief(&status)))
            }
            Some(status) if *digest.get_or_insert(status.digest) != status.digest => {
                Some(format!("node {node} differs from its peers"))
            }
            Some(_) => None,
        });
        let differs = |&&node: &&NodeId| {
            let own = self.machines[node as usize].node.as_ref().and_then(Node::group_digest);
            *group_digest.get_or_insert(own) != own
        };
        lacking.or_else(|| Some(format!("node {}'s consensus state differs", replicas.iter().find(differs)?)))
    }

    fn hurry_stragglers(&mut self) -> Result<(), Violation> {
        let random = &mut self.random(Purpose::Stragglers, 0);
        let mut queue = std::mem::take(&mut self.queue).into_sorted_vec();
        for Reverse((at, _, slot)) in &mut queue {
            if *at > self.now + GLANCE
                && matches!(self.happenings[*slot], Happening::Packet { .. } | Happening::Call(_))
            {
                *at = self.now + random.between(0, GLANCE);
                self.counts.add("world: packets that arrived after all had settled", 1);
            }
        }
        self.queue = queue.into();
        self.glance(2 * GLANCE)
    }
}

fn brief(Status { ready, leader, lagging, gauges, .. }: &Status) -> String {
    let gauges: Vec<_> = gauges.iter().filter(|(_, size)| *size > 0).collect();
    format!("ready {ready}, leader {leader}, lagging {lagging:?}, {gauges:?}")
}
