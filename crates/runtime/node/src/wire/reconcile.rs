//! What an operator tells a cluster of the things that a forced recovery may have forgotten, and what comes of each.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::wire::OperationId;
use crate::{Bytes, Checklist, Increment, NodeId, Reconciliation, RoleId, StepId, TableId, Version};

/// Corrections that are sent together. Each is carried out by the leader of its key's group, and may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Corrections {
    /// What tells this batch from others.
    pub id: u64,
    /// A replica of each shard that the operator knows to be held, with the founding of that hold.
    pub held: Vec<(NodeId, u64)>,
    pub items: Vec<Correction>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Correction {
    /// Lowers a counter of a held shard to so many units, among which are those that takes hold. It must still have
    /// those that were `seen` before it was counted.
    Lower { table: TableId, key: Bytes, seen: u64, to: u64 },
    /// Records that a key has been sealed. Its seals are decided by the workflows of `role` at the key `home`.
    MarkSealed { role: RoleId, home: Bytes, table: TableId, key: Bytes },
    /// Keeps the request with this identity at a `once` step from running.
    Bar { role: RoleId, step: StepId, key: Bytes, identity: Bytes },
    /// Changes nothing, and asks whether a held shard has forgotten this take.
    LookFor(OpenTake),
    /// Asks for a counter's units, before a count.
    Show { table: TableId, key: Bytes },
    /// Asks for the checklist of the held shard that has this replica, after any change to it.
    Checklist { replica: NodeId, change: Option<ChecklistChange> },
    /// Erases a key of a role whose shard is held, as the program's `erase` would.
    Erase { role: RoleId, key: Bytes },
    /// Replaces an ordered value of a held shard. With no value, raises a flag; a batch that does so has nothing else.
    Set { table: TableId, key: Bytes, value: Bytes },
    /// Asks for the first of a state's stored increments that have these hashes. A shard that is not held gives none if `only_held`.
    ListIncrements { table: TableId, hashes: Range<u64>, only_held: bool },
    /// Stores an increment that a count includes, if a held counter has forgotten it. A trial only asks whether it has.
    AddForgotten { table: TableId, increment: Increment, is_trial: bool },
    /// Deletes the first of a retired state's keys that have these hashes, in the groups of this replica's role.
    DeleteRetired { table: TableId, replica: NodeId, hashes: Range<u64> },
    /// Records, for the first erasures of format 23 or earlier that have these hashes, that they need reach no further state.
    SpareOldErasures { replica: NodeId, hashes: Range<u64> },
    /// Asks the group of this replica's role that has the first of these hashes how many workflows it has of each version.
    CountWorkflows { replica: NodeId, hashes: Range<u64> },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChecklistChange {
    /// It is not done until it is finished again, so a command that is cut short leaves it undone.
    Begin(Reconciliation),
    Finish(Reconciliation),
    MeetOldCluster,
    /// The old cluster has been silent for a quiet time. All that was done before may lack its last payments.
    OutwaitOldCluster,
}

/// One group's part of a take that has yet to be settled, with one of its keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTake {
    pub(crate) id: OperationId,
    pub(crate) table: TableId,
    pub(crate) key: Bytes,
}

/// What has come of a [`Correction`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    Done,
    /// It had been done before, by an operator or by the program.
    AlreadyDone,
    /// The shard has forgotten nothing of this, and nothing was changed.
    NothingForgotten,
    /// The counter's shard is not held, or not by the founding that was named, and nothing was changed. It has so many
    /// units, among which are those that takes hold.
    NotHeld {
        units: u64,
    },
    /// The counter had so many units.
    Lowered {
        from: u64,
    },
    /// The counter keeps its units. It has no more than it should, or has been added to since the same correction was made.
    NotLowered {
        units: u64,
    },
    /// Takes hold so many units, which is more than there should be. The counter has been lowered to those.
    TooManyHeld {
        held: u64,
    },
    /// The request is remembered, with this answer, whose body is cut short if it is long.
    Answered {
        status: u16,
        body: String,
    },
    /// The request's workflow has begun a call, so it is too late to bar it.
    HasCalled {
        workflow: u64,
    },
    Forgotten,
    /// The counter's shard is held, and remembers the take.
    Remembered,
    /// The counter has so many units, among which are those that takes hold.
    Shown {
        units: u64,
    },
    /// The counter has so many units, which are not those that were seen before it was counted. Nothing was changed.
    Changed {
        units: u64,
    },
    /// There is none unless the shard is held by the founding that was named.
    Checklist(Option<Checklist>),
    /// The key has expired or been erased, and nothing was changed.
    Gone,
    /// The stored increments up to the hash `end`.
    Increments {
        stored: Vec<Increment>,
        end: u64,
    },
    /// The increment is stored, and the counter has gained so many units by it.
    Added {
        units: u64,
    },
    /// So many stored keys were changed, up to the hash `end`.
    Swept {
        count: u64,
        end: u64,
    },
    /// The workflows of a group whose hashes reach up to `end`. There are no `counts` while its leader is still counting.
    Workflows {
        counts: Option<Vec<(Version, u64)>>,
        end: u64,
    },
}

/// A page of the keys that one replica stores.
#[derive(Default, Serialize, Deserialize)]
pub struct KeyPage {
    /// The keys that have facts, units or a value, each after its state.
    pub keys: Vec<(TableId, Bytes)>,
    /// The `once`, the key and the identity of each request that has an answer.
    pub requests: Vec<(StepId, Bytes, Bytes)>,
    /// How many keys were erased before disk format 24, and have been neither erased again nor spared. Their names are gone.
    pub old_erasures: u64,
    /// The hash at which the next page begins, unless this is the shard's last.
    pub next: Option<u64>,
}
