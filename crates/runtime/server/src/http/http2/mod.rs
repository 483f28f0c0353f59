//! HTTP/2 on one connection: the `h2` crate, polled by the node's own loop.
//!
//! A connection is read once in its turn, and written once at the end of an iteration, however many streams that
//! serves. Each complete request then waits in the same queue as one over HTTP/1.1.

mod debt;
mod pipe;
mod stream;
mod streams;

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use becalm_node::{SECOND, Time};
use h2::server::{Builder, Connection, Handshake};

use super::connection::Activity;
use super::parse::MAX_HEAD;
use super::transport::Transport;
use debt::Debt;
use pipe::Pipe;
use stream::{Body, Stream};
pub use streams::{News, Streams};

/// How a connection begins, up to the byte at which it can no longer be HTTP/1.
pub const PREFACE_START: &[u8] = b"PRI * HTTP/2";
/// The most that is read in one turn, which is some 150 ordinary requests.
const READ: usize = 16 << 10;
/// The most open streams. A balancer has only a few connections, and workflows can keep thousands of requests waiting.
const MAX_STREAMS: u32 = 4096;
/// A connection with fewer streams than this in the queue is served as soon as one of HTTP/1.1 is.
const FEW_STREAMS: usize = 64;
/// What `h2` takes for its buffers and its tables of headers.
const BYTES_PER_CONNECTION: usize = 64 << 10;

pub struct Http2 {
    pub streams: Streams,
    /// Whether this connection is on the server's list of those to flush.
    pub listed: bool,
    /// When the last request was complete, or else when the connection began.
    pub last_request: Time,
    /// Since when the socket has had bytes that the client has not made room for.
    pub blocked_since: Option<Time>,
    /// Has the next flush send GOAWAY. The connection ends when the streams that the client has opened by the time it
    /// hears of that are answered.
    pub going_away: bool,
    protocol: Protocol,
    pipe: Pipe,
    debt: Debt,
    has_asked: bool,
}

enum Protocol {
    AwaitingPreface(Box<Handshake<Pipe, Body>>),
    Open(Box<Connection<Pipe, Body>>),
    /// One side has ended the connection. What `h2` had to say last may still be in the pipe.
    Over,
}

impl Http2 {
    /// `input` is what has been read from the connection so far.
    pub fn new(now: Time, input: &[u8]) -> Http2 {
        let pipe = Pipe::default();
        let handshake = Builder::new()
            .max_concurrent_streams(MAX_STREAMS)
            // Bodies are taken out of `h2` at once, so a wide window costs no memory.
            .initial_connection_window_size(MAX_STREAMS << 10)
            // This also ends a flood of CONTINUATION frames.
            .max_header_list_size(MAX_HEAD as u32)
            // These two would close a balancer's connection for what a few of its clients do. `debt` does their job.
            .max_pending_accept_reset_streams(usize::MAX)
            .max_local_error_reset_streams(None)
            // `h2` would remember thousands of the streams that it has reset, in memory that nobody accounts for.
            .max_concurrent_reset_streams(BYTES_PER_CONNECTION >> 11)
            .handshake(pipe.clone());
        pipe.feed(input);
        let mut debt = Debt::new();
        debt.count_frames(input);
        Http2 {
            streams: Streams::default(),
            listed: false,
            last_request: now,
            blocked_since: None,
            protocol: Protocol::AwaitingPreface(Box::new(handshake)),
            pipe,
            debt,
            has_asked: false,
            going_away: false,
        }
    }

    /// Reads once, and finds what the frames mean. They reached the machine at `arrived`.
    pub fn receive(&mut self, now: Time, arrived: Time, socket: &mut Transport, buffer: &mut [u8]) -> io::Result<News> {
        let mut news = News::default();
        // A client that does not listen is not heard, or the answers to its pings would pile up.
        if !socket.flush()? {
            return Ok(news);
        }
        let input = if self.pipe.is_stalled() { &[] } else { socket.read(&mut buffer[..READ])? };
        self.debt.count_frames(input);
        let frames = self.debt.uncharged();
        // No read holds this many frames, unless many are the expensive SETTINGS.
        if frames > READ as u64 / 4 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        // Serving a request costs about as much as four frames, or 256 bytes of compressed headers.
        news.work = (frames as usize / 4).max(input.len() / 256);
        self.pipe.feed(input);
        self.pipe.resume();
        while let Some(stream) = self.accept(arrived) {
            stream.into_iter().for_each(|stream| self.streams.insert(arrived, stream, &mut news));
        }
        self.streams.poll_woken(arrived, &mut news);
        self.debt.charge(now, news.requests.len(), news.cancelled);
        if !news.requests.is_empty() {
            (self.last_request, self.has_asked) = (now, true);
        }
        Ok(news)
    }

    /// Writes what there is to write. Returns whether the connection goes on.
    pub fn flush(&mut self, now: Time, socket: &mut Transport) -> io::Result<bool> {
        self.listed = false;
        if let Protocol::Open(connection) = &mut self.protocol {
            if self.going_away {
                connection.graceful_shutdown();
            }
            if connection.poll_closed(&mut Context::from_waker(Waker::noop())).is_ready() {
                self.protocol = Protocol::Over;
            }
        }
        self.streams.forget_sent();
        let is_over = matches!(self.protocol, Protocol::Over);
        if socket.flush()? || is_over {
            self.blocked_since = None;
            socket.write(&self.pipe.take_output())?;
        }
        self.blocked_since = socket.has_unsent().then(|| self.blocked_since.unwrap_or(now));
        Ok(!is_over)
    }

    pub fn has_work(&self, socket: &Transport) -> bool {
        match socket.has_unsent() {
            true => socket.can_flush(),
            false => !self.pipe.is_full() && (socket.is_readable() || self.pipe.is_stalled()),
        }
    }

    /// How far back this connection stands: 0 if it has few streams queued, one more for each doubling, and last of all
    /// if it is in debt. So thousands of streams gain a client no more than a few dozen connections would.
    pub fn rank(&self, now: Time) -> usize {
        let queued = if self.debt.is_overdrawn(now) { 2 * MAX_STREAMS as usize } else { self.streams.queued() };
        (queued / FEW_STREAMS).checked_ilog2().map_or(0, |doublings| doublings as usize + 1)
    }

    /// Until when the client is taken to be sending requests all the time.
    pub fn busy_until(&self) -> Time {
        self.last_request + SECOND
    }

    pub fn activity(&self) -> Activity {
        if self.streams.owes_an_answer() {
            Activity::Waiting
        } else if self.blocked_since.is_some() || self.streams.transfers().next().is_some() {
            Activity::Transferring
        } else if self.has_asked {
            Activity::KeepingAlive
        } else {
            Activity::Silent
        }
    }

    /// Since when the client has kept memory from being freed. A connection that is in use is as young as its last
    /// request, or a balancer's would always be the first to be evicted.
    pub fn holding_since(&self) -> Time {
        let transfers = self.streams.transfers().map(|(since, _)| since);
        transfers.chain(self.blocked_since).fold(self.last_request, Time::min)
    }

    pub fn held(&self) -> usize {
        BYTES_PER_CONNECTION + self.pipe.held() + self.streams.held()
    }

    /// Has `h2` read its input, and takes the next new stream. The inner `None` is one that was malformed.
    fn accept(&mut self, arrived: Time) -> Option<Option<Stream>> {
        let context = &mut Context::from_waker(Waker::noop());
        if let Protocol::AwaitingPreface(handshake) = &mut self.protocol
            && let Poll::Ready(outcome) = Pin::new(&mut **handshake).poll(context)
        {
            self.protocol = outcome.map_or(Protocol::Over, |connection| Protocol::Open(Box::new(connection)));
        }
        let Protocol::Open(connection) = &mut self.protocol else { return None };
        match connection.poll_accept(context) {
            Poll::Ready(Some(Ok((request, responder)))) => return Some(Stream::open(arrived, request, responder)),
            Poll::Ready(_) => self.protocol = Protocol::Over,
            Poll::Pending => {}
        }
        None
    }
}
