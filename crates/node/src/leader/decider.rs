//! Decides for the shard's bounded counters and ordered values, one question after another.
//!
//! A take never waits: units that are held make it `busy`, so no set of workflows can deadlock.

use super::Context;
use crate::bytes::{decode, encode};
use crate::disk::Disk;
use crate::disk::key::Key;
use crate::env::{Env, HashMap};
use crate::group::{Change, Counter, Marker, Markers, Name};
use crate::probe::{Bug, mark, planted};
use crate::wire::{Ask, Floor, Message, Ticket};
use crate::{Bytes, Delivery, FoldFn, Outcome, SECOND, Shard, TableId, TableKind, Time};

const FLOORS_EVERY: Time = SECOND;
/// One take in this many is counted towards the hot keys.
const SAMPLE: u64 = 16;

pub struct Decider {
    /// The group's, with this leader's changes.
    markers: Markers,
    floors_at: Time,
    sampled: HashMap<(TableId, Bytes), u64>,
    /// Of the last second.
    pub hot_keys: Vec<((TableId, Bytes), u64)>,
}

impl Decider {
    pub fn new(env: &Env, markers: Markers) -> Decider {
        Decider { markers, floors_at: env.now, sampled: env.new_map(), hot_keys: Vec::new() }
    }

    pub fn deliver(&mut self, cx: &mut Context, table: TableId, delivery: &Delivery) -> Outcome {
        let receipt = Name::Delivery(delivery).key(cx.disk, table);
        if cx.proposer.get(cx.disk, &receipt).is_empty() || planted(Bug::DeliveryCountedTwice) {
            let (key, counter) = counter(cx, table, &delivery.key);
            put_counter(cx, key, Counter { units: counter.units + u128::from(delivery.amount), ..counter });
            cx.proposer.put(receipt, &true);
        }
        Outcome::Done
    }

    /// A refusal leaves no marker. The workflow releases this ticket everywhere, which undoes a late duplicate.
    pub fn take(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        table: TableId,
        amounts: Vec<(Bytes, u64)>,
    ) -> Option<Outcome> {
        if let Some(marker) = self.marker(ticket) {
            mark("take repeated");
            return matches!(marker, Marker::Held(..)).then_some(Outcome::Done);
        }
        self.sample(cx.env, table, &amounts);
        let counters: Vec<_> = amounts.iter().map(|(key, _)| counter(cx, table, key)).collect();
        let wanted =
            || counters.iter().zip(&amounts).map(|((_, counter), (key, amount))| (counter, key, u128::from(*amount)));
        let untaken = |it: &Counter| if planted(Bug::ShortCountsHolds) { it.units - it.held } else { it.units };
        let short: Vec<_> =
            wanted().filter(|(counter, _, amount)| untaken(counter) < *amount).map(|it| it.1.clone()).collect();
        if !short.is_empty() {
            return Some(Outcome::Short(short));
        }
        let spare = u128::from(planted(Bug::BusyWithoutAHold));
        if wanted().any(|(counter, _, amount)| counter.units < counter.held + amount + spare)
            && !planted(Bug::HoldsNotCounted)
        {
            return Some(Outcome::Busy);
        }
        for ((key, counter), (_, amount)) in counters.into_iter().zip(&amounts) {
            put_counter(cx, key, Counter { held: counter.held + u128::from(*amount), ..counter });
        }
        self.set_marker(cx, ticket, &Marker::Held(table, amounts));
        Some(Outcome::Done)
    }

    pub fn settle(&mut self, cx: &mut Context, ticket: Ticket, commit: bool) -> Outcome {
        let (is_spent, stored) = (self.is_spent(ticket), Name::Hold(ticket).key(cx.disk, 0));
        match if is_spent { cx.proposer.read_once(cx.disk, &stored) } else { self.marker(ticket) } {
            Some(Marker::Held(table, amounts)) => {
                for (key, amount) in amounts {
                    let ((key, Counter { units, held }), amount) = (counter(cx, table, &key), u128::from(amount));
                    let units = if commit { units.saturating_sub(amount) } else { units };
                    put_counter(cx, key, Counter { units, held: held.saturating_sub(amount) });
                }
            }
            None if !is_spent => mark("release without a hold"),
            _ => return Outcome::Done,
        }
        if is_spent {
            cx.proposer.remove(stored)
        } else {
            self.set_marker(cx, ticket, &Marker::Settled)
        }
        Outcome::Done
    }

    pub fn fold(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        update: FoldFn,
        table: TableId,
        key: &Bytes,
        event: &[u8],
    ) -> Outcome {
        if let Some(Marker::Folded(outcome)) = self.marker(ticket) {
            mark("fold repeated");
            return outcome;
        }

        let (key, before) = value::<Bytes>(cx, table, key);
        let outcome = match update(before.as_ref().map(|value| &value[..]), event) {
            Some(after) => {
                cx.proposer.put(key, &after);
                Outcome::Folded { before, after }
            }
            None => Outcome::Fault,
        };
        self.set_marker(cx, ticket, &Marker::Folded(outcome.clone()));
        outcome
    }

    pub fn is_spent(&self, ticket: Ticket) -> bool {
        self.markers.is_spent(ticket) && !planted(Bug::MarkerDroppedEarly)
    }

    fn marker(&self, ticket: Ticket) -> Option<Marker> {
        self.markers.get(ticket).map(decode)
    }

    fn set_marker(&mut self, cx: &mut Context, ticket: Ticket, marker: &Marker) {
        let marker = encode(marker);
        self.markers.set(ticket, &marker);
        cx.proposer.change(&Change::Mark(ticket, &marker));
    }

    pub fn hear_floor(&mut self, cx: &mut Context, sender: Shard, floor: Floor) {
        let mut frees_some = false;
        for (ticket, marker) in self.markers.behind(sender, &floor) {
            frees_some = true;
            if let hold @ Marker::Held(..) = decode(marker) {
                mark("hold moved to the store");
                cx.proposer.put(Name::Hold(ticket).key(cx.disk, 0), &hold);
            }
        }
        if frees_some {
            mark("markers reclaimed");
            cx.proposer.change(&Change::Floor(sender, floor.clone()));
            self.markers.raise(sender, floor);
        }
    }

    /// Whoever has markers asks for the floors, so none is left behind when a sender changes leader or goes quiet.
    pub fn fire_timers(&mut self, env: &mut Env) {
        if env.now < self.floors_at {
            return;
        }
        self.floors_at = env.now + FLOORS_EVERY;
        for &node in self.markers.senders().flat_map(|sender| env.config.layout.replicas(sender)) {
            env.outbox.send(node, &Message::AskFloor);
        }
        self.hot_keys = self.sampled.drain().filter(|(_, takes)| *takes > SAMPLE).collect();
        self.hot_keys.sort_unstable_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
        self.hot_keys.truncate(5);
    }

    fn sample(&mut self, env: &mut Env, table: TableId, amounts: &[(Bytes, u64)]) {
        for (key, _) in amounts {
            env.counts.takes += 1;
            if env.random().is_multiple_of(SAMPLE) {
                *self.sampled.entry((table, key.clone())).or_default() += SAMPLE;
            }
        }
    }
}

/// The counters and ordered values that answering this would read.
pub fn keys_read_by(disk: &Disk, ask: &Ask) -> Vec<Key> {
    match ask {
        Ask::Peek { table, key }
        | Ask::Fold { table, key, .. }
        | Ask::Deliver { table, delivery: Delivery { key, .. } } => {
            vec![Name::Value(key).key(disk, *table)]
        }
        Ask::Take { table, amounts, .. } => amounts.iter().map(|(key, _)| Name::Value(key).key(disk, *table)).collect(),
        Ask::Once(_) | Ask::Settle { .. } => Vec::new(),
    }
}

/// Of what is committed, without this leader's later changes.
pub fn peek(env: &Env, disk: &mut Disk, table: TableId, key: &Bytes) -> Outcome {
    let key = Name::Value(key).key(disk, table);
    let stored = Some(disk.cache.get(&key)).filter(|bytes| !bytes.is_empty());
    if env.schema.tables[table as usize].kind == TableKind::Ordered {
        return Outcome::Values(vec![stored.map(decode)]);
    }
    let counter: Counter = stored.map(decode).unwrap_or_default();
    Outcome::Units(vec![counter.units.saturating_sub(counter.held).try_into().unwrap_or(i64::MAX)])
}

fn counter(cx: &mut Context, table: TableId, key: &Bytes) -> (Key, Counter) {
    let (key, counter) = value(cx, table, key);
    (key, counter.unwrap_or_default())
}

fn put_counter(cx: &mut Context, key: Key, counter: Counter) {
    assert!(counter.is_sound(), "more units are held than there are");
    cx.proposer.put(key, &counter);
}

fn value<T: serde::de::DeserializeOwned>(cx: &mut Context, table: TableId, key: &Bytes) -> (Key, Option<T>) {
    let key = Name::Value(key).key(cx.disk, table);
    let value = Some(cx.proposer.get(cx.disk, &key)).filter(|bytes| !bytes.is_empty()).map(decode);
    (key, value)
}
