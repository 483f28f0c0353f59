//! What each frame from a client means, and how a connection begins and ends (RFC 9113, sections 3 to 6).
//!
//! An error that is returned here ends the connection. None of them can be caused by a client behind a balancer, since
//! it is the balancer that makes the frames.

use becalm_node::Time;

use super::frame::*;
use super::hpack::Decoder;
use super::limit::USUAL_LIMIT;
use super::request::Fields;
use super::streams::{News, Streams};
use crate::http::parse::MAX_HEAD;

const HEADER_TABLE_SIZE: u16 = 1;
const ENABLE_PUSH: u16 = 2;
pub const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;
const MAX_FRAME_SIZE: u16 = 5;
const MAX_HEADER_LIST_SIZE: u16 = 6;

/// A block of headers may go on for this many frames after its first, which is far more than is ever accepted.
const MAX_CONTINUATIONS: usize = 8;
/// The payload of the ping that follows the first GOAWAY.
const FAREWELL: [u8; 8] = *b"farewell";

pub struct Protocol {
    pub streams: Streams,
    /// The size of all the headers that have been decoded, for the caller to charge for and reset.
    pub decoded: usize,
    decoder: Decoder,
    /// The block of headers that the next frame must continue.
    unfinished: Option<Block>,
    last_stream: StreamId,
    /// The streams whose bodies are too large, and which are answered although their clients have not ended them.
    oversized: Vec<StreamId>,
    /// The bytes of the connection's window that the client has spent, and has not been given back.
    spent_window: u32,
    /// Whether the client has sent the SETTINGS with which it must begin.
    has_greeted: bool,
    phase: Phase,
}

struct Block {
    stream: StreamId,
    ends_stream: bool,
    bytes: Vec<u8>,
    continuations: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Open,
    /// The client has been told to go away, but may have opened streams before it heard.
    Warned,
    /// No more streams begin, and the connection ends with the last of those that have.
    Closing,
    Failed,
}

impl Protocol {
    pub fn new() -> Protocol {
        let mut streams = Streams::new();
        streams.output.settings(&[(MAX_CONCURRENT_STREAMS, USUAL_LIMIT), (MAX_HEADER_LIST_SIZE, MAX_HEAD)]);
        // The window is refilled as it is spent, so a wide one costs no memory.
        streams.output.frame(WINDOW_UPDATE, 0, 0, &((USUAL_LIMIT as u32) << 10).to_be_bytes());
        let (decoder, phase) = (Decoder::new(), Phase::Open);
        Protocol {
            streams,
            decoded: 0,
            decoder,
            unfinished: None,
            last_stream: 0,
            oversized: Vec::new(),
            spent_window: 0,
            has_greeted: false,
            phase,
        }
    }

    /// Acts on a frame that reached the machine at `arrived`.
    pub fn handle(&mut self, arrived: Time, frame: &Frame, news: &mut News) -> Result<(), ErrorCode> {
        if let Some(block) = self.unfinished.take() {
            return self.continue_block(arrived, block, frame, news);
        }
        match (frame.kind, frame.stream) {
            (SETTINGS, 0) => self.settings(frame)?,
            _ if !self.has_greeted => return Err(ErrorCode::Protocol),
            (DATA | RST_STREAM | WINDOW_UPDATE, stream @ 1..) if stream % 2 == 0 => return Err(ErrorCode::Protocol),
            // The stream has not begun, unless its head came after our last GOAWAY.
            (DATA | RST_STREAM | WINDOW_UPDATE, stream)
                if stream > self.last_stream && self.phase != Phase::Closing =>
            {
                return Err(ErrorCode::Protocol);
            }
            (DATA, 1..) => self.data(arrived, frame, news)?,
            (HEADERS, stream) if stream % 2 == 1 => {
                let (ends_stream, bytes) = (frame.has(END_STREAM), frame.content()?);
                match frame.has(END_HEADERS) {
                    true => self.headers(arrived, stream, ends_stream, bytes, news)?,
                    false => {
                        self.unfinished = Some(Block { stream, ends_stream, bytes: bytes.into(), continuations: 0 })
                    }
                }
            }
            (RST_STREAM, stream @ 1..) => {
                frame.exactly::<4>()?;
                self.forget_oversized(stream);
                self.streams.cancel(stream, news);
            }
            (PRIORITY, 1..) => frame.exactly::<5>().map(drop)?,
            (PING, 0) => self.ping(frame.has(ACK), frame.exactly()?),
            (GOAWAY, 0) if frame.payload.len() < 8 => return Err(ErrorCode::FrameSize),
            (GOAWAY, 0) => self.close(),
            (WINDOW_UPDATE, stream) => self.window_update(stream, u32::from_be_bytes(frame.exactly()?), news)?,
            (DATA | HEADERS | PRIORITY | RST_STREAM | SETTINGS | PUSH_PROMISE | PING | GOAWAY | CONTINUATION, _) => {
                return Err(ErrorCode::Protocol);
            }
            // Frames of kinds that came after this server are ignored.
            _ => {}
        }
        Ok(())
    }

    /// Asks the client to open no more streams. Its answer to the ping shows that it has heard.
    pub fn go_away(&mut self) {
        if self.phase == Phase::Open {
            self.streams.output.go_away(MAX_31_BITS, ErrorCode::NoError);
            self.streams.output.frame(PING, 0, 0, &FAREWELL);
            self.phase = Phase::Warned;
        }
    }

    pub fn fail(&mut self, code: ErrorCode) {
        self.streams.output.go_away(self.last_stream, code);
        self.phase = Phase::Failed;
    }

    pub fn is_over(&self) -> bool {
        self.phase == Phase::Failed || self.phase == Phase::Closing && self.streams.table.len() == 0
    }

    pub fn is_within_block(&self) -> bool {
        self.unfinished.is_some()
    }

    /// The memory that an unfinished block and the unwritten frames take.
    pub fn held(&self) -> usize {
        self.unfinished.as_ref().map_or(0, |block| block.bytes.capacity()) + self.streams.output.bytes.capacity()
    }

    fn close(&mut self) {
        if matches!(self.phase, Phase::Open | Phase::Warned) {
            self.streams.output.go_away(self.last_stream, ErrorCode::NoError);
            self.phase = Phase::Closing;
        }
    }

    fn continue_block(
        &mut self,
        arrived: Time,
        mut block: Block,
        frame: &Frame,
        news: &mut News,
    ) -> Result<(), ErrorCode> {
        if (frame.kind, frame.stream) != (CONTINUATION, block.stream) {
            return Err(ErrorCode::Protocol);
        }
        block.bytes.extend_from_slice(frame.payload);
        block.continuations += 1;
        if frame.has(END_HEADERS) {
            return self.headers(arrived, block.stream, block.ends_stream, &block.bytes, news);
        }
        if block.continuations == MAX_CONTINUATIONS {
            return Err(ErrorCode::EnhanceYourCalm);
        }
        self.unfinished = Some(block);
        Ok(())
    }

    /// Acts on a whole block, which is a request's head if its stream is new, and otherwise its trailers.
    fn headers(
        &mut self,
        arrived: Time,
        stream: StreamId,
        ends_stream: bool,
        block: &[u8],
        news: &mut News,
    ) -> Result<(), ErrorCode> {
        let mut fields = Fields::new(self.streams.origins);
        self.decoded +=
            self.decoder.decode(block, |name, value| fields.add(name, value)).ok_or(ErrorCode::Compression)?;
        if self.forget_oversized(stream) {
            return Ok(());
        }
        let is_too_large = fields.is_too_large();
        if stream <= self.last_stream {
            if fields.has_a_method() && !self.streams.table.contains(stream) {
                return Err(ErrorCode::Protocol);
            }
            self.streams.receive(stream, news, |request, _| ends_stream && request.add_trailers(fields));
        } else if self.phase != Phase::Closing {
            self.last_stream = stream;
            self.streams.open(arrived, stream, fields);
        }
        if ends_stream {
            self.streams.complete(arrived, stream, news);
        } else if is_too_large {
            self.answer_oversized(arrived, stream, news);
        }
        Ok(())
    }

    fn data(&mut self, arrived: Time, frame: &Frame, news: &mut News) -> Result<(), ErrorCode> {
        let content = frame.content()?;
        self.streams.output.refill_window(0, &mut self.spent_window, frame.payload.len());
        if frame.stream > self.last_stream {
            return Ok(());
        }
        if self.oversized.contains(&frame.stream) {
            // Some clients listen only once they have sent it all.
            if frame.has(END_STREAM) {
                self.forget_oversized(frame.stream);
            } else if let length @ 1.. = frame.payload.len() as u32 {
                self.streams.output.frame(WINDOW_UPDATE, 0, frame.stream, &length.to_be_bytes());
            }
            return Ok(());
        }
        let mut is_too_large = false;
        self.streams.receive(frame.stream, news, |request, output| {
            request.add_to_body(content);
            is_too_large = request.is_too_large();
            if !frame.has(END_STREAM) {
                output.refill_window(frame.stream, &mut request.spent_window, frame.payload.len());
            }
            true
        });
        if frame.has(END_STREAM) {
            self.streams.complete(arrived, frame.stream, news);
        } else if is_too_large {
            self.answer_oversized(arrived, frame.stream, news);
        }
        Ok(())
    }

    /// Takes a request for complete, since the rest of its body can change nothing. Beyond so many, it waits for its end.
    fn answer_oversized(&mut self, arrived: Time, stream: StreamId, news: &mut News) {
        const MOST: usize = 128;
        if self.oversized.len() < MOST && self.streams.table.contains(stream) {
            self.oversized.push(stream);
            self.streams.complete(arrived, stream, news);
        }
    }

    /// Returns whether the stream was one of those.
    fn forget_oversized(&mut self, stream: StreamId) -> bool {
        self.oversized.iter().position(|&it| it == stream).map(|at| self.oversized.swap_remove(at)).is_some()
    }

    fn settings(&mut self, frame: &Frame) -> Result<(), ErrorCode> {
        if frame.has(ACK) {
            return frame.exactly::<0>().map(drop);
        }
        let (settings, []) = frame.payload.as_chunks::<6>() else { return Err(ErrorCode::FrameSize) };
        let mut initial_window = None;
        for &[a, b, ref value @ ..] in settings {
            match (u16::from_be_bytes([a, b]), u32::from_be_bytes(*value)) {
                (HEADER_TABLE_SIZE, _) => self.streams.output.owes_table_size = true,
                (INITIAL_WINDOW_SIZE, size @ ..=MAX_31_BITS) => initial_window = Some(size),
                (INITIAL_WINDOW_SIZE, _) => return Err(ErrorCode::FlowControl),
                (ENABLE_PUSH, 2..) | (MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => return Err(ErrorCode::Protocol),
                _ => {}
            }
        }
        // This visits every stream, so it is done once however often the frame repeats the setting.
        if let Some(size) = initial_window {
            let table = &mut self.streams.table;
            table.set_initial_window(size);
            if table.iter().any(|(_, stream)| table.window_of(stream) > MAX_31_BITS.into()) {
                return Err(ErrorCode::FlowControl);
            }
        }
        self.has_greeted = true;
        self.streams.output.frame(SETTINGS, ACK, 0, &[]);
        Ok(())
    }

    fn ping(&mut self, is_answer: bool, payload: [u8; 8]) {
        if !is_answer {
            self.streams.output.frame(PING, ACK, 0, &payload);
        } else if payload == FAREWELL && self.phase == Phase::Warned {
            self.close();
        }
    }

    fn window_update(&mut self, stream: StreamId, increment: u32, news: &mut News) -> Result<(), ErrorCode> {
        match (stream, increment & MAX_31_BITS) {
            (0, 0) => return Err(ErrorCode::Protocol),
            (0, increment) => self.streams.window += i64::from(increment),
            (_, increment) => self.streams.widen_window(stream, increment, news),
        }
        if self.streams.window > MAX_31_BITS.into() { Err(ErrorCode::FlowControl) } else { Ok(()) }
    }
}
