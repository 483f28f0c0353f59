//! A response whose body has been lost or abridged must mean what the whole one would have.

use becalm_node::{Op, UNKNOWN_BODY};
use serde_json::json;

use crate::twins;

#[test]
fn an_unknown_body_fits_only_an_answer_that_the_status_decides() {
    let mut twins = twins!(answers);
    twins.emitted.response = b"{}".into();
    twins.reference.response = b"{}".into();
    twins.post("/pay/a", json!({}));
    let Some((_, Op::Call { resolves, .. })) = twins.emitted.performed.pop() else { panic!("it made no call") };
    for (status, is_decided) in [(200, false), (201, false), (202, true)] {
        assert!(resolves(status, b""));
        assert_eq!(resolves(status, UNKNOWN_BODY), is_decided, "{status}");
    }
}

#[test]
fn a_response_is_abridged_to_what_is_read_unless_it_would_then_fit_another_answer() {
    let mut twins = twins!(answers);
    twins.post("/pay/a", json!({}));
    let abridge = twins.emitted.abridger.expect("it made a call");
    let body = json!({"error": "no funds", "detail": "x".repeat(1000)}).to_string();
    let abridged = |status| abridge(status, body.as_bytes()).map(|it| String::from_utf8(it).unwrap());
    assert_eq!(abridged(201).unwrap(), r#"{"error":"no funds"}"#);
    assert_eq!(abridged(202).unwrap(), "{}");
    assert_eq!(abridged(200), None, "it resolves nothing");
    assert_eq!(abridged(203), None, "without its error it would say `paid`");
}
