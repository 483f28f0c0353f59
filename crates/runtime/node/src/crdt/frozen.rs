//! The keys that are frozen at this replica, among which there may be *orphans*.
//!
//! A leader may send a fence and lose its place before the fence's intent is committed. No workflow then holds the key,
//! and none will reopen it. A replica cannot tell, so it reports each key that stays frozen to the group that decides
//! its seals, whose leader can.
//!
//! A frozen key takes no new fact, so what it holds is what its fence was told, and the replica can go on acknowledging
//! that. The exceptions are catching up, a peer's handing, and a fence's write-back. A replica that may have taken a fact
//! in one of those ways is *mute* for the key until that is open or sealed. After a restart it cannot tell, and so
//! is mute. An heir is told by its sources, for as long as it has not served.
//!
//! Any number of keys may stay frozen while a service is down. So only the latest are listed in memory, and the others
//! are *spilled* to a list in the store. That needs no record in the log: a checkpoint has both lists, and a replay
//! changes them as the original did.

use crate::bytes::encode;
use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Key, Space, hash_of, in_space, split};
use crate::storage::{Disk, Meta};
use crate::stored::recut::Unmuted;
use crate::wire::{KeyRef, Message, Phase};
use crate::{Bytes, MILLISECOND, Micros, Time};

const SWEEP_EVERY: Micros = 500 * MILLISECOND;
/// Nearly every key is let go before it has been through this many sweeps, and so is never reported.
const SWEEPS_BEFORE_REPORT: u32 = 3;
/// A sweep reports about this many bytes of the spilled keys, which take turns.
const SPILLED_BYTES_PER_SWEEP: usize = 64 << 10;
/// A look for spilled keys goes through the cache too, so it is spread over at least this many sweeps.
const SWEEPS_PER_PASS: u64 = 16;
/// The entry of a spilled key that is mute.
const MUTE: &[u8] = &[0];

pub struct FrozenKeys {
    keys: HashMap<Key, Frozen>,
    spilled: usize,
    /// The entry of a spilled key that is not mute: this process's seed, and how often it has muted every key. Any other
    /// entry is from before such a time.
    epoch: (u64, u64),
    /// The like entries of this replica's sources. See [`Unmuted::entries`].
    inherited: Vec<(u64, u64, Bytes)>,
    /// The hash from which the next sweep looks for spilled keys.
    next_hash: u64,
    sweep_at: Time,
}

struct Frozen {
    /// The number of sweeps that the key has been through.
    sweeps: u32,
    is_mute: bool,
}

impl FrozenKeys {
    pub fn recover(env: &Env, disk: &Disk) -> FrozenKeys {
        let (saved, spilled): (Vec<Bytes>, _) = disk.meta(Meta::FrozenKeys).unwrap_or_default();
        let mut keys = env.new_map();
        keys.extend(saved.iter().map(|key| (Key::from_slice(key), Frozen { sweeps: 0, is_mute: true })));
        let next_hash = disk.keys.hashes().start;
        FrozenKeys { keys, spilled, epoch: (env.config.seed, 0), inherited: Vec::new(), next_hash, sweep_at: env.now }
    }

    /// Ends the muteness that the sources did not have. The replica must be an heir that has never served.
    pub fn inherit(&mut self, disk: &Disk) {
        let Unmuted { listed, entries } = disk.meta(Meta::Unmuted).unwrap_or_default();
        for key in listed {
            self.keys.get_mut(&key[..]).into_iter().for_each(|frozen| frozen.is_mute = false);
        }
        self.inherited = entries;
    }

    /// What a replica that retires leaves for [`FrozenKeys::inherit`].
    pub fn bequeath(&self, disk: &Disk) -> (Bytes, Bytes) {
        let listed = self.keys.iter().filter(|(_, frozen)| !frozen.is_mute).map(|(key, _)| key[..].into()).collect();
        let own = (disk.keys.hashes().start, disk.keys.hashes().end, encode(&self.epoch).into());
        let entries = self.inherited.iter().cloned().chain([own]).filter(|_| self.spilled > 0).collect();
        Meta::Unmuted.entry(&Unmuted { listed, entries })
    }

    pub fn checkpoint(&self) -> (Bytes, Bytes) {
        let keys: Vec<_> = self.keys.keys().map(|key| serde_bytes::Bytes::new(key)).collect();
        Meta::FrozenKeys.entry(&(keys, self.spilled))
    }

    /// Records that a key has moved from the phase `before` to a later one.
    pub fn moved(&mut self, disk: &mut Disk, key: &[u8], [before, phase]: [Phase; 2], is_replayed: bool) {
        let was_mute = is_frozen(before) && self.remove(disk, key);
        if is_frozen(phase) {
            // A later fence ends no muteness: the earlier may have been committed, without this replica's hearing of it.
            self.keys.insert(Key::from_slice(key), Frozen { sweeps: 0, is_mute: is_replayed || was_mute });
        }
    }

    /// Takes a frozen key off its list, and returns whether it was mute.
    fn remove(&mut self, disk: &mut Disk, key: &[u8]) -> bool {
        if let Some(frozen) = self.keys.remove(key) {
            return frozen.is_mute;
        }
        let is_mute = self.is_spilled_as_mute(disk, key);
        disk.cache.put(&spilled_key(key), &[]);
        self.spilled -= 1;
        is_mute
    }

    /// Mutes a key that is frozen.
    pub fn mute(&mut self, disk: &mut Disk, key: &[u8]) {
        match self.keys.get_mut(key) {
            Some(frozen) => frozen.is_mute = true,
            None => disk.cache.put(&spilled_key(key), MUTE),
        }
    }

    pub fn mute_all(&mut self) {
        self.keys.values_mut().for_each(|frozen| frozen.is_mute = true);
        self.epoch.1 += 1;
        self.inherited.clear();
    }

    /// Whether a key, which is in this phase, is frozen and mute.
    pub fn is_mute(&self, disk: &Disk, key: &[u8], phase: Phase) -> bool {
        if !is_frozen(phase) {
            debug_assert!(!self.keys.contains_key(key), "only frozen keys are listed");
            return false;
        }
        let is_mute = match self.keys.get(key) {
            Some(frozen) => frozen.is_mute,
            None => self.spilled > 0 && self.is_spilled_as_mute(disk, key),
        };
        is_mute && !planted(Bug::NoMute)
    }

    fn is_spilled_as_mute(&self, disk: &Disk, key: &[u8]) -> bool {
        let (entry, hash) = (disk.cache.get_uncached(&spilled_key(key)), u64::from(hash_of(key)));
        let is_inherited =
            |(start, end, of_source): &(_, _, Bytes)| (*start..*end).contains(&hash) && of_source[..] == *entry;
        *entry != encode(&self.epoch) && !self.inherited.iter().any(is_inherited)
    }

    pub fn fire_timers(&mut self, env: &mut Env, disk: &mut Disk) {
        if env.now < self.next_timer() {
            return;
        }
        self.sweep_at = env.now + SWEEP_EVERY;
        self.spill(disk, env.config.tuning.overdue_keys);
        for (key, Frozen { sweeps, .. }) in &mut self.keys {
            if *sweeps >= SWEEPS_BEFORE_REPORT {
                report(env, Space::Lattice, key);
            }
            *sweeps = sweeps.saturating_add(1);
        }
        if self.spilled > 0 {
            self.report_some_spilled(env, disk);
        }
    }

    /// Of the keys that are due to be reported, keeps only so many in memory: the latest, as the likeliest to be orphans.
    fn spill(&mut self, disk: &mut Disk, kept: usize) {
        let overdue = self.keys.iter().filter(|(_, frozen)| frozen.sweeps >= SWEEPS_BEFORE_REPORT);
        let mut overdue: Vec<_> = overdue.map(|(key, frozen)| (frozen.sweeps, key)).collect();
        if overdue.len() <= kept {
            return;
        }
        covered("frozen keys spilled");
        overdue.select_nth_unstable(kept);
        let epoch = encode(&self.epoch);
        for key in Vec::from_iter(overdue[kept..].iter().map(|&(_, key)| key.clone())) {
            let is_mute = self.keys.remove(&key).is_none_or(|frozen| frozen.is_mute);
            disk.cache.put(&spilled_key(&key), if is_mute { MUTE } else { &epoch });
            self.spilled += 1;
        }
    }

    fn report_some_spilled(&mut self, env: &mut Env, disk: &Disk) {
        let all = disk.keys.hashes();
        let end = all.end.min(self.next_hash + (all.end - all.start).div_ceil(SWEEPS_PER_PASS));
        let (entries, end) = disk.cache.scan_hashes(Space::Frozen, self.next_hash..end, SPILLED_BYTES_PER_SWEEP);
        entries.iter().for_each(|(key, _)| report(env, Space::Frozen, key));
        self.next_hash = if end == all.end { all.start } else { end };
    }

    pub fn next_timer(&self) -> Time {
        if self.len() == 0 || planted(Bug::NoThaw) { Time::MAX } else { self.sweep_at }
    }

    #[cfg(feature = "sim")]
    pub fn contains(&self, disk: &Disk, key: &[u8]) -> bool {
        self.keys.contains_key(key) || self.spilled > 0 && !disk.cache.get_uncached(&spilled_key(key)).is_empty()
    }

    pub fn len(&self) -> usize {
        self.keys.len() + self.spilled
    }

    pub fn spilled(&self) -> usize {
        self.spilled
    }
}

fn is_frozen(phase: Phase) -> bool {
    !phase.is_open() && phase != Phase::SEALED
}

fn spilled_key(key: &[u8]) -> Key {
    in_space(Space::Frozen, key)
}

fn report(env: &mut Env, space: Space, stored: &[u8]) {
    let Some((table, key)) = split(space, stored) else { return };
    let Some(role) = env.table(table).and_then(|table| table.sealed_at) else { return };
    let group = env.config.layout.group_of(role, key);
    let message = Message::StillFrozen(group.index, KeyRef { table, key });
    env.config.layout.replicas(group.shard).iter().for_each(|&node| env.outbox.send(node, &message));
}
