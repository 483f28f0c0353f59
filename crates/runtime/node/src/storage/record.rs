//! The records of a node's write-ahead log.

use serde::{Deserialize, Serialize};

use crate::clocks::SavedClock;
use crate::wire::{Incarnations, Phase, RaftEntry, RaftHardState, SnapshotMeta};
use crate::{FactsRef, Term};

/// Each says what changed, not what was asked, so that replay needs no judgement.
#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    /// Makes a batch, and so a new position.
    Nothing,
    Identity(Identity),
    /// The key's phase is now this. If that is sealed its facts are these, and otherwise they include these.
    Lattice {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        phase: Phase,
        #[serde(borrow)]
        facts: FactsRef<'a>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    Group(#[serde(borrow)] GroupRecord<'a>),
}

/// What a replica must remember of itself and its peers. See [`crate::incarnation`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Identity {
    pub incarnations: Incarnations,
    pub stage: Stage,
    /// The highest Raft term that this replica has heard of, in any shard.
    pub highest_term: Term,
    pub clock: SavedClock,
}

/// How far a replica is in its present incarnation.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It has had no incarnation, or an observer has contradicted the last.
    #[default]
    Ended,
    CatchingUp,
    CaughtUp,
}

/// Applied entries are not logged again: after a restart, raft hands them over once more.
#[derive(Clone, Serialize, Deserialize)]
pub enum GroupRecord<'a> {
    /// A new incarnation is a new member, which has promised nothing. Stored keys stay until a snapshot overwrites
    /// them.
    Reset,
    HardState(RaftHardState),
    Entry(#[serde(borrow)] RaftEntry<'a>),
    SnapshotMeta(SnapshotMeta),
    /// A stored key from a snapshot.
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
}
