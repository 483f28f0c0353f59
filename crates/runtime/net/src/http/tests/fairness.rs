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

#[test]
fn a_crowd_of_handshakes_and_the_connections_that_are_open_do_not_keep_each_other_waiting() {
    let (mut rig, roots) = with_certificate(Rig { now: Time(100 * SECOND), ..Rig::new(1000, 16 << 20) });
    let mut regular = Client::new(&rig).over_tls(&roots, &TLS13, "h2");
    regular.assert_served(&mut rig);
    let mut crowd = Vec::from_iter((0..100).map(|_| Client::new(&rig).over_tls(&roots, &TLS13, "h2")));
    crowd.iter_mut().for_each(Client::send);
    rig.run_until(|rig| rig.server.connections.len() == 1 + crowd.len());
    rig.now += MILLISECOND;
    rig.iterate();

    (0..60).for_each(|_| _ = regular.get("/"));
    let sessions = rig.server.session_bytes();
    let iterations = iterations_until_served(&mut rig, &mut [regular]);
    assert!(iterations < 4, "the requests waited for {iterations} iterations");
    assert!(rig.server.session_bytes() > sessions, "no handshake began meanwhile");
}

/// Those who connect and hang up cost no request, and so never make the server look busy.
#[test]
#[cfg(target_os = "linux")]
fn a_server_with_a_small_part_of_each_iteration_has_a_small_backlog_to_take_in() {
    let rig = rig();
    let limits = Limits { work_per_iteration: 16, ..rig.server.limits };
    let server = Server::listen(([127, 0, 0, 1], 0).into(), limits, rig.poll.registry(), Source::Admin).unwrap();
    assert!(crate::os::tcp::backlog(&server.listener).1 <= 2 * WORK_PER_ITERATION);
}

#[test]
fn a_balancer_that_has_let_go_of_its_memory_is_not_closed_for_having_held_it() {
    let mut rig = rig();
    let [mut balancer, mut worse, mut next] = [(); 3].map(|()| connected(&mut rig));
    waiting(&mut rig, &mut balancer, 1);
    let (upload, _) = (balancer.begin_post(&"x".repeat(12_000)), worse.begin_post(&"x".repeat(16_000)));
    [&mut balancer, &mut worse].into_iter().for_each(|client| client.catch_up(&mut rig));
    rig.server.limits.buffered_bytes = 20_000;
    worse.until(&mut rig, |client, _| !client.resets.is_empty());

    balancer.reset(upload);
    balancer.output.push(0);
    balancer.until(&mut rig, |_, rig| rig.server.buffered_bytes() < 100);
    worse.begin_post(&"x".repeat(12_000));
    worse.catch_up(&mut rig);
    next.begin_post(&"x".repeat(12_000));
    next.catch_up(&mut rig);
    assert_eq!(rig.server.take_abandoned().count(), 0, "the client that waits was cut off");
}

/// Runs until the handler has had twenty requests, of which no iteration may take more than one.
fn assert_each_fills_an_iteration(rig: &mut Rig) {
    let mut before = rig.handled.len();
    let all = before + 20;
    rig.run_until(|rig| {
        let taken = rig.handled.len() - std::mem::replace(&mut before, rig.handled.len());
        assert!(taken <= 1, "one iteration took {taken} costly requests");
        rig.handled.len() == all
    });
}

#[test]
fn what_a_request_costs_its_handler_is_charged_for_over_http1() {
    let mut rig = rig();
    let clients = super::admission::pool(&mut rig, 20);
    super::admission::send(&clients, "GET /costly HTTP/1.1\r\n\r\n");
    assert_each_fills_an_iteration(&mut rig);
}

#[test]
fn what_a_request_costs_its_handler_is_charged_for_over_http2() {
    let mut rig = rig();
    let mut client = Client::new(&rig);
    client.assert_served(&mut rig);
    (0..20).for_each(|_| _ = client.get("/costly"));
    client.send();
    assert_each_fills_an_iteration(&mut rig);
}
