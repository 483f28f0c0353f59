//! `becalm run` takes a step one key at a time, so it shows an author the races that a cluster will.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::client::Client;

pub const PROGRAM: &str = "../crates/tools/sim-tests/several_keys.calm";

pub fn scenario(client: &Client) {
    let keys: Vec<_> = (0..200).collect();
    let all = json!({ "keys": keys });
    race_until("a read saw part of a merge", |n| {
        let answers = client.together([format!("POST /put/{n} {all}"), format!("POST /see {all}")]);
        let seen: Vec<&Value> = answers[1].as_array().unwrap().iter().map(|entry| &entry[1]).collect();
        seen.iter().any(|one| *one != seen[0])
    });

    // The last key has no units, so the first buyer always fails.
    client.ok(&format!("POST /supply/0 {}", json!({ "amounts": [1], "keys": keys[..199] })));
    let (stocked, left) =
        (json!({ "keys": keys[..199] }), json!(keys[..199].iter().map(|key| [*key, 1]).collect::<Vec<_>>()));
    race_until("a take that failed made another busy", |n| {
        let answers = client.together([format!("POST /buy/{n} {all}"), format!("POST /browse/{n} {stocked}")]);
        assert_eq!(answers[0], json!({ "short": [199] }));
        client.eventually(&format!("POST /left {stocked}"), left.clone());
        answers[1] == "busy"
    });
}

fn race_until(what: &str, round: impl Fn(usize) -> bool) {
    let started = Instant::now();
    let mut rounds = (0..).take_while(|_| started.elapsed() < Duration::from_secs(60));
    assert!(rounds.any(round), "it never happened that {what}");
}
