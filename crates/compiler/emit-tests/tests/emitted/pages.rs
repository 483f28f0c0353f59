//! `page` gives the same items and cursors in a cluster as in the reference, at the same cost.

use serde_json::{Value as Json, json};

use crate::twins;
use crate::twins::Twins;

/// The items of every page from this cursor on.
pub fn walk(twins: &mut Twins, target: &str, mut cursor: Json, length: i64) -> Vec<Json> {
    let mut items = Vec::new();
    loop {
        let page = twins.post(target, json!({ "cursor": cursor, "n": length })).body;
        items.extend(page["items"].as_array().unwrap().iter().cloned());
        cursor = page["next"].clone();
        if cursor.is_null() {
            return items;
        }
    }
}

fn note(name: &str, number: i64) -> Json {
    json!({ "by": { "name": name }, "number": number })
}

/// In ascending order.
fn notes() -> Vec<Json> {
    let numbers = [i64::MIN, -257, -256, -1, 0, 239, 240, 255, 256, i64::MAX];
    ["", "\0", "\u{1}", "a", "aa", "é"].iter().flat_map(|name| numbers.map(|number| note(name, number))).collect()
}

#[test]
fn pages_of_any_length_have_each_element_once_in_either_direction() {
    let (mut twins, all) = (twins!(pages), notes());
    assert_eq!(twins.post("/down", json!({ "n": 5 })).body, json!({ "items": [] }));
    twins.post("/notes", json!({ "notes": all }));
    for length in [i64::MIN, 0, 1, 7, 30, 59, 60, 61, i64::MAX] {
        assert_eq!(walk(&mut twins, "/up", Json::Null, length), all);
        assert!(walk(&mut twins, "/down", json!(""), length).iter().eq(all.iter().rev()));
    }
    let cursor = twins.post("/down", json!({ "n": 5 })).body["next"].take();
    assert_eq!(walk(&mut twins, "/up", cursor, 2), all[55..], "a cursor serves for both directions");
}

#[test]
fn a_map_is_paged_by_its_keys() {
    let mut twins = twins!(pages);
    twins.post("/scores", json!({ "numbers": [3, -1, 1000, 20] }));
    assert_eq!(walk(&mut twins, "/best", Json::Null, 3), ["1000", "20", "3", "-1"]);
}

#[test]
fn a_cursor_keeps_its_place_while_elements_arrive_and_when_an_edit_adds_a_field() {
    let (mut twins, all) = (twins!(pages), notes());
    twins.post("/notes", json!({ "notes": all }));
    twins.post("/edited", json!({ "notes": all }));
    let cursors = Vec::from_iter((1..60).map(|n| twins.post("/down", json!({ "n": n })).body["next"].take()));
    twins.post("/edited", json!({ "notes": [{ "by": { "name": "a", "mail": "m" }, "number": 0 }, note("z", 0)] }));
    for (cursor, rest) in cursors.into_iter().zip((1..60).rev()) {
        let found = walk(&mut twins, "/down-edited", cursor, 25);
        assert!(found.iter().filter(|it| all.contains(it)).eq(all[..rest].iter().rev()));
    }
}

#[test]
fn a_cursor_is_short_however_long_its_element_is() {
    let mut twins = twins!(pages);
    twins.post("/notes", json!({ "notes": [note(&"a".repeat(30_000), 0), note(&"b".repeat(30_000), 0)] }));
    assert_eq!(twins.post("/down", json!({ "n": 1 })).body["next"], "62");
}

#[test]
fn a_text_that_is_no_cursor_is_refused() {
    let mut twins = twins!(pages);
    twins.post("/notes", json!({ "notes": notes() }));
    for (cursor, status) in
        [("6", 422), ("6G", 422), ("6A", 422), ("é", 422), ("null", 422), ("00", 200), ("ffff", 200)]
    {
        assert_eq!(twins.post("/down", json!({ "cursor": cursor, "n": 1 })).status, status, "{cursor}");
    }
}

#[test]
fn a_page_of_a_key_that_is_over_the_budget_costs_only_its_own_size() {
    let mut twins = twins!(pages);
    for start in (0..20_000).step_by(250) {
        twins.post(
            "/notes",
            json!({ "notes": Vec::from_iter((start..start + 250).map(|n| note(&"n".repeat(120), n))) }),
        );
    }
    assert_eq!(twins.post("/sorted", json!({})).status, 422);
    let page = twins.post("/down", json!({ "n": 20 }));
    assert_eq!((page.body["items"][19]["number"].as_i64(), page.status), (Some(19_980), 200));
    assert!(page.spent.iter().all(|&spent| spent < 10_000), "{:?}", page.spent);
}
