//! What a workflow does about holds from before a forced recovery, which may have forgotten the end of any journal.
//!
//! A workflow that was inherited with a seal may since have paid for the key, or have released it. So its release waits
//! for an operator to reopen the key, and it confirms that it still holds the key before it commits the seal. It confirms
//! before a call too, unless only services' answers have led it on since its first, for those are given again.
//!
//! It confirms its takes at the same points, if a step since has had an outcome that may have been another the first time.
//! That may have led it to release them, and their units may have been sold since.
//!
//! Nor does it release a key that it finds sealed by that very hold, since its answer would say that nothing was done.
//!
//! An attempt at a call that has begun confirms too. If a hold is lost, the call could pay for a key that the workflow can
//! never commit, so it is left for an operator to resolve.
//!
//! The recovery may itself have committed the intent to call or to commit, which a deposed leader had logged in vain.
//! Such a *forced intent* is confirmed too. If a hold is lost, a call is left for an operator to resolve, since only the
//! service knows whether it was made; and a commit is withdrawn. See [`crate::leader::workflow::forced_commit`].
//!
//! A forced recovery of the key's own shard may forget a seal. So the group that committed it remembers that too.

use crate::Expiring;
use crate::bytes::encode;
use crate::caller::{Owner, Probe, Purpose, RpcId, WAIT_LEASE, Work};
use crate::consensus::Name;
use crate::consensus::journal::{Intent, JournalEntry};
use crate::leader::Context;
use crate::leader::workflow::call::Attempt;
use crate::leader::workflow::steps::GIVE_UP;
use crate::leader::workflow::{Body, SchedulerState, State, Workflow};
use crate::sim_hooks::covered;
use crate::storage::key::partition_of;
use crate::stored::Marker;
use crate::{Bytes, Fence, Next, Op, Outcome, Partition, StepId, TableId, Verdict};

/// Whether a majority of the key's replicas has acknowledged a commit by a workflow in this partition.
pub fn was_sealed(cx: &Context, partition: Partition, table: TableId, key: &Bytes) -> bool {
    let name = Name::Sealed(partition, key).key(cx.disk, table);
    cx.proposer.read_once(cx.disk, &name).unwrap_or_else(|| cx.marker(&name) == Some(Marker::Sealed))
}

impl Workflow {
    /// Whether the journal ends at a call. Only half a snapshot leaves an answer beside such a journal, and that answer
    /// cannot be used, since only the flow can end a call.
    pub fn is_at_a_call(&self) -> bool {
        matches!(self.obligations.pending, Some((_, Intent::Call { .. })))
    }

    /// Whether the request may have done more than its journal says, in what a forced recovery forgot.
    pub(in crate::leader::workflow) fn may_have_forgotten_effects(&self, shared: &SchedulerState) -> bool {
        self.id.number.0 < shared.doubted_below(self.id.partition).0
            || self.obligations.is_readmitted
            || self.obligations.may_be_a_repeat
    }

    /// Notes that the pending seal has found its key in doubt, and waits to probe again.
    pub(in crate::leader::workflow) fn wait_for_end_of_doubt(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if !self.obligations.has_found_doubt {
            self.obligations.note_doubt();
            self.log(cx, shared, &encode(&JournalEntry::FoundDoubt));
        }
        self.state = State::Doubting { until: cx.env.now + WAIT_LEASE };
    }

    /// Whether the pending effect is a seal whose request may have paid in what was forgotten. To give up would tell its
    /// client that nothing was paid.
    pub(in crate::leader::workflow) fn is_sealing_in_doubt(&self, shared: &SchedulerState) -> bool {
        matches!(self.obligations.pending, Some((_, Intent::Op { op: Op::Seal { .. }, number, .. }))
            if number < shared.doubted_below(self.id.partition).0 || self.obligations.has_found_doubt)
    }

    /// A lock that is held says `busy`, but its holder may have committed in what was forgotten. So the key is read, and
    /// the seal ends as `Sealed` if it is. Otherwise it is `Busy`, or `Unavailable` if its replicas do not answer in time.
    pub(in crate::leader::workflow) fn peek_at_locked_key(
        &mut self,
        cx: &mut Context,
        step: StepId,
        (table, key): (TableId, Bytes),
    ) {
        let read = Op::Read { table, keys: vec![key], may_give_up: false };
        let rpc = cx.caller.begin(cx.env, Owner::Step(self.id), Work::of(cx.env, step, read, None));
        self.state = State::Peeking { step, rpc, until: cx.env.now + GIVE_UP };
    }

    /// Remembers the seals of the pending commit, if there is one, in the entry that ends it and lets go of its locks.
    pub(in crate::leader::workflow) fn remember_seals(&self, cx: &mut Context) {
        for (table, key) in self.obligations.sealing() {
            let name = Name::Sealed(partition_of(&self.name), key).key(cx.disk, *table);
            match cx.env.lifetimes.of(Expiring::SealedKeys(*table)) {
                Some(_) => cx.put_marker(&name, Marker::Sealed),
                None => cx.proposer.put(name, &true),
            }
        }
    }

    /// Remembers the keys that the workflow holds as if it had sealed them. This must be in the entry that releases them.
    pub(in crate::leader::workflow) fn mark_keys_sealed(&self, cx: &mut Context) {
        for Fence { table, key, .. } in self.obligations.frozen() {
            covered("key of an abandoned workflow marked as sealed");
            cx.proposer.put(Name::Sealed(partition_of(&self.name), key).key(cx.disk, *table), &true);
        }
    }

    /// The outcome of the pending step. A key that was sealed is not sealed again, whatever its replicas now say.
    /// No leader can make a hold of such a fence, so a seal with no note takes its place.
    pub(in crate::leader::workflow) fn unless_sealed_before(&self, cx: &mut Context, outcome: Outcome) -> Outcome {
        match (&self.obligations.pending, &outcome) {
            (Some((_, Intent::Op { op: Op::Seal { table, key }, .. })), Outcome::SealedValue(_))
                if was_sealed(cx, partition_of(&self.name), *table, key) =>
            {
                covered("seal that its key had forgotten");
                let work = Work::seal_without_note(cx.env, *table, key.clone());
                cx.caller.begin(cx.env, Owner::Reopening, work);
                Outcome::Sealed
            }
            _ => outcome,
        }
    }

    fn doubted_holds<'a>(&'a self, shared: &SchedulerState) -> impl Iterator<Item = &'a Fence> + use<'a> {
        let below = shared.doubted_below(self.id.partition);
        let is_forced = self.has_forced_intent && !self.obligations.is_cancelled;
        let deciding = self.obligations.deciding().map(|(fence, _)| fence).filter(move |_| is_forced);
        self.obligations.frozen().chain(deciding).filter(move |fence| fence.token < below)
    }

    /// The pending call or settlement, if that is a forced intent which relies on a seal.
    pub(in crate::leader::workflow) fn intent_to_confirm(
        &self,
        shared: &SchedulerState,
        next: Option<&Next>,
    ) -> Option<(StepId, Op)> {
        if !self.has_forced_intent || self.doubted_holds(shared).next().is_none() {
            return None;
        }
        match (self.obligations.pending.as_ref()?, next) {
            ((step, Intent::Call { .. }), Some(Next::Perform(_, op)))
            | ((step, Intent::Op { op: op @ Op::Settle { .. }, .. }), _) => Some((*step, op.clone())),
            _ => None,
        }
    }

    pub(in crate::leader::workflow) fn must_confirm_holds_before(&self, shared: &SchedulerState, op: &Op) -> bool {
        let must_ask = self.relies_on_holds(op) || self.may_contradict_a_commit(op);
        must_ask && !self.has_confirmed_holds && self.doubted_holds(shared).next().is_some()
            || self.must_confirm_takes_before(shared, op)
    }

    fn must_confirm_takes_before(&self, shared: &SchedulerState, op: &Op) -> bool {
        let obligations = &self.obligations;
        let relies_on_takes = || match op {
            Op::Settle { holds } => holds.iter().any(|it| it.1 != Verdict::Release && !obligations.is_seal(it.0)),
            op => matches!(op, Op::Call { .. }),
        };
        obligations.has_stepped_with_a_take
            && obligations.named_takes().any(|(id, ..)| id.number.0 < shared.doubted_below(self.id.partition).0)
            && !self.has_confirmed_takes
            && obligations.pending.is_none()
            && !obligations.is_led_by_calls()
            && relies_on_takes()
    }

    /// Whether this releases a seal that the workflow may have committed, in what was forgotten.
    fn may_contradict_a_commit(&self, op: &Op) -> bool {
        let is_excused = self.has_no_forgotten_commit || self.obligations.is_cancelled;
        let releases_a_seal =
            matches!(op, Op::Settle { holds } if holds.iter().any(|(step, _)| self.obligations.is_seal(*step)));
        releases_a_seal && !is_excused && !self.obligations.is_led_by_calls()
    }

    fn relies_on_holds(&self, op: &Op) -> bool {
        match op {
            Op::Settle { .. } if self.obligations.pending.is_some() => {
                self.obligations.deciding().any(|(_, is_commit)| is_commit)
                    || self.obligations.frozen().next().is_some()
            }
            Op::Settle { holds } => holds.iter().any(|(step, verdict)| {
                *verdict != Verdict::Release && (!self.obligations.is_led_by_calls() || self.obligations.is_seal(*step))
            }),
            Op::Call { .. } => !self.obligations.is_led_by_calls() || self.has_forced_intent,
            _ => false,
        }
    }

    fn probe_holds(&self, cx: &mut Context, shared: &SchedulerState, op: Option<&Op>) -> RpcId {
        let probe = |fence: &Fence| {
            let purpose = Purpose::Confirm { decision: op.and_then(|op| self.obligations.commit_of(fence, op)) };
            let probe = Probe { purpose, token: fence.token, doubted_below: shared.doubted_below(self.id.partition) };
            (fence.table, fence.key.clone(), probe)
        };
        let holds = self.doubted_holds(shared).filter(|fence| !cx.env.lacks_table(fence.table));
        let mut work = Work::probe(cx.env, holds.map(probe));
        if op.is_some_and(|op| self.must_confirm_takes_before(shared, op)) {
            work = work.and_confirm(cx.env, self.open_takes(cx.env));
        }
        cx.caller.begin(cx.env, Owner::Step(self.id), work)
    }

    pub(in crate::leader::workflow) fn confirm_holds(
        &mut self,
        cx: &mut Context,
        shared: &SchedulerState,
        step: StepId,
        op: Op,
    ) {
        self.state = State::Confirming { step, rpc: self.probe_holds(cx, shared, Some(&op)), op: Box::new(op) };
    }

    pub(in crate::leader::workflow) fn must_probe_before_call(&self, shared: &SchedulerState) -> bool {
        self.was_released.is_none() && !self.has_confirmed_holds && self.doubted_holds(shared).next().is_some()
    }

    /// This is part of an attempt, so that a response or an operator can resolve the call meanwhile.
    pub(in crate::leader::workflow) fn probe_before_call(&mut self, cx: &mut Context, shared: &SchedulerState) {
        let rpc = self.probe_holds(cx, shared, None);
        let State::Calling(_, calling) = &mut self.state else { unreachable!("only a call has attempts") };
        calling.attempt = Attempt::Probing { rpc };
    }

    /// Goes on with the attempt, or else leaves the call for an operator to resolve.
    pub(in crate::leader::workflow) fn probed_before_call(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        outcome: Outcome,
    ) {
        let was_released = outcome == Outcome::HoldLost;
        let State::Calling(_, calling) = &mut self.state else { unreachable!("only a call has attempts") };
        (self.was_released, calling.is_left_to_operator, calling.attempt) =
            (Some(was_released), was_released, Attempt::Inherited);
        if was_released {
            covered("call not retried, since its key was released");
            // Its next suspension notes this.
            self.unsuspend(cx, shared);
        }
        self.attempt_call(cx, shared);
    }

    /// Goes on with the operation that waited for this, or else waits for an operator.
    pub(in crate::leader::workflow) fn holds_confirmed(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        outcome: Outcome,
    ) {
        let State::Confirming { step, op, .. } = std::mem::replace(&mut self.state, State::Running) else {
            unreachable!("only a workflow that has asked is answered")
        };
        let is_pending = self.obligations.pending.is_some();
        // A seal that is this very commit shows that it was made, and one that is lost withdraws it, like any other.
        if self.has_forced_commit(shared) && (self.has_asked_counters || outcome == Outcome::Done) {
            return match outcome {
                Outcome::HoldLost => self.leave_to_operator(cx, shared),
                _ => self.confirm_committed_takes(cx, shared, step, *op),
            };
        }
        self.has_confirmed_takes |= outcome == Outcome::Done && self.must_confirm_takes_before(shared, &op);
        let only_releases = matches!(*op, Op::Settle { .. }) && !self.relies_on_holds(&op);
        if only_releases && outcome != Outcome::Sealed {
            (self.has_no_forgotten_commit, self.has_forced_intent) = (true, false);
            return self.take_up(cx, shared, Some(Next::Perform(step, *op)));
        }
        // This very hold was committed before the recovery. That commit may be repeated if it is in the journal, or is what
        // a call has paid for. After any other step it may be another commit, with another payload.
        let may_repeat = matches!(*op, Op::Settle { .. }) && (is_pending || self.obligations.is_led_by_calls());
        let has_committed = may_repeat && !only_releases && outcome == Outcome::Sealed;
        self.has_confirmed_holds = outcome == Outcome::Done || has_committed;
        self.has_forced_intent &= !self.has_confirmed_holds;
        if self.has_confirmed_holds || is_pending && matches!(*op, Op::Call { .. }) {
            return self.take_up(cx, shared, Some(Next::Perform(step, *op)));
        }
        covered("hold lost in a forced recovery");
        self.leave_to_operator(cx, shared);
    }

    /// Stops the workflow for good. It keeps its holds until an operator ends it.
    pub(in crate::leader::workflow) fn leave_to_operator(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        self.unsuspend(cx, shared);
        self.obligations.withdraw_settlement(&mut shared.locks);
        (self.body, self.has_lost_a_hold) = (Body::Errored, true);
        self.perform(cx, shared, None);
    }
}
