//! Orders that are confirmed while the warehouse is down, and reach it later.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use serde_json::json;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::service::Service;

const BEFORE: &str = r#"
role Desk by order: Int, replicas 3
state shipped at Desk: Flag
request place(order: Int, note: Text) = PUT "/orders/{order}/{note}"
request track(order: Int) = GET "/orders/{order}"
track |> read shipped[order] as is_shipped |> reply so far is_shipped
place |> once order at Desk[order] ordered "the first note counts" |> reply note
"#;
const SHIPPING: &str = r#"early reply note |> call ship(order) as receipt |> merge true into shipped[order] |> done
service ship(order: Int) = POST "http://WAREHOUSE/{order}" { retry for 365 days answer 200 accepted: {} }
"#;
const ORDERS: usize = 20;

#[derive(Default)]
struct Warehouse {
    is_up: bool,
    /// The request line and the idempotency key of each attempt.
    attempts: BTreeSet<(String, String)>,
}

/// A warehouse that is down, and the program that calls it.
fn warehouse() -> (Arc<Mutex<Warehouse>>, String) {
    let (listener, warehouse) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Warehouse>>::default());
    let (address, shared) = (listener.local_addr().unwrap().to_string(), warehouse.clone());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let key = head.iter().find(|line| line.to_lowercase().starts_with("idempotency-key"));
            let mut warehouse = shared.lock().unwrap();
            warehouse.attempts.extend(key.map(|key| (head[0].clone(), key.clone())));
            let status = if warehouse.is_up { "200 OK" } else { "503 Down" };
            _ = write!(stream, "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{{}}");
        }
    });
    (warehouse, BEFORE.replace("reply note", &SHIPPING.replace("WAREHOUSE", &address)))
}

fn place_orders(client: &Client, note: &str) {
    for order in 1..=ORDERS {
        assert_eq!(client.ok(&format!("PUT /orders/{order}/{note}")), "first");
        assert_eq!(client.ok(&format!("GET /orders/{order}")), false);
    }
}

fn assert_each_is_shipped_under_one_key(client: &Client, warehouse: &Mutex<Warehouse>) {
    warehouse.lock().unwrap().is_up = true;
    (1..=ORDERS).for_each(|order| client.eventually(&format!("GET /orders/{order}"), json!(true)));
    assert_eq!(warehouse.lock().unwrap().attempts.len(), ORDERS);
    assert_eq!(client.ok("PUT /orders/1/third"), "first");
}

#[test]
fn the_reference_answers_early_and_goes_on() {
    let (dir, (warehouse, text)) = (tempfile::tempdir().unwrap(), warehouse());
    std::fs::write(dir.path().join("orders.calm"), text).unwrap();
    let service = Service::run(dir.path().to_str().unwrap(), &[]);
    ["first", "second"].into_iter().for_each(|note| place_orders(&Client(service.address), note));
    assert_each_is_shipped_under_one_key(&Client(service.address), &warehouse);
}

#[test]
fn an_early_answer_can_be_added_to_a_cluster_with_data_and_its_calls_outlast_a_restart() {
    let (dir, (warehouse, text)) = (tempfile::tempdir().unwrap(), warehouse());
    let up = |text: &str| {
        std::fs::write(dir.path().join("orders.calm"), text).unwrap();
        Cluster::up(&dir.path().join("orders.calm"), &dir.path().join("cluster"), &[])
    };
    assert_eq!(Client(up(BEFORE).address).ok("PUT /orders/0/old"), "old");
    place_orders(&Client(up(&text).address), "first");

    let cluster = up(&text);
    let client = Client(cluster.address);
    assert_eq!(client.ok("PUT /orders/0/new"), "old");
    place_orders(&client, "second");
    assert_each_is_shipped_under_one_key(&client, &warehouse);
}
