//! `examples/chat`: one order of messages for everyone, and receipts that only move forward.

use serde_json::json;

use crate::client::Client;

pub fn scenario(client: &Client) {
    let post = |room: &str, id: usize, text: &str| {
        format!("POST /rooms/{room}/messages {}", json!({"author": "ann", "id": id.to_string(), "text": text}))
    };
    assert_eq!(client.ok("GET /rooms/lobby/messages"), json!({"total": 0, "recent": []}));

    // Each of ten messages is sent twice at once. It appears once, where both senders were told that it is.
    let answers = client.together((0..20).map(|n| post("lobby", n / 2, &format!("message {}", n / 2))));
    let history = client.ok("GET /rooms/lobby/messages");
    assert_eq!((&history["total"], history["recent"].as_array().unwrap().len()), (&json!(10), 10));
    for (n, answer) in answers.iter().enumerate() {
        let number = answer["number"].as_u64().unwrap();
        let message = json!({"number": number, "author": "ann", "text": format!("message {}", n / 2)});
        assert_eq!(history["recent"][number as usize - 1], message);
    }
    assert_eq!(client.send(&post("lobby", 0, "second thoughts")), (201, answers[0].clone()));
    assert_eq!(client.ok(&post("attic", 0, "another room")), json!({"number": 1}));
    assert_eq!(client.ok("GET /rooms/lobby/messages"), history);

    let mark = |reader: &str, number: u32| format!("PUT /rooms/lobby/receipts/{reader} {}", json!({"number": number}));
    client.together([mark("ann", 3), mark("ann", 10), mark("bob", 2), mark("ann", 7)]);
    client.ok(&mark("bob", 1));
    assert_eq!(client.ok("GET /rooms/lobby/receipts"), json!({"receipts": {"ann": 10, "bob": 2}}));
}
