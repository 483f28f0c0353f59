//! HTTP/2 on one connection, driven by the node's own loop.
//!
//! A connection is read once in its turn, and written once at the end of an iteration, however many streams that
//! serves. Each complete request then waits in the same queue as one over HTTP/1.1.
//!
//! This is not left to a library, because the server must know all the memory and time that a connection takes, and
//! must decide which errors end it. `journal/bugs/09-http2-connection-takes-all-memory.md` has the reasons.

mod debt;
mod events;
mod frame;
mod hpack;
mod huffman;
mod limit;
mod protocol;
mod request;
mod streams;
mod table;

use std::io;

use becalm_node::{SECOND, Time};

use super::admission::{FRAMES_PER_UNIT, WORK_PER_ITERATION};
use super::capacity::Shortage;
use super::connection::Activity;
use super::transport::Transport;
use debt::Debt;
use frame::{ErrorCode, Frame};
pub use frame::{StreamId, encode_start};
use limit::USUAL_LIMIT;
use protocol::Protocol;
pub use streams::{News, Streams};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// How a connection begins, up to the byte at which it can no longer be HTTP/1.
pub const PREFACE_START: &[u8] = b"PRI * HTTP/2";
/// The most that a connection takes while it has no streams, most of which is its table of headers.
pub const SESSION_BYTES: usize = 10 << 10;
/// The most that is read in one turn, which is some 150 ordinary requests.
const READ: usize = 16 << 10;
/// A connection with fewer streams than this in the queue is served as soon as one of HTTP/1.1 is.
const FEW_STREAMS: usize = 64;
/// Serving a request, which is one unit of work, costs about as much as each of these.
const WIRE_BYTES_PER_UNIT: usize = 256;
const DECODED_BYTES_PER_UNIT: usize = 1 << 10;
/// A SETTINGS frame can make the server visit every open stream, so it counts as this many frames, or more if
/// there are more than the usual limit.
const FRAMES_PER_SETTINGS: usize = 256;

pub struct Http2 {
    /// Whether this connection is on the server's list of those to flush.
    pub listed: bool,
    /// When the last request was complete, or else when the connection began.
    pub last_request: Time,
    /// When the last frame was acted on, unless it left a block of headers unfinished.
    pub last_progress: Time,
    /// Since when the socket has had bytes that the client has not made room for.
    pub blocked_since: Option<Time>,
    /// Has the next flush send GOAWAY. The connection ends when the streams that the client has opened by the time it
    /// hears of that are answered.
    pub going_away: bool,
    protocol: Protocol,
    /// What has been read and not acted on. It is less than a frame, unless the connection `is_behind`.
    input: Vec<u8>,
    is_behind: bool,
    /// What is still to come of the preface.
    preface: &'static [u8],
    debt: Debt,
    has_asked: bool,
}

impl Http2 {
    /// `input` is what has been read from the connection so far.
    pub fn new(now: Time, input: Vec<u8>) -> Http2 {
        Http2 {
            listed: false,
            last_request: now,
            last_progress: now,
            blocked_since: None,
            going_away: false,
            protocol: Protocol::new(),
            input,
            is_behind: true,
            preface: PREFACE,
            debt: Debt::default(),
            has_asked: false,
        }
    }

    pub fn streams(&self) -> &Streams {
        &self.protocol.streams
    }

    pub fn streams_mut(&mut self) -> &mut Streams {
        &mut self.protocol.streams
    }

    /// Ends the connection at once, and tells its client which of its requests were never read.
    pub fn turn_away(&mut self) {
        self.protocol.fail(ErrorCode::NoError);
    }

    /// Reads once, and finds what the frames mean. They reached the machine at `arrived`.
    pub fn receive(&mut self, now: Time, arrived: Time, socket: &mut Transport, buffer: &mut [u8]) -> io::Result<News> {
        let mut news = News::default();
        // A client that does not listen is not heard, or the answers to its pings would pile up.
        if !socket.flush()? || self.protocol.is_over() {
            return Ok(news);
        }
        let fresh = if self.is_behind { &[] } else { socket.read(&mut buffer[..READ])? };
        let mut kept = std::mem::take(&mut self.input);
        let mut rest = if kept.is_empty() {
            fresh
        } else {
            kept.extend_from_slice(fresh);
            &kept
        };
        let (length, mut frames) = (rest.len(), 0);
        if let Err(code) = self.take_frames(arrived, &mut rest, &mut frames, &mut news) {
            self.protocol.fail(code);
            news.work = WORK_PER_ITERATION;
            return Ok(news);
        }
        if rest.len() < length && !self.protocol.is_within_block() {
            self.last_progress = now;
        }
        let frames = frames.max(socket.take_records());
        let decoded = std::mem::take(&mut self.protocol.decoded) / DECODED_BYTES_PER_UNIT;
        news.work = (frames / FRAMES_PER_UNIT).max((length - rest.len()) / WIRE_BYTES_PER_UNIT).max(decoded);
        self.input = rest.to_vec();
        self.debt.charge(now, frames, news.requests.len(), news.cancelled);
        if !news.requests.is_empty() {
            (self.last_request, self.has_asked) = (now, true);
        }
        Ok(news)
    }

    /// Acts on the frames at the front of `input` and counts them, until their headers have cost an iteration's work.
    fn take_frames(
        &mut self,
        arrived: Time,
        input: &mut &[u8],
        frames: &mut usize,
        news: &mut News,
    ) -> Result<(), ErrorCode> {
        let length = self.preface.len().min(input.len());
        if input.split_off(..length) != self.preface.split_off(..length) {
            return Err(ErrorCode::Protocol);
        }
        self.is_behind = false;
        while !self.is_behind
            && let Some(frame) = Frame::take(input)?
        {
            let has_settings = frame.kind == frame::SETTINGS && !frame.has(frame::ACK);
            *frames += if has_settings { FRAMES_PER_SETTINGS } else { 1 };
            // No read holds this many frames, unless many are the expensive SETTINGS.
            if *frames > READ / 4 {
                return Err(ErrorCode::EnhanceYourCalm);
            }
            self.protocol.handle(arrived, &frame, news)?;
            self.is_behind = self.protocol.decoded >= WORK_PER_ITERATION * DECODED_BYTES_PER_UNIT;
            if has_settings && self.streams().table.len() > USUAL_LIMIT {
                *frames += FRAMES_PER_SETTINGS * (self.streams().table.len() / USUAL_LIMIT);
                self.is_behind = true;
            }
        }
        Ok(())
    }

    /// Tells the client its limit on streams, if that has changed.
    pub fn follow_capacity(&mut self, now: Time, shortage: Option<Shortage>) {
        let Streams { limit, table, output, .. } = self.streams_mut();
        if let Some(most) = limit.due(now, table, shortage) {
            limit.note_told(now, most);
            output.settings(&[(protocol::MAX_CONCURRENT_STREAMS, most)]);
        }
    }

    /// Whether the client has yet to be told that its limit is back to the usual one. It may be sending nothing for that reason.
    pub fn may_open_more(&self, now: Time, shortage: Option<Shortage>) -> bool {
        let Streams { limit, table, .. } = self.streams();
        shortage.is_none() && limit.due(now, table, None).is_some()
    }

    /// Writes what there is to write. Returns whether the connection goes on.
    pub fn flush(&mut self, now: Time, socket: &mut Transport) -> io::Result<bool> {
        self.listed = false;
        if self.going_away {
            self.protocol.go_away();
        }
        if socket.flush()? || self.protocol.is_over() {
            self.blocked_since = None;
            self.streams_mut().send_bodies();
            socket.write(&std::mem::take(&mut self.streams_mut().output.bytes))?;
        }
        self.blocked_since = socket.has_unsent().then(|| self.blocked_since.unwrap_or(now));
        Ok(!self.protocol.is_over())
    }

    pub fn has_work(&self, socket: &Transport) -> bool {
        match socket.has_unsent() {
            true => socket.can_flush(),
            false => self.has_input(socket) || self.streams().can_send(),
        }
    }

    pub fn has_input(&self, socket: &Transport) -> bool {
        socket.is_readable() || self.is_behind
    }

    /// How far back this connection stands: 0 if it has few streams queued, one more for each doubling, and last of all
    /// if it is in debt. So thousands of streams gain a client no more than a few dozen connections would.
    pub fn rank(&self, now: Time) -> usize {
        let queued = self.streams().table.queued().min(USUAL_LIMIT);
        let queued = if self.debt.is_overdrawn(now) { 2 * USUAL_LIMIT } else { queued };
        (queued / FEW_STREAMS).checked_ilog2().map_or(0, |doublings| doublings as usize + 1)
    }

    /// Until when the client is taken to be sending requests all the time.
    pub fn busy_until(&self) -> Time {
        self.last_request + SECOND
    }

    pub fn owes_an_answer(&self) -> bool {
        self.streams().table.owes_an_answer()
    }

    pub fn activity(&self) -> Activity {
        if self.owes_an_answer() {
            Activity::Waiting
        } else if self.blocked_since.is_some() || self.streams().table.len() > 0 {
            Activity::Transferring
        } else if self.has_asked {
            Activity::KeepingAlive
        } else {
            Activity::Silent
        }
    }

    /// Since when the client has kept the connection without making a request, or has kept a transfer waiting.
    pub fn idle_since(&self) -> Time {
        self.streams().table.first_start().into_iter().chain(self.blocked_since).fold(self.last_request, Time::min)
    }

    /// The memory that unfinished and unwritten frames take. That of the streams is counted by their table.
    pub fn held(&self) -> usize {
        self.input.capacity() + self.protocol.held()
    }
}
