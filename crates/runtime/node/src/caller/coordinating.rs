//! What a replica does on other nodes' behalf: it gathers quorums for them, and forwards their requests to its leaders.
//!
//! The owner of such a request repeats it, so the replica sends it once, and then only awaits the answer for a while. The work
//! has windows of its own, and so takes no credit from the replica's workflows.
//!
//! An owner asks a coordinator only once, under its own credits. But it sends each copy for a silent leader to every follower.
//! So a follower drops a copy of what it is forwarding, and keeps within one grant of its leader's for all owners together.
//! Otherwise the callers of a slow leader would fill the links on which its followers' votes come. See `journal/copies-for-a-slow-shard.md`.

use super::peers::Need;
use super::quorum::Quorum;
use super::sending::LONGEST_BACKOFF;
use super::window::URGENT;
use super::work::SubRequest;
use super::{Caller, Owner, RESEND_DELAY, RpcId, Work};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, KeyRef, Message, ToReplica};
use crate::{GroupId, NodeId, Time};

/// A request's owner, and the parts of the owner's id for it.
#[derive(PartialEq, Eq, Hash)]
pub struct Forwarded(NodeId, RpcId, u32, u32);

impl Forwarded {
    fn of(from: NodeId, CorrelationId { rpc, sub_request, round }: CorrelationId) -> Forwarded {
        Forwarded(from, rpc, sub_request, round)
    }
}

impl Caller {
    /// Gathers a quorum for another node.
    pub fn coordinate(
        &mut self,
        env: &mut Env,
        from: NodeId,
        correlation_id: CorrelationId,
        key: KeyRef,
        request: ToReplica,
        allowed: u8,
    ) {
        let own = env.shard_and_index(env.config.node).map(|(shard, _)| shard);
        if let Some(quorum) =
            Quorum::as_coordinator(env, key, request, allowed).filter(|quorum| Some(quorum.shard()) == own)
        {
            self.begin(env, Owner::Coordinator(from, correlation_id), Work::coordinated(env, quorum));
        }
    }

    /// Passes another node's encoded request to the leader that this replica follows, unless it is a copy or finds no credits.
    pub fn forward(&mut self, env: &mut Env, from: NodeId, theirs: CorrelationId, group: GroupId, request: &[u8]) {
        let earlier = self.forwarded.get(&Forwarded::of(from, theirs)).copied();
        let awaits_an_answer = |it: &mut SubRequest| it.sending.credits > 0;
        let is_copy =
            earlier.and_then(|rpc| self.rpcs.sub_request(CorrelationId::new(rpc, 0))).is_some_and(awaits_an_answer);
        let window = self.windows.of((group.shard, Need::ForOthers(Some(group.index))));
        let is_unbounded = planted(Bug::ForwarderResends);
        if is_copy && !is_unbounded {
            return covered("copy of a forwarded request dropped");
        } else if !window.admits(URGENT) && !is_unbounded {
            return covered("no credits to forward a request");
        }
        env.outbox.send(from, &Message::NotLeader(theirs));
        env.outbox.send(from, &Message::RelayedGrant(group.index, window.size));
        if let Ok(request) = postcard::from_bytes(request) {
            covered("follower forwarded a request");
            // An earlier copy has been told to wait, and its owner is asking again.
            earlier.filter(|_| !is_unbounded).into_iter().for_each(|rpc| self.cancel(env, rpc));
            let rpc = self.begin(env, Owner::Coordinator(from, theirs), Work::forwarded(env, group, &request));
            self.forwarded.insert(Forwarded::of(from, theirs), rpc);
        }
    }

    /// Notes that an RPC of this owner's has ended.
    #[inline]
    pub(super) fn end_forwarding(&mut self, owner: Option<Owner>) {
        if let Some(Owner::Coordinator(from, theirs)) = owner.filter(|_| !self.forwarded.is_empty()) {
            self.forwarded.remove(&Forwarded::of(from, theirs));
        }
    }

    /// Handles the timer of a sub-request for another node, which is past the time for a hedge. It keeps its credits while
    /// an answer may still come, and is then dropped.
    pub(super) fn await_for_another(&mut self, env: &mut Env, id: CorrelationId) {
        let SubRequest { exchange, target, sending, .. } = self.rpcs.sub_request(id).expect("it is in flight");
        if let Some(sent_at) = sending.sent_at.filter(|_| sending.credits > 0) {
            let window = self.windows.of(*target);
            let carried_until = if env.outbox.is_carrying(id) { env.now + RESEND_DELAY } else { Time::MIN };
            let until = window.waits_until(sent_at, env.now).max(sent_at + exchange.stretched(LONGEST_BACKOFF));
            if env.now < until.max(carried_until) {
                return self.rpcs.schedule(id, until.max(carried_until));
            }
            window.shrink_after_timeout(env);
        }
        self.cancel(env, id.rpc);
        self.end_cancelled(env, id);
    }
}
