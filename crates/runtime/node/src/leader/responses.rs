//! The responses that a leader has accepted, and has yet to give to their workflows, for want of time or of room.
//!
//! Whether a refusal counts depends on the attempts that were sent before it was accepted. So no attempt may leave while
//! a response is here: its own counts as still in flight, and like one that is, it is lost with its leader.

use std::collections::{BTreeMap, VecDeque};

use crate::calls::services::BYTES_PER_PLACE;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::{Micros, SECOND, StepId, Time, WorkflowId};

/// One that waits for room is delivered this often in any case, since memory may be full of workflows that cannot be suspended.
const AT_LEAST_EVERY: Micros = SECOND;

#[derive(Default)]
pub struct Responses {
    /// Each with whether it is among those that wait for room. Any other has a turn in the run queue.
    waiting: BTreeMap<WorkflowId, (Response, bool)>,
    awaiting_room: VecDeque<WorkflowId>,
    /// How many places for calls those would take.
    places: usize,
    /// The size of the long ones.
    long_bytes: usize,
    /// When the first is delivered, room or no room.
    due_at: Time,
    /// Whether the first waits only for the next iteration.
    is_ready: bool,
}

pub struct Response {
    pub step: StepId,
    pub status: u16,
    pub body: Vec<u8>,
}

impl Response {
    /// A long response takes more memory than its workflow was admitted with, and much of an entry of the log.
    pub fn is_long(&self) -> bool {
        self.body.len() >= BYTES_PER_PLACE
    }

    fn long_bytes(&self) -> usize {
        if self.is_long() { self.body.len() } else { 0 }
    }

    fn places(&self) -> usize {
        1 + self.body.len() / BYTES_PER_PLACE
    }
}

impl Responses {
    pub fn keep(&mut self, id: WorkflowId, response: Response) {
        assert!(self.waiting.insert(id, (response, false)).is_none(), "no attempt follows an accepted response");
    }

    pub fn take(&mut self, id: WorkflowId) -> Option<Response> {
        let (response, awaits_room) = self.waiting.remove(&id)?;
        if awaits_room {
            self.awaiting_room.remove(self.awaiting_room.iter().position(|&it| it == id).expect("it is queued"));
            self.places -= response.places();
            self.long_bytes -= response.long_bytes();
        }
        Some(response)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_one_for(&self, id: WorkflowId) -> bool {
        self.waiting.contains_key(&id)
    }

    /// Puts a workflow's response behind those that wait for room, unless it is there or has been delivered.
    pub fn await_room(&mut self, now: Time, id: WorkflowId) {
        let Some((response, awaits_room @ false)) = self.waiting.get_mut(&id) else { return };
        covered("response waited for room");
        if self.awaiting_room.is_empty() {
            self.due_at = now + AT_LEAST_EVERY;
        }
        *awaits_room = true;
        self.places += response.places();
        self.long_bytes += response.long_bytes();
        self.awaiting_room.push_back(id);
    }

    /// The response that has waited longest for room.
    pub fn first(&self) -> Option<(WorkflowId, &Response)> {
        self.awaiting_room.front().map(|id| (*id, &self.waiting[id].0))
    }

    /// Whether the first is to be delivered now. If so, the wait of the next begins.
    pub fn grant_turn(&mut self, now: Time, has_room: bool, has_time: bool) -> bool {
        self.is_ready = has_room || now >= self.due_at;
        let is_granted = self.is_ready && has_time;
        if is_granted {
            self.due_at = now + AT_LEAST_EVERY;
        }
        is_granted
    }

    pub fn lack_room(&self) -> bool {
        !self.awaiting_room.is_empty()
    }

    pub fn long_bytes(&self) -> usize {
        self.long_bytes
    }

    /// Whether looks must stop, because the calls that they retry would bring more.
    pub fn are_too_many(&self, env: &Env) -> bool {
        self.places > env.share(env.config.tuning.max_calls)
    }

    pub fn next_timer(&self) -> Time {
        match self.awaiting_room.front() {
            None => Time::MAX,
            Some(_) if self.is_ready => Time::MIN,
            Some(_) => self.due_at,
        }
    }
}
