//! The bodies of webhooks, which may be far longer than others.

use becalm_node::MAX_SIGNED_BODY;

use super::client::*;
use super::http2::connected;
use super::*;

const SIGNATURE: &str = "x-hub-signature-256";

#[test]
fn over_http1_a_signed_body_may_have_megabytes() {
    for size in [MAX_BODY + 1, MAX_SIGNED_BODY, MAX_SIGNED_BODY + 1] {
        let body = "x".repeat(size);
        let chunks = format!("{size:x}\r\n{body}\r\n0\r\n\r\n");
        for (framing, sent) in [(format!("Content-Length: {size}"), &body), (CHUNKED.into(), &chunks)] {
            let (wire, mut parser) = (post(&format!("{framing}\r\n{SIGNATURE}: a"), sent), Parser::default());
            let taken = wire.as_bytes().chunks(60_000).find_map(|mut piece| {
                assert!(parser.held() <= 3 * MAX_BODY + size + size / 4);
                match parser.parse(&mut piece, |request, _| request.body.map(<[u8]>::len)) {
                    Parsed::Request(_, length) => Some(length),
                    _ => None,
                }
            });
            assert_eq!(taken, Some((size <= MAX_SIGNED_BODY).then_some(size)));
        }
    }
}

#[test]
fn over_http2_too_and_bodies_that_never_end_stay_within_the_memory() {
    let mut rig = Rig { now: Time(100 * SECOND), ..Rig::new(100, 1 << 20) };
    let (mut client, piece) = (connected(&mut rig), "x".repeat(30_000));
    let streams = [(); 5].map(|()| {
        let stream = client.open("POST", "/p", &[(SIGNATURE, "a")], END_HEADERS);
        for _ in 0..10 {
            client.data(stream, &piece);
            client.assert_served(&mut rig);
            assert!(rig.server.buffered_bytes() <= 1 << 20);
        }
        rig.now += 100 * MILLISECOND;
        stream
    });
    assert!(client.resets.contains_key(&streams[0]));
    client.frame(DATA, END, streams[4], b"");
    assert!(client.answer(&mut rig, streams[4]) == format!("POST /p {}", piece.repeat(10)));
}
