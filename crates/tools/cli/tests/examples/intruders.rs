//! What docs/operations/security.md promises against those who can reach a node, or its machine, but have none of its secrets.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::json;
use tempfile::tempdir;

use crate::cluster::{Cluster, up_command};
use crate::fleet::{Fleet, MACHINES, printed};
use crate::operations::{send, wait_for};
use crate::service::example;

/// The whole response to `METHOD TARGET`.
pub fn exchange(address: &str, request: &str, headers: &str, body: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let head = format!("{request} HTTP/1.1\r\n{headers}\r\nConnection: close\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// Writes `NAME.toml`, which is the fleet's cluster file with one of its secrets changed.
fn with_another(fleet: &Fleet, name: &str, value: &str) -> String {
    let read = |file| fs::read_to_string(fleet.path(file)).unwrap();
    let mut secrets: Vec<_> =
        read("cluster.secrets").lines().filter(|it| !it.starts_with(name)).map(String::from).collect();
    secrets.push(format!("{name} = {value}"));
    fs::write(fleet.path(name), secrets.join("\n")).unwrap();
    fs::write(fleet.path(&format!("{name}.toml")), read("cluster.toml").replace("cluster.secrets", name)).unwrap();
    format!("{name}.toml")
}

const WRONG_KEY: &str = "'0123456789abcdef0123456789abcdef'";

#[test]
fn neither_a_web_page_nor_a_local_user_can_resolve_a_call() {
    let fleet = Fleet::running();
    fleet.client(1).assert_waits("PUT /invitations/ann {}");
    let stuck = wait_for(|| Some(fleet.status()["stuck_calls"].get(0)?.clone()));
    let forged = json!({
        "workflow": stuck["workflow"],
        "idempotency_key": stuck["idempotency_key"],
        "status": 200,
        "body": r#"{"id": "forged"}"#,
    })
    .to_string();
    for address in MACHINES.map(|machine| fleet.admin(machine)) {
        let status = |request, headers: &str, body| exchange(&address, request, headers, body)[9..12].to_owned();
        let host = format!("Host: {address}");
        for (request, body) in [
            ("POST /resolve", &*forged),
            ("POST /roll-call", ""),
            ("POST /found", r#"{"after_term": 0, "only_if_blank": false}"#),
            ("POST /cancel", &*forged),
            ("GET /status", ""),
            ("GET /workflows?from=0", ""),
            ("POST /halt", "{}"),
        ] {
            assert_eq!(status(request, &format!("{host}\r\nOrigin: http://evil.example"), body), "403");
            assert_eq!(status(request, &host, body), "401");
            assert_eq!(status(request, &format!("{host}\r\nAuthorization: Bearer "), body), "401");
        }
        let secrets = becalm_cluster::Cluster::load(&fleet.path("cluster.toml")).unwrap().load_secrets().unwrap();
        let token = secrets.admin_key.metrics_token();
        for request in ["GET /ready", "GET /metrics"] {
            let at = |host: &str| status(request, &format!("{host}\r\nAuthorization: Bearer {token}"), "");
            assert_eq!([at(&host), at("Host: rebound.example")], ["200", "403"]);
        }
    }
    let (file, key) = (with_another(&fleet, "admin_key", WRONG_KEY), stuck["idempotency_key"].as_str().unwrap());
    assert!(printed(&fleet.becalm(&format!("status {file}"))).contains("another `admin_key`"));
    assert!(!fleet.becalm(&format!(r#"resolve {file} {key} --status 200 --body {{"id":"forged"}}"#)).status.success());
    fleet.resolves(&format!(r#"resolve . {key} --status 200 --body {{"id":"true"}}"#));
    assert_eq!(send(&fleet, "PUT /invitations/ann {}"), json!({"id": "true"}));
}

#[test]
#[ignore = "needs root"]
fn another_user_of_the_machine_needs_the_token_for_the_metrics() {
    const NOBODY: u32 = 65_534;
    let fleet = Fleet::running();
    // The node looks at a socket when it accepts it, so that must have its owner first.
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    std::os::unix::fs::fchown(&socket, Some(NOBODY), None).unwrap();
    socket.connect(&fleet.admin(1).parse::<std::net::SocketAddr>().unwrap().into()).unwrap();
    let (mut stream, mut response) = (TcpStream::from(socket), String::new());
    write!(stream, "GET /metrics HTTP/1.1\r\nHost: {}\r\nConnection: close\r\n\r\n", fleet.admin(1)).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 401"), "{response}");
}

#[test]
fn a_client_of_the_own_users_proxy_needs_the_token_for_the_metrics() {
    let fleet = Fleet::running();
    let key = becalm_cluster::Cluster::load(&fleet.path("cluster.toml")).unwrap().load_secrets().unwrap().admin_key;
    let status = |headers: &str| exchange(&fleet.admin(1), "GET /metrics", headers, "")[9..12].to_owned();
    for mark in ["Via: 1.1 proxy", "forwarded: for=192.0.2.1", "X-Forwarded-For: 192.0.2.1", "X-Real-IP: 192.0.2.1"] {
        let with = |token: &str| status(&format!("{mark}\r\nAuthorization: Bearer {token}"));
        assert_eq!([status(mark), with("wrong"), with(&key.metrics_token())], ["401", "401", "200"], "{mark}");
    }
}

#[test]
fn the_command_prints_a_nodes_metrics() {
    let fleet = Fleet::running();
    assert!(fleet.ok("metrics . desk-1").contains("\nbecalm_held 0\n"));
    assert!(fleet.fails("metrics . desk-9").contains("desk-9"));
    fleet.stop(1);
    assert!(fleet.fails("metrics . desk-1").contains("cannot ask `desk-1`"));
}

#[test]
fn a_client_of_a_relay_that_adds_no_header_needs_the_token_for_the_metrics() {
    let (fleet, relay) = (Fleet::running(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, node) = (relay.local_addr().unwrap().to_string(), TcpStream::connect(fleet.admin(1)).unwrap());
    std::thread::spawn(move || {
        let client = relay.accept().unwrap().0;
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &client, &mut &node));
            _ = std::io::copy(&mut &node, &mut &client);
            _ = client.shutdown(std::net::Shutdown::Both);
        });
    });
    let response = exchange(&address, "GET /metrics", "Host: localhost", "");
    assert!(response.starts_with("HTTP/1.1 401"), "a relay's client has the metrics");
}

#[test]
fn without_tls_a_peer_still_needs_the_key_and_data_still_needs_its_seed() {
    let fleet = Fleet::plan();
    let with_tls = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("cluster.toml"), with_tls.replace("tls = \"certificates\"", "")).unwrap();
    fleet.launch();
    let logged = |machine, words: &str| wait_for(|| fleet.log(machine, "desk").contains(words).then_some(()));

    fleet.stop(3);
    fleet.start_from(&with_another(&fleet, "peer_key", WRONG_KEY), 3);
    logged(1, "calls itself `desk-3`, but cannot prove that it has the `peer_key`");

    fleet.stop(3);
    fleet.start_from(&with_another(&fleet, "hash_seed", "1"), 3);
    logged(3, "/data/desk-3 places keys under another `hash_seed`");

    fleet.stop(3);
    assert!(fleet.start(3).status.success());
    fleet.await_health();
    ["cluster.secrets", "certificates", "m3", "m3/logs"].iter().for_each(|name| assert_private(&fleet.path(name)));
}

#[test]
fn a_client_cannot_send_commands_to_an_operators_terminal() {
    let fleet = Fleet::running();
    fleet.client(1).assert_waits(r#"POST /desks/%1B%C2%9B%7F/queue {"id": 1}"#);
    for command in ["workflows .", "workflows . --json"] {
        let listed = wait_for(|| Some(fleet.ok(command)).filter(|listed| listed.contains("desk-")));
        assert!(listed.contains(r#""\u001b\u009b\u007f""#), "{listed:?}");
    }
}

#[test]
fn up_keeps_its_secrets_from_other_users() {
    let folder = tempdir().unwrap();
    let dir = folder.path().join("cluster");
    let refusal = up_command(&example("seats"), &dir, &[]).arg("--set=admin_token=hunter2").output().unwrap();
    assert!(!refusal.status.success() && printed(&refusal).contains("is a secret"));
    assert!(!printed(&refusal).contains("hunter2"));

    let cluster =
        Cluster::up(&example("auction"), &dir, &crate::chat::settings().map(|it| it.replace("user_", "bidder_")));
    let token = fs::read_to_string(dir.join("secrets/admin_token")).unwrap();
    assert!(!cluster.announcement.contains(&token));
    assert_private(&dir);
    dir.read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|it| it.is_dir())
        .for_each(|it| assert_private(&it));
    ["cluster.toml", "cluster.json", "cluster.secrets"].iter().for_each(|name| assert_private(&dir.join(name)));
}

#[track_caller]
fn assert_private(path: &Path) {
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
}
