//! What the replicas of one shard say to each other.

use serde::{Deserialize, Serialize};

use super::{Chunk, Copied, Entries, Heartbeat, Incarnations, RaftMessage};
use crate::{Incarnation, Position, Term};

/// A message between the replicas of one shard.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage<'a> {
    Heartbeat(Box<Heartbeat>),
    /// A replica that is catching up sends its digests from bucket `first` on, and asks for the buckets that differ.
    Pull {
        incarnation: Incarnation,
        number: u64,
        first: u32,
        digests: Vec<u64>,
        scope: Scope,
    },
    Pulled {
        number: u64,
        pulled: Pulled,
    },
    /// It then gives the peer what that lacks. After the last of these, the peer has all that the sender's earlier
    /// incarnations acknowledged. `Handed` is the receipt.
    Hand {
        /// The peer's incarnation, which has had all of the earlier ones.
        receiver: Incarnation,
        number: u64,
        entries: Entries,
        is_last: bool,
    },
    Handed {
        number: u64,
    },
    /// Anti-entropy, in six messages. `Offer` gives buckets with their digests, and `Differ` names those that differ.
    /// `Compare` asks for the fingerprints in some of those, and `Compared` gives them. `Repair` sends the entries that
    /// were not among them, and `Repaired` is the receipt.
    Offer {
        number: u64,
        digests: Vec<(u32, u64)>,
    },
    Differ {
        number: u64,
        buckets: Vec<u32>,
    },
    Compare {
        number: u64,
        buckets: Vec<u32>,
    },
    Compared {
        number: u64,
        fingerprints: Vec<Fingerprints>,
    },
    Repair {
        number: u64,
        entries: Entries,
    },
    Repaired {
        number: u64,
    },
    /// A message for the Raft group with this index.
    Group(u8, #[serde(borrow)] GroupMessage<'a>),
    /// Some replicas nominate these keys. The receiver adds its own word where it can.
    Second {
        /// A mask of replica indexes.
        supporters: u8,
        keys: Vec<super::Nomination>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum GroupMessage<'a> {
    Raft(#[serde(borrow)] RaftMessage<'a>),
    /// A ReadIndex round: a leader with reads to answer or calls to retry asks whether this is still the latest term. A
    /// peer answers `Confirmed` if it is.
    Confirm {
        term: Term,
        round: u64,
    },
    Confirmed {
        term: Term,
        round: u64,
    },
    /// A follower says how much of a Raft snapshot it has, and asks for the next chunk, which `Fetched` brings.
    Fetch {
        request: u64,
        copied: Copied,
        /// If the follower has no log of its own to go back to, the hash below which it keeps whole partitions.
        whole_below: Option<u64>,
    },
    Fetched {
        request: u64,
        chunk: Chunk,
    },
    /// A follower suspects that its leader has died. A leader answers with Raft's heartbeats.
    Probe,
    /// A follower passes on a caller's read, and says that this was still its term once the read had begun.
    Read {
        term: Term,
        caller: crate::NodeId,
        correlation_id: super::CorrelationId,
        /// An encoded [`LeaderRequest`](super::LeaderRequest).
        #[serde(with = "serde_bytes")]
        request: &'a [u8],
    },
    /// A follower passes on a caller's joint read.
    JointRead {
        caller: crate::NodeId,
        correlation_id: super::CorrelationId,
        #[serde(borrow)]
        read: super::JointRead<'a>,
        testimony: super::Testimony,
    },
}

/// The fingerprints of a bucket's stored values, one for each, in ascending order.
pub type Fingerprints = Vec<[u8; 3]>;

/// What a pull asks for in the buckets that differ.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scope {
    All,
    /// Only the entries that have changed since the receiver's log had this position, as far as it can cheaply tell.
    Recent(Position),
    /// All entries, once the receiver has pulled the sender's recent ones. Until then the answer covers no bucket.
    Rest,
}

/// The answer to a pull, for the buckets before `end`. In those of which it says nothing, the two replicas agree.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pulled {
    pub end: u32,
    /// All that the sender has in the buckets that differ.
    pub entries: Entries,
    /// Whether it may have left some of that out, as it does if only recent entries are asked for.
    pub is_partial: bool,
    /// The age of each entry in seconds, if any state expires.
    pub ages: Vec<u32>,
    /// The buckets that differ, and in which it has nothing.
    pub empty: Vec<u32>,
    /// Whether it had caught up itself.
    pub is_complete: bool,
    /// The stand-ins that have handed over to the data from which this answer comes.
    pub stand_ins: Incarnations,
}
