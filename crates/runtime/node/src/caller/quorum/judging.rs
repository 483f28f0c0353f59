//! What an exchange makes of the replies that it has so far: an outcome, a further stage, or more waiting.

use std::mem::replace;

use super::{Quorum, Stage};
use crate::caller::{Merger, Probe, Purpose, RESEND_DELAY, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, Phase, SealPayload, ToReplica};
use crate::{Bytes, FactsRef, FencingToken, Outcome};

impl Quorum {
    /// Ends the exchange if a majority has voted. Otherwise it begins a repair if one is needed, or goes on waiting.
    pub(super) fn judge(&mut self, env: &mut Env, correlation_id: CorrelationId) -> SubRequestStatus {
        let replicas = env.replicas(self.shard).len() as u32;
        let majority = |mask: u8| mask.count_ones() > replicas / 2;
        let enough = self.are_enough(env, self.votes);
        match self.stage {
            Stage::Sealed { ref payload, ref mut outcome, .. } if enough => {
                let read = || Outcome::of_sealed(std::mem::take(&mut self.facts), payload);
                return SubRequestStatus::Done(outcome.take().map_or_else(read, |outcome| *outcome));
            }
            Stage::Probe(probe) if enough => return self.judge_probe(env, correlation_id, probe),
            Stage::Merge { .. } | Stage::SealDecision { .. } | Stage::Erase | Stage::SealWithoutNote if enough => {
                return SubRequestStatus::Done(Outcome::Done);
            }
            Stage::SealDecision { ref payload, .. } if self.votes != 0 && self.flagged != 0 => {
                let (payload, outcome) = (payload.clone(), Some(Box::new(Outcome::Done)));
                let before = Box::new((replace(&mut self.stage, Stage::Read), self.facts.clone()));
                (self.stage, self.suppliers) = (Stage::Sealed { payload, outcome, before }, self.votes);
                let unfenced = std::mem::take(&mut self.flagged);
                self.write_seal_back(env, correlation_id, unfenced);
            }
            // Only a forced recovery can make a majority forget a fence. The decision would erase what has been
            // acknowledged since. So the key keeps all of its facts. The group of one that was to expire must log that first.
            Stage::SealDecision { ref payload, .. } if majority(self.flagged) => {
                env.notice("a key's shard has forgotten a fence, so the key keeps the facts that it has now");
                if SealPayload::is_gone(payload) {
                    return SubRequestStatus::Done(Outcome::HoldLost);
                }
                self.stage = Stage::SealWithoutNote;
                self.begin_round(env, correlation_id, u8::MAX);
            }
            Stage::Fence { token }
                if majority(self.votes) && !majority(self.flagged) && !planted(Bug::FenceWithoutWriteBack) =>
            {
                covered("sealed value written back");
                (self.stage, self.votes) = (Stage::FenceRepair { token }, self.flagged);
                self.send(env, correlation_id, !self.votes);
            }
            Stage::Fence { .. } | Stage::FenceRepair { .. } if enough => {
                return SubRequestStatus::Done(Outcome::SealedValue(std::mem::take(&mut self.facts)));
            }
            Stage::Read if enough && self.has_read_that_there_is_room(env) => {
                return SubRequestStatus::Done(Outcome::Done);
            }
            Stage::Read if enough && !majority(self.flagged) && !planted(Bug::ReadWithoutRepair) => {
                covered("read repair");
                env.counts.read_repairs += 1;
                (self.stage, self.votes) = (Stage::ReadRepair, self.flagged);
                self.send(env, correlation_id, !self.votes);
            }
            Stage::Read | Stage::ReadRepair if enough => {
                return SubRequestStatus::Done(Outcome::Facts(vec![std::mem::take(&mut self.facts)]));
            }
            Stage::Check { .. } if enough => return self.judge_check(env, correlation_id),
            // A coordinator may be one of several for the same merge, so what to do at a size limit is left to the owner.
            Stage::Merge { .. } if matches!(self.merger, Some(Merger::Forwarder(_))) => {}
            Stage::Merge { forced: false } if self.is_full(replicas) && !self.stays_unknown() => {
                if !self.must_reread() {
                    return SubRequestStatus::Done(Outcome::Full);
                }
                self.reread(env, correlation_id, u8::MAX);
            }
            Stage::Merge { forced: false }
                if self.votes != 0 && (self.flagged != 0 || self.merger == Some(Merger::Holder)) =>
            {
                covered("merge passed a limit to repair");
                self.force(env, correlation_id, self.votes);
            }
            _ => {}
        }
        self.wait(env, correlation_id)
    }

    /// Whether the votes of these replicas, which are a mask of replica indexes, decide the present stage.
    #[inline]
    pub(super) fn are_enough(&self, env: &Env, votes: u8) -> bool {
        votes.count_ones() as usize > env.replicas(self.shard).len() / 2 || votes != 0 && self.trusts_one_replica()
    }

    /// Acts on a majority's replies to a probe. What follows is a new round, in which its late replies do not count.
    fn judge_probe(&mut self, env: &mut Env, correlation_id: CorrelationId, probe: Probe) -> SubRequestStatus {
        let (token, all_have_answered) =
            (probe.token, self.votes.count_ones() as usize == env.replicas(self.shard).len());
        self.stage = match (probe.purpose, probe.doubt(self.probed)) {
            (Purpose::Confirm { .. }, _) if self.probed != Phase::frozen(token) => {
                return SubRequestStatus::Done(Outcome::HoldLost);
            }
            (Purpose::Confirm { .. }, _) if all_have_answered => return SubRequestStatus::Done(Outcome::Done),
            (Purpose::Confirm { .. }, _) => return SubRequestStatus::Waiting,
            (Purpose::EndDoubt, _) if !all_have_answered => return SubRequestStatus::Waiting,
            (Purpose::Fence | Purpose::Reopen, Some(FencingToken(token))) => {
                covered("key in doubt");
                return SubRequestStatus::Done(Outcome::InDoubt { table: self.table, key: self.key.clone(), token });
            }
            // No replica answers a fence that a later phase has passed.
            (Purpose::Fence, None) if self.probed > Phase::frozen(token) => {
                return SubRequestStatus::Done(Outcome::Unavailable);
            }
            (Purpose::Fence, None) => Stage::Fence { token },
            (Purpose::Reopen | Purpose::EndDoubt, _) => {
                Stage::SealDecision { phase: Phase::reopened(token), payload: Bytes::default() }
            }
        };
        (self.votes, self.round) = (0, self.round + 1);
        self.send(env, correlation_id, u8::MAX);
        SubRequestStatus::Waiting
    }

    pub(super) fn wait(&mut self, env: &mut Env, correlation_id: CorrelationId) -> SubRequestStatus {
        if self.frozen != 0 && self.open > self.frozen_at {
            covered("unfroze a replica that missed a release");
            // The replica then says that the key has changed. Its reply to this must not pass for a vote.
            let reopen = ToReplica::SealDecision { phase: self.open, sealed_value: FactsRef::default(), payload: &[] };
            self.post(env, CorrelationId { sub_request: u32::MAX, ..correlation_id }, self.frozen, reopen);
            return SubRequestStatus::RetryIn(RESEND_DELAY);
        }
        self.read_for_those_that_wait(env, correlation_id);
        let replicas = env.replicas(self.shard).len() as u32;
        match self.stage {
            // No majority can be had until some replica thaws, and says so.
            _ if replicas - self.frozen.count_ones() <= replicas / 2 => SubRequestStatus::Parked,
            Stage::Read | Stage::Sealed { .. } if self.asked.trailing_ones() < replicas => {
                SubRequestStatus::RetryIn(env.witnesses.hedge_delay(self.shard))
            }
            // A check that has a majority is waiting for the replicas of its overlap, which only spare it a read.
            Stage::Check { .. } if self.asked.trailing_ones() < replicas || self.has_majority_with(env, 0) => {
                SubRequestStatus::RetryIn(env.witnesses.hedge_delay(self.shard))
            }
            _ => self.wait_for_votes(env),
        }
    }

    /// The exchange needs no credits if the rest of its majority waits only for disks.
    pub(super) fn wait_for_votes(&self, env: &Env) -> SubRequestStatus {
        match self.fetching & !self.votes != 0 && self.has_majority_with(env, self.fetching) {
            true => SubRequestStatus::Fetching,
            false => SubRequestStatus::Waiting,
        }
    }

    /// Whether no copy of a merge or a reservation can ever land: every replica that one may have gone to is full. A majority must say so
    /// itself, so that if one of them loses its disk, another makes it full again as it catches up.
    pub(super) fn is_full(&self, replicas: u32) -> bool {
        let silent = self.asked & !self.flagged & (!self.vouched | self.votes) & ((1 << replicas) - 1);
        self.flagged.count_ones() > replicas / 2 && (silent == 0 || planted(Bug::FullIgnoresASilentReplica))
            || self.flagged != 0 && planted(Bug::FullOnOneReplica)
    }

    /// Whether a gateway does better to say that it does not know than to say `full`. An incarnation that has ended
    /// meanwhile may have stored the facts on a volume that is only unmounted. A workflow has no such choice.
    fn stays_unknown(&self) -> bool {
        let has_ended =
            |index: usize| self.asked & 1 << index != 0 && self.first_incarnations[index] != self.incarnations[index];
        self.merger == Some(Merger::Ordinary) && (0..self.incarnations.len()).any(has_ended)
    }

    fn trusts_one_replica(&self) -> bool {
        match self.stage {
            Stage::Merge { .. } => planted(Bug::AckOnOneCopy),
            Stage::Fence { .. } => planted(Bug::SealFromOneReplica),
            Stage::Sealed { ref payload, .. } if SealPayload::is_gone(payload) => planted(Bug::OneTombstoneSuffices),
            Stage::Erase => planted(Bug::ErasureOnOneReplica),
            Stage::Sealed { .. } => planted(Bug::OneSealedReplicaSuffices),
            _ => false,
        }
    }
}
