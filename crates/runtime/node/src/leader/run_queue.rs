//! The run queue: what a leader puts off once it has done enough work in one iteration of the node's loop.
//!
//! Each run of a program's code is within its budget, but nothing limits how many are due at once. An iteration that
//! ran them all would hold up heartbeats, and depose the leader, and then its successor.

use crate::env::Env;
use crate::flow_control::Queue;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, LeaderRequest};
use crate::{NodeId, Outcome, Time, WorkflowId};

#[derive(Default)]
pub struct RunQueue {
    jobs: Queue<(JobClass, Job)>,
    /// The work done in the iteration with this number.
    done: usize,
    iteration: u64,
}

pub enum Job {
    /// A request that runs the program's code: a `once` or a `fold`.
    Request(NodeId, CorrelationId, Box<LeaderRequest>),
    /// A workflow that an earlier leader began, and whose flow has yet to be replayed.
    Replay(WorkflowId),
    /// A workflow whose step has ended, and whose flow has yet to be told.
    Resume(WorkflowId, Outcome),
    /// A suspended workflow whose response has come. That is kept in [`Responses`](super::responses::Responses).
    Deliver(WorkflowId),
}

#[derive(Clone, Copy)]
pub enum JobClass {
    /// The workflow has cost little so far.
    Cheap,
    /// The workflow is expensive, or nothing is known of it.
    Other,
}

impl RunQueue {
    /// Counts work that has been done, in the units of [`count_work`](crate::count_work).
    pub fn charge(&mut self, env: &Env, work: usize) {
        (self.done, self.iteration) = (self.done(env) + work, env.iteration);
    }

    fn done(&self, env: &Env) -> usize {
        if self.iteration == env.iteration { self.done } else { 0 }
    }

    pub fn has_time(&self, env: &Env) -> bool {
        self.done(env) < env.share(env.config.tuning.work_per_iteration)
    }

    /// Whether new work may be done at once, and need not be queued.
    pub fn is_clear(&self, env: &Env) -> bool {
        self.jobs.is_empty() && self.has_time(env)
    }

    pub fn push(&mut self, env: &Env, class: JobClass, job: Job) {
        covered("work put off to a later iteration");
        self.jobs.push(env.now, class as usize, (class, job));
    }

    /// Takes the next job, if this iteration has time for it.
    pub fn pop(&mut self, env: &Env) -> Option<Job> {
        // A request that has waited too long is dropped, since its caller asks again. All else must be done some time.
        while let Some((_, (class, job))) = self.jobs.pop_expired(env.now) {
            if !matches!(job, Job::Request(..)) {
                self.push(env, class, job);
            }
        }
        let (_, (_, job)) = self.has_time(env).then(|| self.jobs.pop(env.now))??;
        Some(job)
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        if self.is_empty() { Time::MAX } else { Time::MIN }
    }
}
