//! A workflow's reservation of a place for one fact under a key's size limit, and a replica's promotion of such facts.
//!
//! For a workflow, one replica's grant is enough, and is copied to a majority. Every majority then has a replica that will
//! take the fact. It is refused if a majority is full and lacks the reservation. That is enough too, since no fact has
//! been sent, and a reservation that a silent replica has granted does not become one by spreading.
//!
//! A reservation may be promoted if a majority has it and is not full. Those two majorities cannot both exist. They would
//! share a replica, and a replica neither loses a reservation nor stops being full.
//!
//! A reservation of several facts could be refused although the key was not full. It could then be neither promoted nor
//! given up, and so would stand in the way of smaller merges for ever. That is why a workflow reserves only for one fact.

use super::{Quorum, Stage};
use crate::caller::{SubRequestStatus, WAIT_LEASE, Work};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, FromReplica, Phase, ToReplica};
use crate::{FactsRef, Outcome};

#[derive(Clone, Copy, PartialEq)]
pub enum Reserver {
    /// If it does not wait for a key that is frozen and has no place, it goes on without a reservation.
    Workflow { waits_for_thaw: bool },
    /// A replica that is promoting its reservations, or a workflow that does so in its place.
    Replica,
}

impl Quorum {
    /// The exchange's `votes` are the replicas that have the reservation, and the `flagged` ones have refused it.
    pub(super) fn handle_reserve_reply(
        &mut self,
        env: &mut Env,
        correlation_id: CorrelationId,
        (reserver, forced): (Reserver, bool),
        voter: u8,
        reply: FromReplica,
    ) -> SubRequestStatus {
        let go_on = SubRequestStatus::Done(Outcome::FullKeys(Vec::new()));
        match reply {
            // The merge itself will find out whether the seal has the fact.
            FromReplica::Stored(Phase::SEALED) => return go_on,
            // Anti-entropy will make the key full here too, and then nothing waits.
            FromReplica::Stored(_) | FromReplica::Full(..)
                if reserver == Reserver::Replica && !planted(Bug::RefusedFactIsPromoted) =>
            {
                return go_on;
            }
            FromReplica::Room(_) | FromReplica::Stored(_) => self.votes |= voter,
            FromReplica::Full(phase, _) => {
                self.learn_phase(phase);
                self.flagged |= voter;
            }
            FromReplica::Frozen(phase) => {
                self.learn_phase(phase);
                (self.frozen, self.frozen_at) = (self.frozen | voter, self.frozen_at.max(phase));
            }
            _ => return SubRequestStatus::Waiting,
        }

        let replicas = env.replicas(self.shard).len() as u32;
        let majority = |mask: u8| mask.count_ones() > replicas / 2;
        let lacking = self.flagged | self.frozen;
        match reserver {
            Reserver::Workflow { .. } if majority(self.votes) => return go_on,
            Reserver::Replica if majority(self.votes) => {
                covered("reservation promoted");
                let suppliers = std::mem::take(&mut self.votes);
                (self.flagged, self.frozen, self.round) = (0, 0, self.round + 1);
                self.force(env, correlation_id, suppliers);
            }
            _ if forced => {}
            _ if self.votes != 0 && lacking != 0 => {
                covered("reservation copied past a limit");
                (self.stage, self.suppliers) = (Stage::Reserve { reserver, forced: true }, self.votes);
                self.send(env, correlation_id, !self.votes);
            }
            _ if majority(self.flagged) => {
                covered("reservation refused");
                return SubRequestStatus::Done(Outcome::FullKeys(vec![self.key.clone()]));
            }
            Reserver::Workflow { waits_for_thaw: false } if majority(lacking) && self.frozen_at > self.open => {
                covered("frozen key had no place to reserve");
                return go_on;
            }
            _ => return self.wait(env, correlation_id),
        }
        SubRequestStatus::Waiting
    }

    /// The promotion of the reservation that this exchange has made, if any, for a workflow that still waits at other keys.
    ///
    /// Two workflows may each hold the last place that the other waits for, at replicas which cannot reach each other to
    /// promote either. Usually the workflow has all of its places long before this is due, and nothing is sent.
    pub fn own_promotion(&self, env: &Env) -> Option<Work> {
        let Stage::Reserve { reserver: Reserver::Workflow { .. }, .. } = self.stage else { return None };
        let is_granted = self.votes.count_ones() as usize > env.replicas(self.shard).len() / 2;
        (is_granted && !planted(Bug::NoPromotion)).then(|| {
            let mut work = Work::promote(env, self.table, self.key.clone(), self.facts.clone());
            work.sub_requests.iter_mut().for_each(|it| it.sending.due = env.now + WAIT_LEASE);
            work
        })
    }

    /// A replica that waits for its reservations cannot promote them once a peer is full, and may not hear that peer. So
    /// the caller reads a full replica, as a read repair would.
    pub(super) fn read_for_those_that_wait(&self, env: &mut Env, correlation_id: CorrelationId) {
        if self.waits_beside_a_full_replica() {
            self.post(env, correlation_id, 1 << self.flagged.trailing_zeros(), ToReplica::Read);
        }
    }

    /// Copies what a full replica has shown to those that wait. They then say that the key has changed.
    pub(super) fn fill_those_that_wait(
        &self,
        env: &mut Env,
        correlation_id: CorrelationId,
        supplier: u8,
        facts: FactsRef,
    ) {
        if self.waits_beside_a_full_replica() {
            covered("filled a replica that waited for its reservations");
            let repair = ToReplica::Merge { facts, suppliers: Some(self.suppliers_among(supplier)) };
            // Their replies to this must not pass for votes.
            self.post(env, CorrelationId { sub_request: u32::MAX, ..correlation_id }, self.frozen, repair);
        }
    }

    fn waits_beside_a_full_replica(&self) -> bool {
        let needs_room = matches!(self.stage, Stage::Merge { forced: false } | Stage::Reserve { forced: false, .. });
        needs_room && self.flagged != 0 && self.frozen != 0 && self.frozen_at.is_open()
    }
}
