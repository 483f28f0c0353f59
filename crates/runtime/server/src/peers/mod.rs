//! Packets between nodes, over TCP.
//!
//! The node's protocols expect loss and retry by themselves, so this layer prefers dropping a packet to delaying it. A
//! connection is made when there is something to send, and is used in both directions, so that replies carry TCP's
//! acknowledgements. The `router` says which connection a packet takes; this module keeps the connections.

mod allowance;
mod brake;
mod counts;
pub mod frame;
mod handshake;
#[cfg(test)]
mod hub_tests;
mod link;
mod parcel;
mod queue;
mod redial;
mod roster;
mod router;
#[cfg(test)]
mod tests;
mod tls;
mod watch;

use std::io::{self, ErrorKind};

use becalm_node::{MILLISECOND, NodeId, SECOND, Time};
use mio::Registry;
use mio::event::Event;
use mio::net::TcpListener;
use slab::Slab;

use crate::net::{self, LISTENER, Socket, Source};
use crate::place::Place;
use allowance::Allowance;
use brake::Brake;
use counts::Counts;
use link::{Link, Stage};
use redial::Redial;
use roster::{Hello, Roster};
use router::{Map, Router, Tie};

/// Beyond its own shard, a node dials this many peers at once and then one in each gap, as handshakes are dear.
const DIAL_BURST: u64 = 64;
const DIAL_GAP: Time = 3 * MILLISECOND;
/// A leaf that has been quiet writes to its hub this many times without waiting for company.
const HUB_BURST: u64 = 4;
/// A link between two leaves of different shards is closed when it has carried nothing for one whole such period.
const SWEEP_EVERY: Time = 5 * SECOND;
/// The most that is read from a link in one turn, and about the most that is written in one call.
const BUFFER_BYTES: usize = 256 << 10;
/// Each reason for refusing a peer is logged this often. One limit for all would let one stranger hide another.
const WARN_EVERY: Time = 30 * SECOND;
const MOST_WARNINGS: usize = 32;

pub type Deliver<'a> = dyn FnMut(NodeId, &[u8]) + 'a;

pub struct Peers {
    router: Router,
    roster: Roster,
    listener: TcpListener,
    may_accept: bool,
    peers: Vec<Peer>,
    links: Slab<Link>,
    /// The links that are not open yet, oldest first.
    opening: Vec<usize>,
    /// The links that may have something to do.
    ready: Vec<usize>,
    /// When a waiting peer may next be dialed or written to.
    next_attempt: Time,
    /// How many peers the last flush found to need a link.
    unreached: usize,
    dials: Allowance,
    next_sweep: Time,
    /// The refusals that have been logged lately, each with its time.
    warnings: Vec<(Time, String)>,
    input: Vec<u8>,
    output: Vec<u8>,
}

struct Peer {
    /// Open links: that dialed by the lower id, and that by the higher. If both exist, both sides send on the first.
    links: [Option<usize>; 2],
    process: u64,
    pacing: Pacing,
    redial: Redial,
    /// Whether a link has carried anything since the last sweep.
    in_use: bool,
}

/// What holds back writes to a peer.
enum Pacing {
    /// From a leaf to a leaf.
    Brake(Brake),
    /// From a leaf to a hub. A brake would delay what is for a hundred others.
    Batch(Allowance),
    /// From a hub, whose turns are as long as a batch.
    Free,
}

/// An error that is the other side's doing, and worth a line in the log. `reason` ends a sentence about it.
fn refusal(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}

impl Peers {
    pub fn start(place: &Place, registry: &Registry) -> anyhow::Result<Peers> {
        let direct =
            place.cluster.nodes.iter().zip(0..).filter(|(node, _)| !place.cluster.uses_hubs(place.node(), node));
        let direct = direct.map(|(_, id)| id).collect();
        let map = Map { hubs: place.cluster.hubs(), shard: place.shard().to_vec(), direct };
        Peers::listen(Roster::new(place)?, map, Time::from(place.cluster.hub_batch_ms()) * MILLISECOND, registry)
    }

    fn listen(roster: Roster, map: Map, hub_batch: Time, registry: &Registry) -> anyhow::Result<Peers> {
        let (own, nodes) = (roster.hello.id, roster.members.len());
        let router = Router::new(own, nodes, map);
        let peer = |id: NodeId| {
            let pacing = match (router.is_hub(own), router.is_hub(id)) {
                (true, _) => Pacing::Free,
                (false, true) => Pacing::Batch(Allowance::new(hub_batch, HUB_BURST)),
                (false, false) => Pacing::Brake(Brake::default()),
            };
            Peer { links: [None; 2], process: 0, pacing, redial: Redial::default(), in_use: false }
        };
        Ok(Peers {
            listener: net::listen(roster.address, registry, Source::Peers)?,
            may_accept: false,
            peers: (0..nodes as NodeId).map(peer).collect(),
            router,
            roster,
            links: Slab::new(),
            opening: Vec::new(),
            ready: Vec::new(),
            next_attempt: Time::MAX,
            unreached: 0,
            dials: Allowance::new(DIAL_GAP, DIAL_BURST),
            next_sweep: Time::MAX,
            warnings: Vec::new(),
            input: vec![0; BUFFER_BYTES],
            output: Vec::new(),
        })
    }

    pub fn counts(&self) -> &Counts {
        &self.router.counts
    }

    pub fn gauges(&self) -> [(&'static str, u64); 3] {
        [
            ("peer_links", self.links.len() as u64),
            ("peer_hub_links_lost", self.router.lost(Tie::Trunk)),
            ("peer_paths_lost", self.router.lost(Tie::Far)),
        ]
    }

    pub fn note(&mut self, number: usize, event: &Event) {
        if number == LISTENER {
            self.may_accept = true;
        } else if let Some(link) = self.links.get_mut(number) {
            link.socket.note(event);
            if !std::mem::replace(&mut link.listed, true) {
                self.ready.push(number);
            }
        }
    }

    /// When there is work even if no socket stirs.
    pub fn next_turn(&self) -> Time {
        if self.ready.is_empty() { self.next_attempt.min(self.next_sweep) } else { 0 }
    }

    pub fn receive(&mut self, now: Time, registry: &Registry, deliver: &mut Deliver) {
        self.accept(now, registry);
        for slot in std::mem::take(&mut self.ready) {
            if let Err(error) = self.advance(now, slot, deliver) {
                self.fail(now, slot, &error);
            }
        }
        while let Some(&slot) = self.opening.iter().find(|&&slot| self.links[slot].deadline < now) {
            self.close(slot);
        }
    }

    /// Queues a packet for [`Peers::flush`].
    pub fn send(&mut self, now: Time, to: NodeId, packet: Vec<u8>) {
        self.router.send(now, to, &packet);
    }

    pub fn flush(&mut self, now: Time, registry: &Registry) {
        self.next_attempt = Time::MAX;
        let (mut waiting, mut unreached) = (std::mem::take(&mut self.router.waiting), 0);
        waiting.retain(|&to| {
            self.router.counts.packets_dropped += self.router.contacts[to as usize].queue.expire(now);
            self.write_if_due(now, to);
            let contact = &mut self.router.contacts[to as usize];
            contact.listed = contact.has_work(now);
            if contact.listed && self.peers[to as usize].link().is_none() {
                unreached += 1;
                self.dial(now, to, registry);
            }
            self.router.contacts[to as usize].listed
        });
        (self.router.waiting, self.unreached) = (waiting, unreached);
        if now >= self.next_sweep {
            self.sweep(now);
        }
    }

    fn write_if_due(&mut self, now: Time, to: NodeId) {
        let peer = &mut self.peers[to as usize];
        if peer.link().is_none() || self.router.contacts[to as usize].queue.is_empty() {
            return;
        } else if now < peer.pacing.next_write() {
            self.next_attempt = self.next_attempt.min(peer.pacing.next_write());
            return;
        }
        peer.pacing.wrote(now);
        peer.in_use = true;
        while let Some(slot) = self.peers[to as usize].link()
            && let Err(error) = self.write(to, slot)
        {
            self.fail(now, slot, &error);
        }
    }

    /// Frames leave the queue only when the system is taking them, so that those that must wait can still expire.
    fn write(&mut self, to: NodeId, slot: usize) -> io::Result<()> {
        let (queue, counts) = (&mut self.router.contacts[to as usize].queue, &mut self.router.counts);
        let link = &mut self.links[slot];
        while link.socket.flush()? && !queue.is_empty() {
            self.output.clear();
            while self.output.len() < BUFFER_BYTES
                && let Some(next) = queue.pop()
            {
                frame::put(&mut self.output, &next.bytes);
                counts.packets_sent += next.parcels;
            }
            counts.writes += 1;
            counts.bytes_sent += self.output.len() as u64;
            link.write(&self.output)?;
        }
        self.output.clear();
        self.output.shrink_to(4 * BUFFER_BYTES);
        Ok(())
    }

    fn dial(&mut self, now: Time, to: NodeId, registry: &Registry) {
        if now >= self.next_dial(to) {
            self.peers[to as usize].redial.dialed(now);
            let token = Source::Peers.token(self.links.vacant_key());
            if !self.is_greeting(to)
                && let Ok(link) = Link::dial(now, to, &mut self.roster, registry, token)
            {
                self.dials.take(now);
                self.router.counts.dials += 1;
                self.opening.push(self.links.insert(link));
            }
        }
        self.next_attempt = self.next_attempt.min(self.next_dial(to));
    }

    fn next_dial(&self, to: NodeId) -> Time {
        let tie = self.router.contacts[to as usize].tie;
        let turn = if let Tie::Direct | Tie::Far = tie { self.dials.next() } else { 0 };
        self.peers[to as usize].redial.next(tie, self.unreached).max(turn)
    }

    /// Closes the links of detours that have ended.
    fn sweep(&mut self, now: Time) {
        self.next_sweep = Time::MAX;
        for id in 0..self.peers.len() {
            if self.router.contacts[id].tie != Tie::Far || self.peers[id].link().is_none() {
                continue;
            } else if std::mem::take(&mut self.peers[id].in_use) {
                self.next_sweep = now + SWEEP_EVERY;
            } else {
                self.peers[id].links.into_iter().flatten().for_each(|slot| self.close(slot));
            }
        }
    }

    fn is_greeting(&self, to: NodeId) -> bool {
        let mut opening = self.opening.iter().map(|&slot| &self.links[slot]);
        opening.any(|link| link.dialed == Some(to) && link.stage == Stage::Greeting)
    }

    fn accept(&mut self, now: Time, registry: &Registry) {
        while self.may_accept {
            let (stream, remote) = match self.listener.accept() {
                Ok(accepted) => accepted,
                Err(error) => {
                    // After any other error, the next turn tries again.
                    self.may_accept = error.kind() != ErrorKind::WouldBlock;
                    return;
                }
            };
            // Strangers who connect and say nothing must not use up our files.
            if self.opening.len() > 256 + 12 * self.peers.len() {
                self.close(self.opening[0]);
            }
            let socket = Socket::new(stream, registry, Source::Peers.token(self.links.vacant_key()));
            if let Ok(link) = socket.and_then(|socket| Link::new(now, socket, remote, None)) {
                self.opening.push(self.links.insert(link));
            }
        }
    }

    fn advance(&mut self, now: Time, slot: usize, deliver: &mut Deliver) -> io::Result<()> {
        let Some(link) = self.links.get_mut(slot) else { return Ok(()) };
        link.listed = false;
        if link.stage == Stage::Connecting {
            if !link.is_connected()? {
                return Ok(());
            }
            // Of overlapping attempts, the first to get through wins.
            if link.dialed.is_some_and(|to| self.is_greeting(to) || self.peers[to as usize].links != [None; 2]) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            self.links[slot].greet(now, &self.roster)?;
        }
        let link = &mut self.links[slot];
        link.socket.flush()?;
        let hello = link.read(now, &mut self.input, &self.roster, &mut |from, frame| {
            self.peers[from as usize].heard();
            self.router.receive(now, from, frame, &mut |sender, packet| {
                // The answers to a detour may come through the hubs.
                self.peers[sender as usize].pacing.heard();
                deliver(sender, packet);
            })
        })?;
        if link.socket.is_readable() {
            link.listed = true;
            self.ready.push(slot);
        }
        if let Some(hello) = hello {
            self.adopt(now, slot, &hello);
        }
        Ok(())
    }

    /// Starts to use a link that has just opened, and closes those that it shows to be dead.
    fn adopt(&mut self, now: Time, slot: usize, hello: &Hello) {
        self.router.counts.links_opened += 1;
        self.opening.retain(|&other| other != slot);
        let rank = usize::from(self.links[slot].dialed.is_some() != (self.roster.hello.id < hello.id));
        let peer = &mut self.peers[hello.id as usize];
        peer.heard();
        peer.redial.opened();
        let restarted = std::mem::replace(&mut peer.process, hello.process) != hello.process;
        let dead = [peer.links[rank].replace(slot), peer.links[1 - rank].take_if(|_| restarted)];
        dead.into_iter().flatten().for_each(|slot| self.close(slot));
        self.router.set_linked(hello.id, true);
        if self.router.contacts[hello.id as usize].tie == Tie::Far {
            self.next_sweep = self.next_sweep.min(now + SWEEP_EVERY);
        }
    }

    fn fail(&mut self, now: Time, slot: usize, error: &io::Error) {
        let link = &self.links[slot];
        if error.kind() == ErrorKind::InvalidData {
            self.router.counts.links_refused += 1;
            let reason = error.to_string();
            self.warnings.retain(|(logged, _)| now < logged + WARN_EVERY);
            if self.warnings.len() < MOST_WARNINGS && self.warnings.iter().all(|(_, known)| *known != reason) {
                tracing::error!(address = %link.remote, "refused a peer that {reason}");
                self.warnings.push((now, reason));
            }
        } else if let Stage::Open(id) = link.stage
            && self.router.contacts[id as usize].tie != Tie::Far
        {
            tracing::info!(peer = %self.roster.members[id as usize].name, %error, "lost a connection");
        }
        self.close(slot);
    }

    fn close(&mut self, slot: usize) {
        self.opening.retain(|&other| other != slot);
        if let Stage::Open(id) = self.links.remove(slot).stage {
            let peer = &mut self.peers[id as usize];
            peer.links = peer.links.map(|link| link.filter(|&it| it != slot));
            if peer.link().is_none() {
                self.router.set_linked(id, false);
            }
        }
    }
}

impl Peer {
    fn link(&self) -> Option<usize> {
        self.links[0].or(self.links[1])
    }

    fn heard(&mut self) {
        self.in_use = true;
        self.pacing.heard();
    }
}

impl Pacing {
    fn next_write(&self) -> Time {
        match self {
            Pacing::Brake(brake) => brake.next_write(),
            Pacing::Batch(allowance) => allowance.next(),
            Pacing::Free => 0,
        }
    }

    fn heard(&mut self) {
        if let Pacing::Brake(brake) = self {
            brake.release();
        }
    }

    fn wrote(&mut self, now: Time) {
        match self {
            Pacing::Brake(brake) => brake.wrote(now),
            Pacing::Batch(allowance) => allowance.take(now),
            Pacing::Free => {}
        }
    }
}
