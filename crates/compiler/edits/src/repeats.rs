//! A request may be tried under one version and repeated under the other. It must still take effect once.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{
    ExprKind, Lattice, Merge, Op, PathPart, Program, Request, Segment, Span, StateKind, Step, StepId, Type,
};
use becalm_syntax::Diagnostic;

use crate::meaning::{Meanings, node, text};
use crate::{Edition, once_on, walk};

const OR_ACCEPT: &str = "or, if no client will repeat a request from before this edit, give `--accept-repeats`";

/// A step whose repeat is harmless only if it is the same: a `once`, an increment, or a merge into a set.
struct Effect {
    /// The lattice that it merges into, or the id of the `once`.
    target: u64,
    digest: u64,
    /// Whether it is a `once` or an increment.
    is_counted: bool,
    /// The `once` that it follows.
    once: Option<StepId>,
    /// Whether no workflow but one can bring it about, if it follows a `once`.
    is_own: bool,
    /// The number of its type of identity, if its state has several.
    kind: Option<i64>,
    /// The steps on the way that can turn an event aside, each with the way out that leads here.
    guards: BTreeMap<u64, Span>,
    span: Span,
}

/// What a request does that a repeat could do again.
#[derive(Default)]
struct Effects {
    onces: Vec<Effect>,
    merges: Vec<Effect>,
    /// The calls to each service, in the order that numbers their idempotency keys.
    calls: BTreeMap<String, Vec<Span>>,
}

/// Answers are stored under a request's name, so another request cannot have the route of one that has any.
pub fn taken_routes(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let has_once = |request: &&Request| request.flow.all_steps().iter().any(|it| matches!(it.op, Op::Once { .. }));
    let taken = old.program.requests.iter().filter(has_once).filter_map(|before| {
        let name = old.program.first_name_of_request(before);
        let is_usurper = |it: &&Request| same_route(before, it) && new.program.first_name_of_request(it) != name;
        let error = Diagnostic::new(
            format!("this route was that of the request `{name}`"),
            new.program.requests.iter().find(is_usurper)?.span,
            "",
        );
        let error = error.explain(
            "Its answers are stored under that name, so a repeat would run, and make its calls, a second time.",
        );
        Some(error.hint(format!("write `was {name}` after this request's name, or give it another path")))
    });
    taken.collect()
}

pub fn same_route(one: &Request, other: &Request) -> bool {
    let literal =
        |segment: &Segment| if let Segment::Literal(literal) = segment { Some(literal.clone()) } else { None };
    one.method == other.method && one.path.iter().map(literal).eq(other.path.iter().map(literal))
}

pub fn hazards(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let (mut old_meanings, mut new_meanings, mut errors) =
        (Meanings::simplifying(old.program), Meanings::simplifying(new.program), Vec::new());
    for request in &old.program.requests {
        let name = old.program.first_name_of_request(request);
        let is_heir = |it: &&Request| new.program.first_name_of_request(it) == name || same_route(request, it);
        let known = BTreeSet::from_iter(request.params.iter().map(|&id| old.program.first_name_of_param(id)));
        old_meanings.request(request, |_| false);
        let before = effects(old.program, request, &mut old_meanings);
        for heir in new.program.requests.iter().filter(is_heir) {
            let is_optional = |id: usize| matches!(new.program.variables[id].ty, Type::Option(_));
            new_meanings.request(heir, |id| is_optional(id) && !known.contains(new.program.first_name_of_param(id)));
            let after = effects(new.program, heir, &mut new_meanings);
            errors.extend(
                changed_merges(&before, &after)
                    .chain(changed_ways(&before, &after))
                    .chain(renumbered_calls(&before, &after)),
            );
        }
    }
    errors
}

fn changed_merges<'a>(before: &'a Effects, after: &'a Effects) -> impl Iterator<Item = Diagnostic> + 'a {
    let lacks = |effects: &Effects, merge: &Effect| effects.merges.iter().all(|it| it.digest != merge.digest);
    let replaces = move |new: &Effect, old: &Effect| {
        let is_protected = old.once.is_some() && old.once == new.once && old.is_own && new.is_own;
        old.target == new.target && lacks(after, old) && !is_protected
    };
    let changed =
        after.merges.iter().filter(move |new| lacks(before, new) && before.merges.iter().any(|old| replaces(new, old)));
    changed.map(|merge| {
        if before.merges.iter().any(|old| old.target == merge.target && old.kind != merge.kind) {
            let title = "a repeat of this request could be counted twice";
            return Diagnostic::new(title, merge.span, "its identity would be stored in another way")
                .explain("Identities are stored with the number of their type, and this state has gained or lost a type of identity.")
                .hint(format!("give each `by` of this state a type that it had, as in `by \"refund/{{id}}\"` for a text, and keep one of each; {OR_ACCEPT}"));
        }
        let (title, why) = match merge.is_counted {
            true => (
                "a repeat of this request could be counted twice",
                "A counter knows a repeat by its key, identity and amount.",
            ),
            false => ("a repeat of this request could leave a second element", "A set knows a repeat only by its being the same element."),
        };
        Diagnostic::new(title, merge.span, "the old version merges something else for the same request")
            .explain(why)
            .hint(format!("declare a new request, with another name and path; or write `was` after a parameter's new name; {OR_ACCEPT}"))
    })
}

fn changed_ways(before: &Effects, after: &Effects) -> Option<Diagnostic> {
    let counted = |effects: &'_ Effects| {
        effects.onces.len() + effects.merges.iter().filter(|it| it.is_counted && it.once.is_none()).count()
    };
    // With one such step, a repeat that goes another way does nothing. With more, it may do another of them.
    let has_choice = counted(before) > 1 || counted(after) > 1;
    let increments = after.merges.iter().filter(|it| has_choice && it.is_counted && it.once.is_none());
    after.onces.iter().chain(increments).find_map(|new| {
        let is_same = |old: &&Effect| old.target == new.target && old.digest == new.digest;
        let olds = Vec::from_iter(before.onces.iter().chain(&before.merges).filter(is_same));
        let added =
            |old: &Effect| new.guards.iter().find(|(guard, _)| !old.guards.contains_key(guard)).map(|(_, span)| *span);
        let is_kept = |old: &&Effect| added(old).is_none() && (!has_choice || old.guards.len() == new.guards.len());
        let span = added(olds.first().filter(|_| !olds.iter().any(is_kept))?).unwrap_or(new.span);
        let error = Diagnostic::new(
            "a repeat of this request could go another way than its first try",
            span,
            "this is not as it was",
        )
        .explain("It could be refused after it has taken effect, or take effect in a second way.")
        .hint(format!("put the new test after the `once`; {OR_ACCEPT}"));
        Some(if span == new.span {
            error
        } else {
            error.also(new.span, "and it decides whether the request comes here")
        })
    })
}

fn renumbered_calls<'a>(before: &'a Effects, after: &'a Effects) -> impl Iterator<Item = Diagnostic> + 'a {
    after.calls.iter().filter_map(|(service, calls)| {
        let count = before.calls.get(service).map(Vec::len).filter(|&count| count != calls.len())?;
        let title = format!("this request had {count} of these calls to `{service}`, and now has {}", calls.len());
        let error = Diagnostic::new(title, *calls.last()?, "").explain(
            "A call's idempotency key follows from its place among them. A workflow that runs again after a forced recovery could be given another call's response.",
        );
        Some(error.hint(format!("declare a second service for a new call; {OR_ACCEPT}")))
    })
}

fn effects(program: &Program, request: &Request, meanings: &mut Meanings) -> Effects {
    let mut effects = Effects::default();
    walk(&request.flow, &mut |step, way| {
        let turns = way.iter().filter(|(step, _)| !step.arms.is_empty() || step.op.waits_for_data());
        let turns = turns.filter(|(step, arm)| arm.is_some() || !meanings.never_turns(step));
        let guard = |&(step, arm): &(&Step, Option<usize>)| {
            (node(&format!("{:?}", arm.map(|it| &step.arms[it].outcome)), [meanings.steps[&step.id]]), step.span)
        };
        let (guards, once, digest) = (turns.map(guard).collect(), once_on(way), meanings.steps[&step.id]);
        let (target, span) = (step.id.into(), step.span);
        let effect = Effect {
            target,
            digest,
            is_counted: true,
            once: once.map(|it| it.id),
            is_own: true,
            kind: None,
            guards,
            span,
        };
        match &step.op {
            Op::Once { .. } => effects.onces.push(effect),
            Op::Call { service, .. } => {
                effects.calls.entry(program.services[*service].name.clone()).or_default().push(span)
            }
            Op::Merge(merge) if merge.identity.is_some() || is_into_set(program, merge) => {
                let fields = merge
                    .path
                    .iter()
                    .map(|it| if let PathPart::Field(index) = it { *index as u64 } else { text("entry") });
                let (target, is_counted) =
                    (node(program.first_name_of_state(merge.state), fields), merge.identity.is_some());
                let is_own = !is_counted || once.is_some_and(|once| has_all_of(merge, &once.op, meanings));
                effects.merges.push(Effect { target, is_counted, is_own, kind: kind_of_identity(merge), ..effect });
            }
            _ => {}
        }
    });
    effects
}

fn kind_of_identity(merge: &Merge) -> Option<i64> {
    let identity = merge.identity.as_ref()?;
    let ExprKind::Record(parts) = &identity.kind else { return None };
    // The compiler has written this record, so its parts have no places of their own.
    if let ExprKind::Int(kind) = parts.first().filter(|it| it.span == identity.span)?.kind { Some(kind) } else { None }
}

fn is_into_set(program: &Program, merge: &Merge) -> bool {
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
