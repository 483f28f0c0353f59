//! A workflow can have one version in programs whose enums differ, above all if an earlier release began it. If it is in flight
//! at such an edit, the new code takes it over. That is harmless unless it would send, read or reply other JSON.

use becalm_ir::{End, Flow, Op, Program, Request, Step, StepId, Type};
use becalm_syntax::Diagnostic;

use crate::{Edition, once_on, walk};

/// A type whose JSON a workflow writes or reads.
struct Exchanged<'a> {
    ty: &'a Type,
    way: Way,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// A client may be given more fields, but no other names.
    Replied,
    /// Every attempt at a call must have the same bytes.
    Sent,
    /// A logged response is parsed again at each replay, so that one more variant can make it fit another answer.
    Read,
}

/// Each request of `old` with a workflow that `new` would take over and change, with the error for that.
pub fn takeovers<'a>(old: &Edition<'a>, new: &Edition) -> Vec<(&'a Request, Diagnostic)> {
    among(old, new, |_| true)
}

/// The takeovers of workflows that this release begins too. More may begin until the edit has gone out, so none can be waited for.
pub fn of_present_versions(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    among(old, new, |once| old.workflows.get(&once) == new.workflows.get(&once)).into_iter().map(|it| it.1).collect()
}

fn among<'a>(old: &Edition<'a>, new: &Edition, counts: impl Fn(StepId) -> bool) -> Vec<(&'a Request, Diagnostic)> {
    let mut all = Vec::new();
    for after in &new.program.requests {
        let Some(before) = old.request(new.program.first_name_of_request(after)) else { continue };
        // A build leaves a workflow to the old program if the new one lacks its variants.
        let is_shared = |it: &&Step| {
            old.former
                .get(&it.id)
                .is_some_and(|&was| new.former.get(&it.id) == Some(&was) && new.has_variants_of(old, was))
        };
        for once in after.flow.all_steps().into_iter().filter(is_shared).filter(|it| counts(it.id)) {
            let (olds, news) = (exchanged(old.program, before, once), exchanged(new.program, after, once));
            let is_alike = |(was, now): (&Exchanged, &Exchanged)| {
                has_same_json((old.program, was.ty), (new.program, now.ty), was.way)
            };
            if !olds.iter().zip(&news).all(is_alike) {
                let title = format!("this would change the workflows of `{}` that are in flight", after.name);
                let error = Diagnostic::new(title, once.span, "the JSON of an enum that this workflow exchanges has changed")
                    .explain("Their journals do not say which enum they began with, so a call, a reply or the meaning of a response could change.")
                    .hint("change the workflow too, as by a step `let edit = 2` after this `once`, so that they stay with the old version");
                all.push((before, error));
            }
        }
    }
    all
}

fn exchanged<'a>(program: &'a Program, request: &'a Request, once: &Step) -> Vec<Exchanged<'a>> {
    let reply = |end: &'a End| end.expression().map(|it| Exchanged { ty: &it.ty, way: Way::Replied });
    let has_once = |flow: &Flow| flow.steps.iter().any(|step| step.id == once.id);
    let mut all = Vec::from_iter(reply(&request.flow.end).filter(|_| has_once(&request.flow)));
    walk(&request.flow, &mut |step, way| {
        let is_after = once_on(way).is_some_and(|it| it.id == once.id);
        let arms = step.arms.iter().filter(|arm| is_after || has_once(&arm.flow));
        all.extend(arms.filter_map(|arm| reply(&arm.flow.end)));
        match &step.op {
            Op::Early(end) if is_after => all.extend(reply(end)),
            Op::Call { service, .. } if is_after => {
                let service = &program.services[*service];
                all.extend(service.sent().into_iter().map(|it| Exchanged { ty: &it.ty, way: Way::Sent }));
                for answer in service.answers.iter().filter(|it| !it.is_later) {
                    let tests = answer.unless.iter().chain(answer.in_doubt.iter().flat_map(|it| &it.or));
                    let bodies = [answer.body].into_iter().chain(tests.map(|it| it.body));
                    all.extend(bodies.map(|body| Exchanged { ty: &program.variables[body].ty, way: Way::Read }));
                }
            }
            _ => {}
        }
    });
    all
}

/// Whether each value of the old type has the same JSON under the new one.
fn has_same_json((old, was): (&Program, &Type), (new, now): (&Program, &Type), way: Way) -> bool {
    let same = |was: &Type, now: &Type| has_same_json((old, was), (new, now), way);
    match (was, now) {
        (Type::Option(was), Type::Option(now)) | (Type::List(was), Type::List(now)) => same(was, now),
        (Type::Set(was), Type::Set(now)) => same(was, now),
        (Type::Map(old_key, was), Type::Map(key, now)) => same(old_key, key) && same(was, now),
        (Type::Record(was), Type::Record(now)) => {
            (way == Way::Replied || was.len() == now.len())
                && was.iter().zip(now).all(|(was, now)| was.0 == now.0 && same(&was.1, &now.1))
        }
        (&Type::Enum(was), &Type::Enum(now)) => {
            let (was, now) = (old.variants_in_use(was), new.variants_in_use(now));
            (way != Way::Read || was.len() == now.len())
                && was.iter().zip(now).all(|((old_name, was), (name, now))| {
                    old_name == name && was.iter().zip(now).all(|(was, now)| same(was, now))
                })
        }
        _ => way != Way::Read || was == now,
    }
}
