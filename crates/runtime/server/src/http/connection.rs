//! One client's connection, and its time limits.

use std::io;
use std::net::Shutdown;

use becalm_node::{MILLISECOND, Micros, SECOND, Time};

use super::parse::{Parsed, Parser, ResponseMode};
use super::{Caller, Handler, Response};
use crate::net::Socket;

const IDLE_LIMIT: Micros = 300 * SECOND;
/// A connection counts as idle only after this long, because a client that has just connected, or just been answered,
/// is about to send.
const IDLE_AFTER: Micros = 100 * MILLISECOND;
/// The time limit for a whole request to arrive, or for the client to take a whole response.
const TRANSFER_LIMIT: Micros = 10 * SECOND;

/// The most that is read from a connection in one iteration. Nearly every request fits in `SHORT_READ`. One that does
/// not is a long upload, and is then read by `LONG_READ`.
pub const SHORT_READ: usize = 4 << 10;
pub const LONG_READ: usize = 64 << 10;

/// Shared by all connections, which keep memory of their own only for what is unfinished.
pub struct Buffers {
    input: Vec<u8>,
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
    pub socket: Socket,
    pub caller: Caller,
    /// Whether this connection is on the server's list of ready connections.
    pub listed: bool,
    /// The connection was accepted over the limit on connections, so its first request is refused and it is then
    /// closed.
    pub over_limit: bool,
    /// Whether the server is draining, so that the next response is the last.
    pub is_closing: bool,
    /// The last result of [`Connection::measure`].
    pub held: usize,
    /// Since when `held` has been above zero.
    held_since: Time,
    answered: bool,
    state: State,
    since: Time,
    parser: Parser,
    /// The bytes that have been read but not yet parsed.
    input: Vec<u8>,
}

impl Connection {
    pub fn new(now: Time, socket: Socket, caller: Caller, parser: Parser) -> Connection {
        Connection {
            socket,
            caller,
            listed: false,
            over_limit: caller.late,
            is_closing: false,
            held: 0,
            held_since: now,
            answered: false,
            state: State::Idle,
            since: now,
            parser,
            input: Vec::new(),
        }
    }

    /// Reads at most `limit` bytes of a request. An error means that the connection is over.
    pub fn advance(&mut self, now: Time, limit: usize, buffers: &mut Buffers, handler: &mut Handler) -> io::Result<()> {
        match self.state {
            State::Idle | State::Receiving => self.receive(now, limit, buffers, handler),
            State::Handling(_) => Ok(()),
            State::Sending(mode) => self.send(now, mode),
            State::Lingering => self.socket.read(&mut buffers.input).map(drop),
        }
    }

    pub fn respond(&mut self, now: Time, output: &mut Vec<u8>, response: &Response) -> io::Result<()> {
        let State::Handling(mode) = self.state else { return Ok(()) };
        let mode = ResponseMode { close: mode.close || self.is_closing, ..mode };
        self.answered = true;
        output.clear();
        response.write(mode, output);
        self.socket.write(output)?;
        self.enter(now, State::Sending(mode));
        self.send(now, mode)
    }

    pub fn handling_since(&self) -> Option<Time> {
        matches!(self.state, State::Handling(_)).then_some(self.since)
    }

    pub fn has_work(&self) -> bool {
        match self.state {
            State::Idle => self.socket.is_readable() || !self.input.is_empty(),
            State::Receiving | State::Lingering => self.socket.is_readable(),
            State::Handling(_) | State::Sending(_) => false,
        }
    }

    pub fn activity(&self) -> Activity {
        match self.state {
            State::Idle if self.answered => Activity::KeepingAlive,
            State::Idle => Activity::Silent,
            State::Receiving | State::Sending(_) | State::Lingering => Activity::Transferring,
            State::Handling(_) => Activity::Waiting,
        }
    }

    pub fn holding_since(&self) -> Option<Time> {
        (self.held > 0).then_some(self.held_since)
    }

    /// Returns since when the client has been silent, or `None` if the connection may not be evicted for a new one.
    pub fn idle_since(&self, now: Time) -> Option<Time> {
        let idle = match self.state {
            State::Handling(_) => false,
            State::Lingering => true,
            State::Idle | State::Receiving | State::Sending(_) => !self.listed && now > self.since + IDLE_AFTER,
        };
        idle.then_some(self.since)
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        let limit = match self.state {
            State::Handling(_) => return false,
            State::Idle => IDLE_LIMIT,
            State::Receiving | State::Sending(_) | State::Lingering => TRANSFER_LIMIT,
        };
        now > self.since + limit
    }

    /// The memory that this connection's buffers take.
    pub fn measure(&mut self, now: Time) -> usize {
        self.held_since = self.holding_since().unwrap_or(now);
        self.held = self.input.capacity() + self.parser.held() + self.socket.held();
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
        let mut kept = std::mem::take(&mut self.input);
        let mut rest = if kept.is_empty() {
            fresh
        } else {
            kept.extend_from_slice(fresh);
            &kept
        };
        let parsed = self.parser.parse(&mut rest, |request| handler(self.caller, request));
        self.input = rest.to_vec();

        let (mode, response) = match parsed {
            Parsed::Request(mode, response) => {
                (ResponseMode { close: mode.close || self.over_limit, ..mode }, response)
            }
            Parsed::Malformed(response) => (ResponseMode::LAST, Some(response)),
            Parsed::Unfinished { expects_continue } => {
                self.enter(now, State::Receiving);
                return if expects_continue { self.socket.write(b"HTTP/1.1 100 Continue\r\n\r\n") } else { Ok(()) };
            }
        };
        self.enter(now, State::Handling(mode));
        response.map_or(Ok(()), |response| self.respond(now, &mut buffers.output, &response))
    }

    fn send(&mut self, now: Time, mode: ResponseMode) -> io::Result<()> {
        if !self.socket.flush()? {
            return Ok(());
        }
        if mode.close {
            self.input = Vec::new();
            self.socket.stream.shutdown(Shutdown::Write)?;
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
