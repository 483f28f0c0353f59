//! Vetting: a replica whose old data has come back gives up the facts under a limit that none of its peers has.
//!
//! The incarnation that stood in for the data may have said that a key was full for a fact that only this data had, and has
//! admitted a limit's worth of its own. So before the replica catches up, it pulls each run of buckets from every peer,
//! and keeps of a key with a limit no more than they have between them.
//!
//! That is all that a blank replica would have once it had caught up, so it includes whatever was acknowledged. Nothing
//! is given up before every peer has answered for it, and either a majority of the shard has done so from complete data,
//! or one peer has been [handed](crate::crdt::anti_entropy::handing) all that this data acknowledged. So if another disk is lost meanwhile,
//! nothing is missing from a forced recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::crdt::{Replica, StoredValue, ValueOrders, large};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::key::{Keys, Space, split};
use crate::storage::{Disk, Record};
use crate::wire::{Phase, Pulled};
use crate::{Bytes, Facts, FactsRef};

/// A look at one bucket counts for this many bytes of the budget, beside those that it finds.
const LOOK_BYTES: usize = 1024;

/// What the peers that have answered so far hold in one run of buckets.
pub(in crate::crdt) struct Evidence {
    /// The end of the buckets that all of them have answered for.
    end: u32,
    /// The buckets in which each of them differs from this replica.
    disputed: BTreeSet<u32>,
    /// The union of their facts, in the buckets in which they differ.
    facts: BTreeMap<Bytes, Facts>,
    /// How many of them had caught up.
    pub complete: usize,
    /// Whether one of them has all that this data ever acknowledged.
    pub is_superseded: bool,
}

impl Evidence {
    pub fn new(buckets: Range<u32>) -> Evidence {
        let (end, disputed) = (buckets.end, buckets.collect());
        Evidence { end, disputed, facts: BTreeMap::new(), complete: 0, is_superseded: false }
    }

    pub fn add(&mut self, keys: Keys, orders: &ValueOrders, pulled: &Pulled) {
        let mut differing = BTreeSet::from_iter(pulled.empty.iter().copied());
        for (key, value) in pulled.entries.iter().filter(|(key, _)| split(Space::Lattice, key).is_some()) {
            differing.insert(keys.bucket(key));
            if let Some(theirs) = StoredValue::received(value) {
                let facts = self.facts.entry(key.clone()).or_default();
                *facts = facts.view().union(theirs.facts, orders.at(key));
            }
        }
        self.complete += usize::from(pulled.is_complete);
        self.end = self.end.min(pulled.end);
        self.disputed.retain(|bucket| *bucket < self.end && differing.contains(bucket));
    }
}

impl Replica {
    /// Vets the first buckets of a run for which every peer has answered, and returns the bucket after them.
    pub(in crate::crdt) fn vet(&mut self, env: &Env, disk: &mut Disk, evidence: &Evidence) -> u32 {
        self.large.write_back_all(&mut disk.cache);
        let mut budget = env.config.tuning.chunk_bytes;
        for &bucket in &evidence.disputed {
            if self.digests[bucket as usize] == 0 {
                continue;
            }
            for (key, stored) in disk.cache.scan_buckets(bucket..bucket + 1, usize::MAX).0 {
                let theirs = evidence.facts.get(&key).map(Facts::view).unwrap_or_default();
                let mine = StoredValue::decode(&stored);
                let has_limit = split(Space::Lattice, &key).is_some_and(|(table, _)| env.has_limit(table))
                    || self.reservations.are_stored_at(&key);
                // A majority has held a sealed value, so none of it was refused.
                if has_limit && mine.phase != Phase::SEALED && !theirs.covers(mine.facts, self.orders.at(&key)) {
                    covered("gave up facts that only a returning volume had");
                    self.replace_facts(disk, &key, theirs);
                    disk.log(&Record::Vetted { key: &key, facts: theirs });
                }
                budget = budget.saturating_sub(key.len() + stored.len());
            }
            budget = budget.saturating_sub(LOOK_BYTES);
            if budget == 0 {
                return bucket + 1;
            }
        }
        evidence.end
    }

    /// Gives a key that is not sealed exactly these facts. Its phase stays.
    pub fn replace_facts(&mut self, disk: &mut Disk, key: &[u8], facts: FactsRef) {
        self.large.release(&mut disk.cache, key);
        let (keys, before) = (disk.keys, disk.cache.get(key));
        let phase = StoredValue::decode(before).phase;
        let mut after = Vec::new();
        // A key that is left with nothing must have no bytes, as at the peers, which have never heard of it.
        if phase != Phase::default() || !facts.bytes().is_empty() {
            StoredValue::default().write_changed(
                StoredValue { phase, facts, payload: &[] },
                self.orders.at(key),
                &mut after,
            );
        }
        self.changed(keys, key, [before, &after].map(|stored| large::digest(keys, key, stored, self.large_bytes)));
        if self.evaluator.changed(key, None, facts, self.orders.at(key), false).is_err() {
            self.evaluator.spill(disk, key);
        }
        disk.cache.put(key, &after);
    }
}
