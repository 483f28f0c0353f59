//! Answers that are longer than the limit on buffers, and far longer than a socket's buffers can be.

use rustls::version::TLS13;

use super::client::*;
use super::http2::{respond, waiting};
use super::*;

const LIMIT: usize = 1 << 20;
const LATER: &str = "GET /later HTTP/1.1\r\n\r\n";

fn long() -> String {
    "x".repeat(48 << 20) + "the end"
}

/// Gives a new client an answer, of which it has read nothing yet. It asks only once it has been accepted, since a wait in
/// the backlog of a slow machine could make it late.
fn answered(rig: &mut Rig, body: &str) -> TcpStream {
    let mut client = super::admission::pool(rig, 1).remove(0);
    rig.iterate();
    client.write_all(LATER.as_bytes()).unwrap();
    rig.run_until(|rig| !rig.later.is_empty());
    let id = rig.later.remove(0);
    respond(rig, id, body);
    client
}

/// Reads the answer that [`long`] made, and returns whether all of it came.
fn is_served(rig: &mut Rig, mut client: &TcpStream) -> bool {
    let mut bytes = Vec::new();
    rig.run_until(|_| {
        let is_open = client.read_to_end(&mut bytes).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        !is_open || bytes.ends_with(b"the end") || bytes.ends_with(b"}")
    });
    bytes.starts_with(b"HTTP/1.1 200") && bytes.ends_with(long().as_bytes())
}

/// A client of HTTP/2 that is sent no body until it opens that stream's window.
fn stalling(rig: &mut Rig) -> Client {
    let mut client = Client::silent(rig).greeting(0);
    client.catch_up(rig);
    client
}

fn answered_stream(rig: &mut Rig, client: &mut Client, body: &str) -> u32 {
    let stream = waiting(rig, client, 1)[0];
    let id = rig.later.remove(0);
    respond(rig, id, body);
    stream
}

/// Reads so much more of a stream's body, and returns once the server's system knows that it has arrived.
fn take(rig: &mut Rig, client: &mut Client, stream: u32, bytes: usize) {
    client.frame(WINDOW_UPDATE, 0, stream, &(bytes as u32).to_be_bytes());
    client.catch_up(rig);
    client.until(rig, |_, rig| rig.server.buffered_bytes < 1000 && rig.server.next_iteration() > rig.now);
    (0..2).for_each(|_| client.catch_up(rig));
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
fn only_two_long_answers_are_kept_and_only_until_they_are_sent_or_their_time_is_up() {
    let (mut rig, long) = (Rig::new(8, LIMIT), long());
    let mut balancer = stalling(&mut rig);
    let mut never_read = Vec::new();
    for _ in 0..3 {
        never_read.push(answered(&mut rig, &long));
        answered_stream(&mut rig, &mut balancer, &long);
        assert!(rig.server.buffered_bytes() <= 2 * long.len() + LIMIT);
    }
    assert!(rig.server.buffered_bytes() >= 2 * long.len(), "the node's account of memory lacks one");
    rig.now += 11 * SECOND;
    rig.iterate();
    assert_eq!(rig.server.buffered_bytes(), 0);
    assert!(never_read.iter().all(|client| !is_served(&mut rig, client)));
    for _ in 0..3 {
        let client = answered(&mut rig, &long);
        assert!(is_served(&mut rig, &client));
        assert_eq!(rig.server.buffered_bytes(), 0);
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
    rig.iterate();
    let origin = rig.server.requests.take_origin(rig.later[0]).unwrap();
    rig.server.deliver(rig.now, rig.later[0], origin, Response::json(200, vec![b' '; 64 << 20]), false);
    assert_eq!(rig.server.connections.len(), 1);
    honest.write_all(b"!").unwrap();
    assert!(rig.read(&honest, "x!").starts_with("HTTP/1.1 200"));
}

/// The stalling client has one connection at a time, and asks again as soon as that is closed.
#[test]
fn a_client_that_reads_none_of_its_long_answers_does_not_keep_others_from_theirs() {
    let (mut rig, long) = (Rig::new(8, LIMIT), long());
    for _ in 0..3 {
        let _never_reads = answered(&mut rig, &long);
        rig.now += 5 * SECOND;
        let honest = answered(&mut rig, &long);
        assert!(is_served(&mut rig, &honest));
        rig.now += 6 * SECOND;
        rig.iterate();
    }
}

/// The clock stands still, so none of the greedy client's answers has fallen behind.
#[test]
fn a_quick_reader_is_served_however_many_long_answers_another_client_has_asked_for() {
    let (mut rig, long) = (Rig::new(8, LIMIT), long());
    let mut greedy = stalling(&mut rig);
    for _ in 0..3 {
        (0..3).for_each(|_| _ = answered_stream(&mut rig, &mut greedy, &"x".repeat(2 * LIMIT)));
        let honest = answered(&mut rig, &long);
        assert!(is_served(&mut rig, &honest));
    }
}

#[test]
fn a_slow_reader_that_keeps_pace_outlasts_those_that_fall_behind() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(2 * LIMIT));
    let [mut honest, mut greedy] = [(); 2].map(|()| stalling(&mut rig));
    for _ in 0..5 {
        answered_stream(&mut rig, &mut greedy, &body);
        let stream = answered_stream(&mut rig, &mut honest, &body);
        for _ in 0..4 {
            take(&mut rig, &mut honest, stream, body.len() / 4);
            rig.now += 2 * SECOND;
            rig.iterate();
            answered_stream(&mut rig, &mut greedy, &body);
        }
        honest.catch_up(&mut rig);
        assert!(honest.answers.get(&stream) == Some(&body), "the stream was reset");
    }
}

/// The system takes megabytes that a client has not read, which is much of these answers.
#[test]
#[cfg(target_os = "linux")]
fn what_waits_in_the_systems_buffers_does_not_count_as_read() {
    let (mut rig, body) = (Rig::new(100, LIMIT), "x".repeat(8 * LIMIT));
    let mut honest = stalling(&mut rig);
    for _ in 0..10 {
        let _never_reads = answered(&mut rig, &body);
        let stream = answered_stream(&mut rig, &mut honest, &body);
        take(&mut rig, &mut honest, stream, body.len() / 2);
        rig.now += 2 * SECOND;
        let _third = answered(&mut rig, &body);
        honest.frame(WINDOW_UPDATE, 0, stream, &(body.len() as u32 / 2).to_be_bytes());
        honest.until(&mut rig, |it, _| it.answers.contains_key(&stream) || !it.resets.is_empty());
        assert!(honest.answers.remove(&stream).is_some(), "the stream was reset");
    }
}

/// None of the greedy client's answers lives long enough to fall behind. This fails by bad luck once in 10^12 runs.
#[test]
fn a_slow_reader_outlasts_any_number_of_answers_of_which_nothing_is_read() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(2 * LIMIT));
    let [mut honest, mut greedy] = [(); 2].map(|()| stalling(&mut rig));
    let is_served = (0..3).any(|_| {
        let stream = answered_stream(&mut rig, &mut honest, &body);
        take(&mut rig, &mut honest, stream, body.len() / 2);
        (0..100).for_each(|_| _ = answered_stream(&mut rig, &mut greedy, &body));
        take(&mut rig, &mut honest, stream, body.len() / 2);
        honest.answers.get(&stream) == Some(&body)
    });
    assert!(is_served, "every attempt was cut off");
}

/// The greedy client asks just before and just after each honest attempt, and never falls behind. Each attempt then has
/// a chance of a quarter, so this fails by bad luck once in 10^24 runs.
#[test]
fn a_slow_reader_has_its_chance_however_another_client_times_its_requests() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(2 * LIMIT));
    let [mut honest, mut greedy] = [(); 2].map(|()| stalling(&mut rig));
    let is_served = (0..200).any(|_| {
        let first = answered_stream(&mut rig, &mut greedy, &body);
        let stream = answered_stream(&mut rig, &mut honest, &body);
        let later = [(); 3].map(|()| answered_stream(&mut rig, &mut greedy, &body));
        honest.frame(WINDOW_UPDATE, 0, stream, &(body.len() as u32).to_be_bytes());
        honest.until(&mut rig, |it, _| it.answers.contains_key(&stream) || it.resets.contains_key(&stream));
        later.into_iter().chain([first]).for_each(|stream| greedy.reset(stream));
        honest.answers.get(&stream) == Some(&body)
    });
    assert!(is_served, "every attempt was cut off");
}

/// The greedy client takes as much of each of its answers as the honest one has had time to read.
// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "an attempt was cut off")]
fn a_client_that_begins_many_long_answers_does_not_keep_a_slow_reader_from_its_own() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(2 * LIMIT));
    let [mut honest, mut greedy] = [(); 2].map(|()| stalling(&mut rig));
    let begin = |rig: &mut Rig, client: &mut Client| {
        let stream = answered_stream(rig, client, &body);
        take(rig, client, stream, body.len() / 16);
        stream
    };
    for _ in 0..10 {
        let stream = begin(&mut rig, &mut honest);
        (0..30).for_each(|_| _ = begin(&mut rig, &mut greedy));
        take(&mut rig, &mut honest, stream, body.len());
        assert!(honest.answers.contains_key(&stream), "an attempt was cut off");
    }
}

#[test]
fn a_long_answer_that_need_not_be_kept_cuts_off_no_other() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(2 * LIMIT));
    let mut balancer = stalling(&mut rig);
    let kept = [(); 2].map(|()| answered_stream(&mut rig, &mut balancer, &body));
    let hung_up = waiting(&mut rig, &mut balancer, 1)[0];
    balancer.reset(hung_up);
    balancer.open("HEAD", "/later", &[], END_HEADERS | END);
    balancer.catch_up(&mut rig);
    let mut head_only = super::admission::pool(&mut rig, 1).remove(0);
    head_only.write_all(b"HEAD /later HTTP/1.1\r\n\r\n").unwrap();
    rig.run_until(|rig| rig.later.len() == 3);
    std::mem::take(&mut rig.later).into_iter().for_each(|id| respond(&mut rig, id, &body));
    assert!(rig.read(&head_only, "\r\n\r\n").starts_with("HTTP/1.1 200"));
    for stream in kept {
        balancer.frame(WINDOW_UPDATE, 0, stream, &(body.len() as u32).to_be_bytes());
        balancer.until(&mut rig, |it, _| it.answers.contains_key(&stream) || !it.resets.is_empty());
        assert!(balancer.answers.get(&stream) == Some(&body), "the stream was reset");
    }
}

#[test]
fn a_pipeline_goes_on_after_a_long_answer_over_tls() {
    let (mut rig, roots) = with_certificate(Rig::new(8, LIMIT));
    let (mut client, body) = (Client::silent(&rig).over_tls(&roots, &TLS13, "http/1.1"), long());
    client.output.extend(format!("{LATER}GET /next HTTP/1.1\r\n\r\n").bytes());
    client.until(&mut rig, |_, rig| !rig.later.is_empty());
    let id = rig.later[0];
    respond(&mut rig, id, &body);
    client.until(&mut rig, |client, _| client.input.ends_with(b"GET /next ") || client.is_closed);
    let received = String::from_utf8(client.input).unwrap();
    assert!(received.split_once("\r\n\r\n").unwrap().1.starts_with(&format!("{body}HTTP/1.1 200")));
}

/// Both would fit in the buffers together.
#[test]
fn an_answer_that_fits_in_the_buffers_is_not_cut_off_for_one_that_does_not() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(LIMIT / 4));
    let [mut honest, mut greedy] = [(); 2].map(|()| stalling(&mut rig));
    let streams = [(); 2].map(|()| answered_stream(&mut rig, &mut honest, &body));
    (0..3).for_each(|_| _ = answered_stream(&mut rig, &mut greedy, &"x".repeat(2 * LIMIT)));
    for stream in streams {
        honest.frame(WINDOW_UPDATE, 0, stream, &(body.len() as u32).to_be_bytes());
        honest.until(&mut rig, |it, _| it.answers.contains_key(&stream) || !it.resets.is_empty());
        assert!(honest.answers.get(&stream) == Some(&body), "the stream was reset");
    }
}

/// The greedy client takes only the start of each answer, as its system would for it.
#[test]
fn a_slow_reader_outlasts_a_client_that_reads_nothing_and_asks_twice_a_second() {
    let (mut rig, body) = (Rig::new(8, LIMIT), "x".repeat(2 * LIMIT));
    let [mut honest, mut greedy] = [(); 2].map(|()| stalling(&mut rig));
    let served = (0..40).filter(|_| {
        let stream = answered_stream(&mut rig, &mut honest, &body);
        for _ in 0..16 {
            take(&mut rig, &mut honest, stream, body.len() / 16);
            rig.now += SECOND / 2;
            rig.iterate();
            let unread = answered_stream(&mut rig, &mut greedy, &body);
            take(&mut rig, &mut greedy, unread, body.len() / 32);
        }
        honest.answers.remove(&stream).is_some()
    });
    assert_eq!(served.count(), 40);
}

#[test]
fn an_answer_that_gives_up_its_place_over_http1_arrives_whole() {
    let (mut rig, long) = (Rig::new(8, 2 * long().len()), long());
    let honest = answered(&mut rig, &long);
    let mut greedy = stalling(&mut rig);
    (0..2).for_each(|_| _ = answered_stream(&mut rig, &mut greedy, &long.repeat(3)));
    assert!(rig.server.buffered_bytes > long.len() / 2, "it is not counted");
    assert!(is_served(&mut rig, &honest));
}
