//! Sends and answers the echoes by which nodes measure [lag](crate::lag), and gives a gateway's weight.

use super::Node;
use crate::wire::{Header, Message, Through};
use crate::{Distance, NodeId, Time};

impl Node {
    /// A replica is a witness of its own shard, and any node is one of the shards that it talks to with no coordinator.
    pub(super) fn count_packet(&mut self, from: NodeId, header: &Header, length: usize) {
        let [theirs, own] = [from, self.env.config.node].map(|node| Some(self.env.shard_and_index(node)?.0));
        let theirs = theirs.filter(|&shard| Some(shard) != own && self.caller.peers.is_direct(&self.env, shard));
        let (config, witnesses) = (&self.env.config, &mut self.env.witnesses);
        for shard in theirs.into_iter().chain(own) {
            let distance = |&node: &NodeId| (node != config.node).then(|| config.near.distance(node));
            witnesses.count_packet(shard, length, config.layout.replicas(shard).iter().map(distance));
        }
        // A gateway that has lost its weight has no traffic by which to learn that it may have it back.
        if header.troubles.lags && self.gateway.is_some() && config.near.distance(from) == Distance::SameMachine {
            theirs.into_iter().for_each(|shard| witnesses.keep_in_touch(shard));
        }
    }

    pub(super) fn send_echoes(&mut self) {
        let (now, layout, outbox) = (self.env.now, &self.env.config.layout, &mut self.env.outbox);
        self.env.witnesses.advance(now, |echo| {
            if !layout.is_retired(echo.shard) {
                let message = Message::Echo(echo.through, now, echo.excess);
                outbox.send(layout.replicas(echo.shard)[echo.replica_index], &message);
            }
        });
    }

    pub(super) fn handle_echo(&mut self, from: NodeId, through: Through, sent_at: Time, excess: Option<u32>) {
        if self.storage_node.is_some() {
            // Like its own work, a replica's own long messages would go wherever its groups went.
            let excess = excess.filter(|_| !self.env.outbox.is_filling_link_to(from));
            excess.into_iter().for_each(|excess| self.env.verdict.hear(self.env.now, through, excess.into()));
            match through {
                Through::Loop => self.env.outbox.send(from, &Message::Echoed(through, sent_at)),
                Through::Log => self.env.outbox.send_durably(from, &Message::Echoed(through, sent_at)),
            }
        }
    }

    /// The share of requests that a balancer should give this gateway or front, from 1 to 100. It falls while half or more of
    /// the replicas on its machine lag, since it then probably does too.
    pub fn weight(&self) -> u8 {
        self.caller.peers.weight(&self.env)
    }
}
