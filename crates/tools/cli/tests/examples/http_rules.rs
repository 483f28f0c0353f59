//! What RFC 9110 and RFC 9112 require of a server, in `becalm run` and in a cluster alike.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::client::{Client, TOKEN};
use crate::service::Service;

/// The head of the response, in lower case, and its body.
fn exchange(service: &Service, head: &str, body: &str) -> (String, String) {
    let (mut stream, mut response) = (TcpStream::connect(service.address).unwrap(), String::new());
    stream.write_all(format!("{head}\r\nConnection: close\r\n\r\n{body}").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let (received, body) = response.split_once("\r\n\r\n").unwrap();
    let received = received.to_lowercase();
    assert!(received.lines().any(|line| line.starts_with("date: ") && line.ends_with(" gmt")), "{head}: {received}");
    (received, body.to_owned())
}

fn scenario(start: crate::Start) {
    let service = start(crate::real_services::PROGRAM, &["url=http://bank.test".into(), format!("key={TOKEN}")]);
    let client = Client(service.address);
    let ask = |line: &str| exchange(&service, &format!("{line} HTTP/1.1\r\nHost: a"), "");
    let status = |head: &str, body: &str| exchange(&service, head, body).0[9..12].to_owned();

    for key in ["$serde_json::private::RawValue", "$serde_json::private::Number"] {
        let map = json!({ key: "[1]" });
        let body = json!({ key: 1, "map": map, "unknown": map }).to_string();
        let head = format!("POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: {}", body.len());
        assert_eq!(exchange(&service, &head, &body).1, map.to_string());
    }

    for path in ["/words/a", "/w%6frds/%61", "/%68ealthz", "/openapi%2Ejson"] {
        let ((_, body), (head, nothing)) = (ask(&format!("GET {path}")), ask(&format!("HEAD {path}")));
        assert!(head.starts_with("http/1.1 200") && nothing.is_empty(), "{path}: {head}");
        assert!(head.lines().any(|line| line == format!("content-length: {}", body.len())), "{path}: {head}");
    }
    assert!(ask("GET /words%2Fa").0.starts_with("http/1.1 404") && ask("HEAD /echo").0.starts_with("http/1.1 404"));

    let document = client.ok("GET /openapi.json");
    for (method, code) in [("delete", "204"), ("put", "205")] {
        let head = format!("{} /words HTTP/1.1\r\nHost: a\r\nAuthorization: bearer  {TOKEN}", method.to_uppercase());
        let (head, body) = exchange(&service, &head, "");
        assert!(&head[9..12] == code && body.is_empty() && !head.contains("content-type"), "{head}");
        assert_eq!(head.contains("content-length: 0"), code == "205");
        let described = document["paths"]["/words"][method]["responses"][code].as_object().unwrap();
        assert!(!described.contains_key("content"));
    }

    for (hosts, code) in
        [(["a", "", "a_b.example:", "[::1]:80"], "200"), (["a b", "a/b", "a:x", "a\r\nHost: a"], "400")]
    {
        assert_eq!(hosts.map(|host| status(&format!("GET /words/a HTTP/1.1\r\nHost: {host}"), "")), [code; 4]);
    }
    assert_eq!(["1.0", "1.1"].map(|version| status(&format!("GET /words/a HTTP/{version}"), "")), ["200", "400"]);

    for (coding, size) in [("chunked", "a ;a=b"), (", Chunked", "0A"), ("chunked", r#"a;a = "b\"c""#)] {
        let head = format!("POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: {coding}");
        assert_eq!(status(&head, &format!("{size}\r\n{{\"map\":{{}}}}\r\n0\r\n\r\n")), "200", "{coding} {size}");
    }
}

#[test]
fn the_reference_interpreter_follows_the_rules_of_http() {
    scenario(Service::run);
}

#[test]
fn a_cluster_follows_the_rules_of_http() {
    scenario(Service::up);
}
