//! The answers of a `once` are stored under its place among those of its request at its role. So no other may take that place.

use std::collections::BTreeSet;

use becalm_ir::{Op, Request, RoleId, Step};
use becalm_syntax::Diagnostic;

use crate::effects::guards;
use crate::meaning::Meanings;
use crate::requests::compared;
use crate::{Edition, once_on, walk};

struct Once<'a> {
    step: &'a Step,
    role: RoleId,
    /// The digests of the tests that lead to it.
    guards: Vec<u64>,
    /// The digests of the steps that follow it, and of its main line's answer.
    body: BTreeSet<u64>,
}

/// An error for each `once` that has the place of an old one, while another is more like that one.
pub fn displaced(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let namesakes =
        compared(old.program, new.program, |it, meanings| onces(it.request, meanings)).filter(|it| it.0.has_one_name());
    namesakes
        .flat_map(|(_, olds, news)| Vec::from_iter(olds.iter().filter_map(|old| displacement(old, &olds, &news))))
        .collect()
}

fn displacement(old: &Once, olds: &[Once], news: &[Once]) -> Option<Diagnostic> {
    let likeness = |new: &Once| (new.guards == old.guards, new.body.intersection(&old.body).count());
    let holder = news.iter().find(|it| it.step.id == old.step.id)?;
    // If an added one is just as like the old one, nobody can tell which that is, unless the holder does just what that did.
    let is_added = |new: &Once| holder.body != old.body && olds.iter().all(|old| old.step.id != new.step.id);
    let rival =
        news.iter().find(|it| it.role == old.role && (likeness(it), is_added(it)) > (likeness(holder), false))?;
    let error = Diagnostic::new(
        "this `once` could be given the stored answers of another",
        holder.step.span,
        "it has the place",
    )
    .also(rival.step.span, "that this one seems to have had")
    .explain("A `once` is known by how many come before it in its request, at the same role.");
    Some(error.hint(
        "write the old ones first, in their order and with their steps; or declare a new request for the new one",
    ))
}

fn onces<'a>(request: &'a Request, meanings: &mut Meanings) -> Vec<Once<'a>> {
    let mut onces = Vec::<Once>::new();
    walk(&request.flow, &mut |step, way| {
        if let Op::Once { role, .. } = step.op {
            let arm = way.iter().rev().find_map(|&(step, arm)| Some(&step.arms[arm?].flow));
            let answer = arm.unwrap_or(&request.flow).end.expression().map(|it| meanings.expr(it));
            onces.push(Once {
                step,
                role,
                guards: guards(step, way, meanings).into_keys().collect(),
                body: BTreeSet::from_iter(answer),
            });
        } else if let Some(once) = once_on(way).and_then(|once| onces.iter_mut().find(|it| it.step.id == once.id)) {
            once.body.insert(meanings.steps[&step.id]);
        }
    });
    onces
}
