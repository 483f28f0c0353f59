//! The frames of HTTP/2 (RFC 9113, sections 4 and 6): cutting them from what is read, and writing them.

use super::hpack;
use crate::http::{Response, heads};

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 0x01;
pub const ACK: u8 = 0x01;
pub const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const HAS_PRIORITY: u8 = 0x20;

const HEADER_LENGTH: usize = 9;
/// The size of payload that every peer must take. This server neither takes nor sends more.
pub const MAX_PAYLOAD: usize = 16 << 10;
/// The size at which each window of flow control begins, unless settings change it.
pub const DEFAULT_WINDOW: u32 = 65_535;
/// The greatest stream id, and the greatest size of a window.
pub const MAX_31_BITS: u32 = (1 << 31) - 1;

pub type StreamId = u32;

/// Why a stream or a connection ends.
#[derive(Clone, Copy)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    /// Nothing was done with the request, so the client may safely try again.
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: StreamId,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes a frame from the front of `input`, if all of it is there.
    pub fn take(input: &mut &'a [u8]) -> Result<Option<Frame<'a>>, ErrorCode> {
        let Some((&[a, b, c, kind, flags, ref stream @ ..], rest)) = input.split_first_chunk::<HEADER_LENGTH>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        if length > MAX_PAYLOAD {
            return Err(ErrorCode::FrameSize);
        }
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Ok(Some(Frame { kind, flags, stream: u32::from_be_bytes(*stream) & MAX_31_BITS, payload }))
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of a kind of frame that has a fixed size.
    pub fn exactly<const N: usize>(&self) -> Result<[u8; N], ErrorCode> {
        self.payload.try_into().map_err(|_| ErrorCode::FrameSize)
    }

    /// The payload of DATA or HEADERS, without its padding and its priority.
    pub fn content(&self) -> Result<&'a [u8], ErrorCode> {
        let mut rest = self.payload;
        let padding = if self.has(PADDED) { *rest.split_off_first().ok_or(ErrorCode::FrameSize)? } else { 0 };
        let start = if self.kind == HEADERS && self.has(HAS_PRIORITY) { 5 } else { 0 };
        let rest = rest.get(start..).ok_or(ErrorCode::FrameSize)?;
        rest.len().checked_sub(padding.into()).map(|end| &rest[..end]).ok_or(ErrorCode::Protocol)
    }
}

/// The frames that have yet to be given to the socket.
#[derive(Default)]
pub struct Output {
    pub bytes: Vec<u8>,
    /// Whether the client has set the size of the table of headers, which the next block must acknowledge.
    pub owes_table_size: bool,
    /// This server has reset no later stream, so a client that goes on with one of those after its end is at fault.
    pub highest_reset: StreamId,
}

impl Output {
    pub fn frame(&mut self, kind: u8, flags: u8, stream: StreamId, payload: &[u8]) {
        let ([_, a, b, c], [d, e, f, g]) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
        self.bytes.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
        self.bytes.extend_from_slice(payload);
    }

    /// Writes a response's head.
    pub fn head(&mut self, stream: StreamId, flags: u8, response: &Response) {
        self.headers(stream, flags, |block| {
            heads::with(|heads| match response.is_usual() {
                true => block.extend_from_slice(&heads.usual_in_http2),
                false => encode_start(response, &heads.date, block),
            });
            if response.has_body() {
                hpack::encode_at(hpack::CONTENT_LENGTH, itoa::Buffer::new().format(response.body.len()), block);
            }
            response.page.headers().for_each(|(name, value)| hpack::encode_literally(name, value, block));
        });
    }

    /// Writes a frame with the block of headers that `encode` appends.
    pub fn headers(&mut self, stream: StreamId, flags: u8, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.frame(HEADERS, flags | END_HEADERS, stream, &[]);
        self.bytes.extend(std::mem::take(&mut self.owes_table_size).then_some(hpack::NO_TABLE));
        encode(&mut self.bytes);
        let length = (self.bytes.len() - start - HEADER_LENGTH) as u32;
        self.bytes[start..][..3].copy_from_slice(&length.to_be_bytes()[1..]);
    }

    /// Writes settings, each of which is an id and a value.
    pub fn settings(&mut self, settings: &[(u16, usize)]) {
        let encode = |&(id, value): &(u16, usize)| id.to_be_bytes().into_iter().chain((value as u32).to_be_bytes());
        self.frame(SETTINGS, 0, 0, &Vec::from_iter(settings.iter().flat_map(encode)));
    }

    pub fn reset(&mut self, stream: StreamId, code: ErrorCode) {
        self.highest_reset = self.highest_reset.max(stream);
        self.frame(RST_STREAM, 0, stream, &(code as u32).to_be_bytes());
    }

    pub fn go_away(&mut self, last: StreamId, code: ErrorCode) {
        self.frame(GOAWAY, 0, 0, [last, code as u32].map(u32::to_be_bytes).as_flattened());
    }

    /// Adds `length` bytes to those that the client has `spent` of a window, and gives them back once they are half of
    /// the smallest window. It is the account of memory that bounds what is kept, and not the windows.
    pub fn refill_window(&mut self, stream: StreamId, spent: &mut u32, length: usize) {
        *spent += length as u32;
        if *spent > DEFAULT_WINDOW / 2 {
            self.frame(WINDOW_UPDATE, 0, stream, &std::mem::take(spent).to_be_bytes());
        }
    }
}

/// Begins the block of a response's headers, with those that do not depend on its body or its page.
pub fn encode_start(response: &Response, date: &str, block: &mut Vec<u8>) {
    let mut digits = itoa::Buffer::new();
    response.fields(&mut digits).chain([("date", date)]).for_each(|(name, value)| hpack::encode(name, value, block));
}
