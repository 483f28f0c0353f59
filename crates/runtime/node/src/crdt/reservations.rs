//! The places under a size limit that workflows have reserved for facts which they have yet to send.
//!
//! A key's *reservations* are those facts. They are stored as a value of their own, with the key's hash. So anti-entropy,
//! catching up and vetting treat them like any facts, and they are durable whenever the key is. No read, seal or rule sees
//! them. A place is *taken* if the key has a fact or a reservation for its path, and a replica admits neither past the limit.
//!
//! Only facts make a key *full*. A request that lacks room because of reservations alone waits, and the replica *promotes*
//! them to facts, so that nobody depends on the workflows' shards. `caller/quorum/reserving.rs` says why it may.

use std::collections::VecDeque;

use super::places::Places;
use super::{MergeResult, Replica, Source, StoredValue};
use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Key, Space, split, under_table};
use crate::storage::{Disk, Meta};
use crate::wire::{FromReplica, Phase};
use crate::{Bytes, Facts, FactsRef, TableId};

/// A further promotion cancels the oldest. That begins again when a request that waits for it is sent again.
const MAX_PROMOTIONS: usize = 256;

pub struct Reservations {
    /// The id under which they are stored, which is the first that no state has.
    table: TableId,
    /// Whether any key here has ever had one. Most programs make none, and need not look.
    are_in_use: bool,
    /// The nonce of the shard's founding, which is part of their stored keys. So a forced recovery voids them all: the
    /// replicas that refused one may be gone.
    pub founding: u64,
    /// The key at which a request has just been told to wait, with its reservations that are not facts yet.
    in_the_way: Option<(Key, Facts)>,
    /// The promotions that are under way, oldest first, each with a hash of its key.
    promotions: VecDeque<(u64, RpcId)>,
}

impl Reservations {
    pub(super) fn recover(env: &Env, disk: &Disk) -> Reservations {
        Reservations {
            table: (0..).find(|&id| env.table(id).is_none()).expect("there are more ids than states"),
            are_in_use: disk.meta(Meta::HasReservations).unwrap_or_default(),
            founding: 0,
            in_the_way: None,
            promotions: VecDeque::new(),
        }
    }

    pub(super) fn checkpoint(&self) -> Option<(Bytes, Bytes)> {
        self.are_in_use.then(|| Meta::HasReservations.entry(&true))
    }

    /// Notes that the value under this stored key has changed.
    pub(super) fn changed(&mut self, key: &[u8]) {
        self.are_in_use |= self.are_stored_at(key);
    }

    pub(super) fn are_stored_at(&self, key: &[u8]) -> bool {
        split(Space::Lattice, key).is_some_and(|(table, _)| table == self.table)
    }

    /// The stored key of a key's reservations, unless it cannot have any.
    pub fn key_if_in_use(&self, key: &[u8]) -> Option<Key> {
        self.are_in_use.then(|| self.key_of(key))
    }

    fn key_of(&self, key: &[u8]) -> Key {
        let mut stored = under_table(self.table, key);
        stored.extend(self.founding.to_be_bytes());
        stored
    }

    /// Begins to promote the reservations for which a request has just been told to wait, unless that is under way.
    pub fn promote(&mut self, env: &mut Env, disk: &Disk, caller: &mut Caller) {
        let Some((key, pending)) = self.in_the_way.take().filter(|_| !planted(Bug::NoPromotion)) else { return };
        let number = disk.keys.digest(&key, &[0]);
        if self.promotions.iter().any(|it| it.0 == number) {
            return;
        }
        if self.promotions.len() == MAX_PROMOTIONS {
            self.promotions.pop_front().into_iter().for_each(|(_, rpc)| caller.cancel(env, rpc));
        }
        let (table, name) = split(Space::Lattice, &key).expect("only a lattice has reservations");
        let work = Work::promote(env, table, name.into(), pending);
        self.promotions.push_back((number, caller.begin(env, Owner::Promotion(number), work)));
    }

    pub fn end_promotion(&mut self, number: u64) {
        self.promotions.retain(|it| it.0 != number);
    }

    /// Must be called before the shard is founded again, or a promotion would reserve its facts afresh.
    pub fn cancel_promotions(&mut self, env: &mut Env, caller: &mut Caller) {
        self.promotions.drain(..).for_each(|(_, rpc)| caller.cancel(env, rpc));
    }
}

impl Replica {
    /// Reserves places for `facts`, if there are any left or the request `is_forced`, and gives the reply. A frozen key does
    /// so too, since its facts stay as they are.
    pub(super) fn reserve(
        &mut self,
        disk: &mut Disk,
        key: &[u8],
        facts: FactsRef,
        limit: usize,
        is_forced: bool,
    ) -> FromReplica<'static> {
        let phase = StoredValue::decode(disk.cache.get(key)).phase;
        if phase == Phase::SEALED {
            return FromReplica::Stored(phase);
        }
        let places = self.places(disk, key, facts);
        let is_full = places.facts >= limit;
        if is_forced || places.fit(limit) {
            if places.new_facts > 0 {
                let reserved = StoredValue { facts, ..StoredValue::default() };
                self.merge(disk, &self.reservations.key_of(key), reserved, Source::Repair);
            }
            return if is_full { FromReplica::Stored(phase) } else { FromReplica::Room(phase) };
        }
        if is_full && phase.is_open() {
            return FromReplica::Full(phase, 0);
        }
        self.note_in_the_way(disk, key, places.pending);
        FromReplica::Frozen(phase)
    }

    /// What becomes of a merge that is not forced, if reservations make a difference to it. One that `is_claim` is from a
    /// workflow that has reserved its place.
    pub(super) fn meet_reservations(
        &mut self,
        disk: &mut Disk,
        key: &[u8],
        facts: FactsRef,
        limit: usize,
        is_claim: bool,
    ) -> Option<MergeResult> {
        self.reservations.key_if_in_use(key).filter(|it| !disk.cache.get(it).is_empty())?;
        let places = self.places(disk, key, facts);
        if places.facts + places.new_facts > limit {
            return (is_claim && places.new_facts > 0 && places.newly_taken == 0).then_some(MergeResult::MustBeForced);
        }
        if places.fit(limit) || planted(Bug::MergeIgnoresReservations) {
            return None;
        }
        self.note_in_the_way(disk, key, places.pending);
        Some(MergeResult::PlacesAreReserved)
    }

    /// Has the key's `pending` reservations promoted, unless it could take no facts now.
    fn note_in_the_way(&mut self, disk: &mut Disk, key: &[u8], pending: Facts) {
        if StoredValue::decode(disk.cache.get(key)).phase.is_open() {
            covered("waited for a reserved place");
            self.reservations.in_the_way = Some((key.into(), pending));
        }
    }

    fn places(&mut self, disk: &mut Disk, key: &[u8], new: FactsRef) -> Places {
        Places::of(&mut self.large, &mut disk.cache, [key, &self.reservations.key_of(key)], new, self.large_bytes)
    }
}
