//! Themes that strike just as a leader begins a fence or a decision.

use becalm_ir::{Op, Step};
use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Shard};

use super::Builder;
use crate::scenario::{Fault, FaultKind, Request, Scenario, StepKind, Treatment, Trigger, Victim};

/// The shards whose workflows may have a step of this kind.
pub fn shards_with(scenario: &Scenario, kind: StepKind) -> Vec<Shard> {
    let is_of_kind = |step: &&Step| match kind {
        StepKind::Seal => matches!(step.op, Op::Seal { .. }),
        StepKind::Settle => matches!(step.op, Op::Commit { .. } | Op::Release { .. }),
    };
    let flows = scenario.variant.program.requests.iter().map(|request| request.flow.all_steps());
    let steps: Vec<_> = flows.filter(|steps| steps.iter().any(is_of_kind)).flatten().collect();
    let runs = |shard: &Shard, step: &Step| matches!(step.op, Op::Once { role, .. } if scenario.layout.hosts(*shard, role as becalm_node::RoleId));
    scenario.layout.shards().filter(|shard| steps.iter().any(|step| runs(shard, step))).collect()
}

impl Builder<'_> {
    /// A leader is cut off from its group, but not from other nodes, just as it sends a fence, whose intent is then
    /// never committed. It may be killed or paused a moment later, and the fence may be held up until it has a successor.
    pub(super) fn lose_a_leader_at_a_fence(&mut self) {
        for (at, trigger) in self.triggers(StepKind::Seal) {
            let (peers, others) = self.peers_and_other_replicas(trigger.shard);
            let leader = Victim::Leader(trigger.shard);
            if self.random.chance(0.9) {
                self.block(at, trigger, leader, peers, true);
            }
            if self.random.chance(0.3) {
                self.block(at, trigger, leader, others, true);
            }
            self.perhaps_stop_the_leader(at, trigger);
        }
    }

    /// Each leader that fences is cut off and killed, just before the faults end, and no client tries again. So the cluster
    /// may come to rest before it has thawed the keys.
    pub(super) fn leave_orphans(&mut self) {
        self.requests(200 * MILLISECOND, 400 * MILLISECOND, Some(40));
        self.fair_weather();
        self.fault_phase.requests.iter_mut().for_each(|request| request.persistent = false);
        for shard in shards_with(self.scenario, StepKind::Seal) {
            let (victim, from) = (Victim::Leader(shard), self.peers_and_other_replicas(shard).0);
            let cut = FaultKind::Isolate { victim, from, outward: true, inward: false, treatment: Treatment::Drop };
            for (kind, delay) in [(cut, 0), (FaultKind::Crash(victim), 20 * MILLISECOND)] {
                let trigger = Some(Trigger { shard, step: StepKind::Seal, delay });
                self.fault_phase.faults.push(Fault { number: 0, at: 0, lasts: 50 * MILLISECOND, kind, trigger });
            }
        }
    }

    /// A leader stores a decision, and its answer too if it is optimised, but the settlements or their acknowledgements
    /// get through neither for it nor for a successor. It may be killed or paused meanwhile, and clients repeat themselves.
    pub(super) fn lose_a_leader_at_a_decision(&mut self) {
        for (at, trigger) in self.triggers(StepKind::Settle) {
            let (peers, others) = self.peers_and_other_replicas(trigger.shard);
            let outward = self.random.chance(0.7);
            for node in peers {
                self.block(at, trigger, Victim::Node(node), others.clone(), outward);
            }
            self.perhaps_stop_the_leader(at, trigger);
        }
        let again = |request: &Request| Request {
            at: request.at + self.random.span(10 * MILLISECOND, 2 * SECOND),
            ..request.clone()
        };
        let repeats: Vec<_> = self.fault_phase.requests.iter().map(again).collect();
        self.fault_phase.requests.extend(repeats);
    }

    /// A seal's decision reaches only one of the key's replicas, which cannot tell the others. Clients go on reading, so
    /// some ask that one and some only those that are still frozen.
    pub(super) fn decide_at_one_replica(&mut self) {
        for (at, trigger) in self.triggers(StepKind::Settle) {
            for shard in self.shards.clone().into_iter().filter(|&shard| shard != trigger.shard) {
                let mut unaware = self.scenario.layout.replicas(shard).to_vec();
                let aware = unaware.swap_remove(self.random.below(unaware.len()));
                for &node in self.scenario.layout.replicas(trigger.shard).iter().chain([&aware]) {
                    self.block(at, trigger, Victim::Node(node), unaware.clone(), true);
                }
            }
        }
        let reads: Vec<_> = self.fault_phase.requests.iter().filter(|it| it.http.method == "GET").cloned().collect();
        for read in reads.iter().cycle().take(3 * reads.len()) {
            let at = self.random.between(read.at, self.fault_phase.lasts);
            self.fault_phase.requests.push(Request { at, ..read.clone() });
        }
    }

    /// Draws the requests, and one or two times from which each shard that has such steps waits for the next.
    fn triggers(&mut self, step: StepKind) -> Vec<(Micros, Trigger)> {
        self.requests(SECOND, 4 * SECOND, None);
        if self.random.chance(0.7) {
            self.fair_weather();
        }
        // A leader that spaces its proposals may send a fence well before it proposes the intent.
        self.fault_phase.profile.proposal_interval = self.random.pick(&[0, 2 * MILLISECOND, 20 * MILLISECOND]);
        self.fault_phase.profile.epoch = self.fault_phase.profile.proposal_interval;
        let mut triggers = Vec::new();
        for shard in shards_with(self.scenario, step) {
            for _ in 0..self.random.between(1, 2) {
                triggers.push((self.moment(), Trigger { shard, step, delay: 0 }));
            }
        }
        self.fault_phase.lasts += 2 * SECOND;
        triggers
    }

    fn peers_and_other_replicas(&self, shard: Shard) -> (Vec<NodeId>, Vec<NodeId>) {
        let replicas = self.shards.iter().flat_map(|&shard| self.scenario.layout.replicas(shard));
        replicas.partition(|node| self.scenario.layout.replicas(shard).contains(node))
    }

    /// Loses or holds up the packets from the victim to these nodes, or else those from them to it.
    fn block(&mut self, at: Micros, trigger: Trigger, victim: Victim, from: Vec<NodeId>, outward: bool) {
        let treatment = self.random.pick(&[Treatment::Drop, Treatment::Hold]);
        let lasts = self.random.between(200 * MILLISECOND, 4 * SECOND);
        let kind = FaultKind::Isolate { victim, from, outward, inward: !outward, treatment };
        self.fault_phase.faults.push(Fault { number: 0, at, lasts, kind, trigger: Some(trigger) });
    }

    /// The leader stops before, or soon after, the step's intent would have been committed.
    fn perhaps_stop_the_leader(&mut self, at: Micros, trigger: Trigger) {
        let (leader, profile) = (Victim::Leader(trigger.shard), &self.fault_phase.profile);
        let commit = profile.batching + profile.proposal_interval + 2 * profile.latency + profile.disk_latency;
        let (delay, lasts) =
            (self.random.span(commit / 4, 16 * commit), self.random.span(10 * MILLISECOND, 3 * SECOND));
        let (crash, pause) = (Some(FaultKind::Crash(leader)), Some(FaultKind::Pause(leader)));
        if let Some(kind) = self.random.pick(&[crash.clone(), crash, pause, None]) {
            self.fault_phase.faults.push(Fault {
                number: 0,
                at,
                lasts,
                kind,
                trigger: Some(Trigger { delay, ..trigger }),
            });
        }
    }
}
