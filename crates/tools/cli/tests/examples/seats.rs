//! `examples/seats`: seats are never oversold, never leaked, and given back once.

use serde_json::{Value, json};

use crate::client::Client;

pub fn scenario(client: &Client) {
    a_booking_takes_all_or_nothing_and_is_cancelled_once(client);
    a_crowd_shares_a_few_seats(client);
    cancellations_race_with_their_bookings(client);
}

fn a_booking_takes_all_or_nothing_and_is_cancelled_once(client: &Client) {
    for (section, seats) in [("stalls", 3), ("circle", 1), ("stalls", 3)] {
        open(client, section, seats);
    }
    let (first, answer) = book(client, "first", json!({"stalls": 2, "circle": 1}));
    assert_eq!(answer, json!({"status": "booked", "seats": {"stalls": 2, "circle": 1}}));
    assert_eq!(client.ok(&put(&first, &json!({"stalls": 1}))), answer);
    let (_, refusal) = book(client, "second", json!({"stalls": 1, "circle": 1}));
    assert_eq!(refusal, json!({"status": "sold_out", "sections": ["circle"]}));
    client.eventually("GET /sections/stalls", json!({"free": 1}));

    assert_eq!(client.together(vec![format!("DELETE /bookings/{first}"); 4]), vec![json!({"returned": 3}); 4]);
    assert_eq!(client.ok(&format!("GET /bookings/{first}")), json!({"status": "cancelled"}));
    client.eventually("GET /sections/stalls", json!({"free": 3}));
    client.eventually("GET /sections/circle", json!({"free": 1}));

    assert_eq!(client.ok("DELETE /bookings/early"), json!({"returned": 0}));
    assert_ne!(client.ok(&put("early", &json!({"circle": 1})))["status"], "booked");
    client.eventually("GET /sections/circle", json!({"free": 1}));
}

fn a_crowd_shares_a_few_seats(client: &Client) {
    open(client, "box", 5);
    let booked = std::thread::scope(|scope| {
        let buy = |buyer| scope.spawn(move || book(client, &format!("crowd{buyer}"), json!({"box": 1})).1);
        let buyers: Vec<_> = (0..12).map(buy).collect();
        buyers.into_iter().map(|buyer| buyer.join().unwrap()).filter(|answer| answer["status"] == "booked").count()
    });
    assert_eq!(booked, 5);
    client.eventually("GET /sections/box", json!({"free": 0}));
}

fn cancellations_race_with_their_bookings(client: &Client) {
    open(client, "pit", 20);
    let race = |n| [put(&format!("race{n}"), &json!({"pit": 2})), format!("DELETE /bookings/race{n}")];
    for pair in client.together((0..8).flat_map(race)).chunks(2) {
        assert_eq!(pair[1]["returned"], if pair[0]["status"] == "booked" { 2 } else { 0 }, "{pair:?}");
    }
    client.eventually("GET /sections/pit", json!({"free": 20}));
}

fn open(client: &Client, section: &str, seats: u32) {
    client.ok(&format!("POST /sections/{section}/seats {}", json!({"id": "all", "seats": seats})));
}

fn put(booking: &str, seats: &Value) -> String {
    format!("PUT /bookings/{booking} {}", json!({ "seats": seats }))
}

/// Tries new ids for as long as it is told to, and gives the last with its answer.
fn book(client: &Client, name: &str, seats: Value) -> (String, Value) {
    for attempt in 0..200 {
        let booking = format!("{name}-{attempt}");
        let answer = client.ok(&put(&booking, &seats));
        if answer["status"] != "contended" && answer["status"] != "unavailable" {
            return (booking, answer);
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    panic!("{name} was never decided")
}
