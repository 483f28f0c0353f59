//! What a group stores of a suspended workflow, besides its journal.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::bytes::{encode, put, try_decode};
use crate::{Micros, Partition, StepId, Term, WorkflowId, WorkflowNumber};

/// Says that it is time to look at a suspended workflow again. An entry of the calendar is this, then the workflow's
/// partition, and then its `deadline` if it has one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reminder {
    pub workflow: WorkflowNumber,
    /// A journal grows between one suspension and the next, so its size tells a stale reminder.
    pub journal_bytes: usize,
    /// An estimate of the work that a look takes.
    pub work: usize,
    pub is_calling: bool,
    /// The seconds for which the workflow has made no progress.
    pub waited: u64,
    /// The deadline of the workflow's wait, as its journal has it.
    #[serde(skip)]
    pub deadline: Option<Micros>,
}

impl Reminder {
    pub fn entry(self, partition: Partition) -> Vec<u8> {
        let mut entry = encode(&(self, partition));
        self.deadline.iter().for_each(|deadline| put(&mut entry, deadline));
        entry
    }

    /// Decodes an entry of the calendar, which has no partition if format 18 or 19 wrote it.
    pub fn try_decode(entry: &[u8]) -> Option<(Reminder, Option<Partition>)> {
        let (reminder, rest) = postcard::take_from_bytes(entry).ok()?;
        if rest.is_empty() {
            return Some((reminder, None));
        }
        let (partition, rest) = postcard::take_from_bytes(rest).ok()?;
        let deadline = if rest.is_empty() { None } else { Some(try_decode(rest)?) };
        Some((Reminder { deadline, ..reminder }, Some(partition)))
    }
}

/// How many suspended workflows await a fold of a key in each partition of one block. No count is 0.
pub type FoldCounts = BTreeMap<Partition, u64>;
/// The partitions in a block. A fold rewrites the counts of one block, and a watermark reads at most 64.
pub const FOLD_BLOCK: Partition = 256;

/// What a suspended workflow knew that its journal does not say.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Notes {
    /// Whether any of its settlements had yet to be acknowledged.
    pub owes: bool,
    /// Whether it had found a hold lost in a forced recovery, and so waits for an operator.
    pub has_lost_a_hold: bool,
    pub call: CallNote,
}

/// What a suspended workflow knew of its pending call. Before format 27 this was a `bool`, which the first two variants encode.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum CallNote {
    Nothing,
    /// Its key was released in what a forced recovery forgot, so the call waits for an operator.
    WasReleased,
    /// This counts only for a leader whose [`Handover::unbroken_since`] is this term.
    Unsent(Term, Unsent),
}

/// Says that no attempt at the call of this step can have reached its service.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Unsent {
    pub step: StepId,
    /// Whether an attempt has failed to leave, as for want of a connection.
    pub was_tried: bool,
}

/// The last thing that a leader logs before it hands its group over. It counts only for the leader of the very next term.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub term: Term,
    /// The first of the terms up to that one which have all ended like this.
    pub unbroken_since: Term,
    /// The unsent calls of the workflows that are not suspended.
    pub unsent: Vec<(WorkflowId, Unsent)>,
}

/// A workflow's entry in the directory.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub partition: Partition,
    pub work: usize,
    pub notes: Notes,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lock {
    Held,
    /// The lock's owner is about to hold the key, or to let go of it.
    Changing,
}
