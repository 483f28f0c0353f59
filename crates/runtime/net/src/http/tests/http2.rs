//! HTTP/2 on real sockets: honest clients, a balancer whose clients give up, and floods.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::flow_control::{LONGEST_WAIT, STANDING};

use super::client::*;
use super::*;
use crate::http::admission::WORK_PER_ITERATION;

const MEMORY: usize = 16 << 20;

pub fn rig() -> Rig {
    Rig { now: Time(100 * SECOND), ..Rig::new(100, MEMORY) }
}

pub fn connected(rig: &mut Rig) -> Client {
    let mut client = Client::new(rig);
    client.assert_served(rig);
    rig.handled.clear();
    client
}

/// Opens streams that the handler does not answer, and returns their ids.
pub fn waiting(rig: &mut Rig, client: &mut Client, count: usize) -> Vec<u32> {
    let (streams, before) = (Vec::from_iter((0..count).map(|_| client.get("/later"))), rig.later.len());
    client.until(rig, |_, rig| rig.later.len() == before + count);
    streams
}

pub fn respond(rig: &mut Rig, id: RequestId, body: &str) {
    rig.server.respond(rig.now, id, Response::json(200, body.as_bytes()));
}

#[test]
fn one_port_speaks_both_versions_however_the_preface_is_split() {
    let mut rig = rig();
    for split in [1, 11, 12, 20] {
        let mut client = Client::new(&rig);
        let rest = client.output.split_off(split);
        client.send();
        (0..3).for_each(|_| rig.iterate());
        client.output = rest;
        let stream = client.begin_post("{}");
        client.frame(DATA, END, stream, b"");
        assert_eq!(client.answer(&mut rig, stream), "POST /p {}");
    }
    let old = rig.client("GET /a?b HTTP/1.1\r\n\r\n");
    assert!(rig.read(&old, "GET /a?b ").starts_with("HTTP/1.1 200"));
}

#[test]
fn a_port_that_is_closed_to_pages_has_no_http2() {
    let rig = rig();
    let mut rig = Rig { server: rig.server.closed_to_pages("ours"), ..rig };
    let client = rig.client(str::from_utf8(PREFACE).unwrap());
    assert!(rig.read(&client, CLOSED).starts_with("HTTP/1.1 400"));
}

#[test]
fn streams_are_answered_in_any_order_and_only_once() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let streams = waiting(&mut rig, &mut client, 2);
    for index in [1, 0] {
        let id = rig.later[index];
        ["first", "again"].into_iter().for_each(|body| respond(&mut rig, id, body));
        assert_eq!(client.answer(&mut rig, streams[index]), "first");
    }
    client.assert_served(&mut rig);
    assert!(client.answers.is_empty() && client.resets.is_empty());
}

#[test]
fn odd_requests_are_treated_as_over_http1() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let head = client.open("HEAD", "/", &[], END_HEADERS | END);
    assert_eq!(client.answer(&mut rig, head), "");

    let (heads, patient) = (client.heads, client.open("POST", "/p", &[("expect", "100-continue")], END_HEADERS));
    client.until(&mut rig, |client, _| client.heads > heads);
    client.frame(DATA, END, patient, b"{}");
    assert_eq!(client.answer(&mut rig, patient), "POST /p {}");

    rig.handled.clear();
    client.open("GET", "/", &[("authorization", "a"), ("authorization", "b")], END_HEADERS | END);
    client.open("GET", "/", &[("a", "b"); 600], END_HEADERS | END);
    let short = client.open("POST", "/", &[("content-length", "3")], END_HEADERS);
    client.frame(DATA, END, short, b"{}");
    client.assert_served(&mut rig);
    assert_eq!((rig.handled.len(), client.answers.len(), client.resets.contains_key(&short)), (1, 2, true));

    let mut digits = itoa::Buffer::new();
    let refusal = BTreeMap::from_iter(Response::readiness(false).fields(&mut digits));
    let fields = [":status", "content-type", "retry-after", "cache-control"].map(|name| refusal[name]);
    assert_eq!(fields, ["503", "application/problem+json", "1", "no-store"]);
}

#[test]
fn large_bodies_are_dropped_as_they_come() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    for size in [MAX_BODY, MAX_BODY + 1, 1 << 20] {
        let (body, stream) = ("x".repeat(size), client.begin_post(""));
        for piece in body.as_bytes().chunks(32 << 10) {
            client.data(stream, str::from_utf8(piece).unwrap());
            client.assert_served(&mut rig);
            assert!(rig.server.buffered_bytes() < 4 * MAX_BODY);
        }
        client.frame(DATA, END, stream, b"");
        let expected = format!("POST /p {}", if size > MAX_BODY { "(too large)" } else { &body });
        assert!(client.answer(&mut rig, stream) == expected);
    }
}

#[test]
fn a_body_that_is_too_large_is_answered_before_its_end() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let announced = client.open("POST", "/p", &[("content-length", "65537")], END_HEADERS);
    let unannounced = client.begin_post("x");
    (0..4).for_each(|_| client.data(unannounced, &"x".repeat(MAX_BODY / 4)));
    for stream in [announced, unannounced] {
        assert_eq!(client.answer(&mut rig, stream), "POST /p (too large)");
        client.data(stream, "more");
        client.frame(DATA, END, stream, b"");
    }
    client.assert_served(&mut rig);
}

#[test]
fn a_reset_stream_is_a_hang_up_and_its_answer_goes_to_nobody() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let streams = waiting(&mut rig, &mut client, 2);
    client.reset(streams[0]);
    let next = waiting(&mut rig, &mut client, 1)[0];
    let [gone, kept, new] = rig.later[..] else { panic!() };
    assert_eq!(Vec::from_iter(rig.server.take_abandoned()), [gone]);
    respond(&mut rig, gone, "gone");
    respond(&mut rig, new, "new");
    assert_eq!((client.answer(&mut rig, next), client.answers.len()), ("new".into(), 0));

    drop(client);
    rig.run_until(|rig| rig.server.connections.is_empty());
    assert_eq!((Vec::from_iter(rig.server.take_abandoned()), rig.server.buffered_bytes()), (vec![kept], 0));
}

#[test]
fn a_broken_connection_hangs_up_all_its_streams() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    waiting(&mut rig, &mut client, 3);
    client.frame(DATA, 0, 0, b"no stream has the id 0");
    client.until(&mut rig, |client, _| client.is_closed);
    assert_eq!(BTreeSet::from_iter(rig.server.take_abandoned()), BTreeSet::from_iter(rig.later));
    assert_eq!(client.goodbyes.len(), 1);
}

/// Many servers close the connection after a few such resets, or malformed requests.
#[test]
fn those_who_gave_up_or_erred_behind_a_balancer_cost_the_others_nothing() {
    let mut rig = rig();
    let mut balancer = connected(&mut rig);
    let patient = waiting(&mut rig, &mut balancer, 1)[0];
    let impatient = Vec::from_iter((0..150).map(|_| balancer.get("/gone")));
    impatient.into_iter().for_each(|stream| balancer.reset(stream));
    balancer.assert_served(&mut rig);
    assert!(rig.handled.iter().all(|(_, target)| target != "/gone"));

    for _ in 0..1100 {
        balancer.open("GET", "/", &[("connection", "close")], END_HEADERS | END);
    }
    balancer.assert_served(&mut rig);
    let id = rig.later[0];
    respond(&mut rig, id, "at last");
    assert_eq!((balancer.answer(&mut rig, patient), balancer.goodbyes.len()), ("at last".into(), 0));
}

#[test]
fn a_connection_that_wastes_work_is_served_last_until_it_has_paid() {
    let resets = |rig: &mut Rig, client: &mut Client| {
        let streams = waiting(rig, client, 1000);
        streams.into_iter().for_each(|stream| client.reset(stream));
    };
    let pings = |_: &mut Rig, client: &mut Client| (0..3000).for_each(|_| client.frame(PING, 0, 0, &[0; 8]));
    for waste in [resets, pings] {
        let mut rig = rig();
        let [mut wasteful, mut honest] = [(); 2].map(|()| connected(&mut rig));
        waste(&mut rig, &mut wasteful);
        wasteful.assert_served(&mut rig);
        for (wait, order) in [(0, ["/honest", "/wasteful"]), (2 * SECOND, ["/wasteful", "/honest"])] {
            rig.now += wait;
            rig.iterate();
            rig.handled.clear();
            wasteful.get("/wasteful");
            honest.get("/honest");
            [&mut wasteful, &mut honest].into_iter().for_each(Client::send);
            rig.run_until(|rig| rig.handled.len() == 2);
            assert_eq!(Vec::from_iter(rig.handled.iter().map(|(_, target)| target.as_str())), order);
        }
    }
}

#[test]
fn streams_wait_in_the_queue_and_are_late_when_it_is() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let streams = Vec::from_iter((0..2 * WORK_PER_ITERATION).map(|_| client.get("/")));
    client.until(&mut rig, |_, rig| !rig.handled.is_empty());
    assert_eq!(rig.handled.len(), WORK_PER_ITERATION);
    client.reset(*streams.last().unwrap());
    client.send();
    rig.now += LONGEST_WAIT;
    client.until(&mut rig, |client, _| client.answers.len() == streams.len() - 1);
    let (served, refused) = rig.handled.split_at(WORK_PER_ITERATION);
    assert!(served.iter().all(|(caller, _)| !caller.late));
    assert!(refused.iter().all(|(caller, _)| caller.late && caller.waited == LONGEST_WAIT));
    assert_eq!((refused.len(), rig.server.take_abandoned().count()), (WORK_PER_ITERATION - 1, 0));
}

#[test]
fn after_a_stall_a_busy_connections_requests_have_waited_all_along() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    assert!(rig.server.next_iteration() < rig.now + STANDING);
    rig.now += 300 * MILLISECOND;
    client.assert_served(&mut rig);
    assert_eq!(rig.handled[0].0.waited, 300 * MILLISECOND);

    // Once it has been quiet, a gap may be the server's sleep.
    rig.now += SECOND;
    rig.iterate();
    rig.now += LONGEST_WAIT;
    client.assert_served(&mut rig);
}

#[test]
fn a_heap_of_streams_to_refuse_does_not_keep_fresh_requests_waiting() {
    let mut rig = rig();
    let mut greedy = connected(&mut rig);
    let streams = Vec::from_iter((0..4000).map(|_| greedy.get("/")));
    greedy.until(&mut rig, |client, rig| {
        client.output.is_empty() && !rig.handled.is_empty() && rig.server.unread.is_empty()
    });
    rig.now += LONGEST_WAIT;
    let modest = rig.client("GET /modest HTTP/1.1\r\n\r\n");
    assert!(rig.read(&modest, "GET /modest ").starts_with("HTTP/1.1 200"));
    assert!(rig.handled.len() < streams.len());
    greedy.until(&mut rig, |client, _| client.answers.len() == streams.len());
}

#[test]
fn a_connection_with_thousands_of_streams_does_not_go_before_the_others() {
    let mut rig = rig();
    let [mut greedy, mut modest] = [(); 2].map(|()| connected(&mut rig));
    let streams = Vec::from_iter((0..4000).map(|_| greedy.get("/")));
    greedy.until(&mut rig, |_, rig| !rig.handled.is_empty());
    modest.assert_served(&mut rig);
    assert!(rig.handled.len() <= 4 * WORK_PER_ITERATION);
    greedy.until(&mut rig, |client, _| client.answers.len() == streams.len());
}

#[test]
fn streams_beyond_the_limit_are_refused() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    (0..4096).for_each(|_| _ = client.begin_post(""));
    let excess = client.get("/later");
    client.until(&mut rig, |client, _| !client.resets.is_empty());
    assert_eq!(Vec::from_iter(client.resets), [(excess, REFUSED_STREAM)]);
}

#[test]
fn floods_of_continuations_or_settings_end_the_connection() {
    let mut rig = rig();
    let [mut first, mut second] = [(); 2].map(|()| connected(&mut rig));
    let stream = first.open("GET", "/", &[], END);
    (0..20).for_each(|_| first.frame(CONTINUATION, 0, stream, &encode(&[("a", "b")])));
    (0..20).for_each(|_| second.frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 1, 0]));
    [first, second].iter_mut().for_each(|client| client.until(&mut rig, |client, _| client.is_closed));
    assert!(rig.handled.is_empty());
}

#[test]
fn a_client_that_never_reads_is_not_read_and_then_is_closed() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let is_blocked = |rig: &Rig| rig.server.connections[0].socket.has_unsent();
    let mut flood = |rig: &mut Rig| {
        if client.output.is_empty() {
            (0..10_000).for_each(|_| client.frame(PING, 0, 0, &[0; 8]));
        }
        client.send();
        rig.iterate();
        assert!(rig.server.buffered_bytes() < 1 << 20);
    };
    while !is_blocked(&rig) {
        flood(&mut rig);
    }
    (0..200).for_each(|_| flood(&mut rig));
    assert!(rig.server.next_iteration() > rig.now, "the server does not spin");
    rig.now += 11 * SECOND;
    rig.run_until(|rig| rig.server.connections.is_empty());
}

#[test]
fn responses_larger_than_every_buffer_arrive_whole() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let (streams, body) = (waiting(&mut rig, &mut client, 12), "x".repeat(1 << 20));
    rig.later.clone().into_iter().for_each(|id| respond(&mut rig, id, &body));
    (0..100).for_each(|_| rig.iterate());
    client.assert_served(&mut rig);
    assert!(streams.into_iter().all(|stream| client.answer(&mut rig, stream) == body));
    assert!(rig.server.buffered_bytes() < 1 << 17);
}

#[test]
fn a_stalled_stream_is_reset_and_its_connection_goes_on() {
    let mut rig = rig();
    let mut client = Client::silent(&rig).greeting(100);
    let (download, upload) = (waiting(&mut rig, &mut client, 1)[0], client.begin_post("{"));
    let id = rig.later[0];
    respond(&mut rig, id, &"x".repeat(1 << 20));
    client.assert_served(&mut rig);
    assert!(rig.server.buffered_bytes() > 1 << 20);
    rig.now += 11 * SECOND;
    client.until(&mut rig, |client, _| client.resets.len() == 2);
    assert_eq!([download, upload].map(|stream| client.resets[&stream]), [CANCEL, REFUSED_STREAM]);
    client.assert_served(&mut rig);
    assert!(rig.server.buffered_bytes() < 1 << 17);
}

#[test]
fn memory_is_taken_from_the_worst_streams_and_not_from_their_connection() {
    let mut rig = rig();
    rig.server.limits.buffered_bytes = 1 << 20;
    let mut balancer = connected(&mut rig);
    let (patient, small) = (waiting(&mut rig, &mut balancer, 1)[0], balancer.begin_post("{"));
    for _ in 0..100 {
        balancer.begin_post(&"x".repeat(60_000));
        balancer.assert_served(&mut rig);
        assert!(rig.server.buffered_bytes() <= 1 << 20);
    }
    assert!(balancer.resets.len() > 80);
    balancer.frame(DATA, END, small, b"}");
    let id = rig.later[0];
    respond(&mut rig, id, "kept");
    assert_eq!([small, patient].map(|stream| balancer.answer(&mut rig, stream)), ["POST /p {}", "kept"]);
}

#[test]
fn an_idle_connection_makes_room_and_one_that_awaits_an_answer_does_not() {
    let mut rig = Rig::new(2, MEMORY);
    let [mut busy, mut idle] = [(); 2].map(|()| connected(&mut rig));
    waiting(&mut rig, &mut busy, 1);
    rig.now += SECOND;
    connected(&mut rig);
    idle.until(&mut rig, |client, _| client.is_closed);
    busy.assert_served(&mut rig);
}

#[test]
fn going_away_finishes_what_has_begun() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    let begun = waiting(&mut rig, &mut client, 1)[0];
    rig.server.go_away();
    // The client has not heard yet.
    let crossing = client.get("/crossing");
    assert_eq!(client.answer(&mut rig, crossing), "GET /crossing ");
    client.until(&mut rig, |client, _| client.goodbyes.len() == 2);
    assert_eq!((client.goodbyes[1], client.is_closed), ((crossing, 0), false));
    let id = rig.later[0];
    respond(&mut rig, id, "finished");
    assert_eq!(client.answer(&mut rig, begun), "finished");
    client.until(&mut rig, |client, _| client.is_closed);

    let mut newcomer = Client::new(&rig);
    newcomer.assert_served(&mut rig);
    newcomer.until(&mut rig, |client, _| client.is_closed);
    assert_eq!(rig.server.take_abandoned().count(), 0);
}

/// A proxy that speaks HTTP/1.1 would pass the frames on as a body, without looking at the requests in them.
#[test]
fn the_body_of_a_malformed_request_cannot_begin_http2() {
    let chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    for head in ["POST /#x HTTP/1.1\r\nContent-Length: 200\r\n\r\n", &format!("{chunked}z\r\n"), chunked] {
        let mut rig = rig();
        let mut client = Client::silent(&rig);
        client.output.extend(head.bytes());
        let mut client = client.greeting(1 << 30);
        client.speaks_http2 = false;
        client.get("/smuggled");
        client.until(&mut rig, |client, rig| client.is_closed || !rig.handled.is_empty());
        assert!(rig.handled.is_empty() && client.input.starts_with(b"HTTP/1.1 400"), "{head}");
    }
}

#[test]
fn a_connection_that_ends_while_it_waits_to_be_read_still_gets_its_turns() {
    let mut rig = rig();
    let mut client = connected(&mut rig);
    // This is more than one iteration reads, and the client's close comes only after all of it.
    client.data(0, &"no stream has the id 0".repeat(1 << 20));
    client.until(&mut rig, |client, _| client.output.is_empty());
    drop(client);
    rig.run_until(|rig| rig.server.connections.is_empty());
}

#[test]
fn draining_finishes_the_streams_that_have_begun() {
    let mut rig = rig();
    let [mut busy, mut idle, mut leaving] = [(); 3].map(|()| connected(&mut rig));
    let (begun, upload) = (waiting(&mut rig, &mut busy, 1)[0], busy.begin_post("{"));
    busy.assert_served(&mut rig);
    let last = waiting(&mut rig, &mut leaving, 1)[0];
    leaving.frame(GOAWAY, 0, 0, &[0; 8]);
    leaving.send();
    assert!(!rig.server.drain(false));
    idle.until(&mut rig, |client, _| client.is_closed);
    busy.until(&mut rig, |client, _| client.goodbyes.len() == 2);
    assert!(!rig.server.drain(true));
    busy.frame(DATA, END, upload, b"}");
    assert_eq!(busy.answer(&mut rig, upload), "POST /p {}");
    rig.later.clone().into_iter().for_each(|id| respond(&mut rig, id, "finished"));
    assert_eq!([busy.answer(&mut rig, begun), leaving.answer(&mut rig, last)], ["finished"; 2]);
    drop((busy, idle, leaving));
    rig.run_until(|rig| rig.server.connections.is_empty());
    assert!(rig.server.drain(true));
    assert_eq!(rig.server.take_abandoned().count(), 0);
}

/// The node learns of a hang-up only after the requests of the same iteration, so it may have both ids at once.
#[test]
fn no_two_requests_have_one_id_however_many_connections_come_between_them() {
    for between in [0, (1 << 16) - 1, (1 << 32) - 1, (1 << 48) - 1] {
        let mut rig = rig();
        let mut alice = connected(&mut rig);
        waiting(&mut rig, &mut alice, 1);
        drop(alice);
        rig.run_until(|rig| rig.server.connections.is_empty());
        rig.server.accepted += between;
        let bob = rig.client("GET /later HTTP/1.1\r\n\r\n");
        rig.run_until(|rig| rig.later.len() == 2);
        let [alices, bobs] = rig.later[..] else { panic!() };
        assert_ne!(alices, bobs);
        respond(&mut rig, alices, "[alice]");
        respond(&mut rig, bobs, "[bob]");
        assert!(rig.read(&bob, "]").ends_with("[bob]"));
    }
}
