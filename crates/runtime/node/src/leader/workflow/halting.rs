//! Halting: a workflow that an operator must decide about does nothing by itself meanwhile.
//!
//! A service gives its answer again if a forced recovery has forgotten it, and an operator does not. So an operator's
//! decision first only halts its workflow, and is carried out once every replica has logged that. Any survivor then knows
//! that it must ask. The decision itself is not logged, since a deposed leader's could not be told from one that counted.
//!
//! A workflow is halted too at a call in whose place it may have made another, in what a forced recovery forgot.

use super::call::Attempt;
use super::{Body, SchedulerState, State, Workflow};
use crate::bytes::encode;
use crate::consensus::journal::JournalEntry;
use crate::leader::Context;
use crate::sim_hooks::covered;
use crate::{OtherCalls, Outcome, StepId};

pub enum Decision {
    /// The response to the call that has this idempotency key.
    Resolve {
        key: String,
        status: u16,
        body: Vec<u8>,
    },
    Cancel,
}

impl Workflow {
    /// Halts the workflow, and returns true, if this decision is one that it allows.
    pub fn halt_for(&mut self, cx: &mut Context, shared: &mut SchedulerState, decision: &Decision) -> bool {
        if !self.allows(decision) {
            return false;
        }
        self.stop_waiting(cx, shared);
        self.log_halt(cx, shared);
        if let State::Calling(_, calling) = &mut self.state {
            calling.is_left_to_operator = true;
            if calling.attempt != Attempt::Sent {
                self.back_off(cx.env, shared);
            }
        } else {
            (self.body, self.state) = (Body::Errored, State::Running);
            self.perform(cx, shared, None);
        }
        true
    }

    /// Carries out a decision, unless the service's own response or an earlier decision has come first.
    pub fn carry_out(&mut self, cx: &mut Context, shared: &mut SchedulerState, decision: Decision) {
        match (self.allows(&decision), decision, &self.state) {
            (true, Decision::Resolve { status, body, .. }, &State::Calling(step, _)) => {
                // This bypasses the run queue, so that the response is in the entry whose commit the command waits for.
                self.called(cx, shared, step, None);
                self.finish(cx, shared, step, Outcome::Response { status, body: body.into() })
            }
            (true, Decision::Cancel, _) => self.cancel(cx, shared),
            _ => {}
        }
    }

    fn allows(&self, decision: &Decision) -> bool {
        match (decision, &self.state) {
            (Decision::Resolve { key, status, body }, State::Calling(_, calling)) => {
                calling.key == *key && (calling.resolves)(*status, body)
            }
            (Decision::Resolve { .. }, _) => false,
            (Decision::Cancel, _) => self.may_be_cancelled(),
        }
    }

    pub fn note_readmission(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        self.obligations.is_readmitted = true;
        self.log(cx, shared, &encode(&JournalEntry::Readmitted));
    }

    /// Halts the workflow at its pending call, if it has one and may have made another instead. The call `is_certain` if
    /// its intent was committed already, and not by a forced recovery.
    pub(super) fn halt_if_another_call_may_be_forgotten(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        is_certain: bool,
    ) {
        let is_safe = is_certain && !self.may_have_forgotten_decisions(shared);
        if self.is_at_a_call() && !is_safe && !self.forgotten_calls(shared).is_empty() {
            covered("halted, since another call may be forgotten");
            self.log_halt(cx, shared);
        }
    }

    /// The steps of the calls that the workflow may have made in place of the one that it asks for.
    pub(super) fn forgotten_calls(&self, shared: &SchedulerState) -> Vec<StepId> {
        let OtherCalls { rivals, later } = self.body.other_calls();
        match () {
            () if self.may_have_forgotten_decisions(shared) => [rivals, later].concat(),
            () if self.id.0 < shared.doubted_below.0 => rivals.into(),
            () => Vec::new(),
        }
    }

    pub(super) fn may_have_forgotten_decisions(&self, shared: &SchedulerState) -> bool {
        self.id < shared.decisions_doubted_below || self.obligations.is_readmitted
    }

    fn log_halt(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if !std::mem::replace(&mut self.obligations.is_halted, true) {
            self.log(cx, shared, &encode(&JournalEntry::Halted));
        }
    }
}
