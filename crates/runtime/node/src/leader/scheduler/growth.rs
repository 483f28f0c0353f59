//! Which workflows may grow. Those that have read much data share half of the group's memory, and the rest wait in turn.

use super::Scheduler;
use crate::env::Env;
use crate::flow_control::Holder;
use crate::leader::Context;
use crate::leader::workflow::Workflow;
use crate::{Outcome, WorkflowId};

impl Scheduler {
    /// Gives a workflow the outcome of its step, unless it must wait for room.
    pub(super) fn step_answered(&mut self, cx: &mut Context, id: WorkflowId, outcome: Outcome) {
        match self.running.get(&id).and_then(|workflow| workflow.room_needed_for(&outcome)) {
            Some(room) if !self.awaiting_room.is_empty() || !self.has_room_for(cx.env, room) => {
                // Those ahead of it could each keep their room while they waited for its key.
                match self.running[&id].holds_a_seal() {
                    true => self.awaiting_room.push_front(id),
                    false => self.awaiting_room.push_back(id),
                }
                self.with(cx, id, |workflow, _, _| workflow.wait_for_room(room));
            }
            room => self.with(cx, id, |workflow, cx, shared| {
                workflow.room = room.unwrap_or(workflow.room);
                workflow.rpc_done(cx, shared, outcome)
            }),
        }
    }

    pub(super) fn hand_out_room(&mut self, cx: &mut Context) {
        while let Some(&id) = self.awaiting_room.front() {
            self.shared.room_awaited_at = Some(cx.env.now);
            match self.running.get(&id).and_then(|workflow| workflow.awaited_room()) {
                Some(room) if !self.has_room_for(cx.env, room) => return,
                Some(_) => self.with(cx, id, Workflow::go_on_with_room),
                // An operator has ended it.
                None => {}
            }
            self.awaiting_room.pop_front();
        }
    }

    /// Whether a workflow has grown while others wait to. It is then treated as all are when memory is short: it is suspended
    /// if it only waits, and gives a dead shard no time.
    pub(super) fn is_in_the_way(&self, workflow: &Workflow) -> bool {
        workflow.room > 0 && !self.awaiting_room.is_empty()
    }

    /// One workflow may always grow, or nothing large could be done.
    fn has_room_for(&self, env: &Env, room: usize) -> bool {
        let taken = self.paging.total.room_taken;
        taken == 0 || taken + room <= room_for_growth(env)
    }

    /// Whether those that wait would fill the room again. They may have keys frozen, so no more should join them.
    pub(super) fn has_long_wait_for_room(&self, env: &Env) -> bool {
        self.paging.total.room_awaited > room_for_growth(env)
    }
}

fn room_for_growth(env: &Env) -> usize {
    env.share(env.memory.allowance(Holder::Workflows)) / 2
}
