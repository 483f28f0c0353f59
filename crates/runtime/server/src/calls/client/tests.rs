//! Services that misbehave. No call may be sent twice or after its end, or be given another's answer.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::spawn;

use becalm_node::{Call, CallResponse};
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use super::*;
use crate::calls::Calls;
use crate::calls::pool_tests::{ANSWER, calls, certified, read_request};
use crate::calls::response::MAX_RESPONSE;
use crate::calls::tests::call_to;

struct Scene {
    calls: Calls,
    reports: Receiver<Report>,
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    url: String,
}

impl Scene {
    fn new(scheme: &str) -> Scene {
        let ((tls, verifier), listener) = (certified(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (calls, reports) = calls(1 << 16, verifier);
        Scene { calls, reports, url: format!("{scheme}://{}/", listener.local_addr().unwrap()), listener, tls }
    }

    fn start(&mut self, id: CallId) {
        self.calls.start(id, id.to_string(), call_to(self.url.clone()), &[]).unwrap();
    }

    fn accept_tls(&self) -> StreamOwned<ServerConnection, TcpStream> {
        StreamOwned::new(ServerConnection::new(self.tls.clone()).unwrap(), self.listener.accept().unwrap().0)
    }

    fn report(&self) -> (CallId, Option<CallResponse>) {
        let Ok(Report::Called(id, response)) = self.reports.recv() else { panic!("no call was reported") };
        (id, response.ok())
    }
}

#[test]
fn the_loop_wakes_by_itself_at_the_time_limit_of_a_call_that_is_never_answered() {
    let mut scene = Scene::new("http");
    let mut client = scene.calls.open_client().unwrap();
    scene.start(1);
    // The call begins nearly a whole limit ago, so the test does not wait that long.
    client.now -= TIME_LIMIT - Duration::from_secs(5);
    assert!(client.begin_next());
    let (mut service, _) = scene.listener.accept().unwrap();
    spawn(|| client.run());
    read_request(&mut service);
    assert!(matches!(scene.reports.recv_timeout(TIME_LIMIT / 2), Ok(Report::Called(1, Err(_)))));
}

/// As when the process has been paused.
#[test]
fn a_call_whose_connection_is_made_after_its_time_limit_is_not_sent() {
    let mut scene = Scene::new("http");
    let mut client = scene.calls.open_client().unwrap();
    scene.start(1);
    client.turn();
    let (mut service, _) = scene.listener.accept().unwrap();
    client.attempts.get_mut(&1).unwrap().deadline = client.now;
    client.sweep_by(client.now);
    client.turn();
    assert_eq!(scene.report(), (1, None));
    assert_eq!(service.read(&mut [0; 4]).unwrap_or(0), 0);
}

#[test]
fn a_call_that_is_abandoned_in_a_lookup_is_not_sent_when_that_ends() {
    static OUTAGE: Mutex<()> = Mutex::new(());
    let (mut scene, outage) = (Scene::new("http"), OUTAGE.lock().unwrap());
    scene.url = scene.url.replace("127.0.0.1", "service");
    scene.calls.settings.resolver = |_, port| Ok(OUTAGE.lock().map(|_| vec![([127, 0, 0, 1], port).into()]).unwrap());
    let mut client = scene.calls.open_client().unwrap();
    [1, 2].into_iter().for_each(|id| scene.start(id));
    client.turn();
    spawn(|| client.run());
    scene.calls.abandon(1);
    assert_eq!(scene.report(), (1, None));
    drop(outage);
    let (mut service, _) = scene.listener.accept().unwrap();
    assert_eq!(read_id(&mut service), Some(2));
    service.write_all(ANSWER).unwrap();
    assert!(matches!(scene.report(), (2, Some(_))));
    scene.start(3);
    assert_eq!(read_id(&mut service), Some(3));
    scene.listener.set_nonblocking(true).unwrap();
    assert!(scene.listener.accept().is_err());
}

#[test]
fn a_call_that_is_abandoned_in_a_handshake_is_not_sent_when_the_service_goes_on() {
    let mut scene = Scene::new("https");
    scene.start(1);
    let mut service = scene.accept_tls();
    service.sock.peek(&mut [0]).unwrap();
    scene.calls.abandon(1);
    assert_eq!(scene.report(), (1, None));
    assert_eq!(read_id(&mut service), None);
}

#[test]
fn over_tls_a_body_that_shows_its_own_end_needs_no_length_and_no_close_notify() {
    for (length, body, notifies, is_whole) in [
        ("", "{}", true, true),
        ("", "{}", false, true),
        ("", "12", false, false),
        ("Content-Length: 2\r\n", "{}", false, true),
        ("Content-Length: 3\r\n", "{}", false, false),
    ] {
        let mut scene = Scene::new("https");
        scene.start(1);
        let mut service = scene.accept_tls();
        read_request(&mut service);
        write!(service, "HTTP/1.1 200 \r\n{length}\r\n{body}").unwrap();
        if notifies {
            service.conn.send_close_notify();
            service.flush().unwrap();
        }
        drop(service);
        assert_eq!(scene.report().1.map(|it| it.body), is_whole.then(|| b"{}".into()));
    }
}

#[test]
fn an_answer_that_comes_before_the_request_is_read_counts_and_its_connection_is_not_used_again() {
    let mut scene = Scene::new("http");
    let long = Call { body: vec![0; 64 << 20].into(), ..call_to(scene.url.clone()) };
    scene.calls.start(1, "1".into(), long, &[]).unwrap();
    let (mut hasty, _) = scene.listener.accept().unwrap();
    read_request(&mut hasty);
    hasty.write_all(ANSWER).unwrap();
    assert!(matches!(scene.report(), (1, Some(_))));
    scene.start(2);
    assert_eq!(read_id(&mut scene.listener.accept().unwrap().0), Some(2));
}

/// Reads a request that has no body, and whose idempotency key is its call's id.
fn read_id(stream: &mut impl Read) -> Option<CallId> {
    let head = BufReader::new(stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    head.filter_map(|line| line.strip_prefix("idempotency-key: ")?.parse().ok()).last()
}

fn body_for(id: CallId) -> String {
    let length = [10, 10, 10, 10, 8100, 17_000, MAX_RESPONSE][id as usize % 7];
    format!("[{id:08}]{}", " ".repeat(length - 10))
}

/// What an unruly service does with a call. Each comes with each length of body.
#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Length,
    Chunks,
    SecondResponse,
    UnannouncedClose,
    Cut,
}

fn manner_for(id: CallId) -> Manner {
    [Manner::Length, Manner::Chunks, Manner::SecondResponse, Manner::UnannouncedClose, Manner::Cut][id as usize % 5]
}

fn serve_unruly(mut stream: impl Read + Write, received: Sender<CallId>) -> Option<()> {
    loop {
        let id = read_id(&mut stream)?;
        received.send(id).ok()?;
        let (body, manner) = (body_for(id), manner_for(id));
        let with_length = |length| format!("HTTP/1.1 200 \r\nContent-Length: {length}\r\n\r\n{body}");
        let response = match manner {
            Manner::Chunks => {
                let chunk = |part: &[u8]| format!("{:x}\r\n{}\r\n", part.len(), str::from_utf8(part).unwrap());
                let chunks = String::from_iter(body.as_bytes().chunks(999).map(chunk));
                format!(
                    "HTTP/1.1 100 \r\n\r\nHTTP/1.1 200 \r\nTransfer-Encoding: chunked\r\n\r\n{chunks}0\r\nA: b\r\n\r\n"
                )
            }
            // In one packet with the first. If it came after the next call was sent, no client could tell whose it is.
            Manner::SecondResponse if body.len() < 1000 => with_length(body.len()).repeat(2),
            _ => with_length(body.len() + usize::from(manner == Manner::Cut)),
        };
        stream.write_all(response.as_bytes()).and_then(|()| stream.flush()).ok()?;
        if matches!(manner, Manner::UnannouncedClose | Manner::Cut) {
            return None;
        }
    }
}

#[test]
fn under_load_each_call_is_sent_at_most_once_and_gets_its_own_answer_if_that_was_whole() {
    const CALLS: CallId = 3000;
    const AT_ONCE: CallId = 48;
    for scheme in ["http", "https"] {
        let (mut scene, (sender, received)) = (Scene::new(scheme), channel());
        let (listener, tls) = (scene.listener.try_clone().unwrap(), scene.tls.clone());
        spawn(move || {
            for stream in listener.incoming().flatten() {
                stream.set_nodelay(true).unwrap();
                let (sender, tls) = (sender.clone(), ServerConnection::new(tls.clone()).unwrap());
                spawn(move || match scheme {
                    "http" => serve_unruly(&stream, sender),
                    _ => serve_unruly(StreamOwned::new(tls, &stream), sender),
                });
            }
        });
        (0..AT_ONCE).for_each(|id| scene.start(id));
        let mut told = BTreeMap::new();
        for next in AT_ONCE..CALLS + AT_ONCE {
            let (id, response) = scene.report();
            scene.calls.renew_allowance(true);
            let is_own = response.map(|it| it.body == body_for(id).as_bytes());
            assert!(told.insert(id, is_own).is_none(), "call {id} was reported twice");
            if next < CALLS {
                scene.start(next);
            }
        }
        let mut sent = BTreeSet::new();
        received.try_iter().for_each(|id| assert!(sent.insert(id), "call {id} was sent twice"));
        for (id, is_own) in told {
            let was_answered = sent.contains(&id) && manner_for(id) != Manner::Cut;
            assert_eq!(is_own, was_answered.then_some(true), "{scheme}: call {id}");
        }
        let closes = sent.iter().filter(|&&id| manner_for(id) == Manner::UnannouncedClose).count();
        assert!(sent.len() + closes >= CALLS as usize, "a close may cost only the one call that crosses it");
    }
}
