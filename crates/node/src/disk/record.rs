//! The records of a node's write-ahead log.

use serde::{Deserialize, Serialize};

use crate::FactsRef;
use crate::clocks::SavedClock;
use crate::wire::{Base, Hard, Lives, Phase, RaftEntry};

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
        note: &'a [u8],
    },
    Group(#[serde(borrow)] GroupRecord<'a>),
}

/// What a replica must remember of itself and its peers. See [`crate::life`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Identity {
    pub lives: Lives,
    pub caught_up: bool,
    /// Survives a new life, so that a group that once existed is never founded again.
    pub had_group: bool,
    /// Its anchor showed that it had data which is gone, and it has not caught up since.
    pub lost_data: bool,
    pub clock: SavedClock,
}

/// Applied entries are not logged again: after a restart, raft hands them over once more.
#[derive(Clone, Serialize, Deserialize)]
pub enum GroupRecord<'a> {
    /// A new life is a new member, which has promised nothing. Stored keys stay until a snapshot overwrites them.
    Reset,
    Hard(Hard),
    Entry(#[serde(borrow)] RaftEntry<'a>),
    Base(Base),
    /// A stored key from a snapshot.
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
}
