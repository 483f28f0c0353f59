//! HTTP/2 in clear text, for a balancer that knows that it is spoken. Like `http`, it has no header maps or body channels.
//!
//! Each request is a task, which appends its frames to the connection's one buffer. The tasks that a batch of Redis wakes all
//! run before the writer does, so their responses leave in one write.

use std::collections::VecDeque;
use std::io::{Error, Result as IoResult};
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{tcp::OwnedWriteHalf, TcpStream};
use tokio::sync::Notify;

use crate::http::{MAX_BODY, TOO_LARGE};
use crate::{Answer, App};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const MAX_PAYLOAD: usize = 16 << 10;
const MAX_STREAMS: u32 = 16_384;
const FIRST_WINDOW: i64 = 65_535;
/// The window for requests, of each stream and of the connection. The second is refilled when half is spent.
const WINDOW: u32 = 1 << 30;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

/// What the reader, the requests' tasks and the writer share.
#[derive(Default)]
struct Link {
    output: Mutex<Output>,
    has_output: Notify,
}

#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    /// The open streams, each with its window less `stream_window`.
    credits: FxHashMap<u32, i64>,
    window: i64,
    stream_window: i64,
    /// The ends of bodies that wait for room in a window.
    blocked: VecDeque<(u32, Vec<u8>)>,
    /// Whether the next block of headers must say that the encoder has no table.
    owes_table_size: bool,
}

/// A request's method, path, authorization and body, each after the other.
struct Request {
    bytes: Vec<u8>,
    parts: [std::ops::Range<usize>; 3],
    body_start: usize,
}

struct Reader {
    app: &'static App,
    link: Arc<Link>,
    decoder: loona_hpack::Decoder<'static>,
    /// The flags and the start of a block of headers that goes on in the next frame.
    block: Option<(u8, Vec<u8>)>,
    /// The requests whose bodies have not ended.
    uploads: FxHashMap<u32, Request>,
    last_stream: u32,
    spent: u32,
}

/// `input` is what has been read after the preface.
pub async fn serve(app: &'static App, stream: TcpStream, mut input: Vec<u8>) -> IoResult<()> {
    let mut output = Output { window: FIRST_WINDOW, stream_window: FIRST_WINDOW, ..Output::default() };
    output.frame(SETTINGS, 0, 0, &[&[0, 3][..], &MAX_STREAMS.to_be_bytes(), &[0, 4], &WINDOW.to_be_bytes()].concat());
    output.frame(WINDOW_UPDATE, 0, 0, &WINDOW.to_be_bytes());
    let link = Arc::new(Link { output: Mutex::new(output), has_output: Notify::new() });
    link.has_output.notify_one();
    let (mut from, to) = stream.into_split();
    let writer = tokio::spawn(write(link.clone(), to));
    let (decoder, uploads) = (loona_hpack::Decoder::new(), FxHashMap::default());
    let mut reader = Reader { app, link, decoder, block: None, uploads, last_stream: 0, spent: 0 };
    let outcome = loop {
        let Some(taken) = reader.take_frames(&input) else { break Err(Error::other("a frame is malformed")) };
        input.drain(..taken);
        input.reserve(64 << 10);
        match from.read_buf(&mut input).await {
            Ok(1..) => {}
            ending => break ending.map(drop),
        }
    };
    writer.abort();
    outcome
}

async fn write(link: Arc<Link>, mut socket: OwnedWriteHalf) -> IoResult<()> {
    let mut bytes = Vec::new();
    loop {
        link.has_output.notified().await;
        std::mem::swap(&mut bytes, &mut link.output.lock().unwrap().bytes);
        socket.write_all(&bytes).await?;
        bytes.clear();
    }
}

impl Link {
    fn change(&self, change: impl FnOnce(&mut Output)) {
        let mut output = self.output.lock().unwrap();
        let was_empty = output.bytes.is_empty();
        change(&mut output);
        if was_empty && !output.bytes.is_empty() {
            self.has_output.notify_one();
        }
    }
}

impl Reader {
    /// Acts on the whole frames at the front of `input`, and returns their length.
    fn take_frames(&mut self, input: &[u8]) -> Option<usize> {
        let mut rest = input;
        while let Some((head, after)) = rest.split_first_chunk::<9>() {
            let length =
                Some(u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize).filter(|&it| it <= MAX_PAYLOAD)?;
            let Some((payload, after)) = after.split_at_checked(length) else { break };
            self.handle(head[3], head[4], number(&head[5..])?, payload)?;
            rest = after;
        }
        Some(input.len() - rest.len())
    }

    fn handle(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Option<()> {
        if self.block.is_some() != (kind == CONTINUATION) {
            return None;
        }
        match kind {
            HEADERS if flags & END_HEADERS != 0 => self.headers(flags, stream, content(kind, flags, payload)?)?,
            HEADERS => self.block = Some((flags, content(kind, flags, payload)?.into())),
            CONTINUATION => {
                let (first_flags, mut block) = self.block.take().filter(|it| it.1.len() <= MAX_PAYLOAD)?;
                block.extend_from_slice(payload);
                match flags & END_HEADERS {
                    0 => self.block = Some((first_flags, block)),
                    _ => self.headers(first_flags, stream, &block)?,
                }
            }
            DATA => self.data(flags, stream, payload)?,
            RST_STREAM => {
                self.uploads.remove(&stream);
                self.link.change(|output| _ = output.credits.remove(&stream));
            }
            SETTINGS if flags & ACK == 0 => self.link.change(|output| output.settings(payload)),
            PING if flags & ACK == 0 => self.link.change(|output| output.frame(PING, ACK, 0, payload)),
            WINDOW_UPDATE => {
                let more = number(payload)?;
                self.link.change(|output| output.widen(stream, more.into()));
            }
            _ => {}
        }
        Some(())
    }

    fn headers(&mut self, flags: u8, stream: u32, block: &[u8]) -> Option<()> {
        let mut request = Request { bytes: Vec::with_capacity(256), parts: Default::default(), body_start: 0 };
        let decoded = self.decoder.decode_with_cb(block, |name, value| {
            if let Some(part) = [&b":method"[..], b":path", b"authorization"].iter().position(|it| *it == &*name) {
                request.parts[part] = request.bytes.len()..request.bytes.len() + value.len();
                request.bytes.extend_from_slice(&value);
            }
        });
        decoded.ok()?;
        request.body_start = request.bytes.len();
        // Otherwise these are trailers.
        if stream > self.last_stream {
            self.last_stream = stream;
            let credits = &mut self.link.output.lock().unwrap().credits;
            (credits.len() < MAX_STREAMS as usize).then(|| credits.insert(stream, 0))?;
        } else {
            let Some(begun) = self.uploads.remove(&stream) else { return Some(()) };
            request = begun;
        }
        self.begin_or_keep(flags, stream, request);
        Some(())
    }

    fn data(&mut self, flags: u8, stream: u32, payload: &[u8]) -> Option<()> {
        self.spent += payload.len() as u32;
        if self.spent > WINDOW / 2 {
            let spent = std::mem::take(&mut self.spent);
            self.link.change(|output| output.frame(WINDOW_UPDATE, 0, 0, &spent.to_be_bytes()));
        }
        if let Some(mut request) = self.uploads.remove(&stream) {
            if request.body().len() <= MAX_BODY {
                request.bytes.extend_from_slice(content(DATA, flags, payload)?);
            }
            self.begin_or_keep(flags, stream, request);
        }
        Some(())
    }

    fn begin_or_keep(&mut self, flags: u8, stream: u32, request: Request) {
        if flags & END_STREAM == 0 {
            self.uploads.insert(stream, request);
            return;
        }
        let (app, link) = (self.app, self.link.clone());
        tokio::spawn(async move {
            let [method, target, auth] = request.parts.clone().map(|part| &request.bytes[part]);
            let path = std::str::from_utf8(&target[..memchr::memchr(b'?', target).unwrap_or(target.len())]);
            let answer = match request.body().len() {
                0..=MAX_BODY => app.route(method, path.unwrap_or_default(), auth, request.body()).await,
                _ => Err(TOO_LARGE),
            };
            link.change(|output| output.respond(stream, answer, method == b"HEAD"));
        });
    }
}

impl Request {
    fn body(&self) -> &[u8] {
        &self.bytes[self.body_start..]
    }
}

impl Output {
    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let ([_, a, b, c], [d, e, f, g]) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
        self.bytes.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
        self.bytes.extend_from_slice(payload);
    }

    fn respond(&mut self, stream: u32, answer: Answer, head_only: bool) {
        if !self.credits.contains_key(&stream) {
            return;
        }
        // In HPACK's static table, 8 is `:status: 200`, 31 is `content-type` and 53 is `retry-after`.
        let (head, body) = match answer {
            Ok(body) => (b"\x88\x0f\x10\x10application/json"[..].into(), body),
            Err(problem) => {
                let (status, document) = problem.document();
                let retry = if status == 503 { "\x0f\x26\x011" } else { "" };
                let head = format!("\x08\x03{status}\x0f\x10\x18application/problem+json{retry}");
                (std::borrow::Cow::from(head.into_bytes()), document)
            }
        };
        let head = if std::mem::take(&mut self.owes_table_size) { [&[0x20], &*head].concat().into() } else { head };
        self.frame(HEADERS, END_HEADERS | if head_only { END_STREAM } else { 0 }, stream, &head);
        self.send_body(stream, if head_only { &[] } else { body.as_bytes() });
    }

    fn send_body(&mut self, stream: u32, mut body: &[u8]) {
        let Some(mut credit) = self.credits.remove(&stream) else { return };
        while !body.is_empty() {
            let room = self.window.min(self.stream_window + credit).min(body.len().min(MAX_PAYLOAD) as i64);
            if room <= 0 {
                self.credits.insert(stream, credit);
                return self.blocked.push_back((stream, body.into()));
            }
            let (piece, rest) = body.split_at(room as usize);
            self.frame(DATA, if rest.is_empty() { END_STREAM } else { 0 }, stream, piece);
            (self.window, credit, body) = (self.window - room, credit - room, rest);
        }
    }

    fn settings(&mut self, payload: &[u8]) {
        for setting in payload.chunks_exact(6) {
            match setting[..2] {
                [0, 1] => self.owes_table_size = true,
                [0, 4] => self.stream_window = number(&setting[2..]).unwrap_or(0).into(),
                _ => {}
            }
        }
        self.frame(SETTINGS, ACK, 0, &[]);
        self.widen(0, 0);
    }

    fn widen(&mut self, stream: u32, more: i64) {
        self.window += if stream == 0 { more } else { 0 };
        self.credits.entry(stream).and_modify(|credit| *credit += more);
        std::mem::take(&mut self.blocked).into_iter().for_each(|(stream, body)| self.send_body(stream, &body));
    }
}

/// The payload of DATA or HEADERS, without its padding and its priority.
fn content(kind: u8, flags: u8, payload: &[u8]) -> Option<&[u8]> {
    let (&padding, rest) = if flags & PADDED != 0 { payload.split_first()? } else { (&0, payload) };
    let priority = if kind == HEADERS && flags & PRIORITY != 0 { 5 } else { 0 };
    rest.get(priority..rest.len().checked_sub(padding.into())?)
}

/// Reads a number of 31 bits.
fn number(bytes: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.first_chunk()?) & u32::MAX >> 1)
}
