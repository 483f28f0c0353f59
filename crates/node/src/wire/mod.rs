//! What nodes say to each other.
//!
//! A packet is any number of messages, then a [`Header`], then the header's length. The header comes last so that it
//! can be added at the moment of sending, without a copy.

mod raft;

pub use raft::{Base, Copied, Hard, Piece, RaftEntry, RaftMessage};
use serde::{Deserialize, Serialize};

use crate::bytes::{decode_each, put};
pub use crate::clocks::MAX_REPLICAS;
use crate::clocks::Moment;
use crate::witness::{Progress, Sighting};
use crate::{Bytes, Delivery, FactsRef, Outcome, Shard, StepId, TableId, Time, Version};

/// The latest known life of each replica of a shard, by its slot. See [`crate::life`].
pub type Lives = [u64; MAX_REPLICAS];

/// What the sender knows of itself and its shard. A gateway sends the default, but for the `sighting`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub lives: Lives,
    /// It counts towards majorities.
    pub serving: bool,
    /// It asks not to be sent new work.
    pub overloaded: bool,
    /// It leads, and asks not to be sent new workflows. Anything else may be what its workflows are waiting for.
    pub crowded: bool,
    /// A term of the shard's consensus group, and the slot of its leader.
    pub leader: Option<(u64, u8)>,
    /// The life that the sender would begin, if it is waiting. Then nothing but its heartbeats is believed.
    pub offer: Option<u64>,
    pub progress: Progress,
    /// See [`crate::clocks`].
    pub clock: Time,
    /// Of the receiver.
    pub sighting: Sighting,
}

/// Pairs a reply with what asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub job: u64,
    pub part: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyRef<'a> {
    pub table: TableId,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
}

/// Where a key stands in `open(0) < frozen(1) < open(1) < frozen(2) < … < sealed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Phase(pub u64);

impl Phase {
    pub const SEALED: Phase = Phase(u64::MAX);

    pub fn frozen(round: u64) -> Phase {
        Phase(2 * round - 1)
    }

    /// The phase that ends this round's freeze without a seal.
    pub fn reopened(round: u64) -> Phase {
        Phase(2 * round)
    }

    pub fn is_open(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    /// Only carries a header.
    Hello,
    Ping,
    Pong,
    ToReplica(Tag, #[serde(borrow)] KeyRef<'a>, #[serde(borrow)] ToReplica<'a>),
    FromReplica(Tag, #[serde(borrow)] FromReplica<'a>),
    /// Put this to the shard's replicas, on the sender's behalf.
    Relay(Tag, #[serde(borrow)] KeyRef<'a>, #[serde(borrow)] ToReplica<'a>),
    ToLeader {
        tag: Tag,
        /// An encoded [`Ask`].
        #[serde(with = "serde_bytes")]
        ask: &'a [u8],
        /// A follower should relay it.
        pass_on: bool,
    },
    /// From a leader, or from a relay.
    Outcome(Tag, Outcome),
    NotLeader(Tag),
    AskFloor,
    Floor(Floor),
    Peer(#[serde(borrow)] PeerMessage<'a>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ToReplica<'a> {
    Merge {
        #[serde(borrow)]
        facts: FactsRef<'a>,
        /// Some replica has these facts already, so the limit does not apply.
        repair: bool,
    },
    Read,
    /// Pass the key on to the replicas in this mask of slots, which have missed a release. The phase alone would thaw
    /// them without the cut, and a read could then show less than the seal saw. There is no reply.
    Thaw {
        slots: u8,
    },
    Fence {
        round: u64,
    },
    /// The end of a round: sealed with this cut and note, or open again with the cut written back.
    Announce {
        phase: Phase,
        #[serde(borrow)]
        cut: FactsRef<'a>,
        #[serde(with = "serde_bytes")]
        note: &'a [u8],
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FromReplica<'a> {
    Stored(Phase),
    Full(Phase),
    Frozen(Phase),
    Facts(Phase, #[serde(borrow)] FactsRef<'a>),
    Final(#[serde(borrow)] FactsRef<'a>, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// One step of one workflow: what makes a take or a fold happen once, however often it is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub sender: Shard,
    pub number: u64,
}

/// What only a shard's leader can answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum Ask {
    Once(Admission),
    Deliver {
        table: TableId,
        delivery: Delivery,
    },
    Peek {
        table: TableId,
        key: Bytes,
    },
    Take {
        ticket: Ticket,
        table: TableId,
        amounts: Vec<(Bytes, u64)>,
    },
    Settle {
        ticket: Ticket,
        commit: bool,
    },
    /// `update` names the code to apply.
    Fold {
        ticket: Ticket,
        update: (Version, StepId),
        table: TableId,
        key: Bytes,
        event: Bytes,
    },
}

/// An event at a `once`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub step: StepId,
    /// The version of the workflow that `event` was built for. It is no part of the event's identity.
    pub version: Version,
    pub key: Bytes,
    pub identity: Bytes,
    pub event: Bytes,
}

/// A low watermark. Each ticket of the sender's with a number `below` it, except those in `live`, has had its outcome,
/// and has been settled if its take failed. So nothing that bears it need be done now, unless it settles a hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Floor {
    pub below: u64,
    /// In ascending order.
    pub live: Vec<u64>,
}

/// Between the replicas of one shard.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage<'a> {
    Beat(Beat),
    /// Catching up: these are my digests from bucket `first` on; send me what differs.
    Pull {
        life: u64,
        first: u32,
        digests: Vec<u64>,
    },
    Pulled {
        life: u64,
        first: u32,
        end: u32,
        entries: Entries,
    },
    /// Anti-entropy: buckets, each with its digest; those that differ; a request for the fingerprints in some of
    /// those, and its answer; the entries that were not among them; and the receipt.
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
        prints: Vec<Prints>,
    },
    Repair {
        number: u64,
        entries: Entries,
    },
    Repaired {
        number: u64,
    },
    Raft(#[serde(borrow)] RaftMessage<'a>),
    /// From a leader with reads to answer or calls to retry: is this still the latest term? And the answer, if it is.
    Confirm {
        term: u64,
        round: u64,
    },
    Confirmed {
        term: u64,
        round: u64,
    },
    /// A consensus snapshot: how much of it the sender has, and the next piece.
    Fetch {
        request: u64,
        copied: Copied,
    },
    Fetched {
        request: u64,
        piece: Piece,
    },
}

/// One for each cell of a bucket, in ascending order.
pub type Prints = Vec<[u8; 3]>;

/// Keys and values as they are in the store.
pub type Entries = Vec<(Bytes, Bytes)>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Beat {
    /// The receiver's life as the sender knows it, or the life that it offers if it is waiting.
    pub your_life: u64,
    /// Whether the sender has the shard's lattices, and is a voter with its group's state.
    pub caught_up: bool,
    /// The term and index of the last entry in the sender's Raft log.
    pub log_end: (u64, u64),
    /// The highest Raft term that the sender has heard of, in any shard.
    pub highest_term: u64,
    /// The last reading that the sender has had from each replica's clock.
    pub readings: Moment,
    pub low_on_space: bool,
}

pub fn close_packet(packet: &mut Vec<u8>, header: &Header) {
    let start = packet.len();
    put(packet, header);
    packet.push((packet.len() - start) as u8);
}

pub fn open_packet(packet: &[u8]) -> Option<(Header, impl Iterator<Item = Message<'_>>)> {
    let (&length, rest) = packet.split_last()?;
    let (messages, header) = rest.split_at(rest.len().checked_sub(length as usize)?);
    Some((postcard::from_bytes(header).ok()?, decode_each(messages)))
}
