//! One client's connection, and its time limits.

use std::io;
use std::sync::Arc;

use becalm_node::{MILLISECOND, Micros, RequestId, SECOND, Time};
use mio::net::TcpStream;

use super::capacity::Shortage;
use super::eviction::blame;
use super::http2::{self, Http2, PREFACE_START, StreamId};
use super::ids::ConnectionKey;
use super::origins::Page;
use super::outgoing::LONGEST_BODY;
use super::parse::{Parsed, Parser, ResponseMode};
use super::response::UnsentBody;
use super::transport::Transport;
use super::{Caller, Handler, Response};
use crate::os::tcp;

const IDLE_LIMIT: Micros = 300 * SECOND;
/// A connection counts as idle only after this long, because a client that has just connected, or just been answered,
/// is about to send.
const IDLE_AFTER: Micros = 100 * MILLISECOND;
/// The time limit for a whole request to arrive, or for the client to take a whole response.
pub const TRANSFER_LIMIT: Micros = 10 * SECOND;

/// The most that is read from a connection in one iteration. Nearly every request fits in `SHORT_READ`. One that does
/// not is a long upload, and is then read by `LONG_READ`.
pub const SHORT_READ: usize = 4 << 10;
pub const LONG_READ: usize = 64 << 10;
/// A spared body is given to the socket this much at a time, since what the system does not take is copied.
const PIECE: usize = 64 << 10;
/// No more than this is written to tell a client of HTTP/2 to go away. One that has vanished never acknowledges it.
const FAREWELL_BYTES: usize = 64;

/// Shared by all connections, which keep memory of their own only for what is unfinished.
pub struct Buffers {
    pub input: Vec<u8>,
    pub output: Vec<u8>,
}

impl Buffers {
    pub fn new() -> Buffers {
        Buffers { input: vec![0; LONG_READ], output: Vec::new() }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    Receiving,
    Handling(ResponseMode),
    /// The response is among the [outgoing](super::outgoing) ones, and nothing else may use the socket.
    Deferred(ResponseMode),
    Sending(ResponseMode),
    /// The last response is sent, and the server waits for the client to close first. Closing now, with input unread,
    /// could destroy the response on its way.
    Lingering,
}

/// What a client is doing with its connection.
#[derive(Clone, Copy)]
pub enum Activity {
    /// The client has not yet begun a request.
    Silent,
    /// The client is part of the way through sending a request, taking a response, or hanging up.
    Transferring,
    /// The client has been answered, and keeps the connection for another request.
    KeepingAlive,
    /// The next move is the server's.
    Waiting,
}

impl Activity {
    pub const COUNT: usize = Activity::Waiting as usize + 1;
}

pub struct Connection {
    pub socket: Transport,
    /// Set while the connection speaks HTTP/2. Its own state is then `Idle`, and `multiplexing` gives it its turns.
    pub http2: Option<Box<Http2>>,
    pub key: ConnectionKey,
    /// Describes the current request over HTTP/1.1.
    pub caller: Caller,
    /// Whether this connection is in the server's queue.
    pub queued: bool,
    /// The connection was accepted when there was no room for it, so its first request is refused and it is
    /// then closed.
    pub over_limit: bool,
    /// Whether the server is draining, so that the next response is the last.
    pub is_closing: bool,
    /// The body of the response that is being sent over HTTP/1.1, if `long_answer` spares it. The socket has at most a
    /// piece of it.
    spared: Option<UnsentBody>,
    /// The last result of [`Connection::measure`].
    pub held: usize,
    /// What the server has counted of [`Connection::session_bytes`].
    pub charged_for_session: usize,
    /// What the server has counted of [`Connection::waiting`].
    pub counted_as_waiting: usize,
    /// The part of `held` that is not a stream's, and since when it has been above zero.
    buffered: usize,
    buffered_since: Time,
    answered: bool,
    /// The last read filled its buffer, and yet did not finish the request.
    uploading: bool,
    state: State,
    since: Time,
    parser: Parser,
    /// The bytes that have been read but not yet parsed.
    input: Vec<u8>,
    /// How long those bytes have waited for the answers to earlier requests. The time for which they lay unread is not
    /// known, and the time that the client took to read answers is its own.
    pipelined_for: Micros,
}

impl Connection {
    pub fn new(now: Time, socket: Transport, key: ConnectionKey, over_limit: bool, parser: Parser) -> Connection {
        Connection {
            caller: Caller {
                id: 0,
                late: over_limit,
                waited: 0,
                privacy: socket.privacy,
                has_a_bad_host: false,
                page: Page::Absent,
            },
            socket,
            http2: None,
            key,
            queued: false,
            over_limit,
            is_closing: false,
            spared: None,
            held: 0,
            charged_for_session: 0,
            counted_as_waiting: 0,
            buffered: 0,
            buffered_since: now,
            answered: false,
            uploading: false,
            state: State::Idle,
            since: now,
            parser,
            input: Vec::new(),
            pipelined_for: 0,
        }
    }

    /// Records how long the connection has `waited` in the queue, and whether that was too long. A request of which any
    /// part was late stays late. A turn completes at most one request, which gets this `id`.
    pub fn begin_turn(&mut self, id: RequestId, waited: Micros, expired: bool) {
        let was_late = self.caller.late && self.state == State::Receiving;
        if !matches!(self.state, State::Handling(_)) {
            self.caller = Caller { id, late: expired || was_late || self.over_limit, waited, ..self.caller };
        }
        self.queued = false;
    }

    /// Reads at most `limit` bytes of a request. An error means that the connection is over.
    pub fn advance(&mut self, now: Time, limit: usize, buffers: &mut Buffers, handler: &mut Handler) -> io::Result<()> {
        let outcome = match self.state {
            State::Idle | State::Receiving => self.receive(now, limit, buffers, handler),
            State::Handling(_) | State::Deferred(_) => Ok(()),
            State::Sending(mode) => self.send(now, mode),
            State::Lingering => self.socket.read(&mut buffers.input[..limit]).map(drop),
        };
        self.uploading = matches!(self.state, State::Receiving | State::Lingering) && self.socket.is_readable();
        outcome
    }

    pub fn respond(&mut self, now: Time, output: &mut Vec<u8>, response: Response, is_spared: bool) -> io::Result<()> {
        let State::Handling(mode) = self.state else { return Ok(()) };
        let mode = self.begin_response(now, mode, &response);
        response.write(ResponseMode { head_only: mode.head_only || is_spared, ..mode }, output);
        self.spared = (is_spared && response.has_body() && !mode.head_only).then(|| UnsentBody::new(response.body));
        // The request has its answer even if the write fails, and must not then count as abandoned.
        self.enter(now, State::Sending(mode));
        let outcome = self.socket.write(output);
        output.clear();
        output.shrink_to(LONG_READ);
        outcome?;
        self.send(now, mode)
    }

    pub fn may_defer(&self, response: &Response) -> bool {
        matches!(self.state, State::Handling(_)) && response.body.len() <= LONGEST_BODY && !self.socket.has_unsent()
    }

    /// Appends the response to `output`, and returns the stream to which that may be written until [`Connection::settle`].
    pub fn defer(&mut self, now: Time, output: &mut Vec<u8>, response: Response) -> io::Result<Arc<TcpStream>> {
        let State::Handling(mode) = self.state else { unreachable!("only a request's answer is deferred") };
        let (mode, start) = (self.begin_response(now, mode, &response), output.len());
        response.write(mode, output);
        self.enter(now, State::Deferred(mode));
        self.socket.prepare(output, start)
    }

    /// Whether the answer to the request that is being handled may be sent in chunks.
    pub fn takes_chunks(&self) -> bool {
        matches!(self.state, State::Handling(mode) if !mode.old)
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self.state, State::Deferred(_))
    }

    /// Goes on with a deferred response, of which the `rest` has not been written.
    pub fn settle(&mut self, now: Time, rest: &[u8]) -> io::Result<()> {
        let State::Deferred(mode) = self.state else { unreachable!("a deferred answer is settled once") };
        self.enter(now, State::Sending(mode));
        self.socket.write_prepared(rest)?;
        self.send(now, mode)
    }

    fn begin_response(&mut self, now: Time, mode: ResponseMode, response: &Response) -> ResponseMode {
        self.answered = true;
        self.pipelined_for += now.since(self.since);
        ResponseMode { close: mode.close || self.is_closing || response.is_bare(), ..mode }
    }

    /// Writes what HTTP/2 has to say. If that is its last, the requests that are still `unanswered` are added there.
    pub fn flush_streams(
        &mut self,
        now: Time,
        shortage: Option<Shortage>,
        unanswered: &mut Vec<RequestId>,
    ) -> io::Result<()> {
        let Some(http2) = &mut self.http2 else { return Ok(()) };
        if !self.socket.has_unsent() {
            http2.follow_capacity(now, shortage);
        }
        if http2.flush(now, &mut self.socket)? {
            return Ok(());
        }
        unanswered.extend(self.unanswered());
        self.http2 = None;
        self.enter(now, State::Sending(ResponseMode::LAST));
        self.send(now, ResponseMode::LAST)
    }

    /// The requests that the handler has been given, and has yet to answer.
    pub fn unanswered(&self) -> impl Iterator<Item = RequestId> {
        let streams = self.http2.iter().flat_map(|http2| http2.streams().unanswered());
        streams.chain(matches!(self.state, State::Handling(_)).then_some(self.caller.id))
    }

    /// How many of its requests wait for the server's thread.
    pub fn waiting(&self) -> usize {
        self.http2.as_ref().map_or(self.queued.into(), |http2| http2.streams().table.queued())
    }

    /// Brings its part of the server's `total` of those up to date.
    pub fn count_waiting(&mut self, total: &mut usize) {
        let waiting = self.waiting();
        *total = *total + waiting - std::mem::replace(&mut self.counted_as_waiting, waiting);
    }

    pub fn has_work(&self) -> bool {
        if let Some(http2) = &self.http2 {
            return http2.has_work(&self.socket);
        }
        match self.state {
            State::Idle => self.socket.is_readable() || !self.input.is_empty(),
            State::Receiving => self.socket.is_readable() || self.socket.can_flush(),
            State::Handling(_) | State::Deferred(_) => false,
            State::Sending(_) => self.socket.can_flush(),
            State::Lingering => self.socket.is_readable(),
        }
    }

    /// Whether closing the connection would cut off no request and no answer that is under way.
    pub fn is_at_rest(&self) -> bool {
        // If a client writes to a closed socket, the system resets it, and drops what it had yet to deliver.
        let is_delivered = || tcp::unacknowledged(self.socket.stream()) <= FAREWELL_BYTES;
        let is_idle = !self.queued && matches!(self.activity(), Activity::Silent | Activity::KeepingAlive);
        is_idle && !self.socket.is_within_record() && is_delivered()
    }

    /// Whether the client has sent anything that is still unserved, even if the system has yet to report it.
    pub fn has_input(&mut self) -> bool {
        self.socket.look_for_input();
        self.has_work()
    }

    /// Whether the last request over HTTP/1.1 was answered in time, and no other waits for its turn.
    pub fn is_served(&self) -> bool {
        self.answered && !self.caller.late && !self.queued && matches!(self.state, State::Idle | State::Lingering)
    }

    /// Whether the client has sent more than the last read could take, and it is not a new request.
    pub fn is_uploading(&self) -> bool {
        self.uploading
    }

    pub fn activity(&self) -> Activity {
        if let Some(http2) = &self.http2 {
            return http2.activity();
        }
        match self.state {
            State::Idle if self.answered => Activity::KeepingAlive,
            State::Idle => Activity::Silent,
            State::Receiving | State::Sending(_) | State::Lingering => Activity::Transferring,
            State::Handling(_) | State::Deferred(_) => Activity::Waiting,
        }
    }

    /// The blame for the memory that the client keeps from being freed. A search asks this of every connection, so it
    /// must not visit their streams.
    pub fn blame(&self, now: Time) -> u64 {
        let of_streams = self.http2.as_ref().map(|http2| &http2.streams().table);
        let of_streams = of_streams.and_then(|table| Some(blame(now, table.mean_start()?, table.held())));
        blame(now, self.buffers_start(), self.buffered).saturating_add(of_streams.unwrap_or(0))
    }

    /// A busy connection of HTTP/2 may always be part of the way through a frame, but not through the same one.
    fn buffers_start(&self) -> Time {
        let of_frames = |http2: &Http2| http2.blocked_since.unwrap_or(http2.last_progress.max(self.buffered_since));
        self.http2.as_deref().map_or(self.buffered_since, of_frames)
    }

    /// The memory that TLS and HTTP/2 take on this connection even while it does nothing.
    pub fn session_bytes(&self) -> usize {
        self.socket.session_bytes() + if self.http2.is_some() { http2::SESSION_BYTES } else { 0 }
    }

    /// Tells a client of HTTP/2 which of its requests were never read, before the connection is closed.
    pub fn turn_away(&mut self, now: Time) {
        if let Some(http2) = &mut self.http2 {
            http2.turn_away();
            _ = http2.flush(now, &mut self.socket);
        }
    }

    /// Returns since when the client has been silent, or `None` if the connection may not be evicted for a new one.
    pub fn idle_since(&self, now: Time) -> Option<Time> {
        if let Some(http2) = &self.http2 {
            let may_go = !self.queued && !http2.listed && !http2.owes_an_answer();
            return may_go.then(|| http2.idle_since()).filter(|&since| now > since + IDLE_AFTER);
        }
        let idle = match self.state {
            State::Handling(_) | State::Deferred(_) => false,
            State::Lingering => true,
            State::Idle | State::Receiving | State::Sending(_) => !self.queued && now > self.since + IDLE_AFTER,
        };
        idle.then_some(self.since)
    }

    /// Resets the streams whose transfers are overdue, and returns whether there were any.
    pub fn reset_overdue_streams(&mut self, now: Time) -> bool {
        self.http2
            .as_mut()
            .is_some_and(|http2| http2.streams_mut().reset_transfers(|since, _| now > since + TRANSFER_LIMIT))
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        if let Some(http2) = &self.http2 {
            let is_blocked = http2.blocked_since.is_some_and(|since| now > since + TRANSFER_LIMIT);
            let limit = IDLE_LIMIT + if http2.streams().table.len() > 0 { TRANSFER_LIMIT } else { 0 };
            return is_blocked || now > http2.last_request + limit && !http2.owes_an_answer();
        }
        let limit = match self.state {
            State::Handling(_) | State::Deferred(_) => return false,
            State::Idle => IDLE_LIMIT,
            State::Receiving | State::Sending(_) | State::Lingering => TRANSFER_LIMIT,
        };
        now > self.since + limit
    }

    /// The body of the spared answer that is being sent on this connection, or on one of its streams.
    pub fn spared_body(&self, stream: Option<StreamId>) -> Option<&UnsentBody> {
        match stream {
            Some(stream) => self.http2.as_ref()?.streams().table.spared_body(stream),
            None => self.spared.as_ref(),
        }
    }

    /// From now on, the body of this spared answer counts among the buffers.
    pub fn end_sparing(&mut self, stream: Option<StreamId>) -> io::Result<()> {
        if let Some((http2, stream)) = self.http2.as_mut().zip(stream) {
            http2.streams_mut().table.end_sparing(stream);
        }
        self.spared.take().map_or(Ok(()), |body| self.socket.write(body.rest()))
    }

    /// The memory that this connection's buffers take, apart from a spared answer.
    pub fn measure(&mut self, now: Time) -> usize {
        self.buffered_since = if self.buffered > 0 { self.buffered_since } else { now };
        let (frames, streams) = self.http2.as_ref().map_or((0, 0), |it| (it.held(), it.streams().table.held()));
        let spared_piece = if self.spared.is_some() { self.socket.unsent_bytes() } else { 0 };
        self.buffered = self.input.capacity() + self.parser.held() + self.socket.held() - spared_piece + frames;
        self.held = self.buffered + streams;
        self.held
    }

    fn receive(&mut self, now: Time, limit: usize, buffers: &mut Buffers, handler: &mut Handler) -> io::Result<()> {
        self.socket.flush()?;
        // Requests that came in a pipeline are served before more is read.
        let pipelined = self.state == State::Idle && !self.input.is_empty();
        let fresh = if pipelined { &[] } else { self.socket.read(&mut buffers.input[..limit])? };
        if fresh.is_empty() && !pipelined {
            return Ok(());
        }
        self.pipelined_for = if pipelined { self.pipelined_for } else { 0 };
        let caller =
            Caller { waited: self.caller.waited + self.pipelined_for, privacy: self.socket.privacy, ..self.caller };
        let mut kept = std::mem::take(&mut self.input);
        let mut rest = if kept.is_empty() {
            fresh
        } else {
            kept.extend_from_slice(fresh);
            &kept
        };
        // What follows a malformed head or chunk is a body, which a proxy has passed on unexamined.
        let is_first = !self.answered && self.parser.held() == 0;
        let begins_http2 = is_first && rest.starts_with(PREFACE_START) && !self.parser.is_closed_to_pages();
        let parsed = self.parser.parse(&mut rest, |request, (has_a_bad_host, page)| {
            handler(Caller { has_a_bad_host, page, ..caller }, request)
        });
        self.input = rest.to_vec();

        let (mode, response) = match parsed {
            Parsed::Request(mode, response) => {
                (ResponseMode { close: mode.close || self.over_limit, ..mode }, response)
            }
            // The preface of HTTP/2 is designed to be malformed in HTTP/1.
            Parsed::Malformed(_) if begins_http2 => {
                let http2 = self.http2.insert(Box::new(Http2::new(now, std::mem::take(&mut self.input))));
                http2.streams_mut().origins = self.parser.origins;
                self.enter(now, State::Idle);
                return Ok(());
            }
            Parsed::Malformed(response) => (ResponseMode::LAST, Some(self.parser.origins.refusal_of_head(response))),
            Parsed::Unfinished { expects_continue } => {
                self.enter(now, State::Receiving);
                return if expects_continue { self.socket.write(b"HTTP/1.1 100 Continue\r\n\r\n") } else { Ok(()) };
            }
        };
        self.enter(now, State::Handling(mode));
        response.map_or(Ok(()), |response| self.respond(now, &mut buffers.output, response, false))
    }

    fn send(&mut self, now: Time, mode: ResponseMode) -> io::Result<()> {
        while self.socket.flush()?
            && let Some(body) = self.spared.as_mut().filter(|body| !body.rest().is_empty())
        {
            let length = body.rest().len().min(PIECE);
            self.socket.write(&body.rest()[..length])?;
            body.advance(length);
        }
        if self.socket.has_unsent() {
            return Ok(());
        }
        self.spared = None;
        if mode.close {
            self.input = Vec::new();
            self.socket.finish()?;
        }
        self.enter(now, if mode.close { State::Lingering } else { State::Idle });
        Ok(())
    }

    fn enter(&mut self, now: Time, state: State) {
        if self.state != state {
            (self.state, self.since) = (state, now);
        }
    }
}
