//! The queue in which all excess work waits.
//!
//! The cheapest class goes first. Within a class the oldest does, so that a short stall delays everyone a little. Once
//! the oldest has waited long, the newest goes first instead (adaptive LIFO, as in "Fail at Scale", Maurer 2015). Under an
//! overload, those that are served are then served in time, and the rest expire without having cost anything.
//!
//! Work that passes through several queues would lose in each, and little of it would come to its end. So it can have a
//! *rank*, which is the same in all of them, as in DAGOR (Zhou et al., SoCC 2018). A standing queue gives the turn of a
//! ranked entry to the best rank among the recent ones. What has got through one queue then gets through any that is no
//! more overloaded. Older entries have missed their turn, or the backlog of an overload would hold up those that come after.

use std::collections::VecDeque;

use crate::sim_hooks::{Bug, planted};
use crate::{MILLISECOND, Micros, Time};

/// A class whose oldest entry has waited this long is served newest first.
pub const STANDING: Micros = 50 * MILLISECOND;
/// An entry that has waited this long is unlikely to be served, and its client should be told while it still listens.
pub const LONGEST_WAIT: Micros = 900 * MILLISECOND;

pub struct Queue<T> {
    classes: Vec<Class<T>>,
    len: usize,
}

/// The entries of one class, with their times of arrival.
struct Class<T> {
    /// The entries that have no rank, and then those of each rank from the best. Each list has its oldest first.
    lists: Vec<VecDeque<(Time, T)>>,
    len: usize,
}

/// An entry that has left the queue, to be served or, if it has `expired`, to be refused.
pub struct Turn<T> {
    pub since: Time,
    pub item: T,
    pub expired: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Queue<T> {
        Queue { classes: Vec::new(), len: 0 }
    }
}

impl<T> Queue<T> {
    /// Adds an entry that has been waiting `since`. A lower `class` is served before a higher one.
    pub fn push(&mut self, since: Time, class: usize, item: T) {
        self.push_ranked(since, class, None, item);
    }

    /// The same, for an entry that may have a rank. A lower rank is better.
    pub fn push_ranked(&mut self, since: Time, class: usize, rank: Option<usize>, item: T) {
        if self.classes.len() <= class {
            self.classes.resize_with(class + 1, || Class { lists: Vec::new(), len: 0 });
        }
        self.classes[class].push(since, rank.map_or(0, |rank| 1 + rank), item);
        self.len += 1;
    }

    /// The class that [`Queue::pop`] would take from.
    pub fn first_class(&self) -> Option<usize> {
        self.classes.iter().position(|class| class.len > 0)
    }

    /// Takes the entry to serve next, with the time since which it has waited.
    pub fn pop(&mut self, now: Time) -> Option<(Time, T)> {
        self.pop_from(now, 0)
    }

    /// The same, passing over the classes below `least`.
    pub fn pop_from(&mut self, now: Time, least: usize) -> Option<(Time, T)> {
        self.classes.iter_mut().skip(least).find_map(|class| class.pop(now)).inspect(|_| self.len -= 1)
    }

    /// Takes an entry that has waited too long, if there is one.
    pub fn pop_expired(&mut self, now: Time) -> Option<(Time, T)> {
        self.classes.iter_mut().find_map(|class| class.pop_expired(now)).inspect(|_| self.len -= 1)
    }

    /// Takes the next entry, for a server to which a refusal is work too. Expired entries go first, since their clients
    /// have been promised an answer in time.
    pub fn next_turn(&mut self, now: Time) -> Option<Turn<T>> {
        let expired = self.pop_expired(now).map(|(since, item)| Turn { since, item, expired: true });
        expired.or_else(|| self.pop(now).map(|(since, item)| Turn { since, item, expired: false }))
    }

    /// When the oldest entry expires, or `Time::MAX` if there is none.
    pub fn next_expiry(&self) -> Time {
        self.oldest().map_or(Time::MAX, |since| since + LONGEST_WAIT)
    }

    /// Since when the oldest entry has waited.
    pub fn oldest(&self) -> Option<Time> {
        self.classes.iter().filter_map(|class| Some(class.oldest()?.0)).min()
    }

    pub fn oldest_of(&self, class: usize) -> Option<Time> {
        Some(self.classes.get(class)?.oldest()?.0)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn len_of(&self, class: usize) -> usize {
        self.classes.get(class).map_or(0, |class| class.len)
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

impl<T> Class<T> {
    fn push(&mut self, since: Time, list: usize, item: T) {
        if self.lists.len() <= list {
            self.lists.resize_with(list + 1, VecDeque::new);
        }
        let entries = &mut self.lists[list];
        let is_newest = entries.back().is_none_or(|newest| newest.0 <= since);
        let at = if is_newest { entries.len() } else { entries.partition_point(|entry| entry.0 <= since) };
        entries.insert(at, (since, item));
        self.len += 1;
    }

    /// Since when the oldest entry has waited, and which list has it.
    fn oldest(&self) -> Option<(Time, usize)> {
        let lists = if self.len == 0 { &[][..] } else { &self.lists };
        lists.iter().zip(0..).filter_map(|(entries, list)| Some((entries.front()?.0, list))).min()
    }

    fn pop(&mut self, now: Time) -> Option<(Time, T)> {
        let (since, oldest) = self.oldest()?;
        self.len -= 1;
        if now < since + STANDING || planted(Bug::OldestFirst) {
            return self.lists[oldest].pop_front();
        }
        let arrival = |entries: &VecDeque<(Time, T)>| entries.back().map(|newest| newest.0);
        let (unranked, ranked) = self.lists.split_first_mut().expect("the class has an entry");
        match ranked.iter().filter_map(arrival).max().filter(|&newest| Some(newest) > arrival(unranked)) {
            Some(newest) => ranked.iter_mut().find_map(|it| it.pop_back_if(|entry| entry.0 + STANDING >= newest)),
            None => unranked.pop_back(),
        }
    }

    fn pop_expired(&mut self, now: Time) -> Option<(Time, T)> {
        let (_, oldest) = self.oldest().filter(|(since, _)| now >= *since + LONGEST_WAIT)?;
        self.len -= 1;
        self.lists[oldest].pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues entries that came at these milliseconds in these classes, and gives the order in which they are served.
    fn served(entries: &[(Micros, usize)], now: Micros) -> Vec<Micros> {
        let mut queue = Queue::default();
        entries.iter().for_each(|&(at, class)| queue.push(Time(at * MILLISECOND), class, at));
        std::iter::from_fn(|| queue.pop(Time(now * MILLISECOND))).map(|entry| entry.1).collect()
    }

    #[test]
    fn a_short_queue_is_served_in_order_and_a_standing_one_newest_first() {
        assert_eq!(served(&[(1, 0), (3, 0), (2, 0)], 10), [1, 2, 3]);
        assert_eq!(served(&[(1, 0), (2, 0), (99, 0)], 100), [99, 2, 1]);
    }

    #[test]
    fn a_cheaper_class_goes_first_however_long_the_others_have_waited() {
        assert_eq!(served(&[(1, 3), (2, 1), (99, 0)], 100), [99, 2, 1]);
    }

    /// The same for entries of one class, with these ranks.
    fn served_by_rank(entries: &[(Micros, Option<usize>)], now: Micros) -> Vec<Micros> {
        let mut queue = Queue::default();
        entries.iter().for_each(|&(at, rank)| queue.push_ranked(Time(at * MILLISECOND), 0, rank, at));
        std::iter::from_fn(|| queue.pop(Time(now * MILLISECOND))).map(|entry| entry.1).collect()
    }

    #[test]
    fn ranks_count_only_in_a_standing_queue() {
        let entries = [(1, Some(5)), (2, Some(0)), (3, Some(0)), (4, Some(2))];
        assert_eq!(served_by_rank(&entries, 10), [1, 2, 3, 4]);
        assert_eq!(served_by_rank(&entries, 100), [3, 2, 4, 1]);
    }

    #[test]
    fn a_backlog_of_good_ranks_does_not_hold_up_a_newcomer() {
        assert_eq!(served_by_rank(&[(1, Some(0)), (2, Some(0)), (99, Some(5))], 100), [99, 2, 1]);
    }

    #[test]
    fn an_entry_with_no_rank_goes_when_it_is_the_newest() {
        assert_eq!(served_by_rank(&[(1, Some(0)), (2, None), (3, Some(5)), (4, None)], 100), [4, 1, 3, 2]);
    }

    #[test]
    fn entries_of_every_class_expire() {
        let mut queue = Queue::default();
        [(0, 2), (5, 0)].into_iter().for_each(|(at, class)| queue.push(Time(at), class, at));
        assert_eq!(queue.pop_expired(queue.next_expiry()), Some((Time(0), 0)));
        assert_eq!((queue.pop_expired(Time(LONGEST_WAIT)), queue.len()), (None, 1));
    }
}
