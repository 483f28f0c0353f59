//! What happens to each stream of a connection: its request comes, its response goes, or it is reset.
//!
//! A frame for a stream that has ended is dropped if it may have crossed our answer or our reset. Nothing here can end the
//! connection.

use becalm_node::{RequestId, Time};

use super::frame::{DATA, DEFAULT_WINDOW, END_STREAM, ErrorCode, MAX_31_BITS, MAX_PAYLOAD, Output, StreamId};
use super::hpack;
use super::limit::Limit;
use super::request::{Fields, Incoming};
use super::table::{Stage, Stream, Table};
use crate::http::eviction::blame;
use crate::http::origins::Origins;
use crate::http::response::UnsentBody;
use crate::http::{Caller, Handler, Response};

/// The most that is written of bodies to one connection in one iteration. The rest stays with its streams.
pub const MAX_OUTPUT: usize = 256 << 10;

pub struct Streams {
    pub table: Table,
    pub limit: Limit,
    pub output: Output,
    /// How many bytes of bodies the client has room for, over all streams.
    pub window: i64,
    pub origins: Origins,
}

/// What a connection's turn has brought.
#[derive(Default)]
pub struct News {
    /// The streams whose requests are now complete, and must be queued.
    pub requests: Vec<StreamId>,
    /// The requests that the handler has, and whose streams were reset.
    pub abandoned: Vec<RequestId>,
    /// How many complete requests were reset, those that were still queued included.
    pub cancelled: usize,
    /// What the turn cost, in the units of `admission`.
    pub work: usize,
}

impl Streams {
    pub fn new() -> Streams {
        let mut table = Table::default();
        table.set_initial_window(DEFAULT_WINDOW);
        Streams {
            table,
            limit: Limit::new(),
            output: Output::default(),
            window: DEFAULT_WINDOW.into(),
            origins: Origins::default(),
        }
    }

    /// Begins a stream whose head reached the machine at `arrived`.
    pub fn open(&mut self, arrived: Time, id: StreamId, head: Fields) {
        match head.into_head() {
            None => self.output.reset(id, ErrorCode::Protocol),
            Some(_) if self.table.len() >= self.limit.highest => self.output.reset(id, ErrorCode::RefusedStream),
            Some(request) => {
                if request.expects_continue && !request.is_too_large() {
                    self.output.headers(id, 0, |block| hpack::encode(":status", "100", block));
                }
                self.table.put(id, Stream { since: arrived, stage: Stage::Receiving(request), credit: 0 });
            }
        }
    }

    /// Adds to a stream's request. If `add` returns false, what came is malformed.
    pub fn receive(&mut self, id: StreamId, news: &mut News, add: impl FnOnce(&mut Incoming, &mut Output) -> bool) {
        let Some(mut stream) = self.table.take(id) else {
            if id > self.output.highest_reset {
                self.output.reset(id, ErrorCode::StreamClosed);
            }
            return;
        };
        let error = match &mut stream.stage {
            Stage::Receiving(request) => (!add(request, &mut self.output)).then_some(ErrorCode::Protocol),
            _ => Some(ErrorCode::StreamClosed),
        };
        self.keep_unless(error, id, stream, news);
    }

    /// Ends a stream's request, whose last frame reached the machine at `arrived`.
    pub fn complete(&mut self, arrived: Time, id: StreamId, news: &mut News) {
        let Some(Stream { stage: Stage::Receiving(request), credit, .. }) = self.table.take(id) else { return };
        if let Some(refusal) = request.refusal {
            let response = self.origins.refusal_of_head(refusal.response());
            self.send(arrived, id, credit, response, request.wants_head_only(), false);
        } else if !request.has_right_length() && !request.is_too_large() {
            self.output.reset(id, ErrorCode::Protocol);
        } else {
            self.table.put(id, Stream { since: arrived, stage: Stage::Queued(request), credit });
            news.requests.push(id);
        }
    }

    pub fn widen_window(&mut self, id: StreamId, increment: u32, news: &mut News) {
        let Some(mut stream) = self.table.take(id) else { return };
        stream.credit += i64::from(increment);
        let overflow = (self.table.window_of(&stream) > MAX_31_BITS.into()).then_some(ErrorCode::FlowControl);
        self.keep_unless(overflow.or((increment == 0).then_some(ErrorCode::Protocol)), id, stream, news);
    }

    /// Forgets a stream that the client has reset.
    pub fn cancel(&mut self, id: StreamId, news: &mut News) {
        self.table.take(id).into_iter().for_each(|stream| news.note_reset(&stream));
    }

    /// Gives the handler a queued request, unless its stream has been reset meanwhile. Returns whether it did.
    pub fn serve(&mut self, now: Time, id: StreamId, caller: Caller, handler: &mut Handler) -> bool {
        let Some(request) = self.table.hand_over(now, id, caller.id) else { return false };
        if let Some(response) = handler(Caller { page: request.page, ..caller }, request.as_request()) {
            self.respond(now, id, caller.id, response, false);
        }
        true
    }

    /// Answers a request, if this stream is waiting for that one's answer. Returns whether it was.
    pub fn respond(
        &mut self,
        now: Time,
        id: StreamId,
        request: RequestId,
        response: Response,
        is_spared: bool,
    ) -> bool {
        let Some((head_only, credit)) = self.table.take_handled(id, request) else { return false };
        self.send(now, id, credit, response, head_only, is_spared);
        true
    }

    /// Whether [`Streams::send_bodies`] would write anything.
    pub fn can_send(&self) -> bool {
        self.window > 0 && self.output.bytes.len() < MAX_OUTPUT && self.table.first_sendable().is_some()
    }

    /// Writes as much of the waiting bodies as there is room for. They take turns, a frame at a time.
    pub fn send_bodies(&mut self) {
        while self.can_send()
            && let Some(id) = self.table.first_sendable()
            && let Some(Stream { since, stage: Stage::Sending { mut body, is_spared }, mut credit }) =
                self.table.take(id)
        {
            body.advance(self.write_frame(id, &mut credit, body.rest()));
            if !body.rest().is_empty() {
                self.table.put(id, Stream { since, stage: Stage::Sending { body, is_spared }, credit });
            }
        }
    }

    /// The start and the size of each request that the handler does not have yet, and of each unsent response.
    fn transfers(&self) -> impl Iterator<Item = (Time, usize)> {
        self.table.iter().map(|(_, stream)| (stream.since, stream.held())).filter(|&(_, bytes)| bytes > 0)
    }

    /// Resets the transfers that `is_doomed` picks by their start and their size, and returns whether there were any.
    pub fn reset_transfers(&mut self, is_doomed: impl Fn(Time, usize) -> bool) -> bool {
        let doomed =
            self.table.iter().filter(|(_, stream)| stream.held() > 0 && is_doomed(stream.since, stream.held()));
        let mut ids = Vec::from_iter(doomed.map(|(id, _)| id));
        ids.sort_unstable();
        ids.iter().for_each(|&id| self.reset_transfer(id));
        !ids.is_empty()
    }

    /// Resets a stream whose request the handler does not have yet, or has answered.
    pub fn reset_transfer(&mut self, id: StreamId) {
        let was_served = matches!(self.table.take(id), Some(Stream { stage: Stage::Sending { .. }, .. }));
        self.output.reset(id, if was_served { ErrorCode::Cancel } else { ErrorCode::RefusedStream });
    }

    /// Resets the transfers that have held the most memory for the longest, by the rule that `eviction` applies to
    /// connections. Behind a balancer, each stream is another client's. Returns whether there were any.
    pub fn shed(&mut self, now: Time) -> bool {
        let worst = self.transfers().map(|(since, bytes)| blame(now, since, bytes)).max().unwrap_or(0);
        self.reset_transfers(|since, bytes| blame(now, since, bytes) > worst / 2)
    }

    /// The requests that the handler has been given, and has yet to answer.
    pub fn unanswered(&self) -> impl Iterator<Item = RequestId> {
        self.table.iter().filter_map(|(_, it)| if let Stage::Handling { id, .. } = it.stage { Some(id) } else { None })
    }

    /// Puts a stream back in the table, or resets it if it has met an error.
    fn keep_unless(&mut self, error: Option<ErrorCode>, id: StreamId, stream: Stream, news: &mut News) {
        let Some(code) = error else { return self.table.put(id, stream) };
        self.output.reset(id, code);
        news.note_reset(&stream);
    }

    /// Writes a response, and keeps its body if there is no room for all of it.
    fn send(&mut self, now: Time, id: StreamId, mut credit: i64, response: Response, head_only: bool, is_spared: bool) {
        let body = if response.has_body() && !head_only { &response.body[..] } else { &[] };
        self.output.head(id, if body.is_empty() { END_STREAM } else { 0 }, &response);
        // Nearly always nothing is waiting and the body is one frame, so it is never kept.
        let has_turn = self.table.first_sendable().is_none();
        let sent = if has_turn { self.write_frame(id, &mut credit, body) } else { 0 };
        if sent < body.len() {
            let mut body = UnsentBody::new(response.body);
            body.advance(sent);
            self.table.put(id, Stream { since: now, stage: Stage::Sending { body, is_spared }, credit });
        }
    }

    /// Writes the next frame of the rest of a body, as far as there is room, and returns how much that was.
    fn write_frame(&mut self, id: StreamId, credit: &mut i64, rest: &[u8]) -> usize {
        let window = self.window.min(self.table.initial_window() + *credit).max(0) as usize;
        let length = rest.len().min(window).min(MAX_PAYLOAD).min(MAX_OUTPUT.saturating_sub(self.output.bytes.len()));
        if length > 0 {
            self.output.frame(DATA, if length == rest.len() { END_STREAM } else { 0 }, id, &rest[..length]);
        }
        self.window -= length as i64;
        *credit -= length as i64;
        length
    }
}

impl News {
    fn note_reset(&mut self, stream: &Stream) {
        self.cancelled += usize::from(matches!(stream.stage, Stage::Queued(_) | Stage::Handling { .. }));
        if let Stage::Handling { id, .. } = stream.stage {
            self.abandoned.push(id);
        }
    }
}
