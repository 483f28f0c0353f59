//! One exchange with a majority of one key's replicas: a merge, a read, a fence or a seal decision.
//!
//! This is the caller's half of `verify/models/seal.rs`.
//!
//! A merge under a limit is sent only after a [check](checking) for room. Merges that have passed it may still race, and
//! a new fact enters a key only at a replica that has room for it under the key's limit. A *forced* write ignores the
//! limit, but only copies what its *suppliers* have said that they hold, and is refused once one of them has lost its
//! data. So a key never has more facts than its limit times its replicas.

mod checking;
mod judging;
mod overtaking;
mod replies;
mod rereading;
mod reserving;
mod sent;

use std::mem::replace;

pub use reserving::Reserver;
pub use sent::{Asking, Sent};

use super::peers::Peers;
use super::{Merger, Probe, Responder};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{
    CorrelationId, Decider, Forwarded, Incarnations, KeyRef, MAX_REPLICAS, Message, Nomination, Phase, SealPayload,
    Suppliers, ToReplica,
};
use crate::{Bytes, Facts, FactsRef, FencingToken, Incarnation, NodeId, Outcome, Shard, TableId, Time};

#[derive(Clone)]
pub struct Quorum {
    /// What a merge or a reservation carries as its limit.
    limit: usize,
    shard: Shard,
    table: TableId,
    key: Bytes,
    stage: Stage,
    /// What is being written; for a read or a fence, the union of the replies so far.
    facts: Facts,
    /// The latest open phase that any replica has reported.
    open: Phase,
    /// The greatest phase that a probe has found.
    probed: Phase,
    /// The latest incarnations that any reply has named. A vote from an earlier incarnation counts for nothing.
    incarnations: Incarnations,
    /// The incarnations that this node had heard of when the exchange began.
    first_incarnations: Incarnations,
    /// The eras that this node had heard of before it sent the present round. A reply from another starts a new one.
    eras: [u32; MAX_REPLICAS],
    /// How often the exchange has started again, as when a supplier had ended.
    round: u32,
    /// The replicas that have been asked in any round, by this node or on its behalf, as a mask of replica indexes. The
    /// next six fields are such masks too.
    asked: u8,
    /// The replicas that may be sent a merge or a reservation which is not forced.
    allowed: u8,
    /// The replicas that a read or a fence has its facts from, or on whose word a merge is forced or a seal written back.
    suppliers: u8,
    votes: u8,
    /// For a merge or a check, the replicas at which the key has reached its size limit. For a read, those that hold all of
    /// `facts`. For a commit, those that are not frozen under its token.
    flagged: u8,
    /// The replicas that a peer has said are as full as itself.
    vouched: u8,
    /// The replicas that said they were frozen, since the request was last sent to all.
    frozen: u8,
    frozen_at: Phase,
    /// The replicas whose last word on the request is that it waits for their disks.
    fetching: u8,
    /// The replica that was asked to gather the quorum on this node's behalf.
    coordinator: Option<NodeId>,
    /// On whose behalf this is, if it is a merge under a size limit or with a check of its own, or a reservation for
    /// several facts.
    merger: Option<Merger>,
    /// The nonce of the shard's founding under which a workflow's places have been granted.
    founding: Option<u64>,
    /// On whose word this is, if it is a gateway's reopening.
    decider: Option<Box<Decider>>,
    /// The merge or check that waits while its key is read, which happens at most once for each.
    interrupted: Option<Box<rereading::Interrupted>>,
    has_reread: bool,
    /// Whether this is a merge that only a held shard may take.
    pub(super) only_while_held: bool,
    order: crate::ValueOrder,
    tally: checking::Tally,
    start: overtaking::Start,
}

#[derive(Clone)]
pub enum Stage {
    Merge {
        forced: bool,
    },
    /// A dry run of a merge, which can find the key full with nothing sent that could land later. If the `merger` is
    /// an ordinary one, the merge itself follows. Unless it `waits_for_thaw`, it takes a frozen key for an open one.
    Check {
        waits_for_thaw: bool,
    },
    Reserve {
        reserver: Reserver,
        forced: bool,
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
    Probe(Probe),
    /// Gives a majority the key's tombstone, whatever its phase.
    Erase,
    /// Gives a majority a seal with no note, unless they have a true one or a tombstone.
    SealWithoutNote,
    /// Some replica has said that the key is sealed, or gone. That is told only once a majority knows it, or a later read could
    /// find the key open. `outcome` is `None` for a read, which gives the sealed value.
    Sealed {
        payload: Bytes,
        outcome: Option<Box<Outcome>>,
        /// The stage and the facts to go back to, if that replica turns out to have ended.
        before: Box<(Stage, Facts)>,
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
            probed: Phase::default(),
            incarnations,
            first_incarnations: incarnations,
            eras: env.eras.of(env.replicas(shard)),
            round: 0,
            asked: 0,
            allowed: u8::MAX,
            suppliers: 0,
            votes: 0,
            flagged: 0,
            vouched: 0,
            frozen: 0,
            fetching: 0,
            frozen_at: Phase::default(),
            coordinator: None,
            merger: None,
            founding: None,
            decider: None,
            interrupted: None,
            has_reread: false,
            only_while_held: false,
            limit: if let crate::TableKind::Lattice { limit: Some(limit) } = env.known_table(table).kind {
                limit
            } else {
                0
            },
            order: env.known_table(table).order,
            tally: Default::default(),
            start: overtaking::Start::Irrelevant,
        }
    }

    pub fn on_the_word_of(self, decider: Decider) -> Quorum {
        Quorum { decider: Some(Box::new(decider)), ..self }
    }

    pub fn merge(env: &Env, merger: Merger, table: TableId, key: Bytes, facts: Facts) -> Quorum {
        let start = overtaking::Start::of(merger, env.now);
        let is_checked = env.has_limit(table) || merger == Merger::Ordinary && env.lifespans.is_erasable(table);
        let merger = is_checked.then_some(merger);
        let forced = merger == Some(Merger::Inherited) && planted(Bug::InheritedMergeIsForced);
        let stage = match merger {
            Some(Merger::Ordinary) if planted(Bug::NoCheckForRoom) => Stage::Merge { forced },
            Some(Merger::Ordinary | Merger::Refused | Merger::Unreserved) => Stage::Check { waits_for_thaw: true },
            _ => Stage::Merge { forced },
        };
        Quorum { merger, start, ..Quorum::new(env, table, key, stage, facts) }
    }

    /// Builds the exchange for a request that another node has asked this one to coordinate.
    pub fn as_coordinator(env: &Env, key: KeyRef, request: ToReplica, allowed: u8) -> Option<Quorum> {
        let KeyRef { table, key } = Some(key).filter(|key| env.table(key.table).is_some())?;
        let (stage, facts) = match request {
            ToReplica::Merge { facts, limit, suppliers: None } => {
                let merge = Quorum::merge(env, Merger::Forwarder(allowed), table, key.into(), facts.to_facts());
                return Some(Quorum { limit, ..merge });
            }
            ToReplica::Check { facts, waits_for_thaw } => {
                let check = Quorum::new(env, table, key.into(), Stage::Check { waits_for_thaw }, facts.to_facts());
                return Some(Quorum { merger: Some(Merger::Forwarder(allowed)), ..check });
            }
            ToReplica::Read => (Stage::Read, FactsRef::default()),
            ToReplica::Fence { token, .. } => (Stage::Fence { token }, FactsRef::default()),
            ToReplica::SealDecision { phase, sealed_value, payload } => {
                (Stage::SealDecision { phase, payload: payload.into() }, sealed_value)
            }
            _ => return None,
        };
        Some(Quorum::new(env, table, key.into(), stage, facts.to_facts()))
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

    /// Whether a reply is to the present round, and from an incarnation that is not known to have ended.
    pub fn is_current(&self, correlation_id: CorrelationId, from: &Responder) -> bool {
        correlation_id.round == self.round
            && from.header.incarnations[from.replica_index] >= self.incarnations[from.replica_index]
    }

    /// Whether these replicas, which are a mask of replica indexes, make a majority with those that have voted.
    pub fn has_majority_with(&self, env: &Env, replica_mask: u8) -> bool {
        (self.votes | replica_mask).count_ones() as usize > env.replicas(self.shard).len() / 2
    }

    pub fn bytes(&self) -> usize {
        self.facts.view().bytes().len()
    }

    /// Prefetches what one more reply may need. Returns whether that reply may end the exchange.
    pub fn prefetch(&self) -> bool {
        if self.votes == 0 && self.coordinator.is_none() {
            return false;
        }
        [&self.key[..], self.facts.view().bytes()].into_iter().for_each(crate::prefetch);
        !self.is_checking()
    }

    pub fn begin(&mut self, env: &mut Env, peers: &mut Peers, correlation_id: CorrelationId) {
        if self.asked == 0 {
            self.eras = env.eras.of(env.replicas(self.shard));
        }
        self.read_clocks(env, peers);
        self.first_incarnations = match self.stage {
            Stage::Fence { .. } => peers.witnessed(env, self.shard),
            _ => peers.incarnations(env, self.shard),
        };
        self.choose_recipients(env, peers);
        let is_direct = match self.stage {
            _ if self.only_while_held => true,
            Stage::Check { .. } => self.merger != Some(Merger::Ordinary),
            Stage::Probe { .. } | Stage::Reserve { .. } | Stage::Erase | Stage::SealWithoutNote => true,
            Stage::Read => peers.are_reads_direct(env, self.shard),
            _ => self.is_claim(),
        };
        self.coordinator = peers.coordinator(env, self.shard).filter(|_| !is_direct);
        if let Some(coordinator) = self.coordinator {
            self.asked = if self.merger.is_some() && self.needs_room() { self.allowed } else { 0 };
            let key = KeyRef { table: self.table, key: &self.key };
            let forwarded = Forwarded::Quorum(key, self.request(), self.allowed);
            return env.outbox.send(coordinator, &Message::Forward(correlation_id, forwarded));
        }
        let present = peers.present(env, self.shard, Time::MIN);
        peers.ping_the_silent(env, self.shard);
        let replica_mask = match self.stage {
            Stage::Read => peers.readers(env, self.shard, correlation_id.rpc as usize),
            Stage::Check { .. } => self.begin_check(env, peers, correlation_id),
            Stage::Merge { .. } if matches!(self.merger, None | Some(Merger::Forwarder(_))) => present,
            _ => u8::MAX,
        };
        self.ask(env, peers, correlation_id, replica_mask);
    }

    /// Whether this is a merge of facts whose places are reserved: a workflow's, or a promotion.
    fn is_claim(&self) -> bool {
        matches!(self.stage, Stage::Merge { .. }) && self.founding.is_some()
    }

    fn choose_recipients(&mut self, env: &mut Env, peers: &mut Peers) {
        match (self.merger, &self.stage) {
            (Some(merger @ Merger::Holder), _) => self.allowed = merger.recipients(env, peers, self.shard),
            (Some(merger), Stage::Merge { .. } | Stage::Reserve { .. }) => {
                self.allowed = self.asked | merger.recipients(env, peers, self.shard)
            }
            _ => {}
        }
    }

    /// Sends the request. For a merge it matters which replicas then stay silent, so that is noted.
    fn ask(&mut self, env: &mut Env, peers: &mut Peers, correlation_id: CorrelationId, replica_mask: u8) {
        if let Stage::Merge { .. } | Stage::Check { .. } | Stage::Reserve { .. } = self.stage {
            peers.expect_answers(env, self.shard, replica_mask & self.allowed);
        }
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
        } else if let Stage::Read | Stage::Check { .. } = self.stage {
            let silent = self.asked & !self.votes & !self.frozen & !self.fetching;
            let replicas = env.replicas(self.shard).iter().enumerate();
            replicas
                .filter(|(replica_index, _)| silent & 1 << replica_index != 0)
                .for_each(|(_, &node)| peers.lagged(env, node));
        }
        self.frozen = 0;
        self.choose_recipients(env, peers);
        // A check that has waited in vain for the replicas of an overlap makes do with any majority.
        if replace(&mut self.tally.awaited, 0) != 0 && matches!(self.stage, Stage::Check { .. }) {
            (self.votes, self.flagged) = (0, 0);
        }
        self.ask(env, peers, correlation_id, !self.votes);
    }

    fn request(&self) -> ToReplica<'_> {
        let facts = self.facts.view();
        match &self.stage {
            &Stage::Merge { forced } if let Some(founding) = self.founding => {
                ToReplica::Claim { facts, founding, suppliers: forced.then(|| self.suppliers()) }
            }
            Stage::Merge { forced: false } if self.only_while_held => ToReplica::MergeIfHeld { facts },
            Stage::Merge { forced: false } => ToReplica::Merge { facts, limit: self.limit, suppliers: None },
            Stage::Merge { forced: true } | Stage::ReadRepair => {
                ToReplica::Merge { facts, limit: self.limit, suppliers: Some(self.suppliers()) }
            }
            &Stage::Check { waits_for_thaw } => ToReplica::Check { facts, waits_for_thaw },
            Stage::Reserve { reserver: Reserver::Replica, forced: false } => {
                ToReplica::HasReserved { facts, limit: self.limit }
            }
            &Stage::Reserve { forced, .. } => ToReplica::Reserve {
                facts,
                limit: self.limit,
                forced: self.founding.filter(|_| forced).map(|it| (self.suppliers(), it)),
            },
            Stage::Read if self.reads_past_a_freeze() => ToReplica::Peek,
            Stage::Read => ToReplica::Read,
            &Stage::Fence { token } => {
                let heard = std::array::from_fn(|index| self.first_incarnations[index].max(self.incarnations[index]));
                ToReplica::Fence { token, heard }
            }
            &Stage::FenceRepair { token } => {
                ToReplica::WriteBack { phase: Phase::frozen(token), facts, suppliers: self.suppliers() }
            }
            // A decision for the first phase changes nothing, and is answered with the present one.
            Stage::Probe { .. } => {
                ToReplica::SealDecision { phase: Phase::default(), sealed_value: facts, payload: &[] }
            }
            Stage::SealDecision { phase, payload } => {
                ToReplica::SealDecision { phase: *phase, sealed_value: facts, payload }
            }
            Stage::Erase => ToReplica::WriteSealBack { sealed_value: facts, payload: &[], suppliers: self.suppliers() },
            Stage::SealWithoutNote => {
                let payload = SealPayload::WITHOUT_NOTE;
                ToReplica::WriteSealBack { sealed_value: facts, payload, suppliers: self.suppliers() }
            }
            Stage::Sealed { payload, .. } => {
                ToReplica::WriteSealBack { sealed_value: facts, payload, suppliers: self.suppliers() }
            }
        }
    }

    fn suppliers(&self) -> Suppliers {
        self.suppliers_among(self.suppliers)
    }

    fn suppliers_among(&self, replica_mask: u8) -> Suppliers {
        let supplies = |index: usize| replica_mask & 1 << index != 0;
        let incarnations =
            std::array::from_fn(|index| if supplies(index) { self.incarnations[index] } else { Incarnation::NONE });
        // `post` gives each receiver its own era.
        Suppliers { incarnations, era: 0 }
    }

    /// Whether the request is one that a size limit may stop, and that would store something otherwise.
    fn needs_room(&self) -> bool {
        matches!(self.stage, Stage::Merge { forced: false } | Stage::Reserve { forced: false, .. })
    }

    fn send(&mut self, env: &mut Env, correlation_id: CorrelationId, mut replica_mask: u8) {
        if self.needs_room() {
            replica_mask &= self.allowed;
        }
        let request = match self.request() {
            // A majority has held the value since the fence. A replica that lacks it says so. The seal of a key that goes
            // has no facts, whatever the key had, so every replica would.
            ToReplica::SealDecision { phase: Phase::SEALED, sealed_value, payload }
                if !sealed_value.bytes().is_empty() =>
            {
                let digest = Nomination::digest(env.config.layout.seed, sealed_value).to_le_bytes();
                ToReplica::SealByDigest { digest, payload }
            }
            request => request,
        };
        self.post(env, correlation_id, replica_mask, request);
        self.asked |= replica_mask;
        self.fetching &= !replica_mask;
    }

    fn post(&self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8, mut request: ToReplica) {
        let correlation_id = CorrelationId { round: self.round, ..correlation_id };
        let key = KeyRef { table: self.table, key: &self.key };
        if request.suppliers().is_some() {
            for index in (0..env.replicas(self.shard).len()).filter(|index| replica_mask & 1 << index != 0) {
                request.suppliers().into_iter().for_each(|it| it.era = self.eras[index]);
                let node = env.replicas(self.shard)[index];
                env.outbox.send(node, &Message::ToReplica(correlation_id, key, request));
            }
            return;
        }
        let asked = env.config.layout.replicas_in(self.shard, replica_mask);
        match (&self.stage, &self.decider) {
            (Stage::SealDecision { phase, .. }, Some(by)) => {
                env.outbox.send_to_each(asked, &Message::Reopen(correlation_id, key, *phase, by.clone()))
            }
            _ => env.outbox.ask_each(asked, correlation_id, key, request),
        }
    }

    fn handle_sealed(&mut self, voter: u8, facts: FactsRef, payload: &[u8]) {
        let outcome = match self.stage {
            Stage::Check { waits_for_thaw: false } => Some(Outcome::FullKeys(vec![self.key.clone()])),
            _ if SealPayload::is_gone(payload) => Some(Outcome::Expired),
            // The lost seal may have had facts that the key lacks, and have left out some that it has.
            Stage::Merge { .. } | Stage::Check { .. } if payload == SealPayload::WITHOUT_NOTE => {
                Some(Outcome::NoteLost(Facts::default()))
            }
            Stage::Merge { .. } | Stage::Check { .. } if facts.covers(self.facts.view(), self.order) => {
                Some(Outcome::Done)
            }
            Stage::Merge { .. } | Stage::Check { .. } | Stage::Fence { .. } | Stage::Probe(_) => Some(Outcome::Sealed),
            _ => None,
        };
        let before = Box::new((replace(&mut self.stage, Stage::Read), replace(&mut self.facts, facts.to_facts())));
        self.stage = Stage::Sealed { payload: payload.into(), outcome: outcome.map(Box::new), before };
        (self.votes, self.suppliers, self.flagged, self.frozen) = (voter, voter, 0, 0);
    }

    /// Sends a merge again, past any limit, on the word of these replicas that they have all of its paths.
    fn force(&mut self, env: &mut Env, correlation_id: CorrelationId, suppliers: u8) {
        (self.stage, self.suppliers) = (Stage::Merge { forced: true }, suppliers);
        self.send(env, correlation_id, !self.votes);
    }

    /// Begins a new round without anything that the replicas have said, since one of them may have lost it.
    fn start_again(&mut self, env: &mut Env, correlation_id: CorrelationId) {
        covered("exchange started again");
        if let Stage::Sealed { before, .. } = &mut self.stage {
            (self.stage, self.facts) = replace(&mut **before, (Stage::Read, Facts::default()));
        }
        (self.stage, self.facts) = match replace(&mut self.stage, Stage::Read) {
            same @ (Stage::SealDecision { .. } | Stage::Check { .. } | Stage::Erase | Stage::SealWithoutNote) => {
                (same, std::mem::take(&mut self.facts))
            }
            // A promotion has no caller that still waits for its facts, so they may only be forced.
            Stage::Merge { .. } if self.merger.is_none() && self.founding.take().is_some() => {
                (Stage::Reserve { reserver: Reserver::Replica, forced: false }, std::mem::take(&mut self.facts))
            }
            Stage::Merge { .. } => (Stage::Merge { forced: false }, std::mem::take(&mut self.facts)),
            Stage::Reserve { reserver, .. } => {
                self.founding = None;
                (Stage::Reserve { reserver, forced: false }, std::mem::take(&mut self.facts))
            }
            Stage::Read | Stage::ReadRepair => (Stage::Read, Facts::default()),
            Stage::Fence { token } | Stage::FenceRepair { token } => (Stage::Fence { token }, Facts::default()),
            probe @ Stage::Probe(_) => (probe, Facts::default()),
            _ => unreachable!("no other stage has suppliers"),
        };
        (self.votes, self.flagged, self.frozen, self.suppliers) = (0, 0, 0, 0);
        (self.round, self.eras) = (self.round + 1, env.eras.of(env.replicas(self.shard)));
        self.send(env, correlation_id, u8::MAX);
    }

    /// Goes on at the shard that has the key now, in a new round if the exchange has been `sent_as` some sub-request.
    /// `asked` stays, since each replica of the heir has whatever that of the source with its index had stored.
    pub fn turn_to_heir(&mut self, env: &mut Env, sent_as: Option<CorrelationId>) {
        self.shard = env.shard_of(self.table, &self.key);
        (self.incarnations, self.vouched, self.coordinator, self.tally) = Default::default();
        self.start.forget_readings();
        sent_as.into_iter().for_each(|correlation_id| self.start_again(env, correlation_id));
    }

    fn write_seal_back(&mut self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8) {
        if replica_mask & !self.votes != 0 {
            covered("seal written back");
            self.send(env, correlation_id, replica_mask & !self.votes);
        }
    }

    /// Records the incarnations in a reply's header, and drops the votes of those that have ended. Returns those
    /// replicas, as a mask.
    fn learn_incarnations(&mut self, from: &Responder) -> u8 {
        let mut ended = 0;
        for (replica_index, (known, &incarnation)) in
            self.incarnations.iter_mut().zip(&from.header.incarnations).enumerate()
        {
            if incarnation > *known {
                *known = incarnation;
                ended |= 1 << replica_index;
            }
        }
        self.votes &= if planted(Bug::EndedIncarnationKeepsItsVote) { u8::MAX } else { !ended };
        self.flagged &= !ended;
        self.vouched &= if ended == 0 { u8::MAX } else { 0 };
        ended
    }

    fn learn_phase(&mut self, phase: Phase) {
        if phase.is_open() {
            self.open = self.open.max(phase);
        }
    }

    fn gather(&mut self, voter: u8, facts: FactsRef) {
        if self.interrupted.is_some() {
            self.tally.counts[voter.trailing_zeros() as usize].facts = facts.iter().count() as u32;
        }
        self.votes |= voter;
        self.suppliers |= voter;
        if !self.facts.view().covers(facts, self.order) {
            self.facts =
                if self.facts.is_empty() { facts.to_facts() } else { self.facts.view().union(facts, self.order) };
            self.flagged = 0;
        }
        if facts == self.facts.view() {
            self.flagged |= voter;
        }
    }
}
