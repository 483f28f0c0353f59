//! A port with a certificate.

use becalm_node::flow_control::LONGEST_WAIT;
use rustls::version::{TLS12, TLS13};

use super::client::*;
use super::*;

fn rig() -> (Rig, rustls::RootCertStore) {
    with_certificate(Rig { now: Time(100 * SECOND), ..Rig::new(100, 16 << 20) })
}

#[test]
fn both_versions_of_http_are_offered_over_both_versions_of_tls() {
    let ((mut rig, roots), body) = (rig(), "x".repeat(60_000));
    for version in [&TLS12, &TLS13] {
        let mut new = Client::new(&rig).over_tls(&roots, version, "h2");
        let stream = new.begin_post(&body);
        new.frame(DATA, END, stream, b"");
        assert!(new.answer(&mut rig, stream) == format!("POST /p {body}"));

        let mut old = Client::silent(&rig).over_tls(&roots, version, "http/1.1");
        old.output.extend(post("Content-Length: 60000", &body).bytes());
        old.until(&mut rig, |client, _| client.input.ends_with(b"GET /next "));
        assert!(String::from_utf8_lossy(&old.input).contains(&body));
        old.output.extend(b"GET /last HTTP/1.1\r\nConnection: close\r\n\r\n");
        old.until(&mut rig, |client, _| client.is_closed);
        assert!(old.tls.as_mut().unwrap().process_new_packets().unwrap().peer_has_closed());

        let agreed = [&new, &old].map(|client| client.tls.as_ref().unwrap().alpn_protocol().unwrap());
        assert_eq!(agreed, [&b"h2"[..], b"http/1.1"]);
    }
}

#[test]
fn a_client_on_this_machine_may_do_without() {
    let (mut rig, _) = rig();
    Client::new(&rig).assert_served(&mut rig);
    let client = rig.client("GET / HTTP/1.1\r\n\r\n");
    assert!(rig.read(&client, "GET / ").starts_with("HTTP/1.1 200"));
}

#[test]
fn only_an_unfinished_record_counts_as_memory_and_garbage_ends_the_connection() {
    let (mut rig, roots) = rig();
    let mut honest = Client::silent(&rig).over_tls(&roots, &TLS13, "http/1.1");
    honest.output.extend(b"GET / HTTP/1.1\r\n\r\n");
    honest.until(&mut rig, |client, _| client.input.ends_with(b"GET / "));
    assert_eq!(rig.server.buffered_bytes(), 0);

    let mut stalled = rig.client(&format!("\x16\x03\x01\x30\x00{}", "\0".repeat(0x2000)));
    rig.run_until(|rig| rig.server.buffered_bytes() > 0x2000);
    stalled.write_all(&[0; 0x1000]).unwrap();
    rig.run_until(|rig| rig.server.connections.len() == 1);
    assert_eq!(rig.server.buffered_bytes(), 0);
}

#[test]
fn handshakes_are_rationed_and_those_that_have_waited_too_long_are_dropped() {
    let (mut rig, roots) = rig();
    let mut clients = Vec::from_iter((0..50).map(|_| Client::new(&rig).over_tls(&roots, &TLS13, "h2")));
    rig.run_until(|rig| rig.server.connections.len() == 50 && rig.server.next_iteration() > rig.now);
    clients.iter_mut().for_each(Client::send);
    rig.iterate();
    rig.now += LONGEST_WAIT;
    rig.iterate();
    assert_eq!(rig.server.connections.len(), 8);
}
