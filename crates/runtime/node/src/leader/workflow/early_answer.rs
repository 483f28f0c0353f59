//! The step at which a workflow answers its clients, and after which it goes on.
//!
//! 1. The answer is in the step's intent, so every leader knows it, with or without the program's version.
//! 2. It is told when the step ends: once that intent is committed, and counters have heard of each earlier release.
//! 3. However the workflow ends, this is the answer that it then stores. Until then none is stored as given, since a new leader
//!    would take that for the end, and a sweep could let it expire.

use super::{SchedulerState, Workflow};
use crate::consensus::Answer;
use crate::consensus::journal::Intent;
use crate::leader::Context;
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Op, Reply, StepId};

impl Workflow {
    pub(super) fn begin_early_answer(&mut self, cx: &mut Context, shared: &mut SchedulerState, step: StepId, op: Op) {
        let number = shared.numbers.next();
        self.intend(cx, shared, step, Intent::Op { op, number, full_keys: Vec::new() });
        cx.env.services.end_promises(self.id);
        if let Some(reply) = self.early_answer().filter(|_| planted(Bug::EarlyAnswerEndsWorkflow)).cloned() {
            self.store_answer(cx, &reply);
        }
        match planted(Bug::EarlyAnswerBeforeCommit) && self.obligations.unsent.is_empty() {
            true => self.act(cx, shared, None, false),
            false => self.act_after_commit(cx, None),
        }
    }

    pub fn early_answer(&self) -> Option<&Reply> {
        self.obligations.early_answer.as_deref()
    }

    /// The early answer, once its step has ended.
    fn told_answer(&self) -> Option<&Reply> {
        let is_pending = || matches!(self.obligations.pending, Some((_, Intent::Op { op: Op::EarlyAnswer(_), .. })));
        self.early_answer().filter(|_| !is_pending())
    }

    pub(super) fn has_answered_early(&self) -> bool {
        self.told_answer().is_some()
    }

    /// Tells the waiters the early answer, if its step has ended.
    pub(super) fn tell_early_answer(&mut self, cx: &mut Context, shared: &SchedulerState) {
        let Some(reply) = self.told_answer() else { return };
        self.waiters.iter().for_each(|&waiter| self.tell(cx, shared, waiter, reply, true));
        self.waiters.clear();
    }

    /// What a caller that comes now is told at once, if anything.
    pub fn answer_for_a_repeat(&self) -> Option<&Reply> {
        self.told_answer().inspect(|_| covered("early answer given again from memory"))
    }

    /// What the workflow's name leads to while it is suspended, if it has answered.
    pub(super) fn early_answer_to_store(&self) -> Option<Answer> {
        Some(Answer::Early(self.id.number, self.told_answer()?.clone(), self.obligations.given_up.clone()))
    }
}
