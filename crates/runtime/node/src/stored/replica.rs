//! What a replica remembers of its shard's past, of clocks and of other nodes.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, MAX_GROUPS, Micros, Position, Time};

pub const MAX_REPLICAS: usize = 5;

/// The latest known incarnation of each replica of a shard, by its replica index. See [`crate::incarnation`].
pub type Incarnations = [Incarnation; MAX_REPLICAS];

/// Something for each Raft group of a shard, by its index.
pub type PerGroup<T> = [T; MAX_GROUPS];

/// The last founding in the past of a replica's data. Replicas that share one share a *history*.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Founding {
    /// When it was, by the founder's clock. With the nonce, this tells it from every other.
    pub seconds: u64,
    pub nonce: u64,
    /// A digest of the data that each peer had stopped with, by replica index. A position in its log would not do, since
    /// a rollback uses those again.
    pub present: [Option<u64>; MAX_REPLICAS],
    pub kind: FoundingKind,
}

/// Why a shard was founded. Up to format 25 this was a `bool`, whose two values are encoded as the first two variants are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum FoundingKind {
    #[default]
    Unrecorded,
    /// A forced recovery up to format 25, at which some replica had kept running.
    ForcedBesideASurvivor,
    /// The shard had never had data.
    New,
    Forced,
    /// Every shard of the cluster was forced to recover, from one backup.
    Restore,
}

impl Founding {
    pub fn is(&self, other: &Founding) -> bool {
        (self.seconds, self.nonce) == (other.seconds, other.nonce)
    }
}

/// What a replica's clock said.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub incarnation: Incarnation,
    pub time: Time,
    pub lead: Micros,
}

/// A reading of each replica's clock, by replica index.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockReadings(pub [Option<Reading>; MAX_REPLICAS]);

/// A replica's own clock, as it is saved and as a header gives it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockState {
    pub reached: Time,
    /// The total by which the host's clock has been found set back. It is added to every reading.
    pub lead: Micros,
}

/// The furthest that an incarnation has been seen to get.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LastSeen {
    pub incarnation: Incarnation,
    #[serde(with = "postcard::fixint::le")]
    pub boot_id: u32,
    pub position: Position,
}
