//! Requests made from the program's own types.
//!
//! Values come from small domains that parameters of one name share, so that requests meet on the same keys. How a
//! name is used in the program decides the shape of its domain.

mod steady;

use std::collections::BTreeMap;

use becalm_interpret::Value;
use becalm_ir::{self as ir, Expr, ExprKind, Op, Program, Segment, StateKind, TextRule, Type};
use becalm_node::{MAX_BODY, MILLISECOND, Micros};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value as Json, json};

pub use steady::Steady;

use crate::ProgramUnderTest;
use crate::random::Random;
use crate::release::Release;
use crate::under_test::Variant;
use crate::values::{Leaves, Literals, nth_int, nth_text, value};

#[derive(Clone, Debug)]
pub struct Request {
    pub number: usize,
    /// When the request is first sent, counted from the start of its phase.
    pub at: Micros,
    pub http: Http,
    /// Whether the client retries until it has an answer. One that does not leaves its refusals there to be checked.
    pub persistent: bool,
}

#[derive(Clone, Debug)]
pub struct Http {
    pub method: &'static str,
    pub target: String,
    pub authorization: Option<String>,
    pub signature: Option<String>,
    pub body: String,
}

/// Later uses outrank earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    /// Tells events apart, so it needs many values.
    Identity,
    /// A key, on which requests should meet.
    Key,
    /// A key that can be sealed or has only one event, after which it is of little interest. Its domain moves on as the
    /// run goes.
    PerishableKey,
}

/// Which values are given to the names that wear out: identities, and keys that can be sealed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Names {
    First,
    /// Others than those, and new identities all the time, so that most requests have something to write.
    Fresh,
}

#[derive(Clone)]
struct Domains<'s> {
    /// For each name: its use, how many values it has at one time, and how far they move in the whole run.
    names: BTreeMap<&'s str, (Use, usize, usize)>,
    /// The index of the first value of a name that wears out.
    origin: usize,
    /// How many values other names have.
    width: usize,
    literals: &'s Literals,
    /// How much of the run has passed, from 0 to 1.
    progress: f64,
    /// Set to visit each key in turn.
    key: Option<usize>,
    /// For some names, the index of the value that they must have.
    chosen: BTreeMap<&'s str, usize>,
}

/// The requests of the fault phase and of the liveness phase.
pub fn generate(
    random: &mut Random,
    under_test: &ProgramUnderTest,
    fault_phase: Micros,
    count: Option<usize>,
    names: Names,
) -> (Vec<Request>, Vec<Request>) {
    generate_for(random, under_test, &under_test.variants[0], fault_phase, count, names)
}

/// The same, for any version of the program.
pub fn generate_for(
    random: &mut Random,
    under_test: &ProgramUnderTest,
    version: &Variant,
    fault_phase: Micros,
    count: Option<usize>,
    names: Names,
) -> (Vec<Request>, Vec<Request>) {
    let program = &version.program;
    if program.requests.is_empty() {
        return (Vec::new(), Vec::new());
    }
    let count = count.unwrap_or_else(|| random.span(12, 100) as usize);
    let mut domains = Domains::new(random, under_test, program, count, names);
    let weigh = |request| random.pick(&[1, 2, 4]) * if merges(program, request, true) { 2 } else { 1 };
    let weights: Vec<_> = program.requests.iter().map(weigh).collect();
    let persistence = random.pick(&[0.3, 0.8, 1.0]);
    let make = |random: &mut Random, domains: &Domains, request: &ir::Request, at: Micros| {
        let mut http = http(random, domains, version, request);
        if random.chance(0.03) {
            spoil(random, &mut http);
        }
        Request { number: 0, at, http, persistent: random.chance(persistence) }
    };

    // Deep paths tend to need something in every key first, so most runs open by merging into each.
    let mut requests = Vec::new();
    let keys = domains.names.values().filter(|(used, ..)| *used == Use::Key).map(|(_, width, _)| *width).max();
    for key in 0..if random.chance(0.9) { keys.unwrap_or(0) } else { 0 } {
        domains.key = Some(key);
        for request in program.requests.iter().filter(|request| merges(program, request, false)) {
            let at = random.between(0, 10 * MILLISECOND);
            requests.push(Request { persistent: true, ..make(random, &domains, request, at) });
        }
    }
    domains.key = None;

    let mut wave = |random: &mut Random, times: Vec<Micros>, progress: &dyn Fn(usize) -> f64| -> Vec<Request> {
        let request = |(index, at)| {
            domains.progress = progress(index);
            let request = &program.requests[random.weighted(&weights)];
            make(random, &domains, request, at)
        };
        times.into_iter().enumerate().map(request).collect()
    };
    let times = bursts(random, count, fault_phase);
    requests.extend(wave(random, times, &|index| index as f64 / count as f64));
    let times = bursts(random, 8, 300 * MILLISECOND);
    let liveness_requests = wave(random, times, &|_| 1.0);
    (requests, liveness_requests.into_iter().map(|request| Request { persistent: true, ..request }).collect())
}

/// Ascending times, most of them close behind another so that requests race.
fn bursts(random: &mut Random, count: usize, within: Micros) -> Vec<Micros> {
    let (together, gap) = (random.pick(&[0.3, 0.7, 0.9]), random.span(MILLISECOND, 60 * MILLISECOND));
    let mut at = within / 10;
    let mut next = |_| {
        at = if random.chance(together) { at + random.between(0, gap) } else { random.between(within / 10, within) };
        at %= within;
        at
    };
    let mut times: Vec<_> = (0..count).map(&mut next).collect();
    times.sort_unstable();
    times
}

fn is_sealable(program: &Program, state: ir::StateId) -> bool {
    matches!(program.states[state].kind, StateKind::Lattice { seal_note: Some(_), .. })
}

/// Whether the request merges into a state that can, or cannot, be sealed.
fn merges(program: &Program, request: &ir::Request, sealable: bool) -> bool {
    let fits = |step: &&ir::Step| matches!(&step.op, Op::Merge(merge) if is_sealable(program, merge.state) == sealable);
    request.flow.all_steps().iter().any(fits)
}

/// The names that a step uses as keys and identities.
fn uses<'p>(program: &'p Program, op: &'p Op) -> Vec<(&'p str, Use)> {
    let key_of = |state: &ir::StateId| if is_sealable(program, *state) { Use::PerishableKey } else { Use::Key };
    let expressions: Vec<(&Expr, Use)> = match op {
        Op::Merge(merge) => {
            let identity = merge.identity.iter().map(|identity| (identity, Use::Identity));
            identity.chain([(&merge.key.value, key_of(&merge.state))]).collect()
        }
        Op::Once { identity, key, .. } => {
            let is_key =
                |part: &Expr| matches!((&part.kind, &key.value.kind), (ExprKind::Var(a), ExprKind::Var(b)) if a == b);
            let key_use = if identity.iter().all(is_key) { Use::PerishableKey } else { Use::Key };
            identity.iter().map(|identity| (identity, Use::Identity)).chain([(&key.value, key_use)]).collect()
        }
        Op::Erase { key, .. } => vec![(&key.value, Use::PerishableKey)],
        Op::Read { state, key, .. }
        | Op::Close { state, key, .. }
        | Op::Seal { state, key, .. }
        | Op::Take { state, key, .. }
        | Op::Fold { state, key, .. } => vec![(&key.value, key_of(state))],
        _ => Vec::new(),
    };
    let named = |(expression, used): (&'p Expr, Use)| match &expression.kind {
        ExprKind::Var(name) => Some((program.variables[*name].name.as_str(), used)),
        _ => None,
    };
    expressions.into_iter().filter_map(named).collect()
}

impl<'s> Domains<'s> {
    fn new(
        random: &mut Random,
        under_test: &'s ProgramUnderTest,
        program: &'s Program,
        requests: usize,
        names: Names,
    ) -> Domains<'s> {
        let (origin, identity_drift) = if names == Names::Fresh { (200, requests) } else { (0, 0) };
        let scale = requests.div_ceil(100);
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        let mut all: Vec<_> = steps.flat_map(|step| uses(program, &step.op)).collect();
        all.sort_unstable();
        let shape = |(name, used)| match used {
            Use::Identity => (name, (used, random.pick(&[3, 8, 20, 20]), identity_drift)),
            Use::Key => (name, (used, scale * random.pick(&[1, 2, 2, 3, 4]), 0)),
            Use::PerishableKey => {
                (name, (used, scale * random.pick(&[1, 2, 3]), requests / random.pick(&[5, 10, 20, 100])))
            }
        };
        let names = BTreeMap::from_iter(all).into_iter().map(shape).collect();
        Domains {
            names,
            origin,
            width: random.pick(&[2, 3, 5]),
            literals: &under_test.literals,
            progress: 0.0,
            key: None,
            chosen: BTreeMap::new(),
        }
    }

    fn index(&self, random: &mut Random, name: &str) -> usize {
        match (self.names.get(name), self.key) {
            _ if let Some(&index) = self.chosen.get(name) => index,
            (Some((Use::Key, width, _)), Some(key)) => key % width,
            (Some((Use::Key, width, _)), None) => random.below(*width),
            (Some((_, width, drift)), _) => {
                self.origin + (*drift as f64 * self.progress) as usize + random.below(*width)
            }
            (None, _) => random.below(self.width),
        }
    }
}

impl Leaves for Domains<'_> {
    fn text(&self, random: &mut Random, name: &str, rule: Option<&TextRule>) -> String {
        if !self.names.contains_key(name) && !self.literals.texts.is_empty() && random.chance(0.1) {
            return random.pick(&self.literals.texts);
        }
        nth_text(self.index(random, name), rule)
    }

    fn int(&self, random: &mut Random, name: &str, (least, most): (i64, i64)) -> i64 {
        match random.below(50) {
            _ if self.names.contains_key(name) => nth_int(self.index(random, name), (least, most)),
            0 => random.pick(&[least, most, (-1).clamp(least, most)]),
            1 if !self.literals.ints.is_empty() => random.pick(&self.literals.ints).clamp(least, most),
            _ => nth_int(self.index(random, name), (least, most)),
        }
    }
}

fn http(random: &mut Random, domains: &Domains, version: &Variant, request: &ir::Request) -> Http {
    let program = &version.program;
    let argument = |&param: &ir::VarId| {
        let ir::Variable { name, ty, .. } = &program.variables[param];
        (param, value(random, domains, program, name, ty))
    };
    let mut arguments: BTreeMap<_, _> = request.params.iter().map(argument).collect();
    let claim = |(param, name): &(ir::VarId, String)| {
        let argument = arguments.remove(param).expect("a claim has one parameter");
        (name.clone(), argument.to_json(&program.variables[*param].ty, program))
    };
    let claims = request.claims.iter().map(claim).collect();
    let signed = request.token.map(|token| crate::tokens::draw(random, version.context(Release::FIRST), token, claims));
    let segment = |segment: &Segment| match segment {
        Segment::Literal(literal) => literal.clone(),
        Segment::Param(param) => {
            let argument = arguments.remove(param).expect("a path names each parameter once");
            utf8_percent_encode(&argument.spelled(), NON_ALPHANUMERIC).to_string()
        }
    };
    let mut target = format!("/{}", request.path.iter().map(segment).collect::<Vec<_>>().join("/"));
    let field = |(param, argument): (ir::VarId, Value)| {
        let ir::Variable { name, ty, .. } = &program.variables[param];
        let absent = matches!(ty, Type::Option(_)) && argument == Value::NONE && random.chance(0.8);
        (!absent).then(|| (name.clone(), argument.to_json(ty, program)))
    };
    let fields: serde_json::Map<_, _> = arguments.into_iter().filter_map(field).collect();
    let mut body = String::new();
    if request.method.has_body() {
        body = Json::Object(fields).to_string();
    } else if !fields.is_empty() {
        let mut query = form_urlencoded::Serializer::new(String::new());
        for (name, json) in fields.iter().filter(|(_, json)| !json.is_null()) {
            query.append_pair(name, &json.as_str().map_or_else(|| json.to_string(), str::to_owned));
        }
        target = format!("{target}?{}", query.finish());
    }
    let secret = request.bearer.map(|secret| version.settings(Release::FIRST)[secret].clone());
    let (authorization, signature) = match (secret, request.signature) {
        (Some(secret), Some(scheme)) => (None, crate::tokens::draw_signature(random, scheme, &secret, &body)),
        (secret, _) => (secret.map(|secret| format!("Bearer {secret}")).or(signed), None),
    };
    Http { method: request.method.name(), target, authorization, signature, body }
}

/// Makes a request invalid, most likely. Whether it is, is for the reference to say.
fn spoil(random: &mut Random, http: &mut Http) {
    match (random.below(10), serde_json::from_str::<serde_json::Map<String, Json>>(&http.body)) {
        (0, _) => http.method = random.pick(&["GET", "POST", "PUT", "PATCH", "DELETE"]),
        (1, _) => http.authorization = random.pick(&[None, Some("Bearer wrong".to_owned())]),
        (2, _) => http.body = " ".repeat(MAX_BODY + 1),
        (3, _) => http.body = random.pick(&["", "[]", "{", "null"]).to_owned(),
        (4.., Ok(mut fields)) if !fields.is_empty() => {
            let name = random.pick(&fields.keys().cloned().collect::<Vec<_>>());
            let odd = [json!(null), json!(""), json!("é é"), json!(-1), json!(1.5), json!(u64::MAX), json!([[]])];
            fields.insert(if random.chance(0.8) { name } else { "unheard_of".to_owned() }, random.pick(&odd));
            http.body = Json::Object(fields).to_string();
        }
        _ => http.target += random.pick(&["/", "/more", "%20", "%ff", "?unheard_of=1"]),
    }
}
