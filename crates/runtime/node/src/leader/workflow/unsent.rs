//! Which calls are *unsent*: no attempt at them can have reached their service. Such a call is in no doubt, and does not age.
//!
//! A call is unsent from its intent until an attempt is begun, and again if the host reports that this has not left. The
//! leader keeps that in its workflow, or in the notes of one that is suspended, and waits for no commit to change it. So
//! it holds only for this leader, and for a successor to which it has left a [`Handover`], after which it sent nothing.
//! Any other leader doubts every call that it finds. `journal/unsent-calls.md` has the reasons.

use super::{ReplayedWorkflow, SchedulerState, State, Workflow};
use crate::bytes::encode;
use crate::consensus::Name;
use crate::consensus::journal::JournalEntry;
use crate::leader::Context;
use crate::sim_hooks::{Bug, covered, planted};
use crate::stored::suspended::{CallNote, Handover, Unsent};
use crate::{Micros, SECOND, StepId, Term, WorkflowId};

/// A call that has never been tried gets a new start if it is older than this.
const OLD_AFTER: Micros = SECOND;
/// One that fails to connect gets a new start once it has used up one part in so many of its time for retries.
const PARTS: Micros = 8;
/// Each new start lengthens the journal. After this many, a call ages like one that has been sent.
const MOST_NEW_STARTS: u32 = 256;

pub struct UnsentCalls {
    /// See [`Handover::unbroken_since`].
    unbroken_since: Term,
    /// Whether this leader has had to do with any call.
    pub has_calls: bool,
    /// Whether they wait, because this leader is about to hand over.
    pub are_held_back: bool,
}

impl UnsentCalls {
    pub fn new(term: Term) -> UnsentCalls {
        UnsentCalls { unbroken_since: term, has_calls: false, are_held_back: false }
    }
}

impl SchedulerState {
    /// Takes up what the last leader has left, and returns the unsent calls of the workflows in memory.
    pub fn inherit_unsent_calls(&mut self, cx: &mut Context) -> Vec<(WorkflowId, Unsent)> {
        let name = Name::Handover(self.partitions.start).key(cx.disk, 0);
        let Some(handover) = cx.proposer.read_once::<Handover>(cx.disk, &name) else { return Vec::new() };
        cx.proposer.remove(name);
        // The leader of a term in between may have sent any of them, and have committed nothing.
        if handover.term.0.checked_add(1) != Some(self.term.0) {
            return Vec::new();
        }
        covered("unsent calls inherited");
        (self.unsent_calls.unbroken_since, self.unsent_calls.has_calls) = (handover.unbroken_since, true);
        handover.unsent
    }

    /// Tells the next leader which calls are unsent. This one must send nothing more.
    pub fn leave_unsent_calls(&self, cx: &mut Context, unsent: Vec<(WorkflowId, Unsent)>) {
        if !unsent.is_empty() || !self.suspended.is_empty() {
            let handover = Handover { term: self.term, unbroken_since: self.unsent_calls.unbroken_since, unsent };
            cx.proposer.put(Name::Handover(self.partitions.start).key(cx.disk, 0), &handover);
        }
    }

    /// Notes whether the call of a workflow that is suspended is unsent.
    pub fn note_unsent(&mut self, cx: &mut Context, id: WorkflowId, unsent: Option<Unsent>) {
        let note = self.call_note(unsent);
        self.suspended.note_call(cx, id, note);
    }

    fn call_note(&self, unsent: Option<Unsent>) -> CallNote {
        unsent.map_or(CallNote::Nothing, |it| CallNote::Unsent(self.unsent_calls.unbroken_since, it))
    }
}

impl ReplayedWorkflow {
    pub fn with_call_note(mut self, shared: &SchedulerState, note: Option<CallNote>) -> ReplayedWorkflow {
        if let Some(CallNote::Unsent(term, unsent)) = note
            && term == shared.unsent_calls.unbroken_since
            && !planted(Bug::SuspensionPutsCallInDoubt)
        {
            self.workflow.believe_unsent(shared, unsent);
        }
        self
    }
}

impl Workflow {
    /// Must follow the intent of a call.
    pub(super) fn note_new_call(&mut self, shared: &mut SchedulerState, step: StepId) {
        shared.unsent_calls.has_calls = true;
        self.believe_unsent(shared, Unsent { step, was_tried: false });
    }

    /// Takes the pending call to be unsent, unless it is another, or may have been made in what a recovery or a restore forgot.
    pub fn believe_unsent(&mut self, shared: &SchedulerState, unsent: Unsent) {
        let is_pending = self.is_at_a_call() && self.obligations.calls.last() == Some(&unsent.step);
        self.unsent = (is_pending && !self.may_have_forgotten_effects(shared)).then_some(unsent);
    }

    /// Must come before each attempt. Returns whether the call was unsent.
    pub(super) fn take_unsent(&mut self, cx: &mut Context, shared: &mut SchedulerState) -> bool {
        let was_unsent = self.unsent.is_some();
        if !planted(Bug::SentCallStaysUnsent) {
            self.unsent = None;
        }
        if was_unsent && self.journal.suspended {
            covered("suspended call sent in no doubt");
            shared.note_unsent(cx, self.id, self.unsent);
        }
        was_unsent
    }

    /// What to note of the pending call when the workflow is suspended.
    pub(super) fn call_note(&self, shared: &SchedulerState) -> CallNote {
        if self.was_released == Some(true) { CallNote::WasReleased } else { shared.call_note(self.unsent) }
    }

    pub(super) fn must_await_handover(&self, shared: &SchedulerState) -> bool {
        self.unsent.is_some() && shared.unsent_calls.are_held_back
    }

    /// Whether the workflow has a response to its call that it has yet to log.
    pub fn has_an_unlogged_response(&self) -> bool {
        self.is_at_a_call() && matches!(self.state, State::Ready { .. })
    }

    /// Whether the pending call will get a new start if it needs one, and so cannot expire.
    pub(super) fn may_be_postponed(&self) -> bool {
        self.unsent.is_some() && self.obligations.postponed.0 < MOST_NEW_STARTS
    }

    /// Gives an unsent call a new start, if it has waited. A successor that lacks this has an earlier one, which is as safe,
    /// so nothing waits for the commit.
    pub(super) fn postpone_if_old(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        let unsent = self.unsent.filter(|_| self.may_be_postponed());
        let (Some(Unsent { was_tried, .. }), State::Calling(_, calling)) = (unsent, &mut self.state) else { return };
        let (reachable, latest) = (cx.env.clocks.reachable(cx.env.now), cx.env.clocks.latest(cx.env.now));
        let old_after = if was_tried { calling.retry_for / PARTS } else { OLD_AFTER.min(calling.retry_for / PARTS) };
        if reachable.clocks() < 2 || reachable.age_at_most(&calling.since) <= old_after {
            return;
        }
        covered("unsent call given a new start");
        let (waited, wait) = (latest.agreed_age(&std::mem::replace(&mut calling.since, latest)), self.wait);
        self.log(cx, shared, &encode(&JournalEntry::Postponed(latest, waited)));
        self.obligations.postpone(latest, waited).expect("the call is pending");
        // Its attempts go on backing off.
        if was_tried {
            self.wait = wait;
        }
    }
}
