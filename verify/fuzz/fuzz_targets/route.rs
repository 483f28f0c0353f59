//! Any request through an emitted gateway, judged by the reference interpreter.
//!
//! They may differ in two ways. The gateway refuses a field that is given twice, and judges each value under a repeated
//! key. And it skips unknown fields unread, where the interpreter refuses one that is too deep or has a bad number.

#![no_main]

use std::rc::Rc;
use std::sync::LazyLock;

use becalm_interpret::{Context, Event, HttpRequest};
use becalm_node::{Coroutine, Cx, MAX_BODY, Next, Part, Request};
use libfuzzer_sys::fuzz_target;
use serde_json::Value as Json;

#[allow(dead_code)]
mod echo {
    include!(concat!(env!("OUT_DIR"), "/echo.rs"));
}

static PROGRAM: LazyLock<becalm_ir::Program> =
    LazyLock::new(|| becalm_resolve::resolve(include_str!("../echo.calm")).unwrap());
const TOKEN: &str = "t";

// The body is also the `Authorization` header, so that one input has both.
fuzz_target!(|bytes: &[u8]| {
    let mut words = bytes.splitn(3, |&byte| byte == b' ');
    let [method, target, body] = [(); 3].map(|()| words.next().unwrap_or_default());
    let (Ok(method), Ok(target)) = (str::from_utf8(method), str::from_utf8(target)) else { return };
    let ours = emitted(Request {
        method,
        target,
        authorization: Some(body),
        body: (body.len() <= MAX_BODY).then_some(body),
        ..Request::default()
    });
    let meant = interpreted(HttpRequest { method, target, authorization: str::from_utf8(body).ok(), body });
    match (ours.0, meant.0, serde_json::from_slice::<Json>(body)) {
        _ if target.starts_with("/healthz") => {}
        (200, 200, _) => assert_eq!(ours, meant),
        (200, 400, Err(_)) => assert!(serde_json::from_slice::<serde::de::IgnoredAny>(body).is_ok()),
        (400, 200, Ok(json)) => assert!(members(&json) < colons(body), "{ours:?}"),
        _ => assert_eq!((ours.0, &ours.1["code"]), (meant.0, &meant.1["code"])),
    }
});

fn emitted(request: Request) -> (u16, Json) {
    let Part::Gateway { route } = echo::GATEWAY.part else { unreachable!() };
    let cx = Cx::new(Rc::from([TOKEN.to_owned()]));
    match route(cx.clone(), &request).map(|routed| Coroutine::new(cx, routed.flow).resume(None)) {
        Ok(Next::Reply(reply) | Next::RuntimeError(reply)) | Err(reply) => {
            (reply.status, serde_json::from_slice(&reply.body).unwrap())
        }
        Ok(Next::Perform(..)) => unreachable!("there is no state"),
    }
}

fn interpreted(request: HttpRequest) -> (u16, Json) {
    let context = Context { program: &PROGRAM, settings: &[TOKEN.into()] };
    match context.route(request).map(|routed| Event::start(context, routed).next().clone()) {
        Ok(becalm_interpret::Next::Answer(answer)) | Err(answer) => (answer.status, answer.body),
        Ok(_) => unreachable!("there is no state"),
    }
}

/// Counts the members of all the objects in `json`, from which repeated keys have been dropped.
fn members(json: &Json) -> usize {
    match json {
        Json::Array(items) => items.iter().map(members).sum(),
        Json::Object(object) => object.len() + object.values().map(members).sum::<usize>(),
        _ => 0,
    }
}

/// Those outside strings: one for each member that was written.
fn colons(json: &[u8]) -> usize {
    let json = String::from_utf8_lossy(json).replace(r"\\", "").replace(r#"\""#, "");
    json.split('"').step_by(2).map(|outside| outside.matches(':').count()).sum()
}
