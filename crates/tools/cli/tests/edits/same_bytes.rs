//! Random edits of a request's route, parameters, types and tests. After each that needs no consent, the reference
//! interpreter is sent the same bytes under both versions, and what they would store is compared as bytes.
//!
//! To search further, set `SAME_BYTES_SEEDS`.

use std::collections::BTreeSet;

use becalm_edits::Terms;
use becalm_interpret::{Action, Context, Event, HttpRequest, Leaf, Next, Outcome, Value};
use becalm_ir::{Lattice, Op, Program, Segment, StateKind, Type};
use fastrand::Rng;

use crate::refusals;

/// The parts of a program, each with the ways in which it can be written.
const PARTS: &[&[&str]] = &[
    &[
        "role Fund by fund: Text, replicas 3 state unused at Fund: Bounded state total at Fund: Counter state seen at Fund: Set<Int>\n",
    ],
    &[
        "state spare at Fund: Counter state lines at Fund: Map<Int, Max<Int>> state low at Fund: Flag state high at Fund: Map<Int, Flag>\n",
    ],
    &[
        "watch total[key] as sum |> merge sum > 9 into low[key]  watch spare[key] as sum |> merge sum > 9 into low[key]\n",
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
        "",
        "",
        "  |> if cents > 6 => error 402 \"no\" \"No.\"\n",
        "  |> if cents > 2 => error 402 \"no\" \"No.\"\n",
        "  |> let part = 9 / cents\n",
        "  |> let part = 9 / (cents + 1) + 9 / (extra ?? 1)\n",
        "  |> if (extra ?? 0) > 3 or cents > 5 => error 402 \"no\" \"No.\"\n",
        "  |> if match kind { cash(n) => n > 3, _ => false } => error 402 \"no\" \"No.\"\n",
        "  |> if match kind { cash(n) => n > 3, gift => true, _ => false } => error 402 \"no\" \"No.\"\n",
        "  |> if extra == some(0) => error 402 \"no\" \"No.\"\n",
        "  |> let none = extra else => error 402 \"no\" \"No.\"\n",
        "  |> let some(more) = extra else => error 402 \"no\" \"No.\"\n",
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
    &[
        "  |> merge 1 into lines[fund][cents]\n",
        "  |> merge cents into lines[fund][cents]\n",
        "  |> merge 1 into lines[fund][cents + 1]\n",
        "  |> merge 1 into lines[\"{fund}s\"][cents]\n",
        "  |> merge 1 into lines[fund][n] for n in [2, 3] if n == cents\n",
        "  |> merge 1 into lines[fund][n] for n in [2, 3] if n == cents + 1\n",
    ],
    &[
        "  |> merge cents < 3 into low[fund] |> merge true into high[fund][0] if cents >= 3\n",
        "  |> merge cents < 4 into low[fund] |> merge true into high[fund][0] if cents >= 3\n",
        "  |> merge cents < 4 into low[fund] |> merge true into high[fund][0] if cents >= 4\n",
        "  |> merge true into low[fund] if cents < 5 |> merge cents >= 5 into high[fund][0]\n",
    ],
    &["  |> merge 1 into total[fund] by ", "  |> merge 1 into spare[fund] by "],
    &["id", "slip", "kind", "slip.n", "{ ..slip, n: 0 }", "[it.n for it in slip]", "count(slip)"],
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
        let Some((old, new)) = compiled(&before).zip(compiled(&after)) else { continue };
        if !refusals(&before, &after, Terms::default()).is_empty() {
            continue;
        }
        compared += compare(seed, rng, (&before, &old), (&after, &new));
    }
    assert!(compared > seeds / 2, "only {compared} requests came to an edit that needed no consent");
}

/// What the versions of a chain may have before their reply.
const ENDINGS: &[&str] = &[
    "\n  |> reply {}\n",
    "\n  |> merge cents into tips[fund] by cents |> reply {}\n",
    "\n  |> merge cents into tips[fund] by cents + 1 |> reply {}\n",
];
const LIFETIMES: [(i64, &str); 3] = [(1, "for 1 days"), (30, "for 30 days"), (i64::MAX, "")];

struct Version {
    parts: Vec<&'static str>,
    days: i64,
    text: String,
    program: Program,
}

#[test]
fn through_a_chain_of_edits_and_rollbacks_the_same_bytes_store_the_same_and_old_values_read_back() {
    let seeds = std::env::var("SAME_BYTES_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    let mut edits = 0;
    for seed in 0..seeds {
        let rng = &mut Rng::with_seed(seed);
        let ways = Vec::from_iter(PARTS[..PARTS.len() - 1].iter().chain([&ENDINGS]));
        let (mut chain, mut served) = (Vec::<Version>::new(), 0);
        for _ in 0..40 {
            let mut parts = Vec::from_iter(ways.iter().map(|ways| *rng.choice(**ways).unwrap()));
            let (days, lifetime) = LIFETIMES[rng.usize(..8).min(2)];
            let kept = chain.get(served).into_iter().flat_map(|it| it.parts.iter().enumerate());
            kept.filter(|_| rng.usize(..6) > 0).for_each(|(index, part)| parts[index] = part);
            let text = parts.concat()
                + "state tips at Fund: Counter state slips at Fund: Set<Slip> sealed with Kind "
                + lifetime;
            let Some(new) = compiled(&text) else { continue };
            let programs = Vec::from_iter(chain.iter().map(|it| &it.program));
            // Data folders keep what any version has declared.
            let bygone = Terms {
                is_at_once: true,
                is_bygone: true,
                accepts_repeats: true,
                accepts_expiry: true,
                ..Terms::default()
            };
            if chain.get(served).is_some_and(|it| !refusals(&it.text, &text, Terms::default()).is_empty())
                || chain.iter().any(|it| !refusals(&it.text, &text, bygone).is_empty())
                || (1..=chain.len()).any(|next| {
                    !becalm_edits::repeats(programs[next - 1], &programs[next..], &new, Terms::default()).is_empty()
                })
            {
                continue;
            }
            assert!(chain.get(served).is_none_or(|it| days >= it.days), "seed {seed} shortens a lifetime");
            for Version { text: before, program: old, .. } in &chain {
                compare(seed, rng, (before, old), (&text, &new));
                read_back(seed, rng, old, &new);
            }
            edits += u64::from(chain.len() > 1);
            let is_rolled_back = !chain.is_empty() && rng.usize(..4) == 0;
            served = if is_rolled_back { served } else { chain.len() };
            chain.push(Version { parts, days, text, program: new });
        }
    }
    assert!(edits > seeds, "only {edits} edits followed another");
}

fn compiled(text: &str) -> Option<Program> {
    becalm_resolve::resolve(text).ok().filter(|it| becalm_check::check(it).is_ok())
}

/// Sends some requests to both versions, and gives the number that came to both.
fn compare(seed: u64, rng: &mut Rng, (before, old): (&str, &Program), (after, new): (&str, &Program)) -> u64 {
    let both_have = |words: &str| before.contains(words) && after.contains(words);
    let mut compared = 0;
    for _ in 0..20 {
        let (target, body) = request(old, rng);
        let http = HttpRequest { method: "PUT", target: &target, authorization: None, body: body.as_bytes() };
        let [first, repeat] = [old, new].map(|program| {
            let (status, mut stored) = run(program, http, both_have("once"));
            // An edit may add or remove a merge.
            stored.retain(|bytes| both_have("into tips") || !bytes.starts_with(b"tips"));
            (status, stored)
        });
        if repeat.0 != 404 {
            // A repeat may raise one flag more, but the two together must leave what one alone does.
            let firm =
                |all: &BTreeSet<Vec<u8>>| Vec::from_iter(all.iter().filter(|it| !it.starts_with(b"flag")).cloned());
            let context = format!("seed {seed}: {target} {body}\n{before}\n{after}");
            assert_eq!((first.0, firm(&first.1)), (repeat.0, firm(&repeat.1)), "{context}");
            assert!(first.1.is_subset(&repeat.1) || repeat.1.is_subset(&first.1), "{context}");
            compared += 1;
        }
    }
    compared
}

/// What the old version has stored must read as the same JSON, but for the names that an edit may change.
fn read_back(seed: u64, rng: &mut Rng, old: &Program, new: &Program) {
    let types = |program: &Program| match &program.states.last().unwrap().kind {
        StateKind::Lattice { lattice: Lattice::Set(slip), seal_note: Some(kind), .. } => [slip.clone(), kind.clone()],
        _ => panic!("the last state has the slips"),
    };
    let spelt = |value: &Value, ty: &Type, program: &Program| {
        let json = value.to_json(ty, program).to_string().replace("chip", "card").replace("desk", "till");
        serde_json::from_str::<serde_json::Value>(&json).unwrap()
    };
    for (before, after) in types(old).into_iter().zip(types(new)) {
        let (value, mut bytes) = (random(old, &before, rng), Vec::new());
        becalm_operate::key::encode(old, &before, &value, &mut bytes);
        let read = becalm_operate::key::whole(new, &after, &bytes).map(|it| spelt(&it, &after, new));
        assert_eq!(read, Some(spelt(&value, &before, old)), "seed {seed}");
    }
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
                    let place = format!("{} {key:?} {:?}", program.states[*state].name, fact.path);
                    let ty = &merge.identity.as_ref().unwrap_or(&merge.value).ty;
                    stored.insert(match &fact.leaf {
                        Leaf::Element(value) | Leaf::Increment { identity: value, .. } => {
                            bytes(place, vec![(ty, value)])
                        }
                        // Of two values, one stays.
                        Leaf::AtLeast(_) | Leaf::AtMost(_) => place.into_bytes(),
                        Leaf::Raised => format!("flag {place}").into_bytes(),
                    });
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
