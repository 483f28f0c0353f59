//! The simulated world: a queue of events in time, and the machines, clients and service that they happen to.

mod builds;
mod clients;
mod clock;
mod cpu;
mod crowd;
mod cuts;
mod disk;
mod doubts;
mod ends;
mod expiry;
mod failover;
mod flows;
mod guards;
mod inject;
mod inspect;
mod lifetimes;
mod limits;
mod lineage;
mod machine;
mod network;
mod numbers;
mod operator;
mod orphans;
mod overload;
mod pacer;
mod phases;
mod reboots;
mod recuts;
mod replacement;
mod request_ids;
mod rollback;
mod service;
mod unsent_calls;
mod volumes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use becalm_node::{Anchor, GroupId, Micros, NodeId, Run, Shard};

pub use clock::DRIFT;
pub use cpu::STORAGE_SLOWDOWN;
pub use inspect::inspection_route;
pub use service::LATEST_ARRIVAL;

use crate::history::{Entry, History, Process};
use crate::random::Random;
use crate::scenario::{FaultPhase, Scenario};
use crate::{Counts, ProgramUnderTest, Traffic, Violation};
use clients::Clients;
use crowd::{Crowd, Move};
use disk::Backup;
use flows::Flows;
use inject::Recovery;
use machine::{Local, Machine};
use network::Barrier;
use orphans::Seals;
use replacement::Replacement;
use rollback::{Unaware, VmImage};
use service::{Delivery, Service};

pub struct World<'s> {
    under_test: &'s ProgramUnderTest,
    scenario: &'s Scenario<'s>,
    /// The fault phase that is running, or that ran last.
    fault_phase: &'s FaultPhase,
    now: Micros,
    /// The scheduled events, ordered by time and then by when they were scheduled. The last field indexes `events`.
    queue: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    events: slab::Slab<Event>,
    scheduled: u64,
    /// The latest layout. A machine may have an earlier one.
    layout: std::sync::Arc<becalm_node::Layout>,
    recuts: recuts::Recuts,
    cuts: cuts::Cuts,
    machines: Vec<Machine>,
    clients: Clients<'s>,
    crowd: Crowd<'s>,
    flows: Flows,
    /// For each unfinished workflow, whether the optimised build began it.
    began_optimised: BTreeMap<Run, bool>,
    seals: Seals,
    service: Service,
    unsent_calls: unsent_calls::UnsentCalls,
    /// Whether the fault profile's rates apply.
    in_fault_phase: bool,
    guards: guards::Guards,
    fault_phase_ends: Micros,
    /// The time from which no fault that is known so far is active, apart from wrong clocks.
    fair_from: Micros,
    /// When each group was last seen with too few voters to have a leader.
    lacked_voters_at: BTreeMap<GroupId, Micros>,
    doubts: doubts::Doubts,
    /// The indexes of the faults that are waiting for their triggers.
    armed: Vec<usize>,
    barriers: Vec<Barrier>,
    /// The nodes that are cut off from all others. They stay so until the liveness phase has ended.
    isolated: BTreeSet<NodeId>,
    /// The shards that are still recovering, and why. No disk fault hits them, since it could lose acknowledged data.
    recovery: BTreeMap<Shard, Recovery>,
    /// Copies of disks, keyed by the index of the fault that will restore them.
    backups: BTreeMap<usize, BTreeMap<NodeId, Backup>>,
    vm_image: Option<VmImage>,
    unaware: Option<Unaware>,
    /// The data and the anchor of each replica, from when its volume was last mounted.
    unmounted: BTreeMap<NodeId, (Backup, Option<Anchor>)>,
    replacement: Option<Replacement>,
    violation: Option<Violation>,
    /// Whether hosts give a request an id that an earlier one has had. See `request_ids`.
    pub reuses_ids: bool,
    /// Whether leaders are put near the end of their numbers. See `numbers`.
    pub spends_numbers: bool,
    /// Whether the operator ends the workflows whose version is missing, before it brings that back.
    pub ends_stranded: bool,
    /// Whether packets ignore the latency of the fault phase's profile.
    is_network_fast: bool,
    long_links: Option<network::LongLinks>,
    links: Option<network::Links>,
    /// Whether shards are split and merged. See `recuts`.
    pub has_recuts: bool,
    /// Whether backups are taken and restored. See `cuts`.
    pub has_backups: bool,
    /// The times of the cuts that are known to fail, and so are not to be restored.
    pub failed_cuts: Vec<Micros>,
    pub history: History<'s>,
    pub counts: Counts,
    pub traffic: Traffic,
}

enum Event {
    Packet {
        from: NodeId,
        to: NodeId,
        /// When it was sent, and in which incarnation of its sender.
        sent: (Micros, Option<u64>),
        bytes: Vec<u8>,
    },
    /// An event inside one process. It is dropped if that process has ended by then.
    Local(Process, Local),
    /// Starts the node again, unless that has happened since this process ended.
    Restart(Process),
    /// Injects the scenario's fault with this index, which this node may have triggered.
    Inject(usize, Option<NodeId>),
    /// The fault with this index begins to wait for its trigger.
    Arm(usize),
    BackUp(usize),
    /// The end of a fault that does not end by itself.
    Lift(usize, NodeId),
    /// A draining process is asked whether it may stop, which it must by this time.
    StopIfDrained(Process, Micros),
    /// The client with this index sends its request, or sends it again.
    Attempt(usize),
    Crowd(Move),
    Recut,
    Cut,
    Call(Box<Delivery>),
}

/// The most events allowed at one instant. More mean that some node keeps asking to be woken at once.
const LIVELOCK: usize = 100_000;

impl<'s> World<'s> {
    pub fn new(under_test: &'s ProgramUnderTest, scenario: &'s Scenario<'s>) -> World<'s> {
        World {
            under_test,
            scenario,
            fault_phase: &scenario.fault_phase,
            now: 0,
            queue: BinaryHeap::new(),
            events: slab::Slab::new(),
            scheduled: 0,
            machines: (0..scenario.machines as NodeId).map(|node| Machine::new(node, scenario)).collect(),
            layout: scenario.layout.clone(),
            recuts: Default::default(),
            has_recuts: false,
            cuts: Default::default(),
            has_backups: false,
            failed_cuts: Vec::new(),
            clients: Clients::default(),
            crowd: Crowd::default(),
            flows: Flows::default(),
            began_optimised: BTreeMap::new(),
            seals: Seals::default(),
            service: Service::default(),
            unsent_calls: Default::default(),
            in_fault_phase: false,
            guards: Default::default(),
            fault_phase_ends: 0,
            fair_from: 0,
            lacked_voters_at: BTreeMap::new(),
            doubts: Default::default(),
            armed: Vec::new(),
            barriers: Vec::new(),
            isolated: BTreeSet::new(),
            recovery: scenario.layout.shards().map(|shard| (shard, Recovery::Forming)).collect(),
            backups: BTreeMap::new(),
            vm_image: None,
            unaware: None,
            unmounted: BTreeMap::new(),
            replacement: None,
            violation: None,
            reuses_ids: false,
            spends_numbers: false,
            ends_stranded: false,
            is_network_fast: false,
            long_links: None,
            links: None,
            history: History::new(),
            counts: Counts::default(),
            traffic: Traffic { nodes: scenario.machines as u64, ..Traffic::default() },
        }
    }

    fn schedule(&mut self, at: Micros, event: Event) {
        self.scheduled += 1;
        self.queue.push(Reverse((at.max(self.now), self.scheduled, self.events.insert(event))));
    }

    fn advance(&mut self, by: Micros) -> Result<(), Violation> {
        let (until, mut at_this_instant) = (self.now + by, 0);
        while let Some(&Reverse((at, _, index))) = self.queue.peek().filter(|next| next.0.0 <= until) {
            self.queue.pop();
            at_this_instant = if at == self.now { at_this_instant + 1 } else { 0 };
            self.now = at;
            let event = self.events.remove(index);
            self.handle_event(event);
            if at_this_instant > LIVELOCK {
                return Err(Violation::new("time passes", "a node keeps asking to be woken at once"));
            }
            self.violation.take().map_or(Ok(()), Err)?;
        }
        self.now = until;
        Ok(())
    }

    fn handle_event(&mut self, event: Event) {
        if let Event::Packet { from, to, sent, .. } = event
            && (Some(sent.0) <= self.cuts.restored_at
                || self.machines[to as usize].deaf_until > self.now
                || self.unaware.as_ref().is_some_and(|it| it.misses(self.now, from, to)))
        {
            return;
        }
        if let Event::Packet { to: node, .. } | Event::Local(Process { node, .. }, _) = event {
            let resumes = self.machines[node as usize].paused_until;
            if resumes > self.now {
                return self.schedule(resumes, event);
            }
        }
        if let Some(event) = self.hold_input(event) {
            self.deliver_event(event);
        }
    }

    fn deliver_event(&mut self, event: Event) {
        match event {
            Event::Packet { from, to, sent, bytes } => {
                let heard = self.machines[to as usize].heard.entry(from).or_default();
                *heard = sent.max(*heard);
                self.note_late_reading(from, to, sent.0);
                self.handle(to, becalm_node::Input::Packet { from, bytes: &bytes })
            }
            Event::Local(process, local) => self.handle_local(process, local),
            Event::Restart(process) => self.restart(process),
            Event::Inject(index, triggered_by) => self.inject(index, triggered_by),
            Event::Arm(index) => self.armed.push(index),
            Event::BackUp(index) => self.back_up(index),
            Event::Lift(index, node) => self.lift(index, node),
            Event::StopIfDrained(process, until) => self.stop_if_drained(process, until),
            Event::Attempt(client) => self.attempt(client),
            Event::Recut => self.step_recuts(),
            Event::Cut => self.open_cut(),
            Event::Crowd(action) => self.handle_move(action),
            Event::Call(delivery) => self.deliver(*delivery),
        }
    }

    /// Returns a random generator for one purpose at this instant. It does not depend on what others have drawn, so
    /// removing one request or fault from a scenario disturbs the rest as little as possible.
    fn random(&self, purpose: Purpose, index: u64) -> Random {
        Random::of(&[self.scenario.seed, self.now, purpose as u64, index])
    }

    fn record(&mut self, entry: Entry<'s>) {
        self.history.push((self.now, entry));
    }

    fn remark(&mut self, remark: String) {
        self.record(Entry::Remark(remark));
    }
}

#[derive(Clone, Copy)]
enum Purpose {
    Start,
    Effects,
    Fault,
    Client,
    Service,
    DelayedPackets,
    Group,
    Build,
    HangUp,
    Delay,
    RequestId,
    Numbers,
    Recut,
    Cut,
}
