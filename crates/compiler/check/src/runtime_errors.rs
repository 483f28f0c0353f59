//! A runtime error is a way out of a step, so what has arrived may not decide whether a request meets one.

use std::collections::BTreeSet;

use becalm_ir::{End, Op, Step};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::flow::Path;
use crate::growth::{Failure, Shape};
use crate::values::RacyRead;

impl Checker<'_> {
    /// Judges the first of the steps that remain, or else the answer.
    pub(crate) fn no_telling_error(&mut self, steps: &[Step], end: &End, path: &Path) {
        let found =
            self.failures.in_flow(steps.first(), end, |id| self.values.growth.variable(id).clone(), &path.nonzero);
        let Err(Failure { at, gate }) = found else { return };
        // A lower bound says that more may arrive, and nothing is lost if it cannot be given.
        if path.stream.may_repeat() && only_gives_a_lower_bound(steps, end) {
            return;
        }
        let title = "a runtime error can depend on arrival order";
        let error = Diagnostic::new(title, at, "whether this fails depends on what has arrived")
            .explain("The error ends the event, so of two requests one could go on and the other not, as their order falls.")
            .hint("test first that a divisor is not zero, or an amount not negative; or use `take` or `fold` to admit only so many; or mark the read");
        self.hidden_races.push(gate.into_iter().fold(error, |error, gate| error.also(gate, "this is still growing")));
    }

    /// The racy reads that decide how long this step waits, or whether it fails.
    pub(crate) fn reads_that_delay_or_stop(&mut self, step: &Step, end: &End, path: &Path) -> BTreeSet<RacyRead> {
        let values = &self.values;
        let shape_of = |id| match values.is_racy(id) {
            true => Shape::replaced(id, values.growth.variable(id).non_negative()),
            false => values.growth.variable(id).clone(),
        };
        let failure = self.failures_by_reads.in_flow(Some(step), end, shape_of, &path.nonzero).err();
        let evaluated = step.op.expressions().into_iter().filter(|_| failure.is_some());
        let length = step.op.deadline().map(|deadline| &deadline.count);
        evaluated.chain(length).flat_map(|expr| values.racy_reads(expr)).collect()
    }
}

fn only_gives_a_lower_bound(steps: &[Step], end: &End) -> bool {
    let only_looks = |step: &Step| {
        matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } | Op::Read { .. } | Op::Close { .. })
            && step.arms.iter().all(|arm| only_gives_a_lower_bound(&arm.flow.steps, &arm.flow.end))
    };
    matches!(end, End::Reply { so_far: Some(_), .. }) && steps.iter().all(only_looks)
}
