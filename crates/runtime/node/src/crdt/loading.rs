//! Brings into the cache all that a group of requests will read, so that none of them waits for the disk.

use super::Replica;
use super::anti_entropy::repair::scans_for;
use crate::env::Env;
use crate::prefetch::Group;
use crate::storage::key::{Key, hash_of};
use crate::storage::{ColdKeys, Disk};
use crate::wire::{PeerMessage, Scope};

impl Replica {
    /// Prefetches these stored keys, and caches those that need no wait for the disk. The same goes for their verdicts, and
    /// for the reservations of those that `need_room`. Returns the cold ones, in the order of the indexes in `keys` that
    /// need them. Their requests are to be [deferred](Disk::defer).
    pub fn load(&self, disk: &mut Disk, keys: &[impl AsRef<[u8]>], need_room: impl Fn(usize) -> bool) -> ColdKeys {
        let keys = || keys.iter().map(AsRef::as_ref).enumerate();
        disk.prefetch(&Group::from_iter(keys().map(|(_, key)| hash_of(key))));
        let mut cold = ColdKeys::new();
        if !disk.cache.fetches.may_defer() {
            return cold;
        }
        let mut others = Vec::<(usize, Key)>::new();
        let mut lacking = Group::from_iter(keys().filter(|(_, key)| !disk.cache.has(key) && disk.keys.owns(key)));
        for &(at, key) in &lacking {
            others.extend(self.possible_verdicts(disk, key).map(|(verdict, _)| (at, verdict)));
        }
        if self.reservations.are_in_use() {
            let needy = keys().filter(|&(at, _)| need_room(at));
            others.extend(needy.filter_map(|(at, key)| Some((at, self.key_of_reservations(key)?))));
        }
        lacking.extend(others.iter().map(|(at, key)| (*at, &key[..])).filter(|(_, key)| !disk.cache.has(key)));
        disk.cache.load(&lacking, &mut cold);
        cold.sort_by_key(|(at, _)| *at);
        cold
    }

    /// The cold ranges that a peer's message would have this replica scan. They are fetched as keys are.
    pub fn cold_ranges(&self, env: &Env, disk: &Disk, message: &PeerMessage) -> Vec<Key> {
        let scans = match message {
            PeerMessage::Compare { buckets, .. } => scans_for(env, disk, buckets),
            PeerMessage::Compared { number, fingerprints } if let Some(buckets) = self.repair.compared_by(*number) => {
                scans_for(env, disk, &buckets[..fingerprints.len().min(buckets.len())])
            }
            PeerMessage::Pull { first, digests, scope: Scope::All | Scope::Rest, .. } => {
                self.scans_for_pull(env, *first, digests)
            }
            _ => Vec::new(),
        };
        scans.into_iter().filter_map(|buckets| disk.cache.cold_range(buckets)).collect()
    }
}
