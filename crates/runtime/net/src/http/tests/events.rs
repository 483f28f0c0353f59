//! Streams of events, and clients that leave them or do not read them.

use super::client::*;
use super::http2::{connected, rig, waiting};
use super::*;
use crate::http::events::{EventStreams, Feed, Told};

/// Lets this many milliseconds pass, in steps of ten.
fn pass(rig: &mut Rig, streams: &mut EventStreams, milliseconds: u64) {
    for _ in 0..milliseconds / 10 {
        rig.now += 10 * MILLISECOND;
        streams.advance(rig.now, &mut rig.server);
        rig.iterate();
    }
}

fn send(rig: &mut Rig, streams: &mut EventStreams, request: usize, event: &str, is_last: bool) {
    streams.send(rig.now, &mut rig.server, rig.later[request], event.into(), is_last);
}

#[test]
fn only_a_reply_that_differs_is_an_event_and_an_error_is_the_last() {
    let (mut feed, at) = (Feed::default(), |seconds| Time(seconds * SECOND));
    assert_eq!(Feed::default().tell(at(0), 404, b"{}"), Told::Error(404, b"{}".into()));
    assert_eq!(feed.tell(at(0), 200, b"[]"), Told::Event(b"data: []\n\n".into()));
    assert_eq!(feed.tell(at(1), 200, b"[]"), Told::Nothing);
    assert_eq!(feed.tell(at(5), 200, b"[]"), Told::Event(b":\n\n".into()));
    assert_eq!(feed.tell(at(5), 201, b"[1]"), Told::Event(b"data: [1]\n\n".into()));
    assert_eq!(feed.tell(at(6), 410, b"{}\n"), Told::LastEvent(b"event: problem\ndata: {}\n\n".into()));
    assert!(matches!(Feed::default().tell(at(0), 200, &vec![b'1'; (1 << 20) + 1]), Told::Error(422, _)));
}

#[test]
fn over_http1_the_last_event_ends_the_connection_and_no_pipelined_request_is_answered() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let client = rig.client("GET /later HTTP/1.1\r\n\r\nGET /next HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    send(&mut rig, &mut streams, 0, "first\n\n", false);
    let head = rig.read(&client, "\r\n\r\n7\r\nfirst\n\n\r\n");
    assert!(head.contains("transfer-encoding: chunked\r\n"), "{head}");
    assert!(head.contains("content-type: text/event-stream\r\n") && !head.contains("length"), "{head}");
    rig.now += 1000 * SECOND;
    rig.iterate();
    send(&mut rig, &mut streams, 0, "last\n\n", true);
    assert_eq!(rig.read(&client, CLOSED), "6\r\nlast\n\n\r\n0\r\n\r\n");
    assert_eq!((rig.handled.len(), rig.server.take_abandoned().count()), (1, 0));
}

#[test]
fn over_http2_an_event_waits_for_room_beside_other_requests() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let mut client = Client::silent(&rig).greeting(1000);
    let (stream, long) = (waiting(&mut rig, &mut client, 1)[0], "x".repeat(40_000));
    send(&mut rig, &mut streams, 0, &long, false);
    client.assert_served(&mut rig);
    assert!(streams.is_behind(rig.later[0]) && streams.unsent_bytes == long.len());
    client.frame(WINDOW_UPDATE, 0, stream, &100_000u32.to_be_bytes());
    client.catch_up(&mut rig);
    pass(&mut rig, &mut streams, 20);
    assert!(!streams.is_behind(rig.later[0]) && streams.unsent_bytes == 0);
    send(&mut rig, &mut streams, 0, "end", true);
    assert!(client.answer(&mut rig, stream) == long + "end");
    client.assert_served(&mut rig);
}

#[test]
fn a_client_that_leaves_is_reported_and_its_successor_is_sent_nothing() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let (gone, mut multiplexing) = (rig.client("GET /later HTTP/1.1\r\n\r\n"), connected(&mut rig));
    rig.run_until(|rig| rig.later.len() == 1);
    let stream = waiting(&mut rig, &mut multiplexing, 1)[0];
    (0..2).for_each(|request| send(&mut rig, &mut streams, request, "first\n\n", false));
    assert_eq!(rig.server.requests.unanswered(), 2, "a balancer may count them, so its limit must");
    drop(gone);
    multiplexing.reset(stream);
    multiplexing.until(&mut rig, |_, rig| rig.server.abandoned.len() == 2);
    let successor = rig.client("GET /later HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| rig.later.len() == 3);
    (0..2).for_each(|request| send(&mut rig, &mut streams, request, "private\n\n", false));
    send(&mut rig, &mut streams, 2, "own\n\n", true);
    assert!(!rig.read(&successor, CLOSED).contains("private"));
    multiplexing.assert_served(&mut rig);
    assert_eq!((streams.unsent_bytes, rig.server.requests.unanswered()), (0, 0));
}

#[test]
fn a_client_that_takes_no_event_is_cut_off_in_time_or_when_memory_is_short() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let (mut client, most) = (Client::silent(&rig).greeting(0), rig.server.limits.buffered_bytes / 2);
    let opened = waiting(&mut rig, &mut client, 3);
    (0..3).for_each(|request| send(&mut rig, &mut streams, request, &"x".repeat(most / 2), false));
    assert_eq!((streams.unsent_bytes, &rig.server.abandoned[..]), (most, &rig.later[..1]));
    rig.now += 9 * SECOND;
    pass(&mut rig, &mut streams, 10);
    assert_eq!(streams.unsent_bytes, most);
    rig.now += SECOND;
    pass(&mut rig, &mut streams, 10);
    assert_eq!((streams.unsent_bytes, &rig.server.abandoned), (0, &rig.later));
    client.until(&mut rig, |client, _| client.resets.keys().eq(&opened));
    client.frame(SETTINGS, 0, 0, &[0, 4, 0, 1, 0, 0]);
    client.assert_served(&mut rig);
}

#[test]
fn over_http1_a_client_that_stops_reading_is_cut_off() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let _client = rig.client("GET /later HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    while rig.server.abandoned.is_empty() {
        if !streams.is_behind(rig.later[0]) {
            send(&mut rig, &mut streams, 0, &"x".repeat(60_000), false);
        }
        assert!(rig.server.buffered_bytes() <= 2 * 60_000);
        rig.now += SECOND;
        pass(&mut rig, &mut streams, 10);
    }
    assert!(rig.server.connections.is_empty());
}

#[test]
fn a_client_of_http_1_0_gets_no_chunks() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let client = rig.client("GET /later HTTP/1.0\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    send(&mut rig, &mut streams, 0, "first\n\n", false);
    send(&mut rig, &mut streams, 0, "last\n\n", true);
    let all = rig.read(&client, CLOSED);
    assert!(all.ends_with("\r\n\r\nfirst\n\nlast\n\n") && !all.contains("chunked"), "{all}");
}

#[test]
fn a_reply_whose_status_allows_no_body_is_null() {
    for status in [204, 205] {
        assert_eq!(Feed::default().tell(Time(0), status, b"[1]"), Told::Event(b"data: null\n\n".into()));
    }
}

#[test]
fn a_failure_that_may_pass_is_told_only_if_it_lasts_and_then_as_an_event() {
    let (at, problem) = (|seconds| Time(seconds * SECOND), Told::LastEvent(b"event: problem\ndata: {}\n\n".into()));
    let mut feed = Feed::default();
    assert_eq!([0, 7].map(|second| feed.tell(at(second), 504, b"{}")), [Told::Nothing, Told::Nothing]);
    assert_eq!(feed.tell(at(8), 503, b"{}"), problem);

    let mut feed = Feed::default();
    assert!(feed.tell(at(0), 503, b"{}") == Told::Nothing && feed.is_failing());
    assert!(feed.tell(at(7), 200, b"[]") == Told::Event(b"data: []\n\n".into()) && !feed.is_failing());
    assert_eq!([12, 19].map(|second| feed.tell(at(second), 503, b"{}")), [Told::Nothing, Told::Nothing]);
    assert_eq!(feed.tell(at(20), 504, b"{}"), problem);
}

#[test]
#[cfg(target_os = "linux")]
fn a_client_that_takes_nothing_is_cut_off_although_the_system_has_room_and_one_that_reads_is_not() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let stalled = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    stalled.set_recv_buffer_size(1024).unwrap();
    stalled.connect(&rig.server.listener.local_addr().unwrap().into()).unwrap();
    stalled.send(b"GET /later HTTP/1.1\r\n\r\n").unwrap();
    rig.run_until(|rig| rig.later.len() == 1);
    let reading = rig.client("GET /later HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| rig.later.len() == 2);
    for (_, connection) in &rig.server.connections {
        socket2::SockRef::from(connection.socket.stream()).set_send_buffer_size(200_000).unwrap();
    }
    for _ in 0..30 {
        (0..2).for_each(|request| send(&mut rig, &mut streams, request, &format!("{:2000}", "x"), false));
        assert!(!streams.is_behind(rig.later[0]));
        rig.read(&reading, " \r\n");
        rig.run_until(|rig| crate::os::tcp::unacknowledged(rig.server.connections[1].socket.stream()) == 0);
        rig.now += 3 * SECOND;
    }
    assert_eq!(rig.server.abandoned, rig.later[..1]);
}

#[test]
fn streams_keep_at_most_half_of_the_memory_for_sessions() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let mut clients = [(); 3].map(|()| connected(&mut rig));
    rig.server.limits.session_bytes = rig.server.session_bytes() / 3 * 4;
    for client in &mut clients {
        waiting(&mut rig, client, 2);
    }
    let admitted = [0, 2, 4, 1].map(|request| {
        let has_room = streams.has_room_for(&rig.server, rig.later[request]);
        has_room.then(|| send(&mut rig, &mut streams, request, "first\n\n", false)).is_some()
    });
    assert_eq!(admitted, [true, true, false, true], "a connection's further streams cost nothing");
    for (request, has_room) in [(0, false), (1, true)] {
        streams.forget(&mut rig.server, rig.later[request]);
        assert_eq!(streams.has_room_for(&rig.server, rig.later[4]), has_room);
    }
}

#[test]
fn a_request_whose_client_leaves_before_its_first_event_is_forgotten() {
    let (mut rig, mut streams) = (rig(), EventStreams::default());
    let client = rig.client("GET /later HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    drop(client);
    rig.run_until(|rig| !rig.server.abandoned.is_empty());
    streams.forget(&mut rig.server, rig.later[0]);
    assert_eq!(rig.server.requests.unanswered(), 0);
}
