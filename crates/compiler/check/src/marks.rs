//! Marks: a step needs one only if, on the stream that comes to it, something can race.

use becalm_ir::{Expr, Key, Mark, Op, Outcome, Span, StateId, StateKind, Step};
use becalm_syntax::Diagnostic;

use crate::{Checker, Duplication, Order, StreamType};

pub const ADD_MARK: &str = "add `ordered \"why any order will do\"`";

/// The place that makes a race possible, with a label for it.
type Cause = (Span, &'static str);

impl Checker<'_> {
    pub(crate) fn limits(&mut self) {
        for state in &self.program.states {
            let StateKind::Lattice { limit: Some(limit), .. } = &state.kind else { continue };
            match &limit.ordered {
                Some(mark) => self.reason(mark),
                None => self.errors.push(
                    Diagnostic::new("a `limit` depends on arrival order", limit.span, "needs an `ordered` mark")
                        .explain("When a key is nearly full, the facts that come first get in and the others do not.")
                        .hint(ADD_MARK),
                ),
            }
        }
    }

    /// A kind of step that can race may always have a mark, so that proving more here never rejects a program.
    pub(crate) fn mark(&mut self, step: &Step, stream: &StreamType) {
        match (self.possible_race(&step.op), &step.ordered) {
            (Some((what, race)), None) => {
                let Some((place, label)) = self.cause(step, stream) else { return };
                let title = format!("{what} depends on arrival order");
                let error = Diagnostic::new(title, step.span, "needs an `ordered` mark").also(place, label);
                self.errors.push(error.explain(race).hint(ADD_MARK));
            }
            (None, Some(mark)) if !matches!(step.op, Op::Read { .. }) => self.errors.push(
                Diagnostic::new("nothing here depends on order", mark.span, "this mark has no effect")
                    .explain("Marks are the list of a program's races, and no step of this kind can have one.")
                    .hint("remove it; to use a growing value as it stands, mark the `read` that it came from"),
            ),
            (_, Some(mark)) => self.reason(mark),
            (None, None) => {}
        }
    }

    /// Replicas that are slow look the same as replicas that are down, so a step that can give up races with a timer.
    /// Returns whether that was reported for this read of a lattice.
    pub(crate) fn gives_up_unmarked(&mut self, step: &Step) -> bool {
        let Some(arm) = step.arm(&Outcome::Unavailable).filter(|_| step.ordered.is_none()) else { return false };
        let error = Diagnostic::new("a read that can give up depends on timing", step.span, "needs an `ordered` mark")
            .also(arm.span, "a delay alone can send the event here")
            .explain("With the same facts stored, one event would go on and another would take this arm, for ever.")
            .hint(format!("remove the `unavailable` arm, so that the event waits; or {ADD_MARK}"));
        self.errors.push(error);
        true
    }

    pub(crate) fn reason(&mut self, mark: &Mark) {
        if mark.reason.trim().is_empty() {
            let error = Diagnostic::new("a mark needs a reason", mark.span, "this one is empty");
            self.errors.push(error.hint("say why the service is right whichever way this goes"));
        }
    }

    /// If a step of this kind can depend on order, returns its name and the reason, for use in a diagnostic.
    fn possible_race(&self, op: &Op) -> Option<(&'static str, &'static str)> {
        match op {
            _ if op.deadline().is_some() => {
                Some(("a deadline", "Data that comes after the deadline may or may not end the wait first."))
            }
            _ if op.reads_the_clock() => Some((
                "`from now`",
                "Clocks differ, so a later request can get an earlier time, and a fast clock can win a `Max`.",
            )),
            Op::Once { .. } => Some(("`once`", "Of different events with one identity, only the first goes on.")),
            Op::Seal { .. } => Some(("`seal`", "A merge that races with the seal lands either inside it or outside.")),
            Op::Close { .. } => Some((
                "`close`",
                "If two elements have one identity, it goes on before the second arrives, and gives `conflict` after.",
            )),
            Op::Erase { .. } => Some(("`erase`", "A request that races with it is either served or told 410.")),
            Op::Take { .. } => Some(("`take`", "When units run short, those who come first get them.")),
            Op::Fold { .. } => Some((
                "`fold`, `first` or `last`",
                "Requests arrive in no particular order, and another order can give another result.",
            )),
            Op::Read { state, .. } => match self.program.states[*state].kind {
                StateKind::Lattice { .. } => None,
                StateKind::Bounded => Some(("reading a `Bounded`", "It goes both up and down, so is no lower bound.")),
                StateKind::Ordered { .. } => Some(("reading an `Ordered`", "The next fold can replace its value.")),
            },
            _ => None,
        }
    }

    /// What makes a step of such a kind race on this stream, if anything does.
    fn cause(&mut self, step: &Step, stream: &StreamType) -> Option<Cause> {
        match &step.op {
            op if let Some(deadline) = op.deadline() => {
                Some((deadline.count.span, "a delay alone can make the event late"))
            }
            Op::Once { identity, key, .. } => self.parameter_left_out(identity, key, stream),
            Op::Fold { state, key, .. } => self.disorder(key, stream).or_else(|| self.other_fold(step, *state)),
            Op::Close { item, identity, .. } => (!self.program.is_injective([identity], *item))
                .then_some((identity.span, "this may be the same for two elements")),
            // A seal, a take or a read races with other streams, however its own is ordered.
            _ => Some((stream.source, "these events are in no order with others that use the key")),
        }
    }

    /// If its key and identity have every parameter, a `once` chooses only among copies of one request.
    fn parameter_left_out(&self, identity: &[Expr], key: &Key, stream: &StreamType) -> Option<Cause> {
        let Duplication::AtLeastOnce(params) = &stream.duplication else { return None };
        let fields = || identity.iter().chain([&key.value]).map(|field| self.values.definition(field));
        let param = params.iter().find(|&&param| !self.program.is_injective(fields(), param))?;
        Some((self.program.variables[*param].span, "two requests with one identity can differ in this"))
    }

    /// Why two of the stream's own events can come to one value of this key in either order, if they can.
    fn disorder(&mut self, key: &Key, stream: &StreamType) -> Option<Cause> {
        match stream.order {
            Order::Unordered => Some((stream.source, "these events arrive in no particular order")),
            Order::ByKey(own) => (own.number != self.values.number(&key.value))
                .then_some((own.span, "the stream is ordered only for each value of this key")),
        }
    }

    /// Two streams that are each in order are in none with each other.
    fn other_fold(&self, step: &Step, folded: StateId) -> Option<Cause> {
        let mut steps = self.program.requests.iter().flat_map(|request| request.flow.all_steps());
        let other = steps.find(|it| it.id != step.id && matches!(it.op, Op::Fold { state, .. } if state == folded))?;
        Some((other.span, "this changes the same state"))
    }
}
