//! The host of one node: it does for the node what the server does, with a simulated disk and clock.

use becalm_node::{CallId, Config, Effect, Input, Node, NodeId, Position, Program, RequestId, SECOND, Status, Time};

use super::disk::Disk;
use super::{Happening, Purpose, World};
use crate::history::{Entry, Process};
use crate::random::Random;
use crate::scenario::Scenario;

pub struct Machine {
    pub program: &'static Program,
    /// `None` while it is down.
    node: Option<Node>,
    pub process: Process,
    pub disk: Disk,
    pub clock: Clock,
    pub paused_until: Time,
    pub stalled_until: Time,
    pub disk_fails: bool,
    syncing: bool,
    /// When it is next flushed. A `Wake` for any other time is stale.
    wakes: Time,
}

/// Something that happens to one process.
pub enum Local {
    Wake,
    Request(RequestId),
    Synced(Position),
    CheckpointWritten,
    Checkpointed,
    Fetched(NodeId, Vec<u8>),
    DiskFailed,
    Called(CallId, Option<(u16, Vec<u8>)>),
}

/// Wrong by an offset, and running at a rate of its own.
pub struct Clock {
    pub offset: Time,
    per_mille: u64,
}

/// What a clock that is right shows when the run begins.
const EPOCH: Time = 1_700_000_000 * SECOND;

impl Clock {
    fn read(&self, now: Time) -> Time {
        self.offset + now * self.per_mille / 1000
    }

    fn when_it_shows(&self, time: Time) -> Time {
        time.saturating_sub(self.offset).saturating_mul(1000).div_ceil(self.per_mille)
    }
}

impl Machine {
    pub fn new(scenario: &Scenario, node: NodeId) -> Machine {
        let variant = scenario.variant;
        Machine {
            program: scenario
                .layout
                .place_of(node)
                .map_or(variant.gateway, |(shard, _)| variant.roles[usize::from(shard.role)]),
            node: None,
            process: Process { node, starts: 0 },
            disk: Disk::default(),
            clock: Clock { offset: EPOCH, per_mille: 1000 },
            paused_until: 0,
            stalled_until: 0,
            disk_fails: false,
            syncing: false,
            wakes: Time::MAX,
        }
    }

    pub fn is_up(&self) -> bool {
        self.node.is_some()
    }

    pub fn status(&self, now: Time) -> Option<Status> {
        Some(self.node.as_ref()?.status(self.clock.read(now)))
    }
}

impl World<'_> {
    pub(super) fn start(&mut self, id: NodeId) {
        let (scenario, random) = (self.scenario, &mut self.random(Purpose::Start, id.into()));
        let config = Config {
            near: Vec::new(),
            node: id,
            layout: scenario.layout.clone(),
            cluster: "sim".to_owned(),
            settings: self.subject.settings.clone(),
            seed: random.seed(),
            tuning: scenario.tuning.clone(),
            trace: true,
        };
        let machine = &mut self.machines[id as usize];
        let skew = scenario.climate.skew;
        let per_mille = if skew == 0 { 1000 } else { random.between(900, 1100) };
        machine.clock = Clock { offset: EPOCH - skew + random.between(0, 2 * skew), per_mille };
        let disk = (!scenario.gateways.contains(&id)).then(|| machine.disk.recover());
        machine.node = Some(Node::start(machine.clock.read(self.now), machine.program, config, disk));
        self.perform_effects(id);
        self.wake(id, self.now);
    }

    /// Gives the process that would follow, for [`Happening::Restart`].
    pub(super) fn crash(&mut self, random: &mut Random, id: NodeId) -> Process {
        let machine = &mut self.machines[id as usize];
        machine.node = None;
        machine.process.starts += 1;
        (machine.paused_until, machine.disk_fails, machine.syncing, machine.wakes) = (0, false, false, Time::MAX);
        let (process, lost) = (machine.process, machine.disk.crash(random));
        self.counts.add("world: unsynced batches lost", lost as u64);
        self.break_connections(id);
        process
    }

    pub(super) fn restart(&mut self, process: Process) {
        if self.machines[process.node as usize].process != process {
            return;
        }
        if self.machines[process.node as usize].is_up() {
            self.crash(&mut self.random(Purpose::Start, process.node.into()), process.node);
        }
        self.remark(format!("node {} starts", process.node));
        self.start(process.node);
    }

    pub(super) fn handle(&mut self, id: NodeId, input: Input) {
        let machine = &mut self.machines[id as usize];
        let Some(node) = &mut machine.node else { return };
        node.handle(machine.clock.read(self.now), input);
        self.perform_effects(id);
        self.wake(id, self.now + self.scenario.climate.batching);
    }

    /// Has the node flushed by then, at the latest.
    pub(super) fn wake(&mut self, id: NodeId, at: Time) {
        let machine = &mut self.machines[id as usize];
        if machine.is_up() && at < machine.wakes {
            machine.wakes = at;
            self.later(id, at, Local::Wake);
        }
    }

    pub(super) fn later(&mut self, id: NodeId, at: Time, local: Local) {
        self.schedule(at, Happening::Local(self.machines[id as usize].process, local));
    }

    pub(super) fn happen_to(&mut self, process: Process, local: Local) {
        let id = process.node;
        let machine = &mut self.machines[id as usize];
        let Some(node) = machine.node.as_mut().filter(|_| machine.process == process) else { return };
        match local {
            Local::Wake if machine.wakes > self.now => {}
            Local::Wake => {
                node.flush(machine.clock.read(self.now));
                let next = machine.clock.when_it_shows(node.next_timer());
                machine.wakes = Time::MAX;
                self.perform_effects(id);
                self.wake(id, next.max(self.now));
            }
            Local::Request(attempt) => self.ask(id, attempt),
            Local::Synced(_) | Local::CheckpointWritten if machine.disk_fails => {
                self.later(id, self.now, Local::DiskFailed);
            }
            Local::Synced(position) => {
                machine.disk.sync(position);
                machine.syncing = false;
                self.handle(id, Input::Synced(position));
            }
            Local::CheckpointWritten => {
                machine.disk.finish_checkpoint();
                self.counts.add("world: checkpoints", 1);
                self.later(id, self.now + self.scenario.climate.disk_latency, Local::Checkpointed);
            }
            Local::Checkpointed => self.handle(id, Input::Checkpointed),
            Local::Fetched(from, packet) => {
                self.counts.add("world: messages put off for a slow store", 1);
                self.handle(id, Input::Fetched { from, bytes: &packet });
            }
            Local::DiskFailed => self.handle(id, Input::DiskFailed),
            Local::Called(call, response) => self.handle(id, Input::Called { id: call, response }),
        }
    }

    fn perform_effects(&mut self, id: NodeId) {
        let random = &mut self.random(Purpose::Effects, id.into());
        let latency = self.scenario.climate.disk_latency;
        while let Some(effect) = self.machines[id as usize].node.as_mut().and_then(Node::poll_effect) {
            let machine = &mut self.machines[id as usize];
            let (process, disk_is_free) = (machine.process, self.now.max(machine.stalled_until));
            match effect {
                Effect::Send { to, packet } => self.send(random, id, to, packet),
                Effect::Respond { id: attempt, reply } => self.reply(attempt, reply),
                Effect::Append { anchor, batch } => machine.disk.append(anchor, batch),
                Effect::Checkpoint(checkpoint) => {
                    machine.disk.begin_checkpoint(checkpoint);
                    self.later(id, disk_is_free + random.span(latency, 30 * latency), Local::CheckpointWritten);
                }
                Effect::Fetch { from, packet, .. } => {
                    self.later(id, self.now + random.span(latency, 4 * latency), Local::Fetched(from, packet));
                }
                Effect::Call { id, idempotency_key, call } => self.call(random, process, id, idempotency_key, call),
                Effect::Notice(notice) => self.remark(format!("node {id} says: {notice}")),
                Effect::Trace(trace) if self.flows.follow(&trace) => self.record(Entry::Traced(process, trace)),
                Effect::Trace(_) => {}
            }
        }
        // One sync at a time, for all that was written before it began.
        let machine = &mut self.machines[id as usize];
        if !machine.syncing && machine.disk.written() > machine.disk.synced() {
            machine.syncing = true;
            let done = self.now.max(machine.stalled_until) + random.between(latency, 4 * latency);
            let position = machine.disk.written();
            self.later(id, done, Local::Synced(position));
        }
    }
}
