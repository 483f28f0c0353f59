//! The clauses of a program: each small fact about it on which the meaning of stored data depends.
//!
//! Data folders keep their subjects, aspects and values, so none of those may ever be spelt or computed in another way.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Duration, EnumId, Op, Program, Request, RoleId, Span, StateId, StateKind, StepId, Type};
use becalm_plan::{Plan, Uses};

use crate::meaning::{Meanings, node, text};
use crate::shapes::Growth;
use crate::{expiry, once_on, walk};

#[derive(Clone, Debug)]
pub struct Clause {
    /// What it is about, by its first name: "state `scores`".
    pub subject: String,
    /// "the limit".
    pub aspect: String,
    pub bound: Bound,
    pub value: u64,
    /// The value in words, if it has any.
    pub(crate) spelt: String,
    pub(crate) topic: Topic,
    pub(crate) span: Span,
}

/// What a later version must do about a clause. The runtime has the same enum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// Have it with the same value.
    Same,
    /// Have it with this value or a greater one.
    AtLeast,
    /// The same value, if it has any clause with this subject.
    WhileUsed,
    /// Keep it. It stands for every other clause with its subject.
    Retired,
}

/// What kind of clause it is, for the sake of messages.
#[derive(Clone, Debug)]
pub(crate) enum Topic {
    Place,
    Replicas,
    Groups,
    Home,
    Type,
    Fields {
        fields: Vec<(String, Span)>,
        can_grow: bool,
    },
    OptionalField(Type, usize),
    LatticeField,
    Variant(EnumId, usize),
    HasLimit,
    Limit,
    Initial,
    Decider,
    /// The same clause as [`Topic::Decider`], for a state that expires and that nothing seals.
    ExpiryDecider,
    /// A role has an `erase`. The value rises as its `within` falls.
    Erasure,
    /// A role's `erase` covers a state. The subject is the role, so that retiring the state does not end the clause.
    ErasedState,
    Once,
    Users,
    Rule,
    Default,
    Retired,
}

const DECIDER: &str = "the group that decides its seals";

impl Clause {
    pub(crate) fn name(&self) -> (&str, &str) {
        (&self.subject, &self.aspect)
    }
}

pub(crate) fn subject_of_state(program: &Program, state: StateId) -> String {
    format!("state `{}`", program.first_name_of_state(state))
}

pub(crate) fn subject_of_workflow(former_version: u64) -> String {
    format!("workflow {former_version:016x}")
}

pub(crate) struct Clauses<'a> {
    pub program: &'a Program,
    meanings: Meanings<'a>,
    /// The subject of the clauses that are being added.
    subject: String,
    all: Vec<Clause>,
}

pub(crate) fn of(plan: &Plan, workflows: &BTreeMap<StepId, u64>) -> Vec<Clause> {
    let program = plan.program;
    let mut clauses = Clauses { program, meanings: Meanings::new(program), subject: String::new(), all: Vec::new() };
    clauses.roles(plan);
    (0..program.states.len()).for_each(|state| clauses.state(state));
    program.requests.iter().for_each(|request| clauses.request(request, workflows));
    for (id, state) in program.states.iter().enumerate() {
        let Some(idle) = &state.expiry.idle else { continue };
        clauses.subject = subject_of_state(program, id);
        clauses.add(DECIDER.into(), node(&program.roles[idle.role].name, []), Topic::ExpiryDecider, idle.span);
    }
    clauses.rules();
    for retired in &program.history.retired {
        clauses.subject = format!("{} `{}`", retired.kind.word(), retired.name);
        clauses.add("its retirement".into(), 0, Topic::Retired, retired.span).bound = Bound::Retired;
    }
    let mut all = clauses.all;
    all.sort_by(|one, other| one.name().cmp(&other.name()));
    all.dedup_by(|one, other| one.name() == other.name());
    all
}

impl Clauses<'_> {
    fn add(&mut self, aspect: String, value: u64, topic: Topic, span: Span) -> &mut Clause {
        let subject = self.subject.clone();
        self.all.push(Clause { subject, aspect, bound: Bound::Same, value, spelt: String::new(), topic, span });
        self.all.last_mut().expect("one was just added")
    }

    pub fn spelt(&mut self, aspect: String, spelt: String, topic: Topic, span: Span) {
        let value = text(&spelt);
        self.add(aspect, value, topic, span).spelt = spelt;
    }

    fn roles(&mut self, plan: &Plan) {
        for (id, role) in self.program.roles.iter().enumerate() {
            self.subject = format!("role `{}`", role.name);
            self.spelt("its place among the roles".into(), (id + 1).to_string(), Topic::Place, role.span);
            self.spelt("its number of replicas".into(), role.replicas.to_string(), Topic::Replicas, role.span);
            self.add("whether it has Raft groups".into(), plan.needs_consensus(id).into(), Topic::Groups, role.span);
            self.value(&format!("{}.(key)", role.name), &role.key, Growth::Nowhere, role.span);
            self.erasure(id);
        }
    }

    /// A replica may hear of an erasure at any later time, and only the program tells it to purge its files, and how soon.
    fn erasure(&mut self, role: RoleId) {
        let program = self.program;
        let own = program.erasures().filter(|it| it.0 == role).map(|(_, it)| (expiry::seconds(program, it)[1], it));
        let Some((most, within)) = own.min_by_key(|it| it.0) else { return };
        let clause = self.add("its `erase`".into(), (Duration::MAX_SECONDS - most) as u64, Topic::Erasure, within.span);
        (clause.bound, clause.spelt) = (Bound::AtLeast, expiry::spell_longest(program, within));
        for state in program.erased_states(role) {
            let subject = subject_of_state(program, state);
            self.add(format!("its erasure of {subject}"), 0, Topic::ErasedState, within.span).spelt = subject.clone();
        }
    }

    fn state(&mut self, id: StateId) {
        let (program, state) = (self.program, &self.program.states[id]);
        let (name, span) = (program.first_name_of_state(id), state.span);
        self.subject = subject_of_state(program, id);
        self.spelt("its role".into(), program.roles[state.role].name.clone(), Topic::Home, span);
        let kind = match &state.kind {
            StateKind::Lattice { lattice, limit, seal_note } => {
                self.lattice(name, lattice, span);
                let at = limit.as_ref().map_or(span, |limit| limit.span);
                self.add("whether it has a limit".into(), limit.is_some().into(), Topic::HasLimit, at);
                if let Some(limit) = limit {
                    self.add("its limit".into(), limit.facts as u64, Topic::Limit, at).bound = Bound::AtLeast;
                }
                seal_note.iter().for_each(|ty| self.value(&format!("{name}.(note)"), ty, Growth::Anywhere, span));
                "a lattice"
            }
            StateKind::Bounded => "Bounded",
            StateKind::Ordered { ty, initial } => {
                self.value(name, ty, Growth::Anywhere, span);
                let value = self.meanings.expr(initial);
                self.add("its initial value".into(), value, Topic::Initial, initial.span);
                "Ordered"
            }
        };
        self.spelt("its kind".into(), kind.into(), Topic::Type, span);
    }

    fn request(&mut self, request: &Request, workflows: &BTreeMap<StepId, u64>) {
        let (program, mut onces) = (self.program, BTreeMap::new());
        self.meanings.request(request);
        walk(&request.flow, &mut |step, way| match (&step.op, once_on(way).map(|once| &once.op)) {
            (Op::Once { identity, role, .. }, _) => {
                let number = *onces.entry(*role).and_modify(|count| *count += 1).or_insert(1);
                let once = format!("once {number} at {}", program.roles[*role].name);
                self.subject = format!("request `{}`", program.first_name_of_request(request));
                self.add(
                    format!("the key and identity of {once}"),
                    self.meanings.steps[&step.id],
                    Topic::Once,
                    step.span,
                );
                for (part, number) in identity.iter().zip(1..) {
                    self.value(&format!("({once}).(identity {number})"), &part.ty, Growth::Nowhere, part.span);
                }
                if let Some(users) = crate::tokens::users(program, request) {
                    self.spelt("the signed token that names its users".into(), users, Topic::Users, request.span);
                }
                self.enums_of_workflow(request, workflows[&step.id], step.span);
            }
            // Fencing tokens are numbered by the deciding group, and those of two groups cannot be compared.
            (Op::Seal { state, key, .. }, Some(Op::Once { role, key: home, .. })) => {
                let [key, home] = [key, home].map(|key| self.meanings.expr(&key.value));
                let decider = node(&program.roles[*role].name, (key != home).then_some(home));
                self.subject = subject_of_state(program, *state);
                self.add(DECIDER.into(), decider, Topic::Decider, step.span);
            }
            _ => {}
        });
    }

    /// A workflow's former version has only the names of its enums, and its journal only the numbers of their variants.
    fn enums_of_workflow(&mut self, request: &Request, version: u64, span: Span) {
        let (program, mut enums) = (self.program, BTreeSet::new());
        let (mut pending, mut called) = (Vec::new(), BTreeSet::new());
        let mut note = |ty: &Type| {
            program.any_part(ty, &mut |part| {
                enums.extend(if let Type::Enum(id) = part { Some(*id) } else { None });
                false
            })
        };
        pending.extend(becalm_ir::expressions(&request.flow.steps, &request.flow.end));
        for step in request.flow.all_steps() {
            let Op::Call { service, .. } = step.op else { continue };
            pending.push(&program.services[service].body);
            pending.extend(program.services[service].headers.iter().map(|(_, value)| value));
            program.services[service].answers.iter().for_each(|it| _ = note(&program.variables[it.body].ty));
        }
        while let Some(expr) = pending.pop() {
            note(&expr.ty);
            pending.extend(expr.children());
            if let becalm_ir::ExprKind::Call(id, _) = expr.kind {
                pending.extend(called.insert(id).then_some(&program.functions[id].body));
            }
        }
        self.subject = subject_of_workflow(version);
        let first = self.all.len();
        enums.into_iter().for_each(|id| self.value(&program.enums[id].name, &Type::Enum(id), Growth::Nowhere, span));
        self.all[first..].iter_mut().for_each(|clause| clause.bound = Bound::WhileUsed);
    }

    fn rules(&mut self) {
        let program = self.program;
        for rule in &program.rules {
            // A version that skipped a `?` field would derive a second fact from the one that has it.
            let mut optional = 0;
            for part in [&rule.merge.value].into_iter().chain(&rule.merge.identity) {
                let is_literal = matches!(part.kind, becalm_ir::ExprKind::Record(_));
                program.any_part(&part.ty, &mut |ty| {
                    let is_copied = matches!(ty, Type::Record(_)) && !(is_literal && *ty == part.ty);
                    optional += if is_copied { program.marked_members(ty) as u64 } else { 0 };
                    false
                });
            }
            let digest = node("rule", [self.meanings.rule(rule), optional]);
            self.subject = subject_of_state(program, rule.merge.state);
            let watched = program.first_name_of_state(rule.state);
            self.add(format!("rule {digest:016x} from `{watched}`"), digest, Topic::Rule, rule.span).spelt =
                watched.into();
        }
        for setting in Uses::new(program).settings_of_rules().into_iter().map(|id| &program.settings[id]) {
            self.subject = format!("setting `{}`", setting.name);
            let default = node("", setting.default.as_deref().map(text));
            self.add("its default".into(), default, Topic::Default, setting.span).bound = Bound::WhileUsed;
        }
    }
}
