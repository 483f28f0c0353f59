//! How a workflow waits for room to grow. It is admitted small, and its size is known only once it has read its data.
//!
//! Data that there is no room for is thrown away before the flow or the journal has seen it, as it would be if the leader
//! had crashed. In its turn the workflow asks again, as a new leader would. A fold is then answered from its record.

use super::waiting::WaitHistory;
use super::{OVERHEAD, SchedulerState, State, Workflow};
use crate::Outcome;
use crate::leader::Context;
use crate::sim_hooks::covered;

/// Data is in the journal and in its copy for a checkpoint, and takes twice its size in the flow.
const GROWTH: usize = 4;

impl Workflow {
    /// Whether the workflow may yet have to wait for room. Looks have a bound of their own.
    pub(super) fn may_need_room(&self) -> bool {
        self.room == 0 && !self.journal.suspended
    }

    /// The room that the workflow needs for this outcome of its step, if that is more than it was admitted with.
    pub fn room_needed_for(&self, outcome: &Outcome) -> Option<usize> {
        let bytes = match outcome {
            Outcome::SealedValue(_) | Outcome::Folded { .. } => outcome.bytes_carried(),
            _ if self.read.is_some() => outcome.bytes_read(),
            _ => 0,
        };
        let may_wait = self.may_need_room() && matches!(self.state, State::Working { .. });
        Some(GROWTH * bytes).filter(|&room| may_wait && room > OVERHEAD)
    }

    pub fn holds_a_seal(&self) -> bool {
        self.obligations.holds().any(|taken_at| self.obligations.is_seal(taken_at))
    }

    pub fn wait_for_room(&mut self, room: usize) {
        covered("workflow waited for room to grow");
        let State::Working { step, .. } = self.state else { unreachable!("only a step that was answered needs room") };
        self.state = State::AwaitingRoom { step, room };
    }

    pub fn awaited_room(&self) -> Option<usize> {
        if let State::AwaitingRoom { room, .. } = self.state { Some(room) } else { None }
    }

    /// Gives the workflow the room that it waits for, and begins its seal, its read or its fold again.
    pub fn go_on_with_room(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        let State::AwaitingRoom { step, room } = self.state else { unreachable!("it is waiting") };
        (self.room, self.wait) = (room, WaitHistory::new(cx.env.now, false));
        let asked = self.read.take().map(|read| (step, *read));
        self.act(cx, shared, asked, true);
    }

    /// How much of the room for growth is this workflow's, if it takes so much `memory`. It has none while it waits for a
    /// lock, since the lock's owner may be waiting for that very room. Nor has it while it settles, which takes a second
    /// at a dead shard: those behind it have keys frozen, and must not each wait for that in turn.
    pub(super) fn room_taken(&self, memory: usize) -> usize {
        let makes_way =
            matches!(self.state, State::Queued { .. } | State::Settling { .. } | State::Answering(_) | State::Answered);
        if self.room == 0 || makes_way { 0 } else { self.room.max(memory) }
    }
}
