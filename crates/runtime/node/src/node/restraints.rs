//! Holds the node's parts to what its cluster has promised.

use super::Node;
use crate::{Micros, Restraints, Time};

impl Node {
    /// Replaces the node's restraints. A node starts with none.
    pub fn restrain(&mut self, now: Time, restraints: Restraints) {
        self.set_time(now);
        self.env.lifetimes.restrain(&restraints);
        if let Some(storage_node) = &mut self.storage_node {
            storage_node.replica.expiry.follow_lifetimes(&self.env);
            storage_node.replica.audit.review();
        }
        if let Some(gateway) = &mut self.gateway {
            gateway.follow_later_versions(&restraints.later_versions);
            gateway.close_requests(&mut self.env, &mut self.caller, restraints.closed_requests);
        }
    }

    /// How soon erased bytes must leave this node's files, if it can have any.
    pub fn erased_within(&self) -> Option<Micros> {
        let (shard, _) = self.env.shard_and_index(self.env.config.node)?;
        self.env.lifetimes.erased_within(|role| self.env.config.layout.hosts(shard, role))
    }
}
