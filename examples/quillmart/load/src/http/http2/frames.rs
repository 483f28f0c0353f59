//! The frames of HTTP/2 (RFC 9113), as far as a client needs them.

use std::mem::MaybeUninit;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// The longest payload that every server takes.
pub const LONGEST_PAYLOAD: usize = 1 << 14;
const HEAD_BYTES: usize = 9;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes a frame from the start of `input`, if all of it is there.
    pub fn take(input: &mut &'a [u8]) -> Option<Frame<'a>> {
        let (head, rest) = input.split_first_chunk::<HEAD_BYTES>()?;
        let (payload, rest) = rest.split_at_checked(u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize)?;
        *input = rest;
        Some(Frame { kind: head[3], flags: head[4], stream: number_at(head, 5)?, payload })
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload without its padding and its priority.
    pub fn content(&self) -> Option<&'a [u8]> {
        let mut rest = self.payload;
        let padding = if self.kind != CONTINUATION && self.has(PADDED) { *rest.split_off_first()? } else { 0 };
        let priority = if self.kind == HEADERS && self.has(PRIORITY) { 5 } else { 0 };
        rest.get(priority..rest.len().checked_sub(padding.into())?)
    }
}

/// Reads a number of 31 bits.
pub fn number_at(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?) & u32::MAX >> 1)
}

pub fn put_frame(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    let ([_, length @ ..], id) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
    out.extend_from_slice(&[length[0], length[1], length[2], kind, flags, id[0], id[1], id[2], id[3]]);
    out.extend_from_slice(payload);
}

/// Writes the head of a request in HTTP/1.1 as a block of HPACK, and returns its body. Like HAProxy, it uses neither
/// Huffman's code nor the dynamic table.
pub fn translate<'a>(request: &'a [u8], block: &mut Vec<u8>) -> Option<&'a [u8]> {
    const INDEXED: u8 = 0x80;
    let mut headers = [const { MaybeUninit::uninit() }; 8];
    let mut parsed = httparse::Request::new(&mut []);
    let httparse::Status::Complete(length) = parsed.parse_with_uninit_headers(request, &mut headers).ok()? else {
        return None;
    };
    // The numbers are indexes into the static table of RFC 7541, in which 6 is `:scheme: http` and 4 is `:path`.
    block.clear();
    match parsed.method? {
        "GET" => block.push(INDEXED | 2),
        "POST" => block.push(INDEXED | 3),
        other => put_field(block, 2, other.as_bytes()),
    }
    block.push(INDEXED | 6);
    put_field(block, 4, parsed.path?.as_bytes());
    for header in parsed.headers.iter() {
        match header.name {
            "host" => put_field(block, 1, header.value),
            "authorization" => put_field(block, 23, header.value),
            "content-length" => put_field(block, 28, header.value),
            "content-type" => put_field(block, 31, header.value),
            other => {
                put_field(block, 0, other.as_bytes());
                put_string(block, header.value);
            }
        }
    }
    Some(&request[length..])
}

fn put_field(block: &mut Vec<u8>, name: usize, value: &[u8]) {
    put_integer(block, name, 0x0f);
    put_string(block, value);
}

fn put_string(block: &mut Vec<u8>, string: &[u8]) {
    put_integer(block, string.len(), 0x7f);
    block.extend_from_slice(string);
}

/// `prefix` is the greatest number that the first byte has room for.
fn put_integer(block: &mut Vec<u8>, number: usize, prefix: usize) {
    block.push(number.min(prefix) as u8);
    let Some(mut rest) = number.checked_sub(prefix) else { return };
    while rest >= 0x80 {
        block.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    block.push(rest as u8);
}
