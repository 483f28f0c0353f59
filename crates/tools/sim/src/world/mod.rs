//! The simulated world: a queue of happenings in time, and the machines, clients and service that they happen to.

mod clients;
mod clock;
mod disk;
mod expiry;
mod flows;
mod inspect;
mod limits;
mod machine;
mod network;
mod operator;
mod phases;
mod replacement;
mod rollback;
mod service;
mod strike;
mod volumes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use becalm_node::{Anchor, Micros, NodeId, Shard};

pub use inspect::inspection_route;

use crate::history::{Entry, History, Process};
use crate::random::Random;
use crate::scenario::{Scenario, Storm};
use crate::{Counts, Subject, Traffic, Violation};
use clients::Clients;
use disk::Backup;
use flows::Flows;
use machine::{Local, Machine};
use network::Barrier;
use replacement::Replacement;
use rollback::{Snapshot, Unaware};
use service::{Delivery, Service};
use strike::Mending;

pub struct World<'s> {
    subject: &'s Subject,
    scenario: &'s Scenario<'s>,
    /// The one that rages, or that last did.
    storm: &'s Storm,
    now: Micros,
    /// By time, then by the order of scheduling; with a slot of `happenings`.
    queue: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    happenings: slab::Slab<Happening>,
    scheduled: u64,
    machines: Vec<Machine>,
    clients: Clients<'s>,
    flows: Flows,
    service: Service,
    /// Whether the climate's rates apply.
    stormy: bool,
    storm_ends: Micros,
    /// From this time on nothing is amiss, as far as is known, but for clocks.
    fair_from: Micros,
    /// When each shard was last seen with too few voters to have a leader.
    lacked_voters_at: BTreeMap<Shard, Micros>,
    barriers: Vec<Barrier>,
    /// Cut off from everyone, beyond the end of the storm.
    stranded: BTreeSet<NodeId>,
    /// Shards that cannot afford a bad disk.
    mending: BTreeMap<Shard, Mending>,
    /// By the index of the fault that will restore each.
    backups: BTreeMap<usize, BTreeMap<NodeId, Backup>>,
    snapshot: Option<Snapshot>,
    unaware: Option<Unaware>,
    /// The data and the anchor of each replica, from when its volume was last mounted.
    unmounted: BTreeMap<NodeId, (Backup, Option<Anchor>)>,
    replacement: Option<Replacement>,
    violation: Option<Violation>,
    pub history: History<'s>,
    pub counts: Counts,
    pub traffic: Traffic,
}

enum Happening {
    Packet {
        from: NodeId,
        to: NodeId,
        /// When it was sent, and in which incarnation of its sender.
        sent: (Micros, Option<u64>),
        bytes: Vec<u8>,
    },
    /// Lost if the process has ended by then.
    Local(Process, Local),
    /// Starts the node again, unless that has happened since this process ended.
    Restart(Process),
    /// By index, a fault of the scenario.
    Strike(usize),
    BackUp(usize),
    /// The end of a fault that does not end by itself.
    Lift(usize, NodeId),
    /// By index, a client.
    Attempt(usize),
    Call(Box<Delivery>),
}

/// So many happenings at one instant mean that some node's timer never moves on.
const LIVELOCK: usize = 100_000;

impl<'s> World<'s> {
    pub fn new(subject: &'s Subject, scenario: &'s Scenario<'s>) -> World<'s> {
        World {
            subject,
            scenario,
            storm: &scenario.storm,
            now: 0,
            queue: BinaryHeap::new(),
            happenings: slab::Slab::new(),
            scheduled: 0,
            machines: (0..scenario.layout.nodes as NodeId).map(Machine::new).collect(),
            clients: Clients::default(),
            flows: Flows::default(),
            service: Service::default(),
            stormy: false,
            storm_ends: 0,
            fair_from: 0,
            lacked_voters_at: BTreeMap::new(),
            barriers: Vec::new(),
            stranded: BTreeSet::new(),
            mending: scenario.layout.shards().map(|shard| (shard, Mending::Forming)).collect(),
            backups: BTreeMap::new(),
            snapshot: None,
            unaware: None,
            unmounted: BTreeMap::new(),
            replacement: None,
            violation: None,
            history: History::new(),
            counts: Counts::default(),
            traffic: Traffic { nodes: scenario.layout.nodes as u64, ..Traffic::default() },
        }
    }

    fn schedule(&mut self, at: Micros, happening: Happening) {
        self.scheduled += 1;
        self.queue.push(Reverse((at.max(self.now), self.scheduled, self.happenings.insert(happening))));
    }

    fn advance(&mut self, by: Micros) -> Result<(), Violation> {
        let (until, mut at_this_instant) = (self.now + by, 0);
        while let Some(&Reverse((at, _, slot))) = self.queue.peek().filter(|next| next.0.0 <= until) {
            self.queue.pop();
            at_this_instant = if at == self.now { at_this_instant + 1 } else { 0 };
            self.now = at;
            let happening = self.happenings.remove(slot);
            self.happen(happening);
            if at_this_instant > LIVELOCK {
                return Err(Violation::new("time passes", "a node keeps asking to be woken at once"));
            }
            self.violation.take().map_or(Ok(()), Err)?;
        }
        self.now = until;
        Ok(())
    }

    fn happen(&mut self, happening: Happening) {
        if let Happening::Packet { from, to, .. } = happening
            && (self.machines[to as usize].deaf_until > self.now
                || self.unaware.as_ref().is_some_and(|it| it.misses(self.now, from, to)))
        {
            return;
        }
        if let Happening::Packet { to: node, .. } | Happening::Local(Process { node, .. }, _) = happening {
            let resumes = self.machines[node as usize].paused_until;
            if resumes > self.now {
                return self.schedule(resumes, happening);
            }
        }
        match happening {
            Happening::Packet { from, to, sent, bytes } => {
                let heard = self.machines[to as usize].heard.entry(from).or_default();
                *heard = sent.max(*heard);
                self.handle(to, becalm_node::Input::Packet { from, bytes: &bytes })
            }
            Happening::Local(process, local) => self.happen_to(process, local),
            Happening::Restart(process) => self.restart(process),
            Happening::Strike(index) => self.strike(index),
            Happening::BackUp(index) => self.back_up(index),
            Happening::Lift(index, node) => self.lift(index, node),
            Happening::Attempt(client) => self.attempt(client),
            Happening::Call(delivery) => self.deliver(*delivery),
        }
    }

    /// Chance for one purpose at this instant, whatever has been drawn for others.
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
    Stragglers,
}
