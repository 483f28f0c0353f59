//! `--allow-origin`, in `becalm run` and in a cluster alike.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::fleet::Fleet;
use crate::service::{Service, example};

const OPTIONS: [&str; 2] = ["--allow-origin=http://localhost:8000", "--allow-origin=https://App.example:443/"];
const LISTED: &str = "https://app.example";

/// The status of the first answer that is not 503, and its head in lower case. A vote is named for its origin.
fn ask(address: SocketAddr, line: &str, origin: &str) -> (u16, String) {
    let body = format!(r#"{{"voter":"{}","choice":"a"}}"#, origin.replace(|it: char| !it.is_alphanumeric(), "-"));
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let headers = format!("Host: a\r\nOrigin: {origin}\r\nContent-Type: text/plain\r\nConnection: close");
    write!(stream, "{line} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let head = response.split_once("\r\n\r\n").unwrap().0.to_lowercase();
    match head[9..12].parse().unwrap() {
        503 => ask(address, line, origin),
        504 if !line.contains("quorum") => ask(address, line, origin),
        status => (status, head),
    }
}

fn scenario(address: SocketAddr) {
    let has = |head: &str, line: &str| head.lines().any(|it| it == line);
    for (line, wanted) in [
        ("OPTIONS /polls/p/votes", 204),
        ("POST /polls/p/votes", 200),
        ("GET /healthz", 200),
        ("POST /polls/p/pledges", 400),
        ("GET /nowhere", 404),
        ("GET /polls/p/quorum?voters=9", 504),
    ] {
        let (status, head) = ask(address, line, LISTED);
        assert!(status == wanted && has(&head, &format!("access-control-allow-origin: {LISTED}")), "{line}: {head}");
        assert_eq!(has(&head, "access-control-allow-headers: authorization, content-type, *"), wanted == 204);
    }
    let twice = format!("{LISTED}\r\nOrigin: {LISTED}");
    for other in ["http://app.example", "https://app.example.net", "https://app.example:444", "null", &twice] {
        for line in ["OPTIONS /polls/p/votes", "POST /polls/p/votes"] {
            let (status, head) = ask(address, line, other);
            assert!(status == 403 && !head.contains("access-control"), "{other}: {head}");
        }
    }
    assert_eq!(Client(address).ok("GET /polls/p")["ballots"], 1);
}

#[test]
fn the_reference_interpreter_serves_only_listed_pages() {
    scenario(Service::run_with("poll", &[], &OPTIONS).address);
}

#[test]
fn a_cluster_serves_only_listed_pages_and_up_remembers_them() {
    let dir = tempfile::tempdir().unwrap();
    for options in [&OPTIONS[..], &[]] {
        let cluster = Cluster::up_with(&example("poll"), dir.path(), &[], options);
        scenario(cluster.address);
        let (status, head) = ask(cluster.address, &format!("GET /{}", "x".repeat(20_000)), LISTED);
        assert!(status == 431 && head.contains("access-control-allow-origin: *"), "{head}");
    }
}

#[test]
fn with_no_origin_listed_a_page_is_served_and_may_not_read_the_answer() {
    let service = Service::up("poll", &[]);
    let (status, head) = ask(service.address, "POST /polls/p/votes", LISTED);
    assert!(status == 200 && !head.contains("access-control"), "{head}");
}

#[test]
fn a_cluster_file_keeps_the_origins_and_refuses_what_is_not_one() {
    let fleet = Fleet::plan_with(&OPTIONS.join(" "));
    let file = std::fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    assert!(file.contains(r#"allow_origins = ["http://localhost:8000", "https://app.example"]"#), "{file}");
    std::fs::write(fleet.path("cluster.toml"), file.replace(LISTED, "https://app.example/home")).unwrap();
    assert!(fleet.fails("status .").contains("leave out the path"));
}
