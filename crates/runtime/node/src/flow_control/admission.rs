//! How many workflows a leader keeps *at work*: waiting for a step or a commit, and not for a service, a lock or a threshold.
//!
//! Nearly all of a workflow's cost comes after its admission, and at other shards, so credits cannot tell how many to admit.
//! This limit does, as TCP's congestion window does for packets. At the limit each workflow that stops working lets a new one
//! in, so they come at the pace of whatever is slowest, and never in a burst. It falls while the cluster is behind with them,
//! and otherwise rises, ever faster, until there is none. See `journal/one-admission-limit.md`.

use crate::{MILLISECOND, Micros, Time};

const PERIOD: Micros = 50 * MILLISECOND;
/// A limit that has risen to this, and to twice what is at work, is lifted.
const LIFTED_AT: usize = 4096;
/// A limit rises by a sixteenth in a period, and by another for every two since it last fell. It then doubles after this many.
const STEEPEST: usize = 32;

#[derive(Default)]
pub struct AdmissionLimit {
    most: Option<usize>,
    /// The number of periods since it last fell.
    calm: usize,
    review_at: Time,
}

impl AdmissionLimit {
    pub fn most(&self) -> Option<usize> {
        self.most
    }

    pub fn review_at(&self) -> Time {
        self.review_at
    }

    /// Moves the limit, given how many workflows are `at_work`, and how many the cluster is `able` to carry at least.
    pub fn review(&mut self, now: Time, at_work: usize, able: usize) {
        let periods = 1 + (now.since(self.review_at) / PERIOD).min(STEEPEST as u64);
        self.review_at = now + PERIOD;
        if able < at_work.min(self.most.unwrap_or(usize::MAX)) {
            // It follows those at work down, so it falls no further while the last cut has yet to take effect.
            let wanted = (at_work * 7 / 8).max(able);
            self.most = Some(self.most.map_or(wanted, |most| wanted.clamp(most / 2, most)).max(1));
            self.calm = 0;
            return;
        }
        for _ in 0..periods {
            self.calm = STEEPEST.min(self.calm + 1);
            let risen = self.most.map(|most| most + (most * (self.calm / 2).max(1)).div_ceil(16));
            self.most = risen.filter(|&most| most < LIFTED_AT.max(2 * at_work));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after each period, in which so many were at work, and the cluster was able to carry so many.
    fn limits(periods: impl IntoIterator<Item = (usize, usize)>) -> Vec<Option<usize>> {
        let mut limit = AdmissionLimit::default();
        let review = |(at_work, able)| {
            limit.review(limit.review_at(), at_work, able);
            limit.most()
        };
        periods.into_iter().map(review).collect()
    }

    #[test]
    fn the_limit_falls_no_faster_than_the_workflows_at_work() {
        assert_eq!(limits([(800, 0), (800, 0), (900, 0), (640, 0), (8, 0)]), [700, 700, 700, 560, 280].map(Some));
    }

    #[test]
    fn a_leader_that_is_short_of_time_keeps_the_workflows_that_its_grant_allows() {
        assert_eq!(limits([(30, 32), (40, 32), (35, 32)]), [None, Some(35), Some(32)]);
    }

    #[test]
    fn the_least_limit_is_lifted_within_a_second_and_a_half() {
        let limits = limits([(1, 0)].into_iter().chain([(1, usize::MAX); 30]));
        assert_eq!((limits[0], limits[30]), (Some(1), None));
    }

    #[test]
    fn an_idle_leader_has_no_limit_left_when_it_next_looks() {
        let mut limit = AdmissionLimit::default();
        limit.review(Time(0), 1, 0);
        limit.review(Time(100 * PERIOD), 0, usize::MAX);
        assert_eq!(limit.most(), None);
    }
}
