//! Server-sent events: responses that stay open, and carry the replies of a live request.
//!
//! To the rest of the server such a request is still being handled, so its hang-up is reported like any other, and a limit that
//! is given to a balancer leaves room for it. A stream is given an event only when the one before has left. So it holds at most one, which its client must take as it would any response.

use std::collections::{HashMap, VecDeque};

use becalm_node::{MILLISECOND, Micros, RequestId, SECOND, Time};
use xxhash_rust::xxh3::xxh3_128;

use super::connection::{Activity, TRANSFER_LIMIT};
use super::ids::Origin;
use super::{Response, Server, heads};

pub const CONTENT_TYPE: &str = "text/event-stream";
/// Without this, nginx holds events back until its buffer is full.
pub const UNBUFFERED: (&str, &str) = ("x-accel-buffering", "no");
const LONGEST_REPLY: usize = 1 << 20;
/// A reply that is the same again gives a comment, if the stream has been quiet for this long. Proxies close silent ones.
const QUIET: Micros = 3 * SECOND;
const RETRY_EVERY: Micros = 10 * MILLISECOND;

/// What one client has been sent. `becalm run` uses this too.
#[derive(Default)]
pub struct Feed {
    /// The digest of the last reply that was sent, and when anything last was.
    last: Option<(u128, Time)>,
}

/// What a live request's client is told of one answer.
#[derive(Debug, PartialEq)]
pub enum Told {
    Nothing,
    Event(Vec<u8>),
    LastEvent(Vec<u8>),
    /// The first answer is an error, so there is no stream: only this status and this problem document.
    Error(u16, Vec<u8>),
}

impl Feed {
    pub fn tell(&mut self, now: Time, status: u16, json: &[u8]) -> Told {
        if json.len() > LONGEST_REPLY {
            let detail =
                "The reply is over 1 MiB, which is too long for an event. Ask for it without text/event-stream.";
            return self.tell(now, 422, &Response::problem(422, "out_of_range", detail).body);
        }
        // JSON that a program writes has no line break, but for one that may end an error.
        let (event, digest) =
            (|name: &[u8]| [name, b"data: ", json.trim_ascii_end(), b"\n\n"].concat(), xxh3_128(json));
        let event = match self.last {
            None if status >= 300 => return Told::Error(status, json.into()),
            Some(_) if status >= 300 => return Told::LastEvent(event(b"event: problem\n")),
            Some((last, at)) if last == digest && now < at + QUIET => return Told::Nothing,
            Some((last, _)) if last == digest => b":\n\n".into(),
            _ => event(b""),
        };
        self.last = Some((digest, now));
        Told::Event(event)
    }
}

/// The open streams of one server.
#[derive(Default)]
pub struct EventStreams {
    open: HashMap<RequestId, Stream>,
    /// Those whose clients have not made room for all of an event, each with the time of that event, the oldest first.
    behind: VecDeque<(Time, RequestId)>,
    retry_at: Time,
    /// The memory of all that is unsent over HTTP/2. Over HTTP/1.1 a connection holds that, and the server counts it.
    pub unsent_bytes: usize,
}

struct Stream {
    origin: Origin,
    unsent: Vec<u8>,
    sent: usize,
    is_behind: bool,
    is_ending: bool,
}

impl EventStreams {
    /// Sends an event, or a comment, to a request that the handler has not answered. The first begins its response.
    pub fn send(&mut self, now: Time, server: &mut Server, id: RequestId, mut event: Vec<u8>, is_last: bool) {
        if let Some(&origin) = server.requests.origin(id).filter(|_| !self.open.contains_key(&id)) {
            if !server.awaits(id, origin) {
                server.requests.take_origin(id);
                return;
            }
            event = server.begin_events(origin, event);
            self.open.insert(id, Stream { origin, unsent: Vec::new(), sent: 0, is_behind: false, is_ending: false });
        }
        let Some(stream) = self.open.get_mut(&id) else { return };
        assert!(!stream.is_behind, "an event waits for the one before");
        self.unsent_bytes += event.len();
        (stream.unsent, stream.is_ending) = (event, is_last);
        if !self.write(now, server, id) {
            self.behind.push_back((now, id));
        }
        while self.unsent_bytes > server.limits.buffered_bytes / 2
            && let Some((_, oldest)) = self.behind.pop_front()
        {
            self.cut_off(server, oldest);
        }
    }

    /// Whether a request's last event has yet to leave.
    pub fn is_behind(&self, id: RequestId) -> bool {
        self.open.get(&id).is_some_and(|stream| stream.is_behind)
    }

    /// Forgets a request whose client has gone.
    pub fn forget(&mut self, server: &mut Server, id: RequestId) {
        let Some(stream) = self.open.remove(&id) else { return };
        self.unsent_bytes -= stream.unsent.len();
        server.requests.take_origin(id);
    }

    /// Goes on with the streams that are behind. One that is cut off joins the server's abandoned requests.
    pub fn advance(&mut self, now: Time, server: &mut Server) {
        if now < self.next_iteration() {
            return;
        }
        self.retry_at = now + RETRY_EVERY;
        for (since, id) in std::mem::take(&mut self.behind) {
            match self.write(now, server, id) {
                true => {}
                false if now > since + TRANSFER_LIMIT => self.cut_off(server, id),
                false => self.behind.push_back((since, id)),
            }
        }
    }

    pub fn next_iteration(&self) -> Time {
        if self.behind.is_empty() { Time::MAX } else { self.retry_at }
    }

    /// Writes what there is room for, and returns whether the stream is done with its event.
    fn write(&mut self, now: Time, server: &mut Server, id: RequestId) -> bool {
        let Some(stream) = self.open.get_mut(&id) else { return true };
        if !server.awaits(id, stream.origin) {
            self.forget(server, id);
            return true;
        }
        let (length, has_left) =
            server.write_event(now, stream.origin, &stream.unsent[stream.sent..], stream.is_ending);
        (stream.sent, stream.is_behind) = (stream.sent + length, !has_left);
        if stream.sent == stream.unsent.len() {
            self.unsent_bytes -= std::mem::take(&mut stream.sent);
            stream.unsent = Vec::new();
        }
        if has_left && stream.is_ending {
            self.forget(server, id);
        }
        has_left
    }

    fn cut_off(&mut self, server: &mut Server, id: RequestId) {
        let Some(&Stream { origin, .. }) = self.open.get(&id) else { return };
        self.forget(server, id);
        if !server.awaits(id, origin) {
            return;
        }
        let Some((http2, stream)) = server.connections[origin.connection_id].http2.as_mut().zip(origin.stream) else {
            return server.close(origin.connection_id);
        };
        http2.streams_mut().cut_off_parts(stream);
        server.abandoned.push(id);
        server.flush_later(origin.connection_id);
    }
}

impl Server {
    pub fn is_draining(&self) -> bool {
        self.going_away
    }

    /// Whether the client of a request is still there, and has yet to be sent the end of its answer.
    fn awaits(&mut self, id: RequestId, Origin { connection_id, stream, .. }: Origin) -> bool {
        let Some(connection) = self.connections.get_mut(connection_id) else { return false };
        match (&mut connection.http2, stream) {
            (Some(http2), Some(stream)) => http2.streams_mut().awaits(stream, id),
            (None, None) => connection.caller.id == id && matches!(connection.activity(), Activity::Waiting),
            _ => false,
        }
    }

    /// Begins a response, and returns its first bytes. Over HTTP/1.1 it ends with its connection, and so needs no chunks.
    fn begin_events(&mut self, Origin { connection_id, stream, page }: Origin, first: Vec<u8>) -> Vec<u8> {
        let header = Some((UNBUFFERED.0, UNBUFFERED.1.into()));
        let head = Response { content_type: CONTENT_TYPE, header, page, ..Response::json(200, &[][..]) };
        if let Some((http2, stream)) = self.connections[connection_id].http2.as_mut().zip(stream) {
            http2.streams_mut().begin_parts(stream, &head);
            return first;
        }
        let (date, mut digits) = (heads::with(|heads| heads.date.clone()), itoa::Buffer::new());
        let mut text = String::from("HTTP/1.1 200 OK\r\n");
        let fields = head.fields(&mut digits).skip(1).chain([("date", &*date), UNBUFFERED, ("connection", "close")]);
        fields.for_each(|(name, value)| text.extend([name, ": ", value, "\r\n"]));
        page.headers().for_each(|(name, value)| text.extend([name, ": ", value, "\r\n"]));
        [text.as_bytes(), b"\r\n", &first].concat()
    }

    /// Returns how many of the bytes were taken, and whether all of the event has now left, or the stream has ended.
    fn write_event(&mut self, now: Time, origin: Origin, bytes: &[u8], is_last: bool) -> (usize, bool) {
        let (connection_id, connection) = (origin.connection_id, &mut self.connections[origin.connection_id]);
        if let Some((http2, stream)) = connection.http2.as_mut().zip(origin.stream) {
            let length = http2.streams_mut().write_part(stream, bytes, is_last);
            self.flush_later(connection_id);
            return (length, length == bytes.len());
        }
        let outcome = if is_last {
            let last = Response { body: bytes.into(), ..Response::bare(String::new()) };
            connection.respond(now, &mut self.buffers.output, last, false)
        } else if bytes.is_empty() {
            connection.socket.flush().map(drop)
        } else {
            connection.socket.write(bytes)
        };
        let has_left = is_last || !connection.socket.has_unsent();
        self.review(now, connection_id, outcome);
        self.enqueue(now, connection_id);
        (bytes.len(), has_left)
    }
}
