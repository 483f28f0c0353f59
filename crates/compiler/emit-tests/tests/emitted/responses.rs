//! A response whose body has been lost or abridged must mean what the whole one would have.

use becalm_data::{Encoder, Text};
use becalm_emit_tests::answers::{GATEWAY, ROLES};
use becalm_interpret::{Objection, Response};
use becalm_node::{Coroutine, Cx, Next, Op, Part, Request, UNKNOWN_BODY};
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

#[test]
fn a_response_that_fits_only_the_wider_range_of_a_later_answer_can_be_read_from_the_journal() {
    let mut twins = twins!(answers);
    twins.post("/pay/a", json!({}));
    let abridge = twins.emitted.abridger.expect("it made a call");
    let Some((_, Op::Call { resolves, .. })) = twins.emitted.performed.pop() else { panic!("it made no call") };
    let logged = |length| abridge(402, json!({"error": "x".repeat(length)}).to_string().as_bytes());
    assert!(resolves(402, &logged(64).unwrap()));
    assert_eq!(logged(65), None);
}

#[test]
fn a_later_answer_ends_a_call_at_an_old_address_only_if_its_workflow_began_with_that_answer() {
    let (Part::Gateway { route }, Part::Role { workflows, .. }) = (GATEWAY.part, ROLES[0].part) else { panic!() };
    let at = |url: &str| Cx::new([url.to_owned()].into());
    let request =
        Request { method: "POST", target: "/pay/a", authorization: None, body: Some(b"{}"), ..Request::default() };
    let gateway = at("http://old");
    let flow = route(gateway.clone(), &request).unwrap().flow;
    let Next::Perform(_, Op::Once { event: with, .. }) = Coroutine::new(gateway, flow).resume(None) else { panic!() };
    let without = Encoder::default().put(&Text::from("http://old")).put(&true).finish();
    let ends = |event: &[u8], url| {
        let leader = at(url);
        let mut workflow = Coroutine::new(leader.clone(), workflows[0].2(leader, event));
        workflow.resume(None);
        workflow.abridger().unwrap()(402, br#"{"error":"no"}"#).is_some()
    };
    assert!(ends(&with, "http://old") && ends(&with, "http://new") && ends(&without, "http://old"));
    assert!(!ends(&without, "http://new"));
}

#[test]
fn provisos_are_those_of_the_first_answer_that_fits_and_a_runtime_error_in_one_lets_nothing_count() {
    let mut twins = twins!(provisos);
    twins.post("/pay/a", json!({"lines": [], "tags": []}));
    let (provisos, call) = (twins.emitted.provisos.unwrap(), twins.reference.last_call.take().unwrap());
    assert_eq!(provisos.headers, ["replayed: true", "saved: yes"]);
    let replayed = Some("replayed: true");
    for (status, body, is_excluded, header) in [
        (200, json!({"load": 99}), false, None),
        (400, json!({"kind": "final", "load": 99}), false, None),
        (400, json!({"kind": "x"}), false, replayed),
        (400, json!({"kind": "x", "load": 1}), false, replayed),
        (400, json!({"kind": "x", "load": 99}), true, replayed),
        (400, json!({"kind": "x", "load": 0}), true, replayed),
        (400, json!({"kind": "x", "code": 1}), false, None),
        (400, json!({"kind": "x", "code": 0}), false, replayed),
        (400, json!({"kind": "x", "code": "1"}), false, replayed),
        (402, json!({"kind": "x", "code": 1}), false, Some("saved: yes")),
        (409, json!({}), false, None),
        (409, json!({"again": false}), true, None),
    ] {
        let text = body.to_string().into_bytes();
        let response = (status, &text[..]);
        assert_eq!(
            ((provisos.is_excluded)(response), (provisos.header_needed)(response)),
            (is_excluded, header),
            "{body}"
        );
        let judge = |headers: &[(&str, &str)], is_in_doubt| {
            let headers = headers.iter().map(|&(name, value)| (name.into(), value.into())).collect();
            call.judge(twins.reference.context, &Response { status, headers, body: text.clone() }, is_in_doubt).err()
        };
        let excluded = is_excluded.then_some(Objection::Excluded);
        assert_eq!(judge(&[], false), excluded, "{body}");
        assert_eq!(judge(&[("REPLAYED", " True"), ("saved", "yes")], true), excluded, "{body}");
        let lacking = header.map(|it| Objection::LacksHeader(it.into()));
        assert_eq!(judge(&[("replayed", "false")], true), excluded.or(lacking), "{body}");
    }
    let Some((_, Op::Call { resolves, .. })) = twins.emitted.performed.pop() else { panic!("it made no call") };
    assert!(resolves(200, UNKNOWN_BODY) && !resolves(409, UNKNOWN_BODY), "what was lost may have excluded it");
}

#[test]
fn a_form_has_the_fields_of_records_and_the_items_of_lists_in_brackets() {
    let mut twins = twins!(provisos);
    let lines = json!([{"name": "a]&b=", "sizes": [7, 8]}, {"name": "c", "sizes": [], "note": "d"}]);
    twins.post("/pay/a", json!({"lines": lines, "tags": ["y", "x"], "to": {"city": "e"}}));
    let Some((_, Op::Call { call, .. })) = twins.emitted.performed.pop() else { panic!("it made no call") };
    let expected = "amount=5&lines[0][name]=a%5D%26b%3D&lines[0][sizes][0]=7&lines[0][sizes][1]=8&lines[1][name]=c&\
                    lines[1][note]=d&tags[0]=x&tags[1]=y&to[city]=e&methods[enabled]=true";
    let expected = expected.replace('[', "%5B").replace(']', "%5D");
    assert_eq!(String::from_utf8_lossy(&call.body), expected);
    assert_eq!(twins.reference.last_call.unwrap().body, expected);
}
