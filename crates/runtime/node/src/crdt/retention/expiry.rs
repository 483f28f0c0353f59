//! A replica's part in expiry: it stamps keys with its sure time, and sweeps for those that have been the same for long enough.
//!
//! A sealed key never changes, so any one replica may let it go. It then tells [the group that decides its seals](crate::leader).
//! An open key may be gaining a fact elsewhere, or be about to be sealed. So the replica only *nominates* it, and that group does the rest.
//! A nomination needs a majority, since a fact may have been on one replica for long before it could be acknowledged.

use std::collections::BTreeMap;

use crate::clocks::{Ageing, MOST_OVERCOUNTED};
use crate::crdt::{Replica, Source, StoredValue};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::key::{Key, Space, split};
use crate::storage::{Disk, Record, Slot, Sweep};
use crate::stored::parts::Head;
use crate::stored::{GONE, Stamp};
use crate::wire::{Entries, Message, Nomination, PeerMessage, Phase, Supporters};
use crate::{Expiring, GroupId, Micros, SECOND, TableId, TableKind, Time};

pub struct Expiry {
    /// This shard's lattices that expire, each with the lifetimes of its open keys and of its sealed ones.
    tables: Vec<(TableId, [Micros; 2])>,
    sweep: Option<Sweep>,
}

impl Expiry {
    pub(in crate::crdt) fn new(env: &mut Env, disk: &Disk) -> Expiry {
        let (shard, _) = env.shard_and_index(env.config.node).expect("a replica is in a shard");
        let tables = env.schema.tables.iter().filter(|table| matches!(table.kind, TableKind::Lattice { .. }));
        let tables = tables.filter(|table| env.config.layout.hosts(shard, table.role)).map(|table| table.id);
        let shortest_of = |table| env.lifetimes.shortest(|lifetime| lifetime.of.table() == Some(table));
        let shortest = tables.clone().filter_map(shortest_of).min();
        let tables = tables.filter(|&table| shortest_of(table).is_some());
        let tables = tables.map(|table| (table, lifetimes_of(env, table))).collect();
        Expiry { tables, sweep: shortest.map(|it| Sweep::new(env, Space::Lattice, disk.keys.hashes(), it)) }
    }

    /// Takes the durations that are now in force.
    pub fn follow_lifetimes(&mut self, env: &Env) {
        self.tables.iter_mut().for_each(|(table, lifetimes)| *lifetimes = lifetimes_of(env, *table));
    }

    /// The stamp for a key that changes now. One that is kept for ever has none, so that none is ever out of date.
    pub(in crate::crdt) fn fresh_stamp(&self, sure_time: Micros, key: &[u8]) -> Option<Stamp> {
        lifetimes_at(&self.tables, key).map(|_| Stamp::at(sure_time))
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.sweep.as_ref().map(|sweep| sweep.step_at)
    }
}

fn lifetimes_of(env: &Env, table: TableId) -> [Micros; 2] {
    [Expiring::IdleKeys(table), Expiring::SealedKeys(table)].map(|it| env.lifetimes.of(it).unwrap_or(Micros::MAX))
}

fn lifetimes_at(tables: &[(TableId, [Micros; 2])], key: &[u8]) -> Option<[Micros; 2]> {
    let (table, _) = split(Space::Lattice, key)?;
    tables.iter().find(|it| it.0 == table).map(|it| it.1)
}

/// The value may be the head of a long one, which does not show its phase.
fn ageing_of(tables: &[(TableId, [Micros; 2])], now: Micros, key: &[u8], stamp: Option<Stamp>, value: &[u8]) -> Ageing {
    let Some([open, sealed]) = lifetimes_at(tables, key).filter(|_| !value.is_empty() && value != GONE) else {
        return Ageing::Young;
    };
    let lifetime = match Head::decode(key, value).is_none().then(|| StoredValue::decode(value).phase) {
        None => open.min(sealed),
        Some(Phase::SEALED) => sealed,
        Some(phase) if phase.is_open() => open,
        Some(_) => Micros::MAX,
    };
    Ageing::of(stamp, lifetime, now)
}

impl Replica {
    /// Takes the sweep's next step, if that is due. Nothing expires while the shard is held, or its disk is behind.
    pub fn sweep_for_expiry(&mut self, env: &mut Env, disk: &mut Disk) {
        let (Expiry { tables, sweep }, now) = (&mut self.expiry, disk.sure_time);
        let Some(sweep) = sweep.as_mut().filter(|sweep| env.now >= sweep.step_at) else { return };
        if env.held.is_some() || disk.is_falling_behind() {
            return sweep.put_off(env.now);
        }
        let found =
            sweep.step(env.now, disk, |key, stamp, value| ageing_of(tables, now, key, stamp, value) != Ageing::Young);
        let (mut gone, mut nominations) = (Entries::new(), Vec::new());
        for key in &found {
            if disk.lacks_room_for(key, true) {
                continue;
            }
            self.large.write_back(&mut disk.cache, key);
            let slot = &mut Slot::of(key);
            let (stamp, value) = (disk.cache.stamp_at(slot), disk.cache.get_at(slot));
            match (ageing_of(&self.expiry.tables, now, key, stamp, value), StoredValue::decode(value)) {
                (Ageing::Young, _) => {}
                (Ageing::Unknown, _) => restamp(disk, key, Stamp::at(now)),
                (Ageing::Due, StoredValue { phase: Phase::SEALED, .. }) => {
                    covered("sealed key expired");
                    env.counts.expired_keys += 1;
                    self.bury(disk, key, Source::Repair);
                    gone.push((key[..].into(), GONE.into()));
                }
                (Ageing::Due, StoredValue { facts, .. }) => {
                    let (table, key) = split(Space::Lattice, key).expect("it is a lattice's key");
                    let digest = Nomination::digest(env.config.layout.seed, facts);
                    nominations.push((Nomination { table, key: key.into(), digest }, is_adopted(stamp)));
                }
            }
        }
        if !gone.is_empty() {
            tell_groups(env, &gone);
            tell_peers(env, gone);
        }
        support(env, Supporters::default(), nominations);
    }

    /// Supports those of its peers' nominations whose facts this replica has held for a lifetime too.
    pub fn second(&mut self, env: &mut Env, disk: &mut Disk, supporters: Supporters, keys: Vec<Nomination>) {
        let keys = keys.into_iter().filter_map(|nomination| {
            let Nomination { table, key, digest } = &nomination;
            let (key, now) = (disk.keys.lattice(*table, key), disk.sure_time);
            if env.held.is_some() || !disk.keys.owns(&key) || disk.lacks_room_for(&key, true) {
                return None;
            }
            self.large.write_back(&mut disk.cache, &key);
            let slot = &mut Slot::of(&key);
            let (stamp, value) = (disk.cache.stamp_at(slot), disk.cache.get_at(slot));
            let StoredValue { phase, facts, .. } = StoredValue::decode(value);
            let is_idle = phase.is_open()
                && ageing_of(&self.expiry.tables, now, &key, stamp, value) == Ageing::Due
                && Nomination::digest(env.config.layout.seed, facts) == *digest;
            is_idle.then(|| (nomination, is_adopted(stamp)))
        });
        let keys = keys.collect();
        support(env, supporters, keys);
    }

    /// The ages of these entries in whole seconds, for a peer that is catching up. They are 0 where none is known, and
    /// never too high. Without them, a key would stay for as long as each disk was replaced within its lifetime.
    pub(in crate::crdt) fn ages_of(&self, disk: &Disk, entries: &Entries) -> Vec<u32> {
        let age = |key: &[u8]| {
            let stamp = lifetimes_at(&self.expiry.tables, key).and_then(|_| disk.cache.stamp_uncached(key))?;
            Some((stamp.age(disk.sure_time).saturating_sub(MOST_OVERCOUNTED) / SECOND) as u32)
        };
        let entries = entries.iter().filter(|_| !self.expiry.tables.is_empty());
        entries.map(|(key, _)| age(key).unwrap_or(0)).collect()
    }

    /// Takes on a peer's age for each key that has just been merged, and is now the same as the peer's. That age may be
    /// early, so it is taken only if its stamp will show that it was adopted.
    pub(in crate::crdt) fn adopt_ages(&mut self, disk: &mut Disk, entries: &Entries, ages: &[u32]) {
        for ((key, value), &age) in entries.iter().zip(ages) {
            if age == 0
                || StoredValue::decode(value).phase != Phase::SEALED
                || lifetimes_at(&self.expiry.tables, key).is_none()
                || !disk.keys.owns(key)
            {
                continue;
            }
            self.large.write_back(&mut disk.cache, key);
            let (slot, theirs) = (&mut Slot::of(key), Stamp::of_age(Micros::from(age) * SECOND, disk.sure_time));
            if is_adopted(Some(theirs))
                && *disk.cache.get_at(slot) == value[..]
                && disk.cache.stamp_at(slot).is_none_or(|own| theirs < own)
            {
                covered("key's age adopted");
                restamp(disk, &Key::from_slice(key), theirs);
            }
        }
    }
}

fn restamp(disk: &mut Disk, key: &Key, stamp: Stamp) {
    disk.cache.restamp(key, Some(stamp));
    disk.log(&Record::Stamped { key, stamp });
}

/// This is not sent again, since anti-entropy brings a peer the tombstones.
fn tell_peers(env: &mut Env, gone: Entries) {
    let (own, layout) = (env.config.node, env.config.layout.clone());
    let (shard, _) = env.shard_and_index(own).expect("a replica is in a shard");
    let message = Message::from(PeerMessage::Repair { number: 0, entries: gone });
    let peers = layout.replicas(shard).iter().filter(|&&node| node != own);
    peers.for_each(|&node| env.outbox.send_durably(node, &message));
}

/// A group then keeps each tombstone, in case a forced recovery loses it. This is not sent again, so that expiry waits for no leader.
fn tell_groups(env: &mut Env, gone: &Entries) {
    let notices = gone.iter().map(|(stored, _)| {
        let (table, key) = split(Space::Lattice, stored).expect("it is a lattice's key");
        Nomination { table, key: key.into(), digest: Nomination::GONE }
    });
    let layout = env.config.layout.clone();
    for (group, keys) in by_group(env, notices) {
        let message = Message::Idle(group.index, keys);
        layout.replicas(group.shard).iter().for_each(|&node| env.outbox.send_durably(node, &message));
    }
}

/// Sorts these by the groups that decide on their keys. It leaves out the states that have no such role.
fn by_group(env: &Env, keys: impl IntoIterator<Item = Nomination>) -> BTreeMap<GroupId, Vec<Nomination>> {
    let mut by_group = BTreeMap::<_, Vec<_>>::new();
    for nomination in keys {
        if let Some(role) = env.known_table(nomination.table).sealed_at {
            by_group.entry(env.config.layout.group_of(role, &nomination.key)).or_default().push(nomination);
        }
    }
    by_group
}

/// Whether a stamp is from before this data began to count its time.
fn is_adopted(stamp: Option<Stamp>) -> bool {
    stamp < Some(Stamp(0))
}

/// Adds this replica to the supporters of these nominations. Each comes with whether its age here is adopted.
fn support(env: &mut Env, supporters: Supporters, keys: Vec<(Nomination, bool)>) {
    let (adopted, own): (Vec<_>, Vec<_>) = keys.into_iter().partition(|it| it.1 || supporters.has_adopted_age);
    for (keys, has_adopted_age) in [(adopted, true), (own, false)] {
        pass_on(env, Supporters { has_adopted_age, ..supporters }, keys.into_iter().map(|it| it.0).collect());
    }
}

/// Sends nominations to their groups if this replica and the supporters suffice, and otherwise to the next replicas.
/// Nothing is sent again, since the next round nominates the keys too.
fn pass_on(env: &mut Env, mut supporters: Supporters, keys: Vec<Nomination>) {
    let layout = env.config.layout.clone();
    let (shard, index) = env.shard_and_index(env.config.node).expect("a replica is in a shard");
    supporters.mask |= 1 << index;
    let replicas = layout.replicas(shard);
    let needed = if supporters.has_adopted_age { replicas.len() } else { replicas.len() / 2 + 1 };
    if keys.is_empty() {
        return;
    } else if (supporters.mask.count_ones() as usize) < needed {
        let message = Message::from(PeerMessage::Second { supporters, keys });
        // Round the ring of indexes, every majority is joined by steps of at most half of it.
        let next = (1..=replicas.len() / 2).map(|step| (index + step) % replicas.len());
        let unasked = next.filter(|index| supporters.mask & 1 << index == 0);
        return unasked.for_each(|index| env.outbox.send(replicas[index], &message));
    }
    for (group, keys) in by_group(env, keys) {
        let message = Message::Idle(group.index, keys);
        layout.replicas(group.shard).iter().for_each(|&node| env.outbox.send(node, &message));
    }
}
