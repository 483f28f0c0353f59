//! What a client is told.

use serde_json::{Value as Json, json};

use crate::Fault;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub status: u16,
    pub body: Json,
    /// Whether this is how the runtime ends an event that has done nothing: at a runtime error, or by a cancellation. It is
    /// false of a program's own error, however that is worded.
    pub denies_effects: bool,
}

impl Answer {
    pub fn new(status: u16, body: Json) -> Answer {
        Answer { status, body, denies_effects: false }
    }

    /// A problem document (RFC 9457).
    pub fn problem(status: u16, code: &str, detail: &str) -> Answer {
        Answer::new(status, json!({ "status": status, "code": code, "detail": detail }))
    }

    /// The answer for an event that is still running when its client's time limit has passed.
    pub fn unknown() -> Answer {
        Answer::problem(504, "unknown", "The request could not be settled in time. Send it again to learn the outcome.")
    }

    /// The answer for an event that stopped short after it had stored something, where a refusal would be untrue.
    pub fn partly_done() -> Answer {
        let detail = "Some of this request may have taken effect, and the rest could not be done.";
        Answer::problem(500, "partly_done", detail)
    }

    /// The answer for a repeat whose own has expired or been erased. It says nothing of what the workflow did.
    pub fn gone() -> Answer {
        Answer::problem(410, "expired", "This request's identity has expired, and cannot be used again.")
    }

    /// The answer for a workflow with no lasting effect that an operator has ended.
    pub fn cancelled() -> Answer {
        let detail = "An operator cancelled this request while it was waiting.";
        Answer { denies_effects: true, ..Answer::problem(409, "cancelled", detail) }
    }

    /// The `code` of a problem document.
    pub fn code(&self) -> Option<&str> {
        self.body["code"].as_str().filter(|_| self.status >= 300)
    }

    /// Whether the status allows the body to be sent.
    pub fn has_content(&self) -> bool {
        !matches!(self.status, 204 | 205)
    }

    pub fn headers(&self) -> &'static [(&'static str, &'static str)] {
        const PROBLEM: (&str, &str) = ("content-type", "application/problem+json");
        match self.status {
            _ if !self.has_content() => &[],
            ..300 => &[("content-type", "application/json")],
            401 => &[PROBLEM, ("www-authenticate", "Bearer")],
            503 => &[PROBLEM, ("retry-after", "1")],
            _ => &[PROBLEM],
        }
    }
}

impl From<Fault> for Answer {
    fn from(fault: Fault) -> Answer {
        let detail = match fault {
            Fault::Overflow => "A number does not fit in 64 bits.",
            Fault::DivisionByZero => "A number was divided by zero.",
            Fault::NegativeAmount => "An amount is negative.",
            Fault::BadAddress => "A text in this request cannot be part of the address of an external call.",
            Fault::BadCursor => "The cursor is not the `next` of a page.",
            Fault::OverBudget => "This request needs more work or memory than one request may use.",
            Fault::Expired => "What this request names has expired, and cannot be used again.",
        };
        let (status, code) = if fault == Fault::Expired { (410, "expired") } else { (422, "out_of_range") };
        Answer { denies_effects: true, ..Answer::problem(status, code, detail) }
    }
}
