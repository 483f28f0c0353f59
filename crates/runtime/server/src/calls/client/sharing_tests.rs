//! Calls to a service that offers HTTP/2, whose frames the tests spell out.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::Receiver;

use becalm_node::{Call, CallResponse};
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use super::*;
use crate::calls::Calls;
use crate::calls::pool_tests::{ANSWER, calls, certified, read_request};
use crate::calls::response::MAX_RESPONSE;
use crate::calls::tests::call_to;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const END: u8 = 1;
const END_HEADERS: u8 = 4;
/// `:status: 200` in HPACK.
const OK: &[u8] = b"\x88";

struct Rig {
    listener: TcpListener,
    config: Arc<ServerConfig>,
    calls: Calls,
    reports: Receiver<Report>,
}

/// The service's end of one connection.
struct Service(StreamOwned<ServerConnection, TcpStream>);

impl Rig {
    fn new() -> Rig {
        let (mut config, verifier) = certified();
        Arc::make_mut(&mut config).alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let (calls, reports) = calls(1000, verifier);
        Rig { listener: TcpListener::bind("127.0.0.1:0").unwrap(), config, calls, reports }
    }

    /// The call's body is its id.
    fn start(&mut self, id: CallId) {
        let call = call_to(format!("https://{}/pay?a=b", self.listener.local_addr().unwrap()));
        let call = Call { body: id.to_string().into_bytes().into(), bearer: Some("secret".into()), ..call };
        self.calls.start(id, format!("key-{id}"), call, &["replayed: true"]).unwrap();
    }

    fn accept_tls(&self) -> StreamOwned<ServerConnection, TcpStream> {
        let socket = self.listener.accept().unwrap().0;
        socket.set_read_timeout(Some(TIME_LIMIT)).and_then(|()| socket.set_nodelay(true)).unwrap();
        StreamOwned::new(ServerConnection::new(self.config.clone()).unwrap(), socket)
    }

    /// Accepts a connection that takes so many streams.
    fn accept(&self, most: u8) -> Service {
        let mut service = Service(self.accept_tls());
        service.0.read_exact(&mut [0; 24]).unwrap();
        service.frame(SETTINGS, 0, 0, &[0, 3, 0, 0, 0, most]);
        service
    }

    /// Gives a connection that has answered one call.
    fn connect(&mut self, most: u8) -> Service {
        self.start(0);
        let mut service = self.accept(most);
        let (stream, _) = service.request();
        service.answer(stream, b"{}");
        assert_eq!(self.report().1.unwrap().body, b"{}");
        service
    }

    fn report(&self) -> (CallId, Result<CallResponse, NoResponse>) {
        let Ok(Report::Called(id, told)) = self.reports.recv_timeout(TIME_LIMIT) else { panic!("no report") };
        (id, told)
    }

    #[track_caller]
    fn assert_in_doubt(&self, id: CallId) {
        let report = self.report();
        assert!(matches!(report, (found, Err(NoResponse { has_not_left: false, .. })) if found == id), "{report:?}");
    }

    /// Has the client take its turns only while `script` runs, so that all which follows that reaches it in one turn.
    fn run_while<T>(&mut self, mut client: Client, script: impl FnOnce(&mut Rig) -> T) -> (Client, T) {
        let is_over = Arc::new(AtomicBool::new(false));
        let must_stop = is_over.clone();
        let thread = std::thread::spawn(move || {
            while !must_stop.load(SeqCst) {
                client.turn();
            }
            client
        });
        let result = script(self);
        is_over.store(true, SeqCst);
        self.calls.abandon(CallId::MAX);
        (thread.join().unwrap(), result)
    }

    fn has_no_newcomer(&self) -> bool {
        self.listener.set_nonblocking(true).unwrap();
        self.listener.accept().is_err()
    }
}

impl Service {
    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        self.0.write_all(&[&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()).unwrap();
    }

    /// The stream and the payload of the next frame of this kind.
    fn next(&mut self, kind: u8) -> (u32, Vec<u8>) {
        self.next_if_open(kind).unwrap()
    }

    fn next_if_open(&mut self, kind: u8) -> std::io::Result<(u32, Vec<u8>)> {
        loop {
            let mut head = [0; 9];
            self.0.read_exact(&mut head)?;
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.0.read_exact(&mut payload)?;
            if head[3] == kind {
                return Ok((u32::from_be_bytes([head[5], head[6], head[7], head[8]]), payload));
            }
        }
    }

    /// The stream and the id of the next call.
    fn request(&mut self) -> (u32, CallId) {
        let (stream, body) = self.next(DATA);
        (stream, String::from_utf8(body).unwrap().parse().unwrap())
    }

    fn answer(&mut self, stream: u32, body: &[u8]) {
        self.frame(HEADERS, END_HEADERS, stream, OK);
        self.frame(DATA, END, stream, body);
    }

    /// Returns once the client has acted on all that was sent.
    fn catch_up(&mut self) {
        self.frame(PING, 0, 0, &[0; 8]);
        self.next(PING);
    }
}

#[test]
fn calls_share_a_connection_and_each_gets_its_own_response_in_any_order() {
    let mut rig = Rig::new();
    let mut service = rig.connect(200);
    (1..=150).for_each(|id| rig.start(id));
    let requests = Vec::from_iter((0..150).map(|_| service.request()));
    for (stream, id) in requests.into_iter().rev() {
        service.answer(stream, format!("[{id}]").as_bytes());
        assert_eq!(rig.report(), (id, Ok(CallResponse::without_headers(200, format!("[{id}]")))));
    }
    assert!(rig.has_no_newcomer());
}

#[test]
fn calls_beyond_the_services_limit_get_another_connection() {
    let mut rig = Rig::new();
    let mut first = rig.connect(3);
    (1..=3).for_each(|id| rig.start(id));
    let mut ids = Vec::from_iter((0..3).map(|_| first.request().1));
    (4..=6).for_each(|id| rig.start(id));
    let mut second = rig.accept(3);
    ids.extend((0..3).map(|_| second.request().1));
    ids.sort_unstable();
    assert!(ids == [1, 2, 3, 4, 5, 6] && rig.has_no_newcomer(), "{ids:?}");
}

#[test]
fn a_responses_headers_mean_what_they_do_over_http1() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    rig.start(1);
    let (stream, _) = service.request();
    service.frame(HEADERS, END_HEADERS, stream, b"\x08\x03103");
    service.frame(HEADERS, END_HEADERS, stream, b"\x08\x03429\0\x08replayed\x04true\x0f\x26\x017\x0f\x0d\x0212");
    [&b"123456"[..], b"", b"789012"].iter().for_each(|piece| service.frame(DATA, 0, stream, piece));
    service.frame(HEADERS, END_HEADERS | END, stream, b"\0\x01a\x01b");
    let (body, headers) = (b"123456789012".into(), vec!["replayed: true"]);
    assert_eq!(rig.report(), (1, Ok(CallResponse { status: 429, headers, body, retry_after: 7 })));
}

#[test]
fn a_call_whose_stream_is_reset_is_in_doubt_and_is_not_sent_again() {
    let (no_error, internal_error, refused_stream) = (0, 2, 7);
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    let cases = [no_error, internal_error, refused_stream].into_iter().flat_map(|code| [(code, false), (code, true)]);
    for (id, (code, has_begun)) in (1..).zip(cases) {
        rig.start(id);
        let (stream, sent) = service.request();
        assert_eq!(sent, id);
        if has_begun {
            service.frame(HEADERS, END_HEADERS, stream, OK);
            service.frame(DATA, 0, stream, b"{}");
        }
        service.catch_up();
        service.frame(RST_STREAM, 0, stream, &[0, 0, 0, code]);
        rig.assert_in_doubt(id);
    }
    assert!(rig.has_no_newcomer());
}

#[test]
fn after_a_goaway_earlier_calls_are_answered_later_ones_have_not_left_and_new_ones_go_elsewhere() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    let [(kept, _), _] = [1, 2].map(|id| {
        rig.start(id);
        service.request()
    });
    service.frame(GOAWAY, 0, 0, &[kept.to_be_bytes(), [0; 4]].concat());
    assert!(matches!(rig.report(), (2, Err(NoResponse { has_not_left: true, .. }))));
    rig.start(3);
    let mut next = rig.accept(9);
    assert_eq!(next.request().1, 3);
    service.answer(kept, b"[1]");
    assert_eq!(rig.report(), (1, Ok(CallResponse::without_headers(200, "[1]"))));
}

#[test]
fn a_goaway_clears_only_later_streams_with_no_response_and_only_if_it_has_no_error() {
    for (code, has_not_left) in [(0, true), (2, false)] {
        let mut rig = Rig::new();
        let mut service = rig.connect(9);
        let [(kept, _), (begun, _), _] = [1, 2, 3].map(|id| {
            rig.start(id);
            service.request()
        });
        service.frame(HEADERS, END_HEADERS, begun, OK);
        service.frame(GOAWAY, 0, 0, &[kept.to_be_bytes(), [0, 0, 0, code]].concat());
        service.0.sock.shutdown(std::net::Shutdown::Write).unwrap();
        let told = BTreeMap::from_iter((0..3).map(|_| rig.report()));
        assert_eq!(
            Vec::from_iter(told.into_values().map(|it| it.unwrap_err().has_not_left)),
            [false, false, has_not_left]
        );
    }
}

#[test]
fn a_goaway_is_read_although_the_connection_is_reset_before_the_next_call_is_written() {
    let mut rig = Rig::new();
    let client = rig.calls.open_client().unwrap();
    let (mut client, mut service) = rig.run_while(client, |rig| rig.connect(9));
    service.frame(GOAWAY, 0, 0, &[0, 0, 0, 1, 0, 0, 0, 0]);
    socket2::SockRef::from(&service.0.sock).set_linger(Some(Duration::ZERO)).unwrap();
    drop(service);
    while client.connections[client.pools[0].shared[0]].stream.socket.stream.peer_addr().is_ok() {
        std::thread::yield_now();
    }
    rig.start(1);
    assert!(client.begin_next());
    client.share_out();
    client.flush_shared();
    rig.run_while(client, |rig| assert!(matches!(rig.report(), (1, Err(NoResponse { has_not_left: true, .. })))));
}

#[test]
fn a_connection_is_retired_well_before_its_thousandth_call() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    for id in 1..750 {
        rig.start(id);
        let (stream, _) = service.request();
        service.answer(stream, b"{}");
        assert!(rig.report().1.is_ok());
    }
    assert!(service.next_if_open(HEADERS).is_err_and(|it| it.kind() == std::io::ErrorKind::ConnectionReset));
    rig.connect(9);
}

#[test]
fn when_a_connection_closes_only_a_whole_response_counts() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    let [(whole, _), (cut, _), _] = [1, 2, 3].map(|id| {
        rig.start(id);
        service.request()
    });
    service.frame(HEADERS, END_HEADERS, cut, OK);
    service.frame(DATA, 0, cut, b"{}");
    service.catch_up();
    service.answer(whole, b"[1]");
    service.0.sock.shutdown(std::net::Shutdown::Write).unwrap();
    let told = BTreeMap::from_iter((0..3).map(|_| rig.report()));
    let told = Vec::from_iter(told.into_values().map(|it| it.map(|it| it.body).map_err(|it| it.has_not_left)));
    assert_eq!(told, [Ok(b"[1]".into()), Err(false), Err(false)]);
}

#[test]
fn an_abandoned_call_resets_only_its_stream_unless_the_connection_has_been_silent_since() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    rig.start(1);
    let (stream, _) = service.request();
    service.catch_up();
    rig.calls.abandon(1);
    rig.assert_in_doubt(1);
    assert_eq!(service.next(RST_STREAM).0, stream);

    rig.start(2);
    assert_eq!(service.request().1, 2);
    rig.calls.abandon(2);
    rig.assert_in_doubt(2);
    rig.start(3);
    assert_eq!(rig.accept(9).request().1, 3);
}

#[test]
fn a_body_that_waits_for_a_window_is_never_sent_once_its_call_has_ended() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    service.frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    service.catch_up();
    rig.start(1);
    service.next(HEADERS);
    service.catch_up();
    rig.calls.abandon(1);
    rig.assert_in_doubt(1);
    service.frame(SETTINGS, 0, 0, &[0, 4, 0, 1, 0, 0]);
    rig.start(2);
    assert_eq!(service.request().1, 2);
}

#[test]
fn calls_that_take_the_places_of_abandoned_ones_on_a_full_connection_are_sent() {
    let mut rig = Rig::new();
    let client = rig.calls.open_client().unwrap();
    let (client, mut service) = rig.run_while(client, |rig| {
        let mut service = rig.connect(3);
        (1..=3).for_each(|id| rig.start(id));
        (1..=3).for_each(|_| _ = service.request());
        service.catch_up();
        service
    });
    [1, 2].into_iter().for_each(|id| rig.calls.abandon(id));
    [4, 5].into_iter().for_each(|id| rig.start(id));
    rig.run_while(client, |rig| {
        [1, 2].into_iter().for_each(|id| rig.assert_in_doubt(id));
        assert_eq!(BTreeSet::from([service.request().1, service.request().1]), [4, 5].into());
    });
}

#[test]
fn a_call_that_waits_for_a_stream_is_never_sent_once_it_has_ended() {
    let mut rig = Rig::new();
    let client = rig.calls.open_client().unwrap();
    let (mut client, mut service) = rig.run_while(client, |rig| rig.connect(9));
    let call = call_to(format!("https://{}/", rig.listener.local_addr().unwrap()));
    rig.calls.start(1, "key".into(), Call { method: "DELETE", body: Default::default(), ..call }, &[]).unwrap();
    // The service's lower limit is read after the call has been given to the connection, and before it is written.
    service.frame(SETTINGS, 0, 0, &[0, 3, 0, 0, 0, 0]);
    let index = client.pools[0].shared[0];
    while client.connections[index].stream.socket.stream.peek(&mut [0]).is_err() {
        std::thread::yield_now();
    }
    assert!(client.begin_next());
    client.share_out();
    rig.run_while(client, |rig| {
        service.catch_up();
        rig.calls.abandon(1);
        rig.assert_in_doubt(1);
        _ = service.0.write_all(&[0, 0, 6, SETTINGS, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 9]);
        assert!(service.next_if_open(HEADERS).is_err());
    });
}

#[test]
fn a_long_response_waits_for_room_and_holds_up_no_short_one() {
    let mut rig = Rig::new();
    let mut service = rig.connect(9);
    rig.calls.renew_allowance(false);
    let [(long, _), (short, _)] = [1, 2].map(|id| {
        rig.start(id);
        service.request()
    });
    let (piece, mut window) = ([b' '; 16 << 10], 65_535);
    service.frame(HEADERS, END_HEADERS, long, OK);
    for sent in 0..MAX_RESPONSE / piece.len() {
        if sent == 3 {
            service.answer(short, b"{}");
            assert_eq!(rig.report().0, 2);
            rig.calls.renew_allowance(true);
        }
        while window < piece.len() {
            let (stream, more) = service.next(WINDOW_UPDATE);
            window += if stream == long { u32::from_be_bytes(more.try_into().unwrap()) as usize } else { 0 };
        }
        service.frame(DATA, 0, long, &piece);
        window -= piece.len();
    }
    service.frame(DATA, END, long, b"");
    assert_eq!(rig.report().1.unwrap().body.len(), MAX_RESPONSE);
}

#[test]
fn a_service_that_demands_http1_or_breaks_the_protocol_is_then_called_over_http1() {
    let (http_1_1_required, with_connection_header) = ([0, 0, 0, 13], b"\x88\0\x0aconnection\x05close");
    for (kind, flags, payload) in [(RST_STREAM, 0, &http_1_1_required[..]), (HEADERS, 5, with_connection_header)] {
        let mut rig = Rig::new();
        let mut service = rig.connect(9);
        rig.start(1);
        let (stream, _) = service.request();
        service.frame(kind, flags, stream, payload);
        rig.assert_in_doubt(1);
        rig.start(2);
        let mut old = rig.accept_tls();
        read_request(&mut old);
        old.write_all(ANSWER).unwrap();
        assert_eq!(rig.report(), (2, Ok(CallResponse::without_headers(200, ""))));
    }
}

#[test]
fn calls_that_waited_for_one_connection_all_end_if_the_service_has_gone() {
    let mut rig = Rig::new();
    let service = rig.connect(9);
    let (address, Rig { listener, mut calls, reports, .. }) = (rig.listener.local_addr().unwrap(), rig);
    drop(listener);
    service.0.sock.shutdown(std::net::Shutdown::Write).unwrap();
    _ = (&service.0.sock).read_to_end(&mut Vec::new());
    (1..=20).for_each(|id| calls.start(id, "key".into(), call_to(format!("https://{address}/")), &[]).unwrap());
    for _ in 0..20 {
        let report = reports.recv_timeout(TIME_LIMIT / 2);
        assert!(matches!(report, Ok(Report::Called(_, Err(NoResponse { has_not_left: true, .. })))), "{report:?}");
    }
}

#[test]
fn a_connection_on_which_a_call_times_out_is_retired_although_it_answers_pings() {
    let mut rig = Rig::new();
    let client = rig.calls.open_client().unwrap();
    let (mut client, _service) = rig.run_while(client, |rig| {
        let mut service = rig.connect(9);
        rig.start(1);
        service.request();
        service.catch_up();
        service
    });
    client.sweep(client.attempts[&1].deadline);
    rig.assert_in_doubt(1);
    assert!(client.link(client.pools[0].shared[0]).is_retired);
    rig.run_while(client, |rig| rig.connect(9));
}

#[test]
fn a_service_that_speaks_only_http2_is_offered_that_again() {
    let mut rig = Rig::new();
    Arc::make_mut(&mut rig.config).alpn_protocols = vec![b"h2".into()];
    let mut service = rig.connect(9);
    let (enhance_your_calm, protocol_error) = (11, 1);
    for (id, code) in [(1, enhance_your_calm), (2, protocol_error)] {
        rig.start(id);
        let (stream, _) = service.request();
        service.catch_up();
        service.frame(RST_STREAM, 0, stream, &[0, 0, 0, code]);
        rig.assert_in_doubt(id);
    }
    for id in 3..6 {
        rig.start(id);
        assert!(rig.accept_tls().read(&mut [0]).is_err());
        assert!(rig.report().1.unwrap_err().has_not_left);
    }
    rig.connect(9);
}

#[test]
fn a_handshake_that_hangs_keeps_other_calls_from_a_connection_only_for_seconds() {
    let mut rig = Rig::new();
    let service = rig.connect(9);
    service.0.sock.shutdown(std::net::Shutdown::Write).unwrap();
    _ = (&service.0.sock).read_to_end(&mut Vec::new());
    rig.start(1);
    let _hung = rig.listener.accept().unwrap();
    rig.start(2);
    let mut next = rig.accept(9);
    assert_eq!(BTreeSet::from([next.request().1, next.request().1]), [1, 2].into());
}
