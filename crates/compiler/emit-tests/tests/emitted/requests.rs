//! A cluster and `becalm run` take every request to mean the same, or refuse it alike, however odd it is.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{RngSeed, TestRunner};

use crate::twins;

#[test]
fn odd_bodies_get_the_documented_answers() {
    let deep = "[".repeat(20_000) + &"]".repeat(20_000);
    let cases = [
        (400, r#"{"text": "a", "text": "b"}"#),
        (400, r#"{"text": null, "\u0074ext": null}"#),
        (400, r#"{"inner": {"n": 1, "n": 1}}"#),
        (400, r#"{"size": {"exact": 1, "exact": 1}}"#),
        (200, r#"{"x": 1, "x": 2}"#),
        (200, r#"{"map": {"a": {"n": 1}, "a": {"n": 2}}}"#),
        (400, r#"{"map": {"a": false, "a": {"n": 2}}}"#),
        (200, r#"{"x": 1e999}"#),
        (400, r#"{"n": 1e999}"#),
        (200, r#"{"n": -0, "inner": {"n": 2.0e1}}"#),
        (200, r#"{"x": "\ud800"}"#),
        (200, r#"{"x": {"\ud800": 1}}"#),
        (400, r#"{"text": "\ud800"}"#),
        (200, r#"{"\ud800": 1}"#),
        (200, r#"{"inner": {"n": 1, "\udc00": 1}}"#),
        (400, r#"{"map": {"\ud800": {"n": 1}}}"#),
        (400, r#"{"size": {"\ud800": 1}}"#),
        (400, r#"{"\ud80": 1}"#),
        (400, "{\"\\t\n\": 1}"),
        (200, &format!(r#"{{"x": {deep}}}"#)),
        (400, &format!(r#"{{"list": {deep}}}"#)),
        (400, r#"{"x": 01}"#),
        (400, "{\"x\": \"\n\"}"),
        (400, "\u{feff}{}"),
        (400, "{} {}"),
        (200, "null"),
        (200, " null\n"),
        (400, "[]"),
        (200, ""),
        (400, " "),
    ];
    let mut twins = twins!(echo);
    for (status, body) in cases {
        assert_eq!(twins.send("POST", "/body", None, body.as_bytes()).status, status, "{body:.60}");
    }
    assert_eq!(twins.send("POST", "/body", None, b"{\"x\": \"\xFF\"}").status, 400);
    assert_eq!(twins.send("POST", "/", None, b"not JSON").status, 200);
    assert_eq!(twins.send("PUT", "/body", None, b"").status, 400);
}

#[test]
fn a_number_is_whole_only_if_it_is_exactly_so() {
    let mut twins = twins!(echo);
    let mut read =
        |n: &str| twins.send("POST", "/body", None, format!(r#"{{"n": {n}}}"#).as_bytes()).body["n"].as_i64();
    let padded = format!("7.{}", "0".repeat(400));
    for (json, n) in [("799832757406494.00", 799832757406494), ("-805378658593.000000", -805378658593), (&padded, 7)] {
        assert_eq!(read(json), Some(n), "{json}");
    }
    for (json, n) in [("0.012E+3", 12), ("1200e-2", 12), ("-0.0", 0), ("0e99999999999999999999", 0)] {
        assert_eq!(read(json), Some(n), "{json}");
    }
    for json in ["0.99999999999999999", "1.00000000000000001", "1e-999", "1e15", "\"1.0\"", "true", "[1.0]", "\"e\""] {
        assert_eq!(read(json), None, "{json}");
    }
}

/// Runs `test` on many inputs. A good share of them must be accepted, or the comparison would show little.
fn check<S: Strategy>(inputs: S, test: impl Fn(&mut twins::Twins, S::Value) -> u16) {
    let cases = 20_000;
    let config = ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() };
    let state = std::cell::RefCell::new((twins!(echo), 0));
    let run = TestRunner::new(config).run(&inputs, |input| {
        let (twins, accepted) = &mut *state.borrow_mut();
        *accepted += u32::from(test(twins, input) == 200);
        Ok(())
    });
    run.unwrap();
    let accepted = state.borrow().1;
    assert!(accepted > cases / 20, "only {accepted} were accepted");
}

fn one_of(words: &'static str) -> impl Strategy<Value = String> + Clone {
    select(Vec::from_iter(words.split('|').map(str::to_owned)))
}

fn object(names: &'static str, value: impl Strategy<Value = String>) -> impl Strategy<Value = String> {
    let member = (one_of(names), value).prop_map(|(name, value)| format!("\"{name}\": {value}"));
    vec(member, 0..3).prop_map(|members| format!("{{{}}}", members.join(",")))
}

fn json() -> impl Strategy<Value = String> {
    let leaf = one_of(concat!(
        r#"null|true|1|-0|2.0|3e0|1.5|1e999|1e-999|1e15|999999999999999.0|9223372036854775807|9223372036854775808|"#,
        r#"-9223372036854775808|""|"a"|"\u0061"|"é"|"\u0000\u0001"|"\ud800"|"\ud83d\ude00"|"small"|"exact"|{"n":1}|"#,
        r#"{"exact":2}|{"maybe":null}|[1,"small"]|[1,{"exact":1}]"#,
    ));
    leaf.prop_recursive(3, 12, 3, |inner| {
        let array = vec(inner.clone(), 0..3).prop_map(|items| format!("[{}]", items.join(" , ")));
        prop_oneof![array, object(r"n|\u006e|text|a||exact|maybe|small|\ud800", inner)]
    })
}

#[test]
fn random_bodies_mean_the_same() {
    let body = object("n|text|name|flag|list|set|map|pairs|inner|size|x", json());
    let damage = proptest::option::weighted(0.2, (any::<Index>(), select(&b"\"\\,:{}[] \t\n\0\xFFe-.0"[..])));
    check((one_of("POST|POST|POST|PUT"), body, damage), |twins, (method, body, damage)| {
        let mut body = body.into_bytes();
        if let Some((at, byte)) = damage {
            *at.get_mut(&mut body) = byte;
        }
        twins.send(&method, "/body", None, &body).status
    });
}

#[test]
fn random_targets_mean_the_same() {
    let word = vec(one_of("1|1|a|-|+|%2B|%31|0|%|%2|%2F|%FF|%C3%A9|é|.|true|/|?|&|=|#|%00"), 0..3);
    let word = word.prop_map(|parts| parts.concat());
    let target = one_of(concat!(
        "POST /path/A/B|POST /path/A/1?B|DELETE /path/A|DELETE /path/A?B|GET /query?text=A&n=B|GET /query?text=A&B|",
        "GET /query?flag=B&te%78t=A|GET /query?text&textA=B|GET /queryA?text=B|POST /A|POST A",
    ));
    let token = one_of("Bearer open sesame|bEARER open sesame|Bearer  open sesame|Bearer open|Bearer|open sesame|");
    check((target, word.clone(), word, proptest::option::of(token)), |twins, (request, a, b, token)| {
        let (method, target) = request.split_once(' ').unwrap();
        let fill = |c: char| {
            if c == 'A' {
                a.clone()
            } else if c == 'B' {
                b.clone()
            } else {
                c.to_string()
            }
        };
        let target: String = target.chars().map(fill).collect();
        twins.send(method, &target, token.as_deref(), b"").status
    });
}
