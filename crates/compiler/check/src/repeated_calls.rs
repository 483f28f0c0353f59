//! Warns of calls that an idempotency key does not protect.

use becalm_ir::{Flow, Op, Pattern, Program, Request, Span, Step};
use becalm_syntax::Diagnostic;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
struct Way<'a> {
    once: &'a Step,
    /// Whether a seal or a fold comes between, by which the program can let only one event through.
    is_guarded: bool,
}

/// After a restore, a forgotten request runs again, with the same idempotency keys and a later time.
pub fn with_another_time(request: &Request) -> Vec<Diagnostic> {
    let (mut times, mut warnings) = (BTreeMap::new(), Vec::new());
    for step in request.flow.all_steps() {
        let mut used = step.op.expressions().into_iter().flat_map(|it| it.variables());
        let time = used.find_map(|it| times.get(&it).copied()).or(step.op.reads_the_clock().then_some(step.span));
        match (&step.op, time) {
            (
                Op::Let { name, .. }
                | Op::Fold { after: name, .. }
                | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), .. },
                Some(time),
            ) => _ = times.insert(*name, time),
            (Op::Call { .. }, Some(time)) => warnings.push(
                Diagnostic::new("this call sends the time", step.span, "after a restore, it may send another")
                    .also(time, "a request that was forgotten reads the clock again")
                    .explain("The idempotency key would be the same, and a service may refuse it with other fields.")
                    .hint("leave the time out, or have the client send it"),
            ),
            _ => {}
        }
    }
    warnings
}

/// One id can reach a call in a shared flow twice, through the `once`s of two requests.
pub fn through_two_requests(program: &Program) -> Vec<Diagnostic> {
    let mut calls = BTreeMap::new();
    program.requests.iter().for_each(|request| walk(&request.flow, None, &mut calls));
    let warning = |(call, ways): (Span, Vec<Way>)| {
        let mut pairs =
            ways.iter().filter(|it| !it.is_guarded).flat_map(|a| ways.iter().map(move |b| (a.once, b.once)));
        let (first, second) = pairs.find(|(a, b)| a.span != b.span && take_the_same_ids(&a.op, &b.op))?;
        let warning = Diagnostic::new("one id can make this call twice", call, "under two idempotency keys")
            .also(first.span, "once if it is sent here")
            .also(second.span, "and again if it is sent here")
            .explain("Each `once` remembers only its own request's events.")
            .hint("if both mean the same deed, `seal` or `fold` a key before the call, and turn the second one away");
        Some(warning)
    };
    calls.into_iter().filter_map(warning).collect()
}

fn walk<'a>(flow: &'a Flow, mut way: Option<Way<'a>>, calls: &mut BTreeMap<Span, Vec<Way<'a>>>) {
    for step in &flow.steps {
        step.arms.iter().for_each(|arm| walk(&arm.flow, way, calls));
        match step.op {
            Op::Once { .. } => way = Some(Way { once: step, is_guarded: false }),
            Op::Seal { .. } | Op::Fold { .. } => way = way.map(|way| Way { is_guarded: true, ..way }),
            Op::Call { .. } => calls.entry(step.span).or_default().extend(way),
            _ => {}
        }
    }
}

fn take_the_same_ids(one: &Op, other: &Op) -> bool {
    let (Op::Once { role, identity, .. }, Op::Once { role: other_role, identity: others, .. }) = (one, other) else {
        return false;
    };
    role == other_role && identity.iter().map(|it| &it.ty).eq(others.iter().map(|it| &it.ty))
}
