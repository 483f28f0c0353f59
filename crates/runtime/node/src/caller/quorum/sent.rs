//! What a quorum remembers of its first send, shared by all the [rows](crate::caller::rows) that were sent alike.
//!
//! A [`Sent`] is a real [`Quorum`] just after [`Quorum::begin`], without its key and facts. So it has whatever a refusal
//! rests on: the replicas that were asked, their incarnations, eras and clocks, and the limit. It never changes, and the
//! only quorum that can be made of it is at the same stage. So a merge that has been sent cannot be checked again, or
//! forget a replica that may have it. `verify/models/batches.rs` has this rule.

use super::checking::leave_room;
use super::{Quorum, Stage};
use crate::caller::{Merger, Peers, Responder, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::{Bug, planted};
use crate::wire::{CorrelationId, Count, Header, KeyRef, MAX_REPLICAS, ToReplica};
use crate::{Bytes, Facts, FactsRef, Micros, Shard, TableId, Time};

pub struct Sent {
    quorum: Quorum,
    /// How long to wait for the rest of a majority, once one replica has answered, if others could then be asked.
    pub hedge: Option<Micros>,
}

/// What the rows of one [`Sent`] ask of the replicas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asking {
    Read,
    Check,
    Merge,
}

impl Sent {
    /// Begins the quorum of the first row, which must be a read or an ordinary merge that needs no coordinator.
    pub fn by(env: &mut Env, peers: &mut Peers, id: CorrelationId, mut quorum: Quorum) -> Sent {
        quorum.begin(env, peers, id);
        assert!(quorum.coordinator.is_none() && quorum.tally.awaited == 0, "a row is sent as any other key would be");
        (quorum.key, quorum.facts) = Default::default();
        let hedge = if let SubRequestStatus::RetryIn(delay) = quorum.wait(env, id) { Some(delay) } else { None };
        Sent { quorum, hedge }
    }

    /// The merge that follows this check, for a row that has found room. It begins now.
    pub fn merge_after_check(&self, env: &Env, key: &[u8], facts: FactsRef) -> Quorum {
        assert!(self.asking() == Asking::Check, "only a check finds room");
        let start = super::overtaking::Start::of(Merger::Ordinary, env.now);
        let mut merge = Quorum { key: key.into(), facts: facts.to_facts(), start, ..self.quorum.clone() };
        merge.end_check(false);
        merge
    }

    /// Sends the same request for a further key, to the same replicas.
    #[inline]
    pub fn send_too(&self, env: &mut Env, id: CorrelationId, key: &[u8], facts: FactsRef) {
        let Quorum { shard, table, asked, round, limit, .. } = self.quorum;
        let request = match self.asking() {
            Asking::Read => ToReplica::Read,
            Asking::Check => ToReplica::Check { facts, waits_for_thaw: true },
            Asking::Merge => ToReplica::Merge { facts, limit, suppliers: None },
        };
        let asked = env.config.layout.replicas_in(shard, asked);
        env.outbox.ask_each(asked, CorrelationId { round, ..id }, KeyRef { table, key }, request);
    }

    /// The quorum that a row would have been, had it begun at `began` and had no reply since this send.
    pub fn quorum_for(&self, env: &Env, peers: &Peers, key: Bytes, facts: Facts, began: Time) -> Quorum {
        let mut quorum = Quorum { key, facts, start: self.quorum.start.moved_back_to(began), ..self.quorum.clone() };
        if planted(Bug::HandOverForgetsRecipients) {
            quorum.asked = 0;
        } else if planted(Bug::HandOverForgetsIncarnations) {
            quorum.first_incarnations = peers.incarnations(env, quorum.shard);
        } else if planted(Bug::HandOverChecksAgain) && self.asking() == Asking::Merge {
            return Quorum::merge(env, Merger::Ordinary, quorum.table, quorum.key, quorum.facts);
        }
        quorum
    }

    #[inline]
    pub fn asking(&self) -> Asking {
        match self.quorum.stage {
            Stage::Read => Asking::Read,
            Stage::Check { waits_for_thaw: true } => Asking::Check,
            Stage::Merge { forced: false } => Asking::Merge,
            _ => unreachable!("no other stage is sent as a row"),
        }
    }

    pub fn shard(&self) -> Shard {
        self.quorum.shard
    }

    pub fn table(&self) -> TableId {
        self.quorum.table
    }

    pub fn round(&self) -> u32 {
        self.quorum.round
    }

    /// Whether a reply is from one of the shard's replicas, and its header has no news since this send.
    #[inline]
    pub fn expects(&self, env: &Env, from: &Responder) -> bool {
        let (Quorum { shard, first_incarnations, eras, .. }, header) = (&self.quorum, from.header);
        env.replicas(*shard).get(from.replica_index) == Some(&from.node)
            && (header.incarnations == *first_incarnations && header.era == eras[from.replica_index] && !header.is_held
                || planted(Bug::RowIgnoresHeader))
    }

    /// All that a quorum reads in the header of a reply that was expected.
    pub fn header_of(&self, replica_index: usize) -> Header {
        let Quorum { first_incarnations, eras, .. } = &self.quorum;
        Header { incarnations: *first_incarnations, era: eras[replica_index], ..Header::default() }
    }

    /// Whether the votes of these replicas, which are a mask of replica indexes, decide the stage.
    #[inline]
    pub fn are_enough(&self, env: &Env, votes: u8) -> bool {
        self.quorum.are_enough(env, votes)
    }

    pub fn leave_room(&self, env: &Env, counts: &[Count; MAX_REPLICAS], votes: u8) -> bool {
        leave_room(counts, [votes, 0], 0, self.quorum.limit(env))
    }
}
