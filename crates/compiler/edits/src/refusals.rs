//! Puts into words each clause of the old version that the new one does not cover.

use std::collections::BTreeSet;

use becalm_ir::{Op, Program, Role, Span, State, StateId, StateKind};
use becalm_syntax::Diagnostic;

use crate::Edition;
use crate::clauses::{Bound, Clause, Topic};
use crate::tokens::IMPERSONATION;

const MISREAD: &str = "Stored values do not carry their types or their names, so this version would misread them.";
const NEW_STATE: &str = "put it back, and declare a new state for the new kind of data";
const RUNS_TWICE: &str =
    "A repeat of an earlier request would look new: it would run, and make its calls, a second time.";
const STILL_ERASING: &str =
    "A replica may still have the bytes of a key that was erased, and only this makes it delete them in time.";
const NEW_REQUEST: &str = "put it back; or declare a new request with another name and path, and retire this one";

/// No folder still has the clauses of a bygone version's workflows, and a build leaves those workflows to that version.
pub fn uncovered(old: &Edition, new: &Edition, is_bygone: bool) -> Vec<Diagnostic> {
    let subjects = BTreeSet::from_iter(new.clauses.iter().map(|it| &it.subject));
    let retired = BTreeSet::from_iter(new.clauses.iter().filter(|it| it.bound == Bound::Retired).map(|it| &it.subject));
    let is_covered = |was: &Clause| match (new.clause_like(was), was.bound) {
        _ if retired.contains(&was.subject) || is_bygone && parts(&was.subject).0 == "workflow" => true,
        (Some(now), Bound::AtLeast) => now.value >= was.value,
        (Some(now), _) => now.value == was.value,
        (None, bound) => bound == Bound::WhileUsed && !subjects.contains(&was.subject),
    };
    let mut errors = Vec::new();
    for clauses in old.clauses.chunk_by(|one, other| one.subject == other.subject) {
        let lost = Vec::from_iter(clauses.iter().filter(|it| !is_covered(it)));
        let changes = Vec::from_iter(lost.iter().filter_map(|was| Some(changed(was, new.clause_like(was)?, new))));
        // What is missing follows from what has changed, and a missing field's type from the missing field.
        let missing =
            lost.iter().min_by_key(|it| (matches!(it.topic, Topic::Type | Topic::Fields { .. }), it.aspect.len()));
        errors.extend(missing.filter(|_| changes.is_empty()).map(|was| match subjects.contains(&was.subject) {
            true => removed(was, old, new),
            false => gone(was, old, new),
        }));
        errors.extend(changes);
    }
    errors
}

/// A new role joins the nodes of a role that has as many replicas, and has Raft groups if it needs them.
pub fn new_roles(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let (known, added) = new.program.roles.split_at(old.program.roles.len());
    let has_groups = |role: &Role| {
        new.clauses
            .iter()
            .any(|it| matches!(it.topic, Topic::Groups) && parts(&it.subject).1 == role.name && it.value == 1)
    };
    let refusal = |role: &Role| {
        let error = Diagnostic::new(format!("role `{}` is new, and no nodes can take it", role.name), role.span, "");
        Some(match known.first() {
            None => {
                error.explain("The cluster has only gateways.").hint("it has no data either, so set up a new cluster")
            }
            Some(first) if known.iter().all(|it| it.replicas != role.replicas) => error
                .explain("A new role joins the nodes of a role that has as many replicas.")
                .hint(format!("write `replicas {}`", first.replicas)),
            _ if has_groups(role) && !known.iter().any(|it| it.replicas == role.replicas && has_groups(it)) => error
                .explain("A new role joins the nodes of a role that has as many replicas, and none has Raft groups.")
                .hint("give it no `once`, `Bounded`, `Ordered` or expiry"),
            _ => return None,
        })
    };
    added.iter().filter_map(refusal).collect()
}

/// A state with a `limit` raises the budget of the whole program, and stored values and repeats may need all of that.
pub fn lowered_budget(old: &Program, new: &Program) -> Option<Diagnostic> {
    let is_cause = |&id: &StateId| {
        let State { kind, role, .. } = &old.states[id];
        matches!(kind, StateKind::Lattice { limit: Some(_), .. }) && old.roles[*role].replicas > new.budget_factor()
    };
    let name = old.first_name_of_state((0..old.states.len()).find(is_cause)?);
    let span = new.history.retired.iter().find(|it| it.name == name).map(|it| it.span).unwrap_or_default();
    let error = Diagnostic::new(format!("the budget would fall without state `{name}`"), span, "its `limit` raises it")
        .explain("A repeat of a request that has taken effect, or a fold of a stored value, could then get 422.");
    Some(error.hint("keep its declaration; no request needs to use it"))
}

/// The kind and the name of a subject.
fn parts(subject: &str) -> (&str, &str) {
    let (kind, name) = subject.split_once(' ').expect("a subject has two words");
    (kind, name.trim_matches('`'))
}

/// Where the new version declares a subject, or else its start.
pub fn span_of(subject: &str, new: &Edition) -> Span {
    let (program, (kind, name)) = (new.program, parts(subject));
    let state = (0..program.states.len()).find(|&id| kind == "state" && program.first_name_of_state(id) == name);
    let declared =
        state.map(|id| program.states[id].span).or(new.request(name).filter(|_| kind == "request").map(|it| it.span));
    declared.or_else(|| Some(new.clauses.iter().find(|it| it.subject == subject)?.span)).unwrap_or_default()
}

/// The new version has no clause with this subject.
fn gone(was: &Clause, old: &Edition, new: &Edition) -> Diagnostic {
    let (subject, (kind, name)) = (&was.subject, parts(&was.subject));
    if let Some(request) = new.request(name).filter(|_| kind == "request" && was.bound != Bound::Retired) {
        let error = Diagnostic::new(format!("{subject} has lost its `once`"), request.span, "its answers are stored");
        return error.explain(RUNS_TWICE).hint(NEW_REQUEST);
    }
    let is_newcomer = |it: &&Clause| {
        parts(&it.subject).0 == kind
            && it.bound != Bound::Retired
            && old.clauses.iter().all(|old| old.subject != it.subject)
    };
    let (span, label) = match new.clauses.iter().find(is_newcomer) {
        Some(newcomer) => (span_of(&newcomer.subject, new), "is this its new name?"),
        None => (Span::default(), "this program lacks it"),
    };
    let error = Diagnostic::new(format!("{subject} is gone, but its data is not"), span, label);
    let error = error.explain("Something else could take its name later, and would then find that data.");
    error.hint(match (kind, was.bound) {
        (_, Bound::Retired) => format!("keep the line `retired {kind} {name}` for good"),
        ("role", _) => format!("a role cannot be removed: put it back, or write `was {name}` after its new name"),
        _ => format!(
            "add the line `retired {kind} {name}`; or, if you have renamed it, write `was {name}` after its new name"
        ),
    })
}

/// The new version has this clause's subject, but not the clause.
fn removed(was: &Clause, old: &Edition, new: &Edition) -> Diagnostic {
    let (Clause { subject, aspect, spelt, .. }, span) = (was, span_of(&was.subject, new));
    let newcomer = |is_alike: fn(&Topic) -> bool| {
        let is_new = |it: &&Clause| it.subject == *subject && is_alike(&it.topic) && old.clause_like(it).is_none();
        new.clauses.iter().find(is_new).map_or(span, |it| it.span)
    };
    match was.topic {
        Topic::Retired => Diagnostic::new(format!("{subject} has been retired"), span, "this would find its old data")
            .hint(format!("choose another name, and keep the line `retired {}`", subject.replace('`', ""))),
        Topic::Rule => {
            let title = format!("a rule from `{spelt}` into {subject} was changed or removed");
            Diagnostic::new(title, newcomer(|it| matches!(it, Topic::Rule)), "")
                .explain("What the old rule has derived would stay, so the state would depend on when each fact had arrived.")
                .hint(format!("put the rule back; or derive a state with a new name, and write `retired {}`", subject.replace('`', "")))
        }
        Topic::Once => {
            let title = format!("a `once` of {subject} was removed, or moved to another role");
            Diagnostic::new(title, newcomer(|it| matches!(it, Topic::Once)), "").explain(RUNS_TWICE).hint(NEW_REQUEST)
        }
        Topic::Erasure => Diagnostic::new(format!("{subject} has lost its last `erase`"), span, "")
            .explain(STILL_ERASING)
            .hint("keep a request that erases, behind a token if nobody is to use it"),
        Topic::ErasedState => Diagnostic::new(format!("{spelt} would no longer be erased"), span_of(spelt, new), "")
            .explain(STILL_ERASING)
            .hint(crate::expiry::KEEP_THE_STATE),
        Topic::Users => Diagnostic::new(format!("{subject} no longer takes its user from a signed token"), span, "")
            .explain(IMPERSONATION)
            .hint(NEW_REQUEST),
        Topic::ExpiryDecider => Diagnostic::new(format!("{subject} has lost its expiry"), span, "")
            .explain("Its replicas would not know which group to ask about a key that expiry has frozen.")
            .hint("write `expires after 100 years` instead"),
        Topic::Decider => Diagnostic::new(format!("nothing seals {subject} any more"), span, "")
            .explain("Its replicas would not know which group to ask about a key that is frozen.")
            .hint("keep a request that seals it, behind a token if nobody is to use it"),
        _ => Diagnostic::new(format!("{aspect} is gone"), span, format!("stored values may have `{spelt}`"))
            .explain(MISREAD)
            .hint(format!("put `{spelt}` back in its place; nothing needs to use it")),
    }
}

fn changed(was: &Clause, now: &Clause, new: &Edition) -> Diagnostic {
    let (subject, aspect) = (&was.subject, &was.aspect);
    let error = |title: String| {
        let label = if was.spelt.is_empty() {
            String::new()
        } else {
            format!("was `{}`, and is now `{}`", was.spelt, now.spelt)
        };
        Diagnostic::new(title, now.span, label)
    };
    let instead = match parts(subject).0 {
        "request" => NEW_REQUEST,
        "role" => "put it back: a role keeps its type of key",
        "workflow" => "put it back, or give the enum a new name",
        _ => NEW_STATE,
    };
    match (&was.topic, &now.topic) {
        (Topic::Fields { fields: before, .. }, Topic::Fields { fields, can_grow }) => {
            changed_fields(now, before, fields, can_grow.then_some(()).ok_or(instead))
        }
        (Topic::Place, _) => error(format!("{subject} has moved among the roles"))
            .explain("Shards and journals know a role by its place.")
            .hint("keep the roles in their first order, and declare new ones after them"),
        (Topic::Replicas, _) => error(format!("{subject} has another number of replicas"))
            .explain("A majority of the new replicas need not have what a majority of the old ones acknowledged.")
            .hint("put the number back"),
        (Topic::Groups, _) => changed_groups(now, new),
        (Topic::Home, _) => error(format!("{subject} is at another role"))
            .explain("Its data is in the shards of the role that it had.")
            .hint("put it back, and declare a new state at the other role; a rule can copy a lattice there"),
        (Topic::HasLimit, _) if now.value == 0 => error(format!("{subject} has lost its limit"))
            .explain("Workflows in flight may have reserved places under it.")
            .hint("raise the limit instead"),
        (Topic::HasLimit, _) => error(format!("{subject} has gained a limit"))
            .explain("Its keys may already hold any number of facts, so the limit would not bound them.")
            .hint("declare a new state with the limit"),
        (Topic::Limit, _) => error(format!("the limit of {subject} is lower than {}", was.value))
            .explain("Its keys may already hold that many facts, so the limit would not bound them.")
            .hint(format!("write `limit {}` or more", was.value)),
        (Topic::Initial, _) => error(format!("{subject} has another initial value"))
            .explain(
                "Every key that has never been folded would change its value, and differ from one version to the next.",
            )
            .hint("put it back, and apply the new value where the state is read or folded"),
        (Topic::ExpiryDecider, _) | (_, Topic::ExpiryDecider) => error(format!("{subject} is decided by another role"))
            .explain("Two groups could each seal or expire the same key.")
            .hint("keep the role that has decided its seals or its expiry so far"),
        (Topic::Decider, _) => error(format!("the seals of {subject} are decided by another group"))
            .explain("Two groups could each seal the same key, with different contents.")
            .hint("give the `once` before this seal the role and the key that it had"),
        (Topic::Erasure, _) => error(format!("{subject} would take longer to erase a key"))
            .explain(STILL_ERASING)
            .hint(format!("write `within {}` or less; a setting counts as the top of its range", was.spelt)),
        (Topic::Once, _) => error(format!("a `once` of {subject} has another key or identity"))
            .explain(RUNS_TWICE)
            .hint(format!("if a parameter has a new name, write `was OLD_NAME` after that; otherwise {NEW_REQUEST}")),
        (Topic::Users, _) => error(format!("{subject} has another issuer, or takes another parameter from `sub`"))
            .explain("One user could be given the answers that are stored for another.")
            .hint(format!("if only the issuer's name is new, make it a setting whose default is the old one; otherwise {NEW_REQUEST}")),
        (Topic::Default, _) => error(format!("{subject}, which a rule reads, has another default"))
            .explain("Stored facts follow from its value.")
            .hint("put it back; or derive a new state, with a new setting"),
        (Topic::LatticeField | Topic::OptionalField(..) | Topic::Variant(..), _) => error(format!(
            "{aspect} has changed"
        ))
        .explain(MISREAD)
        .hint(format!(
            "keep the old ones in their order, and put new ones last; to rename one, write `was {}` after its new name",
            was.spelt.trim_end_matches("(…)")
        )),
        _ if aspect == "its kind" => error(format!("{subject} is of another kind")).explain(MISREAD).hint(instead),
        _ => error(format!("{aspect} has changed")).explain(MISREAD).hint(instead),
    }
}

/// `growth` says what to do instead, if the record cannot gain a `?` field.
fn changed_fields(
    now: &Clause,
    before: &[(String, Span)],
    after: &[(String, Span)],
    growth: Result<(), &str>,
) -> Diagnostic {
    let only_in = |these: &[(String, Span)], those: &[(String, Span)]| {
        these.iter().find(|(name, _)| those.iter().all(|(other, _)| other != name)).cloned()
    };
    let order = Vec::from_iter(before.iter().map(|(name, _)| name.as_str())).join(", ");
    let (span, label, hint) = match (only_in(before, after), only_in(after, before), growth) {
        (Some((old, _)), Some((name, span)), _) => (
            span,
            format!("stored values have `{old}`, and not this"),
            format!("if this is its new name, write `{name} was {old}: …`"),
        ),
        (None, Some((name, span)), Ok(())) => (
            span,
            "stored values lack this".into(),
            format!(
                "write `{name}?: T` as the last field: it reads as an `Option<T>`, which is `none` in the values that are stored"
            ),
        ),
        (None, Some((_, span)), Err(instead)) => {
            (span, "no field can be added to a key, an identity or a record inside a `Max`'s".into(), instead.into())
        }
        (Some((old, _)), None, _) => {
            (now.span, format!("stored values have `{old}`"), format!("put `{old}` back in its place"))
        }
        (None, None, _) => (after[0].1, "the fields are in another order".into(), format!("put them back: {order}")),
    };
    Diagnostic::new(format!("{} have changed", now.aspect), span, label).explain(MISREAD).hint(hint)
}

fn changed_groups(now: &Clause, new: &Edition) -> Diagnostic {
    let (program, subject) = (new.program, &now.subject);
    if now.value == 0 {
        return Diagnostic::new(
            format!("{subject} would lose its Raft groups"),
            now.span,
            "nothing here needs them now",
        )
        .explain("They keep its workflows in flight, and their answers.")
        .hint("keep a `once`, a `Bounded` or an `Ordered` at this role; the state need not be used");
    }
    let is_ours = |role: usize| program.roles[role].name == parts(subject).1;
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let onces = steps.filter(|it| matches!(it.op, Op::Once { role, .. } if is_ours(role))).map(|it| it.span);
    let states = program.states.iter().filter(|it| is_ours(it.role) && !matches!(it.kind, StateKind::Lattice { .. }));
    let expiries = program.states.iter().flat_map(|it| &it.expiry.idle).filter(|it| is_ours(it.role)).map(|it| it.span);
    let span = onces.chain(states.map(|it| it.span)).chain(expiries).next().unwrap_or(now.span);
    Diagnostic::new(format!("{subject} has no Raft groups"), span, "this needs them")
        .explain("A shard's groups are made when it is founded.")
        .hint("put this at a role that already has a `once`, a `Bounded` or an `Ordered`; if there is one, a new role will do too")
}
