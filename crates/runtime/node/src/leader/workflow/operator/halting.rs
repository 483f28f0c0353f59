//! Halting: a workflow that an operator must decide about does nothing by itself meanwhile.
//!
//! A service gives its answer again if a forced recovery has forgotten it, and an operator does not. So an operator's
//! decision first only halts its workflow, and is carried out once every replica has logged that. Any survivor then knows
//! that it must ask. The decision itself is not logged, since a deposed leader's could not be told from one that counted.
//!
//! A runtime error after a lasting effect halts its workflow too. An operator may undo the effect, so no replay may get further,
//! not even with a larger budget or lower costs.
//!
//! A recovery with no intact replica may forget even that, so a workflow from before one is halted at every call. After any
//! recovery, it is halted at a call in whose place it may have made another.

use crate::bytes::encode;
use crate::consensus::journal::JournalEntry;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::workflow::{Body, SchedulerState, State, Workflow};
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Decision, Next, Op, OtherCalls, Outcome, ResolveRefusal, StepId};

impl Workflow {
    /// Halts the workflow, and returns true, if this decision is one that it allows.
    pub fn halt_for(&mut self, cx: &mut Context, shared: &mut SchedulerState, decision: &Decision) -> bool {
        if !self.allows(cx.env, shared, decision) {
            return false;
        }
        if let Decision::Resolve { key, .. } = decision {
            self.halt_call(cx, shared, key);
        } else {
            self.stop_waiting(cx, shared);
            self.log_halt(cx, shared);
            (self.body, self.state) = (Body::Errored, State::Running);
            match self.is_stranded_at_a_fold(cx.env) {
                // A successor that lacked the halt would take the void fold for a runtime error.
                true => self.act_after_commit(cx, None),
                false => self.perform(cx, shared, None),
            }
        }
        true
    }

    /// Why this decision must not be carried out, if it is a response to the pending call. An operator who asked the
    /// service while an attempt was open knows nothing of that attempt, so it would not do to wait for its end.
    pub fn refusal_of(&self, cx: &Context, decision: &Decision) -> Option<ResolveRefusal> {
        let Decision::Resolve { key, status, body } = decision else { return None };
        let State::Calling(_, calling) = &self.state else {
            return (self.is_at_a_call() && matches!(self.state, State::Blocked))
                .then_some(ResolveRefusal::FitsNoAnswer);
        };
        if calling.key != *key {
            None
        } else if self.as_logged(*status, body).is_none() {
            Some(ResolveRefusal::FitsNoAnswer)
        } else {
            calling.may_be_in_flight(cx.env, self.id).then_some(ResolveRefusal::MayBeInFlight)
        }
    }

    /// What to log of an operator's response to the pending call, if it resolves that: the body, or its translation.
    fn as_logged(&self, status: u16, body: &[u8]) -> Option<Vec<u8>> {
        let State::Calling(_, calling) = &self.state else { return None };
        if (calling.resolves)(status, body) { Some(body.to_vec()) } else { self.body.abridger()?(status, body) }
    }

    /// Carries out a decision, unless the service's own response or an earlier decision has come first. Returns whether it did.
    pub fn carry_out(&mut self, cx: &mut Context, shared: &mut SchedulerState, decision: Decision) -> bool {
        match (self.allows(cx.env, shared, &decision), decision, &self.state) {
            (true, Decision::Resolve { status, body, .. }, &State::Calling(step, _)) => {
                let body = self.as_logged(status, &body).expect("the decision is allowed");
                // This bypasses the run queue, so that the response is in the entry whose commit the command waits for.
                self.called(cx, shared, step, None);
                self.finish(cx, shared, step, Outcome::Response { status, body: body.into() })
            }
            (true, Decision::Cancel, _) => self.end(cx, shared, JournalEntry::Cancelled, &[]),
            (true, Decision::Abandon(it), _) => {
                if it.marks_sealed {
                    self.mark_keys_sealed(cx);
                }
                self.end(cx, shared, JournalEntry::Abandoned, &it.commits)
            }
            _ => return false,
        }
        true
    }

    /// This is asked before the halt, which cannot be undone, and again when the decision is carried out.
    fn allows(&self, env: &Env, shared: &SchedulerState, decision: &Decision) -> bool {
        match (decision, &self.state) {
            (Decision::Resolve { key, status, body }, State::Calling(_, calling)) => {
                calling.key == *key && self.as_logged(*status, body).is_some()
            }
            (Decision::Resolve { .. }, _) => false,
            (Decision::Cancel, _) if planted(Bug::CancelIgnoresChanges) && self.obligations.calls.is_empty() => {
                self.may_be_ended(env, shared) && !self.may_have_forgotten_effects(shared)
            }
            (Decision::Cancel, _) => self.may_be_ended(env, shared) && !self.has_effects(shared),
            (Decision::Abandon(abandonment), _) => {
                self.may_be_ended(env, shared) && self.is_named_by(shared, abandonment)
            }
        }
    }

    /// Ends a halted workflow with this entry. It `commits` some of its takes, in their order, and releases all else.
    fn end(&mut self, cx: &mut Context, shared: &mut SchedulerState, entry: JournalEntry, commits: &[bool]) {
        covered(if matches!(entry, JournalEntry::Cancelled) { "workflow cancelled" } else { "workflow abandoned" });
        self.log(cx, shared, &encode(&entry));
        self.obligations.cancel();
        (self.body, self.state) = (Body::cancelled(&self.obligations, &entry), State::Running);
        (self.has_forced_intent, self.has_lost_a_hold) = (false, false);
        // An answer may have been stored with a decision that has been withdrawn.
        if let (true, Body::Ending(reply)) = (self.is_answer_stored, &self.body) {
            self.store_answer(cx, &reply.clone());
        }
        let mut next = self.body.resume(&self.obligations, None);
        if let Some(Next::Perform(_, Op::Settle { holds })) = &mut next {
            *holds = self.verdicts(commits);
        }
        self.perform(cx, shared, next);
        assert!(self.obligations.holds().next().is_none(), "a successor would release what the operator has committed");
    }

    pub fn note_readmission(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        self.obligations.is_readmitted = true;
        self.log(cx, shared, &encode(&JournalEntry::Readmitted));
    }

    /// Halts the workflow at its pending call, if it has one, and an operator's decision or another call may have taken its
    /// place. The call `is_certain` if its intent was committed already, and not by a forced recovery.
    pub(in crate::leader::workflow) fn halt_if_call_is_in_doubt(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        is_certain: bool,
    ) {
        let may_have_a_rival = !is_certain && !self.forgotten_calls(shared).is_empty();
        if self.is_at_a_call() && (may_have_a_rival || self.may_have_forgotten_decisions(shared)) {
            covered("halted at a call in doubt");
            self.log_halt(cx, shared);
        }
    }

    /// The steps of the calls that the workflow may have made in place of the one that it asks for.
    pub(in crate::leader::workflow) fn forgotten_calls(&self, shared: &SchedulerState) -> Vec<StepId> {
        let OtherCalls { rivals, later } = self.body.other_calls();
        match () {
            () if self.may_have_forgotten_decisions(shared) => [rivals, later].concat(),
            () if self.id.number.0 < shared.doubted_below(self.id.partition).0 => rivals.into(),
            () => Vec::new(),
        }
    }

    pub(in crate::leader::workflow) fn may_have_forgotten_decisions(&self, shared: &SchedulerState) -> bool {
        self.id.number < shared.decisions_doubted_below(self.id.partition) || self.obligations.is_readmitted
    }

    /// Whether the flow has stopped at a runtime error, and the workflow has yet to log its halt.
    pub(in crate::leader::workflow) fn has_an_unlogged_error(&self) -> bool {
        matches!(self.body, Body::Errored) && !self.obligations.is_halted && !self.has_lost_a_hold
    }

    /// Whether the workflow may have stopped for an operator under a format before 26, which logged neither that nor its budget.
    pub(in crate::leader::workflow) fn may_have_an_unlogged_stop(&self) -> bool {
        match (&self.body, &self.state) {
            (Body::Errored, State::Logging(_)) => true,
            // It has yet to be replayed.
            (Body::Missing, State::Running) if !self.journal.suspended => !self.obligations.has_a_budget,
            _ => self.has_an_unlogged_error(),
        }
    }

    pub(in crate::leader::workflow) fn log_halt(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if !std::mem::replace(&mut self.obligations.is_halted, true) {
            self.log(cx, shared, &encode(&JournalEntry::Halted));
            if self.is_at_a_call() {
                cx.note_halt_at_a_call(shared.group, self.id);
            }
        }
    }
}
