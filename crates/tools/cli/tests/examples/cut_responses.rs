//! A service that gives no lengths, and dies between the head of a response and its body.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use crate::client::Client;
use crate::service::Service;

#[test]
fn the_reference_interpreter_asks_again_if_a_body_may_have_been_lost() {
    let provider = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = [format!("url=http://{}", provider.local_addr().unwrap())];
    let service = Service::run("../crates/compiler/emit-tests/programs/answers.calm", &settings);
    std::thread::spawn(move || {
        for (status, body) in [(201, ""), (201, r#"{"error": "no"}"#), (202, "")] {
            let (mut stream, _) = provider.accept().unwrap();
            BufReader::new(&stream).read_until(b'}', &mut Vec::new()).unwrap();
            write!(stream, "HTTP/1.0 {status} \r\n\r\n{body}").unwrap();
        }
    });
    assert_eq!(Client(service.address).ok("POST /pay/a"), "declined");
    assert_eq!(Client(service.address).ok("POST /pay/b"), "accepted");
}
