//! An HTTP server that lives in the node's own loop: one read and one write for a request, and no task or timer.
//!
//! Over HTTP/1.1, a connection has one request in flight at a time, and is not read meanwhile, so a client that sends faster than it
//! listens fills its own buffers and not ours. A client that closes its side of the connection has hung up, even if
//! it would still listen: the two cannot be told apart without writing to it. `multiplexing` says what differs over
//! HTTP/2, which a client asks for by sending its preface, and `transport` puts TLS under either.

mod accepting;
mod admission;
mod browsers;
mod capacity;
mod connection;
pub mod events;
mod eviction;
mod heads;
mod http2;
mod ids;
mod long_answer;
mod multiplexing;
pub mod origins;
mod outgoing;
pub mod parse;
mod prefetching;
mod response;
mod ring;
#[cfg(test)]
mod tests;
mod transport;

use std::io;
use std::net::SocketAddr;
use std::rc::Rc;

use becalm_cluster::Https;
use becalm_node::flow_control::Queue;
use becalm_node::{Micros, Request, RequestId, SECOND, Time};
use mio::Registry;
use mio::event::Event;
use mio::net::TcpListener;
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64;

use crate::net::{self, LISTENER, Source};
use crate::token_bucket::TokenBucket;
pub use admission::WORK_PER_ITERATION;
use admission::Work;
use capacity::Capacity;
use connection::{Buffers, Connection};
use eviction::Eviction;
use ids::{ConnectionKey, Origin, Requests};
use long_answer::LongAnswer;
use origins::{Origins, Page};
use outgoing::Outgoing;
pub use response::Response;
use transport::Offer;
pub use transport::{Privacy, configure as configure_tls};

#[derive(Clone, Copy)]
pub struct Limits {
    /// The most connections. An eighth of them are kept for turning clients away. When the rest are taken, a new
    /// connection displaces an idle one, or if none is idle, is told that the server is overloaded.
    pub connections: usize,
    /// The most memory for all unfinished requests and unsent responses. Beyond it, the connections that have held the
    /// most for the longest are closed. Two long answers are not counted.
    pub buffered_bytes: usize,
    /// The most memory for sessions of TLS and HTTP/2, which take some even while they do nothing. Beyond it, a new
    /// session displaces an idle one, or if none is idle, is turned away.
    pub session_bytes: usize,
    /// The most requests that are served in one iteration, or other work that takes as long.
    pub work_per_iteration: usize,
}

impl Limits {
    /// The length of the listener's backlog. One iteration may have to accept all of it, so it is in proportion to the
    /// server's part of an iteration.
    fn backlog(&self) -> i32 {
        net::BACKLOG / (WORK_PER_ITERATION / self.work_per_iteration) as i32
    }
}

#[derive(Clone, Copy)]
pub struct Caller {
    /// No other request to this server has had this id, or will have.
    pub id: RequestId,
    /// The server is overloaded, and the request should be refused unless it is trivial.
    pub late: bool,
    /// How long ago the request reached this machine.
    pub waited: Micros,
    pub privacy: Privacy,
    /// The request's `Host` is invalid, or is missing though HTTP/1.1 requires it. Its connection can still be used.
    pub has_a_bad_host: bool,
    page: Page,
}

/// Answers at once, or returns `None` and calls [`Server::respond`] later, which it must do even if the client has gone.
pub type Handler<'a> = dyn FnMut(Caller, Request) -> Option<Response<'static>> + 'a;

pub struct Server {
    listener: TcpListener,
    source: Source,
    pub limits: Limits,
    /// This machine's name, which is set only if requests from web pages are refused. See `browsers`.
    own_name: Option<Rc<str>>,
    origins: Origins,
    tls: Option<Offer>,
    /// When connections are next accepted. `Time::MAX` means that the listener's backlog is empty.
    next_accept: Time,
    /// Since when the first connection of the backlog may have waited, or `Time::MAX` if none has been seen.
    backlog_since: Time,
    /// Since when the server has not listened, because it is overloaded.
    refusing_since: Option<Time>,
    /// Pays for the connections that are accepted at the expense of other work.
    newcomers: TokenBucket,
    connections: Slab<Connection>,
    accepted: u64,
    requests: Requests,
    capacity: Capacity,
    /// The connections that may have something new to do, which the next iteration will queue.
    ready: Vec<usize>,
    last_iteration: Time,
    eviction: Eviction,
    queue: Queue<Work>,
    /// The connections that have something to read, and have yet to finish a handshake of TLS.
    handshakes: Queue<ConnectionKey>,
    /// The HTTP/2 connections that have something to read, and those that may have something to write.
    unread: Queue<ConnectionKey>,
    unflushed: Vec<usize>,
    /// The latest [`http2::Http2::busy_until`] of any connection.
    busy_until: Time,
    going_away: bool,
    /// The unanswered requests of connections that have been closed, and of streams that have been reset.
    abandoned: Vec<RequestId>,
    buffered_bytes: usize,
    long_answers: Vec<LongAnswer>,
    outgoing: Outgoing,
    session_bytes: usize,
    buffers: Buffers,
    next_sweep: Time,
}

impl Server {
    pub fn listen(address: SocketAddr, limits: Limits, registry: &Registry, source: Source) -> anyhow::Result<Server> {
        let listener = net::listen(address, registry, source)?;
        socket2::SockRef::from(&listener).listen(limits.backlog())?;
        Ok(Server {
            listener,
            source,
            limits,
            own_name: None,
            origins: Origins::default(),
            tls: None,
            next_accept: Time::MAX,
            backlog_since: Time::MAX,
            refusing_since: None,
            newcomers: TokenBucket::new(accepting::NEWCOMER_GAP, limits.backlog() as u64),
            connections: Slab::new(),
            accepted: 0,
            requests: Requests::default(),
            capacity: Capacity::default(),
            ready: Vec::new(),
            last_iteration: Time::MIN,
            eviction: Eviction::default(),
            queue: Queue::default(),
            handshakes: Queue::default(),
            unread: Queue::default(),
            unflushed: Vec::new(),
            busy_until: Time::MIN,
            going_away: false,
            abandoned: Vec::new(),
            buffered_bytes: 0,
            long_answers: Vec::new(),
            outgoing: Outgoing::default(),
            session_bytes: 0,
            buffers: Buffers::new(),
            next_sweep: Time::MIN,
        })
    }

    /// Refuses whatever a web page may have sent. `own_name` is the machine's address in the cluster file.
    pub fn closed_to_pages(self, own_name: &str) -> Server {
        Server { own_name: Some(own_name.into()), ..self }
    }

    /// Lets the web pages of these origins read its answers. If there are any, it refuses other pages.
    pub fn open_to(self, origins: Origins) -> Server {
        Server { origins, ..self }
    }

    /// Speaks TLS to every client on another machine, and to any on this one that asks for it.
    pub fn with_tls(self, https: &Https) -> anyhow::Result<Server> {
        let config = transport::configure(https, &["h2", "http/1.1"])?;
        Ok(Server { tls: Some(Offer { config, is_required: true }), ..self })
    }

    /// Speaks HTTP/1.1 over TLS to any client that asks for it. The handler must heed [`Caller::privacy`].
    pub fn with_optional_tls(self, https: &Https) -> anyhow::Result<Server> {
        let config = transport::configure(https, &["http/1.1"])?;
        Ok(Server { tls: Some(Offer { config, is_required: false }), ..self })
    }

    pub fn handle_event(&mut self, number: usize, event: &Event) {
        if number == LISTENER {
            self.next_accept = Time::MIN;
        } else if let Some(connection) = self.connections.get_mut(number) {
            becalm_node::prefetch(connection);
            connection.socket.handle_event(event);
            self.ready.push(number);
        }
    }

    /// Returns when [`Server::receive`] must next be called even if no socket becomes ready.
    pub fn next_iteration(&self) -> Time {
        match !self.has_queued_work() && self.ready.is_empty() && self.abandoned.is_empty() {
            true => (self.next_sweep.min(self.next_accept).min(self.next_resumption()))
                .min(self.next_iteration_for_streams())
                .min(self.next_settling()),
            false => Time::MIN,
        }
    }

    /// Does one iteration's worth of the work that is waiting, and gives the handler each request that it finds.
    pub fn receive(&mut self, now: Time, registry: &Registry, handler: &mut Handler) {
        heads::refresh(now);
        if now >= self.next_sweep {
            self.sweep(now);
        }
        let is_behind = self.has_queued_work();
        self.settle_deferred(now);
        self.queue_arrivals(now);
        self.accept_newcomers(now, is_behind, registry);
        self.read_frames(now);
        if self.origins.is_empty() {
            self.serve_queues(now, handler);
        } else {
            self.serve_queues(now, &mut |caller @ Caller { page, .. }, request| {
                page.own_answer(request.method).or_else(|| Some(Response { page, ..handler(caller, request)? }))
            });
        }
        self.limit_backlog(now, registry);
        self.keep_within_memory(now);
    }

    /// Sends the answer to a request, and returns its connection, if its client is still there. `long_answer` says which
    /// answer `is_spared`.
    fn deliver(
        &mut self,
        now: Time,
        id: RequestId,
        Origin { connection_id, stream, page }: Origin,
        response: Response,
        is_spared: bool,
    ) -> Option<ConnectionKey> {
        let connection = self.connections.get_mut(connection_id)?;
        let (key, response) = (connection.key, Response { page, ..response });
        if let Some(stream) = stream {
            let is_awaited = connection.http2.as_mut()?.streams_mut().respond(now, stream, id, response, is_spared);
            self.flush_later(connection_id);
            return is_awaited.then_some(key);
        } else if connection.caller.id != id {
            return None;
        } else if !is_spared && connection.may_defer(&response) {
            self.defer(now, connection_id, response);
            return Some(key);
        }
        let outcome = connection.respond(now, &mut self.buffers.output, response, is_spared);
        self.review(now, connection_id, outcome);
        self.enqueue(now, connection_id);
        Some(key)
    }

    /// Refuses new connections, and makes each one's next response its last. Returns whether none is left.
    pub fn drain(&mut self, closes_idle: bool) -> bool {
        if !self.going_away {
            self.go_away();
            // Closing the listener resets the connections in its backlog, so it is left to the accept that finds none.
            self.next_accept = Time::MIN;
        }
        if closes_idle {
            self.stop_listening();
        }
        self.connections.iter_mut().for_each(|(_, connection)| connection.is_closing = true);
        let idle = self.connections.iter().filter(|(_, connection)| closes_idle && connection.is_at_rest());
        let mut idle = Vec::from_iter(idle.map(|(id, _)| id));
        // A client skips the closed connections of its pool. If they were closed in the pool's order, the first that it
        // found open would always be the one that was about to close.
        idle.sort_by_cached_key(|id| xxh3_64(&id.to_le_bytes()));
        for connection_id in idle {
            // Closing thousands takes a while, so each is looked at just before, in case a request has come.
            match self.connections[connection_id].has_input() {
                true => self.ready.push(connection_id),
                false => self.dismiss(connection_id),
            }
        }
        self.connections.is_empty()
    }

    /// Takes the requests that nobody is left to hear the answer to.
    pub fn take_abandoned(&mut self) -> impl Iterator<Item = RequestId> {
        self.abandoned.drain(..)
    }

    /// The memory that all unfinished requests and unsent responses take.
    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes + self.spared_bytes()
    }

    /// The memory that the sessions of TLS and HTTP/2 take, apart from that.
    pub fn session_bytes(&self) -> usize {
        self.session_bytes
    }

    /// The id of this connection, if it is still open.
    fn connection_of(&self, key: ConnectionKey) -> Option<usize> {
        (self.connections.get(key.id)?.key == key).then_some(key.id)
    }

    /// Closes a connection whose client may be about to use it. Over HTTP/2 it is told so, and can then safely repeat a
    /// request that crossed the close.
    fn dismiss(&mut self, connection_id: usize) {
        self.connections[connection_id].turn_away(self.last_iteration);
        self.close(connection_id);
    }

    fn close(&mut self, connection_id: usize) {
        let connection = self.connections.remove(connection_id);
        if connection.is_deferred() {
            self.outgoing.withdraw(connection_id);
        }
        self.buffered_bytes -= connection.held;
        self.capacity.waiting -= connection.counted_as_waiting;
        self.session_bytes -= connection.charged_for_session;
        self.abandoned.extend(connection.unanswered());
    }

    /// Runs after a connection has read or written. Closes it if it is over, and otherwise accounts for its memory.
    fn review(&mut self, now: Time, connection_id: usize, outcome: io::Result<()>) {
        let connection = &mut self.connections[connection_id];
        let (before, held) = (connection.held, connection.measure(now));
        self.buffered_bytes = self.buffered_bytes - before + held;
        connection.count_waiting(&mut self.capacity.waiting);
        if outcome.is_err() {
            self.close(connection_id);
        } else if held > self.limits.buffered_bytes {
            // Closing all the others would not make room for one that is over the limit by itself.
            self.evict(now, connection_id);
        }
        self.keep_within_memory(now);
    }

    fn keep_within_memory(&mut self, now: Time) {
        while self.buffered_bytes > self.limits.buffered_bytes
            && let Some(connection_id) = self.eviction.candidate_for_memory(now, &self.connections)
        {
            self.evict(now, connection_id);
        }
    }

    fn sweep(&mut self, now: Time) {
        let overdue = self.connections.iter().filter(|(_, connection)| connection.is_overdue(now));
        overdue.map(|(connection_id, _)| connection_id).collect::<Vec<_>>().into_iter().for_each(|it| self.dismiss(it));
        let shortage = self.capacity.shortage;
        let has_news = |it: &mut Connection| {
            it.reset_overdue_streams(now) || it.http2.as_ref().is_some_and(|http2| http2.may_open_more(now, shortage))
        };
        let changed = self.connections.iter_mut().filter_map(|(id, it)| has_news(it).then_some(id));
        changed.collect::<Vec<_>>().into_iter().for_each(|connection_id| self.flush_later(connection_id));
        self.eviction.forget();
        self.next_sweep = now + SECOND;
    }
}
