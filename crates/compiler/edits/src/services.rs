//! What an edit of a service does to the calls in flight, which a newer version's answers can end.

use becalm_ir::{Answer, Op, Program, Request, Service};
use becalm_syntax::Diagnostic;

use crate::lending::{defaults, has_namesake, hides_a_setting, lent_answers};
use crate::meaning::Meanings;
use crate::{Edition, once_on, walk};

/// A service, with the program that declares it.
type Declared<'a> = (&'a Program, &'a Service);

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

/// The added answers that would end calls in flight, and must not.
pub fn unsafe_answers(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let mut errors = Vec::new();
    for after in &new.program.services {
        let Some(before) = old.program.services.iter().find(|it| it.name == after.name) else { continue };
        for answer in added((old.program, before), (new.program, after)) {
            errors.extend(unwary(before, answer).filter(|_| ends_calls(old, new, after, answer)));
            let has_other_settings = |&[earlier, request]: &[&Request; 2]| {
                let now = defaults(new.program, &request.flow);
                hides_a_setting(old.program, before)
                    || defaults(old.program, &earlier.flow)
                        .iter()
                        .any(|(name, was)| now.get(name).is_some_and(|it| it != was))
            };
            if answer.is_later && kept_callers(old, new, after).iter().any(has_other_settings) {
                let label = "it is `later`, so their workflows would take it for their own";
                let error = Diagnostic::new("this new answer would end calls that it was not written for", answer.span, label)
                    .explain("One of their settings has another default, or reaches them through a `let` before the `once`. So a response may mean something else.")
                    .hint("add it in an edit of its own, or leave `later` out");
                errors.push(error);
            }
        }
    }
    errors
}

fn ends_calls(old: &Edition, new: &Edition, service: &Service, answer: &Answer) -> bool {
    answer.is_later && !kept_callers(old, new, service).is_empty()
        || lent_answers(old, new, &service.name).contains(answer.name.as_str())
}

/// Both versions of each request whose workflow calls the service and keeps its version, so that the new code runs those in flight.
fn kept_callers<'a>(old: &Edition<'a>, new: &Edition<'a>, service: &Service) -> Vec<[&'a Request; 2]> {
    let mut kept = Vec::new();
    for request in &new.program.requests {
        let Some(earlier) = old.request(new.program.first_name_of_request(request)) else { continue };
        walk(&request.flow, &mut |step, way| {
            if matches!(step.op, Op::Call { service: id, .. } if new.program.services[id].name == service.name)
                && once_on(way).is_some_and(|once| old.workflows.get(&once.id) == new.workflows.get(&once.id))
            {
                kept.push([earlier, request]);
            }
        });
    }
    kept
}

/// An added answer ends calls that are stuck, and those are all in doubt. So it must be as wary as its namesakes.
fn unwary(before: &Service, answer: &Answer) -> Option<Diagnostic> {
    let namesakes = || before.answers.iter().filter(|it| it.name == answer.name);
    let counted_before = namesakes().any(|it| it.status == answer.status && it.in_doubt.is_none());
    (!answer.speaks_of_doubt() && namesakes().any(|it| it.in_doubt.is_some()) && !counted_before).then(|| {
        let label = format!("another `{}` counts for those only with a header", answer.name);
        Diagnostic::new("this new answer would end calls that are in doubt", answer.span, label)
            .explain("An earlier attempt at such a call may have taken effect.")
            .hint("give it the same `when in doubt needs`, or say why it needs none: `when in doubt counts \"reason\"`")
    })
}

/// One sentence for each change.
pub fn changes((old, before): (&Edition, &Service), (new, after): (&Edition, &Service)) -> Vec<String> {
    let name = &after.name;
    let added = added((old.program, before), (new.program, after)).into_iter().map(|answer| {
        let effect = match has_namesake(old.program, before, (new.program, answer)) {
            true if ends_calls(old, new, after, answer) => "which also ends the calls in flight that get it, unless their settings have changed",
            true => "which cannot end a call in flight, since what it sends, or a step or a setting on the way through that answer, may differ too",
            false => "which cannot end a call in flight: for that, give it the name and type of an answer that the old version has",
        };
        format!("service `{name}` gains `answer {} {}`, {effect}", answer.status, answer.name)
    });
    let retry = (before.retry_seconds != after.retry_seconds)
        .then(|| format!("service `{name}` has another `retry for`: calls in flight keep the old one"));
    added.chain(retry).collect()
}
