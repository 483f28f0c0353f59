//! The responses of external services, and the reasons why one may not resolve its call.

use std::fmt::{Display, Formatter};

use super::{FailedAttempt, Unresolved};

/// What a service has said to one attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallResponse {
    pub status: u16,
    /// Those of the call's `headers` that the response has.
    pub headers: Vec<&'static str>,
    pub body: Vec<u8>,
    /// The seconds that its `Retry-After` asks for, or 0.
    pub retry_after: u32,
}

/// Why an attempt has ended with no response.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NoResponse {
    pub cause: String,
    /// Whether this node stopped waiting for the service to take a connection, or any of the request. A refusal does not
    /// count. The request may still have arrived, so this decides only the order of calls.
    pub is_unsent: bool,
    /// Whether no byte of the request was written, or the service has promised to ignore it. Such an attempt puts the call in
    /// no doubt.
    pub has_not_left: bool,
    /// As in a [`CallResponse`], if the head of one was read.
    pub retry_after: u32,
}

impl From<&str> for NoResponse {
    fn from(cause: &str) -> NoResponse {
        NoResponse { cause: cause.into(), ..NoResponse::default() }
    }
}

impl CallResponse {
    pub fn without_headers(status: u16, body: impl Into<Vec<u8>>) -> CallResponse {
        CallResponse { status, headers: Vec::new(), body: body.into(), retry_after: 0 }
    }
}

/// A test of a response's status and body.
type Test<T> = fn((u16, &[u8])) -> T;

/// What may keep a response that fits an answer from counting. Headers are not logged, so these are tested only when a
/// response arrives: never in a replay, and never on what an operator gives.
pub struct Provisos {
    pub is_excluded: Test<bool>,
    /// Every header that `header_needed` can give, as `name: value` in lower case.
    pub headers: &'static [&'static str],
    /// The header without which a response does not count, once an earlier attempt may have been sent.
    pub header_needed: Test<Option<&'static str>>,
    /// What operators may be shown of a body that has not counted, given the service's secrets.
    pub gist: fn(&[u8], &[&str]) -> String,
}

impl Provisos {
    pub const NONE: Provisos =
        Provisos { is_excluded: |_| false, headers: &[], header_needed: |_| None, gist: |_, _| String::new() };
}

impl Display for FailedAttempt {
    fn fmt(&self, out: &mut Formatter) -> std::fmt::Result {
        write!(out, "{}", self.reason)?;
        if !self.detail.is_empty() {
            write!(out, " ({})", self.detail)?;
        }
        if self.retry_after > 0 {
            write!(out, ", and was asked to wait {} s", self.retry_after)?;
        }
        Ok(())
    }
}

impl Display for Unresolved {
    fn fmt(&self, out: &mut Formatter) -> std::fmt::Result {
        match self {
            Unresolved::NoResponse => write!(out, "no response"),
            Unresolved::FitsNoAnswer { status } => write!(out, "{status}, in a response that fits no `answer`"),
            Unresolved::Excluded { status } => write!(out, "{status}, in a response that an `unless` excludes"),
            Unresolved::LacksHeader { status } => {
                write!(out, "{status}, without the header that this answer needs when in doubt")
            }
        }
    }
}
