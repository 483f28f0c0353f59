//! Brings into the cache all that a group of requests will read, so that none of them waits for the disk.

use super::Replica;
use crate::prefetch::Group;
use crate::storage::key::{Key, hash_of};
use crate::storage::{ColdKeys, Disk};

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
}
