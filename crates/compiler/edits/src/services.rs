//! What an edit of a service does to the calls in flight, which a newer version's answers can end.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Answer, End, Flow, Op, Outcome, Program, Service, Step, Type};
use becalm_plan::{Input, Uses};
use becalm_syntax::Diagnostic;

use crate::meaning::{Meanings, node, text};

/// A service, with the program that declares it.
type Declared<'a> = (&'a Program, &'a Service);

/// The names of the `new` version's answers that may end the `old` one's calls.
///
/// An answer is written for the steps that follow it, which may test what it lets through, or promise less. So it is lent
/// only if each request still makes its calls, and goes on from each as it did.
pub fn lent_answers<'a>(old: Declared, new: Declared<'a>) -> BTreeSet<&'a str> {
    if !is_same_api(old, new) {
        return BTreeSet::new();
    }
    let is_known = |answer: &&Answer| old.1.answers.iter().any(|it| kind(old.0, it) == kind(new.0, answer));
    let mut names = BTreeSet::from_iter(new.1.answers.iter().filter(is_known).map(|it| it.name.as_str()));
    names.retain(|name| {
        let now = continuations(new, name);
        continuations(old, name).iter().all(|(request, before)| now.get(request) == Some(before))
    });
    names
}

/// The digest of all that follows this answer, for each call to the service, by the first name of its request.
fn continuations<'a>((program, service): Declared<'a>, name: &str) -> BTreeMap<&'a str, Vec<u64>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    let (mut meanings, outcome) = (Meanings::new(program), Outcome::Answer(name.into()));
    let is_a_call =
        |step: &Step| matches!(step.op, Op::Call { service: id, .. } if program.services[id].name == service.name);
    for request in &program.requests {
        meanings.request(request);
        let arms = request.flow.all_steps().into_iter().flat_map(|step| &step.arms).map(|arm| &arm.flow);
        for Flow { steps, end } in arms.chain([&request.flow]) {
            for (at, call) in steps.iter().enumerate().filter(|it| is_a_call(it.1)) {
                all.entry(program.first_name_of_request(request)).or_default().push(match call.arm(&outcome) {
                    Some(arm) => digest(&mut meanings, &arm.flow.steps, &arm.flow.end),
                    None => digest(&mut meanings, &steps[at + 1..], end),
                });
            }
        }
    }
    all
}

fn digest(meanings: &mut Meanings, steps: &[Step], end: &End) -> u64 {
    let mut parts = Vec::new();
    for step in steps.iter().filter(|step| !matches!(step.op, Op::Let { .. })) {
        parts.push(match &step.op {
            Op::Early(answer) => digest(meanings, &[], answer),
            Op::Commit { holds } => node("commit", holds.iter().map(|(hold, _)| meanings.variable(hold.name))),
            _ => meanings.steps[&step.id],
        });
        if let Op::Commit { .. } = step.op {
            parts.extend(step.op.expressions().into_iter().map(|note| meanings.expr(note)));
        }
        parts.extend(step.arms.iter().map(|arm| digest(meanings, &arm.flow.steps, &arm.flow.end)));
    }
    parts.push(match end {
        End::Reply { status, .. } => node("reply", [u64::from(*status)]),
        End::Error { status, code, .. } => node("error", [u64::from(*status), text(code)]),
        End::Done { .. } => text("done"),
    });
    parts.extend(end.expression().map(|it| meanings.expr(it)));
    node("flow", parts)
}

/// Whether the answers of one describe the responses of the other. Another method, address or header may be another API,
/// in which the same response means something else.
fn is_same_api(old: Declared, new: Declared) -> bool {
    let api = |(program, service): Declared| {
        let mut meanings = Meanings::new(program);
        let headers = Vec::from_iter(service.headers.iter().map(|(name, value)| (name.clone(), meanings.expr(value))));
        let default = |input| if let Input::Setting(id) = input { program.settings[id].default.clone() } else { None };
        let defaults = Vec::from_iter(Uses::new(program).inputs(&service.target(), &[]).into_iter().map(default));
        (service.name.clone(), service.method, meanings.expr(&service.url), headers, defaults)
    };
    api(old) == api(new)
}

fn kind<'a>(program: &Program, answer: &'a Answer) -> (&'a str, Type) {
    (&answer.name, program.variables[answer.body].ty.erased())
}

/// The answers of `after` that may fit a response which none of `before` does.
fn added<'a>((old, before): Declared<'a>, (new, after): Declared<'a>) -> Vec<&'a Answer> {
    let tests = |program: &'a Program, service: &'a Service| {
        let mut meanings = Meanings::new(program);
        service.answers.iter().map(move |it| {
            (it.status, &it.name, &program.variables[it.body].ty, it.condition.as_ref().map(|it| meanings.expr(it)))
        })
    };
    let known = Vec::from_iter(tests(old, before));
    tests(new, after).zip(&after.answers).filter(|(test, _)| !known.contains(test)).map(|it| it.1).collect()
}

/// An added answer ends calls that are stuck, and those are all in doubt. So it must be as wary as its namesakes.
pub fn unwary_answers(old: &Program, new: &Program) -> Vec<Diagnostic> {
    let mut errors = Vec::new();
    for after in &new.services {
        let Some(before) = old.services.iter().find(|it| is_same_api((old, it), (new, after))) else { continue };
        for answer in added((old, before), (new, after)).into_iter().filter(|it| !it.speaks_of_doubt()) {
            let namesakes = || before.answers.iter().filter(|it| it.name == answer.name);
            let counted_before = namesakes().any(|it| it.status == answer.status && it.in_doubt.is_none());
            if namesakes().any(|it| it.in_doubt.is_some()) && !counted_before {
                let label = format!("another `{}` counts for those only with a header", answer.name);
                let error = Diagnostic::new("this new answer would end calls that are in doubt", answer.span, label)
                    .explain("An earlier attempt at such a call may have taken effect.")
                    .hint("give it the same `when in doubt needs`, or say why it needs none: `when in doubt counts \"reason\"`");
                errors.push(error);
            }
        }
    }
    errors
}

/// One sentence for each change.
pub fn changes((old, before): Declared, (new, after): Declared) -> Vec<String> {
    let (name, lent) = (&after.name, lent_answers((old, before), (new, after)));
    let added = added((old, before), (new, after)).into_iter().map(|answer| {
        let effect = match before.answers.iter().any(|it| kind(old, it) == kind(new, answer)) {
            true if lent.contains(answer.name.as_str()) => "which also ends the calls in flight that get it",
            true => "which cannot end a call in flight, since the method, the address, a header or the steps after that answer have changed too",
            false => "which cannot end a call in flight: for that, give it the name and type of an answer that the old version has",
        };
        format!("service `{name}` gains `answer {} {}`, {effect}", answer.status, answer.name)
    });
    let retry = (before.retry_seconds != after.retry_seconds)
        .then(|| format!("service `{name}` has another `retry for`: calls in flight keep the old one"));
    added.chain(retry).collect()
}
