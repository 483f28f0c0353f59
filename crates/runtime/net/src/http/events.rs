//! Server-sent events: responses that stay open, and carry the replies of a live request.
//!
//! To the rest of the server such a request is still being handled, so its hang-up is reported like any other.
//! A stream is given an event only when the one before has left. So it holds at most one, which its client must take as it would any response.

use std::collections::{HashMap, VecDeque};

use becalm_node::{MILLISECOND, Micros, RequestId, SECOND, Time};
use xxhash_rust::xxh3::xxh3_128;

use super::connection::{Activity, TRANSFER_LIMIT};
use super::ids::Origin;
use super::{Response, Server, heads};
use crate::os::tcp;

pub const CONTENT_TYPE: &str = "text/event-stream";
/// Without this, nginx holds events back until its buffer is full.
pub const UNBUFFERED: (&str, &str) = ("x-accel-buffering", "no");
const LONGEST_REPLY: usize = 1 << 20;
/// A reply that is the same again gives a comment, if the stream has been quiet for this long. Proxies close silent ones.
const QUIET: Micros = 3 * SECOND;
/// Runs may get 503 or 504 for this long before the client is told. A stream is then still quiet for less than a balancer allows.
const PATIENCE: Micros = 8 * SECOND;
const RETRY_EVERY: Micros = 10 * MILLISECOND;

/// What one client has been sent. `becalm run` uses this too.
#[derive(Default)]
pub struct Feed {
    /// The digest of the last reply that was sent, and when anything last was.
    last: Option<(u128, Time)>,
    /// Since when every run has had 503 or 504.
    failing_since: Option<Time>,
}

/// What a live request's client is told of one answer.
#[derive(Debug, PartialEq)]
pub enum Told {
    Nothing,
    Event(Vec<u8>),
    LastEvent(Vec<u8>),
    /// The first answer is an error that no repeat would mend, so there is no stream: only this status and this problem document.
    Error(u16, Vec<u8>),
}

impl Feed {
    /// Whether the last run had 503 or 504, and so may have missed a change.
    pub fn is_failing(&self) -> bool {
        self.failing_since.is_some()
    }

    pub fn tell(&mut self, now: Time, status: u16, json: &[u8]) -> Told {
        if json.len() > LONGEST_REPLY {
            let detail =
                "The reply is over 1 MiB, which is too long for an event. Ask for it without text/event-stream.";
            return self.tell(now, 422, &Response::problem(422, "out_of_range", detail).body);
        }
        let json = if matches!(status, 204 | 205) { b"null" } else { json };
        self.failing_since = matches!(status, 503 | 504).then(|| self.failing_since.unwrap_or(now));
        let digest = xxh3_128(json);
        let event = match self.last {
            _ if self.failing_since.is_some_and(|since| now < since + PATIENCE) => return Told::Nothing,
            None if status >= 300 && self.failing_since.is_none() => return Told::Error(status, json.into()),
            _ if status >= 300 => return Told::LastEvent(problem_event(json)),
            Some((last, at)) if last == digest && now < at + QUIET => return Told::Nothing,
            Some((last, _)) if last == digest => b":\n\n".into(),
            _ => event(b"", json),
        };
        self.last = Some((digest, now));
        Told::Event(event)
    }
}

/// JSON that a program writes has no line break, but for one that may end an error.
fn event(name: &[u8], json: &[u8]) -> Vec<u8> {
    [name, b"data: ", json.trim_ascii_end(), b"\n\n"].concat()
}

pub fn problem_event(problem: &[u8]) -> Vec<u8> {
    event(b"event: problem\n", problem)
}

impl Response<'_> {
    /// A whole stream of one event. An `EventSource` connects again after that, and never after any status but 200.
    pub fn only_event(event: Vec<u8>) -> Response<'static> {
        Response { content_type: CONTENT_TYPE, ..Response::json(200, event) }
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
    /// For the serial number of each connection that has streams, how many it has, and the memory of its session.
    sessions: HashMap<u64, (usize, usize)>,
    session_bytes: usize,
}

struct Stream {
    origin: Origin,
    /// The serial number of its connection.
    serial: u64,
    is_chunked: bool,
    /// How many bytes its client's machine had acknowledged, when that last took more or had taken all.
    acknowledged: (u64, Time),
    unsent: Vec<u8>,
    sent: usize,
    is_behind: bool,
    is_ending: bool,
}

impl EventStreams {
    pub fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    /// Whether this request may have a stream. No new client can displace a stream's session of TLS or HTTP/2, so those take at
    /// most half of the memory for sessions.
    pub fn has_room_for(&self, server: &Server, id: RequestId) -> bool {
        let connection = server.requests.origin(id).and_then(|origin| server.connections.get(origin.connection_id));
        let newcomer = connection.filter(|it| !self.sessions.contains_key(&it.key.serial));
        let fits = |bytes| self.session_bytes + bytes <= server.limits.session_bytes / 2;
        self.is_open(id) || newcomer.is_none_or(|it| fits(it.charged_for_session))
    }

    /// Sends an event, or a comment, to a request that the handler has not answered. The first begins its response.
    pub fn send(&mut self, now: Time, server: &mut Server, id: RequestId, mut event: Vec<u8>, is_last: bool) {
        let mut head = Vec::new();
        if let Some(&origin) = server.requests.origin(id).filter(|_| !self.open.contains_key(&id)) {
            if !server.awaits(id, origin) {
                server.requests.take_origin(id);
                return;
            }
            self.begin(now, server, id, origin);
            head = server.begin_events(origin);
        }
        let Some(stream) = self.open.get_mut(&id) else { return };
        assert!(!stream.is_behind, "an event waits for the one before");
        if stream.is_stalled(now, server) {
            return self.cut_off(server, id);
        } else if stream.is_chunked {
            let (size, end) = (format!("{:x}\r\n", event.len()), if is_last { "\r\n0\r\n\r\n" } else { "\r\n" });
            event = [&head, size.as_bytes(), &event, end.as_bytes()].concat();
        } else {
            event.splice(..0, head);
        }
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

    fn begin(&mut self, now: Time, server: &Server, id: RequestId, origin: Origin) {
        let connection = &server.connections[origin.connection_id];
        let (serial, is_chunked) = (connection.key.serial, connection.takes_chunks());
        let (streams, _) = self.sessions.entry(serial).or_insert_with(|| {
            self.session_bytes += connection.charged_for_session;
            (0, connection.charged_for_session)
        });
        *streams += 1;
        let (acknowledged, unsent) = ((0, now), Vec::new());
        let stream =
            Stream { origin, serial, is_chunked, acknowledged, unsent, sent: 0, is_behind: false, is_ending: false };
        self.open.insert(id, stream);
    }

    /// Whether a request's last event has yet to leave.
    pub fn is_behind(&self, id: RequestId) -> bool {
        self.open.get(&id).is_some_and(|stream| stream.is_behind)
    }

    /// Forgets a live request whose client has gone, even if it has had no event.
    pub fn forget(&mut self, server: &mut Server, id: RequestId) {
        server.requests.take_origin(id);
        let Some(stream) = self.open.remove(&id) else { return };
        self.unsent_bytes -= stream.unsent.len();
        let (streams, bytes) = self.sessions.get_mut(&stream.serial).expect("each stream is counted");
        *streams -= 1;
        if *streams == 0 {
            self.session_bytes -= *bytes;
            self.sessions.remove(&stream.serial);
        }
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

impl Stream {
    /// Whether its client's machine has been owed bytes for too long, and has taken none. The system can hold megabytes for it.
    fn is_stalled(&mut self, now: Time, server: &Server) -> bool {
        let connection = server.connections.get(self.origin.connection_id).filter(|it| it.key.serial == self.serial);
        let Some(socket) = connection.map(|it| it.socket.stream()) else { return false };
        let acknowledged = tcp::state(socket).acknowledged;
        if acknowledged != self.acknowledged.0 || tcp::unacknowledged(socket) == 0 {
            self.acknowledged = (acknowledged, now);
        }
        now > self.acknowledged.1 + TRANSFER_LIMIT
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

    /// Begins a response, and returns the bytes that must come before its first event.
    ///
    /// Over HTTP/1.1 it ends with its connection. It has chunks all the same, or some clients would wait to fill a buffer.
    fn begin_events(&mut self, Origin { connection_id, stream, page }: Origin) -> Vec<u8> {
        let header = Some((UNBUFFERED.0, UNBUFFERED.1.into()));
        let head = Response { content_type: CONTENT_TYPE, header, page, ..Response::json(200, &[][..]) };
        if let Some((http2, stream)) = self.connections[connection_id].http2.as_mut().zip(stream) {
            http2.streams_mut().begin_parts(stream, &head);
            return Vec::new();
        }
        let (date, mut digits) = (heads::with(|heads| heads.date.clone()), itoa::Buffer::new());
        let mut text = String::from("HTTP/1.1 200 OK\r\n");
        let fields = head.fields(&mut digits).skip(1).chain([("date", &*date), UNBUFFERED, ("connection", "close")]);
        let framing = self.connections[connection_id].takes_chunks().then_some(("transfer-encoding", "chunked"));
        fields.chain(framing).for_each(|(name, value)| text.extend([name, ": ", value, "\r\n"]));
        page.headers().for_each(|(name, value)| text.extend([name, ": ", value, "\r\n"]));
        (text + "\r\n").into_bytes()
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
