//! Reads one response of HTTP/1.1 from bytes as they come. RFC 9112, section 6.3, says where its body ends.

use std::mem::take;

use becalm_node::{BYTES_PER_PLACE, CallResponse, UNKNOWN_BODY};
use httparse::{Header, ParserConfig, Status};

use super::content::{Coding, retry_after};
use super::{Failure, Headers};

pub const MAX_RESPONSE: usize = 256 << 10;
/// This also bounds a trailer, and the line that begins a chunk.
const MAX_HEAD: usize = MAX_RESPONSE;
const MAX_HEADERS: usize = 16 << 10;
/// The most that a response may take to send, which is enough for chunks of one byte.
const MAX_SENT: usize = 8 * MAX_RESPONSE;
const TOO_LONG: &str = "the response is too long";

#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Head,
    Body(usize),
    /// The body has neither a length nor chunks, so a service that dies seems to have finished it.
    BodyUntilClosed,
    ChunkSize,
    Chunk(usize),
    ChunkEnd,
    Trailer,
    Nothing,
}

pub struct Reader {
    wanted: Headers,
    expected: Expected,
    /// The start of a head or a line whose end has yet to come.
    unparsed: Vec<u8>,
    bytes_read: usize,
    response: CallResponse,
    coding: Coding,
    may_be_cut: bool,
    keeps_connection: bool,
}

impl Reader {
    pub fn new(wanted: Headers) -> Reader {
        let (expected, response) = (Expected::Head, CallResponse::without_headers(0, Vec::new()));
        Reader {
            wanted,
            expected,
            unparsed: Vec::new(),
            bytes_read: 0,
            response,
            coding: Coding::default(),
            may_be_cut: false,
            keeps_connection: false,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.expected == Expected::Nothing
    }

    /// Whether the body may, once it is decoded, need more than the room that every call has.
    pub fn is_long(&self) -> bool {
        let to_come = if let Expected::Body(length) = self.expected { length } else { 0 };
        self.body_length() + to_come >= BYTES_PER_PLACE || self.coding.is_compressed()
    }

    /// The pause that the head has asked for, which holds whatever becomes of the body.
    pub fn retry_after(&self) -> u32 {
        self.response.retry_after
    }

    pub fn body_length(&self) -> usize {
        self.response.body.len()
    }

    /// The memory that the response takes so far.
    pub fn bytes_held(&self) -> usize {
        self.body_length() + self.unparsed.len()
    }

    /// Whether the next bytes on the connection can only be the response to another call.
    pub fn leaves_connection_usable(&self) -> bool {
        self.is_whole() && self.keeps_connection
    }

    pub fn read(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.bytes_read += bytes.len();
        if self.is_within_a_head(bytes) {
            self.unparsed.extend_from_slice(bytes);
            return Ok(());
        }
        let mut joined = take(&mut self.unparsed);
        let mut rest = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            rest = &joined;
        }
        while !rest.is_empty() {
            let Some(length) = self.read_part(&rest[..rest.len().min(MAX_HEAD)])? else { break };
            rest = &rest[length..];
        }
        if rest.len() >= MAX_HEAD || self.body_length() > MAX_RESPONSE || self.bytes_read > MAX_SENT {
            return Err(TOO_LONG.into());
        }
        self.unparsed = rest.to_vec();
        Ok(())
    }

    /// Whether these bytes neither end the head that has begun nor make it too long. A head that comes in many parts is so
    /// parsed only twice.
    fn is_within_a_head(&self, bytes: &[u8]) -> bool {
        let has_a_blank_line = || {
            let end = [&self.unparsed[self.unparsed.len().saturating_sub(2)..], bytes].concat();
            end.windows(2).any(|it| it == b"\n\n") || end.windows(3).any(|it| it == b"\n\r\n")
        };
        self.expected == Expected::Head
            && (1..MAX_HEAD.saturating_sub(bytes.len())).contains(&self.unparsed.len())
            && !has_a_blank_line()
    }

    /// The service has closed the connection.
    pub fn read_end(&mut self) -> Result<(), Failure> {
        self.keeps_connection = false;
        if self.expected == Expected::BodyUntilClosed {
            (self.expected, self.may_be_cut) = (Expected::Nothing, true);
        }
        if self.is_whole() { Ok(()) } else { Err("the connection closed before the response was whole".into()) }
    }

    pub fn finish(mut self) -> Result<CallResponse, Failure> {
        assert!(self.is_whole());
        self.response.body = self.coding.decode(self.response.status, self.response.body)?;
        // JSON that was cut short is no longer JSON, unless it is a bare number, or nothing at all is left of it.
        match self.response.body.last() {
            None if self.may_be_cut => Ok(CallResponse { body: UNKNOWN_BODY.into(), ..self.response }),
            Some(b'0'..=b'9') if self.may_be_cut => Err("a response with no length may have been cut short".into()),
            _ if self.response.body == UNKNOWN_BODY => Err("the response is not JSON".into()),
            _ => Ok(self.response),
        }
    }

    /// Returns how many of the bytes it used, unless it needs more.
    fn read_part(&mut self, bytes: &[u8]) -> Result<Option<usize>, Failure> {
        let mut keep = |most: usize| {
            let length = most.min(bytes.len());
            self.response.body.extend_from_slice(&bytes[..length]);
            length
        };
        let length;
        (length, self.expected) = match self.expected {
            Expected::Head => return self.read_head(bytes),
            Expected::Body(left) if left > bytes.len() => (keep(left), Expected::Body(left - bytes.len())),
            Expected::Body(left) => (keep(left), Expected::Nothing),
            Expected::BodyUntilClosed => (keep(usize::MAX), Expected::BodyUntilClosed),
            Expected::ChunkSize => {
                match httparse::parse_chunk_size(bytes).ok().filter(|_| bytes[0].is_ascii_hexdigit()) {
                    None => return Err("a chunk has no size".into()),
                    Some(Status::Partial) => return Ok(None),
                    Some(Status::Complete((length, 0))) => (length, Expected::Trailer),
                    Some(Status::Complete((length, size))) => (length, Expected::Chunk(size.try_into()?)),
                }
            }
            Expected::Chunk(left) if left > bytes.len() => (keep(left), Expected::Chunk(left - bytes.len())),
            Expected::Chunk(left) => (keep(left), Expected::ChunkEnd),
            Expected::ChunkEnd => match bytes {
                [b'\r'] => return Ok(None),
                [b'\r', b'\n', ..] => (2, Expected::ChunkSize),
                _ => return Err("a chunk is longer than its size".into()),
            },
            Expected::Trailer => match bytes.windows(2).position(|pair| pair == b"\r\n") {
                None => return Ok(None),
                Some(0) => (2, Expected::Nothing),
                Some(end) => (end + 2, Expected::Trailer),
            },
            Expected::Nothing => {
                self.keeps_connection = false;
                (bytes.len(), Expected::Nothing)
            }
        };
        Ok(Some(length))
    }

    fn read_head(&mut self, bytes: &[u8]) -> Result<Option<usize>, Failure> {
        let are_blank = bytes.split(|&byte| byte == b'\n').map(|line| matches!(line, [] | [b'\r']));
        let lines = are_blank.skip_while(|&is_blank| is_blank).take_while(|is_blank| !is_blank).count();
        let (mut headers, mut head) = (Box::new_uninit_slice(lines.min(MAX_HEADERS)), httparse::Response::new(&mut []));
        let mut config = ParserConfig::default();
        config.allow_obsolete_multiline_headers_in_responses(true).allow_spaces_after_header_name_in_responses(true);
        let parsed = config.parse_response_with_uninit_headers(&mut head, bytes, &mut headers)?;
        let (Status::Complete(length), Some(status)) = (parsed, head.code) else { return Ok(None) };
        let (headers, is_http_1_1) = (&*head.headers, head.version == Some(1));
        let says = |option: &[u8]| items(headers, "connection").any(|item| item.eq_ignore_ascii_case(option));
        self.keeps_connection = status != 101 && !says(b"close") && (is_http_1_1 || says(b"keep-alive"));
        if status == 204 {
            // A service that announces a body may send it all the same.
            self.keeps_connection &= matches!(content_length(headers), Ok(None | Some(0)))
                && values(headers, "transfer-encoding").count() == 0;
        }
        self.response.status = status;
        let pairs = || headers.iter().map(|header| (header.name, header.value));
        (self.coding, self.response.retry_after) = (Coding::of(pairs()), retry_after(pairs()));
        self.response.headers = self.wanted.iter().copied().filter(|line| has_header(headers, line)).collect();
        self.expected = match (status, items(headers, "transfer-encoding").last()) {
            (..100, _) => return Err("the response's status is below 100".into()),
            (101 | 204 | 304, _) => Expected::Nothing,
            (100..200, _) => Expected::Head,
            (_, Some(_)) if !is_http_1_1 => return Err("a response of HTTP/1.0 has a transfer encoding".into()),
            (_, Some(coding)) if coding.eq_ignore_ascii_case(b"chunked") => Expected::ChunkSize,
            (_, Some(_)) => Expected::BodyUntilClosed,
            (_, None) => match content_length(headers)? {
                None => Expected::BodyUntilClosed,
                Some(0) => Expected::Nothing,
                Some(length @ 1..=MAX_RESPONSE) => Expected::Body(length),
                Some(_) => return Err(TOO_LONG.into()),
            },
        };
        Ok(Some(length))
    }
}

fn values<'a>(headers: &'a [Header], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name)).map(|header| header.value)
}

/// The items of a header whose value is a list.
fn items<'a>(headers: &'a [Header], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    values(headers, name).flat_map(|value| value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii)
}

fn has_header(headers: &[Header], line: &str) -> bool {
    let (name, value) = line.split_once(": ").expect("the compiler has checked it");
    values(headers, name).any(|given| given.trim_ascii().eq_ignore_ascii_case(value.as_bytes()))
}

fn content_length(headers: &[Header]) -> Result<Option<usize>, Failure> {
    let mut agreed = None;
    for item in items(headers, "content-length") {
        let length =
            std::str::from_utf8(item).ok().filter(|text| !text.starts_with('+')).and_then(|text| text.parse().ok());
        if length.is_none() || agreed.is_some() && agreed != length {
            return Err("the response's length is not one number".into());
        }
        agreed = length;
    }
    Ok(agreed)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The body, and whether the connection can be used again. Neither may depend on how the bytes are divided.
    fn read(response: &str) -> Option<(String, bool)> {
        let outcomes = [1, 2, 3, 7, 50, usize::MAX].map(|size| {
            let mut reader = Reader::new(&[]);
            response.as_bytes().chunks(size.max(response.len() / 200)).try_for_each(|part| reader.read(part)).ok()?;
            let is_usable = reader.leaves_connection_usable();
            reader.read_end().ok()?;
            Some((String::from_utf8(reader.finish().ok()?.body).unwrap(), is_usable))
        });
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:?}");
        outcomes[0].clone()
    }

    const CHUNKED: &str = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nTransfer-Encoding: Chunked\r\n\r\n";

    #[test]
    fn a_response_with_a_length_or_chunks_is_whole_at_its_last_byte_and_no_sooner() {
        for response in [
            format!("{CHUNKED}1;a=b\r\n{{\r\n01\r\n}}\r\n0\r\nSum: 1\r\n\r\n"),
            "HTTP/1.1 100 \r\n\r\nHTTP/1.1 103 \r\nLink: a\r\n\r\nHTTP/1.1 200\r\nContent-Length: 2, 2\r\n\r\n{}"
                .into(),
            "HTTP/1.0 200 OK\nConnection: Keep-Alive\nContent-Length: 2\n\n{}".into(),
        ] {
            assert_eq!(read(&response), Some(("{}".into(), true)), "{response}");
            (0..response.len()).for_each(|cut| assert_eq!(read(&response[..cut]), None, "{}", &response[..cut]));
        }
    }

    #[test]
    fn a_connection_is_not_used_again_if_the_service_will_close_it_or_has_sent_too_much() {
        for response in [
            "HTTP/1.1 200 \r\nConnection: x, close\r\nContent-Length: 2\r\n\r\n{}",
            "HTTP/1.0 200 \r\nContent-Length: 2\r\n\r\n{}",
            "HTTP/1.1 200 \r\nContent-Length: 2\r\n\r\n{}HTTP/1.1 402 \r\n\r\n",
            "HTTP/1.1 200 \r\n\r\n{}",
        ] {
            assert_eq!(read(response), Some(("{}".into(), false)), "{response}");
        }
    }

    /// The next call would take that body for the start of its response.
    #[test]
    fn a_connection_is_not_used_again_if_a_status_that_has_no_body_announces_one() {
        for (header, is_usable) in
            [("Content-Length: 0", true), ("Content-Length: 2", false), ("Transfer-Encoding: chunked", false)]
        {
            assert_eq!(
                read(&format!("HTTP/1.1 204 \r\n{header}\r\n\r\n")),
                Some((String::new(), is_usable)),
                "{header}"
            );
        }
    }

    #[test]
    fn a_response_that_is_malformed_or_too_long_is_no_response() {
        let long = " ".repeat(MAX_RESPONSE + 1);
        let heads =
            ["Content-Length: 2\r\nContent-Length: 1", "Content-Length: +2", &format!("A:{}", &long[..MAX_HEAD])];
        let chunks = ["\r\n", "x\r\n", "1\r\n{}\r\n0\r\n", &format!("{:x}\r\n{long}\r\n0\r\n", long.len())];
        assert_eq!(heads.map(|head| read(&format!("HTTP/1.1 200 \r\n{head}\r\n\r\n{{}}"))), [const { None }; 3]);
        assert_eq!(chunks.map(|chunks| read(&format!("{CHUNKED}{chunks}\r\n"))), [const { None }; 4]);
        assert_eq!(read(&format!("HTTP/1.1 200 \r\n\r\n{long}")), None);
        assert_eq!(read(&("HTTP/1.1 100 \r\n\r\n".repeat(MAX_RESPONSE) + "HTTP/1.1 204 \r\n\r\n")), None);
    }
}
