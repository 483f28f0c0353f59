//! The calling side of every protocol, used by gateways, workflows and rules alike.
//!
//! A *job* is one operation: a part for each key or shard, all under way at once, each sent again until it is
//! answered. A job never gives up; its owner may cancel it.

mod ask;
mod delays;
mod jobs;
mod peers;
mod quorum;
mod work;

use std::collections::VecDeque;

use delays::Delays;
use jobs::Jobs;
pub use peers::{Peers, Reach};
use quorum::Quorum;
use work::Part;
pub use work::Work;

use crate::env::Env;
use crate::lanes::fits;
use crate::probe::mark;
use crate::wire::{FromReplica, Header, KeyRef, Message, Tag, ToReplica};
use crate::{MILLISECOND, NodeId, Outcome, RequestId, Time, WorkflowId};

pub type JobId = u64;

const LONGEST_BACKOFF: Time = 400 * MILLISECOND;
/// A read of several keys is abandoned at this much. The flow would refuse half of it, but not before it had all been
/// held in memory, and logged.
const MAX_GATHERED: isize = 4 << 20;

pub struct Client {
    pub peers: Peers,
    delays: Delays,
    jobs: Jobs,
    done: VecDeque<(JobId, Owner, Outcome)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Request(RequestId),
    /// The step that this workflow is at.
    Step(WorkflowId),
    /// Something that a workflow owes, whatever step it is at.
    Debt {
        workflow: WorkflowId,
        due: Due,
    },
    Forward(u64),
    /// Another node's part, which it asked this one to relay.
    Relay(NodeId, Tag),
}

/// How far a workflow may get before a debt is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::enum_variant_names)]
pub enum Due {
    BeforeNextStep,
    BeforeAnswer,
    BeforeEnd,
}

struct Job {
    owner: Owner,
    work: Work,
    unfinished: usize,
    /// The bytes that its parts have grown by.
    gathered: isize,
    began: Time,
    retry_at: Time,
    backoff: Time,
}

enum Progress {
    Waiting,
    RetryIn(Time),
    Done(Outcome),
}

/// Who a reply is from.
pub struct Reply<'a> {
    pub node: NodeId,
    pub slot: usize,
    pub header: &'a Header,
}

impl Client {
    pub fn new(env: &mut Env) -> Client {
        Client {
            peers: Peers::new(env),
            delays: Delays::new(env),
            jobs: Jobs::new(env.random()),
            done: VecDeque::new(),
        }
    }

    /// So that no late reply matches a job that begins from now on.
    pub fn renumber(&mut self, env: &mut Env) {
        self.jobs.serial = env.random();
    }

    pub fn begin(&mut self, env: &mut Env, owner: Owner, mut work: Work) -> JobId {
        if work.parts.is_empty() {
            let job = self.jobs.spend_id();
            self.done.push_back((job, owner, work.outcome()));
            return job;
        }
        let job = self.jobs.next_id();
        for (part, index) in work.parts.iter_mut().zip(0..) {
            let tag = Tag { job, part: index };
            match part {
                Part::Quorum(quorum) => quorum.begin(env, &self.peers, tag),
                Part::Question(question) => question.begin(env, &self.peers, tag),
                Part::Done(_) => {}
            }
        }
        let (backoff, retry_at) = (work.patience, env.now + work.patience);
        let unfinished = work.parts.len();
        self.jobs.insert(Job { owner, unfinished, gathered: 0, work, began: env.now, retry_at, backoff });
        job
    }

    /// A part that is not settled quickly is dropped: by then its owner is asking the replicas itself.
    pub fn relay(&mut self, env: &mut Env, from: NodeId, tag: Tag, key: KeyRef, request: ToReplica) {
        let own = env.place_of(env.config.node).map(|(shard, _)| shard);
        if let Some(quorum) = Quorum::relayed(env, key, request).filter(|quorum| Some(quorum.shard()) == own) {
            self.begin(env, Owner::Relay(from, tag), Work::new([Part::Quorum(quorum)]));
        }
    }

    /// What was sent may still take effect.
    pub fn cancel(&mut self, job: JobId) {
        if self.jobs.remove(job).is_none() {
            self.done.retain(|done| done.0 != job);
        }
    }

    pub fn cancel_workflows(&mut self) {
        let keep = |owner: &Owner| !matches!(owner, Owner::Step(_) | Owner::Debt { .. });
        self.jobs.retain(|job| keep(&job.owner));
        self.done.retain(|(_, owner, _)| keep(owner));
    }

    pub fn poll_done(&mut self) -> Option<(Owner, Outcome)> {
        self.done.pop_front().map(|(_, owner, outcome)| (owner, outcome))
    }

    pub fn hear_replica(&mut self, env: &mut Env, from: &Reply, tag: Tag, reply: FromReplica) {
        // One sealed replica is enough. That goes back as it came, since an outcome would say that a majority is up.
        if let FromReplica::Final(..) = reply
            && let Some(&mut Job { owner: Owner::Relay(to, theirs), .. }) = self.jobs.get(tag.job)
        {
            self.cancel(tag.job);
            return env.outbox.send(to, &Message::FromReplica(theirs, reply));
        }
        // A read holds one replica's facts until another's come. Those that have begun to gather go on, and others ask again.
        if let FromReplica::Facts(_, facts) = reply
            && !fits(facts.bytes().len(), self.gathered(), env.config.tuning.flow_bytes / 2)
            && self.jobs.get(tag.job).is_some_and(|job| job.gathered == 0)
        {
            return mark("facts dropped for want of room");
        }
        self.advance(env, from, tag, |env, _, part| match part {
            Part::Quorum(quorum) => quorum.hear(env, tag, from, reply),
            _ => Progress::Waiting,
        });
    }

    /// `None` from a replica that does not lead.
    pub fn hear_outcome(&mut self, env: &mut Env, from: &Reply, tag: Tag, outcome: Option<Outcome>) {
        if outcome.is_some() {
            self.peers.hear_outcome(env, from.node);
        }
        self.advance(env, from, tag, |env, peers, part| match (part, outcome) {
            (Part::Question(_) | Part::Quorum(_), Some(outcome)) => Progress::Done(outcome),
            (Part::Question(question), None) => question.redirect(env, peers, tag, from),
            _ => Progress::Waiting,
        });
    }

    fn advance(
        &mut self,
        env: &mut Env,
        from: &Reply,
        tag: Tag,
        hear: impl FnOnce(&mut Env, &Peers, &mut Part) -> Progress,
    ) {
        let Some(job) = self.jobs.get(tag.job) else { return };
        let Some(part) = job.work.parts.get_mut(tag.part as usize) else { return };
        let sender = env.place_of(from.node).map(|place| place.0);
        let Some(target) = part.target().filter(|target| Some(target.0) == sender) else { return };
        let (before, mut retry_at) = (part.bytes(), Time::MAX);
        match hear(env, &self.peers, part) {
            Progress::Waiting => {}
            Progress::RetryIn(delay) => retry_at = env.now + delay,
            Progress::Done(outcome) => {
                *part = Part::Done(outcome);
                self.delays.finished(target, job.began, env.now);
                job.unfinished -= 1;
            }
        }
        let growth = part.bytes() as isize - before as isize;
        job.gathered += growth;
        let is_too_much = job.gathered > MAX_GATHERED && job.work.parts.len() > 1;
        if job.unfinished == 0 || is_too_much {
            let job = self.jobs.remove(tag.job).expect("it is under way");
            self.done.push_back((tag.job, job.owner, if is_too_much { Outcome::Fault } else { job.work.outcome() }));
        } else if retry_at < job.retry_at {
            job.retry_at = retry_at;
            self.jobs.remind(retry_at, tag.job);
        }
        self.jobs.gathered += growth;
    }

    pub fn fire_timers(&mut self, env: &mut Env) {
        while let Some(id) = self.jobs.take_due(env.now)
            && let Some(job) = self.jobs.get(id)
        {
            let grace = job.work.shards().map(|target| self.delays.grace(target, job.began)).min();
            if let Some(until) = grace.filter(|&until| until > env.now) {
                job.retry_at = until;
                self.jobs.remind(until, id);
                continue;
            }
            if matches!(job.owner, Owner::Relay(..)) && job.backoff >= LONGEST_BACKOFF {
                self.jobs.remove(id);
                continue;
            }
            env.counts.resends += 1;
            for (part, index) in job.work.parts.iter_mut().zip(0..) {
                let tag = Tag { job: id, part: index };
                match part {
                    Part::Quorum(quorum) => quorum.retry(env, &mut self.peers, tag),
                    Part::Question(question) => question.retry(env, &self.peers, tag),
                    Part::Done(_) => {}
                }
            }
            let retry_at = env.now + job.backoff;
            job.retry_at = retry_at;
            job.backoff = (2 * job.backoff).min(LONGEST_BACKOFF).max(job.work.patience);
            self.jobs.remind(retry_at, id);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.jobs.next_timer()
    }

    /// The bytes that reads have been sent, and hold until they are finished.
    pub fn gathered(&self) -> usize {
        self.jobs.gathered.max(0) as usize
    }

    pub fn jobs(&self) -> usize {
        self.jobs.len()
    }
}
