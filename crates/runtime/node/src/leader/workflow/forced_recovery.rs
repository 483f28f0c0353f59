//! What a workflow does about seals from before a forced recovery, which may have forgotten the end of any journal.
//!
//! A workflow that was inherited with a seal, and had made no call, may since have paid or have released the key. So it
//! confirms that it still holds the key before it pays or commits, and its release waits for an operator to reopen it.
//! After a call it needs neither, since the service's answer decides what follows, and that is given again.

use super::{Body, SchedulerState, State, Workflow};
use crate::caller::{Owner, Probe, Purpose, Work};
use crate::consensus::journal::Fence;
use crate::leader::Context;
use crate::sim_hooks::covered;
use crate::{FencingToken, Next, Op, Outcome, StepId, Verdict};

impl Workflow {
    /// The tokens below this may be of holds that this workflow has done more with than its journal says.
    pub(super) fn doubted_below(&self, shared: &SchedulerState) -> FencingToken {
        if self.obligations.calls.is_empty() { shared.doubted_below } else { FencingToken::default() }
    }

    fn doubted_holds<'a>(&'a self, shared: &SchedulerState) -> impl Iterator<Item = &'a Fence> + use<'a> {
        let below = self.doubted_below(shared);
        self.obligations.frozen().filter(move |fence| fence.token < below)
    }

    pub(super) fn must_confirm_holds_before(&self, shared: &SchedulerState, op: &Op) -> bool {
        let relies_on_holds = match op {
            Op::Settle { holds } => holds.iter().any(|(_, verdict)| *verdict != Verdict::Release),
            op => matches!(op, Op::Call { .. }),
        };
        relies_on_holds && !self.has_confirmed_holds && self.doubted_holds(shared).next().is_some()
    }

    pub(super) fn confirm_holds(&mut self, cx: &mut Context, shared: &SchedulerState, step: StepId, op: Op) {
        let probe = |fence: &Fence| {
            let probe = Probe { purpose: Purpose::Confirm, token: fence.token, doubted_below: shared.doubted_below };
            (fence.table, fence.key.clone(), probe)
        };
        let work = Work::probe(cx.env, self.doubted_holds(shared).map(probe));
        self.state =
            State::Confirming { step, rpc: cx.caller.begin(cx.env, Owner::Step(self.id), work), op: Box::new(op) };
    }

    /// Goes on with the operation that waited for this, or else waits for an operator.
    pub(super) fn holds_confirmed(&mut self, cx: &mut Context, shared: &mut SchedulerState, outcome: Outcome) {
        let State::Confirming { step, op, .. } = std::mem::replace(&mut self.state, State::Running) else {
            unreachable!("only a workflow that has asked is answered")
        };
        self.has_confirmed_holds = outcome == Outcome::Done;
        if !self.has_confirmed_holds {
            covered("hold lost in a forced recovery");
            self.body = Body::Errored;
        }
        self.perform(cx, shared, self.has_confirmed_holds.then_some(Next::Perform(step, *op)));
    }
}
