//! Makes connections, lends them to calls, and keeps them between calls.
//!
//! Every call that waits has a lookup or a connection of its own under way, so none depends on another's ending. Only while
//! an origin's connections are being shared (`sharing`), and none has failed to open, are fewer made.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use becalm_node::CallId;
use mio::Token;
use rustls::ClientConnection;

use super::Client;
use crate::calls::http2::Link;
use crate::calls::proxy::{self, Proxy};
use crate::calls::request::Origin;
use crate::calls::resolver::{self, Lookup};
use crate::calls::stream::Stream;
use crate::calls::{Failure, TIME_LIMIT};

/// A host's addresses share this time equally, but each has at least a sixth of it.
pub const CONNECT_LIMIT: Duration = Duration::from_micros(becalm_node::CONNECT_LIMIT);
/// A call that has waited this long for a connection is *stuck*.
const STUCK_AFTER: Duration = Duration::from_millis(500);
/// A service that is called over HTTP/1.1 for want of HTTP/2 is offered that again after so many failures in a row.
const MOST_HTTP1_FAILURES: u32 = 3;
pub const IDLE_LIMIT: Duration = Duration::from_secs(30);

/// The connections to one origin, and the calls that want one.
pub struct Pool {
    origin: Origin,
    proxy: Option<Proxy>,
    /// By when they became idle. The newest is used first, so that those which are not needed reach their limit.
    idle: BTreeSet<(Instant, usize)>,
    /// By their deadlines, so that a connection goes to the call that has waited longest.
    pub waiting: BTreeSet<(Instant, CallId)>,
    /// The connections of HTTP/2, oldest first.
    pub shared: Vec<usize>,
    /// How many calls a new connection is expected to carry, if the last one chose HTTP/2.
    pub calls_per_connection: Option<usize>,
    /// Whether some waiting call may have no connection of its own under way.
    pub may_lack_dials: bool,
    /// Whether the waiting calls must be looked at again, although no socket may stir.
    pub has_news: bool,
    /// Set once HTTP/2 has failed in a way that HTTP/1.1 may not, and until that fails too.
    pub refuses_http2: bool,
    /// How often HTTP/1.1 has failed in a row since then.
    http1_failures: u32,
    /// When a stuck call was last chosen.
    chosen_at: Option<Instant>,
    is_looking_up: bool,
    /// Whether the last connection was made by IPv6. A host's addresses of the other family may be out of reach.
    was_ipv6: Option<bool>,
    /// The addresses to which the last try to connect failed, the latest last. They are tried after the others.
    failed: Vec<SocketAddr>,
}

pub struct Connection {
    pub stream: Stream,
    pub pool: usize,
    pub usage: Usage,
    address: SocketAddr,
}

pub enum Usage {
    Connecting {
        dial: Dial,
        deadline: Instant,
    },
    /// A proxy has been asked for a tunnel, and has said this much.
    Tunnelling {
        dial: Dial,
        answer: Vec<u8>,
    },
    Handshaking(Dial),
    Carrying(CallId),
    Shared(Box<Link>),
    Idle {
        since: Instant,
    },
}

/// A call's search for an address that takes a connection.
#[derive(Default)]
pub struct Dial {
    call: CallId,
    untried: std::vec::IntoIter<SocketAddr>,
    limit_for_each: Duration,
    /// This is the one to log, since a bad certificate says more than that the next address refused.
    handshake_failure: Option<Failure>,
    has_timed_out: bool,
}

impl Dial {
    fn new(call: CallId, addresses: Vec<SocketAddr>) -> Dial {
        Dial {
            call,
            limit_for_each: CONNECT_LIMIT / addresses.len().clamp(1, 6) as u32,
            untried: addresses.into_iter(),
            handshake_failure: None,
            has_timed_out: false,
        }
    }
}

impl Pool {
    /// The host and the port to connect to.
    fn first_hop(&self) -> (&str, u16) {
        self.proxy.as_ref().map_or((&self.origin.host, self.origin.port), |proxy| (&proxy.host, proxy.port))
    }

    /// Notes how a connection that offered only HTTP/1.1 has fared. Some services speak only HTTP/2.
    pub fn note_http1(&mut self, has_worked: bool) {
        self.http1_failures = if has_worked || !self.refuses_http2 { 0 } else { self.http1_failures + 1 };
        if self.http1_failures == MOST_HTTP1_FAILURES {
            (self.refuses_http2, self.http1_failures) = (false, 0);
        }
    }

    pub fn forget(&mut self, deadline: Instant, id: CallId) {
        self.waiting.remove(&(deadline, id));
    }

    /// Chooses the oldest stuck call, but seldom, so that calls still get through where connecting is always slow.
    pub fn stuck_call(&mut self, now: Instant) -> Option<CallId> {
        let &(deadline, id) = self.waiting.first()?;
        let is_due = self.chosen_at.is_none_or(|at| now >= at + 2 * STUCK_AFTER);
        (is_due && now + TIME_LIMIT >= deadline + STUCK_AFTER).then(|| {
            self.chosen_at = Some(now);
            id
        })
    }

    /// The order in which to try the host's addresses.
    fn order(&mut self, addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        self.failed.retain(|failed| addresses.contains(failed));
        let mut addresses = alternate_families(addresses, self.was_ipv6);
        addresses.sort_by_key(|address| self.failed.iter().position(|failed| failed == address));
        addresses
    }
}

impl Connection {
    pub fn deadline(&self) -> Option<Instant> {
        match self.usage {
            Usage::Connecting { deadline, .. } => Some(deadline),
            Usage::Idle { since } => Some(since + IDLE_LIMIT),
            Usage::Shared(ref link) if link.heard_at.is_none() => Some(link.used_at + CONNECT_LIMIT),
            Usage::Shared(ref link) => link.calls.is_empty().then(|| link.used_at + IDLE_LIMIT),
            Usage::Tunnelling { .. } | Usage::Handshaking(_) | Usage::Carrying(_) => None,
        }
    }
}

impl Client {
    pub(super) fn pool_for(&mut self, Origin { has_tls, host, port }: Origin<&str>) -> Result<usize, Failure> {
        let is_it = |Pool { origin, .. }: &Pool| (origin.has_tls, origin.port, &*origin.host) == (has_tls, port, host);
        self.pools.iter().position(is_it).map(Ok).unwrap_or_else(|| {
            let (origin, idle, waiting) =
                (Origin { has_tls, host: host.into(), port }, BTreeSet::new(), BTreeSet::new());
            self.pools.push(Pool {
                origin,
                proxy: Proxy::for_service(has_tls, host, port, self.settings.environment)?,
                idle,
                waiting,
                shared: Vec::new(),
                calls_per_connection: None,
                may_lack_dials: false,
                has_news: false,
                refuses_http2: false,
                http1_failures: 0,
                chosen_at: None,
                is_looking_up: false,
                was_ipv6: None,
                failed: Vec::new(),
            });
            Ok(self.pools.len() - 1)
        })
    }

    /// Sends a call on an idle connection, or else begins to make one. If connections are shared, it waits for the turn's end.
    pub(super) fn find_connection(&mut self, id: CallId) {
        let number = self.attempts[&id].pool;
        while let Some((_, index)) = self.pools[number].idle.pop_last() {
            if self.keep_if_open(index) {
                return self.send(id, index);
            }
        }
        let pool = &mut self.pools[number];
        pool.waiting.insert((self.attempts[&id].deadline, id));
        match pool.calls_per_connection.is_some() || !pool.shared.is_empty() {
            true => pool.may_lack_dials = true,
            false => self.dial_for(number, vec![id]),
        }
    }

    /// Begins to make a connection for each of these waiting calls, after a lookup if that is needed.
    pub(super) fn dial_for(&mut self, number: usize, calls: Vec<CallId>) {
        let pool = &mut self.pools[number];
        if let Ok(ip) = pool.first_hop().0.parse() {
            let address = SocketAddr::new(ip, pool.first_hop().1);
            calls.into_iter().for_each(|id| self.dial(Dial::new(id, vec![address]), None));
        } else if !pool.is_looking_up && !calls.is_empty() {
            match resolver::begin(self.settings.resolver, number, pool.first_hop(), self.inbox.clone()) {
                Ok(()) => pool.is_looking_up = true,
                Err(error) => calls.into_iter().for_each(|id| self.fail(id, error.to_string().into())),
            }
        }
    }

    /// Asks the system whether the service has just closed a connection. A call that was written to it would be in doubt.
    fn keep_if_open(&mut self, index: usize) -> bool {
        let stream = &mut self.connections[index].stream;
        stream.socket.assume_readable();
        let is_open = stream.expect_silence(&mut self.read_buffer).is_ok() && !stream.socket.is_readable();
        if !is_open {
            self.close(index);
        }
        is_open
    }

    pub(super) fn handle_lookup(&mut self, Lookup { pool: number, addresses }: Lookup) {
        let pool = &mut self.pools[number];
        pool.calls_per_connection.take_if(|_| addresses.is_err());
        pool.is_looking_up = false;
        let addresses = addresses.map(|addresses| pool.order(addresses));
        for id in self.calls_that_need_a_dial(number) {
            match &addresses {
                Ok(addresses) => self.dial(Dial::new(id, addresses.clone()), None),
                Err(error) => self.fail(id, self.of_first_hop(id, error.to_string().into())),
            }
        }
    }

    /// Begins to connect to the next address. If none is left, the call ends with the last failure.
    fn dial(&mut self, mut dial: Dial, mut failure: Option<Failure>) {
        self.make_room();
        let attempt = self.attempts.get_mut(&dial.call).expect("it is waiting");
        // A service that is named by an address on loopback is called from the node's own, if that is on loopback too.
        let is_local = |ip: &IpAddr| ip.is_loopback() && ip.is_ipv4();
        let is_to_local = self.pools[attempt.pool].origin.host.parse().is_ok_and(|ip| is_local(&ip));
        let from = Some(self.settings.own_ip).filter(|ip| is_to_local && is_local(ip));
        while let Some(to) = dial.untried.next() {
            match Stream::connect(from, to, self.poll.registry(), Token(self.connections.vacant_key())) {
                Ok(stream) => {
                    let deadline = self.now + dial.limit_for_each;
                    let usage = Usage::Connecting { dial, deadline };
                    attempt.dialed =
                        Some(self.connections.insert(Connection { stream, pool: attempt.pool, usage, address: to }));
                    attempt.dialed_at = self.now;
                    return self.sweep_by(deadline);
                }
                Err(error) => failure = Some(error.into()),
            }
        }
        let pool = &mut self.pools[attempt.pool];
        pool.has_news |= pool.calls_per_connection.take().is_some();
        let failure = failure.unwrap_or_else(|| "the host has no address".into());
        let failure = dial.handshake_failure.unwrap_or_else(|| self.of_first_hop(dial.call, failure));
        if dial.has_timed_out { self.give_up(dial.call, failure) } else { self.fail(dial.call, failure) }
    }

    /// Says so, if it is a proxy that a call has failed to reach.
    fn of_first_hop(&self, id: CallId, failure: Failure) -> Failure {
        let has_a_proxy = self.pools[self.attempts[&id].pool].proxy.is_some();
        if has_a_proxy { format!("cannot reach the proxy: {failure}").into() } else { failure }
    }

    /// The node limits its calls to the files that it can spare, but idle connections have files too, and those to one
    /// service are of no use to another.
    fn make_room(&mut self) {
        while self.connections.len() >= self.settings.max_calls {
            let oldest = self.pools.iter().filter_map(|pool| pool.idle.first()).min().map(|&(_, index)| index);
            let is_unused =
                |&index: &usize| matches!(&self.connections[index].usage, Usage::Shared(link) if link.calls.is_empty());
            let mut shared = self.pools.iter().flat_map(|pool| pool.shared.iter().rev().copied());
            let Some(index) = oldest.or_else(|| shared.find(is_unused)) else { return };
            self.close(index);
        }
    }

    /// Attends to a connection that carries no call.
    pub(super) fn serve_unused(&mut self, index: usize) {
        let Err(failure) = self.establish(index) else { return };
        if let Connection { pool, usage: Usage::Handshaking(_), .. } = self.connections[index] {
            self.pools[pool].note_http1(false);
        }
        self.discard(index, failure);
    }

    fn establish(&mut self, index: usize) -> Result<(), Failure> {
        let Connection { stream, pool, usage, address } = &mut self.connections[index];
        let pool = &mut self.pools[*pool];
        if let Usage::Connecting { dial, .. } = usage {
            if !stream.is_connected()? {
                return Ok(());
            }
            pool.proxy.iter().try_for_each(|proxy| stream.send(proxy.request.as_bytes()))?;
            *usage = Usage::Tunnelling { dial: std::mem::take(dial), answer: Vec::new() };
        }
        if let Usage::Tunnelling { dial, answer } = usage {
            if pool.proxy.is_some() {
                stream.socket.flush()?;
                let has_closed = stream.receive(&mut self.read_buffer, |bytes| {
                    answer.extend_from_slice(bytes);
                    Ok(())
                })?;
                if !proxy::has_opened(answer)? {
                    self.ready.extend((stream.socket.is_readable() && !has_closed).then_some(index));
                    return if has_closed { Err("the proxy closed the connection".into()) } else { Ok(()) };
                }
            }
            *usage = Usage::Handshaking(std::mem::take(dial));
            if pool.origin.has_tls {
                let offer =
                    if pool.refuses_http2 { vec![b"http/1.1".into()] } else { vec![b"h2".into(), b"http/1.1".into()] };
                let name = pool.origin.host.clone().try_into()?;
                stream.tls = Some(ClientConnection::new_with_alpn(self.tls.clone(), name, offer)?.into());
            }
        }
        let early = stream.expect_silence(&mut self.read_buffer)?;
        if stream.socket.is_readable() {
            self.ready.push(index);
        }
        if let (&mut Usage::Handshaking(Dial { call: id, .. }), false) = (usage, stream.is_handshaking()) {
            pool.was_ipv6 = Some(address.is_ipv6());
            pool.failed.retain(|failed| failed != address);
            let is_shared = stream.speaks_http2();
            if is_shared {
                self.begin_sharing(index, early)?;
            } else {
                pool.calls_per_connection = None;
            }
            let attempt = self.attempts.get_mut(&id).expect("a handshake ends with its call");
            attempt.dialed = None;
            if self.pools[attempt.pool].waiting.remove(&(attempt.deadline, id)) {
                self.send(id, index);
            } else if !is_shared {
                self.release(index);
            }
        }
        Ok(())
    }

    /// Gives a connection that has become free to a waiting call, or keeps it for a later one.
    pub(super) fn release(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        let number = connection.pool;
        if self.pools[number].waiting.is_empty() {
            connection.usage = Usage::Idle { since: self.now };
            self.pools[number].idle.insert((self.now, index));
            self.ready.extend(connection.stream.socket.is_readable().then_some(index));
            self.sweep_by(self.now + IDLE_LIMIT);
        } else if self.keep_if_open(index) {
            let (_, id) = self.pools[number].waiting.pop_first().expect("one is waiting");
            self.send(id, index);
        }
    }

    pub(super) fn time_out(&mut self, index: usize) {
        if let Usage::Connecting { dial, .. } = &mut self.connections[index].usage {
            dial.has_timed_out = true;
        }
        self.discard(index, "connecting has taken too long".into());
    }

    /// Closes a connection that carries no call. A call that was waiting for it tries the next address, or ends.
    fn discard(&mut self, index: usize, failure: Failure) {
        self.demote_address(index);
        let (dial, failure) = match self.close(index) {
            Usage::Connecting { dial, .. } => (dial, Some(failure)),
            Usage::Tunnelling { dial, .. } | Usage::Handshaking(dial) => {
                (Dial { handshake_failure: Some(failure), ..dial }, None)
            }
            Usage::Idle { .. } | Usage::Shared(_) => return,
            Usage::Carrying(_) => unreachable!("such a connection is closed by ending its call"),
        };
        let attempt = self.attempts.get_mut(&dial.call).expect("a connection that is being made ends with its call");
        attempt.dialed = None;
        if attempt.unsent.is_some() {
            self.dial(dial, failure);
        }
    }

    /// Notes a connection that is given up while it is being made, so that later calls do not wait for the same address.
    pub(super) fn demote_address(&mut self, index: usize) {
        let Connection { pool, address, ref usage, .. } = self.connections[index];
        if matches!(usage, Usage::Connecting { .. } | Usage::Tunnelling { .. } | Usage::Handshaking(_)) {
            self.pools[pool].failed.retain(|&failed| failed != address);
            self.pools[pool].failed.push(address);
        }
    }

    pub(super) fn close(&mut self, index: usize) -> Usage {
        let Connection { pool, usage, .. } = self.connections.remove(index);
        match &usage {
            &Usage::Idle { since } => _ = self.pools[pool].idle.remove(&(since, index)),
            Usage::Shared(link) => self.end_sharing(pool, index, link),
            _ => {}
        }
        usage
    }
}

/// Puts IPv4 and IPv6 addresses in turn (RFC 8305, section 4), beginning with the family that last worked.
fn alternate_families(addresses: Vec<SocketAddr>, was_ipv6: Option<bool>) -> Vec<SocketAddr> {
    let begins_with_ipv6 = was_ipv6.or(addresses.first().map(SocketAddr::is_ipv6));
    let (first, second): (Vec<_>, Vec<_>) = addresses.iter().partition(|it| Some(it.is_ipv6()) == begins_with_ipv6);
    (0..addresses.len()).flat_map(|nth| [first.get(nth), second.get(nth)]).flatten().copied().collect()
}
