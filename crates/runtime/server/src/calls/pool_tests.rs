//! What the pool of connections keeps after its calls have ended.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::Receiver;

use becalm_node::CallResponse;
use rcgen::{CertificateParams, KeyPair};
use rustls::{RootCertStore, ServerConfig, ServerConnection, StreamOwned};

use super::response::MAX_RESPONSE;
use super::tests::call_to;
use super::*;

pub const ANSWER: &[u8] = b"HTTP/1.1 200 \r\nContent-Length: 0\r\n\r\n";

pub fn calls(max_calls: usize, verifier: Arc<Verifier>) -> (Calls, Receiver<Report>) {
    let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
    (Calls::with_verifier([127, 0, 0, 1].into(), max_calls, mailbox, verifier), reports)
}

pub fn read_request(stream: &mut impl Read) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        head.extend(byte);
    }
}

fn is_closed(mut stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    !stream.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Whether something comes true well before an idle connection's time is up.
fn is_soon(mut is_true: impl FnMut() -> bool) -> bool {
    (0..1000).inspect(|_| std::thread::sleep(Duration::from_millis(10))).any(|_| is_true())
}

/// A service's side of TLS, and a verifier that trusts it.
pub fn certified() -> (Arc<ServerConfig>, Arc<Verifier>) {
    let (key, mut roots) = (KeyPair::generate().unwrap(), RootCertStore::empty());
    let certificate = CertificateParams::new(["127.0.0.1".into(), "service".into()])
        .unwrap()
        .self_signed(&key)
        .unwrap()
        .der()
        .clone();
    roots.add(certificate.clone()).unwrap();
    let config =
        ServerConfig::builder_with_provider(becalm_net::net::cryptography()).with_safe_default_protocol_versions();
    let config = config.unwrap().with_no_client_auth().with_single_cert(vec![certificate], key.into()).unwrap();
    (config.into(), Verifier::new(roots))
}

/// A call takes whichever connection is ready first, so it may not need the one that it began to make.
#[test]
fn a_handshake_that_hangs_ends_with_the_call_that_began_it() {
    let (config, verifier) = certified();
    let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls(100, verifier));
    let url = format!("https://{}/", listener.local_addr().unwrap());

    calls.start(1, "key".into(), call_to(url.clone()), &[]).unwrap();
    let mut working = StreamOwned::new(ServerConnection::new(config).unwrap(), listener.accept().unwrap().0);
    read_request(&mut working);
    calls.start(2, "key".into(), call_to(url), &[]).unwrap();
    let (hanging, _) = listener.accept().unwrap();
    working.write_all(ANSWER).unwrap();
    read_request(&mut working);
    working.write_all(ANSWER).unwrap();
    assert!(
        reports.iter().take(2).all(|report| matches!(report, Report::Called(_, Ok(CallResponse { status: 200, .. }))))
    );
    assert!(is_soon(|| is_closed(&hanging)), "the socket is kept");
}

#[test]
fn a_connection_keeps_no_memory_for_a_long_response_that_it_has_had() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let service = std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let head = format!("HTTP/1.1 200 \r\nContent-Length: {MAX_RESPONSE}\r\n\r\n");
        for _ in 0..3 {
            read_request(&mut stream);
            stream.write_all(&[head.as_bytes(), &[0; MAX_RESPONSE]].concat()).unwrap();
        }
        stream
    });
    let (mut calls, reports) = calls(100, Default::default());
    let (unused, mut client) = (calls.open_client().unwrap(), calls.open_client().unwrap());
    for id in 0..3 {
        calls.start(id, "key".into(), call_to(url.clone()), &[]).unwrap();
        let report = std::iter::repeat_with(|| client.turn()).find_map(|()| reports.try_recv().ok());
        assert!(matches!(report, Some(Report::Called(_, Ok(_)))));
    }
    let _open = service.join().unwrap();
    drop(calls.inbox.take());
    let kept = becalm_net::allocator::weigh(client) - becalm_net::allocator::weigh(unused);
    assert!(kept < MAX_RESPONSE / 3, "the connection has {kept} bytes");
}

#[test]
fn idle_connections_to_one_service_give_their_files_to_calls_to_another() {
    let [first, second] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut calls, reports) = calls(8, Default::default());
    let mut begin = |id, service: &TcpListener| {
        calls.start(id, "key".into(), call_to(format!("http://{}/", service.local_addr().unwrap())), &[]).unwrap();
        let (mut stream, _) = service.accept().unwrap();
        read_request(&mut stream);
        stream
    };
    let finish = |streams: &[TcpStream]| {
        streams.iter().for_each(|mut stream| stream.write_all(ANSWER).unwrap());
        assert!(
            reports
                .iter()
                .take(streams.len())
                .all(|report| matches!(report, Report::Called(_, Ok(CallResponse { status: 200, .. }))))
        );
    };
    let mut idle = Vec::from_iter((0..8).map(|id| begin(id, &first)));
    let mut busy = idle.split_off(6);
    finish(&idle);
    assert!(!idle.iter().any(is_closed), "they are kept while there is room");
    busy.extend((8..14).map(|id| begin(id, &second)));
    assert!(is_soon(|| idle.iter().all(is_closed)), "there are more connections than calls may be");
    finish(&busy);
}

/// A service that answers every request at once.
fn prompt_service() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let serve = |mut stream: TcpStream| {
        while stream.peek(&mut [0]).is_ok_and(|length| length > 0) {
            read_request(&mut stream);
            _ = stream.write_all(ANSWER);
        }
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = std::thread::spawn(move || serve(it))));
    url
}

/// Calls come in waves, to one service after another, so connections are cut just as calls take them.
#[test]
fn calls_at_the_limit_are_all_answered_while_connections_are_cut() {
    let (mut calls, reports) = calls(8, Default::default());
    let services = [(); 3].map(|()| prompt_service());
    let mut start =
        |id: CallId| calls.start(id, "key".into(), call_to(services[id as usize / 5 % 3].clone()), &[]).unwrap();
    (0..8).for_each(&mut start);
    for id in 8..3000 {
        assert!(matches!(reports.recv(), Ok(Report::Called(_, Ok(_)))), "a call to a healthy service got no answer");
        start(id);
    }
}

#[test]
fn a_name_whose_lookups_hang_keeps_no_other_waiting() {
    static LOOKUPS: std::sync::Mutex<usize> = std::sync::Mutex::new(0);
    let ((mut calls, reports), outage) = (calls(2000, Default::default()), LOOKUPS.lock().unwrap());
    calls.settings.resolver = |name, port| match name {
        "hanging" => {
            *LOOKUPS.lock().unwrap() += 1;
            Err(ErrorKind::TimedOut.into())
        }
        _ => Ok(vec![([127, 0, 0, 1], port).into()]),
    };
    (0..1000).for_each(|id| calls.start_at(Time(0), id, "key".into(), call_to("http://hanging/".into()), &[]).unwrap());
    let healthy = call_to(prompt_service().replace("127.0.0.1", "healthy"));
    calls.start_at(Time(0), 1000, "key".into(), healthy, &[]).unwrap();
    assert!(matches!(reports.recv(), Ok(Report::Called(1000, Ok(_)))), "it was kept waiting");
    drop(outage);
    assert!(reports.iter().take(1000).all(|report| matches!(report, Report::Called(_, Err(_)))));
    calls.start(1001, "key".into(), call_to("http://hanging/".into()), &[]).unwrap();
    assert!(matches!(reports.recv(), Ok(Report::Called(1001, Err(_)))));
    assert_eq!(*LOOKUPS.lock().unwrap(), 2, "calls share a lookup that is under way, and none that has ended");
}

#[test]
fn a_call_goes_on_to_a_hosts_next_address_if_one_refuses_or_is_silent() {
    static ADDRESSES: std::sync::OnceLock<Vec<std::net::SocketAddr>> = std::sync::OnceLock::new();
    let sockets = [(); 3].map(|()| socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap());
    sockets.iter().for_each(|it| it.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap());
    let addresses =
        ADDRESSES.get_or_init(|| sockets.iter().flat_map(|it| it.local_addr().unwrap().as_socket()).collect());
    let [_refusing, silent, working] = sockets;
    silent.listen(0).unwrap();
    let _filling_its_queue = TcpStream::connect(addresses[1]).unwrap();
    working.listen(1).unwrap();
    let (mut calls, reports) = calls(1, Default::default());
    calls.settings.resolver = |_, _| Ok(ADDRESSES.get().unwrap().clone());
    calls.start(1, "key".into(), call_to("http://service/".into()), &[]).unwrap();
    let mut stream = working.accept().unwrap().0;
    read_request(&mut stream);
    stream.write_all(ANSWER).unwrap();
    assert!(matches!(reports.recv(), Ok(Report::Called(1, Ok(_)))));
}

/// A balancer may take connections for a server that is gone.
#[test]
fn an_address_that_never_finishes_a_handshake_is_not_tried_first_again() {
    static ADDRESSES: std::sync::OnceLock<Vec<std::net::SocketAddr>> = std::sync::OnceLock::new();
    let [closing, hanging, working] = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    ADDRESSES.get_or_init(|| [&closing, &hanging, &working].map(|it| it.local_addr().unwrap()).into());
    let (config, verifier) = certified();
    let (mut calls, reports) = calls(8, verifier);
    calls.settings.resolver = |_, _| Ok(ADDRESSES.get().unwrap().clone());
    let accept = |listener: &TcpListener| {
        let mut accepted = None;
        listener.set_nonblocking(true).unwrap();
        assert!(is_soon(|| listener.accept().map(|(stream, _)| accepted = Some(stream)).is_ok()), "it is not tried");
        accepted.inspect(|stream| _ = stream.peek(&mut [0]).unwrap()).unwrap()
    };
    calls.start(1, "key".into(), call_to("https://service/".into()), &[]).unwrap();
    drop(accept(&closing));
    let _hung = accept(&hanging);
    calls.abandon(1);
    assert!(matches!(reports.recv(), Ok(Report::Called(1, Err(_)))));
    calls.start(2, "key".into(), call_to("https://service/".into()), &[]).unwrap();
    let mut stream = StreamOwned::new(ServerConnection::new(config).unwrap(), accept(&working));
    read_request(&mut stream);
    stream.write_all(ANSWER).unwrap();
    assert!(matches!(reports.recv(), Ok(Report::Called(2, Ok(_)))));
}

#[test]
fn a_call_avoids_a_connection_that_was_closed_while_idle_but_is_never_sent_twice() {
    let (listener, (mut calls, reports)) = (TcpListener::bind("127.0.0.1:0").unwrap(), calls(8, Default::default()));
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let mut answer_on_a_new_connection = |id| {
        calls.start(id, "key".into(), call_to(url.clone()), &[]).unwrap();
        let (mut stream, _) = listener.accept().unwrap();
        read_request(&mut stream);
        stream.write_all(ANSWER).unwrap();
        assert!(matches!(reports.recv(), Ok(Report::Called(_, Ok(_)))));
        stream
    };
    answer_on_a_new_connection(1).shutdown(std::net::Shutdown::Both).unwrap();
    let mut kept = answer_on_a_new_connection(2);
    calls.start(3, "key".into(), call_to(url), &[]).unwrap();
    read_request(&mut kept);
    drop(kept);
    assert!(matches!(reports.recv(), Ok(Report::Called(3, Err(_)))));
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}
