//! The reservations of `examples/seats`, with a deadline that a test can wait for.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::client::{Client, TOKEN};
use crate::cluster::Cluster;
use crate::service::Service;

const SEATS: &str = include_str!("../../../../../examples/seats/seats.calm");
const OPEN: &str = r#"POST /sections/pit/seats {"id": "all", "seats": 9}"#;

fn reserve(client: &Client, id: &str, seats: u32) {
    let request = format!("PUT /reservations/{id} {}", json!({ "seats": { "pit": seats } }));
    assert_eq!(client.send(&request), (202, json!({ "status": "held", "seats": { "pit": seats } })));
}

/// Confirms one reservation, and makes another. Returns when it began that.
fn reserve_twice(client: &Client) -> Instant {
    reserve(client, "kept", 1);
    assert_eq!(client.ok("PUT /reservations/kept/confirmation"), json!({ "sold": true }));
    let began = Instant::now();
    reserve(client, "dropped", 2);
    began
}

fn assert_the_second_lapses(client: &Client, began: Instant) {
    client.eventually("GET /sections/pit", json!({ "free": 8 }));
    assert!(began.elapsed() >= Duration::from_secs(10));
    assert_eq!(client.ok("PUT /reservations/dropped/confirmation"), json!({ "sold": false }));
    reserve(client, "dropped", 2);
}

#[test]
fn the_reference_ends_a_wait_at_its_deadline() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("seats.calm"), SEATS.replace("10 minutes", "10 seconds")).unwrap();
    let service = Service::run(dir.path().to_str().unwrap(), &[format!("admin_token={TOKEN}")]);
    let client = Client(service.address);
    client.ok(OPEN);
    assert_the_second_lapses(&client, reserve_twice(&client));
}

#[test]
fn a_deadline_can_be_added_to_a_cluster_with_data_and_outlasts_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let up = |text: &str| {
        std::fs::write(dir.path().join("holds.calm"), text.replace("10 minutes", "10 seconds")).unwrap();
        Cluster::up(&dir.path().join("holds.calm"), &dir.path().join("cluster"), &[format!("admin_token={TOKEN}")])
    };
    Client(up(SEATS.split_once("// ---- A reservation").unwrap().0).address).ok(OPEN);
    let began = reserve_twice(&Client(up(SEATS).address));
    assert_the_second_lapses(&Client(up(SEATS).address), began);
}
