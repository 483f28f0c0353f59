//! Which responses are accepted, and when each is given to its workflow.
//!
//! A response needs room if it is long or its workflow is suspended. While any waits for that, neither a new workflow nor
//! one that a client asks for is let into memory, so room comes as those that are there end or are suspended.

use super::Scheduler;
use crate::calls::services::Ticket;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::responses::Response;
use crate::leader::run_queue::{Job, JobClass};
use crate::sim_hooks::covered;
use crate::stored::suspended::Unsent;
use crate::{CallResponse, Effect, FailedAttempt, NoResponse, WorkflowId, WorkflowNumber, metered};

/// What is to be kept of the response to an attempt, if that resolves its call. Otherwise notes why it does not.
pub fn accept(cx: &mut Context, ticket: Ticket, response: Result<CallResponse, NoResponse>) -> Option<(u16, Vec<u8>)> {
    let is_unsent = ticket.is_holding_up && response.as_ref().is_err_and(|it| it.is_unsent);
    let failure = match response {
        Err(NoResponse { cause, retry_after, .. }) => {
            FailedAttempt { retry_after, ..FailedAttempt::without_response(&cause) }
        }
        Ok(mut response) => {
            let (accepted, work) = metered(|| ticket.accept(&mut response));
            cx.run_queue.charge(cx.env, work);
            let Err(reason) = accepted else {
                cx.env.services.failures.forget(ticket.id);
                cx.env.services.note_outcome(ticket, true);
                return accepted.ok();
            };
            let detail = (ticket.provisos.gist)(&response.body, &cx.env.credentials.keys_of(ticket.service));
            FailedAttempt { reason, detail, retry_after: response.retry_after }
        }
    };
    cx.env.services.note_outcome(ticket, false);
    if is_unsent {
        cx.env.services.note_unsent(cx.env.now, ticket);
    }
    let line = cx.env.services.failures.note(cx.env.now, ticket, failure, is_unsent);
    cx.env.effects.extend(line.map(Effect::Notice));
    None
}

impl Scheduler {
    /// An attempt that has not left leaves its call as it was. It clears no earlier attempt's doubt.
    pub(super) fn note_if_still_unsent(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        response: &Result<CallResponse, NoResponse>,
    ) {
        if !ticket.is_in_doubt && response.as_ref().is_err_and(|it| it.has_not_left) {
            let unsent = Unsent { step: ticket.step, was_tried: true };
            if let Some(workflow) = self.running.get_mut(&ticket.workflow) {
                workflow.believe_unsent(&self.shared, unsent);
            }
            self.shared.note_unsent(cx, ticket.workflow, Some(unsent));
        }
    }

    /// Gives a workflow the response that resolves its call, as soon as there is time and room for that.
    pub(super) fn respond(&mut self, cx: &mut Context, ticket: Ticket, status: u16, body: Vec<u8>) {
        let Ticket { workflow: id, step, half_over_at, .. } = ticket;
        let response = Response { step, status, body };
        if response.is_long() {
            return self.respond_at_length(cx, id, response, cx.env.now >= half_over_at);
        }
        if self.running.contains_key(&id) {
            return self.with(cx, id, |it, cx, shared| it.called(cx, shared, step, Some((status, response.body))));
        }
        self.shared.responses.keep(id, response);
        match cx.run_queue.is_clear(cx.env) {
            true => self.deliver_or_await_room(cx, id),
            false => cx.run_queue.push(cx.env, JobClass::Other, Job::Deliver(id)),
        }
    }

    /// Takes the turn of a workflow's short response.
    pub fn deliver_or_await_room(&mut self, cx: &mut Context, id: WorkflowId) {
        if self.running.contains_key(&id) || !self.is_full(cx.env) {
            self.deliver(cx, id);
        } else {
            self.shared.responses.await_room(cx.env.now, id);
        }
    }

    /// A long response needs room even if its workflow is in memory. One that `is_late` might not be asked for again in time.
    fn respond_at_length(&mut self, cx: &mut Context, id: WorkflowId, response: Response, is_late: bool) {
        let may_be_delivered = !self.is_full(cx.env) && cx.proposer.has_room() && cx.run_queue.is_clear(cx.env);
        let must_be_kept = is_late || self.decisions.has_one_for(id);
        if !may_be_delivered && !must_be_kept && self.shared.responses.are_too_many(cx.env) {
            // The places for calls bound how many there can be, but not how large. The attempt counts as having failed.
            covered("large response dropped for want of room");
            return self.with(cx, id, |workflow, cx, shared| workflow.called(cx, shared, response.step, None));
        }
        self.shared.responses.keep(id, response);
        match may_be_delivered {
            true => self.deliver(cx, id),
            false => self.shared.responses.await_room(cx.env.now, id),
        }
    }

    /// Stops the attempts at a call for good, unless a response that has been waiting resolves it.
    pub fn halt_call(&mut self, cx: &mut Context, number: WorkflowNumber, key: &str) {
        let Some(id) = self.find(cx, number) else { return };
        self.with_any(cx, id, |workflow, cx, shared| workflow.halt_call(cx, shared, key));
    }

    pub fn bytes_of_long_responses(&self) -> usize {
        self.shared.responses.long_bytes()
    }

    /// While long responses wait here, the host may leave others unread. No operator may overrule those either.
    pub(super) fn may_have_an_unread_response(&self, env: &Env, id: WorkflowId) -> bool {
        self.bytes_of_long_responses() > 0 && env.services.has_one_in_flight_for(id)
    }

    /// The first needs no time to be left in the iteration, since the run queue may take all of every one.
    pub(super) fn deliver_waiting_responses(&mut self, cx: &mut Context) {
        let mut is_first = true;
        while let Some((id, response)) = self.shared.responses.first() {
            let has_room = !self.is_over_its_limit(cx.env) && (!response.is_long() || cx.proposer.has_room());
            let has_time = std::mem::take(&mut is_first) || cx.run_queue.has_time(cx.env);
            if !self.shared.responses.grant_turn(cx.env.now, has_room, has_time) {
                return;
            }
            self.deliver(cx, id);
        }
    }

    /// Delivers the response that waits for a workflow, if any. It is taken only once the workflow is at its call again,
    /// which would otherwise begin another attempt.
    pub(super) fn deliver(&mut self, cx: &mut Context, id: WorkflowId) {
        if !self.shared.responses.has_one_for(id) {
            return;
        }
        self.with_paged_in(cx, id, |workflow, cx, shared| {
            let Response { step, status, body } = shared.responses.take(id).expect("it is waiting");
            workflow.called(cx, shared, step, Some((status, body)));
        });
        // It is still there if its workflow has ended or answered.
        self.shared.responses.take(id);
    }
}
