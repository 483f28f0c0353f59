//! The records of a node's write-ahead log.

use serde::{Deserialize, Serialize};

use super::key::Hashes;
use super::raft::{LogEnd, RaftEntry, RaftHardState, SnapshotMeta};
use super::{ClockReadings, ClockState, Entries, Founding, Incarnations, LastSeen, PerGroup, Phase};
use crate::{Bytes, FactsRef, Incarnation, Micros, NodeId, Position, TableId, Term};

/// A record of the log. Each says what changed, not what was asked, so that replay needs no judgement.
#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    /// An empty record, which forces a batch and so a new position.
    Nothing,
    Identity(Box<Identity>),
    /// A change to a lattice's key, whose phase is now `phase`. If that is sealed, its facts are exactly `facts`, and
    /// otherwise they include them.
    Lattice {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        phase: Phase,
        #[serde(borrow)]
        facts: FactsRef<'a>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// A record of the Raft group with this index.
    Group(u8, #[serde(borrow)] GroupRecord<'a>),
    /// The latest incarnation that another replica, of any shard, is known to have had. See [`crate::last_seen`].
    Witnessed(NodeId, Incarnation),
    /// A lattice's key has given up facts that no peer had, and now has exactly these.
    Vetted {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(borrow)]
        facts: FactsRef<'a>,
    },
    /// Whether the shard is held, under the founding that the identity has at the end of this batch.
    Held(bool),
    /// How far a peer's log is known to have got. See [`crate::last_seen`].
    Seen(NodeId, LastSeen),
    Rollback(Rollback),
    /// The time that has surely passed for this data. See [`crate::clocks::SureTime`].
    SureTime(Micros),
    Recut(Box<super::recut::RecutRecord>),
    /// This is for the replica's heirs, and is not replayed.
    Tail(Box<super::recut::TailChunk>),
    /// A lattice's key has this stamp now. Any other record stamps its key by the last `SureTime` before it.
    Stamped {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        stamp: super::Stamp,
    },
    /// The latest cut that this batch may depend on.
    BackupCut(BackupCut),
    Audit(Box<SavedAudit>),
    /// Whether the replica has started with no proof that its disk did not go back, and nobody has confirmed it since.
    Unconfirmed(bool),
}

/// What a replica's lattices have been compared with, of all that their deciding groups remember.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedAudit {
    /// The nonce of the founding for which the next two fields hold.
    pub founding: u64,
    /// The states that have no key left which was erased before they were audited.
    pub erased: Vec<TableId>,
    /// Whether a forced recovery may have forgotten seals, and no audit has ended since.
    pub owes_seals: bool,
    pub has_verdicts: bool,
}

/// The cut of a backup. Numbers only rise, and a cut that is closed never opens again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupCut {
    pub number: u64,
    pub is_open: bool,
}

/// What a replica knows of having served with data that was rolled back.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rollback {
    #[default]
    NoSign,
    /// It has served since a start, and some peer has yet to say what it remembers.
    Unchecked,
    /// It had served when a witness exposed it, and no operator has acknowledged that.
    Exposed,
}

/// What a replica must remember of itself and its peers. See [`crate::incarnation`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Identity {
    pub incarnations: Incarnations,
    pub stage: Stage,
    /// The highest Raft term that this replica has heard of, in any shard.
    pub highest_term: Term,
    pub clock: ClockState,
    /// The last reading of each peer's clock, when `clock` was saved.
    pub peer_clocks: ClockReadings,
    /// The incarnation that this replica's present one followed, unless the shard has been founded since that began.
    pub predecessor: Option<Incarnation>,
    /// The groups that this replica, as a founder, has left to a peer: its replica index, and how far its log went.
    pub delegated: PerGroup<Option<(u8, LogEnd)>>,
    /// Where the log stood when the replica went on probation, if no process has seen that probation through since.
    pub probation_from: Option<Position>,
    pub founding: Founding,
    /// Whether another incarnation has stood in for this data, whose facts have yet to be compared with the peers'.
    pub is_unvetted: bool,
    /// For each replica index, the latest incarnation that has handed over to this data. The data has all that earlier
    /// ones with that index acknowledged.
    pub stand_ins: Incarnations,
    /// The last incarnation in which this data has pulled from a peer, or founded its shard.
    pub filled_in: Incarnation,
}

/// How far a replica is in its present incarnation.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The replica has had no incarnation, or an observer has contradicted the last.
    #[default]
    Ended,
    CatchingUp,
    CaughtUp,
}

/// A record of a Raft group's state. Applied entries are not logged again: after a restart, raft hands them over once
/// more.
#[derive(Clone, Serialize, Deserialize)]
pub enum GroupRecord<'a> {
    /// A new incarnation is a new member, which has promised nothing. Its former log and the stored keys stay until
    /// a snapshot replaces them.
    Reset,
    HardState(RaftHardState),
    Entry(#[serde(borrow)] RaftEntry<'a>),
    SnapshotMeta(SnapshotMeta),
    Fetched(FetchedChunk),
    Undo(UndoState),
    /// Goes back to the former log, from which the group is about to be founded.
    Restore,
}

/// A chunk of a snapshot. See [`crate::wire::Chunk`].
#[derive(Clone, Serialize, Deserialize)]
pub struct FetchedChunk {
    pub is_first: bool,
    /// The first of the group's hashes.
    pub group_start: u64,
    /// Every stored key with one of these hashes is deleted, unless it is in `keys`. The whole range is logged, and not the
    /// keys that it has now: a restart brings back those that entries have deleted since the last checkpoint, and does not
    /// apply the entries that a snapshot has replaced.
    pub hashes: Hashes,
    pub keys: Entries,
    pub writes: Entries,
    pub dedup_changes: Bytes,
}

/// Which of a group's undo records count. They keep its own keys while it fetches a snapshot.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct UndoState {
    /// How many snapshots have been installed. Undo records of an earlier generation are void.
    pub generation: u64,
    /// Whether some may count. The stored keys must not be read until they have been put back.
    pub is_pending: bool,
    /// The hash below which the member fetched whole partitions while it had no log. It keeps those, so this never falls
    /// until a snapshot is installed.
    pub whole_below: u64,
    /// The undo records from this hash up to `whole_below` no longer count, and have yet to be deleted.
    pub cleared_below: u64,
}
