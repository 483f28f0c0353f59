//! Packets between nodes, over TCP.
//!
//! The node's protocols expect loss and retry by themselves, so this layer prefers dropping a packet to delaying it. A
//! connection is made when there is something to send, and is used in both directions, so that replies carry TCP's
//! acknowledgements. The `router` says which connection a packet takes; this module keeps the connections.

mod counts;
mod directory;
mod envelope;
mod failure_detector;
mod fallbacks;
pub mod frame;
mod guards;
mod handshake;
#[cfg(test)]
mod hub_tests;
mod link;
mod maps;
mod queue;
mod redial;
mod round_trip;
mod router;
#[cfg(test)]
mod tests;
mod tls;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use becalm_cluster::Cluster;
use becalm_node::{Layout, MILLISECOND, Micros, NodeId, SECOND, Time};
use mio::event::Event;
use mio::net::TcpListener;
use mio::{Interest, Registry};
use slab::Slab;

use crate::guards::Keeper;
use crate::setup::NodeSetup;
use becalm_net::net::{self, LISTENER, Socket, Source};
use becalm_net::os;
use becalm_net::token_bucket::TokenBucket;
use counts::Counts;
use directory::{Hello, PeerDirectory};
use link::{Link, Stage};
use redial::Redial;
use round_trip::RoundTrip;
use router::{Map, PeerKind, Router};
pub use tls::Tls;

/// Beyond its own shard, a node dials this many peers at once and then one in each gap, as handshakes are expensive.
const DIAL_BURST: u64 = 64;
const DIAL_GAP: Micros = 3 * MILLISECOND;
/// The gap is shorter if it would take longer than this to dial all the peers that are not reached through a hub. A
/// replica that has restarted must hear from them before it serves.
const ALL_DIALED_WITHIN: Micros = 500 * MILLISECOND;
/// Anyone can keep the listener's backlog full, and must not have all of the node's time for that.
const ACCEPTS_PER_ITERATION: usize = 64;
/// A leaf that has been quiet writes to its hub this many times without waiting for company.
const HUB_BURST: u64 = 4;
/// A link between two leaves of different shards is closed when it has carried nothing for one whole such period.
const SWEEP_EVERY: Micros = 5 * SECOND;
/// The most that is read from a link in one iteration, and about the most that is written in one call.
const BUFFER_BYTES: usize = 256 << 10;
/// Each reason for refusing a peer is logged this often. One limit for all would let one stranger hide another.
const WARN_EVERY: Micros = 30 * SECOND;
const MOST_WARNINGS: usize = 32;

pub type Deliver<'a> = dyn FnMut(NodeId, &[u8]) + 'a;

pub struct Peers {
    /// The peers that have closed their last link or refused a new one, which is a hint that their process has died. The
    /// driver empties this.
    pub disconnected: BTreeSet<NodeId>,
    /// A peer whose handshake has shown a later version of the map, and that version. The driver takes this.
    pub later_map: Option<(NodeId, u64)>,
    router: Router,
    directory: PeerDirectory,
    listener: TcpListener,
    fetching: maps::Fetching,
    may_accept: bool,
    /// The most connections that have been accepted, and have yet to prove that they come from a node.
    most_strangers: usize,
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
    dials: TokenBucket,
    round_trip: RoundTrip,
    next_sweep: Time,
    /// The refusals that have been logged recently, each with its time.
    warnings: Vec<(Time, String)>,
    input: Vec<u8>,
    output: Vec<u8>,
}

struct Peer {
    /// Open links: that dialed by the lower id, and that by the higher. If both exist, both sides send on the first.
    links: [Option<usize>; 2],
    process: u64,
    /// Spaces the writes on a hub's link between machines, so that each carries a batch.
    batching: Option<TokenBucket>,
    redial: Redial,
    /// Whether a link has carried anything since the last sweep.
    in_use: bool,
}

/// An error that is the other side's doing, and worth a line in the log. `reason` ends a sentence about it.
fn refusal(reason: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason.into())
}

fn is_greeting(links: &Slab<Link>, opening: &[usize], to: NodeId) -> bool {
    opening.iter().map(|&link_id| &links[link_id]).any(|link| link.dialed == Some(to) && link.stage == Stage::Greeting)
}

impl Peers {
    pub fn start(
        setup: &NodeSetup,
        disk: Option<&becalm_disk::Disk>,
        keeper: Arc<Keeper>,
        registry: &Registry,
    ) -> anyhow::Result<Peers> {
        let map = Map::of(&setup.cluster, &setup.layout, setup.id);
        Peers::listen(PeerDirectory::new(setup, disk, keeper)?, map, setup.cluster.hub_batch(), registry)
    }

    /// How many of a process's `files` are set aside for callers that have yet to prove who they are. That is enough for
    /// every node to be dialing at once, unless it would leave too few for the node's own work.
    pub fn most_strangers(nodes: usize, files: usize) -> usize {
        (256 + 12 * nodes).min(files / 8)
    }

    fn listen(directory: PeerDirectory, map: Map, hub_batch: Micros, registry: &Registry) -> anyhow::Result<Peers> {
        let (own, nodes) = (directory.hello.id, directory.members.len());
        let dial_gap = DIAL_GAP.min(ALL_DIALED_WITHIN / map.direct.len().max(1) as Micros);
        let router = Router::new(own, nodes, map);
        Ok(Peers {
            disconnected: BTreeSet::new(),
            listener: net::listen(directory.address, registry, Source::Peers)?,
            fetching: maps::Fetching::default(),
            may_accept: false,
            most_strangers: Peers::most_strangers(nodes, os::raise_file_limit()),
            peers: (0..nodes as NodeId).map(|id| Peer::new(&router, id, hub_batch)).collect(),
            later_map: None,
            router,
            directory,
            links: Slab::new(),
            opening: Vec::new(),
            ready: Vec::new(),
            next_attempt: Time::MAX,
            unreached: 0,
            dials: TokenBucket::new(dial_gap, DIAL_BURST),
            round_trip: RoundTrip::default(),
            next_sweep: Time::MAX,
            warnings: Vec::new(),
            input: vec![0; BUFFER_BYTES],
            output: Vec::new(),
        })
    }

    /// Takes the nodes and the addresses of a later map.
    pub fn follow(&mut self, cluster: &Cluster, layout: &Layout) {
        let (own, nodes) = (self.directory.hello.id, cluster.nodes.len());
        self.router.follow(nodes, Map::of(cluster, layout, own));
        let hub_batch = cluster.hub_batch();
        let mut fresh = (0..nodes as NodeId).map(|id| Peer::new(&self.router, id, hub_batch));
        self.peers.iter_mut().zip(fresh.by_ref()).for_each(|(known, fresh)| known.batching = fresh.batching);
        self.peers.extend(fresh);
        for id in self.directory.follow(cluster, layout) {
            self.peers[id as usize].links.into_iter().flatten().for_each(|link_id| self.close(link_id));
            self.peers[id as usize].redial = Redial::default();
        }
        self.read_every_link();
    }

    pub fn counts(&self) -> &Counts {
        &self.router.counts
    }

    /// To the nearest other machine with which this node is busy, if that is distant, or zero.
    pub fn round_trip(&self) -> Micros {
        self.round_trip.nearest
    }

    pub fn gauges(&self) -> [(&'static str, u64); 4] {
        [
            ("peer_round_trip_microseconds", self.round_trip()),
            ("peer_links", self.links.len() as u64),
            ("peer_hub_links_lost", self.router.lost(PeerKind::HubLink)),
            ("peer_paths_lost", self.router.lost(PeerKind::ViaHub)),
        ]
    }

    pub fn handle_event(&mut self, number: usize, event: &Event) {
        if number == LISTENER {
            self.may_accept = true;
        } else if let Some(link) = self.links.get_mut(number) {
            link.socket.handle_event(event);
            if !std::mem::replace(&mut link.listed, true) {
                self.ready.push(number);
            }
        }
    }

    /// When there is work even if no socket stirs.
    pub fn next_iteration(&self) -> Time {
        let next_question = self.fetching.ask_at.unwrap_or(Time::MAX);
        if self.ready.is_empty() { self.next_attempt.min(self.next_sweep).min(next_question) } else { Time::MIN }
    }

    pub fn receive(&mut self, now: Time, registry: &Registry, deliver: &mut Deliver) {
        self.accept(now, registry);
        for link_id in std::mem::take(&mut self.ready) {
            if let Err(error) = self.advance(now, link_id, deliver) {
                self.fail(now, link_id, &error);
            }
        }
        while let Some(&link_id) = self.opening.iter().find(|&&link_id| self.links[link_id].deadline < now) {
            self.close(link_id);
        }
    }

    /// Queues a packet for [`Peers::flush`].
    pub fn send(&mut self, now: Time, to: NodeId, packet: Vec<u8>) {
        self.router.send(now, to, &packet);
    }

    /// Says whether to go around silent hubs with no [budget](fallbacks).
    pub fn waive_budget(&mut self, is_waived: bool) {
        self.router.fallbacks.is_waived = is_waived;
    }

    pub fn flush(&mut self, now: Time, registry: &Registry) {
        self.next_attempt = Time::MAX;
        self.announce_activation(now);
        self.announce_guards(now);
        self.ask_for_the_map(now);
        self.router.judge_fallbacks(now, |hub| is_greeting(&self.links, &self.opening, hub));
        self.round_trip.measure_if_due(now, &mut self.links);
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

    /// Tells every peer if this node has come to accept fewer versions. A link that is being opened has had the old hello.
    fn announce_activation(&mut self, now: Time) {
        let Some(accepted) = self.directory.activation.take_news() else { return };
        for link_id in Vec::from_iter(self.links.iter().map(|(link_id, _)| link_id)) {
            match self.links[link_id].stage {
                Stage::Connecting => {}
                Stage::Greeting => self.close(link_id),
                Stage::Open(_) => {
                    self.links[link_id].announce(&accepted).unwrap_or_else(|error| self.fail(now, link_id, &error))
                }
            }
        }
    }

    fn write_if_due(&mut self, now: Time, to: NodeId) {
        let peer = &mut self.peers[to as usize];
        if peer.link().is_none() || self.router.contacts[to as usize].queue.is_empty() {
            return;
        } else if let Some(batching) = &mut peer.batching {
            if now < batching.next() {
                self.next_attempt = self.next_attempt.min(batching.next());
                return;
            }
            batching.take(now);
        }
        peer.in_use = true;
        while let Some(link_id) = self.peers[to as usize].link()
            && let Err(error) = self.write(to, link_id)
        {
            self.fail(now, link_id, &error);
        }
    }

    /// Frames leave the queue only when the system is taking them, so that those that must wait can still expire.
    fn write(&mut self, to: NodeId, link_id: usize) -> io::Result<()> {
        let link = &mut self.links[link_id];
        link.remote_writes += u32::from(!self.router.is_beside(to));
        let (queue, counts) = (&mut self.router.contacts[to as usize].queue, &mut self.router.counts);
        while link.socket.flush()? && !queue.is_empty() {
            self.output.clear();
            while self.output.len() < BUFFER_BYTES
                && let Some(next) = queue.pop()
            {
                frame::put(&mut self.output, &next.bytes);
                counts.packets_sent += next.envelopes;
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
        if now >= self.next_dial(now, to) {
            self.peers[to as usize].redial.dialed(now);
            let token = Source::Peers.token(self.links.vacant_key());
            if !self.is_greeting(to)
                && let Ok(link) = Link::dial(now, to, &mut self.directory, registry, token)
            {
                self.dials.take(now);
                self.router.fallbacks.dialed(now);
                self.router.counts.dials += 1;
                self.opening.push(self.links.insert(link));
            }
        }
        self.next_attempt = self.next_attempt.min(self.next_dial(now, to));
    }

    fn next_dial(&self, now: Time, to: NodeId) -> Time {
        let contact = &self.router.contacts[to as usize];
        let next_token = match contact.kind {
            _ if contact.has_a_choice() => self.dials.next().max(self.router.fallbacks.next_dial(now)),
            PeerKind::Direct | PeerKind::ViaHub => self.dials.next(),
            PeerKind::SameShard | PeerKind::HubLink => Time::MIN,
        };
        let kind = if self.router.is_hub(self.directory.hello.id) { PeerKind::Direct } else { contact.kind };
        self.peers[to as usize].redial.next(kind, self.unreached).max(next_token)
    }

    /// Closes the links of direct fallbacks that have ended.
    fn sweep(&mut self, now: Time) {
        self.next_sweep = Time::MAX;
        for id in 0..self.peers.len() {
            if self.router.contacts[id].kind != PeerKind::ViaHub || self.peers[id].link().is_none() {
                continue;
            } else if std::mem::take(&mut self.peers[id].in_use) {
                self.next_sweep = now + SWEEP_EVERY;
            } else {
                self.peers[id].links.into_iter().flatten().for_each(|link_id| self.close(link_id));
            }
        }
    }

    fn is_greeting(&self, to: NodeId) -> bool {
        is_greeting(&self.links, &self.opening, to)
    }

    fn accept(&mut self, now: Time, registry: &Registry) {
        if !self.may_accept {
            return;
        }
        for _ in 0..ACCEPTS_PER_ITERATION {
            let (stream, remote) = match self.listener.accept() {
                Ok(accepted) => accepted,
                Err(error) => {
                    // After any other error, the next iteration tries again.
                    self.may_accept = error.kind() != ErrorKind::WouldBlock;
                    return;
                }
            };
            // Strangers who connect and say nothing must neither use up our files nor displace the links that we dial.
            let strangers = self.opening.iter().filter(|&&link_id| self.links[link_id].dialed.is_none());
            if self.opening.len() >= self.most_strangers && strangers.clone().count() >= self.most_strangers {
                // An address that has over an eighth of their places displaces only its own, and so no peer's handshake.
                let own = strangers.clone().filter(|&&link_id| self.links[link_id].remote.ip() == remote.ip());
                let is_crowding = own.clone().nth(self.most_strangers / 8).is_some();
                let oldest = own.take_while(|_| is_crowding).chain(strangers).next().copied();
                oldest.into_iter().for_each(|link_id| self.close(link_id));
            }
            let socket = Socket::new(stream, registry, Source::Peers.token(self.links.vacant_key()));
            if let Ok(link) = socket.and_then(|socket| Link::new(now, socket, remote, None)) {
                self.opening.push(self.links.insert(link));
            }
        }
        // This has the system report the listener again if more are waiting.
        _ = registry.reregister(&mut self.listener, Source::Peers.token(LISTENER), Interest::READABLE);
    }

    fn advance(&mut self, now: Time, link_id: usize, deliver: &mut Deliver) -> io::Result<()> {
        let Some(link) = self.links.get_mut(link_id) else { return Ok(()) };
        link.listed = false;
        if link.stage == Stage::Connecting {
            if !link.is_connected()? {
                return Ok(());
            }
            if let Some(to) = link.dialed {
                // Of overlapping attempts, the first to get through wins.
                if self.is_greeting(to) || self.peers[to as usize].links != [None; 2] {
                    return Err(ErrorKind::AlreadyExists.into());
                } else if self.router.contacts[to as usize].has_a_choice() {
                    self.router.fallbacks.connected(now);
                }
            }
            self.links[link_id].greet(now, &self.directory)?;
        }
        let link = &mut self.links[link_id];
        link.socket.flush()?;
        let hello = link.read(now, &mut self.input, &self.directory, &mut |from, frame| {
            self.peers[from as usize].in_use = true;
            self.router.receive(now, from, frame, deliver)
        })?;
        if link.socket.is_readable() {
            link.listed = true;
            self.ready.push(link_id);
        }
        hello.map_or(Ok(()), |hello| self.finish_handshake(now, link_id, &hello))?;
        self.compare_maps(now, link_id)
    }

    /// Acts on the hello of a peer that has proved who it is.
    fn finish_handshake(&mut self, now: Time, link_id: usize, hello: &Hello) -> io::Result<()> {
        if self.directory.compare_generations(hello, self.directory.hello.id).is_gt() {
            tracing::error!(peer = %hello.name, "stops, because a peer's map has this node on another machine");
            os::exit();
        } else if hello.map > self.directory.hello.map {
            self.later_map = Some((hello.id, hello.map));
        }
        if self.links[link_id].stage != Stage::Open(hello.id) {
            return Err(io::Error::other("the peer is of another generation"));
        }
        self.adopt(now, link_id, hello);
        Ok(())
    }

    /// Starts to use a link that has just opened, and closes those that it shows to be dead.
    fn adopt(&mut self, now: Time, link_id: usize, hello: &Hello) {
        self.router.counts.links_opened += 1;
        self.opening.retain(|&other| other != link_id);
        let rank = usize::from(self.links[link_id].dialed.is_some() != (self.directory.hello.id < hello.id));
        let peer = &mut self.peers[hello.id as usize];
        peer.in_use = true;
        peer.redial.opened();
        let restarted = std::mem::replace(&mut peer.process, hello.process) != hello.process;
        let dead = [peer.links[rank].replace(link_id), peer.links[1 - rank].take_if(|_| restarted)];
        dead.into_iter().flatten().for_each(|link_id| self.close(link_id));
        self.router.set_linked(hello.id, true);
        self.router.heard(now, hello.id);
        if self.router.contacts[hello.id as usize].kind == PeerKind::ViaHub {
            self.next_sweep = self.next_sweep.min(now + SWEEP_EVERY);
        }
        self.router.begin_fallback(now, hello.id);
    }

    fn fail(&mut self, now: Time, link_id: usize, error: &io::Error) {
        let link = &self.links[link_id];
        if error.kind() == ErrorKind::InvalidData {
            self.router.counts.links_refused += 1;
            let reason = error.to_string();
            self.warnings.retain(|(logged, _)| now < *logged + WARN_EVERY);
            if self.warnings.len() < MOST_WARNINGS && self.warnings.iter().all(|(_, known)| *known != reason) {
                tracing::error!(address = %link.remote, "refused a peer that {reason}");
                self.warnings.push((now, reason));
            }
        } else if let Stage::Open(id) = link.stage
            && self.router.contacts[id as usize].kind != PeerKind::ViaHub
        {
            tracing::info!(peer = %self.directory.members[id as usize].name, %error, "lost a connection");
        }
        let gone = match (link.stage, error.kind()) {
            (Stage::Connecting, ErrorKind::ConnectionRefused) => {
                link.dialed.inspect(|&id| self.peers[id as usize].redial.refused())
            }
            // The link of a direct fallback is also closed when it is no longer needed.
            (Stage::Open(id), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe) => {
                Some(id).filter(|&id| self.router.contacts[id as usize].kind != PeerKind::ViaHub)
            }
            _ => None,
        };
        self.close(link_id);
        self.disconnected.extend(gone.filter(|&id| self.peers[id as usize].link().is_none()));
    }

    fn close(&mut self, link_id: usize) {
        self.opening.retain(|&other| other != link_id);
        if let Stage::Open(id) = self.links.remove(link_id).stage {
            let peer = &mut self.peers[id as usize];
            peer.links = peer.links.map(|link| link.filter(|&it| it != link_id));
            if peer.link().is_none() {
                self.router.set_linked(id, false);
            }
        }
    }
}

impl Peer {
    fn new(router: &Router, id: NodeId, hub_batch: Micros) -> Peer {
        let batching = router.batches_for(id).then(|| TokenBucket::new(hub_batch, HUB_BURST));
        Peer { links: [None; 2], process: 0, batching, redial: Redial::default(), in_use: false }
    }

    fn link(&self) -> Option<usize> {
        self.links[0].or(self.links[1])
    }
}
