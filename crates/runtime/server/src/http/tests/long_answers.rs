//! Answers that are longer than the limit on buffers, and far longer than a socket's buffers can be.

use rustls::version::TLS13;

use super::client::*;
use super::http2::{connected, respond, waiting};
use super::*;

const LIMIT: usize = 1 << 20;
const LATER: &str = "GET /later HTTP/1.1\r\n\r\n";

fn long() -> String {
    "x".repeat(48 << 20) + "the end"
}

/// Gives a new client an answer, of which it has read nothing yet.
fn answered(rig: &mut Rig, body: &str) -> TcpStream {
    let client = rig.client(LATER);
    rig.run_until(|rig| !rig.later.is_empty());
    let id = rig.later.remove(0);
    respond(rig, id, body);
    client
}

#[test]
fn a_response_that_is_longer_than_the_limit_on_buffers_reaches_a_client_that_reads_it() {
    let mut rig = Rig::new(8, LIMIT);
    let client = answered(&mut rig, &long());
    assert!(rig.server.buffered_bytes() > LIMIT, "the node's account of memory lacks it");
    assert!(rig.read(&client, "the end").ends_with("the end"), "the connection was closed");
    assert!(rig.server.buffered_bytes() + rig.server.buffers.output.capacity() < LIMIT);
}

#[test]
fn a_long_answer_arrives_over_tls_and_http2_and_cuts_off_no_upload() {
    let (mut rig, roots) = with_certificate(Rig::new(8, LIMIT));
    let mut client = Client::new(&rig).over_tls(&roots, &TLS13, "h2");
    let (upload, body) = (client.begin_post("{"), "x".repeat(4 * LIMIT));
    let stream = waiting(&mut rig, &mut client, 1)[0];
    let id = rig.later[0];
    respond(&mut rig, id, &body);
    client.until(&mut rig, |client, _| client.answers.contains_key(&stream) || !client.resets.is_empty());
    assert!(client.answers.get(&stream) == Some(&body), "the stream was reset");
    client.frame(DATA, END, upload, b"}");
    assert_eq!(client.answer(&mut rig, upload), "POST /p {}");
}

#[test]
fn a_second_long_answer_is_504_until_the_first_is_sent_or_its_time_is_up() {
    let (mut rig, long) = (Rig::new(8, LIMIT), long());
    let _never_reads = answered(&mut rig, &long);
    let second = answered(&mut rig, &long);
    assert!(rig.read(&second, "}").starts_with("HTTP/1.1 504"));
    let mut balancer = connected(&mut rig);
    let stream = waiting(&mut rig, &mut balancer, 1)[0];
    let id = rig.later.remove(0);
    respond(&mut rig, id, &long);
    assert!(balancer.answer(&mut rig, stream).contains("504"));
    assert!(rig.server.buffered_bytes() <= long.len() + LIMIT);

    rig.now += 11 * SECOND;
    rig.iterate();
    for _ in 0..2 {
        let client = answered(&mut rig, &long);
        assert!(rig.read(&client, "the end").ends_with("the end"));
    }
}

/// The handler's own answers are never spared, and nor is one that only just fits while another is.
#[test]
fn an_answer_that_is_not_spared_and_cannot_fit_costs_only_its_own_connection() {
    let mut rig = Rig::new(8, LIMIT);
    let mut honest = rig.client(&format!("POST /p HTTP/1.1\r\nContent-Length: 60001\r\n\r\n{}", "x".repeat(60_000)));
    let _reader = rig.client(LATER);
    rig.run_until(|rig| rig.server.buffered_bytes >= 60_000 && !rig.later.is_empty());
    rig.now += 9 * SECOND;
    let origin = rig.server.requests.take_origin(rig.later[0]).unwrap();
    rig.server.deliver(rig.now, rig.later[0], origin, &Response::json(200, vec![b' '; 64 << 20]), false);
    assert_eq!(rig.server.connections.len(), 1);
    honest.write_all(b"!").unwrap();
    assert!(rig.read(&honest, "x!").starts_with("HTTP/1.1 200"));
}

/// The stalling client has one connection at a time, and asks again as soon as that is closed.
// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "every attempt got 504")]
fn a_client_that_reads_none_of_its_long_answers_does_not_keep_others_from_theirs() {
    let (mut rig, long) = (Rig::new(8, LIMIT), long());
    let is_served = (0..3).any(|_| {
        let _never_reads = answered(&mut rig, &long);
        rig.now += 5 * SECOND;
        let honest = answered(&mut rig, &long);
        let is_served = rig.read(&honest, "}").starts_with("HTTP/1.1 200");
        rig.now += 6 * SECOND;
        rig.iterate();
        is_served
    });
    assert!(is_served, "every attempt got 504");
}
