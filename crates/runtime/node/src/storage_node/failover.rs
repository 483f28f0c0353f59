//! What a replica does when a peer dies, when it is itself told to stop, and when it comes back.

use super::{Member, StorageNode};
use crate::env::Env;
use crate::{NodeId, Time};

impl StorageNode {
    /// Handles a hint that another node's process has died.
    pub fn suspect(&mut self, env: &mut Env, node: NodeId) {
        self.lifecycle.handle_disconnected(node);
        let Some(&(replica_index, _)) = self.lifecycle.peers.iter().find(|peer| peer.1 == node) else { return };
        self.lifecycle.suspect(replica_index);
        for member in self.members.iter_mut().filter(|member| member.is_running(&self.lifecycle)) {
            member.group.suspect(env, replica_index, node);
        }
    }

    pub fn handle_recalled(&mut self, env: &Env, witness: NodeId, nonce: u32) {
        self.lifecycle.handle_recalled(env, &mut self.disk, witness, nonce);
    }

    pub fn is_on_probation(&self) -> bool {
        self.lifecycle.is_on_probation()
    }

    pub fn needs_every_link(&self) -> bool {
        self.lifecycle.needs_every_link()
    }

    pub fn drain(&mut self, env: &Env) {
        self.lifecycle.drain(env);
    }

    /// Whether another replica leads each group, or the others could not go on without this one anyway.
    pub fn has_handed_over(&self, now: Time) -> bool {
        let is_led_elsewhere =
            |member: &Member| !member.is_running(&self.lifecycle) || self.follows(member.group.id.index);
        self.members.iter().all(is_led_elsewhere) || !self.lifecycle.has_successors(now)
    }

    /// Whether this replica hears a majority, and each of its Raft logs has got as far as its leader's lately was.
    pub(super) fn is_level(&self, now: Time) -> bool {
        let is_level = |Member { group, .. }: &Member| {
            group.leader().map(|(_, leader)| usize::from(leader)).is_some_and(|leader| {
                let theirs = self.lifecycle.peer_log_end(now, leader, group.id.index);
                leader == self.lifecycle.replica_index || theirs.is_some_and(|end| group.log_end() >= end)
            })
        };
        self.lifecycle.hears_a_majority(now) && self.members.iter().all(is_level)
    }
}
