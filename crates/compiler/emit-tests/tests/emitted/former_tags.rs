//! Values that format 21 stored are read whole, and a request that is repeated after an upgrade finds the fact that its first try stored.

use becalm_data::Value;
use becalm_interpret::HttpRequest;
use becalm_node::{Bytes, Facts, Part, RULE_BUDGET, RuleSlice};
use serde_json::{Value as Json, json};

use crate::twins;
use crate::twins::Twins;

/// A card, and then the text `n` under the short tag of a `?` field with this index.
fn with_short_tag(index: u8) -> Vec<u8> {
    vec![9, 9, 0xFF, 0xFE, !index, b'n', 1, 1, 0]
}

fn place(twins: &Twins, state: &str, key: i64) -> (u16, Bytes) {
    (twins.reference.context.program.states.iter().find(|it| it.name == state).unwrap().table, key.to_bytes())
}

fn send(twins: &mut Twins, method: &str, target: &str, body: Json) -> Json {
    twins.emitted.run(HttpRequest { method, target, authorization: None, body: body.to_string().as_bytes() }).body
}

#[test]
fn a_repeat_adds_no_fact_to_the_keys_that_have_its_element_with_the_former_tag() {
    let mut twins = twins!(former_tags);
    let (stored, [old, new]) = (Facts::one(&with_short_tag(1), &[]), [0, 1].map(|key| place(&twins, "basket", key)));
    twins.emitted.facts.insert(old.clone(), stored.clone());
    let payment = json!({ "method": { "card": { "last4": 1 } }, "note": "n" });
    send(&mut twins, "POST", "/add", json!({ "shops": [0, 1], "payment": payment }));
    assert_eq!(twins.emitted.facts[&old], stored);
    assert!(twins.emitted.facts[&new].len() == 1 && twins.emitted.facts[&new] != stored);
}

#[test]
fn an_element_is_not_taken_for_another_whose_present_bytes_are_its_former_ones() {
    let mut twins = twins!(former_tags);
    let key = place(&twins, "basket", 0);
    twins.emitted.facts.insert(key.clone(), Facts::one(&with_short_tag(0), &[]));
    let payment = json!({ "method": { "card": { "last4": 1 } }, "payer": "n" });
    send(&mut twins, "POST", "/add", json!({ "shops": [0], "payment": payment }));
    assert_eq!(twins.emitted.facts[&key].len(), 2);
}

#[test]
fn a_maximum_with_the_former_tag_gives_way_to_greater_values_alone() {
    let mut twins = twins!(former_tags);
    let stored = Facts::one(&[], &[&with_short_tag(1)[..], &5.to_bytes()].concat());
    twins.emitted.facts.insert(place(&twins, "latest", 0), stored);
    for (version, best) in [(4, 5), (7, 7), (6, 7)] {
        let payment = json!({ "method": { "card": { "last4": 1 } }, "note": "n" });
        send(&mut twins, "POST", "/put", json!({ "payment": payment, "version": version }));
        assert_eq!(send(&mut twins, "GET", "/get", json!({})), json!([best]));
    }
}

#[test]
fn a_maximum_with_the_former_tag_gives_way_to_a_workflows_greater_value() {
    let mut twins = twins!(former_tags);
    let stored = Facts::one(&[], &[&with_short_tag(1)[..], &5.to_bytes()].concat());
    twins.emitted.facts.insert(place(&twins, "latest", 0), stored);
    let payment = json!({ "method": { "card": { "last4": 1 } }, "note": "n" });
    send(&mut twins, "POST", "/put-once", json!({ "payment": payment, "version": 7 }));
    assert_eq!(send(&mut twins, "GET", "/get", json!({})), json!([7]), "the lesser value stays");
}

#[test]
fn a_maximum_with_the_former_tag_is_compared_by_its_field() {
    let mut twins = twins!(former_tags);
    twins.emitted.facts.insert(place(&twins, "last_gift", 0), Facts::one(&[], &with_short_tag(0)));
    for (note, best) in [("a", "n"), ("x", "x"), ("o", "x")] {
        let gift = json!({ "gift": { "kind": { "voucher": { "cents": 1 } }, "note": note } });
        assert_eq!(send(&mut twins, "POST", "/give", gift), json!({}));
        assert_eq!(send(&mut twins, "GET", "/gift", json!({}))[0]["note"], best);
    }
}

/// Bug 1001. The old value comes from a replica that was away, or from the journal of an earlier release's workflow.
#[test]
fn a_maximum_keeps_its_value_when_a_lesser_one_with_the_former_tag_comes_late() {
    let mut twins = twins!(former_tags);
    let payment = json!({ "method": { "card": { "last4": 1 } }, "note": "n" });
    send(&mut twins, "POST", "/put", json!({ "payment": payment, "version": 7 }));
    let (key, late) = (place(&twins, "latest", 0), Facts::one(&[], &[&with_short_tag(1)[..], &5.to_bytes()].concat()));
    twins.emitted.merge(key, &late);
    assert_eq!(send(&mut twins, "GET", "/get", json!({})), json!([7]), "the lesser value stays");
}

#[test]
fn a_greater_value_with_the_former_tag_that_comes_late_beats_one_with_the_high_tag() {
    let mut twins = twins!(former_tags);
    send(&mut twins, "POST", "/give", json!({ "gift": { "kind": { "voucher": { "cents": 1 } }, "note": "a" } }));
    twins.emitted.merge(place(&twins, "last_gift", 0), &Facts::one(&[], &with_short_tag(0)));
    assert_eq!(send(&mut twins, "GET", "/gift", json!({}))[0]["note"], "n");
}

#[test]
fn a_candidate_with_the_former_tag_is_not_replaced_by_its_own_present_bytes() {
    let mut twins = twins!(former_tags);
    let (key, old) = (place(&twins, "last_gift", 0), Facts::one(&[], &with_short_tag(0)));
    send(&mut twins, "POST", "/give", json!({ "gift": { "kind": { "voucher": { "cents": 1 } }, "note": "n" } }));
    let present = twins.emitted.facts[&key].clone();
    assert_ne!(present, old);
    for facts in [&old, &present] {
        twins.emitted.merge(key.clone(), facts);
        assert_eq!(twins.emitted.facts[&key], old);
    }
}

fn with_an_old_basket() -> Twins {
    let mut twins = twins!(former_tags);
    twins.emitted.facts.insert(place(&twins, "basket", 0), Facts::one(&with_short_tag(1), &[]));
    twins
}

#[test]
fn a_field_with_the_former_tag_is_shown() {
    let mut twins = with_an_old_basket();
    assert_eq!(send(&mut twins, "GET", "/list", json!({}))[0]["note"], "n", "the field is hidden");
    assert_eq!(send(&mut twins, "POST", "/list-once", json!({}))[0]["note"], "n", "the field is hidden");
}

#[test]
fn a_workflow_of_an_earlier_release_reads_as_it_did_and_its_greater_value_wins() {
    let mut twins = with_an_old_basket();
    twins.emitted.workflows_read_old_tags = false;
    assert_eq!(send(&mut twins, "POST", "/list-once", json!({})), json!([{ "method": { "card": { "last4": 1 } } }]));
    let stored = Facts::one(&[], &[&with_short_tag(1)[..], &5.to_bytes()].concat());
    twins.emitted.facts.insert(place(&twins, "latest", 0), stored);
    let payment = json!({ "method": { "card": { "last4": 1 } }, "note": "n" });
    send(&mut twins, "POST", "/put-once", json!({ "payment": payment, "version": 7 }));
    assert_eq!(send(&mut twins, "GET", "/get", json!({})), json!([7]), "the lesser value stays");
}

/// Merges what the rules derive from these notes, as a node would.
fn run_rules(twins: &mut Twins, notes: &[&str]) {
    let Part::Role { rules, .. } = becalm_emit_tests::former_tags::ROLES[0].part else { unreachable!() };
    let (table, key) = place(twins, "notes", 0);
    let elements = Vec::from_iter(notes.iter().map(|&note| becalm_data::Text::from(note).to_bytes()));
    let facts = Facts::of(elements.iter().map(|it| (&it[..], &[][..])));
    let slice = RuleSlice { from: &[], work: RULE_BUDGET, budget: RULE_BUDGET };
    for write in rules.iter().filter(|it| it.table == table).flat_map(|it| (it.derive)(&[], &key, &facts, slice).0) {
        let place = (write.table, write.key);
        let stored = twins.emitted.facts.get(&place).cloned().unwrap_or_default();
        twins.emitted.merge(place, &write.retag.map_or(write.facts, |retag| retag(&stored)));
    }
}

#[test]
fn a_rules_value_beats_a_maximum_with_the_former_tag_only_if_it_is_greater() {
    let mut twins = twins!(former_tags);
    twins.emitted.facts.insert(place(&twins, "last_gift", 0), Facts::one(&[], &with_short_tag(0)));
    for (notes, best) in [(&["a"][..], "n"), (&["a", "x", "o"], "x"), (&["p"], "x")] {
        run_rules(&mut twins, notes);
        assert_eq!(send(&mut twins, "GET", "/gift", json!({}))[0]["note"], best);
    }
}

#[test]
fn a_rules_greater_value_does_not_lose_to_the_former_tag() {
    let mut twins = twins!(former_tags);
    let stored = Facts::one(&[], &[&with_short_tag(1)[..], &5.to_bytes()].concat());
    twins.emitted.facts.insert(place(&twins, "latest", 0), stored);
    for (note, best) in [("a", 5), ("n", 7)] {
        run_rules(&mut twins, &[note]);
        assert_eq!(send(&mut twins, "GET", "/get", json!({})), json!([best]));
    }
}

#[test]
fn a_rule_does_not_derive_an_element_again_that_has_the_former_tag() {
    let mut twins = twins!(former_tags);
    let key = place(&twins, "gifts", 0);
    twins.emitted.facts.insert(key.clone(), Facts::one(&with_short_tag(0), &[]));
    run_rules(&mut twins, &["n", "x"]);
    assert_eq!(twins.emitted.facts[&key].len(), 2);
}

#[test]
fn a_repeat_that_merges_what_it_reads_stores_the_fact_that_it_did_before() {
    let mut twins = with_an_old_basket();
    send(&mut twins, "POST", "/copy", json!({}));
    assert_eq!(twins.emitted.facts[&place(&twins, "basket", 1)], Facts::one(&[9, 9], &[]));
}

#[test]
fn a_fold_keeps_a_field_with_the_former_tag() {
    let Part::Role { folds: [(_, _, update)], .. } = becalm_emit_tests::former_tags::ROLES[0].part else {
        panic!("the program has one fold")
    };
    let with_long_tag = [9, 9, 0xFF, 0xFE, 0, 0xFD, !1, b'n', 1, 1, 0];
    assert_eq!(update(Some(&with_short_tag(1)), &[]).unwrap()[..], with_long_tag);
}

#[test]
fn keys_that_differ_only_in_such_a_field_stay_apart() {
    let mut twins = twins!(former_tags);
    let entry = |key: &[u8], cents: i64| [&[1], key, &cents.to_bytes()].concat();
    let map = [entry(&[9, 9], 1), entry(&with_short_tag(1), 2), vec![0]].concat();
    twins.emitted.facts.insert(place(&twins, "tallies", 0), Facts::one(&map, &[]));
    assert_eq!(send(&mut twins, "GET", "/sums", json!({})), json!([3]), "an entry is missing");
}
