//! Erasures of format 23 and earlier, which reach no state that has become erasable since.
//!
//! Their markers have no names, and to widen them all would delete facts that earlier releases acknowledged. So after such an edit
//! a leader reports them, until an operator has erased each key again or has spared the rest.

use crate::bytes::decode_if_any;
use crate::consensus::Group;
use crate::env::Env;
use crate::leader::Context;
use crate::storage::Sweep;
use crate::storage::key::{Hashes, Key, Space, hashes, split};
use crate::stored::{Marker, Name};
use crate::{Finding, Micros, SECOND, Status, TableId, Time};

const CHECK_EVERY: Micros = SECOND;
/// A page reads about this much of the store.
const BYTES_PER_PAGE: usize = 32 << 10;

/// The digest of the erasing request, if this stored key and value are such a marker, and no operator has dealt with it.
pub fn old_erasure(key: &[u8], value: &[u8]) -> Option<[u8; 8]> {
    let Some((_, [Name::MARKER, ..])) = split(Space::Group, key) else { return None };
    let Marker::ErasedInNamedStates(eraser) = decode_if_any(value)? else { return None };
    Some(eraser)
}

/// One round through a group's keys, which waits at each old erasure for as long as that is there.
pub struct OldErasures {
    /// The states that this build makes erasable.
    tables: Vec<TableId>,
    sweep: Sweep,
    found: Vec<Key>,
    check_at: Time,
}

impl OldErasures {
    /// There is no search unless the build has an edit that adds a state to an `erase` of this shard.
    pub fn search(env: &mut Env, group: &Group) -> Option<OldErasures> {
        let added = env.lifespans.made_erasable.iter().filter(|it| env.config.layout.hosts(group.id.shard, it.1));
        let tables = Vec::from_iter(added.map(|it| it.0));
        let sweep = (!tables.is_empty()).then(|| Sweep::one_round(env, Space::Group, hashes(&group.partitions)))?;
        Some(OldErasures { tables, sweep, found: Vec::new(), check_at: env.now })
    }

    pub fn next_timer(&self) -> Time {
        if self.found.is_empty() { self.sweep.step_at } else { self.check_at }
    }

    pub fn fire_timers(&mut self, cx: &Context) {
        if cx.env.now < self.next_timer() {
            return;
        } else if self.found.is_empty() {
            self.found = self.sweep.step(cx.env.now, cx.disk, |key, _, value| old_erasure(key, value).is_some());
        }
        self.found.retain(|key| old_erasure(key, &cx.disk.cache.get_uncached(key)).is_some());
        self.check_at = cx.env.now + CHECK_EVERY;
    }

    pub fn describe(&self, env: &Env, status: &mut Status) {
        let copy = String::from(
            "keys that were erased before 0.5.0, in a state that has become erasable since: give them to `becalm reconcile \
             erase`, or run `becalm reconcile spare`",
        );
        let is_served = self.tables.iter().any(|&table| env.eraser_of(table).is_some());
        if is_served && !self.found.is_empty() && !status.overdue_copies.contains(&copy) {
            status.overdue_copies.push(copy);
        }
    }
}

impl Context<'_> {
    pub fn spare_old_erasures(&mut self, hashes: Hashes) -> Finding {
        let is_wanted = |key: &[u8], _, value: &[u8]| old_erasure(key, value).is_some();
        let ((found, end), mut count) =
            (self.disk.cache.search_hashes(Space::Group, hashes, BYTES_PER_PAGE, is_wanted), 0);
        for key in found {
            if let Some(eraser) = old_erasure(&key, &self.proposer.get_once(self.disk, &key)) {
                self.proposer.put(key, &Marker::ErasedAndSpared(eraser));
                count += 1;
            }
        }
        Finding::Swept { count, end }
    }
}
