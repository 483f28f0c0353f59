//! The rules by which HAProxy lets listed web pages read its own 503 and 504.
//!
//! It answers their preflights itself, since a browser hides from the page any answer to a preflight but a success.

use becalm_cluster::WebOrigin;
use becalm_net::http::origins::{ALLOW_ORIGIN, ANSWER_HEADERS, PREFLIGHT_HEADERS};

pub fn rules(origins: &[WebOrigin]) -> Vec<String> {
    let note = |origin: &WebOrigin| match origin.is_any() {
        true => "http-request set-var(txn.origin) str(*) if { req.fhdr(origin) -m found }".into(),
        false => format!("http-request set-var(txn.origin) req.fhdr(origin) if {{ req.fhdr(origin) -m str {origin} }}"),
    };
    let mut rules = Vec::from_iter(origins.iter().map(note));
    if rules.is_empty() {
        return rules;
    }
    let (is_listed, allow) = ("{ var(txn.origin) -m found }", format!("{ALLOW_ORIGIN} %[var(txn.origin)]"));
    let header = |(name, value): &(&str, &str)| format!("{name} '{value}'");
    let of_preflight = String::from_iter(PREFLIGHT_HEADERS.iter().map(|it| format!(" hdr {}", header(it))));
    // HAProxy ignores the headers of a `return` that has no body.
    let answer = format!("status 200 content-type application/json string {{}} hdr {allow}{of_preflight}");
    rules.push(format!("http-request return {answer} if METH_OPTIONS {is_listed}"));
    let is_lacking = format!("{is_listed} !{{ res.hdr({ALLOW_ORIGIN}) -m found }}");
    let headers = ANSWER_HEADERS.iter().map(header).chain([allow]);
    rules.extend(headers.map(|header| format!("http-after-response set-header {header} if {is_lacking}")));
    rules
}
