//! What one client of HTTP/2 can do to the others: on a balancer's connection, and on other connections.

use super::client::*;
use super::http2::{connected, respond, rig, waiting};
use super::*;

/// Lets one client of a balancer misbehave while another waits for an answer, which must still come.
#[track_caller]
fn beside_a_waiting_client(misbehave: impl FnOnce(&mut Rig, &mut Client)) {
    let mut rig = rig();
    let mut balancer = connected(&mut rig);
    let patient = waiting(&mut rig, &mut balancer, 1)[0];
    misbehave(&mut rig, &mut balancer);
    balancer.assert_served(&mut rig);
    let id = rig.later[0];
    respond(&mut rig, id, "at last");
    assert_eq!((balancer.answer(&mut rig, patient), balancer.goodbyes.len()), ("at last".into(), 0));
    assert!(rig.handled.iter().all(|(_, target)| ["/later", "/still"].contains(&target.as_str())));
}

#[track_caller]
fn assert_refused(rig: &mut Rig, client: &mut Client, stream: u32, status: u16) {
    let answer = client.answer(rig, stream);
    assert!(answer.starts_with(&format!(r#"{{"status":{status}"#)), "{answer}");
}

const BAD_FIELDS: [(&str, &str); 6] =
    [("x", "a\x01b"), ("x", "\x7f"), ("x", "\0"), ("x", "a\r\nb"), ("a b", "c"), ("", "d")];

#[test]
fn a_bad_header_or_trailer_fails_only_its_own_request() {
    for field in BAD_FIELDS {
        beside_a_waiting_client(|rig, balancer| {
            let stream = balancer.open("GET", "/", &[field], END_HEADERS | END);
            assert_refused(rig, balancer, stream, 400);
            let stream = balancer.begin_post("{}");
            balancer.frame(HEADERS, END_HEADERS | END, stream, &encode(&[field]));
            assert_refused(rig, balancer, stream, 400);
        });
    }
}

#[test]
fn a_target_or_a_method_that_http1_refuses_is_refused() {
    for (method, target) in
        [("DELETE", "/a#/../b"), ("GET", "/a?b#"), ("GET", "/a b"), ("GET", "a"), ("G T", "/"), ("GET", "")]
    {
        beside_a_waiting_client(|rig, balancer| {
            let stream = balancer.open(method, target, &[], END_HEADERS | END);
            assert_refused(rig, balancer, stream, 400);
        });
    }
}

#[test]
fn a_head_of_several_frames_that_is_far_too_large_fails_only_its_own_request() {
    beside_a_waiting_client(|rig, balancer| {
        let stream = balancer.open("GET", "/", &[], END);
        for flags in [0, 0, 0, 0, 0, 0, END_HEADERS] {
            balancer.frame(CONTINUATION, flags, stream, &encode(&[("a", &"b".repeat(16_000))]));
        }
        assert_refused(rig, balancer, stream, 431);
    });
}

#[test]
fn a_head_has_the_same_limits_in_both_versions() {
    let long = "v".repeat(175);
    for (count, value, is_served) in [(99, "v", true), (100, "v", false), (85, &long, true), (95, &long, false)] {
        let mut rig = rig();
        let wire = format!("GET /a HTTP/1.1\r\nHost: localhost\r\n{}\r\n", format!("x: {value}\r\n").repeat(count));
        let old = rig.client(&wire);
        rig.run_until(|_| old.peek(&mut [0]).is_ok());
        assert_eq!(rig.handled.len(), usize::from(is_served), "{count} headers over HTTP/1.1");

        let mut client = connected(&mut rig);
        let stream = client.open("GET", "/a", &[], END);
        for (count, flags) in [(50, 0), (count - 50, END_HEADERS)] {
            client.frame(CONTINUATION, flags, stream, &encode(&vec![("x", value); count]));
        }
        assert_eq!(client.answer(&mut rig, stream) == "GET /a ", is_served, "{count} headers over HTTP/2");
    }
}

/// HTTP/2 lets a client split its one `Cookie` header into a field for each cookie.
#[test]
fn cookies_count_as_one_header() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let stream = client.open("GET", "/a", &[("cookie", "a=b"); 200], END_HEADERS | END);
    assert_eq!(client.answer(&mut rig, stream), "GET /a ");
}

#[test]
fn cookies_and_the_host_take_no_more_of_a_heads_limits_than_over_http1() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let stream = client.open("GET", "/a", &[("host", "localhost")], END);
    client.frame(CONTINUATION, 0, stream, &encode(&[("x", "v"); 98]));
    for flags in [0, 0, END_HEADERS] {
        client.frame(CONTINUATION, flags, stream, &encode(&[("cookie", "abcdefghij=klmnopqrs"); 200]));
    }
    assert_eq!(client.answer(&mut rig, stream), "GET /a ");
}

#[test]
fn the_headers_of_a_refused_or_forgotten_stream_still_enter_the_table() {
    beside_a_waiting_client(|rig, balancer| {
        let (bad_then_path, later_path) = (b"\x82\x86\0\x07:scheme\x01\x01\x44\x06/still", b"\x40\x01a\x01b");
        let refused = balancer.open_with(bad_then_path, END_HEADERS);
        balancer.frame(HEADERS, END_HEADERS | END, refused, later_path);
        let stream = balancer.open_with(b"\x82\x86\xbf", END_HEADERS | END);
        assert_eq!(balancer.answer(rig, stream), "GET /still ");
    });
}

/// The balancer has sent these before it hears of the reset.
#[test]
fn small_frames_and_trailers_on_streams_that_were_reset_are_dropped() {
    beside_a_waiting_client(|rig, balancer| {
        let streams = Vec::from_iter((0..100).map(|_| balancer.begin_post("{")));
        balancer.assert_served(rig);
        rig.now += 11 * SECOND;
        balancer.until(rig, |client, _| client.resets.len() == streams.len());
        for stream in streams {
            (0..500).for_each(|_| balancer.data(stream, "x"));
            balancer.frame(WINDOW_UPDATE, 0, stream, &[0, 0, 0, 1]);
            balancer.frame(HEADERS, END_HEADERS | END, stream, &encode(&[("a", "b")]));
        }
    });
}

/// The two floods are the same on the wire, but for the size of the header that they name.
#[test]
fn headers_are_charged_by_their_size_once_decoded() {
    let [short, long] = [b"\x90", b"\xbe"].map(|name| {
        let mut rig = rig();
        let mut client = connected(&mut rig);
        client.open_with(&[&[0x40][..], &encode(&[(&"a".repeat(4000), "")])[1..]].concat(), END_HEADERS | END);
        client.assert_served(&mut rig);
        client.resets.clear();
        (0..1000).for_each(|_| _ = client.open_with(&name.repeat(4), END_HEADERS | END));
        let (mut seen, mut turns) = (0, 0);
        client.until(&mut rig, |client, _| {
            turns += usize::from(std::mem::replace(&mut seen, client.resets.len()) < seen);
            seen == 1000
        });
        turns
    });
    assert!(short < 10 && long > 20, "they took {short} and {long} iterations");
}

#[test]
fn requests_are_the_same_however_their_frames_are_padded_and_split() {
    let (mut rig, padded, with_priority) = (rig(), 0x08, 0x20);
    for size in [1, 2, 7, 1000] {
        let mut client = Client::new(&rig);
        let stream = client.open_with(b"\x02\0\0\0\0\x10\x83\x86\x04\x02/\0\0", padded | with_priority);
        client.frame(CONTINUATION, END_HEADERS, stream, b"p");
        client.frame(DATA, padded, stream, b"\x03{}\0\0\0");
        client.frame(0x7f, 0, stream, b"of an unknown kind");
        client.frame(HEADERS, END_HEADERS | END, stream, &encode(&[("a", "b")]));
        for piece in std::mem::take(&mut client.output).chunks(size) {
            client.output.extend(piece);
            client.send();
            rig.iterate();
        }
        assert_eq!(client.answer(&mut rig, stream), "POST /p {}");
    }
}

/// Each byte of a conversation is damaged in turn. The server must neither panic nor lose count of its memory.
#[test]
fn damaged_frames_harm_only_their_own_connection() {
    let mut rig = rig();
    let mut bystander = connected(&mut rig);
    let converse = |rig: &Rig| {
        let mut client = Client::silent(rig).greeting(4);
        let stream = client.open_with(b"\x83\x86\x44\x82\x62\xbf", 0);
        client.frame(CONTINUATION, END_HEADERS, stream, b"\x0f\x0d\x012");
        client.frame(DATA, END, stream, b"{}");
        let stream = client.open_with(b"\x82\x86\xbe", END_HEADERS | END);
        client.frame(WINDOW_UPDATE, 0, stream, &[0, 0, 0, 1]);
        client.reset(stream);
        client
    };
    for offset in 0..converse(&rig).output.len() {
        for flip in [0x01, 0x08, 0x20, 0x80, 0xff] {
            let mut client = converse(&rig);
            client.output[offset] ^= flip;
            client.send();
            bystander.assert_served(&mut rig);
            bystander.assert_served(&mut rig);
        }
    }
    rig.run_until(|rig| rig.server.connections.len() == 1);
    assert_eq!(rig.server.buffered_bytes(), 0);
}

#[test]
fn responses_take_turns_at_a_narrow_window() {
    let mut rig = rig();
    let mut client = Client::silent(&rig);
    client.speaks_http2 = true;
    client.output.extend(PREFACE);
    client.frame(SETTINGS, 0, 0, &[0, 4, 0x40, 0, 0, 0]);
    let streams = waiting(&mut rig, &mut client, 2);
    for (id, body) in rig.later.clone().into_iter().zip(["x".repeat(1 << 20), "short".into()]) {
        respond(&mut rig, id, &body);
    }
    client.catch_up(&mut rig);
    assert_eq!(Vec::from_iter(client.answers), [(streams[1], "short".into())]);
}
