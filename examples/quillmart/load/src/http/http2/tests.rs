//! The client against the server of the `h2` crate, which uses Huffman's code, the dynamic table and narrow windows.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use tokio::runtime::Runtime;

use crate::clock::{Clock, MILLISECOND, Micros, NEVER, SECOND};
use crate::http::{Pool, Reply};

/// Serves one connection. It echoes each body, unless the path asks for a failure.
fn server() -> (Runtime, SocketAddr) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        let mut connection = h2::server::Builder::new().initial_window_size(20_000).handshake(socket).await.unwrap();
        while let Some(Ok((request, respond))) = connection.accept().await {
            if request.uri().path() == "/drain" {
                connection.graceful_shutdown();
            }
            tokio::spawn(answer(request, respond));
        }
    });
    (runtime, address)
}

async fn answer(mut request: http::Request<RecvStream>, mut respond: SendResponse<Bytes>) {
    let mut body = Vec::new();
    while let Some(piece) = request.body_mut().data().await.transpose().unwrap() {
        request.body_mut().flow_control().release_capacity(piece.len()).unwrap();
        body.extend(piece);
    }
    let head = http::Response::builder().header("session-token", &request.headers()["session-token"]);
    let head = match request.uri().path() {
        "/refuse" => return respond.send_reset(Reason::REFUSED_STREAM),
        "/fail" => return respond.send_reset(Reason::INTERNAL_ERROR),
        "/hang" => return std::future::pending().await,
        "/cut" => head.header("content-length", body.len() + 1),
        "/long-head" => head.header("filler", "z".repeat(40_000)),
        _ => head,
    };
    respond.send_response(head.body(()).unwrap(), false).unwrap().send_data(body.into(), true).unwrap();
}

/// Sends each path with a body of its length, all at once, and says in a word what became of each.
fn outcomes(requests: &[(&str, usize)], deadline: Micros) -> Vec<&'static str> {
    let ((_runtime, address), clock) = (server(), Clock::start());
    let mut pool = Pool::http2(&[address], 0..1, clock).unwrap();
    let body = |number: usize| String::from_iter(('a'..='z').cycle().skip(number).take(requests[number].1));
    for (number, (path, length)) in requests.iter().enumerate() {
        let head =
            format!("PUT {path} HTTP/1.1\r\nhost: h\r\nsession-token: {number:0200}\r\ncontent-length: {length}");
        pool.send(0, format!("{head}\r\n\r\n{}", body(number)).as_bytes(), number, deadline);
    }
    let mut outcomes = BTreeMap::new();
    while outcomes.len() < requests.len() {
        assert!(clock.now() < 60 * SECOND, "only these were answered: {outcomes:?}");
        pool.expire(clock.now());
        let note = |number, reply: Reply| {
            let outcome = match reply {
                Reply::Http(response) => {
                    assert_eq!(response.token, Some(format!("{number:0200}").as_bytes()));
                    assert_eq!((response.status, &*response.body), (200, body(number).as_bytes()));
                    "echoed"
                }
                Reply::Unsent => "unsent",
                Reply::Lost => "lost",
            };
            assert!(outcomes.insert(number, outcome).is_none());
        };
        pool.wait(10 * MILLISECOND, note).unwrap();
    }
    outcomes.into_values().collect()
}

#[test]
fn heads_and_bodies_that_are_longer_than_a_frame_or_a_window_arrive_whole() {
    let requests = [("/", 0), ("/", 100_000), ("/long-head", 5), ("/", 16_384), ("/", 1)].repeat(10);
    assert_eq!(outcomes(&requests, NEVER), ["echoed"; 50]);
}

#[test]
fn only_a_refused_stream_counts_as_unsent() {
    let requests = [("/refuse", 0), ("/fail", 0), ("/cut", 3), ("/", 3)];
    assert_eq!(outcomes(&requests, NEVER), ["unsent", "lost", "lost", "echoed"]);
}

#[test]
fn a_request_in_flight_is_answered_after_a_goaway() {
    assert_eq!(outcomes(&[("/drain", 100_000)], NEVER), ["echoed"]);
}

#[test]
fn a_request_is_lost_at_its_deadline() {
    assert_eq!(outcomes(&[("/hang", 0)], 100 * MILLISECOND), ["lost"]);
}
