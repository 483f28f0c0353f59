//! What a request does that a repeat could do again, as digests by which two versions are compared.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Clause, End, Expr, Flow, Lattice, Merge, Op, PathPart, Program, Span, StateKind, Step, StepId, Type};

use crate::bytes::Scope;
use crate::derived::Derived;
use crate::identities::kind_of_identity;
use crate::knowledge::excludes_zero;
use crate::meaning::{Facts, Meanings, node, text};
use crate::parts::Parts;
use crate::requests::Declared;
use crate::{derived, once_on, walk};

/// A step that changes something, such as a `once` or a merge.
#[derive(Clone)]
pub struct Effect {
    /// Its step, or that of the merge from which rules derive it.
    pub step: StepId,
    /// The rules that derive it, in their order.
    pub rules: Vec<StepId>,
    /// The lattice that it merges into, or the id of the `once`.
    pub target: u64,
    /// The digest of that lattice's state's first name.
    pub state: Option<u64>,
    /// What it does. Of a `Max`, a `Min` or a `Flag` this has only the place, since of two values there one stays.
    pub digest: u64,
    /// Only a merge into one of those three has this.
    pub level: Option<Level>,
    /// Whether it is a `once` or an increment.
    pub is_counted: bool,
    /// The `once` that it follows.
    pub once: Option<StepId>,
    /// Only a merge has these.
    pub parts: Option<Parts>,
    /// The digest of a merge's value.
    pub value: u64,
    /// The number of its type of identity, if its state has several.
    pub kind: Option<i64>,
    pub way: Way,
    pub span: Span,
}

/// What decides whether an event comes to some point of a request.
#[derive(Clone)]
pub struct Way {
    pub guards: Guards,
    /// The digests of its guards, and of the other steps and risks on the way.
    pub passed: BTreeSet<u64>,
    /// For the digest of each step that has arms, that of the first way out which is taken.
    forks: BTreeMap<u64, u64>,
}

/// What decides whether a merge into a `Max`, a `Min` or a `Flag` is made, or sets something off.
#[derive(Clone, Copy)]
pub struct Level {
    /// The digest of the clauses. What a rule derives from another such merge has none, unless it is a copy.
    choice: Option<u64>,
    /// The digest of the value, if that is a `Bool` or a rule watches it.
    value: Option<u64>,
    /// Whether rules derive it from another such merge, with which it then rises.
    has_source: bool,
    pub has_loop: bool,
}

impl Level {
    fn of(merge: &Merge, facts: &Facts, is_watched: bool) -> Level {
        let value = (is_watched || merge.value.ty == Type::Bool).then_some(facts.value);
        let has_loop = merge.clauses.iter().any(|it| matches!(it, Clause::Each(..) | Clause::EachEntry(..)));
        Level { choice: Some(facts.choice()), value, has_source: false, has_loop }
    }

    fn matches(self, other: Level) -> bool {
        self.has_source && other.has_source
            || self.choice == other.choice && self.value.zip(other.value).is_none_or(|(own, others)| own == others)
    }
}

/// What can keep an event from an effect: steps on the way, each with the way out that leads there, and runtime errors.
pub type Guards = BTreeMap<u64, Span>;

/// What a request does that a repeat could do again.
#[derive(Default)]
pub struct Effects {
    pub onces: Vec<Effect>,
    /// The request's own merges, and then those that rules make because of them.
    pub merges: Vec<Effect>,
    /// Each fold, take, commit and call.
    others: Vec<Effect>,
    /// Each `error` and each runtime error.
    pub failures: Vec<Failure>,
    /// What each of the request's own merges stores, and the known [`Meanings::parts`] of that.
    facts: Vec<(Merge, Facts)>,
    parts: BTreeMap<(u64, u64), u64>,
    /// The calls to each service, in the order that numbers their idempotency keys.
    pub calls: BTreeMap<String, Vec<Call>>,
}

/// A way in which a request can be refused.
pub struct Failure {
    /// That of the runtime error. An `error` has none.
    pub digest: Option<u64>,
    pub once: Option<StepId>,
    pub way: Way,
    pub span: Span,
}

pub struct Call {
    pub digest: u64,
    pub span: Span,
}

impl Way {
    /// Whether an event that goes the `other` way goes this one too.
    pub fn follows_from(&self, other: &Way) -> bool {
        self.guards.keys().all(|guard| other.passed.contains(guard))
    }

    /// Whether the two leave one step by different arms.
    pub fn parts_from(&self, other: &Way) -> bool {
        self.forks.iter().any(|(step, own)| other.forks.get(step).is_some_and(|others| others != own))
    }
}

impl Effect {
    /// The effect of a merge of these facts that is on the same way. `digest` stands for them in a set or a counter.
    fn of_merge(self, program: &Program, merge: &Merge, facts: &Facts, digest: u64) -> Effect {
        let (target, is_counted) = (target_of(program, merge), merge.identity.is_some());
        let level = (!is_counted && !is_into_set(program, merge)).then(|| Level::of(merge, facts, false));
        let digest = if level.is_some() { node("", [target, facts.place()]) } else { digest };
        let state = Some(text(program.first_name_of_state(merge.state)));
        Effect { target, state, digest, level, is_counted, value: facts.value, kind: kind_of_identity(merge), ..self }
    }

    /// Whether the two store the same bytes, or raise the same place, when both are made.
    pub fn is_like(&self, other: &Effect) -> bool {
        (self.target, self.digest) == (other.target, other.digest)
    }

    pub fn has_way_of(&self, other: &Effect) -> bool {
        self.way.follows_from(&other.way) && other.way.follows_from(&self.way)
    }

    /// Whether the two are alike, and are made for the very same requests.
    pub fn equals(&self, other: &Effect) -> bool {
        self.is_like(other)
            && self.level.zip(other.level).is_none_or(|(own, others)| own.matches(others))
            && self.has_way_of(other)
    }
}

impl Effects {
    /// Adds the merges that the rules of `program` make because of those of this `version`.
    pub fn follow_rules(&mut self, version: &Program, program: &Program, meanings: &mut Meanings) {
        for (index, (merge, facts)) in self.facts.iter().enumerate() {
            let parts = self.merges[index].parts.as_ref().expect("a merge has parts");
            let all = derived::by_rules(program, meanings, (version, merge), (facts, parts), &self.parts);
            if let Some(level) = &mut self.merges[index].level {
                *level = Level::of(merge, facts, !all.is_empty());
            }
            for Derived { merge, facts: derived, parts, rules } in all {
                let source = Effect { rules, parts: Some(parts), ..self.merges[index].clone() };
                let below = source.level;
                let digest = if below.is_some() { derived.fact } else { derived.digest };
                let mut effect = source.of_merge(program, merge, &derived, digest);
                if let Some((level, below)) = effect.level.as_mut().zip(below) {
                    *level = Level { choice: below.choice.filter(|_| derived.is_copy), has_source: true, ..below };
                }
                self.merges.push(effect);
            }
        }
    }

    fn all(&self) -> impl Iterator<Item = &Effect> {
        self.onces.iter().chain(&self.merges).chain(&self.others)
    }

    /// The effects that the `other` version is not shown to have for the very same requests.
    pub fn unmatched_in(&self, other: &Effects) -> Vec<&Effect> {
        self.all().filter(|own| !other.all().any(|it| it.equals(own))).collect()
    }

    /// Whether this version has nothing like an effect of the other, on any way.
    pub fn lacks(&self, effect: &Effect) -> bool {
        !self.all().any(|it| it.is_like(effect))
    }

    /// Whether this version has a `once` of the other.
    pub fn has_once(&self, once: Option<StepId>) -> bool {
        self.onces.iter().any(|it| Some(it.step) == once)
    }
}

type Steps<'a> = [(&'a Step, Option<usize>)];

pub fn effects(Declared { program, request }: Declared, meanings: &mut Meanings) -> Effects {
    let (mut effects, scope) = (Effects { parts: meanings.parts.clone(), ..Effects::default() }, Scope::of(request));
    walk(&request.flow, &mut |step, steps| {
        let (once, digest, span) = (once_on(steps), meanings.steps[&step.id], step.span);
        let effect = Effect {
            step: step.id,
            rules: Vec::new(),
            target: step.id.into(),
            state: None,
            digest,
            level: None,
            is_counted: true,
            once: once.map(|it| it.id),
            parts: None,
            value: 0,
            kind: None,
            way: way(step, steps, meanings),
            span,
        };
        // A fold that is made twice does more than one that is made once.
        let earlier = steps.iter().filter(|it| meanings.steps[&it.0.id] == digest).count();
        let other =
            |target, state| Effect { target, state, digest: node("", [digest, earlier as u64]), ..effect.clone() };
        let name_of = |state| text(program.first_name_of_state(state));
        match &step.op {
            Op::Once { .. } => effects.onces.push(effect),
            Op::Call { service, .. } => {
                let name = &program.services[*service].name;
                effects.calls.entry(name.clone()).or_default().push(Call { digest, span });
                effects.others.push(other(text(name), None));
            }
            _ if !is_reached(steps, meanings) => {}
            Op::Fold { state, .. } | Op::Take { state, .. } => {
                effects.others.push(other(name_of(*state), Some(name_of(*state))));
            }
            Op::Commit { holds } => effects.others.extend(steps.iter().filter_map(|(step, _)| match step.op {
                Op::Take { state, name, .. } | Op::Seal { state, name, .. } => {
                    holds.iter().any(|it| it.0.name == name).then(|| other(name_of(state), Some(name_of(state))))
                }
                _ => None,
            })),
            Op::Merge(merge) => {
                let parts = Some(Parts::of(program, &scope, merge, once.map(|it| &it.op), meanings));
                let facts = meanings.merges[&step.id].clone();
                effects.merges.push(Effect { parts, ..effect.of_merge(program, merge, &facts, digest) });
                effects.facts.push((merge.clone(), facts));
            }
            _ => {}
        }
    });
    note_failures(&request.flow, &mut Vec::new(), meanings, &mut effects.failures);
    effects
}

/// Adds the failures of a flow, to which these steps lead.
fn note_failures<'a>(
    flow: &'a Flow,
    steps: &mut Vec<(&'a Step, Option<usize>)>,
    meanings: &mut Meanings,
    all: &mut Vec<Failure>,
) {
    // A request is refused whichever runtime error comes first, so only tests lead to a failure.
    let failure = |digest, span, steps: &Steps, meanings: &Meanings| {
        let passed = steps.iter().map(|it| way_out(it, meanings)).collect();
        let way = Way { guards: turns(steps, false, meanings), passed, forks: forks(steps, meanings) };
        Failure { digest, once: once_on(steps).map(|it| it.id), way, span }
    };
    if !is_reached(steps, meanings) {
        return;
    }
    let before = steps.len();
    for step in &flow.steps {
        let own = risks(&[steps, &[(step, None)][..]].concat(), steps.len(), meanings);
        all.extend(own.into_iter().map(|(digest, span)| failure(Some(digest), span, steps, meanings)));
        for (index, arm) in step.arms.iter().enumerate() {
            steps.push((step, Some(index)));
            note_failures(&arm.flow, steps, meanings, all);
            steps.pop();
        }
        steps.push((step, None));
    }
    match &flow.end {
        End::Error { span, .. } => all.push(failure(None, *span, steps, meanings)),
        End::Reply { body, .. } => {
            let risks = meanings.risks_of(body).into_iter();
            all.extend(risks.map(|risk| failure(Some(risk.digest), risk.span, steps, meanings)));
        }
        End::Done { .. } => {}
    }
    steps.truncate(before);
}

/// Whether no step on the way is known to turn every repeat from its arm.
fn is_reached(steps: &Steps, meanings: &Meanings) -> bool {
    steps.iter().all(|(step, arm)| arm.is_none() || meanings.verdict(step) != Some(false))
}

fn way(effect: &Step, steps: &Steps, meanings: &Meanings) -> Way {
    let all = [steps, &[(effect, None)]].concat();
    let all_risks = all.iter().flat_map(|it| &meanings.risks[&it.0.id]).map(|it| it.digest);
    Way {
        guards: guards(effect, steps, meanings).into_iter().chain(risks(&all, 0, meanings)).collect(),
        passed: steps.iter().map(|passed| way_out(passed, meanings)).chain(all_risks).collect(),
        forks: forks(steps, meanings),
    }
}

fn forks(steps: &Steps, meanings: &Meanings) -> BTreeMap<u64, u64> {
    let with_arms = steps.iter().rev().filter(|it| !it.0.arms.is_empty());
    with_arms.map(|it| (meanings.test_of(it.0).0, way_out(it, meanings))).collect()
}

/// The steps on the way that can turn an event aside. A wait counts only before a `once`, whose stored answer it can withhold.
pub fn guards(effect: &Step, steps: &Steps, meanings: &Meanings) -> Guards {
    turns(steps, matches!(effect.op, Op::Once { .. }), meanings)
}

fn turns(steps: &Steps, counts_waits: bool, meanings: &Meanings) -> Guards {
    let turns = steps.iter().filter(|&&(step, arm)| match step.op {
        Op::If { .. } | Op::Narrow { .. } => meanings.verdict(step) != Some(arm.is_some()),
        _ => !step.arms.is_empty() || step.op.waits_for_data() && counts_waits,
    });
    turns.map(|turn| (way_out(turn, meanings), turn.0.span)).collect()
}

fn way_out(&(step, arm): &(&Step, Option<usize>), meanings: &Meanings) -> u64 {
    let (test, is_negated) = meanings.test_of(step);
    let arm = if is_negated { arm.xor(Some(0)) } else { arm };
    node(&format!("{:?}", arm.map(|it| &step.arms[it].outcome)), [test])
}

/// The runtime errors that can end an event in these steps, from the `first` on.
fn risks(steps: &Steps, first: usize, meanings: &Meanings) -> Guards {
    let (mut tests, mut guards) = (Vec::new(), Guards::new());
    for (index, &(step, arm)) in steps.iter().enumerate() {
        let counts = |divisor: Option<u64>| index >= first && divisor.is_none_or(|it| !excludes_zero(it, &tests));
        guards.extend(meanings.risks[&step.id].iter().filter(|it| counts(it.divisor)).map(|it| (it.digest, it.span)));
        tests.push((meanings.steps[&step.id], arm.is_some()));
    }
    guards
}

/// The digest of the lattice at the end of a merge's path.
pub fn target_of(program: &Program, merge: &Merge) -> u64 {
    let part = |it: &PathPart| if let PathPart::Field(index) = it { *index as u64 } else { text("entry") };
    node(program.first_name_of_state(merge.state), merge.path.iter().map(part))
}

/// What tells a merge's fact from the others at its place: the identity of an increment, or the element of a set.
pub fn identity_of<'m>(program: &Program, merge: &'m Merge) -> Option<&'m Expr> {
    merge.identity.as_ref().or(is_into_set(program, merge).then_some(&merge.value))
}

pub fn is_into_set(program: &Program, merge: &Merge) -> bool {
    let StateKind::Lattice { lattice, .. } = &program.states[merge.state].kind else { return false };
    matches!(merge.path.iter().fold(lattice, Lattice::descend), Lattice::Set(_))
}
