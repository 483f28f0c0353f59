//! Connections that look idle when a draining server closes those that are.

use rustls::version::TLS13;

use super::admission::pool;
use super::client::*;
use super::http2::{connected, respond, rig, waiting};
use super::*;

/// A client of HTTP/2 writes as it reads. A closed socket would answer that with a reset, and drop what it had yet to send.
#[test]
#[cfg(target_os = "linux")]
fn an_answer_that_is_still_in_the_systems_buffers_is_not_cut_off() {
    let (mut rig, body) = (rig(), "x".repeat(1 << 20));
    let mut client = connected(&mut rig);
    let stream = waiting(&mut rig, &mut client, 1)[0];
    rig.server.drain(false);
    let id = rig.later[0];
    respond(&mut rig, id, &body);
    (0..20).for_each(|_| rig.iterate());
    rig.server.drain(true);
    client.frame(WINDOW_UPDATE, 0, 0, &1000u32.to_be_bytes());
    client.until(&mut rig, |client, _| client.is_closed);
    assert!(client.answers.get(&stream) == Some(&body), "the answer was cut off");
}

#[test]
fn a_request_that_has_come_as_part_of_a_record_of_tls_is_served() {
    let (mut rig, roots) = with_certificate(rig());
    let mut client = Client::silent(&rig).over_tls(&roots, &TLS13, "http/1.1");
    client.output.extend(b"GET /first HTTP/1.1\r\n\r\n");
    client.until(&mut rig, |client, _| client.input.ends_with(b"GET /first "));
    let (tls, mut record) = (client.tls.as_mut().unwrap(), Vec::new());
    tls.writer().write_all(b"GET /second HTTP/1.1\r\n\r\n").unwrap();
    tls.write_tls(&mut record).unwrap();
    client.socket.write_all(&record[..10]).unwrap();
    rig.run_until(|rig| rig.server.buffered_bytes > 0);
    assert!(!rig.server.drain(true), "the request was dropped");
    client.socket.write_all(&record[10..]).unwrap();
    client.until(&mut rig, |client, _| client.input.ends_with(b"GET /second "));
}

#[test]
fn idle_connections_are_not_closed_in_the_order_of_a_clients_pool() {
    let mut rig = rig();
    let clients = pool(&mut rig, 50);
    rig.iterate();
    assert!(rig.server.drain(true));
    let closed_last = rig.server.connections.vacant_key();
    assert!(![0, clients.len() - 1].contains(&closed_last));
}

/// The client has last looked at its socket just before the close. On a network, it could not have seen the close yet.
// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the connection was broken")]
fn a_request_that_crosses_the_closing_of_an_idle_connection_is_only_delayed() {
    let mut rig = rig();
    let mut client = pool(&mut rig, 1).remove(0);
    rig.iterate();
    rig.server.drain(true);
    client.write_all(b"GET /crossing HTTP/1.1\r\n\r\n").unwrap();
    assert!(rig.read(&client, CLOSED).starts_with("HTTP/1.1 200"), "the connection was broken");
}
