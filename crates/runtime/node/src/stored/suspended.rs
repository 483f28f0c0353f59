//! What a group stores of a suspended workflow, besides its journal.

use serde::{Deserialize, Serialize};

use crate::{Partition, WorkflowId};

/// An entry of the calendar, which says that it is time to look at a suspended workflow again.
#[derive(Serialize, Deserialize)]
pub struct Reminder {
    pub workflow: WorkflowId,
    /// A journal grows between one suspension and the next, so its size tells a stale reminder.
    pub journal_bytes: usize,
    /// An estimate of the work that a look takes.
    pub work: usize,
    pub is_calling: bool,
    /// The seconds for which the workflow has made no progress.
    pub waited: u64,
}

/// What a suspended workflow knew that its journal does not say.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Notes {
    /// Whether any of its settlements had yet to be acknowledged.
    pub owes: bool,
    /// Whether it had found a hold lost in a forced recovery, and so waits for an operator.
    pub has_lost_a_hold: bool,
    /// Whether its key was released in what a forced recovery forgot, so that its call waits for an operator.
    pub was_released: bool,
}

/// A workflow's entry in the directory.
#[derive(Serialize, Deserialize)]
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
