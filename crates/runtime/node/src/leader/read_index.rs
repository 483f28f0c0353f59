//! Raft's ReadIndex: rounds in which a leader asks its peers whether it still leads, and what their clocks say. They
//! need no log entry and wait for no disk, and one round serves a whole batch.
//!
//! A read of a counter or an ordered value waits for a round. Whatever anyone has been told is applied here already,
//! unless a later leader told them. So the read only has to learn, after it came, that a majority has not moved on to a
//! later term. A retry of an external call waits for one too, to learn the time.

use std::collections::VecDeque;

use super::times::TimedRequest;
use crate::clocks::{ClockReadings, ClockState, Reading};
use crate::env::Env;

use crate::sim_hooks::{Bug, planted};
use crate::wire::{CorrelationId, GroupMessage, Incarnations, MAX_REPLICAS, Message, PeerMessage};
use crate::{Bytes, GroupId, Incarnation, MILLISECOND, Micros, NodeId, TableId, Term, Time};

/// With this many bytes of reads waiting, new ones are ignored, and their callers ask again.
const MAX_WAITING: usize = 4 << 20;
const ASK_AGAIN: Micros = 50 * MILLISECOND;

#[derive(Default)]
pub struct ReadIndex {
    /// The waiting reads, each with the first round to be sent after it came.
    waiting: VecDeque<(u64, PendingRead)>,
    bytes: usize,
    /// The latest round that anything waits for, and the latest that has been asked.
    wanted: u64,
    asked: u64,
    asked_at: Time,
    /// The last round that each replica answered, by replica index. `answered_by` says in which incarnation.
    answered: [u64; MAX_REPLICAS],
    answered_by: Incarnations,
    /// What each replica's clock said in that round.
    readings: ClockReadings,
    /// Whether a reading has come since this was last cleared.
    pub has_new_reading: bool,
    confirmed: u64,
}

pub struct PendingRead {
    pub from: NodeId,
    pub correlation_id: CorrelationId,
    pub table: TableId,
    pub wanted: Wanted,
}

pub enum Wanted {
    Key(Bytes),
    /// The key of a joint read, with the lattice that has been read and its facts.
    KeyAfter(Bytes, TableId, crate::Facts),
    /// A page of an export, from this hash on.
    Page(u64),
    /// The answers and the workflows at a role's key, from this hash on.
    Requests(crate::RoleId, Bytes, u64),
    /// Only the clocks' readings, for a `once` that has a time.
    Clocks(Box<TimedRequest>),
}

impl ReadIndex {
    pub fn push(&mut self, read: PendingRead) {
        if self.bytes < MAX_WAITING {
            self.bytes += read.size();
            let round = self.request();
            let round = if planted(Bug::LeaderReadJoinsRoundInFlight) { self.confirmed + 1 } else { round };
            self.waiting.push_back((round, read));
        }
    }

    /// Asks for a new round, and returns its number. It is the first whose answers are sure to be given after now.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.asked + 1;
        self.wanted
    }

    /// What peers' clocks have said in this round or a later one.
    pub fn readings_since(&self, round: u64) -> ClockReadings {
        ClockReadings(std::array::from_fn(|replica_index| {
            self.readings.0[replica_index].filter(|_| self.answered[replica_index] >= round)
        }))
    }

    /// Sends a new round if one is wanted, or the last has gone unconfirmed for 50 ms. Any later round makes up for a
    /// lost one.
    pub fn send_round(&mut self, env: &mut Env, group: GroupId, term: Term, peers: &[(usize, NodeId)]) {
        if self.wanted > self.asked || self.wanted > self.confirmed && env.now >= self.asked_at + ASK_AGAIN {
            (self.asked, self.asked_at) = (self.asked + 1, env.now);
            let message =
                Message::from(PeerMessage::Group(group.index, GroupMessage::Confirm { term, round: self.asked }));
            peers.iter().for_each(|&(_, node)| env.outbox.send(node, &message));
        }
    }

    /// Records `member`'s answer to a round, which is confirmed once a majority of `voters` has answered. This leader,
    /// `own`, counts as having answered.
    pub fn handle_confirmation(
        &mut self,
        member: Incarnation,
        round: u64,
        clock: ClockState,
        own: Incarnation,
        voters: impl ExactSizeIterator<Item = Incarnation> + Clone,
    ) {
        if !voters.clone().any(|voter| voter == member) {
            return;
        }
        let replica_index = member.replica_index();
        if self.answered_by[replica_index] != member || round > self.answered[replica_index] {
            (self.answered_by[replica_index], self.answered[replica_index]) = (member, round);
            (self.readings.0[replica_index], self.has_new_reading) = (Some(Reading::of(member, clock)), true);
        }
        let agrees = |&voter: &Incarnation| {
            voter == own
                || self.answered_by[voter.replica_index()] == voter && self.answered[voter.replica_index()] >= round
        };
        if voters.len() / 2 < voters.filter(agrees).count() {
            self.confirmed = self.confirmed.max(round.min(self.asked));
        }
    }

    pub fn take_confirmed(&mut self) -> Option<PendingRead> {
        let (_, read) =
            self.waiting.pop_front_if(|(round, _)| *round <= self.confirmed || planted(Bug::LeaderReadUnconfirmed))?;
        self.bytes -= read.size();
        Some(read)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl PendingRead {
    fn size(&self) -> usize {
        size_of::<PendingRead>()
            + match &self.wanted {
                Wanted::Key(key) | Wanted::Requests(_, key, _) => key.len(),
                Wanted::KeyAfter(key, _, facts) => key.len() + facts.view().bytes().len(),
                Wanted::Page(_) => 0,
                Wanted::Clocks(request) => request.size(),
            }
    }
}
