//! A runtime error or an endless wait is a way out of a step too. So what a retry may find changed may not bring one about
//! before the place at which its first try has taken effect.

use becalm_ir::{End, Op, Span, Step, VarId};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::flow::Path;
use crate::growth::{Monotonicity, Shape};
use crate::retry::Changeable;

/// A step before `once` that a first try can pass, and its retry not.
#[derive(Clone, Copy)]
pub struct Stop {
    at: Span,
    /// The setting or claim that decides it.
    setting: Span,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Arithmetic,
    /// A read of more keys can go over the budget.
    Keys,
    Wait,
}

impl Checker<'_> {
    pub(crate) fn stop_in(&mut self, step: &Step, end: &End, path: &Path) -> Option<Stop> {
        let (values, failures) = (&self.values, self.failures_on_retry.as_mut().filter(|_| path.stream.may_repeat())?);
        let shape_of = |id: VarId| match values.growth.variable(id) {
            shape if values.may_change(id) => Shape::replaced(id, shape.non_negative()),
            shape if shape.is_fixed() => shape.clone(),
            // What more facts bring about is for `runtime_errors` to judge.
            shape => Shape::Whole { monotonicity: Monotonicity::Fixed, non_negative: shape.non_negative() },
        };
        let failure = failures.in_flow(Some(step), end, shape_of, &path.nonzero).err();
        let setting = step.op.expressions().into_iter().find_map(|expr| values.setting(expr))?;
        // A wait that a claim decides is a fork.
        let is_wait = step.op.waits_for_data() && self.changeable == Changeable::Setting;
        let wait = is_wait.then_some(Stop { at: step.span, setting, kind: Kind::Wait });
        let has_keys = matches!(step.op, Op::Read { .. }) && step.op.has_several_keys();
        let keys = step.op.clauses().iter().filter(|_| has_keys).find_map(|clause| values.setting(clause.input()));
        let keys = keys.map(|setting| Stop { at: step.span, setting, kind: Kind::Keys });
        failure.map(|it| Stop { at: it.at, setting, kind: Kind::Arithmetic }).or(keys).or(wait)
    }

    /// Notes each stop on the way to `here`, where a request is run or merged.
    ///
    /// If nothing `is_counted` or run, a client may send its request anew. So a wait does no harm there, and a claim may refuse it.
    pub(crate) fn note_stops(&mut self, here: Span, is_counted: bool, path: &Path) {
        let (noun, or_mark_it) = (self.changeable.noun(), self.changeable.or_mark_it());
        let matters = |stop: &&Stop| is_counted || stop.kind != Kind::Wait && self.changeable == Changeable::Setting;
        for stop in path.stops.iter().filter(matters) {
            let (label, cure) = match stop.kind {
                Kind::Wait => ("a retry can wait here for ever", "put `once` before this wait"),
                Kind::Keys => ("a retry can read more keys here than its budget allows", "put `once` before this read"),
                Kind::Arithmetic => (
                    "a retry can fail here",
                    "put `once` first, or declare ranges in which this cannot overflow or divide by zero",
                ),
            };
            let error = Diagnostic::new(
                format!("a changed {noun} could keep a repeat from its answer"),
                stop.at,
                label,
            )
            .also(stop.setting, self.changeable.label())
            .also(here, "although its first try has come here")
            .explain("Its client would not learn that it has taken effect, and might send it again as a new request.")
            .hint(format!("{cure}; {or_mark_it}"));
            self.stopped_retries.push(error);
        }
    }
}
