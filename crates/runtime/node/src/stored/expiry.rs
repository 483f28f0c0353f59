//! What is stored so that data can expire: stamps while it lives, and tombstones and markers for good afterwards.

use serde::{Deserialize, Serialize};

use super::key::{Key, Space, assemble, hash_of};
use crate::bytes::{encode, put, try_decode, undecodable};
use crate::{Bytes, FencingToken, Micros, RoleId, SECOND, StepId, TableId, Time};

/// What a lifetime is of. A data folder names its guards by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Expiring {
    /// A lattice's open keys, or ordered values, from their last change.
    IdleKeys(TableId),
    SealedKeys(TableId),
    /// The answers of the `once` at this step.
    Answers(StepId),
    /// What is left in the nodes' files of a key that was erased at this role. Unlike the others, it may go sooner.
    ErasedBytes(RoleId),
}

/// When something last changed, in whole seconds of the count that belongs to its data: a replica's sure time for a
/// lattice, and a group's elapsed time for the rest. It is negative if the thing is older than that count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub i32);

/// How a stamp begins in the store. No lattice's value does, since that begins with a number in its shortest form.
const MARK: [u8; 2] = [0x81, 0];

impl Stamp {
    /// The length of a stamp that comes before a lattice's value.
    pub const BYTES: usize = MARK.len() + size_of::<i32>();

    /// The stamp of something that has this `age` when the count is at `now`. It is rounded towards the young.
    pub fn of_age(age: Micros, now: Micros) -> Stamp {
        let seconds = now.div_ceil(SECOND) as i64 - (age / SECOND) as i64;
        Stamp(seconds.clamp(i32::MIN.into(), i32::MAX.into()) as i32)
    }

    pub fn at(now: Micros) -> Stamp {
        Stamp::of_age(0, now)
    }

    pub fn age(self, now: Micros) -> Micros {
        (now as i64 - i64::from(self.0) * SECOND as i64).max(0) as Micros
    }

    pub fn encode(self) -> [u8; Stamp::BYTES] {
        let [a, b, c, d] = self.0.to_be_bytes();
        [MARK[0], MARK[1], a, b, c, d]
    }

    /// Splits what the store has under a key into its stamp, if it has one, and its value or its [head](super::parts).
    /// Replicas differ in their stamps, so no digest covers one, and no message carries one.
    pub fn split<'a>(key: &[u8], stored: &'a [u8]) -> (Option<Stamp>, &'a [u8]) {
        let stamped = stored.strip_prefix(&MARK).filter(|_| key[0] == Space::Lattice as u8);
        match stamped.and_then(|rest| rest.split_first_chunk()) {
            Some((seconds, value)) => (Some(Stamp(i32::from_be_bytes(*seconds))), value),
            None => (None, stored),
        }
    }
}

/// The stored value of a lattice's key that is *gone*: a seal with no payload and no facts. The store has it only under
/// the key's [tombstone](super::key::Keys::tombstone).
pub const GONE: &[u8] = &[0, 0];

/// What a group stores under [`Name::Marker`](super::Name::Marker), in place of a key that names the program's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marker {
    /// The answer or the ordered value has expired; or only the name of a bar has gone, and the bar stands.
    Gone,
    /// This says what [`Name::Sealed`](super::Name::Sealed) does, of a key whose name must not outlive it.
    Sealed,
    /// What [`Marker::Expiring`] was up to format 25. The key may have been in use since a forced recovery forgot the fence, so
    /// no audit acts on it.
    Condemned(FencingToken),
    /// What [`Marker::Erased`] was up to format 23. It took the key only from the states that were erasable then, and others
    /// may have acknowledged facts of it since. So no audit acts on it.
    ErasedInNamedStates([u8; 8]),
    /// A role's key is gone from every state that is or becomes erasable. So is every answer at it, but for that of the request
    /// that erased it, whose name has this digest. Since format 27 this only spares the answer of a later eraser.
    Erased([u8; 8]),
    /// A lattice's open key has expired. These are the hash and the name of its tombstone.
    Expired([u8; 4], [u8; 8]),
    /// The group has decided that the key goes, while it was frozen under this token. A majority of the key's replicas may
    /// not know that yet.
    Expiring(FencingToken),
    /// A [`Marker::ErasedInNamedStates`] of which an operator has accepted that it reaches no further state.
    ErasedAndSpared([u8; 8]),
    /// A [`Marker::Erased`], with the time of its shard's clocks in seconds since 1970.
    ErasedAt([u8; 8], u64),
}

/// An erasure that seems to be further in the future has an unknown age.
const MOST_SECONDS_AHEAD: u64 = 60;

impl Marker {
    /// The token of the fence under which the key is to expire, if it is.
    pub fn condemning_token(self) -> Option<FencingToken> {
        if let Marker::Condemned(token) | Marker::Expiring(token) = self { Some(token) } else { None }
    }

    /// The digest of the answer that this spares, if it is an erasure.
    pub fn eraser(self) -> Option<[u8; 8]> {
        use Marker::{Erased, ErasedAndSpared, ErasedAt, ErasedInNamedStates};
        if let Erased(digest) | ErasedAt(digest, _) | ErasedInNamedStates(digest) | ErasedAndSpared(digest) = self {
            Some(digest)
        } else {
            None
        }
    }

    /// How long ago this erasure was, unless it has no time or the clocks have gone back since.
    pub fn age(self, now: Time) -> Option<Micros> {
        let Marker::ErasedAt(_, seconds) = self else { return None };
        // The replicas' clocks differ a little.
        (seconds <= now.0 / SECOND + MOST_SECONDS_AHEAD).then(|| now.since(Time(seconds * SECOND)))
    }

    /// The marker of the expiry that has left this tombstone.
    pub fn of_tombstone(tombstone: &[u8]) -> Marker {
        Marker::Expired(hash_of(tombstone).to_be_bytes(), *tombstone.last_chunk().expect("a tombstone has a name"))
    }

    pub fn tombstone(self) -> Option<Key> {
        let Marker::Expired(hash, name) = self else { return None };
        Some(assemble(Space::Lattice, u32::from_be_bytes(hash), 0, &name))
    }
}

/// How far a group's [sweep](crate::storage::Sweep) had got when its leader last saved that.
#[derive(Clone, Serialize, Deserialize)]
pub struct SweepProgress {
    /// The time of the shard's clocks.
    pub saved_at: Time,
    /// An heir has none.
    pub next_hash: Option<u64>,
    /// For some earlier moments, how many hashes the sweep had looked at since each, and its age. The first is a round ago, or
    /// the beginning.
    pub marks: Vec<(u64, Micros)>,
}

impl SweepProgress {
    /// An heir's hashes are not those of any one source, so it owes a whole round from the earliest of their times.
    pub fn of_heir<'a>(sources: impl Iterator<Item = &'a SweepProgress>) -> Option<SweepProgress> {
        let complete_since = |it: &SweepProgress| Some(Time(it.saved_at.0.saturating_sub(it.marks.first()?.1)));
        Some(SweepProgress {
            saved_at: sources.filter_map(complete_since).min()?,
            next_hash: None,
            marks: vec![(0, 0)],
        })
    }
}

/// What is stored under [`Name::Value`](super::Name::Value) for an ordered state.
pub struct OrderedValue {
    pub value: Bytes,
    /// This follows the value, and takes no bytes if there is none.
    pub stamp: Option<Stamp>,
}

impl OrderedValue {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = encode(&self.value);
        self.stamp.iter().for_each(|stamp| put(&mut out, stamp));
        out
    }

    pub fn try_decode(bytes: &[u8]) -> Option<OrderedValue> {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some(OrderedValue { value, stamp: if rest.is_empty() { None } else { Some(try_decode(rest)?) } })
    }

    pub fn decode(bytes: &[u8]) -> OrderedValue {
        OrderedValue::try_decode(bytes).unwrap_or_else(|| undecodable("an ordered value"))
    }
}
