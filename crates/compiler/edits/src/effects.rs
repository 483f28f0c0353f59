//! What a request does that a repeat could do again, as digests by which two versions are compared.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Clause, ExprKind, Lattice, Merge, Op, PathPart, Program, Span, StateKind, Step, StepId, Type};

use crate::identities::kind_of_identity;
use crate::knowledge::excludes_zero;
use crate::meaning::{Facts, Meanings, node, text};
use crate::requests::Declared;
use crate::{derived, once_on, walk};

/// A step that changes something, such as a `once` or a merge.
#[derive(Clone)]
pub struct Effect {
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
    /// Whether no workflow but one can bring it about, if it follows a `once`.
    pub is_own: bool,
    /// The number of its type of identity, if its state has several.
    pub kind: Option<i64>,
    pub guards: Guards,
    /// The digests of its guards, and of the other steps on the way and the other risks of its own.
    pub passed: BTreeSet<u64>,
    pub span: Span,
}

/// What decides whether a merge into a `Max`, a `Min` or a `Flag` is made, or sets something off.
#[derive(Clone, Copy, PartialEq)]
pub struct Level {
    /// This covers the clauses. It covers the value too if that is a `Bool`, or a rule watches it.
    digest: u64,
    pub has_loop: bool,
}

impl Level {
    fn of(merge: &Merge, facts: &Facts, is_watched: bool) -> Level {
        let value = (is_watched || merge.value.ty == Type::Bool).then_some(facts.fact);
        let has_loop = merge.clauses.iter().any(|it| matches!(it, Clause::Each(..) | Clause::EachEntry(..)));
        Level { digest: node("", value.into_iter().chain([facts.choice()])), has_loop }
    }
}

/// What can keep an event from an effect: steps on the way, each with the way out that leads there, and runtime errors.
pub type Guards = BTreeMap<u64, Span>;

/// What a request does that a repeat could do again.
#[derive(Default)]
pub struct Effects {
    pub onces: Vec<Effect>,
    pub merges: Vec<Effect>,
    /// Each fold, take and call, which is known only by what it acts on.
    others: Vec<Effect>,
    /// What each of the request's own merges stores, and the known [`Meanings::parts`] of that.
    facts: Vec<(Merge, Facts)>,
    parts: BTreeMap<(u64, u64), u64>,
    /// Each state that any request or rule of the version looks at.
    pub states_in_use: BTreeSet<u64>,
    /// The calls to each service, in the order that numbers their idempotency keys.
    pub calls: BTreeMap<String, Vec<Call>>,
}

pub struct Call {
    pub digest: u64,
    pub span: Span,
}

impl Effect {
    /// The effect of a merge of these facts that is on the same way. `digest` stands for them in a set or a counter.
    fn of_merge(self, program: &Program, merge: &Merge, facts: &Facts, digest: u64) -> Effect {
        let fields =
            merge.path.iter().map(|it| if let PathPart::Field(index) = it { *index as u64 } else { text("entry") });
        let (target, is_counted) = (node(program.first_name_of_state(merge.state), fields), merge.identity.is_some());
        let level = (!is_counted && !is_into_set(program, merge)).then(|| Level::of(merge, facts, false));
        let digest = if level.is_some() { node("", [target, facts.place()]) } else { digest };
        let state = Some(text(program.first_name_of_state(merge.state)));
        Effect { target, state, digest, level, is_counted, kind: kind_of_identity(merge), ..self }
    }

    pub fn has_guards_of(&self, other: &Effect) -> bool {
        other.guards.keys().all(|guard| self.passed.contains(guard))
    }
}

impl Effects {
    /// Adds the merges that the rules of `program` make because of those of this `version`.
    pub fn follow_rules(&mut self, version: &Program, program: &Program, meanings: &mut Meanings) {
        for (index, (merge, facts)) in self.facts.iter().enumerate() {
            let all = derived::by_rules(program, meanings, (version, merge), facts, &self.parts);
            if let Some(level) = &mut self.merges[index].level {
                *level = Level::of(merge, facts, !all.is_empty());
            }
            for (merge, derived) in all {
                let source = self.merges[index].clone();
                let digest = if source.level.is_some() { derived.fact } else { derived.digest };
                self.merges.push(source.of_merge(program, merge, &derived, digest));
            }
        }
    }

    /// The request's own merges that a repeat under the `other` version can meet, and would not make alike.
    pub fn merges_unlike(&self, other: &Effects) -> Vec<&Effect> {
        let whole = |it: &Effect| (it.target, it.digest, it.level);
        let is_made = |own: &Effect| other.merges.iter().any(|it| whole(it) == whole(own));
        self.merges[..self.facts.len()].iter().filter(|it| !other.has_once_of(it) && !is_made(it)).collect()
    }

    /// The effects that the `other` version has nowhere.
    pub fn lacking_in(&self, other: &Effects) -> Vec<&Effect> {
        let is_new_once = |own: &&Effect| other.onces.iter().all(|it| it.target != own.target);
        let is_unmatched = |own: &&Effect| {
            other.merges.iter().chain(&other.others).all(|it| (it.target, it.digest) != (own.target, own.digest))
        };
        let steps = self.merges.iter().chain(&self.others).filter(is_unmatched);
        steps.chain(self.onces.iter().filter(is_new_once)).collect()
    }

    /// Whether this version has the `once` that a merge of the other follows.
    pub fn has_once_of(&self, merge: &Effect) -> bool {
        self.onces.iter().any(|it| Some(it.target) == merge.once.map(u64::from))
    }

    /// The steps that a repeat under the `other` version can meet. Those after a `once` that both have are not among them,
    /// unless the other version does the very same without that `once`.
    pub fn repeated_by(&self, other: &Effects) -> Vec<&Effect> {
        let has_left = |own: &Effect| {
            let is_bare = |version: &Effects, beside: &Effects| {
                version
                    .merges
                    .iter()
                    .any(|it| (it.target, it.digest) == (own.target, own.digest) && !beside.has_once_of(it))
            };
            is_bare(other, self) && !is_bare(self, other)
        };
        self.onces.iter().chain(&self.merges).filter(|it| !other.has_once_of(it) || has_left(it)).collect()
    }
}

pub fn effects(Declared { program, request }: Declared, meanings: &mut Meanings) -> Effects {
    let mut effects =
        Effects { parts: meanings.parts.clone(), states_in_use: states_in_use(program), ..Effects::default() };
    walk(&request.flow, &mut |step, way| {
        let (once, digest, span) = (once_on(way), meanings.steps[&step.id], step.span);
        let effect = Effect {
            target: step.id.into(),
            state: None,
            digest,
            level: None,
            is_counted: true,
            once: once.map(|it| it.id),
            is_own: true,
            kind: None,
            guards: guards(step, way, meanings).into_iter().chain(risks(step, way, meanings)).collect(),
            passed: way
                .iter()
                .map(|passed| way_out(passed, meanings))
                .chain(
                    way.iter().map(|it| it.0).chain([step]).flat_map(|it| &meanings.risks[&it.id]).map(|it| it.digest),
                )
                .collect(),
            span,
        };
        let is_reached = way.iter().all(|(step, arm)| arm.is_none() || meanings.verdict(step) != Some(false));
        match &step.op {
            Op::Once { .. } => effects.onces.push(effect),
            Op::Call { service, .. } => {
                let name = &program.services[*service].name;
                effects.calls.entry(name.clone()).or_default().push(Call { digest, span });
                effects.others.push(Effect { target: text(name), digest: text("call"), ..effect });
            }
            Op::Fold { state, .. } | Op::Take { state, .. } => {
                let target = text(program.first_name_of_state(*state));
                effects.others.push(Effect { target, state: Some(target), digest: text("change"), ..effect });
            }
            Op::Merge(merge) if is_reached => {
                let is_own = merge.identity.is_none() || once.is_some_and(|once| has_all_of(merge, &once.op, meanings));
                let facts = meanings.merges[&step.id].clone();
                effects.merges.push(Effect { is_own, ..effect.of_merge(program, merge, &facts, digest) });
                effects.facts.push((merge.clone(), facts));
            }
            _ => {}
        }
    });
    effects
}

/// The steps on the way that can turn an event aside. A wait counts only before a `once`, whose stored answer it can withhold.
pub fn guards(effect: &Step, way: &[(&Step, Option<usize>)], meanings: &Meanings) -> Guards {
    let turns = way.iter().filter(|&&(step, arm)| match step.op {
        Op::If { .. } | Op::Narrow { .. } => meanings.verdict(step) != Some(arm.is_some()),
        _ => !step.arms.is_empty() || step.op.waits_for_data() && matches!(effect.op, Op::Once { .. }),
    });
    turns.map(|turn| (way_out(turn, meanings), turn.0.span)).collect()
}

fn way_out(&(step, arm): &(&Step, Option<usize>), meanings: &Meanings) -> u64 {
    node(&format!("{:?}", arm.map(|it| &step.arms[it].outcome)), [meanings.steps[&step.id]])
}

/// The runtime errors that can end an event before an effect. Of the effect's own only divisions count, so that any edit may
/// give a `Max` a sum in place of a number.
fn risks(effect: &Step, way: &[(&Step, Option<usize>)], meanings: &Meanings) -> Guards {
    let (mut tests, mut guards) = (Vec::new(), Guards::new());
    for &(step, arm) in way.iter().chain([&(effect, None)]) {
        let counts = |divisor: Option<u64>| divisor.map_or(step.id != effect.id, |it| !excludes_zero(it, &tests));
        guards.extend(meanings.risks[&step.id].iter().filter(|it| counts(it.divisor)).map(|it| (it.digest, it.span)));
        tests.push((meanings.steps[&step.id], arm.is_some()));
    }
    guards
}

pub fn is_into_set(program: &Program, merge: &Merge) -> bool {
    let StateKind::Lattice { lattice, .. } = &program.states[merge.state].kind else { return false };
    matches!(merge.path.iter().fold(lattice, Lattice::descend), Lattice::Set(_))
}

/// Whether an increment's key and identity have the key and every part of the identity of a `once`.
fn has_all_of(merge: &Merge, once: &Op, meanings: &mut Meanings) -> bool {
    let mut pending =
        Vec::from_iter(becalm_ir::entry_keys(&merge.path).chain(&merge.identity).chain([&merge.key.value]));
    let mut parts = BTreeSet::new();
    while let Some(part) = pending.pop() {
        parts.insert(meanings.expr(part));
        if matches!(part.kind, ExprKind::Record(_) | ExprKind::Variant(..) | ExprKind::List(_) | ExprKind::Format(_)) {
            pending.extend(part.children());
        }
    }
    once.expressions().into_iter().all(|part| part.variables().next().is_none() || parts.contains(&meanings.expr(part)))
}

fn states_in_use(program: &Program) -> BTreeSet<u64> {
    let looked_at = |step: &Step| match step.op {
        Op::Read { state, .. } | Op::Close { state, .. } | Op::Seal { state, .. } => Some(state),
        Op::Take { state, .. } | Op::Fold { state, .. } => Some(state),
        _ => None,
    };
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let states = steps.filter_map(looked_at).chain(program.rules.iter().map(|rule| rule.state));
    states.map(|state| text(program.first_name_of_state(state))).collect()
}
