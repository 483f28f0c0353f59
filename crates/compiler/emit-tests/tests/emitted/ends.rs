//! Compiled ends do what their flows do, and those what the interpreter does. The twins compare all three at each request,
//! so these tests only send requests, and count how many the ends have answered.
//!
//! The random programs are chosen when this crate is built. To search further, build it with other values of `ENDS_SEED`.

use becalm_data::{Text, Value};
use becalm_ir::{self as ir, Op, Program, Segment, StateKind, Type};
use becalm_node::Facts;
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::twins;
use crate::twins::Twins;

/// Few enough to collide. They begin each other, and have every kind of byte that JSON or the encoding escapes.
const TEXTS: [&str; 12] =
    ["", "a", "a", "ab", "b", "a\"", "a\\b\n", "é\u{7f}", "a\u{1f}", "0123456789abcdef", "0123456789abcdef\"", "~"];
const RARE_TEXTS: [&str; 3] = ["a\0", "\u{1}", "a text that is too long to be kept in place, or to be an id at all"];
const INTS: [i64; 10] = [0, 1, 1, 2, 9, 10, 239, 240, -1, i64::MAX];

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

/// A value of this type, which nearly always keeps its ranges.
fn random(program: &Program, ty: &Type, rng: &mut Rng) -> Json {
    let several =
        |rng: &mut Rng, one: &dyn Fn(&mut Rng) -> Json| Json::from_iter((0..rng.usize(..3)).map(|_| one(rng)));
    match ty {
        _ if rng.usize(..100) == 0 => json!(pick(rng, &RARE_TEXTS)),
        Type::Bool => json!(rng.bool()),
        Type::Int(None) => json!(pick(rng, &INTS)),
        Type::Int(Some((min, max))) if rng.usize(..4) == 0 => json!(rng.i64(*min..=*max)),
        Type::Int(Some((min, max))) => json!(min.saturating_add(rng.i64(0..4)).min(*max)),
        Type::Text(Some(ir::TextRule { length, alphabet: Some(alphabet) })) => {
            let letters = [alphabet[0].0, alphabet[0].1].map(char::from);
            json!(String::from_iter((0..(length.0 + rng.usize(..2)).min(length.1)).map(|_| pick(rng, &letters))))
        }
        Type::Text(_) | Type::Secret => json!(pick(rng, &TEXTS)),
        Type::Option(_) if rng.bool() => Json::Null,
        Type::Option(item) => random(program, item, rng),
        Type::List(item) | Type::Set(item) => several(rng, &|rng| random(program, item, rng)),
        Type::Map(key, value) if matches!(**key, Type::Text(_)) => {
            json!({ word(&random(program, key, rng)): random(program, value, rng) })
        }
        Type::Map(key, value) => several(rng, &|rng| json!([random(program, key, rng), random(program, value, rng)])),
        Type::Record(fields) => Json::from_iter(fields.iter().map(|(name, ty)| (name, random(program, ty, rng)))),
        Type::Enum(id) => match &program.enums[*id].variants[rng.usize(..program.enums[*id].variants.len())] {
            (name, Some(payload)) => json!({ name: random(program, payload, rng) }),
            (name, None) => json!(name),
        },
    }
}

fn word(value: &Json) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn escaped(value: &Json) -> String {
    word(value)
        .bytes()
        .map(|it| if it.is_ascii_alphanumeric() { char::from(it).into() } else { format!("%{it:02X}") })
        .collect()
}

fn send_random(twins: &mut Twins, request: &ir::Request, rng: &mut Rng) {
    let (program, mut target, mut fields) = (twins.reference.context.program, String::new(), serde_json::Map::new());
    for variable in request.params.iter().map(|&param| &program.variables[param]) {
        fields.insert(variable.name.clone(), random(program, &variable.ty, rng));
    }
    for segment in &request.path {
        target += &match segment {
            Segment::Literal(literal) => format!("/{literal}"),
            Segment::Param(param) => format!("/{}", escaped(&fields.remove(&program.variables[*param].name).unwrap())),
        };
    }
    if !request.method.has_body() {
        let given =
            fields.iter().filter(|it| !it.1.is_null()).map(|(name, value)| format!("{name}={}", escaped(value)));
        target += &format!("?{}", Vec::from_iter(given).join("&"));
    }
    let token = Some("Bearer open sesame").filter(|_| rng.usize(..20) > 0);
    twins.send(request.method.name(), &target, token, Json::Object(fields).to_string().as_bytes());
}

/// Sends so many random requests for each route that only reads and merges lattices. Returns those that ends have answered.
fn answered_at_random(mut twins: Twins, each: usize) -> Vec<&'static str> {
    let (program, mut rng) = (twins.reference.context.program, Rng::with_seed(0));
    let is_simple = |step: &&ir::Step| match step.op {
        Op::Merge(ir::Merge { state, .. }) | Op::Read { state, .. } => {
            matches!(program.states[state].kind, StateKind::Lattice { .. })
        }
        _ => matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. }),
    };
    let requests = Vec::from_iter(program.requests.iter().filter(|it| it.flow.all_steps().iter().all(is_simple)));
    twins.emitted.may_wait = true;
    for _ in 0..each * requests.len() {
        send_random(&mut twins, pick(&mut rng, &requests), &mut rng);
    }
    twins.emitted.answered_by_ends.into_keys().collect()
}

#[test]
fn the_examples_ends_answer_as_their_flows_do() {
    assert_eq!(answered_at_random(twins!(quillmart), 500), ["add", "remove", "set_price", "view"]);
    assert_eq!(answered_at_random(twins!(poll), 500), ["funded", "pledge", "quorum", "vote"]);
    assert_eq!(answered_at_random(twins!(frozen_chat), 500), ["mark_read", "receipts"]);
    assert_eq!(answered_at_random(twins!(frozen_auction), 100), ["show", "wins"]);
    assert_eq!(answered_at_random(twins!(frozen_reach), 100), ["link", "reachable", "total"]);
}

#[test]
fn pure_steps_on_either_side_leave_their_arms_and_faults_to_the_flow() {
    let answered = answered_at_random(twins!(ends), 300);
    assert!(answered.contains(&"put") && answered.contains(&"get"), "{answered:?}");
    let mut twins = twins!(ends);
    let statuses = [0, 1, 2, 3, 4, 5].map(|n| twins.post("/put", json!({ "id": "a", "n": n })).status);
    assert_eq!((statuses, twins.emitted.answered_by_ends["put"]), ([409, 422, 422, 201, 202, 202], 1));
}

#[test]
fn random_projections_answer_as_their_flows_do() {
    let twins = twins!(projections);
    let requests = twins.reference.context.program.requests.len();
    assert_eq!(answered_at_random(twins, 200).len(), requests);
}

#[test]
fn the_ends_of_random_programs_answer_as_their_flows_do() {
    let answered = becalm_emit_tests::RANDOM
        .iter()
        .flat_map(|&(source, gateway, roles)| answered_at_random(Twins::new(source, gateway, roles), 300));
    assert!(answered.count() >= becalm_emit_tests::RANDOM.len());
}

#[test]
fn a_sealed_cart_is_left_to_the_flow() {
    let mut twins = twins!(quillmart);
    twins.keep_seals();
    twins.send("PUT", "/items/pen", Some("Bearer open sesame"), br#"{"price_cents": 5, "version": 1}"#);
    twins.post("/carts/c/lines", json!({ "id": "a", "sku": "pen", "qty": 1 }));
    assert_eq!(twins.send("GET", "/carts/c", None, b"").body["state"], "open");
    twins.post("/carts/c/checkouts", json!({ "id": "k", "payment_method": "card" }));
    assert_eq!(twins.send("GET", "/carts/c", None, b"").body["state"], "sealed");
    assert_eq!(twins.emitted.answered_by_ends["view"], 1);
}

/// The two elements differ only in a field of a later version, so this one takes them for one.
#[test]
fn a_value_with_a_field_to_skip_is_left_to_the_flow() {
    let field = b"\xFF\xFE\xFFnew\0";
    for later in [[&b"a\0"[..], field, b"b\0"].concat(), [&b"a\0b\0"[..], field].concat()] {
        let mut twins = twins!(ends);
        let table = twins.reference.context.program.states[1].table;
        let facts = Facts::of([(&b"a\0b\0"[..], &[][..]), (&later, &[])]);
        twins.emitted.facts.insert((table, Text::from("k").to_bytes()), facts);
        let request = becalm_interpret::HttpRequest {
            method: "POST",
            target: "/show",
            authorization: None,
            body: br#"{"id": "k"}"#,
        };
        assert_eq!(
            twins.emitted.run(request).body,
            json!({ "all": [{ "inner": { "a": "a" }, "b": "b" }], "total": 1 })
        );
        assert!(twins.emitted.answered_by_ends.is_empty());
    }
}

#[test]
fn a_reply_that_would_go_over_the_budget_is_left_to_the_flow() {
    for (route, text, step) in [("repeat", "x".repeat(20_000), 10), ("widen", String::new(), 500)] {
        let (mut twins, mut numbers) = (twins!(ends), 0..);
        while twins.post(&format!("/{route}"), json!({ "id": "k", "text": text })).status == 200 {
            twins.post("/fill", json!({ "id": "k", "ns": Vec::from_iter(numbers.by_ref().take(step)) }));
        }
        assert!(twins.emitted.answered_by_ends[route] > 1, "{route} was never written straight from facts");
    }
}

#[test]
fn a_cart_at_its_limit_is_still_written_straight_from_its_facts() {
    let (mut twins, id) = (twins!(quillmart), |n: usize| format!("{n:064}"));
    for n in 0..1024 {
        twins.post("/carts/c/lines", json!({ "id": id(n), "sku": id(n), "qty": 999 }));
    }
    assert_eq!(twins.send("GET", "/carts/c", None, b"").body["lines"].as_array().unwrap().len(), 1024);
    assert_eq!(twins.emitted.answered_by_ends["view"], 1);
}
