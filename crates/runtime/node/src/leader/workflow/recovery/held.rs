//! What a workflow does about holds after forced recoveries, and about what an operator has said during one.
//!
//! A workflow of a held shard only finishes what it has begun, releases seals, and settles what a call has led to. Anything else
//! may repeat or contradict something that was forgotten, so it waits until the shard is resumed. By then an operator may
//! have barred the request, or marked its key as sealed, and it is then left for an operator to cancel.
//!
//! Its answer waits too, unless it has made a call. What it has found may be its own forgotten work, such as its own seal.
//!
//! A held shard also gives no workflow a seal, a take, a fold or a read. A step that may give up does so at once, so that
//! its own holds are not kept for hours. But one whose request may have paid already must not say that it has not, so
//! it waits until it is barred, or the shard is resumed.

use std::collections::BTreeMap;

use crate::bytes::encode;
use crate::caller::{WAIT_LEASE, WhenHeld, Work};
use crate::consensus::Name;
use crate::consensus::journal::JournalEntry;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::Numbers;
use crate::leader::proposer::Then;
use crate::leader::workflow::obligations::{NamedTake, PendingSettlement};
use crate::leader::workflow::steps::GIVE_UP;
use crate::leader::workflow::{SchedulerState, State, Workflow, was_sealed};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Key, partition_of};
use crate::stored::Recoveries;
use crate::{
    Bytes, Fence, FencingToken, Next, Op, OpenTake, Partition, Reply, StepId, TableId, Verdict, WorkflowNumber,
};

/// Whether an operator has barred the request whose answer would be stored under this name.
pub fn is_barred(cx: &Context, shared: &SchedulerState, name: &Key) -> bool {
    let is_stored = |bar: Key| cx.proposer.read_once(cx.disk, &bar).unwrap_or_else(|| cx.marker(&bar).is_some());
    shared.was_ever_recovered() && is_stored(bar_of(cx, name))
}

pub fn bar_of(cx: &Context, name: &Key) -> Key {
    Name::Barred(partition_of(name), &name[..].into()).key(cx.disk, 0)
}

/// What is sent in place of this settlement, if that would reopen a key which has been paid for.
pub(in crate::leader::workflow) fn close_if_marked(
    cx: &Context,
    partition: Partition,
    settlement: &PendingSettlement,
) -> Option<Work> {
    let (PendingSettlement::SealDecision { fence, payload: None, .. } | PendingSettlement::Reopen(fence)) = settlement
    else {
        return None;
    };
    let is_marked = !cx.env.lacks_table(fence.table) && was_sealed(cx, partition, fence.table, &fence.key);
    is_marked.then(|| Work::seal_without_note(cx.env, fence.table, fence.key.clone()))
}

impl SchedulerState {
    pub fn was_ever_recovered(&self) -> bool {
        self.recoveries.values().any(|run| run.last.0 > 0)
    }

    /// The fencing tokens below this are from before the group's last forced recovery.
    pub fn doubted_below(&self, partition: Partition) -> FencingToken {
        FencingToken(Numbers::start_of(self.recoveries_at(partition).last))
    }

    /// The workflows below this are from before a forced recovery that may have forgotten operators' decisions too.
    pub fn decisions_doubted_below(&self, partition: Partition) -> WorkflowNumber {
        WorkflowNumber(Numbers::start_of(self.recoveries_at(partition).from_old_data))
    }

    fn recoveries_at(&self, partition: Partition) -> Recoveries {
        self.recoveries.range(..=partition).next_back().map(|(_, &run)| run).unwrap_or_default()
    }
}

impl Workflow {
    /// Whether this operation only ends what the workflow has been authorised to do. [`crate::leader::workflow::recounts`] says why a take is
    /// treated as it is.
    fn only_settles(&self, env: &Env, op: &Op) -> bool {
        let Op::Settle { holds } = op else { return matches!(op, Op::EarlyAnswer(_)) && self.has_called() };
        let is_harmless = |(step, verdict): &(StepId, Verdict)| match self.obligations.is_seal(*step) {
            true => *verdict == Verdict::Release,
            false => *verdict != Verdict::Release && self.obligations.has_just_added && env.held.is_some(),
        };
        self.has_called() || self.obligations.is_cancelled || holds.iter().all(is_harmless)
    }

    pub fn has_called(&self) -> bool {
        !self.obligations.calls.is_empty()
    }

    /// Whether any stored answer goes with a commit that a bar can stop, or that has been left to an operator.
    pub fn may_withdraw_its_answer(&self, shared: &SchedulerState) -> bool {
        self.has_forced_commit(shared) || self.has_lost_a_hold
    }

    /// A workflow that remembers one call may have forgotten the next, whose key its service may have dropped by now.
    pub fn bar_further_calls(&self, cx: &mut Context, shared: &SchedulerState) {
        if self.has_called() && self.may_have_forgotten_effects(shared) {
            cx.proposer.put(bar_of(cx, &self.name), &true);
        }
    }

    /// Whether an operator has said that the request, or another for one of its keys, has been paid for. A workflow that has
    /// made a call may be the one that paid, so it is kept only from further calls, and from putting on sale units that
    /// may have been sold: a release that no service's answer alone has led to.
    fn is_forbidden(&self, cx: &Context, shared: &SchedulerState, op: &Op) -> bool {
        let is_subject = match op {
            Op::Read { .. } | Op::LeaderRead { .. } | Op::Poll => false,
            Op::Call { .. } => true,
            Op::Settle { holds } if self.has_called() => {
                let is_its_own_choice = !self.obligations.is_led_by_calls() && !self.obligations.is_cancelled;
                is_its_own_choice && holds.iter().any(|it| it.1 == Verdict::Release && !self.obligations.is_seal(it.0))
            }
            _ => !self.has_called() && !self.only_settles(cx.env, op),
        };
        is_subject && self.is_barred_or_marked(cx, shared)
    }

    pub(in crate::leader::workflow) fn is_barred_or_marked(&self, cx: &Context, shared: &SchedulerState) -> bool {
        let mut keys = self.obligations.frozen().chain(self.obligations.deciding().map(|it| it.0));
        let is_marked = |it: &Fence| was_sealed(cx, partition_of(&self.name), it.table, &it.key);
        shared.was_ever_recovered() && (is_barred(cx, shared, &self.name) || keys.any(is_marked))
    }

    /// Whether the answer must wait until an operator has had the chance to bar the request.
    pub(in crate::leader::workflow) fn must_hold_answer(&self, cx: &Context, shared: &SchedulerState) -> bool {
        let is_settled = self.is_answer_stored || self.has_called() || self.obligations.is_cancelled;
        cx.env.held.is_some() && !is_settled && !is_barred(cx, shared, &self.name)
    }

    /// Whether the workflow may not begin this operation now, and must [stand still](Workflow::stand_still).
    pub(in crate::leader::workflow) fn may_not_begin(&self, cx: &Context, shared: &SchedulerState, op: &Op) -> bool {
        cx.env.held.is_some() && !self.only_settles(cx.env, op) || self.is_forbidden(cx, shared, op)
    }

    pub(in crate::leader::workflow) fn stand_still(
        &mut self,
        cx: &mut Context,
        shared: &mut SchedulerState,
        step: StepId,
        op: Op,
    ) {
        if self.is_forbidden(cx, shared, &op) {
            covered("workflow stopped by a reconciliation");
            return self.leave_to_operator_at(cx, shared, &op);
        }
        covered("workflow waited for its shard to be resumed");
        self.try_later(cx, step, op);
    }

    pub(in crate::leader::workflow) fn try_later(&mut self, cx: &mut Context, step: StepId, op: Op) {
        self.state = State::Held { step, op: Box::new(op), until: cx.env.now + WAIT_LEASE };
        if !self.obligations.unsent.is_empty() {
            cx.proposer.then(Then::Committed(self.id));
        }
    }

    /// Tries the step again that waits for the shard to be resumed. It may await only one commit at a time.
    pub(in crate::leader::workflow) fn try_held_step(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        let (until, may_go_on) = (cx.env.now + WAIT_LEASE, self.obligations.unsent.is_empty());
        match std::mem::replace(&mut self.state, State::Running) {
            State::Held { step, op, .. } if self.has_forced_commit(shared) => {
                self.commit_once_resumed(cx, shared, step, *op)
            }
            State::Held { step, op, .. } if may_go_on => self.perform(cx, shared, Some(Next::Perform(step, *op))),
            State::Held { step, op, .. } => self.state = State::Held { step, op, until },
            State::HeldAnswer { reply, .. } if may_go_on => self.perform(cx, shared, Some(Next::Reply(reply))),
            State::HeldAnswer { reply, .. } => self.state = State::HeldAnswer { reply, until },
            _ => unreachable!("only a held workflow has this timer"),
        }
    }

    /// What the client is told where the body says `reply`. A request that may have paid in what was forgotten is not told
    /// that it has done nothing, unless the program says so, and one that is barred not even then.
    pub(in crate::leader::workflow) fn allowed_answer(
        &self,
        cx: &Context,
        shared: &SchedulerState,
        reply: Reply,
    ) -> Reply {
        if let Some(early) = self.obligations.early_answer.as_deref().filter(|_| !planted(Bug::EarlyAnswerReplaced)) {
            early.clone()
        } else if !self.has_called() && is_barred(cx, shared, &self.name) {
            Reply::abandoned()
        } else if self.may_have_forgotten_effects(shared) && reply.denies_effects() && !self.obligations.is_cancelled {
            Reply::partly_done()
        } else {
            reply
        }
    }

    /// Handles the timer of a step that may give up, and that waits for a held shard. A barred request's answer is settled,
    /// and what its step has taken must be given back before the counter is recounted.
    pub(in crate::leader::workflow) fn wait_on_unless_barred(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if is_barred(cx, shared, &self.name) {
            self.give_up(cx, shared);
        } else if let State::Working { give_up_at, .. } = &mut self.state {
            *give_up_at = Some(cx.env.now + GIVE_UP);
        }
    }

    /// Halts the workflow if its pending call is a forced intent, and its shard is held. A deposed leader may have logged the
    /// call in vain, and all that would show it may be forgotten.
    pub(in crate::leader::workflow) fn halt_at_a_forced_call(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        let is_forced = self.has_forced_intent && cx.env.held.is_some() && self.is_at_a_call();
        if is_forced && !std::mem::replace(&mut self.obligations.is_halted, true) {
            covered("forced call halted in a held shard");
            self.log(cx, shared, &encode(&JournalEntry::Halted));
        }
    }

    /// What this step does if the shard that it asks is held.
    pub(in crate::leader::workflow) fn when_held(&self, shared: &SchedulerState, op: &Op) -> WhenHeld {
        match op {
            Op::Merge { .. } | Op::Increment { .. } => WhenHeld::GoesOn,
            _ if op.may_give_up() && !self.may_have_forgotten_effects(shared) => WhenHeld::GivesUp,
            _ => WhenHeld::Waits,
        }
    }

    /// The keys that the workflow is sealing, holds or is letting go of.
    pub fn locked_keys(&self, env: &Env) -> impl Iterator<Item = (TableId, Bytes)> + use<> {
        self.obligations.claims(env).locks.into_iter().map(|(key, _)| key)
    }

    /// The takes that the workflow holds.
    pub(in crate::leader::workflow) fn open_takes(&self, env: &Env) -> Vec<OpenTake> {
        self.parts_of(env, self.obligations.named_takes())
    }

    /// Each group's part of these takes, with one of its keys. That is the last by partition, since a group that is founded
    /// from half a snapshot has only its first partitions. Once shards have been recut, each partition is a part, since the
    /// sources of a merge may have fared differently.
    pub(in crate::leader::workflow) fn parts_of<'a>(
        &self,
        env: &Env,
        named: impl Iterator<Item = NamedTake<'a>>,
    ) -> Vec<OpenTake> {
        let mut takes = Vec::new();
        for (id, table, amounts) in named.filter(|take| !env.lacks_table(take.1)) {
            let (mut keys, mut by_group) = (Vec::from_iter(amounts.iter().map(|(key, _)| key)), BTreeMap::new());
            keys.sort_by_cached_key(|key| env.config.layout.partition(key));
            let partition =
                |key: &[u8]| (!env.config.layout.recuts.is_empty()).then(|| env.config.layout.partition(key));
            by_group.extend(keys.into_iter().map(|key| ((env.group_of(table, key), partition(key)), key)));
            takes.extend(by_group.into_values().map(|key| OpenTake { id, table, key: key.clone() }));
        }
        takes
    }
}
