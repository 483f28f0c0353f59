//! What work costs, in an overload scenario.
//!
//! A node has one processor, and runs as it does in the server's driver. An iteration takes in all the input that has
//! come, and flushes the node once. Its effects leave when it is over, and whatever comes meanwhile waits for the next.
//! Clients' requests wait in a queue of their own, of which an iteration takes only so much.

use becalm_node::flow_control::Queue;
use becalm_node::sim_hooks::messages_in;
use becalm_node::{Effect, MILLISECOND, Micros, NodeId, RequestId, RoleId, Time};

use super::machine::{Local, Machine};
use super::pacer::Pacer;
use super::{Event, World};

type Nanos = u64;

/// Costs on a real machine, where an answer takes about 28 µs in all. A request's is that of reading it, running its
/// flow and responding. Messages, packets and bytes are paid for at both ends, and bytes also when they are logged.
const REQUEST: Nanos = 12_000;
const REFUSAL: Nanos = 9_000;
const MESSAGE: Nanos = 1_200;
const PACKET: Nanos = 500;
const BYTE: Nanos = 2;

/// How many times slower than a real one a storage node is, so that hundreds of requests a second are too many for it.
/// A gateway is slowed less, since it stands for all those that it takes to read three times what the shards can serve.
pub const STORAGE_SLOWDOWN: u64 = 300;
pub const GATEWAY_SLOWDOWN: u64 = 8;

/// An iteration takes no more of the clients' requests once it has this much to do.
const ENOUGH: Micros = 2 * MILLISECOND;

#[derive(Default)]
pub struct Cpu {
    pub slowdown: u64,
    /// Whether the node is paced as in the server. Each process then gets a `pacer` in its first iteration.
    pub is_paced: bool,
    pub pacer: Option<Pacer>,
    inbox: Vec<Event>,
    requests: Queue<RequestId>,
    /// What the node has asked for in this iteration. Traces are not held back.
    pub effects: Vec<Effect>,
    /// When the iteration that is under way will end.
    busy_until: Option<Micros>,
    pub last_iteration: Micros,
    /// How much longer that one took, because the process was paused.
    pub stalled: Micros,
    ended_at: Micros,
    /// The length of all iterations so far.
    pub worked: Micros,
    /// The most that the node's account of memory has held at the end of one.
    pub most_memory: usize,
}

impl Cpu {
    /// Drops all that a process which has ended had yet to do.
    pub fn clear(&mut self) {
        (self.inbox, self.requests, self.effects, self.busy_until, self.last_iteration) = Default::default();
        (self.pacer, self.stalled) = (None, 0);
    }

    /// A processor like this one, with nothing to do.
    pub fn another(&self) -> Cpu {
        Cpu { slowdown: self.slowdown, is_paced: self.is_paced, ..Cpu::default() }
    }

    fn takes(&self, work: Nanos) -> Micros {
        work * self.slowdown / 1000
    }
}

impl World<'_> {
    /// Keeps an input for the next iteration of a node that has a processor. Any other event is given back.
    pub(super) fn hold_input(&mut self, event: Event) -> Option<Event> {
        let id = match event {
            Event::Local(_, Local::Wake | Local::IterationEnds) => return Some(event),
            Event::Packet { to, .. } => to,
            Event::Local(process, _) => process.node,
            _ => return Some(event),
        };
        let machine = &mut self.machines[id as usize];
        let Some(cpu) = machine.cpu.as_mut().filter(|_| machine.node.is_some()) else { return Some(event) };
        if let Some(pacer) = &mut cpu.pacer {
            // Each packet and request stands for as many as the node is slower.
            match &event {
                Event::Packet { bytes, .. } => (0..cpu.slowdown).for_each(|_| pacer.intake.packet(bytes.len())),
                Event::Local(_, Local::Request(_)) => pacer.intake.small(cpu.slowdown as usize),
                Event::Local(_, Local::Synced(_)) => pacer.handle_synced(),
                _ => {}
            }
        }
        match event {
            Event::Local(_, Local::Request(attempt)) => cpu.requests.push(Time(self.now), 0, attempt),
            _ => cpu.inbox.push(event),
        }
        self.wake(id, self.now);
        None
    }

    pub(super) fn begin_iteration(&mut self, id: NodeId) {
        if self.cpu(id).busy_until.is_some() {
            return;
        }
        if let Machine { cpu: Some(cpu @ Cpu { is_paced: true, .. }), node: Some(node), clock, .. } =
            &mut self.machines[id as usize]
        {
            let (layout, roles) = (&self.layout, self.scenario.variant.schema.roles.len() as RoleId);
            let shard = layout.shard_and_index(id).map(|(shard, _)| shard);
            let is_shared = || (0..roles).filter(|&role| shard.is_some_and(|it| layout.hosts(it, role))).count() > 1;
            let pacer = cpu.pacer.get_or_insert_with(|| Pacer::new(shard.is_some() && !node.has_groups(), is_shared()));
            pacer.begin_iteration(Time(clock.read(self.now)));
        }
        let mut work = 0;
        for event in std::mem::take(&mut self.cpu(id).inbox) {
            work += if let Event::Packet { bytes, .. } = &event { cost_of(bytes) } else { 0 };
            self.deliver_event(event);
        }
        work += self.take_requests(id);
        let delay = self.cpu(id).last_iteration;
        self.flush_after(id, delay);
        let rest = self.now - self.cpu(id).ended_at;
        self.machines[id as usize].node.iter_mut().for_each(|node| node.report_rest(rest));
        let memory = self.machines[id as usize].node.as_mut().map_or(0, |node| node.memory().total());
        let cpu = self.cpu(id);
        for effect in &cpu.effects {
            match effect {
                Effect::Send { packet, .. } => work += cost_of(packet),
                Effect::Append { batch, .. } => work += PACKET + BYTE * batch.len() as u64,
                _ => {}
            }
        }
        let takes = cpu.takes(work);
        (cpu.last_iteration, cpu.worked, cpu.most_memory) = (takes, cpu.worked + takes, cpu.most_memory.max(memory));
        self.end_iteration_at(id, self.now + takes);
    }

    fn end_iteration_at(&mut self, id: NodeId, at: Micros) {
        self.cpu(id).busy_until = Some(at);
        self.later(id, at, Local::IterationEnds);
    }

    /// Makes a node faster at once, even in the middle of an iteration.
    pub(super) fn speed_up(&mut self, id: NodeId, slowdown: u64) {
        let (now, cpu) = (self.now, self.cpu(id));
        let before = std::mem::replace(&mut cpu.slowdown, slowdown);
        if let Some(until) = cpu.busy_until.filter(|_| slowdown < before) {
            let left = (until - now) * slowdown / before;
            cpu.last_iteration -= until - now - left;
            self.end_iteration_at(id, now + left);
        }
    }

    /// Refuses the requests that have waited too long, and hands the node some others. Returns what that cost.
    fn take_requests(&mut self, id: NodeId) -> Nanos {
        let (now, mut work) = (Time(self.now), 0);
        while self.cpu(id).takes(work) < ENOUGH {
            if let Some((_, attempt)) = self.cpu(id).requests.pop_expired(now) {
                self.turn_away(attempt);
                work += REFUSAL;
            } else if let Some((since, attempt)) = self.cpu(id).requests.pop(now) {
                work += if self.admit(id, attempt, now - since) { REQUEST } else { REFUSAL };
            } else {
                break;
            }
        }
        work
    }

    pub(super) fn end_iteration(&mut self, id: NodeId) {
        let now = self.now;
        let Some(until) = self.cpu(id).busy_until.take_if(|until| *until <= now) else { return };
        self.cpu(id).stalled = now - until;
        self.machines[id as usize].wakes = Micros::MAX;
        let cpu = self.cpu(id);
        cpu.ended_at = now;
        let (mut effects, has_input) =
            (std::mem::take(&mut cpu.effects), !cpu.inbox.is_empty() || !cpu.requests.is_empty());
        if let Machine { cpu: Some(Cpu { pacer: Some(pacer), inbox, .. }), node: Some(node), clock, .. } =
            &mut self.machines[id as usize]
        {
            let round_trip = self.links.as_ref().map_or(0, |links| 2 * links.hop);
            pacer.end_iteration(Time(clock.read(now)), node, round_trip, &mut effects);
            if inbox.iter().any(|event| matches!(event, Event::Local(_, Local::Synced(_)))) {
                pacer.handle_synced();
            }
            let next_sync = clock.when_it_shows(pacer.next_sync().0);
            self.wake(id, next_sync.max(now));
        }
        self.perform_held(id, effects);
        self.wake_for_timer(id);
        if has_input {
            self.wake(id, self.now);
        }
    }

    pub(super) fn cpu(&mut self, id: NodeId) -> &mut Cpu {
        self.machines[id as usize].cpu.as_mut().expect("the node has a processor")
    }
}

fn cost_of(packet: &[u8]) -> Nanos {
    PACKET + MESSAGE * messages_in(packet) as u64 + BYTE * packet.len() as u64
}
