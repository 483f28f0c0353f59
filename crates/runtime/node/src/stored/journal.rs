//! A workflow's journal: its event, then each effect before it happens, and each outcome.
//!
//! The journal is a write-ahead log. What a workflow holds and must still send follows from the journal alone, whatever
//! has become of the program. A flow is deterministic, so under the version that admitted it the outcomes also bring it
//! back to where it stood.

use serde::{Deserialize, Serialize};

use super::{ClockReadings, OperationId};
use crate::{Bytes, Micros, Op, Outcome, StepId, Version};

#[derive(Serialize, Deserialize)]
pub enum JournalEntry {
    Admitted(Admission),
    /// Committed before anything of the step leaves the node, unless that is a fence which is sent at once.
    Began(StepId, Intent),
    /// A step's outcome. A step that only read, or was refused with nothing sent, has no `Began`.
    Ended(StepId, Outcome),
    /// An operator cancelled the workflow. The flow goes no further, and what it holds is released.
    Cancelled,
    /// The pending call's age counts from here: it had not been sent yet, or some clock's start has been corrected.
    TimerRestarted(ClockReadings),
    /// The workflow waits for an operator: to resolve its pending call, or, if it has none, to cancel it.
    Halted,
    /// A forced recovery has lost an earlier workflow of this request, of which only a trace was left.
    Readmitted,
    /// The pending seal has found its key in doubt, and so never gives up.
    FoundDoubt,
    /// Like `Cancelled`, but the request may have lasting effects. The settlement of its holds is in the same Raft entry.
    Abandoned,
    /// These further keys of the pending merge have reserved its places, each under a founding of its shard, and these
    /// are full. It is committed before any fact is sent to them.
    Reserved {
        granted: Vec<(Bytes, u64)>,
        refused: Vec<Bytes>,
    },
    /// The wait at this step may be late once the group's elapsed time has reached this. It replaces any earlier deadline.
    Deadline(StepId, Micros),
    /// The pending merge is into a state whose keys can go. It has found all but its `full_keys` open, and had sent no fact
    /// at these readings. This is in the same Raft entry as its intent.
    Checked(ClockReadings),
    /// The size limit under which every leader reserves the pending merge's places. This is in the same Raft entry as its intent.
    Limit(u32),
    /// These of the pending merge's `full_keys` have room after all. It is committed before any place is reserved in them.
    FoundRoom(Vec<Bytes>),
    /// How many times the ordinary budget the workflow has, whichever program runs it. This comes with its admission or, if
    /// that was before format 26, with the next entry that it logs.
    Budget(u8),
    /// The workflow sees the `?` fields that formats 20 and 21 hid.
    /// This comes with every admission from format 26 on.
    ReadsOldTags,
    /// A forced recovery has committed the pending early answer, in whose place another leader may have told another.
    EarlyAnswerLost,
    /// No attempt at the pending call has left, so its age counts from these readings. It had waited this long since its last start.
    Postponed(ClockReadings, Micros),
}

/// An effect, with whatever the runtime chose for it. Every attempt at it, by any leader, is the same.
#[derive(Clone, Serialize, Deserialize)]
pub enum Intent {
    /// An operation on the cluster's own state. `number` is a seal's fencing token, and tells any other effect from the rest.
    /// Formats 18 and 19 logged takes and folds like this too, and named them by their group and this number.
    /// `full_keys` are those that a merge leaves out, because its check or its reservation found no room in them.
    /// A key that can go has none once it is sealed or gone.
    Op { op: Op, number: u64, full_keys: Vec<Bytes> },
    /// An external call, with the clock readings at its start. The request is not logged: only the flow can judge a
    /// response, so it may as well rebuild the request too.
    Call { since: ClockReadings },
    /// A take or a fold, with the name by which its receivers know a repeat.
    Named { op: Op, id: OperationId },
}

impl Intent {
    /// The operation, unless it is a call, and its number.
    pub fn numbered_op(&self) -> Option<(&Op, u64)> {
        match self {
            Intent::Op { op, number, .. } => Some((op, *number)),
            Intent::Named { op, id } => Some((op, id.number.0)),
            Intent::Call { .. } => None,
        }
    }
}

/// An event at a `once`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub step: StepId,
    /// The version of the workflow that `event` was built for. It is no part of the event's identity.
    pub version: Version,
    pub key: Bytes,
    pub identity: Bytes,
    pub event: Bytes,
    /// The accounts that the gateway had, which the workflow is pinned to. See [`crate::calls::credentials`].
    pub secrets: Vec<SecretDigest>,
}

/// Stands for one service's secret. It is keyed, so it says nothing of the secret to anyone outside the cluster.
pub type SecretDigest = [u8; 8];
