//! One request for a group's leader, sent until it is answered. Every request is safe to repeat.

use super::peers::Peers;
use super::{RESEND_DELAY, Responder, SubRequestStatus};
use crate::bytes::encode;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, Forwarded, LeaderRequest, Message, ToLeader};
use crate::{GroupId, MILLISECOND, Micros, NodeId, Op, Outcome, Reply, Term};

/// About the least that a new leader's first commit takes.
const FIRST_COMMIT: Micros = 5 * MILLISECOND;

pub struct LeaderExchange {
    group: GroupId,
    request: Vec<u8>,
    /// Whether followers may be asked to forward the request, which they may unless it has been forwarded already.
    may_forward: bool,
    /// The leader that was last asked, and the latest term that was known then.
    asked: Option<NodeId>,
    term: Term,
    /// The number of sends in a row that no leader has acknowledged.
    unanswered_attempts: u32,
    /// Whether the request is a read that has yet to be sent. Only its first send may go through a follower.
    is_new_read: bool,
    /// The follower through which the last send went, if it did.
    follower: Option<NodeId>,
    /// Whether a relay was known at the last send.
    had_a_relay: bool,
    /// Whether a leader has acknowledged the request, or may have had it before the term changed.
    may_have_begun: bool,
    is_once: bool,
    was_sent: bool,
    /// Whether any copy has gone to a follower to be passed on.
    was_forwarded: bool,
}

impl LeaderExchange {
    pub fn new(group: GroupId, request: &LeaderRequest, may_forward: bool) -> LeaderExchange {
        LeaderExchange {
            group,
            request: encode(request),
            may_forward,
            asked: None,
            term: Term::default(),
            unanswered_attempts: 0,
            is_new_read: may_forward && matches!(request, LeaderRequest::Perform { op: Op::LeaderRead { .. }, .. }),
            follower: None,
            had_a_relay: false,
            may_have_begun: false,
            is_once: matches!(request, LeaderRequest::Perform { op: Op::Once { .. }, .. }),
            was_sent: false,
            was_forwarded: false,
        }
    }

    pub fn bytes(&self) -> usize {
        self.request.len()
    }

    pub fn request(&self) -> &[u8] {
        &self.request
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Whether the last send can be answered only with this node's help.
    pub fn depends_on(&self, node: NodeId) -> bool {
        self.asked == Some(node) || self.follower == Some(node)
    }

    /// Whether the last send was a read that went through a follower.
    pub fn is_with_a_follower(&self) -> bool {
        self.follower.is_some()
    }

    /// Whether a relay has been found since the last send.
    pub fn has_a_new_relay(&self, peers: &Peers) -> bool {
        self.may_forward && !self.had_a_relay && peers.relay(self.group).is_some()
    }

    /// Counts a copy that was due and has been held back, so that the next one goes as far as it would have.
    pub fn skip_attempt(&mut self) {
        self.unanswered_attempts += 1;
    }

    /// Sends the request to the leader. After a send that went unanswered, that leader must have been heard from lately.
    /// The same holds for a relay, which takes the leader's place once it has been needed.
    pub fn send(&mut self, env: &mut Env, peers: &mut Peers, correlation_id: CorrelationId) {
        let (known, live) = (peers.leader(self.group), peers.live_leader(env, self.group));
        let is_news = self.unanswered_attempts == 0 || self.term != peers.term(self.group);
        self.unanswered_attempts = if is_news || live.is_some() { 1 } else { self.unanswered_attempts + 1 };
        self.may_have_begun |= ![Term::default(), peers.term(self.group)].contains(&self.term);
        self.term = peers.term(self.group);
        // The round tells an answer to the first copy from one to a later copy, before which the first may have run.
        let is_later_copy = std::mem::replace(&mut self.was_sent, true) && self.is_once && !self.may_have_begun;
        let correlation_id = CorrelationId { round: is_later_copy.into(), ..correlation_id };
        if let Some(follower) = self.follower.take().filter(|_| !is_news) {
            peers.lagged(env, follower);
        }
        let is_new_read = std::mem::take(&mut self.is_new_read);
        let had_a_relay = std::mem::replace(&mut self.had_a_relay, peers.relay(self.group).is_some());
        let is_untried = is_news || !had_a_relay;
        match peers.relay(self.group).filter(|&relay| self.may_forward && (is_untried || peers.is_working(env, relay)))
        {
            Some(relay) => {
                covered("request sent through a relay");
                peers.ping_leader(env, self.group);
                self.send_to(env, correlation_id, Some(relay), true);
            }
            None if let Some(leader) = known.filter(|_| is_new_read)
                && let Some(follower) = peers.follower_for_read(env, self.group.shard, leader) =>
            {
                (self.asked, self.follower, self.was_forwarded) = (known, Some(follower), true);
                let read = Forwarded::Read(ToLeader { group: self.group.index, request: &self.request });
                env.outbox.send(follower, &Message::Forward(correlation_id, read));
            }
            None => {
                let is_forwarded = self.may_forward && self.unanswered_attempts > 2;
                if self.unanswered_attempts > 2 {
                    peers.ping_the_silent(env, self.group.shard);
                }
                self.send_to(env, correlation_id, if is_news { known } else { live }, is_forwarded);
            }
        }
    }

    /// Learns from who has answered. A relay that alone was asked shows nothing of whether it is still needed.
    pub fn note_route(&self, env: &Env, peers: &mut Peers, from: NodeId) {
        if peers.leader(self.group) == Some(from) {
            peers.end_relays_to(from);
        } else if self.asked.is_none() && peers.live_leader(env, self.group).is_none() {
            peers.begin_relay(self.group, from);
        }
    }

    /// A deposed leader wakes nobody, and if it is slow its word may come after the request has gone to its successor.
    /// A packet's header is written last, and so may already name that successor.
    pub fn handle_waiting(&mut self, peers: &Peers, from: &Responder) -> SubRequestStatus {
        self.may_have_begun = true;
        let is_current = |(term, leader): (Term, u8)| {
            term >= peers.term(self.group) && (usize::from(leader) == from.replica_index || self.was_forwarded)
        };
        if !from.header.leaders[usize::from(self.group.index)].is_some_and(is_current) {
            covered("told to wait by a deposed leader");
            return SubRequestStatus::Waiting;
        }
        (self.asked, self.unanswered_attempts) = (Some(from.node), 0);
        SubRequestStatus::Parked
    }

    /// A 410 says that this attempt stored nothing. But it may have begun the very workflow whose answer is gone.
    pub fn handle_outcome(&self, round: u32, outcome: Outcome) -> SubRequestStatus {
        let is_doubtful = (self.may_have_begun || round > 0)
            && matches!(&outcome, Outcome::Answer(reply @ Reply { status: 410, .. }) if *reply == Reply::gone());
        SubRequestStatus::Done(if is_doubtful { Outcome::MaybeMerged } else { outcome })
    }

    /// Handles a replica's reply that it does not lead. If its header names a new leader, the request has gone there
    /// already. Otherwise there may be an election, which is short, so the request does not back off. A replica that has just
    /// won one leads from its first commit, and so is asked again soon.
    pub fn handle_not_leader(&mut self, env: &Env, peers: &Peers, from: NodeId) -> SubRequestStatus {
        let first_commit = FIRST_COMMIT + 2 * env.now.since(peers.elected_at(self.group));
        match peers.leader(self.group) {
            _ if self.follower == Some(from) => SubRequestStatus::Woken,
            Some(leader) if leader != from => SubRequestStatus::Waiting,
            Some(_) if first_commit < RESEND_DELAY => {
                self.unanswered_attempts = 0;
                SubRequestStatus::RetryIn(first_commit)
            }
            _ => SubRequestStatus::RetryIn(RESEND_DELAY),
        }
    }

    /// Sends the request to `leader`, or to every replica if that is `None`. If that does not help, the leader may be
    /// unreachable from this node alone, so followers are asked to forward the request.
    fn send_to(&mut self, env: &mut Env, correlation_id: CorrelationId, leader: Option<NodeId>, is_forwarded: bool) {
        self.asked = leader;
        self.was_forwarded |= is_forwarded;
        let request = ToLeader { group: self.group.index, request: &self.request };
        let message = match is_forwarded {
            true => Message::Forward(correlation_id, Forwarded::Leader(request)),
            false => Message::ToLeader(correlation_id, request),
        };
        let replicas = env.config.layout.replicas(self.group.shard);
        for &node in replicas.iter().filter(|&&node| leader.is_none_or(|leader| leader == node)) {
            env.outbox.send(node, &message);
        }
    }
}
