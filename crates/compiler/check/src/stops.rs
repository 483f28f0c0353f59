//! A runtime error or an endless wait is a way out of a step too. So what a retry may find changed may not bring one about
//! before the place at which its first try has taken effect.

use becalm_ir::{End, Span, Step, VarId};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::flow::Path;
use crate::growth::Shape;
use crate::retry::Changeable;

/// A step before `once` that a first try can pass, and its retry not.
#[derive(Clone, Copy)]
pub struct Stop {
    at: Span,
    /// The setting or claim that decides it.
    setting: Span,
    is_wait: bool,
}

impl Checker<'_> {
    pub(crate) fn stop_in(&mut self, step: &Step, end: &End, path: &Path) -> Option<Stop> {
        let (values, failures) = (&self.values, self.failures_on_retry.as_mut().filter(|_| path.stream.may_repeat())?);
        let shape_of = |id: VarId| match values.growth.variable(id) {
            shape if values.may_change(id) => Shape::replaced(id, shape.non_negative()),
            shape => shape.clone(),
        };
        let failure = failures.in_flow(Some(step), end, shape_of, &path.nonzero).err();
        let setting = step.op.expressions().into_iter().find_map(|expr| values.setting(expr))?;
        // A wait that a claim decides is a fork.
        let is_wait = step.op.waits_for_data() && self.changeable == Changeable::Setting;
        let wait = is_wait.then_some(Stop { at: step.span, setting, is_wait });
        failure.map(|it| Stop { at: it.at, setting, is_wait: false }).or(wait)
    }

    /// Notes each stop on the way to `here`, where a request is run or merged.
    ///
    /// If nothing `is_counted` or run, a client may send its request anew. So a wait does no harm there, and a claim may refuse it.
    pub(crate) fn note_stops(&mut self, here: Span, is_counted: bool, path: &Path) {
        let (noun, or_mark_it) = (self.changeable.noun(), self.changeable.or_mark_it());
        let matters = |stop: &&Stop| is_counted || !stop.is_wait && self.changeable == Changeable::Setting;
        for stop in path.stops.iter().filter(matters) {
            let (label, cure) = match stop.is_wait {
                true => ("a retry can wait here for ever", "put `once` before this wait"),
                false => ("a retry can fail here", "put `once` first, or see that this cannot divide by zero"),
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
