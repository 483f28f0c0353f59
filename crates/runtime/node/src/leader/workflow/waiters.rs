//! The callers that wait for a workflow's answer, and what each is told.
//!
//! An erasure ends every answer at its key, but a workflow that is under way runs to its end. A caller that was waiting by
//! then gets its answer. One that comes later does not, unless the workflow has erased the key too. It gets 410 if the workflow
//! has answered already. Otherwise it gets 504, since it may be the attempt that began the workflow, asking a new leader.
//!
//! A leader may have been deposed, and not know of an erasure or an expiry. So a caller that joins a workflow is told nothing
//! before the commit of an entry that is proposed after it came, just like one that asks for a stored answer.

use super::{SchedulerState, Workflow};
use crate::leader::Context;
use crate::leader::proposer::Then;
use crate::wire::{CorrelationId, FromReplica, Message};
use crate::{NodeId, Outcome, Reply};

/// The most callers that may wait for one workflow's answer. Beyond this the earliest are forgotten, and ask again.
const MAX_WAITERS: usize = 64;

#[derive(Clone, Copy)]
pub struct Waiter {
    pub node: NodeId,
    correlation_id: CorrelationId,
    /// Whether the workflow had been admitted before it came.
    has_joined: bool,
    came_after_erasure: bool,
    came_after_answer: bool,
}

impl Workflow {
    /// Adds a caller to those that will be told the answer, which gives it its credits back. For a new workflow that
    /// waits for the admission's commit, so that a group which cannot keep up is sent less.
    pub fn add_waiter(
        &mut self,
        cx: &mut Context,
        shared: &SchedulerState,
        node: NodeId,
        correlation_id: CorrelationId,
    ) {
        let has_joined = self.journal.bytes > 0;
        let came_after_erasure = has_joined && cx.is_erased(&self.name);
        let answer = self.answer_for_a_repeat();
        let waiter =
            Waiter { node, correlation_id, has_joined, came_after_erasure, came_after_answer: answer.is_some() };
        if let Some(reply) = answer {
            return self.tell(cx, shared, waiter, reply, true);
        }
        match self.journal.bytes {
            0 => cx.proposer.then(Then::Waiting(node, correlation_id)),
            _ => cx.env.outbox.send(node, &Message::FromReplica(correlation_id, FromReplica::Waiting)),
        }
        self.asked_at = cx.env.now;
        if !self.waiters.iter().any(|it| (it.node, it.correlation_id) == (node, correlation_id)) {
            if self.waiters.len() == MAX_WAITERS {
                self.waiters.remove(0);
            }
            self.waiters.push(waiter);
        }
    }

    /// Tells a caller the answer, as soon as it `is_committed` if that caller began the workflow. A 410 always waits for a
    /// commit, since the erasure may not have had one.
    pub(super) fn tell(
        &self,
        cx: &mut Context,
        shared: &SchedulerState,
        to: Waiter,
        reply: &Reply,
        is_committed: bool,
    ) {
        if to.came_after_erasure && cx.is_erased(&self.name) {
            let outcome = if to.came_after_answer { Outcome::Answer(Reply::gone()) } else { Outcome::MaybeMerged };
            return cx.proposer.then(Then::Reply(to.node, to.correlation_id, outcome));
        }
        let outcome = shared.outcome_of(self.id.partition, reply.clone(), self.obligations.given_up.clone());
        match is_committed && !to.has_joined {
            true => cx.env.outbox.send(to.node, &Message::Outcome(to.correlation_id, outcome)),
            false => cx.proposer.then(Then::Reply(to.node, to.correlation_id, outcome)),
        }
    }
}
