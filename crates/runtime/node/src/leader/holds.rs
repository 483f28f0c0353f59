//! The holds on a group's counters, as they are listed for a sender that looks for its forgotten takes.

use super::Context;
use super::suspended::scan_partition;
use crate::bytes::decode_if_any;
use crate::consensus::{DedupTable, Name, TakeRecords};
use crate::env::Env;
use crate::wire::{Message, Route, Senders};
use crate::{GroupId, Micros, OperationNumber, Outcome, Partition, SECOND, Term, Time};

/// How much of the group's first partition is read for one page.
const PAGE_BYTES: usize = 16 << 10;
const ANNOUNCE_EVERY: Micros = 30 * SECOND;

/// A page of the holds of some senders that are `below` a number, from a position in the group's `home` partition.
/// A hold only moves from the deduplication records to the store, so those come first, and none is missed.
pub fn list(
    cx: &Context,
    dedup_records: &DedupTable,
    home: Partition,
    senders: &[Senders],
    below: OperationNumber,
    from: u64,
) -> Outcome {
    let recorded = senders.iter().filter(|_| from == 0).flat_map(|run| dedup_records.of(run));
    let recorded = recorded.filter_map(|(id, records)| Some((id.sender, TakeRecords::decode(records)?.hold?)));
    let (scanned, next) = scan_partition(cx, home, from, PAGE_BYTES);
    let stored = scanned.iter().filter_map(|((_, key), hold)| {
        let id = Name::of_stored_hold(key).filter(|id| senders.iter().any(|run| run.contains(&id.sender)))?;
        Some((id.sender, decode_if_any(hold)?))
    });
    Outcome::Holds { holds: recorded.chain(stored).filter(|(_, hold)| hold.take < below.0).collect(), next }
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
