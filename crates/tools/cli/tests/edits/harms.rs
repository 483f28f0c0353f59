//! Finds what goes wrong when two versions of a [random program](becalm_generate::tree) are sent the same bytes. It uses only the
//! reference interpreter and the real encoding, and none of the judge's digests.

use std::collections::{BTreeMap, BTreeSet};

use becalm_interpret::{Action, Context, Event, Fact, Facts, HttpRequest, Leaf, Next, Outcome, Place, Value, derive};
use becalm_ir::{Lattice, Merge, Op, Program, Request, Segment, StateKind, StepId, Type};
use becalm_operate::key;
use fastrand::Rng;
use serde_json::{Value as Json, json};

pub struct Harm {
    pub kind: &'static str,
    pub detail: String,
}

/// Something lasting that a request has done, as a cluster knows it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Done {
    /// A fact, with its element or identity as bytes. Of two values of a `Max` one stays, so those are left out.
    Fact {
        state: String,
        key: Value,
        path: Vec<Place>,
        amount: Option<i64>,
        bytes: Vec<u8>,
    },
    Once(u32, Value, Vec<u8>),
    /// A fold or a call, with its value.
    Step(String),
}

impl Done {
    fn state(&self) -> Option<&str> {
        if let Done::Fact { state, .. } = self { Some(state) } else { None }
    }
}

/// A state, a key and a fact.
type Merged = (usize, Value, Fact);

/// What one attempt at a request does, if nothing stops it.
#[derive(Default)]
struct Attempt {
    /// In their order. Rules need the fact of a merge.
    done: Vec<(Done, Option<Merged>)>,
    /// What the identity of each increment means, by its state and its bytes.
    identities: BTreeMap<(usize, Vec<u8>), Json>,
    status: u16,
    first_effect: Option<StepId>,
}

const REQUESTS: usize = 12;

pub fn lifetime(text: &str) -> u32 {
    [1, 30].into_iter().find(|days| text.contains(&format!("Kind for {days} days"))).unwrap_or(u32::MAX)
}

pub fn between(old: &Program, new: &Program, may_repeat: bool, is_served: bool) -> Option<Harm> {
    let (rng, mut identities) = (&mut Rng::with_seed(1), [BTreeMap::new(), BTreeMap::new()]);
    let harm = |kind, detail: String| Some(Harm { kind, detail });
    let mut tries = Vec::new();
    for _ in 0..REQUESTS {
        let (target, body, fields) = request(old, new, rng);
        let attempts = [old, new].map(|program| {
            [(&*target, &body), ("/echo", &fields), ("/other", &fields)]
                .map(|(target, body)| attempt(program, target, body))
        });
        for (known, attempts) in identities.iter_mut().zip(&attempts) {
            known.extend(attempts.iter().flat_map(|it| it.identities.clone()));
        }
        let [[first, old_echo, _], [second, new_echo, _]] = &attempts;
        let found = is_served.then(|| derived_again((old, first), (new, second))).flatten();
        let found = found.or_else(|| may_repeat.then(|| repeated(new, first, second)).flatten());
        tries.extend(may_repeat.then(|| [first, second].map(|it| (it.status, it.first_effect))));
        let shares =
            |one: &Attempt, other: &Attempt| one.increments().any(|it| other.increments().any(|other| it == other));
        let is_parted = shares(first, old_echo)
            && shares(second, new_echo)
            && !shares(first, new_echo)
            && first.is_edited_only_in_bytes(second);
        let found = found.or_else(|| harm("two requests count one thing twice", String::new()).filter(|_| is_parted));
        let found = found.or_else(|| {
            let siblings = [old, new].map(|program| attempt(program, &target, &with_another_kind(&body)));
            let mut others = [siblings.each_ref(), [old_echo, new_echo]].into_iter().filter(|_| may_repeat);
            others.find_map(|other| between_workflows(new, [first, second], other))
        });
        if let Some(Harm { kind, detail }) = found {
            return harm(kind, format!("{target} {body}\n{detail}"));
        }
    }
    let [olds, news] = &identities;
    match news.iter().find(|(bytes, meaning)| olds.get(*bytes).is_some_and(|was| was != *meaning)) {
        Some((bytes, meaning)) => harm("an increment is taken for another", format!("{} and {meaning}", olds[bytes])),
        None => other_status(&tries).or_else(|| harm("a stored value is misread", misread(old, new, rng)?)),
    }
}

/// Neither version may refuse a request, with no effect, which the other takes to a step that both have. A step that one of
/// them never comes to is as good as added or removed.
fn other_status(tries: &[[(u16, Option<StepId>); 2]]) -> Option<Harm> {
    let is_refused_by = |side: usize, both: &[(u16, Option<StepId>); 2]| {
        let ((status, own), (other_status, step)) = (both[side], both[1 - side]);
        ![200, 404, other_status].contains(&status)
            && own.is_none()
            && step.is_some()
            && tries.iter().any(|it| it.map(|it| it.1) == [step; 2])
    };
    let both = tries.iter().find(|both| is_refused_by(0, both) || is_refused_by(1, both))?;
    Some(Harm { kind: "only one version refuses a request", detail: format!("{both:?}") })
}

/// The same body with its fields `e` and `f` exchanged, which a `once id, e` takes for another request.
fn with_another_kind(body: &str) -> String {
    let mut fields: Json = serde_json::from_str(body).unwrap();
    (fields["e"], fields["f"]) = (fields["f"].take(), fields["e"].take());
    fields.to_string()
}

/// Each of two workflows is given as its attempt under the old version, and that under the new. If one comes before the edit
/// and the other after it, they must not count twice what both versions count once, or once what both count twice.
fn between_workflows(new: &Program, one: [&Attempt; 2], other: [&Attempt; 2]) -> Option<Harm> {
    fn once(attempt: &Attempt) -> Option<&Done> {
        attempt.done.iter().map(|it| &it.0).find(|it| matches!(it, Done::Once(..)))
    }
    if one.iter().chain(&other).any(|it| it.status != 200) || once(one[0]) == once(other[1]) {
        return None;
    }
    let counters = BTreeSet::from_iter(one[0].increments().map(Done::state));
    let stored = [one, other].map(|both| both.map(|it| it.stored(new, None)));
    counters.into_iter().find_map(|state| {
        let [one, other] = stored
            .each_ref()
            .map(|both| both.each_ref().map(|all| BTreeSet::from_iter(all.iter().filter(|it| it.state() == state))));
        let only_in = |side: usize| &(&one[side] & &other[side]) - &(&one[1 - side] | &other[1 - side]);
        let taken = &(&one[0] - &(&one[1] | &other[0])) & &other[1];
        let has_only_moved = one[1].is_subset(&one[0]) && other[0].is_subset(&other[1]);
        let kind = if !only_in(0).is_empty() && !only_in(1).is_empty() {
            "two workflows count one thing twice"
        } else if !taken.is_empty() && !has_only_moved {
            "one workflow's increment is taken for another's"
        } else {
            return None;
        };
        Some(Harm { kind, detail: format!("{one:?}\n{other:?}") })
    })
}

/// A new rule must not add to a state in which the old version has left something that the new one would not.
fn derived_again((old, first): (&Program, &Attempt), (new, second): (&Program, &Attempt)) -> Option<Harm> {
    let (before, after, alone) = (first.stored(old, None), first.stored(new, None), second.stored(new, None));
    let added = after.difference(&before).filter(|_| second.status == 200);
    let both = added
        .flat_map(|added| before.difference(&alone).map(move |left| (left, added)))
        .find(|it| it.0.state() == it.1.state())?;
    Some(Harm { kind: "a rule counts again what is stored", detail: format!("{both:?}") })
}

/// A first try and its repeat, in either order, must leave what one of them would alone. And if the repeat of a request that has
/// succeeded does less, it may not be refused.
fn repeated(new: &Program, old_try: &Attempt, new_try: &Attempt) -> Option<Harm> {
    if new_try.status == 404 {
        return None;
    }
    [(old_try, new_try, true), (new_try, old_try, false)].into_iter().find_map(|(first, second, is_forward)| {
        let (before, alone) = (first.stored(new, None), second.stored(new, None));
        // A repeat stops at a `once` that its first try has passed.
        let stop = second.done.iter().position(|it| matches!(it.0, Done::Once(..)) && before.contains(&it.0));
        let (again, left) = (second.stored(new, stop), before.difference(&alone).next()?);
        if let Some(added) = again.difference(&before).next() {
            return Some(Harm { kind: "a request takes effect twice", detail: format!("{left:?}\n{added:?}") });
        }
        let is_refused = is_forward && stop.is_none() && first.status == 200 && second.status != 200;
        is_refused.then(|| Harm { kind: "a repeat is refused", detail: format!("{} after {left:?}", second.status) })
    })
}

/// What the old version has stored must read as the same JSON.
fn misread(old: &Program, new: &Program, rng: &mut Rng) -> Option<String> {
    let types = |program: &Program| match &program.states.iter().find(|it| it.name == "kept").unwrap().kind {
        StateKind::Lattice { lattice: Lattice::Set(item), seal_note: Some(note), .. } => [item.clone(), note.clone()],
        _ => panic!("that state is a set"),
    };
    types(old).into_iter().zip(types(new)).find_map(|(before, after)| {
        let value = value_of(old, &before, &random(old, &before, rng));
        let read = key::whole(new, &after, &key::encode_value(old, &before, &value)).map(|it| it.to_json(&after, new));
        (read != Some(value.to_json(&before, old))).then(|| format!("{value:?} as {read:?}"))
    })
}

impl Attempt {
    fn increments(&self) -> impl Iterator<Item = &Done> {
        self.done.iter().map(|it| &it.0).filter(|it| matches!(it, Done::Fact { amount: Some(_), .. }))
    }

    /// Whether the `other` attempt has the same amounts and identities, but for their bytes.
    fn is_edited_only_in_bytes(&self, other: &Attempt) -> bool {
        let amounts = |it: &Attempt| {
            Vec::from_iter(it.increments().map(|it| if let Done::Fact { amount, .. } = it { *amount } else { None }))
        };
        amounts(self) == amounts(other) && self.identities.values().eq(other.identities.values())
    }

    /// What is stored once a program's rules have run, if the attempt goes no further than `stop`.
    fn stored(&self, program: &Program, stop: Option<usize>) -> BTreeSet<Done> {
        let done = &self.done[..stop.unwrap_or(self.done.len())];
        let mut all = BTreeSet::from_iter(done.iter().map(|it| it.0.clone()));
        for rule in &program.rules {
            for (_, key, fact) in done.iter().flat_map(|it| &it.1).filter(|it| it.0 == rule.state) {
                let derived = derive(Context { program, settings: &[] }, rule, key, &Facts::from_iter([fact.clone()]));
                for (key, facts) in &derived.facts {
                    all.extend(facts.iter().map(|fact| as_stored(program, &rule.merge, key, fact)));
                }
            }
        }
        all
    }
}

fn as_stored(program: &Program, merge: &Merge, key: &Value, fact: &Fact) -> Done {
    let (mut bytes, mut amount) = (Vec::new(), None);
    match &fact.leaf {
        Leaf::Element(value) => bytes = key::encode_value(program, &merge.value.ty, value),
        Leaf::Increment { identity, amount: own } => {
            amount = Some(*own);
            key::encode(program, &merge.identity.as_ref().unwrap().ty, identity, &mut bytes);
        }
        Leaf::AtLeast(_) | Leaf::AtMost(_) | Leaf::Raised => {}
    }
    let state = program.states[merge.state].name.clone();
    Done::Fact { state, key: key.clone(), path: fact.path.clone(), amount, bytes }
}

fn attempt(program: &Program, target: &str, body: &str) -> Attempt {
    let settings = Vec::from_iter(program.settings.iter().map(|_| Value::from("a secret")));
    let (context, mut attempt) = (Context { program, settings: &settings }, Attempt::default());
    let http = HttpRequest { method: "POST", target, authorization: None, body: body.as_bytes() };
    let mut event = match context.route_with(http, |_| Ok(String::new())) {
        Ok(routed) => Event::start(context, routed),
        Err(refusal) => return Attempt { status: refusal.status, ..attempt },
    };
    loop {
        let (action, step) = match event.next() {
            Next::Action { action, .. } => (action, event.step().unwrap()),
            Next::Answer(answer) => return Attempt { status: answer.status, ..attempt },
            Next::Errored(_) => return Attempt { status: 500, ..attempt },
        };
        let outcome = match (action, &step.op) {
            (Action::Merge { state, facts }, Op::Merge(merge)) => {
                for (key, fact) in facts.iter().flat_map(|(key, all)| all.iter().map(move |it| (key, it))) {
                    let done = as_stored(program, merge, key, fact);
                    if let (Leaf::Increment { identity, .. }, Done::Fact { bytes, .. }) = (&fact.leaf, &done) {
                        let json = identity.to_json(&merge.identity.as_ref().unwrap().ty, program);
                        attempt
                            .identities
                            .insert((*state, bytes.clone()), json.get("identity").unwrap_or(&json).clone());
                    }
                    attempt.done.push((done, Some((*state, key.clone(), fact.clone()))));
                }
                Outcome::Done
            }
            (Action::Once { key, identity, .. }, Op::Once { identity: parts, .. }) => {
                let mut bytes = Vec::new();
                parts.iter().zip(identity).for_each(|(part, value)| key::encode(program, &part.ty, value, &mut bytes));
                attempt.done.push((Done::Once(step.id, key.clone(), bytes), None));
                Outcome::Done
            }
            (Action::Fold { .. }, _) => {
                attempt.done.extend(event.folded(&Value::Int(1)).ok().map(|it| (Done::Step(format!("{it:?}")), None)));
                Outcome::Value(Value::Int(1))
            }
            (Action::Call(call), _) => {
                let sent = String::from_utf8_lossy(call.body.as_ref()).into_owned();
                let status = if sent.contains('2') { 402 } else { 200 };
                attempt.done.push((Done::Step(sent), None));
                call.outcome(context, status, br#"{"fee": 2}"#).unwrap()
            }
            (Action::Read { state, keys }, _) => read(program, *state, keys),
            _ => panic!("no tree has {action:?}"),
        };
        attempt.first_effect = attempt.first_effect.or((!attempt.done.is_empty()).then_some(step.id));
        assert_eq!(event.resume(outcome), becalm_interpret::Resumed::Moved);
    }
}

/// The states that requests read never change. They have fields that only some versions know, as if a later one had written them.
fn read(program: &Program, state: usize, keys: &BTreeSet<Value>) -> Outcome {
    let StateKind::Lattice { lattice, seal_note, .. } = &program.states[state].kind else { panic!("it is a lattice") };
    let stored = match lattice {
        Lattice::Set(_) => json!([{ "a": 1, "b": 2 }, { "a": 2, "b": 0, "c": 1 }]),
        Lattice::Record(_) => json!({ "all": [1, 2], "more": false }),
        _ => json!(2),
    };
    let value = value_of(program, &lattice.value_type(), &stored);
    match seal_note {
        Some(_) => Outcome::Final { contents: value, note: Value::Int(0) },
        None => Outcome::Values(keys.iter().map(|key| (key.clone(), value.clone())).collect()),
    }
}

fn value_of(program: &Program, ty: &Type, json: &Json) -> Value {
    Value::from_json(becalm_interpret::JsonText::parse(json.to_string().as_bytes()).unwrap(), ty, program).unwrap()
}

fn act(program: &Program) -> &Request {
    program.requests.iter().find(|it| it.name == "act").unwrap()
}

/// The path and the body of a request that the old version understands, and all of its fields as one body.
fn request(old: &Program, new: &Program, rng: &mut Rng) -> (String, String, String) {
    let mut fields_of = |program: &Program| {
        let params = act(program).params.iter().map(|&id| &program.variables[id]);
        Json::Object(params.map(|it| (it.name.clone(), random(program, &it.ty, rng))).collect())
    };
    let mut fields = fields_of(old);
    if act(old).signature.is_some() {
        add_unknown(&mut fields, &fields_of(new));
    }
    let (all, mut fields) = (fields.to_string(), fields.as_object().unwrap().clone());
    let path = String::from_iter(act(old).path.iter().map(|segment| match segment {
        Segment::Literal(word) => format!("/{word}"),
        Segment::Param(id) => match fields.remove(&old.variables[*id].name).unwrap() {
            Json::String(text) => format!("/{}", String::from_iter(text.bytes().map(|it| format!("%{it:02X}")))),
            number => format!("/{number}"),
        },
    }));
    (path, Json::Object(fields).to_string(), all)
}

/// The sender of a webhook has always sent the fields that only a later version declares.
fn add_unknown(sent: &mut Json, declared: &Json) {
    let (Json::Object(sent), Json::Object(declared)) = (sent, declared) else { return };
    for (name, value) in declared.iter().filter(|it| !["e", "f", "j", "mp"].contains(&it.0.as_str())) {
        add_unknown(sent.entry(name).or_insert(value.clone()), value);
    }
}

fn random(program: &Program, ty: &Type, rng: &mut Rng) -> Json {
    match ty {
        Type::Bool => json!(rng.bool()),
        Type::Int(Some((least, most))) => json!(rng.i64(*least..=*most)),
        Type::Int(None) if rng.u8(..20) == 0 => json!([i64::MIN, i64::MAX, -256][rng.usize(..3)]),
        Type::Int(None) => json!(rng.i64(-1..4)),
        Type::Option(_) if rng.bool() => Json::Null,
        Type::Option(item) => random(program, item, rng),
        // A client need not sort a set.
        Type::List(item) | Type::Set(item) => (0..rng.usize(..4)).map(|_| random(program, item, rng)).collect(),
        Type::Map(_, item) => Json::Object(
            ["", "x", "7"][..rng.usize(..4)].iter().map(|&key| (key.into(), random(program, item, rng))).collect(),
        ),
        Type::Record(fields) => {
            Json::Object(fields.iter().map(|(name, ty)| (name.clone(), random(program, ty, rng))).collect())
        }
        Type::Enum(id) => {
            let (name, payload) = rng.choice(program.variants_in_use(*id)).unwrap();
            payload.as_ref().map_or(json!(name), |ty| json!({ name: random(program, ty, rng) }))
        }
        // Some of these begin with the bytes of a small number.
        Type::Text(None) => json!(rng.choice(["", "x", "x", "X", "7", "\u{7}", "\u{8}x", "\tx"])),
        _ => json!(rng.choice(["x", "X", "7"])),
    }
}
