//! The full keys that a peer may lack, because it was away while they filled.
//!
//! Such a peer is *behind*. It would find room in those keys, and a fact that it has stored can no longer be refused. So
//! each packet's header names it, and callers then [check for room](crate::caller) before they merge. This is only a hint,
//! which is not stored: the bound on a key's size does not rest on it.
//!
//! Several facts can lack room in a key that is not full. For them, headers name any peer that may have missed something
//! while it was away. That peer is *lagging*.

use std::collections::BTreeSet;

#[derive(Default)]
pub struct Missed {
    has_served: bool,
    is_away: bool,
    /// The buckets that were unconfirmed when the peer came back, and still are.
    buckets: BTreeSet<u32>,
    /// The buckets in which a key has changed at its size limit since the peer last agreed on them.
    filled: BTreeSet<u32>,
}

impl Missed {
    /// Notes how the peer is, given the buckets that it is not known to have. One that has yet to serve for the first time,
    /// as in a shard that has just been founded, is away only if callers may be leaving it out.
    pub fn follow(&mut self, is_serving: bool, is_left_out: bool, unconfirmed: impl Iterator<Item = u32>) {
        self.has_served |= is_serving;
        let is_away = is_left_out || self.has_served && !is_serving;
        if std::mem::replace(&mut self.is_away, is_away) && !is_away {
            self.buckets.extend(unconfirmed);
        }
    }

    pub fn note_filled(&mut self, bucket: u32) {
        self.filled.insert(bucket);
    }

    /// Notes that the peer has all that this replica had in a bucket since the peer came back. It `is_level` if it has every
    /// full key there too.
    pub fn note_received(&mut self, bucket: u32, is_level: bool) {
        self.buckets.remove(&bucket);
        if is_level {
            self.filled.remove(&bucket);
        }
    }

    pub fn may_have_anything(&self) -> bool {
        self.is_away || !self.buckets.is_empty()
    }

    pub fn has_a_full_key(&self) -> bool {
        if self.is_away { !self.filled.is_empty() } else { !self.filled.is_disjoint(&self.buckets) }
    }
}
