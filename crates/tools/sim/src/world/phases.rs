//! The course of a run: the cluster forms, faults are injected, and then everything must come right. In most runs
//! a targeted scenario follows.

use std::cmp::Reverse;

use becalm_node::sim_hooks::take_coverage;
use becalm_node::{GroupId, MILLISECOND, Micros, NodeId, RequestId, Run, SECOND, Shard, Status};

use super::rollback::Step;
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::Entry;

/// How often the simulator polls the nodes' status during a fault phase.
const POLL_INTERVAL: Micros = 100 * MILLISECOND;
/// The time limit on anything that must eventually happen. It is long because an expired call is not shown to the
/// operator for a minute.
const LIVENESS_TIMEOUT: Micros = 150 * SECOND;
/// Enough time for a workflow that waits at a threshold to read again, and for a shard to choose a leader.
const QUIET_PERIOD: Micros = 3 * SECOND;
/// What nodes do once a second, or once in a term, that takes a sync or a Raft entry, which a request may then have to wait behind.
const HOUSEKEEPING: [&str; 3] = ["clock saved", "watermark asked for", "term saved"];
/// What a request needs only if its key is nearly full, or has just changed. The plan counts neither.
const DETOURS: [&str; 2] = ["counts left no room", "joint read waited for a round"];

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
        self.run_fault_phase()?;
        (self.traffic.requests, self.traffic.busy) =
            (self.clients.attempts, (self.traffic.packets - packets, self.now - began));
        if self.isolated.is_empty() {
            self.converge("replicas converge")?;
            if let Some((node, backup, anchor)) =
                copy.filter(|it| self.machines[it.0 as usize].exists && self.cuts.restored_at.is_none())
            {
                self.rewind(node, backup, anchor)?;
                self.converge("replicas converge")?;
            }
        } else {
            self.wait("a majority is enough", LIVENESS_TIMEOUT, |world| world.unready(world.nodes()))?;
            self.poll_after(QUIET_PERIOD)?;
        }
        self.record(Entry::LivenessPhase);
        self.schedule_requests(&scenario.liveness_requests);
        self.finish_requests()?;
        for node in std::mem::take(&mut self.isolated) {
            self.remark(format!("node {node} is back"));
            if !self.machines[node as usize].is_up() && self.machines[node as usize].exists {
                self.start(node);
            }
        }
        self.resume_deferred_clients();
        self.finish_requests()?;
        self.converge("replicas converge")?;
        // By now whatever can be reclaimed has been, which is the worst time for an old packet to turn up.
        self.deliver_delayed_packets()?;
        self.converge("replicas converge")?;
        if let Some(targeted) = &scenario.targeted {
            self.fault_phase = targeted;
            self.record(Entry::TargetedScenario);
            self.run_fault_phase()?;
            self.converge("replicas converge")?;
            self.deliver_delayed_packets()?;
            self.converge("replicas converge")?;
        }
        if measure_idling {
            self.poll_after(QUIET_PERIOD)?;
            let before = self.traffic.packets;
            self.poll_after(QUIET_PERIOD)?;
            self.traffic.idle = (self.traffic.packets - before, QUIET_PERIOD);
        }
        Ok(())
    }

    /// Sends the requests one at a time and with no fault, each after any that does not wait has been answered. Returns
    /// the attempts that met some [`HOUSEKEEPING`], or took one of the [`DETOURS`].
    pub fn run_one_by_one(&mut self) -> Result<Vec<RequestId>, Violation> {
        self.nodes().for_each(|node| self.start(node));
        self.converge("a new cluster forms")?;
        // A shard's groups hand over their leads to the replicas that they prefer.
        self.poll_after(2 * QUIET_PERIOD)?;
        let replicas = Vec::from_iter(self.layout.shards().flat_map(|shard| self.layout.replicas(shard)).copied());
        replicas.into_iter().for_each(|node| self.ask_for_leaders(node));
        // After this, no replica counts as lately heard because of that.
        self.poll_after(QUIET_PERIOD)?;
        let mut disturbed = Vec::new();
        for request in &self.scenario.fault_phase.requests {
            // A gateway that has not heard from a shard lately pings it before it writes. One that has just started has.
            self.scenario.gateways().for_each(|node| self.restart(self.machines[node as usize].process));
            self.wait("a new gateway becomes ready", LIVENESS_TIMEOUT, |world| world.unready(world.nodes()))?;
            self.wait("leaders become known", LIVENESS_TIMEOUT, |world| world.unknown_leader())?;
            self.schedule_request(request, vec![self.now]);
            self.poll_after(10 * MILLISECOND)?;
            if take_coverage().keys().any(|path| HOUSEKEEPING.contains(path) || DETOURS.contains(path)) {
                disturbed.push(self.clients.attempts);
            }
        }
        self.converge("replicas converge")?;
        Ok(disturbed)
    }

    fn ask_for_leaders(&mut self, id: NodeId) {
        let machine = &mut self.machines[id as usize];
        machine.node.as_mut().expect("no node is down").ask_for_leaders();
        machine.record(self.now, || Step::AskForLeaders);
        self.flush(id);
    }

    fn unknown_leader(&self) -> Option<String> {
        let mut groups = self.layout.shards().flat_map(|shard| self.layout.groups(shard));
        groups.find_map(|(group, _)| {
            let leads = |&node: &NodeId| self.status(node).is_some_and(|status| status.leads.contains(&group.index));
            let leader = self.layout.replicas(group.shard).iter().copied().find(leads);
            let presumed = |node: NodeId| self.machines[node as usize].node.as_ref()?.presumed_leader(group);
            let node = self.nodes().find(|&node| presumed(node) != leader)?;
            Some(format!("node {node} takes {:?} for the leader of {group:?}, which is {leader:?}", presumed(node)))
        })
    }

    fn run_fault_phase(&mut self) -> Result<(), Violation> {
        (self.in_fault_phase, self.fault_phase_ends) = (true, self.now + self.fault_phase.lasts);
        self.fair_from = if self.fault_phase.profile.is_fair() { self.now } else { self.fault_phase_ends };
        self.remark("the fault phase begins".to_owned());
        self.schedule_requests(&self.fault_phase.requests);
        self.schedule_faults();
        self.begin_recuts();
        self.schedule_cuts();
        while self.now < self.fault_phase_ends {
            self.poll_after(POLL_INTERVAL.min(self.fault_phase_ends - self.now))?;
            self.watch_replacement()?;
            self.watch_voters();
        }
        self.in_fault_phase = false;
        self.armed.clear();
        self.remark("the fault phase is over".to_owned());
        self.wait("a recut ends", LIVENESS_TIMEOUT, |world| world.unfinished_recut())?;
        self.finish_requests()
    }

    pub(super) fn nodes(&self) -> std::vec::IntoIter<NodeId> {
        Vec::from_iter(self.machines.iter().filter(|it| it.exists).map(|it| it.process.node)).into_iter()
    }

    pub(super) fn status(&self, node: NodeId) -> Option<Status> {
        self.machines[node as usize].status(self.now)
    }

    /// Lets time pass, and then sees whether shards have recovered.
    fn poll_after(&mut self, after: Micros) -> Result<(), Violation> {
        self.advance(after)?;
        self.vouch_for_disks();
        self.found_shards();
        self.resume_shards();
        self.replace_old_histories();
        let recovered: Vec<_> =
            self.recovery.keys().copied().filter(|&shard| self.not_quiescent(shard).is_none()).collect();
        recovered.iter().for_each(|shard| _ = self.recovery.remove(shard));
        Ok(())
    }

    /// Lets time pass until `lacking` reports nothing missing. If that takes longer than `limit`, `promise` is broken.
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
            self.poll_after((waited / 4).clamp(10 * MILLISECOND, SECOND))?;
            if waited > 2 * SECOND {
                self.operate()?;
            }
        }
        Ok(())
    }

    fn finish_requests(&mut self) -> Result<(), Violation> {
        self.wait("requests finish", LIVENESS_TIMEOUT, |world| {
            let busy = world.clients.busy();
            (!busy.is_empty()).then(|| format!("requests {busy:?} have no answer"))
        })?;
        // The network is fast only while the requests finish that need that, and only after all others have.
        if !self.is_network_fast && self.resume_outpaced_clients() {
            self.is_network_fast = true;
            self.finish_requests()?;
            self.is_network_fast = false;
        }
        Ok(())
    }

    pub(super) fn converge(&mut self, promise: &'static str) -> Result<(), Violation> {
        let lacking = |world: &World| {
            let not_quiescent = || world.layout.shards().find_map(|shard| world.not_quiescent(shard));
            let not_late =
                || world.flows.awaiting_a_deadline().map(|run| format!("{run:?} has outlasted its deadline"));
            world
                .unfinished_recut()
                .or_else(not_quiescent)
                .or_else(not_late)
                .or_else(|| world.unready(world.scenario.gateways()))
        };
        self.wait(promise, LIVENESS_TIMEOUT, lacking)?;
        // Shards never say that they are quiescent while a workflow is at a threshold, so they are given time instead.
        if self.flows.some_workflow_waits() {
            loop {
                let before = self.flows.progress;
                self.poll_after(QUIET_PERIOD)?;
                // A workflow whose `cancel` was lost with its leader is halted, and keeps no shard from being quiescent.
                if self.nodes().any(|node| self.status(node).is_some_and(|it| !it.errored.is_empty())) {
                    self.operate()?;
                    self.poll_after(QUIET_PERIOD)?;
                }
                self.wait(promise, LIVENESS_TIMEOUT, lacking)?;
                if self.flows.progress == before {
                    break;
                }
            }
        }
        self.recovery.clear();
        self.record(Entry::Quiescent);
        self.check_frozen_keys()?;
        let frozen = |world: &World| world.nodes().find(|&node| world.frozen_keys(node) > 0);
        if frozen(self).is_some() {
            let lacking = |world: &World| frozen(world).map(|node| format!("node {node} has a frozen key"));
            self.wait("orphans are thawed", LIVENESS_TIMEOUT, lacking)?;
            return self.converge(promise);
        }
        Ok(())
    }

    pub(super) fn unready(&self, nodes: impl IntoIterator<Item = NodeId>) -> Option<String> {
        let mut reachable = nodes.into_iter().filter(|node| !self.isolated.contains(node));
        let node = reachable.find(|&node| !self.status(node).is_some_and(|status| status.ready))?;
        Some(format!("node {node} is not ready: {}", self.status(node).as_ref().map_or("down".to_owned(), brief)))
    }

    fn not_quiescent(&self, shard: Shard) -> Option<String> {
        let is_here = |&run: &Run| self.present_group(run).is_some_and(|group| group.shard == shard);
        let only_waits = |(gauge, size): &(String, u64)| match gauge.as_str() {
            "workflows_in_flight" => *size == self.flows.waiting().filter(is_here).count() as u64,
            "unconfirmed_buckets" | "rule_backlog" => *size == 0,
            _ => true,
        };
        let may_be_exempt = !self.in_fault_phase && self.isolated.is_empty() && self.flows.some_workflow_waits();
        let exempt = |status: &Status| may_be_exempt && status.gauges.iter().all(only_waits);
        let mut digest = None;
        let replicas = self.layout.replicas(shard);
        let lacking = replicas.iter().find_map(|&node| match self.status(node) {
            _ if self.unmounted.contains_key(&node) => Some(format!("node {node} lacks its volume")),
            None => Some(format!("node {node} is down")),
            // One that was awaiting its version at a threshold would otherwise pass for one that still watches it.
            Some(status) if !status.awaiting_version.is_empty() => {
                Some(format!("node {node} has workflows awaiting their version"))
            }
            Some(status) if !status.ready || !(status.quiescent || exempt(&status)) => {
                Some(format!("node {node} is not quiescent: {}", brief(&status)))
            }
            Some(status) if *digest.get_or_insert(status.digest) != status.digest => {
                Some(format!("node {node} differs from its peers"))
            }
            Some(_) => None,
        });
        lacking.or_else(|| self.layout.groups(shard).find_map(|(group, _)| self.differs(group)))
    }

    fn differs(&self, group: GroupId) -> Option<String> {
        let digest = |node: NodeId| self.machines[node as usize].node.as_ref()?.group_digest(group.index);
        let (&first, others) = self.layout.replicas(group.shard).split_first()?;
        let expected = digest(first);
        let node = others.iter().find(|&&node| digest(node) != expected)?;
        Some(format!("node {node}'s state of group {} differs", group.index))
    }

    fn deliver_delayed_packets(&mut self) -> Result<(), Violation> {
        let random = &mut self.random(Purpose::DelayedPackets, 0);
        let mut queue = std::mem::take(&mut self.queue).into_sorted_vec();
        for Reverse((at, _, index)) in &mut queue {
            if *at > self.now + POLL_INTERVAL && matches!(self.events[*index], Event::Packet { .. } | Event::Call(_)) {
                *at = self.now + random.between(0, POLL_INTERVAL);
                self.counts.add("world: packets that arrived after all was quiescent", 1);
            }
        }
        self.queue = queue.into();
        self.poll_after(2 * POLL_INTERVAL)
    }
}

fn brief(Status { ready, leads, lagging, gauges, .. }: &Status) -> String {
    let gauges: Vec<_> = gauges.iter().filter(|(_, size)| *size > 0).collect();
    format!("ready {ready}, leads {leads:?}, lagging {lagging:?}, {gauges:?}")
}
