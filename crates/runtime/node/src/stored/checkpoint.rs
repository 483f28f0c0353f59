//! What a checkpoint holds besides the keys of the program's states.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::key::Space;
use crate::bytes::encode;
use crate::{Bytes, Incarnation, NodeId};

/// Keys and values as they are in the store.
pub type Entries = Vec<(Bytes, Bytes)>;

/// The digests take 2 MiB, and most checkpoints have all of them. A store that merges its tables holds one entry of each, and so would
/// hold many copies if they were one entry.
pub const DIGEST_PARTS: u8 = 64;

/// What a checkpoint holds besides the cache's changes.
#[derive(Clone, Copy)]
pub enum Meta {
    Identity,
    /// One of up to [`DIGEST_PARTS`] runs of the buckets' digests.
    Digests(u8),
    RuleBacklog,
    FrozenKeys,
    Group(u8),
    LastSeen,
    /// Present once any key has had a reservation.
    HasReservations,
    /// Whether the shard is held. Data that lacks this is not.
    Held,
    Rollback,
    /// Present once the replica has heard of a backup.
    BackupCut,
    /// A [`SavedSweep`] of the reservations. It is present only with [`Meta::HasReservations`].
    PromotionSweep,
    /// Data that lacks this has counted no time.
    SureTime,
    Recut,
    /// Present once any lattice's key has gone.
    HasTombstones,
    /// A digest of the rules that the backlog is for. Data that has never had any rules lacks this.
    Rules,
    /// An [`Unmuted`](super::recut::Unmuted). Only a source's tail has it, and an heir until its first checkpoint.
    Unmuted,
    /// A [`SavedAudit`](super::record::SavedAudit). Data that lacks this has been audited for nothing.
    Audit,
    /// See [`Record::Unconfirmed`](super::record::Record::Unconfirmed). Data that lacks this is not.
    Unconfirmed,
}

impl Meta {
    pub fn key(self) -> [u8; 2] {
        let tag = match self {
            Meta::Identity => 0,
            Meta::RuleBacklog => 2,
            Meta::FrozenKeys => 3,
            Meta::Group(index) => 4 + index,
            Meta::LastSeen => 64,
            Meta::HasReservations => 65,
            Meta::Held => 66,
            Meta::Rollback => 70,
            Meta::PromotionSweep => 71,
            Meta::SureTime => 73,
            Meta::Recut => 72,
            Meta::HasTombstones => 74,
            Meta::Audit => 75,
            Meta::Rules => 80,
            Meta::BackupCut => 90,
            Meta::Unmuted => 91,
            Meta::Unconfirmed => 100,
            Meta::Digests(part) => 128 + part,
        };
        [Space::Meta as u8, tag]
    }

    pub fn entry(self, value: &impl Serialize) -> (Bytes, Bytes) {
        (self.key()[..].into(), encode(value).into())
    }
}

/// How far a pass over every key has got. That of the rules is a part of [`Meta::RuleBacklog`].
#[derive(Default, Serialize, Deserialize)]
pub struct SavedSweep {
    /// The incarnation that each replica of a target was known to have, when its shard last made a sweep begin.
    pub baseline: BTreeMap<NodeId, Incarnation>,
    /// Where the sweep goes on, if one is under way.
    pub next_hash: Option<u64>,
}
