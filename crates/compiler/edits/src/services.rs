//! What an edit of a service does to the calls in flight, which a newer version's answers can end.

use becalm_ir::{Answer, Program, Service, Type};
use becalm_plan::{Input, Uses};
use becalm_syntax::Diagnostic;

use crate::meaning::Meanings;

/// A service, with the program that declares it.
type Declared<'a> = (&'a Program, &'a Service);

/// Whether the answers of one describe the responses of the other. Another method, address or header may be another API,
/// in which the same response means something else.
pub fn is_same_api(old: Declared, new: Declared) -> bool {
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
        let before = old.services.iter().find(|it| it.name == after.name);
        let Some(before) = before.filter(|it| is_same_api((old, it), (new, after))) else { continue };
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
    let (name, is_same_api) = (&after.name, is_same_api((old, before), (new, after)));
    let added = added((old, before), (new, after)).into_iter().map(|answer| {
        let effect = match before.answers.iter().any(|it| kind(old, it) == kind(new, answer)) {
            _ if !is_same_api => "which cannot end a call in flight, since that has another method, address or header",
            true => "which also ends the calls in flight that get it",
            false => "which cannot end a call in flight: for that, give it the name and type of an answer that the old version has",
        };
        format!("service `{name}` gains `answer {} {}`, {effect}", answer.status, answer.name)
    });
    let retry = (before.retry_seconds != after.retry_seconds)
        .then(|| format!("service `{name}` has another `retry for`: calls in flight keep the old one"));
    added.chain(retry).collect()
}
