//! How far a node's work is behind for want of credits. A gateway's host holds that against the clients, and a leader against
//! new workflows.
//!
//! A balancer that is told to send less cannot tell which requests would have waited. So the queue of a shard counts only if
//! it is typical: the backlog is the wait of the median answer, as a number of requests. One shard that is slow or down, or
//! one key in debt, then holds up nothing that is meant for others.

use super::Caller;
use super::debts::class_of;
use crate::Time;
use crate::env::Env;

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

    /// Whether the steps of this node's workflows wait for credits for about a period of [`Throughput`], on average over those
    /// that are answered. No window counts for more than three, so one shard that is slow or down holds up only its own.
    ///
    /// A front's windows have its requests too, so they say nothing of this.
    ///
    /// [`Throughput`]: crate::flow_control::Throughput
    pub fn are_steps_behind(&self, env: &Env) -> bool {
        if !self.has_queue() || env.config.front {
            return false;
        }
        let (mut queued, mut answered) = (0, 0);
        for window in self.windows.but_for_rules() {
            let answers = window.answers.in_last_period(env.now);
            queued += window.queue.len().min(3 * answers);
            answered += answers;
        }
        queued > answered
    }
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
    fn only_queues_that_most_answers_have_met_are_a_backlog() {
        assert_eq!(at_the_median(vec![(5000, 100), (0, 900)]), 0);
        assert_eq!(at_the_median(vec![(0, 100), (5000, 900)]), 5000);
        assert_eq!(at_the_median(vec![(5000, 250), (0, 250), (0, 250), (0, 250)]), 0);
        assert_eq!(at_the_median(vec![(5000, 10), (99, 330), (99, 330), (99, 330)]), 300);
        assert_eq!(at_the_median(Vec::new()), 0);
    }
}
