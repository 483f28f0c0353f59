//! An election without the wait for a timeout, when the host hints that the leader's process has died. It is a hint
//! too when a leader whose packets came in a stream falls silent, or when a peer that is behind asks for a pre-vote which it
//! would otherwise have been granted.
//!
//! The hint may be wrong, so a follower first probes the leader, and only then starts an ordinary pre-vote. A follower
//! that still hears the leader ignores that, as ever. Nothing here bears on Raft's safety: it only chooses when to stand,
//! and drops some messages. `journal/failover.md` has the rules.

use std::cmp::Reverse;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::{ELECTION_TICKS, Group, TICK};
use crate::env::Env;
use crate::incarnation::Lifecycle;
use crate::sim_hooks::covered;
use crate::wire::{self, GroupMessage, PeerMessage};
use crate::{Incarnation, MILLISECOND, Micros, NodeId, SECOND, Time};

/// How long a suspected leader has to answer. That is enough to open a new connection within a region.
const GRACE: Micros = 30 * MILLISECOND;
/// A silence counts only once it has lasted for so many of this member's ticks. A pause that the leader shared is one tick.
const SILENT_TICKS: usize = 3;
/// A member acts on a silence only once in this time, since work that stalls one leader now and then may stall the next too.
const BETWEEN_SILENCES: Micros = 30 * SECOND;

#[derive(Clone, Copy, Default)]
pub enum Suspicion {
    #[default]
    None,
    /// The leader with this id has been probed, and must be heard by this time.
    Probing { leader: u64, until: Time },
    /// This member has stood for election, and until this time expects the other followers to be doing the same.
    Standing { until: Time },
}

impl Suspicion {
    pub fn next_timer(self) -> Time {
        if let Suspicion::Probing { until, .. } = self { until } else { Time::MAX }
    }
}

impl Group {
    /// Handles a hint that the process of the peer with this replica index has died.
    pub fn suspect(&mut self, env: &mut Env, replica_index: usize, node: NodeId) {
        let is_leader = self.leader().is_some_and(|(_, leader)| usize::from(leader) == replica_index);
        if is_leader && !matches!(self.suspicion, Suspicion::Probing { .. }) {
            self.suspicion = Suspicion::Probing { leader: self.raft.raft.leader_id, until: env.now + GRACE };
            env.outbox.send(node, &wire::Message::from(PeerMessage::Group(self.id.index, GroupMessage::Probe)));
        }
    }

    /// Runs at each tick.
    pub(super) fn suspect_a_silent_leader(&mut self, env: &mut Env, lifecycle: &Lifecycle) {
        let raft = &self.raft.raft;
        if let Some(leader) = self.leader().map(|(_, leader)| usize::from(leader))
            && !env.config.tuning.hears_peers_through_hubs
            && raft.state == StateRole::Follower
            && raft.election_elapsed >= SILENT_TICKS
            && env.now >= self.ignores_silence_until
            && lifecycle.cadences[leader].is_missed(env.now)
        {
            self.ignores_silence_until = env.now + BETWEEN_SILENCES;
            self.suspect(env, leader, env.replicas(self.id.shard)[leader]);
        }
    }

    /// Sends Raft's heartbeats now, if this member leads.
    pub fn handle_probe(&mut self) {
        self.raft.ping();
    }

    pub(super) fn stand_if_due(&mut self, env: &Env) {
        let Suspicion::Probing { leader, until } = self.suspicion else { return };
        if env.now < until {
            return;
        }
        self.suspicion = Suspicion::None;
        if self.raft.raft.leader_id == leader && self.raft.raft.promotable() && !self.must_sync_before_standing() {
            covered("stood for election on a hint");
            self.suspicion = Suspicion::Standing { until: env.now + ELECTION_TICKS as Micros * TICK };
            _ = self.raft.campaign();
        }
    }

    /// Sees each message before Raft does, and returns whether Raft should have it.
    pub(super) fn screen(&mut self, env: &mut Env, lifecycle: &Lifecycle, message: &Message) -> bool {
        let raft = &mut self.raft.raft;
        match (self.suspicion, message.msg_type) {
            (Suspicion::Probing { leader, .. }, MessageType::MsgHeartbeat | MessageType::MsgAppend)
                if message.from == leader && message.term >= raft.term =>
            {
                covered("suspected leader was alive");
                self.suspicion = Suspicion::None;
            }
            // If two pre-candidates each granted the other's request, each would go on to vote for itself.
            (Suspicion::Standing { until }, MessageType::MsgRequestPreVote)
                if env.now < until && raft.state == StateRole::PreCandidate && message.term == raft.term + 1 =>
            {
                let rank = |id: u64| Reverse(lifecycle.rank(self.id.index, Incarnation(id).replica_index()));
                let own = (raft.raft_log.last_term(), raft.raft_log.last_index(), rank(raft.id));
                if own > (message.log_term, message.index, rank(message.from)) {
                    // The rival may have ignored the first request, while it still trusted the leader.
                    _ = self.raft.campaign();
                    return false;
                }
                covered("gave way to a rival");
                raft.become_follower(raft.term, raft::INVALID_ID);
            }
            // The peer that timed out first cannot win, and there is no need to wait for this member's longer timeout.
            (_, MessageType::MsgRequestPreVote)
                if message.term == raft.term + 1
                    && raft.state == StateRole::Follower
                    && raft.election_elapsed >= ELECTION_TICKS
                    && !raft.raft_log.is_up_to_date(message.index, message.log_term) =>
            {
                if let Some((_, leader)) = self.leader() {
                    self.suspect(env, leader.into(), env.replicas(self.id.shard)[usize::from(leader)]);
                }
            }
            _ => {}
        }
        true
    }
}
