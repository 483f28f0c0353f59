//! A caller's windows: one for each shard's replicas, and one for each group's leader.
//!
//! Every send takes credits from its window, and a sub-request that finds too few waits in that window's queue. Windows
//! are independent, so a slow shard holds up only what is meant for it.

use super::peers::Need;
use super::{ENOUGH_TRIES, RESEND_DELAY, Target, WAIT_LEASE};
use crate::env::Env;
use crate::flow_control::{LONGEST_WAIT, Queue};
use crate::sim_hooks::{Bug, planted};
use crate::wire::CorrelationId;
use crate::{Credits, MAX_GROUPS, Micros, Shard, Time};

/// The class of ordinary work. Only settlements and overdue steps come before it, since others wait for what they hold.
pub const ORDINARY: usize = 1;

pub struct Windows {
    /// The windows of each shard, by role and shard: that of its replicas, and then those of its groups' leaders.
    all: Vec<Vec<[Window; 1 + MAX_GROUPS]>>,
    /// The windows whose queues may have entries.
    pub backlogged: Vec<Target>,
}

#[derive(Default)]
pub struct Window {
    /// The credits that the receiver has granted, and those that are in use.
    pub size: Credits,
    used: Credits,
    pub queue: Queue<CorrelationId>,
    /// When the newest of the answered sub-requests was sent, and when it was answered.
    newest: (Time, Time),
    /// How many rounds of timeouts there have been since the last answer, and when the last began.
    timeouts: (u8, Time),
    /// Since when those rounds have followed each other without a break.
    failing_since: Time,
}

impl Windows {
    pub fn new(env: &Env) -> Windows {
        let shard = |_| std::array::from_fn(|_| Window { size: *env.config.tuning.credits.end(), ..Window::default() });
        let all = env.config.layout.roles.iter().map(|shards| (0..shards.len()).map(shard).collect()).collect();
        Windows { all, backlogged: Vec::new() }
    }

    pub fn of(&mut self, (shard, need): Target) -> &mut Window {
        &mut self.all[shard.role as usize][shard.index as usize][index(need)]
    }

    pub fn enqueue(&mut self, now: Time, target: Target, class: usize, id: CorrelationId) {
        let is_same = |other: &(Shard, Need)| other.0 == target.0 && index(other.1) == index(target.1);
        if self.of(target).queue.is_empty() && !self.backlogged.iter().any(is_same) {
            self.backlogged.push(target);
        }
        self.of(target).queue.push(now, class, id);
    }

    /// When some queue next has an entry to send or to expire.
    pub fn next_timer(&self) -> Time {
        let windows = self
            .backlogged
            .iter()
            .map(|(shard, need)| &self.all[shard.role as usize][shard.index as usize][index(*need)]);
        windows.map(|it| if it.may_dequeue() { Time::MIN } else { it.queue.next_expiry() }).fold(Time::MAX, Time::min)
    }
}

fn index(need: Need) -> usize {
    match need {
        Need::Majority => 0,
        Need::Leader(group) | Need::NewWorkflow(group) => 1 + usize::from(group),
    }
}

impl Window {
    /// Whether work of this class may be sent now, ahead of all that is queued.
    pub fn admits(&self, class: usize) -> bool {
        self.has_room(class) && self.queue.first_class().is_none_or(|first| first > class)
    }

    pub fn may_dequeue(&self) -> bool {
        self.queue.first_class().is_some_and(|class| self.has_room(class))
    }

    /// Expensive work may only begin in the first half of the window. With [`Window::take`], that leaves ordinary work
    /// a quarter of it. The dearest may begin only in the first eighth: the grant shrinks until the receiver keeps up with
    /// such work, and must then still be enough for a leader's requests, which take several round trips.
    fn has_room(&self, class: usize) -> bool {
        self.used < self.size.div_ceil(1 << class.saturating_sub(ORDINARY).min(3)) || planted(Bug::NoCredits)
    }

    /// Takes credits for work of this cost, and returns how many.
    pub fn take(&mut self, cost: Credits) -> Credits {
        let credits = cost.min(self.size.div_ceil(4)).max(1);
        self.used += credits;
        credits
    }

    pub fn give_back(&mut self, credits: Credits) {
        self.used -= credits;
    }

    pub fn answered(&mut self, sent_at: Time, now: Time) {
        self.newest = self.newest.max((sent_at, now));
        self.timeouts.0 = 0;
    }

    /// Timeouts that come together count once, since one pause of this node's own can cause any number.
    pub fn timed_out(&mut self, now: Time) {
        if !self.is_failing(now) {
            self.failing_since = now;
        }
        if now >= self.timeouts.1 + RESEND_DELAY {
            self.timeouts = (self.timeouts.0.saturating_add(1), now);
        }
    }

    /// Whether the receiver has been tried throughout this span of time, up to `now`, and has answered nothing.
    pub fn has_failed_for(&self, span: Micros, now: Time) -> bool {
        self.is_failing(now) && now >= self.failing_since + span
    }

    /// A receiver that nobody has tried lately may be back.
    fn is_failing(&self, now: Time) -> bool {
        self.timeouts.0 > 0 && now < self.timeouts.1 + WAIT_LEASE
    }

    pub fn is_silent(&self) -> bool {
        self.timeouts.0 >= ENOUGH_TRIES
    }

    /// Until when a sub-request is only as late as the others, and so is probably not lost. While answers go on coming,
    /// each is given twice as long as the newest of those took. A receiver that has stopped gets no extra time.
    pub fn is_merely_late_until(&self, sent_at: Time) -> Time {
        let (newest_sent_at, answered_at) = self.newest;
        (sent_at + (2 * (answered_at - newest_sent_at)).min(LONGEST_WAIT)).min(answered_at + RESEND_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    /// In milliseconds: sub-requests that began and finished at these times, and when one begun at 1000 may be resent.
    fn resend_not_before(finished: &[(Micros, Micros)]) -> Micros {
        let mut window = Window::default();
        finished
            .iter()
            .for_each(|(began, finished)| window.answered(Time(began * MILLISECOND), Time(finished * MILLISECOND)));
        window.is_merely_late_until(Time(1000 * MILLISECOND)).0 / MILLISECOND
    }

    #[test]
    fn a_sub_request_in_a_moving_queue_is_waited_for() {
        assert_eq!(resend_not_before(&[(800, 1100), (950, 1250)]), 1350);
    }

    #[test]
    fn a_sub_request_that_was_overtaken_is_not() {
        assert_eq!(resend_not_before(&[(1080, 1090), (200, 1095)]), 1020);
    }

    #[test]
    fn nor_is_one_whose_shard_has_stopped() {
        assert_eq!(resend_not_before(&[(600, 900)]), 1000);
    }

    #[test]
    fn expensive_work_leaves_room_for_ordinary_work() {
        let mut window = Window { size: 64, ..Window::default() };
        window.take(15);
        while window.admits(ORDINARY + 1) {
            window.take(1000);
        }
        assert!(window.used <= 48 && window.admits(ORDINARY));
    }
}
