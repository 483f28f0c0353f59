//! Calls over HTTP/2, by the library `h2`, which the calling thread's loop polls with no async runtime.
//!
//! A request is translated from its bytes in HTTP/1.1, and a response into those, so a call means the same in both versions.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read, Write};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use becalm_node::CallId;
use bytes::Bytes;
use h2::client::{Builder, Connection, ResponseFuture, SendRequest};
use h2::{Reason, RecvStream};
use http::{HeaderValue, Uri};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Failure;
use super::response::{MAX_RESPONSE, Reader};
use super::stream::Stream;

/// The most calls on one connection, all of which its loss would put in doubt.
const MOST_CALLS: usize = 256;
/// A connection is retired after this many calls. nginx ends one after 1,000, and ignores those that are then on their way.
const CALLS_IN_ALL: usize = 750;
/// The most that a connection holds of responses that have yet to be read.
const WINDOW: u32 = 1 << 20;

/// One connection's side of HTTP/2.
pub struct Link {
    connection: Connection<Pipe>,
    sender: SendRequest<Bytes>,
    pipe: Pipe,
    pub calls: BTreeSet<CallId>,
    calls_so_far: usize,
    /// Set once it takes no more calls.
    pub is_retired: bool,
    /// When the service last sent anything. It begins with its settings.
    pub heard_at: Option<Instant>,
    /// When it was made, or last had a call.
    pub used_at: Instant,
    /// The earliest deadline of the calls that it has been given since it last wrote. After that it must be closed instead.
    pub must_write_by: Option<Instant>,
}

/// One call's stream. Dropping it resets the stream, unless that has ended.
pub struct Exchange {
    response: Response,
    waker: Waker,
}

enum Response {
    Head(ResponseFuture),
    Body(RecvStream),
}

/// The calls whose streams may have something new.
#[derive(Clone, Default)]
pub struct Woken(Arc<Mutex<Vec<CallId>>>);

struct Alarm(Woken, CallId);

/// What the library takes for its socket.
#[derive(Clone, Default)]
struct Pipe(Arc<Mutex<Buffers>>);

#[derive(Default)]
struct Buffers {
    input: VecDeque<u8>,
    output: Vec<u8>,
    /// Whether the real socket has bytes that it has yet to send.
    is_blocked: bool,
}

impl Link {
    /// `early` is what the service has sent with the end of its handshake.
    pub fn new(now: Instant, early: Vec<u8>) -> Result<Link, Failure> {
        let (pipe, mut builder) = (Pipe::default(), Builder::new());
        // Until the service has said how many it takes, a second stream might be refused, and its call be in doubt.
        builder.initial_max_send_streams(1).enable_push(false).initial_connection_window_size(WINDOW);
        let handshake = pin!(builder.max_header_list_size(MAX_RESPONSE as u32).handshake(pipe.clone()));
        let Poll::Ready(made) = handshake.poll(&mut Context::from_waker(Waker::noop())) else {
            unreachable!("the handshake only writes, and the pipe is not blocked")
        };
        let ((sender, connection), heard_at) = (made?, (!early.is_empty()).then_some(now));
        pipe.lock().input = early.into();
        let (calls, calls_so_far, is_retired) = (BTreeSet::new(), 0, false);
        Ok(Link {
            connection,
            sender,
            pipe,
            calls,
            calls_so_far,
            is_retired,
            heard_at,
            used_at: now,
            must_write_by: None,
        })
    }

    pub fn most_calls(&self) -> usize {
        self.sender.current_max_send_streams().min(MOST_CALLS)
    }

    pub fn has_room(&self) -> bool {
        !self.is_retired && self.calls.len() < self.most_calls()
    }

    /// Whether some stream may have yet to open, because the service has lowered its limit.
    pub fn is_over_its_limit(&self) -> bool {
        self.calls.len() > self.sender.current_max_send_streams()
    }

    /// Begins the request that `bytes` spell out in HTTP/1.1. If it `has_a_secret`, that is its last header.
    /// If this fails, none of the request has been queued.
    pub fn send(&mut self, id: CallId, bytes: &[u8], has_a_secret: bool, woken: &Woken) -> Result<Exchange, Failure> {
        let (request, body) = translate(bytes, has_a_secret).map_err(|_| h2::Error::from(Reason::HTTP_1_1_REQUIRED))?;
        // Streams that have been dropped count until the next write. One sender would refuse to queue two streams behind them.
        let (response, mut upload) = self.sender.clone().send_request(request, body.is_empty())?;
        if !body.is_empty() {
            // A stream that takes no body has failed, and its response says how.
            _ = upload.send_data(Bytes::copy_from_slice(body), true);
        }
        self.calls.insert(id);
        self.calls_so_far += 1;
        self.is_retired |= self.calls_so_far >= CALLS_IN_ALL;
        Ok(Exchange { response: Response::Head(response), waker: Arc::new(Alarm(woken.clone(), id)).into() })
    }

    /// Reads once, and writes what there is to write. Fails once the connection is over, even if it has ended well.
    pub fn advance(&mut self, now: Instant, stream: &mut Stream, buffer: &mut [u8]) -> Result<(), Failure> {
        // The process may have been paused since those calls were begun.
        if self.must_write_by.take().is_some_and(|deadline| deadline <= Instant::now()) {
            return Err("a call has reached its time limit unsent".into());
        }
        let mut buffers = self.pipe.lock();
        let mut reading = Ok(false);
        if buffers.input.is_empty() {
            reading = stream.receive(buffer, |bytes| Ok(buffers.input.write_all(bytes)?));
            self.heard_at = if buffers.input.is_empty() { self.heard_at } else { Some(now) };
        }
        // If the service has gone, a read says so, after what it sent last.
        buffers.is_blocked = !stream.socket.flush().unwrap_or(true);
        drop(buffers);
        let context = &mut Context::from_waker(Waker::noop());
        let ending = Pin::new(&mut self.connection).poll(context);
        self.is_retired |= matches!(self.sender.poll_ready(context), Poll::Ready(Err(_)));
        // What the service sent before it went is still to be read, and may have responses or a `GOAWAY`.
        if stream.send(&std::mem::take(&mut self.pipe.lock().output)).is_err() {
            self.is_retired = true;
            stream.socket.assume_readable();
        }
        if let Poll::Ready(ending) = ending {
            ending?;
        } else if !reading? {
            return Ok(());
        }
        Err("the service closed the connection".into())
    }

    /// Whether another [`Link::advance`] would read more.
    pub fn wants_to_read(&self, stream: &Stream) -> bool {
        stream.socket.is_readable() && self.pipe.lock().input.is_empty()
    }
}

impl Exchange {
    /// Whether this failure of the stream is the service's promise never to act on it: an orderly `GOAWAY` whose last stream
    /// is an earlier one (RFC 9113, section 8.7). The library gives that error to no other stream. `REFUSED_STREAM` should
    /// mean the same, but HAProxy sends it for requests that have run.
    pub fn was_ignored(&self, failure: &Failure) -> bool {
        let is_orderly = |it: &h2::Error| it.is_go_away() && it.is_remote() && it.reason() == Some(Reason::NO_ERROR);
        matches!(self.response, Response::Head(_)) && failure.downcast_ref().is_some_and(is_orderly)
    }

    /// Gives the reader the next part of the response, and returns whether one had come.
    pub fn read(&mut self, reader: &mut Reader) -> Result<bool, Failure> {
        let (context, mut bytes) = (&mut Context::from_waker(&self.waker), Vec::with_capacity(256));
        match &mut self.response {
            Response::Head(head) => {
                let Poll::Ready(response) = Pin::new(head).poll(context) else { return Ok(false) };
                let (head, body) = response?.into_parts();
                write!(bytes, "HTTP/1.1 {} \r\n", head.status.as_str())?;
                for (name, value) in &head.headers {
                    [name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].iter().for_each(|it| bytes.extend(*it));
                }
                // This overrides any length, which the library checks. So only the end of the stream ends the body.
                bytes.extend(b"transfer-encoding: chunked\r\n\r\n");
                self.response = Response::Body(body);
            }
            Response::Body(body) => match body.poll_data(context) {
                Poll::Pending => return Ok(false),
                Poll::Ready(None) => bytes.extend(b"0\r\n\r\n"),
                Poll::Ready(Some(piece)) => {
                    let piece = piece?;
                    body.flow_control().release_capacity(piece.len())?;
                    if !piece.is_empty() {
                        write!(bytes, "{:x}\r\n", piece.len())?;
                        [&piece[..], b"\r\n"].iter().for_each(|it| bytes.extend(*it));
                    }
                }
            },
        }
        reader.read(&bytes).map(|()| true)
    }
}

/// Whether a failure shows that the service and this client cannot agree in HTTP/2, although they might in HTTP/1.1.
pub fn is_a_misunderstanding(failure: &Failure) -> bool {
    let benign =
        [Reason::NO_ERROR, Reason::INTERNAL_ERROR, Reason::REFUSED_STREAM, Reason::CANCEL, Reason::ENHANCE_YOUR_CALM];
    let reason = failure.downcast_ref::<h2::Error>().and_then(h2::Error::reason);
    reason.is_some_and(|reason| !benign.contains(&reason))
}

fn translate(bytes: &[u8], has_a_secret: bool) -> Result<(http::Request<()>, &[u8]), Failure> {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut head = httparse::Request::new(&mut headers);
    let (httparse::Status::Complete(length), [host, others @ ..]) = (head.parse(bytes)?, &*head.headers) else {
        unreachable!("a request is whole, and begins with its host")
    };
    let uri = Uri::builder().scheme("https").authority(host.value).path_and_query(head.path.unwrap_or_default());
    let mut request = http::Request::builder().method(head.method.unwrap_or_default()).uri(uri.build()?);
    for (index, header) in others.iter().enumerate() {
        let mut value = HeaderValue::from_bytes(header.value)?;
        // In the table of headers, a secret could be guessed from the lengths of later requests.
        value.set_sensitive(has_a_secret && index + 1 == others.len());
        request = request.header(header.name, value);
    }
    Ok((request.body(())?, &bytes[length..]))
}

impl Woken {
    pub fn lock(&self) -> MutexGuard<'_, Vec<CallId>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Alarm>) {
        self.0.lock().push(self.1);
    }
}

impl Pipe {
    fn lock(&self) -> MutexGuard<'_, Buffers> {
        self.0.lock().expect("no holder panics")
    }
}

/// It wakes nobody, since the connection is polled whenever its buffers have changed.
impl AsyncRead for Pipe {
    fn poll_read(self: Pin<&mut Pipe>, _: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let input = &mut self.lock().input;
        if input.is_empty() {
            input.shrink_to(16 << 10);
            return Poll::Pending;
        }
        let most = input.len().min(to.remaining());
        Poll::Ready(input.read(to.initialize_unfilled_to(most)).map(|length| to.advance(length)))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(self: Pin<&mut Pipe>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut buffers = self.lock();
        if buffers.is_blocked { Poll::Pending } else { Poll::Ready(buffers.output.write(bytes)) }
    }

    fn poll_flush(self: Pin<&mut Pipe>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Pipe>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
