//! The keys and values that a group stores. The leader makes them, and a follower only checks their form.

use serde::{Deserialize, Serialize};

use crate::bytes::{decode, encode};
use crate::storage::Disk;
use crate::storage::key::{Key, Space, split};
use crate::wire::OperationId;
use crate::{Bytes, Increment, Outcome, Reply, StepId, TableId, WorkflowId};

/// The group's stored keys.
#[derive(Serialize)]
pub enum Name<'a> {
    /// A bounded counter or an ordered value.
    Value(&'a Bytes),
    Increment(&'a Increment),
    Answer {
        step: StepId,
        key: &'a Bytes,
        identity: &'a Bytes,
    },
    /// The deduplication record of a take whose workflow is suspended.
    Hold(OperationId),
    /// A suspended workflow's journal. This variant and the next two make up the shard's suspended set.
    Journal(WorkflowId),
    SuspendedAt(u64),
    Lock(&'a Bytes),
}

/// What is stored under [`Name::Answer`].
#[derive(Serialize, Deserialize)]
pub enum Answer {
    Given(Reply),
    Suspended(WorkflowId),
}

impl Name<'_> {
    /// The first byte of each of these variants when it is encoded.
    pub const VALUE: u8 = 0;
    pub const ANSWER: u8 = 2;
    pub const HOLD: u8 = 3;
    pub const JOURNAL: u8 = 4;

    pub fn key(&self, disk: &Disk, table: TableId) -> Key {
        disk.keys.key(Space::Group, table, &encode(self))
    }

    /// The key and the identity in the stored key of an answer.
    pub fn of_answer(stored: &Key) -> (&[u8], &[u8]) {
        let (_, name) = split(Space::Group, stored).expect("it is one of the group's keys");
        let (_, _, key, identity): (u8, StepId, _, _) = decode(name);
        (key, identity)
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counter {
    /// The units that have been added, less those of committed takes.
    pub units: u128,
    /// The units that takes are holding until they are settled. There are never more than `units`.
    pub held: u128,
}

/// What has been done for an operation id.
#[derive(Serialize, Deserialize)]
pub enum DedupRecord {
    Held(TableId, Vec<(Bytes, u64)>),
    /// The hold was committed or released. A release that overtook its take leaves this record too.
    Settled,
    Folded(Outcome),
}

impl Counter {
    pub fn is_valid(self) -> bool {
        self.held <= self.units
    }
}
