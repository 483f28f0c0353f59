//! What Raft keeps: entries, hard states, snapshots, and the records by which half a snapshot is undone.

use serde::{Deserialize, Serialize};

use crate::{Bytes, Term};

/// The term and index of the last entry in a Raft log.
pub type LogEnd = (Term, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftEntry<'a> {
    pub index: u64,
    pub term: u64,
    /// Whether `data` is a change of members.
    pub membership: bool,
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

/// The group's state at one index, but for its stored keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotMeta {
    pub index: u64,
    pub term: u64,
    pub voters: Vec<u64>,
    /// An encoded `Resident`.
    pub resident: Bytes,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct RaftHardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// A change of members, one at a time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Membership {
    Add(u64),
    Remove(u64),
}

#[derive(Serialize, Deserialize)]
pub struct UndoRecord<'a> {
    /// The record is void unless this is [`UndoState::generation`](super::record::UndoState::generation).
    pub generation: u64,
    /// The key's own value, which is empty if it had none.
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
}
