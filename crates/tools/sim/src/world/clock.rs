//! Machines' clocks, and the ways in which they go wrong. A process's time never goes back.

use becalm_node::{MILLISECOND, Micros, Node, NodeId, Op, Run, SECOND, Trace, Tuning};

use super::World;
use super::machine::Machine;
use crate::history::Entry;
use crate::random::Random;
use crate::scenario::{ClockError, FaultKind, FaultPhase, Scenario};

/// What a clock that is right shows when the run begins.
const EPOCH: Micros = 1_700_000_000 * SECOND;
/// The most by which a sound clock runs fast or slow, in thousandths.
pub const DRIFT: u64 = 100;

/// A machine's clock. It showed `reading` at the time `since`, and has run at a rate of its own from then on.
#[derive(Clone, Copy)]
pub struct Clock {
    since: Micros,
    reading: Micros,
    per_mille: u64,
}

impl Clock {
    pub const RIGHT: Clock = Clock { since: 0, reading: EPOCH, per_mille: 1000 };

    pub fn roughly_right(random: &mut Random, skew: Micros) -> Clock {
        let per_mille = if skew == 0 { 1000 } else { random.between(1000 - DRIFT, 1000 + DRIFT) };
        Clock { since: 0, reading: EPOCH - skew + random.between(0, 2 * skew), per_mille }
    }

    pub fn read(&self, now: Micros) -> Micros {
        self.reading + (now - self.since) * self.per_mille / 1000
    }

    pub fn when_it_shows(&self, time: Micros) -> Micros {
        match time.saturating_sub(self.reading) {
            0 => self.since,
            _ if self.per_mille == 0 => Micros::MAX,
            left => self.since.saturating_add(left.saturating_mul(1000).div_ceil(self.per_mille)),
        }
    }

    pub fn ahead(self, by: Micros) -> Clock {
        Clock { reading: self.reading + by, ..self }
    }

    fn behind(self, by: Micros) -> Clock {
        Clock { reading: self.reading - by, ..self }
    }

    fn at_rate(self, now: Micros, per_mille: u64) -> Clock {
        Clock { since: now, reading: self.read(now), per_mille }
    }
}

/// A gateway rightly refuses a parameter `from now` for as long as clocks disagree, and nobody sets simulated ones right.
/// So gateways judge their clocks only in a world where all are true, and must then never refuse.
pub(super) fn tuning_for(scenario: &Scenario) -> Tuning {
    let upsets = |phase: &FaultPhase| phase.faults.iter().any(|it| matches!(it.kind, FaultKind::WrongClock(..)));
    let phases = || scenario.targeted.iter().chain([&scenario.fault_phase]);
    let jumps =
        phases().flat_map(|it| &it.faults).map(|it| if let FaultKind::ClockJump(_, by) = it.kind { by } else { 0 });
    let are_true = phases().all(|it| it.profile.skew == 0 && !upsets(it))
        && jumps.sum::<Micros>() < scenario.tuning.clock_tolerance / 2;
    let clock_tolerance = if are_true { scenario.tuning.clock_tolerance } else { Micros::MAX };
    Tuning { clock_tolerance, ..scenario.tuning.clone() }
}

impl Machine {
    /// Gives a new process its clock: this one, unless a fault keeps the machine's wrong.
    pub fn set_clock(&mut self, now: Micros, sound: Clock) {
        self.clock = self.wrong_clock.unwrap_or(sound);
        if self.wrong_clock.is_none() {
            self.clock_wrong_until = self.clock_wrong_until.min(now);
        }
    }
}

impl World<'_> {
    /// Notes by which clocks a workflow's merge is timed, and from when. A peer that is unheard may have any old reading.
    pub(super) fn note_timing_of_merge(&mut self, leader: NodeId, trace: &Trace) {
        let Trace::Began { run: run @ Run::Workflow { .. }, op: Op::Merge { .. }, .. } = *trace else { return };
        let (shard, _) = self.layout.shard_and_index(leader).expect("a leader is a replica");
        let (replicas, heard) = (self.layout.replicas(shard).to_vec(), &self.machines[leader as usize].heard);
        // A replica that lacks its data may not be listened to.
        let is_a_member = |peer: NodeId| self.machines[peer as usize].node.as_ref().is_none_or(Node::has_its_data);
        let reading = |&peer: &NodeId| heard.get(&peer).filter(|it| it.1.is_some() && is_a_member(peer));
        let readings = replicas.iter().filter(|&&it| it != leader).map(|peer| reading(peer).map_or(0, |it| it.0));
        let read_at = readings.fold(self.now, Micros::min);
        self.record(Entry::MergeTimed { run, replicas, read_at });
    }

    /// A node cannot tell which of a peer's processes is the later, so a packet of an old one sets its reading back.
    pub(super) fn note_late_reading(&mut self, from: NodeId, to: NodeId, sent: Micros) {
        let shard_of = |node| self.layout.shard_and_index(node).map(|(shard, _)| shard);
        let is_late = sent < self.machines[from as usize].started_at
            && self.machines[to as usize].heard.get(&from).is_some_and(|it| sent < it.0);
        if is_late && shard_of(from).is_some() && shard_of(from) == shard_of(to) {
            self.record(Entry::HeardLate(from, sent));
        }
    }

    /// The runtime allows for one wrong clock in a shard, so the fault goes to that one if there is one.
    pub(super) fn clock_that_may_be_wrong(&self, victim: NodeId) -> NodeId {
        let layout = &self.layout;
        let replicas = layout.shard_and_index(victim).map_or(&[][..], |(shard, _)| layout.replicas(shard));
        let is_wrong = |&node: &NodeId| self.machines[node as usize].clock_wrong_until > self.now;
        replicas.iter().copied().find(is_wrong).unwrap_or(victim)
    }

    pub(super) fn upset_clock(
        &mut self,
        random: &mut Random,
        node: NodeId,
        error: ClockError,
        until: Micros,
    ) -> &'static str {
        let (now, clock) = (self.now, self.machines[node as usize].clock);
        let (wrong, name) = match error {
            ClockError::Rate(0) => (clock.at_rate(now, 0), "fault: stopped clock"),
            ClockError::Rate(rate @ ..1000) => (clock.at_rate(now, rate), "fault: slow clock"),
            ClockError::Rate(rate) => (clock.at_rate(now, rate), "fault: fast clock"),
            ClockError::Ahead(by) => {
                self.machines[node as usize].clock_jumped += by;
                (clock.ahead(by), "fault: clock set ahead")
            }
            ClockError::Behind(by) => {
                let back = until.min(now + random.span(MILLISECOND, SECOND));
                self.crash_until(random, node, back);
                (clock.behind(by), "fault: clock set back")
            }
            ClockError::Hibernated => {
                self.hibernate(random, node, until);
                (clock.at_rate(now, 0), "fault: hibernated with its clock")
            }
        };
        let machine = &mut self.machines[node as usize];
        (machine.clock, machine.wrong_clock, machine.clock_wrong_until) = (wrong, Some(wrong), Micros::MAX);
        self.record(Entry::ClockUpset(node, until));
        self.wake(node, now);
        name
    }

    /// No protocol can help a process that is stopped between its decision to call and the call, so the node first
    /// acts on what it has heard. Its connections do not outlast the hibernation, and take a moment to come back.
    fn hibernate(&mut self, random: &mut Random, node: NodeId, until: Micros) {
        if self.machines[node as usize].paused_until <= self.now {
            self.flush(node);
        }
        let machine = &mut self.machines[node as usize];
        machine.paused_until = machine.paused_until.max(until);
        machine.deaf_until = machine.deaf_until.max(until + random.span(MILLISECOND, SECOND));
    }

    /// The clock runs at the right rate again. If it is behind, the process may be brought up to the right time; if it
    /// is ahead, only a restart can fix it.
    pub(super) fn fix_clock(&mut self, random: &mut Random, node: NodeId) {
        let (now, machine) = (self.now, &mut self.machines[node as usize]);
        (machine.clock, machine.wrong_clock) = (machine.clock.at_rate(now, 1000), None);
        if machine.clock.read(now) <= Clock::RIGHT.read(now) && random.chance(0.5) {
            machine.set_clock(now, Clock::RIGHT);
        }
        self.wake(node, now);
    }
}
