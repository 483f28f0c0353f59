//! How far a node's work is behind for want of credits. A gateway's host holds that against the clients, and a leader against
//! new workflows.
//!
//! A balancer that is told to send less cannot tell which requests would have waited. So the queue of a shard counts only if
//! it is typical: the backlog is the wait of the median answer, as a number of requests. One shard that is slow or down, or
//! one key in debt, then holds up nothing that is meant for others.

use super::Caller;
use super::debts::class_of;
use super::peers::Need;
use super::window::Window;
use crate::env::Env;
use crate::{MAX_GROUPS, Time};

impl Caller {
    pub fn backlog(&self, now: Time) -> usize {
        let lines = || self.switches.lasting_lines(now);
        if self.windows.backlogged.is_empty() && lines().next().is_none() {
            return 0;
        }
        let windows = self.windows.iter().map(|it| {
            let in_line: usize = lines().filter(|line| self.windows.is_window_of(it, line.0)).map(|line| line.1).sum();
            (it.queue.len_of(class_of(1, 0)) + in_line, it.answers.in_last_period(now))
        });
        at_the_median(windows.filter(|&(_, answers)| answers > 0).collect())
    }

    /// Whether at least every other workflow of this node, on average, meets a queue that is a period of [`Throughput`] long.
    /// That may be at many leaders or shards, or at one that has a popular key.
    ///
    /// A window that answers under half as much as the others of its kind is left out, so one shard that is slow or down holds up
    /// only the workflows that need it. A front's windows have its requests too, so they say nothing of this.
    ///
    /// [`Throughput`]: crate::flow_control::Throughput
    pub fn are_steps_behind(&self, env: &Env) -> bool {
        if !self.has_queue() || env.config.front {
            return false;
        }
        let load = |it: &Window| (it.queue.len(), it.answers.in_last_period(env.now));
        let late_in = |tier| {
            let leaders = (0..MAX_GROUPS as u8).flat_map(|group| self.windows.across(tier, Need::Leader(group)));
            late_answers(leaders.map(load)) + late_answers(self.windows.across(tier, Need::Majority).map(load))
        };
        let late: usize = (0..env.config.layout.tiers.len()).map(late_in).sum();
        2 * late > env.admitted.in_last_period(env.now)
    }
}

/// Takes the queue and the recent answers of each window of one kind. Gives the answers of those that are late, and not slow.
fn late_answers(windows: impl Iterator<Item = (usize, usize)> + Clone) -> usize {
    let used = windows.filter(|&(_, answers)| answers > 0);
    let (count, all) = used.clone().fold((0, 0), |(count, all), (_, answers)| (count + 1, all + answers));
    used.filter(|&(queued, answers)| queued > answers && 2 * answers * count >= all).map(|it| it.1).sum()
}

/// Takes each window's queue and its recent answers.
fn at_the_median(mut windows: Vec<(usize, usize)>) -> usize {
    let all: usize = windows.iter().map(|(_, answers)| answers).sum();
    let as_if_all_waited = |&(queued, answers): &(usize, usize)| queued * all / answers;
    windows.sort_by_key(as_if_all_waited);
    let mut quicker = 0;
    let median = windows.iter().find(|(_, answers)| {
        quicker += answers;
        2 * quicker >= all
    });
    median.map_or(0, as_if_all_waited).min(windows.iter().map(|(queued, _)| queued).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_counts_at_a_busy_leader_but_not_at_a_slow_one() {
        let beside_59_others = |window| late_answers([window].into_iter().chain([(0, 10); 59]));
        assert_eq!([(200, 120), (100, 120), (200, 6), (200, 2), (200, 0)].map(beside_59_others), [120, 0, 6, 0, 0]);
    }

    #[test]
    fn only_queues_that_most_answers_have_met_are_a_backlog() {
        assert_eq!(at_the_median(vec![(5000, 100), (0, 900)]), 0);
        assert_eq!(at_the_median(vec![(0, 100), (5000, 900)]), 5000);
        assert_eq!(at_the_median(vec![(5000, 250), (0, 250), (0, 250), (0, 250)]), 0);
        assert_eq!(at_the_median(vec![(5000, 10), (99, 330), (99, 330), (99, 330)]), 300);
        assert_eq!(at_the_median(Vec::new()), 0);
    }
}
