//! What is stored of a [recut](crate::recut).

use serde::{Deserialize, Serialize};

use super::raft::LogEnd;
use super::{Entries, Incarnations};
use crate::{Bytes, NodeId, Partition, Position, Shard};

/// One change of a [`Layout`](crate::Layout), as its host stores it. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recut {
    /// Tells this attempt from all earlier ones, whose numbers are lower. It is never 0.
    pub attempt: u64,
    /// These two are in the order of their partitions. The heirs get their tier's next shard ids.
    pub sources: Vec<Shard>,
    pub heirs: Vec<Heir>,
    /// The number of groups in each heir.
    pub groups: usize,
    /// The vote of each source, once the recut is decided.
    pub votes: Vec<Vote>,
    /// For each source, the replica index there from which each replica of an heir is built. It is empty if those are the
    /// heir's own indexes, as they are unless the sources have their machines in different orders.
    #[serde(default)]
    pub orders: Vec<Vec<usize>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heir {
    /// The heir's first partition. It ends where the next begins, or where the sources end.
    pub first: Partition,
    pub replicas: Vec<NodeId>,
}

/// The state in which a replica has stopped its groups. Replicas that vote alike build equal heirs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub attempt: u64,
    pub(crate) shard: Shard,
    pub(crate) incarnations: Incarnations,
    /// The nonce of the shard's founding.
    pub(crate) founding: u64,
    /// The end of each group's log, all of which is applied.
    pub(crate) log_ends: Vec<LogEnd>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecutRecord {
    /// Every attempt up to this one has been aborted.
    pub aborted: u64,
    /// The replica's vote in a later attempt.
    pub vote: Option<Vote>,
    /// Whether heirs may have been built from this data, so that it must never serve again.
    pub is_retired: bool,
}

/// A part of what a retired replica would have put in its next checkpoint.
#[derive(Serialize, Deserialize)]
pub struct TailChunk {
    /// The position of its last checkpoint.
    pub checkpoint: Position,
    pub is_first: bool,
    pub is_last: bool,
    pub entries: Entries,
}

/// The frozen keys for which a retired replica was not mute, and so its heirs need not be.
#[derive(Default, Serialize, Deserialize)]
pub struct Unmuted {
    pub listed: Vec<Bytes>,
    /// The entries that such keys have in the store's list, each with the start and the end of the hashes that it is good for.
    pub entries: Vec<(u64, u64, Bytes)>,
}
