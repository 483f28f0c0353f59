//! One program in both of its forms, each in a small world of its own in which nothing is refused and nothing races.

use std::collections::BTreeMap;
use std::rc::Rc;

use becalm_data::budget;
use becalm_interpret::{self as reference, Action, Answer, Context, Event, Held, HttpRequest, Resumed, Scope, Value};
use becalm_ir::{self as ir, StateId, StateKind};
use becalm_node::{
    Abridger, Budget, Bytes, Coroutine, Cx, Facts, Flow, MAX_BODY, Next, Op, Outcome, Parsed, Part, Program, Reply,
    Request, StepId, Verdict,
};
use serde_json::Value as Json;

use crate::forecast::Forecast;

/// What every external service answers, with status 200, unless a test gives it another response.
const RESPONSE: &[u8] = br#"{"id": "pi_1", "status": "succeeded", "word": "w", "xs": [3, 1]}"#;

/// What the emitted code and the interpreter must agree on for one event: its costs and its response.
#[derive(Debug, PartialEq)]
pub struct Passage {
    /// How much of its budget the event had spent at each operation, and then at its answer, unless that is a refusal
    /// or a runtime error.
    pub spent: Vec<usize>,
    pub status: u16,
    /// The response's body or, for an error response, only its `code`.
    pub body: Json,
}

pub struct Twins {
    pub emitted: Emitted,
    pub reference: Reference,
}

/// The twins of a module of `becalm_emit_tests`.
#[macro_export]
macro_rules! twins {
    ($program:ident) => {{
        use becalm_emit_tests::$program::{GATEWAY, ROLES, SOURCE};
        $crate::twins::Twins::new(SOURCE, GATEWAY, ROLES)
    }};
}

impl Twins {
    pub fn new(source: &str, gateway: &'static Program, roles: &'static [&'static Program]) -> Twins {
        let program = Box::leak(Box::new(becalm_resolve::resolve(source).unwrap()));
        let given =
            program.settings.iter().map(|it| (it.name.clone(), it.default.clone().unwrap_or("open sesame".into())));
        let given: Vec<_> = given.collect();
        let context = Context { program, settings: becalm_interpret::settings(program, &given).unwrap().leak() };
        let settings = given.into_iter().map(|(_, value)| value).collect();
        Twins {
            emitted: Emitted {
                gateway,
                roles,
                settings,
                facts: BTreeMap::new(),
                response: RESPONSE.into(),
                calls: 0,
                performed: Vec::new(),
                abridger: None,
                provisos: None,
                workflows_read_old_tags: true,
                budget_of_workflows: Budget::OfProgram,
                notes: None,
                may_wait: false,
                parsed: Parsed::default(),
                answered_by_ends: BTreeMap::new(),
            },
            reference: Reference {
                context,
                facts: BTreeMap::new(),
                response: RESPONSE.into(),
                last_call: None,
                notes: None,
            },
        }
    }

    /// From now on, a read finds that a key is sealed once its seal has been committed.
    pub fn keep_seals(&mut self) {
        (self.emitted.notes, self.reference.notes) = (Some(BTreeMap::new()), Some(BTreeMap::new()));
    }

    /// Sends a request to both, which must agree.
    #[track_caller]
    pub fn send(&mut self, method: &str, target: &str, authorization: Option<&str>, body: &[u8]) -> Passage {
        let http = HttpRequest { method, target, authorization, body };
        let (emitted, reference) = (self.emitted.run(http), self.reference.run(http));
        let body = String::from_utf8_lossy(&body[..body.len().min(300)]);
        assert_eq!(emitted, reference, "the emitted code and the reference differ on {method} {target} {body}");
        emitted
    }

    #[track_caller]
    pub fn post(&mut self, target: &str, body: Json) -> Passage {
        self.send("POST", target, None, body.to_string().as_bytes())
    }
}

impl Passage {
    fn new(mut spent: Vec<usize>, status: u16, body: Json) -> Passage {
        if status == 422 {
            spent.pop();
        }
        Passage { spent, status, body: if status < 300 { body } else { body["code"].clone() } }
    }
}

pub struct Emitted {
    gateway: &'static Program,
    roles: &'static [&'static Program],
    settings: Rc<[String]>,
    pub facts: BTreeMap<(u16, Bytes), Facts>,
    pub response: Vec<u8>,
    /// How many external calls have been made.
    pub calls: usize,
    /// Every operation so far, with its step.
    pub performed: Vec<(StepId, Op)>,
    /// The abridger of the last call.
    pub abridger: Option<Abridger>,
    pub provisos: Option<&'static becalm_node::Provisos>,
    /// What the journal of each workflow says.
    pub workflows_read_old_tags: bool,
    pub budget_of_workflows: Budget,
    /// The note on each sealed key, if seals are kept.
    notes: Option<BTreeMap<(u16, Bytes), Bytes>>,
    /// Whether a read that falls short ends its request as unknown. Otherwise it fails the test.
    pub may_wait: bool,
    parsed: Parsed,
    /// How often the compiled ends of each request would have answered it.
    pub answered_by_ends: BTreeMap<&'static str, usize>,
}

impl Emitted {
    pub fn order_of(&self, table: u16) -> becalm_node::ValueOrder {
        self.gateway.schema.table(table).unwrap().order
    }

    /// Merges as a replica does.
    pub fn merge(&mut self, place: (u16, Bytes), facts: &Facts) {
        let order = self.order_of(place.0);
        let stored = self.facts.entry(place).or_default();
        *stored = stored.view().union(facts.view(), order);
    }

    pub fn run(&mut self, HttpRequest { method, target, authorization, body }: HttpRequest) -> Passage {
        let Part::Gateway { route } = self.gateway.part else { unreachable!() };
        let (authorization, body) = (authorization.map(str::as_bytes), Some(body).filter(|it| it.len() <= MAX_BODY));
        let (cx, mut spent) = (Cx::new(self.settings.clone()), Vec::new());
        let (request, earlier) =
            (Request { method, target, authorization, body, ..Request::default() }, self.performed.len());
        let forecast = Forecast::of(self.gateway, &self.settings, &request, &mut self.parsed, |table, parsed| {
            let key = (table, parsed.key.clone());
            let is_sealed = self.notes.as_ref().is_some_and(|notes| notes.contains_key(&key));
            (!is_sealed).then(|| self.facts.get(&key).cloned().unwrap_or_default())
        });
        let reply = match (route(cx.clone(), &request), &forecast.admitted) {
            (Ok(routed), Some((ends, params))) => {
                assert!(routed.name == ends.name && !routed.durable);
                *self.answered_by_ends.entry(ends.name).or_default() += usize::from(forecast.reply.is_some());
                self.answered_by_ends.retain(|_, count| *count > 0);
                // Half of the flows are made from the saved parameters.
                let flow = if earlier % 2 == 0 { routed.flow } else { (ends.flow)(cx.clone(), params) };
                self.drive(cx, flow, &mut spent)
            }
            (Ok(routed), None) => self.drive(cx, routed.flow, &mut spent),
            (Err(refusal), None) => refusal,
            (Err(refusal), Some(_)) => panic!("only the ends have admitted a request that gets {refusal:?}"),
        };
        forecast.check(&self.performed[earlier..], &reply);
        Passage::new(spent, reply.status, serde_json::from_slice(&reply.body).unwrap())
    }

    fn drive(&mut self, cx: Cx, flow: Flow, spent: &mut Vec<usize>) -> Reply {
        let (mut flow, mut outcome) = (Coroutine::new(cx.clone(), flow), None);
        loop {
            let next = flow.resume(outcome);
            if self.may_wait && matches!(next, Next::Perform(_, Op::Poll)) {
                return Reply::unknown();
            }
            // A merge that first looks for old tags has paid by then, and the reference has no such read.
            let has_paid = matches!(
                (&next, self.performed.last()),
                (Next::Perform(step, Op::Merge { .. }), Some((before, Op::Read { .. }))) if step == before
            );
            spent.extend((!has_paid).then(budget::spent));
            self.abridger = flow.abridger().or(self.abridger);
            self.provisos = flow.provisos().or(self.provisos);
            if let Next::Perform(step, op) = &next {
                self.performed.push((*step, op.clone()));
            }
            outcome = Some(match next {
                Next::Reply(reply) | Next::RuntimeError(reply) => return reply,
                Next::Perform(step, Op::Once { role, event, .. }) => {
                    let Part::Role { workflows, .. } = self.roles[usize::from(role)].part else { unreachable!() };
                    let (_, _, start) = workflows.iter().find(|it| it.0 == step).unwrap();
                    flow.set_reads_old_tags(self.workflows_read_old_tags);
                    flow.set_budget(self.budget_of_workflows);
                    return self.drive(cx.clone(), start(cx, &event), spent);
                }
                Next::Perform(step, op) => self.perform(step, op),
            });
        }
    }

    fn perform(&mut self, step: u32, op: Op) -> Outcome {
        let facts = |table, key| self.facts.get(&(table, key)).cloned().unwrap_or_default();
        let note = |table, keys: &[Bytes]| self.notes.as_ref()?.get(&(table, keys.first()?.clone())).cloned();
        match op {
            Op::Read { table, keys, .. } if let Some(payload) = note(table, &keys) => {
                Outcome::Final { facts: facts(table, keys[0].clone()), payload }
            }
            Op::Settle { holds } if let Some(notes) = &mut self.notes => {
                for (taken, verdict) in holds {
                    let hold = self.performed.iter().rfind(|(step, _)| *step == taken);
                    if let (Some((_, Op::Seal { table, key })), Verdict::Commit { payload }) = (hold, verdict) {
                        notes.insert((*table, key.clone()), payload);
                    }
                }
                Outcome::Done
            }
            Op::Read { table, keys, .. } => Outcome::Facts(keys.into_iter().map(|key| facts(table, key)).collect()),
            Op::Seal { table, key } => Outcome::SealedValue(facts(table, key)),
            Op::Merge { table, writes } => {
                writes.into_iter().for_each(|(key, facts)| self.merge((table, key), &facts));
                Outcome::Done
            }
            Op::LeaderRead { keys, .. } => Outcome::Values(vec![None; keys.len()]),
            Op::Fold { event, .. } => {
                let Part::Role { folds, .. } = self.roles[0].part else { unreachable!() };
                let (_, _, update) = folds.iter().find(|it| it.0 == step).unwrap();
                update(None, &event).map_or(Outcome::RuntimeError, |after| Outcome::Folded { before: None, after })
            }
            Op::Call { .. } => {
                self.calls += 1;
                Outcome::Response { status: 200, body: self.response.clone().into() }
            }
            Op::Poll => panic!("it would wait for ever"),
            _ => Outcome::Done,
        }
    }
}

pub struct Reference {
    pub context: Context<'static>,
    pub facts: BTreeMap<(StateId, Value), reference::Facts>,
    pub response: Vec<u8>,
    pub last_call: Option<reference::ExternalCall>,
    notes: Option<BTreeMap<(StateId, Value), Value>>,
}

impl Reference {
    fn run(&mut self, http: HttpRequest) -> Passage {
        let mut event = match self.context.route(http) {
            Ok(routed) => Event::start(self.context, routed),
            Err(refusal) => return Passage::new(Vec::new(), refusal.status, refusal.body),
        };
        let mut spent = Vec::new();
        loop {
            // The runtime releases an event's holds at a fault without being asked.
            let is_tidying = matches!(event.next(), reference::Next::Action { action: Action::Release(_), .. })
                && !event.step().is_some_and(|step| matches!(step.op, ir::Op::Release { .. }));
            if !is_tidying {
                spent.push(event.spent());
            }
            let outcome = match event.next() {
                // To say that an event is partly done is for the runtime, which the emitted code does not have here.
                reference::Next::Answer(answer) if *answer == Answer::partly_done() => {
                    return Passage::new(spent, 422, Answer::from(reference::Fault::Overflow).body);
                }
                reference::Next::Answer(answer) => return Passage::new(spent, answer.status, answer.body.clone()),
                // So is to withhold the answer.
                reference::Next::Errored(fault) => return Passage::new(spent, 422, Answer::from(*fault).body),
                reference::Next::Action { action, .. } => self.perform(action),
            };
            match event.resume(outcome) {
                Resumed::NotYet => return Passage { spent, status: 504, body: "unknown".into() },
                resumed => assert_eq!(resumed, Resumed::Moved),
            }
        }
    }

    fn perform(&mut self, action: &Action) -> reference::Outcome {
        let note = |state, key: Option<&Value>| self.notes.as_ref()?.get(&(state, key?.clone())).cloned();
        match action {
            Action::Read { state, keys } if let Some(note) = note(*state, keys.first()) => {
                reference::Outcome::Final { contents: self.value(*state, keys.first().unwrap()), note }
            }
            Action::Commit(holds) if let Some(notes) = &mut self.notes => {
                for hold in holds {
                    if let (Held::Key { state, key, .. }, Some(note)) = hold {
                        notes.insert((*state, key.clone()), note.clone());
                    }
                }
                reference::Outcome::Done
            }
            Action::Read { state, keys } => {
                reference::Outcome::Values(keys.iter().map(|key| (key.clone(), self.value(*state, key))).collect())
            }
            Action::Seal { state, key } | Action::Fold { state, key } => {
                reference::Outcome::Value(self.value(*state, key))
            }
            Action::Merge { state, facts } => {
                for (key, facts) in facts {
                    self.facts.entry((*state, key.clone())).or_default().merge(facts);
                }
                reference::Outcome::Done
            }
            Action::Call(call) => {
                self.last_call.insert(call.clone()).outcome(self.context, 200, &self.response).unwrap()
            }
            _ => reference::Outcome::Done,
        }
    }

    fn value(&self, state: StateId, key: &Value) -> Value {
        match &self.context.program.states[state].kind {
            StateKind::Lattice { lattice, .. } => {
                self.facts.get(&(state, key.clone())).unwrap_or(&reference::Facts::default()).value(lattice)
            }
            StateKind::Ordered { initial, .. } => Scope::new(self.context).eval(initial).unwrap(),
            StateKind::Bounded => unimplemented!("no test reads a counter"),
        }
    }
}
