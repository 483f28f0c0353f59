//! An operator's recount of a held group's counters, and correction of its ordered values.
//!
//! A count is true of one moment, and increments go on while a shard is held. So each line says how many units the counter
//! had before it was counted, and is refused if that has changed. A counter whose last line was refused may have units
//! that are sold. The group stores how many such counters it has, and its shard is not resumed while there are any.
//!
//! A count also has what workflows added in what was forgotten. So a counter remembers for good that it was recounted, and
//! those workflows ask it before they add to it.
//!
//! A total does not say which increments it includes. So a group lists those that it stores, for the operator's command to
//! compare with those of the count, and a held counter takes those that it has forgotten. See `journal/named-increments.md`.

use super::Context;
use super::counters::{counter, counter_unless_deleted, put_counter};
use crate::consensus::{Counter, Name};
use crate::sim_hooks::covered;
use crate::storage::key::{Hashes, Space};
use crate::stored::{Expiring, OrderedValue};
use crate::{Bytes, Finding, Increment, Outcome, Partition, TableId};

/// A page of increments reads about this much of the store.
const BYTES_PER_PAGE: usize = 64 << 10;

pub(super) struct Recount {
    /// The group's first partition.
    home: Partition,
    /// How many counters' last lines were refused, in the present hold.
    pub refused: u64,
}

impl Recount {
    pub fn read(cx: &Context, home: Partition) -> Recount {
        let stored = |founding| cx.proposer.read_once(cx.disk, &Name::RefusedLines(home, founding).key(cx.disk, 0));
        Recount { home, refused: cx.env.held.and_then(stored).unwrap_or(0) }
    }

    /// Lowers a counter that still has the units that were `seen`, while its shard is held by this `founding`.
    pub fn lower(
        &mut self,
        cx: &mut Context,
        founding: Option<u64>,
        (table, key): (TableId, &Bytes),
        seen: u64,
        to: u64,
    ) -> Finding {
        let Some(founding) = founding.filter(|&it| cx.env.held == Some(it)) else {
            return Finding::NotHeld { units: units(cx, table, key) };
        };
        cx.proposer.put(Name::Recounted(key).key(cx.disk, table), &true);
        let finding = carry_out(cx, founding, (table, key), seen, to);
        let is_refused = matches!(finding, Finding::Changed { .. } | Finding::TooManyHeld { .. });
        let flag = Name::RefusedLine { key, founding }.key(cx.disk, table);
        if cx.proposer.read_once(cx.disk, &flag).unwrap_or(false) != is_refused {
            self.refused = if is_refused { self.refused + 1 } else { self.refused.saturating_sub(1) };
            cx.proposer.put(flag, &is_refused);
            cx.proposer.put(Name::RefusedLines(self.home, founding).key(cx.disk, 0), &self.refused);
        }
        finding
    }
}

/// Gives `Done` unless a count may have this increment, and the counter would take it for a new one.
pub(super) fn confirm_increment(cx: &Context, table: TableId, increment: &Increment) -> Outcome {
    let has = |name: Name| cx.proposer.read_once(cx.disk, &name.key(cx.disk, table)).unwrap_or(false);
    if has(Name::Recounted(&increment.key)) && !has(Name::Increment(increment)) {
        Outcome::HoldLost
    } else {
        Outcome::Done
    }
}

/// Gives the first committed increments that have these hashes.
pub(super) fn list_increments(cx: &Context, table: TableId, hashes: Hashes, only_held: bool) -> Finding {
    if only_held && cx.env.held.is_none() {
        return Finding::Increments { stored: Vec::new(), end: hashes.end };
    }
    let is_wanted = |key: &[u8], _, _: &[u8]| Name::of_increment(key, table).is_some();
    let (found, end) = cx.disk.cache.search_hashes(Space::Group, hashes, BYTES_PER_PAGE, is_wanted);
    Finding::Increments { stored: found.iter().filter_map(|key| Name::of_increment(key, table)).collect(), end }
}

/// Stores an increment that a count includes, so that its repeat adds nothing.
pub(super) fn add_forgotten(
    cx: &mut Context,
    founding: Option<u64>,
    table: TableId,
    increment: &Increment,
    is_trial: bool,
) -> Finding {
    let receipt = Name::Increment(increment).key(cx.disk, table);
    if cx.proposer.read_once(cx.disk, &receipt).unwrap_or(false) {
        return Finding::AlreadyDone;
    }
    let Some(founding) = founding.filter(|&it| cx.env.held == Some(it)) else {
        return Finding::NotHeld { units: units(cx, table, &increment.key) };
    };
    if is_trial {
        return Finding::Forgotten;
    }
    // A counter that has been lowered has the units of its count, which may have included these.
    let mark = lowered_since_shown(&increment.key, founding).key(cx.disk, table);
    let units = if cx.proposer.read_once::<u64>(cx.disk, &mark).is_some() { 0 } else { increment.amount };
    let Some((stored, found)) = counter_unless_deleted(cx, table, &increment.key) else { return Finding::AlreadyDone };
    put_counter(cx, stored, Counter { units: found.units + u128::from(units), ..found });
    cx.proposer.put(receipt, &true);
    Finding::Added { units }
}

/// Replaces an ordered value while its shard is held by this `founding`, and so takes no new fold.
pub(super) fn set(cx: &mut Context, founding: Option<u64>, (table, key): (TableId, &Bytes), value: Bytes) -> Finding {
    if founding.is_none() || founding != cx.env.held {
        return Finding::NotHeld { units: 0 };
    }
    let stored = Name::Value(key).key(cx.disk, table);
    if cx.proposer.get(cx.disk, &stored).is_empty() && cx.marker(&stored).is_some() || cx.is_key_erased(table, key) {
        return Finding::Gone;
    }
    let value = OrderedValue { value, stamp: cx.fresh_stamp(Expiring::IdleKeys(table)) };
    cx.proposer.put_encoded(stored, value.encode());
    Finding::Done
}

/// Gives a counter's units for a new count.
pub(super) fn show(cx: &mut Context, table: TableId, key: &Bytes) -> u64 {
    let mark = cx.env.held.map(|founding| lowered_since_shown(key, founding).key(cx.disk, table));
    if let Some(mark) = mark.filter(|mark| cx.proposer.read_once(cx.disk, mark) == Some(1u64)) {
        cx.proposer.put(mark, &0u64);
    }
    units(cx, table, key)
}

/// Has 1 if the counter has been lowered since it was last shown. No line has these numbers.
fn lowered_since_shown(key: &Bytes, founding: u64) -> Name<'_> {
    Name::Lowered { key, founding, seen: u64::MAX, to: u64::MAX }
}

/// A counter's units, among which are those that takes hold.
fn units(cx: &mut Context, table: TableId, key: &Bytes) -> u64 {
    shown(counter(cx, table, key).1.units)
}

fn carry_out(cx: &mut Context, founding: u64, (table, key): (TableId, &Bytes), seen: u64, to: u64) -> Finding {
    let (stored, found) = counter(cx, table, key);
    let (units, held) = (shown(found.units), shown(found.held));
    let receipt = Name::Lowered { key, founding, seen, to }.key(cx.disk, table);
    let left: Option<u64> = cx.proposer.read_once(cx.disk, &receipt);
    if left == Some(to) {
        return Finding::NotLowered { units };
    }
    // A count from before the last lowering is out of date, even if increments have made its `seen` true again.
    let mark = lowered_since_shown(key, founding).key(cx.disk, table);
    let is_outdated = left.is_none() && units > to && cx.proposer.read_once(cx.disk, &mark) == Some(1u64);
    if units != left.unwrap_or(seen) || is_outdated {
        covered("counter changed since it was counted");
        return Finding::Changed { units };
    }
    // A counter with fewer gets no receipt, so that the line is refused once a forgotten increment has been sent again.
    if units >= to {
        cx.proposer.put(receipt, &to.max(held));
    }
    if units <= to {
        return Finding::NotLowered { units };
    }
    covered("counter lowered");
    cx.proposer.put(mark, &1u64);
    put_counter(cx, stored, Counter { units: found.held.max(to.into()), ..found });
    if held > to { Finding::TooManyHeld { held } } else { Finding::Lowered { from: units } }
}

/// An operator's numbers are those of the language, so a counter that is beyond them is shown as the greatest.
fn shown(units: u128) -> u64 {
    units.min(i64::MAX as u128) as u64
}
