//! An event sees the settings that its gateway had, whatever those of the node that goes on with it.

use std::rc::Rc;

use becalm_data::Value;
use becalm_emit_tests::settings::{GATEWAY, ROLES};
use becalm_node::{Bytes, Coroutine, Cx, Next, Op, Outcome, Part, Request};

fn with_settings(values: [&str; 6]) -> Cx {
    Cx::new(Rc::from(values.map(String::from)))
}

#[test]
fn a_workflow_and_its_fold_take_only_secrets_from_their_own_node() {
    let (Part::Gateway { route }, Part::Role { workflows, folds, .. }) = (GATEWAY.part, ROLES[0].part) else {
        panic!()
    };
    let gateway = with_settings(["1", "100", "http://old", "usd", "hello", "old key"]);
    let request = Request {
        method: "POST",
        target: "/pay/a",
        authorization: None,
        body: Some(br#"{"amount":70}"#),
        ..Request::default()
    };
    let flow = route(gateway.clone(), &request).unwrap().flow;
    let Next::Perform(_, Op::Once { event, .. }) = Coroutine::new(gateway, flow).resume(None) else { panic!() };

    let leader = with_settings(["5", "50", "http://new", "eur", "goodbye", "new key"]);
    let mut workflow = Coroutine::new(leader.clone(), workflows[0].2(leader, &event));
    let Next::Perform(_, Op::Fold { event, .. }) = workflow.resume(None) else { panic!("it took the other branch") };
    let after = folds[0].2(None, &event).unwrap();
    assert_eq!(i64::from_bytes(&after), 2);

    let folded = Outcome::Folded { before: None, after };
    let Next::Perform(_, Op::Call { call, .. }) = workflow.resume(Some(folded)) else { panic!() };
    assert_eq!((&*call.url, &call.body[..]), ("http://old/charge", &b"amount=70&currency=usd"[..]));
    assert_eq!(call.bearer.as_deref(), Some("new key"));

    let paid = Outcome::Response { status: 200, body: Bytes::default() };
    let Next::Reply(reply) = workflow.resume(Some(paid)) else { panic!() };
    assert_eq!(&reply.body[..], br#""hello 2""#);
}
