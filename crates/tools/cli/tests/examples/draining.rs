//! What a node's clients see when it is stopped with SIGTERM, as `becalm stop` does.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use crate::fleet::Fleet;
use crate::operations::{send, wait_for};

#[test]
fn a_stopped_machine_refuses_new_clients_finishes_a_begun_request_and_closes_idle_connections() {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 3}"#);
    let connect = || TcpStream::connect(fleet.client(1).0);
    let (mut idle, mut begun) = (connect().unwrap(), connect().unwrap());
    let body = r#"{"id": 1}"#;
    write!(begun, "POST /desks/front/draws HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n", body.len()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| fleet.ok("stop --dir m1"));
        wait_for(|| connect().err());
        assert_eq!(idle.read(&mut [0]).unwrap(), 0);
        assert!(fleet.fails("status . --ready").contains("Draining"));

        let mut response = String::new();
        begun.write_all(body.as_bytes()).and_then(|()| begun.read_to_string(&mut response)).unwrap();
        assert!(response.starts_with("HTTP/1.1 200") && response.contains("Connection: close\r\n"), "{response}");
        drop(begun);
    });
    for node in ["gateway-1", "desk-1"] {
        let log = std::fs::read_to_string(fleet.path(&format!("m1/logs/{node}.log"))).unwrap();
        assert!(log.trim_end().ends_with("drained"), "{log}");
    }
}

/// Without that time, a balancer could spend all of a request's retries on gateways that refuse.
#[test]
fn a_stopped_machine_is_unready_for_a_while_before_it_refuses_new_clients() {
    let fleet = Fleet::running();
    send(&fleet, r#"PUT /desks/front/tickets {"count": 3}"#);
    let gateway = std::fs::read_to_string(fleet.path("m1/pids/gateway-1")).unwrap();
    let began = Instant::now();
    assert!(crate::cluster::signal("TERM", gateway.trim()));
    while TcpStream::connect(fleet.client(1).0).is_ok() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never refuses");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(began.elapsed() >= Duration::from_millis(400));
}
