//! Where a call goes, and its bytes in HTTP/1.1.

use becalm_node::Call;
use http::Uri;

use super::{Failure, Headers};

pub struct Request {
    pub idempotency_key: String,
    pub call: Call,
    pub wanted: Headers,
}

/// What calls must have in common to share a connection.
pub struct Origin<Host = String> {
    pub has_tls: bool,
    /// An IPv6 address has no brackets here.
    pub host: Host,
    pub port: u16,
}

impl Origin<&str> {
    pub fn of(uri: &Uri) -> Result<Origin<&str>, Failure> {
        let has_tls = match uri.scheme_str() {
            Some("http") => false,
            Some("https") => true,
            _ => return Err("the address does not begin with http:// or https://".into()),
        };
        if has_a_bad_port(uri) {
            return Err("the address has a port that is not a number from 0 to 65535".into());
        }
        let host = uri.host().filter(|host| !host.is_empty()).ok_or("the address has no host")?;
        Ok(Origin { has_tls, host: host.trim_matches(['[', ']']), port: uri.port_u16().unwrap_or(usual_port(uri)) })
    }
}

impl Request {
    /// Fails if a value would not stay within its header.
    pub fn check_headers(&self) -> Result<(), Failure> {
        let values = [&self.idempotency_key, self.call.content_type, self.call.bearer.as_deref().unwrap_or_default()];
        if values.iter().any(|value| value.bytes().any(|byte| byte.is_ascii_control() && byte != b'\t')) {
            return Err("a header would have a control character".into());
        }
        Ok(())
    }

    pub fn encode(&self, uri: &Uri, bytes: &mut Vec<u8>) {
        let (call, mut number) = (&self.call, itoa::Buffer::new());
        let mut put = |parts: &[&str]| parts.iter().for_each(|part| bytes.extend_from_slice(part.as_bytes()));
        put(&[call.method, " ", uri.path()]);
        if let Some(query) = uri.query() {
            put(&["?", query]);
        }
        put(&[" HTTP/1.1\r\nhost: ", uri.host().unwrap_or_default()]);
        if let Some(port) = uri.port_u16().filter(|&port| port != usual_port(uri)) {
            put(&[":", number.format(port)]);
        }
        put(&["\r\naccept-encoding: identity\r\nidempotency-key: ", &self.idempotency_key, "\r\n"]);
        for (name, usual) in [("user-agent", "becalm"), ("content-type", call.content_type)] {
            if !usual.is_empty() && !call.has_header(name) {
                put(&[name, ": ", usual, "\r\n"]);
            }
        }
        // A method that usually has a body gives even a length of 0, or some services answer 411.
        if !call.content_type.is_empty() || !matches!(call.method, "GET" | "DELETE") {
            put(&["content-length: ", number.format(call.body.len()), "\r\n"]);
        }
        call.write_headers(bytes);
        bytes.extend_from_slice(b"\r\n");
        bytes.extend_from_slice(&call.body);
    }
}

fn usual_port(uri: &Uri) -> u16 {
    if uri.scheme_str() == Some("https") { 443 } else { 80 }
}

/// The library takes such a port for none, which would send the call and its secret to the scheme's usual one.
pub fn has_a_bad_port(uri: &Uri) -> bool {
    let after_host = uri.authority().and_then(|it| it.as_str().rsplit('@').next()?.strip_prefix(it.host()));
    after_host.is_some_and(|it| it.len() > 1) && uri.port().is_none()
}
