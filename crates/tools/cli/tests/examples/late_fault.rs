//! A request that faults after its external call, and what docs/operations/workflows.md tells an operator to do about it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};

use serde_json::{Value, json};

use crate::client::{Client, TOKEN};
use crate::fleet::{Fleet, MACHINES, PROGRAM, printed};
use crate::operations::{send, wait_for};
use crate::service::Service;

const SUPPLY: &str = r#"PUT /desks/front/tickets {"count": 1}"#;
const RAFFLE: &str = r#"POST /desks/front/raffles {"among": 0}"#;

/// Starts a mail service that accepts every call. Gives its address, and the idempotency key of each call.
fn mail_service() -> (String, Receiver<String>) {
    let (listener, (sender, keys)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let head: Vec<_> = stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
            let header = |name| head.iter().find_map(|line| Some(line.to_lowercase().strip_prefix(name)?.to_owned()));
            stream.read_exact(&mut vec![0; header("content-length: ").unwrap().parse().unwrap()]).unwrap();
            let _ = sender.send(header("idempotency-key: ").unwrap());
            let response = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 10\r\n\r\n{\"id\":\"m\"}";
            let _ = stream.get_mut().write_all(response.as_bytes());
        }
    });
    (url, keys)
}

#[test]
fn a_cluster_leaves_it_unanswered_with_its_holds_until_an_operator_ends_it() {
    let ((url, keys), fleet) = (mail_service(), Fleet::plan());
    let file = std::fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    std::fs::write(fleet.path("cluster.toml"), file.replace("http://127.0.0.1:1\"", &format!("{url}\""))).unwrap();
    fleet.launch();
    send(&fleet, SUPPLY);
    assert_eq!(fleet.client(1).attempt(RAFFLE).0, 504);

    let errored = || {
        let listed = serde_json::from_slice::<Value>(&fleet.becalm("workflows . --json").stdout).ok();
        listed.filter(|it| it["waits_for"] == "operator" && it["may_be_abandoned"] == true)
    };
    let (listed, key) = (wait_for(errored), keys.recv().unwrap());
    assert!(fleet.ok("workflows .").contains(&format!("\toperator\t1\t{key}\tfalse\t")));
    let status = fleet.becalm("status .");
    assert!(!status.status.success() && printed(&status).contains("errored after an external call"));
    let metrics = MACHINES.map(|machine| fleet.metrics(machine));
    assert!(metrics.concat().contains("becalm_errored_workflows 1\n"));

    let leader = MACHINES.into_iter().find(|machine| listed["node"] == format!("desk-{machine}")).unwrap();
    fleet.stop(leader);
    assert_eq!(wait_for(errored)["calls"], json!([key]));
    assert_eq!(send(&fleet, "GET /desks/front/tickets"), 0);

    // A cancellation needs every replica.
    assert!(fleet.start(leader).status.success());
    fleet.ok("status . --ready --wait 60");
    let digest = listed["effects_digest"].as_str().unwrap();
    fleet.ok(&format!("cancel . desk-1 {} --abandon {digest} --release 1", listed["workflow"]));
    let (status, body) = fleet.client(leader % 3 + 1).send(RAFFLE);
    assert_eq!((status, &body["code"]), (500, &json!("abandoned")));
    assert_eq!(send(&fleet, "GET /desks/front/tickets"), 1);
    assert!(keys.try_iter().all(|again| again == key));
    fleet.await_health();
}

#[test]
fn the_reference_leaves_it_unanswered_with_its_holds() {
    let (url, keys) = mail_service();
    let service =
        Service::run(PROGRAM, &[format!("admin_token={TOKEN}"), format!("mail_url={url}"), "mail_key=k".into()]);
    let client = Client(service.address);
    client.ok(SUPPLY);
    assert_eq!((client.attempt(RAFFLE).0, keys.try_iter().count()), (504, 1));
    assert_eq!(client.ok("GET /desks/front/tickets"), 0);
}
