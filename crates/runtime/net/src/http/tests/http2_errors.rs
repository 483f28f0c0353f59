//! Frames that RFC 9113 forbids get the error that it names, so that their sender does not wait for ever.

use super::client::*;
use super::http2::{connected, rig, waiting};

const PRIORITY: u8 = 2;
const PROTOCOL_ERROR: u32 = 1;
const FLOW_CONTROL_ERROR: u32 = 3;
const STREAM_CLOSED: u32 = 5;
const FRAME_SIZE_ERROR: u32 = 6;
const GET: &[u8] = b"\x82\x86\x84";
const ONE: &[u8] = &[0, 0, 0, 1];

#[test]
fn a_frame_that_is_a_connection_error_gets_a_goaway_with_its_code() {
    for (kind, stream, payload, code) in [
        (HEADERS, 3, GET, PROTOCOL_ERROR),
        (HEADERS, 5, GET, PROTOCOL_ERROR),
        (DATA, 7, ONE, PROTOCOL_ERROR),
        (DATA, 2, ONE, PROTOCOL_ERROR),
        (RST_STREAM, 7, ONE, PROTOCOL_ERROR),
        (WINDOW_UPDATE, 7, ONE, PROTOCOL_ERROR),
        (PRIORITY, 0, &[0; 5], PROTOCOL_ERROR),
        (PRIORITY, 5, ONE, FRAME_SIZE_ERROR),
        (GOAWAY, 0, ONE, FRAME_SIZE_ERROR),
    ] {
        let mut rig = rig();
        let mut client = connected(&mut rig);
        client.frame(HEADERS, END_HEADERS | END, 5, GET);
        client.answer(&mut rig, 5);
        client.frame(kind, END_HEADERS | END, stream, payload);
        client.until(&mut rig, |client, _| client.is_closed);
        assert_eq!((client.goodbyes, rig.handled.len()), (vec![(5, code)], 1), "{kind} on {stream}");
    }
}

#[test]
fn a_connection_must_begin_with_settings() {
    let mut rig = rig();
    let mut client = Client::silent(&rig);
    (client.speaks_http2, client.output) = (true, PREFACE.into());
    client.get("/");
    client.until(&mut rig, |client, _| client.is_closed || client.heads > 0);
    assert_eq!(client.goodbyes, [(0, PROTOCOL_ERROR)]);
}

#[test]
fn settings_may_not_overflow_the_window_of_a_stream() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let stream = waiting(&mut rig, &mut client, 1)[0];
    client.frame(WINDOW_UPDATE, 0, stream, ONE);
    client.frame(SETTINGS, 0, 0, &[0, 4, 0x7f, 0xff, 0xff, 0xff]);
    client.until(&mut rig, |client, _| client.is_closed);
    assert_eq!(client.goodbyes, [(stream, FLOW_CONTROL_ERROR)]);
}

#[test]
fn data_after_the_end_of_its_stream_is_refused_unless_it_may_have_crossed_a_reset() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let malformed = client.open("POST", "/", &[("connection", "close")], END_HEADERS);
    client.data(malformed, "{}");
    client.frame(HEADERS, END_HEADERS | END, malformed, &encode(&[("trailer", "1")]));
    let ended = client.get("/");
    client.answer(&mut rig, ended);
    client.data(ended, "{}");
    client.assert_served(&mut rig);
    assert_eq!(Vec::from_iter(client.resets), [(malformed, PROTOCOL_ERROR), (ended, STREAM_CLOSED)]);
}
