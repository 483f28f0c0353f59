//! Any bytes from a client, through the server's parser and an emitted router. The first byte says how finely the
//! network cuts up the rest, which must make no difference.

#![no_main]

use std::rc::Rc;

use becalm_node::{Coroutine, Cx, MAX_BODY, Next, Part, Request};
use becalm_net::http::parse::{Parsed, Parser};
use libfuzzer_sys::fuzz_target;

#[allow(dead_code)]
mod echo {
    include!(concat!(env!("OUT_DIR"), "/echo.rs"));
}

const MAX_HEAD: usize = 16 << 10;

fuzz_target!(|bytes: &[u8]| {
    let Some((&cut, bytes)) = bytes.split_first() else { return };
    // Each piece has the head parsed again, so a long input is cut more coarsely.
    let piece = 1 + usize::from(cut) + bytes.len() / 64;
    assert_eq!(serve(bytes, usize::MAX), serve(bytes, piece));
});

/// Each request with its answer; and then `malformed`, if something was.
fn serve(bytes: &[u8], piece: usize) -> Vec<String> {
    let (mut parser, mut buffer, mut served) = (Parser::default(), Vec::new(), Vec::new());
    for piece in bytes.chunks(piece) {
        buffer.extend_from_slice(piece);
        let mut rest = &buffer[..];
        loop {
            match parser.parse(&mut rest, |request, _| answer(request)) {
                Parsed::Request(mode, answer) => served.push(format!("{mode:?} {answer}")),
                Parsed::Unfinished { .. } => break,
                Parsed::Malformed(_) => return [served, vec!["malformed".into()]].concat(),
            }
        }
        assert!(rest.len() < MAX_HEAD && parser.held() <= MAX_HEAD + 2 * MAX_BODY, "a connection holds too much");
        buffer = rest.to_vec();
    }
    served
}

fn answer(request: Request) -> String {
    let Part::Gateway { route } = echo::GATEWAY.part else { unreachable!() };
    let cx = Cx::new(Rc::from(["t".to_owned()]));
    let reply = match route(cx.clone(), &request).map(|routed| Coroutine::new(cx, routed.flow).resume(None)) {
        Ok(Next::Reply(reply) | Next::RuntimeError(reply)) | Err(reply) => reply,
        Ok(Next::Perform(..)) => unreachable!("there is no state"),
    };
    let body: serde_json::Value = serde_json::from_slice(&reply.body).expect("every answer is JSON");
    format!("{request:?} {} {body}", reply.status)
}
