//! A small HTTP/1.1 client for one thread: keep-alive connections, each with at most one request in flight.
//!
//! A request costs one `write` and one `read`. A general client would cost more CPU than the service under test.

mod dial;
mod response;

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit};
use slab::Slab;

use crate::clock::{Clock, MILLISECOND, Micros, SECOND};
pub use response::Response;

/// How long a server that refused a connection is passed over, as a load balancer would.
const AVOID_FOR: Micros = 250 * MILLISECOND;
/// While replies keep coming, a thread looks at its sockets this often, and naps in between. If it waited on them, then
/// on loopback the server's `send` would have to wake it, which in a virtual machine costs more than the rest of the call.
const LOOK_EVERY: Micros = 250;
const BUSY_FOR: Micros = 2 * MILLISECOND;
const REPLIES_PER_LOOK: usize = 256;

pub enum Reply<'a> {
    Http(Response<'a>),
    /// Not one byte left this machine.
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
    limit_per_server: usize,
    next_substitute: usize,
    starved: u64,
    failed: Vec<(T, Reply<'static>)>,
    scratch: Vec<u8>,
    busy_until: Micros,
    next_look: Micros,
}

struct Server {
    address: SocketAddr,
    /// A stack, so that few connections are warm.
    idle: Vec<usize>,
    open: usize,
    avoid_until: Micros,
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
    pub fn new(addresses: &[SocketAddr], limit: usize, clock: Clock) -> io::Result<Pool<T>> {
        let server = |&address| Server { address, idle: Vec::new(), open: 0, avoid_until: 0 };
        Ok(Pool {
            clock,
            poll: Poll::new()?,
            events: Events::with_capacity(REPLIES_PER_LOOK),
            servers: addresses.iter().map(server).collect(),
            connections: Slab::new(),
            limit_per_server: limit.div_ceil(addresses.len()),
            next_substitute: 0,
            starved: 0,
            failed: Vec::new(),
            scratch: vec![0; 64 << 10],
            busy_until: 0,
            next_look: 0,
        })
    }

    /// A server with a connection to spare: `preferred` if it is up, and otherwise each of those that are, in turn.
    pub fn choose(&mut self, preferred: usize, now: Micros) -> Option<usize> {
        let count = self.servers.len();
        let is_free = |&index: &usize| {
            let server = &self.servers[index];
            !server.idle.is_empty() || server.open < self.limit_per_server
        };
        let others = (self.next_substitute..self.next_substitute + count).map(|index| index % count);
        let mut free = std::iter::once(preferred % count).chain(others).filter(is_free);
        let chosen = free.clone().find(|&index| self.servers[index].avoid_until <= now).or_else(|| free.next())?;
        if chosen != preferred % count {
            self.next_substitute = chosen + 1;
        }
        Some(chosen)
    }

    pub fn any_up(&self, now: Micros) -> bool {
        self.servers.iter().any(|server| server.avoid_until <= now)
    }

    /// How often this machine had no file or no port for a connection.
    pub fn starved(&self) -> u64 {
        self.starved
    }

    /// Opens one more idle connection, if there is room, so that a later burst need not.
    pub fn grow(&mut self, server: usize) {
        if self.servers[server].open < self.limit_per_server
            && let Ok(key) = self.connect(server)
        {
            self.servers[server].idle.insert(0, key);
        }
    }

    /// The reply comes from `wait`: `Lost`, if `expire` is called after the deadline.
    pub fn send(&mut self, server: usize, bytes: &[u8], request: T, deadline: Micros) {
        let Some(key) = self.servers[server].idle.pop().or_else(|| self.connect(server).ok()) else {
            self.servers[server].avoid_until = self.clock.now() + AVOID_FOR;
            return self.failed.push((request, Reply::Unsent));
        };
        let connection = &mut self.connections[key];
        (connection.request, connection.deadline, connection.wrote) = (Some(request), deadline, false);
        if connection.write(bytes).is_err() {
            self.close(key);
        }
    }

    pub fn wait(&mut self, timeout: Micros, mut on_reply: impl FnMut(T, Reply)) -> io::Result<()> {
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
        let mut broken = Vec::new();
        for event in &self.events {
            let key = event.token().0;
            let connection = &mut self.connections[key];
            match connection.advance(&mut self.scratch, event.is_read_closed() || event.is_error(), &mut on_reply) {
                Ok(true) => self.servers[connection.server].idle.push(key),
                Ok(false) => {}
                Err(_) => broken.push(key),
            }
        }
        broken.into_iter().for_each(|key| self.close(key));
        self.failed.drain(..).for_each(|(request, reply)| on_reply(request, reply));
        Ok(())
    }

    pub fn in_flight(&self) -> impl Iterator<Item = &T> {
        self.connections.iter().filter_map(|(_, connection)| connection.request.as_ref())
    }

    pub fn expire(&mut self, now: Micros) {
        let late = self.connections.iter().filter(|(_, it)| it.request.is_some() && it.deadline <= now);
        late.map(|(key, _)| key).collect::<Vec<_>>().into_iter().for_each(|key| self.close(key));
    }

    fn connect(&mut self, server: usize) -> io::Result<usize> {
        let mut stream = dial::dial(self.servers[server].address).inspect_err(|error| {
            let ours = matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL));
            self.starved += u64::from(ours);
        })?;
        stream.set_nodelay(true)?;
        let key = self.connections.vacant_key();
        self.poll.registry().register(&mut stream, Token(key), Interest::READABLE | Interest::WRITABLE)?;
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
                server.avoid_until = self.clock.now() + AVOID_FOR;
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
    let mut pool = Pool::new(&[address], 1, clock)?;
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
        let mut pool = Pool::<()>::new(&addresses, 4, Clock::start()).unwrap();
        pool.servers[1].avoid_until = SECOND;
        let mut shares = [0; 4];
        (0..120).for_each(|turn| shares[pool.choose(turn, 0).unwrap()] += 1);
        assert_eq!(shares, [40, 0, 40, 40]);
    }
}
