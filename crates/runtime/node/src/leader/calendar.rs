//! The calendar: a group's one index in the store that is ordered by time.
//!
//! It is a calendar queue made of point lookups, because the store's keys are hashed. Entries are stored under their
//! second and their number within it, and a cursor follows the present. So an entry costs nothing until it is due. It
//! cannot be taken out sooner: whoever is given one must check that it still means something.
//!
//! The calendar's time is the number of seconds for which it has had a leader and some entry. It is counted, and not
//! read from a clock, so a wrong clock can change its pace but never strands an entry in the future.

use serde::Serialize;

use super::Context;
use crate::consensus::{CalendarState, Change, Name};
use crate::{Partition, SECOND, Time};

pub struct Calendar {
    /// The group's first partition, which has the entries.
    home: Partition,
    /// The replicated state, with this leader's uncommitted changes.
    state: CalendarState,
    /// When the next second begins. A new leader begins one at once, so that time passes however brief terms are.
    tick_at: Time,
}

impl Calendar {
    pub fn new(home: Partition, state: CalendarState) -> Calendar {
        Calendar { home, state, tick_at: Time::MIN }
    }

    /// Adds an entry that is due when this many more seconds have begun, and at least one.
    pub fn push(&mut self, cx: &mut Context, seconds: u64, entry: &impl Serialize) {
        let second = self.state.now.saturating_add(seconds.max(1));
        let count_key = Name::DueCount(self.home, second).key(cx.disk, 0);
        let count: u32 = cx.proposer.read_once(cx.disk, &count_key).unwrap_or(0);
        cx.proposer.put(Name::Due(self.home, second, count).key(cx.disk, 0), entry);
        cx.proposer.put(count_key, &count.saturating_add(1));
        self.state.entries = self.state.entries.saturating_add(1);
        self.log(cx);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if cx.env.now >= self.next_tick() {
            // Seconds vary a little, so that the bursts of work at their starts keep in step with nothing else.
            self.tick_at = cx.env.now + SECOND / 8 * 7 + cx.env.random() % (SECOND / 4);
            self.state.now = self.state.now.saturating_add(1);
            self.log(cx);
        }
    }

    pub fn next_tick(&self) -> Time {
        if self.state.entries == 0 { Time::MAX } else { self.tick_at }
    }

    /// Whether the cursor has yet to catch up with the present.
    pub fn is_behind(&self) -> bool {
        self.state.entries > 0 && self.state.second <= self.state.now
    }

    /// Takes the encoded entry at the cursor. At the end of a second it only moves on to the next, so each call does one lookup.
    pub fn pop(&mut self, cx: &mut Context) -> Option<Vec<u8>> {
        assert!(self.is_behind(), "a second that has not begun may yet be given entries");
        let CalendarState { second, next, .. } = self.state;
        let key = Name::Due(self.home, second, next).key(cx.disk, 0);
        let entry = cx.proposer.get_once(cx.disk, &key).into_owned();
        if entry.is_empty() {
            (self.state.second, self.state.next) = (second.saturating_add(1), 0);
            return None;
        }
        cx.proposer.remove(key);
        if next == 0 {
            cx.proposer.remove(Name::DueCount(self.home, second).key(cx.disk, 0));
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

    fn log(&self, cx: &mut Context) {
        cx.proposer.change(&Change::Calendar(self.state));
    }
}
