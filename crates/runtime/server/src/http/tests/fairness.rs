//! Work that brings no requests: it must be charged for, and must not keep other connections unread.

use rustls::version::TLS13;

use super::client::*;
use super::http2::{connected, respond, rig, waiting};
use super::*;

const RECORDS: usize = 20_000;

/// Sends each byte of the client's output in a record of its own, and if it `changes_keys`, a new key before each.
fn encrypt_bytewise(client: &mut Client, changes_keys: bool) {
    let tls = client.tls.as_mut().unwrap();
    for byte in client.output.drain(..) {
        if changes_keys {
            tls.refresh_traffic_keys().unwrap();
        }
        tls.writer().write_all(&[byte]).unwrap();
    }
}

/// Runs until the handler has a request, and returns in how many iterations that was.
fn iterations_until_served(rig: &mut Rig, clients: &mut [Client]) -> usize {
    let mut iterations = 0;
    rig.handled.clear();
    while rig.handled.is_empty() {
        clients.iter_mut().for_each(Client::send);
        rig.iterate();
        iterations += 1;
        assert!(iterations < 30_000, "it never happened");
    }
    iterations
}

#[test]
fn small_records_and_changes_of_key_are_charged_for_over_http2() {
    for (changes_keys, most_per_iteration) in [(true, 400), (false, 2000)] {
        let (mut rig, roots) = with_certificate(rig());
        let mut client = Client::new(&rig).over_tls(&roots, &TLS13, "h2");
        client.assert_served(&mut rig);
        (0..2).for_each(|_| client.frame(0x7f, 0, 0, &[0; RECORDS / 2]));
        client.get("/");
        encrypt_bytewise(&mut client, changes_keys);
        let iterations = iterations_until_served(&mut rig, &mut [client]);
        assert!(iterations >= RECORDS / most_per_iteration, "all was decrypted in {iterations} iterations");
    }
}

#[test]
fn changes_of_key_are_charged_for_over_http1() {
    let (mut rig, roots) = with_certificate(rig());
    let mut clients = Vec::from_iter((0..50).map(|_| Client::silent(&rig).over_tls(&roots, &TLS13, "http/1.1")));
    for client in &mut clients {
        client.output.extend(b"GET / HTTP/1.1\r\n\r\n");
        client.until(&mut rig, |client, _| client.input.ends_with(b"GET / "));
    }
    for client in &mut clients {
        client.output.extend(format!("GET /{} HTTP/1.1\r\n\r\n", "x".repeat(60)).bytes());
        encrypt_bytewise(client, true);
    }
    iterations_until_served(&mut rig, &mut clients);
    assert!(rig.handled.len() < 5, "one iteration changed keys for {} requests", rig.handled.len());
}

#[test]
fn a_long_download_does_not_keep_other_connections_unread() {
    let mut rig = rig();
    let [mut downloader, mut other] = [(); 2].map(|()| connected(&mut rig));
    waiting(&mut rig, &mut downloader, 1);
    let id = rig.later[0];
    respond(&mut rig, id, &"x".repeat(2 << 20));
    rig.iterate();
    rig.now += MILLISECOND;
    rig.iterate();
    other.get("/other");
    other.send();
    rig.now += MILLISECOND;
    rig.run_until(|rig| rig.handled.len() == 2);
    let streams = rig.server.connections[0].http2.as_ref().unwrap().streams();
    assert!(streams.table.held() > 0, "the other was read only once the download was over");
}

#[test]
fn frames_run_up_the_same_debt_however_they_are_split() {
    for (size, pings) in [1, 7, 1000].into_iter().flat_map(|size| [(size, 200), (size, 220)]) {
        let mut rig = rig();
        let mut client = connected(&mut rig);
        client.assert_served(&mut rig);
        rig.now += 2 * SECOND;
        // A second's grace is 2,000 frames, and each of these counts as 256.
        (0..7).for_each(|_| client.frame(SETTINGS, 0, 0, &[]));
        (0..pings).for_each(|_| client.frame(PING, 0, 0, &[0; 8]));
        for piece in std::mem::take(&mut client.output).chunks(size) {
            client.output.extend(piece);
            client.send();
            rig.iterate();
        }
        client.catch_up(&mut rig);
        assert_eq!(rig.server.connections[0].http2.as_ref().unwrap().rank(rig.now) > 0, pings == 220);
    }
}
