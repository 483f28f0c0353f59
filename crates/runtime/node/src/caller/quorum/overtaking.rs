//! The outcome of a merge that is *overtaken*: its facts may have been sent, and then it finds its key gone.
//!
//! A tombstone has no facts, so it cannot say whether these were stored, and read, before it came. The cause of the key's
//! end can. Facts that anybody has seen keep their key from expiring for a lifetime. And if a key that was open when the
//! merge was checked is then erased, the merge may as well have come first. `journal/overtaken-merges.md` has the argument.

use super::{Quorum, Stage};
use crate::caller::work::Exchange;
use crate::caller::{Caller, Merger, Work};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, LeaderRequest};
use crate::{Facts, Outcome, Time};

/// When a merge began. That is before any copy of its facts was sent, by any node.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    At(Time),
    /// A workflow's journal does not say.
    Unknown,
    /// The exchange is no merge, or is another node's, or is for a key that was sealed or gone before it began.
    Irrelevant,
}

impl Start {
    pub(super) fn of(merger: Merger, now: Time) -> Start {
        match merger {
            Merger::Ordinary => Start::At(now),
            Merger::Checked(_) | Merger::Inherited => Start::Unknown,
            Merger::Refused | Merger::Unreserved | Merger::Holder | Merger::Forwarder(_) => Start::Irrelevant,
        }
    }
}

impl Work {
    /// The same work of a workflow, whose merge began at this time.
    pub fn begun_at(mut self, time: Time) -> Work {
        for sub_request in &mut self.sub_requests {
            if let Exchange::Quorum(Quorum { start: start @ Start::Unknown, .. }) = &mut sub_request.exchange {
                *start = Start::At(time);
            }
        }
        self
    }
}

impl Quorum {
    /// The stage that the exchange was at before it turned to a read, or to the write-back of a seal, with its facts.
    fn main_stage(&self) -> (&Stage, &Facts) {
        match (&self.interrupted, &self.stage) {
            (Some(interrupted), _) => (&interrupted.stage, &interrupted.facts),
            (None, Stage::Sealed { before, .. }) => (&before.0, &before.1),
            (None, stage) => (stage, &self.facts),
        }
    }
}

impl Caller {
    /// The outcome of a sub-request that has found its key gone. If only the key's deciding group can tell, this adds a
    /// sub-request that asks it, and gives `Done`, which counts for nothing beside that one's outcome.
    pub(in crate::caller) fn judge_tombstone(&mut self, env: &mut Env, id: CorrelationId) -> Outcome {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let quorum = match &rpc.work.sub_requests[id.sub_request as usize].exchange {
            Exchange::Quorum(quorum) if matches!(quorum.main_stage().0, Stage::Merge { .. }) => quorum,
            _ => return Outcome::Expired,
        };
        let (lifespan, age) = match (env.lifespans.of(quorum.table), quorum.start) {
            (None, _) | (_, Start::Irrelevant) => return Outcome::Expired,
            (_, Start::Unknown) => return Outcome::MaybeMerged,
            (Some(lifespan), Start::At(time)) => (lifespan, env.now.since(time)),
        };
        covered("merge overtaken by the end of its key");
        let is_young = age < lifespan.shortest;
        let Some(role) = lifespan.erased_at else { return Outcome::after_expiry(is_young) };
        // A gateway reserves no place, so its key may have filled before the erasure.
        if quorum.merger == Some(Merger::Ordinary) && env.has_limit(quorum.table) {
            return Outcome::MaybeMerged;
        }
        let group = env.config.layout.group_of(role, &quorum.key);
        let (key, facts) = (quorum.key.clone(), quorum.main_stage().1.clone());
        let request = LeaderRequest::JudgeMerge { role, table: quorum.table, key, facts, is_young };
        // It has an index of its own, so that a coordinator's late outcome cannot pass for the group's.
        let question = CorrelationId::new(id.rpc, rpc.work.sub_requests.len() as u32);
        rpc.work.sub_requests.extend(Work::for_leaders(env, [(group, request)]).sub_requests);
        rpc.unfinished += 1;
        self.offer(env, question);
        Outcome::Done
    }
}

impl Outcome {
    /// The outcome of a merge whose key has expired. It `is_young` if it began less than a lifetime before it found that.
    pub(crate) fn after_expiry(is_young: bool) -> Outcome {
        if is_young { Outcome::Expired } else { Outcome::MaybeMerged }
    }
}
