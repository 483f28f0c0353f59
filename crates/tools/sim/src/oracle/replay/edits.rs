//! What is asked of an attempt while more than one version is live.

use becalm_interpret::{Event, Next};
use becalm_ir::{self as ir, Lattice};
use becalm_node::{Op, Run};

use super::{Replay, answer_of, is_fault};
use crate::Violation;
use crate::history::is_refusal;
use crate::oracle::require;
use crate::oracle::runs::{Attempt, Workflow};
use crate::oracle::versions::values_found;
use crate::release::{Build, Release};
use crate::trace::name;

const EITHER_VERSION: &str = "either version does the same before a `once`";

impl Replay<'_, '_, '_> {
    /// A retry may meet the other version, so that must ask for the same operations, up to the key and identity of a
    /// `once`.
    pub(super) fn attempts_under_the_other_version(mut self) -> Result<(), Violation> {
        for (id, Attempt { http, release, steps, .. }) in &self.runs.attempts {
            let context = self.judge.variant.context(Release { serves_edited: !release.serves_edited, ..*release });
            let Ok(routed) = crate::tokens::route(context, http) else {
                require!(steps.is_empty(), EITHER_VERSION, "{} is valid for only one", name(Run::Request(*id)));
                continue;
            };
            let mut event = Event::start(context, routed);
            if let Err(violation) = self.follow(Run::Request(*id), &mut event, steps, true) {
                // A flow with no `once` may stop short at a fault, in a `let` that is its own.
                let reached_once = steps.iter().any(|step| matches!(step.op, Op::Once { .. }));
                let detail = format!("{}: {violation}", name(Run::Request(*id)));
                require!(!reached_once && answer_of(&event).is_some_and(is_fault), EITHER_VERSION, "{detail}");
            }
        }
        Ok(())
    }

    /// Where steps come and go, less is asked: a version next to an attempt's own that reads as much of the request, and comes
    /// to the same `once`, or to the same merge into a set or a counter, must do the same there.
    pub(super) fn repeats_across_edits(mut self) -> Result<(), Violation> {
        let variant = self.judge.variant;
        for (id, Attempt { http, release, steps, .. }) in &self.runs.attempts {
            for (_, other) in
                variant.versions().enumerate().filter(|(number, _)| number.abs_diff(release.served()) == 1)
            {
                let [own, context] = [variant.context(*release), other.context(Release::FIRST)];
                let (Ok(first), Ok(routed)) = (crate::tokens::route(own, http), crate::tokens::route(context, http))
                else {
                    continue;
                };
                let has_same_merges =
                    merges(&own.program.requests[first.request]) == merges(&other.program.requests[routed.request]);
                if values_found(own, &first) != values_found(context, &routed) {
                    continue;
                }
                let (mut event, judge) = (Event::start(context, routed), self.judge.under(context));
                let Err(violation) = self.follow(Run::Request(*id), &mut event, steps, true) else { continue };
                let (Next::Action { action, .. }, Some(step)) = (event.next(), event.step()) else { continue };
                let tells_repeats = match &step.op {
                    ir::Op::Merge(merge) => {
                        let target = merge.path.iter().fold(judge.wire.lattice(merge.state), Lattice::descend);
                        has_same_merges && matches!(target, Lattice::Set(_) | Lattice::Counter)
                    }
                    op => matches!(op, ir::Op::Once { .. }),
                };
                let differs =
                    steps.iter().any(|it| it.step == step.id && !judge.is_same_operation(step, action, it.op));
                let attempt = name(Run::Request(*id));
                require!(
                    !(tells_repeats && differs),
                    "a repeat under another version takes effect once",
                    "{attempt}: {violation}"
                );
            }
        }
        Ok(())
    }

    /// Whether an attempt was rightly turned away, by a gateway that carries a version which reads more of it than the served one.
    pub(super) fn is_for_a_newer_version(&mut self, attempt: &Attempt) -> Result<bool, Violation> {
        let Attempt { http, release, steps, reply, .. } = attempt;
        if release.build != Build::Both || release.serves_edited {
            return Ok(false);
        }
        let [served, newest] = [false, true].map(|serves_edited| {
            let context = self.judge.variant.context(Release { serves_edited, ..*release });
            crate::tokens::route(context, http)
                .map(|routed| values_found(context, &routed))
                .map_err(|answer| answer.status)
        });
        let is_turned_away = steps.is_empty() && reply.is_none_or(is_refusal);
        // The reference reads no further than a wrong token.
        if served == Err(401) || newest == Err(401) {
            return Ok(is_turned_away && !self.judge.variant.mixes_freely());
        }
        let is_newer = newest.is_ok_and(|newest| !served.is_ok_and(|served| newest.is_subset(&served)));
        require!(is_turned_away || !is_newer, "no request is served in part", "{http:?} got {reply:?}");
        self.counts.add("edit: request that only a newer version understood", u64::from(is_newer));
        Ok(is_newer)
    }

    /// Counts a workflow that was still running when the version after the next was served.
    pub(super) fn count_versions_outlived(&mut self, workflow: &Workflow, event: &Event) {
        let own = self.judge.variant.versions().position(|it| std::ptr::eq(&it.program, event.scope().context.program));
        let Some(third) = own.map(|own| own + 2).filter(|&third| third <= self.judge.variant.edits.len()) else {
            return;
        };
        let mut steps = self.runs.attempts.values().filter(|it| it.release.served() == third).flat_map(|it| &it.steps);
        self.counts
            .add("edit: workflow that outlived two edits", u64::from(steps.any(|it| it.began < workflow.last_logged)));
    }
}

/// A merge's id follows from its place among those into the same state.
fn merges(request: &ir::Request) -> Vec<ir::StepId> {
    request.flow.all_steps().into_iter().filter(|it| matches!(it.op, ir::Op::Merge(_))).map(|it| it.id).collect()
}
