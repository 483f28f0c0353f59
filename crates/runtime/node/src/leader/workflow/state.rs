//! The states of a workflow in memory.

use super::call::Calling;
use crate::caller::{Due, RpcId};
use crate::{Bytes, Op, Reply, StepId, TableId, Time};

/// What a workflow is waiting for. A state that can time out holds its own deadline.
pub(super) enum State {
    /// The workflow is deciding what to do next, or has been replayed and has yet to. It waits for nothing.
    Running,
    /// The step has ended, and its outcome is in the run queue.
    Ready {
        step: StepId,
        was_pause: bool,
    },
    /// Waiting for the journal to be committed. Then this operation begins, which the journal does not have; or else
    /// the pending effect; or else the workflow is blocked.
    Logging(Option<(StepId, Op)>),
    /// Waiting for an operation on some shard.
    Working {
        step: StepId,
        rpc: RpcId,
        give_up_at: Option<Time>,
    },
    /// Waiting for so much room to grow into, before this seal or read is begun again.
    AwaitingRoom {
        step: StepId,
        room: usize,
    },
    /// Waiting to hear which keys have no room for this merge, which the journal does not have yet.
    Checking {
        step: StepId,
        rpc: RpcId,
        merge: Box<Op>,
    },
    /// Waiting to hear whether the workflow still holds its keys, before it begins this operation.
    Confirming {
        step: StepId,
        rpc: RpcId,
        op: Box<Op>,
    },
    /// Reading the key of a seal whose lock is held, in case a forced recovery has forgotten its holder's commit.
    Peeking {
        step: StepId,
        rpc: RpcId,
        until: Time,
    },
    /// Waiting to probe again for the pending seal, whose key is in doubt until an operator reopens it.
    Doubting {
        until: Time,
    },
    /// Waiting for the workflow's shard to be resumed after a forced recovery, before it begins this operation; or, if that
    /// is an erasure, for the locks of its key.
    Held {
        step: StepId,
        op: Box<Op>,
        until: Time,
    },
    /// Waiting for the workflow's shard to be resumed, before this answer is stored.
    HeldAnswer {
        reply: Reply,
        until: Time,
    },
    /// Waiting for a key that another workflow has locked.
    Queued {
        step: StepId,
        table: TableId,
        key: Bytes,
        give_up_at: Time,
    },
    /// Waiting for a value to change that has not reached its threshold, or `until` its deadline may have passed.
    Watching {
        step: StepId,
        rpc: RpcId,
        until: Time,
    },
    /// Waiting for a new start time of the pending call to be committed.
    Retiming(StepId, Box<Calling>),
    Calling(StepId, Box<Calling>),
    /// At a commit, a release or an early answer, waiting for the settlements that are as urgent as `awaited`. From `until` on,
    /// the workflow waits only for those that its next step needs.
    Settling {
        step: StepId,
        awaited: Due,
        until: Time,
    },
    /// The workflow's version is missing, or its body has errored. It keeps its holds until that version is
    /// back, or an operator ends it.
    Blocked,
    /// Waiting for counters to acknowledge the workflow's releases, before this answer is sent.
    Answering(Reply),
    Answered,
}

impl State {
    /// Whether the wait is for a step, a commit or a turn to run, and so grows with the load on the cluster.
    pub fn is_at_work(&self) -> bool {
        matches!(
            self,
            State::Ready { .. }
                | State::Logging(_)
                | State::Working { .. }
                | State::Checking { .. }
                | State::Settling { .. }
        )
    }
}
