//! One stream: a request on its way in, and its response on the way out.

use std::io::Cursor;
use std::rc::Rc;
use std::task::{Context, Poll};

use becalm_node::{MAX_BODY, Request, RequestId, Time};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use http::{Method, StatusCode, header};

use crate::http::Response;

/// A response's body. `h2` gets one reference to it, and drops that once the client has been sent all of it.
pub type Body = Cursor<Rc<[u8]>>;

pub struct Stream {
    /// When the request began to arrive, and once it is queued, when its end arrived.
    pub since: Time,
    pub stage: Stage,
    responder: SendResponse<Body>,
    method: Method,
    /// These are copies, since a slice of the read buffer would keep all of that buffer alive.
    target: String,
    authorization: Option<Vec<u8>>,
    /// `None` once it is too large. The rest is then read and dropped, as it is over HTTP/1.1.
    body: Option<Vec<u8>>,
}

pub enum Stage {
    Receiving(RecvStream),
    /// The request is complete, and waits in the server's queue.
    Queued,
    /// The handler has the request, under this id.
    Handling(RequestId),
}

/// What has become of a stream.
pub enum Progress {
    None,
    Complete,
    Reset,
}

/// A response that waits for the client to make room for it.
pub struct Unsent {
    pub since: Time,
    body: Rc<[u8]>,
    stream: SendStream<Body>,
}

impl Stream {
    /// Returns `None` if the request is malformed, in which case it has been answered.
    pub fn open(now: Time, request: http::Request<RecvStream>, mut responder: SendResponse<Body>) -> Option<Stream> {
        let (head, body) = request.into_parts();
        let mut authorizations = head.headers.get_all(header::AUTHORIZATION).iter();
        let authorization = authorizations.next().map(|value| value.as_bytes().to_vec());
        // A proxy might heed the first of two, and we the last.
        if authorizations.next().is_some() {
            let refusal = Response::problem(400, "invalid", "Authorization may be given only once.");
            send(now, &mut responder, &refusal, true);
            return None;
        }
        if head.headers.get(header::EXPECT).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue"))
        {
            let mut go_on = http::Response::new(());
            *go_on.status_mut() = StatusCode::CONTINUE;
            // It fails only if the stream has been reset, which `poll` then finds.
            let _ = responder.send_informational(go_on);
        }
        let target = head.uri.path_and_query().map_or("", |target| target.as_str()).to_owned();
        let (stage, method, body) = (Stage::Receiving(body), head.method, Some(Vec::new()));
        Some(Stream { since: now, stage, responder, method, target, authorization, body })
    }

    /// Takes what has come for this stream. The context is woken when there is more.
    pub fn poll(&mut self, context: &mut Context) -> Progress {
        if self.responder.poll_reset(context).is_ready() {
            return Progress::Reset;
        }
        let Stage::Receiving(incoming) = &mut self.stage else { return Progress::None };
        loop {
            let bytes = match incoming.poll_data(context) {
                Poll::Ready(Some(Ok(bytes))) => bytes,
                Poll::Ready(Some(Err(_))) => return Progress::Reset,
                Poll::Ready(None) => return Progress::Complete,
                Poll::Pending => return Progress::None,
            };
            // The client may send more at once: it is the account of memory that bounds what is kept, not the window.
            let _ = incoming.flow_control().release_capacity(bytes.len());
            match &mut self.body {
                Some(body) if body.len() + bytes.len() <= MAX_BODY => body.extend_from_slice(&bytes),
                _ => self.body = None,
            }
        }
    }

    /// Lends out the request, and then forgets it.
    pub fn hand_over<T>(&mut self, id: RequestId, handle: impl FnOnce(Request) -> T) -> T {
        let (target, authorization, body) =
            (std::mem::take(&mut self.target), self.authorization.take(), self.body.take());
        self.stage = Stage::Handling(id);
        let (method, authorization, body) = (self.method.as_str(), authorization.as_deref(), body.as_deref());
        handle(Request { method, target: &target, authorization, body })
    }

    pub fn respond(mut self, now: Time, response: &Response) -> Option<Unsent> {
        send(now, &mut self.responder, response, self.method == Method::HEAD)
    }

    /// Tells the client that nothing was done, so that it may safely try again.
    pub fn refuse(mut self) {
        self.responder.send_reset(Reason::REFUSED_STREAM);
    }

    /// The memory that the request takes.
    pub fn held(&self) -> usize {
        let size = |bytes: &Option<Vec<u8>>| bytes.as_ref().map_or(0, Vec::capacity);
        self.method.as_str().len() + self.target.len() + size(&self.authorization) + size(&self.body)
    }
}

impl Unsent {
    pub fn is_gone(&self) -> bool {
        Rc::strong_count(&self.body) == 1
    }

    pub fn cancel(&mut self) {
        self.stream.send_reset(Reason::CANCEL);
    }

    pub fn held(&self) -> usize {
        self.body.len()
    }
}

/// Gives `h2` a response. Returns `None` if it has no body to send, or if the stream has been reset.
fn send(now: Time, responder: &mut SendResponse<Body>, response: &Response, head_only: bool) -> Option<Unsent> {
    let has_body = response.has_body() && !head_only;
    let mut stream = responder.send_response(response.head(), !has_body).ok().filter(|_| has_body)?;
    let body = Rc::<[u8]>::from(&*response.body);
    stream.send_data(Cursor::new(body.clone()), true).ok()?;
    Some(Unsent { since: now, body, stream })
}
