//! The host of one node: it does for the node what the server does, with a simulated disk and clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use becalm_node::{
    CallId, Config, Effect, Input, Layout, MILLISECOND, Micros, Node, NodeId, Partition, Position, Program, RequestId,
    Run, SECOND, Status, Time, Trace,
};

use super::clock::Clock;
use super::cpu::Cpu;
use super::disk::Disk;
use super::request_ids::RequestIds;
use super::rollback::{Forgotten, Recording, Step};
use super::{Event, Purpose, World};
use crate::Violation;
use crate::history::{Entry, Process};
use crate::random::Random;
use crate::release::{Release, with_bound_secrets};
use crate::scenario::{FaultKind, Scenario};

/// How long a node goes on being told the same delay.
const SPELL: Micros = 500 * MILLISECOND;

pub struct Machine {
    /// False for an heir that is yet to be built, and for a source that has been erased.
    pub exists: bool,
    /// The node of the first layout on whose machine this one is.
    pub ancestor: NodeId,
    takes_requests: bool,
    /// The latest layout that it has been given.
    pub layout: Arc<Layout>,
    /// What it runs, or will run when it is started.
    pub release: Release,
    /// Whether its latest process runs the optimised build.
    pub is_optimised: bool,
    /// `None` while it is down.
    pub node: Option<Node>,
    pub process: Process,
    /// When its latest process began to work, or was last seen on probation.
    pub started_at: Micros,
    pub disk: Disk,
    /// Whether it, or a source of which it is the heir, has ever lost its memory anchor, or had an older anchor mounted.
    pub has_rebooted: bool,
    /// `None` if work takes no time, as it does in all but an overload scenario.
    pub cpu: Option<Cpu>,
    pub clock: Clock,
    /// The clock that a new process would find, while a fault keeps it wrong.
    pub wrong_clock: Option<Clock>,
    /// `Micros::MAX` if its process's clock is wrong now.
    pub clock_wrong_until: Micros,
    /// All that faults have made it jump ahead by.
    pub clock_jumped: Micros,
    /// Packets wait for a node that is paused, and are lost on one that is deaf.
    pub paused_until: Micros,
    pub deaf_until: Micros,
    pub stalled_until: Micros,
    pub disk_fails: bool,
    /// The longer lifetimes that its process has been told to keep.
    pub lengthened: Vec<(becalm_node::Expiring, Micros)>,
    /// By sender: when the latest packet that has reached this process was sent, and in which incarnation.
    pub heard: BTreeMap<NodeId, (Micros, Option<u64>)>,
    pub request_ids: RequestIds,
    syncing: bool,
    /// When it is next flushed. A `Wake` for any other time is stale.
    pub wakes: Micros,
    /// Kept only if some fault will need the process's memory as it once was.
    pub recording: Option<Recording>,
    pub revived_in_a_step: BTreeSet<Run>,
    pub forgotten: Forgotten,
}

/// Something that happens to one process.
pub enum Local {
    Wake,
    IterationEnds,
    Request(RequestId),
    HangUp(RequestId),
    Synced(Position),
    CheckpointWritten,
    Checkpointed,
    Fetched(Vec<u8>, Option<Vec<u8>>),
    DiskFailed,
    Disconnected(NodeId),
    Called(CallId, Option<becalm_node::CallResponse>),
    /// The attempt has failed, and its host knows that it has not left.
    NotSent(CallId),
}

impl Machine {
    pub fn new(node: NodeId, scenario: &Scenario) -> Machine {
        Machine {
            exists: true,
            takes_requests: scenario.http_nodes.contains(&node),
            ..Machine::absent(node, &scenario.layout)
        }
    }

    /// An heir's clock is sound. But it goes on from its sources', so their faults count as its own.
    pub fn heir<'a>(
        node: NodeId,
        layout: &Arc<Layout>,
        now: Micros,
        sources: impl DoubleEndedIterator<Item = &'a Machine>,
    ) -> Machine {
        sources.rfold(Machine::absent(node, layout), |heir, source| Machine {
            exists: true,
            ancestor: source.ancestor,
            release: source.release,
            cpu: source.cpu.as_ref().map(Cpu::another),
            has_rebooted: heir.has_rebooted || source.has_rebooted,
            takes_requests: heir.takes_requests || source.takes_requests,
            clock_wrong_until: heir.clock_wrong_until.max(source.clock_wrong_until.min(now)),
            clock_jumped: heir.clock_jumped + source.clock_jumped,
            ..heir
        })
    }

    pub fn absent(node: NodeId, layout: &Arc<Layout>) -> Machine {
        Machine {
            exists: false,
            ancestor: node,
            takes_requests: false,
            layout: layout.clone(),
            release: Release::FIRST,
            is_optimised: true,
            node: None,
            process: Process { node, starts: 0 },
            started_at: 0,
            disk: Disk::default(),
            has_rebooted: false,
            cpu: None,
            clock: Clock::RIGHT,
            wrong_clock: None,
            clock_wrong_until: 0,
            clock_jumped: 0,
            paused_until: 0,
            deaf_until: 0,
            stalled_until: 0,
            disk_fails: false,
            lengthened: Vec::new(),
            heard: BTreeMap::new(),
            request_ids: RequestIds::default(),
            syncing: false,
            wakes: Micros::MAX,
            recording: None,
            revived_in_a_step: BTreeSet::new(),
            forgotten: Forgotten::default(),
        }
    }

    pub fn is_up(&self) -> bool {
        self.node.is_some()
    }

    pub fn status(&self, now: Micros) -> Option<Status> {
        Some(self.node.as_ref()?.status(Time(self.clock.read(now))))
    }

    pub fn record(&mut self, now: Micros, step: impl FnOnce() -> Step) {
        if let Some(recording) = &mut self.recording {
            recording.steps.push((self.clock.read(now), step()));
        }
    }
}

impl World<'_> {
    pub(super) fn start(&mut self, id: NodeId) {
        self.note_served(self.machines[id as usize].release.served());
        let is_optimised = self.choose_build(id);
        let version = self.scenario.variant.build(self.machines[id as usize].release);
        let code = if is_optimised { version.optimised } else { version.unoptimised };
        let layout = &self.layout;
        let shard = layout.shard_and_index(id).map(|(shard, _)| shard);
        let roles = (0..).take(code.roles.len()).filter(|&role| shard.is_some_and(|it| layout.hosts(it, role)));
        let program = match Vec::from_iter(roles)[..] {
            [] => code.gateway,
            [role] => code.roles[usize::from(role)],
            _ => version.all_roles[usize::from(is_optimised)],
        };
        self.start_with(id, program);
    }

    pub(super) fn start_with(&mut self, id: NodeId, program: &'static Program) {
        let (scenario, random) = (self.scenario, &mut self.random(Purpose::Start, id.into()));
        let release = self.machines[id as usize].release;
        let is_replica = self.layout.shard_and_index(id).is_some();
        let config = Config {
            front: is_replica && self.machines[id as usize].takes_requests,
            near: if scenario.has_cells {
                crate::scenario::cells::near(random, &self.layout, id)
            } else {
                Default::default()
            },
            // The id that is kept for reading the final state runs no node until then, as a hub does not.
            non_witnesses: (scenario.machines as NodeId..scenario.layout.nodes as NodeId).collect(),
            node: id,
            layout: self.machines[id as usize].layout.clone(),
            cluster: "sim".to_owned(),
            settings: with_bound_secrets(program, release, |it| scenario.variant.settings_of_build(it)),
            version: Some(scenario.variant.served(release).schema.version),
            seed: random.seed(),
            tuning: super::clock::tuning_for(scenario),
            bare_addresses: Default::default(),
            trace: true,
        };
        let mut faults = scenario.targeted.iter().flat_map(|targeted| &targeted.faults);
        let is_recorded = faults.any(|fault| matches!(fault.kind, FaultKind::RollBack { node, with_memory: true, .. } if self.present_node(node) == id));
        let machine = &mut self.machines[id as usize];
        machine.heard.clear();
        let profile = &self.fault_phase.profile;
        let shown_before = machine.clock.read(self.now);
        machine.set_clock(self.now, Clock::roughly_right(random, profile.skew));
        if self.in_fault_phase && profile.start_latency > 0 {
            machine.paused_until = self.now + random.between(0, profile.start_latency);
            machine.deaf_until = if random.chance(0.5) { machine.paused_until } else { 0 };
            self.counts.add("world: slow starts", 1);
        }
        machine.started_at = self.now.max(machine.paused_until);
        let now = machine.clock.read(self.now);
        machine.recording = is_recorded.then(|| Recording::begin(now, program, config.clone(), &machine.disk));
        let disk = is_replica.then(|| machine.disk.recover());
        machine.node = Some(Node::start(Time(now), program, config, disk));
        if machine.process.starts > 0 && now > shown_before {
            self.record(Entry::ClockLeapt(id, now - shown_before));
        }
        self.perform_effects(id);
        self.wake(id, self.now);
    }

    /// Gives the process that would follow, for [`Event::Restart`].
    pub(super) fn crash(&mut self, random: &mut Random, id: NodeId) -> Process {
        let machine = &mut self.machines[id as usize];
        machine.node = None;
        machine.lengthened.clear();
        machine.process.starts += 1;
        machine.request_ids = RequestIds::default();
        machine.cpu.iter_mut().for_each(Cpu::clear);
        machine.heard.clear();
        (machine.deaf_until, machine.recording, machine.revived_in_a_step, machine.forgotten) = Default::default();
        (machine.paused_until, machine.disk_fails, machine.syncing, machine.wakes) = (0, false, false, Micros::MAX);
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
        self.handle_in(id, None, input)
    }

    pub(super) fn handle_in(&mut self, id: NodeId, partition: Option<Partition>, input: Input) {
        self.look_for_doubt(id);
        self.restrain(id);
        let machine = &mut self.machines[id as usize];
        if machine.node.as_ref().is_some_and(Node::is_on_probation) {
            machine.started_at = machine.started_at.max(self.now);
        }
        let input = if self.reuses_ids { machine.request_ids.translate_input(input) } else { Some(input) };
        let Some(input) = input else { return };
        let proposal_interval = self.fault_phase.profile.proposal_interval;
        let has_several_groups = machine.node.as_ref().is_some_and(Node::has_several_groups);
        let epoch = if has_several_groups { self.fault_phase.profile.epoch } else { 0 };
        if proposal_interval > 0 || epoch > 0 {
            machine.record(self.now, || Step::Pace { proposal_interval, epoch });
        }
        machine.record(self.now, || Step::of(&input).within(partition));
        let Some(node) = &mut machine.node else { return };
        if !machine.cpu.as_ref().is_some_and(|cpu| cpu.is_paced) {
            node.space_proposals(proposal_interval);
            node.keep_epochs(epoch);
        }
        node.handle_in(Time(machine.clock.read(self.now)), partition, input);
        self.perform_effects(id);
        self.wake(id, self.now + self.fault_phase.profile.batching);
    }

    pub(super) fn flush(&mut self, id: NodeId) {
        self.spend_numbers(id);
        self.flush_after(id, self.delay_to_report(id));
    }

    /// Flushes the node, and tells it that its last iteration took this long.
    pub(super) fn flush_after(&mut self, id: NodeId, delay: Micros) {
        self.restrain(id);
        let machine = &mut self.machines[id as usize];
        machine.record(self.now, || Step::Flush { delay });
        let Some(node) = &mut machine.node else { return };
        node.report_iteration(delay + machine.cpu.as_ref().map_or(0, |cpu| cpu.stalled), delay);
        node.flush(Time(machine.clock.read(self.now)));
        machine.wakes = Micros::MAX;
        self.perform_effects(id);
        self.wake_for_timer(id);
    }

    pub(super) fn wake_for_timer(&mut self, id: NodeId) {
        let Machine { node: Some(node), clock, .. } = &self.machines[id as usize] else { return };
        self.wake(id, clock.when_it_shows(node.next_timer().0).max(self.now));
    }

    /// Iterations take no time here, but in some spells a node is told that they take long.
    fn delay_to_report(&self, id: NodeId) -> Micros {
        let random = &mut Random::of(&[self.scenario.seed, self.now / SPELL, Purpose::Delay as u64, id.into()]);
        let is_busy = self.in_fault_phase && random.chance(self.fault_phase.profile.busy_rate);
        if is_busy { random.span(20 * MILLISECOND, SECOND) } else { 0 }
    }

    /// Has the node flushed by then, at the latest.
    pub(super) fn wake(&mut self, id: NodeId, at: Micros) {
        let machine = &mut self.machines[id as usize];
        let pacer = machine.cpu.as_ref().and_then(|cpu| cpu.pacer.as_ref());
        let at = pacer.map_or(at, |pacer| at.max(machine.clock.when_it_shows(pacer.sleeps_until.0)));
        if machine.is_up() && at < machine.wakes {
            machine.wakes = at;
            self.later(id, at, Local::Wake);
        }
    }

    pub(super) fn later(&mut self, id: NodeId, at: Micros, local: Local) {
        self.schedule(at, Event::Local(self.machines[id as usize].process, local));
    }

    pub(super) fn handle_local(&mut self, process: Process, local: Local) {
        let id = process.node;
        let machine = &mut self.machines[id as usize];
        if !machine.is_up() || machine.process != process {
            return;
        }
        match local {
            Local::Wake if machine.wakes > self.now => {}
            Local::Wake if machine.cpu.is_some() => self.begin_iteration(id),
            Local::Wake => self.flush(id),
            Local::IterationEnds => self.end_iteration(id),
            Local::HangUp(attempt) if machine.cpu.is_some() => self.handle(id, Input::HungUp { id: attempt }),
            Local::Request(attempt) => self.ask(id, attempt),
            Local::HangUp(attempt) => self.hang_up(id, attempt),
            Local::Synced(_) | Local::CheckpointWritten if machine.disk_fails => {
                self.later(id, self.now, Local::DiskFailed);
            }
            Local::Synced(position) => {
                machine.disk.sync(position);
                machine.syncing = false;
                self.handle(id, Input::Synced(position));
            }
            Local::CheckpointWritten => {
                machine.record(self.now, || Step::CheckpointWritten);
                machine.disk.finish_checkpoint();
                self.counts.add("world: checkpoints", 1);
                self.later(id, self.now + self.fault_phase.profile.disk_latency, Local::Checkpointed);
            }
            Local::Checkpointed => self.handle(id, Input::Checkpointed),
            Local::Fetched(key, value) => {
                self.counts.add("world: cold keys fetched", 1);
                self.handle(id, Input::Fetched { key: &key, value: value.as_deref() });
            }
            Local::Disconnected(peer) => self.handle(id, Input::Disconnected { peer }),
            Local::DiskFailed => self.handle(id, Input::DiskFailed),
            Local::NotSent(call) => {
                let failure = becalm_node::NoResponse { has_not_left: true, ..Default::default() };
                self.handle(id, Input::Called { id: call, response: Err(failure) })
            }
            Local::Called(call, response) => {
                self.handle(id, Input::Called { id: call, response: response.ok_or_else(Default::default) })
            }
        }
    }

    fn perform_effects(&mut self, id: NodeId) {
        let random = &mut self.random(Purpose::Effects, id.into());
        self.watch_cut(id);
        while let Some(mut effect) = self.machines[id as usize].node.as_mut().and_then(Node::poll_effect) {
            if self.reuses_ids {
                self.machines[id as usize].request_ids.translate_effect(&mut effect);
            }
            if self.machines[id as usize].forgotten.rename(&mut effect) {
                self.counts.add("world: a resumed leader used a number again", 1);
            }
            if matches!(effect, Effect::Trace(_)) && self.is_after_cut(id) {
                continue;
            }
            match &mut self.machines[id as usize].cpu {
                Some(cpu) if !matches!(effect, Effect::Trace(_)) => cpu.effects.push(effect),
                _ => self.perform(random, id, effect),
            }
        }
        self.pin_for_cut(id);
        self.look_for_doubt(id);
        self.begin_sync(random, id);
    }

    /// Performs the effects of an iteration that has taken time.
    pub(super) fn perform_held(&mut self, id: NodeId, effects: Vec<Effect>) {
        let random = &mut self.random(Purpose::Effects, id.into());
        effects.into_iter().for_each(|effect| self.perform(random, id, effect));
        self.begin_sync(random, id);
    }

    fn perform(&mut self, random: &mut Random, id: NodeId, effect: Effect) {
        let latency = self.fault_phase.profile.disk_latency;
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
            Effect::Warm { name, .. } => {
                self.later(id, self.now + random.span(latency, 4 * latency), Local::Fetched(name.0, None));
            }
            Effect::Fetch(keys) => {
                for key in keys {
                    let value = self.machines[id as usize].disk.stored(&key);
                    self.later(id, self.now + random.span(latency, 4 * latency), Local::Fetched(key.0, Some(value)));
                }
            }
            Effect::Call { id, idempotency_key, call, headers } => {
                self.call(random, (process, id), idempotency_key, call, headers)
            }
            // Every simulated call ends within a few seconds anyway.
            Effect::Abandon(_) => {}
            // No simulated recovery forgets what a majority has acknowledged.
            Effect::Notice(notice) if notice.contains("has forgotten a fence") => {
                self.violation = Some(Violation::new("a committed seal is made", format!("node {id} says: {notice}")))
            }
            Effect::Notice(notice) | Effect::Warning(notice) => {
                self.unsent_calls.follow_notice(id, &notice);
                let founded = self.layout.shard_and_index(id).filter(|_| notice.starts_with("founds"));
                founded.into_iter().for_each(|(shard, _)| self.doubts.note_founding(shard));
                for shard in founded.map(|(shard, _)| self.ancestry(shard)).unwrap_or_default() {
                    self.flows.limits.note_founding(shard);
                    self.record(Entry::Founded(shard));
                }
                self.remark(format!("node {id} says: {notice}"))
            }
            Effect::Trace(Trace::FencedToExpire(fence)) => self.note_fence_to_expire(fence),
            Effect::Trace(trace) if let Err(violation) = self.doubts.follow(&trace) => self.violation = Some(violation),
            Effect::Trace(trace) if let Some(entry) = machine.second_end(&trace) => self.record(entry),
            Effect::Trace(trace) if self.flows.follow(self.now, id, &trace, self.isolated.contains(&id)) => {
                self.note_timekeepers(id, &trace);
                self.unsent_calls.follow_trace(process, &trace);
                self.note_builds(id, &trace);
                self.follow_seals(&trace);
                self.trigger_faults(id, &trace);
                self.note_timing_of_merge(id, &trace);
                self.record(Entry::Traced(process, trace))
            }
            Effect::Trace(_) => {}
        }
    }

    /// There is one sync at a time, for all that was written before it began.
    fn begin_sync(&mut self, random: &mut Random, id: NodeId) {
        let latency = self.fault_phase.profile.disk_latency;
        let machine = &mut self.machines[id as usize];
        if !machine.syncing && machine.disk.written() > machine.disk.synced() {
            machine.syncing = true;
            let done = self.now.max(machine.stalled_until) + self.fault_phase.profile.draw(random, latency);
            let position = machine.disk.written();
            self.later(id, done, Local::Synced(position));
        }
    }
}
