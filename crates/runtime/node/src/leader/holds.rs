//! The holds on a group's counters, as they are listed for a sender that looks for its forgotten takes.

use super::Context;
use super::suspended::scan_partition;
use crate::bytes::decode;
use crate::consensus::{DedupRecord, DedupTable, Name};
use crate::env::Env;
use crate::wire::{Message, OperationId, Route};
use crate::{GroupId, HeldUnits, Micros, Outcome, Partition, SECOND, Term, Time};

/// How much of the group's first partition is read for one page.
const PAGE_BYTES: usize = 16 << 10;
const ANNOUNCE_EVERY: Micros = 30 * SECOND;

/// A page of the holds of one sender that are `below` an operation id, from a position in the group's `home` partition.
/// A hold only moves from the deduplication records to the store, so those come first, and none is missed.
pub fn list(cx: &Context, dedup_records: &DedupTable, home: Partition, below: OperationId, from: u64) -> Outcome {
    let recorded = dedup_records.of(below.sender).filter(|_| from == 0).filter_map(|record| match decode(record) {
        DedupRecord::Held(hold) => Some(hold),
        _ => None,
    });
    let (mut keys, next) = scan_partition(cx, home, from, PAGE_BYTES);
    keys.retain(|(_, key)| Name::of_stored_hold(key).is_some_and(|id| id.sender == below.sender));
    let stored = keys.iter().filter_map(|(_, key)| cx.proposer.read_once::<HeldUnits>(cx.disk, key));
    Outcome::Holds { holds: recorded.chain(stored).filter(|hold| hold.take < below.number.0).collect(), next }
}

/// Tells every group that a forced recovery of this one may have forgotten their settlements. It does so again and again,
/// because only their leaders remember it.
pub struct Announcer {
    forced_in: Term,
    due: Time,
}

impl Announcer {
    pub fn new(forced_in: Term, has_counters: bool) -> Announcer {
        Announcer { forced_in, due: if has_counters && forced_in > Term::default() { Time::MIN } else { Time::MAX } }
    }

    pub fn fire_timers(&mut self, env: &mut Env, own: GroupId) {
        if env.now < self.due {
            return;
        }
        self.due = env.now + ANNOUNCE_EVERY;
        let layout = &env.config.layout;
        for (group, _) in layout.shards().flat_map(|shard| layout.groups(shard)) {
            let message = Message::Recovered(Route { from: own.index, to: group.index }, self.forced_in);
            layout.replicas(group.shard).iter().for_each(|&node| env.outbox.send(node, &message));
        }
    }
}
