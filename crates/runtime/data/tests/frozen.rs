//! The bytes of values, of facts and of calls' bodies, which must never change: a duplicate would look new, and a retried
//! call would differ under one idempotency key.
//!
//! `frozen.txt` has what commit 6791b508 gave. **Never edit it.**

use becalm_data::{Decoder, FactPath, List, Map, Set, Text, Value, Write, record, variants};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Parcel {
    name: Option<Text>,
    size: Size,
    fragile: bool,
}
record!(Parcel { name: "name", size: "size", fragile: "fragile" });

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    Small,
    Exact(i64),
}
variants!(Size { 0 Small: "small", 1 Exact(it): "exact" });

#[test]
fn values_and_facts_are_spelt_as_they_were() {
    let found = lines();
    let recorded = include_str!("frozen.txt");
    found.iter().zip(recorded.lines()).for_each(|(found, recorded)| assert_eq!(found, recorded));
    assert_eq!(found.len(), recorded.lines().count());
}

fn lines() -> Vec<String> {
    let near_powers = (1..8)
        .flat_map(|bytes| [(1 << (8 * bytes)) - 1, 1 << (8 * bytes), -(1 << (8 * bytes)), -(1 << (8 * bytes)) - 1]);
    let ints = [0, 1, -1, 238, 239, 240, 241, i64::MAX, i64::MIN].into_iter().chain(near_powers);
    let texts = [
        "",
        "a",
        "\0\u{1}\u{2}\u{8}\t\n\u{c}\r\u{1f}\u{7f}",
        "é😀\u{2028}",
        " \"\\/<>&=?#%+-._~",
        "..",
        &"long ".repeat(20),
    ];
    let (texts, [ann, bob]) = (texts.map(Text::from), ["ann", "bob"].map(Text::from));
    let mut lines = Vec::from_iter(ints.map(value));
    lines.extend(
        texts.iter().map(|text| format!("in an address {}", text.escaped().unwrap().as_bytes().escape_ascii())),
    );
    lines.extend(texts.map(value));
    lines.extend([false, true].map(value));
    lines.extend([None, Some(0i64)].map(value));
    lines.extend([vec![], vec![3i64, 1, 3]].map(|items| value(List::from(items))));
    lines.extend([vec![], vec![bob.clone(), ann.clone(), bob.clone()]].map(|items| value(Set::from(items))));
    lines.extend([vec![], vec![(bob.clone(), 1i64), (ann.clone(), -1)]].map(|items| value(Map::from(items))));
    lines.push(value(Map::from(vec![(10i64, true), (9, false)])));
    lines.push(value(Parcel { name: None, size: Size::Small, fragile: false }));
    lines.push(value(Parcel { name: Some(ann.clone()), size: Size::Exact(300), fragile: true }));
    let path = || FactPath::at(&ann).field(1).entry(&bob);
    let writes =
        [path().element(&ann), path().max(&300), path().min(&ann), path().flag(true), path().count(5, &ann).unwrap()];
    lines.extend(writes.map(|Write { key, facts }| {
        let (path, value) = facts.iter().next().unwrap();
        format!("fact {} {} = `{}`", key.escape_ascii(), path.escape_ascii(), value.escape_ascii())
    }));
    lines
}

/// A value's encoding, which must decode to it, and its JSON.
fn value<T: Value + std::fmt::Debug>(value: T) -> String {
    let (bytes, mut json) = (value.to_bytes(), Vec::new());
    assert_eq!(Decoder::new(&bytes).take::<T>(), value);
    value.write_json(&mut json);
    format!("value {} {}", bytes.escape_ascii(), json.escape_ascii())
}
