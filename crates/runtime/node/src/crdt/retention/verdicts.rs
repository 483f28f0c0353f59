//! What a replica does with *verdicts*: its copies of the markers by which groups remember erasures and seals.
//!
//! A marker has only a digest of its key, and the replica may never have had that key. So it keeps the verdict for good, as
//! it does a tombstone, and looks for one whenever a key is new to it. That needs no message.

use crate::FencingToken;
use crate::crdt::{Replica, Source, StoredValue};
use crate::sim_hooks::covered;
use crate::storage::Disk;
use crate::storage::key::{Key, Space, in_space, partition_of, split};
use crate::stored::{GONE, Name, Phase, SealPayload};

#[derive(Clone, Copy)]
pub enum Fate {
    Erased,
    Sealed,
}

/// The verdict that stands for the marker of this key of a group.
fn verdict_on(disk: &Disk, name: &[u8]) -> Key {
    in_space(Space::Lattice, &Name::marker_of(disk.keys, name))
}

/// The verdict which says that a lattice's stored key has been sealed.
pub fn verdict_of_seal(disk: &Disk, stored: &[u8]) -> Key {
    let (table, key) = split(Space::Lattice, stored).expect("it is a lattice's key");
    verdict_on(disk, &Name::Sealed(partition_of(stored), &key.into()).key(disk, table))
}

/// The verdict which says that a key expires if it is still frozen under this token. It comes with the verdict of a `seal`,
/// which is for the replicas that have forgotten that fence.
pub fn verdict_of_fence(seal: &[u8], token: FencingToken) -> Key {
    let mut verdict = Key::from_slice(seal);
    verdict.iter_mut().rev().zip(token.0.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    verdict
}

/// What becomes of a key that has the verdict of a seal. `is_condemned` says whether a fence is one that ends in its expiry.
pub(super) fn fate_of_sealed(disk: &Disk, key: &[u8], is_condemned: impl Fn(FencingToken) -> bool) -> Fate {
    let token = StoredValue::decode(&disk.cache.get_uncached(key)).phase.freezing_token();
    if token.is_some_and(is_condemned) { Fate::Erased } else { Fate::Sealed }
}

impl Replica {
    /// The verdicts that there can be on a lattice's key, the graver first.
    pub fn possible_verdicts(&self, disk: &Disk, stored: &[u8]) -> impl Iterator<Item = (Key, Fate)> + use<> {
        let of_key = |(table, key)| {
            let state = self.audit.state_with_verdicts(table)?;
            let erased = state
                .is_erasable
                .then(|| (verdict_on(disk, &Name::Erased(state.decider, key).key(disk, 0)), Fate::Erased));
            Some(erased.into_iter().chain([(verdict_of_seal(disk, stored), Fate::Sealed)]))
        };
        split(Space::Lattice, stored).and_then(of_key).into_iter().flatten()
    }

    pub(in crate::crdt) fn obey_verdicts(&mut self, disk: &mut Disk, key: &[u8]) {
        let has = |verdict: &Key| *disk.cache.get_uncached(verdict) == *GONE;
        let fate = match self.possible_verdicts(disk, key).find(|(verdict, _)| has(verdict)) {
            Some((seal, Fate::Sealed)) => fate_of_sealed(disk, key, |token| has(&verdict_of_fence(&seal, token))),
            Some((_, fate)) => fate,
            None => return,
        };
        self.impose(disk, key, fate);
    }

    pub(in crate::crdt) fn impose(&mut self, disk: &mut Disk, key: &[u8], fate: Fate) {
        let payload = match fate {
            Fate::Erased => &[],
            Fate::Sealed => SealPayload::WITHOUT_NOTE,
        };
        covered("verdict obeyed");
        self.merge(disk, key, StoredValue { phase: Phase::SEALED, payload, facts: Default::default() }, Source::Repair);
    }
}
