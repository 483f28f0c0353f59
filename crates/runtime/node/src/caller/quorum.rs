//! One exchange with a majority of one key's replicas: a merge, a read, a fence or a seal decision.
//!
//! This is the caller's half of `verify/models/seal.rs`.

use super::peers::Peers;
use super::{RESEND_DELAY, Responder, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, Forwarded, FromReplica, Incarnations, KeyRef, Message, Phase, ToReplica};
use crate::{Bytes, Facts, FactsRef, FencingToken, MILLISECOND, Micros, NodeId, Outcome, Shard, TableId};

/// How long a read waits for the rest of its majority, once one has answered, before it asks the other replicas.
const HEDGE: Micros = 4 * MILLISECOND;

pub struct Quorum {
    shard: Shard,
    table: TableId,
    key: Bytes,
    stage: Stage,
    /// What is being written; for a read or a fence, the union of the replies so far.
    facts: Facts,
    /// The latest open phase that any replica has reported.
    open: Phase,
    /// The latest incarnations that any reply has named. A vote from an earlier incarnation counts for nothing.
    incarnations: Incarnations,
    /// The incarnations that this node had heard of when the exchange began.
    first_incarnations: Incarnations,
    /// The replicas that have been asked, as a mask of replica indexes. The next three fields are such masks too.
    asked: u8,
    votes: u8,
    /// For a merge, the replicas at which the key has reached its size limit. For a read, those that hold all of
    /// `facts`.
    flagged: u8,
    /// The replicas that said they were frozen, since the request was last sent to all.
    frozen: u8,
    frozen_at: Phase,
    /// The replica that was asked to gather the quorum on this node's behalf.
    coordinator: Option<NodeId>,
    /// Whether this node is the coordinator of another's sub-request. That may be one of several, so what to do at a
    /// size limit is left to its owner.
    as_coordinator: bool,
    /// Whether the owner is a gateway, which can answer that it does not know what became of a merge.
    pub may_stay_unknown: bool,
}

pub enum Stage {
    Merge {
        repair: bool,
    },
    Read,
    /// Read repair: a read whose replies differed writes their union back, and may show it only once a majority holds
    /// it.
    ReadRepair,
    Fence {
        token: FencingToken,
    },
    /// A fence whose replies differed writes their union back. The workflow may act on it only once a majority holds it,
    /// or a read could then show less than the workflow saw.
    FenceRepair {
        token: FencingToken,
    },
    SealDecision {
        phase: Phase,
        payload: Bytes,
    },
    /// Before a key is reopened by anyone but its holder, a majority is asked whether it is sealed. A replica that missed
    /// a commit must stay frozen, or it could give a late merge its second acknowledgement. A workflow keeps its lock
    /// until a majority has its commit, and one that commits after this token was chosen has a greater one.
    Probe {
        token: FencingToken,
    },
    /// Some replica has said that the key is sealed. That is told only once a majority knows it, or a later read could
    /// find the key open. `outcome` is `None` for a read, which gives the sealed value.
    Sealed {
        payload: Bytes,
        outcome: Option<Box<Outcome>>,
    },
}

impl Quorum {
    pub fn new(env: &Env, table: TableId, key: Bytes, stage: Stage, facts: Facts) -> Quorum {
        let (shard, incarnations) = (env.shard_of(table, &key), Incarnations::default());
        Quorum {
            shard,
            table,
            key,
            stage,
            facts,
            open: Default::default(),
            incarnations,
            first_incarnations: incarnations,
            asked: 0,
            votes: 0,
            flagged: 0,
            frozen: 0,
            frozen_at: Phase::default(),
            coordinator: None,
            as_coordinator: false,
            may_stay_unknown: false,
        }
    }

    /// Builds the exchange for a request that another node has asked this one to coordinate.
    pub fn as_coordinator(env: &Env, key: KeyRef, request: ToReplica) -> Option<Quorum> {
        let (stage, facts) = match request {
            ToReplica::Merge { facts, repair } => (Stage::Merge { repair }, facts),
            ToReplica::Read => (Stage::Read, FactsRef::default()),
            ToReplica::Fence { token } => (Stage::Fence { token }, FactsRef::default()),
            ToReplica::SealDecision { phase, sealed_value, payload } => {
                (Stage::SealDecision { phase, payload: payload.into() }, sealed_value)
            }
            ToReplica::Watch { .. } => return None,
        };
        env.table(key.table)?;
        Some(Quorum { as_coordinator: true, ..Quorum::new(env, key.table, key.key.into(), stage, facts.to_facts()) })
    }

    pub fn shard(&self) -> Shard {
        self.shard
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn coordinator(&self) -> Option<NodeId> {
        self.coordinator
    }

    pub fn bytes(&self) -> usize {
        self.facts.view().bytes().len()
    }

    pub fn begin(&mut self, env: &mut Env, peers: &mut Peers, correlation_id: CorrelationId) {
        self.first_incarnations
            .iter_mut()
            .zip(env.replicas(self.shard))
            .for_each(|(incarnation, &node)| *incarnation = peers.incarnation(node));
        self.coordinator = peers.coordinator(env, self.shard).filter(|_| !matches!(self.stage, Stage::Probe { .. }));
        if let Some(coordinator) = self.coordinator {
            let key = KeyRef { table: self.table, key: &self.key };
            return env
                .outbox
                .send(coordinator, &Message::Forward(correlation_id, Forwarded::Quorum(key, self.request())));
        }
        let present = peers.present(env, self.shard);
        if let Stage::Merge { .. } = self.stage {
            peers.expect_answers(env, self.shard);
        }
        let replica_mask = match self.stage {
            Stage::Read => peers.readers(env, self.shard, correlation_id.rpc as usize),
            // A replica that is never sent the merge need not say that the key is full. Anti-entropy will reach it.
            Stage::Merge { .. } if present.count_ones() < env.replicas(self.shard).len() as u32 => present,
            _ => u8::MAX,
        };
        self.send(env, correlation_id, replica_mask);
    }

    /// Resends the request to the replicas that have not voted. A coordinator is not tried twice, so that from now on
    /// nothing depends on any one replica, or on the replicas' reaching each other.
    pub fn retry(&mut self, env: &mut Env, peers: &mut Peers, correlation_id: CorrelationId) {
        if let Some(coordinator) = self.coordinator.take() {
            covered("went around a coordinator");
            // If the coordinator is finishing other sub-requests, this one is more likely waiting for a frozen key.
            if !peers.is_working(env, coordinator) {
                peers.lagged(env, coordinator);
            }
        } else if let Stage::Read = self.stage {
            let silent = self.asked & !self.votes & !self.frozen;
            let replicas = env.replicas(self.shard).iter().enumerate();
            replicas
                .filter(|(replica_index, _)| silent & 1 << replica_index != 0)
                .for_each(|(_, &node)| peers.lagged(env, node));
        }
        self.frozen = 0;
        self.send(env, correlation_id, !self.votes);
    }

    fn request(&self) -> ToReplica<'_> {
        let facts = self.facts.view();
        match &self.stage {
            &Stage::Merge { repair } => ToReplica::Merge { facts, repair },
            Stage::ReadRepair => ToReplica::Merge { facts, repair: true },
            Stage::Read => ToReplica::Read,
            &Stage::Fence { token } => ToReplica::Fence { token },
            &Stage::FenceRepair { token } => {
                ToReplica::SealDecision { phase: Phase::frozen(token), sealed_value: facts, payload: &[] }
            }
            // A decision for the first phase changes nothing, and is answered with the present one.
            Stage::Probe { .. } => {
                ToReplica::SealDecision { phase: Phase::default(), sealed_value: facts, payload: &[] }
            }
            Stage::SealDecision { phase, payload } => {
                ToReplica::SealDecision { phase: *phase, sealed_value: facts, payload }
            }
            Stage::Sealed { payload, .. } => {
                ToReplica::SealDecision { phase: Phase::SEALED, sealed_value: facts, payload }
            }
        }
    }

    fn send(&mut self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8) {
        self.post(env, correlation_id, replica_mask, self.request());
        self.asked |= replica_mask;
    }

    fn post(&self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8, request: ToReplica) {
        let message = Message::ToReplica(correlation_id, KeyRef { table: self.table, key: &self.key }, request);
        for (replica_index, &node) in env.config.layout.replicas(self.shard).iter().enumerate() {
            if replica_mask & 1 << replica_index != 0 {
                env.outbox.send(node, &message);
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        env: &mut Env,
        correlation_id: CorrelationId,
        from: &Responder,
        reply: FromReplica,
    ) -> SubRequestStatus {
        if !self.learn_incarnations(from) {
            covered("reply from an ended incarnation");
            return SubRequestStatus::Waiting;
        }
        let voter = 1 << from.replica_index;
        match (reply, &self.stage) {
            (FromReplica::Changed, _) if self.frozen & voter != 0 => return SubRequestStatus::Woken,
            (FromReplica::Changed | FromReplica::Waiting, _)
            | (FromReplica::Final(..), Stage::SealDecision { .. } | Stage::FenceRepair { .. } | Stage::Probe { .. }) => {
                return SubRequestStatus::Waiting;
            }
            (FromReplica::Final(..) | FromReplica::Stored(Phase::SEALED), Stage::Sealed { .. }) => self.votes |= voter,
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
            (FromReplica::Stored(Phase::SEALED), Stage::Probe { .. }) => {
                covered("sealed key not reopened");
                return SubRequestStatus::Done(Outcome::Sealed);
            }
            (FromReplica::Stored(_), Stage::Probe { .. }) => self.votes |= voter,
            // This is a late reply to the probe.
            (FromReplica::Stored(phase), Stage::SealDecision { phase: decided, .. }) if phase < *decided => {}
            (FromReplica::Stored(phase), Stage::Merge { .. } | Stage::ReadRepair | Stage::SealDecision { .. }) => {
                self.learn_phase(phase);
                self.votes |= voter;
            }
            (FromReplica::Stored(_), Stage::FenceRepair { .. }) => self.votes |= voter,
            (FromReplica::Full(phase), Stage::Merge { .. }) => {
                self.learn_phase(phase);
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

    fn handle_sealed(&mut self, voter: u8, facts: FactsRef, payload: &[u8]) {
        let outcome = match self.stage {
            Stage::Merge { .. } if facts.covers(self.facts.view()) => Some(Outcome::Done),
            Stage::Merge { .. } | Stage::Fence { .. } => Some(Outcome::Sealed),
            _ => None,
        };
        self.stage = Stage::Sealed { payload: payload.into(), outcome: outcome.map(Box::new) };
        (self.facts, self.votes, self.flagged, self.frozen) = (facts.to_facts(), voter, 0, 0);
    }

    fn write_seal_back(&mut self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8) {
        if replica_mask & !self.votes != 0 {
            covered("seal written back");
            self.send(env, correlation_id, replica_mask & !self.votes);
        }
    }

    /// Records the incarnations in a reply's header, and drops the votes of those that have ended. Returns whether the
    /// reply's own incarnation is the latest.
    fn learn_incarnations(&mut self, from: &Responder) -> bool {
        for (replica_index, (known, &incarnation)) in
            self.incarnations.iter_mut().zip(&from.header.incarnations).enumerate()
        {
            if incarnation > *known {
                *known = incarnation;
                self.votes &= if planted(Bug::EndedIncarnationKeepsItsVote) { u8::MAX } else { !(1 << replica_index) };
                self.flagged &= !(1 << replica_index);
            }
        }
        from.header.incarnations[from.replica_index] == self.incarnations[from.replica_index]
    }

    fn learn_phase(&mut self, phase: Phase) {
        if phase.is_open() {
            self.open = self.open.max(phase);
        }
    }

    fn gather(&mut self, voter: u8, facts: FactsRef) {
        self.votes |= voter;
        if !self.facts.view().covers(facts) {
            self.facts = if self.facts.is_empty() { facts.to_facts() } else { self.facts.view().union(facts) };
            self.flagged = 0;
        }
        if facts == self.facts.view() {
            self.flagged |= voter;
        }
    }

    /// Ends the exchange if a majority has voted. Otherwise it begins a repair if one is needed, or goes on waiting.
    fn judge(&mut self, env: &mut Env, correlation_id: CorrelationId) -> SubRequestStatus {
        let replicas = env.replicas(self.shard).len() as u32;
        let majority = |mask: u8| mask.count_ones() > replicas / 2;
        let enough = majority(self.votes) || self.votes != 0 && self.trusts_one_replica();
        let silent = self.asked & !self.flagged & ((1 << replicas) - 1);
        let all_are_full = majority(self.flagged) && (silent == 0 || planted(Bug::FullIgnoresASilentReplica));
        match self.stage {
            Stage::Sealed { ref mut payload, ref mut outcome } if enough => {
                let read =
                    || Outcome::Final { facts: std::mem::take(&mut self.facts), payload: std::mem::take(payload) };
                return SubRequestStatus::Done(outcome.take().map_or_else(read, |outcome| *outcome));
            }
            Stage::Probe { token } if enough => {
                (self.stage, self.votes) =
                    (Stage::SealDecision { phase: Phase::reopened(token), payload: Bytes::default() }, 0);
                self.send(env, correlation_id, u8::MAX);
            }
            Stage::Merge { .. } | Stage::SealDecision { .. } if enough => return SubRequestStatus::Done(Outcome::Done),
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
            Stage::Read if enough && !majority(self.flagged) && !planted(Bug::ReadWithoutRepair) => {
                covered("read repair");
                env.counts.read_repairs += 1;
                (self.stage, self.votes) = (Stage::ReadRepair, self.flagged);
                self.send(env, correlation_id, !self.votes);
            }
            Stage::Read | Stage::ReadRepair if enough => {
                return SubRequestStatus::Done(Outcome::Facts(vec![std::mem::take(&mut self.facts)]));
            }
            Stage::Merge { .. } if self.as_coordinator => {}
            // `Full` needs every replica that was sent the merge to be full, or a late copy could still land. It also
            // needs the same incarnations throughout: one that has ended may have stored the facts, and shown them to a
            // read that is about to write them back.
            Stage::Merge { repair: false } if all_are_full && !self.outlived() => {
                return SubRequestStatus::Done(Outcome::Full);
            }
            Stage::Merge { .. } if self.flagged != 0 && planted(Bug::FullOnOneReplica) => {
                return SubRequestStatus::Done(Outcome::Full);
            }
            Stage::Merge { repair: false } if self.flagged != 0 && (self.votes != 0 || self.must_force()) => {
                covered("merge passed a limit to repair");
                self.stage = Stage::Merge { repair: true };
                self.send(env, correlation_id, !self.votes);
            }
            _ => {}
        }
        self.wait(env, correlation_id)
    }

    fn wait(&mut self, env: &mut Env, correlation_id: CorrelationId) -> SubRequestStatus {
        if self.frozen != 0 && self.open > self.frozen_at {
            covered("unfroze a replica that missed a release");
            // The replica then says that the key has changed. Its reply to this must not pass for a vote.
            let reopen = ToReplica::SealDecision { phase: self.open, sealed_value: FactsRef::default(), payload: &[] };
            self.post(env, CorrelationId { sub_request: u32::MAX, ..correlation_id }, self.frozen, reopen);
            return SubRequestStatus::RetryIn(RESEND_DELAY);
        }
        let replicas = env.replicas(self.shard).len() as u32;
        match self.stage {
            // No majority can be had until some replica thaws, and says so.
            _ if replicas - self.frozen.count_ones() <= replicas / 2 => SubRequestStatus::Parked,
            Stage::Read | Stage::Sealed { .. } if self.asked != u8::MAX => SubRequestStatus::RetryIn(HEDGE),
            _ => SubRequestStatus::Waiting,
        }
    }

    /// Whether a merge must ignore the size limit. One during which an incarnation may have ended cannot be called
    /// full. A gateway leaves it unknown, since any number of clients' merges may be waiting. A workflow or a rule has
    /// no such outcome, and so exceeds the limit.
    fn must_force(&self) -> bool {
        self.outlived() && !self.may_stay_unknown
    }

    /// Whether an incarnation may have ended since this exchange began.
    fn outlived(&self) -> bool {
        self.first_incarnations != self.incarnations
    }

    fn trusts_one_replica(&self) -> bool {
        match self.stage {
            Stage::Merge { .. } => planted(Bug::AckOnOneCopy),
            Stage::Fence { .. } => planted(Bug::SealFromOneReplica),
            Stage::Sealed { .. } => planted(Bug::OneSealedReplicaSuffices),
            _ => false,
        }
    }
}
