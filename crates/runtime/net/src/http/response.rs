//! Encodes HTTP responses.

use std::borrow::Cow;

use http::StatusCode;

use super::heads;
use super::origins::Page;
use super::parse::ResponseMode;

/// Without this a shared cache may keep a response (RFC 9111, 4.2.2), and then serve a read that lacks an acknowledged write.
const CACHE_CONTROL: &str = "no-store";
const JSON: &str = "application/json";

#[derive(Debug)]
pub struct Response<'a> {
    pub status: u16,
    pub(super) content_type: &'static str,
    pub body: Cow<'a, [u8]>,
    /// The name and value of one more header.
    pub header: Option<(&'static str, String)>,
    pub page: Page,
}

/// A body that its client has not made room for. It is kept whole, and sent in pieces.
pub struct UnsentBody {
    bytes: Box<[u8]>,
    sent: usize,
}

impl UnsentBody {
    pub fn new(body: Cow<[u8]>) -> UnsentBody {
        UnsentBody { bytes: body.into_owned().into(), sent: 0 }
    }

    pub fn rest(&self) -> &[u8] {
        &self.bytes[self.sent..]
    }

    pub fn advance(&mut self, sent: usize) {
        self.sent += sent;
    }

    pub fn sent(&self) -> usize {
        self.sent
    }

    /// The memory that the body takes.
    pub fn held(&self) -> usize {
        self.bytes.len()
    }
}

impl<'a> Response<'a> {
    /// Unless the status is 2xx, `body` is a problem document.
    pub fn json(status: u16, body: impl Into<Cow<'a, [u8]>>) -> Response<'a> {
        let content_type = if (200..300).contains(&status) { JSON } else { "application/problem+json" };
        Response { status, content_type, body: body.into(), header: None, page: Page::Absent }
    }

    pub fn text(body: String) -> Response<'a> {
        Response {
            status: 200,
            content_type: "text/plain; version=0.0.4",
            body: body.into_bytes().into(),
            header: None,
            page: Page::Absent,
        }
    }

    /// Text that is sent with no head, and ends its connection. It is for a probe that can send HTTP/1, and not read it.
    pub fn bare(text: String) -> Response<'a> {
        Response { content_type: "", ..Response::text(text) }
    }

    pub(super) fn is_bare(&self) -> bool {
        self.content_type.is_empty()
    }

    /// Makes a problem document. `detail` is not escaped, so it must hold nothing that JSON would need escaped.
    pub fn problem(status: u16, code: &str, detail: &str) -> Response<'a> {
        Response::json(status, format!(r#"{{"status":{status},"code":"{code}","detail":"{detail}"}}"#).into_bytes())
    }

    pub fn readiness(ready: bool) -> Response<'a> {
        if ready { Response::json(200, &b"{}"[..]) } else { Response::problem(503, "refused", "Not ready yet.") }
    }

    /// Whether a response with this status has a body. A client would take one that it does not expect for the start of
    /// the next response.
    pub(super) fn has_body(&self) -> bool {
        !matches!(self.status, 204 | 205 | 304)
    }

    /// Whether its head begins as that of nearly every response does.
    pub(super) fn is_usual(&self) -> bool {
        self.status == 200 && self.content_type == JSON
    }

    /// The status and the headers but for the date and the length, for HTTP/2. That is not offered on the admin port, which
    /// alone sets `header`. The status is written in `digits`.
    pub(super) fn fields<'d>(&self, digits: &'d mut itoa::Buffer) -> impl Iterator<Item = (&'d str, &'d str)> {
        let advice = match self.status {
            503 => Some(("retry-after", "1")),
            401 => Some(("www-authenticate", "Bearer")),
            _ => None,
        };
        let always = [(":status", digits.format(self.status_code().as_u16())), ("cache-control", CACHE_CONTROL)];
        always.into_iter().chain(self.has_body().then_some(("content-type", self.content_type))).chain(advice)
    }

    fn status_code(&self) -> StatusCode {
        StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR)
    }

    /// Encodes the head for HTTP/1.1, up to the body's length.
    pub(super) fn write_start(&self, date: &str, out: &mut Vec<u8>) {
        let mut put = |parts: &[&str]| parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
        let status = self.status_code();
        put(&["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\n"]);
        put(&["Date: ", date, "\r\nCache-Control: ", CACHE_CONTROL, "\r\n"]);
        if self.has_body() {
            put(&["Content-Type: ", self.content_type, "\r\nContent-Length: "]);
        }
    }

    /// Encodes the response for HTTP/1.1.
    pub(super) fn write(&self, mode: ResponseMode, out: &mut Vec<u8>) {
        if self.is_bare() {
            return out.extend_from_slice(&self.body);
        }
        heads::with(|heads| match self.is_usual() {
            true => out.extend_from_slice(&heads.usual_in_http1),
            false => self.write_start(&heads.date, out),
        });
        let mut put = |parts: &[&str]| parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
        let (status, has_body) = (self.status_code(), self.has_body());
        if has_body {
            put(&[itoa::Buffer::new().format(self.body.len()), "\r\n"]);
        }
        match status {
            StatusCode::SERVICE_UNAVAILABLE => put(&["Retry-After: 1\r\n"]),
            // Unlike a 204, this would otherwise last until the connection closed.
            StatusCode::RESET_CONTENT => put(&["Content-Length: 0\r\n"]),
            StatusCode::UNAUTHORIZED => put(&["WWW-Authenticate: Bearer\r\n"]),
            _ => {}
        }
        if let Some((name, value)) = &self.header {
            put(&[name, ": ", value, "\r\n"]);
        }
        self.page.headers().for_each(|(name, value)| put(&[name, ": ", value, "\r\n"]));
        if mode.close {
            put(&["Connection: close\r\n"]);
        } else if mode.old {
            put(&["Connection: keep-alive\r\n"]);
        }
        put(&["\r\n"]);
        if has_body && !mode.head_only {
            out.extend_from_slice(&self.body);
        }
    }
}
