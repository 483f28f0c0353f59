//! A held group's workflows: it starts none, and an operator tells it of those that it has forgotten.

use crate::consensus::{Answer, Name};
use crate::leader::Context;
use crate::leader::scheduler::Scheduler;
use crate::leader::workflow::{Workflow, bar_of, is_barred, was_sealed};
use crate::sim_hooks::covered;
use crate::storage::key::{Key, partition_of};
use crate::wire::{CorrelationId, FromReplica, Message};
use crate::{Bytes, Correction, Finding, NodeId, Outcome, Reply, RoleId, TableId, WorkflowId};

/// An operator is shown this much of an answer.
const MOST_BYTES_SHOWN: usize = 200;

fn answered(&Reply { status, ref body }: &Reply) -> Finding {
    Finding::Answered { status, body: String::from_utf8_lossy(&body[..body.len().min(MOST_BYTES_SHOWN)]).into() }
}

/// Whether the shard is held, and may have forgotten an erasure that ended the answer with this name.
pub(in crate::leader::scheduler) fn may_be_erased_unawares(cx: &Context, name: &Key) -> bool {
    let role = || cx.env.lifetimes.role_of_once(Name::request_of(name).once);
    cx.env.held.is_some() && cx.env.lifetimes.erasures().any(|it| Some(it.0) == role()) && !cx.is_erased(name)
}

impl Context<'_> {
    /// Repeats an erasure that this held group may have forgotten. It waits for no lock, since a held shard's workflows cannot
    /// let go of theirs, and each confirms its holds before it relies on them.
    pub fn erase_again(&mut self, role: RoleId, key: &Bytes) -> Finding {
        let marker = Name::Erased(role, key).key(self.disk, 0);
        self.widen_erasure(role, key);
        if self.env.held.is_none() {
            return if self.marker(&marker).is_some() { Finding::AlreadyDone } else { Finding::NotHeld { units: 0 } };
        }
        covered("key erased by an operator");
        self.erase_answers(role, key, &marker, true);
        self.erase_values(key, &Vec::from_iter(self.states_erased_at(role)));
        Finding::Done
    }
}

impl Scheduler {
    pub fn was_ever_recovered(&self) -> bool {
        self.shared.was_ever_recovered()
    }

    /// Handles a request that has no workflow and no answer. Its caller may not know of the hold, and so cannot refuse it
    /// any more. It asks again when its lease is over.
    pub(in crate::leader::scheduler) fn hold_back(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        correlation_id: CorrelationId,
    ) {
        covered("held shard started no workflow");
        cx.env.outbox.send(from, &Message::FromReplica(correlation_id, FromReplica::Waiting));
    }

    /// Like [`Scheduler::admit`], but gives `Unavailable` where that would start a workflow.
    pub fn inquire(&mut self, cx: &mut Context, from: NodeId, id: CorrelationId, name: Key) -> Option<Outcome> {
        self.join(cx, from, id, &name).unwrap_or(Some(Outcome::Unavailable))
    }

    /// Whether this marks a key that a workflow has locked. That may yet commit its own seal, and closes the key if it releases it.
    pub fn is_locked(&self, cx: &Context, correction: &Correction) -> bool {
        let Correction::MarkSealed { home, table, key, .. } = correction else { return false };
        self.shared.lock(cx, cx.disk.keys.partition(home), &(*table, key.clone())).is_some()
    }

    pub fn mark_sealed(&mut self, cx: &mut Context, home: &Bytes, table: TableId, key: &Bytes) -> Finding {
        let partition = cx.disk.keys.partition(home);
        if was_sealed(cx, partition, table, key) {
            Finding::AlreadyDone
        } else if self.shared.was_ever_recovered() {
            covered("key marked as sealed");
            cx.proposer.put(Name::Sealed(partition, key).key(cx.disk, table), &true);
            Finding::Done
        } else {
            Finding::NothingForgotten
        }
    }

    /// Bars a request. If it has a workflow that has made no call, that goes no further than its present step. One that has
    /// made a call makes no other, if it may have forgotten one.
    pub fn bar(&mut self, cx: &mut Context, name: Key) -> Finding {
        // An answer that was stored with a forced commit has been told to nobody since, and goes if that commit is stopped.
        let running = self.by_name.get(&name).and_then(|id| self.running.get(id));
        let is_withdrawable = running.is_some_and(|it| it.may_withdraw_its_answer(&self.shared));
        let suspended = match cx.stored_answer(&name).filter(|_| !is_withdrawable) {
            Some(Answer::Given(reply, _) | Answer::Withheld(_, reply) | Answer::Stamped(_, reply, _)) => {
                return answered(&reply);
            }
            Some(Answer::Suspended(number) | Answer::Early(number, ..)) => {
                Some(WorkflowId { number, partition: partition_of(&name) })
            }
            None => None,
        };
        let (id, mut has_called, mut early) = (self.by_name.get(&name).copied().or(suspended), false, None);
        if let Some(id) = id {
            self.with_any(cx, id, |it, cx, shared| {
                (has_called, early) = (it.has_called(), it.early_answer().map(answered));
                it.bar_further_calls(cx, shared);
            });
        }
        match id {
            // An early answer alone does not show that a call is remembered, since it may have come first.
            _ if has_called && let Some(answered) = early => answered,
            Some(id) if has_called => Finding::HasCalled { workflow: id.number.0 },
            _ if !self.shared.was_ever_recovered() => Finding::NothingForgotten,
            _ if is_barred(cx, &self.shared, &name) => Finding::AlreadyDone,
            _ => {
                covered("request barred");
                cx.proposer.put(bar_of(cx, &name), &true);
                id.into_iter().for_each(|id| self.with_any(cx, id, Workflow::handle_bar));
                Finding::Done
            }
        }
    }
}
