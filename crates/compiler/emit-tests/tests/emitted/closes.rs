//! A `close` looks again before it goes on, since another may at the same time have been shown a different element.

use becalm_emit_tests::poll::GATEWAY;
use becalm_node::{Coroutine, Cx, Facts, Next, Op, Outcome, Part, Request};
use serde_json::json;

use crate::twins;

/// The ballots of a poll in which one voter has made these choices.
fn ballots(choices: &[&str]) -> Facts {
    let mut poll = twins!(poll);
    choices.iter().for_each(|choice| _ = poll.post("/polls/p/votes", json!({ "voter": "ada", "choice": choice })));
    poll.emitted.facts.into_values().next().unwrap_or_default()
}

/// The status of the poll's result, if its reads find these choices one after another.
fn result(reads: &[&[&str]]) -> u16 {
    let (Part::Gateway { route }, cx) = (GATEWAY.part, Cx::new([].into())) else { unreachable!() };
    let body = Some(&br#"{"roll": ["ada"]}"#[..]);
    let routed = route(
        cx.clone(),
        &Request { method: "POST", target: "/polls/p/result", authorization: None, body, ..Request::default() },
    );
    let (mut flow, mut reads, mut outcome) = (Coroutine::new(cx, routed.unwrap().flow), reads.iter(), None);
    loop {
        outcome = Some(match flow.resume(outcome) {
            Next::Reply(reply) | Next::RuntimeError(reply) => return reply.status,
            Next::Perform(_, Op::Poll) => Outcome::Done,
            Next::Perform(..) => Outcome::Facts(vec![ballots(reads.next().expect("it reads no more than this"))]),
        });
    }
}

#[test]
fn an_element_that_the_first_read_missed_is_a_conflict() {
    assert_eq!(result(&[&["soup"], &["soup", "stew"]]), 409);
    assert_eq!(result(&[&[], &[], &["soup"], &["soup", "stew"]]), 409);
    assert_eq!(result(&[&["soup", "stew"]]), 409);
    assert_eq!(result(&[&[], &["soup"], &["soup"]]), 200);
}

#[test]
fn both_forms_spend_the_same_on_each_read() {
    let mut poll = twins!(poll);
    poll.post("/polls/p/votes", json!({ "voter": "ada", "choice": "soup" }));
    let passage = poll.post("/polls/p/result", json!({ "roll": ["ada"] }));
    assert_eq!((passage.status, passage.spent.len()), (200, 3));
}
