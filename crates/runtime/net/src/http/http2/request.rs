//! A request on its way in: from fields and pieces of a body to what the handler is given (RFC 9113, section 8).
//!
//! What HTTP/1.1 would answer with 400 or 431 gets the same here. What only HTTP/2 forbids has its stream reset. Neither
//! touches the connection, since a balancer passes on much that its clients send without looking at it.

use std::borrow::Cow;
use std::mem::replace;

use becalm_node::Request;

use crate::http::Response;
use crate::http::origins::{Origins, Page};
use crate::http::parse::{MAX_HEAD, MAX_HEADERS, extend_body, number};

#[derive(Default)]
pub struct Incoming {
    method: Cow<'static, str>,
    target: String,
    authorization: Option<Vec<u8>>,
    signature: Option<Box<[u8]>>,
    accepts_events: bool,
    /// This is dropped once it is too large. The rest is then read and dropped too.
    body: Vec<u8>,
    received: u64,
    content_length: Option<u64>,
    pub expects_continue: bool,
    pub page: Page,
    /// Why the request will be refused once it is complete. Some clients do not listen before then.
    pub refusal: Option<Refusal>,
    /// The bytes of the stream's window that the client has spent, and has not been given back.
    pub spent_window: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Refusal {
    Invalid(&'static str),
    TooLarge,
}

/// Reads one block of fields: a request's head, or its trailers.
#[derive(Default)]
pub struct Fields {
    request: Box<Incoming>,
    /// The size that the fields would have over HTTP/1.1, and the number of headers that they would be.
    size: usize,
    headers: usize,
    has_cookie: bool,
    has_counted_host: bool,
    /// Whether there has been a `:method`, a `:path`, a `:scheme` and an `:authority`.
    pseudo: [bool; 4],
    has_ordinary: bool,
    has_host: bool,
    is_malformed: bool,
    origins: Origins,
}

impl Fields {
    pub fn new(origins: Origins) -> Fields {
        Fields { origins, ..Fields::default() }
    }

    pub fn add(&mut self, name: &[u8], value: &[u8]) {
        let (size, headers) = match name {
            b":method" | b":path" | b":scheme" => (name.len() + value.len() + ": \r\n".len(), 0),
            // A client may split this header into a field for each cookie.
            b"cookie" if replace(&mut self.has_cookie, true) => (value.len() + "; ".len(), 0),
            // These two are one header in HTTP/1.1.
            b":authority" | b"host" if replace(&mut self.has_counted_host, true) => (value.len() + 1, 0),
            _ => (name.len() + value.len() + ": \r\n".len(), 1),
        };
        (self.size, self.headers) = (self.size + size, self.headers + headers);
        if self.size > MAX_HEAD || self.headers > MAX_HEADERS {
            self.request.refusal = Some(Refusal::TooLarge);
        } else if let Err(detail) =
            if name.starts_with(b":") { self.pseudo(name, value) } else { self.ordinary(name, value) }
        {
            self.request.refusal = Some(Refusal::Invalid(detail));
        }
    }

    /// Whether they announce a body that is too large.
    pub fn is_too_large(&self) -> bool {
        self.request.is_too_large()
    }

    /// Trailers have none.
    pub fn has_a_method(&self) -> bool {
        self.pseudo[0]
    }

    /// The request that these fields begin, or `None` if it is malformed.
    pub fn into_head(self) -> Option<Box<Incoming>> {
        let is_whole = self.pseudo[..3] == [true; 3] || self.request.refusal == Some(Refusal::TooLarge);
        (is_whole && !self.is_malformed).then_some(self.request)
    }

    fn pseudo(&mut self, name: &[u8], value: &[u8]) -> Result<(), &'static str> {
        let known = match name {
            b":method" => Some(0),
            b":path" => Some(1),
            b":scheme" => Some(2),
            b":authority" => Some(3),
            _ => None,
        };
        self.is_malformed |= self.has_ordinary || known.is_none_or(|it| std::mem::replace(&mut self.pseudo[it], true));
        let text = || str::from_utf8(value).ok();
        match name {
            b":method" => {
                self.request.method = match value {
                    b"GET" => "GET".into(),
                    b"POST" => "POST".into(),
                    _ => text().filter(|_| is_token(value)).ok_or("The method is invalid.")?.to_owned().into(),
                }
            }
            b":path" => {
                let is_path = (value.starts_with(b"/") || value == b"*") && is_visible(value) && !value.contains(&b'#');
                self.request.target =
                    text().filter(|_| is_path).ok_or("The target must be a path, and have no fragment.")?.into()
            }
            _ if !is_visible(value) => return Err("The scheme or the authority is invalid."),
            _ => {}
        }
        Ok(())
    }

    fn ordinary(&mut self, name: &[u8], value: &[u8]) -> Result<(), &'static str> {
        self.has_ordinary = true;
        let is_plain = !name.is_empty() && !has_any(name, |byte| !byte.is_ascii_lowercase() & (byte != b'-'));
        self.is_malformed |= is_of_one_hop(name) || !is_plain && has_any(name, |byte| byte.is_ascii_uppercase());
        if !is_plain && !is_token(name) || has_any(value, |byte| byte.is_ascii_control() & (byte != b'\t')) {
            return Err("A header has a character that is not allowed.");
        }
        let (request, value) = (&mut self.request, value.trim_ascii());
        // A proxy might heed the first of two, and we the last.
        let only_once = "Host and Authorization may each be given only once.";
        match name {
            b"authorization" if request.authorization.replace(value.to_vec()).is_some() => return Err(only_once),
            b"host" if std::mem::replace(&mut self.has_host, true) => return Err(only_once),
            b"content-length" => {
                let length = number(value, 10).ok_or("Content-Length is not a number.")?;
                self.is_malformed |= request.content_length.replace(length).is_some_and(|earlier| earlier != length);
            }
            b"expect" => request.expects_continue = value.eq_ignore_ascii_case(b"100-continue"),
            b"origin" => request.page = self.origins.page_after(request.page, value),
            b"te" => self.is_malformed |= !value.eq_ignore_ascii_case(b"trailers"),
            b"accept" => request.accepts_events |= Request::names_events(value),
            _ if Request::is_a_signature(name) => request.signature = Some(value.into()),
            _ => {}
        }
        Ok(())
    }
}

impl Incoming {
    pub fn add_to_body(&mut self, bytes: &[u8]) {
        self.received += bytes.len() as u64;
        match self.received <= self.longest_body() {
            true => extend_body(&mut self.body, bytes),
            false => self.body = Vec::new(),
        }
    }

    /// Checks the trailers, which are otherwise ignored. Returns whether they are well formed.
    pub fn add_trailers(&mut self, trailers: Fields) -> bool {
        self.refusal = self.refusal.or(trailers.request.refusal);
        !trailers.is_malformed && trailers.pseudo == [false; 4]
    }

    pub fn is_too_large(&self) -> bool {
        self.received.max(self.content_length.unwrap_or(0)) > self.longest_body()
    }

    fn longest_body(&self) -> u64 {
        Request::longest_body(self.signature.is_some()) as u64
    }

    /// Whether the body is as long as the head said.
    pub fn has_right_length(&self) -> bool {
        self.content_length.is_none_or(|length| length == self.received)
    }

    pub fn wants_head_only(&self) -> bool {
        self.method == "HEAD"
    }

    pub fn as_request(&self) -> Request<'_> {
        let body = Some(&self.body[..]).filter(|_| !self.is_too_large());
        let (authorization, signature) = (self.authorization.as_deref(), self.signature.as_deref());
        Request {
            method: &self.method,
            target: &self.target,
            authorization,
            signature,
            accepts_events: self.accepts_events,
            body,
        }
    }

    /// The memory that the request takes.
    pub fn held(&self) -> usize {
        let credentials =
            self.authorization.as_ref().map_or(0, Vec::capacity) + self.signature.as_ref().map_or(0, |it| it.len());
        size_of::<Incoming>() + self.method.len() + self.target.capacity() + credentials + self.body.capacity()
    }
}

impl Refusal {
    pub fn response(self) -> Response<'static> {
        match self {
            Refusal::Invalid(detail) => Response::problem(400, "invalid", detail),
            Refusal::TooLarge => {
                Response::problem(431, "too_large", "The request's head is over 16 KiB, or 100 headers.")
            }
        }
    }
}

/// Whether a header belongs to one hop of HTTP/1.1, and so means nothing in HTTP/2.
fn is_of_one_hop(name: &[u8]) -> bool {
    matches!(name, b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade")
}

fn is_token(bytes: &[u8]) -> bool {
    let is_separator =
        |byte| matches!(byte, b'"' | b'(' | b')' | b',' | b'/' | b':'..=b'@' | b'['..=b']' | b'{' | b'}');
    !bytes.is_empty() && !has_any(bytes, |byte| !byte.is_ascii_graphic() | is_separator(byte))
}

fn is_visible(bytes: &[u8]) -> bool {
    !has_any(bytes, |byte| byte.is_ascii_control() | (byte == b' '))
}

/// The loop has no early exit, so that the compiler can vectorize it.
fn has_any(bytes: &[u8], is_wanted: impl Fn(u8) -> bool) -> bool {
    bytes.iter().fold(false, |found, &byte| found | is_wanted(byte))
}
