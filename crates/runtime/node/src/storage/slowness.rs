//! Whether the disk is slow, judged by how long the log's batches wait for their syncs, and by how long a backlog lasts.

use crate::{MILLISECOND, Micros, SECOND, Time};

/// A sync is late if a batch has waited this long for it. A workflow waits for several in a row.
const LATE: Micros = 40 * MILLISECOND;
/// The disk is slow once late syncs have taken this much more time than prompt ones.
pub const SLOW_AFTER: Micros = 500 * MILLISECOND;
/// It then needs this much of the opposite, so that a disk that is slow in fits does not win back the lead between them.
const RECOVERY: Micros = 5 * SECOND;
/// A backlog that passes sooner than this is a burst of work, and says nothing of the disk.
const LASTING_BACKLOG: Micros = 3 * SECOND;

#[derive(Default)]
pub struct Slowness {
    pub is_slow: bool,
    /// Whether the oldest batch has waited for [`SLOW_AFTER`], or the last one did.
    has_waited_long: bool,
    /// The time spent on late syncs, less the time in which syncs were prompt.
    debt: Micros,
    /// The time up to which `debt` has been reckoned.
    reckoned_until: Time,
    /// When the node last woke from a pause, which was no fault of the disk.
    pub woke_at: Time,
    /// Since when the disk has been so far behind that the node refuses new writes.
    behind_since: Option<Time>,
}

impl Slowness {
    /// Notes that a batch has waited from `since` until `now`, and whether its sync `has_ended`. The host was busy for
    /// `excused` of that time, and may have left the news unread.
    pub fn observe(&mut self, now: Time, since: Time, excused: Micros, has_ended: bool) {
        let since = since.max(self.woke_at);
        self.has_waited_long = now.since(since) >= SLOW_AFTER || self.has_waited_long && !has_ended;
        if now.since(since) > LATE + excused {
            self.debt = (self.debt + now.since(since.max(self.reckoned_until))).min(RECOVERY);
        } else if has_ended {
            self.debt = self.debt.saturating_sub(now.since(self.reckoned_until));
        } else {
            return;
        }
        self.reckoned_until = now;
        if !self.is_slow && self.debt >= SLOW_AFTER {
            (self.is_slow, self.debt) = (true, RECOVERY);
        }
        self.is_slow &= self.debt > 0;
    }

    /// Notes whether the disk is behind. A checkpoint can be stuck while every sync of the log is prompt.
    pub fn observe_backlog(&mut self, now: Time, is_behind: bool) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now).max(self.woke_at));
        if self.behind_since.is_some_and(|since| now.since(since) >= LASTING_BACKLOG) {
            self.mark_slow(now);
        }
    }

    pub fn mark_slow(&mut self, now: Time) {
        (self.is_slow, self.debt, self.reckoned_until) = (true, RECOVERY, now);
    }

    /// Whether a slow disk only delays the node's work: its syncs end, and it has no backlog.
    pub fn keeps_up(&self) -> bool {
        !self.has_waited_long && self.behind_since.is_none()
    }

    /// Whether the disk is slow, or well on its way to that.
    pub fn is_late(&self) -> bool {
        self.is_slow || self.debt >= SLOW_AFTER / 4
    }

    /// Whether the disk still counts as slow, though its syncs have been prompt for a while.
    pub fn is_recovering(&self) -> bool {
        self.is_slow && self.debt < RECOVERY - SLOW_AFTER
    }

    pub fn end_recovery(&mut self) {
        (self.is_slow, self.debt) = (false, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the disk is slow after each run of syncs. A run is a number of syncs, and the milliseconds that each takes.
    fn verdicts<const N: usize>(excused: Micros, runs: [(u32, Micros); N]) -> [bool; N] {
        let (mut slowness, mut now) = (Slowness::default(), Time(SECOND));
        runs.map(|(syncs, milliseconds)| {
            for _ in 0..syncs {
                let since = now;
                now += milliseconds * MILLISECOND;
                slowness.observe(now, since, excused, true);
            }
            slowness.is_slow
        })
    }

    #[test]
    fn a_disk_is_soon_slow_and_takes_long_to_recover() {
        assert_eq!(verdicts(0, [(9, 50), (1, 50), (4900, 1), (100, 1)]), [false, true, true, false]);
    }

    #[test]
    fn hiccups_do_not_add_up_unless_they_take_most_of_the_time() {
        assert_eq!(verdicts(0, [(1, 400), (400, 1), (1, 400), (100, 1), (1, 400)]), [false, false, false, false, true]);
    }

    #[test]
    fn a_busy_host_is_not_a_slow_disk() {
        assert_eq!(verdicts(100 * MILLISECOND, [(100, 100)]), [false]);
    }
}
