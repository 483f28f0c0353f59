//! The admin ports of a cluster that has certificates show nothing to the network.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::{Arc, Mutex};

use crate::fleet::{Fleet, MACHINES};
use crate::https::ask_over_tls;
use crate::operations::wait_for;

type Recording = Arc<Mutex<Vec<u8>>>;

/// Writes `recorded.toml`, by which commands reach each `desk-N` through a relay that keeps all that it passes on.
fn record(fleet: &Fleet) -> Recording {
    let (mut file, recording) = (fs::read_to_string(fleet.path("cluster.toml")).unwrap(), Recording::default());
    for machine in MACHINES {
        let (node, recording) = (fleet.admin(machine).parse::<SocketAddr>().unwrap(), recording.clone());
        let relay = TcpListener::bind((node.ip(), 0)).unwrap();
        let [from, to] = [node, relay.local_addr().unwrap()].map(|address| format!("admin_port = {}", address.port()));
        file = file.replacen(&from, &to, 1);
        std::thread::spawn(move || {
            for operator in relay.incoming() {
                let (operator, node) = (operator.unwrap(), TcpStream::connect(node).unwrap());
                pass_on(operator.try_clone().unwrap(), node.try_clone().unwrap(), recording.clone());
                pass_on(node, operator, recording.clone());
            }
        });
    }
    fs::write(fleet.path("recorded.toml"), file).unwrap();
    recording
}

fn pass_on(mut from: TcpStream, mut to: TcpStream, recording: Recording) {
    std::thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            recording.lock().unwrap().extend(&buffer[..length]);
            _ = to.write_all(&buffer[..length]);
        }
        _ = to.shutdown(Shutdown::Write);
    });
}

#[test]
fn a_workflows_key_and_an_operators_response_cannot_be_read_on_the_way() {
    let fleet = Fleet::running();
    fleet.client(1).assert_waits("PUT /invitations/secret-name {}");
    let key = wait_for(|| fleet.status()["stuck_calls"][0]["idempotency_key"].as_str().map(String::from));
    let recording = record(&fleet);
    assert!(fleet.ok("workflows recorded.toml --program .").contains("secret-name"));
    fleet.fails(&format!(r#"resolve recorded.toml {key} --status 599 --body {{"id":"secret-body"}}"#));

    let recorded = String::from_utf8_lossy(&recording.lock().unwrap()).into_owned();
    assert!(recorded.contains("desk-1"), "the relay was not used");
    let name_in_hex = String::from_iter("secret-name".bytes().map(|byte| format!("{byte:02x}")));
    for secret in [&name_in_hex, &key, "secret-body", "Bearer"] {
        assert!(!recorded.contains(secret), "`{secret}` was sent in the clear");
    }
}

#[test]
fn a_command_trusts_only_its_own_clusters_authority_and_says_when_that_is_missing() {
    let fleet = Fleet::running();
    fs::rename(fleet.path("certificates"), fleet.path("real")).unwrap();
    assert!(fleet.fails("status .").contains("ca.pem: copy it"));
    fleet.ok("certs .");
    assert!(fleet.fails("status .").contains("invalid peer certificate"));
    fs::copy(fleet.path("real/ca.pem"), fleet.path("certificates/ca.pem")).unwrap();
    fleet.await_health();
}

#[test]
fn the_files_for_prometheus_get_the_metrics_and_tls_alone_does_not() {
    let fleet = Fleet::running();
    fleet.ok("deploy prometheus .");
    let file = |name| fleet.path(&format!("deploy/becalm/{name}"));
    let (name, address) = ("desk-1.becalm.internal", fleet.admin(1));
    let jobs = fs::read_to_string(file("jobs.yml")).unwrap();
    assert!(jobs.contains(name) && jobs.contains(&address), "{jobs}");
    assert_eq!(file("token").metadata().unwrap().permissions().mode() & 0o077, 0);
    let scrape = |token: &str| {
        let head = format!("GET /metrics HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}");
        ask_over_tls(&fleet, "desk-1", address.parse().unwrap(), &head)
    };
    assert!(scrape(&fs::read_to_string(file("token")).unwrap()).contains("becalm_ready 1"));
    assert!(scrape("guess").contains("unauthorized"));
}

#[test]
fn a_node_that_offers_no_tls_is_not_asked_in_the_clear_and_the_cause_is_named() {
    let fleet = Fleet::plan();
    let file = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("plain.toml"), file.replace("tls = \"certificates\"\n", "")).unwrap();
    fleet.prepare(1);
    assert!(fleet.start_from("plain.toml", 1).status.success());
    wait_for(|| fleet.status()["nodes"][0]["error"].as_str().filter(|it| it.contains("answers without TLS")).map(drop));
}

#[test]
fn readiness_may_be_asked_for_with_head() {
    let answer = crate::intruders::exchange(&Fleet::running().admin(1), "HEAD /ready", "Host: localhost", "");
    assert!(answer.starts_with("HTTP/1.1 200") && answer.ends_with("\r\n\r\n"), "{answer}");
}
