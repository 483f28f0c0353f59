//! Promotes every reservation here, once some shard may have forgotten the workflows that made them.
//!
//! Nobody would claim such a reservation, and it would become a fact whenever another request needed its place, perhaps years
//! after its own request had been refused. Nor may it be dropped, since a peer may have promoted it already. A forced recovery gives
//! a majority of its shard new incarnations. A replica that learns of those goes through its keys, and promotes what it finds,
//! which is always allowed. It reports that until it has finished, so that an operator reconciles the facts that will stay.
//!
//! This state is checkpointed, and is not logged. A restart makes a sweep that was under way begin again.

use std::collections::BTreeMap;

use super::Replica;
use super::rules::next_look;
use crate::caller::Caller;
use crate::env::Env;
use crate::last_seen::RollbackDetector;
use crate::sim_hooks::covered;
use crate::storage::key::{Key, Space, split};
use crate::storage::{Disk, Meta};
use crate::stored::SavedSweep;
use crate::{Bytes, Facts, MILLISECOND, Micros, Time};

/// A step reads about this much, in at most this many looks. So a sweep reads 13 MB a second, and takes at least 0.3 s.
const STEP_EVERY: Micros = 5 * MILLISECOND;
const BYTES_PER_STEP: usize = 64 << 10;
const LOOKS_PER_STEP: usize = 16;
/// The keys that have been found are examined this often. The search pauses while there are this many.
const EXAMINE_EVERY: Micros = 100 * MILLISECOND;
const MOST_FOUND: usize = 256;

pub struct PromotionSweep {
    saved: SavedSweep,
    /// The keys that the sweep has found, each with a limit and the reservations that they had then. Later ones have live workflows.
    found: BTreeMap<(Key, usize), Facts>,
    step_at: Time,
    examine_at: Time,
}

impl PromotionSweep {
    pub(super) fn recover(disk: &Disk) -> PromotionSweep {
        let saved = disk.meta(Meta::PromotionSweep).unwrap_or_default();
        PromotionSweep { saved, found: BTreeMap::new(), step_at: Time::MIN, examine_at: Time::MIN }
    }

    pub(super) fn checkpoint(&self, disk: &Disk) -> (Bytes, Bytes) {
        let next_hash = (self.outstanding() > 0).then_some(disk.keys.hashes().start);
        Meta::PromotionSweep.entry(&SavedSweep { baseline: self.saved.baseline.clone(), next_hash })
    }

    /// See [`Status::unpromoted_reservations`](crate::Status::unpromoted_reservations).
    pub fn outstanding(&self) -> u64 {
        self.found.len() as u64 + u64::from(self.saved.next_hash.is_some())
    }

    pub fn next_timer(&self) -> Option<Time> {
        let step = self.may_search().then_some(self.step_at);
        step.into_iter().chain((!self.found.is_empty()).then_some(self.examine_at)).min()
    }

    fn may_search(&self) -> bool {
        self.saved.next_hash.is_some() && self.found.len() < MOST_FOUND
    }
}

impl Replica {
    /// Begins a sweep if some shard may have been forced to recover since the last began.
    pub fn watch_for_recoveries(&mut self, env: &Env, disk: &Disk, observed: &RollbackDetector) {
        let SavedSweep { baseline, next_hash } = &mut self.promotion_sweep.saved;
        crate::lineage::extend_baseline(&env.config.layout, baseline);
        for shard in env.config.layout.shards() {
            if observed.take_renewal(env.replicas(shard), baseline) && self.reservations.are_in_use() {
                *next_hash = Some(disk.keys.hashes().start);
            }
        }
    }

    pub fn sweep_reservations(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller) {
        if self.promotion_sweep.may_search() && env.now >= self.promotion_sweep.step_at {
            self.promotion_sweep.step_at = env.now + STEP_EVERY;
            self.search_for_reservations(env, disk);
        }
        if !self.promotion_sweep.found.is_empty() && env.now >= self.promotion_sweep.examine_at {
            self.promotion_sweep.examine_at = env.now + EXAMINE_EVERY;
            let mut found = std::mem::take(&mut self.promotion_sweep.found);
            found.retain(|key, reserved| self.promote_unless_settled(env, disk, caller, key, reserved));
            self.promotion_sweep.found = found;
        }
    }

    fn search_for_reservations(&mut self, env: &Env, disk: &mut Disk) {
        let mut budget = BYTES_PER_STEP;
        for _ in 0..LOOKS_PER_STEP {
            let Some(from) = self.promotion_sweep.saved.next_hash.filter(|_| budget > 0) else { return };
            let (entries, end) = disk.cache.scan_hashes(Space::Lattice, next_look(disk.keys, from), budget);
            self.promotion_sweep.saved.next_hash = Some(end).filter(|end| disk.keys.hashes().contains(end));
            for (stored, value) in entries {
                budget = budget.saturating_sub(stored.len() + value.len());
                let Some((key, limit)) = self.reservations.key_reserved_at(disk, &stored) else { continue };
                let reserved = self.reserved(disk, &key, limit);
                let is_retired = split(Space::Lattice, &key).is_some_and(|(table, _)| env.lacks_table(table));
                if !is_retired && !self.is_settled(disk, &key, limit, &reserved) {
                    covered("reservation found after a forced recovery");
                    self.promotion_sweep.found.insert((key, limit), reserved);
                }
            }
        }
    }
}
