//! Lists of the sub-requests that are due at each time.
//!
//! Nearly all that one iteration sends is due at one of a few times. So the lists that are being filled are kept apart, and join
//! the ordered map only when the timers are next looked at. Emptied lists are used again, so that they need not grow.

use std::collections::BTreeMap;

use crate::Time;
use crate::wire::CorrelationId;

const MOST_OPEN: usize = 8;
const MOST_SPARE: usize = 16;
const LONGEST_SPARE: usize = 1024;

#[derive(Default)]
pub struct Timers {
    open: Vec<(Time, Vec<CorrelationId>)>,
    closed: BTreeMap<Time, Vec<CorrelationId>>,
    spare: Vec<Vec<CorrelationId>>,
}

impl Timers {
    #[inline]
    pub fn add(&mut self, due: Time, id: CorrelationId) {
        match self.open.iter_mut().find(|(at, _)| *at == due) {
            Some((_, ids)) => ids.push(id),
            None => self.open_list(due, id),
        }
    }

    fn open_list(&mut self, due: Time, id: CorrelationId) {
        if self.open.len() == MOST_OPEN {
            self.close_lists();
        }
        let mut ids = self.spare.pop().unwrap_or_default();
        ids.push(id);
        self.open.push((due, ids));
    }

    fn close_lists(&mut self) {
        for (due, ids) in self.open.drain(..) {
            match self.closed.get_mut(&due) {
                Some(earlier) => earlier.extend(ids),
                None => _ = self.closed.insert(due, ids),
            }
        }
    }

    /// Takes the next entry that is due, if any. Those before the first that `is_live` are dropped.
    pub fn take_due(
        &mut self,
        now: Time,
        mut is_live: impl FnMut(Time, CorrelationId) -> bool,
    ) -> Option<CorrelationId> {
        self.close_lists();
        loop {
            let mut first = self.closed.first_entry()?;
            let (at, ids) = (*first.key(), first.get_mut());
            while let Some(&id) = ids.last() {
                if is_live(at, id) {
                    return ids.pop_if(|_| at <= now);
                }
                ids.pop();
            }
            self.spare.extend(Some(first.remove()).filter(|ids| ids.capacity() <= LONGEST_SPARE));
            self.spare.truncate(MOST_SPARE);
        }
    }

    pub fn next(&self) -> Time {
        self.open.iter().map(|(at, _)| at).chain(self.closed.keys().next()).copied().fold(Time::MAX, Time::min)
    }
}
