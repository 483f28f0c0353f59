//! What an event has done on its way to a step.

use std::collections::BTreeSet;

use crate::{Flow, Op, Program, Span, Step, StepId, VarId};

/// What decides, at one point of one path, whether the event can be ended there as by a runtime error.
#[derive(Clone, Default)]
pub struct Past {
    once: Option<StepId>,
    call: Option<Span>,
    early_answer: Option<Span>,
    /// The first step since the `once` that may have changed some state.
    change: Option<Span>,
    holds: BTreeSet<VarId>,
}

impl Flow {
    /// Visits each step, with what an event has done by the time that it has that step's outcome.
    pub fn visit_with_past<'a>(&'a self, mut past: Past, visit: &mut dyn FnMut(&'a Step, &Past)) {
        for step in &self.steps {
            // These two have their effect whichever way they are left.
            match step.op {
                Op::Call { .. } => _ = past.call.get_or_insert(step.span),
                Op::Merge(_) if step.op.has_several_keys() => _ = past.change.get_or_insert(step.span),
                _ => {}
            }
            visit(step, &past);
            step.arms.iter().for_each(|arm| arm.flow.visit_with_past(past.clone(), visit));
            past.go_on_from(step);
        }
    }
}

impl Past {
    /// Where the event has done what a 410 would deny, and the words for that.
    pub fn lasting_effect(&self, program: &Program) -> Option<(Span, String)> {
        Some(match (self.call, self.change, self.holds.first()) {
            (Some(call), ..) => (call, "by then this call has been made".to_owned()),
            _ if let Some(answer) = self.early_answer => (answer, "by then the client has been answered".to_owned()),
            (None, Some(change), Some(&hold)) => {
                (change, format!("this may have taken effect, and `{}` is still held", program.variables[hold].name))
            }
            _ => return None,
        })
    }

    /// The event's `once`, if it has holds and has not answered.
    pub fn once_if_holding(&self) -> Option<StepId> {
        self.once.filter(|_| !self.holds.is_empty() && self.early_answer.is_none())
    }

    fn go_on_from(&mut self, step: &Step) {
        match &step.op {
            Op::Once { .. } => (self.once, self.change) = (Some(step.id), None),
            Op::Early(_) => self.early_answer = Some(step.span),
            Op::Merge(_) | Op::Fold { .. } | Op::Erase { .. } => _ = self.change.get_or_insert(step.span),
            Op::Seal { name, .. } | Op::Take { name, .. } => _ = self.holds.insert(*name),
            Op::Commit { holds } => {
                self.change.get_or_insert(step.span);
                holds.iter().for_each(|(hold, _)| _ = self.holds.remove(&hold.name));
            }
            Op::Release { holds } => holds.iter().for_each(|hold| _ = self.holds.remove(&hold.name)),
            _ => {}
        }
    }
}
