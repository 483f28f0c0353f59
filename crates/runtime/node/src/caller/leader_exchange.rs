//! One request for a group's leader, sent until it is answered. Every request is safe to repeat.

use super::peers::{Need, Peers};
use super::{Responder, SubRequestStatus};
use crate::bytes::encode;
use crate::env::Env;
use crate::wire::{CorrelationId, Forwarded, LeaderRequest, Message, ToLeader};
use crate::{GroupId, MILLISECOND, Micros, NodeId, Op, Shard};

const ELECTION_POLL: Micros = 50 * MILLISECOND;

pub struct LeaderExchange {
    group: GroupId,
    request: Vec<u8>,
    /// Whether followers may be asked to forward the request, which they may unless it has been forwarded already.
    pub may_forward: bool,
    pub need: Need,
    /// The leader that was last asked.
    asked: Option<NodeId>,
    /// The number of resends in a row for which the leader has been silent.
    unanswered_attempts: u32,
}

impl LeaderExchange {
    pub fn new(group: GroupId, request: &LeaderRequest) -> LeaderExchange {
        let is_once = matches!(request, LeaderRequest::Perform { op: Op::Once { .. }, .. });
        let need = if is_once { Need::NewWorkflow } else { Need::Leader }(group.index);
        LeaderExchange { group, request: encode(request), may_forward: true, need, asked: None, unanswered_attempts: 0 }
    }

    pub fn shard(&self) -> Shard {
        self.group.shard
    }

    pub fn begin(&mut self, env: &mut Env, peers: &Peers, correlation_id: CorrelationId) {
        self.send(env, correlation_id, peers.leader(self.group));
    }

    pub fn retry(&mut self, env: &mut Env, peers: &Peers, correlation_id: CorrelationId) {
        let leader = peers.live_leader(env, self.group);
        self.unanswered_attempts = if leader.is_some() { 0 } else { self.unanswered_attempts + 1 };
        self.send(env, correlation_id, leader);
    }

    /// Handles a replica's reply that it does not lead. The reply's header may say who does.
    pub fn redirect(
        &mut self,
        env: &mut Env,
        peers: &Peers,
        correlation_id: CorrelationId,
        from: &Responder,
    ) -> SubRequestStatus {
        if self.asked.is_some() && peers.leader(self.group) != self.asked {
            self.begin(env, peers, correlation_id);
            return SubRequestStatus::Waiting;
        }
        match from.header.leaders[usize::from(self.group.index)] {
            Some((_, replica_index)) if usize::from(replica_index) != from.replica_index => SubRequestStatus::Waiting,
            _ => SubRequestStatus::RetryIn(ELECTION_POLL),
        }
    }

    /// Sends the request to `leader`, or to every replica if that is `None`. If that does not help, the leader may be
    /// unreachable from this node alone, so followers are asked to forward the request.
    fn send(&mut self, env: &mut Env, correlation_id: CorrelationId, leader: Option<NodeId>) {
        self.asked = leader;
        let request = ToLeader { group: self.group.index, request: &self.request };
        let message = match self.may_forward && self.unanswered_attempts > 1 {
            true => Message::Forward(correlation_id, Forwarded::Leader(request)),
            false => Message::ToLeader(correlation_id, request),
        };
        let replicas = env.config.layout.replicas(self.group.shard);
        for &node in replicas.iter().filter(|&&node| leader.is_none_or(|leader| leader == node)) {
            env.outbox.send(node, &message);
        }
    }
}
