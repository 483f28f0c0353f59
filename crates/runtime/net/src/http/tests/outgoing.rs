//! Answers that are sent together, of which a second thread writes some.

use rustls::version::TLS13;

use super::admission::pool;
use super::client::{Client, with_certificate};
use super::*;
use crate::http::outgoing::SHARED_FROM;

const LATER: &[u8] = b"GET /later HTTP/1.1\r\n\r\n";

/// Has each client ask in turn, and gives each an answer that has its number and the round's. None is sent yet.
fn answer_each(rig: &mut Rig, clients: &[TcpStream], round: usize) {
    for (number, mut client) in clients.iter().enumerate() {
        client.write_all(LATER).unwrap();
        rig.run_until(|rig| rig.later.len() > number);
    }
    for (number, id) in std::mem::take(&mut rig.later).into_iter().enumerate() {
        rig.server.respond(rig.now, id, Response::json(200, format!("[{round},{number}]").into_bytes()));
    }
}

#[track_caller]
fn check_answer(rig: &mut Rig, client: &TcpStream, body: &str) {
    let received = rig.read(client, "]");
    let (head, rest) = received.split_once("\r\n\r\n").unwrap();
    assert_eq!((head.matches("HTTP/1.1 200 OK\r\n").count(), &head[..8], rest), (1, "HTTP/1.1", body));
}

#[test]
fn each_client_gets_its_own_answer_once_whichever_thread_writes_it() {
    let mut rig = Rig::new(1000, 1 << 20);
    rig.server = rig.server.with_send_thread().unwrap();
    let clients = pool(&mut rig, 4 * SHARED_FROM);
    for round in 0..20 {
        answer_each(&mut rig, &clients, round);
        for (number, client) in clients.iter().enumerate() {
            check_answer(&mut rig, client, &format!("[{round},{number}]"));
        }
    }
}

#[test]
fn a_send_thread_that_stalls_within_an_answer_holds_up_only_that_connection() {
    let mut rig = Rig::new(8, 1 << 20);
    let clients = pool(&mut rig, 2);
    answer_each(&mut rig, &clients, 0);
    rig.server.outgoing.stall_in_last_answer(10)(&mut || {
        (&clients[1]).write_all(LATER).unwrap();
        check_answer(&mut rig, &clients[0], "[0,0]");
        answer_each(&mut rig, &clients[..1], 1);
        check_answer(&mut rig, &clients[0], "[1,0]");
        assert!(rig.later.is_empty(), "a request was read before the last one's answer had gone");
        assert_eq!(rig.server.next_iteration(), rig.now + MILLISECOND);
    });
    check_answer(&mut rig, &clients[1], "[0,1]");
    rig.run_until(|rig| rig.later.len() == 1);
}

#[test]
fn neither_a_hang_up_nor_a_time_limit_nor_a_drain_closes_a_socket_that_the_send_thread_is_writing() {
    let mut rig = Rig::new(8, 1 << 20);
    let mut clients = pool(&mut rig, 1);
    answer_each(&mut rig, &clients, 0);
    rig.server.outgoing.stall_in_last_answer(10)(&mut || {
        clients.clear();
        rig.run_until(|rig| rig.server.connections[0].socket.has_hung_up());
        rig.now += 400 * SECOND;
        rig.iterate();
        assert!(!rig.server.drain(true));
    });
    rig.run_until(|rig| rig.server.connections.is_empty());
    assert_eq!(rig.server.take_abandoned().count(), 0);
}

#[test]
fn the_answer_of_a_closed_connection_never_reaches_the_next_one_in_its_place() {
    for is_batch_ended in [false, true] {
        let mut rig = Rig::new(8, 1 << 20);
        let closed = pool(&mut rig, 1);
        answer_each(&mut rig, &closed, 0);
        if is_batch_ended {
            rig.server.outgoing.stall_in_last_answer(0)(&mut || {});
        }
        rig.server.close(0);
        let next = [rig.client("")];
        assert_eq!(rig.read(&closed[0], CLOSED), "");
        answer_each(&mut rig, &next, 1);
        check_answer(&mut rig, &next[0], "[1,0]");
    }
}

#[test]
fn a_record_of_tls_that_the_send_thread_has_begun_is_finished_before_the_next() {
    let (mut rig, roots) = with_certificate(Rig::new(8, 1 << 20));
    let mut client = Client::silent(&rig).over_tls(&roots, &TLS13, "http/1.1");
    client.output.extend([LATER, b"GET /next HTTP/1.1\r\n\r\n"].concat());
    client.until(&mut rig, |_, rig| !rig.later.is_empty());
    rig.server.respond(rig.now, rig.later[0], Response::json(200, &b"[1]"[..]));
    rig.server.outgoing.stall_in_last_answer(10)(&mut || rig.iterate());
    client.until(&mut rig, |client, _| client.input.ends_with(b"GET /next ") || client.is_closed);
    let received = String::from_utf8(client.input).unwrap();
    assert!(received.split_once("\r\n\r\n").unwrap().1.starts_with("[1]HTTP/1.1 200"));
}
