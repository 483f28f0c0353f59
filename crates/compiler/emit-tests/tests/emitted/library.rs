//! The functions of texts and dates give the same in a cluster as in the reference, at the same cost. So do fresh ids, for good.

use becalm_interpret::HttpRequest;
use serde_json::{Value as Json, json};

use crate::twins;

#[test]
fn texts_are_as_documented() {
    let asked = json!({ "text": " Né,A,,b\n", "part": ",", "new": "--", "start": 1, "end": 3 });
    let given = json!({
        "cased": [" né,a,,b\n", " Né,A,,B\n", "Né,A,,b"],
        "found": [false, false, true],
        "parts": [" Né", "A", "", "b\n"],
        "joined": " Né--A----b\n",
        "replaced": " Né--A----b\n",
        "sliced": "N",
    });
    assert_eq!(twins!(library).post("/texts", asked).body, given);
}

#[test]
fn every_short_text_is_treated_alike() {
    let (mut twins, pieces) =
        (twins!(library), ["", "a", "aa", "é", "-", "+", "07", " ", "\u{c}", "😀", "9223372036854775808"]);
    let bounds = [i64::MIN, -1, 0, 1, 2, 3, 5, i64::MAX];
    for n in 0..pieces.len().pow(3) {
        let [a, b, part] = [0, 1, 2].map(|place| pieces[n / pieces.len().pow(place) % pieces.len()]);
        let (start, end) = (bounds[n % 8], bounds[n / 8 % 8]);
        twins.post("/texts", json!({ "text": format!("{a}{b}"), "part": part, "new": a, "start": start, "end": end }));
    }
}

#[test]
fn dates_are_as_documented() {
    let mut twins = twins!(library);
    let mut ask =
        |time: i64, [y, m, d]: [i64; 3]| twins.post("/dates", json!({ "time": time, "y": y, "m": m, "d": d })).body;
    let leap_day = json!({ "shown": ["2024-02-29", "2024-02-29T23:59:59Z"], "parts": [2024, 2, 29, 4], "midnight": 1_709_164_800_000_i64 });
    assert_eq!(ask(1_709_251_199_999, [2023, 15, 0]), leap_day);
    assert_eq!(ask(-1, [1970, 1, 1])["shown"][1], "1969-12-31T23:59:59Z");
    assert_eq!(ask(i64::MIN, [i64::MAX; 3])["midnight"], i64::MAX);
    assert_eq!(ask(i64::MAX, [i64::MIN; 3])["midnight"], i64::MIN);
    for n in -1500..1500_i64 {
        ask(n * 9_999_999_937, [1900 + n, n % 29, n % 67]);
        ask(n * 86_400_000 + 4_107_542_400_000, [2100, n, 1]);
    }
}

#[test]
fn a_text_that_would_swell_is_paid_for_first() {
    let asked = json!({ "text": "a".repeat(30_000), "new": "b".repeat(30_000) });
    assert_eq!(twins!(library).post("/swell", asked).status, 422);
}

#[test]
fn an_id_follows_from_its_key_its_identity_and_its_name() {
    assert_eq!(twins!(library).post("/cost", json!({ "key": "k" })).status, 200);
    let ids = |key: &str, id: i64| -> Json {
        let body = json!({ "key": key, "id": id, "a": "mine" }).to_string();
        let request = HttpRequest { method: "POST", target: "/ids", authorization: None, body: body.as_bytes() };
        twins!(library).emitted.run(request).body
    };
    // Services have been sent such ids, so these may never change.
    assert_eq!(ids("k", 1), json!(["fd4de5f9-d95d-4b1e-ba6e-d46c97b2e0e2", "a3d75dc9-c586-4d14-9e13-d101ba6a97fd"]));
    assert!(ids("k", 1)[0] != ids("k", 2)[0] && ids("k", 1)[0] != ids("l", 1)[0]);
}
