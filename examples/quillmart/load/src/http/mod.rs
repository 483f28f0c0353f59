//! A small HTTP/1.1 client for one thread: keep-alive connections, each with at most one request in flight.
//!
//! A request costs one `write` and one `read`. A general client would cost more CPU than the service under test.
//! The same pool can instead send everything over a few connections of HTTP/2.

mod dial;
mod http2;
mod response;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit};
use slab::Slab;

use crate::clock::{Clock, MILLISECOND, Micros, NEVER, SECOND};
use http2::Link;
pub use response::Response;

/// How long a server that refused a connection is passed over, as a load balancer would.
const AVOID_FOR: Micros = 250 * MILLISECOND;
/// While replies keep coming, a thread looks at its sockets this often, and naps in between. If it waited on them, then
/// on loopback the server's `send` would have to wake it, which in a virtual machine costs more than the rest of the call.
const LOOK_EVERY: Micros = 250;
const BUSY_FOR: Micros = 2 * MILLISECOND;
const REPLIES_PER_LOOK: usize = 256;
/// The tokens of the connections of HTTP/2 begin here.
const FIRST_LINK: usize = usize::MAX / 2;

pub enum Reply<'a> {
    Http(Response<'a>),
    /// Not one byte left this machine, or HTTP/2 has said that the server did nothing with them.
    Unsent,
    Lost,
}

/// Connections to some servers. `T` is the caller's note of what a request was.
pub struct Pool<T> {
    clock: Clock,
    poll: Poll,
    events: Events,
    servers: Vec<Server>,
    connections: Slab<Connection<T>>,
    limit: usize,
    limit_per_server: usize,
    links: Slab<Link<T>>,
    /// The links that have been given something to write.
    unflushed: Vec<usize>,
    /// The least time between two writes to the links.
    pub flush_every: Micros,
    next_flush: Micros,
    /// Whether a request takes the connection that has been idle longest. Otherwise it takes the last used, so that few are warm.
    pub rotates: bool,
    /// How many connections it has opened since this was last taken.
    pub dialed: u64,
    /// How many connections of HTTP/2 a server is to have when it is added.
    links_per_server: usize,
    next_substitute: usize,
    starved: u64,
    failed: Vec<(T, Reply<'static>)>,
    scratch: Vec<u8>,
    busy_until: Micros,
    next_look: Micros,
}

struct Server {
    address: SocketAddr,
    /// The last used is at the back.
    idle: VecDeque<usize>,
    open: usize,
    /// How many connections of HTTP/2 it is to have, and those that it has.
    most_links: usize,
    links: Vec<usize>,
    avoid_until: Micros,
    last_heard: Micros,
    /// Whether it has answered nothing since it was sent a request that is now overdue.
    is_silent: bool,
}

impl Server {
    fn new(address: SocketAddr, most_links: usize) -> Server {
        let (idle, open, links, avoid_until, last_heard, is_silent) = Default::default();
        Server { address, idle, open, most_links, links, avoid_until, last_heard, is_silent }
    }

    fn avoid(&mut self, now: Micros) {
        self.avoid_until = self.avoid_until.max(now + AVOID_FOR);
    }

    fn note_answer(&mut self, now: Micros) {
        (self.last_heard, self.is_silent) = (now, false);
    }
}

struct Connection<T> {
    stream: TcpStream,
    server: usize,
    request: Option<T>,
    deadline: Micros,
    wrote: bool,
    unwritten: Vec<u8>,
    partial: Vec<u8>,
}

impl<T> Pool<T> {
    pub fn new(addresses: &[SocketAddr], limit: usize, limit_per_server: usize, clock: Clock) -> io::Result<Pool<T>> {
        Ok(Pool {
            clock,
            poll: Poll::new()?,
            events: Events::with_capacity(REPLIES_PER_LOOK),
            servers: addresses.iter().map(|&address| Server::new(address, 0)).collect(),
            connections: Slab::new(),
            limit,
            limit_per_server,
            links: Slab::new(),
            unflushed: Vec::new(),
            flush_every: 0,
            next_flush: 0,
            rotates: false,
            dialed: 0,
            links_per_server: 0,
            next_substitute: 0,
            starved: 0,
            failed: Vec::new(),
            scratch: vec![0; 64 << 10],
            busy_until: 0,
            next_look: 0,
        })
    }

    /// A pool that speaks HTTP/2. The connections of all threads are numbered, and dealt out to the servers in turn.
    pub fn http2(addresses: &[SocketAddr], numbers: Range<usize>, clock: Clock) -> io::Result<Pool<T>> {
        let mut pool = Pool::new(addresses, 0, 0, clock)?;
        numbers.for_each(|number| pool.servers[number % addresses.len()].most_links += 1);
        Ok(pool)
    }

    /// A pool that speaks HTTP/2, over this many connections to each server that it is given and sends something to.
    pub fn http2_to_each(links_per_server: usize, clock: Clock) -> io::Result<Pool<T>> {
        Ok(Pool { links_per_server, ..Pool::new(&[], 0, 0, clock)? })
    }

    /// Adds the servers at the end of `addresses` that it lacks, and passes over those that are not `present`.
    pub fn follow(&mut self, addresses: &[SocketAddr], present: &[usize]) {
        let added = &addresses[self.servers.len()..];
        self.servers.extend(added.iter().map(|&address| Server::new(address, self.links_per_server)));
        self.servers.iter_mut().for_each(|server| server.avoid_until = NEVER);
        present.iter().for_each(|&server| self.servers[server].avoid_until = 0);
    }

    /// Whether a balancer's checks would find the server up. A silent one is checked with one request at a time.
    pub fn is_healthy(&self, server: usize, now: Micros) -> bool {
        let is_idle = || self.load(server) == 0 && !self.has_gathered(server);
        self.servers[server].avoid_until <= now && (!self.servers[server].is_silent || is_idle())
    }

    /// Passes over a server for a while. With a `silence`, that is only if it has answered nothing for so long, and its
    /// connections are closed: their requests are `Lost`, so their clients need not wait for a timeout to try again.
    pub fn mark_down(&mut self, server: usize, silence: Option<Micros>) {
        let now = self.clock.now();
        if silence.is_some_and(|silence| now < self.servers[server].last_heard + silence) {
            return;
        }
        self.servers[server].avoid(now);
        if silence.is_some() {
            let own = self.connections.iter().filter(|(_, it)| it.server == server);
            Vec::from_iter(own.map(|(key, _)| key)).into_iter().for_each(|key| self.close(key));
            let mut failed = std::mem::take(&mut self.failed);
            for key in self.servers[server].links.clone() {
                let unanswered = |reply: Reply| if let Reply::Unsent = reply { Reply::Unsent } else { Reply::Lost };
                self.end_link(key, &mut |request, reply| failed.push((request, unanswered(reply))));
            }
            self.failed = failed;
        }
    }

    /// Notes that a request which was sent to this server at `sent` should have been answered by now.
    pub fn suspect(&mut self, server: usize, sent: Micros) {
        self.servers[server].is_silent |= self.servers[server].last_heard < sent;
    }

    /// Of those servers that have a connection to spare, the first with the fewest requests in flight.
    pub fn least_busy(&self, servers: impl Iterator<Item = usize>) -> Option<usize> {
        servers
            .filter(|&server| self.is_free(server))
            .min_by_key(|&server| (self.load(server), !self.has_gathered(server)))
    }

    fn has_gathered(&self, server: usize) -> bool {
        self.servers[server].links.iter().any(|&key| self.links[key].has_gathered())
    }

    fn load(&self, server: usize) -> usize {
        let Server { open, idle, links, .. } = &self.servers[server];
        open - idle.len() + links.iter().map(|&key| self.links[key].load()).sum::<usize>()
    }

    fn is_free(&self, index: usize) -> bool {
        let server = &self.servers[index];
        let has_file = || self.connections.len() < self.limit || self.servers.iter().any(|it| !it.idle.is_empty());
        !server.idle.is_empty() || server.open < self.limit_per_server && has_file() || self.has_stream(index)
    }

    /// A server with a connection to spare: `preferred` if it is up, and otherwise each of those that are, in turn.
    pub fn choose(&mut self, preferred: usize, now: Micros) -> Option<usize> {
        let count = self.servers.len();
        let is_free = |&index: &usize| self.servers[index].avoid_until < NEVER && self.is_free(index);
        let others = (self.next_substitute..self.next_substitute + count).map(|index| index % count);
        let mut free = std::iter::once(preferred % count).chain(others).filter(is_free);
        let chosen = free.clone().find(|&index| self.servers[index].avoid_until <= now).or_else(|| free.next())?;
        if chosen != preferred % count {
            self.next_substitute = chosen + 1;
        }
        Some(chosen)
    }

    pub fn any_up(&self, now: Micros) -> bool {
        self.servers.iter().any(|server| server.avoid_until <= now && server.most_links + self.limit_per_server > 0)
    }

    /// How often this machine had no file or no port for a connection.
    pub fn starved(&self) -> u64 {
        self.starved
    }

    /// Opens one more idle connection, if there is room, so that a later burst need not.
    pub fn grow(&mut self, server: usize) {
        if self.servers[server].open < self.limit_per_server
            && self.connections.len() < self.limit
            && let Ok(key) = self.connect(server)
        {
            self.servers[server].idle.push_front(key);
        }
    }

    /// The reply comes from `wait`: `Lost`, if `expire` is called after the deadline.
    pub fn send(&mut self, server: usize, bytes: &[u8], request: T, deadline: Micros) {
        if self.servers[server].most_links > 0 {
            return self.send_on_link(server, bytes, request, deadline);
        }
        let idle = &mut self.servers[server].idle;
        let Some(key) =
            if self.rotates { idle.pop_front() } else { idle.pop_back() }.or_else(|| self.connect(server).ok())
        else {
            self.servers[server].avoid(self.clock.now());
            return self.failed.push((request, Reply::Unsent));
        };
        let connection = &mut self.connections[key];
        (connection.request, connection.deadline, connection.wrote) = (Some(request), deadline, false);
        if connection.write(bytes).is_err() {
            self.close(key);
        }
    }

    pub fn wait(&mut self, timeout: Micros, mut on_reply: impl FnMut(T, Reply)) -> io::Result<()> {
        let timeout = timeout.min(self.flush_links(&mut on_reply));
        if self.clock.now() < self.busy_until {
            self.clock.sleep_until(self.next_look);
        } else if timeout > 0 && self.failed.is_empty() {
            // `epoll_wait` counts in milliseconds, which would bunch arrivals together.
            let timeout = Duration::from_micros(timeout).try_into().map_err(io::Error::other)?;
            match rustix::event::poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], Some(&timeout)) {
                Ok(0) | Err(Errno::INTR) => return Ok(()),
                other => other?,
            };
        }
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let now = self.clock.now();
        self.next_look = now + LOOK_EVERY;
        if !self.events.is_empty() {
            self.busy_until = now + BUSY_FOR;
        }
        let (mut broken, mut links) = (Vec::new(), Vec::new());
        for event in &self.events {
            let key = event.token().0;
            if key >= FIRST_LINK {
                links.push((key - FIRST_LINK, event.is_read_closed() || event.is_error()));
                continue;
            }
            let connection = &mut self.connections[key];
            match connection.advance(&mut self.scratch, event.is_read_closed() || event.is_error(), &mut on_reply) {
                Ok(true) => {
                    self.servers[connection.server].note_answer(now);
                    self.servers[connection.server].idle.push_back(key);
                }
                Ok(false) => {}
                Err(_) => broken.push(key),
            }
        }
        links.into_iter().for_each(|(key, is_closing)| self.read_link(key, is_closing, now, &mut on_reply));
        broken.into_iter().for_each(|key| self.close(key));
        self.failed.drain(..).for_each(|(request, reply)| on_reply(request, reply));
        Ok(())
    }

    pub fn in_flight(&self) -> impl Iterator<Item = &T> {
        let streams = self.links.iter().flat_map(|(_, link)| link.in_flight());
        self.connections.iter().filter_map(|(_, connection)| connection.request.as_ref()).chain(streams)
    }

    pub fn expire(&mut self, now: Micros) {
        let late = self.connections.iter().filter(|(_, it)| it.request.is_some() && it.deadline <= now);
        late.map(|(key, _)| key).collect::<Vec<_>>().into_iter().for_each(|key| self.close(key));
        for (key, link) in &mut self.links {
            let before = self.failed.len();
            link.expire(now, &mut self.failed);
            if self.failed.len() > before {
                // After a long partition, TCP would not try this connection again for minutes.
                link.is_retired |= link.is_idle() && self.servers[link.server].is_silent;
                self.unflushed.push(key);
            }
        }
    }

    /// The server's links that take new requests.
    fn links_to(&self, server: usize) -> impl Iterator<Item = usize> {
        self.servers[server].links.iter().copied().filter(|&key| !self.links[key].is_retired)
    }

    fn lacks_link(&self, server: usize) -> bool {
        self.links_to(server).count() < self.servers[server].most_links
    }

    fn has_stream(&self, server: usize) -> bool {
        self.links_to(server).any(|key| self.links[key].has_room()) || self.lacks_link(server)
    }

    /// Uses the server's least busy link, after opening another if it has too few.
    fn send_on_link(&mut self, server: usize, bytes: &[u8], request: T, deadline: Micros) {
        if self.lacks_link(server) {
            let socket = self.open(server, Token(FIRST_LINK + self.links.vacant_key()));
            self.servers[server].links.extend(socket.map(|socket| self.links.insert(Link::new(server, socket))));
        }
        let rank = |link: &Link<T>| (!link.has_room(), link.load());
        let Some(key) = self.links_to(server).min_by_key(|&key| rank(&self.links[key])) else {
            self.servers[server].avoid(self.clock.now());
            return self.failed.push((request, Reply::Unsent));
        };
        self.unflushed.extend((!self.links[key].has_gathered()).then_some(key));
        self.links[key].send(bytes, request, deadline);
    }

    /// Writes what the links have gathered, if that is due. Returns how long the caller may then sleep.
    fn flush_links(&mut self, on_reply: &mut impl FnMut(T, Reply)) -> Micros {
        if self.unflushed.is_empty() {
            return NEVER;
        }
        let (now, mut sleep) = (self.clock.now(), NEVER);
        if now < self.next_flush {
            return self.next_flush - now;
        }
        self.next_flush = now + self.flush_every;
        while let Some(key) = self.unflushed.pop() {
            if self.links.get_mut(key).is_some_and(|link| !link.flush()) {
                // A server that has closed the connection may first have said which requests it never read.
                self.links[key].receive(&mut self.scratch, true, on_reply);
                self.end_link(key, on_reply);
                sleep = 0;
            }
        }
        sleep
    }

    fn read_link(&mut self, key: usize, is_closing: bool, now: Micros, on_reply: &mut impl FnMut(T, Reply)) {
        let link = &mut self.links[key];
        let server = &mut self.servers[link.server];
        let mut note_reply = |request, reply: Reply| {
            if matches!(reply, Reply::Http(_)) {
                server.note_answer(now);
            }
            on_reply(request, reply);
        };
        if !link.receive(&mut self.scratch, is_closing, &mut note_reply) {
            self.end_link(key, on_reply);
        }
    }

    fn end_link(&mut self, key: usize, on_reply: &mut impl FnMut(T, Reply)) {
        let link = self.links.remove(key);
        let server = &mut self.servers[link.server];
        server.links.retain(|&other| other != key);
        if !link.has_connected() {
            server.avoid(self.clock.now());
        }
        let _ = self.poll.registry().deregister(&mut link.end(on_reply));
    }

    fn open(&mut self, server: usize, token: Token) -> io::Result<TcpStream> {
        let mut stream = dial::dial(self.servers[server].address).inspect_err(|error| {
            let ours = matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL));
            self.starved += u64::from(ours);
        })?;
        self.dialed += 1;
        stream.set_nodelay(true)?;
        self.poll.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(stream)
    }

    fn connect(&mut self, server: usize) -> io::Result<usize> {
        if self.connections.len() >= self.limit {
            let idlest = self.servers.iter().max_by_key(|server| server.idle.len());
            idlest.and_then(|server| server.idle.front().copied()).inspect(|&key| self.close(key));
        }
        let stream = self.open(server, Token(self.connections.vacant_key()))?;
        self.servers[server].open += 1;
        let (unwritten, partial) = Default::default();
        let connection = Connection { stream, server, request: None, deadline: 0, wrote: false, unwritten, partial };
        Ok(self.connections.insert(connection))
    }

    fn close(&mut self, key: usize) {
        let mut connection = self.connections.remove(key);
        // Closing is not enough: a child process that is being started holds a copy of the socket for a moment.
        let _ = self.poll.registry().deregister(&mut connection.stream);
        let server = &mut self.servers[connection.server];
        server.open -= 1;
        match connection.request {
            None => server.idle.retain(|&idle| idle != key),
            Some(request) if connection.wrote => self.failed.push((request, Reply::Lost)),
            Some(request) => {
                server.avoid(self.clock.now());
                self.failed.push((request, Reply::Unsent));
            }
        }
    }
}

impl<T> Connection<T> {
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.stream.write(bytes) {
                Ok(count) => (self.wrote, bytes) = (true, &bytes[count..]),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => break,
                Err(error) => return Err(error),
            }
        }
        self.unwritten.extend(bytes);
        Ok(())
    }

    /// Does what the socket allows. Returns whether the connection has just become idle; an error means close it.
    fn advance(&mut self, scratch: &mut [u8], closed: bool, on_reply: &mut impl FnMut(T, Reply)) -> io::Result<bool> {
        if !self.unwritten.is_empty() {
            let bytes = std::mem::take(&mut self.unwritten);
            self.write(&bytes)?;
        }
        loop {
            let mut received = match self.stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => &scratch[..count],
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            };
            let first_piece = self.partial.is_empty();
            if !first_piece {
                self.partial.extend(received);
                received = &self.partial;
            }
            if let Some(response) = response::parse(received)? {
                let reusable = !closed && !response.closes && self.unwritten.is_empty();
                on_reply(self.request.take().ok_or(ErrorKind::InvalidData)?, Reply::Http(response));
                self.partial = Vec::new();
                return if reusable { Ok(true) } else { Err(ErrorKind::ConnectionAborted.into()) };
            } else if first_piece {
                self.partial = received.to_vec();
            }
        }
    }
}

/// One request on a connection of its own, for bookkeeping. Anything but 200 is an error.
pub fn call(address: SocketAddr, method: &str, path: &str, body: &str, timeout: Micros) -> Result<Vec<u8>> {
    let clock = Clock::start();
    let mut pool = Pool::new(&[address], 1, 1, clock)?;
    let head = format!("{method} {path} HTTP/1.1\r\nhost: {address}\r\ncontent-type: application/json");
    pool.send(0, format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).as_bytes(), (), timeout);
    let mut outcome = None;
    loop {
        pool.expire(clock.now());
        pool.wait(SECOND / 10, |(), reply| match reply {
            Reply::Http(response) => outcome = Some(Some((response.status, response.body.into_owned()))),
            Reply::Unsent | Reply::Lost => outcome = Some(None),
        })?;
        match outcome {
            Some(Some((200, body))) => return Ok(body),
            Some(Some((status, body))) => {
                bail!("{method} {address}{path}: {status} {}", String::from_utf8_lossy(&body))
            }
            Some(None) => bail!("{method} {address}{path}: no answer"),
            None => {}
        }
    }
}

/// Makes the kernel grow this process's table of files now. Each time it must do so later, every thread that opens a
/// connection stalls for tens of milliseconds.
pub fn reserve_files(count: usize) {
    // It is only a matter of speed. The copy is closed at once, and the table never shrinks.
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), count.min(allow_many_connections() - 1) as i32);
}

/// Lifts the soft limit on open files to the hard one, and returns the limit in force.
pub fn allow_many_connections() -> usize {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // Where this is refused, the lower limit only means fewer connections.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    rustix::process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_servers_share_is_spread_over_all_the_others() {
        let addresses = [SocketAddr::from(([127, 0, 0, 1], 1)); 4];
        let mut pool = Pool::<()>::new(&addresses, 4, 1, Clock::start()).unwrap();
        pool.servers[1].avoid_until = SECOND;
        let mut shares = [0; 4];
        (0..120).for_each(|turn| shares[pool.choose(turn, 0).unwrap()] += 1);
        assert_eq!(shares, [40, 0, 40, 40]);
    }
}
