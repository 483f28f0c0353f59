//! The laws of the encoding, and lattices judged by naive ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use becalm_data::{Decoder, FactPath, FactReader, List, Map, Set, Shape, Text, Value, record, variants};
use becalm_node::Facts;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use proptest::{collection::vec, option};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Everything {
    name: Option<Text>,
    size: Size,
    by_name: Map<Text, List<bool>>,
    by_number: Map<i64, Set<Text>>,
}
record!(Everything { name: "name", size: "size", by_name: "by_name", by_number: "by_number" });

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    Small,
    Exact(i64),
}
variants!(Size { 0 Small: "small", 1 Exact(it): "exact" });

/// Near the places where the encoding changes its width.
fn int() -> impl Strategy<Value = i64> {
    let near = (0..64_u32, -2..=2_i64, any::<bool>()).prop_map(|(bit, offset, negative)| {
        let n = (1_i64 << bit).wrapping_add(offset);
        if negative { n.wrapping_neg() } else { n }
    });
    prop_oneof![near, 237..243_i64, any::<i64>()]
}

/// Strings of every length up to beyond the inline limit, often with a common prefix, and with whatever needs escaping.
fn string() -> impl Strategy<Value = String> {
    prop_oneof!["[\0-\x02a]{0,3}", "a{0,60}[\0-\x02\x1f \"\\\\\né\x7f]{0,2}b{0,9}"]
}

fn text() -> impl Strategy<Value = Text> {
    string().prop_map(|text| Text::from(text.as_str()))
}

fn everything() -> impl Strategy<Value = Everything> {
    let size = option::of(int()).prop_map(|exact| exact.map_or(Size::Small, Size::Exact));
    let by_name = vec((text(), vec(any::<bool>(), 0..3).prop_map(List::from)), 0..3).prop_map(Map::from);
    let by_number = vec((int(), vec(text(), 0..3).prop_map(Set::from)), 0..3).prop_map(Map::from);
    (option::weighted(0.3, text()), size, by_name, by_number).prop_map(|(name, size, by_name, by_number)| Everything {
        name,
        size,
        by_name,
        by_number,
    })
}

fn check_laws<T: Value + Debug>(a: T, b: T) {
    let (bytes_a, bytes_b) = (a.to_bytes(), b.to_bytes());
    assert_eq!(bytes_a.cmp(&bytes_b), a.cmp(&b));
    assert_eq!(bytes_a.starts_with(&bytes_b), a == b);
    let both = [bytes_a.0, bytes_b.0].concat();
    let mut input = Decoder::new(&both);
    assert_eq!((input.take(), input.take()), (a, b));
}

fn json(value: &impl Value) -> serde_json::Value {
    let mut out = Vec::new();
    value.write_json(&mut out);
    serde_json::from_slice(&out).unwrap()
}

fn config() -> ProptestConfig {
    ProptestConfig { cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

/// `Map<Text, { set: Set<Int>, max: Max<Int>, min: Min<Int>, flag: Flag, counter: Counter }>`.
fn check_lattice(merges: Vec<(Text, i64, i64)>) {
    let (mut facts, mut naive) = (Facts::default(), BTreeMap::<Text, [BTreeSet<i64>; 5]>::new());
    for (key, field, n) in merges {
        let path = FactPath::at(&0).entry(&key).field(field);
        let write = match field {
            0 => Ok(path.element(&n)),
            1 => Ok(path.max(&n)),
            2 => Ok(path.min(&n)),
            3 => Ok(path.flag(n >= 0)),
            _ => path.count(n, &key),
        };
        if field < 3 || n >= 0 {
            naive.entry(key).or_default()[field as usize].insert(n);
        }
        write.iter().for_each(|write| facts.merge(&write.facts));
    }
    let record = |facts: &mut FactReader| {
        let set = facts.field(0, |facts| facts.set::<i64>());
        let bounds = (facts.field(1, |facts| facts.max::<i64>()), facts.field(2, |facts| facts.min::<i64>()));
        (set, (bounds, (facts.field(3, |facts| facts.flag()), facts.field(4, |facts| facts.counter()))))
    };
    let expected = naive.into_iter().map(|(key, [set, max, min, flag, counter])| {
        let (bounds, sum) =
            ((max.last().copied(), min.first().copied()), counter.into_iter().fold(0, i64::saturating_add));
        (key, (Set::from_iter(set), (bounds, (!flag.is_empty(), sum))))
    });
    assert_eq!(FactReader::read(&facts, |facts| facts.map(record)), Map::from(Vec::from_iter(expected)));
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn ints_keep_their_order(a in int(), b in int()) {
        check_laws(a, b);
        assert_eq!(json(&a), a);
    }

    #[test]
    fn texts_keep_their_order(a in string(), b in string()) {
        let (text_a, text_b) = (Text::from(a.as_str()), Text::from(b.as_str()));
        assert_eq!((text_a.cmp(&text_b), text_a == text_b), (a.cmp(&b), a == b));
        assert_eq!(json(&text_a), a);
        check_laws(text_a, text_b);
    }

    #[test]
    fn compound_values_keep_their_order(a in everything(), b in everything()) {
        assert_eq!(json(&a).get("name").is_some(), a.name.is_some());
        check_laws(a, b);
    }

    #[test]
    fn facts_read_back_as_the_lattice_that_was_meant(merges in vec((text(), 0..5_i64, int()), 0..30)) {
        check_lattice(merges);
    }
}

#[test]
fn a_text_in_an_address_is_one_segment() {
    for (text, escaped) in [("a.b-c", "a.b-c"), ("../x y&é", "..%2Fx%20y%26%C3%A9"), ("..", "%2E%2E")] {
        assert_eq!(Text::from(text).escaped().unwrap().to_string(), escaped);
    }
}

#[test]
fn an_empty_response_is_an_empty_record() {
    static SHAPE: Shape = Shape::Map(&Shape::TEXT, &Shape::INT);
    assert!(becalm_data::parse_response::<Map<Text, i64>>((204, b""), 204, &SHAPE).is_some());
}

#[test]
fn a_long_exponent_is_read_whole() {
    let read = |exponent| {
        becalm_data::parse_json::<i64>(&Shape::INT, format!("0.{}1e{exponent}", "0".repeat(65535)).as_bytes())
    };
    assert_eq!([65536, 655360].map(read), [Some(1), None]);
}

#[test]
fn a_setting_is_held_to_its_range() {
    assert_eq!(Shape::int(1, 9).check_word("9"), Ok(()));
    assert_eq!(Shape::int(1, 9).check_word("10").unwrap_err(), "must be a whole number from 1 to 9");
    assert!(Shape::SECRET.check_word("").is_err());
}
