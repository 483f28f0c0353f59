//! Calendars: a group's indexes in the store that are ordered by time. Each [`Kind`] of reminder has its own, so that one
//! which falls behind delays no other.
//!
//! Each is a calendar queue made of point lookups, because the store's keys are hashed. Entries are stored under their
//! second and their number within it, and a cursor follows the present. So an entry costs nothing until it is due. It
//! cannot be taken out sooner: whoever is given one must check that it still means something.
//!
//! A calendar's time is the number of seconds for which it has had a leader and some entry. It is counted, and not
//! read from a clock, so a wrong clock can change its pace but never strands an entry in the future. That of deadlines
//! follows the group's elapsed time instead.

use super::Context;
use crate::consensus::{CalendarState, Change, Name};
use crate::storage::key::Key;
use crate::{Micros, Partition, SECOND, TableId, Time};

/// Each forced recovery begins a new run of so many seconds.
const ERA: u64 = 1 << 32;

/// The number is the table of the calendar's stored keys.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Retries = 0,
    Waits = 1,
    Deadlines = 2,
}

pub struct Calendar {
    kind: Kind,
    /// The group's first partition, which has the entries.
    home: Partition,
    /// The replicated state, with this leader's uncommitted changes.
    state: CalendarState,
    /// When the next second begins. A new leader begins one at once, so that time passes however brief terms are.
    tick_at: Time,
}

impl Calendar {
    pub fn new(kind: Kind, home: Partition, state: CalendarState) -> Calendar {
        Calendar { kind, home, state, tick_at: Time::MIN }
    }

    /// Adds an entry that is due when this many more seconds have begun, and at least one.
    pub fn push(&mut self, cx: &mut Context, seconds: u64, entry: Vec<u8>) {
        let second = self.state.now.saturating_add(seconds.max(1));
        let count_key = self.key(cx, Name::DueCount(self.home, second));
        let count: u32 = cx.proposer.read_once(cx.disk, &count_key).unwrap_or(0);
        cx.proposer.put_encoded(self.key(cx, Name::Due(self.home, second, count)), entry);
        cx.proposer.put(count_key, &count.saturating_add(1));
        self.state.entries = self.state.entries.saturating_add(1);
        self.log(cx);
    }

    /// Adds an entry to the calendar of deadlines, which is due once so much more time has elapsed.
    pub fn push_after(&mut self, cx: &mut Context, wait: Micros, entry: Vec<u8>) {
        let elapsed = cx.elapsed.now(cx.env);
        if self.state.entries == 0 {
            let now = self.second_at(elapsed);
            self.state = CalendarState { now, second: now.saturating_add(1), next: 0, ..self.state };
            cx.elapsed.log(cx.env, cx.proposer);
        }
        self.push(cx, self.second_at(elapsed + wait + SECOND - 1).saturating_sub(self.state.now), entry);
    }

    fn second_at(&self, elapsed: Micros) -> u64 {
        (self.state.now / ERA * ERA).saturating_add(elapsed / SECOND)
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.kind == Kind::Deadlines {
            let now = self.second_at(cx.elapsed.now(cx.env));
            if self.state.entries > 0 && now > self.state.now {
                // Otherwise the next leader could begin at a time that the cursor has passed.
                cx.elapsed.log(cx.env, cx.proposer);
                self.state.now = now;
                self.log(cx);
            }
        } else if cx.env.now >= self.next_tick() {
            // Seconds vary a little, so that the bursts of work at their starts keep in step with nothing else.
            self.tick_at = cx.env.now + SECOND / 8 * 7 + cx.env.random() % (SECOND / 4);
            self.state.now = self.state.now.saturating_add(1);
            self.log(cx);
        }
    }

    /// Elapsed time needs no timer, because it advances only when a packet comes.
    pub fn next_tick(&self) -> Time {
        if self.state.entries == 0 || self.kind == Kind::Deadlines { Time::MAX } else { self.tick_at }
    }

    /// Whether the cursor has yet to catch up with the present.
    pub fn is_behind(&self) -> bool {
        self.state.entries > 0 && self.state.second <= self.state.now
    }

    /// Takes the encoded entry at the cursor. At the end of a second it only moves on to the next, so each call does one lookup.
    pub fn pop(&mut self, cx: &mut Context) -> Option<Vec<u8>> {
        assert!(self.is_behind(), "a second that has not begun may yet be given entries");
        let CalendarState { second, next, .. } = self.state;
        let key = self.key(cx, Name::Due(self.home, second, next));
        let entry = cx.proposer.get_once(cx.disk, &key).into_owned();
        if entry.is_empty() {
            (self.state.second, self.state.next) = (second.saturating_add(1), 0);
            return None;
        }
        cx.proposer.remove(key);
        if next == 0 {
            cx.proposer.remove(self.key(cx, Name::DueCount(self.home, second)));
        }
        (self.state.next, self.state.entries) = (next.saturating_add(1), self.state.entries - 1);
        self.log(cx);
        Some(entry)
    }

    /// How far the calendar has been refilled since a forced recovery emptied it, unless that is done.
    pub fn refill_from(&self) -> Option<u64> {
        self.state.refill_from
    }

    pub fn set_refill_from(&mut self, cx: &mut Context, position: Option<u64>) {
        self.state.refill_from = position;
        self.log(cx);
    }

    fn key(&self, cx: &Context, name: Name) -> Key {
        name.key(cx.disk, self.kind as TableId)
    }

    fn log(&self, cx: &mut Context) {
        cx.proposer.change(&match self.kind {
            Kind::Retries => Change::Calendar(self.state),
            Kind::Waits => Change::Waits(self.state),
            Kind::Deadlines => Change::Deadlines(self.state),
        });
    }
}
