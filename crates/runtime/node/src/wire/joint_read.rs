//! The messages of a joint read. [`crate::storage_node`] has its rule.

use serde::{Deserialize, Serialize};

use crate::bytes::encode;
use crate::last_seen::LastSeen;
use crate::{Facts, FactsRef, Outcome, TableId, Term};

/// A read of a lattice, and then one of a counter or an ordered value that has the same role and key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JointRead<'a> {
    /// The index of the key's group in its shard.
    pub group: u8,
    pub lattice: TableId,
    pub table: TableId,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
}

/// What was true of a follower at one moment after a joint read had begun.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub term: Term,
    /// That of its facts under the lattice's key.
    pub digest: [u8; 16],
    /// The leader's [era](crate::eras), and how far the leader's log was durable, as far as the follower had heard.
    #[serde(with = "postcard::fixint::le")]
    pub era: u32,
    pub heard: LastSeen,
}

impl JointRead<'_> {
    /// The outcomes of both reads as one, which counts as an answer with that much data.
    pub fn outcome(facts: Facts, second: &Outcome) -> Outcome {
        Outcome::Values(vec![Some(facts.view().bytes().into()), Some(encode(second).into())])
    }

    /// Undoes [`JointRead::outcome`]. Gives `None` for any other outcome.
    pub fn outcomes_in(outcome: &Outcome) -> Option<[Outcome; 2]> {
        let Outcome::Values(values) = outcome else { return None };
        let [Some(facts), Some(second)] = &values[..] else { return None };
        Some([Outcome::Facts(vec![FactsRef::checked(facts)?.to_facts()]), postcard::from_bytes(second).ok()?])
    }
}
