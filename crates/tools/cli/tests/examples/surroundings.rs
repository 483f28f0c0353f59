//! What surrounds a process in use: a proxy, output that nobody takes, and signals.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::Value;

use crate::Start;
use crate::client::{Client, TOKEN};
use crate::cluster::{signal, up_command};
use crate::operations::wait_for;
use crate::service::{Service, example};

fn read_head(stream: impl Read) -> Vec<String> {
    BufReader::new(stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect()
}

/// The provider's certificate says that it is an authority, and its refusal counts only for a call that is not in doubt.
fn check_out_through_a_proxy(start: Start) {
    const REFUSAL: &str = r#"{"error": {"type": "invalid_request_error"}}"#;
    let (mut params, key) =
        (rcgen::CertificateParams::new(["pay.invalid".into()]).unwrap(), rcgen::KeyPair::generate().unwrap());
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let (certificate, trusted) = (params.self_signed(&key).unwrap(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&trusted, certificate.pem()).unwrap();
    let tls = ServerConfig::builder_with_provider(becalm_net::net::cryptography());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = tls.with_single_cert(vec![certificate.der().clone()], key.into()).unwrap();

    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = [
        format!("HTTPS_PROXY=http://ann:a%40b@{}", proxy.local_addr().unwrap()),
        format!("SSL_CERT_FILE={}", trusted.path().display()),
        format!("admin_token={TOKEN}"),
        "payments_url=https://pay.invalid".into(),
        "payments_key=sesame".into(),
    ];
    let service = start("quillmart", &settings);
    let proxy = std::thread::spawn(move || {
        let [_, (head, tunnel)] = ["403 Forbidden", "200 Connection established"].map(|status| {
            let mut stream = proxy.accept().unwrap().0;
            let head = read_head(&stream);
            stream.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).unwrap();
            (head, stream)
        });
        let mut provider = StreamOwned::new(ServerConnection::new(tls.into()).unwrap(), tunnel);
        let request = read_head(&mut provider);
        write!(provider, "HTTP/1.1 400 \r\nContent-Length: {}\r\n\r\n{REFUSAL}", REFUSAL.len()).unwrap();
        (head, request, provider)
    });
    let client = Client(service.address);
    client.ok(r#"PUT /items/pen {"price_cents": 500, "version": 1}"#);
    client.ok(r#"POST /items/pen/restocks {"id": "r", "qty": 1}"#);
    client.ok(r#"POST /carts/c/lines {"id": "a", "sku": "pen", "qty": 1}"#);
    assert_eq!(
        client.ok(r#"POST /carts/c/checkouts {"id": "a", "payment_method": "pm"}"#)["reason"],
        "payment_declined"
    );
    let (head, request, _) = proxy.join().unwrap();
    assert_eq!(head[0], "CONNECT pay.invalid:443 HTTP/1.1");
    assert!(head.contains(&"proxy-authorization: Basic YW5uOmFAYg==".into()) && !head.concat().contains("sesame"));
    assert!(request.concat().contains("sesame") && !request.concat().contains("proxy-"));
}

#[test]
fn the_reference_interpreter_calls_through_a_proxy_whose_refusal_leaves_no_doubt() {
    check_out_through_a_proxy(Service::run);
}

#[test]
fn a_cluster_calls_through_a_proxy_whose_refusal_leaves_no_doubt() {
    check_out_through_a_proxy(Service::up);
}

struct Running(Child);

impl Running {
    fn assert_ends_at(&mut self, name: &str) {
        signal(name, self.0.id());
        wait_for(|| self.0.try_wait().unwrap());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A socket such as a journal gives a process, which is full. It stays open for as long as the second is kept.
fn stalled() -> (Stdio, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (std::os::fd::OwnedFd::from(writer).into(), reader)
}

fn failing() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

#[test]
fn up_serves_and_stops_while_its_output_is_stalled_or_failing() {
    let (dir, (stalled, _reader)) = (tempfile::tempdir().unwrap(), stalled());
    let settings = [format!("admin_token={TOKEN}"), "payments_url=http://127.0.0.1:1".into(), "payments_key=k".into()];
    // The wait below leaves no time for a build.
    drop(crate::cluster::Cluster::up(&example("quillmart"), dir.path(), &settings));
    std::fs::remove_file(dir.path().join("cluster.json")).unwrap();
    let mut up = up_command(&example("quillmart"), dir.path(), &settings);
    let mut up = Running(up.stdout(failing()).stderr(stalled).spawn().unwrap());
    let listing: Value =
        wait_for(|| serde_json::from_slice(&std::fs::read(dir.path().join("cluster.json")).ok()?).ok());
    let nodes = listing["nodes"].as_array().unwrap();
    signal("KILL", &nodes.iter().find(|node| node["name"] == "cart-1").unwrap()["pid"]);
    let cluster = becalm_cluster::Cluster::load(&dir.path().join("cluster.toml")).unwrap();
    let address = cluster.nodes.iter().find_map(|node| node.http).unwrap();
    wait_for(|| TcpStream::connect(address).ok());
    Client(address).ok(r#"POST /carts/c/lines {"id": "a", "sku": "pen", "qty": 1}"#);
    assert!(up.0.try_wait().unwrap().is_none());
    up.assert_ends_at("TERM");
    assert!(up.0.wait().unwrap().success());
}

#[test]
fn a_node_serves_and_stops_while_nobody_reads_its_log() {
    let fleet = crate::fleet::Fleet::running();
    fleet.ok("stop --dir m1 --node gateway-1");
    let (stalled, _reader) = stalled();
    let mut node = Command::new(fleet.path("bin/gateway"));
    node.args(["--cluster", "cluster.toml", "--name", "gateway-1"]).current_dir(&fleet.dir);
    let mut node = Running(node.env("KEY", crate::fleet::MAIL_KEY).stderr(stalled).spawn().unwrap());
    wait_for(|| TcpStream::connect(fleet.client(1).0).ok());
    fleet.client(1).ok(r#"POST /desks/front/notes {"number": 1}"#);
    node.assert_ends_at("TERM");
}

#[test]
fn replicas_serve_and_stop_while_nobody_reads_their_logs() {
    let fleet = crate::fleet::Fleet::running();
    crate::fleet::MACHINES.into_iter().for_each(|machine| fleet.stop(machine));
    let replicas = crate::fleet::MACHINES.map(|machine| {
        let (name, (stalled, reader)) = (format!("desk-{machine}"), stalled());
        let storage = becalm_cluster::Storage::under(&fleet.path(&format!("m{machine}")), &name);
        let mut node = Command::new(fleet.path("bin/desk"));
        node.args(["--cluster", "cluster.toml", "--name", &name]).args(storage.options()).current_dir(&fleet.dir);
        (Running(node.env("KEY", crate::fleet::MAIL_KEY).stderr(stalled).spawn().unwrap()), reader)
    });
    // Each replica logs its start, its election, and each link of the gateway that it gains or loses.
    for round in 1..=2 {
        fleet.ok("start . --node gateway-1 --bin bin --dir m1");
        let client = fleet.client(1);
        client.ok(&format!(r#"PUT /desks/desk-{round}/tickets {{"count": 1}}"#));
        client.ok(&format!(r#"POST /desks/desk-{round}/notes {{"number": 1}}"#));
        assert_eq!(client.ok(&format!(r#"POST /desks/desk-{round}/draws {{"id": 1}}"#)), true);
        fleet.stop(1);
    }
    for (mut replica, _reader) in replicas {
        assert!(replica.0.try_wait().unwrap().is_none());
        replica.assert_ends_at("TERM");
    }
}

#[test]
fn run_refuses_a_long_body_before_it_comes_and_ends_at_a_signal_that_it_was_to_ignore() {
    for name in ["INT", "TERM"] {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"trap '' INT TERM; exec "$0" run "$1" --listen 127.0.0.1:0 --set payments_url=http://127.0.0.1:1 --set-env admin_token=K --set-env payments_key=K"#]);
        shell.arg(env!("CARGO_BIN_EXE_becalm")).arg(example("quillmart")).env("K", TOKEN);
        let mut run = Running(shell.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(run.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let mut client = TcpStream::connect(line.strip_prefix("listening on http://").unwrap()).unwrap();
        client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let head = "POST /carts/c/lines HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 65537\r\n\r\n";
        client.write_all(head.as_bytes()).unwrap();
        assert!(read_head(&client)[0].starts_with("HTTP/1.1 413"));
        run.assert_ends_at(name);
    }
}

#[test]
fn check_fails_on_an_empty_file_and_when_its_verdict_is_lost() {
    let check = |path: &std::path::Path, output| {
        let done = Command::new(env!("CARGO_BIN_EXE_becalm")).arg("check").arg(path).stdout(output).output().unwrap();
        assert_eq!(done.status.code(), Some(1));
        String::from_utf8(done.stderr).unwrap()
    };
    let empty = tempfile::Builder::new().suffix(".calm").tempfile().unwrap();
    assert!(check(empty.path(), Stdio::null()).contains("declares nothing"));
    assert!(check(&example("quillmart"), failing()).contains("could not write"));
}
