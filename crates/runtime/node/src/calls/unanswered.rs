//! The attempts at calls that have ended with no response, and on which their services may still be at work.

use std::collections::{BTreeMap, BTreeSet};

use crate::CallId;
use crate::clocks::{SureDeadline, SureTime};

/// So many calls are remembered one by one.
const MOST_CALLS: usize = 1 << 14;

#[derive(Default)]
pub struct Unanswered {
    ends: BTreeMap<CallId, SureDeadline>,
    in_order: BTreeSet<(SureDeadline, CallId)>,
    /// The latest end of those that have been forgotten. Any call may have been one of them.
    forgotten_end: SureDeadline,
    /// The ends for the calls that an operator is waiting to resolve, which other calls must not put off.
    watched: BTreeMap<CallId, SureDeadline>,
    /// The groups in which some replica may not know yet that this node leads, each with an index of the log that would
    /// tell it. If that replica led before, and its clock has stopped, it has not hung up.
    pub unheard: BTreeMap<u8, u64>,
}

impl Unanswered {
    pub fn note(&mut self, id: CallId, end: SureDeadline, time: &SureTime) {
        self.watched.entry(id).and_modify(|kept| *kept = end.max(*kept));
        let kept = self.ends.entry(id).or_default();
        self.in_order.remove(&(*kept, id));
        *kept = end.max(*kept);
        self.in_order.insert((*kept, id));
        while let Some(&(end, id)) = self.in_order.first()
            && (time.has_reached(end) || self.ends.len() > MOST_CALLS)
        {
            self.in_order.pop_first();
            self.ends.remove(&id);
            self.forgotten_end = self.forgotten_end.max(end);
        }
    }

    /// Until when an attempt at this call may take effect, although it has ended here.
    pub fn end_of(&self, id: CallId) -> SureDeadline {
        let otherwise = || self.ends.get(&id).copied().unwrap_or_default().max(self.forgotten_end);
        self.watched.get(&id).copied().unwrap_or_else(otherwise)
    }

    pub fn watch(&mut self, id: CallId) {
        let end = self.end_of(id);
        if self.watched.len() == MOST_CALLS && !self.watched.contains_key(&id) {
            self.watched.pop_first();
        }
        self.watched.insert(id, end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_end_is_brought_forward_by_a_later_note_or_by_lack_of_room() {
        let (mut unanswered, time) = (Unanswered::default(), SureTime::default());
        unanswered.note(0, time.after(2), &time);
        unanswered.note(0, time.after(1), &time);
        assert!(unanswered.end_of(0) == time.after(2) && time.has_reached(unanswered.end_of(1)));
        (1..=2 * MOST_CALLS as CallId).for_each(|id| unanswered.note(id, time.after(3), &time));
        assert!(unanswered.end_of(0) >= time.after(2) && unanswered.end_of(1) == time.after(3));
        assert_eq!((unanswered.ends.len(), unanswered.in_order.len()), (MOST_CALLS, MOST_CALLS));
    }

    #[test]
    fn the_end_for_a_watched_call_is_put_off_only_by_its_own_attempts() {
        let (mut unanswered, time) = (Unanswered::default(), SureTime::default());
        unanswered.note(0, time.after(1), &time);
        unanswered.watch(0);
        unanswered.note(0, time.after(2), &time);
        (1..=2 * MOST_CALLS as CallId).for_each(|id| unanswered.note(id, time.after(3), &time));
        unanswered.watch(0);
        assert!(unanswered.end_of(0) == time.after(2));
    }
}
