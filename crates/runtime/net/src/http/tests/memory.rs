//! What connections really hold, as the allocator sees it, and who loses when there is too little.

use rustls::version::{TLS12, TLS13};

use super::client::*;
use super::http2::{connected, respond, rig, waiting};
use super::*;

/// Closes every connection, and checks that they had no more memory than the server had counted.
#[track_caller]
fn assert_all_is_counted(mut rig: Rig) {
    let counted = rig.server.buffered_bytes() + rig.server.session_bytes();
    let real: usize = rig.server.connections.drain().map(crate::allocator::weigh).sum();
    assert!(real <= counted, "{real} bytes are held, and {counted} are counted");
}

/// Fills the table of headers with as many fields as it can have.
fn fill_table(client: &mut Client) {
    client.open_with(&[&b"\x82\x86\x84"[..], &b"\x40\x01a\0".repeat(200)].concat(), END_HEADERS | END);
}

#[test]
fn streams_that_are_reset_while_the_window_is_shut_leave_nothing_behind() {
    let mut rig = rig();
    let mut client = Client::silent(&rig);
    client.speaks_http2 = true;
    client.output.extend(PREFACE);
    client.frame(SETTINGS, 0, 0, &[]);
    for _ in 0..30 {
        let (heads, streams) = (client.heads, Vec::from_iter((0..1000).map(|_| client.get("/"))));
        client.until(&mut rig, |client, _| client.heads == heads + streams.len());
        streams.into_iter().for_each(|stream| client.reset(stream));
        client.catch_up(&mut rig);
    }
    assert_all_is_counted(rig);
}

#[test]
fn a_connection_that_is_idle_after_a_burst_of_malformed_streams_holds_only_what_is_counted() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    fill_table(&mut client);
    (0..1800).for_each(|_| _ = client.open_with(&[], END_HEADERS | END));
    client.assert_served(&mut rig);
    assert_all_is_counted(rig);
}

#[test]
fn stalled_streams_and_unfinished_frames_hold_only_what_is_counted() {
    let mut rig = rig();
    let mut client = Client::silent(&rig).greeting(1);
    for _ in 0..1000 {
        client.get("/");
        client.begin_post("{");
    }
    client.catch_up(&mut rig);
    let stream = client.open("GET", "/", &[], END);
    (0..3).for_each(|_| client.frame(CONTINUATION, 0, stream, &encode(&[("a", &"b".repeat(4000))])));
    client.output.pop();
    client.until(&mut rig, |client, _| client.output.is_empty());
    (0..10).for_each(|_| rig.iterate());
    assert_all_is_counted(rig);
}

#[test]
fn an_idle_session_of_tls_holds_only_what_is_counted() {
    for version in [&TLS12, &TLS13] {
        let (mut rig, roots) = with_certificate(rig());
        let mut client = Client::silent(&rig).over_tls(&roots, version, "http/1.1");
        client.output.extend(post("Content-Length: 60000", &"x".repeat(60_000)).bytes());
        client.until(&mut rig, |client, _| client.input.ends_with(b"GET /next "));
        client.output.extend(b"GET /short HTTP/1.1\r\n\r\n");
        client.until(&mut rig, |client, _| client.input.ends_with(b"GET /short "));
        assert_all_is_counted(rig);

        let (mut rig, roots) = with_certificate(self::rig());
        let mut client = Client::silent(&rig).over_tls(&roots, version, "http/1.1");
        client.send();
        rig.run_until(|rig| rig.server.session_bytes() > 0);
        assert_all_is_counted(rig);
    }
}

#[test]
fn a_client_that_only_waits_is_never_closed_for_what_others_have_held() {
    let (mut rig, roots) = with_certificate(rig());
    rig.server.limits.buffered_bytes = 2 << 20;
    let mut honest = Client::new(&rig).over_tls(&roots, &TLS13, "h2");
    let patient = honest.open("POST", "/later", &[], END_HEADERS);
    honest.frame(DATA, END, patient, &[b'x'; 10_000]);
    honest.until(&mut rig, |_, rig| !rig.later.is_empty());
    let mut greedy = Vec::new();
    for _ in 0..40 {
        rig.now += 200 * MILLISECOND;
        let mut client = Client::new(&rig);
        let streams = Vec::from_iter((0..400).map(|_| client.begin_post("")));
        streams.into_iter().for_each(|stream| client.reset(stream));
        greedy.push(client);
        for client in &mut greedy {
            let stream = client.get("/");
            client.until(&mut rig, |client, _| client.answers.contains_key(&stream) || client.is_closed);
        }
    }
    assert_eq!(rig.server.take_abandoned().count(), 0, "the client that waited was cut off");
    rig.server.limits.buffered_bytes = 0;
    rig.iterate();
    rig.server.limits.buffered_bytes = 2 << 20;
    let id = rig.later[0];
    respond(&mut rig, id, "kept");
    assert_eq!(honest.answer(&mut rig, patient), "kept");
}

#[test]
fn new_requests_do_not_make_a_connections_stalled_transfers_younger() {
    let mut rig = rig();
    let [mut hog, mut honest] = [(); 2].map(|()| connected(&mut rig));
    (0..100).for_each(|_| _ = hog.begin_post(&"x".repeat(1000)));
    hog.assert_served(&mut rig);
    rig.now += SECOND;
    let upload = honest.begin_post(&"x".repeat(30_000));
    honest.assert_served(&mut rig);
    rig.now += SECOND;
    hog.assert_served(&mut rig);
    rig.server.limits.buffered_bytes = rig.server.buffered_bytes() - 1;
    hog.until(&mut rig, |client, _| !client.resets.is_empty());
    honest.frame(DATA, END, upload, b"!");
    assert!(honest.answer(&mut rig, upload).ends_with("x!"));
}

#[test]
fn a_new_session_displaces_an_idle_or_stalled_one_and_is_otherwise_turned_away() {
    let (mut rig, roots) = with_certificate(rig());
    let plain = rig.client("");
    let mut stalled = [(); 3].map(|()| Client::silent(&rig).greeting(0));
    stalled.iter_mut().for_each(|client| client.catch_up(&mut rig));
    rig.server.limits.session_bytes = rig.server.session_bytes();
    stalled[1].get("/");
    stalled[2].output.push(0);
    stalled[1..].iter_mut().for_each(Client::send);
    (0..10).for_each(|_| rig.iterate());

    let mut busy = [(); 3].map(|()| {
        rig.now += SECOND;
        let mut client = connected(&mut rig);
        waiting(&mut rig, &mut client, 1);
        client
    });
    stalled.iter_mut().for_each(|client| client.until(&mut rig, |client, _| client.is_closed));

    rig.now += SECOND;
    let (mut clear, mut secure) = (Client::new(&rig), Client::new(&rig).over_tls(&roots, &TLS13, "h2"));
    for client in [&mut clear, &mut secure] {
        client.get("/later");
        client.until(&mut rig, |client, _| client.is_closed);
    }
    assert_eq!((&clear.goodbyes[..], rig.later.len()), (&[(0, 0)][..], 3));
    assert_eq!(rig.server.session_bytes(), rig.server.limits.session_bytes);
    busy.iter_mut().for_each(|client| client.assert_served(&mut rig));
    (&plain).write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert!(rig.read(&plain, "GET / ").starts_with("HTTP/1.1 200"));
}
