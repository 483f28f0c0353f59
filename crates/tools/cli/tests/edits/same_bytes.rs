//! Random edits of a request's route, parameters, types and tests. After each that needs no consent, the reference
//! interpreter is sent the same bytes under both versions, and what they would store is compared as bytes.
//!
//! To search further, set `SAME_BYTES_SEEDS`.

use std::collections::BTreeSet;

use becalm_edits::Terms;
use becalm_interpret::{Action, Context, Event, HttpRequest, Leaf, Next, Outcome, Value};
use becalm_ir::{Op, Program, Segment, Type};
use fastrand::Rng;

use crate::refusals;

/// The parts of a program, each with the ways in which it can be written.
const PARTS: &[&[&str]] = &[
    &[
        "role Fund by fund: Text, replicas 3 state unused at Fund: Bounded state total at Fund: Counter state seen at Fund: Set<Int>\n",
    ],
    &[
        "enum Kind { card, cash(Int) }\n",
        "enum Kind { cash(Int), card }\n",
        "enum Kind { card, cash(Int), gift }\n",
        "enum Kind { chip was card, cash(Int(0..5)) }\n",
    ],
    &[
        "type Slip = { till: Text, n: Int",
        "type Slip = { n: Int, till: Text",
        "type Slip = { n: Int(0..5)",
        "type Slip = { desk was till: Option<Text>, n: Int",
        "type Slip = { till: Option<Text>, n: Int",
    ],
    &[
        " }\n",
        ", tip?: Int }\n",
        ", tip: Option<Int> }\n",
        ", kind?: Kind, tip?: Int }\n",
        ", tip?: Int, kind?: Kind }\n",
    ],
    &["request pay(fund: Text, "],
    &["id: Int, ", "id: Int(0..5), ", "id: Text, ", "id: Option<Int>, "],
    &["cents: Int(0..9), ", "cents: Int(0..5), "],
    &["slip: Slip, ", "slip: Option<Slip>, ", "slip: List<Slip>, ", "slip: Set<Slip>, ", ""],
    &["kind: Kind, ", "kind: Option<Kind>, ", ""],
    &["", "extra: Option<Int>, ", "extra: Int, "],
    &[
        r#") = PUT "/p/{fund}/7"#,
        r#") = PUT "/p/{fund}/{id}"#,
        r#") = PUT "/p/{id}/{fund}"#,
        r#") = PUT "/p/a/{cents}"#,
    ],
    &["\"\npay\n"],
    &[
        "",
        "  |> if cents > 6 => error 402 \"no\" \"No.\"\n",
        "  |> if cents > 2 => error 402 \"no\" \"No.\"\n",
        "  |> if extra == some(0) => error 402 \"no\" \"No.\"\n",
    ],
    &[
        "",
        "",
        "  |> once id at Fund[fund] ordered \"the first\"\n",
        "  |> once kind, slip at Fund[fund] ordered \"the first\"\n",
    ],
    &[
        "",
        "  |> if cents > 4 => merge 99 into seen[fund] |> reply {}\n",
        "  |> if extra != none => merge 98 into seen[fund] |> reply {}\n",
    ],
    &[
        "  |> merge cents into seen[fund]\n",
        "  |> merge slip.n into seen[fund]\n",
        "  |> merge extra ?? cents into seen[fund]\n",
    ],
    &["  |> merge 1 into total[fund] by "],
    &["id", "slip", "kind", "slip.n", "{ ..slip, n: 0 }", "[it.n for it in slip]"],
    &["\n  |> reply {}\n"],
];

#[test]
fn after_an_edit_that_needs_no_consent_the_same_bytes_store_the_same() {
    let seeds = std::env::var("SAME_BYTES_SEEDS").map_or(3000, |seeds| seeds.parse().unwrap());
    let mut compared = 0;
    for seed in 0..seeds {
        let rng = &mut Rng::with_seed(seed);
        let mut parts = Vec::from_iter(PARTS.iter().map(|ways| *rng.choice(*ways).unwrap()));
        let before = parts.concat();
        while parts.concat() == before || rng.bool() {
            let index = rng.usize(..PARTS.len());
            parts[index] = rng.choice(PARTS[index]).unwrap();
        }
        let after = parts.concat();
        let compiled = |text: &str| becalm_resolve::resolve(text).ok().filter(|it| becalm_check::check(it).is_ok());
        let Some((old, new)) = compiled(&before).zip(compiled(&after)) else { continue };
        if !refusals(&before, &after, Terms::default()).is_empty() {
            continue;
        }
        let shares_once = before.contains("once") && after.contains("once");
        for _ in 0..20 {
            let (target, body) = request(&old, rng);
            let http = HttpRequest { method: "PUT", target: &target, authorization: None, body: body.as_bytes() };
            let [first, repeat] = [&old, &new].map(|program| run(program, http, shares_once));
            if repeat.0 != 404 {
                assert_eq!(first, repeat, "seed {seed}: {target} {body}\n{before}\n{after}");
                compared += 1;
            }
        }
    }
    assert!(compared > seeds / 2, "only {compared} requests came to an edit that needed no consent");
}

/// The path and the body of a request that this version understands.
fn request(program: &Program, rng: &mut Rng) -> (String, String) {
    let (request, mut fields) = (&program.requests[0], serde_json::Map::new());
    for param in request.params.iter().map(|&id| &program.variables[id]) {
        fields.insert(param.name.clone(), random(program, &param.ty, rng).to_json(&param.ty, program));
    }
    let path = String::from_iter(request.path.iter().map(|segment| match segment {
        Segment::Literal(word) => format!("/{word}"),
        Segment::Param(id) => format!("/{}", fields.remove(&program.variables[*id].name).unwrap()).replace('"', ""),
    }));
    (path, serde_json::Value::Object(fields).to_string())
}

fn random(program: &Program, ty: &Type, rng: &mut Rng) -> Value {
    match ty {
        Type::Int(range) => Value::Int(rng.i64(0..=range.map_or(9, |it| it.1))),
        Type::Option(item) => Value::option(rng.bool().then(|| random(program, item, rng))),
        // A client need not sort a set.
        Type::List(item) | Type::Set(item) => Value::List((0..3).map(|_| random(program, item, rng)).collect()),
        Type::Record(fields) => Value::Record(fields.iter().map(|(_, ty)| random(program, ty, rng)).collect()),
        Type::Enum(id) => {
            let index = rng.usize(..program.enums[*id].variants.len());
            let payload = program.enums[*id].variants[index].1.as_ref();
            Value::Variant(index, payload.map(|ty| Box::new(random(program, ty, rng))))
        }
        _ => ["a", "7", "3"][rng.usize(..3)].into(),
    }
}

/// The status of a request, and the bytes of all that it stores. It stops at a `once` that both versions have.
fn run(program: &Program, http: HttpRequest, shares_once: bool) -> (u16, BTreeSet<Vec<u8>>) {
    let (context, mut stored) = (Context { program, settings: &[] }, BTreeSet::new());
    let mut event = match context.route(http) {
        Ok(routed) => Event::start(context, routed),
        Err(refusal) => return (refusal.status, stored),
    };
    let bytes = |place: String, parts: Vec<(&Type, &Value)>| {
        let mut bytes = place.into_bytes();
        parts.into_iter().for_each(|(ty, value)| becalm_operate::key::encode(program, ty, value, &mut bytes));
        bytes
    };
    loop {
        match (event.next(), event.step().map(|step| &step.op)) {
            (Next::Answer(answer), _) => return (answer.status, stored),
            (Next::Action { action: Action::Merge { state, facts }, .. }, Some(Op::Merge(merge))) => {
                for (key, fact) in facts.iter().flat_map(|(key, facts)| facts.iter().map(move |it| (key, it))) {
                    let (Leaf::Element(value) | Leaf::Increment { identity: value, .. }) = &fact.leaf else { panic!() };
                    let ty = &merge.identity.as_ref().unwrap_or(&merge.value).ty;
                    stored.insert(bytes(format!("{state} {key:?}"), vec![(ty, value)]));
                }
            }
            (
                Next::Action { action: Action::Once { key, identity, .. }, .. },
                Some(Op::Once { identity: parts, .. }),
            ) if shares_once => {
                stored.insert(bytes(format!("once {key:?}"), parts.iter().map(|it| &it.ty).zip(identity).collect()));
                return (200, stored);
            }
            _ => {}
        }
        assert_eq!(event.resume(Outcome::Done), becalm_interpret::Resumed::Moved);
    }
}
