//! The keys that are frozen at this replica, among which there may be *orphans*.
//!
//! A leader may send a fence and lose its place before the fence's intent is committed. No workflow then holds the key,
//! and none will reopen it. A replica cannot tell, so it reports each key that stays frozen to the group that decides
//! its seals, whose leader can.
//!
//! A frozen key takes no new fact, so what it holds is what its fence was told, and the replica can go on acknowledging
//! that. The exceptions are catching up, and a fence's write-back. A replica that may have taken a fact in one of those
//! ways is *mute* for the key until that is open or sealed. After a restart it cannot tell, and so is mute.

use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, planted};
use crate::storage::key::{Key, Space, hash_of, split};
use crate::storage::{Disk, Meta};
use crate::wire::{KeyRef, Message, Phase};
use crate::{Bytes, MILLISECOND, Micros, Time};

const SWEEP_EVERY: Micros = 500 * MILLISECOND;
/// Nearly every key is let go before it has been through this many sweeps, and so is never reported.
const SWEEPS_BEFORE_REPORT: u32 = 3;
/// About this many keys are reported at a sweep. If more stay frozen, as when a service is down, they take turns.
const REPORTS_PER_SWEEP: usize = 2000;

pub struct FrozenKeys {
    keys: HashMap<Key, Frozen>,
    sweep_at: Time,
}

struct Frozen {
    /// The number of sweeps that the key has been through.
    sweeps: u32,
    is_mute: bool,
}

impl FrozenKeys {
    pub fn recover(env: &Env, disk: &Disk) -> FrozenKeys {
        let (saved, mut keys): (Vec<Bytes>, _) = (disk.meta(Meta::FrozenKeys).unwrap_or_default(), env.new_map());
        keys.extend(saved.iter().map(|key| (Key::from_slice(key), Frozen { sweeps: 0, is_mute: true })));
        FrozenKeys { keys, sweep_at: env.now }
    }

    pub fn checkpoint(&self) -> (Bytes, Bytes) {
        Meta::FrozenKeys.entry(&self.keys.keys().map(|key| serde_bytes::Bytes::new(key)).collect::<Vec<_>>())
    }

    /// Records that a key has moved to a later phase.
    pub fn moved(&mut self, key: &[u8], phase: Phase, is_replayed: bool) {
        if phase.is_open() || phase == Phase::SEALED {
            self.keys.remove(key);
        } else {
            // A later fence ends no muteness: the earlier may have been committed, without this replica's hearing of it.
            let is_mute = is_replayed || self.keys.get(key).is_some_and(|frozen| frozen.is_mute);
            self.keys.insert(Key::from_slice(key), Frozen { sweeps: 0, is_mute });
        }
    }

    pub fn mute(&mut self, key: &[u8]) {
        self.keys.get_mut(key).into_iter().for_each(|frozen| frozen.is_mute = true);
    }

    pub fn mute_all(&mut self) {
        self.keys.values_mut().for_each(|frozen| frozen.is_mute = true);
    }

    pub fn is_mute(&self, key: &[u8]) -> bool {
        self.keys.get(key).is_none_or(|frozen| frozen.is_mute) && !planted(Bug::NoMute)
    }

    pub fn fire_timers(&mut self, env: &mut Env) {
        if env.now < self.next_timer() {
            return;
        }
        self.sweep_at = env.now + SWEEP_EVERY;
        let overdue = self.keys.values().filter(|frozen| frozen.sweeps >= SWEEPS_BEFORE_REPORT).count();
        let turns = overdue.div_ceil(REPORTS_PER_SWEEP) as u32;
        for (key, Frozen { sweeps, .. }) in &mut self.keys {
            if *sweeps >= SWEEPS_BEFORE_REPORT && sweeps.wrapping_add(hash_of(key)).is_multiple_of(turns) {
                report(env, key);
            }
            *sweeps = sweeps.saturating_add(1);
        }
    }

    pub fn next_timer(&self) -> Time {
        if self.keys.is_empty() || planted(Bug::NoThaw) { Time::MAX } else { self.sweep_at }
    }

    #[cfg(feature = "sim")]
    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.contains_key(key)
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }
}

fn report(env: &mut Env, stored: &Key) {
    let Some((table, key)) = split(Space::Lattice, stored) else { return };
    let Some(role) = env.table(table).and_then(|table| table.sealed_at) else { return };
    let group = env.config.layout.group_of(role, key);
    let message = Message::StillFrozen(group.index, KeyRef { table, key });
    env.config.layout.replicas(group.shard).iter().for_each(|&node| env.outbox.send(node, &message));
}
