//! Reads that reach their leader through a follower, and so need no ReadIndex round.
//!
//! A leader may answer a read once a majority has been in its term at some time after the read began. A follower that passes
//! the read on says just that of itself. Of three voters, the two are a majority, so the leader answers the caller at once.

use super::StorageNode;
use crate::caller::Caller;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, GroupMessage, Message, PeerMessage, ToLeader};
use crate::{Incarnation, NodeId, Term};

impl StorageNode {
    /// Passes a read to the leader that this replica follows. If it follows none, the read is a request like any other.
    pub(super) fn pass_read_on(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        reader: NodeId,
        correlation_id: CorrelationId,
        read: ToLeader,
    ) {
        let member = self.members.get(usize::from(read.group)).filter(|member| member.is_running(&self.lifecycle));
        match member.and_then(|member| member.group.leader()).filter(|_| self.follows(read.group)) {
            Some((term, replica_index)) => {
                let leader = env.replicas(self.lifecycle.shard)[usize::from(replica_index)];
                let passed = GroupMessage::Read { term, caller: reader, correlation_id, request: read.request };
                env.outbox.send(leader, &Message::from(PeerMessage::Group(read.group, passed)));
            }
            None => self.handle_leader_request(env, caller, reader, correlation_id, read),
        }
    }

    /// Answers a read that a follower has passed on in this term. If its word is not enough, the read waits for a round.
    pub(super) fn handle_passed_read(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        (follower, term): (Incarnation, Term),
        (reader, correlation_id): (NodeId, CorrelationId),
        read: ToLeader,
    ) {
        // The follower may have a later layout.
        if reader as usize >= env.config.layout.nodes {
            return;
        }
        let member = self.members.get(usize::from(read.group));
        if !member.is_some_and(|member| member.is_confirmed_by(&self.lifecycle, follower, term)) {
            self.handle_leader_request(env, caller, reader, correlation_id, read);
        } else if let Ok(request) = postcard::from_bytes(read.request) {
            covered("read confirmed by the follower that passed it on");
            self.lead(env, caller, read.group, |leader, parts| {
                leader.handle_confirmed_read(parts, reader, correlation_id, request)
            });
        }
    }
}
