//! `examples/poll`: lower bounds, thresholds and a manifest.

use std::thread;

use serde_json::json;

use crate::client::Client;

pub fn scenario(client: &Client) {
    let vote = |voter: &str, choice: &str| format!("POST /polls/p/votes {}", json!({"voter": voter, "choice": choice}));
    let result = |roll: &[&str]| format!("POST /polls/p/result {}", json!({ "roll": roll }));

    client.together([vote("ann", "soup"), vote("bob", "pie"), vote("ann", "soup"), vote("stranger", "pie")]);
    client.together(["a", "b", "a"].map(|id| format!("POST /polls/p/pledges {}", json!({"id": id, "cents": 500}))));
    assert_eq!(client.ok("GET /polls/p"), json!({"ballots": 3, "pledged_cents": 1000}));
    assert_eq!(client.ok("GET /polls/other"), json!({"ballots": 0, "pledged_cents": 0}));
    assert_eq!(client.ok("GET /polls/p/funded?cents=1000"), json!({"funded": true}));
    assert_eq!(client.send("GET /polls/p/quorum?voters=0").0, 400);

    // Nothing is said until the last ballot is in, and then the stranger's is not counted.
    thread::scope(|scope| {
        let quorum = scope.spawn(|| client.ok("GET /polls/p/quorum?voters=4"));
        let outcome = scope.spawn(|| client.ok(&result(&["ann", "bob", "cy"])));
        client.assert_waits("GET /polls/p/funded?cents=1001");
        assert!(!quorum.is_finished() && !outcome.is_finished());
        client.ok(&vote("cy", "soup"));
        assert_eq!(quorum.join().unwrap(), json!({"quorum": true}));
        assert_eq!(outcome.join().unwrap(), json!({"counts": {"soup": 2, "pie": 1}, "winners": ["soup"]}));
    });
    assert_eq!(client.ok(&result(&["ann", "bob"]))["winners"], json!(["pie", "soup"]));

    client.ok(&vote("bob", "soup"));
    let (status, problem) = client.send(&result(&["ann", "bob"]));
    assert_eq!((status, &problem["code"]), (409, &json!("voted_twice")));
}
