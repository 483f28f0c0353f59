//! One HTTP/2 connection with many requests in flight, as a balancer would keep to a gateway.
//!
//! It gathers requests until it is flushed, so one write carries many. A general client took more CPU than all the rest of
//! the generator: see `journal/routing.md`.

mod frames;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};

use mio::net::TcpStream;
use rustc_hash::FxHashMap;

use super::{Reply, Response};
use crate::clock::Micros;
use frames::*;

/// The most requests in flight until the server has said how many it takes. It is the least that RFC 9113 recommends.
const FIRST_STREAMS: usize = 100;
const FIRST_WINDOW: u32 = 65_535;
/// So wide that no response ever waits for it.
const WINDOW: u32 = 1 << 30;
const LAST_STREAM: u32 = u32::MAX >> 1;

const ENABLE_PUSH: u8 = 2;
const MAX_CONCURRENT_STREAMS: u8 = 3;
const INITIAL_WINDOW_SIZE: u8 = 4;

const NO_ERROR: u32 = 0;
const REFUSED_STREAM: u32 = 7;
const CANCEL: u32 = 8;

pub struct Link<T> {
    pub server: usize,
    /// Set once it takes no more requests. Those in flight may still be answered.
    pub is_retired: bool,
    socket: TcpStream,
    has_connected: bool,
    output: Vec<u8>,
    /// Whether `output` has what may not wait for the next flush, and how many requests have come since the last.
    is_overdue: bool,
    gathered: usize,
    /// The start of a frame whose end has not come.
    input: Vec<u8>,
    streams: FxHashMap<u32, Stream<T>>,
    next_stream: u32,
    most_streams: usize,
    /// How many bytes of bodies the server has room for: in all, and in each new stream.
    window: i64,
    stream_window: i64,
    /// The ends of bodies that wait for room, each after its stream.
    waiting_bodies: VecDeque<(u32, Vec<u8>)>,
    /// The bytes of responses for which the server has not been given room again.
    received: u32,
    decoder: loona_hpack::Decoder<'static>,
    /// The stream and the flags of a block of headers that is not yet whole, and the block.
    heading: Option<(u32, u8)>,
    block: Vec<u8>,
    own_block: Vec<u8>,
}

struct Stream<T> {
    request: T,
    deadline: Micros,
    /// Its window, less `Link::stream_window`.
    credit: i64,
    head: Option<Head>,
    /// The body so far, if it comes in several frames.
    body: Vec<u8>,
}

#[derive(Default)]
struct Head {
    status: u16,
    length: Option<u32>,
    retry_after: Option<u32>,
    token: Option<Box<[u8]>>,
}

impl<T> Link<T> {
    pub fn new(server: usize, socket: TcpStream) -> Link<T> {
        let mut output = PREFACE.to_vec();
        let settings = [&[0, ENABLE_PUSH, 0, 0, 0, 0, 0, INITIAL_WINDOW_SIZE][..], &WINDOW.to_be_bytes()].concat();
        put_frame(&mut output, SETTINGS, 0, 0, &settings);
        put_frame(&mut output, WINDOW_UPDATE, 0, 0, &(WINDOW - FIRST_WINDOW).to_be_bytes());
        Link {
            server,
            is_retired: false,
            socket,
            has_connected: false,
            output,
            is_overdue: true,
            gathered: 0,
            input: Vec::new(),
            streams: FxHashMap::default(),
            next_stream: 1,
            most_streams: FIRST_STREAMS,
            window: FIRST_WINDOW.into(),
            stream_window: FIRST_WINDOW.into(),
            waiting_bodies: VecDeque::new(),
            received: 0,
            decoder: loona_hpack::Decoder::new(),
            heading: None,
            block: Vec::new(),
            own_block: Vec::new(),
        }
    }

    /// The number of requests in flight, less those that have not been flushed. So a link that is the least busy stays so
    /// until the next flush, and requests that come together leave in one packet.
    pub fn load(&self) -> usize {
        self.streams.len().saturating_sub(self.gathered)
    }

    pub fn has_gathered(&self) -> bool {
        self.gathered > 0
    }

    pub fn is_idle(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.streams.len() < self.most_streams
    }

    pub fn has_connected(&self) -> bool {
        self.has_connected
    }

    pub fn in_flight(&self) -> impl Iterator<Item = &T> {
        self.streams.values().map(|stream| &stream.request)
    }

    /// Gathers the request that `bytes` spell out in HTTP/1.1.
    pub fn send(&mut self, bytes: &[u8], request: T, deadline: Micros) {
        let body = translate(bytes, &mut self.own_block).expect("the generator's own requests are well formed");
        let (id, flags) = (self.next_stream, if body.is_empty() { END_HEADERS | END_STREAM } else { END_HEADERS });
        put_frame(&mut self.output, HEADERS, flags, id, &self.own_block);
        self.streams.insert(id, Stream { request, deadline, credit: 0, head: None, body: Vec::new() });
        self.send_body(id, body);
        (self.next_stream, self.gathered) = (id + 2, self.gathered + 1);
        self.is_retired |= id == LAST_STREAM;
    }

    fn send_body(&mut self, id: u32, mut body: &[u8]) {
        while !body.is_empty()
            && let Some(stream) = self.streams.get_mut(&id)
        {
            let room = self.window.min(self.stream_window + stream.credit).min(body.len().min(LONGEST_PAYLOAD) as i64);
            if room <= 0 {
                return self.waiting_bodies.push_back((id, body.into()));
            }
            let piece = body.split_off(..room as usize).expect("the room is at most its length");
            put_frame(&mut self.output, DATA, if body.is_empty() { END_STREAM } else { 0 }, id, piece);
            (self.window, stream.credit) = (self.window - room, stream.credit - room);
        }
    }

    /// Writes what has been gathered. Returns whether the connection goes on.
    pub fn flush(&mut self) -> bool {
        while !self.output.is_empty() {
            match self.socket.write(&self.output) {
                Ok(length) => drop(self.output.drain(..length)),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => break,
                Err(_) => return false,
            }
            self.has_connected = true;
        }
        (self.gathered, self.is_overdue) = (0, !self.output.is_empty());
        !self.is_spent()
    }

    fn is_spent(&self) -> bool {
        self.is_retired && self.is_idle()
    }

    /// Reads all that has come. Returns whether the connection goes on.
    pub fn receive(&mut self, scratch: &mut [u8], is_closing: bool, on_reply: &mut impl FnMut(T, Reply)) -> bool {
        loop {
            let kept = self.input.len();
            scratch[..kept].copy_from_slice(&self.input);
            let length = match self.socket.read(&mut scratch[kept..]) {
                Ok(length @ 1..) => kept + length,
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => break,
                Ok(0) | Err(_) => return false,
            };
            let mut rest = &scratch[..length];
            while let Some(frame) = Frame::take(&mut rest) {
                if self.handle(&frame, on_reply).is_none() {
                    return false;
                }
            }
            rest.clone_into(&mut self.input);
            if length < scratch.len() && !is_closing {
                break;
            }
        }
        if self.is_overdue { self.flush() } else { !self.is_spent() }
    }

    /// Returns `None` if the frame breaks the protocol.
    fn handle(&mut self, frame: &Frame, on_reply: &mut impl FnMut(T, Reply)) -> Option<()> {
        let id = frame.stream;
        if self.heading.map(|(stream, _)| stream) != (frame.kind == CONTINUATION).then_some(id) {
            return None;
        }
        match frame.kind {
            DATA => self.handle_data(frame, on_reply)?,
            HEADERS | CONTINUATION => self.handle_headers(frame, on_reply)?,
            // With this and the next, the server may promise that it did nothing (section 8.7). The checker holds it to that.
            RST_STREAM => {
                let reply = if number_at(frame.payload, 0)? == REFUSED_STREAM { Reply::Unsent } else { Reply::Lost };
                if let Some(stream) = self.streams.remove(&id) {
                    on_reply(stream.request, if stream.head.is_none() { reply } else { Reply::Lost });
                }
            }
            GOAWAY => {
                let (last, code) = (number_at(frame.payload, 0)?, number_at(frame.payload, 4)?);
                self.is_retired = true;
                for (_, stream) in self.streams.extract_if(|&id, _| id > last) {
                    on_reply(stream.request, if code == NO_ERROR { Reply::Unsent } else { Reply::Lost });
                }
            }
            SETTINGS if !frame.has(ACK) => self.handle_settings(frame.payload)?,
            PING if !frame.has(ACK) => self.put_at_once(PING, ACK, 0, frame.payload),
            WINDOW_UPDATE => {
                let more = i64::from(number_at(frame.payload, 0)?);
                self.window += if id == 0 { more } else { 0 };
                self.streams.entry(id).and_modify(|stream| stream.credit += more);
                self.resume_bodies();
            }
            PUSH_PROMISE => return None,
            _ => {}
        }
        Some(())
    }

    fn handle_settings(&mut self, payload: &[u8]) -> Option<()> {
        for setting in payload.as_chunks::<6>().0 {
            match *setting {
                [0, MAX_CONCURRENT_STREAMS, ..] => self.most_streams = number_at(setting, 2)? as usize,
                [0, INITIAL_WINDOW_SIZE, ..] => self.stream_window = number_at(setting, 2)?.into(),
                _ => {}
            }
        }
        self.put_at_once(SETTINGS, ACK, 0, &[]);
        self.resume_bodies();
        Some(())
    }

    fn resume_bodies(&mut self) {
        self.is_overdue |= !self.waiting_bodies.is_empty();
        std::mem::take(&mut self.waiting_bodies).into_iter().for_each(|(id, body)| self.send_body(id, &body));
    }

    fn put_at_once(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        put_frame(&mut self.output, kind, flags, stream, payload);
        self.is_overdue = true;
    }

    fn handle_headers(&mut self, frame: &Frame, on_reply: &mut impl FnMut(T, Reply)) -> Option<()> {
        let (id, flags) = *self.heading.get_or_insert((frame.stream, frame.flags));
        self.block.extend_from_slice(frame.content()?);
        if !frame.has(END_HEADERS) {
            return Some(());
        }
        let mut head = Head::default();
        let number = |value: &[u8]| str::from_utf8(value).ok()?.parse::<u32>().ok();
        let decoded = self.decoder.decode_with_cb(&self.block, |name, value| match &*name {
            b":status" => head.status = number(&value).unwrap_or(0) as u16,
            b"content-length" => head.length = number(&value),
            b"retry-after" => head.retry_after = number(&value),
            b"session-token" => head.token = Some(value.into()),
            _ => {}
        });
        decoded.ok()?;
        self.heading = None;
        self.block.clear();
        // A second block is a trailer, unless the first had a status of 1xx.
        if let Some(stream) = self.streams.get_mut(&id).filter(|_| head.status >= 200) {
            stream.head.get_or_insert(head);
        }
        if flags & END_STREAM != 0 {
            self.finish(id, &[], on_reply);
        }
        Some(())
    }

    fn handle_data(&mut self, frame: &Frame, on_reply: &mut impl FnMut(T, Reply)) -> Option<()> {
        self.received += frame.payload.len() as u32;
        if self.received >= WINDOW / 2 {
            let more = std::mem::take(&mut self.received);
            self.put_at_once(WINDOW_UPDATE, 0, 0, &more.to_be_bytes());
        }
        if frame.has(END_STREAM) {
            self.finish(frame.stream, frame.content()?, on_reply);
        } else if let Some(stream) = self.streams.get_mut(&frame.stream) {
            stream.body.extend_from_slice(frame.content()?);
        }
        Some(())
    }

    fn finish(&mut self, id: u32, last_piece: &[u8], on_reply: &mut impl FnMut(T, Reply)) {
        let Some(Stream { request, head, body, .. }) = self.streams.remove(&id) else { return };
        let body =
            if body.is_empty() { last_piece.into() } else { std::borrow::Cow::from([&body, last_piece].concat()) };
        let Some(head) = head.filter(|head| head.length.is_none_or(|length| length as usize == body.len())) else {
            return on_reply(request, Reply::Lost);
        };
        let (token, retry_after) = (head.token.as_deref(), head.retry_after.map(u64::from));
        on_reply(request, Reply::Http(Response { status: head.status, token, retry_after, body, closes: false }));
    }

    /// Resets the streams whose deadlines have passed.
    pub fn expire(&mut self, now: Micros, failed: &mut Vec<(T, Reply<'static>)>) {
        // Even on a connection that is not yet made, the request may still go out before its reset.
        for (id, stream) in self.streams.extract_if(|_, stream| stream.deadline <= now) {
            put_frame(&mut self.output, RST_STREAM, 0, id, &CANCEL.to_be_bytes());
            failed.push((stream.request, Reply::Lost));
        }
    }

    /// Fails the requests of a connection that has ended, and returns its socket.
    pub fn end(self, on_reply: &mut impl FnMut(T, Reply)) -> TcpStream {
        for stream in self.streams.into_values() {
            on_reply(stream.request, if self.has_connected { Reply::Lost } else { Reply::Unsent });
        }
        self.socket
    }
}
