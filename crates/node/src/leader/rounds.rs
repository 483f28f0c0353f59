//! Rounds in which a leader asks its peers whether it still leads, and what their clocks say. They need no log entry
//! and wait for no disk, and one does for a whole batch.
//!
//! A read of a counter or an ordered value waits for one, as in Raft's read index. Whatever anyone has been told is
//! applied here already, unless a later leader told them. So the read only has to learn, after it came, that a majority
//! has not moved on to a later term. A retry of an outside call waits for one too, to learn the time.

use std::collections::VecDeque;

use crate::clocks::{Moment, Reading};
use crate::env::Env;
use crate::life::slot_of;
use crate::probe::{Bug, planted};
use crate::wire::{Lives, MAX_REPLICAS, Message, PeerMessage, Tag};
use crate::{Bytes, MILLISECOND, NodeId, TableId, Time};

/// Beyond this, reads are ignored; their callers ask again.
const MAX_WAITING: usize = 4 << 20;
const ASK_AGAIN: Time = 50 * MILLISECOND;

#[derive(Default)]
pub struct Rounds {
    /// Each with the first round that was asked for after it came.
    waiting: VecDeque<(u64, Peek)>,
    bytes: usize,
    /// The latest round that anything waits for, and the latest that has been asked.
    wanted: u64,
    asked: u64,
    asked_at: Time,
    /// By slot: the last round that was answered, and by which life.
    answered: [u64; MAX_REPLICAS],
    answered_by: Lives,
    /// By slot: what the clock said in that round.
    readings: Moment,
    /// Whether a reading has come since this was last cleared.
    pub news: bool,
    confirmed: u64,
}

pub struct Peek {
    pub from: NodeId,
    pub tag: Tag,
    pub table: TableId,
    pub key: Bytes,
}

impl Rounds {
    pub fn push(&mut self, peek: Peek) {
        if self.bytes < MAX_WAITING {
            self.bytes += peek.size();
            let round = self.request();
            let round = if planted(Bug::PeekJoinsRoundInFlight) { self.confirmed + 1 } else { round };
            self.waiting.push_back((round, peek));
        }
    }

    /// The first round whose answers are sure to be given after now.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.asked + 1;
        self.wanted
    }

    /// What peers' clocks have said in this round or a later one.
    pub fn readings_since(&self, round: u64) -> Moment {
        Moment(std::array::from_fn(|slot| self.readings.0[slot].filter(|_| self.answered[slot] >= round)))
    }

    /// A round that is lost is made good by any later one.
    pub fn ask(&mut self, env: &mut Env, term: u64, peers: &[(usize, NodeId)]) {
        if self.wanted > self.asked || self.wanted > self.confirmed && env.now >= self.asked_at + ASK_AGAIN {
            (self.asked, self.asked_at) = (self.asked + 1, env.now);
            let question = Message::Peer(PeerMessage::Confirm { term, round: self.asked });
            peers.iter().for_each(|&(_, node)| env.outbox.send(node, &question));
        }
    }

    /// `own` and `member` are lives, and so ids among the `voters`.
    pub fn hear(&mut self, member: u64, round: u64, clock: Time, own: u64, voters: &[u64]) {
        if !voters.contains(&member) {
            return;
        }
        let slot = slot_of(member);
        if self.answered_by[slot] != member || round > self.answered[slot] {
            (self.answered_by[slot], self.answered[slot]) = (member, round);
            (self.readings.0[slot], self.news) = (Some(Reading { life: member, time: clock }), true);
        }
        let agrees = |&&voter: &&u64| {
            voter == own || self.answered_by[slot_of(voter)] == voter && self.answered[slot_of(voter)] >= round
        };
        if voters.iter().filter(agrees).count() > voters.len() / 2 {
            self.confirmed = self.confirmed.max(round.min(self.asked));
        }
    }

    pub fn take_confirmed(&mut self) -> Option<Peek> {
        let (_, peek) =
            self.waiting.pop_front_if(|(round, _)| *round <= self.confirmed || planted(Bug::PeekUnconfirmed))?;
        self.bytes -= peek.size();
        Some(peek)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Peek {
    fn size(&self) -> usize {
        size_of::<Peek>() + self.key.len()
    }
}
