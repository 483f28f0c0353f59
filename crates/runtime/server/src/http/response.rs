//! Encodes HTTP responses.

use std::borrow::Cow;

use http::{HeaderValue, StatusCode, header};

use super::parse::ResponseMode;

#[derive(Debug)]
pub struct Response<'a> {
    pub status: u16,
    content_type: &'static str,
    pub body: Cow<'a, [u8]>,
    /// The name and value of one more header.
    pub header: Option<(&'static str, String)>,
}

impl<'a> Response<'a> {
    /// Unless the status is 2xx, `body` is a problem document.
    pub fn json(status: u16, body: impl Into<Cow<'a, [u8]>>) -> Response<'a> {
        let content_type = if (200..300).contains(&status) { "application/json" } else { "application/problem+json" };
        Response { status, content_type, body: body.into(), header: None }
    }

    pub fn text(body: String) -> Response<'a> {
        Response {
            status: 200,
            content_type: "text/plain; version=0.0.4",
            body: body.into_bytes().into(),
            header: None,
        }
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
        !matches!(self.status, 204 | 304)
    }

    /// The status and the headers, for HTTP/2. That is not offered on the admin port, which alone sets `header`.
    pub(super) fn head(&self) -> http::Response<()> {
        let mut head = http::Response::new(());
        *head.status_mut() = self.status_code();
        let headers = head.headers_mut();
        if self.has_body() {
            headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(self.content_type));
            headers.insert(header::CONTENT_LENGTH, self.body.len().into());
        }
        match self.status {
            503 => headers.insert(header::RETRY_AFTER, HeaderValue::from_static("1")),
            401 => headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            _ => None,
        };
        head
    }

    fn status_code(&self) -> StatusCode {
        StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR)
    }

    /// Encodes the response for HTTP/1.1.
    pub(super) fn write(&self, mode: ResponseMode, out: &mut Vec<u8>) {
        let mut put = |parts: &[&str]| parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
        let (status, has_body) = (self.status_code(), self.has_body());
        put(&["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\n"]);
        if has_body {
            put(&["Content-Type: ", self.content_type, "\r\n"]);
            put(&["Content-Length: ", itoa::Buffer::new().format(self.body.len()), "\r\n"]);
        }
        match status {
            StatusCode::SERVICE_UNAVAILABLE => put(&["Retry-After: 1\r\n"]),
            StatusCode::UNAUTHORIZED => put(&["WWW-Authenticate: Bearer\r\n"]),
            _ => {}
        }
        if let Some((name, value)) = &self.header {
            put(&[name, ": ", value, "\r\n"]);
        }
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
