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

fn mailed(name: &str, mail: &str, number: i64) -> Json {
    json!({ "by": { "name": name, "mail": mail }, "number": number })
}

fn numbers(notes: &[Json]) -> Vec<i64> {
    notes.iter().map(|note| note["number"].as_i64().unwrap()).collect()
}

/// The first `n` items from one route, and the rest from another.
fn across(twins: &mut Twins, [first, then]: [&str; 2], n: usize) -> Vec<Json> {
    let mut page = twins.post(first, json!({ "n": n })).body;
    [page["items"].as_array().unwrap().clone(), walk(twins, then, page["next"].take(), 1)].concat()
}

#[test]
fn pages_have_each_element_once_across_an_edit_or_a_rollback_of_an_inner_field() {
    let mut twins = twins!(pages);
    twins.post("/notes", json!({ "notes": [note("a", 1), note("a", 2), note("a", 3), note("a", 4)] }));
    twins.post("/edited", json!({ "notes": [mailed("a", "y", 1), note("a", 2), mailed("a", "x", 3), note("a", 4)] }));
    for n in 1..4 {
        for routes in [["/down", "/down-edited"], ["/down-edited", "/down"]] {
            assert_eq!(numbers(&across(&mut twins, routes, n)), [4, 3, 2, 1], "{routes:?}");
        }
        for routes in [["/up", "/up-edited"], ["/up-edited", "/up"]] {
            assert_eq!(numbers(&across(&mut twins, routes, n)), [1, 2, 3, 4], "{routes:?}");
        }
    }
}

#[test]
fn a_page_may_end_between_elements_that_differ_only_in_an_optional_field() {
    let mut twins = twins!(pages);
    let long = |end: &str| "m".repeat(600) + end;
    let tied = [note("a", 1), mailed("a", &long("1"), 1), mailed("a", &long("2"), 1), mailed("a", "x", 1)];
    let all = [&[mailed("a", "z", 0)][..], &tied, &[note("a", 2)]].concat();
    twins.post("/edited", json!({ "notes": all }));
    assert_eq!(walk(&mut twins, "/up-edited", Json::Null, 1), all);
    assert!(walk(&mut twins, "/down-edited", Json::Null, 1).iter().eq(all.iter().rev()));

    // A version without the field has one element for all of them, which stands for those that have not been shown.
    twins.post("/notes", json!({ "notes": [note("a", 0), note("a", 1), note("a", 2)] }));
    assert_eq!(numbers(&across(&mut twins, ["/up-edited", "/up"], 2)), [0, 1, 1, 2]);
    assert_eq!(numbers(&across(&mut twins, ["/up-edited", "/up"], 5)), [0, 1, 1, 1, 1, 2]);
    assert_eq!(numbers(&across(&mut twins, ["/down-edited", "/down"], 2)), [2, 1, 1, 0]);
}

#[test]
fn a_cursor_is_short_however_alike_long_neighbours_are() {
    let mut twins = twins!(pages);
    let alike = |end: &str| note(&("\u{1}".repeat(4_000) + end), 0);
    let all = [note("", 0), alike("a"), alike("b"), alike("c"), note("z", 0)];
    all.iter().for_each(|note| _ = twins.post("/notes", json!({ "notes": [note] })));
    for n in 1..5 {
        assert!(twins.post("/down", json!({ "n": n })).body["next"].as_str().unwrap().len() < 800);
    }
    assert_eq!(walk(&mut twins, "/up", Json::Null, 1), all);
    assert!(walk(&mut twins, "/down", Json::Null, 1).iter().eq(all.iter().rev()));

    // The cursor's own element is not in the other set. Nothing is skipped, at the price of a repeat.
    [0, 1, 3, 4].iter().for_each(|&index| _ = twins.post("/edited", json!({ "notes": [all[index]] })));
    assert_eq!(across(&mut twins, ["/up", "/up-edited"], 3)[3..], [1, 3, 4].map(|it| all[it].clone()));
    assert_eq!(across(&mut twins, ["/down", "/down-edited"], 3)[3..], [3, 1, 0].map(|it| all[it].clone()));
}

#[test]
fn a_cursor_does_not_depend_on_the_element_after_its_page() {
    let cursors = [77, 120, 1 << 40].map(|next| {
        let mut twins = twins!(pages);
        twins.post("/notes", json!({ "notes": [note("a", 50), note("a", next)] }));
        twins.post("/up", json!({ "n": 1 })).body["next"].take()
    });
    assert!(cursors.iter().all(|cursor| cursor.is_string() && *cursor == cursors[0]), "{cursors:?}");
}

#[test]
fn a_text_that_no_page_gave_is_refused() {
    let mut twins = twins!(pages);
    twins.post("/notes", json!({ "notes": notes() }));
    let given = twins.post("/down", json!({ "n": 1 })).body["next"].as_str().unwrap().to_owned();
    let changed = (0..given.len()).map(|at| {
        let other = if &given[at..=at] == "A" { "B" } else { "A" };
        [&given[..at], other, &given[at + 1..]].concat()
    });
    let made_up = ["6", "6G", "é", "null", "00", "ffff", "p", &given[..given.len() - 4]].map(String::from);
    for cursor in changed.chain(made_up) {
        assert_eq!(twins.post("/down", json!({ "cursor": cursor, "n": 1 })).status, 422, "{cursor}");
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
