//! What each reply of a replica means at each stage of a quorum.

use std::mem::replace;

use super::{Quorum, Stage};
use crate::caller::{Merger, Probe, Purpose, Responder, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, FromReplica, Phase, SealPayload, ToReplica};
use crate::{FactsRef, Outcome, Reserved};

impl Quorum {
    pub(super) fn count_reply(
        &mut self,
        env: &mut Env,
        correlation_id: CorrelationId,
        from: &Responder,
        reply: FromReplica,
    ) -> SubRequestStatus {
        if self.learn_incarnations(from) & self.suppliers != 0 {
            self.start_again(env, correlation_id);
        }
        if from.header.incarnations[from.replica_index] != self.incarnations[from.replica_index] {
            covered("reply from an ended incarnation");
            return SubRequestStatus::Waiting;
        }
        if correlation_id.round != self.round {
            return SubRequestStatus::Waiting;
        }
        if from.header.era != self.eras[from.replica_index] && !planted(Bug::EndedIncarnationKeepsItsVote) {
            covered("reply from a later era");
            self.ask_in_the_new_era(env, correlation_id);
            return SubRequestStatus::Waiting;
        }
        let voter = 1 << from.replica_index;
        self.fetching &= !voter;
        match (reply, &self.stage) {
            (FromReplica::Fetching, _) if self.coordinator == Some(from.node) => return SubRequestStatus::Fetching,
            (FromReplica::Fetching, stage) => {
                if let Stage::Read | Stage::Check { .. } = stage {
                    self.send(env, correlation_id, !self.asked);
                }
                self.fetching |= voter;
                return self.wait_for_votes(env);
            }
            (FromReplica::Final(_, payload), Stage::Erase) if SealPayload::is_gone(payload) => self.votes |= voter,
            (FromReplica::Final(..), Stage::SealWithoutNote) => self.votes |= voter,
            (_, Stage::Erase | Stage::SealWithoutNote) => return SubRequestStatus::Waiting,
            (FromReplica::Changed, _) if self.frozen & voter != 0 => return SubRequestStatus::Woken,
            (FromReplica::Facts(_, facts), Stage::Merge { .. } | Stage::Reserve { .. }) => {
                self.fill_those_that_wait(env, correlation_id, voter, facts);
                return SubRequestStatus::Waiting;
            }
            (_, &Stage::Reserve { reserver, forced }) => {
                return self.handle_reserve_reply(env, correlation_id, (reserver, forced), voter, reply);
            }
            (FromReplica::Differs, Stage::SealDecision { .. }) => {
                covered("sealed value sent after its digest");
                self.post(env, correlation_id, voter & !self.votes, self.request());
                return SubRequestStatus::Waiting;
            }
            (FromReplica::Outdated, _) if self.decider.is_some() || self.only_while_held => {
                return SubRequestStatus::Done(Outcome::HoldLost);
            }
            (FromReplica::Outdated, _) if self.is_claim() => {
                return self.end_reservation(Reserved::Void);
            }
            (FromReplica::Outdated, Stage::Fence { .. }) => self.send(env, correlation_id, voter),
            // A key is sealed only once, so one replica can tell whose seal it is. That is no vote for a fence, which the
            // other replicas might answer alone.
            (
                FromReplica::Stored(Phase::SEALED),
                Stage::Probe(Probe { purpose: Purpose::Confirm { .. } | Purpose::Fence, .. }),
            ) => {
                self.post(env, correlation_id, voter, ToReplica::Read);
                return SubRequestStatus::Waiting;
            }
            (
                FromReplica::Final(_, payload),
                &Stage::Probe(Probe { purpose: Purpose::Confirm { decision }, token, .. }),
            ) => {
                let seal = SealPayload::decode(payload);
                let is_own = seal.token == token && decision.is_none_or(|it| it == seal.decision);
                return SubRequestStatus::Done(if is_own { Outcome::Sealed } else { Outcome::HoldLost });
            }
            (FromReplica::Changed | FromReplica::Waiting | FromReplica::Outdated, _)
            | (FromReplica::Final(..), Stage::SealDecision { .. } | Stage::FenceRepair { .. })
            | (FromReplica::Final(..), Stage::Probe(Probe { purpose: Purpose::Reopen | Purpose::EndDoubt, .. })) => {
                return SubRequestStatus::Waiting;
            }
            // A workflow's merge will find out for itself what becomes of facts that a sealed key is sent, unless the key can go.
            (FromReplica::Final(..), Stage::Check { .. })
                if self.merger.is_none() && env.lifespans.of(self.table).is_none() =>
            {
                return self.end_check(false);
            }
            (FromReplica::Counted(phase, count), Stage::Check { .. }) => {
                self.learn_phase(phase);
                self.votes |= voter;
                self.tally.counts[from.replica_index] = count;
            }
            (FromReplica::Full(phase, _), Stage::Check { .. }) => {
                self.learn_phase(phase);
                self.votes |= voter;
                self.flagged |= voter;
            }
            (FromReplica::Final(_, payload), Stage::Sealed { .. }) if SealPayload::is_gone(payload) => {
                self.count_tombstone(env, correlation_id, voter)
            }
            (FromReplica::Final(facts, theirs), Stage::Sealed { payload, .. })
                if payload[..] == *SealPayload::WITHOUT_NOTE
                    && (theirs != SealPayload::WITHOUT_NOTE || facts != self.facts.view()) =>
            {
                self.join_seal_without_note(env, correlation_id, voter, facts, theirs)
            }
            (FromReplica::Final(_, SealPayload::WITHOUT_NOTE), Stage::Sealed { payload, .. })
                if payload[..] != *SealPayload::WITHOUT_NOTE =>
            {
                self.write_seal_back(env, correlation_id, voter)
            }
            (FromReplica::Final(..) | FromReplica::Stored(Phase::SEALED), Stage::Sealed { payload, .. })
                if !SealPayload::is_gone(payload) =>
            {
                self.votes |= voter
            }
            (_, Stage::Sealed { .. }) => self.write_seal_back(env, correlation_id, voter),
            (FromReplica::Final(facts, payload), _) => {
                let unsealed = (self.votes | self.frozen | self.flagged) & !voter;
                self.handle_sealed(voter, facts, payload);
                self.write_seal_back(env, correlation_id, unsealed);
            }
            (FromReplica::Frozen(phase), _) => {
                self.frozen |= voter;
                self.frozen_at = self.frozen_at.max(phase);
                self.send(env, correlation_id, !self.asked);
            }
            (FromReplica::Stored(Phase::SEALED), Stage::Probe(_)) => {
                covered("sealed key not reopened");
                return SubRequestStatus::Done(Outcome::Sealed);
            }
            (FromReplica::Stored(phase), Stage::Probe(_)) => {
                self.probed = self.probed.max(phase);
                self.votes |= voter;
            }
            (FromReplica::Stored(phase), Stage::SealDecision { phase: Phase::SEALED, .. })
                if phase != Phase::SEALED =>
            {
                self.flagged |= voter
            }
            (FromReplica::Stored(phase), Stage::Merge { .. } | Stage::ReadRepair | Stage::SealDecision { .. }) => {
                self.learn_phase(phase);
                self.votes |= voter;
            }
            (FromReplica::Stored(_), Stage::FenceRepair { .. }) => self.votes |= voter,
            (FromReplica::Room(_), Stage::Merge { forced: false })
                if !matches!(self.merger, Some(Merger::Forwarder(_))) =>
            {
                covered("better value forced into a key past its limit");
                self.force(env, correlation_id, voter);
            }
            (FromReplica::Full(phase, vouched), Stage::Merge { .. }) => {
                self.learn_phase(phase);
                self.vouched |= vouched;
                self.flagged |= voter;
            }
            (FromReplica::Facts(phase, facts), Stage::Read | Stage::Fence { .. }) => {
                self.learn_phase(phase);
                self.gather(voter, facts);
            }
            _ => return SubRequestStatus::Waiting,
        }
        self.judge(env, correlation_id)
    }

    /// Drops every vote, and asks again. What has been forced stays so: its copies may still land, so it can never be refused.
    fn ask_in_the_new_era(&mut self, env: &mut Env, correlation_id: CorrelationId) {
        if !matches!(self.stage, Stage::Merge { forced: true } | Stage::Reserve { forced: true, .. }) {
            return self.start_again(env, correlation_id);
        }
        (self.votes, self.flagged, self.frozen) = (0, 0, 0);
        (self.round, self.eras) = (self.round + 1, env.eras.of(env.replicas(self.shard)));
        self.send(env, correlation_id, u8::MAX);
    }

    /// Handles a seal that differs from the one with no note which has been seen: a true one, or one with other facts.
    fn join_seal_without_note(&mut self, env: &mut Env, id: CorrelationId, voter: u8, facts: FactsRef, payload: &[u8]) {
        let joined = match payload {
            SealPayload::WITHOUT_NOTE if self.facts.view().covers(facts, self.order) => {
                return self.write_seal_back(env, id, voter);
            }
            SealPayload::WITHOUT_NOTE => self.facts.view().union(facts, self.order),
            _ => facts.to_facts(),
        };
        let Stage::Sealed { before, .. } = replace(&mut self.stage, Stage::Read) else {
            unreachable!("a seal has been seen")
        };
        (self.stage, self.facts) = *before;
        self.handle_sealed(voter, joined.view(), payload);
        self.votes = 0;
        self.write_seal_back(env, id, u8::MAX);
    }

    /// Counts a replica's word that the key is gone. If it had been taken for sealed, the votes for that are void.
    fn count_tombstone(&mut self, env: &mut Env, correlation_id: CorrelationId, voter: u8) {
        let Stage::Sealed { payload, outcome, before } = &mut self.stage else { unreachable!("a seal has been seen") };
        if SealPayload::is_gone(payload) {
            self.votes |= voter;
            return;
        }
        covered("sealed key found gone");
        match before.0 {
            Stage::Check { waits_for_thaw: false } => {}
            Stage::SealDecision { .. } => *outcome = Some(Box::new(Outcome::Done)),
            _ => *outcome = Some(Box::new(Outcome::Expired)),
        }
        (*payload, self.facts) = Default::default();
        (self.votes, self.suppliers) = (voter, voter);
        self.write_seal_back(env, correlation_id, u8::MAX);
    }
}
