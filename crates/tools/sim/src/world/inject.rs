//! Injects the faults of a scenario into the world.
//!
//! The runtime promises to survive one bad disk in a shard, and a node with a bad disk needs both of its peers to
//! catch up. It allows for one wrong clock in a shard. Only those things hold a fault back.

use std::collections::BTreeSet;

use becalm_node::{Anchor, Input, Micros, NodeId, Op, Run, SECOND, Shard, Trace};

use super::disk::Backup;
use super::network::Barrier;
use super::replacement::Replacement;
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::Entry;
use crate::random::Random;
use crate::release::Build;
use crate::scenario::{Damage, FaultKind, StepKind, Treatment, Trigger, Victim};

/// What a shard is recovering from. The recovery lasts until every replica is ready and quiescent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recovery {
    /// The shard is new, so every disk is empty.
    Forming,
    BadDisk(NodeId),
    /// Any of the replicas that lack their volumes may begin anew, and then its volume is an old disk.
    Unmounted,
    AnchorsLost,
}

impl World<'_> {
    pub(super) fn schedule_faults(&mut self) {
        for (index, fault) in self.fault_phase.faults.iter().enumerate() {
            if let FaultKind::BadDisk { damage: Damage::Old(age), .. } | FaultKind::RollBack { age, .. } = fault.kind {
                self.schedule(self.now + fault.at.saturating_sub(age), Event::BackUp(index));
            }
            let event = if fault.trigger.is_some() { Event::Arm(index) } else { Event::Inject(index, None) };
            self.schedule(self.now + fault.at, event);
        }
    }

    /// Sets off the faults that were waiting for this node to begin such a step.
    pub(super) fn trigger_faults(&mut self, node: NodeId, trace: &Trace) {
        let (shard, step) = match *trace {
            Trace::Began { run: Run::Workflow { shard, .. }, op: Op::Seal { .. }, .. } => (shard, StepKind::Seal),
            Trace::Began { run: Run::Workflow { shard, .. }, op: Op::Settle { .. }, .. } => (shard, StepKind::Settle),
            _ => return,
        };
        for index in std::mem::take(&mut self.armed) {
            match self.fault_phase.faults[index]
                .trigger
                .filter(|it| it.step == step && self.ancestry(shard).contains(&it.shard))
            {
                None => self.armed.push(index),
                Some(Trigger { delay, .. }) if self.now + delay >= self.fault_phase_ends => {}
                // This comes before any packet of the step is sent.
                Some(Trigger { delay: 0, .. }) => self.inject(index, Some(node)),
                Some(Trigger { delay, .. }) => self.schedule(self.now + delay, Event::Inject(index, Some(node))),
            }
        }
    }

    pub(super) fn back_up(&mut self, index: usize) {
        let candidates = match &self.fault_phase.faults[index].kind {
            FaultKind::BadDisk { victim: Victim::Leader(shard), .. } => self.layout.replicas(*shard),
            FaultKind::BadDisk { victim: Victim::Node(node), .. } => std::slice::from_ref(node),
            FaultKind::RollBack { node, .. } => return self.take_vm_image(self.present_node(*node)),
            _ => &[],
        };
        let copies = candidates
            .iter()
            .map(|&node| self.present_node(node))
            .map(|node| (node, self.machines[node as usize].disk.backup()));
        self.backups.insert(index, copies.collect());
    }

    /// `triggered_by` is the leader whose step the fault was waiting for, if it has a trigger.
    pub(super) fn inject(&mut self, index: usize, triggered_by: Option<NodeId>) {
        let fault = &self.fault_phase.faults[index];
        let random = &mut self.random(Purpose::Fault, fault.number as u64);
        let until = self.fault_phase_ends.min(self.now + fault.lasts);
        let node = match fault.kind {
            FaultKind::Crash(victim)
            | FaultKind::BadDisk { victim, .. }
            | FaultKind::Pause(victim)
            | FaultKind::Isolate { victim, .. }
            | FaultKind::ClockJump(victim, _)
            | FaultKind::Cancel(victim)
            | FaultKind::Hint { victim, .. }
            | FaultKind::Drain(victim)
            | FaultKind::DiskFails(victim)
            | FaultKind::DiskStalls(victim) => match victim {
                Victim::Leader(_) if triggered_by.is_some() => triggered_by,
                _ => Some(self.find(random, victim)),
            },
            FaultKind::WrongClock(victim, _) => Some(self.clock_that_may_be_wrong(self.find(random, victim))),
            FaultKind::Deploy(node, _)
            | FaultKind::RollBack { node, .. }
            | FaultKind::Replace(node)
            | FaultKind::DiskRunsLow(node) => Some(self.present_node(node)),
            _ => None,
        };
        if !matches!(fault.kind, FaultKind::WrongClock(..)) {
            self.fair_from = self.fair_from.max(until + self.fault_phase.profile.start_latency);
        }
        let whom = node.map_or(String::new(), |node| format!(" on node {node}"));
        self.remark(format!("FAULT #{}{whom} for {} ms: {:?}", fault.number, (until - self.now) / 1000, fault.kind));
        let name = match node {
            Some(node) => self.inject_at_node(random, index, node, until),
            None => self.inject_at_all(random, index, until),
        };
        match fault.trigger {
            Some(Trigger { step: StepKind::Seal, .. }) => self.counts.add(format!("{name} at a fence"), 1),
            Some(Trigger { step: StepKind::Settle, .. }) => self.counts.add(format!("{name} at a decision"), 1),
            None => self.counts.add(name, 1),
        }
    }

    pub(super) fn lift(&mut self, index: usize, node: NodeId) {
        let fault = &self.fault_phase.faults[index];
        let random = &mut self.random(Purpose::Fault, fault.number as u64);
        match &fault.kind {
            FaultKind::Unmount(nodes, volume) => self.mount(random, &self.present_nodes(nodes), *volume),
            FaultKind::RollBack { witnesses, .. } => self.roll_back(random, node, &self.present_nodes(witnesses)),
            FaultKind::DiskRunsLow(_) => self.handle(node, Input::DiskSpace { low: false }),
            _ => self.fix_clock(random, node),
        }
    }

    fn inject_at_node(&mut self, random: &mut Random, index: usize, node: NodeId, until: Micros) -> &'static str {
        let machine = &mut self.machines[node as usize];
        match &self.fault_phase.faults[index].kind {
            FaultKind::BadDisk { damage, restored, .. } => {
                self.crash_until(random, node, until);
                self.damage(index, node, *damage, *restored)
            }
            FaultKind::Pause(_) => {
                machine.paused_until = machine.paused_until.max(until);
                "fault: pause"
            }
            FaultKind::Isolate { victim, from, outward, inward, treatment } => {
                let (one, others) = (BTreeSet::from([node]), self.cut_off_from(*victim, node, from));
                let (from, to) = if *outward { (one, others) } else { (others, one) };
                self.divide(from, to, *outward != *inward, *treatment, until)
            }
            FaultKind::ClockJump(_, by) => {
                machine.clock = machine.clock.ahead(*by);
                machine.clock_wrong_until = Micros::MAX;
                machine.clock_jumped += by;
                self.record(Entry::ClockUpset(node, self.now));
                self.wake(node, self.now);
                "fault: clock jump"
            }
            FaultKind::WrongClock(_, error) => {
                self.schedule(until, Event::Lift(index, node));
                self.upset_clock(random, node, *error, until)
            }
            FaultKind::Deploy(first, release) => {
                for node in BTreeSet::from_iter(self.descendants(&[*first]).into_iter().chain([node])) {
                    self.machines[node as usize].release = *release;
                    self.crash_until(random, node, until);
                }
                match release.build {
                    Build::First => "fault: restart with a release",
                    Build::Both if release.serves_edited => "fault: restart with both versions, serving the edited one",
                    Build::Both => "fault: restart with both versions, serving the first",
                    Build::Edited => "fault: restart with edited code alone",
                }
            }
            FaultKind::RollBack { .. } => self.begin_rollback(index, node, until),
            FaultKind::Replace(_) => {
                self.crash_until(random, node, until);
                self.damage(index, node, Damage::Empty, true);
                self.replacement = Replacement::of(&self.layout, node);
                "fault: replica replaced under load"
            }
            FaultKind::DiskRunsLow(_) => {
                self.handle(node, Input::DiskSpace { low: true });
                self.schedule(until, Event::Lift(index, node));
                "fault: disk nearly full"
            }
            FaultKind::Hint { dies: true, .. } => {
                self.crash_until(random, node, until);
                self.hint(random, node);
                "fault: crash that closes links"
            }
            FaultKind::Hint { dies: false, .. } => {
                self.hint(random, node);
                "fault: false hint of a crash"
            }
            FaultKind::Drain(_) => {
                self.drain(node, until);
                "fault: drain"
            }
            FaultKind::Cancel(_) => {
                self.cancel_some(random, node);
                "fault: an operator cancels workflows"
            }
            FaultKind::DiskFails(_) if machine.is_up() => {
                machine.disk_fails = true;
                let process = machine.process;
                self.schedule(until, Event::Restart(process));
                "fault: failing disk"
            }
            FaultKind::DiskStalls(_) => {
                machine.stalled_until = machine.stalled_until.max(until);
                "fault: stalled disk"
            }
            _ => {
                self.crash_until(random, node, until);
                self.maybe_reboot(node);
                "fault: crash"
            }
        }
    }

    fn inject_at_all(&mut self, random: &mut Random, index: usize, until: Micros) -> &'static str {
        let everyone = self.nodes();
        match &self.fault_phase.faults[index].kind {
            FaultKind::Unmount(nodes, volume) => {
                self.unmount(random, index, &self.present_nodes(nodes), *volume, until)
            }
            FaultKind::LoseAnchors(nodes) => self.lose_anchors(random, &self.present_nodes(nodes), until),
            FaultKind::PowerCut { isolates } => {
                if *isolates {
                    self.isolate_one_per_shard(random);
                }
                for node in everyone {
                    let (process, back) = (self.crash(random, node), random.between(self.now, until));
                    self.maybe_reboot(node);
                    if !self.isolated.contains(&node) {
                        self.schedule(back, Event::Restart(process));
                    }
                }
                if *isolates { "fault: power cut, after which some stay off" } else { "fault: power cut" }
            }
            FaultKind::IsolateOnePerShard => {
                self.isolate_one_per_shard(random);
                "fault: one replica of each shard cut off permanently"
            }
            FaultKind::Split { side, one_way, treatment } => {
                let side = self.descendants(side);
                let (from, to) = everyone.partition(|node| side.contains(node));
                self.divide(from, to, *one_way, *treatment, until)
            }
            _ => {
                self.service.down_until = self.service.down_until.max(until);
                "fault: service outage"
            }
        }
    }

    fn find(&self, random: &mut Random, victim: Victim) -> NodeId {
        match victim {
            Victim::Node(node) => self.present_node(node),
            Victim::Leader(shard) => {
                let (replicas, shard) = (&self.present_nodes(self.layout.replicas(shard)), self.present_shard(shard));
                let group = self.random(Purpose::Group, 0).below(self.layout.groups(shard).count()) as u8;
                let leads = |node: &NodeId| self.status(*node).is_some_and(|status| status.leads.contains(&group));
                replicas.iter().copied().find(leads).unwrap_or_else(|| random.pick(replicas))
            }
        }
    }

    pub(super) fn crash_until(&mut self, random: &mut Random, node: NodeId, until: Micros) {
        let process = self.crash(random, node);
        self.schedule(until, Event::Restart(process));
    }

    fn damage(&mut self, index: usize, node: NodeId, damage: Damage, restored: bool) -> &'static str {
        let Some((shard, _)) = self.layout.shard_and_index(node) else { return "fault: crash" };
        let (layout, family) = (self.layout.clone(), self.family_of(shard).unwrap_or(vec![shard]));
        let kin = std::collections::BTreeMap::from_iter(family.iter().map(|&shard| (shard, self.kin_of(node, shard))));
        let bad = |shard: Shard| kin[&shard];
        let another_is_bad = |&shard: &Shard| {
            self.recovery.get(&shard).is_some_and(|recovery| *recovery != Recovery::BadDisk(bad(shard)))
                || layout.replicas(shard).iter().any(|peer| *peer != bad(shard) && self.isolated.contains(peer))
        };
        if family.iter().any(another_is_bad) {
            self.remark("the shard cannot afford a bad disk, so this is a plain crash".to_owned());
            return "fault: crash";
        }
        let live = family.into_iter().filter(|&shard| !layout.is_retired(shard));
        self.recovery.extend(live.map(|shard| (shard, Recovery::BadDisk(bad(shard)))));
        let disk = &mut self.machines[node as usize].disk;
        disk.has_gone_back |= !matches!(damage, Damage::Empty);
        if restored {
            disk.anchor = None;
            self.counts.add("fault: anchor lost", 1);
        }
        match damage {
            Damage::Empty => {
                disk.restore(Default::default());
                "fault: empty disk"
            }
            Damage::Old(_) => {
                let backup = self.backups.get_mut(&index).and_then(|copies| copies.remove(&node));
                // An heir may be younger than the copy.
                disk.restore(backup.unwrap_or_default());
                "fault: old disk"
            }
            Damage::Truncated(batches) => {
                disk.truncate(batches);
                "fault: truncated log"
            }
        }
    }

    /// Takes a node's data and its anchor back together, once its shard has been quiet for a second.
    pub(super) fn rewind(&mut self, node: NodeId, backup: Backup, anchor: Option<Anchor>) -> Result<(), Violation> {
        if self.machines[node as usize].disk.anchor == anchor {
            return Ok(());
        }
        self.advance(SECOND)?;
        self.remark(format!("FAULT: the data and the anchor of node {node} go back to {anchor:?}"));
        self.counts.add("fault: old disk with its old anchor", 1);
        self.crash(&mut self.random(Purpose::Fault, node.into()), node);
        let disk = &mut self.machines[node as usize].disk;
        disk.restore(backup);
        (disk.anchor, disk.has_gone_back) = (anchor, true);
        self.maybe_reboot(node);
        self.start(node);
        Ok(())
    }

    fn divide(
        &mut self,
        from: BTreeSet<NodeId>,
        to: BTreeSet<NodeId>,
        one_way: bool,
        treatment: Treatment,
        until: Micros,
    ) -> &'static str {
        if !one_way {
            self.barriers.push(Barrier { from: to.clone(), to: from.clone(), treatment, until });
        }
        self.barriers.push(Barrier { from, to, treatment, until });
        if one_way { "fault: one-way partition" } else { "fault: partition" }
    }

    fn isolate_one_per_shard(&mut self, random: &mut Random) {
        // After a restore, keys are in doubt, and those are reopened only when every replica is there.
        if !self.isolated.is_empty() || self.cuts.restored_at.is_some() {
            return;
        }
        let victim = |shard: Shard| match self.recovery.get(&shard) {
            Some(Recovery::Forming | Recovery::Unmounted | Recovery::AnchorsLost) => None,
            Some(Recovery::BadDisk(node)) => Some(*node),
            None => Some(random.pick(self.layout.replicas(shard))),
        };
        let victims = Vec::from_iter(self.layout.shards().filter_map(victim));
        for victim in victims {
            let Some((shard, _)) = self.layout.shard_and_index(victim) else { continue };
            let family = self.family_of(shard).unwrap_or(vec![shard]);
            if !self.layout.replicas(shard).iter().any(|node| self.isolated.contains(node)) {
                let bad = family.iter().find_map(|shard| match self.recovery.get(shard)? {
                    Recovery::BadDisk(node) => Some(*node),
                    _ => None,
                });
                let kin = Vec::from_iter(family.iter().map(|&shard| self.kin_of(bad.unwrap_or(victim), shard)));
                self.isolated.extend(kin);
            }
        }
        self.remark(format!("nodes {:?} are isolated", self.isolated));
    }
}
