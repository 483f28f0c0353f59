//! From bytes to requests. `httparse` reads the head; this finds where the body ends, and refuses whatever a proxy in
//! front might have read differently (RFC 9112, section 6).

use std::mem::MaybeUninit;
use std::rc::Rc;

use becalm_node::{MAX_BODY, Request};
use httparse::Status;

use super::origins::{Origins, Page};
use super::{Response, browsers};

pub const MAX_HEAD: usize = 16 << 10;
pub const MAX_HEADERS: usize = 100;

/// How a request wants to be answered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ResponseMode {
    pub close: bool,
    /// HTTP/1.0, which must be told that the connection stays open.
    pub old: bool,
    pub head_only: bool,
}

impl ResponseMode {
    pub const LAST: ResponseMode = ResponseMode { close: true, old: false, head_only: false };
}

pub enum Parsed<T> {
    Request(ResponseMode, T),
    /// If `expects_continue`, the client is waiting for `100 Continue`.
    Unfinished {
        expects_continue: bool,
    },
    Malformed(Response<'static>),
}

#[derive(Default)]
pub struct Parser {
    partial: Option<Box<Partial>>,
    /// This machine's name, which is set only if requests from web pages are refused. See `browsers`.
    own_name: Option<Rc<str>>,
    pub(super) origins: Origins,
}

/// A request whose body did not come with its head.
struct Partial {
    method: String,
    target: String,
    authorization: Option<Vec<u8>>,
    signature: Option<Vec<u8>>,
    accepts_events: bool,
    mode: ResponseMode,
    has_a_bad_host: bool,
    page: Page,
    body: Vec<u8>,
    next: Next,
}

/// What the body has next.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Bytes(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailer,
}

struct Head<'a> {
    request: Request<'a>,
    mode: ResponseMode,
    has_a_bad_host: bool,
    page: Page,
    next: Next,
    expects_continue: bool,
}

type Malformed = Response<'static>;

fn invalid(detail: &str) -> Malformed {
    Response::problem(400, "invalid", detail)
}

impl Parser {
    pub fn new(own_name: Option<Rc<str>>, origins: Origins) -> Parser {
        Parser { partial: None, own_name, origins }
    }

    /// Whether requests from web pages are refused, which only this parser knows how to do.
    pub fn is_closed_to_pages(&self) -> bool {
        self.own_name.is_some()
    }

    /// Takes what it can from the front of `input`, up to the end of one request, which it passes to `handle`,
    /// with whether it [has a bad host](super::Caller::has_a_bad_host) and the page that sent it.
    pub fn parse<T>(&mut self, input: &mut &[u8], handle: impl FnOnce(Request, (bool, Page)) -> T) -> Parsed<T> {
        self.try_parse(input, handle).unwrap_or_else(Parsed::Malformed)
    }

    pub fn held(&self) -> usize {
        let size = |bytes: &Option<Vec<u8>>| bytes.as_ref().map_or(0, Vec::capacity);
        self.partial.as_ref().map_or(0, |it| {
            it.method.len() + it.target.len() + size(&it.authorization) + size(&it.signature) + it.body.capacity()
        })
    }

    fn try_parse<T>(
        &mut self,
        input: &mut &[u8],
        handle: impl FnOnce(Request, (bool, Page)) -> T,
    ) -> Result<Parsed<T>, Malformed> {
        let (mut partial, expects_continue) = match self.partial.take() {
            Some(partial) => (partial, false),
            None => {
                let Some(head) = take_head(input, self.own_name.as_deref(), self.origins)? else {
                    return Ok(Parsed::Unfinished { expects_continue: false });
                };
                // Nearly always the body is already here, and nothing is copied.
                if let Next::Bytes(length) = head.next
                    && length <= input.len().min(MAX_BODY) as u64
                {
                    let body = input.split_off(..length as usize);
                    return Ok(Parsed::Request(
                        head.mode,
                        handle(Request { body, ..head.request }, (head.has_a_bad_host, head.page)),
                    ));
                }
                (Box::new(Partial::new(&head)), head.expects_continue)
            }
        };
        if !partial.take_body(input)? {
            self.partial = Some(partial);
            return Ok(Parsed::Unfinished { expects_continue });
        }
        let Partial { method, target, authorization, signature, mode, body, .. } = &*partial;
        let body = Some(&body[..]).filter(|_| !partial.is_too_large());
        let request = Request {
            method,
            target,
            authorization: authorization.as_deref(),
            signature: signature.as_deref(),
            accepts_events: partial.accepts_events,
            body,
        };
        // The rest of a body that is too large may take long, or never come, so no request can follow it.
        let mode = ResponseMode { close: mode.close || body.is_none(), ..*mode };
        Ok(Parsed::Request(mode, handle(request, (partial.has_a_bad_host, partial.page))))
    }
}

fn take_head<'a>(
    input: &mut &'a [u8],
    own_name: Option<&str>,
    origins: Origins,
) -> Result<Option<Head<'a>>, Malformed> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
    let mut head = httparse::Request::new(&mut []);
    match head.parse_with_uninit_headers(&input[..input.len().min(MAX_HEAD)], &mut headers) {
        // `httparse` ends a line at a bare LF, where a proxy may see the middle of one.
        Ok(Status::Complete(length)) if has_bare_line_feed(&input[..length]) => return Err(bare_line_feed()),
        Ok(Status::Complete(length)) => *input = &input[length..],
        Ok(Status::Partial) if input.len() < MAX_HEAD => return Ok(None),
        Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
            return Err(Response::problem(431, "too_large", "The request's head is over 16 KiB, or 100 headers."));
        }
        Err(_) => return Err(invalid("This is not an HTTP/1.1 request.")),
    }
    if own_name.is_some_and(|name| browsers::may_come_from_a_page(head.headers, name)) {
        let detail = "Send no Origin, and call this machine by its IP address or as the cluster file does.";
        return Err(Response::problem(403, "forbidden", detail));
    }
    interpret(&head, origins).map(Some)
}

/// Whether an LF has no CR before it. The loop has no early exit, so that the compiler can vectorize it.
fn has_bare_line_feed(head: &[u8]) -> bool {
    let pairs = head.iter().zip(&head[1..]);
    pairs.fold(head[0] == b'\n', |found, (&before, &byte)| found | (byte == b'\n') & (before != b'\r'))
}

fn bare_line_feed() -> Malformed {
    invalid("Lines must end with CR LF.")
}

fn interpret<'a>(head: &httparse::Request<'_, 'a>, origins: Origins) -> Result<Head<'a>, Malformed> {
    let (method, old) = (head.method.unwrap_or_default(), head.version == Some(0));
    let (mut authorization, mut host, mut framing, mut page) = (None, None, None, Page::Absent);
    let (mut close, mut keep_alive, mut expects_continue) = (false, false, false);
    let (mut signature, mut accepts_events) = (None, false);
    for &httparse::Header { name, value } in head.headers.iter() {
        let is = |known: &str| name.eq_ignore_ascii_case(known);
        if is("content-length") {
            let length = number(value, 10).ok_or_else(|| invalid("Content-Length is not a number."))?;
            if framing.replace(Next::Bytes(length)).is_some_and(|earlier| earlier != Next::Bytes(length)) {
                return Err(invalid("The request gives its length in two ways."));
            }
        } else if is("transfer-encoding") {
            let mut codings = items(value).filter(|coding| !coding.is_empty());
            let is_chunked = codings.next().is_some_and(|it| it.eq_ignore_ascii_case(b"chunked"));
            if old || !is_chunked || codings.next().is_some() || framing.replace(Next::ChunkSize).is_some() {
                return Err(invalid("Send either Content-Length or Transfer-Encoding: chunked."));
            }
        } else if is("authorization") {
            only_once(&mut authorization, value)?;
        } else if is("host") {
            only_once(&mut host, value)?;
        } else if is("connection") {
            let has = |word: &[u8]| items(value).any(|it| it.eq_ignore_ascii_case(word));
            close |= has(b"close");
            keep_alive |= has(b"keep-alive");
        } else if is("expect") {
            expects_continue |= !old && items(value).any(|it| it.eq_ignore_ascii_case(b"100-continue"));
        } else if is("origin") {
            page = origins.page_after(page, value);
        } else if is("accept") {
            accepts_events |= Request::names_events(value);
        } else if Request::is_a_signature(name.as_bytes()) {
            signature = Some(value);
        }
    }
    Ok(Head {
        request: Request {
            method,
            target: origin_form(head.path.unwrap_or_default())?,
            authorization,
            signature,
            accepts_events,
            body: None,
        },
        mode: ResponseMode { close: close || (old && !keep_alive), old, head_only: method == "HEAD" },
        has_a_bad_host: !host.map_or(old, is_a_host),
        page,
        next: framing.unwrap_or(Next::Bytes(0)),
        expects_continue,
    })
}

/// The items of a header whose value is a list. Some may be empty.
fn items(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    value.split(|&b| b == b',').map(<[u8]>::trim_ascii)
}

/// Whether this is a host, with or without a port (RFC 3986, section 3.2.2).
pub fn is_a_host(value: &[u8]) -> bool {
    let digits = value.iter().rev().take_while(|b| b.is_ascii_digit()).count();
    let host = value[..value.len() - digits].strip_suffix(b":").unwrap_or(value);
    let is_of_a_name =
        |b: &u8| b.is_ascii_alphanumeric() || matches!(b, b'!' | b'$'..=b'.' | b';' | b'=' | b'_' | b'~');
    match host {
        [b'[', address @ .., b']'] => address.iter().all(|b| is_of_a_name(b) || *b == b':'),
        name => name.iter().all(is_of_a_name),
    }
}

/// Stores a header's value, and refuses a second one, because a proxy might heed the first of two and we the last.
fn only_once<'a>(header: &mut Option<&'a [u8]>, value: &'a [u8]) -> Result<(), Malformed> {
    header.replace(value).map_or(Ok(()), |_| Err(invalid("Host and Authorization may each be given only once.")))
}

/// Drops the scheme and host that a client puts first when it takes us for a proxy.
fn origin_form(target: &str) -> Result<&str, Malformed> {
    let after = |scheme: &str| target.split_at_checked(scheme.len()).filter(|it| it.0.eq_ignore_ascii_case(scheme));
    let path = match after("http://").or_else(|| after("https://")) {
        Some((_, rest)) => rest.find(['/', '?', '#']).map_or("/", |end| &rest[end..]),
        None => target,
    };
    let ambiguous = path.starts_with('?') || path.contains('#');
    if ambiguous { Err(invalid("The target must be a path, and have no fragment.")) } else { Ok(path) }
}

/// Parses a number that is digits alone, with no sign and no spaces.
pub(super) fn number(digits: &[u8], radix: u32) -> Option<u64> {
    let digit = |n: u64, &b: &u8| n.checked_mul(radix.into())?.checked_add(char::from(b).to_digit(radix)?.into());
    digits.iter().try_fold(0, digit).filter(|_| !digits.is_empty())
}

impl Partial {
    fn new(head: &Head) -> Partial {
        Partial {
            method: head.request.method.into(),
            target: head.request.target.into(),
            authorization: head.request.authorization.map(Vec::from),
            signature: head.request.signature.map(Vec::from),
            accepts_events: head.request.accepts_events,
            mode: head.mode,
            has_a_bad_host: head.has_a_bad_host,
            page: head.page,
            body: Vec::new(),
            next: head.next,
        }
    }

    fn is_too_large(&self) -> bool {
        let room = Request::longest_body(self.signature.is_some()) - self.body.len();
        matches!(self.next, Next::Bytes(left) | Next::Chunk(left) if left > room as u64)
    }

    /// Whether the body is now complete, or known to be too large.
    fn take_body(&mut self, input: &mut &[u8]) -> Result<bool, Malformed> {
        loop {
            self.next = match self.next {
                Next::Bytes(0) => return Ok(true),
                _ if self.is_too_large() => return Ok(true),
                Next::Chunk(0) => Next::ChunkEnd,
                _ if input.is_empty() => return Ok(false),
                Next::Bytes(left) => Next::Bytes(self.take_bytes(input, left)),
                Next::Chunk(left) => Next::Chunk(self.take_bytes(input, left)),
                next => match take_line(input)? {
                    Some(line) => after_line(next, line).ok_or_else(|| invalid("A chunk of the body is malformed."))?,
                    None => return Ok(false),
                },
            };
        }
    }

    /// Takes up to `left` bytes of the body from `input`, and returns how many are still to come.
    fn take_bytes(&mut self, input: &mut &[u8], left: u64) -> u64 {
        let (bytes, rest) = input.split_at(left.min(input.len() as u64) as usize);
        *input = rest;
        extend_body(&mut self.body, bytes);
        left - bytes.len() as u64
    }
}

/// A long body grows by a quarter at a time, since all of its capacity counts against the server's memory.
#[inline]
pub(super) fn extend_body(body: &mut Vec<u8>, bytes: &[u8]) {
    if body.len() > MAX_BODY && body.capacity() - body.len() < bytes.len() {
        body.reserve_exact(bytes.len().max(body.len() / 4));
    }
    body.extend_from_slice(bytes);
}

fn after_line(next: Next, line: &[u8]) -> Option<Next> {
    match next {
        Next::ChunkSize if !is_plain(line) => None,
        Next::ChunkSize => match number(line.split(|&b| b == b';').next()?.trim_ascii_end(), 16)? {
            0 => Some(Next::Trailer),
            size => Some(Next::Chunk(size)),
        },
        Next::ChunkEnd => line.is_empty().then_some(Next::ChunkSize),
        _ if line.is_empty() => Some(Next::Bytes(0)),
        _ => is_field(line).then_some(Next::Trailer),
    }
}

/// Whether a chunk's extensions end with their line for everyone: some proxies read on until a quotation is closed.
fn is_plain(line: &[u8]) -> bool {
    let (mut is_quoted, mut bytes) = (false, line.iter());
    while let Some(&byte) = bytes.next() {
        is_quoted ^= byte == b'"';
        if byte == b'\\' && (!is_quoted || bytes.next().is_none()) {
            return false;
        }
    }
    !is_quoted && !line.iter().any(|&b| b.is_ascii_control() && b != b'\t')
}

/// Whether a line of a trailer has the form of a header. A proxy that expects no trailer would take any other line for
/// the next request.
fn is_field(line: &[u8]) -> bool {
    matches!(
        httparse::parse_headers(&[line, b"\r\n\r\n"].concat(), &mut [httparse::EMPTY_HEADER]),
        Ok(Status::Complete(_))
    )
}

fn take_line<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Malformed> {
    let Some(end) = input.iter().take(MAX_HEAD).position(|&b| b == b'\n') else {
        return if input.len() < MAX_HEAD {
            Ok(None)
        } else {
            Err(invalid("A line in the body's framing is too long."))
        };
    };
    let line = input[..end].strip_suffix(b"\r").filter(|line| !line.contains(&b'\r'));
    *input = &input[end + 1..];
    line.map(Some).ok_or_else(bare_line_feed)
}
