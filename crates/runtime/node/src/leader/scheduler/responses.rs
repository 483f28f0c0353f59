//! The responses that wait for room, because they are long or their workflows are suspended.
//!
//! While any waits, neither a new workflow nor one that a client asks for is let into memory, so room comes as those that
//! are there end or are suspended. Like a response that is still in flight, one that waits is lost with its leader.

use std::collections::{BTreeSet, VecDeque};

use super::Scheduler;
use crate::calls::services::{BYTES_PER_PLACE, Ticket};
use crate::env::Env;
use crate::leader::Context;
use crate::sim_hooks::covered;
use crate::{
    CallResponse, Effect, FailedAttempt, Micros, NoResponse, SECOND, StepId, Time, WorkflowId, WorkflowNumber, metered,
};

/// One is delivered this often in any case, since memory may be full of workflows that cannot be suspended.
const AT_LEAST_EVERY: Micros = SECOND;

#[derive(Default)]
pub struct Responses {
    queue: VecDeque<Response>,
    calls: BTreeSet<(WorkflowId, StepId)>,
    /// How many places for calls they would take.
    places: usize,
    /// The size of the long ones.
    long_bytes: usize,
    /// When the first is delivered, room or no room.
    due_at: Time,
    /// Whether the first waits only for the next iteration.
    is_ready: bool,
}

struct Response {
    workflow: WorkflowId,
    step: StepId,
    status: u16,
    body: Vec<u8>,
}

/// A long response takes more memory than its workflow was admitted with, and much of an entry of the log.
pub fn is_long(body: &[u8]) -> bool {
    body.len() >= BYTES_PER_PLACE
}

/// What is to be kept of the response to an attempt, if that resolves its call. Otherwise notes why it does not.
pub fn accept(cx: &mut Context, ticket: Ticket, response: Result<CallResponse, NoResponse>) -> Option<(u16, Vec<u8>)> {
    let is_unsent = ticket.is_holding_up && response.as_ref().is_err_and(|it| it.is_unsent);
    let failure = match response {
        Err(NoResponse { cause, .. }) => FailedAttempt::without_response(&cause),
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
    let line = cx.env.services.failures.note(cx.env.now, ticket.id, ticket.service, failure, is_unsent);
    cx.env.effects.extend(line.map(Effect::Notice));
    None
}

impl Response {
    fn long_bytes(&self) -> usize {
        if is_long(&self.body) { self.body.len() } else { 0 }
    }

    fn places(&self) -> usize {
        1 + self.body.len() / BYTES_PER_PLACE
    }
}

impl Responses {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// A look at such a workflow would only make its call again.
    pub fn has_one_for(&self, id: WorkflowId) -> bool {
        self.calls.range((id, 0)..).next().is_some_and(|call| call.0 == id)
    }

    /// Whether looks must stop, because the calls that they retry would bring more.
    pub fn are_too_many(&self, env: &Env) -> bool {
        self.places > env.share(env.config.tuning.max_calls)
    }

    pub fn next_timer(&self) -> Time {
        match self.queue.front() {
            None => Time::MAX,
            Some(_) if self.is_ready => Time::MIN,
            Some(_) => self.due_at,
        }
    }

    fn push(&mut self, now: Time, response: Response) {
        if self.is_empty() {
            self.due_at = now + AT_LEAST_EVERY;
        }
        if self.calls.insert((response.workflow, response.step)) {
            self.places += response.places();
            self.long_bytes += response.long_bytes();
            self.queue.push_back(response);
        }
    }

    fn take(&mut self, index: usize) -> Response {
        let response = self.queue.remove(index).expect("it is waiting");
        self.calls.remove(&(response.workflow, response.step));
        self.places -= response.places();
        self.long_bytes -= response.long_bytes();
        response
    }
}

impl Scheduler {
    /// Gives a workflow the short response that resolves its call, as soon as there is room for the workflow.
    pub fn respond(&mut self, cx: &mut Context, workflow: WorkflowId, step: StepId, status: u16, body: Vec<u8>) {
        let response = Response { workflow, step, status, body };
        if self.running.contains_key(&workflow) || !self.is_full(cx.env) {
            self.deliver(cx, response);
        } else {
            covered("response waited for room");
            self.responses.push(cx.env.now, response);
        }
    }

    /// Likewise for a long one, which needs room even if its workflow is in memory.
    pub(super) fn respond_at_length(&mut self, cx: &mut Context, ticket: Ticket, status: u16, body: Vec<u8>) {
        let Ticket { workflow, step, half_over_at, .. } = ticket;
        let response = Response { workflow, step, status, body };
        let must_be_kept =
            self.responses.has_one_for(workflow) || self.decisions.has_one_for(workflow) || cx.env.now >= half_over_at;
        if !self.is_full(cx.env) && cx.proposer.has_room() && cx.run_queue.is_clear(cx.env) {
            self.deliver(cx, response);
        } else if self.responses.are_too_many(cx.env) && !must_be_kept {
            // The places for calls bound how many there can be, but not how large. The attempt counts as having failed.
            covered("large response dropped for want of room");
            self.with(cx, workflow, |workflow, cx, shared| workflow.called(cx, shared, step, None));
        } else {
            covered("response waited for room");
            self.responses.push(cx.env.now, response);
        }
    }

    /// Stops the attempts at a call for good, unless a response that has been waiting resolves it.
    pub fn halt_call(&mut self, cx: &mut Context, number: WorkflowNumber, key: &str) {
        let Some(id) = self.find(cx, number) else { return };
        self.with_any(cx, id, |workflow, cx, shared| workflow.halt_call(cx, shared, key));
    }

    pub fn bytes_of_long_responses(&self) -> usize {
        self.responses.long_bytes
    }

    /// While long responses wait here, the host may leave others unread. No operator may overrule those either.
    pub(super) fn may_have_an_unread_response(&self, env: &Env, id: WorkflowId) -> bool {
        self.responses.long_bytes > 0 && env.services.has_one_in_flight_for(id)
    }

    /// The first needs no time to be left in the iteration, since the run queue may take all of every one.
    pub(super) fn deliver_waiting_responses(&mut self, cx: &mut Context) {
        let mut is_first = true;
        while let Some(next) = self.responses.queue.front() {
            let has_room = !self.is_over_its_limit(cx.env) && (!is_long(&next.body) || cx.proposer.has_room());
            self.responses.is_ready = has_room || cx.env.now >= self.responses.due_at;
            if !self.responses.is_ready || !is_first && !cx.run_queue.has_time(cx.env) {
                return;
            }
            is_first = false;
            self.responses.due_at = cx.env.now + AT_LEAST_EVERY;
            let response = self.responses.take(0);
            self.deliver(cx, response);
        }
    }

    /// Delivers what waits for a workflow that is wanted in memory anyway, so that no operator overrules its service.
    pub(super) fn deliver_responses_for(&mut self, cx: &mut Context, id: WorkflowId) {
        while self.responses.has_one_for(id) {
            let index =
                self.responses.queue.iter().position(|it| it.workflow == id).expect("each call has its response");
            let response = self.responses.take(index);
            self.deliver(cx, response);
        }
    }

    fn deliver(&mut self, cx: &mut Context, Response { workflow, step, status, body }: Response) {
        self.with_any(cx, workflow, |workflow, cx, shared| workflow.called(cx, shared, step, Some((status, body))));
    }
}
