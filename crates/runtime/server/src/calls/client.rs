//! The calling thread's loop, which takes each call from its beginning to its one report.
//!
//! A call is written to one connection, once. Whatever goes wrong after that is reported as no response, and only the
//! node tries again, so the node knows of every attempt that a service may have received.

#[cfg(all(test, target_os = "linux"))]
mod backlog_tests;
mod pool;
mod sharing;
#[cfg(test)]
mod sharing_tests;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use becalm_node::{CallId, CallResponse, NoResponse};
use http::Uri;
use mio::{Events, Poll};
use rustls::ClientConfig;
use slab::Slab;

use super::budget::Budget;
use super::http2::{Exchange, Woken};
use super::inbox::Inbox;
use super::request::{Origin, Request};
use super::response::Reader;
use super::{ABANDONED, Failure, Settings, TIME_LIMIT};
use becalm_disk::mailbox::Report;
use becalm_net::os::tcp::unacknowledged;
use pool::{CONNECT_LIMIT, Connection, Pool, Usage};

/// The most calls that are begun before responses are looked for again.
const BEGUN_IN_A_TURN: usize = 128;
/// The size of a read until a response has had its turn, which bounds what it holds while it waits in line.
const SHORT_READ: usize = 8 << 10;
const LONG_READ: usize = 256 << 10;
/// Time limits are checked at most this often, since that looks at every call and connection.
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// Waking costs about as much as a call. So with this many in flight, turns begin no more often than [`BUSY_TURN`].
const MANY_CALLS: usize = 256;
const BUSY_TURN: Duration = Duration::from_millis(1);
const TOO_LATE: &str = "the call has reached its time limit";

pub struct Client {
    settings: Settings,
    tls: Arc<ClientConfig>,
    inbox: Arc<Inbox>,
    poll: Poll,
    events: Events,
    attempts: BTreeMap<CallId, Box<Attempt>>,
    connections: Slab<Connection>,
    pools: Vec<Pool>,
    /// The connections that may have something to read or write.
    ready: Vec<usize>,
    /// The shared connections that may have something to write at the end of this turn.
    unflushed: BTreeSet<usize>,
    woken: Woken,
    /// The long responses that wait for the node to have room, by their calls' deadlines.
    line: BTreeSet<(Instant, CallId)>,
    budget: Budget,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    /// When this turn began.
    now: Instant,
    next_sweep: Option<Instant>,
    has_backlog: bool,
}

struct Attempt {
    service: &'static str,
    deadline: Instant,
    pool: usize,
    unsent: Option<(Request, Uri)>,
    /// Whether the service may act on the request.
    may_have_left: bool,
    /// When the service must have acknowledged some of the request, and the request's length. It is checked only once.
    awaits_receipt: Option<(Instant, usize)>,
    /// The connection that is being made for it. It takes another, if that is free sooner.
    dialed: Option<usize>,
    dialed_at: Instant,
    /// Once it is sent, it has either a connection of its own, or a stream.
    carrier: Option<usize>,
    exchange: Option<Exchange>,
    /// The connection that has that stream, for as long as it lasts, and when the call was given to it.
    shared: Option<(usize, Instant)>,
    reader: Reader,
    has_had_turn: bool,
    /// Its bytes in the budget.
    counted: usize,
}

impl Attempt {
    fn is_in_line(&self) -> bool {
        self.reader.is_long() && !self.has_had_turn
    }

    /// A service whose queue of connections is full may drop the end of a handshake, and then all that follows it.
    fn is_unsent(&self, connections: &Slab<Connection>) -> bool {
        match self.carrier.zip(self.awaits_receipt) {
            Some((index, (_, length))) => unacknowledged(&connections[index].stream.socket.stream) >= length,
            None => self.unsent.is_some(),
        }
    }

    fn next_limit(&self) -> Instant {
        self.awaits_receipt.map_or(self.deadline, |(by, _)| by.min(self.deadline))
    }
}

impl Client {
    pub(super) fn new(settings: Settings, poll: Poll, inbox: Arc<Inbox>) -> Client {
        Client {
            tls: Arc::new(settings.verifier.client_config()),
            budget: Budget::new(settings.max_calls),
            settings,
            inbox,
            poll,
            events: Events::with_capacity(1024),
            attempts: BTreeMap::new(),
            connections: Slab::new(),
            pools: Vec::new(),
            ready: Vec::new(),
            unflushed: BTreeSet::new(),
            woken: Woken::default(),
            line: BTreeSet::new(),
            read_buffer: vec![0; LONG_READ],
            write_buffer: Vec::new(),
            now: Instant::now(),
            next_sweep: None,
            has_backlog: false,
        }
    }

    pub fn run(mut self) {
        loop {
            self.turn();
            if self.attempts.len() >= MANY_CALLS && !self.has_work() {
                self.inbox.rest(BUSY_TURN, self.now.elapsed());
            }
        }
    }

    fn has_work(&self) -> bool {
        self.has_backlog
            || self.pools.iter().any(|pool| pool.has_news)
            || !self.ready.is_empty()
            || !self.woken.lock().is_empty()
            || self.line_can_move()
    }

    fn line_can_move(&self) -> bool {
        !self.line.is_empty() && self.inbox.has_allowance()
    }

    /// Waits until there is something to do, and does a bounded amount of it.
    pub fn turn(&mut self) {
        let until_sweep = self.next_sweep.map(|at| at.saturating_duration_since(Instant::now()));
        let wait = if self.has_work() { Some(Duration::ZERO) } else { until_sweep };
        if let Err(error) = self.poll.poll(&mut self.events, wait) {
            assert_eq!(error.kind(), std::io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
        self.now = Instant::now();
        for event in &self.events {
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                connection.stream.socket.handle_event(event);
                self.ready.push(event.token().0);
            }
        }
        let news = self.inbox.take_news();
        news.abandoned.into_iter().for_each(|id| self.abandon(id));
        news.lookups.into_iter().for_each(|lookup| self.handle_lookup(lookup));
        // One begins in each turn. If all began at once, they would exceed the budget for those that have come in part.
        if self.line_can_move() {
            let (_, id) = self.line.pop_first().expect("the line is not empty");
            let attempt = self.attempts.get_mut(&id).expect("a call leaves the line when it ends");
            attempt.has_had_turn = true;
            self.ready.extend(attempt.carrier);
            self.woken.lock().extend(attempt.exchange.as_ref().map(|_| id));
        }
        let mut ready = std::mem::take(&mut self.ready);
        ready.sort_unstable();
        ready.dedup();
        ready.into_iter().for_each(|index| self.serve(index));
        self.receive_from_streams();
        if self.next_sweep.is_some_and(|at| at <= self.now) {
            self.sweep(self.now);
        }
        self.has_backlog = (0..BEGUN_IN_A_TURN).all(|_| self.begin_next());
        self.share_out();
        self.receive_from_streams();
        self.flush_shared();
    }

    /// Returns whether there was a call to begin.
    fn begin_next(&mut self) -> bool {
        let Some((id, request)) = self.inbox.pop() else { return false };
        match self.attempt(request) {
            Ok(attempt) => {
                self.sweep_by(attempt.deadline);
                assert!(self.attempts.insert(id, attempt).is_none(), "two calls have one id");
                self.find_connection(id);
            }
            Err(failure) => self.report(id, Err(NoResponse { has_not_left: true, ..no_response(failure, 0) })),
        }
        true
    }

    fn attempt(&mut self, mut request: Request) -> Result<Box<Attempt>, Failure> {
        request.check_headers()?;
        let uri = Uri::try_from(std::mem::take(&mut request.call.url))?;
        Ok(Box::new(Attempt {
            service: request.call.service,
            deadline: self.now + TIME_LIMIT,
            pool: self.pool_for(Origin::of(&uri)?)?,
            reader: Reader::new(request.wanted),
            unsent: Some((request, uri)),
            may_have_left: false,
            awaits_receipt: None,
            dialed: None,
            dialed_at: self.now,
            carrier: None,
            exchange: None,
            shared: None,
            has_had_turn: false,
            counted: 0,
        }))
    }

    fn send(&mut self, id: CallId, index: usize) {
        let (attempt, connection) = (self.attempts.get_mut(&id).expect("it is waiting"), &mut self.connections[index]);
        let (request, uri) = attempt.unsent.take().expect("a call is sent only once");
        assert_eq!(attempt.pool, connection.pool, "a call goes only to its own origin");
        if !matches!(connection.usage, Usage::Shared(_)) {
            (attempt.carrier, connection.usage) = (Some(index), Usage::Carrying(id));
        }
        // The process may have been paused since time limits were last checked.
        if attempt.deadline <= Instant::now() {
            return self.fail(id, TOO_LATE.into());
        }
        request.encode(&uri, &mut self.write_buffer);
        let sent = if let Usage::Shared(link) = &mut connection.usage {
            link.send(id, &self.write_buffer, request.call.bearer.is_some(), &self.woken).map(|exchange| {
                // A stream wakes its call only once it has been read.
                self.woken.lock().push(id);
                attempt.may_have_left = true;
                (attempt.exchange, attempt.shared) = (Some(exchange), Some((index, self.now)));
                link.must_write_by = link.must_write_by.into_iter().chain([attempt.deadline]).min();
                self.unflushed.insert(index);
            })
        } else {
            attempt.may_have_left = true;
            attempt.awaits_receipt = Some((self.now + CONNECT_LIMIT, self.write_buffer.len()));
            let sent = connection.stream.send(&self.write_buffer);
            self.sweep_by(self.now + CONNECT_LIMIT);
            sent.map_err(Failure::from)
        };
        self.write_buffer.clear();
        self.write_buffer.shrink_to(LONG_READ);
        sent.unwrap_or_else(|failure| self.fail_on_connection(id, failure));
    }

    fn serve(&mut self, index: usize) {
        match self.connections.get(index).map(|connection| &connection.usage) {
            None => {}
            Some(&Usage::Carrying(id)) => self.receive(id, index).unwrap_or_else(|failure| {
                self.pools[self.connections[index].pool].note_http1(false);
                self.fail(id, failure)
            }),
            Some(Usage::Shared(_)) => self.serve_shared(index),
            Some(_) => self.serve_unused(index),
        }
    }

    fn receive(&mut self, id: CallId, index: usize) -> Result<(), Failure> {
        let attempt = self.attempts.get_mut(&id).expect("a connection is released when its call ends");
        let stream = &mut self.connections[index].stream;
        if !attempt.is_in_line() && !attempt.reader.is_whole() {
            let buffer = &mut self.read_buffer[..if attempt.has_had_turn { LONG_READ } else { SHORT_READ }];
            if stream.receive(buffer, |bytes| attempt.reader.read(bytes))? {
                attempt.reader.read_end()?;
            }
        }
        // A service may answer without reading all of the request. If it has gone without answering, a read will say so.
        let (is_sent, is_readable) = (stream.socket.flush().unwrap_or(false), stream.socket.is_readable());
        if self.review(id, is_sent)? && is_readable {
            self.ready.push(index);
        }
        Ok(())
    }

    /// Acts on what has been read of a response, and returns whether to read on. A connection of the call's own is used
    /// again only if all of the request `is_sent`.
    fn review(&mut self, id: CallId, is_sent: bool) -> Result<bool, Failure> {
        let attempt = self.attempts.get_mut(&id).expect("it is in flight");
        if attempt.is_in_line() {
            // Its start does not count while it waits, or those in line would use up the budget.
            self.budget.hold(attempt.service, &mut attempt.counted, 0);
            self.line.insert((attempt.deadline, id));
        } else if attempt.reader.is_whole() {
            let reusable = attempt.carrier.take_if(|_| is_sent && attempt.reader.leaves_connection_usable());
            self.finish(id);
            reusable.into_iter().for_each(|index| self.release(index));
        } else if !self.budget.hold(attempt.service, &mut attempt.counted, attempt.reader.bytes_held()) {
            return Err("too many long responses are coming at once".into());
        } else {
            return Ok(true);
        }
        Ok(false)
    }

    fn finish(&mut self, id: CallId) {
        let pool = self.attempts[&id].pool;
        let reader = self.remove(id).expect("it is in flight");
        let (is_long, received, retry_after) = (reader.is_long(), reader.body_length(), reader.retry_after());
        let response = reader.finish();
        // These are how servers of HTTP/2 alone turn HTTP/1.1 away.
        self.pools[pool].note_http1(response.as_ref().is_ok_and(|it| !matches!(it.status, 403 | 426 | 505)));
        if is_long {
            self.inbox.spend(response.as_ref().map_or(received, |it| it.body.len()));
        }
        self.report(id, response.map_err(|failure| no_response(failure, retry_after)));
    }

    fn fail(&mut self, id: CallId, failure: Failure) {
        self.end(id, failure, false);
    }

    fn end(&mut self, id: CallId, failure: Failure, is_unsent: bool) {
        let has_not_left = self.attempts.get(&id).is_some_and(|attempt| !attempt.may_have_left);
        if let Some(reader) = self.remove(id) {
            self.report(id, Err(NoResponse { is_unsent, has_not_left, ..no_response(failure, reader.retry_after()) }));
        }
    }

    /// The node abandons the oldest calls first, and those have connections. So one that is stuck without any ends too, which
    /// tells the node of the backlog before it has thrown the connections away.
    fn abandon(&mut self, id: CallId) {
        let Some(pool) = self.attempts.get(&id).map(|attempt| attempt.pool) else { return };
        self.give_up(id, ABANDONED.into());
        if let Some(stuck) = self.pools[pool].stuck_call(self.now) {
            self.give_up(stuck, ABANDONED.into());
        }
    }

    /// Ends a call that the service has neither answered nor refused.
    fn give_up(&mut self, id: CallId, failure: Failure) {
        if let Some(is_unsent) = self.attempts.get(&id).map(|attempt| attempt.is_unsent(&self.connections)) {
            self.end(id, failure, is_unsent);
        }
    }

    /// Frees all that a call has. That includes a connection that is still being made for it, since a handshake can hang.
    fn remove(&mut self, id: CallId) -> Option<Reader> {
        let mut attempt = self.attempts.remove(&id)?;
        self.budget.hold(attempt.service, &mut attempt.counted, 0);
        self.line.remove(&(attempt.deadline, id));
        self.pools[attempt.pool].forget(attempt.deadline, id);
        attempt.dialed.filter(|_| attempt.unsent.is_some()).into_iter().for_each(|index| self.demote_address(index));
        attempt.dialed.into_iter().chain(attempt.carrier).for_each(|index| _ = self.close(index));
        if let Some((index, sent_at)) = attempt.shared {
            self.leave(id, index, sent_at, attempt.reader.is_whole() || !attempt.may_have_left);
        }
        Some(attempt.reader)
    }

    fn sweep_by(&mut self, deadline: Instant) {
        self.next_sweep = Some(self.next_sweep.map_or(deadline, |next| next.min(deadline)));
    }

    /// Ends whatever has reached its time limit.
    pub fn sweep(&mut self, now: Instant) {
        let late = Vec::from_iter(self.attempts.iter().filter(|(_, it)| it.deadline <= now).map(|(&id, _)| id));
        for id in late {
            // A server that is wedged may still answer pings, and another may be behind the next connection.
            if let Some((index, _)) = self.attempts.get(&id).and_then(|attempt| attempt.shared) {
                self.link(index).is_retired = true;
            }
            self.give_up(id, TOO_LATE.into());
        }
        let mut unheard = Vec::new();
        for (&id, attempt) in self.attempts.iter_mut().filter(|(_, it)| it.next_limit() <= now) {
            match attempt.is_unsent(&self.connections) {
                true => unheard.push(id),
                false => attempt.awaits_receipt = None,
            }
        }
        unheard.into_iter().for_each(|id| self.give_up(id, "the service has taken none of the request".into()));
        for index in 0..self.connections.capacity() {
            if self.connections.get(index).and_then(Connection::deadline).is_some_and(|deadline| deadline <= now) {
                self.time_out(index);
            }
        }
        let of_connections = self.connections.iter().filter_map(|(_, connection)| connection.deadline());
        let first = self.attempts.values().map(|attempt| attempt.next_limit()).chain(of_connections).min();
        self.next_sweep = first.map(|first| first.max(now + SWEEP_INTERVAL));
    }

    fn report(&self, id: CallId, response: Result<CallResponse, NoResponse>) {
        self.settings.mailbox.post(Report::Called(id, response));
    }
}

/// Operators are shown the failure. None has the URL, which may hold a secret.
fn no_response(failure: Failure, retry_after: u32) -> NoResponse {
    NoResponse { cause: failure.to_string(), retry_after, ..NoResponse::default() }
}
