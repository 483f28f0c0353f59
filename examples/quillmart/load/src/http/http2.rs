//! One HTTP/2 connection with many requests in flight, as a balancer would keep to a gateway.
//!
//! The `h2` crate is polled without an async runtime. It gathers requests until it is polled, so one write carries many.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker, ready};

use bytes::Bytes;
use h2::client::{Builder, Connection, ResponseFuture, SendRequest};
use h2::{Reason, RecvStream};
use http::uri::{Authority, Scheme};
use http::{HeaderName, HeaderValue, Uri};
use mio::net::TcpStream;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Reply, Response};
use crate::clock::Micros;

/// The most requests in flight until the server has said how many it takes. It is the least that RFC 9113 recommends.
const FIRST_STREAMS: usize = 100;
/// So wide that no response ever waits for it.
const WINDOW: u32 = 1 << 30;

pub struct Link<T> {
    pub server: usize,
    /// Set once the server has sent GOAWAY. The requests in flight may still be answered.
    pub is_retired: bool,
    connection: Connection<Socket, Bytes>,
    sender: SendRequest<Bytes>,
    flags: Rc<Flags>,
    streams: Slab<Stream<T>>,
    /// For each slot, the waker with which `h2` puts it in `woken` when its stream has news.
    wakers: Vec<Waker>,
    woken: Arc<Mutex<Vec<usize>>>,
}

struct Stream<T> {
    request: T,
    deadline: Micros,
    response: ResponseFuture,
    /// Set once the response's head has come.
    rest: Option<(http::Response<RecvStream>, Vec<u8>)>,
}

impl<T> Link<T> {
    pub fn new(server: usize, stream: TcpStream) -> io::Result<Link<T>> {
        let (flags, mut builder) = (Rc::<Flags>::default(), Builder::new());
        builder.initial_max_send_streams(FIRST_STREAMS).max_local_error_reset_streams(None).enable_push(false);
        builder.initial_window_size(WINDOW).initial_connection_window_size(WINDOW);
        let handshake = builder.handshake(Socket { stream, flags: flags.clone(), preface: Vec::new() });
        // The handshake only writes the preface, which the socket always takes.
        let Poll::Ready(Ok((sender, connection))) = pin!(handshake).poll(&mut Context::from_waker(Waker::noop()))
        else {
            return Err(ErrorKind::ConnectionAborted.into());
        };
        let (streams, wakers, woken) = Default::default();
        Ok(Link { server, is_retired: false, connection, sender, flags, streams, wakers, woken })
    }

    /// The number of requests in flight.
    pub fn load(&self) -> usize {
        self.streams.len()
    }

    pub fn has_room(&self) -> bool {
        self.load() < self.sender.current_max_send_streams()
    }

    /// Queues the request that `bytes` spell out in HTTP/1.1. Gives `request` back if the link takes no more.
    pub fn send(&mut self, bytes: &[u8], request: T, deadline: Micros) -> Result<(), T> {
        let (head, body) = translate(bytes).expect("the generator's own requests are well formed");
        // A sender that has a request waiting to be opened would refuse the next, and a copy of it does not.
        let Ok((response, mut stream)) = self.sender.clone().send_request(head, body.is_empty()) else {
            self.is_retired = true;
            return Err(request);
        };
        if !body.is_empty() {
            // If it fails, so does the response.
            let _ = stream.send_data(Bytes::copy_from_slice(body), true);
        }
        let slot = self.streams.insert(Stream { request, deadline, response, rest: None });
        if slot == self.wakers.len() {
            self.wakers.push(Arc::new(SlotWaker { slot, woken: self.woken.clone() }).into());
        }
        self.wakers[slot].wake_by_ref();
        Ok(())
    }

    /// Writes what is queued, and reads if `may_read`. Returns whether the connection goes on.
    pub fn advance(&mut self, may_read: bool, on_reply: &mut impl FnMut(T, Reply)) -> bool {
        self.flags.may_read.set(may_read);
        let is_open = Pin::new(&mut self.connection).poll(&mut Context::from_waker(Waker::noop())).is_pending();
        let woken = std::mem::take(&mut *self.woken.lock().expect("only one thread has it"));
        for slot in woken {
            let Some(stream) = self.streams.get_mut(slot) else { continue };
            let Poll::Ready(outcome) = stream.poll(&mut Context::from_waker(&self.wakers[slot])) else { continue };
            let Stream { request, rest, .. } = self.streams.remove(slot);
            match (outcome, &rest) {
                (Ok(()), Some((head, body))) => on_reply(request, Reply::Http(describe(head, body))),
                (Err(error), None) if was_not_processed(&error) => on_reply(request, Reply::Unsent),
                _ => on_reply(request, self.failure()),
            }
        }
        if !is_open {
            let streams = std::mem::take(&mut self.streams);
            streams.into_iter().for_each(|(_, stream)| on_reply(stream.request, self.failure()));
        }
        is_open
    }

    /// Resets the streams whose deadlines have passed.
    pub fn expire(&mut self, now: Micros, failed: &mut Vec<(T, Reply<'static>)>) {
        let late: Vec<_> = self.streams.iter().filter(|(_, it)| it.deadline <= now).map(|(slot, _)| slot).collect();
        // Even on a connection that is not yet made, the request may still go out before its reset.
        failed.extend(late.into_iter().map(|slot| (self.streams.remove(slot).request, Reply::Lost)));
    }

    pub fn in_flight(&self) -> impl Iterator<Item = &T> {
        self.streams.iter().map(|(_, stream)| &stream.request)
    }

    pub fn has_connected(&self) -> bool {
        self.flags.wrote.get()
    }

    fn failure(&self) -> Reply<'static> {
        if self.has_connected() { Reply::Lost } else { Reply::Unsent }
    }
}

impl<T> Stream<T> {
    fn poll(&mut self, context: &mut Context) -> Poll<Result<(), h2::Error>> {
        let (response, body) = match &mut self.rest {
            Some(rest) => rest,
            none => none.insert((ready!(Pin::new(&mut self.response).poll(context))?, Vec::new())),
        };
        while let Some(bytes) = ready!(response.body_mut().poll_data(context)).transpose()? {
            response.body_mut().flow_control().release_capacity(bytes.len())?;
            body.extend_from_slice(&bytes);
        }
        Poll::Ready(Ok(()))
    }
}

/// Whether the server has promised that it did nothing (RFC 9113, section 8.7). The checker holds it to that.
fn was_not_processed(error: &h2::Error) -> bool {
    let reason = if error.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
    error.is_remote() && error.reason() == Some(reason)
}

/// Splits a request in HTTP/1.1 into its head and its body.
fn translate(bytes: &[u8]) -> Option<(http::Request<()>, &[u8])> {
    let mut headers = [const { MaybeUninit::uninit() }; 8];
    let mut parsed = httparse::Request::new(&mut []);
    let httparse::Status::Complete(length) = parsed.parse_with_uninit_headers(bytes, &mut headers).ok()? else {
        return None;
    };
    let mut head = http::Request::new(());
    let authority = const { Authority::from_static("quillmart") };
    *head.method_mut() = parsed.method?.parse().ok()?;
    *head.uri_mut() =
        Uri::builder().scheme(Scheme::HTTP).authority(authority).path_and_query(parsed.path?).build().ok()?;
    for header in parsed.headers.iter().filter(|header| header.name != "host") {
        head.headers_mut().insert(header.name.parse::<HeaderName>().ok()?, HeaderValue::from_bytes(header.value).ok()?);
    }
    Some((head, &bytes[length..]))
}

fn describe<'a>(head: &'a http::Response<RecvStream>, body: &'a [u8]) -> Response<'a> {
    let headers = head.headers();
    Response {
        status: head.status().as_u16(),
        token: headers.get(const { HeaderName::from_static("session-token") }).map(HeaderValue::as_bytes),
        retry_after: headers.get(http::header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok()),
        body: body.into(),
        closes: false,
    }
}

struct SlotWaker {
    slot: usize,
    woken: Arc<Mutex<Vec<usize>>>,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.woken.lock().expect("only one thread has it").push(self.slot);
    }
}

/// A socket that wakes nobody, since the pool polls every link each time that it looks.
struct Socket {
    stream: TcpStream,
    flags: Rc<Flags>,
    /// The first bytes, which are kept until the connection is made.
    preface: Vec<u8>,
}

#[derive(Default)]
struct Flags {
    may_read: Cell<bool>,
    wrote: Cell<bool>,
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, _: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.flags.may_read.get() {
            return Poll::Pending;
        }
        unless_blocked(self.stream.read(to.initialize_unfilled())).map_ok(|length| to.advance(length))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Socket { stream, flags, preface } = &mut *self;
        if !flags.wrote.get() && preface.is_empty() {
            preface.extend_from_slice(bytes);
            return Poll::Ready(Ok(bytes.len()));
        }
        while !preface.is_empty() {
            let length = ready!(unless_blocked(stream.write(preface)))?;
            preface.drain(..length);
            flags.wrote.set(true);
        }
        unless_blocked(stream.write(bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

fn unless_blocked(outcome: io::Result<usize>) -> Poll<io::Result<usize>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => Poll::Pending,
        outcome => Poll::Ready(outcome),
    }
}
