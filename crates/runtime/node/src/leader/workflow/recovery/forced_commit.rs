//! A *forced commit* is a pending commit that a forced recovery may have found only in the log of a deposed leader, and that
//! depends on an outcome which the real leader may have seen otherwise. That one may have released the holds for others to take.
//!
//! A key that is sealed by this very decision shows that it was made. Otherwise nothing of it is sent until no hold is
//! found to have been released, and the shard is resumed. The shards that were asked may have forgotten a release too, so
//! an operator must first have had the chance to bar the request, to mark its key, and to recount.

use crate::caller::{Owner, WAIT_LEASE, Work};
use crate::consensus::journal::Intent;
use crate::leader::Context;
use crate::leader::workflow::{SchedulerState, State, Workflow};
use crate::sim_hooks::covered;
use crate::{Op, StepId, Verdict};

impl Workflow {
    pub(in crate::leader::workflow) fn has_forced_commit(&self, shared: &SchedulerState) -> bool {
        let obligations = &self.obligations;
        let is_old_commit = matches!(&obligations.pending, Some((_, Intent::Op { op: Op::Settle { holds }, number, .. }))
            if *number < shared.doubted_below(self.id.partition).0 && holds.iter().any(|hold| hold.1 != Verdict::Release));
        self.has_forced_intent && is_old_commit && obligations.may_have_diverged && !obligations.is_cancelled
    }

    /// Goes on with a forced commit whose keys are still frozen for it, if it has any.
    pub(in crate::leader::workflow) fn confirm_committed_takes(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        step: StepId,
        op: Op,
    ) {
        self.has_confirmed_holds = true;
        let takes = self.parts_of(cx.env, self.obligations.committing());
        if self.has_asked_counters || takes.is_empty() {
            return self.commit_once_resumed(cx, shared, step, op);
        }
        self.has_asked_counters = true;
        let work = Work::probe(cx.env, []).and_confirm(cx.env, takes);
        self.state =
            State::Confirming { step, rpc: cx.caller.begin(cx.env, Owner::Step(self.id), work), op: Box::new(op) };
    }

    /// Goes on with a forced commit, none of whose holds has been released.
    pub(in crate::leader::workflow) fn commit_once_resumed(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        step: StepId,
        op: Op,
    ) {
        if self.is_barred_or_marked(cx, shared) {
            covered("forced commit stopped by a reconciliation");
            self.leave_to_operator(cx, shared);
        } else if cx.env.held.is_some() {
            covered("forced commit waited for its shard to be resumed");
            self.state = State::Held { step, op: Box::new(op), until: cx.env.now + WAIT_LEASE };
        } else {
            self.has_forced_intent = false;
            self.take_up(cx, shared, None);
        }
    }
}
