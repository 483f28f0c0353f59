//! Handing: before a new incarnation serves, it gives each peer whatever that lacks, and the peer logs that it has.
//!
//! The old incarnation's volume may come back. A fact that only it has was either acknowledged, or never will be and may
//! have been told `full`. [Vetting](crate::crdt::anti_entropy::vetting) tells the two apart by asking a majority, which a forced recovery does
//! not have. But a peer that has been handed everything can tell by itself, and until all have, nothing is told `full`.
//!
//! Only a role that has a state with a limit needs this.

use std::collections::BTreeMap;

use crate::crdt::anti_entropy::repair::stored_values;
use crate::crdt::{Replica, Source, StoredValue, large};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::Disk;
use crate::storage::key::{Space, split};
use crate::wire::{Entries, Phase, Pulled};

impl Replica {
    /// The entries that a peer lacks in the first buckets of its answer, which has been merged here; and the bucket after
    /// those.
    pub(in crate::crdt) fn lacked_by(&mut self, env: &Env, disk: &mut Disk, pulled: &Pulled) -> (Entries, u32) {
        let theirs = pulled.entries.iter().filter(|(key, _)| split(Space::Lattice, key).is_some());
        let theirs =
            BTreeMap::from_iter(theirs.filter(|it| StoredValue::received(&it.1).is_some()).map(|it| (&it.0, &it.1)));
        let mut digests = BTreeMap::from_iter(pulled.empty.iter().map(|&bucket| (bucket, 0u64)));
        for (key, value) in &theirs {
            let digest = digests.entry(disk.keys.bucket(key)).or_default();
            *digest = digest.wrapping_add(large::digest(disk.keys, key, value, self.large_bytes));
        }
        digests.retain(|&bucket, theirs| self.digests.get(bucket as usize).is_some_and(|mine| mine != theirs));
        let differing = Vec::from_iter(digests.into_keys());

        self.large.write_back_all(&mut disk.cache);
        let mine = stored_values(env, disk, &differing);
        let end = differing.get(mine.len()).copied().unwrap_or(pulled.end);
        let mut entries = mine.concat();
        entries.retain(|(key, mine)| {
            let (mine, theirs) = (StoredValue::decode(mine), theirs.get(key).map(|it| StoredValue::decode(it)));
            let theirs = theirs.unwrap_or_default();
            theirs.phase != Phase::SEALED
                && (mine.phase > theirs.phase || !theirs.facts.covers(mine.facts, self.orders.at(key)))
        });
        (entries, end)
    }

    /// Merges what a peer has handed over. Even a frozen key takes the facts, and is then mute.
    pub fn take_handed(&mut self, disk: &mut Disk, entries: &Entries) {
        let keys = disk.keys;
        for (key, value) in entries.iter().filter(|(key, _)| split(Space::Lattice, key).is_some() && keys.owns(key)) {
            let Some(handed) = StoredValue::received(value) else { continue };
            covered("handed a key that it lacked");
            self.merge(disk, key, handed, Source::Repair);
            let stored = StoredValue::decode(disk.cache.get(key));
            if stored.phase.freezing_token().is_some() && !stored.facts.covers(handed.facts, self.orders.at(key)) {
                self.merge(disk, key, handed, Source::CatchUp);
                self.frozen.mute(disk, key);
            }
        }
    }
}
