//! A service with a private authority, which wants headers and no body, asks for a pause, and encodes its response.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flate2::write::GzEncoder;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::Start;
use crate::client::{Client, TOKEN};
use crate::service::Service;

pub const PROGRAM: &str = "../crates/tools/cli/tests/examples/edges.calm";

fn responses() -> [Vec<u8>; 2] {
    let mut body = GzEncoder::new(Vec::new(), Default::default());
    body.write_all("\u{feff}{\"name\": \"é\"}".as_bytes()).unwrap();
    let body = body.finish().unwrap();
    let head = format!("HTTP/1.1 200 \r\nFolded: a\r\n b\r\nContent-Encoding: gzip\r\nContent-Length: {}", body.len());
    let busy = "HTTP/1.1 429 \r\nRetry-After: 2\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
    [busy.into(), [head.as_bytes(), b"\r\n\r\n", &body].concat()]
}

fn scenario(start: Start) {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let authority = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&authority, certified.cert.pem()).unwrap();
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without cmake")]
    let tls = ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = Arc::new(tls.with_single_cert(vec![certified.cert.der().clone()], certified.signing_key.into()).unwrap());

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("url=https://{}", listener.local_addr().unwrap());
    let service = start(PROGRAM, &[url, "key=sesame".into(), format!("SSL_CERT_FILE={}", authority.path().display())]);
    let provider = std::thread::spawn(move || {
        responses().map(|response| {
            let mut stream =
                StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), listener.accept().unwrap().0);
            let head = BufReader::new(&mut stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
            let (head, at) = (Vec::from_iter(head), Instant::now());
            stream.write_all(&response).unwrap();
            (head, at)
        })
    });

    let client = Client(service.address);
    for (id, note) in [r"a\r\nAdmin: true", "é", &"a".repeat(8000)].iter().enumerate() {
        assert_eq!(client.send(&format!(r#"POST /go/{id} {{"note": "{note}"}}"#)).0, 422, "{note}");
    }
    assert_eq!(client.ok(r#"POST /go/a {"note": "till 7"}"#), "é");
    let [(mut head, first), (again, second)] = provider.join().unwrap();
    assert!(second - first >= Duration::from_secs(2) && head == again);
    head.retain(|line| !line.starts_with("host: ") && !line.starts_with("idempotency-key: "));
    head.sort();
    let lines =
        ["accept-encoding: identity", "api-version: 2026-01", "user-agent: shop (till 7)", "x-api-key: Key sesame"];
    assert_eq!(head, [&["GET /things/a HTTP/1.1"], &lines[..]].concat());
}

#[test]
fn the_reference_interpreter_calls_a_demanding_service() {
    scenario(Service::run);
}

#[test]
fn a_cluster_calls_a_demanding_service() {
    scenario(Service::up);
}

#[test]
fn quillmart_takes_every_final_refusal_for_one() {
    let provider = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("payments_url=http://{}", provider.local_addr().unwrap());
    let service = Service::run("quillmart", &[url, "payments_key=k".into(), format!("admin_token={TOKEN}")]);
    let refusals = [(402, r#"{"error": {"type": "invalid_request_error"}}"#), (200, r#"{"status": "canceled"}"#)];
    std::thread::spawn(move || {
        for (status, body) in refusals {
            let (mut stream, _) = provider.accept().unwrap();
            stream.read_exact(&mut [0]).unwrap();
            write!(stream, "HTTP/1.0 {status} \r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    let client = Client(service.address);
    client.ok(r#"PUT /items/pen {"price_cents": 500, "version": 1}"#);
    client.ok(r#"POST /items/pen/restocks {"id": "r", "qty": 1}"#);
    client.ok(r#"POST /carts/c/lines {"id": "a", "sku": "pen", "qty": 1}"#);
    for (id, _) in refusals {
        let answer = client.ok(&format!(r#"POST /carts/c/checkouts {{"id": "{id}", "payment_method": "pm"}}"#));
        assert_eq!(answer["reason"], "payment_declined");
    }
}
