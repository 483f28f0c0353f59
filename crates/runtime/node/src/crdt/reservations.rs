//! The places under a size limit that workflows have reserved for facts which they have yet to send.
//!
//! A key's *reservations* are those facts. They are stored as a value of their own, with the key's hash. So anti-entropy,
//! catching up and vetting treat them like any facts, and they are durable whenever the key is. No read, seal or rule sees
//! them. A place is *taken* if the key has a fact or a reservation for its path, and a replica admits neither past the limit.
//!
//! Only facts make a key *full*. A request that lacks room because of reservations alone waits, and the replica *promotes*
//! them to facts, so that nobody depends on the workflows' shards. `caller/quorum/reserving.rs` says why it may.
//!
//! That rests on a full key staying full, which a raised limit would undo. So each request names the limit by which it is judged,
//! and a key has separate reservations for each limit. Those under another limit take no place, and are not promoted for it.

use std::collections::VecDeque;

use super::places::Places;
use super::{MergeResult, Replica, Source, StoredValue};
use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::Env;
use crate::lineage;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Key, Space, split, under_table};
use crate::storage::{Disk, Meta};
use crate::wire::{FromReplica, Phase, ToReplica};
use crate::{Bytes, Facts, FactsRef, TableId};

/// A further promotion cancels the oldest. That begins again when a request that waits for it is sent again.
const MAX_PROMOTIONS: usize = 256;

pub struct Reservations {
    /// The id under which they are stored, which is the first that no state has.
    pub(super) table: TableId,
    /// Whether any key here has ever had one. Most programs make none, and need not look.
    are_in_use: bool,
    /// The nonce of the shard's founding, which is part of their stored keys. So a forced recovery voids them all: the
    /// replicas that refused one may be gone.
    pub founding: u64,
    /// If the shard is an heir, the nonce with which it began, and those that its partitions had in its sources.
    inherited: (Option<u64>, Vec<(crate::Partition, u64)>),
    /// The key at which a request has just been told to wait, after its hash, and before the limit and its reservations.
    in_the_way: Option<(u64, Key, usize, Facts)>,
    /// The promotions that are under way, oldest first, each with a hash of its key.
    promotions: VecDeque<(u64, RpcId)>,
}

impl Reservations {
    pub(super) fn recover(env: &Env, disk: &Disk) -> Reservations {
        let (layout, (shard, _)) = (&env.config.layout, env.shard_and_index(env.config.node).expect("it is a replica"));
        Reservations {
            table: (0..).find(|&id| env.table(id).is_none()).expect("there are more ids than states"),
            are_in_use: disk.meta(Meta::HasReservations).unwrap_or_default(),
            founding: 0,
            inherited: (lineage::first_founding(layout, shard), lineage::inherited_foundings(layout, shard)),
            in_the_way: None,
            promotions: VecDeque::new(),
        }
    }

    pub(super) fn checkpoint(&self) -> Option<(Bytes, Bytes)> {
        self.are_in_use.then(|| Meta::HasReservations.entry(&true))
    }

    pub(super) fn are_in_use(&self) -> bool {
        self.are_in_use
    }

    /// Notes that the value under this stored key has changed.
    pub(super) fn changed(&mut self, key: &[u8]) {
        self.are_in_use |= self.are_stored_at(key);
    }

    pub(super) fn are_stored_at(&self, key: &[u8]) -> bool {
        split(Space::Lattice, key).is_some_and(|(table, _)| table == self.table)
    }

    /// The stored key of a key's reservations, unless it cannot have any.
    pub fn key_if_in_use(&self, key: &[u8], limit: usize) -> Option<Key> {
        self.are_in_use.then(|| self.key_of(key, limit))
    }

    /// The nonce under which a stored key has its reservations. A recut does not change it.
    pub(super) fn founding_at(&self, key: &[u8]) -> u64 {
        let ((first, runs), partition) = (&self.inherited, crate::storage::key::partition_of(key));
        let run = runs.iter().rfind(|run| run.0 <= partition).filter(|_| *first == Some(self.founding));
        run.map_or(self.founding, |run| run.1)
    }

    /// Before format 23 the limit was not mixed in. Those reservations may have been refused under any limit, and so are void.
    fn key_of(&self, key: &[u8], limit: usize) -> Key {
        let mut stored = under_table(self.table, key);
        stored.extend((self.founding_at(key) ^ limit as u64).to_be_bytes());
        stored
    }

    /// The key whose reservations are stored under this one, under any founding, if this is such a place.
    pub fn owner_of(&self, stored: &[u8]) -> Option<Key> {
        let (_, rest) = split(Space::Lattice, stored).filter(|(table, _)| *table == self.table)?;
        let (table_and_name, _founding) = rest.split_last_chunk::<8>()?;
        let space_and_hash = &stored[..stored.len() - rest.len() - size_of::<TableId>()];
        (table_and_name.len() >= size_of::<TableId>()).then(|| Key::from_vec([space_and_hash, table_and_name].concat()))
    }

    /// The key whose reservations are stored under this one, and their limit, unless it has none or they are void. Nonces are
    /// random, so another founding's gives no possible limit.
    pub(super) fn key_reserved_at(&self, disk: &Disk, stored: &[u8]) -> Option<(Key, usize)> {
        let (_, rest) = split(Space::Lattice, stored).filter(|(table, _)| *table == self.table)?;
        let (table_and_name, mixed) = rest.split_last_chunk()?;
        let limit = u32::try_from(u64::from_be_bytes(*mixed) ^ self.founding_at(stored)).ok().filter(|&it| it > 0)?;
        let (table, name) = table_and_name.split_first_chunk()?;
        Some((disk.keys.lattice(TableId::from_be_bytes(*table), name), limit as usize))
    }

    /// Begins to promote the reservations for which a request has just been told to wait.
    pub fn promote(&mut self, env: &mut Env, caller: &mut Caller) {
        let Some((number, key, limit, reserved)) = self.in_the_way.take().filter(|_| !planted(Bug::NoPromotion)) else {
            return;
        };
        if self.promotions.len() == MAX_PROMOTIONS {
            self.promotions.pop_front().into_iter().for_each(|(_, rpc)| caller.cancel(env, rpc));
        }
        let (table, name) = split(Space::Lattice, &key).expect("only a lattice has reservations");
        let work = Work::promote(env, table, name.into(), reserved, limit);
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
    /// Answers a `Reserve` or a `HasReserved` of `facts`. A frozen key reserves places too, since its facts stay as they are.
    pub(super) fn reserve(
        &mut self,
        disk: &mut Disk,
        key: &[u8],
        facts: FactsRef,
        limit: usize,
        request: ToReplica,
    ) -> FromReplica<'static> {
        let (phase, founding) = (StoredValue::decode(disk.cache.get(key)).phase, self.reservations.founding_at(key));
        if phase == Phase::SEALED {
            return FromReplica::Reserved { phase, is_full: true, has_values: true, founding };
        }
        let places = self.places(disk, key, facts, limit);
        let (is_full, has_room) = (places.facts >= limit, places.facts + places.new_facts <= limit);
        let stores = match request {
            ToReplica::Reserve { forced: Some(_), .. } => true,
            // Without room, this may be a late copy of one that was refused before others brought its paths.
            ToReplica::Reserve { .. } => has_room && places.fit(limit),
            _ => false,
        };
        if stores && places.new_facts > 0 {
            let reserved = StoredValue { facts, ..StoredValue::default() };
            self.merge(disk, &self.reservations.key_of(key, limit), reserved, Source::Repair);
        }
        // Others may have brought the paths of facts that were refused, whose values must then not spread on this replica's
        // word. One fact that was refused has a full majority against it, which stops every promotion.
        let is_reserve = matches!(request, ToReplica::Reserve { .. });
        let is_one_fact = is_reserve && facts.iter().nth(1).is_none();
        let has_values = stores || places.newly_taken == 0 && (is_one_fact || self.holds(disk, key, facts, limit));
        if has_values || is_reserve && places.newly_taken == 0 {
            return FromReplica::Reserved { phase, is_full, has_values, founding };
        }
        match request {
            _ if is_full && phase.is_open() => return FromReplica::Full(phase, self.peers_as_full(disk, key)),
            _ if !is_reserve => {}
            _ if !has_room && phase.is_open() => return FromReplica::Full(phase, 0),
            _ => self.note_in_the_way(disk, key, limit),
        }
        FromReplica::Frozen(phase)
    }

    /// What becomes of a merge that is not forced, if reservations make a difference to it. One that `is_claim` is from a
    /// workflow that has reserved its places, perhaps under another limit.
    pub(super) fn meet_reservations(
        &mut self,
        disk: &mut Disk,
        key: &[u8],
        facts: FactsRef,
        limit: usize,
        is_claim: bool,
    ) -> Option<MergeResult> {
        if !is_claim {
            self.reservations.key_if_in_use(key, limit).filter(|it| !disk.cache.get(it).is_empty())?;
        }
        let places = self.places(disk, key, facts, limit);
        if places.facts + places.new_facts > limit {
            return (is_claim && places.new_facts > 0).then_some(MergeResult::MustBeForced);
        }
        if places.fit(limit) || planted(Bug::MergeIgnoresReservations) {
            return None;
        }
        self.note_in_the_way(disk, key, limit);
        Some(MergeResult::PlacesAreReserved)
    }

    /// Has the key's reservations promoted, unless that is under way, or it could take no facts now. That includes those
    /// that are facts here already, since the facts of one merge must reach the other replicas together.
    fn note_in_the_way(&mut self, disk: &mut Disk, key: &[u8], limit: usize) {
        if !StoredValue::decode(disk.cache.get(key)).phase.is_open() {
            return;
        }
        covered("waited for a reserved place");
        let number = disk.keys.digest(key, &[0]) ^ limit as u64;
        if self.reservations.promotions.iter().all(|it| it.0 != number) {
            let reserved = self.reserved(disk, key, limit);
            self.reservations.in_the_way = Some((number, key.into(), limit, reserved));
        }
    }

    /// Whether these reservations can no longer change the key: it has them as facts, or is full or sealed. Until a promotion
    /// has ended, its facts may be on too few replicas for every read to see them.
    pub(super) fn is_settled(&mut self, disk: &mut Disk, key: &[u8], limit: usize, reserved: &Facts) -> bool {
        let number = disk.keys.digest(key, &[0]) ^ limit as u64;
        self.large.write_back(&mut disk.cache, key);
        let StoredValue { phase, facts, .. } = StoredValue::decode(disk.cache.get(key));
        let is_full = self.limit_at(key).is_none() || facts.iter().count() >= limit;
        (phase == Phase::SEALED || is_full || facts.covers(reserved.view(), self.orders.at(key)))
            && self.reservations.promotions.iter().all(|it| it.0 != number)
    }

    /// Promotes the key's reservations as soon as it is open and there is room. Returns false once `reserved` are settled.
    pub(super) fn promote_unless_settled(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        caller: &mut Caller,
        &(ref key, limit): &(Key, usize),
        reserved: &Facts,
    ) -> bool {
        // This shard's own forced recovery may have voided them since they were found.
        if self.is_settled(disk, key, limit, reserved)
            || !self.reserved(disk, key, limit).view().covers(reserved.view(), self.orders.at(key))
        {
            return false;
        }
        // The other half is for the requests that wait.
        if self.reservations.promotions.len() < MAX_PROMOTIONS / 2 {
            self.note_in_the_way(disk, key, limit);
            self.reservations.promote(env, caller);
        }
        true
    }

    /// Whether the key's facts and reservations have all of these values between them.
    fn holds(&mut self, disk: &mut Disk, key: &[u8], facts: FactsRef, limit: usize) -> bool {
        let reserved = self.reserved(disk, key, limit);
        self.large.write_back(&mut disk.cache, key);
        let order = self.orders.at(key);
        StoredValue::decode(disk.cache.get(key)).facts.union(reserved.view(), order).view().covers(facts, order)
    }

    pub(super) fn reserved(&mut self, disk: &mut Disk, key: &[u8], limit: usize) -> Facts {
        let key = self.reservations.key_of(key, limit);
        self.large.write_back(&mut disk.cache, &key);
        StoredValue::decode(disk.cache.get(&key)).facts.to_facts()
    }

    /// The stored key of the reservations that a request for this key is likeliest to need.
    pub fn key_of_reservations(&self, key: &[u8]) -> Option<Key> {
        self.reservations.key_if_in_use(key, self.limit_at(key)?)
    }

    fn places(&mut self, disk: &mut Disk, key: &[u8], new: FactsRef, limit: usize) -> Places {
        Places::of(
            &mut self.large,
            &mut disk.cache,
            [key, &self.reservations.key_of(key, limit)],
            new,
            self.large_bytes,
        )
    }
}
