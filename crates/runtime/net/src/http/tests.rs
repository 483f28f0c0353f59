//! Odd and hostile clients: first against the parser alone, then against a server whose clock the test holds.

mod admission;
mod capacity;
mod client;
mod draining;
mod events;
mod fairness;
mod http2;
mod http2_errors;
mod idle;
mod interop;
mod long_answers;
mod memory;
mod neighbours;
mod origins;
mod outgoing;
mod random;
#[cfg(target_os = "linux")]
mod signed_bodies;
mod surges;
mod tls;

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use becalm_node::{MAX_BODY, MILLISECOND, Time};
use mio::{Events, Poll};

use super::eviction::SEARCH_EVERY;
use super::parse::{Parsed, Parser};
use super::*;

fn describe(request: Request) -> String {
    let body = request.body.map_or("(too large)".into(), String::from_utf8_lossy);
    format!("{} {} {body}", request.method, request.target)
}

fn parse_in_pieces(wire: &[u8], size: usize) -> Vec<String> {
    let (mut parser, mut kept, mut seen) = (Parser::default(), Vec::new(), Vec::new());
    for piece in wire.chunks(size) {
        kept.extend_from_slice(piece);
        let mut rest = &kept[..];
        loop {
            match parser.parse(&mut rest, |request, _| describe(request)) {
                Parsed::Request(mode, request) if mode.close => return [seen, vec![request, "closed".into()]].concat(),
                Parsed::Request(_, request) => seen.push(request),
                Parsed::Unfinished { .. } => break,
                Parsed::Malformed(response) => return [seen, vec![response.status.to_string()]].concat(),
            }
        }
        kept = rest.to_vec();
        assert!(kept.len() + parser.held() <= 3 * MAX_BODY);
    }
    seen
}

#[track_caller]
fn check(wire: &str, expected: &[&str]) {
    for size in [1, 2, 7, 1000, usize::MAX].into_iter().filter(|&size| wire.len() / size < 5000) {
        assert_eq!(parse_in_pieces(wire.as_bytes(), size), expected, "in pieces of {size}");
    }
}

fn post(headers: &str, body: &str) -> String {
    format!("POST /p HTTP/1.1\r\n{headers}\r\n\r\n{body}GET /next HTTP/1.1\r\n\r\n")
}

const CHUNKED: &str = "Transfer-Encoding: chunked";

#[test]
fn bodies_end_where_they_should() {
    check(&post("Content-Length: 2", "{}"), &["POST /p {}", "GET /next "]);
    check(&post("Host: x", ""), &["POST /p ", "GET /next "]);
    check(&post(CHUNKED, "1;x=y\r\na\r\n02\r\nbc\r\n0\r\nTrailer: 1\r\n\r\n"), &["POST /p abc", "GET /next "]);
    check("GET http://host:1/a?b HTTP/1.1\r\n\r\n", &["GET /a?b "]);
}

#[test]
fn a_target_may_name_either_scheme() {
    for scheme in ["https", "HTTP", "HttpS"] {
        check(&format!("GET {scheme}://host:1/a?b HTTP/1.1\r\n\r\n"), &["GET /a?b "]);
    }
}

#[test]
fn a_body_that_is_too_large_is_dropped_and_ends_its_connection() {
    for size in [MAX_BODY, MAX_BODY + 1, 1 << 20] {
        let body = "x".repeat(size);
        let expected = format!("POST /p {}", if size > MAX_BODY { "(too large)" } else { &body });
        let next = if size > MAX_BODY { "closed" } else { "GET /next " };
        check(&post(&format!("Content-Length: {size}"), &body), &[&expected, next]);
        check(&post(CHUNKED, &format!("{size:x}\r\n{body}\r\n0\r\n\r\n")), &[&expected, next]);
    }
}

#[test]
fn a_body_that_is_too_large_is_answered_before_it_comes() {
    for rest in [
        "Content-Length: 65537\r\n\r\n",
        "Content-Length: 65537\r\nExpect: 100-continue\r\n\r\n",
        "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n10000\r\n",
    ] {
        let mut rig = Rig::new(8, 1 << 20);
        let client = rig.client(&format!("POST /p HTTP/1.1\r\n{rest}"));
        let answer = rig.read(&client, CLOSED);
        assert!(answer.starts_with("HTTP/1.1 200") && answer.ends_with("(too large)"), "{answer}");
    }
}

#[test]
fn ambiguous_framing_is_refused() {
    for headers in [
        "Content-Length: 1\r\nContent-Length: 2",
        "Content-Length: 1\r\nTransfer-Encoding: chunked",
        "Transfer-Encoding: chunked\r\nContent-Length: 1",
        "Transfer-Encoding: gzip, chunked",
        "Content-Length: +1",
        "Content-Length: ",
        "Content-Length: 99999999999999999999",
        "Content-Length : 1",
        "Folded: a\r\n b",
    ] {
        check(&post(headers, "0\r\n\r\n"), &["400"]);
    }
    for body in
        ["1\na\r\n0\r\n\r\n", "1\r\nab\r\n0\r\n\r\n", "\r\n", "-1\r\n", "fffffffffffffffff\r\n", &"0".repeat(20_000)]
    {
        check(&post(CHUNKED, body), &["400"]);
    }
    check(&post(&format!("Long: {}", "x".repeat(20_000)), ""), &["431"]);
    check(&post(&["A: b"; 101].join("\r\n"), ""), &["431"]);
}

#[test]
fn damaged_requests_parse_the_same_however_they_are_split() {
    let wire = post(CHUNKED, "1;x\r\na\r\n0\r\nT: 1\r\n\r\n") + &post("Content-Length: 2", "{}");
    for offset in 0..wire.len() {
        for byte in *b"\0\r\n :9f\xff" {
            let mut wire = wire.clone().into_bytes();
            wire[offset] = byte;
            assert_eq!(parse_in_pieces(&wire, 1), parse_in_pieces(&wire, usize::MAX));
        }
    }
}

/// A server that answers `/later` when told to, and anything else at once, with its description.
struct Rig {
    server: Server,
    poll: Poll,
    now: Time,
    later: Vec<RequestId>,
    /// Every request that the handler has been given, with its target.
    handled: Vec<(Caller, String)>,
}

impl Rig {
    fn new(connections: usize, buffered_bytes: usize) -> Rig {
        let (poll, limits) = (
            Poll::new().unwrap(),
            Limits { connections, buffered_bytes, session_bytes: 16 << 20, work_per_iteration: WORK_PER_ITERATION },
        );
        // A server keeps its port while it does not listen only if it has asked for that port by number.
        let claim = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        claim.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).and_then(|()| claim.set_reuse_address(true)).unwrap();
        let address = claim.local_addr().unwrap().as_socket().unwrap();
        let server = Server::listen(address, limits, poll.registry(), Source::Gateway).unwrap();
        Rig { server, poll, now: Time::MIN, later: Vec::new(), handled: Vec::new() }
    }

    fn client(&self, wire: &str) -> TcpStream {
        let mut client = TcpStream::connect(self.server.listener.local_addr().unwrap()).unwrap();
        client.write_all(wire.as_bytes()).unwrap();
        client.set_nonblocking(true).unwrap();
        client
    }

    fn iterate(&mut self) {
        let mut events = Events::with_capacity(1024);
        // A process that is stopped and continued has its wait interrupted.
        while let Err(error) = self.poll.poll(&mut events, Some(Duration::from_millis(1))) {
            assert_eq!(error.kind(), ErrorKind::Interrupted);
        }
        events.iter().for_each(|event| self.server.handle_event(Source::of(event.token()).1, event));
        self.server.receive(self.now, self.poll.registry(), &mut |caller, request| {
            self.handled.push((caller, request.target.into()));
            if caller.late {
                return Some(Response::readiness(false));
            }
            if request.target == "/costly" {
                becalm_node::count_work(8 << 20);
            }
            self.later.extend((request.target == "/later").then_some(caller.id));
            (request.target != "/later").then(|| Response::json(200, describe(request).into_bytes()))
        });
        self.server.flush(self.now);
    }

    fn run_until(&mut self, mut done: impl FnMut(&Rig) -> bool) {
        for _ in 0..30_000 {
            if done(self) {
                return;
            }
            self.iterate();
        }
        panic!("it never happened");
    }

    /// What the client receives, up to `end` or the end of the connection.
    fn read(&mut self, mut client: &TcpStream, end: &str) -> String {
        let mut bytes = Vec::new();
        self.run_until(|_| {
            let open = client.read_to_end(&mut bytes).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            !open || bytes.ends_with(end.as_bytes())
        });
        String::from_utf8(bytes).unwrap()
    }
}

const CLOSED: &str = "nothing ends like this";

#[test]
fn a_pipeline_is_answered_in_order() {
    let mut rig = Rig::new(8, 1 << 20);
    let client =
        rig.client("GET /later HTTP/1.1\r\n\r\nHEAD /b HTTP/1.1\r\nConnection: close\r\n\r\nGET /c HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    rig.server.respond(Time::MIN, rig.later[0], Response::json(503, &b"{}"[..]));
    let expected = "HTTP/1.1 503 Service Unavailable\r\nCache-Control: no-store\r\n\
        Content-Type: application/problem+json\r\nContent-Length: 2\r\nRetry-After: 1\r\n\r\n{}\
        HTTP/1.1 200 OK\r\nCache-Control: no-store\r\n\
        Content-Type: application/json\r\nContent-Length: 8\r\nConnection: close\r\n\r\n";
    let received = rig.read(&client, CLOSED);
    let (dates, rest): (Vec<_>, Vec<_>) = received.split_inclusive("\r\n").partition(|it| it.starts_with("Date: "));
    assert_eq!((dates.len(), &*rest.concat()), (2, expected));
}

#[test]
fn a_pipelined_request_has_waited_since_it_arrived() {
    let mut rig = Rig::new(8, 1 << 20);
    let _client = rig.client("GET /later HTTP/1.1\r\n\r\nGET /next HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    while rig.now < Time::MIN + 500 * MILLISECOND {
        rig.now += MILLISECOND;
        rig.iterate();
    }
    rig.server.respond(rig.now, rig.later[0], Response::json(200, &b"{}"[..]));
    rig.run_until(|rig| rig.handled.len() == 2);
    assert!(rig.handled[1].0.waited >= 500 * MILLISECOND, "its time in the pipeline was not counted");
}

/// How long each request has waited, if these are sent one after another, and each `/later` takes half a second.
fn waits_in_a_pipeline(writes: &[&[&str]]) -> Vec<Micros> {
    let (mut rig, requests) = (Rig::new(8, 1 << 20), writes.concat().len());
    let (mut client, mut writes) = (rig.client(""), writes.iter());
    let mut write = || {
        let wire = writes.next().into_iter().copied().flatten().map(|it| format!("GET {it} HTTP/1.1\r\n\r\n"));
        client.write_all(wire.collect::<String>().as_bytes()).unwrap();
    };
    write();
    loop {
        rig.run_until(|rig| !rig.later.is_empty() || rig.handled.len() == requests);
        let Some(id) = rig.later.pop() else { return rig.handled.iter().map(|it| it.0.waited).collect() };
        write();
        for _ in 0..50 {
            rig.now += 10 * MILLISECOND;
            rig.iterate();
        }
        rig.server.respond(rig.now, id, Response::json(200, &b"{}"[..]));
    }
}

#[test]
fn waits_in_a_pipeline_add_up_and_are_not_charged_to_requests_that_come_later() {
    let waits = waits_in_a_pipeline(&[&["/later", "/later", "/next"], &[], &["/sent-later"]]);
    assert_eq!(waits[..3], [0, 500 * MILLISECOND, SECOND]);
    assert!(waits[3] <= 500 * MILLISECOND);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "its time in the socket was not counted")]
fn a_request_that_is_sent_while_another_is_served_has_waited_since_then() {
    let waits = waits_in_a_pipeline(&[&["/later"], &["/next"]]);
    assert!(waits[1] >= 400 * MILLISECOND, "its time in the socket was not counted");
}

#[test]
fn a_client_that_waits_for_leave_gets_it() {
    let mut rig = Rig::new(8, 1 << 20);
    let mut client = rig.client("PUT /a HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
    assert_eq!(rig.read(&client, "\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
    client.write_all(b"{}").unwrap();
    assert!(rig.read(&client, "PUT /a {}").starts_with("HTTP/1.1 200"));
}

#[test]
fn slow_and_idle_clients_make_way() {
    let mut rig = Rig::new(2, 1 << 20);
    let (slow, idle) = (rig.client("GET /slow HTTP/1.1\r\nHos"), rig.client(""));
    rig.run_until(|rig| rig.server.connections.len() == 2 && rig.server.buffered_bytes > 0);
    let third = rig.client("GET /third HTTP/1.1\r\n\r\n");
    rig.now += 11 * SECOND;
    assert_eq!([rig.read(&slow, CLOSED), rig.read(&idle, CLOSED)], ["", ""]);
    assert!(rig.read(&third, "GET /third ").starts_with("HTTP/1.1 200"));
}

#[test]
fn a_full_server_closes_the_longest_idle_or_refuses_at_once() {
    const LATER: &str = "GET /later HTTP/1.1\r\n\r\n";
    let mut rig = Rig::new(8, 1 << 20);
    let _busy = [(); 5].map(|()| rig.client(LATER));
    let [older, mut newer] = [(); 2].map(|()| {
        let client = rig.client("GET /a HTTP/1.1\r\n\r\n");
        rig.read(&client, "GET /a ");
        rig.now += 150 * MILLISECOND;
        client
    });
    let _newcomer = rig.client(LATER);
    rig.run_until(|rig| rig.later.len() == 6);
    assert_eq!(rig.read(&older, CLOSED), "");
    newer.write_all(LATER.as_bytes()).unwrap();
    rig.run_until(|rig| rig.later.len() == 7);

    // These never hang up, and yet do not keep each other out.
    for refused in &[(); 5].map(|()| rig.client(LATER)) {
        assert!(rig.read(refused, CLOSED).starts_with("HTTP/1.1 503"));
        rig.now += SEARCH_EVERY;
    }
    assert_eq!(rig.later.len(), 7);
}

#[test]
fn unfinished_requests_cannot_fill_memory() {
    let mut rig = Rig::new(100, 10_000);
    let _memory_hogs = [(); 30].map(|()| rig.client(&format!("GET /{}", "x".repeat(995))));
    rig.run_until(|rig| rig.server.accepted == 30 && rig.server.connections.len() == 10);
    assert_eq!(rig.server.buffered_bytes, 10_000);
    let honest = rig.client("GET /honest HTTP/1.1\r\n\r\n");
    assert!(rig.read(&honest, "GET /honest ").starts_with("HTTP/1.1 200"));
}

#[test]
fn what_a_proxy_might_read_differently_is_refused() {
    for wire in [
        "GET /a HTTP/1.1\nHost: x\r\n\r\n",
        "GET /a HTTP/1.1\r\nA: b\nContent-Length: 1\r\n\r\nx",
        "GET /a HTTP/1.1\r\nHost: x\r\n\n",
        "\nGET /a HTTP/1.1\r\n\r\n",
        "GET /a HTTP/1.1\r\nA: b\rContent-Length: 1\r\n\r\nx",
        "GET /a HTTP/1.1\r\nHost: x\r\nHost: y\r\n\r\n",
        "GET /a HTTP/1.1\r\nAuthorization: Bearer x\r\nAuthorization: Bearer y\r\n\r\n",
        "GET /a#/../b HTTP/1.1\r\n\r\n",
        "GET http://host?/b HTTP/1.1\r\n\r\n",
    ] {
        check(wire, &["400"]);
    }
    for body in
        ["1;x=\"\r\na\r\n0\r\n\r\n", "1;\0\r\na\r\n0\r\n\r\n", "0\r\nGET /a:b HTTP/1.1\r\n\r\n", "0\r\n \r\n\r\n"]
    {
        check(&post(CHUNKED, body), &["400"]);
    }
}

#[test]
fn a_port_for_tools_is_closed_to_web_pages() {
    let admits = |header: &str| {
        let wire = format!("GET /metrics HTTP/1.1\r\n{header}\r\n\r\n");
        matches!(
            Parser::new(Some("m1.example".into()), Origins::default()).parse(&mut wire.as_bytes(), |_, _| ()),
            Parsed::Request(..)
        )
    };
    for header in ["Host: 10.0.0.1:7001", "Host: [::1]:7001", "Host: localhost", "Host: M1.example:7001", "A: b"] {
        assert!(admits(header), "{header}");
    }
    for header in ["Origin: null", "Host: evil.example:7001", "Host: m1.example.evil.example", "Host: 10.0.0.1.evil"] {
        assert!(!admits(header), "{header}");
    }
}

fn begin_body(length: usize, sent: usize) -> String {
    format!("PUT /a HTTP/1.1\r\nContent-Length: {length}\r\n\r\n{}", "x".repeat(sent))
}

/// Whether the hogs' buffers are larger than the honest client's, or smaller.
#[test]
fn clients_that_stall_lose_their_buffers_to_one_that_does_not() {
    for (hogs, hog_bytes, honest_bytes) in [(10, 995, 10), (100, 95, 5000)] {
        let mut rig = Rig::new(1000, 10_000);
        let _hogs: Vec<_> = (0..hogs).map(|_| rig.client(&begin_body(60_000, hog_bytes))).collect();
        rig.run_until(|rig| rig.server.buffered_bytes == 10_000);
        rig.now += SECOND;
        let expecting = begin_body(honest_bytes + 1, honest_bytes).replacen("\r\n", "\r\nExpect: 100-continue\r\n", 1);
        let mut honest = rig.client(&expecting);
        assert!(rig.read(&honest, "\r\n\r\n").starts_with("HTTP/1.1 100"));
        assert!(rig.server.buffered_bytes <= 10_000);
        honest.write_all(b"!").unwrap();
        assert!(rig.read(&honest, "x!").starts_with("HTTP/1.1 200"));
    }
}

#[test]
fn a_response_that_can_never_fit_costs_nobody_else_a_connection() {
    let mut rig = Rig::new(8, 10_000);
    let (mut honest, _deaf) = (rig.client(&begin_body(2, 1)), rig.client("GET /later HTTP/1.1\r\n\r\n"));
    rig.run_until(|rig| rig.server.buffered_bytes > 0 && !rig.later.is_empty());
    rig.now += 9 * SECOND;
    rig.iterate();
    rig.server.respond(rig.now, rig.later[0], Response::json(200, vec![b' '; 64 << 20]));
    honest.write_all(b"!").unwrap();
    assert!(rig.read(&honest, "x!").starts_with("HTTP/1.1 200"));
    rig.now += 11 * SECOND;
    rig.iterate();
    assert_eq!((rig.server.connections.len(), rig.server.buffered_bytes()), (1, 0));
}

/// The node goes on with a request whose connection has been closed, and by its end another client may have its id.
#[test]
fn a_response_reaches_only_the_client_that_asked() {
    const LATER: &str = "GET /later HTTP/1.1\r\n\r\n";
    let mut rig = Rig::new(8, 1000);
    let cut = rig.client(&LATER.repeat(100));
    assert_eq!(rig.read(&cut, CLOSED), "", "its pipeline is over the limit");
    let next = rig.client(LATER);
    rig.run_until(|rig| rig.later.len() == 2);
    let ids = Vec::from_iter(rig.server.connections.iter().map(|(id, _)| id));
    assert_eq!(ids, [0], "the two have had the same connection id");

    rig.server.respond(Time::MIN, rig.later[0], Response::json(200, &b"[1]"[..]));
    rig.server.respond(Time::MIN, rig.later[1], Response::json(200, &b"[2]"[..]));
    let received = rig.read(&next, "]");
    assert!(received.ends_with("[2]") && !received.contains("[1]"), "{received}");
}

/// The honest clients are the oldest, so age alone would choose them.
#[test]
fn a_flood_of_connections_displaces_only_its_own_kind() {
    for flood in ["", "GET /never-fini"] {
        let mut rig = Rig::new(32, 1 << 20);
        let mut pool = [(); 4].map(|()| rig.client("GET /a HTTP/1.1\r\n\r\n"));
        pool.iter().for_each(|client| drop(rig.read(client, "GET /a ")));
        let mut hogs = Vec::new();
        for accepted in 5..100 {
            rig.now += 50 * MILLISECOND;
            hogs.push(rig.client(flood));
            rig.run_until(|rig| rig.server.accepted == accepted);
        }
        for client in &mut pool {
            client.write_all(b"GET /b HTTP/1.1\r\n\r\n").unwrap();
            assert!(rig.read(client, "GET /b ").starts_with("HTTP/1.1 200"));
        }
    }
}

#[test]
fn a_short_request_does_not_wait_for_long_uploads_to_be_read() {
    let mut rig = Rig::new(1000, 100 << 20);
    let _uploads = [(); 100].map(|()| rig.client(&begin_body(60_000, 50_000)));
    let _short = rig.client("GET /later HTTP/1.1\r\n\r\n");
    rig.run_until(|rig| !rig.later.is_empty());
    assert!(rig.server.buffered_bytes < 100 * 50_000 / 2, "{}", rig.server.buffered_bytes);
    rig.run_until(|rig| rig.server.buffered_bytes >= 100 * 50_000);
}
