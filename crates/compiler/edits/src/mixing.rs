//! No version may write what another that is live can neither read nor safely skip. What breaks that rule takes two edits:
//! the first declares the thing and handles it, and the second makes it.

use becalm_ir::{Expr, ExprKind, Merge, Op, Program, Span, StateId, StateKind, Type};
use becalm_syntax::Diagnostic;

use crate::clauses::{Topic, subject_of_state};
use crate::{Edition, once_on, walk};

const LIVE: &str =
    "The old version runs beside the new one during a rollout, after a rollback, and until its workflows have ended.";

pub fn conflicts(old: &Edition, new: &Edition, is_at_once: bool) -> Vec<Diagnostic> {
    let (live, mut errors) = (live_steps(old, new, is_at_once), misreadings(old, new, is_at_once));
    errors.extend(new.clauses.iter().filter_map(|clause| dropped(old, new, clause, &live)));
    errors.extend(crate::expiry::stranded(old, new, &live));
    errors.extend(unerased(old, new).filter(|_| !is_at_once));
    errors
}

/// The conflicts that every release has refused. Versions that have served are judged by these too, so they must never grow
/// stricter: a new rule belongs in [`conflicts`].
pub fn misreadings(old: &Edition, new: &Edition, is_at_once: bool) -> Vec<Diagnostic> {
    let (live, mut errors) = (live_steps(old, new, is_at_once), changed_secrets(old, new));
    let uses = |subject: &str, test: fn(&Op) -> bool| {
        live.iter().any(|op| test(op) && state_of(op).is_some_and(|it| subject_of_state(old.program, it) == subject))
    };
    // A rule is given the key as well as the value.
    let watches = |subject: &str| {
        let role = |state: StateId| format!("role `{}`", old.program.roles[old.program.states[state].role].name);
        let mut watched = old.program.rules.iter().map(|rule| rule.state).filter(|_| !is_at_once);
        watched.any(|state| subject_of_state(old.program, state) == subject || role(state) == subject)
    };
    // Nothing decodes what is under a field that it does not know.
    let knows_place = |clause: &crate::Clause| {
        let first = clause.aspect.split_once(" of ").map(|(_, place)| format!("variant 1 of {place}"));
        old.clauses.iter().any(|it| it.subject == clause.subject && Some(&it.aspect) == first.as_ref())
    };
    for clause in new.clauses.iter().filter(|it| old.clause_like(it).is_none() || matches!(it.topic, Topic::Decider)) {
        let (subject, name) = (&clause.subject, clause.spelt.trim_end_matches("(…)"));
        errors.extend(match &clause.topic {
            &Topic::Variant(id, index) if knows_place(clause) && (uses(subject, |op| !matches!(op, Op::Merge(_))) || watches(subject)) => {
                let makes = |expr: &Expr| expr.ty == Type::Enum(id) && matches!(expr.kind, ExprKind::Variant(it, _) if it == index);
                let source = source_of(new.program, &Type::Enum(id), makes).filter(|_| index < new.program.variants_in_use(id).len());
                source.map(|source| {
                    Diagnostic::new(format!("the old version could not read `{name}` in {subject}"), clause.span, "this is new")
                        .also(source, "and this can bring it about")
                        .explain(LIVE)
                        .hint(format!("take two edits: first declare it as `later {name}`, and roll that out; then take `later` away, and use it"))
                })
            }
            Topic::OptionalField(ty, index) if uses(subject, |op| matches!(op, Op::Fold { .. })) => {
                source_of_field(new.program, ty, *index).map(|source| {
                    Diagnostic::new(format!("a fold of the old version would drop `{name}` from {subject}"), clause.span, "this is new")
                        .also(source, "and this can give it a value")
                        .explain(LIVE)
                        .hint("take two edits: first declare the field, have each fold keep it as `{ ..before, n: 1 }` does, and roll that out; then give it values")
                })
            }
            Topic::Decider if uses(subject, |_| true) && !can_be_sealed(old.program, subject) => Some(
                Diagnostic::new(format!("the old version does not expect {subject} to be sealed"), clause.span, "this seals it")
                    .explain(LIVE)
                    .hint("take two edits: first add `sealed with` and the `sealed` arms, and roll that out; then add the `seal`"),
            ),
            _ => None,
        });
    }
    errors
}

fn steps(program: &Program) -> impl Iterator<Item = &becalm_ir::Step> {
    program.requests.iter().flat_map(|request| request.flow.all_steps())
}

/// The first of two edits may have declared a `?` field, and left a fold that builds its record afresh in some branch, without it.
fn dropped(old: &Edition, new: &Edition, clause: &crate::Clause, live: &[&Op]) -> Option<Diagnostic> {
    let (Topic::OptionalField(ty, index), Topic::OptionalField(old_ty, _)) =
        (&clause.topic, &old.clause_like(clause)?.topic)
    else {
        return None;
    };
    let keeps = |value: &Expr, ty: &Type| {
        value
            .subexpressions()
            .into_iter()
            .any(|it| matches!(&it.kind, ExprKind::Field(record, field) if record.ty == *ty && field == index))
    };
    let is_ours = |op: &Op| state_of(op).is_some_and(|state| subject_of_state(new.program, state) == clause.subject);
    let fold = steps(new.program).filter(|it| is_ours(&it.op)).find(|fold| {
        let before = steps(old.program).find(|it| it.id == fold.id && live.iter().any(|&op| std::ptr::eq(op, &it.op)));
        let values = before.map_or(Vec::new(), |it| values_in_fold(old.program, &it.op, old_ty, *index));
        let dropping = values.iter().filter(|it| matches!(it.kind, ExprKind::Variant(0, None))).count();
        let now = values_in_fold(new.program, &fold.op, ty, *index);
        let keeping = now.iter().filter(|it| keeps(it, ty)).count();
        // A record that both versions build afresh is new, or is meant to replace the old one.
        dropping > 0 && (keeping > values.len() - dropping || now.len() - keeping < dropping)
    })?;
    let source =
        source_of_field(new.program, ty, *index).filter(|_| source_of_field(old.program, old_ty, *index).is_none())?;
    let title = format!("a fold of the old version would drop `{}` from {}", clause.spelt, clause.subject);
    let error = Diagnostic::new(title, fold.span, "this keeps it only in the new version")
        .also(source, "and this can give it a value");
    Some(
        error
            .explain(LIVE)
            .hint("take two edits: first only have the fold keep the field, and roll that out; then give it values"),
    )
}

/// What one field is given, in each record of a type that a fold's update builds.
fn values_in_fold<'a>(program: &'a Program, op: &'a Op, ty: &Type, index: usize) -> Vec<&'a Expr> {
    let Op::Fold { update, .. } = op else { return Vec::new() };
    let (mut pending, mut called, mut found) = (vec![update], std::collections::BTreeSet::new(), Vec::new());
    while let Some(expr) = pending.pop() {
        pending.extend(expr.children());
        match &expr.kind {
            ExprKind::Call(id, _) if called.insert(*id) => pending.push(&program.functions[*id].body),
            ExprKind::Record(values) if expr.ty == *ty => found.push(&values[index]),
            _ => {}
        }
    }
    found
}

/// Where the program can give a `?` field a value that it did not have.
fn source_of_field(program: &Program, ty: &Type, index: usize) -> Option<Span> {
    let is_kept = |value: &Expr| match &value.kind {
        ExprKind::Field(record, field) => record.ty == *ty && *field == index,
        kind => matches!(kind, ExprKind::Variant(0, None)),
    };
    source_of(program, ty, |it| {
        it.ty == *ty && matches!(&it.kind, ExprKind::Record(values) if !is_kept(&values[index]))
    })
}

/// An `erase` ends only the states that its own version has, and says that all is gone.
fn unerased(old: &Edition, new: &Edition) -> Option<Diagnostic> {
    let roles = steps(old.program).filter_map(|it| if let Op::Erase { role, .. } = it.op { Some(role) } else { None });
    let is_new = |&id: &StateId| old.program.states.iter().all(|it| it.table != new.program.states[id].table);
    roles.flat_map(|role| new.program.erased_states(role)).filter(is_new).find_map(|id| {
        let write = steps(new.program)
            .find(|it| state_of(&it.op) == Some(id) && !matches!(it.op, Op::Read { .. } | Op::Close { .. }))?;
        let title = format!("an `erase` of the old version would leave {} as it is", subject_of_state(new.program, id));
        let error = Diagnostic::new(title, new.program.states[id].span, "this is new")
            .also(write.span, "and this writes to it");
        Some(
            error
                .explain(LIVE)
                .hint("take two edits: first only declare the state, and roll that out; then write to it"),
        )
    })
}

/// The steps that may yet run as the old version has them. A workflow whose version is unchanged runs on the new code.
fn live_steps<'a>(old: &Edition<'a>, new: &Edition, is_at_once: bool) -> Vec<&'a Op> {
    let mut live = Vec::new();
    for request in &old.program.requests {
        walk(&request.flow, &mut |step, way| {
            let is_outdated =
                once_on(way).is_some_and(|once| new.workflows.get(&once.id) != old.workflows.get(&once.id));
            live.extend((!is_at_once || is_outdated).then_some(&step.op));
        });
    }
    live
}

pub fn state_of(op: &Op) -> Option<StateId> {
    let (Op::Merge(Merge { state, .. })
    | Op::Read { state, .. }
    | Op::Close { state, .. }
    | Op::Seal { state, .. }
    | Op::Fold { state, .. }) = op
    else {
        return None;
    };
    Some(*state)
}

fn can_be_sealed(program: &Program, subject: &str) -> bool {
    let has_note = |id: StateId| matches!(program.states[id].kind, StateKind::Lattice { seal_note: Some(_), .. });
    (0..program.states.len()).any(|id| has_note(id) && subject_of_state(program, id) == subject)
}

/// Where the program `makes` a certain value of a type, or takes any value of that type from outside.
fn source_of(program: &Program, ty: &Type, makes: impl Fn(&Expr) -> bool) -> Option<Span> {
    let initials = program
        .states
        .iter()
        .filter_map(|it| if let StateKind::Ordered { initial, .. } = &it.kind { Some(initial) } else { None });
    let all = (program.requests.iter().flat_map(|it| becalm_ir::expressions(&it.flow.steps, &it.flow.end)))
        .chain(program.rules.iter().flat_map(|rule| rule.merge.expressions()))
        .chain(program.functions.iter().map(|function| &function.body))
        .chain(initials);
    let answers = program.services.iter().flat_map(|it| &it.answers).map(|answer| answer.body);
    let outside = program
        .requests
        .iter()
        .flat_map(|it| it.params.iter().copied())
        .chain(answers)
        .map(|id| &program.variables[id]);
    let given = outside.filter(|it| program.any_part(&it.ty, &mut |part| part.erased() == *ty)).map(|it| it.span);
    all.flat_map(Expr::subexpressions).filter(|it| makes(it)).map(|it| it.span).chain(given).next()
}

/// A workflow is pinned to an account of its service's secret, which a node looks for in one setting.
fn changed_secrets(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let changed = new.program.services.iter().filter_map(|service| {
        let before = old.program.services.iter().find(|it| it.name == service.name)?.bearer.map(|id| &old.program.settings[id].name);
        (before != service.bearer.map(|id| &new.program.settings[id].name)).then(|| {
            let label = before.map_or("it had none".into(), |name| format!("it had `{name}`"));
            Diagnostic::new(format!("the service `{}` has another secret", service.name), service.span, label)
                .explain("Calls in flight must go on under the account that they began with.")
                .hint("give the service a new name too, with no `was`; to change only the key, change the setting's value")
        })
    });
    changed.collect()
}
