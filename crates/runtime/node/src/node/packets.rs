//! Packets: which of those that arrive are believed and where their messages go, and how the node's own leave.

use super::Node;
use crate::caller::{Answer, Responder};
use crate::prefetch::{GROUP, Group, in_groups};
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{
    Decider, Forwarded, FromReplica, Header, Message, PeerMessage, Piece, RowAnswer, SharedHeader, ToReplica,
    close_packet, open_packet,
};
use crate::{Effect, FactsRef, GroupId, NodeId};

impl Node {
    pub(super) fn handle_packet(&mut self, node: NodeId, packet: &[u8]) {
        let Some((header, messages)) = open_packet(packet) else { return };
        self.follow_cut(node, &header);
        self.note_layout_of(node, header.layout_version);
        if node as usize >= self.env.config.layout.nodes {
            return;
        }
        // A retired replica answers nothing else, and the sender must find out that it has to ask the heirs.
        if header.layout_version < self.env.config.layout.version && self.env.is_retired(self.env.config.node) {
            self.env.outbox.send(node, &Message::Hello);
        }
        if let Some(storage_node) = &mut self.storage_node
            && !storage_node.handle_header(&mut self.env, &mut self.caller, node, &header)
        {
            return messages.filter(is_recall).for_each(|message| self.handle_message(node, &header, message));
        }
        if header.offer.is_none() && !self.check_last_seen(node, &header) {
            // The reply's header shows the sender its last-seen position, from which it can tell if it was rolled back.
            return self.env.outbox.send(node, &Message::Hello);
        }
        self.env.eras.observe(node, header.era);
        if self.is_waiting() || header.offer.is_some() {
            let believed = messages.filter(|it| {
                is_recall(it) || matches!(it, Message::Peer(it) if matches!(**it, PeerMessage::Heartbeat(_)))
            });
            return believed.for_each(|message| self.handle_message(node, &header, message));
        }
        // A replica that asks what this node remembers says nothing by that of how it would serve it.
        let mut messages = messages.peekable();
        while let Some(message) = messages.next_if(is_recall) {
            self.handle_message(node, &header, message);
        }
        if messages.peek().is_none() {
            return;
        }
        if header.serving && node != self.env.config.node {
            self.isolation.heard();
        }
        self.count_packet(node, &header, packet.len());
        self.caller.receipts.count_packet(node, packet.len());
        if header.troubles.last_resort || header.troubles.lags {
            self.caller.peers.lagged(&self.env, node);
        }
        self.caller.handle_header(&mut self.env, node, &header);
        let mut some = Group::new();
        loop {
            some.extend(messages.by_ref().take(GROUP));
            if some.is_empty() {
                return;
            }
            self.handle_group(node, &header, &mut some);
        }
    }

    /// Handles each of these messages, or defers it if it needs a cold key.
    fn handle_group(&mut self, node: NodeId, header: &Header, messages: &mut Group<Message>) {
        let cold = self.storage_node.as_mut().map(|it| it.load_for(&self.env, messages)).unwrap_or_default();
        let mut cold = cold.chunk_by(|a, b| a.0 == b.0).peekable();
        self.prefetch_for(messages);
        for (at, message) in messages.drain(..).enumerate() {
            match (cold.next_if(|keys| keys[0].0 == at), &mut self.storage_node) {
                (Some(keys), Some(storage_node)) => storage_node.defer(&mut self.env, node, header, &message, keys),
                _ => self.handle_message(node, header, message),
            }
        }
    }

    /// Takes a value that the host has fetched, and handles the packets that waited for it.
    pub(super) fn handle_fetched(&mut self, key: &[u8], value: Option<&[u8]>) {
        let Some(storage_node) = &mut self.storage_node else { return };
        for deferred in storage_node.disk.cache.take_fetched(key, value) {
            self.storage_node.iter_mut().for_each(|it| it.disk.cache.fetches.round = deferred.round);
            self.handle_packet(deferred.from, &deferred.packet);
        }
        self.storage_node.iter_mut().for_each(|it| it.disk.cache.fetches.round = 0);
    }

    /// Whether to believe a packet, given all that this node has seen of its sender.
    fn check_last_seen(&mut self, node: NodeId, header: &Header) -> bool {
        let Some((shard, replica_index)) = self.env.shard_and_index(node) else { return true };
        // An incarnation that its own shard has not recorded could be lost with a disk, and be followed by a lower one.
        if header.serving || self.env.replicas(shard).contains(&self.env.config.node) {
            for (&node, incarnation) in self.env.replicas(shard).iter().zip(header.incarnations) {
                self.rollback_detector.learn(node, incarnation);
                self.caller.peers.witness(node, incarnation);
            }
        }
        self.rollback_detector.observe(node, header.incarnations[replica_index], &header.progress)
    }

    fn handle_message(&mut self, node: NodeId, header: &Header, message: Message) {
        self.handle_cut_message(node, header, &message);
        let (env, caller) = (&mut self.env, &mut self.caller);
        let replica = env.shard_and_index(node).map(|(_, replica_index)| Responder { node, replica_index, header });
        match (message, &replica, &mut self.storage_node) {
            (Message::FromReplica(correlation_id, reply), Some(from), _) => {
                caller.handle_reply(env, from, correlation_id, reply)
            }
            (Message::Answers(batch), Some(from), _) => self.handle_answers(from, batch),
            // No packet of this node's has reached that leader with the read, so it may not know that it has been rolled back.
            (Message::Outcome(correlation_id, _), Some(from), _)
                if self.rollback_detector.last_seen(node).is_beyond(&header.progress)
                    && caller.is_joint_read(correlation_id)
                    && !planted(Bug::JointReadIgnoresRollback) =>
            {
                caller.handle_answer(env, from, correlation_id, Answer::NotLeader)
            }
            (Message::Forward(correlation_id, Forwarded::JointRead(read)), _, Some(storage_node)) => {
                storage_node.pass_joint_read_on(env, caller, &self.rollback_detector, (node, correlation_id), read)
            }
            (Message::Outcome(correlation_id, outcome), Some(from), _) => {
                caller.handle_answer(env, from, correlation_id, Answer::Outcome(outcome))
            }
            (Message::NotLeader(correlation_id), Some(from), _) => {
                caller.handle_answer(env, from, correlation_id, Answer::NotLeader)
            }
            (Message::Receipt(correlation_id), Some(from), _) => caller.handle_receipt(env, from, correlation_id),
            (Message::Listed(nonce, listing), Some(from), _) => {
                self.exports.handle_listing(env, caller, from, nonce, listing)
            }
            // Peers read the clock in a header, and the batch with which a replica starts must save that first.
            (Message::Recall(nonce), _, Some(storage_node)) if storage_node.is_on_probation() => {
                env.outbox.send_durably(node, &Message::Recalled(nonce))
            }
            (Message::VoidCut(_) | Message::CutVoided(_), ..) => {}
            (Message::Recall(nonce), ..) => env.outbox.send(node, &Message::Recalled(nonce)),
            (Message::LongRecall(nonce, padding), _, Some(storage_node)) if storage_node.is_on_probation() => {
                env.outbox.send_durably(node, &Message::LongRecalled(nonce, padding))
            }
            (Message::LongRecall(nonce, padding), ..) => env.outbox.send(node, &Message::LongRecalled(nonce, padding)),
            (Message::Recalled(nonce) | Message::LongRecalled(nonce, _), _, Some(storage_node)) => {
                storage_node.handle_recalled(env, node, nonce)
            }
            (Message::Reopen(correlation_id, key, phase, decider), _, Some(_)) if phase.is_open() => {
                if self.has_outlived(&decider) {
                    covered("reopening from an ended incarnation");
                    return self.env.outbox.send(node, &Message::FromReplica(correlation_id, FromReplica::Outdated));
                }
                let reopen = ToReplica::SealDecision { phase, sealed_value: FactsRef::default(), payload: &[] };
                self.handle_message(node, header, Message::ToReplica(correlation_id, key, reopen))
            }
            (Message::Cost(key, cost), ..) => caller.handle_cost(env, node, key, cost),
            (Message::Echo(through, sent_at, excess), ..) => self.handle_echo(node, through, sent_at, excess),
            (Message::Echoed(through, sent_at), ..) => {
                let place = env.shard_and_index(node);
                place.into_iter().for_each(|place| env.witnesses.handle_echoed(env.now, place, through, sent_at))
            }
            (Message::Pong, ..) => caller.peers.end_relays_to(node),
            (Message::RelayedGrant(index, credits), Some(from), _) => {
                let group = env.shard_and_index(node).map(|(shard, _)| GroupId { shard, index });
                group.into_iter().for_each(|group| caller.handle_relayed_grant(from, group, credits))
            }
            (Message::Received { lane, id, end }, ..) => env.outbox.handle_received(env.now, node, lane, id, end),
            // Its acknowledgement would show the clock too soon, and the whole would be ignored.
            (Message::Piece(_), _, Some(storage_node)) if storage_node.is_on_probation() => {}
            (Message::Piece(piece), ..) => self.handle_piece(node, header, piece),
            (message, _, Some(storage_node)) => storage_node.handle_message(env, caller, node, header, message),
            _ => {}
        }
        self.finish_rpcs();
    }

    fn handle_answers(&mut self, from: &Responder, batch: &[u8]) {
        in_groups(RowAnswer::all_in(batch), |answers| {
            self.prefetch_for_replies(answers.iter().map(|answer| answer.id));
            for answer in answers {
                self.caller.handle_reply(&mut self.env, from, answer.id, answer.reply());
                self.finish_rpcs();
            }
        });
    }

    fn handle_piece(&mut self, node: NodeId, header: &Header, piece: Piece) {
        let Some(whole) = self.assembly.handle_piece(&mut self.env, node, piece) else { return };
        if let Some(message) = postcard::from_bytes(&whole).ok().filter(|it| !matches!(it, Message::Piece(_))) {
            self.handle_group(node, header, &mut Group::from_iter([message]));
        }
    }

    /// Whether this node knows that one of the decider's incarnations has ended.
    fn has_outlived(&self, &Decider { shard, incarnations }: &Decider) -> bool {
        let has_ended = |(&node, named)| self.rollback_detector.last_seen(node).incarnation > named;
        !self.env.config.layout.has(GroupId { shard, index: 0 })
            || self.env.replicas(shard).iter().zip(incarnations).any(has_ended)
    }

    /// The header for the packets that this node sends now, or `None` if it may send none.
    fn header(&self) -> Option<Header> {
        let header = match &self.storage_node {
            Some(storage_node) => storage_node.may_send().then(|| storage_node.header(&self.env))?,
            None => Header::default(),
        };
        Some(Header { layout_version: self.env.config.layout.version, cut: self.cuts.latest, ..header })
    }

    /// Handles the packets that this node has addressed to itself. Returns whether there were any.
    pub(super) fn deliver_to_self(&mut self) -> bool {
        let own = self.env.config.node;
        if !self.storage_node.as_ref().is_some_and(|storage_node| storage_node.may_send()) {
            return false;
        }
        let packets = self.env.outbox.take_own();
        let Some(header) = packets.first().and_then(|_| self.header()) else { return false };
        for (_, mut packet) in packets {
            close_packet(&mut packet, &header);
            self.handle_packet(own, &packet);
        }
        true
    }

    pub(super) fn send_packets(&mut self) {
        let Some(header) = self.header() else { return };
        let mut shared = None;
        for (to, mut packet) in self.env.outbox.take_ready(self.env.now) {
            let shared = shared.get_or_insert_with(|| SharedHeader::new(&header));
            shared.close_packet(&mut packet, self.rollback_detector.last_seen(to));
            self.env.counts.packets_sent += 1;
            self.env.counts.bytes_sent += packet.len() as u64;
            self.env.effects.push_back(Effect::Send { to, packet });
        }
    }
}

/// Whether a message asks what a node remembers, or to void a cut, or answers that. It is heard whatever state the two nodes are in.
fn is_recall(message: &Message) -> bool {
    matches!(message, Message::Recall(_) | Message::Recalled(_) | Message::VoidCut(_) | Message::CutVoided(_))
        || matches!(message, Message::LongRecall(..) | Message::LongRecalled(..))
}
