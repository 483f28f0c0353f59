//! Lets workflows answer early, and go on.

use std::collections::BTreeSet;

use becalm_ir::{Flow, Program, Span};

/// Has each request of `text`, whose meaning is `program`, answer before one of its steps, if it then still `compiles`.
pub fn with_early_answers(text: &str, program: &Program, seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let (mut random, mut changes) = (fastrand::Rng::with_seed(seed), BTreeSet::new());
    for main_line in program.requests.iter().map(|request| &request.flow) {
        let arms = main_line.all_steps().into_iter().flat_map(|step| &step.arms).map(|arm| &arm.flow);
        let mut places =
            Vec::from_iter(arms.chain([main_line]).flat_map(|it| (0..it.steps.len()).map(move |at| (it, at))));
        random.shuffle(&mut places);
        let mut candidates = places.into_iter().map(|(flow, at)| &changes | &answering_before(flow, at));
        if let Some(more) = candidates.find(|candidate| compiles(&changed(text, candidate))) {
            changes = more;
        }
    }
    changed(text, &changes)
}

fn answering_before(flow: &Flow, at: usize) -> BTreeSet<(Span, &'static str)> {
    let (start, rest) = (flow.steps[at].span.start, Flow { steps: flow.steps[at..].into(), end: flow.end.clone() });
    let arms = rest.all_steps().into_iter().flat_map(|step| &step.arms);
    let ends = arms.map(|arm| &arm.flow.end).chain([&flow.end]).map(|end| (end.span(), "done"));
    ends.chain([(Span { start, end: start }, "early reply 202 {} |> ")]).collect()
}

/// The text with each of these spans replaced.
pub(crate) fn changed(text: &str, changes: &BTreeSet<(Span, &str)>) -> String {
    let mut text = text.to_owned();
    changes.iter().rev().for_each(|(span, new)| text.replace_range(span.start..span.end, new));
    text
}
