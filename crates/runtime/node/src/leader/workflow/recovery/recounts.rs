//! What keeps a workflow from before a forced recovery from undoing an operator's recount.
//!
//! Such a workflow may have sold its takes, or made its increments, in what was forgotten, and a true count has both. So it
//! puts no unit on sale by itself, unless a count is still to come, or the unit is known to be unsold:
//!
//! - It asks each counter before it begins an increment, and is left to an operator if a recount may have that already.
//! - A count waits for an increment that had begun, and for the commit that follows, which is made while the shard is held.
//! - It neither releases a take nor gives one up until it could have been barred. If it is barred, its pending take is undone only
//!   at held counters. At any other it becomes a forgotten take.

use crate::caller::{Due, Owner, Work};
use crate::consensus::Name;
use crate::consensus::journal::Intent;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::workflow::operator::effects::Keys;
use crate::leader::workflow::{SchedulerState, State, Workflow, is_barred};
use crate::sim_hooks::covered;
use crate::wire::OperationId;
use crate::{Correction, Increment, Op, Outcome, StepId, TableId};

impl Workflow {
    pub(in crate::leader::workflow) fn must_confirm_increment(&self, shared: &SchedulerState, op: &Op) -> bool {
        matches!(op, Op::Increment { .. }) && self.may_have_forgotten_effects(shared)
    }

    pub(in crate::leader::workflow) fn confirm_increment(&mut self, cx: &mut Context, step: StepId, op: Op) {
        let Op::Increment { table, increments } = &op else { unreachable!("only an increment is confirmed so") };
        let rpc = cx.caller.begin(cx.env, Owner::Step(self.id), Work::confirm_increments(cx.env, *table, increments));
        self.state = State::Confirming { step, rpc, op: Box::new(op) };
    }

    /// Begins the increment at all of its counters, or at none.
    pub(in crate::leader::workflow) fn increment_confirmed(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        outcome: Outcome,
    ) {
        let State::Confirming { step, op, .. } = std::mem::replace(&mut self.state, State::Running) else {
            unreachable!("only a workflow that has asked is answered")
        };
        if outcome == Outcome::Done && !self.may_not_begin(cx, shared, &op) {
            return self.begin(cx, shared, step, *op);
        }
        covered("increment stopped by a recount");
        self.leave_to_operator_at(cx, shared, &op);
    }

    pub(in crate::leader::workflow) fn leave_to_operator_at(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        op: &Op,
    ) {
        self.next_increment = Keys::of_increment(op).map(Box::new);
        self.leave_to_operator(cx, shared);
    }

    /// Whether the pending take may have succeeded, and been paid for, in what was forgotten.
    fn is_taking_in_doubt(&self, shared: &SchedulerState) -> bool {
        self.obligations.pending_take().is_some_and(|(id, ..)| id.number.0 < shared.doubted_below(self.id.partition).0)
    }

    /// What bars the request, if it is at such a take. Its client may have been refused, and it would take after the resumption.
    pub(in crate::leader::workflow) fn bar_at_its_take(
        &self,
        env: &Env,
        shared: &SchedulerState,
    ) -> Option<Correction> {
        let role = env.lifetimes.role_of_once(self.step).filter(|_| self.is_taking_in_doubt(shared))?;
        let (key, identity) = Name::of_answer(&self.name);
        Some(Correction::Bar { role, step: self.step, key: key.into(), identity: identity.into() })
    }

    /// Whether the pending step may not give up, since that would release units which an operator may yet call sold.
    pub(in crate::leader::workflow) fn must_await_bars(&self, cx: &Context, shared: &SchedulerState) -> bool {
        cx.env.held.is_some() && self.is_taking_in_doubt(shared)
    }

    pub fn is_taking(&self) -> bool {
        matches!(self.state, State::Working { .. }) && self.obligations.pending_take().is_some()
    }

    /// Sends all of the pending take or fold again, even the parts that have been answered.
    pub fn ask_again(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        self.stop_waiting(cx, shared);
        self.act(cx, shared, None, true);
    }

    /// The pending fold, if the request is barred. It is finished in spite of a hold, so that an operator can end the takes before it.
    pub(in crate::leader::workflow) fn barred_fold(
        &self,
        cx: &Context,
        shared: &SchedulerState,
    ) -> Option<(StepId, &Op, OperationId)> {
        let Some((step, Intent::Named { op: fold @ Op::Fold { .. }, id })) = &self.obligations.pending else {
            return None;
        };
        is_barred(cx, shared, &self.name).then_some((*step, fold, *id))
    }

    /// Handles a bar. Its held counters must have their units back before they are recounted, which may be at once.
    pub fn handle_bar(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if matches!(self.state, State::Working { .. }) && self.is_taking_in_doubt(shared) {
            self.give_up(cx, shared);
        } else if matches!(self.state, State::Working { .. }) && self.barred_fold(cx, shared).is_some() {
            self.ask_again(cx, shared);
        }
    }

    /// The increments that some counter may have acknowledged. A pending one is not sent again to those that have.
    pub(in crate::leader::workflow) fn begun_increments(&self) -> Vec<(TableId, Vec<Increment>)> {
        let pending = match &self.obligations.pending {
            // Its intent may never be committed. If it is, every part is sent afterwards.
            _ if matches!(self.state, State::Logging(_)) => None,
            Some((_, Intent::Op { op: Op::Increment { table, increments }, .. })) => Some((*table, increments.clone())),
            _ => None,
        };
        self.obligations.increments.iter().cloned().chain(pending).collect()
    }

    /// Whether a recount must wait for an increment, for the commit after one, or for a release.
    pub(in crate::leader::workflow) fn is_changing_a_counter(&self, shared: &SchedulerState) -> bool {
        let is_adding = matches!(self.obligations.pending, Some((_, Intent::Op { op: Op::Increment { .. }, .. })));
        let is_confirming = matches!(&self.state, State::Confirming { op, .. } if matches!(**op, Op::Settle { .. }));
        let is_committing = is_confirming || self.settlements_due().any(|due| due == Due::BeforeEnd);
        // A suspended workflow does not know which of its settlements have arrived.
        let is_settling =
            !self.journal.suspended && (self.is_giving_back() || self.obligations.has_added && is_committing);
        self.may_have_forgotten_effects(shared) && (is_adding || is_settling)
    }
}
