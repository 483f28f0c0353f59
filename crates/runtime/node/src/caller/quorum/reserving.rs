//! A workflow's reservation of places under a key's size limit, and a replica's promotion of reservations to facts.
//!
//! For a workflow, one replica's grant is enough, and is copied to a majority. Every majority then has a replica that will
//! take the facts. A reservation may be promoted if a majority has it and is not full. So none that is refused may ever be
//! on such a majority, and there are two ways to make sure of that.
//!
//! One fact is refused if a majority is full and lacks the reservation, whatever a silent replica has granted. The two
//! majorities would share a replica, and a replica neither loses a reservation nor stops being full under the limit that the reservation names.
//!
//! Several facts can lack room in a key that is not full. They are refused only when every replica that may have been asked
//! lacks room, so that none has the reservation. A volume that comes back loses it, to vetting or to a forced recovery.

use super::{Quorum, Stage};
use crate::caller::{Merger, SubRequestStatus, WAIT_LEASE, Work};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, FromReplica, Phase, ToReplica};
use crate::{Bytes, Facts, FactsRef, Outcome, Reserved, TableId};

#[derive(Clone, Copy, PartialEq)]
pub enum Reserver {
    /// Unless it `waits`, it defers a reservation that needs a key to thaw, or more than a majority to answer.
    Workflow { waits: bool },
    /// A replica that is promoting its reservations, or a workflow that does so in its place.
    Replica,
}

impl Quorum {
    /// A workflow's reservation. One for several facts goes only to the replicas that the `merger` would send a merge.
    pub fn reserve(env: &Env, merger: Merger, table: TableId, key: Bytes, facts: Facts, waits: bool) -> Quorum {
        let stage = Stage::Reserve { reserver: Reserver::Workflow { waits }, forced: false };
        Quorum { merger: (facts.len() > 1).then_some(merger), ..Quorum::new(env, table, key, stage, facts) }
    }

    /// The same reservation or promotion, judged by this limit and not by the one that is served.
    pub fn under_limit(self, limit: usize) -> Quorum {
        Quorum { limit, ..self }
    }

    /// The same merge, as one whose places were granted under this founding of the shard.
    pub fn granted_under(self, founding: u64) -> Quorum {
        Quorum { founding: Some(founding), ..self }
    }

    /// The same exchange, as one that has been sent to these replicas before.
    pub fn having_asked(self, asked: u8) -> Quorum {
        Quorum { asked, ..self }
    }

    /// The exchange's `votes` are the replicas that have the reservation, and the `flagged` ones have refused it. One
    /// that has the places only for other values is both.
    pub(super) fn handle_reserve_reply(
        &mut self,
        env: &mut Env,
        correlation_id: CorrelationId,
        (reserver, forced): (Reserver, bool),
        voter: u8,
        reply: FromReplica,
    ) -> SubRequestStatus {
        match reply {
            // Grants from before and after a forced recovery do not add up.
            FromReplica::Reserved { founding, .. } if self.founding.is_some_and(|it| it != founding) => {
                self.start_again(env, correlation_id);
                return SubRequestStatus::Waiting;
            }
            FromReplica::Outdated => {
                self.start_again(env, correlation_id);
                return SubRequestStatus::Waiting;
            }
            // The merge itself will find out whether the seal has the facts.
            FromReplica::Reserved { phase: Phase::SEALED, founding, .. } => {
                return self.end_reservation(Reserved::Granted { founding });
            }
            // Anti-entropy will make the key full here too, and then nothing waits.
            FromReplica::Reserved { is_full: true, .. } | FromReplica::Full(..)
                if reserver == Reserver::Replica && !planted(Bug::RefusedFactIsPromoted) =>
            {
                return SubRequestStatus::Done(Outcome::Full);
            }
            FromReplica::Reserved { founding, has_values, .. } => {
                (self.votes, self.founding) = (self.votes | voter, Some(founding));
                self.flagged = if has_values { self.flagged & !voter } else { self.flagged | voter };
            }
            FromReplica::Full(phase, vouched) => {
                self.vouched |= vouched;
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
        let (holders, lacking) = (self.votes & !self.flagged, self.flagged | self.frozen);
        match reserver {
            Reserver::Workflow { .. } if let Some(founding) = self.founding.filter(|_| majority(self.votes)) => {
                return self.end_reservation(Reserved::Granted { founding });
            }
            Reserver::Replica if majority(self.votes) => {
                covered("reservation promoted");
                let suppliers = std::mem::take(&mut self.votes);
                (self.flagged, self.frozen, self.round) = (0, 0, self.round + 1);
                self.force(env, correlation_id, suppliers);
            }
            _ if forced => {}
            _ if holders != 0 && lacking != 0 => {
                covered("reservation copied past a limit");
                (self.stage, self.suppliers) = (Stage::Reserve { reserver, forced: true }, holders);
                self.send(env, correlation_id, !self.votes);
            }
            // A promotion goes on once it has heard from the replica that has the reservations.
            Reserver::Replica => {}
            _ if majority(self.flagged) && self.must_reread() => self.reread(env, correlation_id, u8::MAX),
            _ if majority(self.flagged) && (self.facts.len() == 1 || self.is_full(replicas)) => {
                covered("reservation refused");
                return self.end_reservation(Reserved::Refused);
            }
            Reserver::Workflow { waits: false }
                if majority(self.flagged) || majority(lacking) && self.frozen_at > self.open =>
            {
                covered("reservation deferred");
                return self.end_reservation(Reserved::Deferred { asked: self.asked });
            }
            _ => return self.wait(env, correlation_id),
        }
        SubRequestStatus::Waiting
    }

    pub(super) fn end_reservation(&self, reserved: Reserved) -> SubRequestStatus {
        SubRequestStatus::Done(Outcome::Reserved(vec![(self.key.clone(), reserved)]))
    }

    /// The promotion of the reservation that this exchange has made, if any, for a workflow that still waits at other keys.
    ///
    /// Two workflows may each hold the last place that the other waits for, at replicas which cannot reach each other to
    /// promote either. Usually the workflow has all of its places long before this is due, and nothing is sent.
    pub fn own_promotion(&self, env: &Env) -> Option<Work> {
        let Stage::Reserve { reserver: Reserver::Workflow { .. }, .. } = self.stage else { return None };
        let is_granted = self.votes.count_ones() as usize > env.replicas(self.shard).len() / 2;
        (is_granted && !planted(Bug::NoPromotion)).then(|| {
            let mut work = Work::promote(env, self.table, self.key.clone(), self.facts.clone(), self.limit);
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
            let repair = ToReplica::Merge { facts, limit: self.limit, suppliers: Some(self.suppliers_among(supplier)) };
            // Their replies to this must not pass for votes.
            self.post(env, CorrelationId { sub_request: u32::MAX, ..correlation_id }, self.frozen, repair);
        }
    }

    fn waits_beside_a_full_replica(&self) -> bool {
        self.needs_room() && self.flagged != 0 && self.frozen != 0 && self.frozen_at.is_open()
    }
}
