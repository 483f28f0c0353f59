//! Admission: what the server does next, when it has more to do than time to do it in.
//!
//! The excess waits in the kernel, where it costs this thread nothing: a request unread in its socket, and a new
//! connection unaccepted. Both stand in one [`Queue`], which decides their order.
//!
//! Opening and closing a connection costs more than answering a request, so connections are accepted only with the time
//! that open ones leave. In an overload the server therefore keeps as many connections as it can serve. The
//! listener's backlog grows, and then the kernel drops further attempts to connect, however often their clients try.

use std::io::ErrorKind;

use becalm_node::flow_control::{LONGEST_WAIT, Queue, STANDING, Turn};
use becalm_node::{Micros, Time};
use mio::Registry;
use mio::net::TcpStream;

use super::connection::{Connection, LONG_READ, SHORT_READ};
use super::ids::{ConnectionKey, Origin};
use super::multiplexing::{Batch, REFUSALS_PER_ITERATION};
use super::parse::Parser;
use super::transport::Transport;
use super::{Handler, Server};
use crate::net::Socket;
use crate::os::tcp;

/// The most work between two looks at the answers that have come. A request, an accept and a short read are one unit.
pub const WORK_PER_ITERATION: usize = 256;

/// An entry of the queue.
pub enum Work {
    /// A connection has a request to read, or room for more of a response.
    Serve(ConnectionKey),
    /// The listener has connections to accept.
    Accept,
    /// A connection has more of a request that did not fit in one read.
    Upload(ConnectionKey),
    /// One read of an HTTP/2 connection has completed these requests.
    Streams(Box<Batch>),
}

impl Work {
    fn class(&self) -> usize {
        match self {
            Work::Streams(batch) if batch.rank > 0 => 1 + batch.rank,
            Work::Serve(_) | Work::Streams(_) => 0,
            Work::Accept => 1,
            Work::Upload(_) => 2,
        }
    }
}

impl Server {
    /// Queues what the system has reported, and closes the connections whose clients have hung up, without reading them.
    pub(super) fn queue_arrivals(&mut self, now: Time) {
        let previous = std::mem::replace(&mut self.last_iteration, now);
        // Whatever is reported now came after the previous iteration. Only if that was long ago is it worth a system
        // call to learn when.
        let was_away = now >= previous + STANDING;
        let mut ready = std::mem::take(&mut self.ready);
        for connection_id in ready.drain(..) {
            let Some(Connection { socket, http2, .. }) = self.connections.get(connection_id) else { continue };
            if socket.has_hung_up() {
                self.close(connection_id);
            } else if was_away && http2.as_ref().is_some_and(|http2| previous < http2.busy_until()) {
                // The kernel knows only when the last of many requests came, and the first may have waited all along.
                self.enqueue(previous, connection_id);
            } else {
                let unread_for = if was_away { tcp::state(socket.stream()).silent_for } else { 0 };
                self.enqueue(before(now, unread_for).max(previous), connection_id);
            }
        }
        self.ready = ready;
        if self.next_accept.take_if(|at| now >= *at).is_some() {
            self.push(now, Work::Accept);
        }
    }

    /// Queues a connection that has had something to do `since`, unless it has nothing, or is queued already.
    pub(super) fn enqueue(&mut self, since: Time, connection_id: usize) {
        if let Some(connection) = self.connections.get_mut(connection_id)
            && connection.has_work()
            && !std::mem::replace(&mut connection.queued, true)
        {
            let key = connection.key;
            if let Some(http2) = &connection.http2 {
                self.unread.push(since, http2.rank(self.last_iteration), key);
            } else {
                let work = if connection.is_uploading() { Work::Upload(key) } else { Work::Serve(key) };
                self.push(since, work);
            }
        }
    }

    pub(super) fn push(&mut self, since: Time, work: Work) {
        self.queue.push(since, work.class(), work);
    }

    pub(super) fn serve_queue(&mut self, now: Time, registry: &Registry, handler: &mut Handler) {
        // One connection is accepted in any case, or clients that keep the server busy could keep everyone else out.
        if self.next_accept.is_none() {
            let _ = self.accept(now, false, registry);
        }
        let (mut done, mut refused) = (0, 0);
        while done < WORK_PER_ITERATION
            && let Some(Turn { since, item, expired }) =
                next_turn(&mut self.queue, now, refused < REFUSALS_PER_ITERATION)
        {
            done += match item {
                Work::Serve(item) => self.serve(now, Turn { since, item, expired }, SHORT_READ, handler),
                Work::Upload(item) => self.serve(now, Turn { since, item, expired }, LONG_READ, handler),
                Work::Streams(item) if expired && refused < REFUSALS_PER_ITERATION => {
                    refused += self.serve_streams(now, Turn { since, item, expired }, usize::MAX, handler);
                    0
                }
                Work::Streams(item) => {
                    self.serve_streams(now, Turn { since, item, expired }, WORK_PER_ITERATION - done, handler)
                }
                Work::Accept => {
                    match self.accept(now, expired, registry) {
                        Ok(since) => self.push(since, Work::Accept),
                        Err(retry_at) => self.next_accept = Some(retry_at),
                    }
                    1
                }
            };
        }
    }

    /// Has the kernel ignore new connections from when its backlog is half full until that is empty. If the backlog were
    /// left to overflow, the kernel would also drop the end of handshakes that it had agreed to. Those clients would
    /// send their requests, and wait for seconds without the server knowing of them.
    pub(super) fn limit_backlog(&mut self) {
        let is_empty = self.next_accept == Some(Time::MAX);
        let ignore = !is_empty && (self.ignores_new_connections || tcp::is_backlog_half_full(&self.listener));
        if ignore != self.ignores_new_connections && tcp::ignore_new_connections(&self.listener, ignore).is_ok() {
            self.ignores_new_connections = ignore;
        }
    }

    /// Gives a connection its turn, in which it may read `limit` bytes. Returns how much work that was: a TLS
    /// handshake takes two turns, and up to a millisecond, so four of them fill an iteration.
    fn serve(&mut self, now: Time, turn: Turn<ConnectionKey>, limit: usize, handler: &mut Handler) -> usize {
        let Some(connection_id) = self.connection_of(turn.item) else { return 0 };
        let connection = &mut self.connections[connection_id];
        let is_handshaking = connection.socket.is_handshaking();
        if turn.expired && is_handshaking {
            // To refuse this client in words would take the very work that there is no time for.
            self.close(connection_id);
            return 1;
        }
        connection.begin_turn(self.requests.new_id(), now.since(turn.since), turn.expired);
        let mut requests = 0;
        let outcome = connection.advance(now, limit, &mut self.buffers, &mut |caller, request| {
            requests += 1;
            let response = handler(caller, request);
            if response.is_none() {
                self.requests.remember(caller.id, Origin { connection_id, stream: None });
            }
            response
        });
        let (is_uploading, is_http2) = (connection.is_uploading(), connection.http2.is_some());
        if !is_uploading && !is_http2 && connection.has_work() {
            // The next request of a pipeline waits for the next iteration, so that one client cannot fill this one.
            self.ready.push(connection_id);
        }
        self.review(now, connection_id, outcome);
        self.admit_session(now, connection_id);
        if is_http2 {
            self.enqueue(turn.since, connection_id);
        } else if is_uploading {
            // The rest of an upload has waited as long as its start. Once it is late, it must not go first at every turn.
            self.enqueue(if turn.expired { now } else { turn.since }, connection_id);
        }
        requests.max(limit / SHORT_READ) + if is_handshaking { WORK_PER_ITERATION / 8 } else { 0 }
    }

    /// Accepts one connection, and returns since when the next may have waited. If none can be accepted, the error says
    /// when to try again. If the listener has `expired`, the server has had no time to spare for as long as a client can
    /// be kept waiting, and one that has waited is accepted only to be refused.
    fn accept(&mut self, now: Time, expired: bool, registry: &Registry) -> Result<Time, Time> {
        if self.connections.len() >= self.limits.connections && !self.close_an_idle_connection(now) {
            return Err(self.eviction.for_connections.next_search);
        }
        match self.listener.accept() {
            Ok((stream, _)) => {
                let state = tcp::state(&stream);
                if !state.has_hung_up {
                    let late = expired && state.open_for >= STANDING;
                    self.open(now, stream, before(now, state.silent_for), late, registry);
                }
                // The kernel's backlog is in order of arrival, so the next connection has waited no longer than this one.
                Ok(before(now, state.open_for))
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => Ok(now),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                if self.going_away {
                    self.stop_listening();
                }
                Err(Time::MAX)
            }
            // The process or the machine has run out of something, such as files.
            Err(_) => Err(self.next_sweep),
        }
    }

    fn open(&mut self, now: Time, stream: TcpStream, arrived: Time, late: bool, registry: &Registry) {
        let most = self.limits.connections;
        let late = late || self.connections.len() >= most - most / 8 && !self.close_an_idle_connection(now);
        let connection_id = self.connections.vacant_key();
        self.accepted += 1;
        let key = ConnectionKey { id: connection_id, serial: self.accepted };
        let Ok(mut socket) = Socket::new(stream, registry, self.source.token(connection_id)) else { return };
        socket.assume_readable();
        let socket = Transport::new(socket, self.tls.clone());
        self.connections.insert(Connection::new(now, socket, key, late, Parser::new(self.own_name.clone())));
        self.enqueue(arrived, connection_id);
    }
}

/// The next turn. Expired entries go first only while there is an allowance for them.
pub fn next_turn<T>(queue: &mut Queue<T>, now: Time, expired_first: bool) -> Option<Turn<T>> {
    if expired_first {
        return queue.next_turn(now);
    }
    queue.pop(now).map(|(since, item)| Turn { since, item, expired: now >= since + LONGEST_WAIT })
}

fn before(now: Time, by: Micros) -> Time {
    Time(now.0.saturating_sub(by))
}
