//! A replica's part in expiry: it stamps keys with its sure time, and sweeps for those that have been the same for long enough.
//!
//! A replica deletes nothing on its own word. It *nominates* a key to [the group that decides on it](crate::leader), which logs
//! the key's end before any replica has the tombstone. So a forced recovery of the replicas cannot forget an expiry.
//!
//! A sealed key never changes, so any one replica may nominate it. An open key needs a majority that has held its facts for a
//! lifetime, each on its own disk, since a fact may have been on one replica for long before it could be acknowledged.

use std::collections::BTreeMap;

use crate::clocks::{Ageing, MOST_OVERCOUNTED};
use crate::crdt::{Replica, Source, StoredValue};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::key::{Key, Space, split};
use crate::storage::{Disk, Record, Slot, Sweep};
use crate::stored::parts::Head;
use crate::stored::{GONE, Stamp};
use crate::wire::{Entries, Message, Nomination, PeerMessage, Phase};
use crate::{Bytes, Expiring, GroupId, Micros, SECOND, Status, TableId, TableKind, Time};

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

    /// Puts the sweep about where it was before the restart, once the sure time has been recovered.
    pub fn resume_sweep(&mut self, env: &Env, disk: &Disk) {
        let (shard, index) = env.shard_and_index(env.config.node).expect("a replica is in a shard");
        self.sweep = self.sweep.take().map(|it| it.after(disk.sure_time, index, env.replicas(shard).len()));
    }

    /// Takes the durations that are now in force.
    pub fn follow_lifetimes(&mut self, env: &Env) {
        self.tables.iter_mut().for_each(|(table, lifetimes)| *lifetimes = lifetimes_of(env, *table));
    }

    /// The stamp for a key that changes now. One that is kept for ever has none, so that none is ever out of date.
    pub(in crate::crdt) fn fresh_stamp(&self, sure_time: Micros, key: &[u8]) -> Option<Stamp> {
        lifetimes_at(&self.tables, key).map(|_| Stamp::at(sure_time))
    }

    /// Names the states whose lifetime the shard has outlasted, and this disk has not. It can nominate none of their open keys.
    pub fn describe(&self, now: Time, env: &Env, disk: &Disk, founded_at_seconds: u64, status: &mut Status) {
        let shard_age = env.clocks.wall(now).since(Time(founded_at_seconds.saturating_mul(SECOND)));
        let waits = self.tables.iter().filter(|(_, [open, _])| (disk.sure_time..shard_age).contains(open));
        let named = |&(table, [open, _]): &(TableId, [Micros; 2])| {
            (env.known_table(table).name.into(), (open - disk.sure_time) / SECOND)
        };
        status.expiry_waits = waits.map(named).collect();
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
        // Up to format 25 a new disk took a peer's age for an open key too. Such a stamp is negative, and may be early.
        Some(phase) if phase.is_open() && stamp < Some(Stamp(0)) && open < Micros::MAX => return Ageing::Unknown,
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
        let (mut sealed, mut open) = (Vec::new(), Vec::new());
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
                (Ageing::Due, StoredValue { phase, facts, .. }) => {
                    let (table, key) = split(Space::Lattice, key).expect("it is a lattice's key");
                    let (keys, digest) = match phase {
                        Phase::SEALED => (&mut sealed, Nomination::SEALED),
                        _ => (&mut open, Nomination::digest(env.config.layout.seed, facts)),
                    };
                    keys.push(Nomination { table, key: key.into(), digest });
                }
            }
        }
        tell_groups(env, sealed);
        support(env, 0, open);
    }

    /// Deletes sealed keys whose end their group has logged. A replica that lacks a seal gets the tombstone by anti-entropy.
    pub fn let_go(&mut self, env: &Env, disk: &mut Disk, keys: Vec<(TableId, Bytes)>) {
        for (table, key) in keys {
            let key = disk.keys.lattice(table, &key);
            if env.held.is_none() && disk.keys.owns(&key) && !disk.lacks_room_for(&key, true) {
                self.large.write_back(&mut disk.cache, &key);
                if StoredValue::decode(disk.cache.get(&key)).phase == Phase::SEALED {
                    self.bury(disk, &key, Source::Repair);
                }
            }
        }
    }

    /// Supports those of its peers' nominations whose facts this replica has held for a lifetime too.
    pub fn second(&mut self, env: &mut Env, disk: &mut Disk, supporters: u8, mut keys: Vec<Nomination>) {
        keys.retain(|Nomination { table, key, digest }| {
            let (key, now) = (disk.keys.lattice(*table, key), disk.sure_time);
            if env.held.is_some() || !disk.keys.owns(&key) || disk.lacks_room_for(&key, true) {
                return false;
            }
            self.large.write_back(&mut disk.cache, &key);
            let slot = &mut Slot::of(&key);
            let (stamp, value) = (disk.cache.stamp_at(slot), disk.cache.get_at(slot));
            let StoredValue { phase, facts, .. } = StoredValue::decode(value);
            phase.is_open()
                && ageing_of(&self.expiry.tables, now, &key, stamp, value) == Ageing::Due
                && Nomination::digest(env.config.layout.seed, facts) == *digest
        });
        support(env, supporters, keys);
    }

    /// The ages of these entries in whole seconds, for a peer that is catching up. They are 0 where none is known, and
    /// never too high. Without them, a sealed key would stay for as long as each disk was replaced within its lifetime.
    pub(in crate::crdt) fn ages_of(&self, disk: &Disk, entries: &Entries) -> Vec<u32> {
        let age = |key: &[u8]| {
            let stamp = lifetimes_at(&self.expiry.tables, key).and_then(|_| disk.cache.stamp_uncached(key))?;
            Some((stamp.age(disk.sure_time).saturating_sub(MOST_OVERCOUNTED) / SECOND) as u32)
        };
        let entries = entries.iter().filter(|_| !self.expiry.tables.is_empty());
        entries.map(|(key, _)| age(key).unwrap_or(0)).collect()
    }

    /// Takes on a peer's age for each sealed key that has just been merged, and is now the same as the peer's. An open key
    /// begins anew, since that peer may have been alone with its last fact.
    pub(in crate::crdt) fn adopt_ages(&mut self, disk: &mut Disk, entries: &Entries, ages: &[u32]) {
        for ((key, value), &age) in entries.iter().zip(ages) {
            if age == 0
                || StoredValue::received(value).is_none_or(|it| it.phase != Phase::SEALED)
                || lifetimes_at(&self.expiry.tables, key).is_none()
                || !disk.keys.owns(key)
            {
                continue;
            }
            self.large.write_back(&mut disk.cache, key);
            let (slot, theirs) = (&mut Slot::of(key), Stamp::of_age(Micros::from(age) * SECOND, disk.sure_time));
            if *disk.cache.get_at(slot) == value[..] && disk.cache.stamp_at(slot).is_none_or(|own| theirs < own) {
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

/// Adds this replica to the `supporters` of these nominations, which are a mask of replica indexes. Sends them to their groups
/// if that makes a majority, and otherwise to the next replicas.
fn support(env: &mut Env, supporters: u8, keys: Vec<Nomination>) {
    let layout = env.config.layout.clone();
    let (shard, index) = env.shard_and_index(env.config.node).expect("a replica is in a shard");
    let (supporters, replicas) = (supporters | 1 << index, layout.replicas(shard));
    if supporters.count_ones() as usize > replicas.len() / 2 {
        tell_groups(env, keys);
    } else if !keys.is_empty() {
        let message = Message::from(PeerMessage::Second { supporters, keys });
        // Round the ring of indexes, every majority is joined by steps of at most half of it.
        let next = (1..=replicas.len() / 2).map(|step| (index + step) % replicas.len());
        next.filter(|index| supporters & 1 << index == 0).for_each(|index| env.outbox.send(replicas[index], &message));
    }
}

/// Sends nominations to the groups that decide on their keys. Nothing is sent again, since the next round nominates them too.
fn tell_groups(env: &mut Env, keys: Vec<Nomination>) {
    let (layout, mut by_group) = (env.config.layout.clone(), BTreeMap::<GroupId, Vec<_>>::new());
    for nomination in keys {
        if let Some(role) = env.known_table(nomination.table).sealed_at {
            by_group.entry(layout.group_of(role, &nomination.key)).or_default().push(nomination);
        }
    }
    for (group, keys) in by_group {
        let message = Message::Idle(group.index, keys);
        layout.replicas(group.shard).iter().for_each(|&node| env.outbox.send(node, &message));
    }
}
