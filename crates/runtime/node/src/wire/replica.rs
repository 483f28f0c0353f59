//! What a caller asks of one replica of a key, and what that replica answers.

use serde::{Deserialize, Serialize};

use super::{Incarnations, Phase};
use crate::sim_hooks::{Bug, planted};
use crate::{Bytes, FactsRef, FencingToken, Incarnation, Shard, TableId, WorkflowId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyRef<'a> {
    pub table: TableId,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
}

/// The word of some replicas that each has held the facts with this digest, and no others, for the whole of an open key's lifetime.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Nomination {
    pub table: TableId,
    pub key: Bytes,
    pub digest: u128,
}

impl Nomination {
    /// In place of a digest, this says that the key has been sealed for its lifetime.
    pub const SEALED: u128 = 0;

    /// Clients choose facts, so this takes the layout's secret seed.
    pub fn digest(seed: u64, facts: FactsRef) -> u128 {
        xxhash_rust::xxh3::xxh3_128_with_seed(facts.bytes(), seed)
    }
}

/// The shard that decided to give up a seal, and its incarnations when it said so. A forced recovery ends some of those,
/// and may forget the decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decider {
    pub shard: Shard,
    pub incarnations: Incarnations,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ToReplica<'a> {
    Merge {
        #[serde(borrow)]
        facts: FactsRef<'a>,
        /// The limit of the sender's version, or 0 if there is none. A late copy of a merge that was told `full` must be
        /// refused again, though the limit has been raised since.
        limit: usize,
        /// The replicas that have these facts already, if any is known to. The merge is then *forced*, as in read
        /// repair: it ignores the size limit.
        suppliers: Option<Suppliers>,
    },
    /// Asks what a merge of these facts would be told, and stores nothing. A replica that has room says `Counted`.
    Check {
        #[serde(borrow)]
        facts: FactsRef<'a>,
        /// Unless this is set, a frozen key answers as an open one would.
        waits_for_thaw: bool,
    },
    Read,
    /// Asks to be told when the key differs from what a read saw, which had this digest.
    Watch {
        digest: u64,
    },
    Fence {
        token: FencingToken,
        /// The shard's incarnations, as far as the sender had heard.
        heard: Incarnations,
    },
    /// Writes back the value that the fence with this frozen phase has read.
    WriteBack {
        phase: Phase,
        #[serde(borrow)]
        facts: FactsRef<'a>,
        suppliers: Suppliers,
    },
    /// Moves the key to this phase. It is then sealed with this value and payload, or open again, which takes neither.
    /// A replica takes a seal in this way only while it is frozen under the token in the payload.
    SealDecision {
        phase: Phase,
        #[serde(borrow)]
        sealed_value: FactsRef<'a>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Writes back a seal that another replica has shown.
    WriteSealBack {
        #[serde(borrow)]
        sealed_value: FactsRef<'a>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
        suppliers: Suppliers,
    },
    /// Like `Watch`, for a suspended workflow of the sender's tier. Its only answer is a `Wake`.
    Subscribe {
        digest: u64,
        workflow: WorkflowId,
    },
    /// Asks for places under the size limit, for facts that are yet to come. It is forced as a merge is. A replica that
    /// has the reservation says `Reserved`, as does one whose key is sealed.
    Reserve {
        #[serde(borrow)]
        facts: FactsRef<'a>,
        /// The limit that the workflow has journalled for this merge.
        limit: usize,
        /// If it is forced, on whose word, and the nonce of the founding under which they gave it.
        forced: Option<(Suppliers, u64)>,
    },
    /// A merge of facts whose places have been reserved. Unless it is forced, a replica that has no room for it says `Room`.
    Claim {
        #[serde(borrow)]
        facts: FactsRef<'a>,
        /// The nonce of the founding under which the places were granted. After any other, the answer is `Outdated`.
        founding: u64,
        suppliers: Option<Suppliers>,
    },
    /// Asks whether these facts are reserved or stored, so that they may be promoted, and stores nothing. It is answered as a
    /// `Reserve` is. A replica that lacks some says `Full` if its key is, and otherwise `Frozen`.
    HasReserved {
        #[serde(borrow)]
        facts: FactsRef<'a>,
        limit: usize,
    },
    /// A read that no freeze holds up, for a check that does not wait for a thaw. Its facts are counted, and never shown.
    Peek,
    /// A `SealDecision` that seals the facts which have this [digest](Nomination::digest), and is answered as that is. A
    /// replica that would take the seal, but has other facts, says `Differs` and changes nothing.
    SealByDigest {
        digest: [u8; 16],
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// An operator's merge into a state with no limit. A replica whose shard is not held says `Outdated`, and changes nothing.
    MergeIfHeld {
        #[serde(borrow)]
        facts: FactsRef<'a>,
    },
}

/// How many facts a replica has in a key, and how many paths a merge would add to those.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    pub facts: u32,
    pub new: u32,
}

/// The incarnation of each replica from which the facts of a forced write come, and `NONE` for the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Suppliers {
    pub incarnations: Incarnations,
    /// The receiver's [era](crate::eras), as the sender had heard of it before it asked the suppliers.
    pub era: u32,
}

impl ToReplica<'_> {
    /// Whether the answer would be wrong at a replica that had forgotten the key's seal or erasure.
    pub fn shows_or_adds_facts(&self) -> bool {
        use ToReplica::*;
        match self {
            Merge { .. } | Check { .. } | Read | Peek | Fence { .. } => true,
            Reserve { .. } | Claim { .. } | HasReserved { .. } | MergeIfHeld { .. } => true,
            Watch { .. } | Subscribe { .. } => false,
            WriteBack { .. } | SealDecision { .. } | SealByDigest { .. } | WriteSealBack { .. } => false,
        }
    }

    /// On whose word this is, if it is a forced write.
    pub fn suppliers(&mut self) -> Option<&mut Suppliers> {
        match self {
            ToReplica::Merge { suppliers, .. } | ToReplica::Claim { suppliers, .. } => suppliers.as_mut(),
            ToReplica::Reserve { forced, .. } => forced.as_mut().map(|it| &mut it.0),
            ToReplica::WriteBack { suppliers, .. } | ToReplica::WriteSealBack { suppliers, .. } => Some(suppliers),
            _ => None,
        }
    }

    /// Whether this is a forced write from a replica that has since lost its data, or may have, as the receiver's era
    /// shows. Its successor may lack the facts, and
    /// so may have said that the key is too full for them, or have given their place to others. A seal
    /// may be from another history, and would erase what has been acknowledged since.
    ///
    /// Or whether it is a fence from before a majority of the incarnations ended, as they do in a forced recovery. That may
    /// have forgotten the same fence, and its commit must not be let in now.
    pub fn is_outdated(&self, known: &Incarnations, era: u32) -> bool {
        if let ToReplica::Fence { heard, .. } = self {
            let ended = heard.iter().zip(known).filter(|(heard, known)| heard < known).count();
            return ended > known.iter().filter(|&&it| it != Incarnation::NONE).count() / 2;
        }
        let Some(&mut suppliers) = { *self }.suppliers() else { return false };
        let mut supplying = suppliers.incarnations.iter().zip(known).filter(|it| *it.0 != Incarnation::NONE);
        let is_later_era = suppliers.era != era && !planted(Bug::EndedIncarnationKeepsItsVote);
        supplying.any(|(supplier, known)| supplier < known || is_later_era)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FromReplica<'a> {
    Stored(Phase),
    /// The key has no room. Nor has it at the peers in this mask of replica indexes, for which the sender vouches.
    Full(Phase, u8),
    /// The answer to a merge that has only better values for a key that is past its limit: nothing is stored until they
    /// are forced.
    Room(Phase),
    /// The forced write, the fence, the claim or the reopening was refused, because incarnations or a founding that it names have ended.
    Outdated,
    /// The replica cannot take part until the key thaws, or its reservations have become facts, and will say `Changed` then.
    Frozen(Phase),
    /// The request has arrived, and need not be resent until its lease ends. A watch's replica will say `Changed`, and
    /// a workflow's leader will give its outcome.
    Waiting,
    Changed,
    Facts(Phase, #[serde(borrow)] FactsRef<'a>),
    /// The key is sealed with these facts and this payload, which may say that it is gone.
    Final(#[serde(borrow)] FactsRef<'a>, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The facts have their places, under the shard's founding with this nonce.
    Reserved {
        phase: Phase,
        is_full: bool,
        /// Whether these may be copied on the sender's word. Otherwise the places are taken by other values.
        has_values: bool,
        founding: u64,
    },
    /// The answer to a check of facts that fit, or that the replica has already. It waits for no sync, since a count that
    /// is too high lets nothing in.
    Counted(Phase, Count),
    /// The replica needs the sealed value itself. This is no vote.
    Differs,
    /// The request has arrived, and waits for the disk. It needs no credits meanwhile, but may be dropped. This is no vote.
    Fetching,
}
